//! Who may be at either end of a link, and when it may do without TLS.

#[allow(dead_code)]
mod common;

use axum::{Router, routing::get};
use common::{PATIENT, echo, port, router};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
    let identity = callers.identity(operator.for_role(Ledger).plain_text());
    (start(identity.clone(), routes).await, identity)
}

#[tokio::test]
async fn a_token_is_sent_only_to_the_kind_of_server_that_it_is_for() {
    let operator = RoleToken::generate();
    let answer = echo(&front_of(&operator), &ledger_of(&operator).await.0, "hello").await.unwrap();
    assert!(answer.body == "hello" && answer.peer.is_some());

    let others = [RoleToken::generate().callers_of(Ledger), operator.callers_of(Aggregator)];
    let witness = Identity::of(&[1; 32], PlainText::Refused);
    for identity in others.iter().map(|it| it.identity(PlainText::Refused)).chain([witness]) {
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
async fn a_network_that_hides_tls_is_sent_no_new_token() {
    let (listener, address) = port().await;
    tokio::spawn(serve(listener, router()));
    let outcome = echo(&front_of(&RoleToken::generate()), &address, "hello").await;
    assert!(outcome.unwrap_err().to_string().ends_with("it does not speak TLS"));
}

#[tokio::test]
async fn tokens_of_release_0_1_use_tls_unless_the_other_end_has_none() {
    let operator = token_of_release_0_1();
    let ((listener, old_server), (new_server, _)) = (port().await, ledger_of(&operator).await);
    tokio::spawn(serve(listener, operator.callers_of(Ledger).guard(&[Front], router())));
    let token = operator.for_role(Front).shown_to(Ledger);
    let (old, new) = (Client::plain().with_token(token), front_of(&operator));
    for (client, address, has_tls) in
        [(&new, &new_server, true), (&new, &old_server, false), (&old, &new_server, false)]
    {
        let answer = echo(client, address, "hello").await.unwrap();
        assert_eq!((&answer.body[..], answer.peer.is_some()), (&b"hello"[..], has_tls));
    }
}

#[tokio::test]
async fn a_stream_in_plain_text_is_taken_whole_or_not_at_all() {
    for plain_text in [PlainText::Tolerated, PlainText::Refused] {
        let (mut near, far) = tokio::io::duplex(64);
        near.write_u32(7).await.unwrap();
        let read = async { Identity::of(&[1; 32], plain_text).accept(far).await?.0.read_u32().await };
        assert_eq!(read.await.ok(), plain_text.is_tolerated().then_some(7));
    }
}

/// As release 0.1's port for keys and partials does, which reads a length first.
#[tokio::test]
async fn a_stream_may_do_without_tls_where_a_handshake_is_hung_up_on() {
    let (listener, address) = port().await;
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            if socket.read_u32().await.ok() == Some(7) {
                socket.write_u8(1).await.unwrap();
            }
        }
    });
    for plain_text in [PlainText::Tolerated, PlainText::Refused] {
        let ask = async {
            let mut stream = Identity::of(&[1; 32], plain_text).dialer().dial(&address).await?.0;
            stream.write_u32(7).await?;
            stream.read_u8().await
        };
        assert_eq!(ask.await.ok(), plain_text.is_tolerated().then_some(1));
    }
}
