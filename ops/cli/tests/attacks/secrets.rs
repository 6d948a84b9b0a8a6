//! P7: counts and keys are in no file, link, log or core dump, and do not linger in memory.

use std::{fmt::Debug, fs, marker::PhantomData, os::unix::fs::FileExt};

use attest::Identity;
use deployment::{Role, Service, Shape, read_toml};
use platform::Seed;
use protocol::{Cell, Header, Opener, PublicKey, SecretKey, Slot, Upload, UploadSecret, encode};
use transport::BearerToken;

use crate::toolkit::{jobs::*, *};

/// A site that only the planted phones name.
const PLANTED: u64 = 0x2b5e_c2e7_d1c3_a96e;

#[test]
fn p7_planted_counts_and_keys_are_in_no_file_link_or_log() {
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, tapped: true, ..Setup::default() }.start();
    let replicas = || operator.groups.iter().flat_map(|group| &group.replicas);
    operator.check_in(&mut operator.phone(&[PLANTED]));
    for (number, group) in (0..).zip(&operator.groups) {
        group.save(&operator.uploads_to(number, [vec![PLANTED]]));
        group.gateway.hold(Held::Releases);
    }
    let mut haystacks = everything_outside(&operator);
    operator.end_first_hour();
    until("the draft", || operator.groups.iter().any(|group| !group.gateway.drafts().is_empty()));
    // So far it was in batches. Now it is in checkpoints and drafts, which are sent to a node that has lost its disk.
    haystacks.extend(everything_outside(&operator));
    for group in &operator.groups {
        group.replicas[2].process.kill();
        group.replicas[2].set_disk(&files::Files::new());
        group.start();
    }
    haystacks.extend(everything_outside(&operator));
    for service in [Service::Main, Service::Partials] {
        assert!(operator.wiretap.turns().iter().any(|turn| turn.to == (Role::Aggregator, service)));
    }

    // As a record packs it and as counts hold it, as a release encodes it, and as text.
    let counts = [
        PLANTED.to_le_bytes()[1..7].to_vec(),
        encode(&PLANTED),
        PLANTED.to_string().into(),
        format!("{PLANTED:x}").into(),
    ];
    let checked = census().check(&operator.trust).unwrap();
    let record = protocol::Layout::new(vec![checked.into()])
        .unwrap()
        .pack(|_| vec![Cell { cohort: PLANTED.into(), counts: vec![1] }]);
    assert!(contains(&record, &counts[0]));
    let identity = Identity { measurement: operator.build.measurement, trust: operator.trust.digest() };
    let mut keys: Vec<_> =
        replicas().map(|replica| replica.chip().chip.sealing_key(identity).to_vec()).collect();
    keys.extend(replicas().map(|replica| encode(&replica.chip().chip)[..32].to_vec()));
    let machine = |name| operator.cluster.deployment().machine(name);
    let ledger: ledger::Config = read_toml(&machine("ledger-1").config(Role::Ledger)).unwrap();
    let witness: witness::Config = read_toml(&machine("witness-1").config(Role::Witness)).unwrap();
    keys.extend([ledger.log_seed, ledger.peer_seed, witness.seed].map(|seed| seed.bytes().to_vec()));
    let spellings = |key: Vec<u8>| [hex::encode(&key).into_bytes(), format!("{key:?}").into_bytes(), key];
    for needle in counts.iter().cloned().chain(keys.into_iter().flat_map(spellings)) {
        let found = haystacks.iter().find(|(_, bytes)| contains(bytes, &needle));
        assert_eq!(found.map(|(place, _)| place), None, "{needle:x?}");
    }

    // An upload key is born inside and cannot be planted, so every 32 bytes of a disk are tried as one.
    let is_secret_of = |bytes: &[u8], publics: &[PublicKey]| {
        let mut candidates = bytes.array_windows::<32>().filter(|window| window[..8] != [0; 8]);
        candidates.any(|window| publics.contains(&UploadSecret::new(window).public()))
    };
    assert!(is_secret_of(&[&[1; 9][..], &[7; 32]].concat(), &[UploadSecret::new(&[7; 32]).public()]));
    let publics: Vec<_> = operator.catalog().keys().map(|key| key.public).collect();
    for (path, bytes) in operator.group().replicas[0].disk() {
        assert!(!is_secret_of(&bytes, &publics), "{}", path.display());
    }

    // The search does find the site, once it has been released.
    operator.groups.iter().for_each(|group| group.gateway.hold(Held::Nothing));
    assert_eq!(uploads(&operator.census().unwrap()), [(PLANTED, 3)].into());
    assert!(everything_outside(&operator).iter().any(|(_, bytes)| contains(bytes, &counts[1])));
}

#[test]
fn p7_a_running_aggregator_cannot_dump_core() {
    let operator = Operator::start();
    let chip = operator.group().replicas[0].process.pid().unwrap();
    let is_its_child = |status: String| status.contains(&format!("\nPPid:\t{chip}\n"));
    let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let aggregator =
        processes.find(|process| fs::read_to_string(process.join("status")).is_ok_and(is_its_child));
    let limits = fs::read_to_string(aggregator.unwrap().join("limits")).unwrap();
    let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(core.split_whitespace().collect::<Vec<_>>(), ["0", "0", "bytes"]);
}

#[test]
fn p7_secrets_and_counts_cannot_be_printed() {
    struct Type<T>(PhantomData<T>);
    trait Otherwise {
        const IS_DEBUG: bool = false;
    }
    impl<T> Otherwise for Type<T> {}
    impl<T: Debug> Type<T> {
        const IS_DEBUG: bool = true;
    }
    const {
        assert!(Type::<Header>::IS_DEBUG);
        assert!(
            !Type::<phone::Token>::IS_DEBUG
                && !Type::<phone::Blinding>::IS_DEBUG
                && !Type::<protocol::CheckedToken>::IS_DEBUG
        );
        assert!(
            !Type::<Cell>::IS_DEBUG
                && !Type::<protocol::Opened>::IS_DEBUG
                && !Type::<protocol::Release>::IS_DEBUG
        );
        assert!(
            !Type::<SecretKey>::IS_DEBUG
                && !Type::<UploadSecret>::IS_DEBUG
                && !Type::<protocol::ReceiptKey>::IS_DEBUG
                && !Type::<Seed>::IS_DEBUG
        );
        assert!(
            !Type::<privacy::Noise>::IS_DEBUG
                && !Type::<phone::Warning>::IS_DEBUG
                && !Type::<phone::Columns>::IS_DEBUG
        );
    }
    let (token, chip) = (BearerToken::generate(), tee_emulator::Vendor::for_tests().make_chip());
    assert!(!format!("{token:?}").contains(token.reveal()));
    assert_eq!(format!("{chip:?}"), "Chip { .. }");
}

#[test]
fn p7_secrets_and_counts_are_zeroed_when_dropped() {
    const SECRET: [u8; 32] = *b"a recognisable secret, 32 bytes.";
    let (key, record) = (UploadSecret::new(&SECRET), SECRET.repeat(2));
    let header = Header { offer: protocol::Hash::default(), key: key.public(), slot: Slot(0) };
    let (upload, receipt_key) =
        protocol::seal(&header.offer, &header, &key.ml_kem(), &record, &[9; 64]).unwrap();
    let opened = Opener::new(&key, &header.offer, &header)
        .open_all(&[Upload::parse(&upload).unwrap()])
        .remove(0)
        .unwrap();

    assert!(lingers(record, |record| record[32..].as_ptr()), "the test can fail");
    assert!(!lingers(opened, |opened| opened.plaintext[32..].as_ptr()));
    assert!(!lingers(Cell { cohort: 1.into(), counts: vec![3; 16] }, |cell| cell.counts[8..]
        .as_ptr()
        .cast()));
    assert!(!lingers(BearerToken::generate(), |token| token.reveal()[32..].as_ptr()));
    assert!(!lingers(Box::new(Seed::from(SECRET)), |seed| seed.bytes()[16..].as_ptr()));
    assert!(!lingers(Box::new(receipt_key), |key| (&raw const **key).cast::<u8>().wrapping_add(16)));
}

/// Whether the 16 bytes at `place` in the heap outlive `value`. An allocator reuses a freed block's first 16, so
/// `place` must lie beyond those.
fn lingers<T>(value: T, place: impl FnOnce(&T) -> *const u8) -> bool {
    let (memory, place) =
        (fs::File::open("/proc/self/mem").unwrap(), place(&value).expose_provenance() as u64);
    let peek = || {
        let mut bytes = [0; 16];
        memory.read_exact_at(&mut bytes, place).unwrap();
        bytes
    };
    let before = peek();
    drop(std::hint::black_box(value));
    peek() == before
}

/// Every file that a node has written, and all that was said on any link, each with its place.
fn everything_outside(operator: &Operator) -> Vec<(String, Vec<u8>)> {
    let machines = files::read(&operator.cluster.deployment().path().join("machines")).into_iter();
    let written = machines.filter(|(path, _)| path.iter().any(|folder| folder == "data" || folder == "logs"));
    let build = fs::read(genuine_binary()).unwrap();
    let written = written.filter(|(_, bytes)| *bytes != build);
    let turns = operator.wiretap.turns().into_iter().map(|Turn { to, bytes, .. }| (format!("{to:?}"), bytes));
    written.map(|(path, bytes)| (path.display().to_string(), bytes)).chain(turns).collect()
}

fn contains(haystack: &[u8], needle: &[u8]) -> bool {
    haystack.windows(needle.len()).any(|window| window[0] == needle[0] && window == needle)
}
