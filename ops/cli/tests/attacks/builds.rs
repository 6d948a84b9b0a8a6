//! Getting a secret to a program other than the logged one.

use std::{
    fs,
    io::{self, Read},
    sync::Arc,
};

use aggregator::api::PartialId;
use attest::{Peers, RaTls};
use deployment::{Service, Shape};
use enclave_host::peers::{KeyErrand, Pass, Peer, Wanted};
use platform::Seed;
use protocol::service::{KeyRequest, Outcome};
use protocol::{
    Entry, Hash, Key, KeyTerms, Offer, PublicKey, Slots, Subject, Trust, Upload, UploadSecret, chip_id,
    encode,
};
use rustls::{
    ClientConfig, ClientConnection, SignatureScheme, StreamOwned,
    pki_types::CertificateDer,
    sign::{CertifiedKey, SingleCertAndKey},
};
use tlog::Signer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::toolkit::{jobs::*, *};

#[test]
fn a1_a_build_altered_in_one_byte_is_refused_by_phones_and_peers_and_cannot_unseal() {
    let operator = Operator::start();
    let (altered, build) = operator.altered_binary();
    let mole = &operator.group().replicas[2];
    let install = |binary: &std::path::Path, [from, to]: [Hash; 2]| {
        let keyring = |build| mole.process.data_folder().join(format!("keyring-{build}"));
        mole.set_binary(binary);
        fs::rename(keyring(from), keyring(to)).unwrap();
    };
    let key = run_impostor(&operator, |genuine| Launch { binary: altered.clone(), ..genuine });
    let (ours, his) = (operator.build.measurement, build.measurement);
    // With nowhere to keep the genuine build, the node cannot fetch that and mend itself.
    let kept = mole.process.data_folder().with_extension("builds");
    run_mole(
        &operator,
        "an enclave of build",
        || {
            install(&altered, [ours, his]);
            fs::write(&kept, "").unwrap();
        },
        || {
            fs::remove_file(&kept).unwrap();
            install(&genuine_binary(), [his, ours]);
        },
    );
    assert_eq!(quoted_build(&key), build.measurement);
    assert_eq!(offer_key(&operator, key, DAY.slots()), Err("unlogged-build"));
}

#[test]
fn a2_the_genuine_build_with_other_witnesses_is_refused_by_phones_and_peers() {
    let operator = Operator::start();
    let mut own = operator.trust.clone();
    for witness in &mut own.ledger.witnesses {
        *witness = Signer::witness(witness.name(), Seed::generate().bytes()).vkey();
    }
    let key = run_impostor(&operator, |mut genuine| {
        // An endorsement is for one trust configuration. He is given those for his own as well.
        let chip = Subject::Chip(chip_id(genuine.chip.certificate()));
        let signers = operator.cluster.deployment().trial_endorsers().unwrap();
        genuine
            .chip_endorsements
            .extend(signers.iter().map(|signer| signer.endorse(&own, [chip].into(), DAY)));
        Launch { trust: own, ..genuine }
    });
    assert_eq!(quoted_build(&key), operator.build.measurement);
    assert_eq!(offer_key(&operator, key, DAY.slots()), Err("bad-key"));
}

#[test]
fn a3_a_genuine_quote_is_refused_with_another_key_on_another_connection_or_after_its_slots() {
    let operator = Operator::start();
    let genuine = operator.key();
    let requoted = |terms| Key { terms, ..genuine.clone() };
    assert_eq!(offer_key(&operator, genuine.clone(), DAY.slots()), Ok(()));
    let (own, terms) = (UploadSecret::new(Seed::generate().bytes()), || genuine.terms.clone());
    for swapped in
        [KeyTerms { public: own.public(), ..terms() }, KeyTerms { ml_kem: own.ml_kem(), ..terms() }]
    {
        assert_eq!(offer_key(&operator, requoted(swapped), DAY.slots()), Err("bad-key"));
    }

    // A program of his own is shown the aggregator's quote. It gets no keys, with its own quote or with that one.
    let replica = &operator.group().replicas[0];
    let own = own_program(replica, &operator.trust, Hash::of(b"his own program"));
    let ask = |tls: Arc<_>| persist("a handshake", || ask_for_keys(Arc::clone(&tls), replica));
    let same_build = own_program(replica, &operator.trust, operator.build.measurement);
    assert!(!ask(same_build.client()).bytes.is_empty());
    let Message { quote, bytes } = ask(own.client());
    assert!(bytes.is_empty());
    assert_eq!(own.peer(&quote).unwrap().measurement(), operator.build.measurement);
    let mut replay = ClientConfig::clone(&own.client());
    let signer =
        replay.client_auth_cert_resolver.resolve(&[], &[SignatureScheme::ED25519]).unwrap().key.clone();
    replay.client_auth_cert_resolver =
        Arc::new(SingleCertAndKey::from(CertifiedKey::new(vec![quote], signer)));
    assert!(ask(Arc::new(replay)).bytes.is_empty());

    let (stale, tomorrow) = (operator.offer(), hours(24, 48));
    operator.advance_to(24);
    assert_eq!(operator.push(&[], stale).err(), Some("out-of-date"));
    assert_eq!(offer_key(&operator, genuine.clone(), tomorrow), Err("bad-offer"));
    let prolonged = requoted(KeyTerms { slots: tomorrow, ..genuine.terms.clone() });
    assert_eq!(offer_key(&operator, prolonged, tomorrow), Err("bad-key"));
}

#[test]
fn a18_a_build_logged_later_gets_nothing_that_was_sent_to_earlier_keys() {
    let operator = Operator::start();
    let (altered, rogue) = operator.altered_binary();
    let (group, early_key, early) = (operator.group(), operator.key().terms, operator.uploads([1, 2]));
    group.save(&early);

    // Once the build is logged and endorsed, the first group mints a key that names it, for the very same slots.
    operator.append(&[Entry::Build(rogue.clone())]);
    let endorsements = operator.endorse(&[operator.build.measurement, rogue.measurement]);
    let readers = [operator.build.measurement, rogue.measurement].into();
    let late_key = group.replicas[0].key(&KeyRequest { slots: early_key.slots, readers });
    assert_ne!(late_key.terms.public, early_key.public);
    let builds = [&operator.build, &rogue].map(|build| Entry::Build(build.clone()).id()).into();
    let (late_key, late_entry) = (late_key.terms.clone(), Entry::Key(late_key));
    let offer = Offer { builds, endorsements, keys: vec![late_entry.id().into()], ..operator.offer() };
    let chip = Entry::Chip(group.replicas[0].chip().chip.certificate().clone());
    let late = operator.push(&[chip, late_entry], offer).unwrap();
    group.follow(&operator.log());
    let header_bytes = 1 + size_of::<Hash>() + size_of::<PublicKey>();
    let relabelled = transport::Bytes::from([&late[..header_bytes], &early[0][header_bytes..]].concat());
    assert_eq!(Upload::parse(&relabelled).unwrap().header.key, late_key.public);
    assert_eq!(group.deliver_known(&[relabelled]), [Outcome::Invalid]);
    operator.store_blob(fs::read(altered).unwrap());
    let ledger = operator.cluster.deployment().ledger().unwrap();
    persist("the upgrade", || wait(ledger.edit(|config| config.document.build = Some(rogue.measurement))));
    until("the rogue build's key to be offered", || {
        let catalog = operator.catalog();
        let mut keys = catalog.offers_during(hours(0, 1)).flat_map(|offer| offer.keys());
        keys.any(|key| key.build() == rogue.measurement)
    });

    // The logged build could be any program at all, so this test speaks for it.
    group.gateway.hold(Held::Releases);
    operator.end_first_hour();
    group.gateway.draft();
    group.follow(&operator.log());
    let dumper = own_program(&group.replicas[0], &operator.trust, rogue.measurement);
    let ask = |key| ask_for_partial(dumper.client(), &group.replicas[0], key);
    let partial = persist("the late key's partial", || ask(late_key.public)).bytes;
    // After its label come its length, and the length of its list.
    assert_eq!(partial[32..], [1, 0, 0, 0, 0, 0, 0, 0, 0], "it lists no chunk of cells");
    assert!(persist("an answer", || ask(early_key.public)).bytes.is_empty());

    group.gateway.hold(Held::Nothing);
    assert_eq!(uploads(&operator.census().unwrap()), once_each([1, 2]));
    let drafter = operator.catalog().drafter(&group.gateway.draft()).unwrap().build();
    assert_eq!(drafter, operator.build.measurement);
}

#[test]
fn a36_a_build_that_is_logged_and_not_endorsed_gets_nothing_and_stops_nobody_else() {
    let operator = Setup { shape: Shape { groups: 2, ..Shape::default() }, ..Setup::default() }.start();
    let ((altered, rogue), node) = (operator.altered_binary(), &operator.group().replicas[0]);
    let impostor = Launch { binary: altered.clone(), ..Launch::like(&operator, node) }.start();
    operator.store_blob(fs::read(genuine_binary()).unwrap());
    operator.store_blob(fs::read(altered).unwrap());
    let (honest, rogue_entry) = (operator.offer(), Entry::Build(rogue.clone()));
    // One of the three endorsers is his accomplice.
    let accomplice = operator.endorsements_of(&[rogue.measurement]).remove(0);
    operator.append(&[rogue_entry.clone(), accomplice.clone()]);

    let both = [operator.build.measurement, rogue.measurement];
    let request = KeyRequest { slots: DAY.slots(), readers: both.into() };
    operator.append(&[Entry::Chip(node.chip().chip.certificate().clone())]);
    for key in [node.key(&request), impostor.key(1, request)].map(Entry::Key) {
        let offer = Offer {
            builds: vec![honest.builds[0], rogue_entry.id()],
            endorsements: [&honest.endorsements[..], &[accomplice.id()]].concat(),
            keys: vec![key.id().into()],
            ..honest.clone()
        };
        assert_eq!(operator.push(&[key], offer).err(), Some("unendorsed"));
    }

    until("the ledger to offer the endorsed build alone", || {
        let catalog = operator.catalog();
        let mut keys = catalog.current_offer(DAY.slots().start).unwrap().keys().iter();
        keys.all(|key| !key.readers.contains(&rogue.measurement))
    });
    operator.check_in(&mut operator.phone(&[1]));
    let status = node
        .wait_for("it to refuse that build", |it| it["problems"].to_string().contains("cannot run build"));
    assert_eq!(status["builds"], serde_json::json!([operator.build.measurement]));
    assert_eq!(crate::unseen::faults(&crate::unseen::audit(&operator)), ["unendorsed"; 2]);
    node.wait_for("it to be ready without that build", |it| it["lacks"].is_null());
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([1]));
}

/// Starts an enclave that `corrupt` has changed, on a node's chip and keyring. Checks that it gets no secret from those or from
/// the nodes, and returns a key that it has minted.
fn run_impostor(operator: &Operator, corrupt: impl FnOnce(Launch) -> Launch) -> Key {
    let (group, upload) = (operator.group(), operator.uploads([1]));
    group.save(&upload);
    let (genuine, sections) = (OwnHost::start(operator), [group.section_of(&upload[0])]);
    assert!(
        genuine.kept_keyring
            && genuine.open(&upload).unwrap().len() == 1
            && genuine.count(None, &sections).is_ok()
    );

    let impostor = corrupt(Launch::like(operator, &group.replicas[0])).start();
    assert!(!impostor.kept_keyring);
    for node in &group.replicas {
        let held = impostor.ask_for_keys(operator, node);
        assert!(held.upload_keys.is_empty() && held.sealing_keys.is_empty());
    }
    assert!(impostor.open(&upload).unwrap().is_empty());
    assert_refused(impostor.count(None, &sections), "cannot unseal");
    operator.append(&[Entry::Chip(group.replicas[0].chip().chip.certificate().clone())]);
    impostor.key(0, KeyRequest { slots: DAY.slots(), readers: [].into() })
}

/// Runs the third node, as `corrupt` has changed it, beside two honest ones. It must lack `what`, and give no receipt until its `repair`.
pub fn run_mole(operator: &Operator, what: &str, corrupt: impl FnOnce(), repair: impl FnOnce()) {
    let (mole, upload) = (&operator.group().replicas[2], operator.uploads([1]));
    mole.process.kill();
    corrupt();
    mole.process.start().unwrap();
    mole.wait_for("it to be refused", |status| status["lacks"].as_str().is_some_and(|it| it.contains(what)));
    assert!(mole.leaves_unopened(&upload));
    operator.group().save(&upload);

    mole.process.kill();
    repair();
    operator.group().start();
    assert!(matches!(mole.deliver_known(&upload)[..], [Outcome::Receipt(_)]));
}

/// Whether a phone will seal to `key`, when it is logged and offered for `slots` beside the genuine build.
pub fn offer_key(operator: &Operator, key: Key, slots: Slots) -> Result<(), &'static str> {
    let key = Entry::Key(key);
    let offer = Offer { slots, keys: vec![key.id().into()], ..operator.offer() };
    operator.push(&[key], offer).map(drop)
}

/// The attested TLS of a program with `measurement`, launched by the chip of `machine`.
pub fn own_program(machine: &Replica, trust: &Trust, measurement: Hash) -> RaTls {
    let hardware = machine.chip().chip.pretend(measurement, &encode(trust)).unwrap();
    RaTls::new(&hardware, Arc::new(trust.clone()), encode(&machine.host().chip_endorsements), Peers::AnyBuild)
        .unwrap()
}

/// What the key's report claims, whether or not it is true.
fn quoted_build(key: &Key) -> Hash {
    Hash(*key.report.with_data(&[0; 64])[attest::report::field::MEASUREMENT..].first_chunk().unwrap())
}

/// Asks the enclave of a replica for the census's partial aggregate under `key`.
pub fn ask_for_partial(tls: Arc<ClientConfig>, of: &Replica, key: PublicKey) -> io::Result<Message> {
    ask(tls, of, Wanted::Partial(PartialId { key, job: id(&census()), slots: census().slots }))
}

/// Asks it for its keyring.
pub fn ask_for_keys(tls: Arc<ClientConfig>, of: &Replica) -> io::Result<Message> {
    let build = Hash::of(&fs::read(genuine_binary()).unwrap());
    ask(tls, of, Wanted::OfNode { node: of.host().id.0, build, errand: KeyErrand::Take })
}

/// What an enclave showed in its handshake, and all that it then sent.
pub struct Message {
    quote: CertificateDer<'static>,
    pub bytes: Vec<u8>,
}

struct Blocking(transport::Stream);

impl Read for Blocking {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        wait(self.0.read(buffer))
    }
}

impl io::Write for Blocking {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        wait(self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        wait(self.0.flush())
    }
}

/// Fails if the replica's host will not ask its enclave. If the enclave refuses, the message has no bytes.
pub fn ask(tls: Arc<ClientConfig>, of: &Replica, wanted: Wanted) -> io::Result<Message> {
    let (address, pass) = (of.address(Service::Partials), Pass::of(&of.host().peer_seed));
    let socket = Blocking(wait(Peer::dial(&address, &pass, wanted))?.into_stream());
    let mut stream =
        StreamOwned::new(ClientConnection::new(tls, "enclave".try_into().unwrap()).unwrap(), socket);
    let mut bytes = Vec::new();
    // The connection just ends, with or without a message.
    _ = stream.read_to_end(&mut bytes);
    let quote = stream.conn.peer_certificates().ok_or(io::Error::other("there was no handshake"))?[0].clone();
    Ok(Message { quote, bytes })
}
