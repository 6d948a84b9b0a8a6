//! The files that commands read, and the output that they write.

use std::fs::{self, File};

use serde_json::json;

use crate::{
    outsiders::{install, python_program, run},
    site::{Site, repository},
};

#[test]
fn a_job_and_a_schema_may_be_saved_as_powershell_saves_them() {
    let site = Site::empty();
    let plan_with = |encode: fn(&str) -> Vec<u8>| {
        for (from, to) in [("jobs/new-model-trial.sql", "job.sql"), ("schema.toml", "schema.toml")] {
            let text = fs::read_to_string(repository("examples").join(from)).unwrap();
            fs::write(site.path(to), encode(&text)).unwrap();
        }
        site.ok("job plan job.sql --schema schema.toml")
    };
    let wide = |text: &str| {
        format!("\u{feff}{text}").replace('\n', "\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect()
    };
    // Its dates would differ across a midnight.
    assert_eq!(plan_with(wide).lines().count(), plan_with(|text| text.into()).lines().count());
}

#[test]
fn a_command_whose_output_is_lost_fails() {
    let site = Site::empty();
    for line in [
        "job plan @examples/jobs/new-model-trial.sql --json",
        "job try @examples/jobs/new-model-trial.sql --phones 1000",
        "completions bash",
    ] {
        let ended = site.command(line).stdout(File::create("/dev/full").unwrap()).output().unwrap();
        let said = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.code() == Some(1) && said.contains("No space left"), "{line}: {said}");
    }
}

#[test]
fn the_loader_of_exports_keeps_names_that_look_like_numbers_apart() {
    install();
    let (site, time) = (Site::empty(), "2030-01-01T00:00:00Z");
    let versions = ["1.1", "1.10"];
    let csv = versions.map(|it| format!("{time},{time},0,{it},5,6\n")).concat();
    let row = |it| json!({ "release_start": time, "release_end": time, "subtotal": 0, "version": it, "n": 5, "n_high": 6 });
    for (file, text) in [
        ("releases.csv", format!("release_start,release_end,subtotal,version,n,n_high\n{csv}")),
        ("releases.jsonl", versions.map(|it| format!("{}\n", row(it))).concat()),
    ] {
        fs::write(site.path(file), text).unwrap();
        let mut example = python_program(&site, "python");
        example.env("PYTHONUTF8", "1").arg(repository("examples/load_releases.py"));
        let said = run(example.args([file, "version", "n"]));
        let labels: Vec<_> = said.lines().filter_map(|line| line.split(' ').nth(1)).collect();
        assert_eq!(labels, versions.repeat(2), "{file}");
    }
}
