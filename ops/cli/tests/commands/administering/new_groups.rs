//! Adding a group.

use super::*;

#[test]
fn an_interrupted_group_add_carries_on_with_the_same_group() {
    let stage = Stage::serving(1);
    // It is killed twice while it waits, and the machines are started before it is given a third time.
    (0..2).for_each(|_| drop(stage.begin("group add")));
    assert_eq!(stage.groups(), [0, 1]);
    stage.start_new_machines();
    stage.wait_for("group list", "1 ready");
    let said = stage.finish(stage.site.start("group add"));
    assert!(said.contains("Group 1 is ready"), "{said}");

    // Only a command that did not end is carried on, and only by the same command.
    let _waiting = ["group add", "group add --weight 7"].map(|line| stage.begin(line));
    assert_eq!(stage.groups(), [0, 1, 2, 3]);
}

#[test]
fn a_group_that_is_added_while_an_upgrade_waits_is_upgraded_too() {
    let (stage, new) = (Stage::serving(1), Hash::of(&new_build()).short());
    let frozen = || stage.cluster.with_role(Role::Aggregator).take(2);
    frozen().for_each(|node| node.pause());
    let mut upgrade = stage.site.start("upgrade new --commit two --now");
    upgrade.wait_for("Waiting for most nodes");
    let adding = stage.begin("group add --weight 7 --now");
    frozen().for_each(|node| node.resume());
    stage.finish(adding);
    stage.finish(upgrade);
    let noon = Day(DAY.0 + 2).slots().start.plus(12).time();
    ClockPlan::starting_now(noon, 10.0).write(stage.site.path("clock.json")).unwrap();
    stage.wait_for("group list", &format!("0 serving 3 {new} 50"));
    stage.wait_for("group list", &format!("1 serving 3 {new} 7"));
    eventually(|| {
        stage.site.run("status").and_then(|it| (it.matches(&new).count() == 6).then_some(()).ok_or(it))
    });
}

#[test]
fn a_group_that_is_added_while_role_tokens_are_rotated_accepts_both_sets() {
    let stage = Stage::serving(1);
    stage.site.ok("role-tokens add");
    drop(stage.begin("group add"));
    let callers = |machine: &str| {
        let path = stage.site.deployment().machine(machine).path().join("node.json");
        serde_json::from_slice::<serde_json::Value>(&fs::read(path).unwrap()).unwrap()["callers"].clone()
    };
    assert_eq!(callers("aggregator-1-1"), callers("aggregator-0-1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_keeps_its_weight_although_the_topology_does_not_name_it() {
    let stage = Stage::serving(1);
    drop(stage.begin("group add --weight 5"));
    // As when its machines were copied into an older topology by hand.
    edit(&stage.site.path("tally-local/admin/topology.toml"), |topology| drop(topology.remove("weights")));
    drop(stage.begin("group add"));
    let ledger = stage.site.deployment().ledger().unwrap();
    let document = persist(async || ledger.configuration().await).await.document;
    assert_eq!(document.groups[&GroupId(1)].weight.to_string(), "5");
}
