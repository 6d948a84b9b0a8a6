//! Measures a group of three in one process, on loopback and the temporary folder's disk.
//!
//! ```text
//! cargo run --release -p replica --example replica_speed
//! ```

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use platform::pinned_tls;
use replica::{Config, Machine, Part, Replica, Role, StateMachine};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Commands per second, and their size in KB. The heaviest is first, to bring the log to its steady state.
const LOADS: [(u32, usize); 6] = [(2000, 50), (2000, 5), (500, 50), (100, 200), (100, 5), (2, 16_000)];
const SECONDS_EACH: u32 = 8;
const FAILOVERS: usize = 9;

struct Sink;

impl StateMachine for Sink {
    type Context = ();
    type Command = Bytes;
    type Reply = ();

    fn new((): &()) -> Self {
        Self
    }

    fn apply(&mut self, _: Bytes) -> std::io::Result<()> {
        Ok(())
    }

    fn cold_started(&mut self, _: replica::Generation, _: Option<replica::Loss>) {}

    fn checkpoint(&self) -> Vec<Part> {
        Vec::new()
    }

    fn restore((): &(), _: Vec<(String, Bytes)>) -> std::io::Result<Self> {
        Ok(Self)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome<()> {
    let root = tempfile::tempdir()?;
    let mut machines = Vec::new();
    for name in ["a", "b", "c"] {
        // Away from 127.0.0.1, where an outgoing connection could take the port while it is free.
        let address = TcpListener::bind("127.0.0.3:0").await?.local_addr()?.to_string();
        machines.push(Machine { name: name.into(), address });
    }
    let mut group = start_all("first start", root.path(), &machines).await?;

    println!("commands/s    KB  CPU us/command  median ms  p99 ms  term  (CPU is all three replicas')");
    for (rate, kilobytes) in LOADS {
        measure(&group, rate, kilobytes).await?;
    }

    let (mut gaps, mut returns) = (Vec::new(), Vec::new());
    for _ in 0..FAILOVERS {
        let leader = group.iter().position(|it| it.status().role == Role::Leader).ok_or("no leader")?;
        let began = Instant::now();
        drop(group.remove(leader));
        group[0].propose(Bytes::new()).await?;
        gaps.push(began.elapsed().as_millis());

        let began = Instant::now();
        group.insert(leader, start(root.path(), &machines, leader).await?);
        while group[leader].status().role != Role::Follower {
            sleep(Duration::from_millis(2)).await;
        }
        returns.push(began.elapsed().as_millis());
        sleep(Duration::from_millis(200)).await;
    }
    println!("ms from killing the leader to the next commit: {gaps:?}");
    println!("ms from restarting it until it votes: {returns:?}");

    drop(group);
    sleep(Duration::from_millis(500)).await;
    start_all("cold start", root.path(), &machines).await.map(drop)
}

async fn measure(group: &[Replica<Sink>], rate: u32, kilobytes: usize) -> Outcome<()> {
    let (command, count) = (Bytes::from(vec![1; kilobytes * 1000]), rate * SECONDS_EACH);
    let (mut pace, mut proposals, before) = (interval(Duration::from_secs(1) / rate), JoinSet::new(), cpu());
    for replica in group.iter().cycle().take(count as usize) {
        pace.tick().await;
        let (replica, command, began) = (replica.clone(), command.clone(), Instant::now());
        proposals.spawn(async move { replica.propose(command).await.map(|()| began.elapsed()) });
    }
    let mut waits = proposals.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    let each = ((cpu() - before) / count).as_micros();
    waits.sort();
    let [median, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].as_secs_f64() * 1000.0);
    println!("{rate:10} {kilobytes:5} {each:15} {median:10.2} {p99:7.2} {:5}", group[0].status().term);
    Ok(())
}

async fn start_all(what: &str, root: &Path, machines: &[Machine]) -> Outcome<Vec<Replica<Sink>>> {
    let began = Instant::now();
    let group =
        futures_util::future::try_join_all((0..machines.len()).map(|me| start(root, machines, me))).await?;
    group[0].propose(Bytes::new()).await?;
    println!("{what} to the first commit: {} ms", began.elapsed().as_millis());
    Ok(group)
}

async fn start(root: &Path, machines: &[Machine], me: usize) -> Outcome<Replica<Sink>> {
    let (tls_client, tls_server) = pinned_tls(&[1; 32]);
    let config = Config {
        deployment: "speed".into(),
        group: "sink".into(),
        machines: machines.to_vec(),
        me: machines[me].name.clone(),
        folder: root.join(&machines[me].name),
        sealing_key: [2; 32].into(),
        program: String::new(),
        tls_client,
        tls_server,
        checkpoint_every_bytes: 64 << 20,
    };
    Ok(Replica::start(config, TcpListener::bind(&machines[me].address).await?, ()).await?)
}

fn cpu() -> Duration {
    let used = clock_gettime(ClockId::ProcessCPUTime);
    Duration::new(used.tv_sec as u64, used.tv_nsec as u32)
}
