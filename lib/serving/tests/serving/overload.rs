//! More callers than a server has room for.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::{
    io::AsyncWriteExt,
    time::{sleep, timeout},
};
use transport::Limits;

use crate::{
    PATIENCE, Server,
    http1::{answers, head},
};

const VIEW: &[u8] = b"GET / HTTP/1.1\r\n\r\n";

#[tokio::test]
async fn new_callers_wait_and_do_not_push_out_those_that_pause_between_requests() {
    let server = Server::within(Limits { connections: 16, ..Limits::default() }).await;
    let mut check_ins = Vec::new();
    for _ in 0..64 {
        let mut stream = server.connect_by_http1().await;
        stream.write_all(VIEW).await.unwrap();
        head(&mut stream).await;
        check_ins.push(tokio::spawn(async move {
            sleep(Duration::from_millis(800)).await;
            stream.write_all(b"POST /close HTTP/1.1\r\nContent-Length: 5\r\n\r\nsaved").await.unwrap();
            answers(stream).await
        }));
    }
    assert!(join_all(check_ins).await.into_iter().all(|answer| answer.unwrap() == "200saved"));
}

#[tokio::test]
async fn callers_that_stay_cannot_keep_others_out() {
    let server =
        Server::within(Limits { connections: 16, idle_timeout: 10 * PATIENCE, ..Limits::default() }).await;
    let mut staying = Vec::new();
    for _ in 0..24 {
        let mut stream = timeout(PATIENCE, server.connect_by_http1()).await.unwrap();
        stream.write_all(VIEW).await.unwrap();
        head(&mut stream).await;
        staying.push(stream);
    }
}
