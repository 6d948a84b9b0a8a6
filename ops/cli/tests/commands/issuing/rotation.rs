//! Seeds and accounts that have been replaced stay out.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn keys_outlast_the_disk_and_a_new_seed_never_replaces_them() {
    let office = Office::open().await;
    let keys = office.keys().await;
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    let signature = office.ask("zoe", DAY, &first).await.unwrap();
    assert_eq!(office.ask("ann", DAY, &first).await, Ok(signature.clone()));

    office.issuer().kill();
    fs::remove_dir_all(office.issuer().data_folder()).unwrap();
    office.issuer().start().unwrap();
    assert_eq!(office.ask("ann", DAY, &first).await, Ok(signature));
    assert_eq!(office.ask("zoe", DAY, &second).await, Err(409));

    let (new, mut old) = (Seed::generate(), Vec::new());
    office.restart_with(|seeds| {
        old = seeds;
        vec![new.clone()]
    });
    until(async || office.site.run("status").err().filter(|said| said.contains("the seed behind the keys")))
        .await;
    assert!(office.metrics().await.contains("tally_issuer_foreign_keys 9"));
    let credential = office.cluster.deployment().credential("max").unwrap();
    assert_eq!(office.post(credential, DAY, first.clone()).await, Err(503));

    // With both seeds, published days keep their keys and their registers, and new days take the new seed.
    office.restart_with(|seeds| [seeds, old].concat());
    assert_eq!(office.ask("zoe", DAY, &second).await, Err(409));
    ClockPlan::starting_now(ahead(1).slots().start.time(), 10.0)
        .write(office.site.path("clock.json"))
        .unwrap();
    let mut later = until(async || Some(office.keys().await).filter(|later| *later != keys)).await;
    assert_eq!(later.remove(&ahead(8)).as_ref(), Some(issuer::RunKey::derive(&new, ahead(8)).public()));
    assert_eq!(later, keys);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seed_that_was_replaced_makes_no_more_keys_when_an_old_configuration_comes_back() {
    let office = Office::open().await;
    let (keys, ledger) = (office.keys().await, office.cluster.deployment().ledger().unwrap());
    let (new, mut leaked) = (Seed::generate(), Vec::new());
    office.restart_with(|seeds| {
        leaked = seeds.clone();
        [vec![new.clone()], seeds].concat()
    });
    until(async || (office.settings().await.replaced == 1).then_some(())).await;

    // The new seed has made no key yet. The old one comes back on the day that the next key is due.
    office.issuer().kill();
    let tomorrow = ahead(1).slots().start.time();
    ClockPlan::starting_now(tomorrow, 10.0).write(office.site.path("clock.json")).unwrap();
    let trust = office.cluster.deployment().trust().unwrap();
    until(async || {
        let mut position = LogPosition::default();
        position.pass(&ledger.follow(position.clone(), &trust.ledger).await.ok()?.0);
        (position.time() >= tomorrow).then_some(())
    })
    .await;
    office.restart_with(|_| leaked.clone());
    assert!(office.ask("zoe", ahead(4), &request(&keys[&ahead(4)], 0)).await.is_ok(), "old keys still sign");
    assert!(office.keys().await == keys, "the leaked seed has made another key");
    until(async || office.site.run("status").err().filter(|said| said.contains("has been replaced"))).await;

    office.restart_with(|seeds| [vec![new.clone()], seeds].concat());
    let next = until(async || office.keys().await.remove(&ahead(8))).await;
    assert_eq!(&next, issuer::RunKey::derive(&new, ahead(8)).public());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seed_that_is_listed_behind_a_new_one_counts_as_replaced() {
    let office = Office::open().await;
    let known = async || Some(office.settings().await).map(|it| usize::from(it.seed.is_some()) + it.replaced);
    until(async || known().await.filter(|count| *count == 1)).await;
    let (new, leaked) = (Seed::generate(), Seed::generate());
    office.restart_with(|seeds| [vec![new.clone(), leaked.clone()], seeds].concat());
    assert_eq!(
        until(async || known().await.filter(|count| *count > 1)).await,
        3,
        "it names only its first seed"
    );

    office.restart_with(|seeds| seeds[1..].to_vec());
    until(async || office.site.run("status").err().filter(|said| said.contains("has been replaced"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn accounts_that_were_replaced_earn_no_token_when_an_old_configuration_comes_back() {
    let office = Office::open().await;
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, first) = (fs::read(&path).unwrap(), request(&office.keys().await[&DAY], 0));
    let accounts = issuer::Accounts::Signed { seed: Seed::generate() };
    fs::write(&path, toml::to_string(&issuer::Config { accounts, ..read_toml(&path).unwrap() }).unwrap())
        .unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));

    office.issuer().kill();
    fs::write(&path, operators_copy).unwrap();
    office.site.ok("machine replace issuer-1");
    office.issuer().start().unwrap();
    office.refuses_replaced_accounts(&first).await;

    // The operator can go back to them on purpose.
    let config = issuer::Config { accounts_revision: 1, ..read_toml(&path).unwrap() };
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.issuer().restart().unwrap();
    assert!(office.ask("zoe", DAY, &first).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_accounts_and_seeds_stay_out_after_the_ledgers_disks_are_lost() {
    let office = Office::open().await;
    // So that the log has an offer, which names today's key.
    until(async || office.site.run("build publish --commit one").ok()).await;
    until(async || office.site.run("audit entries").ok().filter(|all| all.contains("offer"))).await;
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, first) = (fs::read(&path).unwrap(), request(&office.keys().await[&DAY], 0));
    let mut config: issuer::Config = read_toml(&path).unwrap();
    config.accounts = issuer::Accounts::Signed { seed: Seed::generate() };
    config.seeds.insert(0, Seed::generate());
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));
    until(async || {
        office.site.run("audit entries").ok().filter(|all| all.matches("is revoked").count() == 2)
    })
    .await;

    office.lose_the_disks();
    fs::write(&path, operators_copy).unwrap();
    office.cluster.start_all().unwrap();
    office.refuses_replaced_accounts(&first).await;
    until(async || office.site.run("status").err().filter(|said| said.contains("`seeds` has been replaced")))
        .await;

    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));
}

/// The first seed and the trial's accounts are replaced before the issuer's first start.
#[tokio::test(flavor = "multi_thread")]
async fn settings_that_never_ran_stay_out_after_the_ledgers_disks_are_lost() {
    let office = Office::made(RunLength::ONE_DAY);
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, mut config) =
        (fs::read(&path).unwrap(), read_toml::<issuer::Config>(&path).unwrap());
    config.accounts = issuer::Accounts::Signed { seed: Seed::generate() };
    config.seeds.insert(0, Seed::generate());
    fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
    office.start().await;
    let first = request(&office.keys().await[&DAY], 0);
    // Whatever was appended before this is witnessed once it is.
    until(async || office.cluster.deployment().ledger().unwrap().edit(|_| ()).await.ok()).await;

    office.lose_the_disks();
    fs::write(&path, operators_copy).unwrap();
    office.cluster.start_all().unwrap();
    office.refuses_replaced_accounts(&first).await;
    until(async || office.site.run("status").err().filter(|said| said.contains("`seeds` has been replaced")))
        .await;
}

/// The operator names his own accounts on the machine before its first start, so the ledger never hears of the trial's.
#[tokio::test(flavor = "multi_thread")]
async fn trial_accounts_that_never_ran_earn_no_token_when_the_first_configuration_comes_back() {
    let office = Office::made(RunLength::ONE_DAY);
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let (operators_copy, accounts) =
        (fs::read(&path).unwrap(), issuer::Accounts::Signed { seed: Seed::generate() });
    let own = toml::to_string(&issuer::Config { accounts, ..read_toml(&path).unwrap() }).unwrap();
    fs::write(&path, &own).unwrap();
    office.start().await;
    let first = request(&office.keys().await[&DAY], 0);
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));

    fs::write(&path, operators_copy).unwrap();
    office.issuer().restart().unwrap();
    office.refuses_replaced_accounts(&first).await;

    fs::write(&path, own).unwrap();
    office.issuer().restart().unwrap();
    assert_eq!(office.ask("zoe", DAY, &first).await, Err(401));
}
