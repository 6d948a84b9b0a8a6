//! The line between `tally`, which servers run, and `tally-lab`, which simulates, attacks and judges.

use std::{fs, process::Command};

use crate::site::{Site, TALLY, has_row, repository};

#[test]
fn the_production_binary_links_no_simulator_attacker_or_judge() {
    let linked = |package| {
        let tree = Command::new(env!("CARGO"))
            .args(["tree", "--frozen", "--edges", "normal", "--prefix", "none", "--package", package])
            .current_dir(repository(""))
            .output()
            .unwrap();
        assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
        let lines = String::from_utf8(tree.stdout).unwrap();
        lines.lines().filter_map(|line| line.split(' ').next()).map(String::from).collect::<Vec<_>>()
    };
    let (by_tally, by_lab) = (linked("cli"), linked("lab"));
    for name in ["lab", "fleet", "bench", "checker", "classifier", "power-cut"].map(String::from) {
        assert!(by_lab.contains(&name), "tally-lab no longer has a crate called {name}");
        assert!(!by_tally.contains(&name), "tally links {name}");
    }
    assert!(!by_tally.contains(&"simulator".into()), "tally links the deterministic simulator");
}

#[test]
fn the_labs_commands_have_their_own_help() {
    let site = Site::empty();
    for (command, option) in [
        ("demo", "--exit"),
        ("job try", "--events"),
        ("fleet", "--workload"),
        ("check", "--json"),
        ("bench", "--rate"),
        ("load", "offer"),
    ] {
        let help = site.ok(&format!("{command} --help"));
        assert!(help.contains(&format!("Usage: tally {command} ")) && help.contains(option), "{help}");
        assert_eq!(site.ok(&format!("help {command}")), help);
        let (parent, name) = command.split_at(command.find(' ').map_or(0, |space| space + 1));
        assert!(has_row(
            &site.ok(&format!("{parent}--help")),
            &format!("{name} {}", help.lines().next().unwrap())
        ));
    }
    site.fails("fleet --no-such-option", "unexpected argument");
}

#[test]
fn without_the_lab_tally_says_what_is_missing() {
    // A link, because a copy could be held open for writing by another test's child, and then would not run.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let alone = folder.path().join("tally");
    fs::hard_link(TALLY, &alone).unwrap();
    let output = Command::new(&alone).arg("demo").output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && complaint.contains("needs the program tally-lab"), "{complaint}");
}
