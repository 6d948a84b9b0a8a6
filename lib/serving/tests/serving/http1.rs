//! HTTP/1.1 and the TLS under it, byte by byte.

use std::time::Duration;

use rustls::{
    AlertDescription, ClientConfig,
    crypto::{
        CryptoProvider,
        aws_lc_rs::{
            default_provider,
            kx_group::{MLKEM768, X25519MLKEM768},
        },
    },
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::client::TlsStream;

use crate::{IMPATIENT, PATIENCE, Server};

const LAST: &str = "GET /close HTTP/1.1\r\n\r\n";
const CHUNKED: &str = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

async fn head(stream: &mut TlsStream<TcpStream>) -> String {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(timeout(PATIENCE, stream.read_u8()).await.unwrap().unwrap().into());
    }
    head
}

/// The status and the body of each answer, up to a clean end.
async fn answers(mut stream: TlsStream<TcpStream>) -> String {
    let mut all = String::new();
    timeout(PATIENCE, stream.read_to_string(&mut all)).await.unwrap().unwrap();
    let brief = |answer: &str| format!("{}{}", &answer[..3], answer.split_once("\r\n\r\n").unwrap().1);
    all.split("HTTP/1.1 ").skip(1).map(brief).collect::<Vec<_>>().join(" ")
}

/// The answers must be the same whether `requests` come at once or in small pieces.
async fn exchange(server: &Server, requests: &str) -> String {
    let mut outcomes = Vec::new();
    for size in [requests.len(), requests.len().div_ceil(200)] {
        let mut stream = server.connect_by_http1().await;
        stream.get_ref().0.set_nodelay(true).unwrap();
        for piece in requests.as_bytes().chunks(size) {
            stream.write_all(piece).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
        outcomes.push(answers(stream).await);
    }
    assert_eq!(outcomes[0], outcomes[1]);
    outcomes.remove(0)
}

#[tokio::test]
async fn requests_of_each_framing_are_answered_in_order() {
    let requests = [
        "POST / HTTP/1.1\r\nContent-Length: 3\r\ncontent-length: 3\r\nEmpty:\r\n\r\none\r\n",
        CHUNKED,
        "1;name=value\r\nt\r\n00A\r\nwo-in-part\r\n0\r\nTrailer: ignored\r\n\r\n",
        "GET https://localhost/ HTTP/1.1\n\n",
        "HEAD /short HTTP/1.1\r\n\r\n",
        "POST / HTTP/1.1\r\nConnection: TE, Close\r\nContent-Length: 4\r\n\r\nlast",
    ];
    let server = Server::start().await;
    assert_eq!(exchange(&server, &requests.concat()).await, "200one 200two-in-part 200 200 200last");
    assert_eq!(exchange(&server, "POST / HTTP/1.0\r\nContent-Length: 3\r\n\r\nold").await, "200old");
}

#[tokio::test]
async fn a_request_without_one_clear_length_is_refused_and_is_the_last() {
    let server = Server::start().await;
    for head in [
        "HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: chunked",
        "HTTP/1.1\r\nContent-Length: 5\r\nContent-Length: 0",
        "HTTP/1.1\r\nContent-Length: +5",
        "HTTP/1.1\r\nContent-Length: 18446744073709551621",
        "HTTP/1.1\r\nContent-Length : 5",
        "HTTP/1.1\r\nA: b\r\n Content-Length: 5",
        "HTTP/1.1\r\nTransfer-Encoding: gzip, chunked",
        "HTTP/1.1\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: identity",
        "HTTP/1.0\r\nTransfer-Encoding: chunked",
        "HTTP/2.0",
    ] {
        let answers = exchange(&server, &format!("POST / {head}\r\n\r\n0\r\n\r\n{LAST}")).await;
        assert!(answers.starts_with("400") && !answers.ends_with("200"), "{head}: {answers}");
    }
}

#[tokio::test]
async fn a_broken_chunk_breaks_its_body_and_ends_the_connection() {
    let (server, endless) = (Server::start().await, format!("1;{}\r\nx\r\n", "y".repeat(999)).repeat(20));
    for broken in
        ["\r\n", "1\nx\r\n", "1\r\nxy\r\n", "1;a\nb\r\nx\r\n", "10000000000000001\r\nx\r\n", &endless]
    {
        let requests = format!("{CHUNKED}2\r\nok\r\n{broken}0\r\n\r\n{LAST}");
        assert_eq!(exchange(&server, &requests).await, "200", "{broken}");
    }
}

#[tokio::test]
async fn heads_are_bounded() {
    let server = Server::start().await;
    let with = |headers: String| format!("GET /close HTTP/1.1\r\n{headers}\r\n");
    for (request, status) in [
        (with("a: b\r\n".repeat(100)), "200"),
        (with("a: b\r\n".repeat(101)), "431"),
        (with(format!("a: {}\r\n", "b".repeat(63 << 10))), "200"),
        (with(format!("a: {}\r\n", "b".repeat(64 << 10))), "431"),
        ("\r\n".repeat(33 << 10), "431"),
    ] {
        assert_eq!(&exchange(&server, &request).await[..3], status);
    }
}

#[tokio::test]
async fn a_body_is_asked_for_only_if_it_is_wanted_and_a_refusal_outlasts_one_that_is_not() {
    let server = Server::start().await;
    let expecting =
        |path| format!("POST {path} HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 4194304\r\n\r\n");
    for (path, status, rest) in [("/close", "HTTP/1.1 100", 4 << 20), ("/short", "HTTP/1.1 200", 8 << 10)] {
        let (mut stream, mut all) = (server.connect_by_http1().await, Vec::new());
        stream.write_all(expecting(path).as_bytes()).await.unwrap();
        let head = head(&mut stream).await;
        assert!(
            head.starts_with(status) && head.contains("connection: close") == (path == "/short"),
            "{head}"
        );
        stream.write_all(&vec![0; 4 << 20]).await.unwrap();
        stream.flush().await.unwrap();
        stream.read_to_end(&mut all).await.unwrap();
        assert_eq!(all.iter().filter(|byte| **byte == 0).count(), rest);
    }
}

#[tokio::test]
async fn each_wait_for_the_client_is_timed_and_a_handler_is_not() {
    let server = Server::within(IMPATIENT).await;
    let is_cut_off = async |(start, drip): (&str, &str)| {
        let mut stream = server.connect_by_http1().await;
        stream.write_all(start.as_bytes()).await.unwrap();
        while stream.write_all(drip.as_bytes()).await.is_ok() && stream.flush().await.is_ok() {
            if let Ok(Ok(0) | Err(_)) =
                timeout(IMPATIENT.request_timeout / 8, stream.read(&mut [0; 999])).await
            {
                return;
            }
        }
    };
    let stallers = [
        ("", ""),
        ("", "\n"),
        ("GET / HTTP/1.1\r\na: ", "b"),
        ("GET / HTTP/1.1\r\n\r\n", ""),
        ("POST / HTTP/1.1\r\nContent-Length: 9999\r\n\r\n", "x"),
        (CHUNKED, "1\r\nx\r\n"),
    ];
    timeout(PATIENCE / 2, futures_util::future::join_all(stallers.map(is_cut_off))).await.unwrap();
    let mut patient = server.connect_by_http1().await;
    patient.write_all(format!("GET /wait HTTP/1.1\r\n\r\n{LAST}").as_bytes()).await.unwrap();
    assert_eq!(answers(patient).await, "200 200");
}

#[tokio::test]
async fn a_client_that_hangs_up_cancels_its_request() {
    let mut stream = Server::start().await.connect_by_http1().await;
    stream.write_all(b"GET /hang HTTP/1.1\r\n\r\n").await.unwrap();
    stream.shutdown().await.unwrap();
    timeout(PATIENCE, stream.read_u8()).await.expect("the connection stayed open").unwrap_err();
}

#[tokio::test]
async fn tls_survives_tiny_records_a_second_hello_and_new_keys() {
    let server = Server::start().await;
    // The server lacks the first group, and so asks for another share.
    let mut config = ClientConfig::clone(&server.client(&[MLKEM768, X25519MLKEM768]));
    (config.alpn_protocols, config.max_fragment_size) = (Vec::new(), Some(32));
    let mut stream = server.connect_with(config).await.unwrap();
    for piece in ["POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\no", "k", LAST] {
        stream.get_mut().1.refresh_traffic_keys().unwrap();
        stream.write_all(piece.as_bytes()).await.unwrap();
    }
    assert_eq!(answers(stream).await, "200ok 200");
}

#[tokio::test]
async fn a_failed_handshake_says_why() {
    let server = Server::start().await;
    let why = server.try_connect(&[MLKEM768]).await.unwrap_err().downcast::<rustls::Error>().unwrap();
    assert_eq!(why, rustls::Error::AlertReceived(AlertDescription::HandshakeFailure));
}

#[tokio::test]
async fn every_cipher_suite_carries_long_bodies_and_new_keys() {
    let (server, body) = (Server::start().await, "0123456789".repeat(100_000));
    for suite in default_provider().cipher_suites.into_iter().filter(|it| it.tls13().is_some()) {
        let provider = CryptoProvider { cipher_suites: vec![suite], ..default_provider() };
        let config =
            ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
        let config = config.unwrap().with_root_certificates(server.roots.clone()).with_no_client_auth();
        let mut stream = server.connect_with(config).await.unwrap();
        stream.get_mut().1.refresh_traffic_keys().unwrap();
        let request = format!("POST /close HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        assert!(answers(stream).await == format!("200{body}"), "{suite:?}");
    }
}

#[tokio::test]
async fn a_forged_or_overlong_record_is_answered_with_an_alert() {
    let server = Server::start().await;
    for (record, alert) in [
        ([&[23, 3, 3, 0, 20][..], &[0; 20]].concat(), AlertDescription::BadRecordMac),
        (vec![23, 3, 3, 255, 255], AlertDescription::RecordOverflow),
        (vec![21, 3, 3, 0, 2, 1, 0], AlertDescription::UnexpectedMessage),
    ] {
        let mut stream = server.connect_by_http1().await;
        stream.get_mut().0.write_all(&record).await.unwrap();
        let why = timeout(PATIENCE, stream.read_u8()).await.unwrap().unwrap_err();
        assert_eq!(why.downcast::<rustls::Error>().unwrap(), rustls::Error::AlertReceived(alert));
    }
}

#[tokio::test]
async fn a_long_last_answer_arrives_whole_though_the_client_sends_more_meanwhile() {
    let server = Server::start().await;
    let mut stream = server.connect_by_http1().await;
    stream.write_all(b"GET /made HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
    head(&mut stream).await;
    stream.write_all(b"\r\n").await.unwrap();
    let (mut piece, mut received) = (vec![0; 16 << 10], 0);
    while let Ok(length @ 1..) = timeout(PATIENCE, stream.read(&mut piece)).await.unwrap() {
        received += length;
        // So the end is still in the server's socket when the server has written it.
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(received, 4 << 20);
}
