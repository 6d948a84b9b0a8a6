//! Clients against servers that work, refuse, restart and hang.

mod common;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Extension, Router, routing::get};
use common::{MAX_ECHO, PATIENT, echo, port, router};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig, pki_types::PrivateKeyDer, server::WebPkiClientVerifier,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use transport::{
    BearerToken, Bytes, CallError, Client, Method, Party, PeerCertificate, Problem, Replicas, Response,
    RoleToken, StatusCode, listen, serve, serve_tls,
};

const OK: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok";

async fn start(router: Router) -> String {
    let (listener, address) = port().await;
    tokio::spawn(serve(listener, router));
    address
}

async fn fetch(client: &Client, address: &str) -> Result<Response, CallError> {
    client.call(Method::GET, address, "/", Bytes::new(), PATIENT).await
}

/// Reads one request that has no body.
async fn hear(socket: &mut TcpStream) {
    let mut lines = BufReader::new(socket).lines();
    while !lines.next_line().await.unwrap().unwrap().is_empty() {}
}

/// Accepts a connection, and answers one request on it with these very bytes.
async fn answer(listener: &TcpListener, bytes: &[u8]) -> TcpStream {
    let (mut socket, _) = listener.accept().await.unwrap();
    hear(&mut socket).await;
    socket.write_all(bytes).await.unwrap();
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn many_callers_sharing_a_client_each_get_their_own_answers() {
    let (client, address) = (Client::plain(), start(router()).await);
    let mut callers = JoinSet::new();
    for caller in 0..32 {
        let (client, address) = (client.clone(), address.clone());
        callers.spawn(async move {
            for call in 0..100 {
                let body = format!("{caller} {call} ").repeat(call * call);
                assert_eq!(echo(&client, &address, body.clone()).await.unwrap().body, body);
            }
        });
    }
    callers.join_all().await;
}

#[tokio::test]
async fn a_connection_is_reused_and_a_dead_one_is_replaced_once() {
    let (client, (listener, address)) = (Client::plain(), port().await);
    let (first, mut socket) = tokio::join!(fetch(&client, &address), answer(&listener, OK));
    assert_eq!(first.unwrap().body, "ok");

    let hang_up_then_answer = async {
        hear(&mut socket).await;
        drop(socket);
        answer(&listener, OK).await
    };
    let (second, socket) = tokio::join!(fetch(&client, &address), hang_up_then_answer);
    assert_eq!(second.unwrap().body, "ok");

    drop(socket);
    let (third, ()) = tokio::join!(fetch(&client, &address), async { drop(answer(&listener, b"").await) });
    assert!(matches!(third, Err(CallError::Broken { .. })), "{third:?}");
}

#[tokio::test]
async fn a_server_that_restarts_on_its_port_is_reached_again() {
    let (client, (listener, address)) = (Client::plain(), port().await);
    let server = tokio::spawn(serve(listener, router()));
    echo(&client, &address, "before").await.unwrap();
    let clash = listen(&address).await.unwrap_err().to_string();
    assert!(clash.contains(&address) && clash.contains("choose another port"), "{clash}");

    server.abort();
    server.await.unwrap_err();
    assert!(matches!(echo(&client, &address, "down").await, Err(CallError::Unreachable { .. })));
    tokio::spawn(serve(listen(&address).await.unwrap(), router()));
    assert_eq!(echo(&client, &address, "after").await.unwrap().body, "after");
}

#[tokio::test]
async fn a_cancelled_call_closes_its_connection() {
    let (client, (listener, address)) = (Client::plain(), port().await);
    let mut socket = tokio::select! {
        outcome = fetch(&client, &address) => panic!("{outcome:?}"),
        socket = answer(&listener, b"") => socket,
    };
    assert_eq!(tokio::time::timeout(PATIENT, socket.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn a_call_that_timed_out_does_not_hold_up_the_next() {
    let (client, address) = (Client::plain(), start(router()).await);
    let outcome = client.call(Method::GET, &address, "/hang", Bytes::new(), Duration::from_millis(200)).await;
    assert!(matches!(outcome, Err(CallError::TimedOut { .. })));
    assert_eq!(echo(&client, &address, "next").await.unwrap().body, "next");
}

#[tokio::test]
async fn a_late_answer_is_dropped_and_its_connection_is_used_again() {
    let (client, (listener, address)) = (Client::plain(), port().await);
    let hasty = client.call(Method::GET, &address, "/", Bytes::new(), Duration::from_secs(1));
    let (outcome, accepted) = tokio::join!(hasty, listener.accept());
    assert!(matches!(outcome, Err(CallError::TimedOut { .. })));
    drop(listener);
    let mut socket = accepted.unwrap().0;
    hear(&mut socket).await;
    socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\nlate").await.unwrap();
    let next = async {
        loop {
            match fetch(&client, &address).await {
                Ok(answer) => break answer,
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let (answer, ()) = tokio::join!(next, async {
        hear(&mut socket).await;
        socket.write_all(OK).await.unwrap();
    });
    assert_eq!(answer.body, "ok");
}

#[tokio::test]
async fn an_answer_is_whole_and_within_bounds_or_an_error() {
    let (client, (listener, address)) = (Client::plain().with_response_limit(4), port().await);
    let given = async |rest: &str| {
        let bytes = format!("HTTP/1.1 200 OK\r\n{rest}");
        tokio::join!(fetch(&client, &address), async { drop(answer(&listener, bytes.as_bytes()).await) }).0
    };
    assert_eq!(given("connection: close\r\n\r\n1234").await.unwrap().body, "1234");
    assert!(matches!(given("content-length: 4\r\n\r\n12").await, Err(CallError::Broken { .. })));
    assert!(matches!(given("content-length: 99999999999\r\n\r\n").await, Err(CallError::TooLarge { .. })));
    let chunked = "transfer-encoding: chunked\r\n\r\n3\r\n123\r\n2\r\n45\r\n0\r\n\r\n";
    assert!(matches!(given(chunked).await, Err(CallError::TooLarge { .. })));
}

#[tokio::test]
async fn a_refusal_reaches_the_caller_with_its_reason() {
    let problem = Problem::unavailable("behind", "this replica is \"catching up\"");
    let (client, refusal) = (Client::plain(), problem.clone());
    let address = start(Router::new().route("/", get(async || refusal))).await;
    let response = fetch(&client, &address).await.unwrap();
    assert_eq!(response.headers["content-type"], "application/problem+json");
    assert_eq!(response.ok().unwrap_err(), problem);
    let plain = echo(&client, &address, "").await.unwrap().ok().unwrap_err();
    assert_eq!(plain.to_string(), "Not Found (HTTP 404)");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_still_sending_a_large_body_hears_why_it_was_refused() {
    let (client, address) = (Client::plain(), start(router()).await);
    assert_eq!(echo(&client, &address, vec![0; MAX_ECHO]).await.unwrap().body.len(), MAX_ECHO);
    let large = Bytes::from(vec![0; 16 * MAX_ECHO]);
    for _ in 0..50 {
        assert_eq!(echo(&client, &address, large.clone()).await.unwrap().ok().unwrap_err().code, "too_large");
    }
}

#[tokio::test]
async fn a_guard_admits_only_its_roles() {
    let operator = RoleToken::generate();
    let front = operator.for_role(Party::Front);
    let token = front.shown_to(Party::Ledger);
    let address = start(operator.callers_of(Party::Ledger).guard(&[Party::Front], router())).await;
    let refusal = async |client: Client| echo(&client, &address, "").await.unwrap().ok().unwrap_err();
    assert_eq!(refusal(Client::plain()).await.code, "no_token");
    let prefix = token.reveal()[..32].parse().unwrap();
    for wrong in
        [BearerToken::generate(), prefix, front.shown_to(Party::Issuer), front.reveal().parse().unwrap()]
    {
        let problem = refusal(Client::plain().with_token(wrong)).await;
        assert_eq!((problem.status, &*problem.code), (StatusCode::UNAUTHORIZED, "wrong_token"));
    }
    let issuer = operator.for_role(Party::Issuer).shown_to(Party::Ledger);
    assert_eq!(refusal(Client::plain().with_token(issuer)).await.status, StatusCode::FORBIDDEN);
    let stored: BearerToken = serde_json::from_str(&serde_json::to_string(&token).unwrap()).unwrap();
    assert!(echo(&Client::plain().with_token(stored), &address, "").await.unwrap().ok().is_ok());
    assert_eq!(format!("{token:?}"), "BearerToken(..)");
    assert!("".parse::<BearerToken>().is_err());
}

#[tokio::test]
async fn replicas_move_on_and_remember_who_answered() {
    let refusals = Arc::new(AtomicUsize::new(0));
    let count = refusals.clone();
    let behind = start(Router::new().fallback(async move || {
        count.fetch_add(1, SeqCst);
        Problem::unavailable("behind", "catching up")
    }))
    .await;
    let (_never_accepts, silent) = port().await;
    let nowhere = "no port".to_owned();
    let call = async |replicas: &Replicas| {
        replicas.call(Method::POST, "/echo", "hello".into(), Duration::from_secs(5)).await
    };

    let addresses = vec![behind.clone(), silent, nowhere.clone(), start(router()).await];
    let replicas = Replicas::new(Client::plain(), addresses);
    for _ in 0..3 {
        assert_eq!(call(&replicas.clone()).await.unwrap().body, "hello");
    }
    assert_eq!(refusals.load(SeqCst), 1);

    let hopeless = Replicas::new(Client::plain(), vec![behind, nowhere]);
    assert_eq!(call(&hopeless).await.unwrap().ok().unwrap_err().code, "behind");
    assert_eq!(refusals.load(SeqCst), 2);
    assert!(call(&Replicas::new(Client::plain(), vec![])).await.is_err());
}

#[tokio::test]
async fn over_tls_the_name_is_checked_and_each_end_learns_the_others_certificate() {
    let [ours, theirs] = ["caller", "localhost"].map(|name| {
        let made = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
        (made.cert.der().clone(), PrivateKeyDer::from(made.signing_key))
    });
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates([ours.0.clone(), theirs.0.clone()]);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let callers =
        WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone()).build().unwrap();
    let server = ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let server = server.unwrap().with_client_cert_verifier(callers);
    let server = server.with_single_cert(vec![theirs.0.clone()], theirs.1).unwrap();
    let client = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let client = client.unwrap().with_root_certificates(roots);
    let client = Client::tls(client.with_client_auth_cert(vec![ours.0.clone()], ours.1).unwrap().into());

    let (listener, address) = port().await;
    let mirror = get(async |Extension(peer): Extension<PeerCertificate>| peer.to_vec());
    tokio::spawn(serve_tls(listener, server.into(), Router::new().route("/", mirror)));
    for _ in 0..2 {
        let response = fetch(&client, &address.replace("127.0.0.1", "localhost")).await.unwrap();
        assert_eq!(response.body, ours.0.to_vec());
        assert_eq!(*response.peer.unwrap(), theirs.0);
    }
    let misnamed = fetch(&client, &address).await.unwrap_err().to_string();
    assert!(misnamed.contains("not valid for name"), "{misnamed}");
}
