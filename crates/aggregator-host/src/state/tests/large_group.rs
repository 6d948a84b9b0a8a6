//! How long a wiped replica takes to return to a group that holds an eighth of three billion phones.
//!
//! Sealing and opening that many uploads takes hours, so here the ids are made up. The table, its chunks, Raft, the sealed
//! files and the transfer over TLS are the real ones. It needs 17 GB each of memory and of space in `TMPDIR`:
//!
//! ```sh
//! IDS=375000000 cargo test --release -p aggregator --lib large_group -- --ignored --nocapture
//! ```

use std::{error::Error, ops::Range, path::Path, time::Duration};

use bytes::Bytes;
use id_table::Use;
use protocol::{Day, Malformed, decode, encode};
use replica::{Config, Machine, Part, Replica, StateMachine};
use tokio::{
    net::TcpListener,
    time::{Instant, interval},
};

use crate::state::{Chunk, ids::Ids};

/// A command of the filling weighs 10 bytes for each id, so that checkpoints come now and then.
const FILL: (u64, usize) = (10_000, 100_000);
/// A command of the load, every 10 ms: 3,000 uploads a second, of 200 bytes each.
const LOAD: (u64, usize) = (30, 6_000);

#[derive(Default)]
struct OnlyIds(Ids);

impl StateMachine for OnlyIds {
    type Context = ();
    /// The ids, and ballast in place of their records.
    type Command = (Range<u64>, Bytes);
    type Reply = ();

    fn new((): &()) -> Self {
        Self::default()
    }

    fn apply(&mut self, (numbers, _): Self::Command) {
        self.insert(numbers);
    }

    fn cold_started(&mut self, _: replica::Generation, _: Option<replica::Loss>) {}

    fn checkpoint(&self) -> Vec<Part> {
        let mut parts = Vec::new();
        let outline = encode(&self.0.write(&mut parts));
        parts.insert(0, Part { role: "outline".into(), frozen: false, bytes: Box::new(|| outline.into()) });
        parts
    }

    fn restore((): &(), parts: Vec<(String, Bytes)>) -> Result<Self, Box<dyn Error + Send + Sync>> {
        let mut parts = parts.into_iter();
        let mut next = || parts.next().map(|(_, bytes)| bytes).ok_or(Malformed("checkpoint"));
        Ok(Self(Ids::read(decode(&next()?)?, next)?))
    }

    fn stays_on_disk(role: &str) -> bool {
        Chunk::has_role(role)
    }

    fn index_part(&self, role: &str, bytes: &[u8]) {
        self.0.index(role, bytes);
    }

    fn shelved(&mut self, is_on_disk: &dyn Fn(&str) -> bool) {
        self.0.shelved(is_on_disk);
    }
}

impl OnlyIds {
    fn insert(&mut self, numbers: Range<u64>) -> Vec<Use> {
        let ids: Vec<_> = numbers.map(|number| u128::from(number).to_le_bytes()).collect();
        self.0.on(Day(0), &[7; 32].into()).insert(ids.iter().map(|id| (id, Some(id))))
    }
}

async fn start(root: &Path, machines: &[Machine], me: usize) -> Replica<OnlyIds> {
    let ((tls_client, tls_server), name) = (host::pinned_tls(&[1; 32]), machines[me].name.clone());
    let config = Config {
        deployment: "large".into(),
        group: "ids".into(),
        machines: machines.to_vec(),
        folder: root.join(&name),
        me: name,
        sealing_key: [2; 32].into(),
        tls_client,
        tls_server,
        checkpoint_every_bytes: 64 << 20,
    };
    Replica::start(config, TcpListener::bind(&machines[me].address).await.unwrap(), ()).await.unwrap()
}

async fn insist(replica: &Replica<OnlyIds>, first: u64, (count, ballast): (u64, usize)) {
    while replica.propose((first..first + count, vec![0; ballast].into())).await.is_err() {}
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement, which takes minutes"]
async fn a_wiped_replica_returns_under_load() {
    let ids: u64 = std::env::var("IDS").expect("IDS says how many").parse().unwrap();
    let (root, mut machines) = (tempfile::tempdir().unwrap(), Vec::new());
    for name in ["a", "b", "c"] {
        let address = TcpListener::bind("127.0.0.3:0").await.unwrap().local_addr().unwrap().to_string();
        machines.push(Machine { name: name.into(), address });
    }
    let start = |me| start(root.path(), &machines, me);
    let (first, _second, victim) = tokio::join!(start(0), start(1), start(2));
    insist(&first, 0, FILL).await;
    drop(victim);
    let (began, batches) = (Instant::now(), (0..ids).step_by(FILL.0 as usize).collect::<Vec<_>>());
    for some in batches.chunks(8) {
        futures_util::future::join_all(some.iter().map(|number| insist(&first, *number, FILL))).await;
    }
    println!("{ids} ids went in in {:.0?}", began.elapsed());

    std::fs::remove_dir_all(root.path().join("c")).unwrap();
    let (began, victim) = (Instant::now(), start(2).await);
    let (mut pace, mut load) = (interval(Duration::from_millis(10)), Vec::new());
    while !victim.status().is_serving() {
        let (due, replica, number) = (pace.tick().await, first.clone(), ids + LOAD.0 * load.len() as u64);
        load.push(tokio::spawn(async move {
            insist(&replica, number, LOAD).await;
            due.elapsed()
        }));
    }
    println!("the wiped replica voted after {:.1?}", began.elapsed());
    let mut waits = futures_util::future::try_join_all(load).await.unwrap();
    waits.sort();
    let [p50, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("commits meanwhile: p50 {p50:.1?}, p99 {p99:.1?}, slowest {most:.1?}");

    // Ids from every chunk come again. A replica that had forgotten one would count it, and hold more than the others.
    for number in (0..ids).step_by(100_000) {
        insist(&first, number, (1, 0)).await;
    }
    victim.barrier().await.unwrap();
    let held = victim.read(|state| state.0.len()).unwrap() as u64;
    assert_eq!(held, ids + LOAD.0 * waits.len() as u64);
}
