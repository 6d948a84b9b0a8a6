//! Two issuers, of which either can take over.

use std::time::Instant;

use futures_util::{StreamExt, stream};
use issuer::{Contents, Manifest};
use platform::DataFolder;
use store::{FileName, Store};

use super::*;

impl Office {
    fn with_standby(checkpoint_every_bytes: u64) -> Self {
        let options =
            Options { days_per_token: RunLength::ONE_DAY, checkpoint_every_bytes, ..Options::default() };
        Self::made_of(Topology::with_local_standby, options)
    }

    /// Once that is settled.
    async fn holder_and_standby(&self) -> [&Process; 2] {
        let [one, two] = ["issuer-1", "issuer-2"].map(|name| self.cluster.process(name).unwrap());
        self.cluster.wait_until_ready(10 * PATIENCE).await.unwrap();
        let holds = async |issuer| self.metrics_of(issuer).await.contains("tally_issuer_is_holder 1");
        until(async || match (holds(one).await, holds(two).await) {
            (true, false) => Some([one, two]),
            (false, true) => Some([two, one]),
            _ => None,
        })
        .await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_account_gets_one_token_from_two_issuers_while_the_holder_dies_freezes_or_loses_its_disk() {
    let office = Office::with_standby(2000);
    office.start().await;
    let (key, mut signed) = (&office.keys().await[&DAY], Vec::new());
    let [first, second] = [0, 1].map(|which| request(key, which));
    for (round, strike) in [Process::kill, Process::pause, forget].into_iter().enumerate() {
        let [holder, standby] = office.holder_and_standby().await;
        let race = async |number| {
            let account = format!("{round}-{number}");
            let asks =
                [(holder, &first), (standby, &second)].map(|(at, it)| office.ask_at(at, &account, DAY, it));
            (join_all(asks).await, account)
        };
        signed.extend(join_all((0..10).map(race)).await);
        let fail_over = async {
            strike(holder);
            assert!(office.ask_at(standby, &format!("{round}-new"), DAY, &first).await.is_ok());
            if round == 1 { holder.resume() } else { holder.start().unwrap() }
        };
        signed.extend(tokio::join!(join_all((10..20).map(race)), fail_over).0);
    }
    for issuer in office.holder_and_standby().await {
        let check = async |(answers, account): &(Vec<Result<Bytes, u16>>, String)| {
            assert!(matches!(answers[..], [Ok(_), Err(409)] | [Err(409), Ok(_)]), "{answers:?}");
            assert_eq!(
                &join_all([&first, &second].map(|it| office.ask_at(issuer, account, DAY, it))).await,
                answers
            );
        };
        join_all(signed.iter().map(check)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_remembers_what_the_holder_and_all_the_keepers_have_forgotten() {
    let office = Office::with_standby(u64::MAX);
    office.start().await;
    let (keys, [holder, standby]) = (office.keys().await, office.holder_and_standby().await);
    office.ask_at(holder, "zoe", DAY, &request(&keys[&DAY], 0)).await.unwrap();
    until(async || (lines_of(standby, DAY) == 1).then_some(())).await;
    standby.kill();
    [holder].into_iter().chain(office.keepers()).for_each(forget);
    office.keepers().iter().chain([&standby]).for_each(|node| node.start().unwrap());
    assert_eq!(office.ask_at(standby, "zoe", DAY, &request(&keys[&DAY], 1)).await, Err(409));
}

/// The standby and the keepers then see just what they would if the account had never asked.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a second token")]
async fn known_issue_k8n_a_standby_refuses_an_account_that_it_missed_and_that_the_keepers_forgot() {
    let office = Office::with_standby(u64::MAX);
    office.start().await;
    let (keys, [holder, standby]) = (office.keys().await, office.holder_and_standby().await);
    standby.kill();
    office.ask_at(holder, "zoe", DAY, &request(&keys[&DAY], 0)).await.unwrap();
    holder.kill();
    office.keepers().into_iter().for_each(forget);
    office.keepers().iter().chain([&standby]).for_each(|node| node.start().unwrap());
    assert!(office.ask_at(standby, "zoe", DAY, &request(&keys[&DAY], 1)).await.is_err(), "a second token");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_a_keeper_that_has_no_room_or_lacks_the_issuers_key_and_tokens_go_on() {
    let office = Office::open().await;
    let (path, first) = (
        office.cluster.deployment().machine("witness-1").config(Role::Witness),
        request(&office.keys().await[&DAY], 0),
    );
    let config: witness::Config = read_toml(&path).unwrap();
    let cramped = config.issuer.map(|terms| witness_client::IssuerTerms { max_gib: 0, ..terms });
    for (issuer, complaint) in
        [(cramped, "of what witness-1 allows"), (None, "witness-1 lacks the issuer's key")]
    {
        fs::write(&path, toml::to_string(&witness::Config { issuer, ..config.clone() }).unwrap()).unwrap();
        office.keepers()[0].restart().unwrap();
        assert!(office.ask(complaint, DAY, &first).await.is_ok());
        until(async || office.site.run("status").err().filter(|said| said.contains(complaint))).await;
    }
}

/// Gives the register so many made-up accounts. All six disks share the chunks' files.
async fn fill_register(office: &Office, accounts: usize) {
    const LINES_PER_CHUNK: usize = 74_000;
    let folder = |node: &Process| node.data_folder().join(ChunkName::FOLDER);
    let deployment = office.cluster.deployment().trust().unwrap().deployment;
    drop(DataFolder::claim(office.issuer().data_folder(), &deployment).unwrap());
    let store = Store::open(DataFolder::claim(folder(office.issuer()), &deployment).unwrap(), 0).unwrap();
    let mut manifest = Manifest::default();
    for first in (0..accounts).step_by(LINES_PER_CHUNK) {
        let mut bytes = vec![1; 1 + 14 * LINES_PER_CHUNK.min(accounts - first)];
        rand::fill(&mut bytes[1..]);
        let name = ChunkName::of(DAY.0, &bytes);
        store.put_file(FileName { label: name.label(), hash: name.hash }, bytes.into()).await.unwrap();
        manifest.chunks.insert(name);
    }
    for node in office.keepers().into_iter().chain(office.cluster.process("issuer-2")) {
        fs::create_dir_all(folder(node).join("files")).unwrap();
        for file in chunk_files(office.issuer()) {
            fs::hard_link(&file, folder(node).join("files").join(file.file_name().unwrap())).unwrap();
        }
    }
    office.keepers().iter().for_each(|keeper| keeper.start().unwrap());
    let keepers = as_the_issuer(office);
    let mut taking = keepers.take_over(keepers.caller(Name::ISSUER));
    taking.won().await.unwrap();
    let mut leader = taking.into_leader();
    leader.machine.begin_with(Contents::from(manifest).entries().into_iter().collect());
    leader.commit().await.unwrap();
}

/// `ACCOUNTS=400000000 make one IN=commands NAME=a_large_fleet FLAGS='--run-ignored only --no-capture'`
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times a failover, and needs 45 bytes of memory and disk for each account"]
async fn the_standby_of_a_large_fleet_serves_within_ten_seconds() {
    let office = Office::with_standby(u64::MAX);
    fill_register(&office, std::env::var("ACCOUNTS").map_or(40_000_000, |it| it.parse().unwrap())).await;
    for round in 0..3 {
        let began = Instant::now();
        office.cluster.start_all().unwrap();
        office.holder_and_standby().await;
        println!("Both issuers are ready after {:.1?}.", began.elapsed());
        let key = &office.keys().await[&DAY];
        let [first, second] = [0, 1].map(|which| request(key, which));
        let ask = async |number| office.ask(&format!("{round}-{number}"), DAY, &first).await.unwrap();
        stream::iter(0..2000).map(ask).buffer_unordered(50).count().await;
        let [holder, standby] = office.holder_and_standby().await;
        for node in [holder, standby, office.keepers()[0]] {
            let status = fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap())).unwrap();
            println!(
                "{} {}",
                node.node().name,
                status.lines().find(|line| line.starts_with("VmHWM")).unwrap()
            );
        }
        let began = Instant::now();
        holder.kill();
        office.ask_at(standby, &format!("{round}-new"), DAY, &first).await.unwrap();
        let took = began.elapsed();
        println!("A new account has its token {took:.1?} after the holder was killed.");
        assert!(took < Duration::from_secs(10));
        assert_eq!(office.ask_at(standby, "0-0", DAY, &second).await, Err(409));
    }
}

/// `make one IN=commands NAME=cost_of_a_token FLAGS='--run-ignored only --no-capture'`
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it measures"]
async fn the_cost_of_a_token() {
    const SECONDS: u32 = 10;
    let office = Office::with_standby(u64::MAX);
    office.start().await;
    let (first, [holder, standby]) =
        (request(&office.keys().await[&DAY], 0), office.holder_and_standby().await);
    let (deployment, path) = (office.cluster.deployment(), format!("/v1/tokens/{}", DAY.0));
    let (tls, seed) = (deployment.tls().unwrap(), deployment.accounts_seed().unwrap());
    let roles = [&[holder][..], &[standby], &office.keepers()];
    let cpu = || roles.map(|nodes| nodes.iter().map(|node| node.usage().cpu).sum::<Duration>());
    for rate in [0, 200, 750] {
        let (before, began) = (cpu(), tokio::time::Instant::now());
        let fetch = async |number: u32| {
            tokio::time::sleep_until(began + Duration::from_secs(1) * number / rate).await;
            let credential = issuer::credential(&seed, format!("{rate}-{number}").as_bytes());
            let (phone, address) =
                (Client::tls(tls.clone()).with_token(credential), holder.node().address(Service::Main));
            phone
                .call(Method::POST, &address, &path, first.clone().into(), PATIENCE)
                .await
                .unwrap()
                .ok()
                .unwrap();
        };
        let fetches = stream::iter(0..rate * SECONDS).map(fetch).buffer_unordered(1000).count();
        tokio::join!(fetches, sleep(Duration::from_secs(SECONDS.into())));
        let (after, seconds) = (cpu(), began.elapsed().as_secs_f64());
        let [holder, standby, keepers] = [0, 1, 2].map(|it| (after[it] - before[it]).div_f64(seconds));
        let rate = f64::from(rate * SECONDS) / seconds;
        println!(
            "Each second, {rate:.0} tokens take {holder:.1?} at the holder, {standby:.1?} at the standby and {keepers:.1?} at the witnesses."
        );
    }
}
