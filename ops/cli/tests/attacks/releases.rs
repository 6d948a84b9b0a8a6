//! Getting numbers that the budget has not paid for, by way of the ledger and the routes between groups.

use std::{net::TcpListener, thread};

use deployment::Shape;
use front::api::{self};
use privacy::Fraction;
use protocol::{
    Close, Closing, Entry, Hash, Job, Offer, OfferedKey, ReleaseEntry, ReleaseKind, Verdict,
    service::{KeyRequest, Outcome},
};
use results::ReleaseStanding;

use crate::toolkit::{jobs::*, *};

#[test]
fn a15_a_key_logged_many_times_is_summed_once() {
    let operator = Setup { shape: Shape { groups: 2, ..Shape::default() }, ..Setup::default() }.start();
    for (number, group) in (0..).zip(&operator.groups) {
        group.save(&operator.uploads_to(number, [vec![number.into()]]));
    }
    // Each replica's chip quotes the key differently, which makes three entries.
    let terms = operator.key().terms;
    let request = KeyRequest { slots: terms.slots, readers: terms.readers };
    let keys: Vec<_> =
        operator.group().replicas.iter().map(|replica| Entry::Key(replica.key(&request))).collect();
    let chips = operator.group().replicas.iter().map(|it| Entry::Chip(it.chip().chip.certificate().clone()));
    operator.append(&Vec::from_iter(chips));
    let (ids, base): (Vec<_>, _) =
        (keys.iter().map(|key| OfferedKey::from(key.id())).collect(), operator.offer());
    assert!(ids[0] != ids[1] && ids[1] != ids[2]);
    for keys_offered in [&ids[..1], &ids[1..2], &ids[2..], &ids] {
        let upload = operator.push(&keys, Offer { keys: keys_offered.to_vec(), ..base.clone() }).unwrap();
        assert_eq!(protocol::Upload::parse(&upload).unwrap().header.key, terms.public);
    }

    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([0, 1]));
}

/// Whichever nodes rank first for each count and release, only one can reach the other triple. Their calls meet silence.
#[test]
fn nodes_that_cannot_reach_another_triple_leave_every_large_release_to_the_one_that_can() {
    let more = (0..30).map(|number| edited(|job| job.name = format!("large-{number}")));
    let jobs = more.chain([census()]).collect::<Vec<_>>();
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, jobs: jobs.clone(), ..Setup::default() }.start();
    for (number, group) in (0..).zip(&operator.groups) {
        group.save(&operator.uploads_to(number, [vec![number.into()]]));
    }
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let pairs = operator.groups.iter().zip(operator.groups.iter().rev());
    for (node, other) in pairs.flat_map(|(own, other)| own.replicas.iter().map(move |it| (it, other))).skip(1)
    {
        other.replicas.iter().for_each(|to| node.divert(to, |_| silent.local_addr().unwrap().to_string()));
        node.process.restart().unwrap();
    }
    operator.end_first_hour();
    for job in &jobs {
        assert_eq!(uploads(&operator.release(job, job.slots).unwrap()), once_each([0, 1]));
    }
}

#[test]
fn a19_overlapping_ranges_asked_for_everywhere_never_spend_more_than_a_window_has() {
    let half = Fraction::new(1, 2).unwrap();
    let releases = vec![ReleaseKind::new(1, half), ReleaseKind::new(2, half)];
    let job =
        |name| Job { slots: hours(0, 2), releases: releases.clone(), ..noisy(name) }.calibrated().unwrap();
    let (asked, drained) = (job("asked"), job("drained"));
    let shape = Shape { fronts: 2, ..Shape::default() };
    // Together they cost more than real phones allow. Beside a job without noise, a test deployment offers both.
    let operator =
        Setup { shape, jobs: vec![asked.clone(), drained.clone(), census()], ..Setup::default() }.start();
    let (gateway, deployment) = (&operator.group().gateway, operator.cluster.deployment());
    operator.group().save(&operator.uploads([1; 200]));
    gateway.hold(Held::Releases);
    operator.advance_to(3);
    until("their six drafts, and the census's", || gateway.drafts().len() == 7);
    // With the noise drawn, he spends most of one window himself, and then logs every draft.
    let share = Fraction::new(3, 4).unwrap();
    let own = ReleaseEntry {
        job: id(&drained),
        slots: hours(0, 1),
        share,
        numbers: Hash::of(b""),
        is_too_large: false,
    };
    // Without its numbers, the nodes would soon report that hour lost.
    persist("his numbers", || {
        wait(deployment.ledger().unwrap().put_blob(ledger_client::Visibility::Private, "".into()))
    });
    operator.append(&[Entry::Release(own)]);
    operator.append(&gateway.drafts().into_iter().map(Entry::Release).collect::<Vec<_>>());

    let ask = |front: &String, slots| {
        let token = deployment.token(api::Role::Engineer).unwrap();
        let api = api::Client::new(vec![front.clone()], deployment.tls().unwrap(), token);
        for unscheduled in [hours(0, 3), hours(1, 3), hours(1, 1)] {
            assert!(wait(api.raw_release(id(&asked), unscheduled)).is_err());
        }
        persist("the release", || wait(api.raw_release(id(&asked), slots)))
    };
    let fronts = deployment.fronts().unwrap();
    thread::scope(|scope| {
        let askers = [hours(0, 1), hours(1, 2), hours(0, 2)].map(|slots| {
            [0, 1, 0, 1]
                .map(|front| (&fronts[front], &ask))
                .map(|(front, ask)| scope.spawn(move || ask(front, slots)))
        });
        for answers in askers.map(|askers| askers.map(|asker| asker.join().unwrap())) {
            assert!(answers.iter().all(|answer| *answer == answers[0]));
        }
    });
    assert!(operator.release(&drained, hours(1, 2)).is_ok());
    assert_eq!(operator.release(&drained, hours(0, 2)).err(), Some(ReleaseStanding::Unaffordable));

    let left = |job| gateway.numbers().iter().filter(|numbers| numbers.job == id(job)).count();
    assert_eq!((left(&asked), left(&drained)), (3, 1));
    for (logged, slot) in
        operator.catalog().jobs().values().flat_map(|job| hours(0, 2).iter().map(move |slot| (job, slot)))
    {
        let charges = logged.releases.values().filter(|entry| entry.slots.contains(slot));
        assert!(Fraction::sum_is_at_most_one(charges.map(|entry| entry.share)));
    }
}

#[test]
fn a23_a_group_shown_a_false_ledger_that_charges_its_release_keeps_the_numbers() {
    let operator = Operator::start();
    let group = operator.group();
    group.save(&operator.uploads([1]));
    group.gateway.hold(Held::Releases);
    operator.end_first_hour();
    let charge = Entry::Release(group.gateway.draft());

    // First, so that no node has read further than the log that he doctors.
    group.kill();
    let beyond_the_checkpoint = operator.log().with(&charge);
    let fork = operator.sign(beyond_the_checkpoint.clone());
    for (lie, complaint) in
        [(beyond_the_checkpoint, "do not hash to its checkpoint"), (fork, "checkpoint is refused")]
    {
        group.kill();
        group.gateway.show(Some(lie));
        group.start();
        group.says(complaint);
        until("it to be shown the lie again and again", || group.gateway.times_shown() > 3);
    }
    assert!(group.gateway.numbers().is_empty());

    group.gateway.show(None);
    operator.append(&[charge]);
    assert_eq!(uploads(&operator.census().unwrap()), once_each([1]));
}

#[test]
fn a24_a_forged_close_loses_the_slot_and_releases_nothing() {
    let operator = Operator::start();
    let (group, sealed) = (operator.group(), operator.uploads([1, 2]));
    group.save(&sealed[..1]);
    let closing = Closing::Frozen { mark: Hash::of(b"a guess"), uploads: 0 };
    operator.append(&[Entry::Close(Close { key: operator.key().terms.public, slots: hours(0, 1), closing })]);
    operator.end_first_hour();
    group.gateway.lost_close();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
    group.follow(&operator.log());
    until(
        "its segment to move on",
        || matches!(group.deliver(&sealed[1..])[..], [Outcome::Receipt([code, ..])] if code == Verdict::Closed as u8),
    );
    assert!(group.gateway.drafts().is_empty() && group.gateway.numbers().is_empty());
}
