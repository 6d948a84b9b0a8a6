//! Four unmodified `litewitness` processes as the witnesses, in real time, with the keepers nearby.

use std::{fs, process::Command, time::Duration};

use deployment::{Cluster, Link, Options, Process, Role, Service, Shape, Topology};
use platform::Clock;
use protocol::{Entry, Hash};
use tlog::{AddCheckpoint, Ed25519, Signed, Witnessed};
use tokio::time::{Instant, sleep};
use transport::{Method, StatusCode};

use crate::{
    distant::{Litewitness, far_from},
    newcomers::Newcomers,
    outsiders::run,
    running::{GoBetween, fetch, grow, open, persist, to_front},
    site::{Site, eventually, has_row},
};

struct Stage {
    cluster: Cluster,
    witnesses: Vec<Litewitness>,
    phones: Newcomers,
    site: Site,
}

#[tokio::test(flavor = "multi_thread")]
async fn four_stock_witnesses_serve_over_https_from_afar_at_one_request_a_second_with_one_down() {
    let mut stage = Stage::with_three_up().await;
    stage.check_in().await;
    stage.wait_for_status(&["witness.example/w1 cosigning", "witness.example/w4 down", "keeper-1 serving"]);

    // Many writers at once, and a new leader, get no more requests through than one does.
    let (ledger, mut time) = (stage.site.deployment().ledger().unwrap(), 0);
    for round in 0..6 {
        if round == 3 {
            persist(async || stage.cluster.leader(None).await.ok_or("none answers")).await.restart().unwrap();
        }
        let write = async |number: u8| {
            sleep(Duration::from_millis(50) * number.into()).await;
            persist(async || ledger.append(&[Entry::Nonce(Hash::of(&[round, number]))]).await).await;
        };
        futures_util::future::join_all((0..20).map(write)).await;
        let before = std::mem::replace(&mut time, stage.head().await.time());
        assert!(time >= before, "witnessed time went back");
    }
    for witness in &stage.witnesses {
        let requests = witness.requests.lock().unwrap().clone();
        assert!(requests.len() > 6);
        for (last, next) in requests.iter().zip(&requests[1..]) {
            assert!(next.at - last.at >= Duration::from_secs(1), "{last:?} was followed by {next:?}");
        }
        for request in requests {
            assert_eq!(
                (request.head.method, request.head.uri.path()),
                (Method::POST, "/witness/add-checkpoint")
            );
            assert!(!request.head.headers.contains_key("authorization"));
        }
    }
    stage.wait_for_status(&["witness.example/w4 down"]);
    let audit = stage.site.ok("audit");
    assert!(audit.contains("3 of 4 answered, which is enough"), "{audit}");

    // No receipt waits for a witness: there is none left.
    stage.witnesses.iter_mut().for_each(|witness| witness.process = None);
    stage.check_in().await;
    stage.wait_for_complaint("releases need 3 witnesses, but there is no answer from witness.example/w1");
    assert_eq!(stage.site.output("audit").1, 3);

    // The one that has never cosigned is needed now.
    stage.witnesses[1..].iter_mut().for_each(|witness| witness.start(&stage.site));
    grow(&stage.site, 0..1).await;
    stage.wait_for_status(&["witness.example/w1 down", "witness.example/w4 cosigning"]);
    stage.site.ok("audit");

    stage.cluster.with_role(Role::Keeper).take(2).for_each(Process::kill);
    stage.wait_for_complaint("need 3 keepers, but there is no answer from keeper-1, keeper-2");
    assert!(stage.phones.check_in("", Clock::system().now()).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposer_that_is_cut_off_from_its_peers_sends_no_request_out_of_turn() {
    let stage = Stage::with_three_up().await;
    let leader = persist(async || stage.cluster.leader(None).await.ok_or("none answers")).await;
    let mut others = Vec::from_iter(stage.cluster.with_role(Role::Ledger));
    let lone = others.remove(others.iter().rposition(|it| it.node() != leader.node()).unwrap());
    let block = |from: &Process, to: &[&Process]| {
        let nowhere = |it: &&Process| {
            format!("{} {}:1\n", it.node().address(Service::Peers), stage.site.loopback.address())
        };
        let folder = stage.site.deployment().machine(&from.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), String::from_iter(to.iter().map(nowhere)))
            .unwrap();
    };
    lone.kill();
    block(lone, &others);
    others.iter().for_each(|other| block(other, &[lone]));
    lone.start().unwrap();
    let (ledger, witness) = (stage.site.deployment().ledger().unwrap(), &stage.witnesses[0]);
    let before = witness.requests.lock().unwrap().len();
    for number in 0..15 {
        persist(async || ledger.append(&[Entry::Nonce(Hash::of(&[number]))]).await).await;
    }
    let requests = witness.requests.lock().unwrap()[before..].to_vec();
    for (last, next) in requests.iter().zip(&requests[1..]) {
        assert!(next.at - last.at >= Duration::from_secs(1), "{last:?} was followed by {next:?}");
    }
}

/// It cannot tell whether another has outbid it, and calls them too.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_reaches_no_keeper_stops_calling_a_witness_that_fails() {
    let stage = Stage::with_three_up().await;
    let calls = || stage.witnesses[3].requests.lock().unwrap().len();
    persist(async || (calls() >= 3).then_some(()).ok_or("the one that is down is not called")).await;
    stage.cluster.with_role(Role::Keeper).for_each(Process::pause);
    persist(async || {
        let before = calls();
        sleep(Duration::from_secs(6)).await;
        (calls() == before).then_some(()).ok_or("it is still called")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a51_an_old_log_gets_no_verdict_though_stock_witnesses_cosigned_it_a_moment_ago() {
    let stage = Stage::with_three_up().await;
    let (client, front) = to_front(&stage.site);
    let between = GoBetween::start(client, front).await;
    let audit = format!("audit --url http://{} --state old.checkpoint", between.address);
    between.lie("/log/checkpoint", StatusCode::OK, stage.head().await.note().to_owned());
    grow(&stage.site, 0..1).await;
    assert_eq!(stage.site.output(&audit).1, 3);
    between.stop_lying();
    stage.site.ok(&audit);
}

#[tokio::test(flavor = "multi_thread")]
async fn f10_a_ledger_behind_stock_witnesses_takes_its_entries_from_the_keepers_or_from_any_copy() {
    let stage = Stage::with_three_up().await;
    let operators = [Role::Ledger, Role::Keeper];
    stage.with_folders_of(&operators, |data| copy(data, &format!("{data}.old")));
    grow(&stage.site, 0..3).await;
    let restore = |data: &str| copy(&format!("{data}.old"), data);

    stage.with_folders_of(&[Role::Ledger], restore);
    grow(&stage.site, 3..4).await;
    stage.with_folders_of(&[Role::Ledger], |data| fs::remove_dir_all(data).unwrap());
    grow(&stage.site, 4..5).await;

    // Only the witnesses remember now, and they tell nothing but a size.
    stage.with_folders_of(&operators, restore);
    stage.wait_for_complaint("run `tally refill-ledger`");
    let ledger = stage.site.deployment().ledger().unwrap();
    // A replica gives that reason only once it has heard it from the leader.
    persist(async || {
        let refusal = ledger.append(&[Entry::Nonce(Hash::of(b"a fork"))]).await.unwrap_err();
        refusal.to_string().contains("rolled back").then_some(()).ok_or(refusal)
    })
    .await;
    let head = stage.head().await;
    let forged = vec![transport::Bytes::from("forged"); head.checkpoint().size as usize];
    let refusal = ledger.refill(head.note(), &forged).await.unwrap_err();
    assert!(refusal.to_string().contains("do not take this log to that checkpoint"), "{refusal}");

    stage.site.ok("refill-ledger");
    grow(&stage.site, 5..6).await;
    stage.assert_one_root_for_each_size();
}

/// No witness hears of the first, and every disk that knew of it goes back.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue JN11"]
#[should_panic(expected = "two were signed of one size")]
async fn known_issue_jn11_no_size_is_signed_again_after_the_ledger_and_its_keepers_are_restored() {
    let (mut stage, operators) = (Stage::with_three_up().await, [Role::Ledger, Role::Keeper]);
    stage.cluster.wait_until_planned(crate::site::PATIENCE).await.unwrap();
    // From here on, nobody else logs anything.
    stage.cluster.present().filter(|it| !operators.contains(&it.node().role)).for_each(|it| it.kill());
    let (ledger, nonce) =
        (stage.site.deployment().ledger().unwrap(), |name: &str| [Entry::Nonce(Hash::of(name.as_bytes()))]);
    persist(async || ledger.append(&nonce("shared")).await).await;
    stage.witnesses.iter_mut().for_each(|witness| witness.process = None);
    for process in operators.iter().flat_map(|role| stage.cluster.with_role(*role)) {
        let data = process.data_folder().display().to_string();
        process.pause();
        copy(&data, &format!("{data}.old"));
        process.resume();
    }
    let largest = |stage: &Stage| stage.signed().map(|it| it.size).max();
    let before = largest(&stage);
    persist(async || {
        _ = ledger.append(&nonce("first")).await;
        (largest(&stage) > before).then_some(()).ok_or("it is not signed")
    })
    .await;

    stage.with_folders_of(&operators, |data| copy(&format!("{data}.old"), data));
    stage.cluster.present().filter(|it| !operators.contains(&it.node().role)).for_each(|it| it.kill());
    stage.witnesses[..3].iter_mut().for_each(|witness| witness.start(&stage.site));
    persist(async || ledger.append(&nonce("second")).await).await;
    stage.assert_one_root_for_each_size();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_entries_come_back_from_a_group_though_the_front_has_restarted() {
    let (stage, restored) = (Stage::with_three_up().await, [Role::Ledger, Role::Keeper, Role::Front]);
    stage.with_folders_of(&restored, |data| copy(data, &format!("{data}.old")));
    grow(&stage.site, 0..3).await;
    stage.cluster.wait_until_planned(crate::site::PATIENCE).await.unwrap();
    let size = stage.head().await.checkpoint().size;
    let replica = stage.cluster.process("aggregator-0-1").unwrap();
    persist(async || {
        stage.cluster.status(replica).await.ok().filter(|it| it.log_size >= Some(size)).ok_or(size)
    })
    .await;

    stage.with_folders_of(&restored, |data| copy(&format!("{data}.old"), data));
    stage.wait_for_complaint("run `tally refill-ledger`");
    eventually(|| stage.site.run("refill-ledger"));
    let ledger = stage.cluster.process("ledger-1").unwrap();
    persist(async || {
        stage.cluster.status(ledger).await.ok().filter(|it| it.log_size >= Some(size)).ok_or(size)
    })
    .await;
}

/// Prints what a check-in and an append take in each placement, with the witnesses 80 ms away.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it is a measurement, for docs/witnesses.md"]
async fn how_long_each_placement_takes() {
    for (placement, has_keepers, is_far) in [
        ("everything at witnesses nearby", false, false),
        ("everything at distant witnesses", false, true),
        ("watermarks at keepers", true, true),
    ] {
        let site = Site::empty();
        let mut dial = |Link { to, service, .. }: Link<'_>| match to.role {
            Role::Witness if is_far => far_from(to.address(service)),
            _ => to.address(service),
        };
        let options = Options { dial: Some(&mut dial), ..Options::default() };
        site.init(&if has_keepers { whole(&site).with_local_keepers() } else { whole(&site) }, options);
        Stage::start(site, Vec::new()).await.measure(placement).await;
    }
    Stage::with_three_up().await.measure("stock witnesses, one down").await;
}

impl Stage {
    async fn with_three_up() -> Self {
        let (site, mut witnesses) = (Site::empty(), Vec::new());
        for number in 1..=4 {
            witnesses.push(Litewitness::new(&site, number).await);
        }
        let mut topology = whole(&site).with_local_keepers();
        topology.machines.retain(|machine| machine.witness.is_none());
        topology.stock_witnesses = witnesses.iter().map(|witness| witness.stock.clone()).collect();
        fs::write(site.path("topology.toml"), toml::to_string(&topology).unwrap()).unwrap();
        let said = site.ok("init --topology topology.toml");
        assert!(said.contains("for ever if nobody has them"), "{said}");
        let log = site.deployment().trust().unwrap().ledger.log;
        witnesses.iter().for_each(|witness| witness.admit(&site, &log));
        witnesses[..3].iter_mut().for_each(|witness| witness.start(&site));
        Self::start(site, witnesses).await
    }

    async fn start(site: Site, witnesses: Vec<Litewitness>) -> Self {
        let cluster = site.start_cluster();
        open(&cluster).await;
        Self { cluster, witnesses, phones: Newcomers::of(site.deployment()), site }
    }

    /// Every checkpoint that was sent to a witness.
    fn signed(&self) -> impl Iterator<Item = tlog::Checkpoint> {
        let log = self.site.deployment().trust().unwrap().ledger.log;
        self.witnesses.iter().flat_map(|witness| witness.requests.lock().unwrap().clone()).map(
            move |request| {
                let note = AddCheckpoint::parse(str::from_utf8(&request.body).unwrap()).unwrap().note;
                Signed::verify(&note, &log, &Ed25519).unwrap().checkpoint().clone()
            },
        )
    }

    fn assert_one_root_for_each_size(&self) {
        let mut roots = std::collections::BTreeMap::new();
        for signed in self.signed() {
            assert_eq!(
                *roots.entry(signed.size).or_insert(signed.root),
                signed.root,
                "two were signed of one size"
            );
        }
    }

    async fn check_in(&self) {
        persist(async || self.phones.check_in("", Clock::system().now()).await).await;
    }

    async fn head(&self) -> Witnessed {
        let note = persist(async || fetch(&self.site, "/log/checkpoint").await).await;
        self.site
            .deployment()
            .trust()
            .unwrap()
            .ledger
            .verify(str::from_utf8(&note).unwrap(), &Ed25519)
            .unwrap()
    }

    /// Until `tally status` passes, and has these rows.
    fn wait_for_status(&self, rows: &[&str]) {
        eventually(|| {
            let table = self.site.run("status")?;
            rows.iter().all(|row| has_row(&table, row)).then_some(()).ok_or(table)
        });
    }

    fn wait_for_complaint(&self, words: &str) {
        eventually(|| match self.site.run("status") {
            Err(said) if said.contains(words) => Ok(()),
            Ok(said) | Err(said) => Err(said),
        });
    }

    /// Stops those nodes, does something with the data folder of each, and starts them again.
    fn with_folders_of(&self, roles: &[Role], change: impl Fn(&str)) {
        let processes = Vec::from_iter(roles.iter().flat_map(|role| self.cluster.with_role(*role)));
        processes.iter().for_each(|process| process.kill());
        processes.iter().for_each(|process| change(process.data_folder().to_str().unwrap()));
        self.cluster.start_all().unwrap();
    }

    /// One at a time, and at uneven intervals, so that they keep in step with no timer.
    async fn measure(&self, placement: &str) {
        self.check_in().await;
        let (ledger, mut check_ins, mut appends) =
            (self.site.deployment().ledger().unwrap(), Vec::new(), Vec::new());
        for number in 0..101 {
            sleep(Duration::from_millis(rand::random_range(0..50))).await;
            let began = Instant::now();
            self.check_in().await;
            check_ins.push(began.elapsed());
            if number % 5 == 0 {
                let began = Instant::now();
                ledger.append(&[Entry::Nonce(Hash::of(&[number]))]).await.unwrap();
                appends.push(began.elapsed());
            }
        }
        let write = async |number: u8| {
            sleep(Duration::from_millis(50) * number.into()).await;
            let began = Instant::now();
            persist(async || ledger.append(&[Entry::Nonce(Hash::of(&[0, number]))]).await).await;
            began.elapsed()
        };
        let busy = futures_util::future::join_all((0..200).map(write)).await;
        for (what, mut times) in
            [("token and check-in", check_ins), ("append", appends), ("one of 20 appends a second", busy)]
        {
            times.sort();
            let [median, p90, most] = [50, 90, 100].map(|at| times[(times.len() - 1) * at / 100].as_millis());
            println!("{placement}: {what}: median {median} ms, p90 {p90} ms, longest {most} ms");
        }
    }
}

fn whole(site: &Site) -> Topology {
    Topology::local(Shape { tokens: true, relays: 1, ..Shape::default() }, &site.loopback.address())
}

fn copy(from: &str, to: &str) {
    _ = fs::remove_dir_all(to);
    run(Command::new("cp").args(["-R", from, to]));
}
