//! Upgrades that go back, or that cannot work.

use std::fs;

use deployment::{Core, Survey};
use protocol::Hash;

use crate::{
    keys::{another_build, build_of, installed},
    stage::{PATIENCE, Stage},
    triple::give,
};

/// A command that hangs must fail the test.
async fn switch_to(stage: &Stage, binary: Vec<u8>) {
    let mut survey = Survey::of(stage.cluster.deployment()).await.unwrap();
    let switching = tokio::time::timeout(PATIENCE, survey.switch_shards(Hash::of(&binary)));
    switching.await.expect("the other build is still on offer").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn op4_an_upgrade_is_taken_back_and_uploads_go_on_once_its_build_is_retired() {
    let stage = Stage::on_nodes().await;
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
async fn op5_nodes_are_refused_a_build_that_they_cannot_run_before_anything_changes() {
    let stage = Stage::start().await;
    let mut survey = Survey::of(stage.cluster.deployment()).await.unwrap();
    let upgrade = survey.begin_upgrade(old_build().into(), "old").await.unwrap();
    stage.cluster.follow_topology().unwrap();
    stage.recover().await;
    survey.wait_until_ready(&upgrade.new).await.unwrap();
    let refusal = survey.add_group_of(Some(Core::Segments), &[], Default::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("too old to run on nodes"), "{refusal}");
    fs::write(stage.folder.path().join("old"), old_build()).unwrap();
    let refusal = stage.tally("upgrade old --commit old --core segments").unwrap_err();
    assert!(refusal.contains("too old to run on nodes"), "{refusal}");
    assert_eq!(survey.groups().unwrap().len(), 2);
}
