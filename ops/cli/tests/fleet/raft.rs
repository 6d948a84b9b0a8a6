//! What only Raft groups have: successors in an upgrade, voters and cold starts.

use std::fs;

use deployment::{Binaries, Deployment, Survey};

use crate::{
    changes::build_of,
    faults::wipe_two_of_three,
    operator::{insist, run_while, workload},
    rolling::roll,
};

#[test]
fn a_build_that_is_still_serving_is_retired_while_the_ledgers_leaders_die() {
    let kill = |at_s| format!(r#"{{ at_s = {at_s}, action = "kill", role = "ledger-leader", for_s = 1 }}"#);
    let faults = format!("fault = [{}]", [2, 6, 10, 14, 18].map(kill).join(", "));
    let run = run_while(&workload(&faults), "--core raft", |tally, folder| {
        // Half an upgrade: both builds serve, and nothing but the retirement will drain the old one.
        let binary = fs::read(Binaries::beside(env!("CARGO_BIN_EXE_tally")).aggregator).unwrap();
        let deployment = Deployment::open(folder.join("kept/deployment")).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut survey = Survey::of(&deployment).await.unwrap();
            let upgrade = survey.begin_upgrade([&binary[..], b"!"].concat().into(), "two").await.unwrap();
            survey.wait_until_ready(&upgrade.new).await.unwrap();
        });
        let groups: serde_json::Value = serde_json::from_str(&insist(tally, "group list --json")).unwrap();
        assert_eq!(groups[0]["state"], "serving");
        insist(tally, &format!("build retire {}", groups[0]["build"].as_str().unwrap()));
    });
    assert_eq!(run.victims().len(), 5);
    // With both builds on offer, half of these would go to the old one.
    let builds: Vec<_> = run.sealed().map(|sealed| build_of(&run, sealed.key)).collect();
    assert!(!builds[builds.len() - 30..].contains(&builds[0]), "phones still use the retired build");
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn two_voters_of_three_that_return_empty_lose_windows_though_one_disk_is_left() {
    assert!(wipe_two_of_three("--core raft").count("/releases/lost") > 0);
}

#[tokio::test]
async fn a_rolling_restart_needs_no_cold_start() {
    let (_, logs) = roll("--tokens off --core raft", "", 3).await;
    assert!(logs.contains("handed_over=\"true\"") && !logs.contains("generation 2"), "{logs}");
}
