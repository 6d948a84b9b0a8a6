//! Upgrades that go back, or that cannot work.

use std::fs;

use protocol::Hash;

use crate::{
    keys::{another_build, build_of, installed},
    stage::{PATIENCE, Stage},
    triple::give,
};

/// A command that hangs must fail the test.
async fn switch_to(stage: &Stage, binary: Vec<u8>) {
    let mut survey = deployment::Survey::of(stage.cluster.deployment()).await.unwrap();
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
