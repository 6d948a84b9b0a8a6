//! `tally sandbox`, with the SDK as an app has it.

use std::fs;

use crate::{
    apps::{generated, python_interpreter},
    outsiders::run,
    site::{Site, eventually, has_row, repository},
};

const JOB: &str = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, max_groups_contributed = 1) sender,
    COUNT(*, contribution_bounds_per_group => (0, 5)) AS seen FROM warnings GROUP BY sender HAVING seen > 2";

#[test]
fn one_phones_events_are_released_day_after_day_but_only_if_its_app_asks_for_a_sandbox() {
    generated();
    let site = Site::empty();
    fs::write(site.path("senders.sql"), JOB).unwrap();
    let mut sandbox = site.start(&format!("sandbox senders.sql --address {}", site.loopback.address()));
    // Returns what the phone's history says, and then what the sandbox does.
    let day = |number: usize, phone: [&str; 3]| {
        let after_wait = |number| {
            let after = || sandbox.output().split("Waiting for a check-in").nth(number).map(String::from);
            eventually(|| after().ok_or_else(|| sandbox.output()))
        };
        after_wait(number);
        let mut python = python_interpreter();
        python.current_dir(&site.folder).env("HOME", site.folder.path());
        python.arg(repository("client/sdk/tests/sandboxed.py")).arg("tally-sandbox/cluster/public");
        let history = run(python.args(phone));
        after_wait(number + 1);
        (history, after_wait(number))
    };
    let (history, shown) = day(1, ["careful", "private", "1"]);
    assert!(
        history.contains("refused to answer") && shown.contains("No upload had a row"),
        "{history}{shown}"
    );
    for (number, warnings) in [(2, "3"), (3, "2")] {
        let (history, shown) = day(number, ["own", "sandbox", warnings]);
        assert!(history.contains("without noise"), "{history}");
        assert!(has_row(&shown, &format!("contact 1 {warnings}")), "{shown}");
    }
    let vaults = fs::read_dir(site.path(".tally-vaults")).unwrap().count();
    assert_eq!(vaults, 1, "only the careful phone has a vault, in which a day that has leapt would stay");
    assert!(sandbox.output().starts_with("This is a sandbox. It has no privacy"));
    assert!(sandbox.signal(rustix::process::Signal::INT).success() && !site.path("tally-sandbox").exists());
}

#[test]
fn a_sandbox_touches_no_folder_that_exists_and_makes_none_for_a_bad_job() {
    let site = Site::empty();
    fs::write(site.path("senders.sql"), JOB).unwrap();
    fs::write(site.path("bad.sql"), JOB.replace("sender", "sendr")).unwrap();
    site.fails("sandbox bad.sql", "sendr");
    assert!(!site.path("tally-sandbox").exists());
    site.fails("sandbox senders.sql --dir .", "name another with --dir");
    assert!(site.path("senders.sql").exists());
}
