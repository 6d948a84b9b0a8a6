//! What no single fault may stop. How soon receipts resume is measured by `tools/bars`, on a quiet machine.

use std::fs;

use anyhow::ensure;
use deployment::{Process, Role, Service};
use power_cut::{Survivors, Syncs};

use crate::stage::{Stage, cut_power, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn receipts_go_on_while_any_one_node_or_keeper_is_dead_paused_hung_or_cut_off() {
    let stage = Stage::on_volatile_disks().await;
    let servers = Vec::from_iter(stage.cluster.present());
    let cut_off = |victim: &Process| {
        let main = |it: &Process| it.node().address(Service::Main);
        stage.block(&servers, [main(victim)]);
        stage.block(&[victim], servers.iter().map(|it| main(it)));
        // So that its connections are dialled again.
        victim.restart().unwrap();
    };
    let hang = |victim: &Process| stage.disks.of_node(victim).unwrap().set_syncs(Syncs::Hang);
    let faults: [&dyn Fn(&Process); 4] = [&Process::kill, &Process::pause, &hang, &cut_off];
    for (fault, keeper) in faults.into_iter().zip(stage.all(Role::Witness)) {
        for turn in 0..3 {
            stage.save_some().await;
            let [writer, other, _] = stage.aggregators().await;
            let victim = [writer, other, keeper][turn];
            fault(victim);
            stage.save_some().await;
            stage.block(&servers, []);
            stage.disks.lose_unsynced(victim, Survivors::Nothing).unwrap();
            stage.recover().await;
        }
    }
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_resume_by_themselves_after_a_power_cut_from_which_a_whole_site_never_returns() {
    let stage = Stage::on_volatile_disks().await;
    stage.save_some().await;
    let site = [stage.aggregators().await[0], stage.all(Role::Ledger)[0], stage.all(Role::Witness)[0]];
    for _ in 0..2 {
        stage.cluster.present().for_each(Process::pause);
        stage.cluster.present().for_each(|it| stage.disks.lose_unsynced(it, Survivors::Nothing).unwrap());
        let survivors = stage.cluster.present().filter(|it| site.iter().all(|dead| dead.node() != it.node()));
        survivors.for_each(|it| it.start().unwrap());
        stage.save_some().await;
    }
    // Only the release waits for a person, since the absent store may have held more.
    let line = format!("machine lost {}", site[0].node().machine);
    eventually(&line, async || stage.tally(&line)).await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_left_out_returns_beside_a_hung_disk_and_all_goes_on() {
    let stage = Stage::on_volatile_disks().await;
    let [hung, _, absent] = stage.aggregators().await;
    absent.kill();
    stage.until_segments_name(2).await;
    stage.save_some().await;
    stage.disks.of_node(hung).unwrap().set_syncs(Syncs::Hang);
    absent.start().unwrap();
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}

/// Only the public log grows, by each enclave's nonce.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_crash_in_a_loop_keep_no_trace_of_it_once_the_hour_is_counted() {
    let stage = Stage::start().await;
    let nodes = stage.all(Role::Aggregator);
    stage.save_some().await;
    let small_files = |node: &Process| {
        let is_small = |it: &walkdir::DirEntry| it.file_name() != "log" && it.file_name() != "store";
        let files = walkdir::WalkDir::new(node.data_folder()).into_iter().filter_entry(is_small).flatten();
        files.filter_map(|it| it.metadata().ok()).filter(|it| it.is_file()).map(|it| it.len()).sum::<u64>()
    };
    let mut sizes = Vec::new();
    for (hour, crashes) in [(1, 1), (3, 30)] {
        for _ in 0..crashes {
            cut_power(nodes.clone());
            stage.recover().await;
            stage.deliver(&stage.seal().await).await;
        }
        stage.go_to(hour + 2).await;
        stage.assert_whole(hour).await;
        sizes.push(nodes.iter().map(|node| small_files(node)).max());
    }
    assert_eq!(sizes[0], sizes[1]);
    eventually("one segment for each node", async || {
        ensure!(stage.segments().await?.unsealed().count() == 3, "others are open");
        for node in &nodes {
            ensure!(
                fs::read_dir(node.data_folder().join("store/batches"))?.count() <= 3,
                "others are stored"
            );
        }
        Ok(())
    })
    .await;
}
