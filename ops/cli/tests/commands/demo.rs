//! `tally demo`.

use std::fs;

use results::ReleaseReport;
use rustix::process::Signal;

use crate::{
    console::{in_a_browser, link},
    site::{Site, eventually, has_row, repository},
};

/// The cohorts of the chart that have numbers: what was released, the interval's half-width, and the truth.
fn charted(story: &str) -> Vec<[i64; 3]> {
    let row = |line: &str| {
        let words: Vec<_> = line.split_whitespace().collect();
        let at = words.iter().position(|word| *word == "±")?;
        Some([at - 1, at + 1, at + 2].map(|at| words[at].replace(',', "").parse().unwrap()))
    };
    story.lines().filter(|line| line.ends_with('┤')).filter_map(row).collect()
}

fn assert_nothing_is_left(site: &Site) {
    assert_eq!(site.processes(""), []);
    assert_eq!(fs::read_dir(site.folder.path()).unwrap().count(), 0);
}

#[test]
fn the_demo_tells_its_story_and_ends_by_itself() {
    let site = Site::empty();
    let story = site.ok("demo --exit --phones 5000 --days 2");
    for words in [
        "10,000 uploads saved",
        "asked for a second was refused",
        "Vatican City v3 withheld",
        "counts of 5,000 phones a day, where a real fleet has 40,000,000",
        "warnings that people overruled",
        "Model 4 is better.",
        "domains behind the warnings",
        "scam-waves: warned_twice is over 25% for region IN.",
        "took over",
        "more phones checked in",
        "Vatican City withheld withheld",
        "has caught up",
        "All 200 phones refused it (unendorsed)",
    ] {
        assert!(has_row(&story, words), "{words:?} is not in: {story}");
    }
    assert!(["redelivery.", "customs.", "depot."].iter().any(|domain| story.contains(domain)), "{story}");
    let (cohorts, again) = (charted(&story), story.split_once("Asking again").unwrap().1.replace(',', ""));
    assert!(cohorts.len() >= 6, "{story}");
    for [released, interval, truth] in cohorts {
        // Nearly six standard deviations.
        assert!((released - truth).abs() <= 3 * interval, "{story}");
        assert!(again.contains(&format!(" {released} ± {interval}")), "{story}");
    }
    assert_nothing_is_left(&site);
}

#[test]
fn the_demo_goes_on_as_a_sandbox_for_the_users_own_jobs() {
    let site = Site::empty();
    let mut demo = site.start("demo --phones 4000 --days 1");
    demo.wait_for("tally audit");
    let story = demo.output();
    let (folder, commands) = story.split_once("export TALLY_DIR=").unwrap().1.split_once('\n').unwrap();
    for command in commands.lines().take(4).map(|line| line.split_once("/tally ").unwrap().1) {
        eventually(|| site.run(&format!("{} --dir {folder}", command.replace(" examples/", " @examples/"))));
    }
    in_a_browser("sandbox.test.js", &[("LINK", &link(&mut demo))]);

    // The example jobs need nearly all of a phone's budget, so the one from the browser has to make way.
    site.ok(&format!("job retire my-question --dir {folder}"));
    for file in fs::read_dir(repository("examples/jobs")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        eventually(|| site.run(&format!("job create @examples/jobs/{name} --dir {folder}")));
    }
    let daily = eventually(|| {
        site.run(&format!("release export warnings-by-region --hours 24 --dir {folder}"))
            .and_then(|csv| if csv.lines().count() > 1 { Ok(csv) } else { Err("no cohort is out".into()) })
    });
    assert!(daily.contains(",4,IN,"), "{daily}");
    site.fails(&format!("audit --dir {folder}"), "unendorsed");
    assert!(demo.signal(Signal::INT).success());
    assert_nothing_is_left(&site);
}

#[test]
fn the_demos_phones_keep_their_events_until_the_day_has_ended() {
    const LINKS_A_DAY: i64 = 4 * 2400;
    let site = Site::empty();
    let mut demo = site.start("demo --phones 2400 --days 1");
    demo.wait_for("tally audit");
    let story = demo.output();
    let folder = story.split_once("export TALLY_DIR=").unwrap().1.lines().next().unwrap();
    // The demo's days are in the past, which the audit that it suggests does not hold against it.
    let options = story.split_once("tally audit").unwrap().1.split_once('#').unwrap().0.trim();
    let audit = site.run(&format!("audit {options} --dir {folder}")).unwrap_err();
    assert!(audit.contains("unendorsed") && !audit.contains("stale"), "{audit}");
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 2, noise = 'typical')
        event_date, COUNT(*, contribution_bounds_per_group => (0, 12)) AS links FROM links_scanned GROUP BY ALL";
    fs::write(site.path("links.sql"), sql).unwrap();
    eventually(|| site.run(&format!("job create links.sql --dir {folder}")));
    let (json, _) = site.output(&format!("release get links --wait --json --dir {folder}"));
    let report: ReleaseReport = serde_json::from_slice(&json).unwrap();
    let links = report.rows.iter().map(|row| row.estimates[1]).max_by_key(|links| links.value).unwrap();
    // About nine standard deviations of the noise and the draws.
    assert!((links.value - LINKS_A_DAY).abs() < LINKS_A_DAY / 5, "{links:?}");
    assert!(demo.signal(Signal::INT).success());
}

#[test]
fn ctrl_c_in_the_middle_of_the_demo_leaves_nothing() {
    let site = Site::empty();
    let mut demo = site.start("demo --exit --phones 200000 --days 27");
    demo.wait_for("live through 27 days");
    assert_eq!(site.processes("run").len(), 13);
    assert!(demo.signal(Signal::INT).success());
    assert_nothing_is_left(&site);
}
