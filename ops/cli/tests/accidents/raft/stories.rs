//! The accidents of nodes that also catch a planted bug in a Raft group.

use crate::{power, rollbacks, slots};

#[tokio::test(flavor = "multi_thread")]
async fn f5_a_slot_keeps_its_grace_while_its_group_refuses_uploads_for_an_offer_that_it_has_not_seen() {
    slots::miss_an_offer_for_hours(super::stage_with_grace().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_slot_keeps_its_grace_while_its_group_waits_for_a_third_witness_after_a_cold_start() {
    slots::restart_out_of_reach_of_two_witnesses(super::stage_with_grace().await, "the witnesses").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f11_no_upload_is_saved_while_the_syncs_of_a_majority_hang_or_fail() {
    power::stop_the_syncs_of_a_majority(super::stage_on_volatile_disks().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_a_short_rollback_is_reported_though_every_process_has_restarted() {
    rollbacks::roll_back_in_a_power_cut(super::stage().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn f13_no_receipt_is_given_while_two_witnesses_are_down_and_no_upload_is_lost() {
    rollbacks::stop_two_witnesses(super::stage().await, "the witnesses").await;
}
