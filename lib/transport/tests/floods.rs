//! More connections than a server takes.

use std::time::Duration;

use axum::{Router, routing::get};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
};
use transport::{Identity, Limits, listen, serve_within};

#[tokio::test]
async fn a_flood_from_one_address_sheds_no_connection_from_another() {
    let (listener, identity) = (listen("127.0.0.1:0").await.unwrap(), Identity::of(&[1; 32]));
    let (address, dialer) = (listener.local_addr().unwrap(), identity.dialer());
    let limits = Limits { connections: 32, request_timeout: Duration::MAX, ..Limits::default() };
    tokio::spawn(serve_within(listener, identity, Router::new().route("/", get(async || ())), limits));
    let honest = TcpSocket::new_v4().unwrap();
    honest.bind("127.0.0.2:0".parse().unwrap()).unwrap();
    let (mut honest, mut flood) = (honest.connect(address).await.unwrap(), Vec::new());
    for _ in 0..200 {
        flood.push(dialer.dial(&address.to_string()).await);
    }
    let mut answer = String::new();
    _ = honest.write_all(b"GET / HTTP/1.1\r\nHost: it\r\nConnection: close\r\n\r\n").await;
    _ = honest.read_to_string(&mut answer).await;
    assert!(answer.starts_with("HTTP/1.1 200"), "it was shed");
}
