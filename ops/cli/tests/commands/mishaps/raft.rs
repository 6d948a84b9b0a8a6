//! What can befall only a Raft group, above all while an upgrade gives it nodes for successors.

use super::*;

#[test]
fn a_group_that_is_added_while_an_upgrade_waits_is_upgraded_too() {
    let stage = Stage::serving_on(Core::Raft, 1);
    let mut upgrade = stage.begin("upgrade new --commit two --core segments --now");
    let withheld = stage.cluster.follow_topology().unwrap();
    stage.finish(stage.begin("group add --weight 7 --now"));
    withheld.iter().for_each(|process| process.start().unwrap());
    upgrade.wait_for("Group 3 runs from");
    stage.finish(upgrade);
    let (list, new) = (stage.site.ok("group list"), Hash::of(&new_build()).short());
    for row in ["0 draining", &format!("1 ready 3 {new}"), "2 draining", &format!("3 ready 3 {new}")] {
        assert!(has_row(&list, row), "{list}");
    }
    let noon = Day(DAY.0 + 2).slots().start.plus(12).time();
    ClockPlan::starting_now(noon, 10.0).write(stage.site.path("clock.json")).unwrap();
    stage.wait_for("group list", &format!("1 serving 3 {new} 50"));
    stage.wait_for("group list", &format!("3 serving 3 {new} 7"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_for_a_particular_group_does_not_take_over_an_upgrades() {
    let stage = Stage::serving_on(Core::Raft, 1);
    drop(stage.begin("upgrade new --commit two --core segments"));
    // Now its group is in the topology alone, as when the upgrade is killed just after it has written that.
    let ledger = stage.site.deployment().ledger().unwrap();
    persist(async || ledger.edit(|config| _ = config.document.groups.remove(&GroupId(1))).await).await;
    stage.wait_for("group list", "0 serving");
    let group = stage.survey().await.add_group(&[], "3".parse().unwrap()).await.unwrap();
    assert_eq!((group.id, group.build), (GroupId(2), Some(Hash::of(&old_build()))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_groups_number_is_not_given_again_after_the_ledgers_disks_are_lost_and_the_folder_restored() {
    // Its machines have not started, so the log has no key of it.
    assert_eq!(add_a_group_before_and_after_a_restore(Core::Raft).await.unwrap(), GroupId(2));
}

#[test]
fn a_command_that_waits_for_a_group_ends_when_that_group_is_drained() {
    let stage = Stage::serving_on(Core::Raft, 1);
    for (group, line) in [(1, "upgrade new --commit two --core segments"), (2, "group add")] {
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

#[test]
fn an_upgrade_logs_only_a_program_and_makes_no_successor_for_one_that_never_served() {
    let stage = Stage::serving_on(Core::Raft, 1);
    let (new, tally) = (new_build(), fs::read(TALLY).unwrap());
    for wrong in [&b"a line of text\n"[..], &new[..new.len() / 2], &tally] {
        fs::write(stage.site.path("wrong"), wrong).unwrap();
        let mut upgrade = stage.site.start("upgrade wrong --commit two --core raft");
        assert!(!upgrade.ended().success() && upgrade.output().contains("Nothing was logged"));
    }
    fs::write(stage.site.path("wrong"), [&new[..], b"?"].concat()).unwrap();
    drop(stage.begin("upgrade wrong --commit two --core raft"));
    let _never_started = stage.cluster.follow_topology().unwrap();
    let upgrade = stage.begin("upgrade new --commit two --core raft");
    assert_eq!(stage.groups(), [0, 1, 2]);
    stage.finish(upgrade);
    stage.wait_for("group list", "1 finished");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_waits_for_as_many_endorsers_as_the_ledger_demands() {
    let parties = [1, 2, 3].map(|seed| Signer::new(&[seed; 32]));
    let keys = parties.iter().enumerate().map(|(at, it)| (format!("party-{at}"), it.key())).collect();
    let stage = Stage::made(Core::Raft, 1, Some(Endorsers { quorum: 2, keys }));
    let (site, deployment) = (&stage.site, stage.site.deployment());
    // As from step 2 of "Replace an endorser" until step 4, while `public/endorsers.toml` still says 2.
    stage.cluster.start_all().unwrap();
    site.configure(|config| config["endorsers"]["quorum"] = 3.into());
    eventually(|| site.run("build publish --commit one"));
    let (api, trust) = (deployment.api(api::Role::Reader).unwrap(), deployment.trust().unwrap());
    let endorse = async |parties: &[Signer], subjects: &[Subject]| {
        for party in parties {
            let signed = party.endorse(&trust, subjects.iter().copied().collect(), DAY);
            persist(async || api.log_endorsement(&signed).await).await;
        }
    };
    let machines = ["aggregator-0-1", "aggregator-0-2", "aggregator-0-3"];
    let chips = machines
        .map(|it| Subject::Chip(chip_id(&deployment.machine(it).chip_evidence().unwrap().certificate)));
    let [old, new] = [old_build(), new_build()].map(|binary| Subject::Build(Hash::of(&binary)));
    endorse(&parties, &[&chips[..], &[old]].concat()).await;
    eventually(|| site.run(&format!("machine admit {}", machines.join(" "))));
    machines.iter().for_each(|name| stage.cluster.process(name).unwrap().restart().unwrap());
    stage.wait_for("group list", "0 serving");

    endorse(&parties[..2], &[new]).await;
    let upgrade = stage.begin("upgrade new --commit two --core segments");
    stage.start_new_machines();
    eventually(|| {
        site.run("audit entries")
            .and_then(|all| (all.matches("group 1, ").count() >= 2).then_some(()).ok_or(all))
    });
    assert_eq!(stage.survey().await.phase(GroupId(1)).await.unwrap(), Phase::Joining);
    endorse(&parties[2..], &[new]).await;
    stage.finish(upgrade);
}

#[test]
fn a_replica_that_loses_its_disk_after_an_installation_runs_its_groups_build() {
    let site = Site::initialised_with("--core raft");
    fs::write(site.path("installed"), old_build()).unwrap();
    let mut up = site.start("up --aggregator installed");
    up.wait_for("Ready at");
    assert!(up.signal(Signal::INT).success());
    let data = site.deployment().machine("aggregator-0-1").data(Role::Aggregator);
    fs::remove_dir_all(data.with_file_name("")).unwrap();
    fs::write(site.path("installed"), new_build()).unwrap();
    let _up = site.start("up --aggregator installed");
    let note = eventually(|| fs::read_to_string(data.with_extension("build")).map_err(|why| why.to_string()));
    assert!(note.starts_with(&Hash::of(&old_build()).to_string()), "it runs another build than its group");
}

#[tokio::test(flavor = "multi_thread")]
async fn op9_a_hurried_upgrade_after_a_drain_leaves_every_phone_a_group() {
    let stage = Stage::serving_on(Core::Raft, 2);
    stage.wait_for("group list", "1 serving");
    stage.site.ok("group drain 0");
    stage.finish(stage.begin("upgrade new --commit two --core segments --now"));
    assert_eq!(stage.survey().await.vacant_until(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn rs40_with_tokens_one_hurried_drain_closes_a_dead_groups_coming_slots() {
    let stage = Stage::serving_on(Core::Raft, 2);
    let (deployment, tomorrow) = (stage.site.deployment(), DAY.slots().end);
    let closing = async || {
        let mut log = protocol::Catalog::new(deployment.trust()?.into());
        log.advance(deployment.ledger()?.follow(log.position().clone(), &log.trust().ledger).await?.0);
        let key = log.keys().find(|key| key.group == GroupId(0) && key.slots.contains(tomorrow));
        key.map(|key| log.closing(&key.public, tomorrow)).ok_or_else(|| anyhow::anyhow!("it has no key yet"))
    };
    assert_eq!(persist(async || closing().await).await, None);
    stage.cluster.present().filter(|it| it.node().group == Some(GroupId(0))).for_each(|it| it.kill());
    eventually(|| stage.site.run("group drain 0 --now"));
    persist(async || {
        anyhow::ensure!(closing().await? == Some(protocol::Closing::Unused), "tomorrow is still open");
        Ok(())
    })
    .await;
}

#[test]
fn op41_an_upgrade_does_not_drain_the_only_running_group_for_a_dead_successor() {
    let stage = Stage::serving_on(Core::Raft, 1);
    drop(stage.begin("upgrade new --commit two --core raft"));
    stage.start_new_machines();
    stage.wait_for("group list", "1 ready");
    stage.cluster.present().filter(|it| it.node().group == Some(GroupId(1))).for_each(|it| it.kill());
    let said = stage.site.run("upgrade new --commit two --core raft").unwrap_err();
    assert!(said.contains("nowhere to upload"), "{said}");
}

#[test]
fn an_upgrade_waits_for_nodes_that_have_died_and_drains_nothing_meanwhile() {
    let (stage, line) = (Stage::serving_on(Core::Raft, 1), "upgrade new --commit two --core segments");
    drop(stage.begin(line));
    stage.start_new_machines();
    stage.wait_for("group list", "1 ready");
    stage.cluster.present().filter(|it| it.node().group == Some(GroupId(1))).for_each(|it| it.kill());
    let upgrade = stage.begin(line);
    stage.wait_for("status", "aggregator-1-1 does not answer");
    assert!(has_row(&stage.site.ok("group list"), "0 serving"), "{}", upgrade.output());
    stage.start_group(Some(GroupId(1)));
    assert!(stage.finish(upgrade).contains("Group 0 is offered until"));
}
