//! Which chips aggregators take as peers, and which keys a catalog takes from them.

use std::sync::Arc;

use protocol::{
    Catalog, ChipEvidence, Day, Endorsement, Entry, Ignored, KeyError, Subject, Trust, chip_id, encode,
};

use crate::fixtures::{BUILD, DAY, chip, chip_entry, endorsers, quoted, terms, trust};

fn subject(seed: u8) -> Subject {
    Subject::Chip(chip_id(chip(seed).certificate()))
}

fn endorsement(endorser: usize, subject: Subject) -> Endorsement {
    endorsers()[endorser].endorse(&trust(), [subject].into(), DAY)
}

fn showing(endorsements: [Endorsement; 2]) -> ChipEvidence {
    ChipEvidence { certificate: chip(1).certificate().clone(), endorsements: endorsements.into() }
}

#[test]
fn a_peers_chip_needs_two_of_the_deployments_own_endorsers() {
    let first = endorsement(0, subject(1));
    assert_eq!(
        showing([first.clone(), endorsement(2, subject(1))]).require_endorsed(&trust()),
        Ok(Day(DAY.0 + 44))
    );

    let mut altered = endorsement(1, subject(2));
    altered.terms.subjects.insert(subject(1));
    let elsewhere = Trust { deployment: "elsewhere".into(), ..trust() };
    for (second, what) in [
        (endorsers()[0].endorse(&trust(), [subject(1)].into(), Day(DAY.0 + 1)), "the same endorser again"),
        (endorsing::Signer::new(&[9; 32]).endorse(&trust(), [subject(1)].into(), DAY), "a stranger"),
        (endorsement(1, subject(2)), "another chip's"),
        (endorsement(1, Subject::Build(BUILD)), "a build's"),
        (altered, "an altered one"),
        (endorsers()[1].endorse(&elsewhere, [subject(1)].into(), DAY), "another deployment's"),
    ] {
        let refusal = showing([first.clone(), second]).require_endorsed(&trust()).expect_err(what);
        assert_eq!((refusal.found, refusal.quorum), (1, 2), "{what}");
    }
}

#[test]
fn a_chip_is_endorsed_until_all_but_one_of_its_endorsers_have_stopped() {
    let from = |(endorser, days): (usize, u32)| {
        endorsers()[endorser].endorse(&trust(), [subject(1)].into(), Day(DAY.0 + days))
    };
    let endorsements = [(0, 0), (1, 7), (2, 90), (2, 100)].map(from).into();
    let evidence = ChipEvidence { certificate: chip(1).certificate().clone(), endorsements };
    assert_eq!(evidence.require_endorsed(&trust()), Ok(Day(DAY.0 + 7 + 44)));
}

#[test]
fn a_key_has_no_effect_unless_a_certified_chip_was_logged_before_it() {
    let mut catalog = Catalog::new(Arc::new(trust()));
    let mut push = |entry: Entry| catalog.push(encode(&entry).into());
    assert!(matches!(push(Entry::Key(quoted(terms(7), 1))), Err(Ignored::Key(KeyError::UnloggedChip))));
    let home_made = tee_emulator::Vendor::generate().make_chip().certificate().clone();
    assert!(matches!(push(Entry::Chip(home_made)), Err(Ignored::Chip(_))));
    push(chip_entry(1)).unwrap();
    push(Entry::Key(quoted(terms(8), 1))).unwrap();
}

#[test]
fn a_key_cannot_borrow_the_name_of_an_endorsed_chip() {
    let (mut key, endorsed) = (quoted(terms(7), 2), chip(1).certificate().clone());
    key.chip = chip_id(&endorsed);
    assert!(matches!(key.clone().check(&trust(), Some(&endorsed)), Err(KeyError::Quote(_))));
    assert!(matches!(key.check(&trust(), Some(chip(2).certificate())), Err(KeyError::UnloggedChip)));
}
