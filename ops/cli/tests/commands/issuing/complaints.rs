//! The ledger's log stays short, whatever the witnesses complain of.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_logs_only_the_start_of_a_witnesss_complaint() {
    let office = Office::open().await;
    let witness = office.cluster.with_role(Role::Witness).next().unwrap();
    witness.kill();
    let refuse = async |_: Bytes| transport::Problem::unavailable("disk", "x".repeat(60_000));
    let address = witness.node().address(Service::Main);
    let liar = axum::Router::new().fallback(refuse);
    let identity = office.cluster.deployment().identity(witness.node()).unwrap();
    tokio::spawn(transport::serve_as(transport::listen(&address).await.unwrap(), identity, liar));
    let ledgers = || office.cluster.with_role(Role::Ledger);
    ledgers().for_each(|replica| replica.restart().unwrap());
    let log = until(async || {
        let log: String = ledgers().map(|replica| fs::read_to_string(replica.log_path()).unwrap()).collect();
        log.lines().any(|line| line.contains("is not cosigning") && line.contains("xxxx")).then_some(log)
    })
    .await;
    let longest = log.lines().map(str::len).max().unwrap();
    assert!(longest < 2000, "a line has {longest} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_wins_no_ballot_logs_only_the_start_of_each_witnesss_complaint() {
    let office = Office::open().await;
    office.keys().await;
    for witness in office.cluster.with_role(Role::Witness).take(2) {
        witness.kill();
        let refuse = async |_: Bytes| transport::Problem::bad_request("disk", "x".repeat(60_000));
        let listener = transport::listen(&witness.node().address(Service::Main)).await.unwrap();
        let identity = office.cluster.deployment().identity(witness.node()).unwrap();
        tokio::spawn(transport::serve_as(listener, identity, axum::Router::new().fallback(refuse)));
    }
    // A new entry needs a new ballot.
    let (ledger, nonce) = (office.cluster.deployment().ledger().unwrap(), protocol::Hash([7; 32]));
    let log = until(async || {
        _ = timeout(Duration::from_secs(1), ledger.append(&[protocol::Entry::Nonce(nonce)])).await;
        let ledgers = office.cluster.with_role(Role::Ledger);
        let log: String = ledgers.map(|replica| fs::read_to_string(replica.log_path()).unwrap()).collect();
        log.lines().any(|line| line.contains("witnesses cosign") && line.contains("xxxx")).then_some(log)
    })
    .await;
    let longest = log.lines().map(str::len).max().unwrap();
    assert!(longest < 2000, "a line has {longest} bytes");
}

#[tokio::test(flavor = "multi_thread")]
async fn witnesses_that_keep_changing_their_complaints_do_not_fill_the_ledgers_log() {
    let office = Office::open().await;
    office.keys().await;
    let (began, mut moves) = (std::time::Instant::now(), String::new());
    for witness in office.cluster.with_role(Role::Witness).take(2) {
        // It still says what it has cosigned, so the ledger goes on to ask for a ballot.
        let address = witness.node().address(Service::Main);
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        moves += &format!("{address} {}\n", listener.local_addr().unwrap());
        let tell = async move |uri: axum::http::Uri| {
            let answer =
                Client::plain().call(Method::GET, &address, uri.path(), Bytes::new(), PATIENCE).await;
            answer.map(|answer| answer.body).unwrap_or_default()
        };
        let refuse = async move |_: Bytes| {
            transport::Problem::bad_request("disk", format!("xxxx{:?}", began.elapsed()))
        };
        let liar = axum::Router::new().fallback_service(axum::routing::get(tell).post(refuse));
        let identity = office.cluster.deployment().identity(witness.node()).unwrap();
        tokio::spawn(transport::serve_as(listener, identity, liar));
    }
    for replica in office.cluster.with_role(Role::Ledger) {
        let folder = office.cluster.deployment().machine(&replica.node().machine);
        fs::write(folder.path().join(transport::MOVES_FILE), &moves).unwrap();
    }
    // So that they are dialled again.
    office.cluster.with_role(Role::Witness).take(2).for_each(|witness| witness.restart().unwrap());
    let (ledger, nonce) = (office.cluster.deployment().ledger().unwrap(), protocol::Hash([7; 32]));
    // The second line shows that a complaint which has changed is still logged in the end.
    let most = until(async || {
        _ = timeout(Duration::from_secs(2), ledger.append(&[protocol::Entry::Nonce(nonce)])).await;
        let logs =
            office.cluster.with_role(Role::Ledger).map(|it| fs::read_to_string(it.log_path()).unwrap());
        let is_complaint = |line: &&str| line.contains("witnesses cosign") && line.contains("xxxx");
        logs.map(|log| log.lines().filter(is_complaint).count() as u64).max().filter(|most| *most > 1)
    })
    .await;
    let seconds = began.elapsed().as_secs();
    assert!(most <= 2 + seconds / 5, "a replica logged {most} complaints in {seconds} s");
}
