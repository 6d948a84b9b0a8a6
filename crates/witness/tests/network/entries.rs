//! The copy of the log's entries, against an operator who signs what he likes.

use tlog::{Hash, Tree};
use transport::Bytes;
use witness::{AddEntries, PAGE_ENTRIES, client::Error};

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
    let size = tree.size();
    // He calls them all settled, so that they replace whatever can be replaced.
    AddEntries::new(log_key().propose(size, tree.root(size).unwrap(), size), &tree, entries).unwrap()
}

#[tokio::test]
async fn f10_a_fork_replaces_no_entry_that_the_witness_has_cosigned() {
    let mut rig = Rig::at(&Branch::main(), 5).await;
    for _ in ["steady", "restarted"] {
        let witness = rig.client(0);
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
    let answer = rig.client(0).add_entries(&request(&entries(99, PAGE_ENTRIES as u64 + 1))).await;
    assert!(matches!(answer, Err(Error::Refused(_))), "{answer:?}");
}
