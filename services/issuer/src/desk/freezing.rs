//! A desk that is frozen at a chosen moment: its future is not polled, while its keepers run on.

use std::pin::pin;

use id_table::Fingerprint;
use protocol::Day;
use register::{Owner, PublicKey, Seat, Server};
use tokio::net::TcpListener;

use super::*;
use crate::contents::Verdict;

const ISSUERS_SEED: [u8; 32] = [9; 32];

async fn running_keepers(folder: &Path) -> Keepers {
    let (mut seats, mut listeners) = (Vec::new(), Vec::new());
    for seed in [1, 2, 3, 4].map(|byte| [byte; 32]) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        seats.push(Seat { key: PublicKey::of(&seed), address: listener.local_addr().unwrap().to_string() });
        listeners.push((seed, listener));
    }
    for (seed, listener) in listeners {
        let folder = folder.join(seed[0].to_string());
        std::fs::create_dir(&folder).unwrap();
        let owners = [(Owner::Issuer, PublicKey::of(&ISSUERS_SEED))].into();
        let (server, work) =
            Server::open(register::Setup { folder, seed: seed.into(), seats: seats.clone(), owners })
                .unwrap();
        tokio::spawn(work);
        tokio::spawn(transport::serve_as(listener, transport::Identity::of(&seed), server.routes()));
    }
    Keepers::of_owner(&seats, Owner::Issuer, &ISSUERS_SEED).unwrap()
}

#[tokio::test]
async fn a_holder_that_freezes_as_it_renews_its_ballot_yields_to_its_successor() {
    let (folder, run) = (tempfile::tempdir().unwrap(), Day(5));
    let keepers = running_keepers(folder.path()).await;
    let setup = Setup { keepers: keepers.clone(), ..tests::idle_setup(folder.path()) };
    let (clerk, desk) = Desk::open(folder.path(), setup).unwrap();
    let enter = |account| clerk.enter(run, Fingerprint { name: [account; 8], check: [1; 6] });
    let mut running = pin!(desk.run());
    for account in [1, 2] {
        select! {
            biased;
            verdict = enter(account) => assert_eq!(verdict, Some(Verdict::First)),
            end = &mut running => panic!("{end:?}"),
        }
        // So a snapshot is due just after the next answer.
        clerk.forget_before(run);
    }

    // No successor's ballot is lower than this one's.
    let mut taking = keepers.drive(keepers.caller(Name::ISSUER).take_over(ProcessId(0)));
    taking.won().await.unwrap();
    let mut successor = taking.into_leader();
    successor.commit().await.unwrap();

    let mut standing = clerk.standing.clone();
    select! {
        biased;
        _ = standing.wait_for(|it| matches!(it, Standing::Lacks(what) if what.contains("taken over"))) => {}
        verdict = enter(3) => panic!("it has taken the register back, and says {verdict:?}"),
        end = &mut running => panic!("{end:?}"),
    }
    successor.machine.confirm_again();
    successor.commit().await.unwrap();
}
