//! One token buys one upload.

use aggregator::{Request, api::StateSummary};
use aws_lc_rs::{
    rand::SystemRandom,
    rsa::{KeyPair, KeySize},
    signature::{KeyPair as _, RSA_PSS_SHA384},
};
use digests::{Digest, List};
use protocol::{
    Day, Hash, IssuerKey, Job, ReleaseStatus, TokenTerms, Upload, Verdict, encode, pick, token_challenge,
    token_lot,
};

use super::{
    group::{Answer::*, Group},
    world::*,
};

pub struct Issuer(KeyPair);

impl Issuer {
    /// From now on, `world` offers what it offered before to those who hold a token.
    pub fn guarding(world: &mut World, groups: &mut [Group]) -> Self {
        let issuer = Self(KeyPair::generate(KeySize::Rsa2048).unwrap());
        world.issuers = vec![issuer.key()];
        let keys: Vec<_> = world.catalog.current_offer(slot(0)).unwrap().offer().key_ids().copied().collect();
        reoffer(world, &keys, groups);
        issuer
    }

    fn key(&self) -> IssuerKey {
        IssuerKey::new(&self.0.public_key().as_ref()[9..][..256]).unwrap()
    }

    /// A new token, which picks the key at `place` modulo their number.
    pub fn token(&self, world: &World, day: Day, place: u64) -> Vec<u8> {
        let keys = &world.catalog.current_offer(slot(0)).unwrap().offer().keys;
        let picks = |nonce: &[u8; 32]| pick(keys, token_lot(nonce, day)) == Some(place as usize % keys.len());
        let nonce = std::iter::repeat_with(random).find(picks).unwrap();
        let message = TokenTerms::new(&token_challenge(&world.catalog.trust().digest(), day), &self.key())
            .message(&nonce);
        let mut signature = [0; 256];
        self.0.sign(&RSA_PSS_SHA384, &SystemRandom::new(), &message, &mut signature).unwrap();
        [&message[..], &signature].concat()
    }
}

fn reoffer(world: &mut World, keys: &[Hash], groups: &mut [Group]) {
    let job = world.catalog.jobs().values().next().unwrap().job.clone();
    world.log_offer(keys, &[&job]);
    groups.iter_mut().for_each(|group| group.follow(world));
}

/// An upload that names `cohort`.
fn spend(world: &World, group: &Group, hour: u32, cohort: u64, token: &[u8]) -> Sealed {
    let header = world.header(group, hour);
    world.seal(&header, &[&world.record(&header, &[(cohort, 1)]), token].concat())
}

#[test]
fn only_the_first_upload_with_a_token_counts_in_any_batch_slot_or_restart() {
    let (mut world, mut groups, job) = World::collecting::<1>(job(DENSE));
    let token = Issuer::guarding(&mut world, &mut groups).token(&world, TODAY, 0);
    let [mut group] = groups;
    let [first, second, later] =
        [(0, 1), (0, 2), (3, 3)].map(|(hour, cohort)| spend(&world, &group, hour, cohort, &token));
    let batch = [first.clone(), second.clone(), first, second, later.clone()];
    for _ in 0..2 {
        assert_eq!(group.send_all(&batch), [Saved, Refused, Saved, Refused, Refused]);
        group = group.copy();
    }
    world.pass(0);
    group.close(&mut world);
    assert_eq!((group.state.open_ids(), group.copy().send(&later)), (0, Refused));
    world.pass(3);
    world.settle(&mut [group]);
    assert_eq!(world.released(&job, job.slots).unwrap(), [(1, [1, 1])].into());
}

#[test]
fn late_uploads_are_reported_once_for_each_good_token() {
    let (mut world, mut groups, _) = World::collecting::<1>(job(DENSE));
    let issuer = Issuer::guarding(&mut world, &mut groups);
    let [first, second] = [0, 0].map(|place| issuer.token(&world, TODAY, place));
    let [group] = &mut groups;
    let tokens = [&first[..], &first, &first, &[], &second];
    let batch = tokens.map(|token| spend(&world, group, 0, 1, token));
    world.pass(0);
    group.close(&mut world);
    for _ in 0..2 {
        assert_eq!(group.send_all(&batch), [Refused; 5]);
        assert_eq!(group.state.late_uploads(), 2);
    }
}

#[test]
fn a_bad_token_is_refused_and_spends_nothing() {
    let (mut world, mut groups, _) = World::collecting::<2>(job(DENSE));
    let issuer = Issuer::guarding(&mut world, &mut groups);
    let good = issuer.token(&world, TODAY, 0);
    let forged = [&good[..98], &issuer.token(&world, TODAY, 0)[98..]].concat();
    let bad = [vec![], forged, issuer.token(&world, Day(TODAY.0 + 1), 0), issuer.token(&world, TODAY, 1)];
    let [group, _] = &mut groups;
    let tokens = bad.iter().chain([&good, &good[1..].to_vec()]).cloned().collect::<Vec<_>>();
    let batch: Vec<_> = tokens.iter().map(|token| spend(&world, group, 0, 1, token)).collect();
    assert_eq!(group.send_all(&batch), [Refused, Refused, Refused, Refused, Saved, Invalid]);
    assert_eq!((group.state.open_ids(), group.state.remembered_ids()), (1, 1));
}

#[test]
fn a_group_s_second_key_of_the_day_knows_what_its_first_took() {
    let (mut world, mut groups, _) = World::collecting::<1>(job(DENSE));
    let issuer = Issuer::guarding(&mut world, &mut groups);
    let [spent, fresh] = [0, 0].map(|place| issuer.token(&world, TODAY, place));
    let first = spend(&world, &groups[0], 0, 1, &spent);
    assert_eq!(groups[0].send(&first), Saved);
    world.log_build(ROGUE);
    let key = world.log_key_of(&mut groups[0], &[ROGUE]);
    reoffer(&mut world, &[key], &mut groups);
    let batch = [spent, fresh].map(|token| spend(&world, &groups[0], 0, 2, &token));
    assert_eq!(groups[0].send_all(&batch), [Refused, Saved]);
}

#[test]
fn a_day_s_tokens_are_kept_until_its_key_expires_and_then_it_takes_no_more() {
    let (mut world, mut groups, _) = World::collecting::<1>(job(DENSE));
    let token = Issuer::guarding(&mut world, &mut groups).token(&world, TODAY, 0);
    let [group] = &mut groups;
    assert_eq!(group.send(&spend(&world, group, 0, 1, &token)), Saved);
    world.pass(22);
    group.close(&mut world);
    assert_eq!(group.send(&spend(&world, group, 23, 1, &token)), Refused);
    world.pass(23);
    group.close(&mut world);
    assert_eq!(group.state.remembered_ids(), 1);

    // A key that is made afterwards has open slots, until the next close.
    world.log_build(ROGUE);
    let key = world.log_key_of(group, &[ROGUE]);
    reoffer(&mut world, &[key], &mut groups);
    let again = [spend(&world, &groups[0], 23, 1, &token)];
    assert_eq!(groups[0].copy().send_all(&again), [Refused]);

    // It was opened while its key lived, and is counted only when the day is forgotten. Its own slot is still open.
    let [group] = &mut groups;
    let (count, opened) = group.open(&again);
    world.pass(47);
    group.follow(&world);
    let state = group.state.enclave_state().unwrap();
    let mut closed = group.copy();
    closed.close(&mut world);
    assert_eq!(closed.state.remembered_ids(), 0);
    let forget = Request::Close { state, slots: Vec::new(), forget_before: Some(Day(TODAY.0 + 1)) };
    let _: StateSummary = group.ask(forget);
    let verdicts = group.apply_all(count);
    assert_eq!((group.answer(&again, &opened, verdicts), group.state.open_ids()), (vec![Retry], 0));
}

#[test]
fn a30_a_group_that_is_rolled_back_takes_a_token_once_more_and_reports_the_loss() {
    let (mut world, mut groups, job) = World::collecting::<1>(job(DENSE));
    let token = Issuer::guarding(&mut world, &mut groups).token(&world, TODAY, 0);
    let mut restored = [groups[0].copy()];
    let [first, second, third] =
        [(0, 1), (3, 2), (3, 3)].map(|(hour, cohort)| spend(&world, &groups[0], hour, cohort, &token));
    assert_eq!(groups[0].send_all(&[first.clone(), second.clone()]), [Saved, Refused]);
    world.pass(0);
    world.settle(&mut groups);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(1, [1, 1])].into());

    restored[0].cold_start(false);
    world.settle(&mut restored);
    // The upload that was counted is not told `refused`, although another now holds its token.
    assert_eq!(restored[0].send_all(&[second, third]), [Saved, Refused]);
    assert_eq!(restored[0].send(&first), Closed);
    world.pass(3);
    world.settle(&mut restored);
    assert_eq!(world.released(&job, hour(3)).unwrap(), [(2, [1, 1])].into());
    assert!(matches!(world.standing(&job, job.slots), ReleaseStatus::Lost));
}

#[test]
fn a_token_is_not_spent_by_an_upload_that_is_told_to_retry_or_that_its_slot_is_closed() {
    let (mut world, mut groups, _) = World::collecting::<1>(job(DENSE));
    let token = Issuer::guarding(&mut world, &mut groups).token(&world, TODAY, 0);
    let [group] = &mut groups;
    let [early, late] = [0, 3].map(|hour| spend(&world, group, hour, 1, &token));
    group.cold_start(true);
    assert_eq!(group.send_all(&[early.clone(), late.clone()]), [Retry, Retry]);
    group.close(&mut world);
    assert_eq!(group.send_all(&[early, late]), [Closed, Saved]);
}

#[test]
fn a17_with_tokens_too_no_size_shows_what_was_counted() {
    let (mut world, mut groups, _) = World::collecting::<1>(Job { k: 200, ..job(SPARSE) });
    let issuer = Issuer::guarding(&mut world, &mut groups);
    let header = world.header(&groups[0], 0);
    let [silent, talkative] = [&[][..], &[(0, CAP), (5, CAP), (1 << 39, CAP)]].map(|cells| {
        let upload =
            [world.seal(&header, &[world.record(&header, cells), issuer.token(&world, TODAY, 0)].concat())];
        let mut group = groups[0].copy();
        let sizes = (upload[0].bytes.len(), encode(&group.open(&upload).0).len());
        assert_eq!(group.send_all(&upload), [Saved]);
        let files = group.checkpoint().into_iter().map(|(role, frozen, bytes)| (role, frozen, bytes.len()));
        (sizes, files.collect::<Vec<_>>())
    });
    assert_eq!(silent, talkative);
}

/// What a phone that inquires is told of `upload`, once its slot has closed with so many `uploads`.
fn listed_verdict(group: &Group, upload: &Sealed, uploads: u64) -> Option<Verdict> {
    let (header, digest) = (Upload::parse(&upload.bytes).unwrap().header, Digest::of(&upload.bytes));
    let list = List::new(group.state.digests.of(header.key, header.slot, uploads).unwrap().newest, uploads);
    list.prove(digest.prefix()).verdict(digest)
}

#[test]
fn rc70_a_slots_list_has_just_the_uploads_that_counted_though_their_batch_had_spent_tokens() {
    let (mut world, mut groups, _) = World::collecting::<1>(job(DENSE));
    let issuer = Issuer::guarding(&mut world, &mut groups);
    let tokens = [(); 4].map(|()| issuer.token(&world, TODAY, 0));
    let upload = |world: &World, group: &Group, (hour, token): (u32, usize)| {
        spend(world, group, hour, 1, &tokens[token])
    };
    let [first, reuse, later] = [(0, 0), (0, 0), (1, 1)].map(|it| upload(&world, &groups[0], it));
    let tokenless = spend(&world, &groups[0], 0, 1, &[]);
    // The enclave sorts a batch by its offers, so one of the two comes out of order.
    let keys: Vec<_> = world.catalog.current_offer(slot(0)).unwrap().offer().key_ids().copied().collect();
    reoffer(&mut world, &keys, &mut groups);
    let [mut group] = groups;
    let [second, late_reuse, third] = [(0, 2), (0, 2), (0, 3)].map(|it| upload(&world, &group, it));
    let batch = [&tokenless, &second, &later, &first, &first, &late_reuse, &reuse, &third].map(Clone::clone);
    assert_eq!(group.send_all(&batch), [Refused, Saved, Saved, Saved, Saved, Refused, Refused, Saved]);
    let group = group.copy();
    assert_eq!([&first, &second, &third].map(|it| listed_verdict(&group, it, 3)), [Some(Verdict::Saved); 3]);
    assert_eq!(
        [&reuse, &late_reuse, &tokenless].map(|it| listed_verdict(&group, it, 3)),
        [Some(Verdict::Refused); 3]
    );
    assert_eq!(listed_verdict(&group, &later, 1), Some(Verdict::Saved));
}
