//! `tally demo`.

use std::fs;

use rustix::process::Signal;

use crate::site::{Site, eventually, has_row};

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
    let story = site.ok("demo --exit --phones 6000");
    for words in [
        "6,000 uploads saved",
        "asked for a second was refused",
        "antarctica v1 withheld",
        "rate is inflated",
        "warnings that people overruled",
        "domains behind the warnings",
        "took over",
        "200 more phones checked in",
        "antarctica withheld withheld",
        "has caught up",
        "All 200 phones refused it (unlogged-build)",
    ] {
        assert!(has_row(&story, words), "{words:?} is not in: {story}");
    }
    assert!(["redelivery.", "customs.", "depot."].iter().any(|domain| story.contains(domain)), "{story}");
    let (cohorts, again) = (charted(&story), story.split_once("Asking again").unwrap().1);
    assert!(cohorts.len() >= 6, "{story}");
    for [released, interval, truth] in cohorts {
        // Nearly six standard deviations.
        assert!((released - truth).abs() <= 3 * interval, "{story}");
        assert!(again.contains(&format!(" {released} ± {interval}")), "{story}");
    }
    assert_nothing_is_left(&site);
}

#[test]
fn the_demo_stays_up_for_the_commands_that_it_suggests() {
    let site = Site::empty();
    let mut demo = site.start("demo --phones 500");
    demo.wait_for("tally audit");
    let story = demo.output();
    let (folder, commands) = story.split_once("export TALLY_DIR=").unwrap().1.split_once('\n').unwrap();
    for command in commands.lines().take(4).map(|line| line.split_once("/tally ").unwrap().1) {
        eventually(|| site.run(&format!("{command} --dir {folder}")));
    }
    site.fails(&format!("audit --dir {folder}"), "unlogged-build");
    assert!(demo.signal(Signal::INT).success());
    assert_nothing_is_left(&site);
}

#[test]
fn ctrl_c_in_the_middle_of_the_demo_leaves_nothing() {
    let site = Site::empty();
    let mut demo = site.start("demo --exit --phones 10000000");
    demo.wait_for("live through a day");
    assert_eq!(site.processes("run").len(), 13);
    assert!(demo.signal(Signal::INT).success());
    assert_nothing_is_left(&site);
}
