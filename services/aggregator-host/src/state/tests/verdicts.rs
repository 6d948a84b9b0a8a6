//! What an upload is told when its slot has closed.

use std::{os::unix::net::UnixStream, thread};

use aggregator::{
    Request,
    channel::{read_frame, write_frame},
};
use protocol::GroupId;

use super::{
    group::{
        Answer::{Closed, Refused, Retry, Saved},
        Group,
    },
    world::*,
};
use crate::state::Command;

#[test]
fn a_late_retry_learns_whether_it_was_counted_for_as_long_as_its_key_lives() {
    let (mut world, mut groups, job) = World::collecting::<1>(job(DENSE));
    let batch = [groups[0].save(&world, 0, &[(0, 1)]), world.upload(&groups[0], 0, &[(1, 1)])];
    for time in [slot(2).time(), slot(25).time(), slot(48).time() - 1] {
        world.catalog.witness(time);
        world.settle(&mut groups);
        groups[0].shelve();
        groups[0] = groups[0].copy();
        assert_eq!(groups[0].send_all(&batch), [Saved, Refused]);
        assert_eq!(groups[0].send_all(&batch), [Saved, Refused], "looking up remembers nothing");
    }
    assert_eq!(world.released(&job, job.slots).unwrap(), [(0, [1, 1])].into());
}

/// The copy that is shut out must not say that the upload is uncounted, since the other has counted it.
#[test]
fn no_verdict_is_given_from_a_close_that_the_ledger_does_not_have() {
    let (mut world, mut groups, job) = World::collecting::<1>(job(DENSE));
    let mut twin = groups[0].copy();
    let upload = groups[0].save(&world, 0, &[(0, 1)]);
    world.pass(0);
    twin.follow(&world);
    twin.apply(twin.closing());
    assert_eq!(twin.send(&upload), Retry);

    world.settle(&mut groups);
    assert_eq!(world.released(&job, hour(0)).unwrap(), [(0, [1, 1])].into());
    twin.follow(&world);
    assert_eq!(twin.send(&upload), Retry);
    twin.apply(Command::GiveUpDoubtfulSlots);
    assert_eq!(twin.send(&upload), Closed);
}

#[test]
fn a_replica_that_has_yet_to_apply_the_close_says_retry_and_not_closed() {
    let (mut world, [mut leader], _) = World::collecting(job(DENSE));
    let (follower, batch) = (leader.copy(), [world.upload(&leader, 0, &[(0, 1)])]);
    world.pass(0);
    leader.close(&mut world);
    let (commands, opened) = follower.open(&batch);
    let verdicts = leader.apply_all(commands);
    assert_eq!(follower.answer(&batch, &opened, verdicts), [Retry]);
}

#[test]
fn a_day_whose_ids_were_forgotten_is_not_taken_for_an_empty_one() {
    let (mut world, mut groups, _) = World::collecting::<1>(job(DENSE));
    let upload = groups[0].save(&world, 0, &[(0, 1)]);
    world.pass(23);
    world.settle(&mut groups);
    // As version 0.1 did when a day's last slot closed.
    let (state, forget_before) = (groups[0].state.enclave_state().unwrap(), Some(slot(24).day()));
    let _: aggregator::api::StateSummary =
        groups[0].ask(Request::Close { state, slots: Vec::new(), forget_before });
    assert_eq!(groups[0].send(&upload), Closed);
}

#[test]
fn an_upload_that_is_opened_just_before_its_key_expires_is_not_told_closed() {
    let (mut world, [mut group], _) = World::collecting(job(DENSE));
    let batch = [group.save(&world, 0, &[(0, 1)])];
    world.pass(23);
    group.close(&mut world);
    let (commands, opened) = group.open(&batch);
    world.catalog.witness(slot(48).time());
    group.close(&mut world);
    let verdicts = group.apply_all(commands);
    assert_eq!((group.state.remembered_ids(), group.answer(&batch, &opened, verdicts)), (0, vec![Retry]));
}

#[test]
fn an_enclave_that_cannot_look_up_says_closed() {
    let mut world = World::new();
    let mut groups = [Group::start_over(sockets_without_look_ups(), GroupId(0), &world)];
    let (key, job) = (world.log_key_of(&mut groups[0], &[]), world.log_job(job(DENSE)));
    world.log_offer(&[key], &[&job]);
    groups[0].follow(&world);
    let late = groups[0].save(&world, 0, &[(0, 1)]);
    world.pass(0);
    world.settle(&mut groups);
    let batch = [late, world.upload(&groups[0], 1, &[(0, 1)])];
    assert_eq!(groups[0].send_all(&batch), [Closed, Saved]);
}

/// Between them, a look-up becomes a request that the enclave does not know, as it is to the build of version 0.1.
fn sockets_without_look_ups() -> (UnixStream, UnixStream) {
    let ((host, from_host), (to_enclave, enclave)) =
        (UnixStream::pair().unwrap(), UnixStream::pair().unwrap());
    let (answers, to_host) = (to_enclave.try_clone().unwrap(), from_host.try_clone().unwrap());
    thread::spawn(move || std::io::copy(&mut &answers, &mut &to_host));
    thread::spawn(move || {
        while let Ok((lane, message)) = read_frame(&from_host) {
            let is_look_up = matches!(protocol::decode(&message), Ok(Request::LookUp(..)));
            write_frame(&to_enclave, lane, if is_look_up { &[127] } else { &message }).unwrap();
        }
    });
    (host, enclave)
}

#[test]
fn a_slot_has_no_list_if_an_earlier_release_proposed_one_of_its_uploads() {
    let (world, [mut group], _) = World::collecting::<1>(job(DENSE));
    let listed = group.save(&world, 0, &[(0, 1)]).bytes;
    let key = protocol::Upload::parse(&listed).unwrap().header.key;
    assert_eq!(
        group.copy().state.digests.of(key, slot(0), 1).unwrap().newest,
        [digests::Digest::of(&listed)]
    );

    let (mut commands, _) = group.open(&[world.upload(&group, 0, &[(1, 1)])]);
    let Some(Command::Count { keys, records, .. }) = commands.pop() else { panic!("it counts nothing") };
    assert!(group.apply(postcard::from_bytes(&protocol::encode(&(1_u8, keys, records))).unwrap()).is_some());
    assert_eq!(group.state.open_ids(), 2);
    assert!(group.state.digests.of(key, slot(0), 2).is_none());
}
