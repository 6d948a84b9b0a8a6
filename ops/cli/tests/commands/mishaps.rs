//! The commands of `docs/changing.md` when they are interrupted, given at the same time, or given the wrong thing.

use std::{fs, path::Path, process::Command, time::Duration};

use configuration::Configuration;
use deployment::{Binaries, Cluster, Options, Role, Shape, Survey, Topology, init, read_toml};
use endorsing::Signer;
use front::api;
use platform::{ClockPlan, Seed};
use protocol::{Day, Endorsers, Entry, GroupId, Hash, Model, Subject, chip_id};
use rustix::process::Signal;
use transport::Problem;

use crate::{
    running::{fetch, persist, until_started},
    site::{Site, TALLY, Up, eventually, has_row},
};

const DAY: Day = Day(21_915);

/// A deployment with tokens, whose new machines run only once the test starts them.
struct Stage {
    cluster: Cluster,
    site: Site,
}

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

#[tokio::test(flavor = "multi_thread")]
async fn op9_a_hurried_upgrade_after_a_drain_leaves_every_phone_a_group() {
    let stage = Stage::serving(2);
    stage.wait_for("group list", "1 serving");
    stage.site.ok("group drain 0");
    stage.finish(stage.site.start("upgrade new --commit two --now"));
    assert_eq!(stage.survey().await.vacant_until(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn rs40_with_tokens_a_dead_triple_that_is_hurried_out_loses_none_of_its_shards_coming_slots() {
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
fn op40_the_only_group_that_runs_today_is_not_hurried_out_for_one_that_serves_later() {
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

#[test]
fn an_upgrade_logs_only_a_program_and_a_later_one_calls_it_off() {
    let stage = Stage::serving(1);
    let (new, tally) = (new_build(), fs::read(TALLY).unwrap());
    for wrong in [&b"a line of text\n"[..], &new[..new.len() / 2], &tally] {
        fs::write(stage.site.path("wrong"), wrong).unwrap();
        let mut upgrade = stage.site.start("upgrade wrong --commit two");
        assert!(!upgrade.ended().success() && upgrade.output().contains("Nothing was logged"));
    }
    fs::write(stage.site.path("wrong"), [&new[..], b"?"].concat()).unwrap();
    stage.cluster.with_role(Role::Aggregator).for_each(|node| node.kill());
    let mut mistaken = stage.site.start("upgrade wrong --commit two");
    let wrong = Hash::of(&[&new[..], b"?"].concat()).to_string();
    eventually(|| {
        stage.site.run("config show --json").and_then(|all| all.contains(&wrong).then_some(()).ok_or(all))
    });
    let upgrade = stage.site.start("upgrade new --commit two");
    assert!(!mistaken.ended().success() && mistaken.output().contains("called off"), "{}", mistaken.output());
    stage.cluster.start_all().unwrap();
    stage.finish(upgrade);
    assert_eq!(stage.groups(), [0]);
    stage.wait_for("group list", &format!("0 serving 3 {}", Hash::of(&new).short()));
}

#[test]
fn a_token_that_was_made_and_never_shown_is_shown_by_a_repeat() {
    let (stage, line) = (Stage::serving(1), "token create robot --role reader");
    // The command cannot print, so it ends as if its answer had been lost.
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!stage.site.command(line).stdout(full).output().unwrap().status.success());
    assert!(stage.site.ok("token list").contains("robot"));
    let token = stage.site.ok(line);
    eventually(|| stage.site.run(&format!("job list --token {}", token.trim())));
    assert_eq!(stage.site.ok("token list").matches("robot").count(), 1);
    stage.site.fails(line, "named robot already");
}

#[test]
fn an_upgrade_uses_the_token_that_it_is_given() {
    let stage = Stage::serving(1);
    let token = stage.site.ok("token create deployer --role publisher");
    fs::write(stage.site.path("tally-local/admin/publisher.token"), "one-that-no-front-accepts-any-longer")
        .unwrap();
    eventually(|| stage.site.run(&format!("job list --token {}", token.trim())));
    stage.finish(stage.site.start(&format!("upgrade new --commit two --token {}", token.trim())));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_waits_for_as_many_endorsers_as_the_ledger_demands() {
    let parties = [1, 2, 3].map(|seed| Signer::new(&[seed; 32]));
    let keys = parties.iter().enumerate().map(|(at, it)| (format!("party-{at}"), it.key())).collect();
    let stage = Stage::made(1, Some(Endorsers { quorum: 2, keys }));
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
    let upgrade = site.start("upgrade new --commit two");
    stage.wait_for("status", &format!("it cannot run build {}:", Hash::of(&new_build()).short()));
    stage.wait_for("group list", &format!("0 serving 3 {}", Hash::of(&old_build()).short()));
    endorse(&parties[2..], &[new]).await;
    stage.finish(upgrade);
}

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

#[test]
fn rotating_tokens_and_gateway_keys_keeps_what_was_set_on_a_machine() {
    let site = Site::initialised();
    let machines = ["issuer-1", "front-1", "ledger-1", "aggregator-0-1"];
    for name in machines {
        let copy = Command::new("cp")
            .arg("-rT")
            .arg(site.deployment().machine(name).path())
            .arg(site.path(name))
            .status();
        assert!(copy.unwrap().success());
    }
    assert!(
        Command::new("cp")
            .arg("-rT")
            .args(["front-1", "old"].map(|it| site.path(it)))
            .status()
            .unwrap()
            .success()
    );
    // As docs/tokens.md says to do when the seed has leaked.
    edit(&site.path("issuer-1/issuer.toml"), |config| {
        config["seeds"].as_array_mut().unwrap().insert(0, toml::Value::try_from(Seed::generate()).unwrap());
    });
    let seeds = read_toml::<toml::Table>(&site.path("issuer-1/issuer.toml")).unwrap()["seeds"].clone();
    let _cluster = Cluster::start(site.deployment(), Binaries::beside(TALLY)).unwrap();
    for line in ["role-tokens add", "gateway add"] {
        assert!(site.ok(line).contains("tally machine update"));
    }
    let said =
        machines.map(|name| site.ok(&format!("machine update tally-local/machines/{name} --dir {name}")));
    assert!(
        said[0].contains("keeps its own seeds.") && !said[1..].concat().contains("keeps its own"),
        "{said:?}"
    );

    site.fails("machine update old --dir front-1", "so it is an old copy");

    let both =
        |file: &str| [file.to_owned(), format!("tally-local/machines/{file}")].map(|it| site.path(&it));
    let [installed, mut expected] =
        both("issuer-1/issuer.toml").map(|it| read_toml::<toml::Table>(&it).unwrap());
    expected["seeds"] = seeds;
    assert_eq!(installed, expected);
    for file in ["front-1/front.toml", "ledger-1/ledger.toml"] {
        let [installed, operators] = both(file).map(|it| read_toml::<toml::Table>(&it).unwrap());
        assert_eq!(installed, operators);
    }
    let [installed, operators] = both("aggregator-0-1/node.json")
        .map(|it| serde_json::from_slice::<serde_json::Value>(&fs::read(it).unwrap()).unwrap());
    assert_eq!(installed, operators);

    site.ok("init --dir other");
    for wrong in ["other/machines/ledger-1", "tally-local/machines/ledger-2"] {
        site.fails(&format!("machine update {wrong} --dir ledger-1"), "another machine or deployment");
    }
}

#[test]
fn a_grant_that_was_taken_out_stays_out_when_an_old_file_gives_it() {
    let stage = Stage::serving(1);
    let (site, front) = (&stage.site, stage.cluster.process("front-1").unwrap());
    let token = site.deployment().token(api::Role::Reader).unwrap();
    let grants = site.ok("config show").parse::<toml::Table>().unwrap()["fronts"]["grants"].clone();
    assert!(stage.accepts(token.reveal()));
    site.configure(|config| config["fronts"]["grants"].as_array_mut().unwrap().clear());
    front.restart().unwrap();
    assert!(!stage.accepts(token.reveal()));

    front.kill();
    let path = site.deployment().machine("front-1").config(Role::Front);
    edit(&path, |file| _ = file.insert("grants".into(), grants.clone()));
    site.fails("machine replace front-1", "has `grants`");
    site.fails(&format!("run front {}", path.display()), "has `grants`");
    edit(&path, |file| _ = file.remove("grants"));
    site.ok("machine replace front-1");
    front.start().unwrap();
    assert!(!stage.accepts(token.reveal()), "the token works again");

    stage.lose_the_disks();
    front.start().unwrap();
    assert!(!stage.accepts(token.reveal()), "the token works again once the ledger's disks are lost");

    site.configure(|config| config["fronts"]["grants"] = grants.clone());
    assert!(stage.accepts(token.reveal()), "the operator cannot give it again on purpose");
}

#[test]
fn a_restarted_front_honours_no_token_until_the_witnesses_have_confirmed_the_ledgers_log() {
    let stage = Stage::serving(1);
    let (site, token) = (&stage.site, stage.site.ok("token create later --role reader"));
    assert!(stage.accepts(token.trim()));
    let nodes = || [Role::Front, Role::Ledger].into_iter().flat_map(|role| stage.cluster.with_role(role));
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success())
    };
    nodes().for_each(|node| node.kill());
    nodes().for_each(|node| copy(&node.data_folder(), &site.path(&node.node().name)));
    stage.cluster.start_all().unwrap();
    site.ok("token revoke later");

    nodes().chain(stage.cluster.with_role(Role::Witness)).for_each(|node| node.kill());
    for node in nodes() {
        fs::remove_dir_all(node.data_folder()).unwrap();
        copy(&site.path(&node.node().name), &node.data_folder());
        node.start().unwrap();
    }
    stage.wait_for("status", "waits to hear what its witnesses hold");
    // The front may not listen yet.
    eventually(|| {
        let said = site.run(&format!("job list --token {}", token.trim())).unwrap_err();
        said.contains("does not know which tokens are revoked").then_some(()).ok_or(said)
    });
    stage.cluster.start_all().unwrap();
    assert!(!stage.accepts(token.trim()), "the token works again");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_endorser_that_was_taken_out_stays_out_when_old_files_name_it() {
    let stage = Stage::serving(1);
    let (site, deployment) = (&stage.site, stage.site.deployment());
    let ousted = deployment.trial_endorsers().unwrap().remove(0);
    site.configure(|config| {
        let oust = |it: &mut toml::Value| {
            it["keys"]
                .as_table_mut()
                .unwrap()
                .retain(|_, key| key.as_str() != Some(&ousted.key().0.to_string()))
        };
        oust(&mut config["endorsers"]);
        oust(&mut config["fronts"]["endorsers"]);
    });
    stage.restart_with_first_endorsers();
    let (api, ledger) = (deployment.api(api::Role::Reader).unwrap(), deployment.ledger().unwrap());
    let signed = ousted.endorse(&deployment.trust().unwrap(), [Subject::Build(Hash::default())].into(), DAY);
    let is_heeded_by_the_front = async || match api.log_endorsement(&signed).await {
        Err(error) if error.is_transient() => Err(error),
        outcome => Ok(outcome.is_ok()),
    };
    assert!(
        !persist(async || ledger.endorsers().await).await.includes(&ousted.key()),
        "the ledger heeds it again"
    );
    assert!(!persist(is_heeded_by_the_front).await, "the front heeds it again");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_that_was_raised_stays_until_the_operator_lowers_it() {
    let stage = Stage::serving(1);
    let set = |quorum: i64| {
        stage.site.configure(|config| {
            config["endorsers"]["quorum"] = quorum.into();
            config["fronts"]["endorsers"]["quorum"] = quorum.into();
        })
    };
    let ledger = stage.site.deployment().ledger().unwrap();
    let after_a_restart = async || {
        stage.restart_with_first_endorsers();
        // The front has read the configuration once it answers a token.
        eventually(|| stage.site.run("job list"));
        let record = persist(async || fetch(&stage.site, "/api/transparency").await).await;
        let at_the_front =
            serde_json::from_slice::<serde_json::Value>(&record).unwrap()["endorsers_needed"].as_u64();
        (persist(async || ledger.endorsers().await).await.quorum, at_the_front.unwrap())
    };
    set(3);
    assert_eq!(after_a_restart().await, (3, 3), "an old file lowered it");
    stage.lose_the_disks();
    assert_eq!(after_a_restart().await, (3, 3), "it is forgotten with the ledger's disks");
    set(2);
    assert_eq!(after_a_restart().await, (2, 2), "the operator cannot lower it on purpose");
}

#[test]
fn settings_that_are_old_or_unusable_are_refused_and_change_nothing() {
    let stage = Stage::serving(1);
    let (site, old) = (&stage.site, stage.site.ok("config show"));
    site.configure(|config| _ = config["fronts"]["grants"].as_array_mut().unwrap().pop());
    let current = site.ok("config show");
    // It may be repeated, as after it was interrupted.
    site.ok("config apply config.toml");
    let mut without_fronts: toml::Table = current.parse().unwrap();
    without_fronts.remove("fronts").unwrap();
    for (text, refusal) in [
        (&*old, "has changed since"),
        (&current.replace("quorum = 2", "quorum = 1"), "at least 2"),
        (&current.replace("grants", "granted"), "unknown field"),
        (&without_fronts.to_string(), "leaves a front with no settings"),
    ] {
        fs::write(site.path("config.toml"), text).unwrap();
        site.fails("config apply config.toml", refusal);
    }
    assert_eq!(site.ok("config show"), current);
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_who_ask_for_made_up_blobs_keep_no_phone_from_a_model() {
    let stage = Stage::serving(1);
    let (site, deployment) = (&stage.site, stage.site.deployment());
    let (ledger, weights) = (deployment.ledger().unwrap(), transport::Bytes::from_static(b"weights"));
    let hash =
        persist(async || ledger.put_blob(ledger_client::Visibility::Public, weights.clone()).await).await;
    let model = [Entry::Model(Model { version: 1, files: [("weights".into(), hash)].into() })];
    persist(async || ledger.append(&model).await).await;
    // It is on the front's disk, and not yet in its memory.
    let spare = deployment.machine("front-1").data(Role::Front).join(format!("public-{hash}"));
    persist(async || fs::metadata(&spare)).await;

    // Each stranger now holds his turn for as long as he can.
    stage.cluster.with_role(Role::Ledger).for_each(|process| process.pause());
    let was_refused = tokio::sync::Notify::new();
    let stranger = async |number: u32| {
        loop {
            let refusal = fetch(site, &format!("/v1/blobs/{number:064x}")).await.unwrap_err();
            if refusal.to_string().contains("too many blobs") {
                was_refused.notify_one();
            }
        }
    };
    let phone = async {
        was_refused.notified().await;
        fetch(site, &format!("/v1/blobs/{hash}")).await
    };
    tokio::select! {
        _ = futures_util::future::join_all((0..20).map(stranger)) => unreachable!(),
        fetched = phone => assert_eq!(fetched.expect("the strangers kept a phone from its model"), weights),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn short_requests_that_name_a_large_file_take_only_so_much_of_a_fronts_memory() {
    let stage = Stage::serving(1);
    let deployment = stage.site.deployment();
    let (ledger, file) = (deployment.ledger().unwrap(), transport::Bytes::from(vec![7; 16 << 20]));
    let hash = persist(async || ledger.put_blob(ledger_client::Visibility::Public, file.clone()).await).await;
    let status = format!("/proc/{}/status", stage.cluster.process("front-1").unwrap().pid().unwrap());
    let peak_mib = || {
        let status = fs::read_to_string(&status).unwrap();
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap()
            >> 10
    };
    let (before, (client, front)) = (peak_mib(), crate::running::to_front(&stage.site));
    let client = client.with_token(deployment.token(api::Role::Publisher).unwrap());
    let body =
        transport::Bytes::from(serde_json::json!({ "measurement": hash, "commit": "large" }).to_string());
    let publish = async || {
        let answer =
            client.call(transport::Method::POST, &front, "/api/builds", body.clone(), crate::site::PATIENCE);
        anyhow::Ok(answer.await?.ok()?)
    };
    futures_util::future::join_all((0..100).map(|_| persist(publish))).await;
    assert!(peak_mib() - before < 500, "the front grew by {} MiB", peak_mib() - before);
}

#[test]
fn an_update_brings_a_machine_the_endorsements_of_its_own_chip_and_of_no_other() {
    let (stage, name) = (Stage::made(1, None), "aggregator-0-1");
    let site = &stage.site;
    let source = site.deployment().machine(name);
    assert!(
        Command::new("cp").arg("-rT").arg(source.path()).arg(site.path(name)).status().unwrap().success()
    );
    let path = site.path(name).join("node.json");
    let read = || serde_json::from_slice::<serde_json::Value>(&fs::read(&path).unwrap()).unwrap();
    let mut expected = read();
    expected["reserve_bytes"] = 12_345.into();
    let mut before_admission = expected.clone();
    before_admission["chip_endorsements"] = serde_json::json!([]);
    fs::write(&path, before_admission.to_string()).unwrap();
    let update = format!("machine update tally-local/machines/{name} --dir {name}");
    site.ok(&update);
    assert!(read() == expected, "it lacks the endorsements, or has lost its setting");

    // A node's replacement is logged.
    stage.start_group(None);
    eventually(|| site.run(&format!("machine replace {name}")));
    site.fails(&update, "has another chip");
}

#[test]
fn a_replica_that_loses_its_disk_after_an_installation_runs_its_groups_build() {
    let site = Site::initialised();
    fs::write(site.path("installed"), old_build()).unwrap();
    let mut up = site.start("up --aggregator installed");
    up.wait_for("Ready at");
    assert!(up.signal(Signal::INT).success());
    let data = site.deployment().machine("aggregator-0-1").data(Role::Aggregator);
    fs::remove_dir_all(data.with_file_name("")).unwrap();
    fs::write(site.path("installed"), new_build()).unwrap();
    let _up = site.start("up --aggregator installed");
    let kept =
        |binary: Vec<u8>| fs::metadata(data.with_extension("builds").join(Hash::of(&binary).to_string()));
    eventually(|| kept(old_build()).map_err(|why| why.to_string()));
    assert!(kept(new_build()).is_err(), "it runs another build than its group");
}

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

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_is_acknowledged_only_once_it_would_outlive_the_ledgers_disks() {
    let stage = Stage::serving(1);
    let (ledger, trust) =
        (stage.site.deployment().ledger().unwrap(), stage.site.deployment().trust().unwrap());
    let silence = stage.silence_witnesses(4).await;
    let token = Hash::of(b"stolen");
    let revoke = async || ledger.edit(|config| _ = config.revoked.insert(token)).await;
    persist(async || {
        assert!(revoke().await.is_err(), "no witness has heard of it");
        anyhow::ensure!(ledger.configuration().await?.revoked.contains(&token), "it is not revoked");
        Ok(())
    })
    .await;
    assert!(revoke().await.is_err(), "a repeat was acknowledged, since it changes nothing");
    stage.lose_the_disks();
    stage.redirect_the_ledger("");
    drop(silence);
    persist(revoke).await;
    for replica in stage.cluster.with_role(Role::Ledger) {
        replica.kill();
        fs::remove_dir_all(replica.data_folder()).unwrap();
    }
    stage.cluster.with_role(Role::Ledger).for_each(|replica| replica.start().unwrap());

    let entry = Entry::Withdrawal(protocol::Withdrawal::Revoked(token)).id();
    persist(async || {
        let mut catalog = protocol::Catalog::new(trust.clone().into());
        catalog.advance(ledger.follow(Default::default(), &trust.ledger).await?.0);
        anyhow::ensure!(catalog.index_of(&entry).is_some(), "the revocation is not in the log");
        Ok(())
    })
    .await;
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

#[test]
fn a_machine_whose_group_was_removed_can_be_updated_for_its_one_other_role() {
    let site = Site::empty();
    site.ok("init --topology @examples/topology.toml");
    let source = site.deployment().machine("server-c").path().to_owned();
    assert!(
        Command::new("cp").arg("-rT").arg(&source).arg(site.path("installed")).status().unwrap().success()
    );
    edit(&site.path("installed/machine.toml"), |machine| drop(machine.remove("front").unwrap()));
    edit(&source.join("machine.toml"), |machine| {
        machine.retain(|key, _| !["front", "aggregator"].contains(&key))
    });
    site.ok("machine update tally-local/machines/server-c --dir installed");
    site.fails(
        "machine update tally-local/machines/server-b --dir installed",
        "another machine or deployment",
    );

    // The other role may be one that has no tokens to update.
    for path in [site.path("installed/machine.toml"), source.join("machine.toml")] {
        edit(&path, |machine| {
            let port = machine.remove("ledger").unwrap();
            machine.insert("keeper".into(), port);
        });
    }
    site.ok("machine update tally-local/machines/server-c --dir installed");
    site.fails(
        "machine update tally-local/machines/witness-1 --dir installed",
        "another machine or deployment",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_column_is_lost_with_the_ledgers_disks_or_by_an_old_folder() {
    let stage = Stage::serving(1);
    let (site, ledger) = (&stage.site, stage.site.deployment().ledger().unwrap());
    let apply = |columns: &[&str]| {
        let column = |name| format!("[[column]]\nname = '{name}'\nof = 'warnings'\nvalues = ['a']\n");
        let text = query::Schema::EXAMPLE.to_owned() + &columns.iter().map(column).collect::<String>();
        fs::write(site.path("schema.toml"), text).unwrap();
        site.run("schema apply schema.toml")
    };
    let columns = ["one", "two", "three", "four"];
    eventually(|| apply(&columns[..1]));
    let older = fs::read(site.deployment().schema_path()).unwrap();
    (2..=3).for_each(|count| drop(eventually(|| apply(&columns[..count]))));
    stage.lose_the_disks();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| site.run("build publish --commit one"));

    let refusal =
        eventually(|| apply(&columns[3..]).err().filter(|it| it.contains("column one")).ok_or("no".into()));
    assert!(refusal.contains("cannot be removed"), "{refusal}");
    fs::write(site.deployment().schema_path(), older).unwrap();
    eventually(|| match apply(&["one", "four"]) {
        Ok(said) => panic!("two columns were taken away: {said}"),
        Err(said) => said.contains("column two cannot be removed").then_some(()).ok_or(said),
    });
    eventually(|| apply(&columns));
    stage.lose_the_disks();
    let current = persist(async || ledger.configuration().await).await.document;
    assert!(current.schema.contains("name = 'four'"), "the old schema came back");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_schemas_that_were_checked_against_the_same_one_the_second_is_refused() {
    let stage = Stage::serving(1);
    let ledger = stage.site.deployment().ledger().unwrap();
    let mut read = Vec::new();
    for (serial, replaces, is_taken) in [(1, 0, true), (2, 0, false), (1, 0, true), (3, 3, true)] {
        read.push(persist(async || ledger.configuration().await).await);
        let mut edited = read[replaces].clone();
        edited.document.schema += &format!("# {serial}\n");
        let swap = read[replaces].swap_for(edited, Hash::default());
        assert_eq!(persist(async || ledger.swap(&swap).await).await, is_taken, "{serial}");
    }
}

#[test]
fn a_deployment_is_not_made_with_a_program_that_is_no_aggregator() {
    let site = Site::empty();
    site.fails("init --aggregator /bin/true", "is not a tally-aggregator");
    assert!(!site.path("tally-local").exists());
}

#[test]
fn an_upgrade_refuses_a_program_that_is_no_aggregator() {
    let stage = Stage::serving(1);
    let upgrade = stage.site.start("upgrade /bin/true --commit two");
    let said = eventually(|| {
        let said = upgrade.output();
        if said.contains("logged") { Ok(said) } else { Err(said) }
    });
    assert!(said.contains("Nothing was logged"), "it was logged as a build");
}

#[test]
fn a_deployment_starts_again_with_its_own_build_after_another_was_installed() {
    let site = Site::initialised();
    site.forget_own_builds();
    for binary in [old_build(), new_build()] {
        fs::write(site.path("installed"), binary).unwrap();
        let mut up = site.start("up --aggregator installed");
        up.wait_for("Ready at");
        site.ok("build publish --commit one");
        let status = eventually(|| site.run("status"));
        assert_eq!(status.matches(&Hash::of(&old_build()).short()).count(), 3, "{status}");
        assert!(up.signal(Signal::INT).success());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_refuses_for_a_full_disk_is_not_taken_for_lost() {
    let (Stage { cluster, site }, name) = (&Stage::serving(1), "aggregator-0-1");
    cluster.process(name).unwrap().kill();
    let listener = transport::listen(&site.node(name).address(deployment::Service::Status)).await.unwrap();
    let refuse = axum::Router::new().fallback(async || Problem::unavailable("disk_full", "its disk is full"));
    let identity = site.deployment().identity(&site.node(name)).unwrap();
    let server = tokio::spawn(transport::serve_as(listener, identity, refuse));
    let config = site.deployment().machine(name).config(Role::Aggregator);
    let before = fs::read(&config).unwrap();
    for command in ["replace", "lost"] {
        site.fails(&format!("machine {command} {name}"), "is not lost. It says: its disk is full");
    }
    assert_eq!(fs::read(&config).unwrap(), before);

    server.abort();
    eventually(|| site.run(&format!("machine replace {name}")));
    assert_ne!(fs::read(&config).unwrap(), before);
}

impl Stage {
    /// So many witnesses cosign nothing more, though their keepers still answer the ledger.
    async fn silence_witnesses(&self, count: usize) -> tokio::task::JoinSet<std::convert::Infallible> {
        let (mut servers, mut moves) = (tokio::task::JoinSet::new(), String::new());
        for witness in self.cluster.with_role(Role::Witness).take(count) {
            let address = witness.node().address(deployment::Service::Main);
            let identity = self.cluster.deployment().identity(witness.node()).unwrap();
            let (listener, client) = (transport::listen("127.0.0.1:0").await.unwrap(), identity.client());
            moves += &format!("{address} {}\n", listener.local_addr().unwrap());
            let carry = async move |head, body| {
                let request = axum::http::Request::from_parts(head, body);
                let answer = client.send(&address, request, Duration::from_secs(60)).await;
                answer.map(|it| (it.status, it.headers, it.body)).or(Err(transport::StatusCode::BAD_GATEWAY))
            };
            servers.spawn(transport::serve_as(
                listener,
                identity,
                axum::Router::new().route("/register", axum::routing::post(carry)),
            ));
        }
        self.redirect_the_ledger(&moves);
        // So that they are dialled again.
        self.cluster.with_role(Role::Witness).take(count).for_each(|witness| witness.restart().unwrap());
        servers
    }

    fn redirect_the_ledger(&self, moves: &str) {
        for replica in self.cluster.with_role(Role::Ledger) {
            let folder = self.cluster.deployment().machine(&replica.node().machine);
            fs::write(folder.path().join(transport::MOVES_FILE), moves).unwrap();
        }
    }

    /// Nothing is started. The file `new` is another build.
    fn made(groups: u8, endorsers: Option<Endorsers>) -> Self {
        let site = Site::empty();
        ClockPlan::starting_now(DAY.slots().start.plus(1).time(), 1.0)
            .write(site.path("clock.json"))
            .unwrap();
        fs::write(site.path("new"), new_build()).unwrap();
        let shape = Shape { groups, tokens: true, ..Shape::default() };
        let topology = Topology { endorsers, ..Topology::local(shape, &site.loopback.address()) };
        let options =
            Options { no_noise_jobs: true, clock_plan: Some(site.path("clock.json")), ..Options::default() };
        let deployment = init(&topology, site.path("tally-local"), options).unwrap();
        Self { cluster: Cluster::new(deployment, Binaries::beside(TALLY)).unwrap(), site }
    }

    fn serving(groups: u8) -> Self {
        let stage = Self::made(groups, None);
        stage.cluster.start_all().unwrap();
        eventually(|| stage.site.run("build publish --commit one"));
        (0..groups).for_each(|group| stage.wait_for("group list", &format!("{group} serving")));
        until_started(&stage.cluster);
        stage
    }

    async fn survey(&self) -> Survey {
        Survey::of(&self.site.deployment()).await.unwrap()
    }

    /// As from a second operator's copy of the deployment's folder.
    async fn survey_from_a_copy(&self) -> Survey {
        let mut copy = Command::new("tar");
        copy.args(["--create", "--file=copy.tar", "--exclude=data", "--exclude=logs", "tally-local"]);
        let mut unpack = Command::new("tar");
        unpack.args(["--extract", "--file=copy.tar", "--one-top-level=copy"]);
        for mut command in [copy, unpack] {
            assert!(command.current_dir(&self.site.folder).status().unwrap().success());
        }
        Survey::of(&deployment::Deployment::open(self.site.path("copy/tally-local")).unwrap()).await.unwrap()
    }

    /// Every disk of the ledger and of the front is emptied. The ledger starts again, and the front does not.
    fn lose_the_disks(&self) {
        for process in [Role::Front, Role::Ledger].into_iter().flat_map(|role| self.cluster.with_role(role)) {
            process.kill();
            fs::remove_dir_all(process.data_folder()).unwrap();
        }
        self.cluster.with_role(Role::Ledger).for_each(|process| process.start().unwrap());
    }

    /// Restarts the ledger and the front once each has refused a file that names the first endorsers, as release 0.1's did.
    fn restart_with_first_endorsers(&self) {
        let (deployment, roles) = (self.site.deployment(), [Role::Ledger, Role::Front]);
        let first = toml::Value::try_from(deployment.endorsers().unwrap()).unwrap();
        for process in roles.into_iter().flat_map(|role| self.cluster.with_role(role)) {
            process.kill();
            let path = deployment.machine(&process.node().machine).config(process.node().role);
            edit(&path, |file| _ = file.insert("endorsers".into(), first.clone()));
            self.site.fails(&format!("run {} {}", process.node().role, path.display()), "has `endorsers`");
            edit(&path, |file| _ = file.remove("endorsers"));
        }
        self.cluster.start_all().unwrap();
    }

    /// The front's first verdict on `token`.
    fn accepts(&self, token: &str) -> bool {
        eventually(|| match self.site.run(&format!("job list --token {token}")) {
            Err(said) if !said.contains("HTTP 401") => Err(said),
            outcome => Ok(outcome.is_ok()),
        })
    }

    fn groups(&self) -> Vec<u64> {
        let list: Vec<serde_json::Value> = serde_json::from_str(&self.site.ok("group list --json")).unwrap();
        list.iter().map(|group| group["id"].as_u64().unwrap()).collect()
    }

    #[track_caller]
    fn wait_for(&self, line: &str, words: &str) {
        self.site.wait_for_row(line, words);
    }

    /// Returns once the command waits for machines.
    fn begin(&self, line: &str) -> Up {
        let mut command = self.site.start(line);
        command.wait_for("Waiting for them");
        command
    }

    /// Drains a group whose machines never started, and lets the days pass for which other nodes have given it keys.
    fn call_off(&self, group: u32) {
        self.site.ok(&format!("group drain {group}"));
        self.site.ok(&format!("machine lost aggregator-{group}-1 aggregator-{group}-2 aggregator-{group}-3"));
        let noon = Day(DAY.0 + 2).slots().start.plus(12).time();
        ClockPlan::starting_now(noon, 1.0).write(self.site.path("clock.json")).unwrap();
        self.wait_for("group list", &format!("{group} finished"));
    }

    /// With `None`, all but the nodes. Any node would at once give every configured shard its keys for two days.
    fn start_group(&self, group: Option<GroupId>) {
        self.cluster.present().filter(|it| it.node().group == group).for_each(|it| it.start().unwrap());
    }

    fn start_new_machines(&self) {
        self.cluster.follow_topology().unwrap().into_iter().for_each(|process| process.start().unwrap());
    }

    /// Starts the machines that the command waits for, and returns what it said.
    #[track_caller]
    fn finish(&self, mut command: Up) -> String {
        self.start_new_machines();
        assert!(command.ended().success(), "{}", command.output());
        command.output()
    }
}

fn old_build() -> Vec<u8> {
    fs::read(Binaries::beside(TALLY).aggregator).unwrap()
}

fn new_build() -> Vec<u8> {
    [old_build(), b"!".into()].concat()
}

fn edit(path: &Path, change: impl FnOnce(&mut toml::Table)) {
    let mut table = read_toml(path).unwrap();
    change(&mut table);
    fs::write(path, toml::to_string(&table).unwrap()).unwrap();
}
