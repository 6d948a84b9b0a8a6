//! Two operators, each with a copy of the deployment's folder.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn of_two_drains_from_two_copies_of_the_folder_the_second_is_refused() {
    let stage = Stage::serving(2);
    let (mut one, mut other) = (stage.survey().await, stage.survey_from_a_copy().await);
    let before = stage.site.deployment().configuration().await.unwrap();
    let groups = one.groups().unwrap();
    let outcomes = tokio::join!(one.drain(&groups[..1]), other.drain(&groups[1..]));
    assert!(outcomes.0.is_err() || outcomes.1.is_err(), "every group was drained");
    let refusals: Vec<_> = [outcomes.0, outcomes.1].into_iter().filter_map(Result::err).collect();
    assert!(matches!(&refusals[..], [why] if why.to_string().contains("nowhere to upload")), "{refusals:?}");

    // However the two were timed, the ledger refuses either drain from one who has not seen this, and logs nothing of it.
    let ledger = stage.site.deployment().ledger().unwrap();
    for id in [0, 1].map(GroupId) {
        let swap = before.swap_for(Configuration { drained: [id].into(), ..before.clone() }, Hash::default());
        assert!(!persist(async || ledger.swap(&swap).await).await);
    }
    assert_eq!(persist(async || ledger.configuration().await).await.drained.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_that_are_added_from_two_copies_of_the_folder_get_different_numbers() {
    let stage = Stage::serving(1);
    let (mut one, mut other) = (stage.survey().await, stage.survey_from_a_copy().await);
    assert!(
        one.add_group(&["127.0.0.1".into()], Default::default()).await.is_err(),
        "one replica is too few"
    );
    let added =
        tokio::join!(one.add_group(&[], Default::default()), other.add_group(&[], Default::default()));
    let mut ids = [added.0, added.1].map(|group| group.unwrap().id.0);
    ids.sort();
    assert_eq!(ids, [1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_folder_that_lacks_a_group_says_so_and_makes_no_group() {
    let stage = Stage::serving(1);
    drop(stage.survey_from_a_copy().await);
    stage.finish(stage.begin("group add"));
    let noon = Day(DAY.0 + 2).slots().start.plus(12).time();
    ClockPlan::starting_now(noon, 10.0).write(stage.site.path("clock.json")).unwrap();
    stage.wait_for("group list", "1 serving");

    for line in ["upgrade new --commit two", "group add"] {
        let mut command = stage.site.start(&format!("{line} --dir copy/tally-local"));
        eventually(|| {
            let said = command.output();
            assert!(!said.contains("Waiting for them"), "{said}");
            said.contains("topology lacks group 1").then_some(()).ok_or(said)
        });
        assert!(!command.ended().success());
    }
    for line in ["status", "group list"] {
        stage.wait_for(&format!("{line} --dir copy/tally-local"), "topology lacks group 1");
    }
    stage.site.fails("status --dir copy/tally-local", "topology lacks group 1");
    stage.site.fails("group drain 1 --dir copy/tally-local", "`tally group rebuild 1`");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_folder_misses_a_drained_group_until_that_is_removed() {
    let stage = Stage::serving(1);
    let mut old = stage.survey_from_a_copy().await;
    drop(stage.begin("group add"));
    stage.site.ok("group drain 1");
    stage.site.ok("role-tokens add --dir copy/tally-local");
    eventually(|| {
        let said = stage.site.run("role-tokens switch --dir copy/tally-local").unwrap_err();
        said.contains("topology lacks group 1").then_some(()).ok_or(said)
    });
    let refusal = old.begin_upgrade(new_build().into(), "two").await.unwrap_err();
    assert!(refusal.to_string().contains("topology lacks group 1"), "{refusal}");
    stage.call_off(1);
    eventually(|| stage.site.run("group remove 1"));
    old.begin_upgrade(new_build().into(), "two").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_folder_misses_a_group_that_only_the_log_still_knows() {
    let stage = Stage::serving(1);
    drop(stage.survey_from_a_copy().await);
    stage.finish(stage.begin("group add"));
    stage.lose_the_disks();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    let old = deployment::Deployment::open(stage.site.path("copy/tally-local")).unwrap();
    let mut survey = persist(async || Survey::of(&old).await).await;
    let refusal = survey.add_group(&[], Default::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("topology lacks group 1"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_folder_cannot_offer_a_gateway_key_that_was_replaced() {
    let stage = Stage::serving(1);
    let (site, deployment) = (&stage.site, stage.site.deployment());
    let restart = |role| stage.cluster.with_role(role).for_each(|process| process.restart().unwrap());
    let change_key = async || {
        site.ok("gateway add");
        restart(Role::Front);
        let key = persist(async || deployment::offer_gateway_key(&deployment).await).await;
        restart(Role::Ledger);
        persist(async || {
            let view: protocol::View = protocol::decode(&fetch(site, "/v1/view/0").await?)?;
            anyhow::ensure!(view.offer.entry.windows(key.0.len()).any(|it| it == key.0), "it is not offered");
            Ok(())
        })
        .await;
    };
    change_key().await;
    drop(stage.survey_from_a_copy().await);
    change_key().await;
    eventually(|| match site.run("gateway offer --dir copy/tally-local") {
        Err(said) if said.contains("has been replaced") => Ok(()),
        Ok(said) | Err(said) => Err(said),
    });
    eventually(|| site.run("gateway offer"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_folder_cannot_offer_a_gateway_key_that_was_abandoned() {
    let stage = Stage::serving(1);
    let (site, deployment) = (&stage.site, stage.site.deployment());
    let restart = |role| stage.cluster.with_role(role).for_each(|process| process.restart().unwrap());
    site.ok("gateway add");
    drop(stage.survey_from_a_copy().await);
    site.ok("gateway add");
    restart(Role::Front);
    let key = persist(async || deployment::offer_gateway_key(&deployment).await).await;
    restart(Role::Ledger);
    persist(async || {
        let view: protocol::View = protocol::decode(&fetch(site, "/v1/view/0").await?)?;
        anyhow::ensure!(view.offer.entry.windows(key.0.len()).any(|it| it == key.0), "it is not offered");
        Ok(())
    })
    .await;
    assert!(site.run("gateway offer --dir copy/tally-local").is_err(), "the abandoned key was taken");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_folder_cannot_take_the_offered_gateway_key_from_the_fronts() {
    let stage = Stage::serving(1);
    let site = &stage.site;
    let restart = || stage.cluster.with_role(Role::Front).for_each(|front| front.restart().unwrap());
    drop(stage.survey_from_a_copy().await);
    site.ok("gateway add");
    restart();
    eventually(|| site.run("gateway offer"));
    let copy = deployment::Deployment::open(site.path("copy/tally-local")).unwrap();
    let old_file = copy.machine("front-1").config(Role::Front);
    let before = fs::read(&old_file).unwrap();
    for step in ["add", "retire"] {
        let said = site.run(&format!("gateway {step} --dir copy/tally-local")).unwrap_err();
        assert!(said.contains("it is an old copy"), "{said}");
    }
    assert_eq!(fs::read(&old_file).unwrap(), before);

    // Once the key is lost everywhere, a new one is the only way on.
    fs::copy(&old_file, site.deployment().machine("front-1").config(Role::Front)).unwrap();
    restart();
    eventually(|| site.run("gateway add --dir copy/tally-local"));
}
