//! `tally endorse`, as three other parties would run it, through a deployment's first two months.

use std::{
    fs,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    process::Command,
    time::{Duration, Instant},
};

use deployment::{Binaries, Options, Phase, Shape, Survey, Topology};
use fleet::https::Dialer;
use phone::{Config, Limits, MemoryStorage, Phone};
use platform::ClockPlan;
use protocol::{Day, EndorserKey, Endorsers, GroupId, Hash, Slot, Subject, chip_id};
use transport::Client;

use crate::{
    running::{fetch, persist, to_front},
    site::{PATIENCE, Site, TALLY, eventually},
};

const FIRST_DAY: Day = Day(22_000);
const PARTIES: [&str; 3] = ["university", "newspaper", "foundation"];

/// Adds a commit whose reproducible build is the real aggregator with `suffix` appended, and returns its hash.
fn commit(site: &Site, suffix: &str) -> String {
    let script = site.path("source/tools/build-release");
    let (real, built) = (Binaries::beside(TALLY).aggregator, "target/release/tally-aggregator");
    fs::create_dir_all(script.parent().unwrap()).unwrap();
    let text = format!(
        "#!/bin/sh\nmkdir -p target/release\n(cat '{}'; printf '{suffix}') > {built}\n",
        real.display()
    );
    fs::write(&script, text).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    let git = |arguments: &str| {
        let mut git = Command::new("git");
        git.args(["-c", "user.name=test", "-c", "user.email=test@example.com"]).args(arguments.split(' '));
        let done = git.current_dir(site.path("source")).output().unwrap();
        assert!(done.status.success(), "{done:?}");
        String::from_utf8(done.stdout).unwrap().trim().to_owned()
    };
    ["init", "add .", "commit --message=build", "rev-parse HEAD"].map(git)[3].clone()
}

fn go_to_day(site: &Site, day: u32) -> u64 {
    let time = Day(FIRST_DAY.0 + day).slots().start.time();
    ClockPlan::starting_now(time, 1.0).write(site.path("clock.json")).unwrap();
    time
}

/// Waits until the ledger's metric says so.
async fn days_left(site: &Site, days: u32) {
    let monitor = Client::holding(site.deployment().operator_token().unwrap().for_metrics());
    persist(async || {
        let (_, metrics) = crate::monitoring::get(&monitor, &site.node("ledger-1"), "/metrics").await?;
        anyhow::ensure!(
            metrics.contains(&format!("\ntally_endorsed_for_seconds {}\n", days * 86_400)),
            "{metrics}"
        );
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn phones_accept_an_offer_only_while_two_other_parties_vouch_for_the_build() {
    let (site, homes) = (Site::empty(), crate::private_folder::private_folder());
    let keygen = |party: &str| {
        fs::DirBuilder::new().mode(0o700).create(homes.path().join(party)).unwrap();
        std::os::unix::fs::symlink(homes.path().join(party), site.path(party)).unwrap();
        let key = site.ok(&format!("endorse keygen {party}")).lines().last().unwrap().parse().unwrap();
        (party.to_owned(), EndorserKey(key))
    };
    let mut topology = Topology::local(Shape { tokens: true, ..Shape::default() }, &site.loopback.address());
    topology.endorsers = Some(Endorsers { quorum: 2, keys: PARTIES.map(keygen).into() });
    site.fails("endorse keygen university", "never replaced");
    assert_eq!(
        fs::metadata(site.path("university/endorser-key.toml")).unwrap().permissions().mode() & 0o077,
        0
    );
    let now = go_to_day(&site, 0);
    let options =
        Options { no_noise_jobs: true, clock_plan: Some(site.path("clock.json")), ..Options::default() };
    let deployment = site.init(&topology, options);
    assert!(deployment.trial_endorsers().unwrap().is_empty());
    let cluster = site.start_cluster();

    // The parties have only the public files.
    fs::create_dir_all(site.path("theirs/public")).unwrap();
    for file in fs::read_dir(site.path("tally-local/public")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), site.path("theirs/public").join(file.file_name())).unwrap();
    }
    let (honest, other) = (commit(&site, ""), commit(&site, "changed"));
    let build = |party: &str, commit: &str| {
        format!("endorse build --commit {commit} --source source --home {party} --dir theirs")
    };
    let renew = |party: &str| format!("endorse renew --home {party} --dir theirs");
    assert!(
        eventually(|| site.run(&format!("build publish --commit {honest}"))).contains("tally endorse build")
    );
    site.fails(&build("university", &other), "no logged build names commit");
    site.ok(&format!("build publish --commit {other}"));
    site.fails(&build("university", &other), "Nothing is endorsed");
    site.fails(&build("university", &"0".repeat(40)), "has no commit");
    site.fails(&build("university", &honest[..10]), "give all 40 digits");

    let (trust, endorsers) = (site.deployment().trust().unwrap(), site.deployment().endorsers().unwrap());
    let stranger = ::endorsing::Signer::new(&[1; 32]).endorse(
        &trust,
        [Subject::Build(Default::default())].into(),
        FIRST_DAY,
    );
    let mut forged = stranger.clone();
    forged.terms.endorser = endorsers.keys["newspaper"];
    let api =
        front::api::Client::anonymous(site.deployment().fronts().unwrap(), site.deployment().tls().unwrap());
    for (endorsement, code) in [(stranger, "unknown_endorser"), (forged, "bad_endorsement")] {
        assert_eq!(api.log_endorsement(&endorsement).await.unwrap_err().code(), Some(code));
    }

    // Until their chips are endorsed, the aggregators refuse each other.
    let machines = ["aggregator-0-1", "aggregator-0-2", "aggregator-0-3"];
    let admit = format!("machine admit {}", machines.join(" "));
    site.fails(&admit, "cannot be admitted yet");
    for machine in machines {
        let chip = chip_id(&site.deployment().machine(machine).chip_evidence().unwrap().certificate);
        for party in ["university", "newspaper"] {
            eventually(|| site.run(&format!("endorse chip {chip} --home {party} --dir theirs")));
        }
    }
    eventually(|| site.run(&admit));
    machines.iter().for_each(|machine| cluster.process(machine).unwrap().restart().unwrap());

    assert!(site.ok(&build("university", &honest)).contains("of the ledger endorses build"));
    eventually(|| {
        let said = site.run("status").unwrap_or_else(|complaint| complaint);
        said.contains("needs 2 endorsers, and has 1").then_some(()).ok_or(said)
    });
    assert!(fetch(&site, "/v1/view/0").await.is_err());
    site.ok(&build("newspaper", &honest));

    let mut phone =
        Phone::open(Config::new(trust, endorsers, Limits::for_tests()).unhidden(), MemoryStorage::default())
            .unwrap();
    let (dialer, front) = (Dialer::new(&site.deployment().tls().unwrap()), to_front(&site).1);
    let mut accepts_offer = async |now: u64| {
        let began = Instant::now();
        loop {
            let step = phone.refresh(now).unwrap();
            match dialer.line(&front, PATIENCE).carry(&mut phone, step).await {
                Ok(_) if Slot::at(phone.checkpoint().unwrap().1) >= Slot::at(now) => return,
                outcome => assert!(began.elapsed() < PATIENCE, "{outcome:?}"),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    accepts_offer(now).await;
    days_left(&site, 45).await;
    assert!(site.ok(&renew("university")).contains("Nothing is due"));

    // An upgrade changes nothing until the new build is endorsed.
    let new_build = [fs::read(Binaries::beside(TALLY).aggregator).unwrap(), b"changed".into()].concat();
    fs::write(site.path("new-build"), &new_build).unwrap();
    let mut upgrade = site.start(&format!("upgrade new-build --commit {other}"));
    upgrade.wait_for("Waiting for most nodes");
    site.wait_for_row("status", &format!("it cannot run build {}", Hash::of(&new_build).short()));
    let mut survey = Survey::of(&site.deployment()).await.unwrap();
    assert_ne!(survey.group(GroupId(0)).unwrap().build, Some(Hash::of(&new_build)));
    assert_eq!(survey.phase(GroupId(0)).await.unwrap(), Phase::Serving);
    for party in ["university", "newspaper"] {
        site.ok(&build(party, &other));
    }
    assert!(upgrade.ended().success(), "{}", upgrade.output());

    // One renews by its timer, and the other has stopped.
    let mut timer = site.start(&(renew("university") + " --every 1"));
    go_to_day(&site, 25);
    timer.wait_for("of the ledger endorses build");
    days_left(&site, 20).await;
    eventually(|| match site.run("status") {
        Err(complaint) if complaint.contains("run out in 20 days") => Ok(()),
        Ok(said) | Err(said) => Err(said),
    });

    go_to_day(&site, 45);
    days_left(&site, 0).await;
    persist(async || fetch(&site, "/v1/view/0").await.err().ok_or("there is still an offer")).await;
    site.ok(&renew("newspaper"));
    accepts_offer(go_to_day(&site, 45)).await;

    site.ok(&format!("endorse withdraw {} --home newspaper", Hash::of(&new_build).short()));
    go_to_day(&site, 60);
    let renewal = eventually(|| {
        site.run(&renew("newspaper")).and_then(|it| if it.contains("Entry") { Ok(it) } else { Err(it) })
    });
    assert_eq!(renewal.matches("build ").count(), 1, "{renewal}");
    days_left(&site, 30).await;
}

#[test]
fn what_was_endorsed_for_one_deployment_is_not_signed_for_another() {
    let (staging, production) = (Site::empty(), Site::empty());
    let home = staging.path("endorser").display().to_string();
    let key =
        EndorserKey(staging.ok(&format!("endorse keygen {home}")).lines().last().unwrap().parse().unwrap());
    let keys = [("ours".into(), key), ("another".into(), ::endorsing::Signer::new(&[1; 32]).key())];
    let _clusters = [&staging, &production].map(|site| {
        let mut topology = Topology::local(Shape::default(), &site.loopback.address());
        topology.endorsers = Some(Endorsers { quorum: 2, keys: keys.clone().into() });
        site.init(&topology, Options::default());
        site.start_cluster()
    });
    let chip = chip_id(&staging.deployment().machine("aggregator-0-1").chip_evidence().unwrap().certificate);
    eventually(|| staging.run(&format!("endorse chip {chip} --home {home}")));
    let said = eventually(|| production.run(&format!("endorse renew --home {home}")));
    assert!(said.contains("Nothing is due"), "{said}");
}

#[test]
fn status_names_every_running_chip_whose_endorsements_are_running_out() {
    let (site, signers) = (Site::empty(), [1, 2, 3].map(|seed| ::endorsing::Signer::new(&[seed; 32])));
    let mut topology = Topology::local(Shape::default(), &site.loopback.address());
    topology.endorsers = Some(::endorsing::policy_of(&signers));
    go_to_day(&site, 0);
    let options =
        Options { no_noise_jobs: true, clock_plan: Some(site.path("clock.json")), ..Options::default() };
    let deployment = site.init(&topology, options);
    let _cluster = site.start_cluster();
    let chips = ["aggregator-0-1", "aggregator-0-2", "aggregator-0-3"]
        .map(|name| Subject::Chip(chip_id(&deployment.machine(name).chip_evidence().unwrap().certificate)));
    let build = Subject::Build(Hash::of(&fs::read(Binaries::beside(TALLY).aggregator).unwrap()));
    let api = front::api::Client::anonymous(deployment.fronts().unwrap(), deployment.tls().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let endorse = |day: u32, chips: &[Subject]| {
        for signer in &signers[..2] {
            let subjects = chips.iter().copied().chain([build]).collect();
            let signed = signer.endorse(&deployment.trust().unwrap(), subjects, Day(FIRST_DAY.0 + day));
            eventually(|| {
                runtime.block_on(api.log_endorsement(&signed)).map(drop).map_err(|why| why.to_string())
            });
        }
    };
    // The machines are not restarted: they find their endorsements in the ledger.
    eventually(|| site.run("build publish --commit one"));
    endorse(0, &chips);
    eventually(|| site.run("status"));

    go_to_day(&site, 30);
    endorse(30, &[]);
    let named = || {
        let said = site.run("status").unwrap_or_else(|complaint| complaint);
        chips.map(|chip| said.contains(&format!("{chip} run out in 15 days")))
    };
    eventually(|| Some(named()).filter(|it| *it == [true; 3]).ok_or("a chip is not named".to_owned()));
    endorse(30, &chips);
    go_to_day(&site, 50);
    eventually(|| site.run("status"));
}

#[test]
fn an_endorser_reads_the_newest_log_though_the_first_front_is_cut_off() {
    let stage = crate::stage::Stage::serving("--fronts 2");
    crate::sick_fronts::cut_off_the_first_front(&stage);
    eventually(|| {
        // It reads its moves only now and then, and keeps the connections that it has.
        stage.cluster.with_role(deployment::Role::Ledger).for_each(|replica| replica.restart().unwrap());
        std::thread::sleep(Duration::from_secs(3));
        let operator = deployment::Operator::new(&stage.site.deployment()).unwrap();
        let status = stage.runtime.block_on(operator.status(&stage.site.node("front-1")));
        status.ok().and_then(|it| it.front).filter(|it| !it.follows_ledger).ok_or("it follows".into())
    });
    let other = commit(&stage.site, "changed");
    stage.insist(&format!("build publish --commit {other}"));
    let home = crate::private_folder::private_folder();
    fs::DirBuilder::new().mode(0o700).create(home.path().join("home")).unwrap();
    std::os::unix::fs::symlink(home.path().join("home"), stage.site.path("home")).unwrap();
    stage.site.ok("endorse keygen home");
    // It finds the build, and so gets as far as comparing it.
    eventually(|| {
        match stage.site.run(&format!("endorse build --commit {other} --source source --home home")) {
            Err(refusal) if refusal.contains("Nothing is endorsed") => Ok(()),
            Ok(said) | Err(said) => Err(said),
        }
    });
}

#[test]
fn an_endorser_that_keeps_renewing_follows_a_front_that_has_moved() {
    let (site, homes) = (Site::initialised(), crate::private_folder::private_folder());
    let home = homes.path().join("party").display().to_string();
    site.ok(&format!("endorse keygen {home}"));
    let write_fronts = |address: &str| {
        platform::replace_file(site.path("tally-local/public/fronts.txt"), address.as_bytes()).unwrap()
    };
    let address = site.loopback.address();
    write_fronts(&format!("{address}:1"));
    let mut renewing = site.start(&format!("endorse renew --every 1 --home {home}"));
    renewing.wait_for(&format!("{address}:1"));
    write_fronts(&format!("{address}:2"));
    renewing.wait_for(&format!("{address}:2"));
}
