//! What a put costs, called directly and over HTTP. The caller runs in this process, so its cost is included.
//!
//! Usage: `speed FOLDER BYTES`. See lib/store/README.md.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::future::try_join_all;
use platform::DataFolder;
use protocol::Slot;
use rustix::time::{ClockId, clock_gettime};
use segment::{Ballot, BatchName, NodeId, Purpose, SegmentId};
use store::{Remote, Store};
use transport::{Client, Party, RoleToken};

const ROUNDS: u8 = 7;
const PUTS_IN_A_ROUND: u64 = 480;
/// Whether over HTTP, how many puts are in flight, and over how many segments they are spread.
const CASES: [(bool, u64, u64); 5] =
    [(false, 1, 1), (true, 1, 1), (true, 3, 3), (true, 24, 3), (true, 24, 1)];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, folder, bytes] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: speed FOLDER BYTES")
    };
    let (folder, batch) = (tempfile::tempdir_in(folder)?, Bytes::from(vec![7; bytes.parse()?]));
    let open = || Store::open(DataFolder::claim(folder.path(), "speed")?, 0);
    let (store, operator, listener) =
        (open()?, RoleToken::generate(), transport::listen("127.0.0.1:0").await?);
    let client = Client::holding(operator.shown_to(Party::Aggregator));
    let remote = Remote::new(client, NodeId(0), listener.local_addr()?.to_string(), Duration::from_secs(60));
    let routes = store::routes(store.clone(), NodeId(0), &operator.callers_of(Party::Aggregator), &[]);
    let identity = operator.callers_of(Party::Aggregator).identity();
    tokio::spawn(transport::serve_as(listener, identity, routes));

    let mut results = CASES.map(|_| (Vec::new(), Vec::new()));
    for round in 0..ROUNDS {
        for (case, (is_remote, callers, segments)) in CASES.into_iter().enumerate() {
            let call = async |caller: u64| {
                let segment =
                    SegmentId { first_slot: Slot(case as u32), nonce: [(caller % segments) as u8; 16] };
                let ballot = Ballot { number: round.into(), ..Ballot::default() };
                let mut waits = Vec::new();
                for index in (caller..PUTS_IN_A_ROUND).step_by(callers as usize) {
                    let (name, started) = (BatchName { segment, ballot, index }, Instant::now());
                    match is_remote {
                        true => remote.put_batch(name, batch.clone(), Purpose::Write).await?,
                        false => store.put_batch(name, batch.clone(), Purpose::Write).await?,
                    }
                    waits.push(started.elapsed().as_micros());
                }
                anyhow::Ok(waits)
            };
            let before = cpu();
            results[case].1.extend(try_join_all((0..callers).map(call)).await?.concat());
            results[case].0.push((cpu() - before).as_micros() / u128::from(PUTS_IN_A_ROUND));
        }
    }
    println!("| HTTP, in flight, segments | CPU, µs: median round (least to most) | Wait, µs: p50 | p99 |");
    for (case, (mut costs, mut waits)) in CASES.into_iter().zip(results) {
        costs.sort();
        waits.sort();
        let (least, median, most) = (costs[0], costs[costs.len() / 2], costs[costs.len() - 1]);
        let (p50, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
        println!("| {case:?} | {median} ({least} to {most}) | {p50} | {p99} |");
    }
    Ok(())
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}
