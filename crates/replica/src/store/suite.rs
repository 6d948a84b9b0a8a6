//! openraft's own tests of a log and a state machine, run on ours, and a test of what a store reports.

use std::sync::Arc;

use bytes::Bytes;
use openraft::storage::RaftStateMachine;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftSnapshotBuilder, StorageError};
use tempfile::TempDir;

use super::{RaftLog, RaftMachine, Site, Store};
use crate::disk::folder::Folder;
use crate::ids::{Generation, NodeId};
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
