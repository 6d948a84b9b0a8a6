//! How long a wiped replica takes to return to a group that holds an eighth of three billion phones.
//!
//! Sealing and opening that many uploads takes hours, so here the commands are forged. The state machine, the enclave's table and
//! chunks, Raft, the sealed files and the transfer over TLS are the real ones. The three replicas keep their states in one
//! enclave, so no keyring is fetched. It needs 17 GB each of memory and of space in `TMPDIR`:
//!
//! ```sh
//! IDS=375000000 cargo test --release -p aggregator-host --lib large_group -- --ignored --nocapture
//! ```

use std::{path::Path, sync::Arc, time::Duration};

use protocol::{Entry, Hash, Header};
use replica::{Config, Machine, Replica};
use tokio::{
    net::TcpListener,
    runtime::Runtime,
    time::{Instant, interval},
};

use super::{broken_chip::BrokenChip, group::Group, world::*};
use crate::state::{Command, Context, NewKey, State};

/// So many ids go into each command of the filling, with no ballast.
const FILL: (u64, usize) = (10_000, 0);
/// A command of the load, every 10 ms: 3,000 uploads a second, of 200 bytes each.
const LOAD: (u64, usize) = (30, 6_000);

/// Proposes forged commands to one replica.
#[derive(Clone)]
struct Sender {
    replica: Replica<State>,
    chip: Arc<BrokenChip>,
    example: Command,
}

impl Sender {
    /// Has `count` uploads counted, whose ids begin with `first`.
    async fn insist(&self, first: u64, (count, ballast): (u64, usize)) {
        let command = self.chip.forge(&self.example, |all| {
            // The enclave passes over the records of an offer that it does not know.
            let mut ignored = all[0].clone();
            (ignored.header, ignored.bytes) =
                (Header { offer: Hash::default(), ..ignored.header }, vec![0; ballast].into());
            all[0].repeat_under((first..first + count).map(u128::from));
            all.push(ignored);
        });
        assert!(commit(&self.replica, command).await.verdicts.is_some());
    }
}

async fn commit(replica: &Replica<State>, command: Command) -> crate::state::Reply {
    loop {
        if let Ok(reply) = replica.propose(command.clone()).await {
            return reply;
        }
    }
}

async fn start(root: &Path, machines: &[Machine], me: usize, context: &Context) -> Replica<State> {
    let ((tls_client, tls_server), name) = (platform::pinned_tls(&[1; 32]), machines[me].name.clone());
    let config = Config {
        deployment: "large".into(),
        program: "a test".into(),
        group: "ids".into(),
        machines: machines.to_vec(),
        folder: root.join(&name),
        me: name,
        sealing_key: [2; 32].into(),
        tls_client,
        tls_server,
        checkpoint_every_bytes: 64 << 20,
    };
    Replica::start(config, TcpListener::bind(&machines[me].address).await.unwrap(), context.clone())
        .await
        .unwrap()
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn a_wiped_replica_returns_under_load() {
    let (world, [group], _) = World::collecting(job(DENSE));
    let example = group.open(&[world.upload(&group, 0, &[])]).0.remove(0);
    Runtime::new().unwrap().block_on(measure(world, &group, example));
}

/// The replicas take the keys of `group`, for which `example` was opened.
async fn measure(mut world: World, group: &Group, example: Command) {
    let ids: u64 = std::env::var("IDS").expect("IDS says how many").parse().unwrap();
    let (root, mut machines) = (tempfile::tempdir().unwrap(), Vec::new());
    for name in ["a", "b", "c"] {
        let address = TcpListener::bind("127.0.0.3:0").await.unwrap().local_addr().unwrap().to_string();
        machines.push(Machine { name: name.into(), address });
    }
    let start = |me| start(root.path(), &machines, me, &group.context);
    let (first, _second, victim) = tokio::join!(start(0), start(1), start(2));
    commit(&first, Command::AddKey(NewKey::Sealing(group.state.sealing_key().unwrap()))).await;
    let generation = first.read(|state| state.watermark().generation).unwrap();
    commit(&first, Command::AddKey(NewKey::Upload(world.terms(group).into(), generation))).await;
    first.read(State::watermark_to_log).unwrap().map(|entry| world.log(Entry::Watermark(entry)));
    let position = first.read(|state| state.catalog().position().clone()).unwrap();
    commit(&first, world.news(&position, 3).unwrap()).await;
    commit(&first, Command::TookOverRegister(generation)).await;
    commit(&first, Command::GiveUpDoubtfulSlots).await;
    let first = Sender { replica: first, chip: group.chip.clone(), example };
    first.insist(0, FILL).await;
    drop(victim);
    let (began, batches) = (Instant::now(), (0..ids).step_by(FILL.0 as usize).collect::<Vec<_>>());
    for some in batches.chunks(8) {
        futures_util::future::join_all(some.iter().map(|number| first.insist(*number, FILL))).await;
    }
    println!("{ids} ids went in in {:.0?}", began.elapsed());

    std::fs::remove_dir_all(root.path().join("c")).unwrap();
    let (began, victim) = (Instant::now(), start(2).await);
    let (mut pace, mut load) = (interval(Duration::from_millis(10)), Vec::new());
    while !victim.status().is_serving() {
        let (due, sender, number) = (pace.tick().await, first.clone(), ids + LOAD.0 * load.len() as u64);
        load.push(tokio::spawn(async move {
            sender.insist(number, LOAD).await;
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
        first.insist(number, (1, 0)).await;
    }
    victim.barrier().await.unwrap();
    let held = victim.read(State::remembered_ids).unwrap() as u64;
    assert_eq!(held, ids + LOAD.0 * waits.len() as u64);
}
