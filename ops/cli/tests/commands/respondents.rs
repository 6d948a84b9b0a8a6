//! A release states the share of its own hours' check-ins that answered its job. The phones are whole, and the aggregators real.

use std::fs;

use anyhow::Context;
use deployment::Options;
use ledger_client::given_up;
use phone::{Columns, Config, Limits, MemoryStorage, Phone, Schema, Warning};
use protocol::{Catalog, Entry, Hash, Job, ReleaseEntry};
use query::Caveat;
use question::Notes;
use results::Logged;

use crate::{
    admission::{START, Stage},
    lacks::{answered, check_in_with, create, create_measured, log, read, settle, start},
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::eventually,
};

/// Old apps cannot record a score of 5, so they skip it.
const LOW_SCORES: &str = "COUNT(*), COUNTIF(score < 7) FROM warnings";

#[derive(Clone, Copy)]
enum App {
    /// It lacks a score, and `language`.
    Old,
    Own,
    Newer,
    /// It skips every job, as a new installation and a wiped phone do.
    Silent,
}

impl App {
    fn schema(self) -> String {
        match self {
            Self::Old => Schema::EXAMPLE
                .replace("from = 5\nto = 9\nexpect = [15, ", "from = 6\nto = 9\nexpect = [")
                .replace(r#"name = "language""#, r#"name = "other""#),
            Self::Own | Self::Silent => Schema::EXAMPLE.into(),
            Self::Newer => Schema::EXAMPLE.replace("from = 5\n", "from = 4\n"),
        }
    }
}

/// So many hours after the start, three phones with each of these `apps` upload a warning each.
async fn check_in(stage: &Stage, hours: u32, job: Hash, apps: &[App]) {
    for app in apps {
        let limits = if matches!(app, App::Silent) { Limits::default() } else { Limits::for_tests() };
        check_in_with(&app.schema(), stage, START.plus(hours), job, limits, "ios", &[1; 3]).await;
    }
}

/// The schema grows, and a job is made for it that starts so many `hours` after the start.
async fn grow(stage: &Stage, hours: u32) {
    fs::write(stage.site.path("grown.toml"), App::Newer.schema()).unwrap();
    eventually(|| stage.site.run("schema apply grown.toml"));
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 1) {LOW_SCORES}");
    let schema = App::Newer.schema().parse().unwrap();
    log(stage, query::compile("later", &sql, &schema, START.plus(hours)).unwrap()).await;
}

fn partial(count: i64, share: f64) -> (i64, [f64; 2], bool) {
    (count, [share; 2], true)
}

fn whole(count: i64) -> (i64, [f64; 2], bool) {
    (count, [1.0; 2], false)
}

/// `earlier` is as an earlier compiler made it, with no schema in its notes.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_on_check_ins_lacks_the_apps_that_skip_it() {
    let stage = start().await;
    let what = "COUNT(*) AS n, COUNTIF(language = 'pt') FROM check_ins";
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 3) {what}");
    let job = query::compile("earlier", &sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap();
    log(&stage, Job { notes: Notes { schema_size: None, ..Notes::of(&job) }.text(), ..job }).await;
    create(&stage, "all", "days = 3", "COUNT(*) AS n FROM check_ins").await;
    let job = create(&stage, "n", "days = 3", what).await;
    for (day, other) in [App::Old, App::Newer, App::Silent].into_iter().enumerate() {
        check_in(&stage, 24 * day as u32 + 12, job, &[App::Own, other]).await;
    }
    settle(&stage, START.plus(72), &["earlier", "all", "n"]).await;
    let days = |name: &str| [1, 2, 3].map(|day| answered(&read(&stage, &format!("get {name} {day}"))));
    for name in ["n", "earlier"] {
        assert_eq!(days(name), [partial(3, 0.5), whole(6), partial(3, 0.5)], "{name}");
    }
    assert_eq!(days("all"), [whole(6), whole(6), partial(3, 0.5)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_of_six_hours_goes_by_the_phones_of_those_hours() {
    let stage = start().await;
    let job = create_measured(&stage, "six", "days = 3, releases = '6h'", LOW_SCORES).await;
    check_in(&stage, 13, job, &[App::Own, App::Own]).await;
    check_in(&stage, 31, job, &[App::Own, App::Old]).await;
    settle(&stage, START.plus(36), &["six"]).await;
    let early = read(&stage, "get six 6");
    assert_eq!(answered(&early), partial(3, 0.5));
    check_in(&stage, 38, job, &[App::Own, App::Silent]).await;
    check_in(&stage, 61, job, &[App::Own, App::Own]).await;
    settle(&stage, START.plus(72), &["six"]).await;
    assert_eq!(read(&stage, "get six 6"), early, "that day's census has changed it");
    let [skipped, healthy] = ["get six 7", "get six 11"].map(|it| read(&stage, it));
    assert_eq!(answered(&skipped), (3, [0.5, 1.0], false), "the rest may be withheld");
    assert_eq!((answered(&healthy), healthy.caveats), (whole(6), vec![]));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_release_is_whole_before_its_respondents_are_counted() {
    let stage = start().await;
    let plain = create(&stage, "plain", "days = 3", LOW_SCORES).await;
    check_in(&stage, 12, plain, &[App::Own, App::Own]).await;
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, releases = '6h') {LOW_SCORES}");
    let schema = Schema::EXAMPLE.parse().unwrap();
    let job = query::compile("six", &sql, &schema, START.plus(30)).unwrap();
    log(&stage, query::respondents::job_for(&job, START.plus(48).day(), &schema).unwrap()).await;
    let job = log(&stage, job).await;
    stage.advance_to(START.plus(30)).await;
    check_in(&stage, 31, job, &[App::Own, App::Old]).await;
    check_in(&stage, 55, job, &[App::Own, App::Own]).await;
    settle(&stage, START.plus(60), &["six"]).await;
    let [early, late] = ["get six 1", "get six 5"].map(|it| read(&stage, it));
    // Its own day's coverage shows that half have another schema, which may be a newer one.
    assert_eq!([answered(&early), answered(&late)], [(3, [0.5, 1.0], false), whole(6)]);
    assert!(early.rows[0].estimates[1].high >= 6, "{early:?}");
    assert_eq!(early.size_of(&Caveat::Unmeasured), Some(1.0));
    assert_eq!([early.caveats, late.caveats], [vec![Caveat::OlderApps, Caveat::Unmeasured], vec![]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn phones_that_were_given_no_schema_are_respondents() {
    let stage = start().await;
    let job =
        create_measured(&stage, "six", "days = 1, releases = '6h'", "COUNT(*) AS n FROM warnings").await;
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, job).await;
    let (deployment, (https, front)) = (stage.site.deployment(), to_front(&stage.site));
    let config =
        Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), Limits::for_tests());
    let phones = Phones { config, https, front };
    for _ in 0..6 {
        let mut phone = Phone::open(phones.config.clone(), MemoryStorage::default()).unwrap();
        phone.record(Warning::new(Columns::default())).unwrap();
        phones.upload(phone, START.time()).await;
    }
    settle(&stage, START.plus(6), &["six"]).await;
    assert_eq!(answered(&read(&stage, "get six 1")), whole(6));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_lacks_the_old_apps_that_join_after_the_schema_has_grown() {
    let stage = start().await;
    let job = create_measured(&stage, "n", "days = 2", LOW_SCORES).await;
    check_in(&stage, 12, job, &[App::Own]).await;
    grow(&stage, 24).await;
    check_in(&stage, 36, job, &[App::Own, App::Old, App::Newer]).await;
    settle(&stage, START.plus(48), &["n"]).await;
    assert_eq!(
        ["get n 1", "get n 2"].map(|it| answered(&read(&stage, it))),
        [whole(3), partial(6, 6.0 / 9.0)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn no_job_lacks_the_apps_that_had_a_schema_before_its_first_job() {
    let stage = start().await;
    let job = create_measured(&stage, "n", "days = 2", LOW_SCORES).await;
    check_in(&stage, 12, job, &[App::Own, App::Newer]).await;
    grow(&stage, 24).await;
    check_in(&stage, 36, job, &[App::Newer, App::Newer]).await;
    settle(&stage, START.plus(48), &["n", "later"]).await;
    for report in ["get n 1", "get n 2", "get later"].map(|it| read(&stage, it)) {
        assert!(answered(&report) == whole(6) && !report.rows[0].per_1000[0].at_least, "{report:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_job_does_not_lack_for_good_the_new_installations_of_its_28th_day() {
    let stage = start().await;
    let job = create_measured(&stage, "long", "days = 56", "COUNT(*) AS n FROM warnings").await;
    check_in(&stage, 27 * 24 + 12, job, &[App::Own, App::Silent]).await;
    let renewal = async || stage.api.jobs().await.ok()?.into_iter().find(|it| it.renewal_of.is_some());
    let renewal = persist(async || renewal().await.ok_or("it is not renewed")).await.id;
    check_in(&stage, 28 * 24 + 12, renewal, &[App::Own, App::Own]).await;
    settle(&stage, START.plus(29 * 24), &["long"]).await;
    let long = read(&stage, "get long");
    assert!(!long.rows[0].per_1000[0].at_least, "{long:?}");
    assert_eq!((answered(&long), long.caveats), (whole(6), vec![]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_with_bounds_that_reads_a_newer_column_says_how_many_sdks_can_answer() {
    let stage = start().await;
    let what = "COUNT(*) AS n FROM warnings WHERE was_reported = 0";
    let job = create(&stage, "n", "days = 1, max_groups_contributed = 1", what).await;
    check_in(&stage, 12, job, &[App::Own, App::Silent]).await;
    settle(&stage, START.plus(24), &["n"]).await;
    let report = read(&stage, "get n");
    assert!(
        report.can_answer.unwrap().value == 0.5 && report.caveats.contains(&Caveat::Partial),
        "{report:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_with_bounds_states_its_share_and_its_regions_phone_days_and_keeps_its_intervals() {
    let stage = start().await;
    let what = "region, COUNT(*) AS n FROM warnings GROUP BY 1";
    let job = create(&stage, "n", "days = 1, max_groups_contributed = 1", what).await;
    check_in(&stage, 12, job, &[App::Own, App::Silent]).await;
    settle(&stage, START.plus(24), &["n"]).await;
    let report = read(&stage, "get n");
    let (row, count) = (&report.rows[0], report.rows[0].estimates[1]);
    assert_eq!((report.answered.unwrap().value, row.phone_days.unwrap().value), (0.5, 1.5));
    assert_eq!((count.low, count.high, count.at_least, row.rates[0].interval.high), (3, 3, true, 500.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_front_logs_a_count_of_respondents_for_each_job_that_no_other_will_do_for() {
    let stage = Stage::start(Options::default()).await;
    let jobs = [
        ("plain", "days = 28", "COUNT(*) AS n FROM warnings", vec![]),
        ("bounded", "max_groups_contributed = 1", LOW_SCORES, vec![]),
        ("phones", "days = 28", "platform FROM check_ins GROUP BY 1", vec![("respondents-1d", 28)]),
        ("daily", "days = 7", LOW_SCORES, vec![]),
        ("six", "releases = '6h, 1d'", LOW_SCORES, vec![("respondents-6h", 28)]),
        ("long", "days = 84", "COUNT(*) AS n FROM warnings", vec![("respondents-1d_", 84)]),
        ("shorter", "days = 70", "COUNT(*) AS n FROM warnings", vec![]),
        ("scores", "days = 70", LOW_SCORES, vec![("respondents-1d__", 84)]),
    ];
    let mut expected = Vec::new();
    for (name, options, what, more) in jobs {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.3, {options}) {what}");
        fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
        eventually(|| stage.site.run(&format!("job create {name}.sql")));
        for front in stage.fronts() {
            persist(async || front.job(name).await).await;
        }
        expected.extend(more);
        let all = persist(async || stage.api.jobs().await).await;
        let found = all.iter().filter(|it| it.name.starts_with("respondents"));
        let mut found = Vec::from_iter(found.map(|it| (it.name.as_str(), it.slots.len() / 24)));
        found.sort_by_key(|it| expected.iter().position(|wanted| wanted == it));
        assert_eq!(found, expected, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_job_gets_a_count_of_respondents_though_the_same_one_was_retired() {
    let stage = Stage::start(Options::default()).await;
    let create = async |name: &str, days: u32| {
        let sql =
            format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.3, days = {days}) {LOW_SCORES}");
        fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
        eventually(|| stage.site.run(&format!("job create {name}.sql")));
        for front in stage.fronts() {
            persist(async || front.job(name).await).await;
        }
        let all = persist(async || stage.api.jobs().await).await;
        Vec::from_iter(all.into_iter().filter(|it| it.name.starts_with("respondents")))
    };
    let retired = create("first", 30).await.remove(0);
    for name in ["first", &retired.name] {
        eventually(|| stage.site.run(&format!("job retire {name}")));
    }
    let counts = create("second", 40).await;
    let others = Vec::from_iter(counts.iter().filter(|it| it.id != retired.id).map(|it| it.slots));
    assert_eq!(others, [retired.slots]);
}

/// It is logged by hand, as an earlier release left it.
#[tokio::test(flavor = "multi_thread")]
async fn creating_a_running_job_again_logs_the_count_of_its_respondents() {
    let stage = Stage::start(Options::default()).await;
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, releases = '6h') {LOW_SCORES}");
    let job = Entry::Job(query::compile("six", &sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap());
    crate::running::log(&stage.site, std::slice::from_ref(&job)).await;
    stage.advance_to(START.plus(7)).await;
    for front in stage.fronts() {
        persist(async || front.job("six").await).await;
    }
    fs::write(stage.site.path("six.sql"), sql).unwrap();
    assert!(eventually(|| stage.site.run("job create six.sql")).contains(&job.id().to_string()));
    let counting = persist(async || stage.api.job("respondents-6h").await).await;
    assert_eq!(counting.summary.slots.start, START.plus(24));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_no_longer_waits_for_the_numbers_that_measure_it_once_those_are_given_up() {
    let stage = start().await;
    let job = create_measured(&stage, "n", "days = 1", LOW_SCORES).await;
    check_in(&stage, 12, job, &[App::Own, App::Own]).await;
    settle(&stage, START.plus(24), &["n"]).await;
    let deployment = stage.site.deployment();
    // What a reader makes of it without any of those numbers, once the log `is_ready`.
    let unmeasured = async |is_ready: &dyn Fn(&Catalog, &[ReleaseEntry]) -> bool| {
        persist(async || {
            let mut log = Catalog::new(deployment.trust()?.into());
            log.advance(deployment.ledger()?.follow(Default::default(), &log.trust().ledger).await?.0);
            let job = &log.jobs().get(&job).context("it is behind")?.job;
            let logged = Logged::of(&log, job, START.day().slots(), None);
            let wanted = logged.wanted();
            anyhow::ensure!(wanted.len() == 2 && is_ready(&log, &wanted), "it is behind");
            Ok((wanted, logged.with(&[], job).caveats))
        })
        .await
    };
    let (wanted, caveats) = unmeasured(&|_, _| true).await;
    assert_eq!(caveats, [Caveat::CoveragePending]);
    crate::running::log(&stage.site, &Vec::from_iter(wanted.iter().map(given_up::entry))).await;
    assert_eq!(unmeasured(&|log, wanted| wanted.iter().all(|it| given_up::is_logged(log, it))).await.1, []);
}
