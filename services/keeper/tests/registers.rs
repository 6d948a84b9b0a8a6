//! The register's route, as four keepers serve it.

use std::time::Duration;

use register::{Keepers, Name, Owner};
use tlog::Signer;
use tokio::{task::JoinSet, time::timeout};
use transport::PlainText;
use witness_client::Seat;

#[tokio::test]
async fn the_holder_of_the_logs_key_commits_and_its_successor_finds_that() {
    commit_twice(4).await;
}

#[tokio::test]
async fn three_empty_keepers_start_without_a_fourth_whose_address_is_none() {
    commit_twice(3).await;
}

async fn commit_twice(filled: usize) {
    let (root, log, mut seats, mut listeners) =
        (tempfile::tempdir().unwrap(), [9; 32], Vec::new(), Vec::new());
    for seat in 0..4 {
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let key = Signer::witness(&format!("keeper-{seat}"), &[seat; 32]).vkey();
        seats.push(Seat { key, address: listener.local_addr().unwrap().to_string() });
        listeners.push(listener);
    }
    listeners.truncate(filled);
    seats[filled..].iter_mut().for_each(|seat| seat.address = "none".into());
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
            log: Signer::log("log", &log).vkey(),
            seats: seats.clone(),
        };
        running.spawn(keeper::serve(config, listener));
    }
    let seats = Vec::from_iter(
        seats.into_iter().map(|it| register::Seat { key: (&it.key).into(), address: it.address }),
    );
    let keepers = Keepers::of_owner(PlainText::Refused, &seats, Owner::Ledger, &log).unwrap();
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
