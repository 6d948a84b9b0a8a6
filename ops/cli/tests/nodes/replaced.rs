//! A machine that was replaced, and wakes up, can do nothing.

use std::fs;

use anyhow::ensure;
use deployment::{Binaries, Loopback, MachineFolder, Node, Process, Service};

use crate::{
    stage::{Stage, eventually},
    triple::{copy_folder, edit_settings, folder, give, nodes, until_status_passes},
};

/// Replaces the first node. Returns its predecessor, not yet started, at an address that nobody dials.
async fn replace(stage: &Stage, elsewhere: &Loopback) -> (Process, MachineFolder) {
    stage.recover().await;
    let ([node, ..], path) = (nodes(stage), stage.folder.path().join("predecessor"));
    eventually("its copies of the log and the configuration", async || {
        ["log", "configuration"]
            .iter()
            .try_for_each(|file| fs::metadata(node.data_folder().join(file)).map(drop))
    })
    .await;
    node.stop();
    copy_folder(folder(stage, node).path(), &path);
    give(stage, &format!("machine replace {}", node.node().machine)).await;
    until_status_passes(stage).await;
    let (old, folder) =
        (Node { host: elsewhere.address(), ..node.node().clone() }, MachineFolder::at(path).unwrap());
    edit_settings(&folder, |it| {
        (it.listen_host, it.listen_partials) = (old.address(Service::Main), old.address(Service::Partials));
    });
    (Process::new(old, folder.clone(), Binaries::beside(env!("CARGO_BIN_EXE_tally"))), folder)
}

async fn until_it_knows(stage: &Stage, old: &Process) {
    eventually("its word that it was replaced", async || {
        let status = stage.cluster.status(old).await?;
        let awaited = status.waiting_for().expect("a machine that was replaced is ready");
        ensure!(awaited.contains("was replaced"), "it waits for {awaited}");
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_node_neither_counts_nor_releases() {
    let (stage, elsewhere) = (Stage::start().await, Loopback::reserve().unwrap());
    stage.save_some().await;
    let (old, _) = replace(&stage, &elsewhere).await;
    let said_before = fs::read_to_string(old.log_path()).unwrap().len();
    old.start().unwrap();
    until_it_knows(&stage, &old).await;
    stage.save_some().await;
    stage.go_to(12).await;
    stage.save_some().await;
    stage.go_to(14).await;
    stage.assert_whole(1).await;
    stage.assert_whole(12).await;
    let said = fs::read_to_string(old.log_path()).unwrap().split_off(said_before);
    assert!(!said.contains("\"counted\"") && !said.contains("\"released\""), "{said}");
    until_status_passes(&stage).await;
}

/// Its keys pass for fresh only once it has been given a peer's whole keyring.
#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_node_that_cannot_hear_the_ledger_is_given_no_keys() {
    let (stage, elsewhere) = (Stage::start().await, Loopback::reserve().unwrap());
    stage.save_some().await;
    let (old, folder) = replace(&stage, &elsewhere).await;
    edit_settings(&folder, |it| it.ledger = vec![format!("{}:1", elsewhere.address())]);
    old.start().unwrap();
    until_it_knows(&stage, &old).await;
    stage.until_waiting_for(vec![&old], "not from a backup").await;
}
