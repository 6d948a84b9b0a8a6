//! Proposers whose `peer_seed` does not open the logged configuration.

use configuration::Configuration;
use ledger::Config;
use protocol::{Entry, decode};

use crate::rig::{Cluster, Process, entries, eventually};

/// Changes the configuration, runs the first `wrong` proposers with another seed until each says so, and then mends them.
async fn assert_nothing_is_undone(wrong: usize, has_disk: bool) {
    let mut cluster = Cluster::new();
    cluster.is_configured = true;
    let (ledger, mut cluster) = (cluster.ledger(), cluster.started());
    let edit = |config: &mut Configuration| config.document.last_group = 7;
    eventually("an edit", async || ledger.edit(edit).await.ok()).await;

    for n in 0..wrong {
        cluster.replicas[n] = None;
        let config = Config { peer_seed: [1; 32].into(), ..cluster.config(n) };
        if !has_disk {
            std::fs::remove_dir_all(&config.folder).unwrap();
        }
        cluster.replicas[n] = Some(Process::start(ledger::run(config, std::future::pending())));
    }
    for n in 0..wrong {
        eventually("a complaint", async || {
            let served = cluster.replica(n).reading().await.map(|it| it.configuration.document.last_group);
            assert!(served.is_err(), "it serves a configuration, whose last group is {served:?}");
            let status = cluster.status(n).await?;
            (!status.replica.is_serving() && status.problems.concat().contains("`peer_seed`")).then_some(())
        })
        .await;
    }
    if wrong == 3 {
        cluster.power_cut(|_| {});
    }
    cluster.append(&entries([0])).await;
    let (log, _) = cluster.log(&ledger, |log| log.index_of(&entries([0])[0].id()).is_some()).await;
    let versions = log.entries().iter().filter(|entry| matches!(decode(entry), Ok(Entry::Config(_))));
    assert_eq!(versions.count(), 2);
}

#[tokio::test]
async fn one_on_an_empty_disk_logs_and_serves_no_configuration_and_the_others_go_on() {
    assert_nothing_is_undone(1, false).await;
}

#[tokio::test]
async fn all_three_wait_for_the_right_seed() {
    assert_nothing_is_undone(3, true).await;
}
