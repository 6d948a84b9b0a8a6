//! The command itself: bad input, Ctrl-C, and a cluster that it did not start, which `tally load` drives too.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Stdio},
};

use deployment::Loopback;
use rustix::process::{Pid, Signal, kill_process};

use crate::run::{Run, SMALL, folder_with, shipped, tally};

/// Far more than set-up takes on two loaded cores. The test cannot begin sooner.
pub const SET_UP_S: u64 = 45;

pub struct KillOnDrop(pub Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[test]
fn a_bad_workload_is_refused_with_the_reason() {
    let smoke = shipped("smoke.toml");
    for (from, to, reason) in [
        ("seed = 1", "sead = 1", "unknown field `sead`"),
        ("phones = 3000", "phones = 2000", "raise `phones`"),
        ("lost_ack = 0.05", "lost_acks = 0.05", "in phase 3"),
        ("app_version = 3", "app_version = 4", "a value that it does not have"),
        ("\"kill\"", "\"melt\"", "unknown variant `melt`"),
        ("[\"action\"]", "[\"colour\"]", "no dimension called \"colour\""),
        ("[\"region\"], metric", "[\"action\"], metric", "takes only dimensions whose scope"),
        ("window_h = 12", "window_h = 1.5", "whole number"),
        ("early = 0.1", "early = 1.1", "`analysts.early` must be between 0 and 1"),
        ("max_cohorts = 2, window_h", "max_cohorts = 65, window_h", "1 to 64"),
    ] {
        assert!(smoke.contains(from));
        let output =
            tally(folder_with(&smoke.replace(from, to)).path(), "fleet --workload w.toml").output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains(reason), "{to}: {complaint}");
    }
}

#[test]
fn ctrl_c_leaves_the_logs_and_no_process() {
    let faults = "fault = [{ at_s = 0, action = 'pause', role = 'aggregator', for_s = 1000 }]";
    let folder = folder_with(&format!("{SMALL}\nphase = [{{ duration_s = 1000, rate = 1 }}]\n{faults}"));
    let mut command = tally(folder.path(), "fleet --workload w.toml --keep kept");
    let mut fleet = KillOnDrop(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut progress = BufReader::new(fleet.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.contains("pause aggregator")));
    assert!(processes_in(folder.path()).len() > 11);

    kill_process(Pid::from_child(&fleet.0), Signal::INT).unwrap();
    assert!(!fleet.0.wait().unwrap().success());
    assert!(progress.any(|line| line.contains("interrupted")));
    assert_eq!(processes_in(folder.path()), []);
    assert!(folder.path().join("kept/deployment/machines/front-1/logs/front.log").exists());
}

#[test]
fn a_cluster_that_is_already_up_can_be_driven() {
    let phases = "days = 0.25\ndrain_s = 2\nphase = [{ duration_s = 6, rate = 400 }]";
    let faults = "fault = [{ at_s = 1, action = 'kill', role = 'front' }]";
    let folder =
        folder_with(&format!("{}\n{phases}\n{faults}", SMALL.replace("phones = 2000", "phones = 2400")));
    let (folder, loopback, start_s) =
        (folder.path(), Loopback::reserve().unwrap(), platform::real_ms() / 1000 + SET_UP_S);
    for line in [
        format!("init --dir there --address {} --tokens off --test-clock clock.json", loopback.address()),
        format!("fleet --workload w.toml --write-clock clock.json --start-at {start_s}"),
    ] {
        assert!(tally(folder, &line).output().unwrap().status.success(), "{line}");
    }
    let _up = KillOnDrop(
        tally(folder, "up --dir there").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(),
    );

    let run = Run::within(folder, &format!("--deployment there --start-at {start_s} --rate-scale 0.1"));
    assert!((150..350).contains(&run.count("/offered")));
    assert!(run.report["faults"][0]["skipped"].is_string());
    assert!(run.report["server_cpu_us_per_checkin"].is_null());
}

#[test]
fn shares_of_load_add_up_to_the_releases() {
    let (folder, _loopback, _up) = offer(&[0, 1]);
    let check = |records| {
        tally(folder.path(), &format!("load run.toml check --dir there {records}")).output().unwrap()
    };
    let whole = check("record-0 record-1");
    assert!(whole.status.success(), "{}", String::from_utf8_lossy(&whole.stderr));
    let merged: serde_json::Value = serde_json::from_slice(&whole.stdout).unwrap();
    let sent = ["saved", "refused", "unanswered"].map(|fate| merged[fate].as_u64().unwrap());
    assert!(sent[0] > 0 && (1000..1400).contains(&sent.iter().sum::<u64>()), "{merged}");

    for (records, reason) in [("record-0", "all 2 shares"), ("record-1 record-1", "given twice")] {
        assert!(String::from_utf8_lossy(&check(records).stderr).contains(reason));
    }
}

#[test]
fn load_that_no_record_shows_fails_the_check() {
    let (folder, _loopback, _up) = offer(&[0, 1, 1]);
    let check = tally(folder.path(), "load run.toml check --dir there record-0 record-1").output().unwrap();
    assert!(!check.status.success() && String::from_utf8_lossy(&check.stderr).contains("a release is wrong"));
}

/// Starts a deployment for a run of two shares, and has a process offer it each of `shares`.
fn offer(shares: &[usize]) -> (tempfile::TempDir, Loopback, KillOnDrop) {
    let (folder, loopback) = (tempfile::tempdir().unwrap(), Loopback::reserve().unwrap());
    let start_at = platform::real_ms() / 1000 + SET_UP_S;
    let run =
        format!("start_at = {start_at}\nseconds = 12\nrate = 100\nmode = 'pooled'\njobs = 20\nshares = 2");
    fs::write(folder.path().join("run.toml"), run).unwrap();
    let start = |line: &str| KillOnDrop(tally(folder.path(), line).stdout(Stdio::null()).spawn().unwrap());
    let succeed = |mut step: KillOnDrop| assert!(step.0.wait().unwrap().success());
    succeed(start(&format!(
        "init --dir there --address {} --tokens off --test-clock clock.json",
        loopback.address()
    )));
    succeed(start("load run.toml clock clock.json"));
    let up = start("up --dir there");
    let offers = shares.iter().enumerate().map(|(number, share)| {
        start(&format!("load run.toml offer --dir there --share {share} --record record-{number}"))
    });
    offers.collect::<Vec<_>>().into_iter().for_each(succeed);
    (folder, loopback, up)
}

/// The processes that work in `folder`, or in one below it.
pub fn processes_in(folder: &Path) -> Vec<Pid> {
    let all = fs::read_dir("/proc").unwrap().flatten();
    all.filter(|entry| fs::read_link(entry.path().join("cwd")).is_ok_and(|cwd| cwd.starts_with(folder)))
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        .collect()
}
