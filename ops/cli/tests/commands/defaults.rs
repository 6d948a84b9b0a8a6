//! Jobs with the default options, from whole phones through real aggregators to every form of a release.

use std::{fs, process::Command};

use deployment::Options;
use front::api::Role;
use futures_util::future::join_all;
use phone::{Action, Columns, Config, Limits, MemoryStorage, Phone, Schema, Warning};
use protocol::{Job, Slot, Slots};
use query::Caveat;
use results::{Estimate, Lack, ReleaseReport};
use transport::{Bytes, Method};

use crate::{
    admission::{START, Stage},
    outsiders::run,
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{PATIENCE, eventually, has_row, repository},
};

/// So many new phones check in with these `limits`. Each ignored six warnings, and reported two.
async fn check_in(stage: &Stage, count: usize, limits: Limits, platform: &str, slot: Slot) {
    let deployment = stage.site.deployment();
    let config = Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), limits);
    let (https, front) = to_front(&stage.site);
    let phones = Phones { config: config.clone(), https, front };
    let one = |_| {
        let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
        phone.describe(Columns::default().name("platform", platform)).unwrap();
        for action in [[Action::None; 6].as_slice(), &[Action::Reported; 2]].concat() {
            phone.record(Warning { columns: Columns::default(), action }).unwrap();
        }
        phones.upload(phone, slot.time())
    };
    for _ in 0..count / 20 {
        join_all((0..20).map(one)).await;
    }
}

pub async fn served(stage: &Stage, path: &str) -> String {
    let (https, front) = to_front(&stage.site);
    let reader = https.with_token(stage.site.deployment().token(Role::Reader).unwrap());
    let answer = persist(async || reader.call(Method::GET, &front, path, Bytes::new(), PATIENCE).await).await;
    String::from_utf8(answer.ok().unwrap().body.into()).unwrap()
}

/// The newest release of the job `did`, once its coverage is out. Every form of it must say the same of its last count.
async fn in_every_form(stage: &Stage, slots: Slots) -> ReleaseReport {
    let id = stage.api.job("did").await.unwrap().summary.id;
    persist(async || stage.api.release("coverage", slots).await).await;
    let is_settled = |it: &ReleaseReport| !it.caveats.contains(&query::Caveat::CoveragePending);
    let report =
        persist(async || stage.api.release(id, slots).await.ok().filter(is_settled).ok_or("it is pending"))
            .await;
    let verified: ReleaseReport =
        serde_json::from_str(&eventually(|| stage.site.run("release get did --json"))).unwrap();
    assert_eq!(verified, report);

    let Estimate { value, low, high, at_least } = report.rows.last().unwrap().estimates[1];
    let (table, words) = (stage.site.ok("release get did"), if at_least { "at least " } else { "" });
    let row = table.lines().rfind(|line| line.contains("reported  ")).unwrap();
    let margins = [format!("± {}", high - value), format!("({low} to {high})")];
    let is_lopsided = high + low != 2 * value;
    assert!(row.contains(&format!("  {words}{value} {}  ", margins[usize::from(is_lopsided)])), "{table}");
    assert!(table.contains(&format!("\n{:.1}% ", 100.0 * report.answered.unwrap().value)), "{table}");
    let share = report.can_answer.unwrap().value;

    let lines = stage.site.ok("release export did --format jsonl");
    assert_eq!(lines, served(stage, "/api/jobs/did/export/jsonl").await);
    let line: serde_json::Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    let columns = ["n", "n_low", "n_high", "n_at_least"].map(|name| line[name].as_i64().unwrap());
    assert_eq!((columns, line["can_answer"].as_f64()), ([value, low, high, at_least.into()], Some(share)));
    let raw: protocol::AttestedRelease =
        protocol::decode(&stage.api.raw_release(id, slots).await.unwrap()).unwrap();
    let totals = ["uploads", "n_wide", "n_narrow", "cut"].map(|name| line[name].as_i64().unwrap());
    assert_eq!(totals[..], raw.release.rows.last().unwrap().values);

    let page = served(stage, "/api/metrics").await;
    let metric = |name: &str| {
        let is_it = |line: &&str| {
            line.starts_with(&format!("{name}{{name=\"did\"")) && line.contains("\"reported\",column=\"n\"")
        };
        page.lines()
            .filter(is_it)
            .map(|line| line.rsplit(' ').next().unwrap().parse().unwrap())
            .collect::<Vec<i64>>()
    };
    assert!(
        metric("tally_result").contains(&value) && metric("tally_result_at_least").is_empty() != at_least,
        "{page}"
    );
    assert!(
        page.contains(&format!("tally_result_can_answer_ratio{{name=\"did\",hours=\"24\"}} {share}")),
        "{page}"
    );
    report
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rare_action_is_counted_in_full_and_the_first_such_job_brings_one_that_measures_coverage() {
    const PHONES: usize = 3000;
    let stage = Stage::start(Options::default()).await;
    for (name, epsilon) in [("did", 0.65), ("other", 0.1)] {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = {epsilon}, days = 1, start = '2030-01-01') \
             action, COUNT(*) AS n FROM warnings GROUP BY action"
        );
        fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
        eventually(|| stage.site.run(&format!("job create {name}.sql")));
    }
    let jobs =
        persist(async || stage.api.jobs().await.ok().filter(|it| it.len() >= 4).ok_or("a front is behind"))
            .await;
    let names: Vec<_> = jobs.iter().map(|job| (job.name.as_str(), job.renews)).collect();
    assert_eq!(names, [("coverage", true), ("respondents-1d", true), ("did", false), ("other", false)]);

    stage.advance_to(START).await;
    wait_until_offered(&stage.site, jobs[3].id).await;
    check_in(&stage, PHONES, Limits::default(), "ios", START).await;
    stage.advance_to(START.plus(26)).await;
    let report = in_every_form(&stage, Slots::starting(START, 24)).await;
    // A phone that kept its busiest cohort would never name the second, and one with a cap of 3 would halve the first.
    assert_eq!(report.rows.len(), 2);
    allows_for_all(&stage, &report, PHONES).await;
    let uncut = without_noise_in_cut(&stage, &report).await;
    // Within one standard deviation, `cut` adds nothing. Beyond it, a row allows four caps of 24 for each of at most both rows'
    // cut uploads, and half as many again.
    let cut = report.rows.iter().map(|row| row.estimates[3].value).max().unwrap();
    let for_cut = if cut as f64 <= report.columns[3].standard_deviation { 0 } else { 4 * 24 * 3 * cut };
    for (at, truth) in [6 * PHONES as i64, 2 * PHONES as i64].into_iter().enumerate() {
        let Estimate { value, high, .. } = report.rows[at].estimates[1];
        let margin = uncut.rows[at].estimates[1].high - value;
        // Six standard deviations. In five million simulated runs, neither number passed 87% of its bound.
        assert!((value - truth).abs() <= 3 * margin && margin < truth / 3, "{report:?}");
        assert!(high >= value + margin && value == uncut.rows[at].estimates[1].value, "{report:?}");
        // The noise in the share is 5 points, so it passes 40 once in a billion runs.
        let (least, counted) = (report.answered.unwrap().low, (value + margin + for_cut) as f64);
        assert!(least > 0.5 && !report.rows[at].lacks.contains(&Lack::Phones), "{report:?}");
        assert!(high as f64 <= counted / least + 2.0 * counted.sqrt() + 1.0, "{report:?}");
    }
}

/// Checks that the share that answered is a measuring job's count as a share of `all` the uploads, and that every count's upper
/// end allows for the rest.
async fn allows_for_all(stage: &Stage, report: &ReleaseReport, all: usize) {
    let (least, all, mut counted) = (report.answered.unwrap().low, all as f64, Vec::new());
    for name in ["coverage", "respondents-1d"] {
        let release = persist(async || stage.api.release(name, report.slots).await).await;
        let row = release.totals.first().or(release.rows.first());
        // Coverage counts the apps with another schema too, which are noise here.
        let others = release.columns.iter().position(|it| it.name == "other_schema");
        counted.extend(row.map(|row| {
            let others = others.map_or(query::Interval::exactly(0.0), |at| row.estimates[at].interval());
            let count = row.estimates[0].interval().minus(others);
            all.min(count.value) - (count.value - count.low)
        }));
    }
    assert!(counted.iter().any(|it| (least * all - it).abs() <= 2.0), "{counted:?}, {report:?}");
    for count in report.rows.iter().map(|row| row.estimates[1]) {
        assert!(count.high as f64 >= count.value as f64 / least, "{report:?}");
    }
}

/// The same release, had its count of uploads over the wide cap been the true 0. Noise in that count rightly raises the upper
/// ends of one release in twenty, and by any amount.
async fn without_noise_in_cut(stage: &Stage, report: &ReleaseReport) -> ReleaseReport {
    let job = persist(async || stage.api.job(report.job).await).await.job.check_for(false).unwrap();
    let raw = persist(async || stage.api.raw_release(report.job, report.slots).await).await;
    let protocol::AttestedRelease { mut release, .. } = protocol::decode(&raw).unwrap();
    release.rows.iter_mut().for_each(|row| *row.values.last_mut().unwrap() = 0);
    let domains = [job.dimensions[0].domain.clone()];
    results::label(&job, &domains, &release, report.numbers, Default::default()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs 0.1's SDK, which `make upgrade-test` builds"]
async fn phones_of_release_0_1_skip_such_a_job_and_are_the_share_that_cannot_answer() {
    const NEW: usize = 3000;
    const OLD: usize = 12;
    let stage = Stage::start(Options::default()).await;
    for (name, options) in
        [("did", "epsilon = 0.65"), ("bounded", "epsilon = 0.2, max_groups_contributed = 1")]
    {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}, days = 1, start = '2030-01-01') \
             action, COUNT(*) AS n FROM warnings GROUP BY action"
        );
        fs::write(stage.site.path(&format!("{name}.sql")), sql).unwrap();
        eventually(|| stage.site.run(&format!("job create {name}.sql")));
    }
    let old_phones_check_in = |slot: Slot| {
        let (mut old, ahead) = (Command::new("faketime"), slot.time() + 60 - platform::real_ms() / 1000);
        old.envs([("NO_FAKE_STAT", "1"), ("DONT_FAKE_MONOTONIC", "1")]).current_dir(&stage.site.folder);
        old.env("PYTHONPATH", repository("target/released/0.1/python"));
        old.args(["-m", "-f", &format!("+{ahead}"), "python3"]).arg(repository("tools/upgrade/phones.py"));
        old.args(["tally-local/public", "warn-and-check-in"]).args((0..OLD).map(|at| format!("old-{at}")));
        tokio::task::block_in_place(|| run(&mut old))
    };
    // An installation answers no running job on its first day.
    old_phones_check_in(Slot(START.0 - 1));
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, persist(async || stage.api.job("bounded").await).await.summary.id).await;
    for line in old_phones_check_in(START).lines() {
        let phone: serde_json::Value = serde_json::from_str(line).unwrap();
        let counts = phone["history"][0]["counts"].as_object().unwrap();
        let answered: Vec<_> = counts.keys().filter(|job| counts[*job] != serde_json::json!([])).collect();
        assert!(phone["code"] == "saved" && answered == ["bounded"], "{phone}");
    }
    check_in(&stage, NEW, Limits::default(), "ios", START).await;
    stage.advance_to(START.plus(26)).await;

    let slots = Slots::starting(START, 24);
    let report = in_every_form(&stage, slots).await;
    assert!(report.answered.unwrap().low < NEW as f64 / (NEW + OLD) as f64, "{report:?}");
    allows_for_all(&stage, &report, NEW + OLD).await;
    // Noise hides so few old phones from the share, but they must be among the uploads that it is a share of.
    let answers = persist(async || stage.api.release("coverage", slots).await).await.totals[0].estimates[0];
    let all = (NEW + OLD) as f64;
    let least = all.min(answers.value as f64) - (answers.value - answers.low) as f64;
    assert!((report.can_answer.unwrap().low * all - least).abs() <= 1.0, "{report:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn such_a_job_and_its_coverage_go_on_in_their_second_terms() {
    const PHONES: usize = 3000;
    let stage = Stage::start(Options::default()).await;
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 3, renew = TRUE) \
               action, COUNT(*) AS n FROM warnings GROUP BY action";
    fs::write(stage.site.path("did.sql"), sql).unwrap();
    eventually(|| stage.site.run("job create did.sql"));

    let day = START.plus(28 * 24);
    stage.advance_to(START.plus(27 * 24 + 12)).await;
    let terms = async |name: &str| {
        let jobs = stage.api.jobs().await?;
        let second = jobs.iter().find(|job| job.name == name && job.slots.start == day);
        anyhow::Ok(anyhow::Context::context(second, "it is not renewed")?.id)
    };
    let ids = [persist(async || terms("coverage").await).await, persist(async || terms("did").await).await];
    stage.advance_to(day).await;
    for id in ids {
        wait_until_offered(&stage.site, id).await;
    }
    check_in(&stage, PHONES, Limits::default(), "ios", day).await;
    stage.advance_to(day.plus(26)).await;
    let report = in_every_form(&stage, Slots::starting(day, 24)).await;
    assert!(report.job == ids[1] && !report.caveats.contains(&Caveat::Bounded), "{report:?}");
    let Estimate { value, high, .. } = without_noise_in_cut(&stage, &report).await.rows[1].estimates[1];
    // Six standard deviations. In five million simulated runs, the error never passed 79% of this.
    assert!((value - 2 * PHONES as i64).abs() <= 3 * (high - value), "{report:?}");
    // Its noise has a standard deviation of 4.6 points, so this fails by chance once in ten billion runs.
    assert!(report.can_answer.unwrap().value > 0.7, "{report:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_are_partial_until_nearly_all_phones_answer_and_releases_add_up() {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 2, start = '2030-01-01') \
               platform, action, COUNT(*) AS n FROM warnings GROUP BY ALL";
    let job = query::compile("did", sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap();
    for job in [query::coverage::job("coverage", START, &Schema::EXAMPLE.parse().unwrap()), job] {
        let exact = Job { budget: None, k: 1, ..job }.calibrated().unwrap();
        persist(async || stage.api.create_job(&exact).await).await;
    }
    let id = persist(async || stage.api.job("did").await).await.summary.id;

    // Phones with the default limits skip both of these jobs, as phones with an older SDK would.
    let mut reports = Vec::new();
    for (day, skipping) in [(START, 40), (START.plus(24), 0)] {
        let slot = day.plus(2);
        stage.advance_to(slot).await;
        wait_until_offered(&stage.site, id).await;
        check_in(&stage, skipping, Limits::default(), "ios", slot).await;
        for platform in ["android", "ios"] {
            check_in(&stage, 80, Limits::for_tests(), platform, slot).await;
        }
        stage.advance_to(day.plus(26)).await;
        reports.push(in_every_form(&stage, Slots::starting(day, 24)).await);
    }
    for (report, (share, is_marked)) in reports.iter().zip([(0.8, true), (1.0, false)]) {
        assert_eq!(
            (report.answered.unwrap().value, report.caveats.contains(&Caveat::Partial)),
            (share, is_marked)
        );
        assert!(report.rows.iter().all(|row| row.partial == is_marked && row.lacks.is_empty()), "{report:?}");
        assert_eq!(report.rows.iter().map(|row| row.estimates[1].value).sum::<i64>(), 8 * 160);
    }
    assert_eq!(
        stage.api.release(id, reports[0].slots).await.unwrap(),
        reports[0],
        "a later share changes nothing"
    );

    let table = stage.site.ok("release sum did --by platform");
    // A ninth of the check-ins did not answer, so the upper ends reach 180 and 1,440.
    let row = "ios at least 160 (160 to 189) at least 1280 (1037 to 1756) unknown 88.9% answered";
    assert!(has_row(&table, row) && table.contains("sum of 2 release(s)"), "{table}");
    let whole: ReleaseReport =
        serde_json::from_str(&stage.site.ok("release sum did --from 2030-01-02 --json")).unwrap();
    assert_eq!(whole.rows, reports[1].rows);
    let path = format!("/api/jobs/did/releases/{}/{}?by=action", START.0 + 24, START.0 + 48);
    let by_action: ReleaseReport = serde_json::from_str(&served(&stage, &path).await).unwrap();
    let [first, second] =
        [0, 1].map(|at| reports[1].rows[at].estimates[1].value + reports[1].rows[at + 2].estimates[1].value);
    let counts: Vec<_> =
        by_action.rows.iter().map(|row| (row.estimates[1].value, row.estimates[1].at_least)).collect();
    assert_eq!(counts, [(first, false), (second, false)]);
    stage.site.fails("release sum did --by region", "does not group by region");
}
