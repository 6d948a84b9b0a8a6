//! The commands of `docs/changing.md` when they are interrupted, given at the same time, or given the wrong thing.

use std::{fs, path::Path, process::Command, time::Duration};

use deployment::{Binaries, Cluster, Options, Phase, Role, Shape, Survey, Topology, init, read_toml};
use endorsing::Signer;
use front::api;
use ledger_client::{Directory, LedgerError, Power, Powers, PowersConfig, SchemaVersion};
use platform::{ClockPlan, Seed};
use protocol::{Day, Endorsers, Entry, GroupId, Hash, Model, Subject, chip_id};
use rustix::process::Signal;
use transport::Problem;

use crate::{
    running::{fetch, persist},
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
    // Both have read the directory before either changes it.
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
        let drain = Directory { drained: [GroupId(group)].into(), ..Directory::default() };
        persist(async || ledger.amend(&drain).await).await;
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
    let stage = Stage::serving(1);
    let mut upgrade = stage.begin("upgrade new --commit two --now");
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

#[test]
fn a_command_that_waits_for_a_group_ends_when_that_group_is_drained() {
    let stage = Stage::serving(1);
    for (group, line) in [(1, "upgrade new --commit two"), (2, "group add")] {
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
    let silent: Vec<_> = stage.cluster.with_role(Role::Witness).take(2).collect();
    silent.iter().for_each(|witness| witness.kill());
    stage.start_new_machines();
    // It takes effect, but is not answered until it has been witnessed.
    let drain = Directory { drained: [GroupId(1)].into(), ..Directory::default() };
    persist(async || {
        _ = tokio::time::timeout(Duration::from_secs(1), ledger.amend(&drain)).await;
        anyhow::ensure!(ledger.directory().await?.includes(&drain), "it is not drained");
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
    assert!(stage.site.ok("group drain 1").contains("can be stopped now"));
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
fn an_upgrade_logs_only_a_program_and_makes_no_successor_for_one_that_never_served() {
    let stage = Stage::serving(1);
    let (new, tally) = (new_build(), fs::read(TALLY).unwrap());
    for wrong in [&b"a line of text\n"[..], &new[..new.len() / 2], &tally] {
        fs::write(stage.site.path("wrong"), wrong).unwrap();
        let mut upgrade = stage.site.start("upgrade wrong --commit two");
        assert!(!upgrade.ended().success() && upgrade.output().contains("Nothing was logged"));
    }
    fs::write(stage.site.path("wrong"), [&new[..], b"?"].concat()).unwrap();
    drop(stage.begin("upgrade wrong --commit two"));
    let _never_started = stage.cluster.follow_topology().unwrap();
    let upgrade = stage.begin("upgrade new --commit two");
    assert_eq!(stage.groups(), [0, 1, 2]);
    stage.finish(upgrade);
    stage.wait_for("group list", "1 finished");
}

#[test]
fn an_upgrade_uses_the_token_that_it_is_given() {
    let stage = Stage::serving(1);
    let token = stage.site.ok("token create deployer --role publisher");
    fs::write(stage.site.path("tally-local/admin/publisher.token"), "one-that-no-front-accepts-any-longer")
        .unwrap();
    eventually(|| stage.site.run(&format!("job list --token {}", token.trim())));
    stage.finish(stage.begin(&format!("upgrade new --commit two --token {}", token.trim())));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_waits_for_as_many_endorsers_as_the_ledger_demands() {
    let parties = [1, 2, 3].map(|seed| Signer::new(&[seed; 32]));
    let keys = parties.iter().enumerate().map(|(at, it)| (format!("party-{at}"), it.key())).collect();
    let stage = Stage::made(1, Some(Endorsers { quorum: 2, keys }));
    let (site, deployment) = (&stage.site, stage.site.deployment());
    // As from step 2 of "Replace an endorser" until step 4, while `public/endorsers.toml` still says 2.
    for ledger in stage.cluster.with_role(Role::Ledger) {
        edit(&deployment.machine(&ledger.node().machine).config(Role::Ledger), |config| {
            config["endorsers"]["quorum"] = 3.into();
        });
    }
    stage.cluster.start_all().unwrap();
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
    let upgrade = stage.begin("upgrade new --commit two");
    stage.start_new_machines();
    eventually(|| {
        site.run("audit entries")
            .and_then(|all| (all.matches("group 1, ").count() >= 2).then_some(()).ok_or(all))
    });
    assert_eq!(stage.survey().await.phase(GroupId(1)).await.unwrap(), Phase::Joining);
    endorse(&parties[2..], &[new]).await;
    stage.finish(upgrade);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_has_forgotten_that_a_first_group_was_removed_can_be_told_again() {
    // The folder is as `tally group remove 1` leaves it, and the directory as the loss of the ledger's disks does.
    let stage = Stage::made(2, None);
    edit(&stage.site.path("tally-local/admin/topology.toml"), |topology| {
        let is_kept = |machine: &toml::Value| !machine["name"].as_str().unwrap().starts_with("aggregator-1");
        topology["machine"].as_array_mut().unwrap().retain(is_kept);
    });
    let cluster = Cluster::start(stage.site.deployment(), Binaries::beside(TALLY)).unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    assert!(stage.site.ok("group drain 1").contains("removed already"));
    let ledger = cluster.deployment().ledger().unwrap();
    persist(async || {
        let Directory { drained, removed, .. } = ledger.directory().await?;
        anyhow::ensure!(drained == removed && removed == [GroupId(1)].into(), "{drained:?}, {removed:?}");
        Ok(())
    })
    .await;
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
        let path = stage.site.deployment().machine(machine).path().join("aggregator-host.json");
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
    // As docs/tokens.md says to do when the seed has leaked.
    edit(&site.path("issuer-1/issuer.toml"), |config| {
        config["seeds"].as_array_mut().unwrap().insert(0, toml::Value::try_from(Seed::generate()).unwrap());
    });
    let seeds = read_toml::<toml::Table>(&site.path("issuer-1/issuer.toml")).unwrap()["seeds"].clone();
    for line in ["role-tokens add", "gateway add"] {
        assert!(site.ok(line).contains("tally machine update"));
    }
    let said =
        machines.map(|name| site.ok(&format!("machine update tally-local/machines/{name} --dir {name}")));
    assert!(
        said[0].contains("keeps its own seeds.") && !said[1..].concat().contains("keeps its own"),
        "{said:?}"
    );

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
    let [installed, operators] = both("aggregator-0-1/aggregator-host.json")
        .map(|it| serde_json::from_slice::<serde_json::Value>(&fs::read(it).unwrap()).unwrap());
    assert_eq!(installed, operators);

    site.ok("init --dir other");
    for wrong in ["other/machines/ledger-1", "tally-local/machines/ledger-2"] {
        site.fails(&format!("machine update {wrong} --dir ledger-1"), "another machine or deployment");
    }
}

#[test]
fn a_grant_that_was_taken_out_only_on_a_fronts_machine_stays_out_when_that_is_replaced() {
    let stage = Stage::serving(1);
    let (site, front) = (&stage.site, stage.cluster.process("front-1").unwrap());
    let (path, token) = (
        site.deployment().machine("front-1").config(Role::Front),
        site.deployment().token(api::Role::Reader),
    );
    let (operators_copy, line) =
        (fs::read(&path).unwrap(), format!("job list --token {}", token.unwrap().reveal()));
    let is_accepted = || {
        eventually(|| match site.run(&line) {
            Ok(_) => Ok(true),
            Err(said) => {
                if said.contains("HTTP 401") {
                    Ok(false)
                } else {
                    Err(said)
                }
            }
        })
    };
    edit(&path, |config| config["grants"].as_array_mut().unwrap().clear());
    front.restart().unwrap();
    assert!(!is_accepted());

    front.kill();
    fs::write(&path, operators_copy).unwrap();
    site.ok("machine replace front-1");
    front.start().unwrap();
    assert!(!is_accepted(), "the token works again");
    stage.wait_for("status", "it ignores the reader's grant");

    eventually(|| {
        let entries = site.run("audit entries")?;
        (entries.matches("is revoked").count() == 3).then_some(()).ok_or(entries)
    });
    stage.lose_the_directory();
    front.start().unwrap();
    assert!(!is_accepted(), "the token works again once the directory is lost");

    edit(&path, |config| config["powers"]["revision"] = 1.into());
    front.restart().unwrap();
    assert!(is_accepted(), "the operator cannot give it again on purpose");
}

#[test]
fn a_later_grant_that_was_taken_out_while_the_directory_was_lost_stays_out() {
    let stage = Stage::made(1, None);
    let (site, front) = (&stage.site, stage.cluster.process("front-1").unwrap());
    let path = site.deployment().machine("front-1").config(Role::Front);
    // As if every power had been added since `tally init`.
    edit(&path, |config| config["powers"]["first"].as_array_mut().unwrap().clear());
    let (old_copy, token) = (fs::read(&path).unwrap(), site.deployment().token(api::Role::Reader).unwrap());
    let is_accepted = || {
        eventually(|| match site.run(&format!("job list --token {}", token.reveal())) {
            Err(said) if !said.contains("HTTP 401") => Err(said),
            outcome => Ok(outcome.is_ok()),
        })
    };
    stage.cluster.start_all().unwrap();
    assert!(is_accepted());
    // Once this is witnessed, so is all that was logged before it.
    eventually(|| site.run("build publish --commit one"));
    let entries = eventually(|| site.run("audit entries"));
    assert!(entries.contains("gained the power") && !entries.contains("is revoked"), "{entries}");

    stage.lose_the_directory();
    edit(&path, |config| config["grants"].as_array_mut().unwrap().clear());
    front.start().unwrap();
    assert!(!is_accepted());
    fs::write(&path, old_copy).unwrap();
    front.restart().unwrap();
    assert!(!is_accepted(), "the token works again");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_endorser_that_was_taken_out_only_on_the_machines_stays_out_when_their_folders_are_copied_over() {
    let stage = Stage::made(1, None);
    let deployment = stage.site.deployment();
    let ousted = deployment.trial_endorsers().unwrap().remove(0);
    let mut operators_copies = Vec::new();
    for process in [Role::Ledger, Role::Front].into_iter().flat_map(|role| stage.cluster.with_role(role)) {
        let path = deployment.machine(&process.node().machine).config(process.node().role);
        operators_copies.push((process, fs::read(&path).unwrap(), path.clone()));
        edit(&path, |config| {
            let keys = config["endorsers"]["keys"].as_table_mut().unwrap();
            keys.retain(|_, key| key.as_str() != Some(&ousted.key().0.to_string()));
        });
    }
    stage.cluster.start_all().unwrap();
    let (api, ledger) = (deployment.api(api::Role::Reader).unwrap(), deployment.ledger().unwrap());
    let signed = ousted.endorse(&deployment.trust().unwrap(), [Subject::Build(Hash::default())].into(), DAY);
    let is_heeded_by_the_front = async || match api.log_endorsement(&signed).await {
        Err(error) if error.is_transient() => Err(error),
        outcome => Ok(outcome.is_ok()),
    };
    assert!(!persist(is_heeded_by_the_front).await);
    persist(async || {
        anyhow::ensure!(
            ledger.directory().await?.powers.len() == operators_copies.len(),
            "not all are recorded"
        );
        Ok(())
    })
    .await;

    for (process, copy, path) in &operators_copies {
        fs::write(path, copy).unwrap();
        process.restart().unwrap();
    }
    assert!(
        !persist(async || ledger.endorsers().await).await.includes(&ousted.key()),
        "the ledger heeds it again"
    );
    assert!(!persist(is_heeded_by_the_front).await, "the front heeds it again");
    stage.wait_for("status", "it ignores the endorser");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_that_was_raised_only_on_the_machines_stays_until_the_revision_is_raised() {
    let stage = Stage::made(1, None);
    let deployment = stage.site.deployment();
    let nodes =
        Vec::from_iter([Role::Ledger, Role::Front].into_iter().flat_map(|it| stage.cluster.with_role(it)));
    let set = |revision: i64, quorum: i64| {
        for node in nodes.iter().map(|process| process.node()) {
            edit(&deployment.machine(&node.machine).config(node.role), |config| {
                config["powers"]["revision"] = revision.into();
                config["endorsers"]["quorum"] = quorum.into();
            });
        }
    };
    let ledger = deployment.ledger().unwrap();
    let restart_with = async |revision, quorum| {
        set(revision, quorum);
        nodes.iter().for_each(|process| process.kill());
        nodes.iter().for_each(|process| process.start().unwrap());
        // The front has read the directory once it answers a token.
        eventually(|| stage.site.run("job list"));
        let record = persist(async || fetch(&stage.site, "/api/transparency").await).await;
        let at_the_front =
            serde_json::from_slice::<serde_json::Value>(&record).unwrap()["endorsers_needed"].as_u64();
        (persist(async || ledger.endorsers().await).await.quorum, at_the_front.unwrap())
    };
    set(0, 3);
    stage.cluster.start_all().unwrap();
    eventually(|| {
        let entries = stage.site.run("audit entries")?;
        (entries.matches("is revoked").count() == nodes.len()).then_some(()).ok_or(entries)
    });

    assert_eq!(restart_with(0, 2).await, (3, 3), "an old file lowered it");
    stage.wait_for("status", "it demands 3 endorsers");
    stage.lose_the_directory();
    assert_eq!(restart_with(0, 2).await, (3, 3), "it is forgotten with the directory");
    assert_eq!(restart_with(1, 2).await, (2, 2), "the operator cannot lower it on purpose");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_names_a_ledger_replica_whose_powers_can_no_longer_be_recorded() {
    let stage = Stage::serving(1);
    let (deployment, replica) = (stage.site.deployment(), stage.cluster.process("ledger-1").unwrap());
    let path = deployment.machine("ledger-1").config(Role::Ledger);
    // In the course of its life, it has lost 1,024 endorsers.
    let config: ledger::Config = read_toml(&path).unwrap();
    let first = (0..1024u32).map(|number| Hash::of(&number.to_be_bytes())).collect();
    let (powers, ledger) =
        (Powers::new(PowersConfig { first, ..config.powers }, []), deployment.ledger().unwrap());
    persist(async || ledger.record_powers(&powers).await).await;

    edit(&path, |config| config["endorsers"]["quorum"] = 3.into());
    replica.restart().unwrap();
    stage.wait_for("status", "its endorsers and quorum are not remembered");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broken_front_revokes_no_other_nodes_powers_and_only_so_many_of_its_own() {
    let stage = Stage::serving(1);
    let config: front::Config =
        read_toml(&stage.site.deployment().machine("front-1").config(Role::Front)).unwrap();
    let ledger = ledger_client::Ledger::new(config.ledger, &config.token);
    let refusal = async |config| {
        let powers = Powers::new(config, []);
        persist(async || match ledger.record_powers(&powers).await {
            Err(LedgerError::Refused(why)) if why.status.is_client_error() => Ok(why.status.as_u16()),
            outcome => outcome.map(|_| 200),
        })
        .await
    };
    assert_eq!(refusal(PowersConfig { node: "ledger-1/ledger".into(), ..config.powers.clone() }).await, 403);
    for (numbers, status) in [(0..1000u32, 200), (1000..1100, 409)] {
        let first = numbers.map(|number| Hash::of(&number.to_be_bytes())).collect();
        assert_eq!(refusal(PowersConfig { first, ..config.powers.clone() }).await, status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broken_front_that_hangs_up_early_revokes_no_more_than_one_that_waits() {
    let stage = Stage::serving(1);
    let config: front::Config =
        read_toml(&stage.site.deployment().machine("front-1").config(Role::Front)).unwrap();
    let ledger = ledger_client::Ledger::new(config.ledger, &config.token);
    // It waits a little longer each time, until it has had an answer.
    let mut patience = Duration::from_micros(500);
    for round in 0u32.. {
        let first = (0..600u32).map(|it| Hash::of_parts(&[&round.to_be_bytes(), &it.to_be_bytes()]));
        let powers = Powers::new(PowersConfig { first: first.collect(), ..config.powers.clone() }, []);
        if tokio::time::timeout(patience, ledger.record_powers(&powers)).await.is_ok() {
            break;
        }
        patience = patience.mul_f64(1.05);
    }
    let operator = stage.site.deployment().ledger().unwrap();
    let Directory { revoked, powers, .. } =
        persist(async || operator.amend(&Directory::default()).await).await.directory;
    let uncounted = revoked.iter().filter(|id| !powers.values().any(|all| all.contains(id)));
    assert_eq!(uncounted.count(), 0, "revocations were logged that its bound does not count");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_from_before_the_revision_was_raised_keeps_every_power_that_was_never_taken_out() {
    let stage = Stage::serving(1);
    let (site, front) = (&stage.site, stage.cluster.process("front-1").unwrap());
    let path = site.deployment().machine("front-1").config(Role::Front);
    let (operators_copy, config) = (fs::read(&path).unwrap(), read_toml::<front::Config>(&path).unwrap());
    let ledger = site.deployment().ledger().unwrap();
    let ignored = async || {
        let config: front::Config = read_toml(&path).unwrap();
        let powers = Powers::new(config.powers.clone(), config.given_powers());
        let directory = persist(async || {
            let directory = ledger.amend(&Directory::default()).await?.directory;
            anyhow::ensure!(powers.news_for(&directory).is_none(), "its powers are not recorded yet");
            Ok(directory)
        })
        .await;
        Vec::from_iter(config.given_powers().into_iter().filter(|it| !powers.heeds(it, &directory)))
    };
    // The relay's token is left out by mistake, and put back as `tally status` says.
    edit(&path, |config| config["relay_tokens"].as_array_mut().unwrap().clear());
    front.restart().unwrap();
    assert_eq!(ignored().await, []);
    fs::write(&path, &operators_copy).unwrap();
    front.restart().unwrap();
    stage.wait_for("status", "it ignores the relay token");
    edit(&path, |config| config["powers"]["revision"] = 1.into());
    front.restart().unwrap();
    assert_eq!(ignored().await, []);

    fs::write(&path, &operators_copy).unwrap();
    front.restart().unwrap();
    assert_eq!(ignored().await, [Power(format!("the relay token {}", config.relay_tokens[0]))]);
    eventually(|| site.run("job list"));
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
    let (site, name) = (Site::initialised(), "aggregator-0-1");
    let source = site.deployment().machine(name);
    assert!(
        Command::new("cp").arg("-rT").arg(source.path()).arg(site.path(name)).status().unwrap().success()
    );
    let path = site.path(name).join("aggregator-host.json");
    let read = || serde_json::from_slice::<serde_json::Value>(&fs::read(&path).unwrap()).unwrap();
    let mut expected = read();
    expected["outage_after_ms"] = 12_345.into();
    let mut before_admission = expected.clone();
    before_admission["chip_endorsements"] = serde_json::json!([]);
    fs::write(&path, before_admission.to_string()).unwrap();
    let update = format!("machine update tally-local/machines/{name} --dir {name}");
    site.ok(&update);
    assert!(read() == expected, "it lacks the endorsements, or has lost its setting");

    site.ok(&format!("machine replace {name}"));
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
    let note = eventually(|| fs::read_to_string(data.with_extension("build")).map_err(|why| why.to_string()));
    assert!(note.starts_with(&Hash::of(&old_build()).to_string()), "it runs another build than its group");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_drains_from_two_copies_of_the_folder_the_second_is_refused() {
    let stage = Stage::serving(2);
    let (mut one, mut other) = (stage.survey().await, stage.survey_from_a_copy().await);
    let groups = one.groups().unwrap();
    let outcomes = tokio::join!(one.drain(&groups[..1]), other.drain(&groups[1..]));
    assert!(outcomes.0.is_err() || outcomes.1.is_err(), "every group was drained");
    let refusals: Vec<_> = [outcomes.0, outcomes.1].into_iter().filter_map(Result::err).collect();
    assert!(matches!(&refusals[..], [why] if why.to_string().contains("nowhere to upload")), "{refusals:?}");

    // However the two were timed, the ledger refuses the other drain from one who has not seen this, and takes a repeat.
    let ledger = stage.site.deployment().ledger().unwrap();
    let drained = persist(async || ledger.amend(&Directory::default()).await).await.directory.drained;
    for id in [0, 1].map(GroupId) {
        let drain = Directory { drained: [id].into(), ..Directory::default() };
        assert_eq!(persist(async || ledger.amend_checked(0, &drain).await).await, drained.contains(&id));
    }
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
    eventually(|| stage.site.run("group remove 1"));
    old.begin_upgrade(new_build().into(), "two").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_folder_misses_a_group_that_only_the_log_still_knows() {
    let stage = Stage::serving(1);
    drop(stage.survey_from_a_copy().await);
    stage.finish(stage.begin("group add"));
    stage.lose_the_directory();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    let old = deployment::Deployment::open(stage.site.path("copy/tally-local")).unwrap();
    let mut survey = persist(async || Survey::of(&old).await).await;
    let refusal = survey.add_group(&[], Default::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("topology lacks group 1"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_that_was_removed_holds_up_nothing_once_an_earlier_directory_is_back() {
    let stage = Stage::serving(1);
    drop(stage.begin("group add"));
    let ledger = stage.site.deployment().ledger().unwrap();
    let earlier = persist(async || ledger.amend(&Directory::default()).await).await;
    stage.site.ok("group drain 1");
    eventually(|| stage.site.run("group remove 1"));
    stage.lose_the_directory();
    persist(async || ledger.give_back(&earlier).await).await;
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    stage.survey().await.require_every_group().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_only_the_directory_has_holds_up_nothing() {
    let stage = Stage::serving(1);
    let nowhere = ledger_client::Addresses { hosts: Vec::new(), partials: Vec::new() };
    let (added, gone) = ([(GroupId(7), nowhere)].into(), [GroupId(7)]);
    let changes = Directory { added, drained: gone.into(), removed: gone.into(), ..Directory::default() };
    let ledger = stage.site.deployment().ledger().unwrap();
    persist(async || ledger.amend(&changes).await).await;
    let survey = persist(async || {
        anyhow::ensure!(ledger.directory().await?.includes(&changes), "this replica is behind");
        Survey::of(&stage.site.deployment()).await
    });
    survey.await.require_every_group().unwrap();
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
    // It can tell only while a replica of the ledger shows it the log.
    eventually(|| match site.run("gateway offer --dir copy/tally-local") {
        Err(said) if said.contains("has been replaced") => Ok(()),
        Ok(said) | Err(said) => Err(said),
    });
    eventually(|| site.run("gateway offer"));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue O7v"]
#[should_panic(expected = "the abandoned key was taken")]
async fn known_issue_o7v_a_copy_of_the_folder_cannot_offer_a_gateway_key_that_was_abandoned() {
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
async fn a_revocation_that_only_a_fronts_copy_kept_is_logged_again() {
    let stage = Stage::serving(1);
    let (ledger, trust) =
        (stage.site.deployment().ledger().unwrap(), stage.site.deployment().trust().unwrap());
    stage.cluster.with_role(Role::Witness).for_each(|witness| witness.kill());
    let token = Hash::of(b"stolen");
    let revocation = Directory { revoked: [token].into(), ..Directory::default() };
    let copy = persist(async || {
        _ = tokio::time::timeout(Duration::from_secs(1), ledger.amend(&revocation)).await;
        let copy = ledger.directory_copy().await?;
        anyhow::ensure!(copy.directory.includes(&revocation), "it is not revoked");
        Ok(copy)
    })
    .await;
    // No witness has heard of its entry.
    stage.lose_the_directory();
    stage.cluster.with_role(Role::Witness).for_each(|witness| witness.start().unwrap());
    persist(async || ledger.give_back(&copy).await).await;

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
async fn a_request_for_a_particular_group_does_not_take_over_an_upgrades() {
    let stage = Stage::serving(1);
    drop(stage.begin("upgrade new --commit two"));
    // Now its group is in the topology alone, as when the upgrade is killed just after it has written that.
    stage.lose_the_directory();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    stage.wait_for("group list", "0 serving");
    let group = stage.survey().await.add_group(&[], "3".parse().unwrap()).await.unwrap();
    assert_eq!((group.id, group.build), (GroupId(2), Some(Hash::of(&old_build()))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_keeps_its_weight_although_the_topology_does_not_name_it() {
    let stage = Stage::serving(1);
    drop(stage.begin("group add --weight 5"));
    // As when its machines were copied into an older topology by hand.
    edit(&stage.site.path("tally-local/admin/topology.toml"), |topology| drop(topology.remove("weights")));
    drop(stage.begin("group add"));
    let ledger = stage.site.deployment().ledger().unwrap();
    let directory = persist(async || ledger.amend(&Directory::default()).await).await.directory;
    assert_eq!(directory.weights[&GroupId(1)].weight.to_string(), "5");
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
            machine.insert("witness".into(), port);
        });
    }
    site.ok("machine update tally-local/machines/server-c --dir installed");
    site.fails(
        "machine update tally-local/machines/witness-1 --dir installed",
        "another machine or deployment",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_groups_number_is_not_given_again_after_the_directory_is_lost_and_the_folder_restored() {
    let stage = Stage::serving(1);
    drop(stage.survey_from_a_copy().await);
    // Its machines have not started, so the log has no key of it.
    assert_eq!(stage.survey().await.add_group(&[], Default::default()).await.unwrap().id, GroupId(1));
    stage.lose_the_directory();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| stage.site.run("build publish --commit one"));
    let restored = deployment::Deployment::open(stage.site.path("copy/tally-local")).unwrap();
    let mut survey = persist(async || Survey::of(&restored).await).await;
    assert_eq!(survey.add_group(&[], Default::default()).await.unwrap().id, GroupId(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_that_was_applied_after_the_directory_was_lost_outlasts_the_old_copy() {
    apply_a_schema_after_a_loss(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_that_follows_an_early_one_that_was_given_back_keeps_the_later_columns() {
    apply_a_schema_after_a_loss(true).await;
}

async fn apply_a_schema_after_a_loss(early_one_returns: bool) {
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
    let older = persist(async || ledger.amend(&Directory::default()).await).await;
    (2..=3).for_each(|count| drop(eventually(|| apply(&columns[..count]))));
    let old = persist(async || ledger.amend(&Directory::default()).await).await;
    stage.lose_the_directory();
    stage.cluster.process("front-1").unwrap().start().unwrap();
    eventually(|| site.run("build publish --commit one"));

    let refusal =
        eventually(|| apply(&columns[3..]).err().filter(|it| it.contains("column one")).ok_or("no".into()));
    assert!(refusal.contains("cannot be removed"), "{refusal}");
    if early_one_returns {
        persist(async || ledger.give_back(&older).await).await;
        eventually(|| match apply(&["one", "four"]) {
            Ok(said) => panic!("two columns were taken away: {said}"),
            Err(said) => said.contains("column two cannot be removed").then_some(()).ok_or(said),
        });
    }
    eventually(|| apply(&columns));
    persist(async || ledger.give_back(&old).await).await;
    let current = persist(async || ledger.amend(&Directory::default()).await).await.directory;
    assert!(current.schema.unwrap().text.contains("name = 'four'"), "the old schema came back");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_schemas_that_were_checked_against_the_same_one_the_second_is_refused() {
    let stage = Stage::serving(1);
    let ledger = stage.site.deployment().ledger().unwrap();
    let count =
        persist(async || ledger.amend(&Directory::default()).await).await.directory.withdrawals().count();
    for (serial, replaces, is_taken) in
        [(1, None, true), (2, None, false), (1, None, true), (3, Some(1), true)]
    {
        let schema = Some(SchemaVersion { serial, text: query::Schema::EXAMPLE.into(), replaces });
        let changes = Directory { schema, ..Directory::default() };
        assert_eq!(persist(async || ledger.amend_checked(count, &changes).await).await, is_taken, "{serial}");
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
    let (site, name) = (Site::initialised(), "aggregator-0-1");
    let listener = transport::listen(&site.node(name).address(deployment::Service::Status)).await.unwrap();
    let refuse = axum::Router::new().fallback(async || Problem::unavailable("disk_full", "its disk is full"));
    let server = tokio::spawn(transport::serve(listener, refuse));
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
    fn lose_the_directory(&self) {
        for process in [Role::Front, Role::Ledger].into_iter().flat_map(|role| self.cluster.with_role(role)) {
            process.kill();
            fs::remove_dir_all(process.data_folder()).unwrap();
        }
        self.cluster.with_role(Role::Ledger).for_each(|process| process.start().unwrap());
    }

    fn groups(&self) -> Vec<u64> {
        let list: Vec<serde_json::Value> = serde_json::from_str(&self.site.ok("group list --json")).unwrap();
        list.iter().map(|group| group["id"].as_u64().unwrap()).collect()
    }

    #[track_caller]
    fn wait_for(&self, line: &str, words: &str) {
        eventually(|| {
            let said = self.site.run(line).unwrap_or_else(|complaint| complaint);
            has_row(&said, words).then_some(()).ok_or(said)
        });
    }

    /// Returns once the command waits for machines.
    fn begin(&self, line: &str) -> Up {
        let mut command = self.site.start(line);
        command.wait_for("Waiting for them");
        command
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
