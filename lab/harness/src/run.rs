//! Running a workload, and reading what came of it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::BufReader,
    path::Path,
    process::Command,
};

use checker::history::{self, Event};
use serde_json::Value;
use tempfile::TempDir;

/// A few phones and two jobs, one of them exact. Every phone calls the issuer, if there is one. A test adds `days`, its phases and whatever else it is about.
pub const SMALL: &str = r#"
    phones = 2000
    dimension = [
      { name = "model_version", scope = "phone", cardinality = 2 },
      { name = "region", scope = "phone", cardinality = 3, zipf = 1.0 },
      { name = "action", values = ["trusted", "blocked", "reported", "none"] },
    ]
    job = [
      { group_by = ["region", "action"], k = 2, window_h = 2, max_cohorts = 2, audit = true },
      { group_by = ["model_version"], metric = "uploads", k = 2, window_h = 3, max_cohorts = 1, epsilon = 8.0 },
    ]
    warnings = { zero_share = 0.3 }
    tokens = { unstocked = 1.0 }
"#;

/// `options`, with the relay and tokens off unless it names them. That is a deployment too, and a cheaper one.
pub fn plain_unless(options: &str) -> String {
    let unnamed = ["--relay", "--tokens"].into_iter().filter(|switch| !options.contains(switch));
    unnamed.fold(options.to_owned(), |options, switch| format!("{options} {switch} off"))
}

/// A run that passed.
pub struct Run {
    /// What it printed for people.
    pub summary: String,
    pub report: Value,
    pub events: Vec<Event>,
}

/// `tally` with the words of `line`, in `folder`.
pub fn tally(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(crate::tally_program());
    command.args(line.split_whitespace()).current_dir(folder).env_remove("TALLY_DIR");
    command
}

/// A new folder with `workload` in it, as `w.toml`.
pub fn folder_with(workload: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("w.toml"), workload).unwrap();
    folder
}

pub fn shipped(name: &str) -> String {
    fs::read_to_string(crate::site::repository("workloads").join(name)).unwrap()
}

impl Run {
    pub fn of(workload: &str, options: &str) -> Self {
        Self::within(folder_with(workload).path(), options)
    }

    /// Runs `w.toml`, and demands that no promise was broken, every release had its answer and no node crashed.
    pub fn within(folder: &Path, options: &str) -> Self {
        let run = Self::ending(folder, options, true);
        assert_eq!(run.report["judgement"]["beyond_repair"], false);
        run
    }

    /// The same, for a run that leaves the ledger beyond repair. It breaks no promise, but the command must fail.
    pub fn beyond_repair(folder: &Path) -> Self {
        Self::ending(folder, &plain_unless(""), false)
    }

    /// Runs `workload` twice. In real time the servers may fall behind, so that run may show too little, but it must break no
    /// promise. In the run that is returned, the clock waits for them during the first `paced_s` seconds.
    pub fn raced_and_paced(paced_s: u32, workload: &str, options: &str) -> Self {
        let (raced, _) = Self::played(folder_with(workload).path(), options);
        assert_eq!(raced.broken_once_edited(|_| {}), BTreeMap::new());
        Self::of(&format!("paced_s = {paced_s}\n{workload}"), options)
    }

    fn ending(folder: &Path, options: &str, in_success: bool) -> Self {
        let (run, succeeded) = Self::played(folder, options);
        assert_eq!(succeeded, in_success);
        assert_eq!(run.report["ok"], true);
        assert!(run.count("/acknowledged") > 0);
        assert_eq!(run.count("/acknowledged") + run.sum("/refused"), run.count("/offered"));
        run
    }

    /// A run in which no node crashed, and whether its command succeeded.
    fn played(folder: &Path, options: &str) -> (Self, bool) {
        let line = format!("fleet --workload w.toml --report report.json --history history.jsonl {options}");
        let output = tally(folder, &line).output().unwrap();
        // Shown only if the test fails.
        println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
        let report: Value = serde_json::from_slice(&fs::read(folder.join("report.json")).unwrap()).unwrap();
        let history = BufReader::new(File::open(folder.join("history.jsonl")).unwrap());
        let summary = String::from_utf8_lossy(&output.stdout).into_owned();
        let run = Self { summary, report, events: history::read(history).map(Result::unwrap).collect() };

        assert_eq!(run.report["unexpected_exits"], Value::Array(Vec::new()));
        (run, output.status.success())
    }

    /// The number at a JSON pointer, or 0 if there is none.
    pub fn count(&self, pointer: &str) -> u64 {
        self.report.pointer(pointer).and_then(Value::as_f64).unwrap_or(0.0) as u64
    }

    /// The sum of the table at a JSON pointer.
    pub fn sum(&self, pointer: &str) -> u64 {
        let table = self.report.pointer(pointer).and_then(Value::as_object);
        table.into_iter().flat_map(|table| table.values()).filter_map(Value::as_u64).sum()
    }

    /// Whom each fault hit. It demands that all of them fired.
    pub fn victims(&self) -> Vec<Vec<&str>> {
        let faults = self.report["faults"].as_array().unwrap().iter();
        let fired = faults.inspect(|fault| assert!(fault["undone_s"].is_f64(), "{fault}"));
        fired
            .map(|fault| fault["nodes"].as_array().unwrap().iter().filter_map(Value::as_str).collect())
            .collect()
    }

    /// The violations of each check that the history would break if every line were passed through `edit`.
    pub fn broken_once_edited(&self, edit: impl FnMut(&mut Event)) -> BTreeMap<&'static str, u64> {
        let mut events = self.events.clone();
        events.iter_mut().for_each(edit);
        let promises = checker::judge(events.into_iter().map(Ok)).unwrap().promises;
        // P5 and P6 repeat the others' checks, on some of their cases.
        let checks =
            promises.iter().filter(|it| !["P5", "P6"].contains(&it.promise)).flat_map(|it| &it.checks);
        checks.filter(|it| it.violations > 0).map(|it| (it.check, it.violations)).collect()
    }

    /// For a run in which the one disk that is left may hold all that was saved.
    pub fn assert_it_lost_windows_or_counted_everything(&self) {
        let counted = &self.report["judgement"]["promises"][0]["checks"][0];
        assert_eq!(counted["check"], "acknowledged-counted");
        assert!(
            self.count("/releases/lost") > 0
                || counted["checked"].as_u64() >= Some(self.count("/acknowledged"))
        );
    }

    pub fn sealed(&self) -> impl Iterator<Item = &history::Sealed> {
        self.events
            .iter()
            .filter_map(|event| if let Event::Sealed(sealed) = event { Some(sealed) } else { None })
    }

    pub fn jobs(&self) -> impl Iterator<Item = &history::Job> {
        self.events.iter().filter_map(|event| if let Event::Job(job) = event { Some(job) } else { None })
    }

    pub fn any(&self, is: impl Fn(&Event) -> bool) -> bool {
        self.events.iter().any(is)
    }
}
