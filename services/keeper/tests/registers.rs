//! The register's route, as four keepers serve it.

use std::time::Duration;

use register::{Keepers, Name, Owner};
use tlog::Signer;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use transport::{Client, Method, PlainText};
use witness_client::Seat;

const LOG: [u8; 32] = [9; 32];

#[tokio::test]
async fn the_holder_of_the_logs_key_commits_and_its_successor_finds_that() {
    commit_twice(4).await;
}

#[tokio::test]
async fn three_empty_keepers_start_without_a_fourth_whose_address_is_none() {
    commit_twice(3).await;
}

#[tokio::test]
async fn a_keeper_is_ready_only_once_it_has_caught_up_from_its_fellows() {
    let is_ready = async |seat: &Seat| {
        let patience = Duration::from_secs(60);
        let answer = Client::plain().call(Method::GET, &seat.address, "/readyz", "".into(), patience).await;
        answer.unwrap().status.is_success()
    };
    let (_running, seats) = start(1, false).await;
    assert!(!is_ready(&seats[0]).await);
    let (_running, seats) = start(4, false).await;
    let wait = async {
        while !is_ready(&seats[0]).await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(120), wait).await.unwrap();
}

/// Starts the first `filled` of four. The other seats are vacant, or their keepers are down.
async fn start(filled: usize, are_vacant: bool) -> (impl Sized, Vec<Seat>) {
    let (root, mut seats, mut listeners) = (tempfile::tempdir().unwrap(), Vec::new(), Vec::new());
    for seat in 0..4 {
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let key = Signer::witness(&format!("keeper-{seat}"), &[seat; 32]).vkey();
        seats.push(Seat { key, address: listener.local_addr().unwrap().to_string() });
        listeners.push(listener);
    }
    let unserved = listeners.split_off(filled);
    seats[filled..].iter_mut().filter(|_| are_vacant).for_each(|seat| seat.address = "none".into());
    let mut running = JoinSet::new();
    for (seat, listener) in (0..).zip(listeners) {
        let name = format!("keeper-{seat}");
        let config = keeper::Config {
            plain_text: PlainText::Refused,
            segments_key: None,
            format: keeper::Config::FORMAT,
            folder: root.path().join(&name),
            name,
            seed: [seat; 32].into(),
            listen: String::new(),
            log: Signer::log("log", &LOG).vkey(),
            seats: seats.clone(),
        };
        running.spawn(keeper::serve(config, listener));
    }
    ((running, root, unserved), seats)
}

async fn commit_twice(filled: usize) {
    let (_running, seats) = start(filled, true).await;
    let seats = Vec::from_iter(
        seats.into_iter().map(|it| register::Seat { key: (&it.key).into(), address: it.address }),
    );
    let keepers = Keepers::of_owner(&seats, Owner::Ledger, &LOG).unwrap();
    for length in 1..=2 {
        let commit = async {
            let mut taking = keepers.take_over(keepers.caller(Name::Log));
            taking.won().await.unwrap();
            let mut leader = taking.into_leader();
            leader.machine.append("entry".into()).unwrap();
            leader.commit().await.unwrap()
        };
        assert_eq!(timeout(Duration::from_secs(120), commit).await.unwrap().length, length);
    }
}
