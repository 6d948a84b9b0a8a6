//! The copy of the log's entries, against an operator who signs what he likes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use merkle_tree::Tree;
use tlog::Hash;
use transport::Bytes;
use witness_client::{AddEntries, Ballot, Error, PAGE_ENTRIES};

use crate::{
    common::Branch,
    rig::{Rig, log_key},
};

/// The first `size` entries of [`Branch::fork_after`] `common`.
fn entries(common: u64, size: u64) -> Vec<Bytes> {
    let entry = |index| if index < common { format!("{index}") } else { format!("{index} of {common}") };
    (0..size).map(|index| entry(index).into()).collect()
}

fn request(entries: &[Bytes]) -> AddEntries {
    let tree: Tree = entries.iter().map(|entry| Hash::leaf(entry)).collect();
    let (size, root) = (tree.size(), tree.root(tree.size()).unwrap());
    // Each ballot is higher than the last, so that its entries replace whatever can be replaced.
    static NUMBER: AtomicU64 = AtomicU64::new(0);
    let ballot = Ballot { number: NUMBER.fetch_add(1, Relaxed), size, root };
    AddEntries::new(log_key().propose(size, root, ballot), &tree, entries).unwrap()
}

#[tokio::test]
async fn f10_a_fork_replaces_no_entry_that_the_witness_has_cosigned() {
    let mut rig = Rig::at(&Branch::main(), 5).await;
    for _ in ["steady", "restarted"] {
        let witness = rig.keeper(0);
        witness.add_entries(&request(&entries(7, 7))).await.unwrap();
        assert_eq!(witness.add_entries(&request(&entries(4, 8))).await.unwrap(), None);
        assert_eq!(witness.entries(0).await.unwrap(), entries(7, 7));
        // What nobody has cosigned may be lost in a rollback, and give way to something else.
        witness.add_entries(&request(&entries(5, 6))).await.unwrap();
        assert_eq!(witness.entries(0).await.unwrap(), entries(5, 6));
        rig.start(0).await;
    }
}

#[tokio::test]
async fn more_than_a_page_is_refused() {
    let rig = Rig::at(&Branch::main(), 5).await;
    let answer = rig.keeper(0).add_entries(&request(&entries(99, PAGE_ENTRIES as u64 + 1))).await;
    assert!(matches!(answer, Err(Error::Refused(_))), "{answer:?}");
}
