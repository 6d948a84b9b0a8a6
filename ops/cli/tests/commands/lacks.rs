//! A result says what it lacks, from whole phones through real aggregators. No job has noise.

use std::{collections::BTreeSet, fs};

use deployment::{Options, Role};
use futures_util::future::join_all;
use phone::{Columns, Config, Limits, MemoryStorage, Phone, Schema, Warning};
use protocol::{Entry, Hash, Job, Slot, Slots};
use query::Caveat;
use results::{Denominator, Lack, ReleaseReport, ReleaseStanding};

use crate::{
    admission::{START, Stage},
    defaults::served,
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{PATIENCE, eventually, has_row},
};

/// A deployment that measures coverage.
pub async fn start() -> Stage {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    log(&stage, query::coverage::job("coverage", START, &Schema::EXAMPLE.parse().unwrap())).await;
    stage
}

/// Cohorts of fewer than three phones are withheld.
pub async fn log(stage: &Stage, job: Job) -> Hash {
    let exact = Job { budget: None, k: 3, ..job }.calibrated().unwrap();
    persist(async || stage.api.create_job(&exact).await).await.summary.id
}

pub async fn create(stage: &Stage, name: &str, options: &str, what: &str) -> Hash {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, {options}) {what}");
    log(stage, query::compile(name, &sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap()).await
}

/// The same, after the job that counts its respondents, as a front logs that for a job with noise.
pub async fn create_measured(stage: &Stage, name: &str, options: &str, what: &str) -> Hash {
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, {options}) {what}");
    let schema = Schema::EXAMPLE.parse().unwrap();
    let job = query::compile(name, &sql, &schema, START).unwrap();
    log(stage, query::respondents::job_for(&job, START.day(), &schema).unwrap()).await;
    log(stage, job).await
}

/// In `slot`, a new phone checks in for each of these numbers of `warnings`. With the default `limits` it skips every job.
async fn check_in(stage: &Stage, slot: Slot, job: Hash, limits: Limits, platform: &str, warnings: &[usize]) {
    check_in_with(Schema::EXAMPLE, stage, slot, job, limits, platform, warnings).await;
}

/// The same, from apps that have this `schema`.
pub async fn check_in_with(
    schema: &str,
    stage: &Stage,
    slot: Slot,
    job: Hash,
    limits: Limits,
    platform: &str,
    warnings: &[usize],
) {
    // No hour of the day may pass before the job is on offer.
    if Slot::at(persist(async || stage.api.time().await).await.witnessed_time) < slot.day().slots().start {
        stage.advance_to(slot.day().slots().start).await;
        wait_until_offered(&stage.site, job).await;
    }
    stage.advance_to(slot).await;
    wait_until_offered(&stage.site, job).await;
    let (deployment, (https, front)) = (stage.site.deployment(), to_front(&stage.site));
    let config = Config::shared(deployment.trust().unwrap(), deployment.endorsers().unwrap(), limits);
    let phones = Phones { config: config.with_schema(schema.parse().unwrap()), https, front };
    let one = |count: &usize| {
        let mut phone = Phone::open(phones.config.clone(), MemoryStorage::default()).unwrap();
        phone.describe(Columns::default().name("platform", platform).name("region", "BR")).unwrap();
        // So that its upload covers some time.
        phone.note_failed_check_in(slot.day().slots().start.time()).unwrap();
        (0..*count).for_each(|_| _ = phone.record(Warning::new(Columns::default())).unwrap());
        // Only iPhones name domains here.
        phone.name_domains(platform == "ios").unwrap();
        phones.upload(phone, slot.time())
    };
    join_all(warnings.iter().map(one)).await;
}

/// Moves the clock past `end`, and waits until both fronts have settled every release of these jobs that ends by then.
pub async fn settle(stage: &Stage, end: Slot, names: &[&str]) {
    stage.advance_to(end.plus(2)).await;
    // What a release lacks is pending until those that measure it are out.
    let jobs = persist(async || stage.api.jobs().await).await;
    let measuring = jobs.iter().filter(|it| it.owner == "tally").map(|it| it.name.as_str());
    let names: BTreeSet<_> = names.iter().copied().chain(measuring).collect();
    for (front, name) in stage.fronts().iter().flat_map(|front| names.iter().map(move |name| (front, name))) {
        persist(async || {
            let releases = front.releases(name).await?;
            anyhow::ensure!(
                releases.iter().all(|it| it.slots.end > end || it.standing.is_final()),
                "{releases:?}"
            );
            Ok(())
        })
        .await;
    }
}

pub fn read(stage: &Stage, command: &str) -> ReleaseReport {
    serde_json::from_str(&eventually(|| stage.site.run(&format!("release {command} --json")))).unwrap()
}

/// The first row's first count, whether it is a lower bound, and what the row lacks.
pub fn first(report: &ReleaseReport) -> (i64, bool, Vec<Lack>) {
    let row = &report.rows[0];
    (row.estimates[1].value, row.estimates[1].at_least, row.lacks.iter().copied().collect())
}

/// The first row's first count, which must be no lower bound and must reach what all would have sent. With it come the least and
/// the most share that answered, and whether the row is partial.
pub fn answered(report: &ReleaseReport) -> (i64, [f64; 2], bool) {
    let (row, share) = (&report.rows[0], report.answered.unwrap());
    let count = row.estimates[1];
    assert!(row.lacks.is_empty() && !count.at_least, "{report:?}");
    assert!(count.high as f64 >= (count.value as f64 / share.low).floor(), "{report:?}");
    assert_eq!(row.partial, report.caveats.contains(&Caveat::Partial), "{report:?}");
    (count.value, [share.low, share.high], row.partial)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_keeps_each_cohorts_weight_and_has_no_other_arithmetic_on_what_it_adds_up_over() {
    let stage = start().await;
    let what = "region, platform, COUNT(*) * IF(platform = 'ios', 20, 5) AS users, \
                IF(platform = 'ios', COUNT(*), 0) AS iphones, COUNT(*) + IF(platform = 'ios', 1, 2) AS other, \
                COUNT(*) * IF(region = 'BR', 2, 3) AS by_region FROM check_ins GROUP BY 1, 2 ORDER BY users";
    let job = create(&stage, "users", "days = 1", what).await;
    check_in(&stage, START, job, Limits::for_tests(), "ios", &[0; 4]).await;
    check_in(&stage, START, job, Limits::for_tests(), "android", &[0; 3]).await;
    settle(&stage, START.plus(24), &["users"]).await;
    for by in ["region", ""] {
        let sum = read(&stage, format!("sum users --by {by}").trim_end());
        let values: Vec<_> = sum.rows[0].measures.iter().map(|it| it.map(|it| it.value)).collect();
        assert_eq!(values, [Some(95.0), Some(4.0), None, Some(14.0)]);
        assert_eq!(
            sum,
            serde_json::from_str(&served(&stage, &format!("/api/jobs/users/sum?by={by}")).await).unwrap()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rate_in_a_sum_is_marked_if_it_lacks_a_withheld_cohort() {
    let stage = start().await;
    let what = "platform, COUNTIF(warnings_seen > 0) / COUNT(*) AS warned FROM check_ins GROUP BY 1";
    let job = create(&stage, "warned", "days = 2", what).await;
    for (day, iphones) in [(START, 2), (START.plus(24), 4)] {
        check_in(&stage, day, job, Limits::for_tests(), "android", &[0, 0, 0, 1]).await;
        check_in(&stage, day, job, Limits::for_tests(), "ios", &vec![1; iphones]).await;
    }
    settle(&stage, START.plus(48), &["warned"]).await;
    for (days, is_partial) in [("--to 2030-01-02", true), ("--from 2030-01-02", false), ("--hours 24", true)]
    {
        let command = format!("sum warned {days} --by");
        let (sum, table) = (read(&stage, &command), stage.site.ok(&format!("release {command}")));
        assert_eq!(sum.caveats.contains(&Caveat::WithheldCohorts), is_partial, "{sum:?}");
        assert_eq!(first(&sum).2, Vec::from_iter(is_partial.then_some(Lack::Cohorts)));
        assert_eq!([table.contains("%)*"), table.contains("* is of the part")], [is_partial; 2], "{table}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_of_two_days_has_the_share_of_both_days_check_ins() {
    let stage = start().await;
    let job = create(&stage, "n", "days = 4, releases = '2d'", "COUNT(*) AS n FROM warnings").await;
    check_in(&stage, START, job, Limits::default(), "ios", &[1; 6]).await;
    for day in 0..4 {
        check_in(&stage, START.plus(24 * day), job, Limits::for_tests(), "ios", &[1; 3]).await;
    }
    settle(&stage, START.plus(96), &["coverage", "n"]).await;
    let [early, late] = ["get n 1", "get n 2"].map(|it| read(&stage, it));
    assert_eq!([&early, &late].map(|it| it.can_answer.unwrap().value), [1.0 / 3.0, 1.0]);
    assert_eq!([answered(&early), answered(&late)], [(6, [0.5; 2], true), (6, [1.0; 2], false)]);
    assert_eq!([early.caveats, late.caveats], [vec![Caveat::Partial], vec![]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_tests_a_domain_lacks_the_phones_that_name_none() {
    let stage = start().await;
    create(&stage, "plain", "days = 1", "COUNT(*) AS n, COUNTIF(sender = 'group') AS m FROM warnings").await;
    let what = "COUNT(*) AS n, COUNTIF(link_domain = 'example.com') AS m FROM warnings";
    let job = create(&stage, "domain", "days = 1", what).await;
    for platform in ["ios", "android"] {
        check_in(&stage, START.plus(12), job, Limits::for_tests(), platform, &[1; 3]).await;
    }
    settle(&stage, START.plus(24), &["coverage", "plain", "domain"]).await;
    assert_eq!(first(&read(&stage, "get plain")), (6, false, vec![]));
    for report in ["get domain", "sum domain"].map(|it| read(&stage, it)) {
        assert_eq!(first(&report), (3, true, vec![Lack::Phones]));
        assert!(report.rows[0].per_1000[0].at_least);
        assert_eq!((report.can_answer, report.caveats), (None, vec![Caveat::DomainsOff]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_lacks_the_hours_of_a_lost_release_and_earlier_releases_stay_as_they_were() {
    let stage = start().await;
    let job = create(&stage, "n", "days = 5", "COUNT(*) AS n FROM warnings").await;
    check_in(&stage, START.plus(12), job, Limits::for_tests(), "ios", &[1; 3]).await;
    settle(&stage, START.plus(24), &["coverage", "n"]).await;
    check_in(&stage, START.plus(30), job, Limits::for_tests(), "ios", &[1; 3]).await;
    assert_eq!(first(&read(&stage, "sum n")), (3, false, vec![]), "days to come were not asked for");
    assert_eq!(first(&read(&stage, "sum n --to 2030-01-03")), (3, true, vec![Lack::Hours]));

    let before = read(&stage, "get n 1");
    assert_eq!(before.coverage.denominator, Denominator::PhoneDays);
    lose_the_aggregators(&stage).await;
    settle(&stage, START.plus(48), &["coverage", "n"]).await;
    assert_eq!(stage.api.releases("n").await.unwrap()[1].standing, ReleaseStanding::Lost);
    assert_eq!(read(&stage, "get n 1"), before);

    let sum = read(&stage, "sum n --to 2030-01-03");
    assert_eq!(first(&sum), (3, true, vec![Lack::Hours]));
    assert_eq!((sum.slots, sum.hours_missed), (Slots::starting(START, 48), 0));
    assert_eq!(sum.caveats[0], Caveat::MissingReleases { standing: "lost".into(), hours: 24 });
    let path = format!("/api/jobs/n/sum?to={}", START.0 + 48);
    assert_eq!(sum, serde_json::from_str(&served(&stage, &path).await).unwrap());
    assert!(stage.site.ok("release sum n").contains("hours whose releases are lost"));
    assert!(has_row(&stage.site.ok("release sum n"), "at least 3 ± 0 at least 3"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_over_a_retired_job_and_its_replacement_has_each_check_in_once() {
    let stage = start().await;
    let (options, what) = ("days = 2, releases = '2d'", "COUNT(*) AS n FROM warnings");
    let retired = create(&stage, "n", options, what).await;
    check_in(&stage, START.plus(12), retired, Limits::for_tests(), "ios", &[1; 6]).await;
    persist(async || stage.api.retire_job(retired).await).await;
    let job = create(&stage, "n", &format!("{options}, start = '2030-01-02'"), what).await;
    for hour in [36, 60] {
        check_in(&stage, START.plus(hour), job, Limits::for_tests(), "ios", &[1; 6]).await;
    }
    settle(&stage, START.plus(72), &["coverage", "n"]).await;
    let (sum, last) = (read(&stage, "sum n"), read(&stage, "get n"));
    assert_eq!((first(&sum).0, sum.coverage.check_ins), (18, 18));
    assert_eq!(sum.coverage.phone_days.unwrap().value / last.coverage.phone_days.unwrap().value, 1.5);
}

/// The phones that skip every job on day 28 stand for those whose meters were wiped in its first 28 days.
#[tokio::test(flavor = "multi_thread")]
async fn a_long_job_allows_for_good_for_the_phones_that_its_28th_day_lacked() {
    let stage = start().await;
    create(&stage, "long", "days = 56", "COUNT(*) AS n FROM warnings").await;
    let job = create(&stage, "late", "days = 2, start = '2030-01-28'", "COUNT(*) AS n FROM warnings").await;
    let (last, next) = (START.plus(27 * 24 + 12), START.plus(28 * 24 + 12));
    for limits in [Limits::default(), Limits::for_tests()] {
        check_in(&stage, last, job, limits, "ios", &[1; 3]).await;
    }
    let renewal = async || stage.api.jobs().await.ok()?.into_iter().find(|it| it.renewal_of.is_some());
    let renewal = persist(async || renewal().await.ok_or("it is not renewed")).await.id;
    check_in(&stage, next, renewal, Limits::for_tests(), "ios", &[1; 3]).await;
    settle(&stage, START.plus(29 * 24), &["coverage", "long", "late"]).await;
    let [long, late] = ["get long", "get late"].map(|it| read(&stage, it));
    assert_eq!([answered(&long), answered(&late)], [(3, [0.5, 1.0], false), (3, [1.0; 2], false)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_day_after_an_outage_is_marked_unless_its_rates_go_by_phone_days() {
    let stage = start().await;
    create(&stage, "default", "days = 4", "COUNT(*) AS n FROM warnings").await;
    let job =
        create(&stage, "bounded", "days = 4, max_groups_contributed = 1", "COUNT(*) AS n FROM warnings")
            .await;
    for day in [0, 1, 3] {
        check_in(&stage, START.plus(24 * day + 12), job, Limits::for_tests(), "ios", &[1; 40]).await;
    }
    settle(&stage, START.plus(96), &["coverage", "default", "bounded"]).await;
    let releases = ["get bounded 2", "get bounded 4", "get default 4"];
    assert_eq!(
        releases.map(|it| read(&stage, it).caveats.contains(&Caveat::AfterOutage)),
        [false, true, false]
    );
}

/// The phones of the third day did upload, and its counts were lost.
#[tokio::test(flavor = "multi_thread")]
async fn the_day_after_a_loss_is_not_after_an_outage() {
    let stage = start().await;
    let job =
        create(&stage, "n", "days = 4, max_groups_contributed = 1", "COUNT(*) AS n FROM warnings").await;
    for day in 0..3 {
        check_in(&stage, START.plus(24 * day + 12), job, Limits::for_tests(), "ios", &[1; 40]).await;
        if day == 1 {
            settle(&stage, START.plus(48), &["n"]).await;
        }
    }
    lose_the_aggregators(&stage).await;
    check_in(&stage, START.plus(84), job, Limits::for_tests(), "ios", &[1; 40]).await;
    settle(&stage, START.plus(96), &["n"]).await;
    let (lost, after) = (stage.api.releases("n").await.unwrap()[2].standing, read(&stage, "get n 4"));
    assert_eq!((lost, after.coverage.check_ins_before), (ReleaseStanding::Lost, 0));
    assert_eq!(after.caveats, [Caveat::Bounded]);
}

/// The schema gains a score and a platform between two days, and no app is updated.
#[tokio::test(flavor = "multi_thread")]
async fn a_schema_that_grows_marks_the_later_releases_of_the_jobs_that_read_what_grew() {
    let stage = start().await;
    create(&stage, "scores", "days = 2", "COUNTIF(score < 7) / COUNT(*) FROM warnings").await;
    create(&stage, "platforms", "days = 2", "platform, COUNT(*) FROM warnings GROUP BY 1").await;
    let job = create(&stage, "regions", "days = 2", "region, COUNT(*) FROM warnings GROUP BY 1").await;
    let names = ["scores", "platforms", "regions"];
    check_in(&stage, START.plus(12), job, Limits::for_tests(), "ios", &[1; 3]).await;
    settle(&stage, START.plus(24), &names).await;
    let grown =
        Schema::EXAMPLE.replace("from = 5\n", "from = 4\n").replace(r#""ios"]"#, r#""ios", "other"]"#);
    fs::write(stage.site.path("grown.toml"), grown).unwrap();
    eventually(|| stage.site.run("schema apply grown.toml"));
    check_in(&stage, START.plus(36), job, Limits::for_tests(), "ios", &[1; 3]).await;
    settle(&stage, START.plus(48), &names).await;

    let unlisted = vec![Caveat::Unlisted { column: "platform".into() }];
    let later = [vec![Caveat::OlderApps], [vec![Caveat::OlderApps], unlisted].concat(), vec![]];
    for (name, later) in names.into_iter().zip(later) {
        for (number, caveats) in [(1, vec![]), (2, later)] {
            let report = read(&stage, &format!("get {name} {number}"));
            assert_eq!(report.caveats, caveats, "{name} {number}");
            let is_same =
                async || stage.api.release(name, report.slots).await.ok().filter(|it| *it == report);
            persist(async || is_same().await.ok_or("a front gives other caveats")).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_with_old_apps_keeps_its_share_once_the_schema_has_grown() {
    let stage = start().await;
    let job = create(&stage, "n", "days = 1", "COUNTIF(score < 7) / COUNT(*) FROM warnings").await;
    let old = Schema::EXAMPLE.replace("from = 5\nto = 9\nexpect = [15, ", "from = 6\nto = 9\nexpect = [");
    let grown = Schema::EXAMPLE.replace("from = 5\n", "from = 4\n");
    for schema in [Schema::EXAMPLE, &old] {
        check_in_with(schema, &stage, START.plus(12), job, Limits::for_tests(), "ios", &[1; 3]).await;
    }
    settle(&stage, START.plus(24), &["coverage", "n"]).await;
    let before = read(&stage, "get n");
    assert_eq!(answered(&before), (0, [0.5, 1.0], false));
    fs::write(stage.site.path("grown.toml"), grown).unwrap();
    eventually(|| stage.site.run("schema apply grown.toml"));
    assert_eq!(read(&stage, "get n"), before);
}

/// Coverage goes on measuring the first schema, and counts the updated apps as having another.
#[tokio::test(flavor = "multi_thread")]
async fn during_a_rollout_a_new_job_lacks_the_old_apps_and_a_running_one_does_not_lack_the_new() {
    let (stage, what) = (start().await, "COUNT(*), COUNTIF(score < 7) FROM warnings");
    let running = create_measured(&stage, "running", "days = 2", what).await;
    check_in(&stage, START.plus(12), running, Limits::for_tests(), "ios", &[1; 3]).await;
    let grown = Schema::EXAMPLE.replace("from = 5\n", "from = 4\n");
    fs::write(stage.site.path("grown.toml"), &grown).unwrap();
    eventually(|| stage.site.run("schema apply grown.toml"));
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, days = 1) {what}");
    let new =
        log(&stage, query::compile("new", &sql, &grown.parse().unwrap(), START.plus(24)).unwrap()).await;
    for schema in [Schema::EXAMPLE, &grown] {
        check_in_with(schema, &stage, START.plus(36), new, Limits::for_tests(), "ios", &[1; 3]).await;
    }
    settle(&stage, START.plus(48), &["coverage", "running", "new"]).await;
    let [running, new] = ["get running 2", "get new"].map(|it| read(&stage, it));
    assert_eq!([answered(&running), answered(&new)], [(6, [1.0; 2], false), (3, [0.5; 2], true)]);
    let [whole, partial] = [running, new].map(|it| it.rows[0].rates[0].interval);
    assert!(partial.low < whole.value && whole.value < partial.high, "{whole:?}, {partial:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_job_ends_with_its_last_numbers() {
    let stage = start().await;
    let job = create(&stage, "n", "days = 4", "COUNT(*) AS n FROM check_ins").await;
    check_in(&stage, START.plus(20), job, Limits::for_tests(), "ios", &[0; 3]).await;
    persist(async || stage.api.retire_job(job).await).await;
    let other =
        create(&stage, "other", "days = 1, start = '2030-01-02'", "COUNT(*) AS n FROM check_ins").await;
    check_in(&stage, START.plus(36), other, Limits::for_tests(), "ios", &[0; 3]).await;
    settle(&stage, START.plus(48), &["n"]).await;
    for report in ["get n", "sum n"].map(|it| read(&stage, it)) {
        assert_eq!((first(&report).0, report.coverage.check_ins), (3, 3));
    }
    let page = served(&stage, "/api/metrics").await;
    assert!(page.contains(r#"tally_result{name="n",hours="24",column="n"} 3"#), "{page}");
}

/// The successor is logged by hand, as if the ledger had made no offer from before their start until the third hour.
#[tokio::test(flavor = "multi_thread")]
async fn a_name_gives_the_release_that_phones_were_asked_for_or_else_names_both_jobs() {
    let stage = start().await;
    let mut retired = Vec::new();
    for name in ["one", "both"] {
        retired.push(create(&stage, name, "days = 1", "COUNT(*) AS n FROM check_ins").await);
    }
    check_in(&stage, START, retired[1], Limits::for_tests(), "ios", &[0; 3]).await;
    stage.advance_to(START.plus(2)).await;
    let mut successors = Vec::new();
    for id in &retired {
        persist(async || stage.api.retire_job(id).await).await;
        let job = persist(async || stage.api.job(id).await).await.job;
        let successor = Entry::Job(Job { k: 4, ..job }.calibrated().unwrap());
        successors.push(successor.id());
        crate::running::log(&stage.site, &[successor]).await;
    }
    persist(async || stage.api.retire_job(successors[0]).await).await;
    wait_until_withdrawn(&stage, successors[0]).await;
    check_in(&stage, START.plus(3), successors[1], Limits::for_tests(), "ios", &[0; 5]).await;
    settle(&stage, START.plus(24), &["one", "both"]).await;

    let day = Slots::starting(START, 24);
    let one = stage.api.release("one", day).await.unwrap();
    assert_eq!((one.job, first(&one).0), (retired[0], 3));
    let refusal = stage.api.release("both", day).await.unwrap_err();
    assert_eq!(refusal.code(), Some("ambiguous_release"));
    assert!([retired[1], successors[1]].iter().all(|id| refusal.to_string().contains(&id.to_string())));
}

async fn lose_the_aggregators(stage: &Stage) {
    let group = || stage.cluster.with_role(Role::Aggregator);
    group().for_each(|it| it.kill());
    group().for_each(|it| fs::remove_dir_all(it.data_folder()).unwrap());
    group().for_each(|it| it.start().unwrap());
    stage.cluster.wait_until_ready(PATIENCE).await.unwrap();
}

async fn wait_until_withdrawn(stage: &Stage, job: Hash) {
    let is_withdrawn = async || !stage.offer().await.jobs.contains(&job);
    persist(async || is_withdrawn().await.then_some(()).ok_or("it is still offered")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_list_of_releases_comes_in_pages_that_have_each_release_once() {
    let stage = start().await;
    create(&stage, "n", "days = 100, releases = '1h, 2h, 1d'", "COUNT(*) AS n FROM check_ins").await;
    let listed = async |query: &str| -> Vec<results::ReleaseSummary> {
        serde_json::from_str(&served(&stage, &format!("/api/jobs/n/releases{query}")).await).unwrap()
    };
    let whole = listed("").await;
    assert_eq!(whole.len(), 2400 + 1200 + 100);
    for from in [0, 1, 2, 3, 1000].map(|hours| START.plus(hours)) {
        let (page, rest) =
            (listed(&format!("?from={}", from.0)).await, whole.partition_point(|it| it.slots.start < from));
        assert!((1000..1003).contains(&page.len()) && whole[rest..].starts_with(&page), "{}", page.len());
        assert!(page.last().unwrap().slots.start < whole[rest + page.len()].slots.start);
    }
    assert_eq!(stage.api.releases("n").await.unwrap(), whole);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_jobs_whole_day_missed_no_hour() {
    let stage = start().await;
    let job = create(&stage, "n", "days = 7", "event_date, COUNT(*) AS n FROM warnings GROUP BY 1").await;
    for day in [0, 1] {
        check_in(&stage, START.plus(24 * day + 20), job, Limits::for_tests(), "ios", &[1; 5]).await;
    }
    stage.advance_to(START.plus(48)).await;
    wait_until_offered(&stage.site, job).await;
    check_in(&stage, START.plus(57), job, Limits::for_tests(), "ios", &[1; 5]).await;
    persist(async || stage.api.retire_job(job).await).await;
    settle(&stage, START.plus(96), &["n", "coverage"]).await;
    let missed = |from, to| read(&stage, &format!("sum n --from {from} --to {to}")).hours_missed;
    let of_third_release = read(&stage, "get n 3").hours_missed;
    assert!((1..24).contains(&of_third_release));
    assert_eq!(
        [missed("2030-01-01", "2030-01-02"), missed("2030-01-02", "2030-01-03")],
        [0, of_third_release]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_was_replaced_before_it_began_adds_no_column_to_an_export() {
    let stage = start().await;
    let mistaken = create(&stage, "job", "days = 1", "COUNTIF(score >= 8) AS sure FROM warnings").await;
    persist(async || stage.api.retire_job(mistaken).await).await;
    create(&stage, "job", "days = 1", "COUNTIF(score >= 8) / COUNT(*) AS sure FROM warnings").await;
    settle(&stage, Slot(START.0 - 2), &["job"]).await;
    let exported = stage.site.ok("release export job");
    assert!(!exported.contains(",sure_,"), "{exported}");
    assert_eq!(served(&stage, "/api/jobs/job/export/csv").await, exported);
}

/// Its list is no list of names. One that the ledger has lost is refused at the same place.
#[tokio::test(flavor = "multi_thread")]
async fn one_jobs_unusable_list_hides_no_other_job_from_prometheus() {
    let stage = start().await;
    let sound = create(&stage, "n", "days = 1", "COUNT(*) AS n FROM check_ins").await;
    let ledger = stage.site.deployment().ledger().unwrap();
    let list = transport::Bytes::from_static(&[255; 16]);
    let blob = persist(async || ledger.put_blob(ledger_client::Visibility::Public, list.clone()).await).await;
    let mut job = persist(async || stage.api.job(sound).await).await.job;
    let domain = protocol::Domain::Listed { blob, count: 2, bytes: 16 };
    job.dimensions.push(protocol::Dimension { column: "region".into(), domain });
    let listed = Entry::Job(Job { name: "listed".into(), ..job }.calibrated().unwrap());
    crate::running::log(&stage.site, std::slice::from_ref(&listed)).await;
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, listed.id()).await;
    settle(&stage, START.plus(24), &["n", "listed"]).await;
    assert_eq!(stage.api.releases("listed").await.unwrap()[0].standing, ReleaseStanding::Released);
    let page = served(&stage, "/api/metrics").await;
    assert!(page.contains(r#"name="n""#) && !page.contains(r#"name="listed""#), "{page}");
}
