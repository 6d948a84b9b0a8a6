//! What a client of HTTP/2 is told besides its answers.

use std::{future::poll_fn, time::Duration};

use http::{Request, StatusCode, header::EXPECT};
use rustls::crypto::aws_lc_rs::kx_group::X25519;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout},
};
use transport::Limits;

use crate::{PATIENCE, Server};

const PING: u8 = 6;
const GOAWAY: u8 = 7;

#[tokio::test]
async fn a_client_that_waits_to_be_asked_for_its_body_is_asked() {
    let server = Server::start().await;
    let (mut sender, _connection) = server.by_hand(1024).await;
    let request = Request::post("https://localhost/").header(EXPECT, "100-continue").body(()).unwrap();
    let (mut answer, mut body) = sender.send_request(request, false).unwrap();
    let asked = timeout(PATIENCE, poll_fn(|cx| answer.poll_informational(cx))).await.unwrap();
    assert_eq!(asked.unwrap().unwrap().status(), StatusCode::CONTINUE);
    body.send_data("hello".into(), true).unwrap();
    assert_eq!(answer.await.unwrap().into_body().data().await.unwrap().unwrap(), "hello");
}

#[tokio::test]
async fn an_idle_connection_that_has_pinged_gets_its_whole_time_and_then_a_goaway() {
    let [request_timeout, idle_timeout] = [3, 12].map(Duration::from_secs);
    let server = Server::within(Limits { request_timeout, idle_timeout, ..Limits::default() }).await;
    let (mut stream, began) = (server.connect(&[X25519]).await, Instant::now());
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    };
    // The preface, empty settings, and a `GET` for `/`.
    let opening =
        [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(4, 0, 0, &[]), frame(1, 5, 1, b"\x82\x87\x84")];
    stream.write_all(&opening.concat()).await.unwrap();
    loop {
        let mut head = [0; 9];
        timeout(PATIENCE, stream.read_exact(&mut head))
            .await
            .unwrap()
            .expect("it was cut off with no GOAWAY");
        stream.read_exact(&mut vec![0; usize::from(head[2])]).await.unwrap();
        match head[3] {
            1 => stream.write_all(&frame(PING, 0, 0, &[0; 8])).await.unwrap(),
            GOAWAY => break,
            _ => {}
        }
    }
    assert!(began.elapsed() >= idle_timeout / 2, "it was sent away after {:?}", began.elapsed());
}
