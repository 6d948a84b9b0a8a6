//! Making one upload count twice, or for something that it was not meant for.

use std::thread;

use deployment::Role;
use phone::{Columns, Limits, Request, Response, Warning};
use protocol::{
    Entry, Header, Offer, Upload, Verdict,
    service::{KeyRequest, Outcome},
};
use transport::Bytes;

use crate::toolkit::{jobs::*, *};

/// The version and the [`Header`]. The ephemeral key follows.
const HEADER_BYTES: usize = 1 + 32 + 32 + 4;

#[test]
fn a8_a_relabelled_or_reframed_upload_does_not_open() {
    let operator = Setup { jobs: vec![census(), noisy("private")], ..Setup::default() }.start();
    let group = operator.group();
    // Two offers of one shape, each with two keys of the same group. One's job has no noise.
    let second = group.replicas[0].key(&KeyRequest { slots: hours(0, 12), readers: [].into() });
    let (publics, second) = ([operator.key().terms.public, second.terms.public], Entry::Key(second));
    let base = operator.offer();
    let offer = |job| {
        let keys = vec![base.keys[0], second.id().into()];
        Entry::Offer(Offer { slots: hours(0, 12), keys, jobs: vec![id(&job)], ..base.clone() })
    };
    let (private, exact) = (offer(noisy("private")), offer(census()));
    let log = operator.append(&[
        Entry::Chip(group.replicas[0].chip().chip.certificate().clone()),
        second.clone(),
        private.clone(),
        exact.clone(),
    ]);
    group.follow(&log);
    let target =
        operator.show(&mut operator.phone_with(Limits::default(), &[1]), &log, private.id()).unwrap();
    let willing = operator.show(&mut operator.phone(&[2]), &log, exact.id()).unwrap();
    assert_eq!(target.len(), willing.len());

    let header = Upload::parse(&target).unwrap().header;
    let relabel = |new: Header| {
        let bytes =
            [&target[..1], &new.offer.0, &new.key.0, &new.slot.0.to_le_bytes(), &target[HEADER_BYTES..]];
        assert_eq!(Upload::parse(&bytes.concat()).unwrap().header, new);
        Bytes::from(bytes.concat())
    };
    let mut same_point = target.to_vec();
    // X25519 ignores this bit, so the shared secret stays the same.
    same_point[HEADER_BYTES + size_of::<protocol::xwing::Encapsulation>() - 1] ^= 0x80;
    let forgeries = [
        relabel(Header { offer: exact.id(), ..header }),
        relabel(Header { slot: header.slot.plus(1), ..header }),
        relabel(Header { key: publics.into_iter().find(|key| *key != header.key).unwrap(), ..header }),
        same_point.into(),
        [&target[..], &[0]].concat().into(),
        target.slice(..target.len() - 1),
    ];
    assert_eq!(group.deliver_known(&forgeries), [Outcome::Invalid; 6]);
    group.save(&[relabel(header), target.clone(), willing]);
    group.holds(2);
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([2]));
}

#[test]
fn a9_dropped_and_forged_receipts_only_get_the_same_bytes_again() {
    let operator = Operator::start();
    let mut others_receipt = None;
    let mut other = operator.phone(&[2]);
    persist("another phone's receipt", || {
        other.check_in_with(operator.now(), |request| {
            others_receipt = operator.front(request);
            others_receipt.clone()
        })
    });

    let (mut phone, mut sent) = (operator.phone(&[1]), Vec::new());
    let tamperings: [&dyn Fn(Bytes) -> Response; 4] = [
        &|_| None,
        &|receipt| Some([&[Verdict::Closed as u8], &receipt[1..]].concat().into()),
        &|receipt| Some(vec![0; receipt.len()].into()),
        &|_| others_receipt.clone(),
    ];
    for (round, tamper) in tamperings.into_iter().enumerate() {
        let front = |request: &Request| {
            let answer = find("the front's answer", || operator.front(request));
            sent.extend(request.body.clone());
            if request.body.is_some() { tamper(answer) } else { Some(answer) }
        };
        assert!(phone.check_in_with(operator.now(), front).is_err());
        assert_eq!((sent.len(), phone.pending()), (round + 1, Some(&sent[0])));
        // Neither news nor a new hour makes it seal again.
        phone.record(Warning::new(Columns::default().integer("site", 3))).unwrap();
        operator.advance_to(1);
    }
    assert!(sent.iter().all(|upload| *upload == sent[0]));

    assert!(matches!(
        operator.check_in(&mut phone),
        phone::Outcome::Answered { verdict: Verdict::Saved, .. }
    ));
    let log = operator.log();
    let offer = Upload::parse(&sent[0]).unwrap().header.offer;
    assert_eq!(operator.show(&mut phone, &log, offer).unwrap_err().code(), "day-used");
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([1, 2]));
}

#[test]
fn a10_an_upload_replayed_after_the_clocks_have_expired_its_id_is_not_counted_again() {
    // The job's window stays open after the upload's slot has closed, so a second count would show.
    let operator = Setup { jobs: vec![dense()], ..Setup::default() }.start();
    let (group, upload, morning) = (operator.group(), operator.uploads([1]), operator.log());
    group.save(&upload);
    group.holds(1);
    operator.end_first_hour();
    group.holds(0);
    group.expect(&upload, Verdict::Saved);

    // Back to the morning: the clocks, the witnesses' memory of the time, and the ledger as the group sees it.
    group.kill();
    operator.set_clocks(0);
    operator.cluster.with_role(Role::Witness).for_each(|witness| witness.restart().unwrap());
    group.gateway.show(Some(morning));
    group.start();
    until("the group to be shown the morning", || group.gateway.times_shown() > 1);
    assert!(group.replicas.iter().all(|replica| replica.leaves_unopened(&upload)), "it opens nothing");

    group.gateway.show(None);
    operator.advance_to(3);
    // The window's last slot has its grace only once the group is in service again.
    group.start();
    group.expect(&upload, Verdict::Saved);
    operator.advance_to(5);
    assert_eq!(uploads(&operator.release(&dense(), dense().slots).unwrap()), once_each([1]));
}

#[test]
fn a21_however_the_host_batches_and_races_an_upload_it_counts_once() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads(0..20));
    let repeated = vec![sealed[0].clone(); 1000];
    let batches = [repeated, sealed.clone(), sealed.iter().rev().chain(&sealed).cloned().collect()];
    thread::scope(|scope| {
        for (replica, batch) in
            group.replicas.iter().flat_map(|replica| batches.iter().map(move |batch| (replica, batch)))
        {
            scope.spawn(move || {
                assert!(
                    replica.deliver_known(batch).iter().all(|outcome| matches!(outcome, Outcome::Receipt(_)))
                )
            });
        }
    });
    group.kill();
    group.start();
    group.save(&sealed);
    operator.end_first_hour();
    // Once more to nodes that have only a checkpoint to remember them by.
    group.holds(0);
    group.save(&sealed);
    assert_eq!(uploads(&operator.census().unwrap()), once_each(0..20));
}
