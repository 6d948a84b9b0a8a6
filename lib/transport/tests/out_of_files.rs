//! A server in a process that has run out of file descriptors. Alone here, since it changes the limit.

mod common;

use std::{fs::File, iter, time::Duration};

use common::{PATIENT, echo, port, router};
use rustix::{
    process::{Resource, Rlimit, setrlimit},
    time::{ClockId, clock_gettime},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    time::timeout,
};
use transport::{Client, serve};

#[tokio::test]
async fn a_server_waits_out_a_lack_of_descriptors_without_spinning() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), maximum: Some(64) }).unwrap();
    let (listener, address) = port().await;
    tokio::spawn(serve(listener, router()));
    let socket = TcpSocket::new_v4().unwrap();
    let hoard: Vec<File> = iter::from_fn(|| File::open("/dev/null").ok()).collect();

    let mut socket = socket.connect(address.parse().unwrap()).await.unwrap();
    socket.write_all(b"POST /echo HTTP/1.1\r\n\r\n").await.unwrap();
    let mut status = [0; 12];
    let (wait, before) = (Duration::from_secs(1), processor_time());
    assert!(timeout(wait, socket.read(&mut status)).await.is_err());
    assert!(processor_time() - before < wait / 10);

    drop(hoard);
    timeout(PATIENT, socket.read_exact(&mut status)).await.unwrap().unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    assert_eq!(echo(&Client::plain(), &address, "again").await.unwrap().body, "again");
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}
