//! One node's disk hangs or fails.

use power_cut::{Survivors, Syncs};

use crate::{
    stage::{Stage, hours},
    triple::{nodes, until_status_passes, until_status_says},
};

#[tokio::test(flavor = "multi_thread")]
async fn the_status_names_a_disk_that_fails_or_hangs_though_its_node_has_nothing_to_write() {
    let stage = Stage::on_volatile_disks().await;
    let [sick, ..] = nodes(&stage);
    let disk = stage.disks.of_node(sick).unwrap();
    until_status_passes(&stage).await;
    disk.set_syncs(Syncs::Fail);
    stage.until_waiting_for(vec![sick], "its disk, which fails").await;
    disk.set_syncs(Syncs::Work);
    until_status_passes(&stage).await;
    disk.set_syncs(Syncs::Hang);
    until_status_says(&stage, &format!("the disk hangs on {}", sick.node().name)).await;
    stage.save_some().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_restarts_beside_a_hung_disk_saves_and_releases() {
    let stage = Stage::on_volatile_disks().await;
    let [hung, _, restarted] = nodes(&stage);
    stage.disks.of_node(hung).unwrap().set_syncs(Syncs::Hang);
    stage.save_some().await;
    stage.go_to(12).await;
    stage.release(stage.hourly, hours(10, 1)).await.unwrap();
    restarted.restart().unwrap();
    stage.save_some().await;
    stage.go_to(14).await;
    stage.assert_whole(1).await;
    stage.assert_whole(12).await;
    hung.pause();
    stage.disks.lose_unsynced(hung, Survivors::ALL[0]).unwrap();
    until_status_passes(&stage).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_disk_hangs_leaves_its_work_to_the_others() {
    let stage = Stage::on_volatile_disks().await;
    stage.save_some().await;
    // An early count of hour 1 is at work until that hour is finished.
    stage.go_to(2).await;
    let work_of = async |node| {
        let config = crate::triple::settings(&crate::triple::folder(&stage, node));
        let client = transport::Client::holding(config.token.shown_to(transport::Party::Aggregator));
        let call = client.call(
            transport::Method::GET,
            &config.listen_host,
            "/v1/work",
            Default::default(),
            crate::stage::PATIENCE,
        );
        anyhow::Ok(protocol::decode::<Vec<protocol::Hash>>(&call.await?.ok()?.body)?)
    };
    let counts_early = async |node: &deployment::Process| node.log_tail().contains("began to count");
    let worker = crate::stage::eventually("an early count", async || {
        for node in nodes(&stage) {
            if counts_early(node).await && !work_of(node).await?.is_empty() {
                return Ok(node);
            }
        }
        anyhow::bail!("no node is at work")
    })
    .await;
    stage.disks.of_node(worker).unwrap().set_syncs(Syncs::Hang);
    stage.until_waiting_for(vec![worker], "its disk, which hangs").await;
    assert_eq!(work_of(worker).await.unwrap(), []);
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}
