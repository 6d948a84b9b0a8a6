//! Keepers whose files cannot be read.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    time::Duration,
};

use register::{Name, Owner, Request};

use crate::cluster::{Cluster, soon};

/// Commits an entry, and starts all keepers again. By seat, so many of their reads then fail.
async fn an_entry_outlives(failures: [usize; 4]) {
    let mut cluster = Cluster::running().await;
    let keepers = cluster.keepers(Owner::Ledger);
    let mut taking = keepers.take_over(keepers.caller(Name::Log));
    soon(taking.won()).await.unwrap();
    let mut leader = taking.into_leader();
    leader.machine.append("entry".into()).unwrap();
    let end = soon(leader.commit()).await.unwrap();

    (0..4).for_each(|seat| cluster.kill(seat));
    for (seat, failures) in failures.into_iter().enumerate() {
        let reads = AtomicUsize::new(0);
        cluster.start_with_reads_failing(seat, move || reads.fetch_add(1, SeqCst) < failures);
    }
    cluster.until_ready(&[0, 1, 2, 3]).await;
    let found = soon(keepers.drive(keepers.caller(Name::Log).read()).found()).await.unwrap();
    assert_eq!(found.vote.map(|vote| vote.end), Some(end));
}

#[tokio::test]
async fn keepers_that_all_cannot_read_their_files_for_a_moment_forget_nothing() {
    an_entry_outlives([2; 4]).await;
}

#[tokio::test]
async fn a_keeper_whose_file_stays_unreadable_copies_the_others() {
    an_entry_outlives([usize::MAX, 0, 0, 0]).await;
}

#[tokio::test]
async fn running_keepers_keep_their_old_entries_while_none_can_read_them() {
    static IS_FAILING: AtomicBool = AtomicBool::new(false);
    static FAILURES: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];
    let mut cluster = Cluster::running().await;
    let keepers = cluster.keepers(Owner::Ledger);
    let mut taking = keepers.take_over(keepers.caller(Name::Log));
    soon(taking.won()).await.unwrap();
    let mut leader = taking.into_leader();
    (0..600).for_each(|_| _ = leader.machine.append("entry".into()).unwrap());
    soon(leader.commit()).await.unwrap();
    // After the first start each is sure to have them all, and the second leaves them on its disk.
    for seat in 0..4 {
        cluster.kill(seat);
        cluster.start(seat);
        cluster.until_ready(&[seat]).await;
    }
    for (seat, failures) in FAILURES.iter().enumerate() {
        cluster.kill(seat);
        cluster.start_with_reads_failing(seat, || {
            IS_FAILING.load(SeqCst) && failures.fetch_add(1, SeqCst) < usize::MAX
        });
        cluster.until_ready(&[seat]).await;
    }
    let processes = async || {
        let stamps = keepers.ask_all(&Request::Hello, Duration::from_secs(60)).await;
        Vec::from_iter(stamps.into_iter().map(|stamp| stamp.map(|it| it.process)))
    };
    let before = processes().await;

    // So much that each must write its file anew, from the old one.
    IS_FAILING.store(true, SeqCst);
    (0..6000).for_each(|_| _ = leader.machine.append(vec![7; 4000].into()).unwrap());
    soon(async {
        while FAILURES.iter().filter(|it| it.load(SeqCst) >= 6).count() < 3 {
            leader.machine.append("more".into()).unwrap();
            _ = tokio::time::timeout(Duration::from_millis(100), leader.until(|_| None::<()>)).await;
        }
    })
    .await;
    IS_FAILING.store(false, SeqCst);
    soon(leader.commit()).await.unwrap();
    cluster.until_ready(&[0, 1, 2, 3]).await;
    assert_eq!(processes().await, before, "a keeper has begun again without its old entries");
}
