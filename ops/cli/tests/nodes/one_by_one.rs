//! An operator wipes, restores or replaces one machine after another, under load, each the moment that `tally status` passes.
//!
//! `SEEDS=100` plays more schedules.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::ensure;
use deployment::{Process, Role};
use phone::Verdict;
use protocol::{Entry, Hash};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{runtime::Runtime, sync::Mutex, time::sleep};

use crate::{
    stage::{Stage, eventually},
    triple::{copy_folder, give, until_status_passes, wipe, with_real_waits},
};

const STEPS: u32 = 8;

struct Schedule {
    stage: Stage,
    /// A phone must not seal while the stage changes its view.
    view: Mutex<()>,
    is_over: AtomicBool,
}

#[test]
fn nodes_lose_nothing() {
    for seed in 0..std::env::var("SEEDS").map_or(2, |it| it.parse().unwrap()) {
        let runtime = Runtime::new().unwrap();
        let schedule = Schedule {
            stage: runtime.block_on(with_real_waits()),
            view: Mutex::new(()),
            is_over: false.into(),
        };
        let last_hour = std::thread::scope(|scope| {
            scope.spawn(|| runtime.block_on(schedule.upload()));
            let outcome = scope.spawn(|| runtime.block_on(schedule.operate(seed))).join();
            schedule.is_over.store(true, Relaxed);
            outcome.unwrap()
        });
        runtime.block_on(schedule.stage.go_to(last_hour + 2));
        (1..=last_hour).for_each(|hour| runtime.block_on(schedule.stage.assert_whole(hour)));
        println!("seed {seed} lost nothing");
    }
}

impl Schedule {
    async fn upload(&self) {
        while !self.is_over.load(Relaxed) {
            let view = self.view.lock().await;
            let upload = self.stage.seal().await;
            drop(view);
            assert_ne!(self.stage.deliver(&upload).await, Verdict::Closed);
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Returns the last hour that has uploads.
    async fn operate(&self, seed: u64) -> u32 {
        let (stage, mut random, mut hour) = (&self.stage, StdRng::seed_from_u64(seed), 1);
        let roles = [Role::Aggregator, Role::Ledger, Role::Witness];
        until_status_passes(stage).await;
        roles.iter().flat_map(|role| stage.all(*role)).for_each(|machine| self.back_up(machine));
        for _ in 0..STEPS {
            stage.save_some().await;
            if random.random_bool(0.3) {
                hour += 1;
                let _view = self.view.lock().await;
                stage.go_to(hour).await;
            }
            let role = if random.random_bool(0.6) { roles[0] } else { *roles.choose(&mut random).unwrap() };
            let machine = *stage.all(role).choose(&mut random).unwrap();
            let kinds: &[_] =
                if role == roles[0] { &["wipe", "restore", "replace", "lose"] } else { &["wipe", "restore"] };
            let kind = kinds.choose(&mut random).unwrap();
            until_status_passes(stage).await;
            println!("seed {seed}, hour {hour}: {kind} {}", machine.node().name);
            self.strike(machine, kind).await;
        }
        stage.save_some().await;
        until_status_passes(stage).await;
        hour
    }

    async fn strike(&self, machine: &Process, kind: &str) {
        let name = &machine.node().machine;
        wipe(machine);
        if kind == "lose" {
            give(&self.stage, &format!("machine lost {name}")).await;
        }
        match kind {
            "restore" => copy_folder(&self.backup_of(machine), &machine.data_folder()),
            "replace" | "lose" => {
                give(&self.stage, &format!("machine replace {name}")).await;
                // The new machine's only backup is of an empty disk.
                fs::remove_dir_all(self.backup_of(machine)).unwrap();
                fs::create_dir(self.backup_of(machine)).unwrap();
            }
            _ => {}
        }
        // A witness catches up with the next checkpoint, for which an idle log would wait five minutes.
        if machine.node().role == Role::Witness {
            machine.start().unwrap();
            eventually("the witness", async || {
                self.stage
                    .cluster
                    .deployment()
                    .ledger()?
                    .append(&[Entry::Nonce(Hash(rand::random()))])
                    .await?;
                ensure!(self.stage.cluster.status(machine).await?.waiting_for().is_none(), "it is starting");
                Ok(())
            })
            .await;
        }
    }

    fn back_up(&self, machine: &Process) {
        machine.pause();
        copy_folder(&machine.data_folder(), &self.backup_of(machine));
        machine.resume();
    }

    fn backup_of(&self, machine: &Process) -> std::path::PathBuf {
        self.stage.folder.path().join(&machine.node().machine)
    }
}
