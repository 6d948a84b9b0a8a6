//! The SDK in several tabs of Chromium. The steps are in `tools/browser/`.

use std::process::Command;

use deployment::{Options, Shape, Topology};
use platform::ClockPlan;
use protocol::{Day, Entry, RunLength, Slot};
use query::Schema;

use crate::{
    console::in_a_browser,
    outsiders::run,
    running::{log, open},
    sdk::credential,
    site::{Site, repository},
};

const BANNERS: &str = r#"
[[table]]
name = "banners"
about = "The user saw the new banner"
expect = { share = 0.2, each = 2 }
"#;

/// A deployment that has not been started, beside the unpacked npm package. Its clock stands at nine on the second day of a run of tokens.
fn site() -> (Site, Slot) {
    let site = Site::empty();
    let today = Slot::at(std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()).day();
    let start = Day(next_run(today).0 + 1).slots().start.plus(9);
    ClockPlan::starting_now(start.time(), 0.0).write(site.path("clock.json")).unwrap();
    let shape = Shape { tokens: true, relays: 1, ..Shape::default() };
    let options = Options { clock_plan: Some(site.path("clock.json")), ..Options::default() };
    site.init(&Topology::local(shape, &site.loopback.address()), options);
    run(Command::new(repository("tools/phones/web")).arg(site.path("dist")));
    run(Command::new("sh").args(["-c", "tar -xzf dist/*.tgz"]).current_dir(&site.folder));
    (site, start)
}

fn next_run(day: Day) -> Day {
    Day(RunLength::DEFAULT.run_of(day).0 + RunLength::DEFAULT.days())
}

fn in_tabs(site: &Site, steps: &str, more: &[(&str, &str)]) {
    let paths = [site.path("package"), site.path("tally-local/public"), site.path("clock.json")];
    let paths = ["PACKAGE", "PUBLIC", "CLOCK"].into_iter().zip(paths.iter().map(|it| it.to_str().unwrap()));
    in_a_browser(steps, &Vec::from_iter(paths.chain(more.iter().copied())));
}

#[test]
fn tabs_keep_choices_and_rows_with_full_storage_a_frozen_tab_or_no_network() {
    in_tabs(&site().0, "sdk-tabs.test.js", &[]);
}

#[tokio::test(flavor = "multi_thread")]
async fn tabs_do_the_daily_work_by_an_apps_rules_and_count_each_others_rows() {
    let (site, start) = site();
    let cluster = site.start_cluster();
    open(&cluster).await;
    let schema = format!("{}{BANNERS}", Schema::EXAMPLE).parse().unwrap();
    let jobs = ["warnings", "banners"].map(|table| {
        let count = "COUNT(*, contribution_bounds_per_group => (0, 5))";
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) region, {count} AS {table} FROM {table} GROUP BY region"
        );
        Entry::Job(query::compile(table, &sql, &schema, start.day().slots().end).unwrap())
    });
    log(&site, &jobs).await;
    let credentials = Vec::from_iter((0..6).map(|account| credential(&site, account))).join(" ");
    let settings = [
        ("BANNERS", BANNERS),
        ("CREDENTIALS", &credentials),
        ("NEXT_RUN", &next_run(start.day()).0.to_string()),
        ("START", &start.time().to_string()),
    ];
    in_tabs(&site, "sdk-days.test.js", &settings);
}
