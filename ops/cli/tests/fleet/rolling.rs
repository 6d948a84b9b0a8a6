//! Restarting every node in turn under load, as `docs/operations.md` says to.

use std::{fs, thread, time::Duration};

use deployment::{Binaries, Cluster, Deployment, Loopback, Process, Service};
use ledger_client::unverified;
use protocol::Catalog;
use transport::{Bytes, Client, Method};

use crate::{
    command::SET_UP_S,
    run::{Run, SMALL, folder_with, tally},
};

const PATIENCE: Duration = Duration::from_secs(120);

async fn until_ready(process: &Process) {
    let (client, address) = (Client::plain(), process.node().address(Service::Status));
    let ready = async {
        while !(client.call(Method::GET, &address, "/readyz", Bytes::new(), PATIENCE).await)
            .is_ok_and(|answer| answer.status.is_success())
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, ready).await.unwrap_or_else(|_| panic!("{}", process.log_tail()));
}

#[tokio::test]
async fn a_rolling_restart_refuses_no_check_in() {
    // Two fronts and the relay.
    roll("--tokens off", "", 3).await;
}

#[tokio::test]
async fn a_rolling_restart_with_tokens_lets_none_be_spent_or_fetched_twice() {
    // The issuer too.
    let (run, _) = roll("--tokens on", r#"hostile = { rate = 8, kinds = ["replay"] }"#, 4).await;
    // Nodes save both uploads with one token, and the judge has checked that only one counts.
    for attack in ["spent-token/saved", "second-token/409"] {
        assert!(run.count(&format!("/hostile/{attack}")) > 0, "{}", run.report["hostile"]);
    }
}

/// Demands that no check-in is refused, no hour is marked as unverified, and `drains` servers leave nothing unanswered. Also returns all their logs.
pub async fn roll(options: &str, attacks: &str, drains: usize) -> (Run, String) {
    let phases = format!("days = 0.25\ndrain_s = 10\nphase = [{{ duration_s = 30, rate = 60 }}]\n{attacks}");
    let folder = folder_with(&format!("{}\n{phases}", SMALL.replace("phones = 2000", "phones = 2400")));
    let (loopback, start_s) = (Loopback::reserve().unwrap(), platform::real_ms() / 1000 + SET_UP_S);
    for line in [
        format!(
            "init --dir there --address {} --fronts 2 {options} --test-clock clock.json",
            loopback.address()
        ),
        format!("fleet --workload w.toml --write-clock clock.json --start-at {start_s}"),
    ] {
        assert!(tally(folder.path(), &line).output().unwrap().status.success(), "{line}");
    }
    let deployment = Deployment::open(folder.path().join("there")).unwrap();
    let cluster = Cluster::start(deployment, Binaries::beside(env!("CARGO_BIN_EXE_tally"))).unwrap();
    let (path, options) =
        (folder.path().to_owned(), format!("--deployment there --start-at {start_s} --relay off"));
    let fleet = thread::spawn(move || Run::within(&path, &options));

    tokio::time::sleep(Duration::from_millis(((start_s + 1) * 1000).saturating_sub(platform::real_ms())))
        .await;
    for process in cluster.processes().iter() {
        until_ready(process).await;
        process.stop();
        process.start().unwrap();
        until_ready(process).await;
    }

    let run = fleet.join().unwrap();
    assert_eq!(run.count("/acknowledged"), run.count("/offered"));
    let (ledger, trust) = (cluster.deployment().ledger().unwrap(), cluster.deployment().trust().unwrap());
    let mut log = Catalog::new(trust.clone().into());
    log.advance(ledger.follow(log.position().clone(), &trust.ledger).await.unwrap().0);
    assert!(log.keys().next().is_some() && log.keys().all(|key| !unverified::is_any_of(&log, key.slots)));
    let logs: String =
        cluster.processes().iter().map(|it| fs::read_to_string(it.log_path()).unwrap()).collect();
    assert_eq!(logs.matches("message=\"drained\" unanswered=\"0\"").count(), drains);
    (run, logs)
}
