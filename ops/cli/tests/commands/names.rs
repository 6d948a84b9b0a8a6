//! A name covers all the jobs that have had it.

use std::fs;

use deployment::Options;
use phone::{Config, Limits};
use protocol::Slot;

use crate::{
    admission::{START, Stage},
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{eventually, has_row},
};

const SCHEMA: &str = "column = [{ name = 'model_version', of = 'warning', from = 1, to = 2 }, \
                                { name = 'site', of = 'warning', values = ['a', 'b'] }]";

/// Logs a day of a job named `sites`. It has no noise, so that two phones are enough to give a row.
async fn create(stage: &Stage, start: Slot, counter: &str) -> protocol::Hash {
    create_releasing(stage, start, counter, 12).await
}

async fn create_releasing(stage: &Stage, start: Slot, counter: &str, hours: u32) -> protocol::Hash {
    let sql = format!(
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, threshold = 1, days = 1, releases = '{hours}h') \
         site, COUNT(*, contribution_bounds_per_group => (0, 2)) AS {counter} FROM warnings GROUP BY site"
    );
    let job = query::compile("sites", &sql, &SCHEMA.parse().unwrap(), start).unwrap();
    let exact = protocol::Job { budget: None, ..job }.calibrated().unwrap();
    persist(async || stage.api.create_job(&exact).await).await.summary.id
}

async fn check_in(stage: &Stage, job: protocol::Hash, slot: Slot) {
    stage.advance_to(slot).await;
    wait_until_offered(&stage.site, job).await;
    let (https, front) = to_front(&stage.site);
    let config = Config::shared(
        stage.site.deployment().trust().unwrap(),
        stage.site.deployment().endorsers().unwrap(),
        Limits::for_tests(),
    );
    Phones { config, https, front }.check_in("a", slot.time()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_hides_nothing_and_one_export_covers_both() {
    let stage =
        Stage::start(Options { no_noise_jobs: true, schema: SCHEMA.into(), ..Options::default() }).await;
    let site = &stage.site;
    let first = create(&stage, START, "warnings").await;
    check_in(&stage, first, START).await;
    stage.advance_to(START.plus(13)).await;
    site.ok("release get sites --wait");
    let row = "2030-01-01T00:00:00Z,2030-01-01T12:00:00Z,0,bounded older_apps,a,1,1,1,2,2,2";
    eventually(|| {
        site.run("release export sites").and_then(|csv| csv.contains(row).then_some(()).ok_or(csv))
    });

    let second = create(&stage, START.plus(24), "shown").await;
    stage.advance_to(START.plus(14)).await;
    assert!(site.ok("release export sites").contains(row));
    assert!(has_row(&site.ok("release get sites"), "a at least 1 ± 0 at least 2 ± 0"));
    assert!(site.ok("job show sites").contains(&first.to_string()), "the one that is running");
    let list = site.ok("release list sites");
    assert!(has_row(&list, "1 2030-01-01 00:00") && has_row(&list, "4 2030-01-02 12:00"), "{list}");

    check_in(&stage, second, START.plus(24)).await;
    stage.advance_to(START.plus(37)).await;
    site.ok("release get sites 3 --wait");
    let who =
        ",,,0,,\"An unknown share of 1 check-ins answered. Largest of 2 caveats: bounded, of unknown size.\"";
    // A column that only one of the jobs has is empty in the other's rows.
    assert_eq!(
        site.ok("release export sites"),
        format!(
            "job_id,subtotal,release_start,release_end,hours_missed,caveats,site,uploads,uploads_low,uploads_high,\
             warnings,warnings_low,warnings_high,can_answer,uploads_at_least,warnings_at_least,\
             check_ins,denominator,base,warnings_per_1000,warnings_per_1000_low,warnings_per_1000_high,warnings_per_1000_at_least,\
             shown,shown_low,shown_high,shown_at_least,shown_per_1000,shown_per_1000_low,shown_per_1000_high,shown_per_1000_at_least,\
             warnings_per_1000_check_ins,warnings_per_1000_check_ins_low,warnings_per_1000_check_ins_high,warnings_per_1000_check_ins_at_least,\
             answered,answered_low,answered_high,partial,limits,headline,\
             shown_per_1000_check_ins,shown_per_1000_check_ins_low,shown_per_1000_check_ins_high,shown_per_1000_check_ins_at_least\n\
             {first},0,{row},1.0,1,1,1,check_ins,1.0,2000.0,2000.0,2000.0,1,,,,,,,,,2000.0,2000.0,2000.0,1,{who},,,,\n\
             {second},0,2030-01-02T00:00:00Z,2030-01-02T12:00:00Z,0,bounded older_apps,a,1,1,1,,,,1.0,1,,\
             1,check_ins,1.0,,,,,2,2,2,1,2000.0,2000.0,2000.0,1,,,,,{who},2000.0,2000.0,2000.0,1\n"
        )
    );
    assert_eq!(site.ok(&format!("release export {}", second.short())).lines().count(), 2, "an id is one job");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_has_one_job_at_a_time_and_retiring_it_retires_them_all() {
    let stage = Stage::start(Options::default()).await;
    let site = &stage.site;
    let write = |options: &str| {
        let sql = "platform FROM check_ins GROUP BY platform";
        let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (days = 7, {options}) {sql}");
        fs::write(site.path("phones.sql"), sql).unwrap();
    };
    write("epsilon = 0.1");
    eventually(|| site.run("job create phones.sql"));
    write("epsilon = 0.2, start = '2030-01-07'");
    site.fails("job create phones.sql", "another job named phones");
    write("epsilon = 0.2, start = '2030-01-08'");
    site.ok("job create phones.sql");
    assert_eq!(
        site.ok("release list phones").matches("open").count(),
        1 + 14,
        "a lead-in of one hour, and two weeks"
    );

    site.ok("job retire phones");
    assert_eq!(site.ok("job list").matches("retired").count(), 2);
    // The job that takes their place is not mixed up with releases of theirs that will hold nothing.
    write("epsilon = 0.3");
    site.ok("job create phones.sql");
    let releases: Vec<serde_json::Value> =
        serde_json::from_str(&site.ok("release list phones --json")).unwrap();
    let newest = stage.api.jobs().await.unwrap().pop().unwrap().id.to_string();
    assert!(
        releases.len() == 1 + 7 && releases[1..].iter().all(|release| release["job"] == newest),
        "{releases:?}"
    );
    let first = stage.api.job(releases[0]["job"].as_str().unwrap()).await.unwrap().job;
    assert_eq!(question::Notes::of(&first).leads_into.map(|it| it.job.to_string()), Some(newest));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_covers_an_earlier_job_whose_releases_have_another_length() {
    let stage =
        Stage::start(Options { no_noise_jobs: true, schema: SCHEMA.into(), ..Options::default() }).await;
    let site = &stage.site;
    let first = create(&stage, START, "warnings").await;
    let second = create_releasing(&stage, START.plus(24), "warnings", 6).await;
    check_in(&stage, first, START).await;
    stage.advance_to(START.plus(13)).await;
    site.ok("release get sites 1 --wait");
    check_in(&stage, second, START.plus(24)).await;
    stage.advance_to(START.plus(31)).await;
    site.ok("release get sites 3 --wait");
    let jobs_in = |csv: &str| [first, second].map(|id| csv.contains(&id.to_string()));
    let exported = site.ok("release export sites");
    assert_eq!(jobs_in(&exported), [true, true], "{exported}");
    let (csv, all) = (results::Format::Csv, results::Selection::default());
    let served = persist(async || stage.api.export("sites", all, csv).await).await;
    assert_eq!(jobs_in(&String::from_utf8_lossy(&served)), [true, true]);
    assert_eq!(jobs_in(&site.ok("release export sites --hours 6")), [false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mistyped_name_is_not_taken_for_the_start_of_an_id() {
    let stage =
        Stage::start(Options { no_noise_jobs: true, schema: SCHEMA.into(), ..Options::default() }).await;
    let id = create(&stage, START, "warnings").await.to_string();
    for digits in [2, 7] {
        stage.site.fails(&format!("job retire {}", &id[..digits]), "no job is named");
    }
    assert!(!stage.site.ok("job list").contains("retired"));
    assert!(stage.site.ok(&format!("job show {}", &id[..8])).contains(&id));
}
