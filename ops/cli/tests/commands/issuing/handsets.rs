//! An account service that numbers each account's handsets, and says when one took the place of the last.

use std::sync::Arc;

use axum::{
    Router,
    http::{HeaderMap, header::AUTHORIZATION},
    routing::get,
};
use hint::Conflict;

use super::*;

/// For each account, the days on which its second and later handsets were registered. The credential `zoe.2` is her second
/// handset's. The service is careless, and never refuses an earlier one.
type Replacements = BTreeMap<&'static str, Vec<Day>>;

async fn office_with(replacements: Replacements) -> Office {
    let (office, replacements) = (Office::made(RunLength::DEFAULT), Arc::new(replacements));
    let answer = async move |shown: HeaderMap| {
        let (account, number) =
            transport::shown_bearer(&shown[AUTHORIZATION]).unwrap().split_once('.').unwrap();
        let replaced = number.parse::<usize>().unwrap().checked_sub(2).map(|at| replacements[account][at]);
        let header = |day: Day| ("tally-handset-replaced".parse().unwrap(), day.slots().start.time().into());
        (HeaderMap::from_iter(replaced.map(header)), account.to_owned())
    };
    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(transport::serve(listener, Router::new().route("/v1/account", get(answer))));
    let path = office.cluster.deployment().machine("issuer-1").config(Role::Issuer);
    let config = issuer::Config {
        accounts: issuer::Accounts::Service { address, ca_pem: None },
        ..read_toml(&path).unwrap()
    };
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    office.start().await;
    office
}

/// The signature, or else the conflict.
async fn ask(office: &Office, handset: &str, run: Day, request: &[u8]) -> Result<Bytes, Conflict> {
    let (address, path) = (office.issuer().node().address(Service::Main), format!("/v1/tokens/{}", run.0));
    until(async || {
        let call = axum::http::Request::post(&path).header(AUTHORIZATION, format!("Bearer {handset}"));
        let answer =
            office.https.send(&address, call.body(request.to_vec().into()).unwrap(), PATIENCE).await.ok()?;
        match answer.status.as_u16() {
            200 => Some(Ok(answer.body)),
            409 => Some(Err(Conflict::parse(&answer.body).unwrap())),
            503 => None,
            other => panic!("{handset} got {other}"),
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_handset_gets_its_tokens_at_once_and_no_account_gets_a_third() {
    let office = office_with([("zoe", vec![ahead(-1), DAY]), ("ann", vec![ahead(-40)])].into()).await;
    let keys = office.keys().await;
    for run in RunLength::DEFAULT.runs_offered(DAY) {
        let [old, new, other] = [0, 1, 2].map(|which| request(&keys[&run], which));
        let first = ask(&office, "zoe.1", run, &old).await.unwrap();
        let second = ask(&office, "zoe.2", run, &new).await.expect("the new handset must wait");
        assert_ne!(first, second);
        office.issuer().restart().unwrap();
        // A reinstall on either handset is led back to that handset's own request.
        for (handset, its, signature) in [("zoe.1", &old, first), ("zoe.2", &new, second)] {
            let hint = ask(&office, handset, run, &other).await.unwrap_err().hint.unwrap();
            assert!(hint.names(&TokenRequest::parse(its).unwrap().blinded));
            assert_eq!(ask(&office, handset, run, its).await, Ok(signature));
        }
        assert!(ask(&office, "zoe.3", run, &other).await.is_err(), "the account has three tokens");

        ask(&office, "ann.2", run, &new).await.unwrap();
        assert!(
            ask(&office, "ann.1", run, &old).await.is_err(),
            "an old handset keeps a token of its own for good"
        );
    }
}
