//! One workload that several fleets play between them, on a deployment that none of them started.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::Stdio,
};

use checker::history::{self, Answer, Event};
use deployment::Loopback;
use rustix::process::{Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    command::{KillOnDrop, SET_UP_S, processes_in},
    run::{SMALL, folder_with, tally},
};

const BUSY: &str = r#"
    days = 0.5
    drain_s = 15
    phase = [{ duration_s = 20, rate = 60 }]
    network = { lost_ack = 0.05, duplicate = 0.05 }
    ledger = { history = 20, old_checkpoint = 0.1, no_checkpoint = 0.1, poll_rate = 5 }
    hostile = { rate = 5, kinds = ["garbage", "replay", "over-bounds"] }
    publish = [{ at_s = 2, kind = "model", adopt_h = 1 }]
    fault = [{ at_s = 4, action = "fork-view", role = "front", for_s = 3 }]
"#;

#[test]
fn three_fleets_are_judged_as_one_though_the_aggregators_are_killed() {
    judge_three_fleets("off");
}

#[test]
fn three_fleets_with_tokens_are_judged_as_one_though_the_aggregators_are_killed() {
    let (judgement, reports) = judge_three_fleets("on");
    let checks = judgement["promises"][0]["checks"].as_array().unwrap();
    for name in ["bad-tokens-refused", "good-tokens-accepted", "one-token-a-day"] {
        assert!(checks.iter().any(|it| it["check"] == name && it["checked"].as_u64() > Some(0)), "{name}");
    }
    let answered = |attack| reports.iter().any(|report| report.pointer(attack).is_some());
    // Nodes save both uploads with one token, and the judge has checked that only one counts.
    assert!(answered("/hostile/spent-token/saved") && answered("/hostile/second-token/409"));
}

/// Returns the judgement, and each fleet's report.
fn judge_three_fleets(tokens: &str) -> (Value, [Value; 3]) {
    let (folder, killed_ms) = play(&[0, 1, 2], 3, tokens, |folder| {
        let group = (1..=3).map(|n| folder.join(format!("there/machines/aggregator-0-{n}")));
        let victims: Vec<_> = group.flat_map(|machine| processes_in(&machine)).collect();
        // An aggregator may have gone with its chip already.
        assert!(
            victims.into_iter().filter(|victim| kill_process(*victim, Signal::KILL).is_ok()).count() >= 3
        );
    });
    let folder = folder.path();
    let judgement: Value =
        serde_json::from_str(&check(folder, "--json 2.jsonl 0.jsonl 1.jsonl").unwrap()).unwrap();
    assert_eq!(judgement["excused"], Value::Array(Vec::new()));

    let report =
        |n| serde_json::from_slice::<Value>(&fs::read(folder.join(format!("{n}.json"))).unwrap()).unwrap();
    let reports = [0, 1, 2].map(report);
    assert!(reports.iter().all(|report| report["ok"].is_null() && report["acknowledged"].as_u64() > Some(0)));
    let sum = |field: &str| reports.iter().map(|report| report[field].as_u64().unwrap()).sum::<u64>();
    let workload = fleet::Workload::read(&folder.join("w.toml")).unwrap();
    assert_eq!(sum("offered"), fleet::chance::arrivals(&workload).count() as u64);
    let counted = &judgement["promises"][0]["checks"][0];
    assert!(
        counted["check"] == "acknowledged-counted"
            && counted["checked"].as_u64() >= Some(sum("acknowledged"))
    );
    for n in 0..3 {
        let is_new_receipt = |event| matches!(event, Event::Attempt(it) if it.sent_ms > killed_ms && it.answer == Answer::Saved);
        assert!(
            events(&folder.join(format!("{n}.jsonl"))).any(is_new_receipt),
            "share {n} had no receipt after the kill"
        );
    }
    let phones = [0, 1, 2].map(|n| phones(&folder.join(format!("{n}.jsonl"))));
    assert_eq!(phones.iter().flatten().collect::<BTreeSet<_>>().len(), phones.iter().flatten().count());

    let second = fs::read_to_string(folder.join("1.jsonl")).unwrap();
    fs::write(folder.join("other.jsonl"), second.replacen("\"run\":\"", "\"run\":\"0", 1)).unwrap();
    fs::write(folder.join("short.jsonl"), second.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    for (files, reason) in [
        ("0.jsonl", "share 1 is missing"),
        ("0.jsonl 1.jsonl", "share 2 is missing"),
        ("0.jsonl 1.jsonl 1.jsonl", "share 1 was given twice"),
        ("0.jsonl other.jsonl 2.jsonl", "share 1 is from another run"),
        ("0.jsonl short.jsonl 2.jsonl", "share 1: its history was cut short"),
    ] {
        let complaint = check(folder, files).unwrap_err();
        assert!(complaint.contains(reason), "{files}: {complaint}");
    }
    (judgement, reports)
}

#[test]
fn a_share_that_two_fleets_played_fails_though_only_one_of_their_histories_is_given() {
    let (folder, _) = play(&[0, 1, 1], 2, "off", |_| {});
    let verdict = check(folder.path(), "0.jsonl 1.jsonl").unwrap_err();
    assert!(verdict.contains("Broken: P1"), "{verdict}");
}

/// Has a fleet play each of `shares`, and does `harm` a few seconds into the run. The nth writes `n.jsonl` and `n.json`.
/// Returns their folder, and when the harm was done by the histories' clock.
fn play(shares: &[u32], of: u32, tokens: &str, harm: impl FnOnce(&Path)) -> (TempDir, u64) {
    let (folder, loopback) = (folder_with(&format!("{SMALL}\n{BUSY}")), Loopback::reserve().unwrap());
    let start_s = platform::real_ms() / 1000 + SET_UP_S;
    let fleet = format!("fleet --workload w.toml --start-at {start_s}");
    for line in [
        format!(
            "init --dir there --address {} --tokens {tokens} --test-clock clock.json",
            loopback.address()
        ),
        format!("{fleet} --write-clock clock.json"),
    ] {
        assert!(tally(folder.path(), &line).output().unwrap().status.success(), "{line}");
    }
    let start = |line: &str, stderr| {
        KillOnDrop(tally(folder.path(), line).stdout(Stdio::null()).stderr(stderr).spawn().unwrap())
    };
    let _up = start("up --dir there", Stdio::null());
    let fleets = shares.iter().enumerate().map(|(n, share)| {
        let line = format!(
            "{fleet} --deployment there --relay off --share {share} --shares {of} --history {n}.jsonl --report {n}.json"
        );
        start(&line, if n == 0 { Stdio::piped() } else { Stdio::inherit() })
    });
    let mut fleets: Vec<_> = fleets.collect();
    let progress = BufReader::new(fleets[0].0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let mut progress = progress.inspect(|line| println!("{line}"));
    assert!(progress.any(|line| line.contains("check-ins offered")));
    harm(folder.path());
    let harmed_ms = platform::real_ms() - start_s * 1000;
    progress.for_each(drop);
    assert!(fleets.iter_mut().all(|fleet| fleet.0.wait().unwrap().success()));
    (folder, harmed_ms)
}

/// What `tally check` prints.
fn check(folder: &Path, arguments: &str) -> Result<String, String> {
    let output = tally(folder, &format!("check {arguments}")).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

/// Those that read the ledger in `history`, as all that check in do.
fn phones(history: &Path) -> BTreeSet<u32> {
    events(history).filter_map(|event| if let Event::Saw(saw) = event { saw.phone } else { None }).collect()
}

fn events(history: &Path) -> impl Iterator<Item = Event> + use<> {
    history::read(BufReader::new(fs::File::open(history).unwrap())).map(Result::unwrap)
}
