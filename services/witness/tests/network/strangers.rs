//! What callers with no secret can make a witness do.

use std::time::Duration;

use tlog::AddCheckpoint;
use tokio::{task::JoinSet, time::timeout};
use transport::Method;

use crate::{
    common::Branch,
    rig::{DEADLINE, Rig, until},
};

fn renewal(size: u64) -> String {
    AddCheckpoint { old: size, proof: Vec::new(), note: Branch::main().at(size).note().into() }.text()
}

fn address(rig: &Rig) -> String {
    rig.wires[0].lock().unwrap().address.clone().unwrap()
}

/// The pool of blocking threads is small, so that a small burst would fill it.
#[test]
fn a_witness_cosigns_again_after_a_burst_of_probes_and_replays() {
    let runtime = tokio::runtime::Builder::new_multi_thread().max_blocking_threads(4).enable_all().build();
    let runtime = runtime.unwrap();
    let outcome = runtime.block_on(async {
        let (rig, body) = (Rig::at(&Branch::main(), 5).await, renewal(5));
        let requests = [
            (Method::POST, "/add-checkpoint", body),
            (Method::GET, "/readyz", String::new()),
            (Method::GET, "/metrics", String::new()),
        ];
        // A burst that is turned away at the door would show nothing.
        for (method, path, body) in &requests[..2] {
            assert_ne!(rig.raw(0, method.clone(), path, body).await.status, transport::StatusCode::NOT_FOUND);
        }
        let mut burst = JoinSet::new();
        for (method, path, body) in requests.into_iter().cycle().take(150) {
            let (client, address) = (crate::rig::client_of(0), address(&rig));
            burst.spawn(timeout(Duration::from_secs(2), async move {
                for _ in 0..20 {
                    _ = client.call(method.clone(), &address, path, body.clone().into(), DEADLINE).await;
                }
            }));
        }
        burst.join_all().await;
        timeout(DEADLINE / 4, rig.cosign_eventually(0, &Branch::main(), 6)).await
    });
    runtime.shutdown_background();
    assert!(outcome.is_ok(), "the witness is stuck, though the stranger has left");
}

#[test]
fn while_the_disk_hangs_few_strangers_wait_and_reports_are_given() {
    let runtime = tokio::runtime::Builder::new_multi_thread().max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let rig = Rig::at(&Branch::main(), 5).await;
        // Takes the only thread on which a witness can write, until the test ends.
        let (_hang, hung) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || hung.recv());
        let mut waiting = JoinSet::new();
        for _ in 0..100 {
            let (address, body) = (address(&rig), renewal(5).into());
            waiting.spawn(async move {
                crate::rig::client_of(0)
                    .call(Method::POST, &address, "/add-checkpoint", body, DEADLINE / 4)
                    .await
            });
        }
        let first = waiting.join_next().await.unwrap().unwrap().expect("a refusal");
        assert_eq!(first.ok().unwrap_err().code, "busy");
        let report = until(async || rig.client(0).last_cosigned().await.ok()).await;
        assert_eq!(report.unwrap().checkpoint().size, 5);
    });
}
