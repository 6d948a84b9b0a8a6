//! The scenario with one store, called over HTTP while it is killed, loses power, and has a full or failing disk.
//!
//! It demands that whatever the store has once acknowledged or listed stays, and that it takes batches again after each round.

use std::{collections::BTreeSet, path::Path, thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use platform::DataFolder;
use protocol::Slot;
use rand::RngExt;
use segment::{Ballot, BatchName, NodeId, Purpose, SegmentId};
use store::{Remote, Store};
use tokio::{runtime::Builder, task::JoinSet};
use transport::{Client, Party, RoleToken};

use crate::{
    kernel::{DiskHealth, Image, MachineId, Random, Stop, kernel},
    pick,
};

const ROUNDS: u64 = 12;
const PUTS_AT_ONCE: u64 = 3;
const FOLDER: &str = "/store";
const ADDRESS: &str = "127.0.0.1:7000";
const SEGMENT: SegmentId = SegmentId { first_slot: Slot(0), nonce: [1; 16] };

/// Plays a few rounds of faults.
pub fn play(random: &mut Random) -> Result<String> {
    let machine = kernel().add_machine("store");
    let operator = RoleToken::generate();
    kernel().restore(machine, Path::new(FOLDER), &Image::empty());
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let remote = || {
        let client = Client::holding(operator.shown_to(Party::Aggregator));
        Remote::new(client, NodeId(0), ADDRESS, Duration::from_secs(5))
    };
    let (mut owed, mut indexes) = (BTreeSet::new(), (0..).step_by(PUTS_AT_ONCE as usize));
    for round in 0..ROUNDS {
        start(machine, &operator);
        let remote = remote();
        let listing = runtime.block_on(remote.list_batches(SEGMENT))?;
        let listed = BTreeSet::from_iter(listing.runs().flat_map(|(_, run)| run));
        ensure!(listed.is_superset(&owed), "round {round} lacks {:?}", &owed - &listed);
        for index in &listed {
            let found = runtime.block_on(remote.get_batch(name(*index)))?;
            ensure!(found == Some(bytes(*index)), "batch {index} is listed, and not whole");
        }
        owed = listed;
        let mut put_some = || runtime.block_on(put(&remote, indexes.next().expect("there is no end")));

        let stored = put_some();
        ensure!(stored.len() as u64 == PUTS_AT_ONCE, "a good disk refuses batches in round {round}");
        owed.extend(stored);
        let (stop, steps) = (pick(random, &[Stop::Kill, Stop::PowerCut]), random.random_range(0..12));
        kernel().machines[machine].crash_countdown = Some((steps, stop));
        for _ in 0..2 {
            use DiskHealth::{DroppingWrites, Failing, Full, Good};
            kernel().machines[machine].disk_health =
                pick(random, &[Good, Good, Full, Failing, DroppingWrites]);
            owed.extend(put_some());
        }
        kernel().stop(machine, stop);
        kernel().machines[machine].disk_health = DiskHealth::Good;
    }
    Ok(format!("a store kept {} batches", owed.len()))
}

fn start(machine: MachineId, operator: &RoleToken) {
    let callers = operator.callers_of(Party::Aggregator);
    kernel().start(machine, move || {
        let store = Store::open(DataFolder::claim(FOLDER, "simulated")?, 0)?;
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            let identity = callers.identity();
            let routes = store::routes(store, NodeId(0), &callers, &[]);
            match transport::serve_as(transport::listen(ADDRESS).await?, identity, routes).await {}
        })
    });
    sleep(Duration::from_secs(5));
}

/// Gives the indexes that were acknowledged.
async fn put(remote: &Remote, first: u64) -> Vec<u64> {
    let put = |(index, remote): (u64, Remote)| async move {
        remote.put_batch(name(index), bytes(index), Purpose::Write).await.map(|()| index)
    };
    let puts =
        JoinSet::from_iter((first..first + PUTS_AT_ONCE).map(|index| (index, remote.clone())).map(put));
    puts.join_all().await.into_iter().flatten().collect()
}

fn name(index: u64) -> BatchName {
    BatchName { segment: SEGMENT, ballot: Ballot::default(), index }
}

fn bytes(index: u64) -> Bytes {
    vec![index as u8 | 1; [300, 5000, 12_000, 40_000][index as usize % 4]].into()
}
