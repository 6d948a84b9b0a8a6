//! Which job measures coverage, as the schema grows and whatever else is logged.

use std::fs;

use deployment::{Options, Role};
use front::api::JobState;
use phone::Limits;
use protocol::{Entry, Job, Slot, Slots};
use query::{
    Schema,
    rolls::{self, Class},
};
use question::Notes;

use crate::{
    admission::{START, Stage},
    lacks,
    running::{log, persist},
    site::eventually,
};

const THEME: &str = "\n[[column]]\nname = \"theme\"\nof = \"phone\"\nvalues = [\"light\", \"dark\"]\n";

/// Creates a job with the default options. Returns the first day and the schema's size of each unretired job that measures it.
async fn measured_by(stage: &Stage, name: &str) -> Vec<(u32, i64)> {
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.3) COUNT(*) AS n FROM warnings";
    fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
    eventually(|| stage.site.run(&format!("job create {name}.sql")));
    let has_it = async || stage.api.jobs().await.ok().filter(|all| all.iter().any(|it| it.name == name));
    let mut found = Vec::new();
    for it in persist(async || has_it().await.ok_or("a front is behind")).await {
        if it.name == "coverage" && it.state != JobState::Retired {
            let size =
                Notes::of(&persist(async || stage.api.job(it.id).await).await.job).schema_size.unwrap();
            found.push(((it.slots.start.0 - START.0) / 24, size - schema().size()));
        }
    }
    found
}

fn schema() -> Schema {
    Schema::EXAMPLE.parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_newest_schema_takes_the_place_of_those_that_wait_to_be_measured() {
    let stage = Stage::start(Options::default()).await;
    assert_eq!(measured_by(&stage, "first").await, [(0, 0)]);
    for growth in 1..=6 {
        let grown = Schema::EXAMPLE.replace("to = 64", &format!("to = {}", 64 + growth));
        fs::write(stage.site.path("grown.toml"), grown).unwrap();
        eventually(|| stage.site.run("schema apply grown.toml"));
        for front in stage.fronts() {
            let has_it =
                async || front.schema_or(None).await.ok().filter(|it| it.size() == schema().size() + growth);
            persist(async || has_it().await.ok_or("it is behind")).await;
        }
        if growth == 2 {
            stage.advance_to(START.plus(1)).await;
        }
        let expected = if growth == 1 { vec![(0, 1)] } else { vec![(0, 1), (28, growth)] };
        assert_eq!(measured_by(&stage, &format!("after-{growth}")).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_of_that_shape_at_the_end_of_time_is_not_taken_for_the_one_that_measures() {
    let stage = Stage::start(Options::default()).await;
    let like = query::coverage::job("parked", START, &schema());
    let notes = Notes { schema_size: None, ..Notes::of(&like) }.text();
    let parked = Job { slots: Slots::starting(Slot(u32::MAX / 24 * 24 - 72), 24), notes, ..like };
    let budget = Some(privacy::Budget { epsilon: 0.1, delta: 1e-13 });
    let question = r#"{"from":"check_ins","sample":{}}"#.into();
    let parked =
        Job { budget, question, dimensions: Vec::new(), counters: Vec::new(), max_cohorts: 1, ..parked };
    let parked = parked.calibrated().unwrap();
    persist(async || stage.api.create_job(&parked).await).await;
    assert_eq!(measured_by(&stage, "plain").await, [(0, 0)]);
    stage.cluster.check_alive().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plans_bound_has_the_job_that_measures_and_the_coming_terms_of_others() {
    let stage = Stage::start(Options::default()).await;
    let job = |name: &str, options: &str| {
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) COUNT(*) AS n FROM warnings");
        fs::write(stage.site.path(&format!("{name}.sql")), &sql).unwrap();
        query::compile(name, &sql, &schema(), START).unwrap()
    };
    let is_bound_of = |jobs: &[Job]| {
        let plan: serde_json::Value =
            serde_json::from_str(&eventually(|| stage.site.run("job plan later.sql --json"))).unwrap();
        (plan["together"]["epsilon"].as_f64().unwrap() - query::together(jobs).loss.epsilon).abs() < 1e-9
    };
    let mut jobs = vec![
        job("later", "epsilon = 0.2, start = '2030-01-10'"),
        query::coverage::job("coverage", START, &schema()),
    ];
    assert!(is_bound_of(&jobs));
    jobs.push(job("weekly", "epsilon = 1.5, days = 7, renew = TRUE, start = '2030-01-01'"));
    eventually(|| stage.site.run("job create weekly.sql"));
    for front in stage.fronts() {
        persist(async || front.job("weekly").await).await;
    }
    assert!(is_bound_of(&jobs));
}

/// Returns once every front has it.
async fn apply(stage: &Stage, text: &str) {
    fs::write(stage.site.path("grown.toml"), text).unwrap();
    eventually(|| stage.site.run("schema apply grown.toml"));
    for front in stage.fronts() {
        persist(async || front.schema().await.ok().filter(|it| it == text).ok_or("it is behind")).await;
    }
}

/// Returns it once every front has it.
async fn create(stage: &Stage, name: &str, options: &str, rest: &str) -> Job {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.3{options}) {rest}");
    fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
    eventually(|| stage.site.run(&format!("job create {name}.sql")));
    for front in stage.fronts() {
        persist(async || front.job(name).await).await;
    }
    persist(async || stage.api.job(name).await).await.job
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_needs_only_the_first_schema_whose_apps_answer_it() {
    let stage = Stage::start(Options::default()).await;
    let with_theme = format!("{}{THEME}", Schema::EXAMPLE);
    apply(&stage, &with_theme).await;
    apply(&stage, &with_theme.replace("to = 64", "to = 74").replace("from = 5\n", "from = 4\n")).await;
    let cases =
        [("platform", "", 0), ("theme", "", 3), ("app_version", "", 0), ("sender", "WHERE score = 4", 14)];
    for (column, filter, growth) in cases {
        let rest = format!("{column}, COUNT(*) FROM warnings {filter} GROUP BY 1");
        let job = create(&stage, column, "", &rest).await;
        assert_eq!(Notes::of(&job).needed_schema(), Some(schema().size() + growth), "{column}");
        assert_eq!(create(&stage, column, "", &rest).await, job);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sql_that_an_earlier_release_logged_is_found_again_though_it_is_refused_for_new_jobs() {
    let stage = Stage::start(Options::default()).await;
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.3) SUM(score > 7) FROM warnings";
    let like = query::compile("old", &sql.replace("SUM", "COUNTIF"), &schema(), START).unwrap();
    let old = query::recompile(&like, sql, &schema()).next().unwrap();
    persist(async || stage.api.create_job(&old).await).await;
    for front in stage.fronts() {
        persist(async || front.job("old").await).await;
    }
    for name in ["old.sql", "new.sql"] {
        fs::write(stage.site.path(name), sql).unwrap();
    }
    assert!(eventually(|| stage.site.run("job create old.sql")).contains("logged already"));
    let refusal = stage.site.run("job create new.sql").unwrap_err().to_string();
    assert!(refusal.contains("score > 7 is a test, and not a number"), "{refusal}");
}

/// The jobs are logged by hand, as an earlier release left them.
#[tokio::test(flavor = "multi_thread")]
async fn a_front_that_starts_gives_running_jobs_their_rolls_but_none_that_was_retired() {
    let stage = Stage::start(Options::default()).await;
    for hours in [6, 8] {
        let rest = "region, COUNT(*) FROM warnings GROUP BY 1";
        let sql =
            format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, releases = '{hours}h') {rest}");
        let job = query::compile(&format!("every-{hours}"), &sql, &schema(), START).unwrap();
        log(&stage.site, &[Entry::Job(job.clone())]).await;
        stage.advance_to(START.plus(hours)).await;
        for front in stage.cluster.with_role(Role::Front) {
            front.kill();
            front.start().unwrap();
        }
        let name = format!("respondents-{hours}h");
        let roll = persist(async || stage.api.job(&name).await).await.job;
        assert!(Class::of(&job, &schema(), 0)[0].is_counted_by(&roll) && roll.slots.start == START.plus(24));
        eventually(|| stage.site.run(&format!("job retire {name}")));
    }
    let all = persist(async || stage.api.jobs().await).await;
    assert_eq!(all.iter().filter(|it| it.name.starts_with("respondents")).count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_roll_gives_a_short_release_the_share_and_the_time_of_the_very_phones_that_answered_it() {
    let (stage, mut last) = (lacks::start().await, None);
    let counts = [("all", "COUNT(*)"), ("domain", "COUNT(*), COUNTIF(link_domain = 'example.com')")];
    for (name, counts) in counts {
        let options = "epsilon = 1, days = 1, releases = '6h'";
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) region, {counts} FROM warnings GROUP BY 1"
        );
        let job = query::compile(name, &sql, &schema(), START).unwrap();
        for (at, roll) in rolls::lacking(&job, START.day(), &schema(), &[]).into_iter().enumerate() {
            lacks::log(&stage, Job { name: format!("roll-{name}-{at}"), ..roll }).await;
        }
        last = Some(lacks::log(&stage, job).await);
    }
    // Each has run for twelve hours, and only iPhones name domains.
    for platform in ["ios", "android"] {
        let (noon, limits) = (START.plus(12), Limits::for_tests());
        lacks::check_in_with(Schema::EXAMPLE, &stage, noon, last.unwrap(), limits, platform, &[1; 4]).await;
    }
    lacks::settle(&stage, START.plus(18), &["all", "domain"]).await;
    for (name, phones) in [("all", 8.0), ("domain", 4.0)] {
        let report = lacks::read(&stage, &format!("get {name} 3"));
        assert_eq!(lacks::answered(&report), (phones as i64, [phones / 8.0; 2], phones < 8.0), "{name}");
        let phone_days = report.rows[0].divisor.map(|it| it.value);
        assert_eq!(phone_days, Some(phones / 2.0), "{report:?}");
    }
}
