//! openraft's own tests of a log and a state machine, run on ours, and tests of what a store reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use openraft::storage::RaftStateMachine;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftSnapshotBuilder, StorageError};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::{RaftLog, RaftMachine, Site, Store};
use crate::cold_start::{Decision, Loss, Report, decide};
use crate::disk::folder::Folder;
use crate::ids::{Generation, MachineId, NodeId};
use crate::net::wire::MAX_FRAME_BYTES;
use crate::raft::{Action, Entry, LeaderId, LogId, Term, Types, Vote, position};
use crate::{Part, StateMachine};

impl From<u64> for NodeId {
    fn from(incarnation: u64) -> Self {
        Self { machine: 0, incarnation }
    }
}

impl From<u64> for Term {
    fn from(number: u64) -> Self {
        Self { number, ..Self::default() }
    }
}

struct Stateless;

impl StateMachine for Stateless {
    type Context = ();
    type Command = ();
    type Reply = ();

    fn new((): &()) -> Self {
        Self
    }

    fn apply(&mut self, (): ()) -> std::io::Result<()> {
        Ok(())
    }

    fn is_vital(encoded: &[u8]) -> bool {
        !encoded.is_empty()
    }

    fn cold_started(&mut self, _: crate::Generation, _: Option<crate::Loss>) {}

    fn checkpoint(&self) -> Vec<Part> {
        Vec::new()
    }

    fn restore((): &(), _: Vec<(String, Bytes)>) -> std::io::Result<Self> {
        Ok(Self)
    }
}

struct Fresh;

impl StoreBuilder<Types, RaftLog, RaftMachine<Stateless>, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, RaftLog, RaftMachine<Stateless>), StorageError<Types>> {
        let root = TempDir::new().unwrap();
        let folder = Arc::new(Folder::claim(root.path(), "suite", &[0; 32]).unwrap());
        let site = Site {
            folder,
            context: (),
            checkpoint_every_bytes: 1 << 20,
            first_segment_share: 1.0,
            alarm: Default::default(),
        };
        let (store, me) = (Store::open(Arc::new(site)).await.unwrap(), NodeId::default());
        store.hand_to(Some(me)).await.unwrap();
        let log = RaftLog::new(store.log.clone(), me, Vote::new(Term::default(), me), |_| {});
        Ok((root, log, RaftMachine { store, me }))
    }
}

#[tokio::test]
async fn openraft_accepts_the_store() {
    Suite::test_all(Fresh).await.unwrap();
}

#[tokio::test]
async fn a_report_names_exactly_the_entries_of_its_log_whether_or_not_they_are_applied() {
    let (_root, _, RaftMachine { store, me }) = Fresh.build().await.unwrap();
    let id = |term: u64, index| LogId::new(LeaderId { term: term.into(), node_id: me }, index);
    let log: Vec<_> = [1, 1, 2, 2, 4, 6].into_iter().zip(0..).map(|(term, index)| id(term, index)).collect();
    let blank = |log_id: &LogId| Entry { log_id: *log_id, payload: EntryPayload::Blank };
    store.log.append(me, log.iter().map(blank).collect()).await.unwrap();
    for entry in log.iter().map(blank) {
        store.apply(Some(me), entry).unwrap();
        let history = store.report().history();
        let others = [id(1, 2), id(1, 9), id(2, 4), id(3, 4), id(4, 5), id(5, 5), id(6, 6), id(7, 6)];
        assert!(log.iter().all(|id| history.holds(position(*id))));
        assert!(!others.iter().any(|id| history.holds(position(*id))));
    }
}

#[tokio::test]
async fn a_report_names_its_last_vital_entry_whether_it_is_unapplied_applied_or_only_in_a_checkpoint() {
    let (_root, _, mut machine) = Fresh.build().await.unwrap();
    let (store, me) = (machine.store.clone(), machine.me);
    let id = |index| LogId::new(LeaderId { term: 1.into(), node_id: me }, index);
    let command = |bytes| Action::Command(Bytes::from_static(bytes));
    let actions = [
        (Action::ColdStart { loss: Some(crate::Loss::Anything) }, 0),
        (command(b""), 0),
        (command(b"vital"), 2),
        (Action::ColdStart { loss: None }, 2),
        (command(b""), 2),
    ];
    for ((action, last_vital), index) in actions.into_iter().zip(0..) {
        let entry = Entry { log_id: id(index), payload: EntryPayload::Normal(action) };
        store.log.append(me, vec![entry.clone()]).await.unwrap();
        assert_eq!(store.report().last_vital, Some(position(id(last_vital))));
        store.apply(Some(me), entry).unwrap();
        assert_eq!(store.report().last_vital, Some(position(id(last_vital))));
    }

    let checkpoint = machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
    let (_other_root, _, other) = Fresh.build().await.unwrap();
    other.store.install(Some(me), checkpoint.snapshot).unwrap();
    assert_eq!(other.store.report().last_vital, Some(position(id(2))));
}

#[tokio::test]
async fn a_report_names_what_came_before_an_alarm_and_takes_no_other_loss_for_one() {
    let (_root, _, RaftMachine { store, me }) = Fresh.build().await.unwrap();
    let id = |index| LogId::new(LeaderId { term: 1.into(), node_id: me }, index);
    let start = |loss| Action::ColdStart { loss };
    let actions = [
        (start(Some(Loss::Anything)), None),
        (start(Some(Loss::Anything)), Some(0)),
        (Action::Command(Bytes::from_static(b"vital")), None),
        (start(Some(Loss::Anything)), Some(2)),
        (start(None), Some(2)),
        (start(Some(Loss::Anything)), Some(2)),
        (start(Some(Loss::Of([Generation::default()].into()))), None),
    ];
    for ((action, before_alarm), index) in actions.into_iter().zip(0..) {
        let entry = Entry { log_id: id(index), payload: EntryPayload::Normal(action) };
        store.log.append(me, vec![entry.clone()]).await.unwrap();
        assert_eq!(store.report().before_alarm, before_alarm.map(id).map(position));
        store.apply(Some(me), entry).unwrap();
        assert_eq!(store.report().before_alarm, before_alarm.map(id).map(position));
    }
}

/// Generation 1 has 5,000 leaders that each take a command, and then 100 that commit nothing. Generation 2 inherits them all.
#[tokio::test]
async fn a_report_does_not_grow_with_elections_and_still_tells_which_commits_its_log_holds() {
    let (_root, _, RaftMachine { store, me }) = Fresh.build().await.unwrap();
    let id = |generation, number, index| {
        let term = Term { generation: Generation { number: generation, tag: 0 }, number };
        LogId::new(LeaderId { term, node_id: me }, index)
    };
    let mut log = Vec::new();
    for (generation, terms, has_commands) in [(1, 0..5000, true), (1, 5000..5100, false), (2, 0..5000, true)]
    {
        for term in terms {
            let command = has_commands.then_some(EntryPayload::Normal(Action::Command(Bytes::new())));
            for payload in [EntryPayload::Blank].into_iter().chain(command) {
                log.push(Entry { log_id: id(generation, term, log.len() as u64), payload });
            }
        }
    }
    store.log.append(me, log.clone()).await.unwrap();
    log.iter().for_each(|entry| _ = store.apply(Some(me), entry.clone()).unwrap());

    let history = store.report().history();
    assert!(history.0.len() < 150, "it names {} leaders", history.0.len());
    assert!(log.iter().all(|entry| history.holds(position(entry.log_id))));
    // The last to take a command, or any later leader, may have written more, which a leader that this log lacks then committed.
    assert!(!(4999..5101).any(|term| history.holds(position(id(1, term, 20_000)))));
    assert!(![id(0, 1, 1), id(3, 0, 1)].iter().any(|id| history.holds(position(*id))));
    assert_eq!(store.progress.borrow().ordinal(), 2);
}

/// A log, and how many of its entries are applied.
#[derive(Clone, Default)]
struct Disk {
    log: Vec<Entry>,
    applied: usize,
}

impl Disk {
    fn has(&self, id: LogId) -> bool {
        self.log.get(id.index as usize).is_some_and(|entry| entry.log_id == id)
    }

    /// With one more entry, and all applied.
    fn with(mut self, generation: u64, term: u64, action: Action) -> Self {
        let term = Term { generation: Generation { number: generation, tag: 0 }, number: term };
        let log_id = LogId::new(LeaderId { term, node_id: NodeId::default() }, self.log.len() as u64);
        self.log.push(Entry { log_id, payload: EntryPayload::Normal(action) });
        Self { applied: self.log.len(), ..self }
    }

    async fn report(&self) -> Report {
        let (_root, _, RaftMachine { store, me }) = Fresh.build().await.unwrap();
        store.log.append(me, self.log.clone()).await.unwrap();
        self.log[..self.applied].iter().for_each(|entry| _ = store.apply(Some(me), entry.clone()).unwrap());
        let mut report = store.report();
        report.standing.whole = self.applied > 0;
        report
    }
}

/// Disks from generations that each start from any earlier disk, under any clock, and have up to 60 leaders. Also returns the
/// vital entries that their own generation committed, since only those can have been acknowledged. An alarm acknowledges nothing.
fn rival_disks(rng: &mut StdRng) -> (Vec<Disk>, BTreeSet<LogId>) {
    let (mut disks, mut acknowledged) = (vec![Disk::default()], BTreeSet::new());
    for tag in 0..5 {
        let Disk { mut log, applied } = disks[rng.random_range(tag.min(1) as usize..disks.len())].clone();
        let above = log.last().map_or(0, |entry| entry.log_id.leader_id.term.generation.number);
        let generation = Generation { number: above + rng.random_range(1..4), tag };
        let write = |log: &mut Vec<Entry>, number, payload| {
            let leader = LeaderId { term: Term { generation, number }, node_id: NodeId::default() };
            log.push(Entry { log_id: LogId::new(leader, log.len() as u64), payload });
        };
        let is_alarm = !log.is_empty() && tag % 2 == 1;
        let loss = if is_alarm || log.is_empty() { Loss::Anything } else { Loss::Of([generation].into()) };
        let (inherited, loss) = (log.len(), (log.is_empty() || rng.random_bool(0.1)).then_some(loss));
        write(&mut log, 0, EntryPayload::Normal(Action::ColdStart { loss }));
        let (mut logs, mut committed) = (vec![log], applied);
        let (terms, busy) = ([2, 6, 60][rng.random_range(0..3)], [0.0, 0.05, 0.5][rng.random_range(0..3)]);
        for term in 1..=terms {
            // A leader has all that is committed, and any part of what an earlier one wrote after that.
            let mut log = logs[rng.random_range(0..logs.len())].clone();
            log.truncate(rng.random_range(committed.max(inherited + 1)..=log.len()));
            write(&mut log, term, EntryPayload::Blank);
            if rng.random_bool(0.6) {
                let first = log.len();
                for _ in 0..rng.random_range(0..4) {
                    let bytes = Bytes::from_static(if rng.random_bool(busy) { b"vital" } else { b"" });
                    write(&mut log, term, EntryPayload::Normal(Action::Command(bytes)));
                }
                committed = rng.random_range(first..=log.len());
                let vital = log[inherited + usize::from(is_alarm)..committed]
                    .iter()
                    .filter(|it| Store::<Stateless>::is_vital(it));
                acknowledged.extend(vital.map(|entry| entry.log_id));
                logs.clear();
            }
            if term == terms || rng.random_range(0..terms) < 2 {
                let applied = committed.saturating_sub([0, 0, 1, 5][rng.random_range(0..4)]);
                disks.push(Disk { log: log.clone(), applied });
            }
            logs.push(log);
        }
    }
    (disks, acknowledged)
}

/// `SEEDS=1000` tries more.
#[tokio::test]
async fn no_mix_of_rival_disks_hides_the_loss_of_a_vital_entry_that_one_of_them_holds() {
    let (mut spared, mut reported, mut overruled) = (0, 0, 0);
    for seed in 0..std::env::var("SEEDS").map_or(12, |it| it.parse().unwrap()) {
        let mut rng = StdRng::seed_from_u64(seed);
        let ((disks, acknowledged), mut reports) = (rival_disks(&mut rng), Vec::new());
        for disk in &disks {
            reports.push(disk.report().await);
        }
        for size in [3, 5].repeat(200) {
            let usual = rng.random_range(0..disks.len());
            let pick = |_| if rng.random_bool(0.4) { usual } else { rng.random_range(0..disks.len()) };
            let picked: Vec<_> = (0..size).map(pick).collect();
            let plan_with = |report: &dyn Fn(usize) -> Report| {
                let reports: BTreeMap<_, _> = (0..).zip(picked.iter().map(|disk| report(*disk))).collect();
                let Decision::Start(plan) = decide(size, &reports) else { panic!("no cold start") };
                plan
            };
            let plan = plan_with(&|disk| reports[disk].clone());
            let kept = &disks[picked[plan.winner as usize]];
            let lacking = |entries: &[Entry]| -> Vec<LogId> {
                entries.iter().map(|entry| entry.log_id).filter(|id| !kept.has(*id)).collect()
            };
            let story = format!("seed {seed}, disks {picked:?}, {:?}", plan.loss);

            for disk in picked.iter().map(|disk| &disks[*disk]) {
                for id in lacking(&disk.log[..disk.applied]).iter().filter(|id| acknowledged.contains(id)) {
                    let generation = id.leader_id.term.generation;
                    let names_it =
                        |loss: &Loss| !matches!(loss, Loss::Of(lost) if !lost.contains(&generation));
                    assert!(plan.loss.as_ref().is_some_and(names_it), "{story}: {id} is lost");
                    reported += 1;
                }
            }
            // Disks that name no vital entry are judged by their commits alone, and the most advanced wins.
            let strict =
                plan_with(&|disk| Report { last_vital: None, before_alarm: None, ..reports[disk].clone() });
            if plan == strict {
                continue;
            }
            let is_vital = |entry: &&Entry| Store::<Stateless>::is_vital(entry);
            let is_acknowledged = |entry: &&Entry| acknowledged.contains(&entry.log_id);
            let has_all = |disk: &Disk| disk.log.iter().filter(is_acknowledged).all(|it| kept.has(it.log_id));
            let vouches = |disk: &&Disk| {
                disk.applied > 0
                    && !lacking(&disk.log[..disk.applied]).iter().any(|id| acknowledged.contains(id))
            };
            assert!(picked.iter().map(|disk| &disks[*disk]).filter(vouches).count() > size / 2, "{story}");
            if plan.winner == strict.winner {
                // No disk is left out that holds a lost entry, even one that it has not applied.
                let names = |disk: usize| Report {
                    last_vital: reports[disk].last_vital.filter(|_| has_all(&disks[disk])),
                    before_alarm: reports[disk].before_alarm.filter(|_| has_all(&disks[disk])),
                    ..reports[disk].clone()
                };
                assert_eq!(plan, plan_with(&names), "{story}");
                spared += 1;
            } else {
                let passed_over = &disks[picked[strict.winner as usize]];
                assert!(has_all(passed_over), "{story}");
                let adds = |one: &Disk, other: &Disk| {
                    one.log.iter().filter(is_vital).any(|it| !other.has(it.log_id))
                };
                // What the other adds can only be an alarm.
                assert!(adds(kept, passed_over) || adds(passed_over, kept), "{story}");
                overruled += 1;
            }
        }
    }
    assert!(spared > 0 && reported > 0 && overruled > 0, "the runs did too little");
}

/// Replicas that crash as soon as they serve, and are restarted each second, get this far in a week or two.
#[tokio::test]
async fn r12c_a_report_fits_in_a_message_after_any_number_of_cold_starts() {
    let (_root, _, RaftMachine { store, .. }) = Fresh.build().await.unwrap();
    let (me, mut indices) = (NodeId { machine: 0, incarnation: u64::MAX }, 0..);
    store.hand_to(Some(me)).await.unwrap();
    for second in 0..600_000 {
        let generation = Generation { number: 1_800_000_000_000 + second * 1000, tag: u64::MAX };
        for (number, action) in [(0, Action::ColdStart { loss: None }), (1, Action::Command(Bytes::new()))] {
            let leader = LeaderId { term: Term { generation, number }, node_id: me };
            let log_id = LogId::new(leader, indices.next().unwrap());
            store.apply(Some(me), Entry { log_id, payload: EntryPayload::Normal(action) }).unwrap();
        }
    }
    let bytes = postcard::to_stdvec(&store.report()).unwrap().len();
    assert!(bytes <= MAX_FRAME_BYTES / 64, "no peer would accept its report in time, of {bytes} bytes");
    assert_eq!(store.progress.borrow().ordinal(), 600_000);
}

#[tokio::test]
async fn r12c_a_disk_of_a_forgotten_generation_shows_no_loss_and_keeps_no_log() {
    let start = || Action::ColdStart { loss: None };
    let go_on = |disk: Disk, to: u64| {
        let from = disk.log.last().map_or(1, |it| it.log_id.leader_id.term.generation.number + 1);
        (from..=to)
            .fold(disk, |disk, generation| disk.with(generation, 0, start()).with(generation, 1, upload()))
    };
    let ancient = go_on(Disk::default(), 5);
    let recent = go_on(ancient.clone(), 4900);
    let current = go_on(recent.clone(), 5000);
    let (slow, branch) =
        (Disk { applied: ancient.applied, ..current.clone() }, recent.with(4900, 1, upload()));
    let [ancient, current, slow, branch] =
        [ancient.report().await, current.report().await, slow.report().await, branch.report().await];
    let outcome =
        |other: &Report| match decide(3, &(0..).zip([&current, other, other].map(Report::clone)).collect()) {
            Decision::Start(plan) => (plan.winner, plan.loss),
            other => panic!("{other:?}"),
        };
    assert_eq!(outcome(&ancient), (0, None));
    assert_eq!(outcome(&slow).1, None);
    assert!(outcome(&branch).1.is_some(), "a recent rollback went unseen");

    let is_replaced =
        |disk: &Report| current.history().has_outlived(disk.committed.unwrap(), &disk.history());
    assert_eq!([&ancient, &slow, &current].map(is_replaced), [true, false, false]);
}

/// The copy was started from one backup and two empty disks, so its cold start reported a loss. It did nothing else.
#[tokio::test]
async fn an_idle_copy_of_one_disk_does_not_win_beside_a_disk_that_is_behind() {
    assert_eq!(start_beside_an_idle_copy(|backup| backup).await, (0, None), "the copy won");
}

/// The backup is of a leader that was cut off, and no other disk ever had its last upload.
#[tokio::test]
async fn r8l_an_idle_copy_does_not_win_by_an_upload_that_was_never_committed() {
    let outcome = start_beside_an_idle_copy(|backup| backup.with(1, 1, upload())).await;
    assert_eq!(outcome, (0, None), "the copy won");
}

#[tokio::test]
async fn r8l_nor_does_it_win_once_the_group_has_had_another_cold_start() {
    assert_eq!(start_two_generations_on(|disk| disk.with(1, 2, upload())).await, (0, None), "the copy won");
}

/// No later leader replaced that upload, since the group's next cold start did without the machine that had it.
#[tokio::test]
#[should_panic(expected = "the copy won")]
async fn known_issue_r8l_an_idle_copy_does_not_win_by_an_upload_that_a_cold_start_left_behind() {
    assert_eq!(start_two_generations_on(|disk| disk).await, (0, None), "the copy won");
}

/// Machine 0 has done this much `since` a backup that has one more upload, and has then had a cold start. Machine 1 has the copy's disk.
async fn start_two_generations_on(since: fn(Disk) -> Disk) -> (MachineId, Option<Loss>) {
    let start = || Action::ColdStart { loss: Some(Loss::Anything) };
    let behind = Disk::default().with(1, 1, start()).with(1, 1, upload());
    let good = since(behind.clone()).with(2, 1, Action::ColdStart { loss: None }).with(2, 1, upload());
    let copy = behind.clone().with(1, 1, upload()).with(3, 1, start());
    let reports = [(0, good.report().await), (1, copy.report().await), (2, behind.report().await)];
    let Decision::Start(plan) = decide(3, &reports.into()) else { panic!("no cold start") };
    (plan.winner, plan.loss)
}

#[tokio::test]
async fn r8l_an_idle_copy_whose_disk_hangs_is_waited_for_and_does_not_win() {
    assert_eq!(decide_beside_an_idle_copy(|backup| backup, true).await, Decision::Wait([1].into()));
}

/// The winner and the loss, if no disk hangs.
async fn start_beside_an_idle_copy(backup: fn(Disk) -> Disk) -> (MachineId, Option<Loss>) {
    let Decision::Start(plan) = decide_beside_an_idle_copy(backup, false).await else {
        panic!("no cold start")
    };
    (plan.winner, plan.loss)
}

/// Machine 0 has every upload, 2 is behind, and 1 has the disk of a copy of `backup` alone.
async fn decide_beside_an_idle_copy(backup: fn(Disk) -> Disk, hangs: bool) -> Decision {
    let start = || Action::ColdStart { loss: Some(Loss::Anything) };
    let behind = Disk::default().with(1, 1, start()).with(1, 1, upload());
    let backup = backup(behind.clone());
    // Only a later leader can have put another entry in the place of one that the backup has.
    let term = if backup.log.len() > behind.log.len() { 2 } else { 1 };
    let (good, copy) = (behind.clone().with(1, term, upload()), backup.with(2, 1, start()));
    let copy = Report { withdrawn: hangs, ..copy.report().await };
    let reports = [(0, good.report().await), (1, copy), (2, behind.report().await)];
    decide(3, &reports.into())
}

fn upload() -> Action {
    Action::Command(Bytes::from_static(b"vital"))
}
