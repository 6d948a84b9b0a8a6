//! Keys, signed notes and policies.

use merkle_tree::Tree;
use tlog::*;
use witness_client::AddCheckpoint;

/// Made with other software, from seeds of all ones (the log) and all twos (the witness).
const NOTE: &str = "example.com/log\n3\nlPvQ3YNvUDAWkubQ6t5yjuGexSv/8WBu2AfIV11aqhk=\n\n\
— example.com/log m+XTxp9hdFd9yVN06Ju1XzljERwHZmbSKj1g4iX4P+X8FueuEJhqqiRiiL2mP2CDioiD4poZzs/SiHcRLqqomddHVwU=\n\
— example.com/w1 y05UYwAAAABlU/EAJkLUTmGmFod0vOC/RFajJ3cgRYMATtlVFDL3Pwceqer4UY80xFtxPmE3vsK/30v5GjV5i/UPGBuHIWddAkK9Cw==\n";
const LOG_KEY: &str = "example.com/log+9be5d3c6+AYqI4910CfGV/VLbLTy6XXLKZwm/HZQSG/N0iAG0D29c";
const WITNESS_KEY: &str = "example.com/w1+cb4e5463+BIE5dw6ofRdfVqNUZsNMfszLjYqRtO43ol32D1uPybOU";

fn log() -> Signer {
    Signer::log("example.com/log", &[1; 32])
}

fn witness(number: u8) -> Signer {
    Signer::witness(&format!("example.com/w{number}"), &[number + 1; 32])
}

fn policy(witnesses: u8, quorum: usize) -> Policy {
    Policy { log: log().vkey(), witnesses: (1..=witnesses).map(|n| witness(n).vkey()).collect(), quorum }
}

fn head() -> Checkpoint {
    let tree: Tree = (0..3).map(|index| Hash::leaf(format!("entry {index}").as_bytes())).collect();
    Checkpoint { origin: "example.com/log".into(), size: 3, root: tree.root(3).unwrap() }
}

fn cosigned(by: &[(u8, u64)]) -> String {
    by.iter()
        .fold(log().sign(&head()), |note, (number, time)| note + &witness(*number).cosign(&head(), *time))
}

fn time(note: &str) -> Result<u64, NoteError> {
    policy(4, 3).verify(note, &Ed25519).map(|witnessed| witnessed.time())
}

#[test]
fn keys_and_signatures_match_the_vector() {
    assert_eq!(
        (log().vkey().to_string(), witness(1).vkey().to_string()),
        (LOG_KEY.into(), WITNESS_KEY.into())
    );
    assert_eq!((LOG_KEY.parse(), WITNESS_KEY.parse()), (Ok(log().vkey()), Ok(witness(1).vkey())));
    assert_eq!(cosigned(&[(1, 1_700_000_000)]), NOTE);
    let witnessed = policy(1, 1).verify(NOTE, &Ed25519).unwrap();
    assert_eq!((witnessed.checkpoint(), witnessed.time(), witnessed.note()), (&head(), 1_700_000_000, NOTE));
}

#[test]
fn no_flipped_bit_or_cut_leaves_a_valid_note_or_key() {
    let damaged = |text: &'static str| {
        let flips = (0..text.len() * 8).map(move |bit| {
            let mut bytes = text.as_bytes().to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        let cuts = (0..text.len()).map(move |end| text.as_bytes()[..end].to_vec());
        flips.chain(cuts).filter_map(|bytes| String::from_utf8(bytes).ok())
    };
    let policy = policy(1, 1);
    damaged(NOTE).for_each(|note| assert!(policy.verify(&note, &Ed25519).is_err(), "{note}"));
    damaged(WITNESS_KEY).for_each(|key| assert!(key.parse::<VerifierKey>().is_err(), "{key}"));
}

#[test]
fn witnessed_time_is_the_median_so_one_liar_cannot_move_it() {
    assert_eq!(time(&cosigned(&[(1, 100), (2, 9_999), (3, 101)])), Ok(101));
    assert_eq!(time(&cosigned(&[(1, 100), (2, 1), (3, 101)])), Ok(100));
    assert_eq!(time(&cosigned(&[(1, 103), (2, 102), (3, 101), (4, 100)])), Ok(101));
    assert_eq!(time(&cosigned(&[(1, 100), (2, 9_997), (2, 9_998), (2, 9_999), (3, 101)])), Ok(101));
}

#[test]
fn only_distinct_known_witnesses_count() {
    let short = Err(NoteError::NoQuorum { have: 2, need: 3 });
    assert_eq!(time(&cosigned(&[(1, 5), (2, 5), (2, 5), (2, 6)])), short);
    assert_eq!(time(&cosigned(&[(1, 5), (2, 5), (9, 5)])), short);
    assert_eq!(time(&cosigned(&[(1, 5), (2, 5), (9, 1), (3, 5)])), Ok(5));

    // One key under two names, in a policy that nobody checked.
    let alias = Signer::witness("alias", &[2; 32]);
    let careless = Policy { witnesses: vec![witness(1).vkey(), alias.vkey()], ..policy(0, 2) };
    let note = cosigned(&[(1, 5)]) + &alias.cosign(&head(), 5);
    assert_eq!(careless.verify(&note, &Ed25519).unwrap_err(), NoteError::NoQuorum { have: 1, need: 2 });
    assert_eq!(careless.check(), Err(PolicyError::Repeated("alias".into())));
    assert!(policy(4, 0).verify(&cosigned(&[]), &Ed25519).is_err());
}

#[test]
fn a_known_key_with_a_bad_signature_spoils_a_quorum() {
    let (good, other) = (cosigned(&[(1, 5), (2, 5), (3, 5)]), Checkpoint { size: 4, ..head() });
    let log_line = log().sign(&other).split_once("\n\n").unwrap().1.to_owned();
    for (name, line) in [
        ("w4", witness(4).cosign(&other, 5)),
        ("w1", witness(1).cosign(&other, 5)),
        ("w4", witness(4).cosign(&head(), 0)),
        ("w4", witness(4).cosign(&head(), 1 << 63)),
        ("log", log_line),
    ] {
        assert_eq!(
            time(&format!("{good}{line}")),
            Err(NoteError::BadSignature(format!("example.com/{name}")))
        );
    }
}

#[test]
fn the_log_must_have_signed_and_be_the_origin() {
    let lines: String = (1..=4).map(|number| witness(number).cosign(&head(), 5)).collect();
    let impostor = Signer::log("example.com/log", &[9; 32]);
    assert_eq!(time(&(impostor.sign(&head()) + &lines)), Err(NoteError::Unsigned("example.com/log".into())));
    assert_eq!(time(&log().sign(&Checkpoint::empty("other"))), Err(NoteError::WrongOrigin("other".into())));
}

#[test]
fn malformed_notes_are_refused() {
    let good = cosigned(&[(1, 5), (2, 5), (3, 5)]);
    let stranger = witness(9).cosign(&head(), 5);
    assert_eq!(time(&(good.clone() + &stranger.repeat(28))), Ok(5));
    for bad in [
        String::new(),
        "\n\n".into(),
        head().text() + "\n",
        good.replace("\n3\n", "\n03\n"),
        good.replace("\n3\n", "\n+3\n"),
        good.replace("\n3\n", "\n18446744073709551616\n"),
        good.replace("=\n\n", "=\nan extension\n\n"),
        good.replace("=\n\n", "\n\n"),
        good.replace('\n', "\r\n"),
        good.clone() + "\n",
        good.clone() + "- dash AAAAAAAA\n",
        good.clone() + "— short AAAA\n",
        good.clone() + "— bell\u{7} AAAAAAAA\n",
        good.clone() + &stranger.repeat(29),
        format!("{good}— long {}\n", "A".repeat(MAX_NOTE_BYTES)),
    ] {
        assert!(matches!(time(&bad), Err(NoteError::Malformed(_))), "{bad}");
    }
}

#[test]
fn a_witness_cannot_smuggle_lines_into_a_note() {
    let signed = Signed::verify(NOTE, &log().vkey(), &Ed25519).unwrap();
    assert_eq!(signed.note(), cosigned(&[]));
    let (own, poison) = (witness(1).cosign(&head(), 5), witness(2).cosign(&head(), 0));
    let found = |lines: &str| signed.cosignature(lines, &witness(1).vkey(), &Ed25519);
    assert_eq!(found(&format!("{poison}{own}")), Ok((own, 5)));
    assert!(found(&poison).is_err());
    let other = Checkpoint { size: 4, ..head() };
    assert!(found(&format!("\n{}", witness(1).cosign(&other, 5))).is_err());
}

#[test]
fn unsound_policies_are_refused() {
    assert_eq!(
        [0, 2, 3, 4, 5].map(|quorum| policy(4, quorum).check().is_ok()),
        [false, false, true, true, false]
    );
    let with = |key: Signer| Policy { witnesses: vec![key.vkey()], ..policy(1, 1) }.check();
    assert!(matches!(with(Signer::log("w", &[7; 32])), Err(PolicyError::WrongKind(_))));
    assert!(matches!(with(Signer::witness("w w", &[7; 32])), Err(PolicyError::BadName(_))));
    assert!(matches!(with(Signer::witness("w", &[1; 32])), Err(PolicyError::Repeated(_))));
}

#[test]
fn policy_files_are_read_exactly_or_refused() {
    assert_eq!(Policy::parse(&policy(4, 3).text()), Ok(policy(4, 3)));
    let file =
        format!("# ours\nlog {LOG_KEY} http://l\nwitness\tw {WITNESS_KEY}\n\ngroup g all w\nquorum g\n");
    assert_eq!(Policy::parse(&file), Ok(policy(1, 1)));
    for (from, to) in [("all w", "2 w w"), ("all w", "all x"), ("quorum g", "quorum none"), ("quorum g", "")]
    {
        assert!(Policy::parse(&file.replace(from, to)).is_err(), "{to}");
    }
}

#[test]
fn add_checkpoint_bodies_round_trip_within_their_bound() {
    let body = |hashes| AddCheckpoint { old: 2, proof: vec![Hash::default(); hashes], note: NOTE.into() };
    assert_eq!(body(1).text(), format!("old 2\n{}=\n\n{NOTE}", "A".repeat(43)));
    for hashes in [0, 1, 63] {
        assert_eq!(AddCheckpoint::parse(&body(hashes).text()), Ok(body(hashes)));
    }
    for bad in [&body(64).text(), "old 02\n\n", "old 2\nAAAA\n\n", "old 2\n", NOTE] {
        assert!(AddCheckpoint::parse(bad).is_err(), "{bad}");
    }
}
