//! The operator tries, by what he logs, to have an upload counted twice, or released twice, or read by a build of his own.

use protocol::{
    Close, Closing, Entry, GroupId, Hash, KeyTerms, PublicKey, ReleaseEntry, ReleaseStatus, Slots,
    UploadSecret, service::Outcome,
};

use super::{
    shard::{Node, SHARD, STATE, collecting, release},
    world::*,
};
use crate::{
    Request,
    api::{LOG, PartialId, Refusal, Uses},
};

/// Whether the first hour's partial of `key` holds any count, if `build` may have it.
fn shows(node: &Node, key: PublicKey, job: Hash, build: Hash) -> Result<bool, Refusal> {
    let id = PartialId { key, job, slots: hour(0) };
    let partial = node.enclave.read(STATE, |state| state.partial(id, build))??;
    Ok(partial.to_bytes().iter().any(|byte| *byte != 0))
}

fn not_a_reader() -> Result<bool, Refusal> {
    Err(Refusal::because("the build that asks is not one of the key's readers"))
}

#[test]
fn a8_an_upload_that_is_relabelled_or_reframed_does_not_open() {
    let (mut world, [node], noisy) = collecting(noisy_job(DENSE));
    let upload = world.upload(SHARD, 0, &[(0, 1)]);
    let exact = world.log_job(job(DENSE));
    world.log_build(ROGUE);
    let (other_key, other_entry) = node.log_key(&mut world, &[ROGUE]);
    let exact_offer = world.log_offer(&[node.key_entry, other_entry], &[&exact]);
    world.log_offer(&[node.key_entry, other_entry], &[&noisy]);
    node.follow(&world);
    let under_both_keys = world.upload(SHARD, 0, &[(0, 1)]);
    assert!(world.catalog.offer(&exact_offer).is_some() && world.header(SHARD, 0).key == node.key);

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
    let opened = node.open(slot(0), &forgeries).unwrap();
    assert!(opened.outcomes == [Outcome::Invalid; 7] && opened.sections.is_empty());
    assert_eq!(node.save_all(&[upload, under_both_keys]), Uses { first: 2, repeats: 0 });
    node.close(&mut world, &[0]);
    assert_eq!(shows(&node, node.key, exact.id(), GENUINE), Ok(false));
}

#[test]
fn a15_a_key_that_is_logged_and_offered_many_times_is_summed_once() {
    let (mut world, nodes, job) = collecting::<1>(job(DENSE));
    let terms = KeyTerms::clone(world.catalog.key(&nodes[0].key).unwrap().0);
    let entries = [(); 3].map(|()| world.log_key(GENUINE, terms.clone()));
    let all_at_once = world.log_offer(&entries, &[&job]);
    let job_twice = world.log_offer(&entries[..1], &[&job, &job]);
    assert!(world.catalog.offer(&all_at_once).is_none() && world.catalog.offer(&job_twice).is_none());
    for entry in entries {
        world.log_offer(&[entry], &[&job]);
        nodes[0].follow(&world);
        nodes[0].save_all(&[world.upload(SHARD, 0, &[(0, 1)])]);
    }
    world.log_build(ROGUE);
    let as_another_shard = KeyTerms { group: GroupId(1), readers: [GENUINE, ROGUE].into(), ..terms };
    let entry = world.log_key(ROGUE, as_another_shard);
    world.log_offer(&[entry], &[&job]);

    nodes[0].close(&mut world, &[0]);
    assert_eq!(release(&nodes, &mut world, &job, hour(0)), [(0, [3, 3])].into());
}

#[test]
fn a18_a_build_logged_later_gets_nothing_that_was_sent_to_earlier_keys() {
    let (mut world, [node], job) = collecting(job(DENSE));
    node.save_all(&[world.upload(SHARD, 0, &[(0, 1)])]);
    world.log_build(ROGUE);
    let (new, naming_rogue) = node.log_key(&mut world, &[ROGUE]);
    let (secret, readers) = (UploadSecret::new(&[9; 32]), [GENUINE, ROGUE].into());
    let (public, ml_kem) = (secret.public(), secret.ml_kem());
    let terms = KeyTerms { public, ml_kem, group: GroupId(1), slots: TODAY.slots(), readers };
    let rogue_s_own = world.log_key(ROGUE, terms);
    world.log_offer(&[naming_rogue, rogue_s_own], &[&job]);
    let closing = Closing::Frozen { mark: ROGUE, uploads: 0 };
    world.log(Entry::Close(Close { key: public, slots: hour(0), closing }));
    let closing = Closing::Frozen { mark: Hash::of(&node.close(&mut world, &[0]).root()), uploads: 0 };
    world.log(Entry::Close(Close { key: new, slots: hour(0), closing }));
    node.follow(&world);

    assert_eq!(shows(&node, node.key, job.id(), ROGUE), not_a_reader());
    assert_eq!(shows(&node, node.key, job.id(), GENUINE), Ok(true));
    assert_eq!(shows(&node, new, job.id(), ROGUE), Ok(false));
}

#[test]
fn a18_logging_a_key_first_under_other_terms_does_not_change_its_readers() {
    let mut world = World::new();
    let mut node = Node::new(&mut world, SHARD);
    let terms = KeyTerms { readers: [GENUINE, ROGUE].into(), ..node.draw_key(&[]) };
    node.key = terms.public;
    world.log_build(ROGUE);
    let (entry, job) = (world.log_key(ROGUE, terms), world.log_job(job(DENSE)));
    world.log_offer(&[entry], &[&job]);
    node.follow(&world);
    node.save_all(&[world.upload(SHARD, 0, &[(0, 1)])]);
    node.close(&mut world, &[0]);
    assert_eq!(shows(&node, node.key, job.id(), ROGUE), not_a_reader());
}

#[test]
fn a19_entries_that_spend_a_window_s_budget_keep_the_scheduled_numbers_in() {
    let (mut world, [node], job) = collecting(noisy_job(DENSE));
    node.close(&mut world, &[0]);
    let (entry, numbers) = node.draft(STATE, &job, hour(0)).unwrap();
    for hours in [2, 3] {
        let slots = Slots::starting(slot(0), hours);
        world.log(Entry::Release(ReleaseEntry { slots, numbers: Hash::default(), ..entry }));
    }
    world.log(Entry::Release(entry));
    node.follow(&world);
    assert!(matches!(world.standing(&job, hour(0)), ReleaseStatus::Unaffordable));
    assert!(node.ask::<bytes::Bytes>(Request::Reveal(LOG, entry, numbers)).is_err());
    assert!(node.draft(STATE, &job, hour(0)).is_err());
}
