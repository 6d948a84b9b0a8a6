//! An operator who has logged a build, and wants phones to send to it without its endorsers' word.

use phone::{Config, Limits, MemoryStorage, Phone};
use protocol::{Build, Day, EndorsementTerms, Endorsers, Entry, RunLength, Subject, Trust};
use tlog::Hash;

use crate::{
    metering::two_uploads,
    world::{BUILD, FIRST_DAY, World, drop_receipts, endorser, job, warning},
};

const ROGUE: Hash = Hash([0xbd; 32]);

/// The endorsed build holds the key on offer, and [`ROGUE`], which is logged, may read what is sent to it.
fn with_a_second_reader() -> World {
    let mut world = World::new([job("a")]);
    let rogue = Build { measurement: ROGUE, commit: "for all to see".into(), compilers: Vec::new() };
    let rogue = world.log(Entry::Build(rogue));
    world.offer.builds.push(rogue);
    let mut terms = world.key().terms;
    terms.readers.insert(ROGUE);
    world.publish_key(world.quoted(terms, BUILD));
    world
}

/// Adds to the offer endorser `n`'s word for [`ROGUE`], from so many days after today to so many after.
fn offer_word_of(world: &mut World, n: u8, [first, last]: [i32; 2]) {
    let day = |after| Day(FIRST_DAY.0.strict_add_signed(after));
    let (endorser, subjects) = (endorser(n), [Subject::Build(ROGUE)].into());
    let terms =
        EndorsementTerms { endorser: endorser.key(), subjects, first_day: day(first), last_day: day(last) };
    offer(world, Entry::Endorsement(endorser.sign(&world.trust, terms)));
}

fn offer(world: &mut World, endorsement: Entry) {
    let id = world.log(endorsement);
    world.offer.endorsements.push(id);
    world.publish();
}

fn reopened(phone: Phone<MemoryStorage>, trust: &Trust, endorsers: Endorsers) -> Phone<MemoryStorage> {
    let config = Config::new(trust.clone(), endorsers, Limits::default()).unhidden();
    Phone::open(config, phone.into_storage()).unwrap()
}

#[test]
fn a36_one_unendorsed_reader_gets_nothing_and_the_phone_keeps_its_warnings() {
    let mut world = with_a_second_reader();
    let mut phone = world.phone();
    phone.record(warning(7)).unwrap();
    assert_eq!(world.refusal(&mut phone), "unendorsed");
    offer_word_of(&mut world, 0, [0, 0]);
    assert_eq!(world.refusal(&mut phone), "unendorsed");
    offer_word_of(&mut world, 2, [-44, 0]);
    assert_eq!(world.collect(&mut phone), [[(7, vec![1])]]);
}

#[test]
fn a37_one_endorser_counts_once_and_a_stranger_not_at_all() {
    let mut world = with_a_second_reader();
    offer_word_of(&mut world, 0, [0, 1]);
    offer_word_of(&mut world, 0, [0, 2]);
    offer_word_of(&mut world, 3, [0, 1]);
    offer_word_of(&mut world, 4, [0, 1]);
    assert_eq!(world.refusal(&mut world.phone()), "unendorsed");

    let mut listed_twice = world.endorsers.clone();
    listed_twice.keys.insert("again".into(), endorser(0).key());
    assert_eq!(world.refusal(&mut reopened(world.phone(), &world.trust, listed_twice)), "unendorsed");
    let nobody = Endorsers { quorum: 0, keys: [].into() };
    assert_eq!(world.refusal(&mut reopened(world.phone(), &world.trust, nobody)), "unendorsed");
}

#[test]
fn a38_an_endorsement_counts_only_on_its_days_and_for_at_most_45() {
    let refusals = [
        ([-10, -1], "unendorsed"),
        ([1, 10], "unendorsed"),
        ([0, 45], "bad-endorsement"),
        ([0, 365], "bad-endorsement"),
        ([-364, 1], "bad-endorsement"),
        ([1, -1], "bad-endorsement"),
    ];
    for (days, refusal) in refusals {
        let mut world = with_a_second_reader();
        offer_word_of(&mut world, 0, [0, 44]);
        offer_word_of(&mut world, 1, days);
        assert_eq!(world.refusal(&mut world.phone()), refusal, "{days:?}");
    }
}

#[test]
fn a38_a_stored_endorsement_expires_too() {
    let mut world = World::new([job("a")]);
    let (mut phone, first) = (world.phone(), world.offer.endorsements.clone());
    world.collect(&mut phone);
    world.pass(45 * 24);
    world.offer.endorsements = first;
    world.publish();
    assert_eq!(world.refusal(&mut phone), "unendorsed");
}

#[test]
fn a39_an_endorsement_cannot_be_forged_or_brought_from_another_deployment() {
    let world = with_a_second_reader();
    let of = |subject, trust| endorser(1).endorse(trust, [subject].into(), FIRST_DAY);
    let mut altered = of(Subject::Build(BUILD), &world.trust);
    altered.terms.subjects.insert(Subject::Build(ROGUE));
    let elsewhere = Trust { deployment: "elsewhere".into(), ..world.trust.clone() };
    let attempts = [
        (altered, "bad-endorsement"),
        (of(Subject::Build(ROGUE), &elsewhere), "bad-endorsement"),
        (of(Subject::Chip(ROGUE), &world.trust), "unendorsed"),
    ];
    for (endorsement, refusal) in attempts {
        let mut world = world.clone();
        offer_word_of(&mut world, 0, [0, 1]);
        offer(&mut world, Entry::Endorsement(endorsement));
        let mut phone = world.phone();
        // A phone does not check the signatures in its own files again, so a false one must never get there.
        for _ in 0..2 {
            assert_eq!(world.refusal(&mut phone), refusal);
            phone = reopened(phone, &world.trust, world.endorsers.clone());
        }
    }
}

#[test]
fn a39_an_endorsement_must_be_logged_before_the_offer_that_names_it() {
    let mut world = with_a_second_reader();
    offer_word_of(&mut world, 0, [0, 1]);
    let late =
        Entry::Endorsement(endorser(1).endorse(&world.trust, [Subject::Build(ROGUE)].into(), FIRST_DAY));
    world.offer.endorsements.push(late.id());
    world.publish();
    assert_eq!(world.refusal(&mut world.phone()), "unreachable");
    world.log(late);
    assert_eq!(world.refusal(&mut world.phone()), "bad-offer");
}

#[test]
fn a40_an_offer_that_leaves_out_its_endorsements_does_not_pick_out_the_phones_that_hold_them() {
    let mut world = World::new([job("a")]);
    let mut returning = world.phone();
    world.refresh(&mut returning).unwrap();
    world.offer.endorsements.pop();
    world.publish();
    assert_eq!([world.refusal(&mut returning), world.refusal(&mut world.phone())], ["unendorsed"; 2]);
}

#[test]
fn a_returning_phone_fetches_no_endorsement_again() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.collect(&mut phone);
    world.pass(44 * 24);
    world.requests.clear();
    world.collect(&mut reopened(phone, &world.trust, world.endorsers.clone()));
    assert_eq!(world.requests.len(), 2, "the view and the upload");
}

#[test]
fn an_update_of_the_app_replaces_an_endorser_within_the_same_deployment() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.collect(&mut phone);
    world.pass(24);
    let mut phone = reopened(phone, &world.trust, endorsing::policy_of(&[1, 2, 3].map(endorser)));
    assert_eq!(world.refusal(&mut phone), "unendorsed");

    let newcomer = world.endorse(3, &[BUILD]);
    world.offer.endorsements.push(newcomer);
    world.publish();
    world.collect(&mut phone);
    world.collect(&mut world.phone());
}

#[test]
fn a41_a_move_to_a_second_deployment_allows_no_second_upload_that_day_and_refunds_nothing() {
    let mut old = World::new([two_uploads(0, 28)]).with_tokens();
    let mut new =
        World::with_origin("second.test/log", RunLength::ONE_DAY, [two_uploads(0, 28)]).with_tokens();
    let mut phone = old.phone();
    old.fetch_tokens_via(&mut phone, |_, response| response).unwrap();
    phone.record(warning(1)).unwrap();
    old.check_in_via(&mut phone, drop_receipts).unwrap_err();

    for world in [&mut new.clone(), &mut old, &mut new] {
        phone = reopened(phone, &world.trust, world.endorsers.clone());
        assert_eq!((phone.pending(), phone.checkpoint()), (None, None));
        assert_eq!(world.refusal(&mut phone), "day-used");
    }

    // The job's budget buys two uploads, and the first deployment has had one of them.
    for cells in [vec![(2, vec![1])], vec![]] {
        new.pass(24);
        new.fetch_tokens_via(&mut phone, |_, response| response).unwrap();
        phone.record(warning(2)).unwrap();
        assert_eq!(new.collect(&mut phone), [cells]);
    }
}
