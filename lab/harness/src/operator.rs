//! Giving commands to a deployment while a workload runs on it.

use std::{
    fs::File,
    path::Path,
    thread::{scope, sleep},
    time::Duration,
};

use platform::{ClockPlan, real_ms};

use crate::run::{Run, SMALL, folder_with, plain_unless, tally};

/// One exact release covers the whole run, and so spans every change.
const WHOLE_RUN: &str = r#"job = [{ group_by = ["action"], k = 2, window_h = 12, audit = true },"#;

pub fn workload(rest: &str) -> String {
    let phases = "days = 0.5\ndrain_s = 15\nphase = [{ duration_s = 60, rate = 30 }]";
    format!("{}\n{phases}\n{rest}", SMALL.replace("job = [", WHOLE_RUN))
}

/// Runs a workload, and `operate` once its clock has run for half an hour. `operate` is given a way to run commands.
pub fn run_while(workload: &str, options: &str, operate: impl FnOnce(&dyn Fn(&str) -> Answer, &Path)) -> Run {
    let folder = folder_with(workload);
    let folder = folder.path();
    let command = |line: &str| {
        let output = tally(folder, &format!("{line} --dir kept/deployment")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        println!("tally {line}\n{said}");
        if output.status.success() { Ok(said) } else { Err(said) }
    };
    let run = scope(|scope| {
        let run = scope.spawn(|| Run::within(folder, &plain_unless(&format!("--keep kept {options}"))));
        let has_begun = |plan: ClockPlan| plan.at(real_ms()) % 86_400 >= 1800;
        while !ClockPlan::read(folder.join("kept/clock.json")).is_ok_and(has_begun) && !run.is_finished() {
            sleep(Duration::from_millis(100));
        }
        operate(&command, folder);
        run.join().unwrap()
    });
    let verdict = File::create(folder.join("verdict")).unwrap();
    assert!(tally(folder, "check history.jsonl").stdout(verdict).status().unwrap().success());
    assert_eq!(run.count("/releases/lost"), 0);
    run
}

pub type Answer = Result<String, String>;

/// Repeats a command until the fault that it meets, or waits for, has come or gone.
pub fn insist(command: &dyn Fn(&str) -> Answer, line: &str) -> String {
    let attempt = |_| command(line).inspect_err(|_| sleep(Duration::from_millis(250))).ok();
    (0..120).find_map(attempt).unwrap_or_else(|| panic!("tally {line} never worked"))
}
