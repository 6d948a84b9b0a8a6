//! Proposers that are far from the witnesses.

use std::time::Duration;

use bytes::Bytes;
use ledger::Role;
use ledger_client::{Ledger, Visibility};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};

use crate::rig::{Cluster, Process, entries, eventually};

/// An address at which each answer of `server` comes after the `delay`.
async fn slow_line_to(server: String, delay: watch::Receiver<Duration>) -> String {
    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, server.clone(), delay.clone()));
        }
    });
    address
}

async fn carry(mut near: TcpStream, server: String, delay: watch::Receiver<Duration>) -> std::io::Result<()> {
    let (mut far, mut piece) = (TcpStream::connect(server).await?, vec![0; 64 << 10]);
    let ((mut asked, mut answered), (mut answers, mut requests)) = (near.split(), far.split());
    let answer = async {
        while let length @ 1.. = answers.read(&mut piece).await? {
            let delay = *delay.borrow();
            sleep(delay).await;
            answered.write_all(&piece[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        ended = tokio::io::copy(&mut asked, &mut requests) => ended.map(drop),
        ended = answer => ended,
    }
}

/// Proposer 0 runs alone, and leads. Its lines to the witnesses have no delay so far.
async fn with_one_proposer() -> (Cluster, watch::Sender<Duration>) {
    let (mut cluster, delay) = (Cluster::new(), watch::Sender::default());
    (0..4).for_each(|n| cluster.start_witness(n));
    let mut config = cluster.config(0);
    for address in config.witnesses.values_mut() {
        *address = slow_line_to(address.clone(), delay.subscribe()).await;
    }
    cluster.replicas[0] = Some(Process::start(ledger::run(config, std::future::pending())));
    (1..3).for_each(|n| cluster.start_replica(n));
    cluster.append(&entries([0])).await;
    cluster.leave_only_the_first_replica().await;
    (cluster, delay)
}

#[tokio::test]
async fn a_leader_on_a_slow_line_passes_the_lead_to_a_nearer_proposer() {
    let (mut cluster, delay) = with_one_proposer().await;
    (1..3).for_each(|n| cluster.start_replica(n));
    cluster.leader().await;
    delay.send_replace(Duration::from_millis(900));
    eventually("another leader", async || {
        let roles = [cluster.status(1).await?.replica.role, cluster.status(2).await?.replica.role];
        roles.contains(&Role::Leader).then_some(())
    })
    .await;
    cluster.append(&entries([1])).await;
}

#[tokio::test]
async fn entries_are_witnessed_though_a_round_trip_to_the_keepers_takes_three_seconds() {
    let (cluster, delay) = with_one_proposer().await;
    delay.send_replace(Duration::from_secs(3));
    let operator = cluster.ledger().for_operator();
    // Until the ledger has measured its lines, far keepers look like silent ones. From then on, one try must do.
    eventually("a confirmed repeat", async || operator.append(&entries([0])).await.ok()).await;
    operator.append(&entries([1])).await.unwrap();
}

/// It must do so after ten seconds, and not after the seventy that far keepers are allowed.
#[tokio::test]
async fn a_proposer_that_can_call_nobody_gives_way_soon() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    cluster.replicas.fill_with(|| None);
    let mut config = cluster.config(0);
    let peers = config.machines.iter_mut().filter(|it| it.name != config.machine).map(|it| &mut it.address);
    peers.chain(config.witnesses.values_mut()).for_each(|address| *address = "127.0.0.1:1".into());
    cluster.replicas[0] = Some(Process::start(ledger::run(config, std::future::pending())));
    eventually("its claim", async || {
        cluster.status(0).await?.replica.waiting_for.filter(|what| what.contains("new leader"))
    })
    .await;
    (1..3).for_each(|n| cluster.start_replica(n));
    timeout(Duration::from_secs(60), cluster.append(&entries([1]))).await.expect("it keeps the lead");
}

#[tokio::test]
async fn a_blob_is_stored_over_a_line_of_100_kb_a_second() {
    let (mut cluster, listener) = (Cluster::new(), transport::listen("127.0.0.1:0").await.unwrap());
    (0..4).for_each(|n| cluster.start_witness(n));
    (0..3).for_each(|n| cluster.start_replica(n));
    cluster.append(&entries([0])).await;
    let (server, way) =
        (cluster.replica(0).replicas().addresses()[0].clone(), listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&server).await.unwrap();
            let ((mut asked, mut answered), (mut answers, mut requests)) =
                (near.into_split(), far.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut answered).await });
            tokio::spawn(async move {
                let (mut piece, mut pace) =
                    (vec![0; 10_000], tokio::time::interval(Duration::from_millis(100)));
                while let length @ 1.. = asked.read(&mut piece).await? {
                    pace.tick().await;
                    requests.write_all(&piece[..length]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    let (far, blob) = (Ledger::new(vec![way.to_string()], &cluster.token), Bytes::from(vec![7; 2_500_000]));
    eventually("a stored blob", async || far.put_blob(Visibility::Public, blob.clone()).await.ok()).await;
}

#[tokio::test]
async fn the_ledger_connects_and_logs_entries_with_its_witnesses_700_ms_away() {
    let (mut cluster, delay) = with_one_proposer().await;
    delay.send_replace(Duration::from_millis(700));
    // So every connection is made anew over the slow lines.
    (0..4).for_each(|n| cluster.start_witness(n));
    cluster.append(&entries([1])).await;
}
