//! Who may be at either end of a link.

#[allow(dead_code)]
mod common;

use axum::{Router, routing::get};
use common::{PATIENT, echo, port, router};
use tokio::io::AsyncWriteExt;
use transport::{
    Bytes, CallError, Client, Identity, Method,
    Party::{Aggregator, Front, Ledger},
    PlainText, RoleToken, serve, serve_as,
};

fn token_of_release_0_1() -> RoleToken {
    "ab".repeat(32).parse().unwrap()
}

fn front_of(operator: &RoleToken) -> Client {
    Client::holding(operator.for_role(Front).shown_to(Ledger))
}

async fn start(identity: Identity, router: Router) -> String {
    let (listener, address) = port().await;
    tokio::spawn(serve_as(listener, identity, router));
    address
}

async fn ledger_of(operator: &RoleToken) -> (String, Identity) {
    let callers = operator.callers_of(Ledger);
    let routes = callers.guard(&[Front], router()).route("/open", get(async || ()).post(async || ()));
    let identity = callers.identity();
    (start(identity.clone(), routes).await, identity)
}

#[tokio::test]
async fn a_token_is_sent_only_to_the_kind_of_server_that_it_is_for() {
    let operator = RoleToken::generate();
    let answer = echo(&front_of(&operator), &ledger_of(&operator).await.0, "hello").await.unwrap();
    assert!(answer.body == "hello" && answer.peer.is_some());

    let others = [RoleToken::generate().callers_of(Ledger), operator.callers_of(Aggregator)];
    let witness = Identity::of(&[1; 32]);
    for identity in others.iter().map(|it| it.identity()).chain([witness]) {
        let outcome = echo(&front_of(&operator), &start(identity, router()).await, "hello").await;
        assert!(matches!(outcome, Err(CallError::Stranger { .. })), "{outcome:?}");
    }
}

#[tokio::test]
async fn a_caller_with_no_token_or_another_deployments_is_refused() {
    let (address, identity) = ledger_of(&RoleToken::generate()).await;
    let foreign = identity.client().with_token(RoleToken::generate().shown_to(Ledger));
    for (client, code) in [(identity.client(), "no_token"), (foreign, "wrong_token")] {
        assert_eq!(echo(&client, &address, "hello").await.unwrap().ok().unwrap_err().code, code);
    }
}

#[tokio::test]
async fn plain_text_gets_only_what_anyone_may_read() {
    let operator = RoleToken::generate();
    let (address, _) = ledger_of(&operator).await;
    let (anyone, holder) = (Client::plain(), Client::plain().with_token(operator.shown_to(Ledger)));
    let call = async |client: &Client, method, path| {
        client.call(method, &address, path, Bytes::new(), PATIENT).await.unwrap().ok()
    };
    call(&anyone, Method::GET, "/open").await.unwrap();
    for (client, method, path) in [
        (&anyone, Method::GET, "/hang"),
        (&anyone, Method::POST, "/open"),
        (&holder, Method::GET, "/open"),
        (&holder, Method::POST, "/echo"),
    ] {
        assert_eq!(call(client, method, path).await.unwrap_err().code, "tls_required");
    }
}

#[tokio::test]
async fn a_network_that_hides_tls_is_sent_no_token() {
    let (listener, address) = port().await;
    tokio::spawn(serve(listener, router()));
    for operator in [RoleToken::generate(), token_of_release_0_1()] {
        let outcome = echo(&front_of(&operator), &address, "hello").await;
        assert!(outcome.unwrap_err().to_string().ends_with("it does not speak TLS"));
    }
}

#[tokio::test]
async fn tokens_of_release_0_1_need_tls_too() {
    let operator = token_of_release_0_1();
    let (server, _) = ledger_of(&operator).await;
    let plain = Client::plain().with_token(operator.for_role(Front).shown_to(Ledger));
    assert_eq!(echo(&front_of(&operator), &server, "hello").await.unwrap().body, "hello");
    assert_eq!(echo(&plain, &server, "hello").await.unwrap().ok().unwrap_err().code, "tls_required");
}

#[tokio::test]
async fn a_keeper_serves_plain_text_only_while_it_tolerates_old_tokens() {
    for plain_text in [PlainText::Tolerated, PlainText::Refused] {
        let address = start(Identity::of(&[1; 32]).heeding(plain_text), router()).await;
        let answer = echo(&Client::plain(), &address, "hello").await.unwrap();
        assert_eq!(answer.status.is_success(), plain_text.is_tolerated());
    }
}

#[tokio::test]
async fn a_stream_in_plain_text_is_refused() {
    let (mut near, far) = tokio::io::duplex(64);
    near.write_u64(7).await.unwrap();
    assert!(Identity::of(&[1; 32]).accept(far).await.is_err());
}
