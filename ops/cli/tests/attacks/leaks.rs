//! P7: the same schedule is run twice with other counts on the phones, and the operator sees no difference.

use std::collections::{BTreeMap, BTreeSet};

use aggregator::api::PartialId;
use deployment::Shape;
use enclave_host::peers::Wanted;
use protocol::{Entry, Release, Upload, decode, encode, service::Outcome};
use segment::Digest;
use serde_json::Value;
use transport::Bytes;

use crate::{
    builds::{ask, own_program},
    toolkit::{files::Label, jobs::*, *},
};

const PHONES_PER_GROUP: u64 = 120;
const PHONES: u64 = 2 * PHONES_PER_GROUP;
/// A batch names two processes, whose ids are random and take 8 to 10 bytes each, and its index, which depends on timing.
const BATCH_SLACK_BYTES: usize = 8;
/// Whether these are logged, or are among a status's problems, depends on timing. Each tells of a call that failed or was late.
const SETBACKS: [&str; 6] = [
    "its copy of the configuration may be old: ",
    "it counts nothing until it can follow the ledger: ",
    "it cannot follow the ledger",
    " answers again",
    " fails: ",
    " yet: ",
];
/// The metrics whose values depend on timing. Any other, a new one too, must be the same whatever phones counted.
const TIMED_METRICS: &[&str] = &[
    "tally_failing_tasks",
    "tally_awaits_witnesses",
    "tally_keys_made_today",
    "tally_serving",
    "tally_log_entries",
    "tally_node_commit_seconds_bucket",
    "tally_node_commit_seconds_count",
    "tally_node_commit_seconds_sum",
    "tally_ready",
    "tally_repairs_total",
    "tally_saved_batches_total",
    "tally_saved_uploads_total",
    "tally_store_free_bytes",
    "tally_uncounted_slots",
    "tally_witnessed_time_seconds",
];

/// What the operator has seen by the time that a release is drawn, and not yet charged.
#[derive(Debug, PartialEq)]
struct Seen {
    upload_sizes: BTreeSet<usize>,
    /// Of each section: its slot, how many digests it has, and its size.
    sections: BTreeSet<(protocol::Slot, usize, usize)>,
    /// But for nonces and segments' records, whose number depends on timing.
    ledger_entry_sizes: Vec<usize>,
    partial_size: usize,
    draft_entry_size: usize,
    /// Each file once, however many stores have it. The drafts hold the unreleased numbers.
    file_sizes: Vec<(Label, usize)>,
    statuses: Vec<Value>,
    /// For each group: with its uploads saved, with the release drawn, and after a restart.
    metrics: Vec<BTreeSet<String>>,
    log_lines: BTreeSet<String>,
}

struct Run {
    seen: Seen,
    /// For each group.
    batch_sizes: Vec<usize>,
    release: Release,
}

#[test]
fn p7_nothing_before_the_release_differs_between_silent_phones_and_busy_ones() {
    let busy = |phone: u64| (0..12).map(|warning| (phone * 4 + warning % 4) << (phone % 50)).collect();
    let (silent, busy) = (run(1, false, |_| vec![]), run(1, true, busy));
    assert_look_alike(&silent, &busy);
    assert!(silent.release.rows.is_empty() && busy.release.rows.len() > 900);
    let holds_it =
        |&(label, size): &(Label, usize)| label == Label::Draft && size > encode(&busy.release).len();
    assert!(busy.seen.file_sizes.iter().any(holds_it), "the draft was seen");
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
    // A large job's partial is a label, a length and a list of chunks, which are among the files.
    assert!(one.seen.partial_size > 32 + 8 + 1, "the partial was seen");
    assert!(!one.seen.log_lines.is_empty());
    let (ours, theirs) = (&one.batch_sizes, &other.batch_sizes);
    assert!(ours.iter().zip(theirs).all(|(a, b)| a.abs_diff(*b) <= BATCH_SLACK_BYTES), "{ours:?} {theirs:?}");
}

/// Two groups take one batch each, for a sparse job with threshold `k` and a dense one. The phone with each number
/// was warned about `sites`, but the first of each batch may send a record that is out of every bound.
fn run(k: u64, is_one_garbled: bool, sites: impl Fn(u64) -> Vec<u64>) -> Run {
    let job = edited(|job| job.k = k);
    let shape = Shape { groups: 2, ..Shape::default() };
    let operator = Setup { shape, jobs: vec![job.clone(), dense()], ..Setup::default() }.start();
    let (groups, mut upload_sizes, mut statuses) = (&operator.groups, BTreeSet::new(), Vec::new());
    let (mut pages, mut batch_sizes, mut sections) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (number, group) in (0..).zip(groups) {
        let first = u64::from(number) * PHONES_PER_GROUP;
        let mut batch = operator.uploads_to(number, (first..first + PHONES_PER_GROUP).map(&sites));
        if is_one_garbled {
            batch[0] = garbled(&operator, &batch[0]);
        }
        upload_sizes.extend(batch.iter().map(|upload| upload.len()));
        // A batch is opened in parts, so the enclave must know its offer before the first.
        let mut damaged = batch[1].to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        assert_eq!(group.deliver_known(&[damaged.into()]), [Outcome::Invalid]);
        group.save(&batch);
        group.holds(batch.len());
        assert_shows_whole_batches(group);
        let stored = files::batches(&group.replicas[0].disk());
        batch_sizes.push(stored[0].bytes().len());
        for copy in &stored {
            // So they say nothing that the ciphertexts did not, even by their order.
            let digests = copy.sections().iter().flat_map(|section| &section.digests).copied();
            assert!(digests.eq(batch.iter().map(|upload| Digest::of(upload))));
        }
        for section in stored.iter().flat_map(|it| it.sections()) {
            assert_eq!(section.header, Upload::parse(&batch[0]).unwrap().header);
            sections.insert((section.header.slot, section.digests.len(), section.sealed.len()));
        }
        statuses.push(status(group));
        pages.push(metrics(group));
        group.gateway.hold(Held::Releases);
    }
    operator.end_first_hour();
    let draft = find("the draft", || groups.iter().find_map(|group| group.gateway.drafts().pop()));
    // While it is held, one node after another takes over and stores a draft of its own. The files are at rest only after the last.
    let nodes = groups.iter().map(|group| group.replicas.len()).sum::<usize>();
    until("every node's draft", || groups.iter().map(|group| group.gateway.draws()).sum::<usize>() >= nodes);
    let log = operator.log();
    groups.iter().for_each(|group| group.follow(&log));
    statuses.extend(groups.iter().map(status));
    groups.iter().for_each(shows_the_count);
    groups.iter().for_each(assert_shows_whole_batches);
    pages.extend(groups.iter().map(metrics));

    let (node, key) = (&groups[0].replicas[0], operator.key().terms.public);
    let reader = own_program(node, &operator.trust, operator.build.measurement);
    let entries = log.entries.iter().filter(|it| !matches!(decode(it), Err(_) | Ok(Entry::Nonce(_))));
    let disks = BTreeMap::from_iter(groups.iter().flat_map(Group::back_up).flatten());
    let file_sizes =
        sorted(disks.iter().filter_map(|(path, bytes)| Some((files::label(path)?, bytes.len()))));
    assert_eq!(file_sizes.iter().filter(|(label, _)| *label == Label::Draft).count(), nodes);
    groups.iter().for_each(Group::launch);
    groups.iter().for_each(Group::start);
    groups.iter().for_each(shows_the_count);
    assert!(groups.iter().flat_map(saved_uploads).all(|count| count == 0), "a restart counted uploads");
    let seen = Seen {
        upload_sizes,
        sections,
        ledger_entry_sizes: sorted(entries.map(|entry| entry.len())),
        partial_size: persist("a partial", || {
            ask(reader.client(), node, Wanted::Partial(PartialId { key, job: id(&job), slots: job.slots }))
                .map_err(|why| format!("{why}{}", node.process.log_tail()))
        })
        .bytes
        .len(),
        draft_entry_size: encode(&Entry::Release(draft)).len(),
        file_sizes,
        statuses,
        metrics: pages.into_iter().chain(groups.iter().map(metrics)).collect(),
        log_lines: groups.iter().flat_map(|group| &group.replicas).flat_map(log_lines).collect(),
    };
    groups.iter().for_each(|group| group.gateway.hold(Held::Nothing));
    Run { seen, batch_sizes, release: operator.release(&job, job.slots).unwrap() }
}

/// How often a batch is sent, and to which node, depends on timing. But each time all its uploads count, a garbled one too.
fn assert_shows_whole_batches(group: &Group) {
    let counts = saved_uploads(group);
    assert!(counts.iter().any(|count| *count > 0), "no node shows the batch");
    assert!(counts.iter().all(|count| count % PHONES_PER_GROUP == 0), "{counts:?}");
}

/// Each node's `tally_saved_uploads_total`.
fn saved_uploads(group: &Group) -> Vec<u64> {
    let count = |page: String| {
        page.lines().find_map(|it| it.strip_prefix("tally_saved_uploads_total ")?.parse().ok())
    };
    group.replicas.iter().map(|node| count(node.metrics()).unwrap()).collect()
}

fn shows_the_count(group: &Group) {
    let line = format!("\ntally_last_hour_uploads {PHONES}\n");
    until("its metrics to show the count", || {
        group.replicas.iter().all(|node| node.metrics().contains(&line))
    });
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

/// The lines that any of the group's replicas shows, since only one has taken uploads.
pub fn metrics(group: &Group) -> BTreeSet<String> {
    let without_timing = |line: &str| {
        let (series, _value) = line.rsplit_once(' ').unwrap();
        if TIMED_METRICS.contains(&series.split('{').next().unwrap()) { series } else { line }.to_owned()
    };
    // That gauge comes with the ledger's first answer about the chip.
    let is_whole = |page: &String| page.contains("tally_chip_endorsed_for_seconds");
    let page = |replica: &Replica| find("all its metrics", || Some(replica.metrics()).filter(is_whole));
    let pages: Vec<_> = group.replicas.iter().map(page).collect();
    pages.iter().flat_map(|page| page.lines()).map(without_timing).collect()
}

/// Without what depends on timing.
fn status(group: &Group) -> Value {
    let mut status = group.replicas[0].wait_for("it to be ready", |status| status["lacks"].is_null());
    let timed = ["log_size", "uploads_lately", "witnessed_time"];
    status.as_object_mut().unwrap().retain(|name, _| !timed.contains(&name.as_str()));
    status["problems"].as_array_mut().unwrap().retain(|it| !is_setback(it.as_str().unwrap()));
    status
}

fn is_setback(line: &str) -> bool {
    SETBACKS.iter().any(|words| line.contains(words))
}

fn sorted<T: Ord>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort();
    items
}

/// Without their times.
fn log_lines(replica: &Replica) -> Vec<String> {
    let output = replica.output();
    let lines = output.lines().filter(|line| !is_setback(line));
    lines
        .map(|line| Vec::from_iter(line.split(' ').skip(1).filter(|it| !it.starts_with("ms="))).join(" "))
        .collect()
}
