//! The operator tries to have an upload counted twice, or released twice, or read by a build of his own.

use aggregator::api::PartialId;
use protocol::{
    Close, Closing, Entry, GroupId, Hash, KeyTerms, ReleaseEntry, ReleaseStatus, Slots, UploadSecret,
};

use super::{
    accidents::closed_with_uploads,
    group::Answer::{Invalid, Retry, Saved},
    partials::Withheld,
    world::*,
};

fn not_a_reader() -> Withheld {
    Withheld::ByEnclave("the build that asks is not one of the key's readers".into())
}

#[test]
fn a8_an_upload_that_is_relabelled_or_reframed_does_not_open() {
    let (mut world, [mut group], noisy) = World::collecting(noisy_job(DENSE));
    let (upload, header) = (group.save(&world, 0, &[(0, 1)]), world.header(&group, 0));
    let exact = world.log_job(job(DENSE));
    let keys = [world.log_key_of(&mut group, &[]), world.log_key_of(&mut group, &[ROGUE])];
    world.log_build(ROGUE);
    let exact_offer = world.log_offer(&keys, &[&exact]);
    world.log_offer(&keys, &[&noisy]);
    group.follow(&world);
    let other_key = world.catalog.offer(&exact_offer).unwrap().keys()[1].public;
    let under_both_keys = world.upload(&group, 0, &[(0, 1)]);
    assert_eq!(world.header(&group, 0).key, header.key);

    let with = |upload: &Sealed, at: usize, part: &[u8]| {
        let mut bytes = upload.bytes.to_vec();
        bytes.splice(at..(at + part.len()).min(bytes.len()), part.iter().copied());
        Sealed { bytes: bytes.into(), ..upload.clone() }
    };
    let forgeries = [
        with(&upload, 1, &exact_offer.0),
        with(&under_both_keys, 33, &other_key.0),
        with(&upload, 65, &slot(1).0.to_le_bytes()),
        // X25519 ignores this bit, so the shared secret stays the same.
        with(&upload, 1188, &[upload.bytes[1188] ^ 0x80]),
        // The lowest bit of a coefficient is within the error that ML-KEM's decryption corrects.
        with(&upload, 69, &[upload.bytes[69] ^ 1]),
        with(&upload, upload.bytes.len(), &[0]),
        with(&upload, 0, &[2]),
    ];
    assert_eq!(group.send_all(&forgeries), [Invalid; 7]);
    assert_eq!((group.send(&upload), group.state.open_ids()), (Saved, 1));
    world.pass(0);
    world.settle(&mut [group]);
    assert_eq!(world.released(&exact, hour(0)).unwrap(), Table::new());
}

#[test]
fn a10_an_upload_replayed_after_its_id_has_expired_is_not_counted_again() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    let earlier_time = world.news(group.state.catalog().position(), 3).unwrap();
    let upload = group.save(&world, 0, &[(0, 1)]);
    let (count, _) = group.open(std::slice::from_ref(&upload));
    world.pass(0);
    group.follow(&world);
    assert_eq!((group.send(&upload), group.state.open_ids()), (Saved, 1), "time alone drops no id");
    group.apply(group.closing());
    assert_eq!(group.state.open_ids(), 0);

    group.apply(earlier_time);
    let mut group = group.copy();
    assert_eq!(group.send(&upload), Retry);
    group.apply_all(count);
    group.close(&mut world);
    assert_eq!(group.send(&upload), Saved);
    world.pass(3);
    world.settle(&mut [group]);
    assert_eq!(world.released(&job, job.slots).unwrap(), [(0, [1, 1])].into());
}

#[test]
fn a11_a_group_rolled_back_to_before_a_release_gives_no_second_set_of_numbers() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    group.save(&world, 0, &[(0, 1)]);
    world.pass(0);
    let mut while_open = group.copy();
    group.close(&mut world);
    let mut once_closed = group.copy();
    world.settle(&mut [group]);
    assert_eq!(world.blobs.len(), 1);

    // He hides the ledger's news from them for as long as that helps him.
    while_open.save(&world, 0, &[(0, 5)]);
    assert!(!once_closed.draft_alone().is_empty());
    once_closed.log_releases(&mut world);
    assert!(once_closed.hand_over(&mut world).is_empty());
    for rolled_back in [while_open, once_closed] {
        world.settle(&mut [rolled_back]);
    }
    assert_eq!(world.blobs.len(), 1);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [1, 1])].into());
}

#[test]
fn a12_of_two_clones_that_race_a_release_only_the_first_in_the_ledger_lets_numbers_out() {
    let (mut world, group, _) = closed_with_uploads();
    let mut clones = [group.copy(), group];
    clones.iter_mut().for_each(|clone| _ = clone.draft_alone());
    clones.iter().for_each(|clone| clone.log_releases(&mut world));
    clones.iter_mut().for_each(|clone| clone.follow(&world));
    assert_eq!(clones.each_ref().map(|clone| clone.hand_over(&mut world).len()), [1, 0]);
    assert!(clones[1].state.drafts.is_empty() && clones[1].due().is_empty());
}

#[test]
fn a12_of_two_clones_fed_different_uploads_only_the_one_whose_close_was_logged_gives_partials() {
    let (mut world, [mut first], job) = World::collecting(job(DENSE));
    let mut second = first.copy();
    first.save(&world, 0, &[(1, 1)]);
    second.save(&world, 0, &[(2, 1)]);
    world.pass(0);
    for clone in [&mut first, &mut second] {
        clone.follow(&world);
        clone.apply(clone.closing());
    }
    let name = PartialId { key: world.terms(&first).public, job: job.id(), slots: hour(0) };
    assert_eq!(second.partial(&world, name, GENUINE), Err(Withheld::ByHost));
    first.log_closes(&mut world);
    second.log_closes(&mut world);
    second.follow(&world);
    assert_eq!(second.partial(&world, name, GENUINE), Err(Withheld::ByHost));

    world.settle(&mut [first]);
    world.settle(&mut [second]);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(1, [1, 1])].into());
    assert_eq!(world.blobs.len(), 1);
}

#[test]
fn a15_a_key_that_is_logged_and_offered_many_times_is_summed_once() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    let terms = world.terms(&group);
    let entries = [(); 3].map(|()| world.log_key(GENUINE, terms.clone()));
    let all_at_once = world.log_offer(&entries, &[&job]);
    let job_twice = world.log_offer(&entries[..1], &[&job, &job]);
    assert!(world.catalog.offer(&all_at_once).is_none() && world.catalog.offer(&job_twice).is_none());
    for entry in entries {
        world.log_offer(&[entry], &[&job]);
        group.follow(&world);
        group.save(&world, 0, &[(0, 1)]);
    }
    world.log_build(ROGUE);
    let as_another_group = KeyTerms { group: GroupId(1), readers: [GENUINE, ROGUE].into(), ..terms };
    let entry = world.log_key(ROGUE, as_another_group);
    world.log_offer(&[entry], &[&job]);

    world.pass(0);
    world.settle(&mut [group]);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [3, 3])].into());
}

#[test]
fn a15_a_clone_at_another_group_s_address_is_not_summed_in_its_place() {
    let (mut world, mut groups, job) = World::collecting::<2>(job(DENSE));
    groups.iter_mut().for_each(|group| _ = group.save(&world, 0, &[(0, 1)]));
    world.pass(0);
    for at in [0, 1, 0] {
        groups[at].close(&mut world);
    }
    let coordinator = groups.iter().find(|group| !group.due().is_empty()).unwrap();
    let mut impostor = coordinator.copy();
    impostor.id = GroupId(1 - coordinator.id.0);
    let name = PartialId { key: world.terms(&impostor).public, job: job.id(), slots: hour(0) };
    assert_eq!(impostor.partial(&world, name, GENUINE), Err(Withheld::ByHost));
    // A dishonest host gets no more than if he had dropped the other group's uploads.
    assert!(
        impostor.partial_from_enclave(&world, name, GENUINE).unwrap().concat().iter().all(|byte| *byte == 0)
    );
    assert!(coordinator.draft(&coordinator.due()[0], &[impostor]).is_err());
}

#[test]
fn a18_a_build_logged_later_gets_nothing_that_was_sent_to_earlier_keys() {
    let (mut world, [mut group], job) = World::collecting(job(DENSE));
    let old = world.terms(&group).public;
    group.save(&world, 0, &[(0, 1)]);
    world.log_build(ROGUE);
    let naming_rogue = world.log_key_of(&mut group, &[ROGUE]);
    let secret = UploadSecret::new(&[9; 32]);
    let (public, ml_kem) = (secret.public(), secret.ml_kem());
    let terms = KeyTerms {
        public,
        ml_kem,
        group: GroupId(1),
        slots: TODAY.slots(),
        readers: [GENUINE, ROGUE].into(),
    };
    let rogue_s_own = world.log_key(ROGUE, terms);
    world.log_offer(&[naming_rogue, rogue_s_own], &[&job]);
    let new = world.terms(&group).public;
    world.log(Entry::Close(Close {
        key: public,
        slots: hour(0),
        closing: Closing::Frozen { mark: ROGUE, uploads: 0 },
    }));
    world.pass(0);
    group.close(&mut world);

    let name = |key| PartialId { key, job: job.id(), slots: hour(0) };
    assert_eq!(group.partial(&world, name(old), ROGUE), Err(not_a_reader()));
    assert!(group.partial(&world, name(old), GENUINE).unwrap().concat().iter().any(|byte| *byte != 0));
    assert!(group.partial(&world, name(new), ROGUE).unwrap().concat().iter().all(|byte| *byte == 0));
    assert_eq!(group.due().len(), 1, "only a build that may read every key coordinates");
}

#[test]
fn a18_logging_a_group_s_key_first_under_other_terms_does_not_change_its_readers() {
    let mut world = World::new();
    let mut group = world.group(0);
    let terms = KeyTerms { readers: [GENUINE, ROGUE].into(), ..group.mint(TODAY.slots(), &[]).unwrap() };
    let key = terms.public;
    world.log_nonce_of(&group);
    world.log_build(ROGUE);
    let (entry, job) = (world.log_key(ROGUE, terms), world.log_job(job(DENSE)));
    world.log_offer(&[entry], &[&job]);
    group.follow(&world);
    group.save(&world, 0, &[(0, 1)]);
    world.pass(0);
    group.close(&mut world);
    let name = PartialId { key, job: job.id(), slots: hour(0) };
    assert_eq!(group.partial(&world, name, ROGUE), Err(not_a_reader()));
}

#[test]
fn a19_entries_that_spend_a_window_s_budget_keep_the_scheduled_numbers_in() {
    let (mut world, [mut group], job) = World::collecting(noisy_job(DENSE));
    world.pass(0);
    group.close(&mut world);
    group.draft_alone();
    let entry = group.state.unlogged_releases().next().unwrap();
    for hours in [2, 3] {
        let slots = Slots::starting(slot(0), hours);
        world.log(Entry::Release(ReleaseEntry { slots, numbers: Hash::default(), ..entry }));
    }
    group.log_releases(&mut world);
    world.settle(&mut [group]);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Unaffordable) && world.blobs.is_empty());
}
