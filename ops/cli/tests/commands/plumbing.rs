//! The files that commands read, and the output that they write.

use std::fs::{self, File};

use crate::site::{Site, repository};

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
