//! Upgrades that go back, or that cannot work.

use std::{collections::BTreeSet, fs};

use deployment::Survey;
use protocol::Hash;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    keys::{another_build, build_of, installed},
    stage::{PATIENCE, Stage, hours},
    triple::{give, nodes},
};

/// A command that hangs must fail the test.
async fn switch_to(stage: &Stage, binary: Vec<u8>) {
    let mut survey = Survey::of(stage.cluster.deployment()).await.unwrap();
    let switching = tokio::time::timeout(PATIENCE, survey.switch_shards(Hash::of(&binary)));
    switching.await.expect("the other build is still on offer").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_is_taken_back_and_uploads_go_on_once_its_build_is_retired() {
    let stage = Stage::start().await;
    stage.save_some().await;
    fs::write(stage.folder.path().join("bad"), another_build()).unwrap();
    give(&stage, "upgrade bad --commit two").await;
    stage.look_again(1).await;
    assert_eq!(build_of(&stage, &stage.save_some().await[0]).await, Hash::of(&another_build()));
    switch_to(&stage, installed()).await;
    give(&stage, &format!("build retire {}", Hash::of(&another_build()))).await;
    stage.look_again(1).await;
    assert_eq!(build_of(&stage, &stage.save_some().await[0]).await, Hash::of(&installed()));
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// It runs as any other, but lacks what tells a build for nodes from one of release 0.1.
fn old_build() -> Vec<u8> {
    let (mut binary, words) = (installed(), b"a node's enclave does not answer");
    while let Some(at) = binary.windows(words.len()).position(|bytes| bytes == words) {
        binary[at] = b'A';
    }
    binary
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_refused_a_build_that_they_cannot_run_before_anything_changes() {
    let stage = Stage::start().await;
    fs::write(stage.folder.path().join("old"), old_build()).unwrap();
    let refusal = stage.tally("upgrade old --commit old").unwrap_err();
    assert!(refusal.contains("too old to run on nodes"), "{refusal}");
    let document = stage.cluster.deployment().configuration().await.unwrap().document;
    assert_eq!((document.next_build, document.groups.len()), (None, 1));
    assert_eq!(stage.log().await.unwrap().builds().len(), 1);
}

/// The process ids of all the nodes' enclaves.
pub fn enclaves(stage: &Stage) -> BTreeSet<i32> {
    let threads =
        nodes(stage).map(|node| fs::read_dir(format!("/proc/{}/task", node.pid().unwrap())).unwrap());
    let threads = threads.into_iter().flatten().flatten();
    let children = String::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
    children.split_whitespace().map(|id| id.parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_frozen_enclaves_of_one_build_cost_another_no_receipt() {
    let stage = Stage::start().await;
    let (old, first) = (stage.seal().await, enclaves(&stage));
    fs::write(stage.folder.path().join("new"), another_build()).unwrap();
    give(&stage, "upgrade new --commit two").await;
    stage.look_again(1).await;
    let (new, second) = (stage.seal().await, &enclaves(&stage) - &first);
    assert_eq!(second.len(), 3);
    second.into_iter().for_each(|id| kill_process(Pid::from_raw(id).unwrap(), Signal::STOP).unwrap());
    assert_eq!(stage.deliver(&old).await, phone::Verdict::Saved);
    assert_eq!(stage.deliver(&new).await, phone::Verdict::Saved);
    assert!(enclaves(&stage).is_superset(&first));
    stage.go_to(3).await;
    assert_eq!(stage.counted(stage.hourly, hours(1, 1)).await, [old.serial, new.serial].into());
}
