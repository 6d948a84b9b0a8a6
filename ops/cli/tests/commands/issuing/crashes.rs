//! Crashes, power cuts and lost disks, of the issuer and of its keepers.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn racing_requests_get_one_token_for_each_account_while_the_issuer_crashes() {
    const ACCOUNTS: usize = 60;
    const RIVALS: u8 = 4;
    let office = Office::open().await;
    let (key, answered) = (&office.keys().await[&DAY], Mutex::new(0));
    let race = async |account: usize| {
        let account = format!("account-{account}");
        let rivals = (0..RIVALS).map(async |which| office.ask(&account, DAY, &request(key, which)).await);
        join_all(rivals).await
    };
    let lane = async |lane: usize| {
        let mut answers = Vec::new();
        for account in (lane..ACCOUNTS).step_by(6) {
            answers.push((account, race(account).await));
            *answered.lock().unwrap() += 1;
        }
        answers
    };
    let crashes = async {
        for mark in [10, 25, 40] {
            while *answered.lock().unwrap() < mark {
                tokio::task::yield_now().await;
            }
            office.issuer().kill();
            office.issuer().start().unwrap();
        }
    };
    let (lanes, ()) = tokio::join!(join_all((0..6).map(lane)), crashes);

    office.issuer().kill();
    office.issuer().start().unwrap();
    for (account, answers) in lanes.concat() {
        assert_eq!(answers.iter().filter(|answer| answer.is_ok()).count(), 1, "{answers:?}");
        assert!(answers.iter().all(|answer| matches!(answer, Ok(_) | Err(409))), "{answers:?}");
        assert_eq!(race(account).await, answers);
    }
    assert_eq!(lines_of(office.issuer(), DAY).len(), ACCOUNTS);
    let register = fs::read(register_file(office.issuer())).unwrap();
    let log = fs::read_to_string(office.issuer().log_path()).unwrap();
    for text in [String::from_utf8_lossy(&register).into(), log, office.metrics().await] {
        assert!(!text.contains("account-") && !text.contains(&hex::encode("account-")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_just_after_a_signature_gives_no_account_a_second_token() {
    const AT_ONCE: usize = 8;
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    // The ledger's and the witnesses' power goes too, or the witnesses' copies would make good whatever the issuer had not synced.
    let replicas: Vec<_> = office.cluster.with_role(Role::Ledger).collect();
    let witnesses: Vec<_> = office.cluster.with_role(Role::Witness).collect();
    let all = [&[issuer], &replicas[..], &witnesses[..]].concat();
    let both_quorums = [&replicas[1..], &witnesses[2..]].concat();
    all.iter().for_each(|node| node.kill());
    fs::remove_dir_all(issuer.data_folder()).unwrap();
    let disks = VolatileDisks::of(all.iter().copied()).unwrap();
    let start = || all.iter().for_each(|node| node.start().unwrap());
    let cut_power = |survivors| {
        all.iter().for_each(|node| disks.lose_unsynced(node, survivors).unwrap());
        start();
    };
    start();
    let mut signed = Vec::new();
    for (cut, survivors) in Survivors::ALL.into_iter().enumerate() {
        // Every other cut follows the first lines of a new register.
        let day = ahead(cut as i32 / 2);
        let first = request(&keys[&day], 0);
        let apply = async |number| {
            let account = format!("account-{cut}-{number}");
            let signature = office.ask(&account, day, &first).await.unwrap();
            // The others are left anywhere between asking and being answered.
            if number == 0 {
                cut_power(survivors);
            }
            (account, day, signature)
        };
        signed.extend(join_all((0..AT_ONCE).map(apply)).await);
    }
    for (sick, syncs) in
        [(&all[..1], Syncs::Hang), (&all[..1], Syncs::Fail), (&both_quorums[..], Syncs::Hang)]
    {
        let (account, first) =
            (format!("account-{}-{syncs:?}", sick[0].node().name), request(&keys[&DAY], 0));
        office.ask(&format!("{account}-before"), DAY, &first).await.unwrap();
        sick.iter().for_each(|node| disks.of_node(node).unwrap().set_syncs(syncs));
        let answer = timeout(Duration::from_secs(2), office.ask(&account, DAY, &first)).await;
        assert!(!matches!(answer, Ok(Ok(_))), "it signed for {account}, with no sync");
        cut_power(Survivors::Nothing);
    }
    let ask_again = async |(account, day, signature): (String, Day, Bytes)| {
        let [first, second] = [0, 1].map(|which| request(&keys[&day], which));
        assert_eq!(office.ask(&account, day, &second).await.err(), Some(409), "{account} got a second token");
        assert_eq!(office.ask(&account, day, &first).await, Ok(signature));
    };
    join_all(signed.into_iter().map(ask_again)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_whose_disk_hangs_is_not_ready_and_status_names_hung_disks_first() {
    let office = Office::made(RunLength::ONE_DAY);
    let sick =
        ["issuer-1", "aggregator-0-1", "aggregator-0-2"].map(|name| office.cluster.process(name).unwrap());
    let disks = VolatileDisks::of(sick.iter().copied()).unwrap();
    office.start().await;
    let first = request(&office.keys().await[&DAY], 0);
    office.ask("ann", DAY, &first).await.unwrap();
    until_answers(office.issuer().node(), "/readyz", StatusCode::OK).await;

    sick.iter().for_each(|node| disks.of_node(node).unwrap().set_syncs(Syncs::Hang));
    let credential = office.cluster.deployment().credential("zoe").unwrap();
    until(async || {
        assert!(office.post(credential.clone(), DAY, first.clone()).await.is_err());
        let said = office.site.run("status").err()?;
        let (_, hung) = said.lines().next()?.split_once("the disk hangs on")?;
        sick.iter().all(|node| hung.contains(&node.node().name)).then_some(())
    })
    .await;
    until_answers(office.issuer().node(), "/readyz", StatusCode::SERVICE_UNAVAILABLE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_whose_disk_is_empty_old_or_damaged_gives_no_account_a_second_token() {
    let office = Office::made(RunLength::ONE_DAY);
    office.chunk_every(600);
    office.start().await;
    let (keys, issuer, keepers) = (office.keys().await, office.issuer(), office.keepers());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let mut signed = Vec::new();
    for (round, keeper) in keepers.into_iter().enumerate() {
        // One keeper misses the account, and has lost all that it had.
        forget(keeper);
        let (account, before) = (format!("account-{round}"), Backup::of(issuer));
        signed.push((office.ask(&account, DAY, &first).await.unwrap(), account));
        issuer.kill();
        keeper.start().unwrap();
        let files = chunk_files(issuer).into_iter().map(|it| it.1).chain([register_file(issuer)]);
        match round {
            0 => forget(issuer),
            1 => files.for_each(|file| fs::write(file, []).unwrap()),
            2 => files.for_each(|file| fs::write(file, [0; 16]).unwrap()),
            _ => before.restore(),
        }
        issuer.start().unwrap();
        for (signature, account) in &signed {
            assert_eq!(
                office.ask(account, DAY, &second).await.err(),
                Some(409),
                "{account} got a second token"
            );
            assert_eq!(office.ask(account, DAY, &first).await.as_ref(), Ok(signature));
        }
        until(async || {
            (lines_of(keeper, DAY).len() == signed.len() && !chunk_files(keeper).is_empty()).then_some(())
        })
        .await;
        office.cluster.wait_until_ready(PATIENCE).await.unwrap();
    }

    // What no quorum of the keepers could keep is not signed.
    keepers[2..].iter().for_each(|keeper| keeper.kill());
    let credential = office.cluster.deployment().credential("late").unwrap();
    assert_eq!(office.post(credential, DAY, first.clone()).await, Err(503));
    keepers[2].start().unwrap();
    assert!(office.ask("late", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_whose_disk_goes_back_with_a_keepers_forgets_nobody() {
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [absent, harmed, slow, slower] = office.keepers();
    office.ask("max", DAY, &first).await.unwrap();
    absent.kill();
    let before = [issuer, harmed].map(Backup::of);
    let signature = office.ask("zoe", DAY, &first).await.unwrap();
    [slow, slower].iter().for_each(|node| node.kill());
    // These two are put back to before the account came, which leaves no trace.
    before.iter().for_each(Backup::restore);
    [harmed, absent, issuer].iter().for_each(|node| node.start().unwrap());
    let meanwhile = timeout(Duration::from_secs(5), office.ask("zoe", DAY, &second)).await;
    assert!(!matches!(meanwhile, Ok(Ok(_))), "while the last copies were away: {meanwhile:?}");
    slow.start().unwrap();
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask("zoe", DAY, &first).await, Ok(signature));

    // A keeper or a replica that is down holds up no start.
    office.cluster.process("ledger-2").unwrap().kill();
    office.ask("ann", DAY, &first).await.unwrap();
    forget(issuer);
    issuer.start().unwrap();
    for account in ["zoe", "ann"] {
        assert_eq!(office.ask(account, DAY, &second).await, Err(409));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_remembers_what_all_the_keepers_have_forgotten_and_tells_them_again() {
    let office = Office::made(RunLength::ONE_DAY);
    office.chunk_every(1000);
    office.start().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    office.ask("ann", DAY, &first).await.unwrap();
    until(async || chunk_files(issuer).pop()).await;
    office.ask("zoe", DAY, &first).await.unwrap();
    issuer.kill();
    office.keepers().into_iter().for_each(forget);
    office.cluster.start_all().unwrap();
    for keeper in office.keepers() {
        until(async || (lines_of(keeper, DAY).len() == 2).then_some(())).await;
    }
    forget(issuer);
    issuer.start().unwrap();
    for account in ["ann", "zoe"] {
        assert_eq!(office.ask(account, DAY, &second).await, Err(409));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_power_cut_the_issuer_waits_for_no_minority_that_is_gone_and_forgets_nobody() {
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [replicas, witnesses] =
        [Role::Ledger, Role::Witness].map(|it| Vec::from_iter(office.cluster.with_role(it)));
    // The first witness misses the account, the second forgets it, and the third never returns. Nor does a replica.
    [replicas[0], witnesses[0]].iter().for_each(|node| node.kill());
    let signature = office.ask("zoe", DAY, &first).await.unwrap();
    issuer.kill();
    [replicas[0], witnesses[0]].iter().for_each(|node| node.start().unwrap());
    office.cluster.wait_until_ready(PATIENCE).await.unwrap();
    [replicas[2], witnesses[2]].iter().for_each(|node| node.kill());

    let others = [replicas[0], replicas[1], witnesses[0], witnesses[1], witnesses[3]];
    others.iter().for_each(|node| node.kill());
    fs::remove_dir_all(issuer.data_folder()).unwrap();
    forget(witnesses[1]);
    others.iter().chain([&issuer]).for_each(|node| node.start().unwrap());
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask("zoe", DAY, &first).await, Ok(signature));
    assert!(office.ask("ann", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_issuer_signs_while_the_ledger_is_down_and_forgets_nobody_if_it_then_loses_its_disk() {
    let office = Office::open().await;
    let (keys, issuer) = (office.keys().await, office.issuer());
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let [replicas, witnesses] =
        [Role::Ledger, Role::Witness].map(|it| Vec::from_iter(office.cluster.with_role(it)));
    let [absent, harmed, slow, slower] = witnesses[..] else { panic!("there are four witnesses") };
    let stranger = office
        .cluster
        .deployment()
        .identity(slow.node())
        .unwrap()
        .client()
        .with_token(BearerToken::generate());
    let address = slow.node().address(Service::Main);
    let answer = stranger.call(Method::GET, &address, "/v1/shelf/x", Bytes::new(), PATIENCE).await.unwrap();
    assert_eq!(answer.ok().err().map(|problem| problem.status.as_u16()), Some(401));

    replicas.iter().chain([&absent]).for_each(|node| node.kill());
    let signature = office.ask("zoe", DAY, &first).await.expect("it signs while the ledger is down");

    [issuer, harmed, slow, slower].iter().for_each(|node| node.kill());
    fs::remove_dir_all(issuer.data_folder()).unwrap();
    forget(harmed);
    // The two witnesses that answer know nothing of the account.
    replicas.iter().chain(&[absent, harmed, issuer]).for_each(|node| node.start().unwrap());
    let meanwhile = timeout(Duration::from_secs(3), office.ask("zoe", DAY, &second)).await;
    assert!(!matches!(meanwhile, Ok(Ok(_))), "while the last copies were away: {meanwhile:?}");
    [slow, slower].iter().for_each(|node| node.start().unwrap());
    assert_eq!(office.ask("zoe", DAY, &second).await.err(), Some(409), "a second token");
    assert_eq!(office.ask("zoe", DAY, &first).await, Ok(signature));
    assert!(office.ask("ann", DAY, &first).await.is_ok());
    for node in witnesses {
        until(async || (lines_of(node, DAY).len() == 2).then_some(())).await;
    }
}
