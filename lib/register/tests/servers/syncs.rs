//! One keeper in this process, on a disk that loses what was not synced. Its three peers are ordinary.

use std::{fs, time::Duration};

use futures_util::future::join_all;
use power_cut::{Survivors, Syncs};
use register::{Ballot, Disk, End, Keys, List, Name, Outcome, Page, Request, Server, Status, Vote};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, owner_seed, setup, soon};

/// Runs `work` on keeper 0, cuts the power, and returns the length that the keeper then holds for each of `names`.
fn cut_after(names: &[Name], work: impl AsyncFnOnce(&Server, &power_cut::Disk, &Cluster) + Send) -> Vec<u64> {
    let mut cluster = Cluster::bound();
    (1..4).for_each(|seat| cluster.start(seat));
    let (folder, platter) = (cluster.folder(0), power_cut::Disk::holding(&cluster.folder(0)).unwrap());
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(soon(async {
            let (server, running) = Server::open(setup(0, cluster.seats.clone(), &folder)).unwrap();
            tokio::spawn(running);
            while server.status() != Status::Ready {
                sleep(Duration::from_millis(5)).await;
            }
            server.answer(Request::Hello).await;
            work(&server, &platter, &cluster).await;
        }));
        runtime.shutdown_background();
    };
    platter.run(run).unwrap();
    platter.lose_unsynced(Survivors::Nothing).unwrap();
    let (stored, _) = Disk::parse(&fs::read(folder.join("registers")).unwrap()).unwrap();
    names.iter().map(|name| stored.state(*name).voted().map_or(0, |vote| vote.end.length)).collect()
}

fn segment(id: u8) -> Name {
    Name::Segment { first_slot: 0, id: [id; 16] }
}

fn vote(name: Name, length: u64, entry: Option<Vec<u8>>) -> Request {
    let page = Page { entries: entry.into_iter().map(Into::into).collect(), ..Page::default() };
    let hash = List::from_iter(page.entries.clone()).hash_at(1).unwrap_or_default();
    let vote = Vote { ballot: Ballot::default(), end: End { length, hash, slot: 0 } };
    Request::Vote(name, Keys::of_owner(name.owner(), &owner_seed(name.owner())).sign_vote(name, vote), page)
}

#[test]
fn all_votes_that_wait_share_one_sync_and_outlive_a_power_cut() {
    let names = Vec::from_iter((0..100).map(segment));
    let lengths = cut_after(&names, async |server, platter, _| {
        let before = platter.syncs_asked();
        let answers = join_all(names.iter().map(|name| server.answer(vote(*name, 1, None)))).await;
        assert!(answers.iter().all(|answer| answer.outcome == Outcome::Done));
        assert_eq!(platter.syncs_asked(), before + 1);
    });
    assert_eq!(lengths, [1; 100]);
}

#[test]
fn while_a_sync_hangs_neither_the_vote_nor_a_repeat_nor_a_reader_is_answered() {
    let lengths = cut_after(&[segment(0)], async |server, platter, _| {
        server.answer(vote(segment(0), 1, None)).await;
        platter.set_syncs(Syncs::Hang);
        let requests = [
            vote(segment(0), 2, None),
            vote(segment(0), 2, None),
            Request::Read(segment(0)),
            Request::Join(1),
        ];
        for request in requests {
            assert!(timeout(Duration::from_millis(100), server.answer(request)).await.is_err());
        }
    });
    assert_eq!(lengths, [1]);
}

#[test]
fn after_a_failed_sync_answers_wait_until_the_file_has_been_written_anew() {
    let lengths = cut_after(&[segment(0)], async |server, platter, _| {
        platter.set_syncs(Syncs::Fail);
        let (mut answer, mut problem) =
            (Box::pin(server.answer(vote(segment(0), 1, None))), server.disk_problem());
        tokio::select! {
            biased;
            _ = &mut answer => panic!("it was not synced"),
            _ = problem.wait_for(Option::is_some) => platter.set_syncs(Syncs::Work),
        }
        assert_eq!(answer.await.outcome, Outcome::Done);
        assert_eq!(*problem.borrow(), None);
    });
    assert_eq!(lengths, [1]);
}

#[test]
fn compaction_shrinks_the_file_and_keeps_the_votes_that_came_meanwhile() {
    let names = Vec::from_iter((0..=255).map(segment));
    let mut voted = 0;
    let lengths = cut_after(&names, async |server, platter, cluster| {
        let size = || fs::metadata(cluster.folder(0).join("registers")).unwrap().len();
        for length in 1..=4 {
            server.answer(vote(Name::Head, length, Some(vec![length as u8; 4 << 20]))).await;
        }
        // The draft then waits for its sync while votes come in.
        platter.set_syncs(Syncs::Slow(Duration::from_millis(200)));
        while size() > 5 << 20 {
            server.answer(vote(segment(voted as u8), voted / 256 + 1, None)).await;
            voted += 1;
        }
        assert!(
            matches!(server.answer(Request::Read(Name::Head)).await.outcome, Outcome::Holds(it) if it.vote.is_some())
        );
    });
    assert!(voted > 1);
    assert_eq!(lengths.iter().sum::<u64>(), voted);
}

#[test]
fn a_keeper_starts_on_a_disk_that_cannot_sync_and_tells_nobody_what_it_read_until_that_is_mended() {
    let cluster = Cluster::bound();
    let (folder, platter) = (cluster.folder(0), power_cut::Disk::holding(&cluster.folder(0)).unwrap());
    fs::create_dir(&folder).unwrap();
    platter.set_syncs(Syncs::Fail);
    let work = async {
        let (server, running) = Server::open(setup(0, cluster.seats.clone(), &folder)).unwrap();
        tokio::spawn(running);
        assert!(timeout(Duration::from_millis(100), server.answer(Request::Join(1))).await.is_err());
        platter.set_syncs(Syncs::Work);
        assert!(matches!(soon(server.answer(Request::Join(1))).await.outcome, Outcome::Summary(_)));
    };
    platter.run(|| tokio::runtime::Runtime::new().unwrap().block_on(work)).unwrap();
}
