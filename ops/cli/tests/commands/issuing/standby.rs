//! Two issuers, of which either can take over.

use std::{sync::atomic::AtomicBool, time::Instant};

use deployment::Link;
use fleet::Links;
use futures_util::{StreamExt, stream};
use witness_client::Manifest;

use super::*;

impl Office {
    /// Nothing is started. Each of the issuers' calls takes `delay` each way.
    pub(super) fn with_standby(links: &mut Links, delay: Duration) -> Self {
        let mut dial = |Link { from, to, service, .. }: Link<'_>| {
            let mut ends = vec![from.name.clone(), to.name.clone()];
            ends.extend(
                (from.role == Role::Issuer && to.role == Role::Issuer).then(|| "between issuers".into()),
            );
            match from.role {
                Role::Issuer => links.proxy(to.address(service), ends, delay).unwrap().to_string(),
                _ => to.address(service),
            }
        };
        let options =
            Options { days_per_token: RunLength::ONE_DAY, dial: Some(&mut dial), ..Options::default() };
        Self::made_of(Topology::with_local_standby, options)
    }

    /// Once both are ready. The requests are for one account, and rivals.
    pub(super) async fn open_with_standby(links: &mut Links, chunk_every_bytes: u64) -> (Self, [Vec<u8>; 2]) {
        let office = Self::with_standby(links, Duration::ZERO);
        office.chunk_every(chunk_every_bytes);
        office.start().await;
        let key = office.keys().await.remove(&DAY).unwrap();
        (office, [0, 1].map(|which| request(&key, which)))
    }

    /// Once that is settled, and the standby has heard of every keeper.
    pub(super) async fn holder_and_standby(&self) -> [&Process; 2] {
        self.holder_and_standby_that_counts(4).await
    }

    async fn holder_and_standby_that_counts(&self, keepers: usize) -> [&Process; 2] {
        let [one, two] = ["issuer-1", "issuer-2"].map(|name| self.cluster.process(name).unwrap());
        until(async || {
            for issuer in [one, two] {
                until_answers(issuer.node(), "/readyz", StatusCode::OK).await;
            }
            let holds = async |issuer| is_holder(self.cluster.deployment(), issuer).await;
            let pair = if holds(one).await { [one, two] } else { [two, one] };
            let counts_all = metrics_of(self.cluster.deployment(), pair[1])
                .await?
                .contains(&format!("tally_issuer_standby_keepers {keepers}"));
            (counts_all && holds(pair[0]).await).then_some(pair)
        })
        .await
    }

    pub(super) async fn until_status_says(&self, issuer: &Process, words: &str) {
        let blames = |line: &str| line.contains(&issuer.node().name) && line.contains(words);
        until(async || self.site.run("status").err().filter(|said| said.lines().any(blames))).await;
        until_answers(issuer.node(), "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    CutOff,
    OldDisk,
    EmptyDisk,
}

/// All the while, each new account sends one request to each issuer, and nothing is sent again.
#[tokio::test(flavor = "multi_thread")]
async fn no_account_gets_two_tokens_while_the_holder_dies_freezes_is_cut_off_or_loses_its_disk_with_a_keeper()
{
    let mut links = Links::default();
    let (office, requests) = Office::open_with_standby(&mut links, 4000).await;
    let issuers = office.holder_and_standby().await;
    let (is_over, accounts, signed) = (AtomicBool::new(false), AtomicUsize::new(0), Mutex::new(Vec::new()));
    let race = async |_| {
        while !is_over.load(Relaxed) {
            let account = accounts.fetch_add(1, Relaxed).to_string();
            let credential = office.cluster.deployment().credential(&account).unwrap();
            let ask = async |which: usize| {
                if let Ok(signature) =
                    office.post_at(issuers[which], credential.clone(), DAY, requests[which].clone()).await
                {
                    signed.lock().unwrap().push((account.clone(), which, signature));
                }
            };
            tokio::join!(ask(0), ask(1), sleep(Duration::from_millis(200)));
        }
    };
    let faults = async {
        let all = [Fault::Kill, Fault::Pause, Fault::CutOff, Fault::OldDisk, Fault::EmptyDisk];
        for (fault, keeper) in all.into_iter().zip(office.keepers().into_iter().cycle()) {
            until_answers(keeper.node(), "/readyz", StatusCode::OK).await;
            let [holder, standby] = office.holder_and_standby().await;
            let backups = [holder, keeper].map(Backup::of);
            let [before, during] = ["before", "during"].map(|when| format!("{when}-{fault:?}"));
            office.ask_at(holder, &before, DAY, &requests[0]).await.unwrap();
            match fault {
                Fault::Kill => [holder, keeper].iter().for_each(|node| node.kill()),
                Fault::Pause => [holder, keeper].iter().for_each(|node| node.pause()),
                Fault::CutOff => links.set_isolated(&holder.node().name, true),
                Fault::OldDisk => backups.iter().for_each(Backup::restore),
                Fault::EmptyDisk => [holder, keeper].into_iter().for_each(forget),
            }
            assert_eq!(
                office.ask_at(standby, &before, DAY, &requests[1]).await.err(),
                Some(409),
                "{fault:?}"
            );
            office.ask_at(standby, &during, DAY, &requests[1]).await.unwrap();
            match fault {
                Fault::Pause => [holder, keeper].iter().for_each(|node| node.resume()),
                Fault::CutOff => links.set_isolated(&holder.node().name, false),
                _ => [holder, keeper].iter().for_each(|node| node.start().unwrap()),
            }
            assert_eq!(office.ask_at(holder, &during, DAY, &requests[0]).await.err(), Some(409), "{fault:?}");
            until_answers(keeper.node(), "/readyz", StatusCode::OK).await;
        }
        is_over.store(true, Relaxed);
    };
    tokio::join!(join_all((0..8).map(race)), faults);

    let signed = signed.into_inner().unwrap();
    assert_eq!(BTreeSet::from_iter(signed.iter().map(|it| &it.0)).len(), signed.len(), "a second token");
    assert!(!signed.is_empty());
    for issuer in issuers {
        until(async || chunk_files(issuer).pop()).await;
        let (office, requests) = (&office, &requests);
        let check = async |(account, which, signature): &(String, usize, Bytes)| {
            assert_eq!(
                office.ask_at(issuer, account, DAY, &requests[1 - which]).await.err(),
                Some(409),
                "a second token"
            );
            assert_eq!(office.ask_at(issuer, account, DAY, &requests[*which]).await.as_ref(), Ok(signature));
        };
        stream::iter(&signed).for_each_concurrent(64, check).await;
    }
}

/// One issuer is away while the other signs. Then that one is down too, and every keeper goes back to before.
async fn an_issuer_misses_a_token_that_the_keepers_forget(absent_one_held: bool, are_wiped: bool) {
    let mut links = Links::default();
    let (office, [first, second]) = Office::open_with_standby(&mut links, u64::MAX).await;
    let [holder, standby] = office.holder_and_standby().await;
    let (absent, signer) = if absent_one_held { (holder, standby) } else { (standby, holder) };
    absent.pause();
    let backups = office.keepers().map(Backup::of);
    let signature = office.ask_at(signer, "zoe", DAY, &first).await.unwrap();
    signer.kill();
    office.keepers().iter().for_each(|keeper| keeper.kill());
    if are_wiped {
        office.keepers().into_iter().for_each(forget);
        absent.kill();
        absent.start().unwrap();
    } else {
        backups.iter().for_each(Backup::restore);
    }
    office.keepers().iter().for_each(|keeper| keeper.start().unwrap());
    absent.resume();

    let credential = office.cluster.deployment().credential("zoe").unwrap();
    let ask =
        async || assert_undecided(office.post_at(absent, credential.clone(), DAY, second.clone()).await);
    tokio::join!(office.until_status_says(absent, "every other issuer"), ask());
    // Each waits for longer than a standby does before it takes over.
    ask().await;
    ask().await;
    signer.start().unwrap();
    assert_eq!(office.ask_at(absent, "zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask_at(absent, "zoe", DAY, &first).await, Ok(signature));
    assert!(office.ask_at(absent, "ann", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_waits_for_the_holder_if_the_keepers_are_wiped() {
    an_issuer_misses_a_token_that_the_keepers_forget(false, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_thaws_waits_for_its_successor_if_the_keepers_are_restored() {
    an_issuer_misses_a_token_that_the_keepers_forget(true, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_remembers_what_the_holder_and_all_the_keepers_have_forgotten() {
    let mut links = Links::default();
    let (office, [first, second]) = Office::open_with_standby(&mut links, u64::MAX).await;
    let [holder, standby] = office.holder_and_standby().await;
    office.ask_at(holder, "zoe", DAY, &first).await.unwrap();
    until(async || (lines_of(standby, DAY).len() == 1).then_some(())).await;
    standby.kill();
    [holder].into_iter().chain(office.keepers()).for_each(forget);
    office.cluster.start_all().unwrap();
    for issuer in [holder, standby] {
        assert_eq!(office.ask_at(issuer, "zoe", DAY, &second).await.err(), Some(409), "a second token");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_go_on_without_the_holders_region_though_another_keeper_restarts_and_the_standby_is_wiped() {
    let mut links = Links::default();
    let (office, [first, second]) = Office::open_with_standby(&mut links, 1000).await;
    let ([holder, standby], keepers) = (office.holder_and_standby().await, office.keepers());
    office.ask_at(holder, "zoe", DAY, &first).await.unwrap();
    [holder, keepers[0]].into_iter().for_each(forget);
    assert!(office.ask_at(standby, "ann", DAY, &first).await.is_ok());
    keepers[1].restart().unwrap();
    assert!(office.ask_at(standby, "eve", DAY, &first).await.is_ok());
    forget(standby);
    standby.start().unwrap();
    assert!(office.ask_at(standby, "max", DAY, &first).await.is_ok());

    [holder, keepers[0]].iter().for_each(|node| node.start().unwrap());
    office.holder_and_standby().await;
    until(async || {
        office
            .site
            .run("status")
            .map_or_else(|said| !said.contains("issuer-1:") && !said.contains("issuer-2:"), |_| true)
            .then_some(())
    })
    .await;
    standby.kill();
    for account in ["zoe", "ann", "eve", "max"] {
        assert_eq!(office.ask_at(holder, account, DAY, &second).await.err(), Some(409), "a second token");
    }
}

/// One keeper has been down since before either issuer started, so the standby has never heard of it.
#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_counts_only_three_keepers_takes_over_with_those_and_with_no_others() {
    let mut links = Links::default();
    let (office, [first, second]) = Office::open_with_standby(&mut links, u64::MAX).await;
    let (issuers, keepers) = (office.holder_and_standby().await, office.keepers());
    keepers[3].kill();
    issuers.iter().for_each(|issuer| issuer.kill());
    issuers.iter().for_each(|issuer| issuer.start().unwrap());
    let [holder, standby] = office.holder_and_standby_that_counts(3).await;
    office.ask_at(holder, "zoe", DAY, &first).await.unwrap();
    holder.kill();
    assert_eq!(office.ask_at(standby, "zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert!(office.ask_at(standby, "ann", DAY, &first).await.is_ok());

    // Now the standby misses a token, which two of its three keepers forget and the fourth never had.
    holder.start().unwrap();
    let [holder, standby] = office.holder_and_standby_that_counts(3).await;
    standby.pause();
    let backups = [keepers[0], keepers[1]].map(Backup::of);
    let signature = office.ask_at(holder, "eve", DAY, &first).await.unwrap();
    [holder, keepers[2]].iter().for_each(|node| node.kill());
    backups.iter().for_each(Backup::restore);
    [0, 1, 3].into_iter().for_each(|seat| keepers[seat].start().unwrap());
    standby.resume();
    let credential = office.cluster.deployment().credential("eve").unwrap();
    // Each waits for longer than a standby does before it takes over.
    for _ in 0..3 {
        let answer = office.post_at(standby, credential.clone(), DAY, second.clone()).await;
        assert_undecided(answer);
    }
    office.cluster.start_all().unwrap();
    assert_eq!(office.ask_at(standby, "eve", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask_at(standby, "eve", DAY, &first).await, Ok(signature));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_cannot_reach_the_holder_or_the_keepers_is_not_ready() {
    let mut links = Links::default();
    let (office, [first, _]) = Office::open_with_standby(&mut links, u64::MAX).await;
    let [holder, standby] = office.holder_and_standby().await;
    links.set_isolated("between issuers", true);
    office.until_status_says(standby, "an answer from the issuer that holds the register").await;
    links.set_isolated(&standby.node().name, true);
    links.set_isolated("between issuers", false);
    office.until_status_says(standby, "a quorum of the keepers").await;
    assert!(office.ask_at(holder, "zoe", DAY, &first).await.is_ok());
    links.set_isolated(&standby.node().name, false);
    until(async || lines_of(standby, DAY).pop_first()).await;
    office.holder_and_standby().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_is_added_later_is_ready_once_the_holder_knows_of_it_and_then_takes_over() {
    let office = Office::open().await;
    let (key, deployment) = (office.keys().await.remove(&DAY).unwrap(), office.cluster.deployment());
    let [first, second] = [0, 1].map(|which| request(&key, which));
    office.ask("zoe", DAY, &first).await.unwrap();
    let add = format!("machine add-issuer issuer-2 {}", office.site.loopback.address());
    office.site.ok(&add);
    office.site.fails(&add, "two machines are named issuer-2");
    let folder = deployment.machine("issuer-2");
    let standby = Process::new(folder.nodes().unwrap().remove(0), folder, Binaries::beside(TALLY));
    assert_eq!(
        deployment.issuers().unwrap(),
        [office.issuer(), &standby].map(|it| it.node().address(Service::Main))
    );
    standby.start().unwrap();
    office.until_status_says(&standby, "each with this one in its `other_issuers`").await;

    office.issuer().restart().unwrap();
    for issuer in [office.issuer(), &standby] {
        until_answers(issuer.node(), "/readyz", StatusCode::OK).await;
    }
    office.issuer().kill();
    assert_eq!(office.ask_at(&standby, "zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert!(office.ask_at(&standby, "ann", DAY, &first).await.is_ok());
}

/// Gives the register so many made-up accounts. All six disks share the chunks' files.
async fn fill_register(office: &Office, accounts: usize) {
    const LINES_PER_CHUNK: usize = 74_000;
    let folders = office.keepers().into_iter().chain(office.cluster.with_role(Role::Issuer));
    let folders = Vec::from_iter(folders.map(|node| node.data_folder().join(ChunkFolder::NAME)));
    office.cluster.present().for_each(Process::kill);
    let mut manifest = Manifest::default();
    for first in (0..accounts).step_by(LINES_PER_CHUNK) {
        let mut bytes = vec![1; 1 + 14 * LINES_PER_CHUNK.min(accounts - first)];
        rand::fill(&mut bytes[1..]);
        let name = ChunkName::of(DAY.0, &bytes);
        let paths = Vec::from_iter(folders.iter().map(|folder| folder.join(name.to_string())));
        fs::write(&paths[0], bytes).unwrap();
        paths[1..].iter().for_each(|path| fs::hard_link(&paths[0], path).unwrap());
        manifest.chunks.insert(name);
    }
    office.keepers().iter().for_each(|keeper| keeper.start().unwrap());
    let keepers = office.as_an_issuer();
    let mut taking = keepers.take_over(keepers.caller(Name::ISSUER));
    taking.won().await.unwrap();
    let mut leader = taking.into_leader();
    leader.machine.begin_with(issuer::Contents::from(manifest).entries().into_iter().collect());
    leader.commit().await.unwrap();
}

/// `ACCOUNTS=400000000 EMPTY=1 make one IN=commands NAME=a_large_fleet FLAGS='--run-ignored only --no-capture'`
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times a failover, and needs 30 bytes of memory and 14 of disk for each account"]
async fn the_standby_of_a_large_fleet_serves_within_ten_seconds() {
    let mut links = Links::default();
    let office = Office::with_standby(&mut links, Duration::from_millis(35));
    office.start().await;
    let key = office.keys().await.remove(&DAY).unwrap();
    let [first, second] = [0, 1].map(|which| request(&key, which));
    fill_register(&office, std::env::var("ACCOUNTS").map_or(40_000_000, |it| it.parse().unwrap())).await;
    let (longest_wait, accounts) = (Mutex::new(Duration::ZERO), AtomicUsize::new(0));
    let ask_anew = async |issuer| {
        let began = Instant::now();
        office.ask_at(issuer, &accounts.fetch_add(1, Relaxed).to_string(), DAY, &first).await.unwrap();
        let mut longest = longest_wait.lock().unwrap();
        *longest = began.elapsed().max(*longest);
    };
    let mut serving = None;
    for (round, keeper) in office.keepers().into_iter().take(3).enumerate() {
        let began = Instant::now();
        office.cluster.start_all().unwrap();
        let asking = async {
            while let Some(issuer) = serving {
                ask_anew(issuer).await;
            }
            std::future::pending().await
        };
        tokio::select! { ready = office.cluster.wait_until_ready(20 * PATIENCE) => ready.unwrap(), () = asking => {} }
        let [holder, standby] = office.holder_and_standby().await;
        println!(
            "Both are ready after {:.1?}. Meanwhile no account waited over {:.1?}.",
            began.elapsed(),
            longest_wait.lock().unwrap()
        );
        stream::iter(0..2000).for_each_concurrent(100, |_| ask_anew(holder)).await;
        for node in [holder, standby, keeper] {
            let status = fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap())).unwrap();
            println!(
                "{} {}",
                node.node().name,
                status.lines().find(|line| line.starts_with("VmHWM")).unwrap()
            );
        }
        let began = Instant::now();
        [holder, keeper].iter().for_each(|node| node.pause());
        ask_anew(standby).await;
        println!(
            "A new account has its token {:.1?} after the holder's region fell silent.",
            began.elapsed()
        );
        assert!(*longest_wait.lock().unwrap() < Duration::from_secs(10));
        assert_eq!(office.ask_at(standby, "0", DAY, &second).await, Err(409));
        [holder, keeper].iter().for_each(|node| node.kill());
        fs::remove_file(register_file(keeper)).unwrap();
        // An issuer that returns with an empty disk takes as much room again.
        if round == 1 && std::env::var_os("EMPTY").is_some() {
            forget(holder);
        }
        (serving, *longest_wait.lock().unwrap()) = (Some(standby), Duration::ZERO);
    }
}
