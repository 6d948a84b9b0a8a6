//! Having nodes store, or be sent, what is of no use to anyone.

use deployment::{Role, Shape};
use protocol::{Upload, service::Outcome};
use transport::Bytes;

use crate::{
    tokens::{Stuffer, counted, job},
    toolkit::{DAY, Group, Operator, Setup, find, jobs::once_each, until},
};

fn with_tokens() -> Operator {
    Setup { shape: Shape { tokens: true, ..Shape::default() }, jobs: vec![job()], ..Setup::default() }.start()
}

/// How many uploads the fullest store holds, with their copies.
fn stored(group: &Group) -> usize {
    let each = group.replicas.iter().map(|it| it.sections().iter().map(|it| it.digests.len()).sum());
    each.max().unwrap()
}

#[test]
fn copies_of_an_upload_get_its_receipt_and_take_no_room_among_other_phones_uploads() {
    let operator = with_tokens();
    let (stuffer, group) = (Stuffer::new(&operator), operator.group());
    let sealed = [1, 2, 3, 4].map(|site| stuffer.seal(0, 0, site, &stuffer.buy(&format!("{site}"), 0, DAY)));
    let copies = vec![sealed[0].clone(); 100];
    for honest in &sealed[1..] {
        group.save(&[&copies[..], std::slice::from_ref(honest), &copies].concat());
    }
    // A batch whose segment ends under it is stored again in the next.
    let stored = stored(group);
    assert!((4..=8).contains(&stored), "4 uploads were stored {stored} times");
    assert_eq!(counted(&operator), once_each([1, 2, 3, 4]));
}

#[test]
fn one_token_has_only_a_few_different_uploads_stored() {
    let operator = with_tokens();
    let (stuffer, group) = (Stuffer::new(&operator), operator.group());
    let token = stuffer.buy("mallory", 0, DAY);
    let first = [stuffer.seal(0, 0, 1, &token)];
    group.save(&first);
    let others = Vec::from_iter((0..100).map(|_| stuffer.seal(0, 1, 666, &token)));
    let outcomes = find("an answer", || group.replicas[0].outcomes_of(&others).ok());
    let told_to_retry = outcomes.iter().filter(|it| **it == Outcome::Retry).count();
    assert!(told_to_retry >= 84 && stored(group) <= 34, "{told_to_retry}, {}", stored(group));
    group.save(&first);
    assert_eq!(counted(&operator), once_each([1]));
}

#[test]
fn a_strangers_probes_cause_five_commits_a_second_at_most() {
    let operator = Operator::start();
    let (upload, group) = (operator.uploads([1]), operator.group());
    group.save(&upload);
    let probe = [Bytes::from(probe::probe(&Upload::parse(&upload[0]).unwrap().header, upload[0].len()))];
    let batches = || {
        let page = group.replicas[0].metrics();
        page.lines()
            .find_map(|it| it.strip_prefix("tally_saved_batches_total ")?.parse::<u32>().ok())
            .unwrap()
    };
    let (began, before) = (std::time::Instant::now(), batches());
    (0..100).for_each(|_| assert_eq!(group.deliver(&probe), [Outcome::Receipt(probe::ANSWER)]));
    let (added, took) = (batches() - before, began.elapsed());
    // The ledger's own probes may come while a commit is under way.
    assert!(f64::from(added) <= 20.0 + 5.0 * took.as_secs_f64(), "{added} batches in {took:?}");
}

#[test]
fn a_node_whose_batches_have_waited_longer_than_fronts_do_stores_no_more() {
    let operator = Operator::start();
    let (uploads, group) = (operator.uploads([1, 2, 3]), operator.group());
    group.save(&uploads[..1]);
    let keepers = || operator.cluster.with_role(Role::Witness);
    keepers().for_each(|it| it.pause());
    assert!(group.replicas[0].outcomes_of(&uploads[1..2]).is_err());
    let before = stored(group);
    assert!(group.replicas[0].outcomes_of(&uploads[2..]).is_err());
    let digest = segment::Digest::of(&uploads[2]);
    let is_stored = group.replicas.iter().flat_map(|it| it.sections()).any(|it| it.digests.contains(&digest));
    assert!(!is_stored, "it was stored behind {before} others");
    keepers().for_each(|it| it.resume());
    group.save(&uploads);
}

#[test]
fn a_node_that_is_a_second_behind_with_a_crowd_stores_nothing_behind_it() {
    let operator = Operator::start();
    let (uploads, group) = (operator.uploads([1, 2, 3]), operator.group());
    let (node, keepers) = (&group.replicas[0], || operator.cluster.with_role(Role::Witness));
    let is_stored = |upload: &Bytes| {
        let mut sections = group.replicas.iter().flat_map(|it| it.sections());
        sections.any(|it| it.digests.contains(&segment::Digest::of(upload)))
    };
    group.save(&uploads[..1]);
    keepers().for_each(|it| it.pause());
    std::thread::scope(|threads| {
        threads.spawn(|| node.outcomes_of(&vec![uploads[1].clone(); 600]));
        until("the crowd's batch", || is_stored(&uploads[1]));
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(node.outcomes_of(&uploads[2..]).is_err() && !is_stored(&uploads[2]), "it was taken");
        keepers().for_each(|it| it.resume());
    });
    group.save(&uploads);
}

#[test]
fn a_node_that_has_no_keys_does_not_tell_fronts_that_it_can_save_uploads() {
    let operator = Operator::start();
    let (group, unendorsed) = (operator.group(), operator.cluster.deployment().vendor().unwrap().make_chip());
    let [well, _, keyless] = &group.replicas[..] else { panic!("a triple has three nodes") };
    keyless.process.kill();
    keyless.set_chip(unendorsed);
    keyless.process.start().unwrap();
    keyless.wait_for("it to be refused", |it| it["lacks"].as_str().is_some_and(|it| it.contains("keys (")));
    until("it to take batches", || keyless.outcomes_of(&[]).is_ok());
    until("the other to say so", || well.says_it_can_save());
    for _ in 0..20 {
        assert!(!keyless.says_it_can_save());
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}
