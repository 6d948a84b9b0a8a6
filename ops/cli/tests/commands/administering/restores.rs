//! Groups' numbers, after the ledger has lost its disks.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_has_lost_its_disks_still_knows_that_a_first_group_was_removed() {
    let stage = Stage::made(2, None);
    stage.start_group(None);
    let ledger = stage.site.deployment().ledger().unwrap();
    persist(async || ledger.edit(|config| _ = config.drained.insert(GroupId(1))).await).await;
    stage.start_group(Some(GroupId(0)));
    eventually(|| stage.site.run("build publish --commit one"));
    stage.cluster.wait_for_offer(crate::site::PATIENCE).await.unwrap();
    stage.wait_for("group remove 1", "group 1 may keep other groups' counts");
    stage.call_off(1);
    eventually(|| stage.site.run("group remove 1"));
    stage.lose_the_disks();
    assert!(stage.site.ok("group drain 1").contains("removed already"));
    let Configuration { drained, document, .. } = persist(async || ledger.configuration().await).await;
    assert!(drained == document.removed && drained == [GroupId(1)].into(), "{drained:?}, {document:?}");
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    stage.site.fails("group drain 2", "there is no group 2");
    stage.wait_for("group list", "0 serving");
    let _waiting = stage.begin("group add");
    assert_eq!(stage.groups(), [0, 2], "its number is not used again");
}

/// Its machines have not started, but any node may have given its shard a key.
#[tokio::test(flavor = "multi_thread")]
async fn a_groups_number_is_not_given_again_after_the_ledgers_disks_are_lost_and_the_folder_restored() {
    match add_a_group_before_and_after_a_restore().await {
        Ok(id) => assert_eq!(id, GroupId(2)),
        Err(refusal) => assert!(refusal.to_string().contains("topology lacks group 1"), "{refusal}"),
    }
}

/// Returns the second group's number.
async fn add_a_group_before_and_after_a_restore() -> anyhow::Result<GroupId> {
    let stage = Stage::serving(1);
    drop(stage.survey_from_a_copy().await);
    assert_eq!(stage.survey().await.add_group(&[], Default::default()).await.unwrap().id, GroupId(1));
    stage.lose_the_disks();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    let restored = deployment::Deployment::open(stage.site.path("copy/tally-local")).unwrap();
    let mut survey = persist(async || Survey::of(&restored).await).await;
    Ok(survey.add_group(&[], Default::default()).await?.id)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_that_was_removed_holds_up_nothing_once_the_ledgers_disks_are_lost() {
    let stage = Stage::serving(1);
    drop(stage.begin("group add"));
    stage.call_off(1);
    eventually(|| stage.site.run("group remove 1"));
    stage.lose_the_disks();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    stage.survey().await.require_every_group().unwrap();
}
