//! Getting numbers that the budget has not paid for, by way of the ledger and the routes between groups.

use std::{fs, net::TcpListener, thread};

use deployment::{Service, Shape};
use front::api::{self, ReleaseStanding};
use privacy::Fraction;
use protocol::{
    Close, Closing, Entry, GroupId, Hash, Job, Offer, OfferedKey, ReleaseEntry, ReleaseKind, Verdict,
    service::KeyRequest,
};

use crate::toolkit::{jobs::*, *};

#[test]
fn a15_a_key_logged_many_times_or_reached_by_many_routes_is_summed_once() {
    let operator = Setup { shape: Shape { groups: 2, ..Shape::default() }, ..Setup::default() }.start();
    for (number, group) in (0..).zip(&operator.groups) {
        group.save(&operator.uploads_to(number, [vec![number.into()]]));
    }
    // Each replica's chip quotes the key differently, which makes three entries.
    let terms = operator.key().terms;
    let request = KeyRequest { slots: terms.slots, readers: terms.readers };
    let keys: Vec<_> =
        operator.group().replicas.iter().map(|replica| Entry::Key(replica.key(&request))).collect();
    let (ids, base): (Vec<_>, _) =
        (keys.iter().map(|key| OfferedKey::from(key.id())).collect(), operator.offer());
    assert!(ids[0] != ids[1] && ids[1] != ids[2]);
    for keys_offered in [&ids[..1], &ids[1..2], &ids[2..], &ids] {
        let upload = operator.push(&keys, Offer { keys: keys_offered.to_vec(), ..base.clone() }).unwrap();
        assert_eq!(protocol::Upload::parse(&upload).unwrap().header.key, terms.public);
    }

    // Whichever group coordinates, it finds itself at the other's address.
    let honest: Vec<_> = operator.groups.iter().map(|group| group.replicas[0].host().groups).collect();
    for group in &operator.groups {
        let own: Vec<_> = group.replicas.iter().map(|replica| replica.address(Service::Partials)).collect();
        for replica in &group.replicas {
            replica.edit_host(|host| host.groups.values_mut().for_each(|route| route.clone_from(&own)));
        }
        group.kill();
        group.start();
    }
    operator.end_first_hour();
    let replicas = || operator.groups.iter().flat_map(|group| &group.replicas);
    until("the coordinator to ask itself", || {
        replicas().any(|replica| replica.output().contains("does not hold it"))
    });
    assert!(operator.groups.iter().all(|group| group.gateway.drafts().is_empty()));

    for (group, routes) in operator.groups.iter().zip(honest) {
        group.replicas.iter().for_each(|replica| replica.edit_host(|host| host.groups = routes.clone()));
        group.kill();
        group.launch();
    }
    assert_eq!(uploads(&operator.census().unwrap()), once_each([0, 1]));
}

#[test]
fn a_leader_that_alone_cannot_reach_another_group_makes_way_for_one_that_can() {
    let operator = Setup { shape: Shape { groups: 2, ..Shape::default() }, ..Setup::default() }.start();
    for (number, group) in (0..).zip(&operator.groups) {
        group.save(&operator.uploads_to(number, [vec![number.into()]]));
    }
    // Either group may coordinate.
    for (number, other) in (0..).zip(operator.groups.iter().rev()) {
        let leader = find("a leader", || wait(operator.cluster.leader(Some(GroupId(number)))));
        let cut = other.replicas.iter().map(|it| format!("{} 127.0.0.1:1\n", it.address(Service::Partials)));
        let folder = operator.cluster.deployment().machine(&leader.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), cut.collect::<String>()).unwrap();
    }
    operator.end_first_hour();
    assert_eq!(uploads(&operator.census().unwrap()), once_each([0, 1]));
}

/// Each large release in turn waits for every replica of the other group.
#[test]
fn a_leader_whose_calls_meet_silence_makes_way_before_it_has_tried_every_large_release() {
    let more = (0..30).map(|number| jobs::edited(|job| job.name = format!("large-{number}")));
    let jobs = more.chain([jobs::census()]).collect::<Vec<_>>();
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, jobs: jobs.clone(), ..Setup::default() }.start();
    for (number, group) in (0..).zip(&operator.groups) {
        group.save(&operator.uploads_to(number, [vec![number.into()]]));
    }
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    for (number, other) in (0..).zip(operator.groups.iter().rev()) {
        let leader = find("a leader", || wait(operator.cluster.leader(Some(GroupId(number)))));
        let to = silent.local_addr().unwrap();
        let cut = other.replicas.iter().map(|it| format!("{} {to}\n", it.address(Service::Partials)));
        let folder = operator.cluster.deployment().machine(&leader.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), cut.collect::<String>()).unwrap();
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
    group.gateway.lost_close();
    group.expect(&sealed[1..], Verdict::Closed);
    operator.end_first_hour();
    assert_eq!(operator.census().err(), Some(ReleaseStanding::Lost));
    assert!(group.gateway.drafts().is_empty() && group.gateway.numbers().is_empty());
}
