//! P7: the same schedule is run twice with other counts on the phones, and the operator sees no difference.

use std::collections::{BTreeMap, BTreeSet};

use deployment::{Role, Service, Shape};
use protocol::{Entry, Release, Upload, encode};
use serde_json::Value;
use transport::Bytes;

use crate::toolkit::{jobs::*, *};

const PHONES_PER_GROUP: u64 = 120;
const PHONES: u64 = 2 * PHONES_PER_GROUP;
/// The outline, the ledger's entries, each of two jobs' counts, the day's ids with their one chunk, and the slot's digests.
const PARTS: usize = 7;
/// Once the keys are logged, only a batch or a large draft makes a longer record.
const LARGE_RECORD_BYTES: usize = 4096;
/// A record names Raft ids, which are random and take 9 or 10 bytes each, and indexes, which depend on timing.
const RECORD_SLACK_BYTES: usize = 16;
/// Whether these are logged depends on timing. What follows them is an error from the network.
const SETBACKS: [&str; 2] = ["a release is delayed", "slots stay open"];
/// The metrics whose values depend on timing. Any other, a new one too, must be the same whatever phones counted.
const TIMED_METRICS: &[&str] = &[
    // This depends on whether the group made its first keys before or after it first read the time.
    "tally_keys_made_today",
    "tally_ready",
    "tally_replica_applied_index",
    "tally_replica_generation",
    "tally_replica_leader",
    "tally_replica_term",
    "tally_replica_voters",
    "tally_witnessed_time_seconds",
];

/// What the operator has seen by the time that a release is drawn, and not yet charged.
#[derive(Debug, PartialEq)]
struct Seen {
    upload_sizes: BTreeSet<usize>,
    ledger_entry_sizes: Vec<usize>,
    partial_size: usize,
    draft_entry_size: usize,
    /// For each group. One part of the coordinator's holds the unreleased numbers.
    checkpoint_part_sizes: Vec<Vec<usize>>,
    statuses: Vec<Value>,
    /// For each group: with its uploads counted, with the release drawn, and after a restart.
    metrics: Vec<BTreeSet<String>>,
    log_lines: BTreeSet<String>,
}

struct Run {
    seen: Seen,
    /// For each group, the first and the last large record of its log.
    record_sizes: Vec<usize>,
    release: Release,
}

#[test]
fn p7_nothing_before_the_release_differs_between_silent_phones_and_busy_ones() {
    let busy = |phone: u64| (0..12).map(|warning| (phone * 4 + warning % 4) << (phone % 50)).collect();
    let (silent, busy) = (run(1, false, |_| vec![]), run(1, true, busy));
    assert_look_alike(&silent, &busy);
    assert!(silent.release.rows.is_empty() && busy.release.rows.len() > 900);
    assert!(busy.record_sizes.iter().any(|size| *size > encode(&busy.release).len()), "the draft was seen");
}

#[test]
fn a14_no_size_shows_whether_the_target_lifted_a_cohort_over_the_threshold() {
    let with_target_at = |site| run(PHONES, false, move |phone| vec![if phone == 0 { site } else { 7 }]);
    let (inside, outside) = (with_target_at(7), with_target_at(8));
    assert_look_alike(&inside, &outside);
    assert_eq!(
        (uploads(&inside.release), uploads(&outside.release)),
        ([(7, PHONES as i64)].into(), BTreeMap::new())
    );
}

fn assert_look_alike(one: &Run, other: &Run) {
    for (ours, theirs) in one.seen.metrics.iter().zip(&other.seen.metrics) {
        assert_eq!(Vec::from_iter(ours ^ theirs), Vec::<String>::new(), "these metrics differ");
    }
    assert_eq!(one.seen, other.seen);
    assert!(
        one.seen.metrics[0].contains(&format!("tally_open_uploads {PHONES_PER_GROUP}")),
        "metrics were seen"
    );
    assert!(one.seen.partial_size > 8 * PHONES_PER_GROUP as usize, "the partial was seen");
    assert!(!one.seen.log_lines.is_empty());
    let (ours, theirs) = (&one.record_sizes, &other.record_sizes);
    assert!(
        ours.iter().zip(theirs).all(|(a, b)| a.abs_diff(*b) <= RECORD_SLACK_BYTES),
        "{ours:?} {theirs:?}"
    );
}

/// Two groups take one batch each, for a sparse job with threshold `k` and a dense one. The phone with each number
/// was warned about `sites`, but the first of each batch may send a record that is out of every bound.
fn run(k: u64, is_one_garbled: bool, sites: impl Fn(u64) -> Vec<u64>) -> Run {
    let job = edited(|job| job.k = k);
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone(), dense()], tapped: true }.start();
    let (groups, mut upload_sizes, mut statuses) = (&operator.groups, BTreeSet::new(), Vec::new());
    let (mut pages, mut record_sizes) = (Vec::new(), Vec::new());
    for (number, group) in (0..).zip(groups) {
        let first = u64::from(number) * PHONES_PER_GROUP;
        let mut batch = operator.uploads_to(number, (first..first + PHONES_PER_GROUP).map(&sites));
        if is_one_garbled {
            batch[0] = garbled(&operator, &batch[0]);
        }
        upload_sizes.extend(batch.iter().map(|upload| upload.len()));
        group.save(&batch);
        group.holds(batch.len());
        record_sizes.push(last_large_record(group));
        statuses.push(status(group));
        pages.push(metrics(group));
        group.gateway.hold(Held::Releases);
    }
    operator.end_first_hour();
    let draft = find("the draft", || groups.iter().find_map(|group| group.gateway.drafts().pop()));
    let log = operator.log();
    groups.iter().for_each(|group| group.follow(&log));
    statuses.extend(groups.iter().map(status));
    pages.extend(groups.iter().map(metrics));

    record_sizes.extend(groups.iter().map(last_large_record));
    let partials = operator.wiretap.turns().into_iter();
    let partials = partials.filter(|turn| turn.to == (Role::Aggregator, Service::Partials) && turn.is_answer);
    let seen = Seen {
        upload_sizes,
        ledger_entry_sizes: sorted(log.entries.iter().map(|entry| entry.len())),
        partial_size: partials.map(|turn| turn.bytes.len()).max().unwrap(),
        draft_entry_size: encode(&Entry::Release(draft)).len(),
        checkpoint_part_sizes: groups.iter().map(checkpoint).collect(),
        statuses,
        metrics: pages.into_iter().chain(groups.iter().map(metrics)).collect(),
        log_lines: groups.iter().flat_map(|group| &group.replicas).flat_map(log_lines).collect(),
    };
    groups.iter().for_each(|group| group.gateway.hold(Held::Nothing));
    Run { seen, record_sizes, release: operator.release(&job, job.slots).unwrap() }
}

/// An upload like `honest`, whose record has every bit set.
fn garbled(operator: &Operator, honest: &[u8]) -> Bytes {
    let honest = Upload::parse(honest).unwrap();
    let record = vec![0xff; honest.plaintext_bytes()];
    let ml_kem = operator.catalog().key(&honest.header.key).unwrap().0.ml_kem.clone();
    protocol::seal(&operator.trust.digest(), &honest.header, &ml_kem, &record, &rand::random())
        .unwrap()
        .0
        .into()
}

/// The lines that any of the group's replicas shows, since only the leader may have something to show.
fn metrics(group: &Group) -> BTreeSet<String> {
    let without_timing = |line: &str| {
        let (series, _value) = line.rsplit_once(' ').unwrap();
        if TIMED_METRICS.contains(&series) { series } else { line }.to_owned()
    };
    let pages: Vec<_> = group.replicas.iter().map(Replica::metrics).collect();
    pages.iter().flat_map(|page| page.lines()).map(without_timing).collect()
}

/// Without the time and Raft's state, which differ between any two runs.
fn status(group: &Group) -> Value {
    let mut status = group.replicas[0].wait_for("its status", |status| !status["open_ids"].is_null());
    status.as_object_mut().unwrap().retain(|name, _| name != "replica" && name != "witnessed_time");
    status
}

/// The least over the replicas, since one that lags writes several commands as one record.
fn last_large_record(group: &Group) -> usize {
    let applied = |status: &Value| status["replica"]["applied"].as_u64();
    let furthest =
        group.replicas.iter().map(|replica| applied(&replica.wait_for("its status", |_| true))).max();
    let of_replica = |replica: &Replica| {
        replica.wait_for("it to catch up", |status| Some(applied(status)) >= furthest);
        let segments = replica.disk().into_iter().filter(|(path, _)| files::is_segment(path));
        let sizes = segments.flat_map(|(_, bytes)| files::records(&bytes)).map(|(_, size)| size);
        sizes.rev().find(|size| *size > LARGE_RECORD_BYTES).unwrap()
    };
    group.replicas.iter().map(of_replica).min().unwrap()
}

fn checkpoint(group: &Group) -> Vec<usize> {
    group.checkpoint_always();
    group.kill();
    group.start();
    sorted(files::checkpoint_parts(&group.replicas[0].process.data_folder(), PARTS).into_values())
}

/// Without their times, and without the `replica` crate's, which tell of elections. It never looks inside a command.
fn log_lines(replica: &Replica) -> Vec<String> {
    let output = replica.output();
    let lines = output.lines().filter_map(|line| Some(line.split_once(' ')?.1.trim().to_owned()));
    lines
        .filter(|line| {
            !line.contains(" target=replica::") && !SETBACKS.iter().any(|words| line.contains(words))
        })
        .collect()
}

fn sorted(sizes: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut sizes: Vec<_> = sizes.collect();
    sizes.sort();
    sizes
}
