//! Draining a group, and removing it.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn of_two_drains_at_once_the_second_is_refused() {
    let stage = Stage::serving(2);
    // Both have read the configuration before either changes it.
    let (mut one, mut other) = (stage.survey().await, stage.survey().await);
    let groups = one.groups().unwrap();
    let outcomes = tokio::join!(one.drain(&groups[..1]), other.drain(&groups[1..]));
    let refusals: Vec<_> = [outcomes.0, outcomes.1].into_iter().filter_map(Result::err).collect();
    assert!(matches!(&refusals[..], [why] if why.to_string().contains("nowhere to upload")), "{refusals:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deployment_whose_groups_are_all_drained_says_so_and_can_be_brought_back() {
    let stage = Stage::serving(1);
    let ledger = stage.site.deployment().ledger().unwrap();
    for (group, line) in [(0, "group add --now"), (1, "upgrade new --commit two --now")] {
        persist(async || ledger.edit(|config| _ = config.drained.insert(GroupId(group))).await).await;
        stage.wait_for("status", "every group is drained");
        let said = stage.finish(stage.begin(line));
        assert!(said.contains(&format!("Group {} is ready", group + 1)), "{said}");
        let noon = Day(DAY.0 + 2 * (group + 1)).slots().start.plus(12).time();
        ClockPlan::starting_now(noon, 10.0).write(stage.site.path("clock.json")).unwrap();
        stage.wait_for("group list", &format!("{} serving", group + 1));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn with_tokens_a_dead_triple_that_is_hurried_out_loses_none_of_its_shards_coming_slots() {
    let stage = Stage::serving(2);
    let (deployment, tomorrow) = (stage.site.deployment(), DAY.slots().end);
    let closing = async || {
        let mut log = protocol::Catalog::new(deployment.trust()?.into());
        log.advance(deployment.ledger()?.follow(log.position().clone(), &log.trust().ledger).await?.0);
        let key = log.keys().find(|key| key.group == GroupId(0) && key.slots.contains(tomorrow));
        key.map(|key| log.closing(&key.public, tomorrow)).ok_or_else(|| anyhow::anyhow!("it has no key yet"))
    };
    assert_eq!(persist(async || closing().await).await, None);
    let dead = Vec::from_iter(stage.cluster.present().filter(|it| it.node().group == Some(GroupId(0))));
    dead.iter().for_each(|node| node.kill());
    eventually(|| stage.site.run("group drain 0 --now"));
    for node in dead {
        fs::remove_dir_all(node.data_folder()).unwrap();
        node.start().unwrap();
    }
    ClockPlan::starting_now(tomorrow.plus(3).time(), 10.0).write(stage.site.path("clock.json")).unwrap();
    let closed =
        persist(async || closing().await?.ok_or_else(|| anyhow::anyhow!("tomorrow is still open"))).await;
    assert_ne!(closed, protocol::Closing::Lost);
}

#[test]
fn the_only_group_that_runs_today_is_not_hurried_out_for_one_that_serves_later() {
    let stage = Stage::serving(2);
    stage.finish(stage.begin("group add"));
    stage.cluster.present().filter(|it| it.node().group == Some(GroupId(1))).for_each(|it| it.kill());
    stage.site.fails("group drain 0 --now", "nowhere to upload");
}

#[test]
fn a_command_that_waits_for_a_group_ends_when_that_group_is_drained() {
    let stage = Stage::serving(1);
    for (group, line) in [(1, "group add --weight 7"), (2, "group add")] {
        let mut waiting = stage.begin(line);
        stage.site.ok(&format!("group drain {group}"));
        assert!(
            !waiting.ended().success() && waiting.output().contains("called off"),
            "{}",
            waiting.output()
        );
    }
    stage.wait_for("group list", "0 serving");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_whose_keys_await_the_witnesses_is_not_taken_for_finished() {
    let stage = Stage::serving(1);
    drop(stage.begin("group add"));
    let ledger = stage.site.deployment().ledger().unwrap();
    let _silence = stage.silence_witnesses(2).await;
    stage.start_new_machines();
    // It takes effect, but is not answered until it has been witnessed.
    persist(async || {
        let drain = ledger.edit(|config| _ = config.drained.insert(GroupId(1)));
        _ = tokio::time::timeout(Duration::from_secs(1), drain).await;
        anyhow::ensure!(ledger.configuration().await?.drained.contains(&GroupId(1)), "it is not drained");
        Ok(())
    })
    .await;
    let list = stage.site.ok("group list");
    assert!(has_row(&list, "1 draining"), "{list}");
    stage.site.fails("group remove 1", "still needed");
    assert_eq!(stage.groups(), [0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_is_not_removed_by_a_log_that_may_be_behind() {
    let stage = Stage::serving(1);
    drop(stage.begin("group add"));
    stage.call_off(1);
    let silent: Vec<_> = stage.cluster.with_role(Role::Witness).take(2).collect();
    silent.iter().for_each(|witness| witness.kill());
    let (mut remove, mut retire) = (stage.site.start("group remove 1"), stage.site.start("gateway retire"));
    for command in [&mut remove, &mut retire] {
        assert!(!command.ended().success() && command.output().contains("witness"), "{}", command.output());
    }
    assert_eq!(stage.groups(), [0, 1]);
    silent.iter().for_each(|witness| witness.start().unwrap());
    eventually(|| stage.site.run("group remove 1"));
    assert_eq!(stage.groups(), [0]);
}

/// While they are silent, nobody can tell whether they have the only copy of another group's counts.
#[tokio::test(flavor = "multi_thread")]
async fn a_drained_group_is_not_called_finished_while_its_nodes_are_silent() {
    let stage = Stage::made(2, None);
    stage.start_group(None);
    let ledger = stage.site.deployment().ledger().unwrap();
    persist(async || ledger.edit(|config| _ = config.drained.insert(GroupId(1))).await).await;
    stage.start_group(Some(GroupId(0)));
    eventually(|| stage.site.run("build publish --commit one"));
    stage.cluster.wait_for_offer(crate::site::PATIENCE).await.unwrap();
    let list = eventually(|| stage.site.run("group list"));
    assert!(crate::site::has_row(&list, "1 draining") && list.contains("aggregator-1-3"), "{list}");

    let mut waiting = stage.site.start("group drain 1 --wait");
    waiting.wait_for("may keep other groups' counts");
    stage.start_group(Some(GroupId(1)));
    let (status, said) = (waiting.ended(), waiting.output());
    assert!(status.success() && said.contains("can be stopped now"), "{said}");
}
