//! A deployment that is old enough for every role to have forgotten something.

use std::{path::Path, process::Command};

use crate::site::{Site, repository};

#[test]
fn every_role_restarts_and_old_releases_are_read_and_audited() {
    let site = Site::empty();
    let mut command = Command::new(repository("tools/age/run"));
    command.arg(site.path("aged")).args(["--days", "100", "--address", &site.loopback.address().to_string()]);
    let output = command
        .arg("--programs")
        .arg(Path::new(env!("CARGO_BIN_EXE_tally")).with_file_name(""))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
