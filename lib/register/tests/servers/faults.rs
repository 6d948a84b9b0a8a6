//! Four keepers are killed, paused, wiped, damaged and restored, while rival callers commit.

use std::{
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use register::{Keepers, MAX_ENTRY_BYTES, Name, Owner, ProcessId};
use rustix::process::Signal;
use tokio::{sync::watch, task::JoinSet, time::sleep};

use crate::cluster::{Cluster, soon};

const NAMES: [Name; 3] = [Name::Log, Name::Head, Name::Issuer { run: 1, part: 0 }];
const ROUNDS: usize = 18;

/// What callers were told of one register: the length and the last entry of each commit.
#[derive(Default)]
struct Record {
    commits: Mutex<Vec<(u64, Bytes)>>,
    count: watch::Sender<usize>,
}

/// Takes over, commits until it is outbid, and backs off. Each take-over must find all that anyone had committed before it.
async fn rival(keepers: Keepers, name: Name, record: Arc<Record>) {
    let mut caller = keepers.caller(name);
    loop {
        let before = record.commits.lock().unwrap().iter().max().cloned();
        let mut taking = keepers.take_over(caller);
        caller = if taking.won().await.is_ok() {
            let mut leader = taking.into_leader();
            if let Some((length, entry)) = before {
                let found = leader.machine.end().length;
                let at = if name == Name::Head { 0 } else { length - 1 };
                let is_replaced = name == Name::Head && found > length;
                assert!(
                    found >= length
                        && (is_replaced || leader.machine.list().entries(at).next() == Some(&entry))
                );
            }
            loop {
                let entry = Bytes::from(ProcessId::generate().0.to_le_bytes().repeat(40));
                leader.machine.append(entry.clone()).unwrap();
                let Ok(end) = leader.commit().await else { break leader.machine.into_caller() };
                record.commits.lock().unwrap().push((end.length, entry));
                record.count.send_modify(|count| *count += 1);
                _ = tokio::time::timeout(Duration::from_millis(5), leader.until(|_| None::<()>)).await;
            }
        } else {
            taking.machine.into_caller()
        };
        sleep(Duration::from_millis(50 + ProcessId::generate().0 % 200)).await;
    }
}

/// Until each register has had more commits, which fails at once if a caller has found a fault.
async fn progress(records: &[Arc<Record>], callers: &mut JoinSet<()>) {
    for record in records {
        let (before, mut count) = (*record.count.borrow(), record.count.subscribe());
        tokio::select! {
            _ = soon(count.wait_for(|count| *count >= before + 3)) => {}
            ended = callers.join_next() => panic!("a caller has ended: {ended:?}"),
        }
    }
}

#[tokio::test]
async fn no_commit_is_lost_or_changed_and_commits_go_on_with_any_one_keeper_away() {
    let (mut cluster, mut random) = (Cluster::running().await, ChaCha8Rng::seed_from_u64(1));
    let (records, mut callers) = (NAMES.map(|_| Arc::<Record>::default()), JoinSet::new());
    for (name, record) in NAMES.iter().zip(&records).flat_map(|it| [it, it]) {
        callers.spawn(rival(cluster.keepers(name.owner()), *name, record.clone()));
    }
    progress(&records, &mut callers).await;
    let files = [0, 1, 2, 3].map(|seat| cluster.folder(seat).join("registers"));
    let backups = files.each_ref().map(|file| fs::read(file).unwrap());
    for round in 0..ROUNDS {
        let seat = random.random_range(0..4);
        let (next, file) = ((seat + 1) % 4, &files[seat]);
        match round % 6 {
            0 => cluster.signal(seat, Signal::STOP),
            _ => cluster.kill(seat),
        }
        progress(&records, &mut callers).await;
        match round % 6 {
            0 => cluster.signal(seat, Signal::CONT),
            1 => fs::write(file, &backups[seat]).unwrap(),
            2 => fs::remove_file(file).unwrap(),
            3 => {
                let mut bytes = fs::read(file).unwrap();
                bytes[random.random_range(0..200)] ^= 1;
                fs::write(file, bytes).unwrap();
            }
            4 => {
                cluster.kill(next);
                [file, &files[next]].into_iter().for_each(|file| fs::remove_file(file).unwrap());
            }
            _ => (0..4).for_each(|seat| cluster.kill(seat)),
        }
        (0..4).for_each(|seat| {
            if cluster.processes[seat].is_none() {
                cluster.start(seat);
            }
        });
        cluster.until_ready(&[0, 1, 2, 3]).await;
    }
    progress(&records, &mut callers).await;
    callers.abort_all();
    while let Some(ended) = callers.join_next().await {
        assert!(ended.unwrap_err().is_cancelled());
    }

    for (name, record) in NAMES.into_iter().zip(records) {
        let keepers = cluster.keepers(name.owner());
        let mut read = keepers.drive(keepers.caller(name).read());
        let length = soon(read.found()).await.unwrap().vote.unwrap().end.length;
        let (caller, mut commits) = (read.machine.into_caller(), record.commits.lock().unwrap());
        commits.sort();
        assert!(commits.is_sorted_by(|a, b| a.0 < b.0) && commits.last().unwrap().0 <= length);
        let is_kept =
            |(length, entry): &(u64, Bytes)| caller.list().entries(length - 1).next() == Some(entry);
        assert!(name == Name::Head || commits.iter().all(is_kept));
        println!("{name:?}: {} commits", commits.len());
    }
}

#[tokio::test]
async fn a_list_of_many_pages_outlives_the_wiping_of_every_keeper_in_turn() {
    let mut cluster = Cluster::running().await;
    let keepers = cluster.keepers(Owner::Ledger);
    let mut taking = keepers.take_over(keepers.caller(Name::Log));
    soon(taking.won()).await.unwrap();
    let mut leader = taking.into_leader();
    for (byte, bytes) in
        [MAX_ENTRY_BYTES, 0, MAX_ENTRY_BYTES / 2, MAX_ENTRY_BYTES / 2, 1].into_iter().enumerate()
    {
        leader.machine.append(vec![byte as u8; bytes].into()).unwrap();
    }
    soon(leader.commit()).await.unwrap();
    for seat in 0..4 {
        cluster.kill(seat);
        fs::remove_dir_all(cluster.folder(seat)).unwrap();
        cluster.start(seat);
        cluster.until_ready(&[seat]).await;
    }
    let mut read = keepers.drive(keepers.caller(Name::Log).read());
    soon(read.found()).await.unwrap();
    assert!(read.machine.into_caller().list() == leader.machine.list());
}

#[tokio::test]
async fn a_long_list_is_served_from_disk_and_copied_again_if_it_rots_there() {
    let mut cluster = Cluster::running().await;
    let keepers = cluster.keepers(Owner::Ledger);
    let mut taking = keepers.take_over(keepers.caller(Name::Log));
    soon(taking.won()).await.unwrap();
    let mut leader = taking.into_leader();
    let mut append = async |megabytes| {
        for _ in 0..megabytes {
            (0..250).for_each(|byte| _ = leader.machine.append(vec![byte; 4000].into()).unwrap());
            soon(leader.commit()).await.unwrap();
        }
    };
    append(20).await;
    cluster.kill(0);
    cluster.start(0);
    cluster.until_ready(&[0]).await;
    // Only now is it sure to have them all, so this start leaves them all on the disk.
    cluster.kill(0);
    cluster.start(0);
    cluster.until_ready(&[0]).await;
    let process = async || Some(keepers.call(0, &register::Request::Hello).await.ok()?.stamp.process);
    let before = soon(async {
        loop {
            if let Some(it) = process().await {
                break it;
            }
        }
    })
    .await;
    let file = fs::File::options().write(true).open(cluster.folder(0).join("registers")).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"rot", 1 << 20).unwrap();
    soon(async {
        while process().await.is_none_or(|it| it == before) {
            append(1).await;
        }
    })
    .await;
    append(40).await;
    cluster.until_ready(&[0]).await;

    for seat in [0, 1, 2, 3, 0, 0] {
        cluster.kill(seat);
        cluster.start(seat);
        cluster.until_ready(&[seat]).await;
    }
    let status =
        fs::read_to_string(format!("/proc/{}/status", cluster.processes[0].as_ref().unwrap().id())).unwrap();
    let peak_kb: u64 =
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap();
    assert!(peak_kb < 50_000, "it took {peak_kb} kB to start on at least 80 MB of entries");
    let mut read = keepers.drive(keepers.caller(Name::Log).read());
    soon(read.found()).await.unwrap();
    assert!(read.machine.into_caller().list() == leader.machine.list());
}
