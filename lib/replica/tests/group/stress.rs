//! Random faults under load. `REPLICA_SEEDS=100..200` runs other seeds than the usual few.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::harness::{Group, OFTEN};

const ROUNDS: usize = 4;
const FAULTS_PER_ROUND: usize = 6;

#[tokio::test]
async fn random_faults_lose_nothing_of_three() {
    for seed in seeds() {
        run(3, seed).await;
    }
}

#[tokio::test]
async fn random_faults_lose_nothing_of_five() {
    for seed in seeds() {
        run(5, seed).await;
    }
}

fn seeds() -> std::ops::Range<u64> {
    let range = std::env::var("REPLICA_SEEDS").unwrap_or("0..2".into());
    let (first, end) = range.split_once("..").expect("REPLICA_SEEDS looks like 100..200");
    first.parse().unwrap()..end.parse().unwrap()
}

/// In each round any machine may be killed or cut off, and a minority may lose or roll back its disk.
async fn run(size: usize, seed: u64) {
    let group = Group::running(size, OFTEN).await;
    let mut random = StdRng::seed_from_u64(seed);
    let mut backups: Vec<Vec<_>> = (0..size).map(|_| Vec::new()).collect();
    let _load = group.load();
    for round in 0..ROUNDS {
        let unlucky: Vec<_> = (0..size / 2).map(|_| random.random_range(0..size)).collect();
        for _ in 0..FAULTS_PER_ROUND {
            let (fault, machine) = (random.random_range(0..10), random.random_range(0..size));
            let (other, victim) = (random.random_range(0..size), unlucky[machine % unlucky.len()]);
            println!(
                "seed {seed}, round {round}: fault {fault}, machines {machine} and {other}, disk {victim}"
            );
            match fault {
                0 => {
                    group.kill(&[machine]).await;
                    backups[machine].push(group.back_up(machine));
                }
                1 => {
                    group.kill(&[machine]).await;
                    backups[machine].push(group.back_up(machine));
                    group.start(machine).await;
                }
                2..=5 => {
                    if fault % 2 == 0 {
                        group.kill_all().await
                    } else {
                        group.kill(&[victim]).await
                    }
                    match backups[victim].get(other % backups[victim].len().max(1)) {
                        Some(backup) if fault < 4 => group.restore(victim, backup),
                        _ => group.wipe(victim),
                    }
                    group.start_all().await;
                }
                6 => group.network.isolate(machine),
                7 => group.network.mute(machine, other),
                8 => group.network.wall(machine, other),
                _ => group.network.heal(),
            }
            let pauses = [0, 20, 100, 300, 600, 1000, 3500];
            sleep(Duration::from_millis(pauses[random.random_range(0..pauses.len())])).await;
        }
        group.network.heal();
        group.start_all().await;
        group.write(round % size, 1).await;
        group.check_nothing_lost().await;
    }
    assert_eq!(
        (0..size).map(|machine| group.set_aside(machine)).sum::<usize>(),
        0,
        "a good disk was set aside"
    );
}
