//! Two issuers that do not know of each other.

use super::*;

/// A second issuer, with the first one's configuration and an empty disk.
struct Spare {
    process: Process,
    listen: String,
}

impl Spare {
    /// It is not started.
    fn of(office: &Office) -> Self {
        let (machine, copy) = (office.cluster.deployment().machine("issuer-1"), office.site.path("spare"));
        assert!(Command::new("cp").arg("-a").args([machine.path(), &copy]).status().unwrap().success());
        let spare = MachineFolder::at(copy).unwrap();
        fs::remove_dir_all(spare.data(Role::Issuer)).unwrap();
        let [listen, listen_status] =
            [19_001, 19_002].map(|it| format!("{}:{it}", office.site.loopback.address()));
        let config = read_toml(&spare.config(Role::Issuer)).unwrap();
        let config = issuer::Config { listen: listen.clone(), listen_status, ..config };
        fs::write(spare.config(Role::Issuer), toml::to_string(&config).unwrap()).unwrap();
        Self { process: Process::new(office.issuer().node().clone(), spare, Binaries::beside(TALLY)), listen }
    }

    async fn answer(&self, office: &Office, account: &str, request: &[u8]) -> Option<StatusCode> {
        let credential = office.cluster.deployment().credential(account).unwrap();
        let (client, path) = (office.https.clone().with_token(credential), format!("/v1/tokens/{}", DAY.0));
        let answer = client.call(Method::POST, &self.listen, &path, request.to_vec().into(), PATIENCE).await;
        Some(answer.ok()?.status)
    }

    async fn signs(&self, office: &Office, account: &str, request: &[u8]) -> bool {
        self.answer(office, account, request).await.is_some_and(|status| status.is_success())
    }
}

/// The issuer freezes, another starts from its configuration, and the first thaws. With `bad_disks`, one keeper never
/// hears of the second issuer, and one more forgets it.
async fn an_issuer_is_replaced_while_it_is_frozen(bad_disks: bool) {
    let office = Office::open().await;
    let (keys, old) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [absent, forgetful] = [0, 1].map(|seat| bad_disks.then_some(office.keepers()[seat]));
    office.ask("ann", DAY, &first).await.unwrap();
    old.pause();

    absent.iter().for_each(|node| node.kill());
    let new = Spare::of(&office);
    new.process.start().unwrap();
    until(async || new.signs(&office, "zoe", &first).await.then_some(())).await;
    if bad_disks {
        // So that it refills nobody.
        new.process.pause();
    }
    forgetful.into_iter().for_each(forget);
    absent.iter().chain(&forgetful).for_each(|node| node.start().unwrap());

    old.resume();
    let credential = office.cluster.deployment().credential("zoe").unwrap();
    if !bad_disks {
        until(async || {
            let said =
                office.site.run("status").err().filter(|said| said.contains("another issuer has taken over"));
            let answer = office.post(credential.clone(), DAY, second.clone()).await;
            assert_undecided(answer);
            said
        })
        .await;
        until_answers(old.node(), "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;
        until(async || new.signs(&office, "max", &first).await.then_some(())).await;
        new.process.pause();
    }

    // It takes the register back from one that is silent.
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert!(office.ask("eve", DAY, &first).await.is_ok());
    new.process.resume();
    let answer = until(async || new.answer(&office, "eve", &second).await).await;
    assert!(matches!(answer.as_u16(), 409 | 503), "eve's second request gets {answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_that_was_replaced_while_it_was_frozen_gives_no_second_token() {
    an_issuer_is_replaced_while_it_is_frozen(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_issuer_gives_no_second_token_though_a_minority_of_the_keepers_forget_its_successor() {
    an_issuer_is_replaced_while_it_is_frozen(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_issuers_that_start_at_once_one_serves_and_no_account_gets_two_tokens() {
    let office = Office::open().await;
    let keys = office.keys().await;
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    office.issuer().kill();
    let (spare, office) = (Spare::of(&office), &office);
    [office.issuer(), &spare.process].iter().for_each(|issuer| issuer.start().unwrap());
    let (accounts, served) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let ask_both = async |_| {
        let account = accounts.fetch_add(1, Relaxed).to_string();
        let credential = office.cluster.deployment().credential(&account).unwrap();
        let (one, other) =
            tokio::join!(office.post(credential, DAY, first.clone()), spare.signs(office, &account, &second));
        assert!(!(one.is_ok() && other), "both issuers have signed for {account}");
        served.fetch_add(usize::from(one.is_ok() || other), Relaxed);
    };
    until(async || {
        join_all((0..8).map(ask_both)).await;
        (served.load(Relaxed) >= 16).then_some(())
    })
    .await;
}

/// Only one keeper has heard that start, and it does not answer the next.
#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_was_cut_short_leaves_no_keeper_refusing_the_next() {
    let office = Office::open().await;
    let (first, keepers) = (request(&office.keys().await[&DAY], 0), office.keepers());
    office.issuer().kill();
    office.promise(&[0], 1 << 40).await;
    keepers[0].pause();
    office.issuer().start().unwrap();
    assert!(office.ask("ann", DAY, &first).await.is_ok());
    keepers[0].resume();
    keepers[1].kill();
    assert!(office.ask("zoe", DAY, &first).await.is_ok());
}

/// The other issuer has reached one keeper when it dies, and later all. Without that one, one more is too many to lose.
#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_wins_back_the_keepers_from_another_that_died_while_it_started() {
    let office = Office::open().await;
    let first = request(&office.keys().await[&DAY], 0);
    office.ask("ann", DAY, &first).await.unwrap();
    office.keepers()[3].kill();
    office.promise(&[0], 1 << 40).await;
    assert!(office.ask("zoe", DAY, &first).await.is_ok());
    office.promise(&[0, 1, 2], 1 << 50).await;
    assert!(office.ask("eve", DAY, &first).await.is_ok());
}

/// An idle issuer learns that it is outbid within a second. Mostly the request comes sooner, and its own commit is refused.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_whose_commit_is_outbid_is_not_signed_without_its_line() {
    let office = Office::open().await;
    let keys = office.keys().await;
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    for (account, ballot) in [("ann", 1 << 30), ("eve", 1 << 40), ("zoe", 1 << 50)] {
        office.promise(&[0, 1, 2, 3], ballot).await;
        office.ask(account, DAY, &first).await.unwrap();
        assert_eq!(office.ask(account, DAY, &second).await.err(), Some(409), "a second token");
    }
}

/// Only one witness that answers remembers the other issuer, so the first cannot tell that it ever finished starting.
#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_that_wins_back_the_keepers_gives_no_second_token_to_a_request_that_was_waiting() {
    let office = Office::open().await;
    let (keys, old) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let witnesses = Vec::from_iter(office.cluster.with_role(Role::Witness));
    let [absent, forgetful, silent, _] = witnesses[..] else { panic!("there are four witnesses") };
    office.ask("ann", DAY, &first).await.unwrap();
    old.pause();
    absent.kill();
    let new = Spare::of(&office);
    new.process.start().unwrap();
    until(async || new.signs(&office, "zoe", &first).await.then_some(())).await;
    [&new.process, forgetful, silent].iter().for_each(|node| node.kill());
    forget(forgetful);
    [absent, forgetful].iter().for_each(|node| node.start().unwrap());

    old.resume();
    // They begin at different times, so that some are waiting whenever it takes the keepers back.
    let ask = async |delay| {
        sleep(Duration::from_secs(delay)).await;
        assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    };
    join_all((0..4).map(ask)).await;
    assert!(office.ask("eve", DAY, &first).await.is_ok());
}
