//! Calling servers that others run, which have several addresses and may ask us to wait.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Router, extract::Path, routing::get};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::timeout,
};
use transport::{Bytes, Client, Method, StatusCode, dial, listen, serve};

/// Linux gives up on a silent address after two minutes.
const PATIENT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn the_second_address_is_tried_while_the_first_is_silent() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    // A port whose queue is full drops new connections in silence.
    let silent = socket.listen(0).unwrap();
    let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
    let second = listen("127.0.0.1:0").await.unwrap();
    let addresses = [silent.local_addr().unwrap(), second.local_addr().unwrap()];
    let connected = timeout(PATIENT, dial(&addresses[..])).await.unwrap().unwrap();
    assert_eq!(connected.peer_addr().unwrap(), addresses[1]);
}

#[tokio::test]
async fn a_server_that_asks_for_a_wait_is_sent_nothing_meanwhile() {
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = requests.clone();
    let answer = async move |Path(status): Path<u16>| {
        counted.fetch_add(1, SeqCst);
        (StatusCode::from_u16(status).unwrap(), [("retry-after", "600")])
    };
    let listener = listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(serve(listener, Router::new().route("/{status}", get(answer))));
    for (client, status, sent) in [
        (Client::plain().heeding_retry_after(), 429, 1),
        (Client::plain().heeding_retry_after(), 503, 1),
        (Client::plain().heeding_retry_after(), 200, 3),
        (Client::plain().heeding_retry_after_of(&[StatusCode::SERVICE_UNAVAILABLE]), 429, 3),
        (Client::plain(), 503, 3),
    ] {
        for client in vec![client; 3] {
            let answer =
                client.call(Method::GET, &address, &format!("/{status}"), Bytes::new(), PATIENT).await;
            assert_eq!(answer.unwrap().status, status);
        }
        assert_eq!(requests.swap(0, SeqCst), sent, "{status}");
    }
}
