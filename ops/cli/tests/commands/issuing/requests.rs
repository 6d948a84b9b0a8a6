//! Which requests earn a token.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_request_costs_no_token_and_days_follow_the_witnesses() {
    let office = Office::made(RunLength::ONE_DAY);
    office.chunk_every(400);
    office.start().await;
    let keys = office.keys().await;
    assert_eq!(
        office.site.ok("credential zoe").trim(),
        office.cluster.deployment().credential("zoe").unwrap().reveal()
    );
    assert!(keys.keys().copied().eq((-1..=7).map(ahead)));
    let (good, zoe) = (request(&keys[&DAY], 0), office.cluster.deployment().credential("zoe").unwrap());

    assert_eq!(office.post(BearerToken::generate(), DAY, good.clone()).await, Err(401));
    let [zero, too_large] = [0, 0xff].map(|byte| [&good[..3], &[byte; RSA_BYTES]].concat());
    let (other_type, other_key) = ([&[0, 1], &good[2..]].concat(), [&[0, 2, !good[2]], &good[3..]].concat());
    for bad in [zero, too_large, other_type, other_key, good[..100].to_vec()] {
        assert_eq!(office.ask("zoe", DAY, &bad).await, Err(422));
    }
    assert_eq!(office.ask("zoe", ahead(-2), &good).await, Err(404));
    assert_eq!(office.post(zoe, ahead(4), request(&keys[&ahead(4)], 0)).await, Err(503));
    for day in (-1..=3).map(ahead) {
        assert_eq!(office.ask("zoe", day, &request(&keys[&day], 1)).await.unwrap().len(), RSA_BYTES);
    }

    let (address, path) =
        (office.issuer().node().address(Service::Main), "/.well-known/private-token-issuer-directory");
    let directory = office.https.call(Method::GET, &address, path, Bytes::new(), PATIENCE).await.unwrap();
    let directory: serde_json::Value = serde_json::from_slice(&directory.body).unwrap();
    assert_eq!(directory["issuer-request-uri"], format!("/v1/tokens/{}", DAY.0));
    assert_eq!(directory["token-keys"][0]["token-type"], 2);

    ClockPlan::starting_now(ahead(2).slots().start.time(), 10.0)
        .write(office.site.path("clock.json"))
        .unwrap();
    until(async || office.keys().await.contains_key(&ahead(9)).then_some(())).await;
    assert!(office.ask("zoe", ahead(5), &request(&keys[&ahead(5)], 0)).await.is_ok());
    assert_eq!(office.ask("zoe", ahead(1), &request(&keys[&ahead(1)], 0)).await, Err(409));
    assert_eq!(office.ask("zoe", DAY, &good).await, Err(404));
    for node in office.keepers().into_iter().chain([office.issuer()]) {
        until(async || lines_of(node, DAY).is_empty().then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_gets_one_token_for_each_run_and_none_for_a_day_within_one() {
    let office = Office::with_runs_of(RunLength::DEFAULT).await;
    let (keys, [this, next]) = (office.keys().await, [ahead(-8), ahead(8)]);
    assert!(keys.keys().eq(&[this, next]));
    for run in [this, next] {
        assert!(office.ask("zoe", run, &request(&keys[&run], 0)).await.is_ok());
        assert_eq!(office.ask("zoe", run, &request(&keys[&run], 1)).await, Err(409));
        assert_eq!(office.ask("zoe", Day(run.0 + 1), &request(&keys[&run], 1)).await, Err(404));
    }

    // The run's register is kept to its end, and for the day after.
    ClockPlan::starting_now(ahead(8).slots().start.time(), 10.0)
        .write(office.site.path("clock.json"))
        .unwrap();
    until(async || office.keys().await.contains_key(&ahead(24)).then_some(())).await;
    assert_eq!(office.ask("zoe", this, &request(&keys[&this], 1)).await, Err(409));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_409_names_the_accounts_own_request_and_no_other_even_after_a_restart() {
    let office = Office::open().await;
    let keys = office.keys().await;
    let [first, second] = [0, 1].map(|which| request(&keys[&DAY], which));
    office.ask("zoe", DAY, &first).await.unwrap();
    office.issuer().kill();
    office.issuer().start().unwrap();
    let client = office.https.clone().with_token(office.cluster.deployment().credential("zoe").unwrap());
    let (address, path) = (office.issuer().node().address(Service::Main), format!("/v1/tokens/{}", DAY.0));
    let answer = until(async || {
        let answer = client.call(Method::POST, &address, &path, second.clone().into(), PATIENCE).await;
        answer.ok().filter(|it| it.status == StatusCode::CONFLICT)
    })
    .await;
    let hint = hint::Conflict::parse(&answer.body).unwrap().hint.unwrap();
    assert_eq!(
        [first, second].map(|it| hint.names(&TokenRequest::parse(&it).unwrap().blinded)),
        [true, false]
    );
}
