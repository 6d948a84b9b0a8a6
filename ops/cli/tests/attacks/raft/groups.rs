//! What follows from a group's having machines and a leader of its own.

use std::{collections::BTreeSet, fs, net::TcpListener};

use deployment::{Role, Service, Shape};
use phone::Request;
use protocol::{Day, GroupId};

use super::toolkit::*;
use crate::{
    fronts::{at_relay, metric, outlast_the_hold, view, views_refused_amid},
    leaks, lost_ledger,
    tokens::lists,
    toolkit::{jobs::*, *},
};

#[test]
fn f10_a_release_that_no_front_had_copied_outlives_the_ledger_s_disks() {
    lost_ledger::lose_the_only_copy(&setup().start());
}

#[test]
fn p7_no_metric_differs_between_silent_phones_and_busy_ones() {
    let [silent, busy] = [vec![], vec![1, 2, 3]].map(|sites| {
        let operator = setup().start();
        operator.group().save(&operator.uploads_to(0, vec![sites; 10]));
        operator.group().holds(10);
        let mut metrics = leaks::metrics(operator.group());
        // These depend on elections.
        metrics.retain(|line| !line.starts_with("tally_replica_"));
        metrics
    });
    assert!(silent.contains("tally_open_uploads 10"), "metrics were seen");
    assert_eq!(silent, busy);
}

#[test]
fn a_leader_that_alone_cannot_reach_another_group_makes_way_for_one_that_can() {
    let operator = Setup { shape: Shape { groups: 2, ..Shape::default() }, ..setup() }.start();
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
    let operator = Setup { shape, jobs: jobs.clone(), ..setup() }.start();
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
fn a29_a_group_that_is_late_at_midnight_gives_no_token_a_second_group() {
    let operator = Setup { shape: Shape { groups: 2, tokens: true, ..Shape::default() }, ..setup() }.start();
    let (day, both) = (Day(DAY.0 + 2), BTreeSet::from([vec![(0, 50), (1, 50)]]));
    let has_key = |day: Day, group| {
        operator.catalog().keys().any(|key| key.slots == day.slots() && key.group.0 == group)
    };
    operator.groups[1].kill();
    operator.advance_to(24);
    until("the punctual group's key", || has_key(day, 0));
    operator.groups[1].start();
    until("an offer of both groups", || lists(&operator, day).is_superset(&both));
    assert_eq!(lists(&operator, day), both);

    // A group that stays away holds the next day up for no more than two hours of the afternoon before. It is then
    // left out for all of that day.
    let day = Day(day.0 + 1);
    operator.groups[1].kill();
    operator.advance_to(48);
    until("the punctual group's next key", || has_key(day, 0));
    operator.advance_to(62);
    until("an offer without the late group", || !lists(&operator, day).is_empty());
    operator.groups[1].start();
    until("the late group's key", || has_key(day, 1));
    operator.advance_to(72);
    until("the offer for the day after", || !lists(&operator, Day(day.0 + 1)).is_empty());
    assert_eq!(lists(&operator, day), [vec![(0, 50)]].into());
    assert_eq!(lists(&operator, Day(day.0 + 1)), both);
}

/// Copies of an upload that was saved would otherwise drown the late ones, and silence TallyUploadsLate.
#[test]
fn a_stranger_cannot_raise_the_count_of_timely_uploads_at_will() {
    let operator = setup().start();
    let saved = Request { body: operator.uploads([1]).pop(), ..Request::get("/v1/upload".into(), 0) };
    (0..20).for_each(|_| drop(find("a receipt", || operator.front(&saved))));
    assert!(metric(&operator, Role::Front, r#"tally_uploads_total{outcome="receipt"}"#) >= 20);
    let counted = find("a replica's count", || {
        Some(metric(&operator, Role::Aggregator, "tally_counted_uploads_total")).filter(|it| *it > 0)
    });
    assert_eq!(counted, 1, "one upload counts as many");
}

/// Retries wait for the group that is down, at the front and at the relay. The other group has nothing to do.
#[test]
fn a_group_that_is_down_holds_up_only_its_own_phones() {
    let operator = Setup { shape: Shape { groups: 2, relays: 1, ..Shape::default() }, ..setup() }.start();
    let retry = operator.uploads_to(1, [vec![1]]).remove(0);
    outlast_the_hold(&operator);
    operator.groups[1].kill();
    assert_eq!(views_refused_amid(&operator, "/v1/upload", retry), [0, 0], "of 20 views each");
}

/// A relay cannot see which group an encapsulated upload is for.
#[test]
fn a_group_that_is_down_holds_up_only_its_own_phones_if_they_encapsulate() {
    let operator = Setup { shape: Shape { groups: 2, relays: 1, ..Shape::default() }, ..setup() }.start();
    let key = ohttp_codec::KeyConfig::of(operator.offer().gateway.unwrap());
    let [healthy, retry] = [0, 1].map(|group| {
        let body = operator.uploads_to(group, [vec![1]]).pop();
        key.encapsulate(&ohttp_codec::Request { path: "/v1/upload".into(), body }).unwrap().0
    });
    outlast_the_hold(&operator);
    // The relay learns from this how quick an answer can be.
    let healthy = Request { path: ohttp_codec::PATH.into(), body: Some(healthy.into()), ..view() };
    find("an answer", || at_relay(&operator, &healthy));
    operator.groups[1].kill();
    let refused = views_refused_amid(&operator, ohttp_codec::PATH, retry.into());
    assert_eq!(refused, [0, 0], "the healthy group's phones were refused");
}
