//! The nodes and their keepers all go back to an earlier time.

use deployment::Role;

use crate::{stage::Stage, tap::Link};

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_a_triple_with_all_its_keepers_leaves_the_open_hour_unverified() {
    let stage = Stage::with_keepers().await;
    stage.save_some().await;
    // The ledger gets no mark meanwhile.
    stage.tap.set(Link::Cut);
    stage.roll_back_together([stage.all(Role::Aggregator), stage.all(Role::Keeper)].concat()).await;
    stage.tap.set(Link::Open);
    stage.recover().await;
    stage.go_to(3).await;
    assert!(stage.is_unverified(1).await, "it is short in silence");

    stage.go_to(4).await;
    stage.save_some().await;
    stage.go_to(6).await;
    stage.assert_whole(4).await;
    assert!(!stage.is_unverified(4).await);
}
