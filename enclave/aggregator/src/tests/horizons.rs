//! The host chooses each enclave's horizon, and when it rises. The enclave must act as the whole log says, or refuse.

use std::sync::Arc;

use bytes::Bytes;
use privacy::Fraction;
use protocol::{
    Catalog, CheckedJob, Close, Closing, Day, Entry, Hash, Job, KeyTerms, ReleaseEntry, ReleaseKind, Slots,
};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    keyrings::{connect, endorse, pass_keys},
    machine::start,
    shard::{Node, SHARD, Stored},
    world::*,
};
use crate::{
    Request,
    api::{LOG, NODES, PartialId},
};

const YESTERDAY: Day = Day(TODAY.0 - 1);
const TOMORROW: Day = Day(TODAY.0 + 1);

/// A job with two kinds of release, which have these `lengths`.
fn job_over(slots: Slots, lengths: [u32; 2]) -> Job {
    let releases = lengths.map(|length| ReleaseKind::new(length, Fraction::new(1, 2).unwrap())).into();
    Job { slots, releases, ..job(DENSE) }
}

/// Another enclave with the keys of `node`, which has read `size` entries before it is told the `horizon`, and then the rest.
fn peer_of(node: &Node, world: &World, size: usize, horizon: Day) -> Node {
    let peer = Node { enclave: start(world, NODES).0, ..*node };
    pass_keys(&node.enclave, &peer.enclave);
    let (before, after) = world.catalog.entries().split_at(size);
    peer.ask::<()>(Request::ReadLog(Day(0), before.into())).unwrap();
    peer.ask::<()>(Request::ReadLog(horizon, after.into())).unwrap();
    peer.ask::<()>(Request::FollowLog(world.update(world.catalog.position().size(), 3))).unwrap();
    peer
}

/// Counts some uploads in today's first slot, and closes that.
fn count_a_slot(node: &Node, world: &mut World) -> Stored {
    node.follow(world);
    node.begin(1);
    let uploads = Vec::from_iter((0..5).map(|_| world.upload(SHARD, 0, &[(1, 1)])));
    node.count(1, &node.sections(&uploads)).unwrap();
    node.checkpoint(1, &[0]).inspect(|stored| node.log_close(world, 0, stored, 5)).unwrap()
}

#[test]
fn p2_forgetting_a_lost_close_reveals_no_draft() {
    let mut world = World::new();
    let (node, job) = (Node::new(&mut world), world.log_job(job_over(Slots::starting(slot(0), 48), [1, 48])));
    world.log_offer(&[node.key_entry], &[&job]);
    let stored = count_a_slot(&node, &mut world);
    node.load(1, &stored).unwrap();
    let drafts = [(); 3].map(|()| node.draft((1, &stored), (&job, hour(0)), node.secret()).unwrap());
    world.log(Entry::Close(Close { key: node.key, slots: hour(0), closing: Closing::Lost }));
    let revealed = drafts.map(|(entry, numbers)| {
        let size = world.catalog.entries().len();
        world.log(Entry::Release(entry));
        peer_of(&node, &world, size, TOMORROW).ask::<Bytes>(Request::Reveal(LOG, entry, numbers)).is_ok()
    });
    assert_eq!(revealed, [false; 3]);
}

#[test]
fn a_key_that_is_logged_for_two_days_gives_a_retired_chip_no_counts() {
    let mut world = World::new();
    let mut forged = world.fork();
    let node = Node::new(&mut world);
    let key = world.catalog.key(&node.key).unwrap().0.clone();
    let both_days = Slots::starting(YESTERDAY.slots().start, 48);
    let job = world.log_job(job_over(both_days, [24, 48]));
    world.log_offer(&[node.key_entry], &[&job]);
    forged.log_key(
        ROGUE,
        KeyTerms { slots: YESTERDAY.slots(), readers: [ROGUE].into(), ..KeyTerms::clone(&key) },
    );
    world.catalog.entries().iter().for_each(|entry| _ = forged.log(protocol::decode(entry).unwrap()));

    node.follow(&forged);
    let counter = peer_of(&node, &forged, 0, TODAY);
    counter.begin(1);
    counter.count(1, &counter.sections(&[world.upload(SHARD, 0, &[(1, 1)])])).unwrap();
    let stored = counter.checkpoint(1, &[0]).unwrap();
    let closing = Closing::Frozen { mark: Hash::of(&stored.root()), uploads: 0 };
    forged.log(Entry::Close(Close { key: node.key, slots: YESTERDAY.slots(), closing }));

    let (giver, retired) = (peer_of(&node, &forged, 0, Day(0)), start(&forged, NODES).0);
    giver.load(1, &stored).unwrap();
    endorse(&retired, &forged, YESTERDAY);
    let id = PartialId { key: node.key, job: job.id(), slots: both_days };
    let taken = connect(&giver.enclave, Request::GivePartial(1, id), |host| {
        retired.fetch_partial(LOG, &key, id, host)
    });
    assert!(taken.unwrap().iter().all(|byte| *byte == 0), "it was given today's counts");
}

#[test]
fn a_checkpoint_keeps_the_counts_of_a_release_whose_start_is_forgotten() {
    let mut world = World::new();
    let slots = Slots::starting(YESTERDAY.slots().start.plus(23), 2);
    let releases = vec![ReleaseKind::new(2, Fraction::new(1, 1).unwrap())];
    let (node, job) = (Node::new(&mut world), world.log_job(Job { slots, releases, ..job(DENSE) }));
    world.log_offer(&[node.key_entry], &[&job]);
    world.pass(0);
    node.follow(&world);
    let stored = count_a_slot(&peer_of(&node, &world, 0, TODAY), &mut world);
    node.follow(&world);
    node.load(1, &stored).unwrap();
    node.publish(&mut world, node.draft((1, &stored), (&job, slots), node.secret()).unwrap());
    assert_eq!(world.released(&job, slots), Some([(1, [5, 5])].into()));
}

/// Keys, offers, closes, jobs and charges of four days, in any order, with repeats and conflicts.
fn random_log(dice: &mut ChaCha8Rng, terms: &[KeyTerms]) -> World {
    let (mut world, mut keys, mut jobs) = (World::new(), Vec::new(), Vec::<Arc<CheckedJob>>::new());
    for _ in 0..80 {
        world.day = Day(TODAY.0 + dice.random_range(0..4));
        let slots = Slots::starting(world.day.slots().start, 24 * dice.random_range(1..4));
        let terms = KeyTerms { slots: world.day.slots(), ..terms.choose(dice).unwrap().clone() };
        match (dice.random_range(0..10), jobs.choose(dice)) {
            (0, _) | (_, None) => jobs.push(world.log_job(job_over(slots, [24, 48]))),
            // A rogue build is no reader, so its entry fails the check.
            (1 | 2, _) => {
                keys.push((world.day, world.log_key(*[GENUINE, GENUINE, ROGUE].choose(dice).unwrap(), terms)))
            }
            (3 | 4, Some(job)) => {
                let Some((day, key)) = keys.choose(dice) else { continue };
                world.day = if dice.random_bool(0.9) { *day } else { world.day };
                world.log_offer(&[*key], &[job]);
            }
            (5 | 6, _) => {
                let frozen = Closing::Frozen { mark: Hash(dice.random()), uploads: 1 };
                let closing = *[frozen, Closing::Lost, Closing::Unused].choose(dice).unwrap();
                world.log(Entry::Close(Close { key: terms.public, slots, closing }));
            }
            (7, _) => _ = world.catalog.push(world.catalog.entries().choose(dice).unwrap().clone()),
            (_, Some(job)) => {
                let (share, numbers) =
                    (Fraction::new(1, dice.random_range(1..3)).unwrap(), Hash(dice.random()));
                world.log(Entry::Release(ReleaseEntry {
                    job: job.id(),
                    slots,
                    share,
                    numbers,
                    is_too_large: false,
                }));
            }
        }
    }
    world.pass(24 * 7);
    world
}

#[test]
fn what_an_enclave_acts_on_is_the_same_under_every_history_of_horizons() {
    let enclave = start(&World::new(), NODES).0;
    let terms = [(); 5]
        .map(|()| enclave.keyring().generate_upload_key(SHARD, TODAY.slots(), [GENUINE].into()).unwrap());
    let mut standings = std::collections::HashSet::new();
    for seed in 0..100 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let whole = random_log(&mut dice, &terms).catalog;
        let mut ours = Catalog::new(whole.trust().clone());
        ours.witness(whole.position().time());
        for entry in whole.entries() {
            if dice.random_bool(0.05) {
                ours.forget_before(Day(TODAY.0 + dice.random_range(0..3)));
            }
            _ = ours.push(entry.clone());
        }
        let kept = Slots { start: ours.horizon(), ..Slots::ALL };
        let [seen, logged] = [&ours, &whole].map(|catalog| {
            let keys = catalog.keys().filter(|key| kept.covers(key.slots));
            let keys = keys.map(|key| (key.public, key.slots, catalog.closing(&key.public, key.slots.start)));
            (Vec::from_iter(keys), Vec::from_iter(catalog.offers_during(kept).map(|offer| offer.id())))
        });
        assert_eq!(seen, logged, "seed {seed}");
        for (id, logged) in whole.jobs() {
            let Some(seen) = ours.whole_job(id) else { continue };
            assert_eq!(seen.releases, logged.releases, "seed {seed}");
            for release in logged.job.schedule() {
                let (seen, logged) = (ours.standing(seen, &release), whole.standing(logged, &release));
                assert!(format!("{seen:?}") == format!("{logged:?}"), "seed {seed}, {}", release.slots);
                standings.insert(std::mem::discriminant(&seen));
            }
        }
    }
    assert_eq!(standings.len(), 6, "some standing was never compared");
}
