//! The guards on the requests, as the README lists them.

use bytes::Bytes;
use privacy::Fraction;
use protocol::{Day, Hash, Header, Job, ReleaseKind, Slots, Verdict, encode, service::Outcome};

use super::{
    errands::connect,
    keyrings::{endorse, pass_keys, peer_of},
    shard::{Node, SHARD, Stored, collecting, start},
    world::*,
};
use crate::{
    Enclave, Request,
    api::{self, LOG, NODES, PartialId, Refusal, SealingKeyId, Setup, Uses},
    seal::Purpose,
};

const YESTERDAY: Day = Day(TODAY.0 - 1);

fn uploads(world: &World, number: u32) -> Vec<Sealed> {
    (0..10).map(|_| world.upload(SHARD, number, &[(1, 1)])).collect()
}

#[test]
fn an_upload_has_each_receipt_and_a_late_one_has_no_section() {
    let (world, [node], _) = collecting(job(DENSE));
    let [late, timely] = [0, 1].map(|number| world.upload(SHARD, number, &[]));
    let cut = Sealed { bytes: timely.bytes.slice(..8), ..timely.clone() };
    let batch = [timely, cut, late.clone(), late];
    let opened = node.open(slot(1), &batch).unwrap();
    assert_eq!(opened.outcomes, [Outcome::Retry, Outcome::Invalid, Outcome::Retry, Outcome::Retry]);
    assert_eq!(opened.late_uploads, 1);
    let shapes = opened.sections.iter().map(|it| (it.header.slot, it.uploads.len(), it.sealed.is_some()));
    assert_eq!(Vec::from_iter(shapes), [(slot(0), 2, false), (slot(1), 1, true)]);
    for (place, receipts) in opened.sections.iter().flat_map(|section| &section.uploads) {
        let said = [receipts.saved, receipts.not_counted, receipts.closed]
            .map(|it| batch[*place].receipt_key.check(&it));
        assert_eq!(said, [Verdict::Saved, Verdict::Refused, Verdict::Closed].map(Some));
    }
}

#[test]
fn a_section_counts_once_however_often_it_is_opened_or_replayed() {
    let (world, [node], _) = collecting(job(DENSE));
    let uploads = uploads(&world, 0);
    let [first, second] = [&uploads[..6], &uploads[4..]].map(|some| node.sections(some));
    node.begin(1);
    assert_eq!(node.count(1, &first), Ok(Uses { first: 6, repeats: 0 }));
    let peer = peer_of(&node, &world);
    peer.follow(&world);
    peer.load(1, &node.checkpoint(1, &[]).unwrap()).unwrap();
    assert_eq!(peer.count(1, &[second, first].concat()), Ok(Uses { first: 4, repeats: 8 }));
}

#[test]
fn a_count_fails_on_an_unknown_offer_or_a_closed_slot() {
    let (world, [node], _) = collecting(job(DENSE));
    let (sections, behind) = (node.sections(&uploads(&world, 0)), peer_of(&node, &world));
    behind.begin(1);
    assert!(behind.count(1, &sections).unwrap_err().to_string().contains("offer"));
    behind.follow(&world);
    assert_eq!(behind.count(1, &sections), Ok(Uses { first: 10, repeats: 0 }));

    node.load(1, &behind.checkpoint(1, &[0]).unwrap()).unwrap();
    assert!(node.count(1, &node.sections(&uploads(&world, 0))).unwrap_err().to_string().contains("closed"));
    assert!(node.count(1, &node.sections(&uploads(&world, 1))).is_ok());
}

#[test]
fn a_section_counts_only_under_its_own_header_and_only_while_its_secret_lives() {
    let (world, [node], _) = collecting(job(DENSE));
    let (header, sealed) = node.sections(&uploads(&world, 0)).remove(0);
    node.begin(1);
    assert!(node.count(1, &[(Header { slot: slot(1), ..header }, sealed.clone())]).is_err());
    let stored = node.checkpoint(1, &[]).unwrap();

    node.ask::<()>(Request::EraseSecrets([SealingKeyId::of_batches(&node.key, TODAY)].into())).unwrap();
    node.load(1, &stored).unwrap();
    assert!(matches!(node.count(1, &[(header, sealed)]), Err(Refusal::Unsealing(_))));
    assert!(node.open(slot(0), &uploads(&world, 0)).unwrap().sections.is_empty());
    assert_eq!(node.open(slot(1), &uploads(&world, 0)).unwrap().sections[0].uploads.len(), 10);
}

#[test]
fn a_partial_comes_only_from_the_checkpoint_that_the_last_close_names() {
    let (mut world, [node], job) = collecting(job(DENSE));
    let mut stored = Vec::new();
    node.begin(1);
    for number in 0..4 {
        node.count(1, &node.sections(&uploads(&world, number))).unwrap();
        stored.push(node.checkpoint(1, &[number]).unwrap());
        node.log_close(&mut world, number, &stored[number as usize], 10);
    }
    let draft = || node.draft(2, &job, job.slots);
    node.begin(2);
    assert!(draft().is_err(), "an empty state gave a partial");
    node.load(2, &stored[1]).unwrap();
    assert!(draft().is_err(), "an earlier checkpoint gave a partial");
    node.load(2, &node.checkpoint(2, &[2, 3]).unwrap()).unwrap();
    assert!(draft().is_err(), "a rival's checkpoint gave a partial");
    node.load(2, &stored[3]).unwrap();
    node.count(2, &node.sections(&uploads(&world, 4))).unwrap();
    assert!(draft().is_err(), "a state that has changed gave a partial");
    node.load(2, &stored[3]).unwrap();
    node.publish(&mut world, draft().unwrap());
    assert_eq!(world.released(&job, job.slots), Some([(1, [40, 40])].into()));
}

#[test]
fn a_slot_that_is_counted_last_is_in_its_own_release_and_in_a_longer_one() {
    for cohorts in [DENSE, SPARSE] {
        let (mut world, [node], job) = collecting(job(cohorts));
        let mut stored = Vec::new();
        node.begin(1);
        for number in [0, 2, 3, 1] {
            node.count(1, &node.sections(&uploads(&world, number)[number as usize..])).unwrap();
            stored.push(node.checkpoint(1, &[number]).unwrap());
            node.log_close(&mut world, number, &stored[stored.len() - 1], 10 - u64::from(number));
        }
        let draft = |from: &Stored, slots| node.load(2, from).and_then(|()| node.draft(2, &job, slots));
        assert!(draft(&stored[2], job.slots).is_err(), "the last slot's checkpoint lacks the second slot");
        for (from, slots, total) in [(2, hour(3), 7), (3, hour(1), 9), (3, job.slots, 34)] {
            node.publish(&mut world, draft(&stored[from], slots).unwrap());
            assert_eq!(world.released(&job, slots), Some([(1, [total, total])].into()));
        }
    }
}

#[test]
fn no_partial_comes_from_a_checkpoint_that_skipped_a_slot_or_from_a_log_that_lacks_a_close() {
    let (mut world, [node], job) = collecting(job(DENSE));
    let (taker, key) = (start(&world).0, world.catalog.key(&node.key).unwrap().0.clone());
    let gives = |slots| {
        let id = PartialId { key: node.key, job: job.id(), slots };
        connect(&node.enclave, Request::GivePartial(1, id), |host| taker.fetch_partial(&key, id, host))
            .is_ok()
    };
    for number in 0..4 {
        node.begin(1);
        node.count(1, &node.sections(&uploads(&world, number))).unwrap();
        let stored = node.checkpoint(1, &[number]).unwrap();
        node.log_close(&mut world, number, &stored, 10);
        node.load(1, &stored).unwrap();
        assert!(gives(hour(number)) && !gives(job.slots), "after slot {number}");
    }
}

#[test]
fn a_retired_chip_gets_no_secret_of_today_and_nothing_of_today_passes_under_one_that_it_knows() {
    let (mut world, [node], job) = collecting(job(DENSE));
    let old_key =
        node.enclave.keyring().generate_shard_key(SHARD, YESTERDAY.slots(), [GENUINE].into()).unwrap().public;
    let old = [SealingKeyId::of_batches, SealingKeyId::of_checkpoints].map(|id| id(&old_key, YESTERDAY));
    let (retired, _) = start(&world);
    endorse(&retired, &world, YESTERDAY);
    pass_keys(&node.enclave, &retired);
    assert_eq!(retired.keyring().summary().sealing_keys, old.into());

    let secret = |id| node.enclave.keyring().sealing_key(id).unwrap();
    let resealed = |from, to, purpose, bytes: &[u8]| {
        secret(to).seal(purpose, &secret(from).open(purpose, bytes).unwrap())
    };
    let (header, sealed) = node.sections(&uploads(&world, 0)).remove(0);
    let forged = resealed(SealingKeyId::of_batches(&node.key, TODAY), old[0], Purpose::Section, &sealed);
    node.begin(1);
    for claimed in [header, Header { key: old_key, slot: YESTERDAY.slots().start, ..header }] {
        assert!(node.count(1, &[(claimed, forged.clone())]).is_err());
    }

    node.count(1, &[(header, sealed)]).unwrap();
    let under_old = Request::Checkpoint { state: 1, secret: old[1], close: Vec::new() };
    assert!(node.ask::<()>(under_old).unwrap_err().to_string().contains("too old"));
    let stored = node.checkpoint(1, &[0]).unwrap();
    let mut forged = stored.clone();
    let of_counts =
        |id| node.enclave.keyring().links(id).of_counts(&world.catalog, (job.id(), hour(0))).unwrap();
    let (table, others) = forged.parts.split_last_mut().unwrap();
    let counts = of_counts(node.secret()).open(Purpose::CheckpointPart, &table.1).unwrap();
    table.1 = of_counts(old[1]).seal(Purpose::CheckpointPart, &counts);
    for (_, part) in others.iter_mut().filter(|(name, _)| matches!(name, api::PartName::Mutable)) {
        *part = resealed(node.secret(), old[1], Purpose::CheckpointPart, part);
    }
    let hashes = Vec::from_iter(forged.parts.iter().map(|(_, part)| Hash::of(part)));
    forged.manifest =
        api::Sealed { key: old[1], bytes: secret(old[1]).seal_value(Purpose::CheckpointManifest, &hashes) };
    assert!(node.load(1, &forged).unwrap_err().to_string().contains("too old"));

    node.log_close(&mut world, 0, &stored, 10);
    node.load(1, &stored).unwrap();
    let drafts =
        [old[1], node.secret()].map(|secret| node.draft_with((1, &[]), (&job, hour(0)), secret).is_ok());
    assert_eq!(drafts, [false, true]);
}

/// Whoever has the keyring, the checkpoint and an old log sees what the machine still holds.
#[test]
fn a_jobs_counts_are_erased_after_its_last_release_though_a_longer_one_needs_the_checkpoint() {
    for cohorts in [DENSE, SPARSE] {
        let lasting = |days: u32| Job {
            slots: Slots::starting(slot(0), 24 * days),
            releases: vec![ReleaseKind::new(24 * days, Fraction::new(1, 1).unwrap())],
            ..job(cohorts)
        };
        let mut world = World::new();
        let (node, jobs) = (Node::new(&mut world, SHARD), [1, 3, 9].map(|days| world.log_job(lasting(days))));
        world.log_offer(&[node.key_entry], &jobs.each_ref().map(|job| &**job));
        node.follow(&world);
        node.begin(1);
        node.count(1, &node.sections(&uploads(&world, 0))).unwrap();
        let stored = node.checkpoint(1, &[0]).unwrap();
        (0..24).for_each(|number| node.log_close(&mut world, number, &stored, 10 * u64::from(number == 0)));

        let stale = peer_of(&node, &world);
        for job in &jobs {
            world.pass(job.slots.len().max(48));
            node.follow(&world);
            let before = world.fork();
            let drafts_by_the_old_log = || {
                node.ask::<()>(Request::EraseReleasedCounts).unwrap();
                pass_keys(&stale.enclave, &node.enclave);
                let thief = peer_of(&node, &before);
                thief.follow(&before);
                thief.load(1, &stored).and_then(|()| thief.draft(1, job, job.slots))
            };
            assert!(drafts_by_the_old_log().is_ok());
            node.load(1, &stored).unwrap();
            node.publish(&mut world, node.draft(1, job, job.slots).unwrap());
            assert_eq!(world.released(job, job.slots), Some([(1, [10, 10])].into()));
            assert!(drafts_by_the_old_log().is_err(), "the counts of a release that is out still open");
        }
    }
}

#[test]
fn a_node_that_has_restarted_opens_nothing_until_its_time_is_fresh() {
    let (world, [node], _) = collecting(job(DENSE));
    let keyring = Some(node.enclave.keyring().save().0);
    let setup = Setup { group: NODES, keyring, chip_endorsements: world.chip_endorsements() };
    let restarted = node.with(Enclave::start(world.hardware(GENUINE), setup).unwrap().0);
    assert!(
        restarted.ask::<()>(Request::FollowLog(world.update(0, 2))).is_err(),
        "two witnesses are too few"
    );
    restarted.follow(&world);
    assert_eq!(restarted.open(slot(0), &uploads(&world, 0)).err(), Some(Refusal::NotFresh));
    pass_keys(&node.enclave, &restarted.enclave);
    assert_eq!(restarted.sections(&uploads(&world, 0)).len(), 1);
}

#[test]
fn a_checkpoint_of_a_newer_version_is_not_taken_for_damage() {
    let (_, [node], _) = collecting(job(DENSE));
    let root = encode(&(3u8, node.checkpoint(1, &[]).unwrap().manifest));
    assert!(
        matches!(node.ask::<()>(Request::Load(1, Some(root.into()))), Err(Refusal::Other(why)) if why.contains("version"))
    );
}

#[test]
fn no_size_that_the_host_sees_depends_on_what_a_phone_sent() {
    for cohorts in [DENSE, SPARSE] {
        let sizes = SECRETS.map(|cells| {
            let (mut world, [node], job) = collecting(noisy_job(cohorts));
            let sections = node.sections(&[world.upload(SHARD, 0, cells)]);
            node.begin(1);
            node.count(1, &sections).unwrap();
            let stored = [&[][..], &[0]].map(|close| node.checkpoint(1, close).unwrap());
            node.log_close(&mut world, 0, &stored[1], 1);
            node.load(1, &stored[1]).unwrap();
            let (_, draft) = node.draft(1, &job, hour(0)).unwrap();
            let parts = stored.iter().flat_map(|it| &it.parts).map(|(_, part)| part);
            Vec::from_iter(parts.chain([&sections[0].1, &draft.bytes]).map(Bytes::len))
        });
        assert!(sizes.iter().all(|these| *these == sizes[0]), "{sizes:?}");
    }
}

/// Each upload is a cohort of its own, and those of the first slot are the even ones.
#[test]
fn a_host_that_forks_replays_omits_reorders_and_splices_gets_no_upload_counted_twice_or_in_another_slot() {
    let (mut released, mut dice) = (0, Hash::default());
    let mut below = |limit: usize| {
        dice = Hash::of(&dice.0);
        usize::from(dice.0[0]) % limit
    };
    for _ in 0..60 {
        let (mut world, [node], job) = collecting(job(DENSE));
        let uploads = Vec::from_iter((0..DENSE).map(|it| world.upload(SHARD, it as u32 % 2, &[(it, 1)])));
        let sections = Vec::from_iter(uploads.windows(3).flat_map(|some| node.sections(some)));
        let mut stored = vec![node.checkpoint(1, &[]).unwrap()];
        (0..3).for_each(|state| node.begin(state));
        for _ in 0..60 {
            let (state, mut one) = (below(3) as u64, stored[below(stored.len())].clone());
            match below(8) {
                0 => stored.push(node.checkpoint(state, &[below(16) as u32]).unwrap()),
                1 => node.load(state, &one).unwrap(),
                2 | 3 => {
                    // New counts, with the parts before them from another checkpoint.
                    let newer = node.checkpoint(state, &[]).unwrap();
                    one.parts.truncate(below(newer.parts.len()));
                    let parts = [&one.parts[..], &newer.parts[one.parts.len()..]].concat();
                    _ = node.load(state, &Stored { parts, ..newer });
                }
                _ => _ = node.count(state, &[sections[below(sections.len())].clone()]),
            }
        }
        let chosen = node.checkpoint(1, &[0, 1, 2, 3]).unwrap();
        (0..4).for_each(|number| node.log_close(&mut world, number, &chosen, 0));
        node.load(1, &chosen).unwrap();
        for slots in [hour(0), Slots::starting(slot(0), 4)] {
            let [charged, rival] = [(); 2].map(|()| node.draft(1, &job, slots).unwrap());
            node.publish(&mut world, charged);
            assert!(node.ask::<Bytes>(Request::Reveal(LOG, rival.0, rival.1)).is_err());
            for (cohort, values) in world.released(&job, slots).unwrap() {
                assert!(
                    values == [1, 1] && slots.contains(slot(cohort as u32 % 2)),
                    "upload {cohort}: {values:?}"
                );
                released += 1;
            }
        }
    }
    assert!(released > 100, "only {released} uploads were released at all");
}
