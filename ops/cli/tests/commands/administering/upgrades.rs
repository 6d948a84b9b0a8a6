//! Upgrading the aggregator, and which build a machine runs.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_hurried_upgrade_after_a_drain_leaves_every_phone_a_group() {
    let stage = Stage::serving(2);
    stage.wait_for("group list", "1 serving");
    stage.site.ok("group drain 0");
    stage.finish(stage.site.start("upgrade new --commit two --now"));
    assert_eq!(stage.survey().await.vacant_until(), None);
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
