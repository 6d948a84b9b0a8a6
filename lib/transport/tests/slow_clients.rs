//! Silent, slow and numerous clients, against a server that must go on serving honest ones.

mod common;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    routing::{get, post},
};
use common::{PATIENT, echo, port, router};
use hyper_util::service::TowerToHyperService;
use rustls::{ServerConfig, crypto::aws_lc_rs::default_provider, server::ResolvesServerCertUsingSni};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt, copy, sink},
    net::TcpStream,
    sync::Barrier,
    time::{sleep, timeout},
};
use transport::{Bytes, Client, Limits, Method, read_body, serve_service, serve_tls_service};

const NEVER: Duration = Duration::from_secs(3600);
const SOON: Duration = Duration::from_millis(500);
const LAX: Limits =
    Limits { connections: 1000, memory: usize::MAX, request_timeout: NEVER, idle_timeout: NEVER };
const WHOLE: &str = "POST /echo HTTP/1.1\r\n\r\n";
const HALF_HEAD: &str = "POST /echo HTTP/1.1\r\nx: ";
const NO_BODY: &str = "POST /echo HTTP/1.1\r\ncontent-length: 100000\r\n\r\n";

async fn start(router: Router, limits: Limits) -> String {
    let (listener, address) = port().await;
    tokio::spawn(serve_service(listener, TowerToHyperService::new(router), limits));
    address
}

async fn say(address: &str, text: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(text.as_bytes()).await.unwrap();
    socket
}

async fn is_closed(mut socket: impl AsyncRead + Unpin) -> bool {
    timeout(PATIENT, copy(&mut socket, &mut sink())).await.is_ok()
}

#[tokio::test]
async fn a_request_that_stops_short_is_closed() {
    let address = start(router(), Limits { request_timeout: SOON, ..LAX }).await;
    for text in ["", HALF_HEAD, NO_BODY] {
        assert!(is_closed(say(&address, text).await).await, "{text:?}");
    }
}

#[tokio::test]
async fn a_request_sent_drop_by_drop_is_closed() {
    let address = start(router(), Limits { request_timeout: SOON, ..LAX }).await;
    for text in [HALF_HEAD, NO_BODY] {
        let (reader, mut writer) = say(&address, text).await.into_split();
        tokio::spawn(async move {
            while writer.write_all(b"x").await.is_ok() {
                sleep(Duration::from_millis(20)).await;
            }
        });
        assert!(is_closed(reader).await, "{text:?}");
    }
}

#[tokio::test]
async fn a_silent_tls_client_is_closed() {
    let (listener, address) = port().await;
    let certificates = Arc::new(ResolvesServerCertUsingSni::new());
    let tls = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap();
    let tls = tls.with_no_client_auth().with_cert_resolver(certificates).into();
    let limits = Limits { request_timeout: SOON, ..LAX };
    tokio::spawn(serve_tls_service(listener, tls, TowerToHyperService::new(router()), limits));
    assert!(is_closed(say(&address, "").await).await);
}

#[tokio::test]
async fn an_idle_connection_is_closed() {
    let address = start(router(), Limits { idle_timeout: SOON, ..LAX }).await;
    assert!(is_closed(say(&address, WHOLE).await).await);
}

#[tokio::test]
async fn a_client_that_never_reads_its_answer_is_closed() {
    let large = Router::new().route("/", get(async || vec![0u8; 64 << 20]));
    let address = start(large, Limits { request_timeout: SOON, idle_timeout: SOON, ..LAX }).await;
    // A body that takes two reads ends after the answer is queued, and so lets the next request in.
    let request = format!("GET / HTTP/1.1\r\ncontent-length: 10000\r\n\r\n{}", "x".repeat(10_000));
    // A second request, stuck behind the unread answer, must not pass for one that we are working on.
    for requests in [1, 2] {
        let mut socket = say(&address, &request.repeat(requests)).await;
        // Writing to a closed connection fails, so we can see the close without reading.
        let reset = async {
            while socket.write_all(b"x").await.is_ok() {
                sleep(SOON).await;
            }
        };
        assert!(timeout(PATIENT, reset).await.is_ok(), "{requests} requests");
    }
}

#[tokio::test]
async fn a_steady_upload_and_a_slow_handler_may_both_outlast_the_timeouts() {
    let limit = Duration::from_secs(3);
    let slow = Router::new().route("/echo", post(async move |_: Bytes| sleep(limit + 2 * SOON).await));
    let address = start(slow, Limits { request_timeout: limit, idle_timeout: limit, ..LAX }).await;
    let mut socket = say(&address, NO_BODY).await;
    for _ in 0..50 {
        socket.write_all(&[0; 2000]).await.unwrap();
        sleep(Duration::from_millis(80)).await;
    }
    let mut status = [0; 12];
    socket.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}

#[tokio::test]
async fn a_handler_may_set_a_shorter_timeout_on_its_body() {
    let hasty = Router::new().route("/echo", post(|body: Body| read_body(body, 1 << 20, SOON)));
    let mut status = [0; 12];
    say(&start(hasty, LAX).await, NO_BODY).await.read_exact(&mut status).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 408");
}

#[tokio::test]
async fn a_flood_sheds_its_own_connections_and_spares_newcomers_and_calls_in_hand() {
    let barrier = Arc::new(Barrier::new(2));
    let held = barrier.clone();
    let hold = get(async move || {
        held.wait().await;
        held.wait().await;
    });
    let address = start(router().route("/hold", hold), Limits { connections: 32, ..LAX }).await;
    let client = Client::plain();
    let flood = async {
        barrier.wait().await;
        let mut flood = Vec::new();
        for text in ["", HALF_HEAD, NO_BODY, WHOLE].repeat(50) {
            flood.push(say(&address, text).await);
            assert_eq!(echo(&Client::plain(), &address, "honest").await.unwrap().body, "honest");
        }
        for socket in flood.drain(..150) {
            assert!(is_closed(socket).await);
        }
        barrier.wait().await;
    };
    let (oldest, ()) =
        tokio::join!(client.call(Method::GET, &address, "/hold", Bytes::new(), PATIENT), flood);
    assert!(oldest.unwrap().ok().is_ok());
}

/// A client that was not told would send its next request on a connection that is closing.
#[tokio::test]
async fn an_answer_that_comes_before_the_body_says_that_the_connection_ends() {
    let address = start(Router::new().route("/echo", post(async || ())), LAX).await;
    let mut answer = String::new();
    timeout(PATIENT, say(&address, NO_BODY).await.read_to_string(&mut answer)).await.unwrap().unwrap();
    assert!(answer.contains("connection: close"), "{answer}");

    // An unread body that has all come costs nobody their connection.
    let whole = "POST /echo HTTP/1.1\r\ncontent-length: 1\r\n\r\nx";
    let mut socket = say(&address, &format!("{whole}POST /echo HTTP/1.1\r\nconnection: close\r\n\r\n")).await;
    let mut answers = String::new();
    timeout(PATIENT, socket.read_to_string(&mut answers)).await.unwrap().unwrap();
    assert_eq!(answers.matches("HTTP/1.1 200").count(), 2, "{answers}");
}
