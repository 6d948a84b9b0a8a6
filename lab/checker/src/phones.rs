//! What phones accepted, ran and sent.

use std::collections::{HashMap, HashSet};

use crate::{
    evidence::{Evidence, Load, Sighting, Upload},
    findings::{Check, Findings, Span},
    history::{Logged, SLOTS_PER_DAY},
    ledger::Ledger,
};

const ENDORSERS_NEEDED: usize = 2;
const MAX_ENDORSED_DAYS: u32 = 45;

pub fn judge(evidence: &Evidence, ledger: &Ledger, findings: &mut Findings) {
    checkpoints(evidence, ledger, findings);
    models(evidence, findings);
    uploads(evidence, ledger, findings);
}

fn checkpoints(evidence: &Evidence, ledger: &Ledger, findings: &mut Findings) {
    let mut roots = HashMap::new();
    for &Sighting { at_ms, phone, checkpoint, earlier_size } in &evidence.sightings {
        let (seen, span) = (&evidence.checkpoints[&checkpoint], Span(at_ms, at_ms));
        let what = || {
            let who = phone.map_or("the observer".into(), |phone| format!("phone {phone}"));
            format!("at {at_ms} ms {who} accepted size {} with root {:.12}", seen.size, seen.root)
        };
        let first: &String = roots.entry(seen.size).or_insert(&seen.root);
        findings.case_during(span, Check::SameSizeSameRoot, *first == seen.root, || {
            format!("{}, but that size also has root {first:.12}", what())
        });
        let on_ledger = ledger.extends(checkpoint);
        findings.case_during(span, Check::OneHistory, on_ledger, || {
            format!(
                "{}, which the final ledger of {} entries does not extend",
                what(),
                evidence.entries.len()
            )
        });
        if phone.is_some() {
            findings.case_during(
                span,
                Check::ConsistentCheckpoints,
                on_ledger && seen.size >= earlier_size,
                || format!("{}, which is off the ledger or behind its earlier size {earlier_size}", what()),
            );
        }
    }
}

fn models(evidence: &Evidence, findings: &mut Findings) {
    let mut first_logged = HashMap::new();
    for entry in &evidence.entries {
        if let Logged::Model { files, .. } = &entry.logged {
            first_logged.entry(files).or_insert(entry.index);
        }
    }
    for Load { loaded, horizon } in &evidence.loads {
        let logged =
            first_logged.get(&loaded.files).is_some_and(|index| horizon.is_none_or(|size| *index < size));
        findings.case_during(
            Span(loaded.at_ms, loaded.at_ms),
            Check::LoggedModel,
            logged || !loaded.ran,
            || {
                format!(
                    "at {} ms phone {} ran a model that it had not seen logged",
                    loaded.at_ms, loaded.phone
                )
            },
        );
    }
}

fn uploads(evidence: &Evidence, ledger: &Ledger, findings: &mut Findings) {
    let (mut days_used, mut sizes, mut destinations) = (HashSet::new(), HashMap::new(), HashMap::new());
    for upload in &evidence.uploads {
        let Upload { serial, phone: Some(phone), slot, key, offer, checkpoint, size, .. } = *upload else {
            continue;
        };
        let span = Span(upload.at_ms, upload.done_ms);
        findings.case_during(
            span,
            Check::OneUploadADay,
            days_used.insert((phone, slot / SLOTS_PER_DAY)),
            || format!("upload {serial} is not the first that phone {phone} sealed on its day"),
        );
        if upload.attempts > 1 || upload.bytes_changed {
            findings.case_during(span, Check::RetriesIdentical, !upload.bytes_changed, || {
                format!("phone {phone} sent other bytes for upload {serial} than it sealed")
            });
        }
        let verdict = *(destinations.entry((slot, key, offer, checkpoint)))
            .or_insert_with(|| destination(evidence, ledger, upload));
        findings.case_during(span, Check::LoggedDestination, verdict.is_ok(), || {
            format!("upload {serial} of phone {phone}: {}", verdict.err().unwrap_or_default())
        });
        let usual = *sizes.entry(offer).or_insert(size);
        findings.case(Check::UploadSize, size == usual, || {
            format!("upload {serial} has {size} bytes, and another under offer {offer} has {usual}")
        });
    }
}

/// Whether everything that `upload` relies on is in the checkpoint that its phone held.
fn destination(evidence: &Evidence, ledger: &Ledger, upload: &Upload) -> Result<(), &'static str> {
    let (offer, key) = (&evidence.offers[&upload.offer], &evidence.keys[&upload.key]);
    let find = |id: &String| ledger.find(id, evidence.checkpoints[&upload.checkpoint].size);
    let Some(Logged::Offer { slots, builds, endorsements, keys, jobs, .. }) = find(&offer.id) else {
        return Err("its offer is not in its checkpoint");
    };
    let is_key = |id| matches!(find(id), Some(Logged::Key { public, slots, .. }) if *public == key.public && slots.contains(upload.slot));
    let is_logged = |build: &String| {
        builds
            .iter()
            .any(|id| matches!(find(id), Some(Logged::Build { measurement }) if measurement == build))
    };
    let is_endorsed = |subject: &String| {
        let endorsers = endorsements.iter().filter_map(|id| endorser_of(find(id)?, subject, upload.slot));
        endorsers.collect::<HashSet<_>>().len() >= ENDORSERS_NEEDED
    };
    let rules = [
        (ledger.extends(upload.checkpoint), "its checkpoint is not one of the ledger's"),
        (slots.contains(upload.slot), "its offer is not for its slot"),
        (keys.iter().any(is_key), "its key is not one that the offer logs for its slot"),
        (
            is_logged(&key.build) && key.readers.iter().all(is_logged),
            "a build that is not logged can read it",
        ),
        (
            is_endorsed(&key.build) && key.readers.iter().all(is_endorsed),
            "a build that too few endorsers vouch for can read it",
        ),
        (
            find(&key.chip) == Some(&Logged::Chip) && is_endorsed(&key.chip),
            "its key is from a chip that is not logged, or that too few endorsers vouch for",
        ),
        (
            *jobs == offer.jobs && jobs.iter().all(|id| find(id) == Some(&Logged::Job)),
            "a job of its is not logged",
        ),
    ];
    rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, broken)| Err(broken))
}

/// The endorser who vouches for `subject` in `entry`, if that holds on the day of `slot`.
fn endorser_of<'a>(entry: &'a Logged, subject: &String, slot: u32) -> Option<&'a String> {
    let Logged::Endorsement { endorser, subjects, first_day, last_day } = entry else { return None };
    let is_current = (*first_day..=*last_day).contains(&(slot / SLOTS_PER_DAY));
    endorser
        .as_ref()
        .filter(|_| is_current && last_day - first_day < MAX_ENDORSED_DAYS && subjects.contains(subject))
}
