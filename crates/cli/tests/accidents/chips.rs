//! Replicas whose chips the log does not vouch for.

use deployment::{Role, Service, replace_machine};

use crate::stage::Stage;

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_chip_is_not_logged_leaves_its_releases_to_another() {
    let stage = Stage::start().await;
    let [.., new] = stage.aggregators().await;
    new.kill();
    stage.block(&stage.all(Role::Ledger), Some(new.node().address(Service::Main)));
    replace_machine(stage.cluster.deployment(), &new.node().machine).unwrap();
    loop {
        stage.recover().await;
        match stage.aggregators().await {
            [leader, ..] if leader.node() == new.node() => break,
            [leader, ..] => leader.stop(),
        };
    }
    stage.save_some().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
}
