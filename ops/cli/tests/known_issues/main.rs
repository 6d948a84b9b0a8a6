//! The README's known issues that a script shows on the real programs. `make known-issues` runs them.
//!
//! A script exits with 0 if the product behaves rightly, and with 1 after saying that the bug shows. Its argument `control`
//! leaves out the trigger. Delete each script with its bug's fix, and each rig with its last script.

use std::{path::Path, process::Command};

fn play(script: &str) {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let repository = package.join("../..");
    let output = Command::new(repository.join("target/outside-venv/bin/python"))
        .arg(package.join("tests/known_issues/scripts").join(script))
        .env("TALLY_BIN", Path::new(env!("CARGO_BIN_EXE_tally")).parent().unwrap())
        .current_dir(repository)
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    println!("{said}{}", String::from_utf8_lossy(&output.stderr));
    let has_verdict = said.lines().last().is_some_and(|line| line.to_lowercase().contains("the bug show"));
    assert!(!(has_verdict && output.status.code() == Some(1)), "the bug shows");
    assert!(output.status.success(), "the script could not run");
}

macro_rules! known_issues {
    ($($name:ident: $script:literal,)*) => {$(
        #[test]
        #[ignore = "a known issue, which takes up to minutes to show"]
        #[should_panic(expected = "the bug shows")]
        fn $name() {
            play($script);
        }
    )*};
}

known_issues! {
    known_issue_an90: "answers/AN90.py",
    known_issue_as3: "answers/AS3.py",
    known_issue_ct4: "counting/CT4.py",
    known_issue_d26: "ledger/D26.py",
    known_issue_fa2: "counting/FA2.py",
    known_issue_fd11: "field/FD11.py",
    known_issue_fd13: "field/FD13.py",
    known_issue_fd15: "field/FD15.py",
    known_issue_fd16: "field/FD16.py",
    known_issue_ff4: "counting/FF4.py",
    known_issue_fg5: "answers/FG5.py",
    known_issue_pr4: "privacy/PR4.py",
}
