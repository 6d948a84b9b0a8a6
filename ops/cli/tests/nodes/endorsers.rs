//! While an endorser is replaced, offers need a higher quorum than earlier builds and days have had.

use std::fs;

use anyhow::ensure;
use protocol::Hash;

use crate::{
    keys::{another_build, build_of},
    stage::{Stage, eventually},
    triple::{give, nodes, wipe},
};

/// Step 2 of replacing an endorser, where the new one has signed nothing for the days so far.
async fn raise_the_quorum_of_offers(stage: &Stage) {
    let new = endorsing::Signer::new(&[7; 32]);
    let raise = |config: &mut configuration::Configuration| {
        let endorsers = &mut config.document.endorsers;
        endorsers.keys.insert("new".into(), new.key());
        endorsers.quorum = endorsers.keys.len();
        Ok(())
    };
    stage.cluster.deployment().configure(raise).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_that_its_readers_accept_is_made_whatever_quorum_offers_need() {
    let stage = Stage::start().await;
    stage.save_some().await;
    raise_the_quorum_of_offers(&stage).await;
    stage.set_clock(3);
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_node_fetches_a_build_that_had_its_quorum_before_that_was_raised() {
    let (stage, build) = (Stage::start().await, Hash::of(&another_build()));
    fs::write(stage.folder.path().join("new"), another_build()).unwrap();
    give(&stage, "upgrade new --commit two").await;
    stage.look_again(1).await;
    assert_eq!(build_of(&stage, &stage.save_some().await[0]).await, build);
    raise_the_quorum_of_offers(&stage).await;

    let node = nodes(&stage)[0];
    wipe(node);
    let kept = node.data_folder().with_extension("builds").join(build.to_string());
    fs::remove_file(&kept).unwrap();
    node.start().unwrap();
    eventually("the build", async || {
        ensure!(kept.exists(), "{:?}", stage.cluster.status(node).await?.problems);
        Ok(())
    })
    .await;
}
