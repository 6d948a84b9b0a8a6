//! Upgrades that go back, or that cannot work.

use std::{collections::BTreeSet, fs};

use deployment::{Core, Survey};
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

/// The process ids of all the nodes' enclaves.
pub fn enclaves(stage: &Stage) -> BTreeSet<i32> {
    let threads =
        nodes(stage).map(|node| fs::read_dir(format!("/proc/{}/task", node.pid().unwrap())).unwrap());
    let threads = threads.into_iter().flatten().flatten();
    let children = String::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
    children.split_whitespace().map(|id| id.parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn dl11_the_frozen_enclaves_of_one_build_cost_another_no_receipt() {
    let stage = Stage::on_nodes().await;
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

#[tokio::test(flavor = "multi_thread")]
async fn op54_an_upgrade_to_nodes_with_the_serving_build_makes_nodes() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let deployment = stage.cluster.deployment();
    let (mut survey, publisher) =
        (Survey::of(deployment).await.unwrap(), deployment.api(front::api::Role::Publisher).unwrap());
    let upgrade =
        survey.begin_upgrade_as(&publisher, installed().into(), "test", Core::Segments).await.unwrap();
    assert_eq!(
        [&upgrade.old, &upgrade.new].map(|all| Vec::from_iter(all.iter().map(|it| it.core()))),
        [[Core::Raft], [Core::Segments]]
    );
    stage.cluster.follow_topology().unwrap();
    stage.recover().await;
    fs::write(stage.folder.path().join("same"), installed()).unwrap();
    give(&stage, "upgrade same --commit test --core segments").await;
    stage.look_again(1).await;
    let key = stage.save_some().await[0].header.key;
    assert_eq!(stage.log().await.unwrap().key(&key).unwrap().0.group, upgrade.new[0].id);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_that_asks_for_raft_where_only_nodes_serve_is_refused_and_names_the_way() {
    let stage = Stage::on_nodes().await;
    fs::write(stage.folder.path().join("new"), another_build()).unwrap();
    let refusal = stage.tally("upgrade new --commit two --core raft").unwrap_err();
    assert!(refusal.contains("tally group add --core raft"), "{refusal}");
    assert_eq!(stage.log().await.unwrap().builds().len(), 1);
}
