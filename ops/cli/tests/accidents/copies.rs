//! A triple's backups are started while its machines still run, as in a trial of a restore.

use std::fs;

use deployment::{Binaries, Loopback, MachineFolder, NODE_FILE, Process, Role, Service};
use transport::MOVES_FILE;

use crate::{
    disks::copy,
    stage::{Stage, cut_power},
    tap::Link,
};

/// They reach the ledger, the keepers and one another. They and the originals never meet.
pub struct Twins {
    pub processes: Vec<Process>,
    /// From each original's addresses to its twin's.
    pub moves: Vec<(String, String)>,
    _loopback: Loopback,
}

impl Twins {
    pub fn of(stage: &Stage) -> Self {
        let (originals, loopback) = (stage.all(Role::Aggregator), Loopback::reserve().unwrap());
        let addresses = originals
            .iter()
            .flat_map(|it| [Service::Main, Service::Partials].map(|port| it.node().address(port)));
        let moves = Vec::from_iter(addresses.map(|old| {
            let new = format!("{}:{}", loopback.address(), old.rsplit_once(':').unwrap().1);
            (old, new)
        }));
        let twin = |original: &&Process| {
            let (node, folder) = (original.node(), stage.folder.path().join(&original.node().machine));
            original.pause();
            copy(stage.cluster.deployment().machine(&node.machine).path(), &folder);
            original.resume();
            let file = folder.join(NODE_FILE);
            let text = moves
                .iter()
                .fold(fs::read_to_string(&file).unwrap(), |text, (old, new)| text.replace(old, new));
            fs::write(file, text).unwrap();
            fs::write(
                folder.join(MOVES_FILE),
                String::from_iter(moves.iter().map(|(old, new)| format!("{old} {new}\n"))),
            )
            .unwrap();
            Process::new(
                node.clone(),
                MachineFolder::at(&folder).unwrap(),
                Binaries::beside(env!("CARGO_BIN_EXE_tally")),
            )
        };
        Self { processes: originals.iter().map(twin).collect(), moves, _loopback: loopback }
    }

    async fn save_some(&self, stage: &Stage) {
        let front = stage.all(Role::Front)[0];
        self.processes.iter().for_each(|twin| twin.start().unwrap());
        stage.divert(&[front], self.moves.clone());
        front.restart().unwrap();
        stage.save_some().await;
        stage.divert(&[front], []);
        front.restart().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn f15_the_uploads_of_a_triple_and_of_its_running_copy_are_all_counted() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let twins = Twins::of(&stage);
    for hour in 1..=3 {
        twins.save_some(&stage).await;
        stage.save_some().await;
        stage.go_to(hour + 1).await;
    }
    cut_power(&twins.processes);
    stage.go_to(5).await;
    for hour in 1..=3 {
        stage.assert_whole(hour).await;
    }
}

/// The originals save their uploads on their own disks, and become the copy only afterwards.
#[tokio::test(flavor = "multi_thread")]
async fn f15_machines_that_a_restore_has_replaced_hand_over_what_the_backup_lacks() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let twins = Twins::of(&stage);
    stage.save_some().await;
    stage.tap.set(Link::Cut);
    let callers = [Role::Ledger, Role::Front].map(|role| stage.all(role)).concat();
    cut_power(callers.clone());
    stage.divert(&callers, twins.moves.clone());
    twins.processes.iter().chain(callers).for_each(|process| process.start().unwrap());
    stage.tap.set(Link::Open);
    stage.save_some().await;
    stage.until_status_fails_with("aggregator-0-1, aggregator-0-2, aggregator-0-3: it counts nothing").await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_of_a_copy_that_has_run_takes_the_place_of_any_one_and_loses_nothing() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let twins = Twins::of(&stage);
    twins.save_some(&stage).await;
    cut_power(&twins.processes);
    for (original, twin) in stage.all(Role::Aggregator).into_iter().zip(&twins.processes) {
        stage.save_some().await;
        cut_power(stage.all(Role::Aggregator));
        fs::remove_dir_all(original.data_folder()).unwrap();
        copy(&twin.data_folder(), &original.data_folder());
        stage.recover().await;
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_of_an_idle_copy_from_one_backup_loses_nothing_beside_a_disk_that_is_behind() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let (twins, originals) = (Twins::of(&stage), stage.all(Role::Aggregator));
    twins.processes[1..].iter().for_each(|twin| fs::remove_dir_all(twin.data_folder()).unwrap());
    twins.processes.iter().for_each(|twin| twin.start().unwrap());
    originals[2].kill();
    stage.save_some().await;
    // The copy lacks these uploads, and runs as their hour closes.
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    stage.save_some().await;

    cut_power(twins.processes.iter().chain(originals.clone()));
    fs::remove_dir_all(originals[1].data_folder()).unwrap();
    copy(&twins.processes[1].data_folder(), &originals[1].data_folder());
    stage.recover().await;
    stage.go_to(5).await;
    stage.assert_whole(3).await;
}
