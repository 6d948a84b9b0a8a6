//! What votes cost. Run each alone: `cargo test -p register --test servers cost::of_a_vote -- --ignored --nocapture`.

use std::{fs, hint::black_box, time::Duration};

use register::{Ballot, End, Keepers, Name, Owner, ProcessId, Vote};
use rustix::time::{ClockId, clock_gettime};
use tokio::{task::JoinSet, time::Instant};

use crate::cluster::Cluster;

const RUN: Duration = Duration::from_secs(4);

/// Proposes an end at every tick, whether or not the last is committed, and returns how long each took.
async fn write(keepers: Keepers, id: u8, every: Duration, start: Instant) -> Vec<Duration> {
    let caller = keepers.caller(Name::Segment {
        first_slot: 0,
        id: ProcessId::generate().0.to_le_bytes().repeat(2).try_into().unwrap(),
    });
    let mut leader = keepers.drive(caller.first_writer(ProcessId(id.into())));
    let (mut ticks, mut proposed, mut waits) =
        (tokio::time::interval_at(start, every), Vec::new(), Vec::new());
    while start.elapsed() < RUN {
        tokio::select! {
            _ = ticks.tick() => {
                proposed.push(Instant::now());
                leader.machine.propose(End { length: proposed.len() as u64, ..End::default() });
            }
            () = leader.step() => {
                let committed = leader.machine.committed().map_or(0, |end| end.length as usize);
                waits.extend(proposed[waits.len()..committed].iter().map(Instant::elapsed));
            }
        }
    }
    waits
}

/// A process's CPU time in microseconds.
fn spent(process: u32) -> f64 {
    let threads =
        || fs::read_dir(format!("/proc/{process}/task")).unwrap().map(|thread| thread.unwrap().path());
    let number = |text: &str| text.split_whitespace().next().unwrap().parse::<f64>().unwrap();
    let nanoseconds: f64 =
        threads().filter_map(|it| fs::read_to_string(it.join("schedstat")).ok()).map(|it| number(&it)).sum();
    nanoseconds / 1e3
}

/// Each frame is one sync, and says how long it is.
fn frames(cluster: &Cluster) -> usize {
    let file = fs::read(cluster.folder(0).join("registers")).unwrap();
    let next = |at: &usize| Some(at + 32 + u64::from_le_bytes(*file.get(at + 8..)?.first_chunk()?) as usize);
    std::iter::successors(Some(44), next).count()
}

fn own_microseconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

#[tokio::test]
#[ignore = "a measurement"]
async fn of_a_vote() {
    for (writers, every) in [(3, 40), (3, 10), (30, 10), (100, 10)] {
        let cluster = Cluster::running().await;
        let keepers_spent = || cluster.processes.iter().flatten().map(|it| spent(it.id())).sum::<f64>();
        let (every, mut tasks) = (Duration::from_millis(every), JoinSet::new());
        let callers = Vec::from_iter((0..writers).map(|_| cluster.keepers(Owner::Aggregator)));
        let (before, start) = ((keepers_spent(), own_microseconds(), frames(&cluster)), Instant::now());
        for (id, keepers) in (0..).zip(callers) {
            tasks.spawn(write(keepers, id, every, start + every * u32::from(id) / writers));
        }
        let mut waits = tasks.join_all().await.concat();
        waits.sort();
        let (commits, seconds) = (waits.len() as f64, RUN.as_secs_f64());
        println!(
            "{writers} writers, {:.0} commits/s: each {:.0} us at one keeper and {:.0} us at its writer; {:.0} syncs/s; p50 {:.1?}, p99 {:.1?}",
            commits / seconds,
            (keepers_spent() - before.0) / commits / 4.0,
            (own_microseconds() - before.1) / commits,
            (frames(&cluster) - before.2) as f64 / seconds,
            waits[waits.len() / 2],
            waits[waits.len() * 99 / 100],
        );
    }
    let (keys, name) = (Cluster::bound().keepers(Owner::Ledger).keys().clone(), Name::Log);
    let signed = keys.sign_vote(name, Vote { ballot: Ballot::default(), end: End::default() });
    let time = |work: &dyn Fn()| {
        let before = own_microseconds();
        (0..1000).for_each(|_| work());
        (own_microseconds() - before) / 1000.0
    };
    let (sign, check) = (
        time(&|| _ = black_box(keys.sign_vote(name, signed.value))),
        time(&|| _ = black_box(keys.check_vote(name, &signed))),
    );
    println!("signing a vote takes {sign:.0} us, and checking it {check:.0} us");
}

#[tokio::test]
#[ignore = "a measurement"]
async fn of_a_long_list() {
    let mut cluster = Cluster::running().await;
    let keepers = cluster.keepers(Owner::Issuer);
    let mut taking = keepers.take_over(keepers.caller(Name::Issuer { run: 0, part: 0 }));
    taking.won().await.unwrap();
    let (mut leader, mut waits) = (taking.into_leader(), Vec::new());
    for _ in 0..2000 {
        let start = Instant::now();
        (0..20).for_each(|_| _ = leader.machine.append(vec![1; 5000].into()).unwrap());
        leader.commit().await.unwrap();
        waits.push(start.elapsed());
    }
    waits.sort();
    println!(
        "2000 commits of 100 kB: p50 {:.1?}, p99 {:.1?}, the longest {:.1?}",
        waits[1000], waits[1980], waits[1999]
    );
    for disk in ["its own", "an empty"] {
        cluster.kill(0);
        if disk == "an empty" {
            fs::remove_dir_all(cluster.folder(0)).unwrap();
        }
        let start = Instant::now();
        cluster.start(0);
        cluster.until_ready(&[0]).await;
        let status =
            fs::read_to_string(format!("/proc/{}/status", cluster.processes[0].as_ref().unwrap().id()))
                .unwrap();
        println!(
            "on {disk} disk a keeper is ready after {:.1?}; {}",
            start.elapsed(),
            status.lines().find(|it| it.starts_with("VmHWM")).unwrap()
        );
    }
}
