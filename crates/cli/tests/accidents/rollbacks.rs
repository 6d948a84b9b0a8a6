//! Every disk of a group goes back to an earlier time, and only the ledger and the fronts can tell.

use std::time::Duration;

use anyhow::ensure;
use deployment::Role;
use phone::Verdict;
use protocol::{Entry, decode};
use tokio::time::{Instant, sleep};

use crate::{
    disks::{back_up, restore},
    stage::{Stage, cut_power, eventually, hours, slot},
    tap::Link,
};

/// For how long a test looks for something that must not happen. It is twice what a group waits before a close.
const WATCH_FOR: Duration = Duration::from_secs(4);

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_restored_group_gives_no_receipt_until_it_has_read_what_was_released_since() {
    let stage = Stage::start().await;
    stage.save_some().await;
    let retried_late = stage.seal().await;
    back_up(&stage, Role::Aggregator, "hour 1").await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;

    // The front forgets its watermarks, so only the ledger knows that the hour is out.
    stage.tap.set(Link::Cut);
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "hour 1");
    stage.aggregators().await;
    let began = Instant::now();
    while began.elapsed() < WATCH_FOR {
        assert_eq!(stage.send(&retried_late).await, None);
        sleep(Duration::from_millis(100)).await;
    }
    stage.until_waiting_for(stage.all(Role::Aggregator), "the ledger").await;

    stage.tap.set(Link::Open);
    assert_eq!(stage.deliver(&retried_late).await, Verdict::Closed);
    stage.assert_whole(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_rollback_of_over_ten_minutes_is_found_in_the_ledger_though_no_front_remembers() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    stage.save_some().await;
    let size = eventually("the log", async || stage.log().await).await.entries().len();
    stage.set_time(slot(1).time() + 15 * 60);
    eventually("a watermark in the ledger", async || {
        let log = stage.log().await?;
        ensure!(log.entries()[size..].iter().any(|entry| matches!(decode(entry), Ok(Entry::Watermark(_)))));
        Ok(())
    })
    .await;

    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "empty");
    stage.recover().await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(4).await;
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
    stage.assert_whole(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_restored_group_closes_nothing_before_a_front_that_was_cut_off_has_spoken() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "empty").await;
    stage.save_some().await;

    let front = stage.all(Role::Front)[0];
    front.pause();
    cut_power(stage.all(Role::Aggregator));
    stage.set_clock(3);
    restore(&stage, Role::Aggregator, "empty");
    stage.aggregators().await;
    sleep(2 * WATCH_FOR).await;
    let log = eventually("the log", async || stage.log().await).await;
    assert!(log.keys().all(|key| log.closing(&key.public, slot(1)).is_none()));

    front.resume();
    assert_eq!(stage.release(stage.hourly, hours(1, 1)).await, Err("lost".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_short_rollback_that_no_front_remembers_is_released_as_unconfirmed() {
    let stage = Stage::start().await;
    back_up(&stage, Role::Aggregator, "earlier").await;
    stage.save_some().await;
    cut_power(stage.all(Role::Front));
    restore(&stage, Role::Aggregator, "earlier");
    stage.recover().await;
    stage.save_some().await;
    stage.go_to(2).await;
    stage.save_some().await;
    stage.go_to(4).await;

    assert!(stage.counted(stage.hourly, hours(1, 1)).await.len() < stage.acknowledged(hours(1, 1)).len());
    assert!(stage.tally("release get every-1h 1").unwrap().contains("Unconfirmed"));
    stage.assert_whole(2).await;
    let listing = stage.tally("release list every-1h").unwrap();
    assert_eq!(listing.matches("released, unconfirmed").count(), 1, "{listing}");
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_power_cut_that_spares_the_front_leaves_nothing_unconfirmed() {
    let stage = Stage::start().await;
    stage.save_some().await;
    cut_power(stage.all(Role::Aggregator));
    stage.recover().await;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    assert!(!stage.tally("release list every-1h").unwrap().contains("unconfirmed"));
}
