//! What an operator, or an accident, does to the nodes of a stage's first triple.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, ensure};
use deployment::{MachineFolder, NODE_FILE, Process, Role};
use node::NodeConfig;
use segment::NodeId;
use transport::{Client, Party};

use crate::stage::{PATIENCE, Stage, eventually, slot};

pub fn nodes(stage: &Stage) -> [&Process; 3] {
    let all = stage.all(Role::Aggregator);
    [all[0], all[1], all[2]]
}

/// A test's nodes otherwise repair and seal twenty times as often as a real deployment's, which hides what they lack in between.
pub async fn with_real_waits() -> Stage {
    let stage = Stage::start().await;
    for node in nodes(&stage) {
        edit_settings(&folder(&stage, node), |it| it.silence_ms = node::SILENCE_MS);
        node.restart().unwrap();
    }
    until_status_passes(&stage).await;
    stage
}

pub fn folder(stage: &Stage, node: &Process) -> MachineFolder {
    stage.cluster.deployment().machine(&node.node().machine)
}

pub fn settings(folder: &MachineFolder) -> NodeConfig {
    serde_json::from_slice(&fs::read(folder.path().join(NODE_FILE)).unwrap()).unwrap()
}

pub fn edit_settings(folder: &MachineFolder, edit: impl FnOnce(&mut NodeConfig)) {
    let mut settings = settings(folder);
    edit(&mut settings);
    fs::write(folder.path().join(NODE_FILE), serde_json::to_vec(&settings).unwrap()).unwrap();
}

/// The way by which its peers reach the store of `node`.
pub fn store_of(stage: &Stage, node: &Process) -> (NodeId, store::Remote) {
    let NodeConfig { id, token, listen_host, .. } = settings(&folder(stage, node));
    let client = Client::holding(token.shown_to(Party::Aggregator));
    (id, store::Remote::new(client, id, listen_host, PATIENCE))
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Kills it, and empties its disk.
pub fn wipe(node: &Process) {
    node.kill();
    fs::remove_dir_all(node.data_folder()).unwrap();
}

/// Repeats a command until it succeeds.
pub async fn give(stage: &Stage, line: &str) -> String {
    eventually(line, async || stage.tally(line)).await
}

/// Starts whatever is not running, and returns at the moment when an operator may take the next machine.
pub async fn until_status_passes(stage: &Stage) {
    stage.cluster.start_all().unwrap();
    give(stage, "status").await;
}

pub async fn until_status_says(stage: &Stage, words: &str) {
    eventually(words, async || {
        let complaint = stage.tally("status").err().context("the status is good")?;
        ensure!(complaint.contains(words), "{complaint}");
        Ok(())
    })
    .await;
}

/// Moves the clock to each of these hours in turn, since witnessed time may not leap by a day.
pub async fn live_through(stage: &Stage, hours: impl IntoIterator<Item = u32>) {
    for hour in hours {
        stage.set_clock(hour);
        eventually("that hour", async || {
            ensure!(stage.log().await?.position().time() >= slot(hour).time(), "it has not come");
            Ok(())
        })
        .await;
    }
}
