//! Changing a deployment while phones check in and nodes fail, with the commands of `docs/changing.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    thread::sleep,
    time::Duration,
};

use checker::history::{Event, Logged, Sealed};
use deployment::{Binaries, Deployment, Loopback, Survey};
use platform::{ClockPlan, real_ms};

use crate::{
    operator::{insist, run_while, workload},
    run::{Run, SMALL},
};

/// The builds that were sent uploads, each with the readers of those uploads' keys.
fn readers_by_build(run: &Run) -> BTreeMap<&str, BTreeSet<&str>> {
    let mut builds = BTreeMap::<_, BTreeSet<_>>::new();
    for event in &run.events {
        if let Event::Key(key) = event {
            builds.entry(&*key.build).or_default().extend(key.readers.iter().map(String::as_str));
        }
    }
    builds
}

pub fn build_of(run: &Run, key: u32) -> &str {
    let build = run.events.iter().find_map(|event| match event {
        Event::Key(it) if it.key == key => Some(&it.build),
        _ => None,
    });
    build.unwrap()
}

/// For each of the `wanted` uploads that was sealed under an offer of two keys: whether it went to the first.
fn went_first(run: &Run, wanted: impl Fn(&Sealed) -> bool) -> Vec<bool> {
    let (mut logged, mut offers, mut keys) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for event in &run.events {
        match event {
            Event::Entry(entry) => drop(logged.insert(&entry.id, &entry.logged)),
            Event::Offer(offer) => drop(offers.insert(offer.offer, &offer.id)),
            Event::Key(key) => drop(keys.insert(key.key, &key.public)),
            _ => {}
        }
    }
    let is_first = |sealed: &Sealed| {
        let Logged::Offer { keys: offered, .. } = logged.get(offers[&sealed.offer])? else { return None };
        let Logged::Key { public, .. } = logged[&offered[0]] else { return None };
        (offered.len() == 2).then(|| public == keys[&sealed.key])
    };
    run.sealed().filter(|sealed| wanted(sealed)).filter_map(is_first).collect()
}

/// To within six standard deviations, of enough uploads that this rules out the other shares in these tests.
#[track_caller]
fn assert_share(went_first: &[bool], share: f64) {
    let (first, all) = (went_first.iter().filter(|first| **first).count() as f64, went_first.len() as f64);
    assert!(all >= 150.0, "only {all} uploads");
    assert!((first - all * share).abs() <= 6.0 * (all * share * (1.0 - share)).sqrt(), "{first} of {all}");
}

#[test]
fn shares_follow_the_weights_and_a_release_that_spans_a_change_of_them_is_exact() {
    let faults = r#"fault = [
        { at_s = 2, action = "kill", role = "ledger-leader", for_s = 2 },
        { at_s = 5, action = "kill", role = "aggregator-leader", for_s = 2 },
        { at_s = 29, action = "kill", role = "ledger-leader", for_s = 2 },
        { at_s = 40, action = "kill-all", role = "all", for_s = 1 },
    ]"#;
    let mut weighed_in = 0;
    let run = run_while(&workload(faults), "", |tally, folder| {
        assert!(tally("group add --weight 200 --now").unwrap().contains("Group 1 is serving"));
        let clock = ClockPlan::read(folder.join("kept/clock.json")).unwrap();
        let hour = || (clock.at(real_ms()) / 3600 % 24) as u32;
        while hour() < 6 {
            sleep(Duration::from_millis(100));
        }
        assert!(insist(tally, "group weigh 0=90 1=10 --now").contains("Group 1 weighs 10"));
        weighed_in = hour();
    });
    let hour = |sealed: &Sealed| sealed.slot % 24;
    assert_share(&went_first(&run, |sealed| hour(sealed) < 6), 0.2);
    assert_share(&went_first(&run, |sealed| hour(sealed) > weighed_in), 0.9);
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

/// Attackers spend tokens again meanwhile, under whatever offer is current by then.
#[test]
fn with_tokens_a_change_of_weights_waits_for_a_day_not_yet_offered_and_no_token_counts_twice() {
    let rest = r#"days = 4
    drain_s = 15
    phase = [{ duration_s = 60, rate = 30 }]
    hostile = { rate = 20, kinds = ["replay"] }
    fault = [
        { at_s = 2, action = "kill", role = "ledger-leader", for_s = 2 },
        { at_s = 34, action = "kill", role = "aggregator-leader", for_s = 2 },
    ]"#;
    let workload = format!("{}\n{rest}", SMALL.replace("2000", "500"));
    let run = run_while(&workload, "--tokens on --groups 2", |tally, _| {
        assert!(insist(tally, "group weigh 0=10 1=90").contains("Group 1 will weigh 90 from"));
    });
    let first = run.sealed().next().unwrap().slot / 24;
    assert_share(&went_first(&run, |sealed| sealed.slot / 24 == first + 1), 0.5);
    assert_share(&went_first(&run, |sealed| sealed.slot / 24 == first + 3), 0.1);
    assert!(run.count("/hostile/spent-token/refused") > 0, "{}", run.report["hostile"]);
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn a_release_that_spans_an_added_and_a_drained_group_is_exact() {
    let faults = r#"fault = [
        { at_s = 2, action = "kill", role = "ledger-leader", for_s = 2 },
        { at_s = 5, action = "kill", role = "aggregator-leader", for_s = 2 },
        { at_s = 40, action = "kill-all", role = "all", for_s = 1 },
    ]"#;
    let run = run_while(&workload(faults), "--replicas 5", |tally, _| {
        assert!(tally("group drain 0").unwrap_err().contains("no other group is serving"));
        assert!(tally("group add --now").unwrap().contains("Group 1 is serving"));
        assert!(tally("group drain 0 --now").unwrap().contains("it can be stopped soon after"));
        assert!(tally("group remove 0").unwrap_err().contains("still needed"));
    });
    assert_eq!(run.victims()[2].len(), 8 + 2 * 5);
    let keys: Vec<_> = run.sealed().map(|sealed| sealed.key).collect();
    assert!(keys.last().is_some_and(|last| *last != keys[0]), "phones moved to the new group");
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn a_logged_build_is_rolled_out_through_a_power_cut() {
    let upgrade = r#"publish = [{ at_s = 4, kind = "aggregator" }]
        fault = [{ at_s = 5, action = "kill-all", role = "all", for_s = 1 }]"#;
    let run = run_while(&workload(upgrade), "--groups 2", |_, _| {});
    let builds = readers_by_build(&run);
    assert_eq!(builds.len(), 2);
    assert!(builds.values().any(|readers| readers.len() == 2), "one build may read the other's uploads");
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn a_retired_job_leaves_the_offer_and_its_release_says_that_it_is_partial() {
    let fault = r#"fault = [{ at_s = 2, action = "kill", role = "ledger-leader", for_s = 2 }]"#;
    let mut retired = String::new();
    let run = run_while(&workload(fault), "", |tally, _| {
        let jobs = insist(tally, "job list");
        retired = jobs.lines().find(|line| line.contains("by [action]")).unwrap()[..8].to_owned();
        insist(tally, &format!("job retire {retired}"));
        assert!(insist(tally, &format!("job show {retired}")).contains("retired"));
        let is_partial = |_| {
            sleep(Duration::from_millis(250));
            insist(tally, &format!("release list {retired}")).trim_end().ends_with('h')
        };
        assert!((0..120).any(is_partial));
    });
    let offers = run
        .events
        .iter()
        .filter_map(|event| if let Event::Offer(offer) = event { Some(offer) } else { None });
    let named: Vec<_> = offers.map(|offer| offer.jobs.iter().any(|job| job.starts_with(&retired))).collect();
    assert_eq!((named[0], named[named.len() - 1]), (true, false));
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn a_model_and_the_build_before_an_upgrade_are_retired_while_leaders_die() {
    let rest = r#"publish = [{ at_s = 0, kind = "model" }]
    fault = [
        { at_s = 2, action = "kill", role = "ledger-leader", for_s = 2 },
        { at_s = 4, action = "kill", role = "aggregator-leader", for_s = 2 },
        { at_s = 6, action = "kill", role = "ledger-leader", for_s = 2 },
    ]"#;
    let run = run_while(&workload(rest), "", |tally, folder| {
        let groups: serde_json::Value = serde_json::from_str(&insist(tally, "group list --json")).unwrap();
        let binary = fs::read(Binaries::beside(env!("CARGO_BIN_EXE_tally")).aggregator).unwrap();
        fs::write(folder.join("new"), [&binary[..], b"!"].concat()).unwrap();
        fs::write(folder.join("old"), binary).unwrap();
        insist(tally, "upgrade new --commit two --now");
        insist(tally, &format!("build retire {}", groups[0]["build"].as_str().unwrap()));
        insist(tally, "model retire 2");
        // The upgrade alone moves phones off the old build. Only its retirement bars the way back.
        let is_barred = |_| {
            sleep(Duration::from_millis(250));
            tally("upgrade old --commit one").unwrap_err().contains("retired for good")
        };
        assert!((0..120).any(is_barred));
    });
    assert_eq!(run.victims().len(), 3);
    let entries =
        || run.events.iter().filter_map(|event| if let Event::Entry(it) = event { Some(it) } else { None });
    let model = entries().find(|entry| matches!(entry.logged, Logged::Model { version: 2, .. })).unwrap();
    let offers_model = |entry: &checker::history::Entry| matches!(&entry.logged, Logged::Offer { models, .. } if models.contains(&model.id));
    assert!(entries().any(offers_model));

    let (first, last) = (run.sealed().next().unwrap(), run.sealed().last().unwrap());
    let offer = run.events.iter().find_map(|event| match event {
        Event::Offer(offer) if offer.offer == last.offer => entries().find(|entry| entry.id == offer.id),
        _ => None,
    });
    assert!(!offers_model(offer.unwrap()), "the last phone was not offered the model");
    assert_ne!(build_of(&run, first.key), build_of(&run, last.key));
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn a_build_is_retired_as_soon_as_another_serves_while_the_ledgers_leaders_die() {
    let kill = |at_s| format!(r#"{{ at_s = {at_s}, action = "kill", role = "ledger-leader", for_s = 1 }}"#);
    let faults = format!("fault = [{}]", [2, 6, 10, 14, 18].map(kill).join(", "));
    let run = run_while(&workload(&faults), "", |tally, folder| {
        let groups: serde_json::Value = serde_json::from_str(&insist(tally, "group list --json")).unwrap();
        assert_eq!(groups[0]["state"], "serving");
        let retire = format!("build retire {}", groups[0]["build"].as_str().unwrap());
        let binary = fs::read(Binaries::beside(env!("CARGO_BIN_EXE_tally")).aggregator).unwrap();
        let deployment = Deployment::open(folder.join("kept/deployment")).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (mut survey, new) = (Survey::of(&deployment).await.unwrap(), [&binary[..], b"!"].concat());
            survey.begin_upgrade(new.clone().into(), "two").await.unwrap();
            assert!(tally(&retire).is_err(), "phones would have nowhere to upload");
            survey.switch_shards(protocol::Hash::of(&new)).await.unwrap();
        });
        insist(tally, &retire);
    });
    assert_eq!(run.victims().len(), 5);
    let builds: Vec<_> = run.sealed().map(|sealed| build_of(&run, sealed.key)).collect();
    assert!(!builds[builds.len() - 30..].contains(&builds[0]), "phones still use the retired build");
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}

#[test]
fn machines_are_replaced_at_new_addresses_and_then_hold_the_quorum() {
    // The first two victims never return. The last two faults leave a quorum only if their successors vote.
    let faults = r#"fault = [
        { at_s = 2, action = "kill", role = "aggregator-leader", for_s = 1000 },
        { at_s = 2, action = "kill", role = "ledger-leader", for_s = 1000 },
        { at_s = 40, action = "kill", role = "aggregator", for_s = 1000 },
        { at_s = 40, action = "kill", role = "ledger", for_s = 1000 },
    ]"#;
    let hosts = [Loopback::reserve().unwrap(), Loopback::reserve().unwrap()];
    let run = run_while(&workload(faults), "", |tally, folder| {
        for (role, host) in ["aggregator-0", "ledger"].into_iter().zip(&hosts) {
            let replace = |n| tally(&format!("machine replace {role}-{n} --address {}", host.address()));
            let attempt = |n| replace(1 + n % 3).inspect_err(|_| sleep(Duration::from_millis(100))).is_ok();
            assert!((0..300).any(attempt));
        }
        insist(tally, "status");
        assert_eq!(
            fs::read_to_string(folder.join("kept/deployment/admin/moves.txt")).unwrap().lines().count(),
            5
        );
    });
    let last = run.sealed().map(|sealed| sealed.slot).max().unwrap() - run.sealed().next().unwrap().slot;
    assert!(last >= 10, "witnessed time went on to the end");
    assert_eq!(run.count("/releases/released"), run.sum("/releases"));
}
