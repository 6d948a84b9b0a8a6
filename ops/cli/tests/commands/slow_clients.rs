//! Strangers who tie up a real front, and the phones that must get through anyway.

use std::{process::Command, sync::Arc};

use deployment::{Binaries, Cluster, Role};
use futures_util::future::join_all;
use phone::{Config, Limits};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsConnector, rustls::ClientConfig};
use transport::{Client, raise_file_limit};

use crate::{
    releases::Phones,
    site::{PATIENCE, Site, TALLY},
};

/// The front keeps half of these for connections, so each wave of strangers more than fills it.
const FRONT_FILES: usize = 600;
const WAVE: usize = 400;
/// A front that merely waited for each stranger's timeout would need over three minutes for this many.
const WAVES: usize = 10;

#[tokio::test(flavor = "multi_thread")]
async fn slow_and_silent_clients_cannot_starve_phones() {
    assert!(raise_file_limit() > WAVES * WAVE, "this test needs more open files: raise `ulimit -Hn`");
    let site = Site::empty();
    site.ok(&format!("init --address {} --tokens off", site.loopback.address()));
    let cluster = start(&site).await;
    let (front, tls) = (phones(&site).front, site.deployment().tls().unwrap());

    let mut strangers = Vec::new();
    let siege = async {
        for _ in 0..WAVES {
            for number in 0..WAVE {
                strangers.push(stall(&front, &tls, number).await);
            }
            // On a new connection, which fails the test if it is refused or cut.
            phones(&site).check_in("example", platform::real_ms() / 1000).await;
        }
    };
    timeout(PATIENCE, siege).await.expect("the phones were starved");

    for mut stranger in strangers {
        _ = timeout(PATIENCE, stranger.read_to_end(&mut Vec::new()))
            .await
            .expect("a stranger may stay for ever");
    }
    cluster.check_alive().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_for_unknown_blobs_do_not_pile_up_on_a_stalled_ledger() {
    let site = Site::initialised();
    let (cluster, phones) = (start(&site).await, phones(&site));
    cluster.with_role(Role::Ledger).for_each(|replica| replica.pause());
    let paths: Vec<_> = (0..100).map(|number| format!("/v1/blobs/{number:064x}")).collect();
    let answers = join_all(paths.iter().map(|path| phones.send(path, None))).await;
    let turned_away = answers.into_iter().filter(|answer| answer.as_ref().unwrap_err().code == "overloaded");
    assert!(turned_away.count() >= 50);
}

/// A cluster with an offer, whose fronts may open only [`FRONT_FILES`] files.
async fn start(site: &Site) -> Cluster {
    let (tally, script) =
        (site.path("cramped"), format!("#!/bin/sh\nulimit -n {FRONT_FILES}\nexec '{TALLY}' \"$@\""));
    // By another process: a file that this one had open while another test forked could not be run.
    let write = "printf %s \"$1\" >\"$2\" && chmod +x \"$2\"";
    assert!(Command::new("sh").args(["-c", write, "sh", &script]).arg(&tally).status().unwrap().success());
    let cluster = site.cluster();
    for front in cluster.with_role(Role::Front) {
        front.set_binaries(Binaries { tally: tally.clone(), ..Binaries::beside(TALLY) });
    }
    cluster.start_all().unwrap();
    cluster.wait_until_ready(PATIENCE).await.unwrap();
    cluster.publish_build("abc123").await.unwrap();
    cluster.wait_for_offer(PATIENCE).await.unwrap();
    cluster
}

fn phones(site: &Site) -> Phones {
    let deployment = site.deployment();
    Phones {
        config: Config::new(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::default())
            .unhidden(),
        https: Client::tls(deployment.tls().unwrap()),
        front: deployment.fronts().unwrap().remove(0),
    }
}

/// A connection that has stopped before its handshake, within it, within its headers or within its upload.
async fn stall(front: &str, tls: &Arc<ClientConfig>, number: usize) -> TcpStream {
    let mut socket = TcpStream::connect(front).await.unwrap();
    let request = match number % 4 {
        0 => return socket,
        1 => return socket.write_all(b"\x16\x03\x01\x02\x00").await.map(|()| socket).unwrap(),
        2 => "GET /v1/view/0 HTTP/1.1\r\nHo",
        _ => "POST /v1/upload HTTP/1.1\r\nHost: front\r\nContent-Length: 1000\r\n\r\n\x01",
    };
    let name = socket.peer_addr().unwrap().ip().into();
    let mut stream = TlsConnector::from(tls.clone()).connect(name, socket).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    stream.into_inner().0
}
