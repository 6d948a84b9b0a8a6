//! Keeps `docs/protocol-vectors.json` true. Its bytes are pinned: phones in the field depend on them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    sync::Arc,
};

use merkle_tree::Tree;
use protocol::{
    Attestation, AttestationTerms, AttestedRelease, Build, Catalog, Cell, Close, Closing, Day, Dimension,
    Domain, Entry, Hash, Header, MAX_ENDORSED_DAYS, Model, Offer, OfferedKey, Opener, ProvenEntry, Release,
    ReleaseEntry, Row, Subject, TokenTerms, Upload, UploadSecret, Verdict, View, Weight, encode, pick, seal,
    token_challenge,
};
use serde_json::json;
use tlog::Checkpoint;

use crate::{
    fixtures::{
        BUILD, DAY, ORIGIN, chip_entry, counter, endorsers, hour, hours, job, kind, note, quote, quoted,
        terms, trust,
    },
    tokens,
};

const RECIPIENT: u8 = 0x40;
const RANDOM: [u8; 64] = [0x50; 64];

fn list() -> Vec<u8> {
    encode(&vec!["parcel", "bank", "prize"])
}

fn release(job: Hash) -> AttestedRelease {
    let rows = vec![Row { cohort: 9.into(), values: vec![5012, 7340, -85] }];
    let release = Release { salt: Hash([0x60; 32]), job, slots: hours(0, 6), rows };
    let keys = Hash::of(&encode(&vec![terms(RECIPIENT).digest()]));
    let terms = AttestationTerms { keys, builds: [BUILD].into(), is_too_large: false, raised_by: 0 };
    let quote = quote(&terms.digest(&Hash::of(&encode(&release))), 0x30);
    AttestedRelease { release, attestation: Attestation { terms, quote } }
}

/// One entry of each kind, and two jobs that between them use every form.
pub fn entries() -> Vec<Entry> {
    let region = Dimension { column: "region".into(), domain: Domain::Names(vec!["BR".into(), "PT".into()]) };
    let category = Domain::Listed { blob: Hash::of(&list()), count: 3, bytes: list().len() as u64 };
    let budget = Some(privacy::Budget { epsilon: 0.5, delta: 2e-11 });
    let warnings = Entry::Job(job(|job| {
        job.question = concat!(
            r#"{"from":"warnings","where":{"between":[{"column":"score"},-1,100]},"#,
            r#""select":{"stopped":{"in":[{"column":"action"},[{"name":"blocked"},{"name":"reported"}]]}}}"#
        )
        .into();
        job.notes = r#"{"owner":"safety"}"#.into();
        job.budget = budget;
        job.dimensions[0].domain = Domain::Range { first: 1, count: 4 };
        job.dimensions.extend([region.clone(), Dimension { column: "category".into(), domain: category }]);
        job.counters.push(counter("stopped", 1));
    }));
    let phones = Entry::Job(job(|job| {
        (job.name, job.max_cohorts) = ("phones".into(), 1);
        job.budget = budget;
        job.question =
            r#"{"from":"check_ins","where":{"not":{"in":[{"column":"app_version"},[{"integer":0}]]}}}"#
                .into();
        (job.dimensions, job.counters) = (vec![region.clone()], vec![]);
        (job.slots, job.releases) = (hours(0, 72), vec![kind(36, "1")]);
    }));
    let build = Entry::Build(Build {
        measurement: BUILD,
        commit: "0123abc".into(),
        compilers: vec!["rustc version 1.95.0 (59807616e 2026-04-14)".into()],
    });
    let subjects = BTreeSet::from([Subject::Build(BUILD), Subject::Chip(chip_entry(0x30).id())]);
    let [one, another] = [(0, 0), (2, MAX_ENDORSED_DAYS - 1)].map(|(endorser, days_ago)| {
        Entry::Endorsement(endorsers()[endorser].endorse(&trust(), subjects.clone(), Day(DAY.0 - days_ago)))
    });
    let files = ["model.toml", "weights.bin"].map(|name| (name.into(), Hash::of(name.as_bytes())));
    let model = Entry::Model(Model { version: 2, files: files.into() });
    let key = Entry::Key(quoted(terms(RECIPIENT), 0x30));
    let offer = Entry::Offer(Offer {
        serial: 0,
        slots: DAY.slots(),
        builds: vec![build.id()],
        endorsements: vec![one.id(), another.id()],
        keys: vec![key.id().into()],
        jobs: vec![warnings.id(), phones.id()],
        models: vec![model.id()],
        gateway: None,
        issuers: vec![],
    });
    let closing = Closing::Frozen { mark: Hash([0x70; 32]), uploads: 300 };
    let close = Entry::Close(Close { key: terms(RECIPIENT).public, slots: hours(0, 6), closing });
    let (job, share) = (warnings.id(), "1/2".parse().unwrap());
    let release = ReleaseEntry {
        job,
        slots: hours(0, 6),
        share,
        numbers: Hash::of(&encode(&release(job))),
        is_too_large: false,
    };
    vec![
        build,
        model,
        warnings,
        phones,
        chip_entry(0x30),
        key,
        one,
        another,
        offer,
        close,
        Entry::Release(release),
    ]
}

fn vectors() -> serde_json::Value {
    let (trust, entries) = (trust(), entries());
    let mut catalog = Catalog::new(Arc::new(trust.clone()));
    entries.iter().for_each(|entry| catalog.push(encode(entry).into()).unwrap());
    let attested = encode(&release(entries[2].id()));
    assert!(encode(&release(entries[2].id()).attestation).len() <= protocol::MAX_ATTESTATION_BYTES);
    let quoted = endorsing::QuotedRelease::check(&attested, &trust).unwrap();
    assert!(quoted.require_charged(&catalog, &endorsing::policy_of(&endorsers())).is_ok());
    let tree: Tree = entries.iter().map(Entry::id).collect();
    let (size, time) = (tree.size(), hour(10).time() + 20);
    let signed = |size, time: u64| {
        let checkpoint = Checkpoint { origin: ORIGIN.into(), size, root: tree.root(size).unwrap() };
        note(&checkpoint, &[time + 10, time - 60, time, time + 5])
    };
    let proven = |index: u64| ProvenEntry {
        index,
        entry: encode(&entries[index as usize]).into(),
        proof: tree.inclusion(index, size).unwrap(),
    };

    let mut responses = BTreeMap::from([(format!("/v1/blobs/{}", Hash::of(&list())), hex::encode(list()))]);
    for since in [0, 3] {
        let consistency = tree.consistency(since, size).unwrap();
        let view =
            View { checkpoint: signed(size, time), consistency, offer: proven(8), entries: vec![proven(5)] };
        responses.insert(format!("/v1/view/{since}"), hex::encode(encode(&view)));
    }
    for index in [0, 1, 2, 3, 4, 6, 7] {
        responses.insert(
            format!("/v1/entry/{}/{size}", entries[index as usize].id()),
            hex::encode(encode(&proven(index))),
        );
    }

    // Worked out by hand from the warnings below. The phone's own tests arrive at them by counting.
    let cells = [vec![(10, vec![3, 1]), (2, vec![1, 0])], vec![(1, vec![])]];
    let offer = catalog.current_offer(hour(10)).unwrap();
    let mut sections = cells.iter().cloned();
    let record = offer.layout().pack(|_| {
        sections
            .next()
            .unwrap()
            .into_iter()
            .map(|(cohort, counts)| Cell { cohort: cohort.into(), counts })
            .collect()
    });
    let key = UploadSecret::new(&[RECIPIENT; 32]);
    let header = Header { offer: offer.id(), key: key.public(), slot: hour(10) };
    let (upload, receipts) = seal(&trust.digest(), &header, &key.ml_kem(), &record, &RANDOM).unwrap();
    let opened = Opener::new(&key, &trust.digest(), &header).open_all(&[Upload::parse(&upload).unwrap()]);

    let warning = |version, category, score, action| json!({"model_version": version, "category": category, "score": score, "action": action});
    json!({
        "trust": {"value": trust, "bytes": hex::encode(encode(&trust)), "digest": trust.digest()},
        "endorsers": endorsing::policy_of(&endorsers()),
        "entries": entries.iter().map(describe).collect::<Vec<_>>(),
        "key_digest": terms(RECIPIENT).digest(),
        "earlier_checkpoint": signed(3, time - 86_400),
        "witnessed_time": time,
        "responses": responses,
        "phone": {
            "columns": {"region": "PT", "app_version": 7},
            "warnings": [
                {"model_version": 1, "region": "BR", "category": "prize", "score": 80, "action": "trusted"},
                warning(2, "bank", 90, "blocked"),
                warning(2, "parcel", 90, "none"),
                warning(2, "bank", 100, "reported"),
                warning(2, "bank", 70, "none"),
                warning(2, "parcel", 101, "none"),
                warning(5, "parcel", 90, "none"),
            ],
            "cells": cells,
        },
        "upload": {
            "recipient_secret": hex::encode([RECIPIENT; 32]),
            "random": hex::encode(RANDOM),
            "record": hex::encode(&*record),
            "bytes": hex::encode(&upload),
            "id": hex::encode(opened[0].as_ref().unwrap().id),
            "saved": hex::encode(receipts.write(Verdict::Saved)),
            "closed": hex::encode(receipts.write(Verdict::Closed)),
            "refused": hex::encode(receipts.write(Verdict::Refused)),
        },
        "tokens": with_tokens(&entries, time, &record),
        "release": hex::encode(attested),
    })
}

/// The same phone and `record`, once the log has gained a second key and an offer that needs tokens.
fn with_tokens(earlier: &[Entry], time: u64, record: &[u8]) -> serde_json::Value {
    let run = trust().days_per_token.run_of(DAY);
    let (trust, (issuer, exponent)) = (trust().digest(), tokens::key_pair());
    let Entry::Offer(free) = &earlier[8] else { panic!("it is the offer") };
    let key = Entry::Key(quoted(terms(RECIPIENT + 1), 0x30));
    let keys = vec![free.keys[0], OfferedKey { id: key.id(), weight: Weight::new(201).unwrap() }];
    let issuers = vec![issuer.clone(), tokens::rfc_key()];
    let offer = Entry::Offer(Offer { serial: 1, keys: keys.clone(), issuers, ..free.clone() });
    let entries = [earlier, &[key, offer]].concat();
    let tree: Tree = entries.iter().map(Entry::id).collect();
    let size = tree.size();
    let proven = |index: u64| ProvenEntry {
        index,
        entry: encode(&entries[index as usize]).into(),
        proof: tree.inclusion(index, size).unwrap(),
    };
    let mut responses = BTreeMap::from([(format!("/v1/blobs/{}", Hash::of(&list())), hex::encode(list()))]);
    for since in [0, size] {
        let view = View {
            checkpoint: note(
                &Checkpoint { origin: ORIGIN.into(), size, root: tree.root(size).unwrap() },
                &[time; 4],
            ),
            consistency: vec![],
            offer: proven(size - 1),
            entries: [0, 1, 2, 3, 5, 6, 7, size - 2, 4].map(proven).into(),
        };
        responses.insert(format!("/v1/view/{since}"), hex::encode(encode(&view)));
    }

    let (nonce, salt, blind) = (std::array::from_fn(|at| 0x81 + at as u8), [0x90; 48], [0x5a; 256]);
    let challenge = token_challenge(&trust, run);
    let token_terms = TokenTerms::new(&challenge, &issuer);
    let issued = tokens::issue(&issuer, &token_terms.message(&nonce), &salt, &blind, tokens::sign);
    let checked = token_terms.check(&issued.token).unwrap();
    let place = pick(&keys, checked.lot(DAY)).unwrap();
    let secret = [RECIPIENT + place as u8; 32];
    let key = UploadSecret::new(&secret);
    let header = Header { offer: entries[size as usize - 1].id(), key: key.public(), slot: hour(10) };
    let (upload, receipts) =
        seal(&trust, &header, &key.ml_kem(), &[record, &issued.token].concat(), &RANDOM).unwrap();
    json!({
        "entries": entries[earlier.len()..].iter().map(describe).collect::<Vec<_>>(),
        "responses": responses,
        "day": DAY,
        "run": run,
        "issuer": {
            "modulus": issuer,
            "private_exponent": hex::encode(exponent),
            "spki": hex::encode(issuer.spki()),
            "id": issuer.id(),
        },
        "challenge": hex::encode(challenge),
        "nonce": hex::encode(nonce),
        "salt": hex::encode(salt),
        "blind": hex::encode(blind),
        "request": hex::encode(issued.request),
        "response": hex::encode(issued.response),
        "token": hex::encode(issued.token),
        "lot": hex::encode(checked.lot(DAY).to_le_bytes()),
        "nullifier": hex::encode(checked.nullifier(DAY)),
        "place": place,
        "upload": {
            "recipient_secret": hex::encode(secret),
            "random": hex::encode(RANDOM),
            "bytes": hex::encode(upload),
            "saved": hex::encode(receipts.write(Verdict::Saved)),
            "refused": hex::encode(receipts.write(Verdict::Refused)),
        },
    })
}

fn describe(entry: &Entry) -> serde_json::Value {
    json!({"value": entry, "bytes": hex::encode(encode(entry)), "id": entry.id()})
}

#[test]
fn the_published_vectors_are_what_the_code_produces() {
    let published = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/protocol-vectors.json");
    let produced = serde_json::to_string_pretty(&vectors()).unwrap() + "\n";
    let parse = |text: &str| text.parse::<serde_json::Value>().unwrap();
    if parse(&fs::read_to_string(&published).unwrap()) != parse(&produced) {
        let copy = Path::new(env!("CARGO_TARGET_TMPDIR")).join("protocol-vectors.json");
        fs::write(&copy, produced).unwrap();
        panic!(
            "the wire format changed. If that is meant, update docs/protocol.md, and the vectors from {copy:?}"
        );
    }
}

#[test]
fn a_release_is_held_to_the_firmware_floor_of_its_own_time() {
    let mut old = release(Hash::default());
    let data = old.attestation.terms.digest(&Hash::of(&encode(&old.release)));
    old.attestation.quote = crate::fixtures::quote_before_an_update(&data);
    let passes = |floor_raised_at| {
        let former = [(attest::Requirements::ANY_FIRMWARE, floor_raised_at)];
        endorsing::QuotedRelease::check_under(&former, &encode(&old), &trust()).is_ok()
    };
    let began = old.release.slots.start.time();
    assert!(passes(began + 1) && !passes(began));
}
