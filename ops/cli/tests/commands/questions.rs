//! Rates, subtotals and domains, from phones through real aggregators to what an engineer reads.

use deployment::Options;
use phone::{Action, Columns, Config, Event, Limits, MemoryStorage, Phone, Schema, Warning};
use protocol::{Hash, Job};
use transport::{Bytes, Method};

use crate::{
    admission::{START, Stage},
    outsiders::{install, python_program, run},
    releases::Phones,
    running::{persist, to_front, wait_until_offered},
    site::{PATIENCE, has_row, repository},
};

/// Without noise, so that every number can be checked. Cohorts of fewer than two phones are withheld.
pub async fn create(stage: &Stage, name: &str, what: &str) -> Hash {
    let options = "epsilon = 1, max_groups_contributed = 1, threshold = 2, days = 1, releases = '1h', start = '2030-01-01'";
    let sql = format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {what}");
    let job = query::compile(name, &sql, &Schema::EXAMPLE.parse().unwrap(), START).unwrap();
    let exact = Job { budget: None, ..job }.calibrated().unwrap();
    persist(async || stage.api.create_job(&exact).await).await.summary.id
}

#[tokio::test(flavor = "multi_thread")]
async fn an_engineer_reads_rates_subtotals_percentiles_and_domains() {
    let stage = Stage::start(Options { no_noise_jobs: true, ..Options::default() }).await;
    let rates = "model_version, CASE WHEN score >= 8 OR sender = 'contact' THEN 'sure' ELSE 'unsure' END AS band, \
                 COUNT(*) AS warnings, COUNTIF(action = 'trusted') / COUNT(*) AS overruled \
                 FROM warnings GROUP BY ROLLUP (1, band)";
    create(&stage, "rates", rates).await;
    create(
        &stage,
        "scores",
        "SUM(score) AS total, AVG(score) AS mean, PERCENTILE_CONT(score, 0.5) AS median FROM warnings",
    )
    .await;
    create(&stage, "reports", "hours_ago, COUNT(*) AS reports FROM scam_reports GROUP BY ALL").await;
    create(&stage, "phones", "COUNT(*) AS phones FROM check_ins").await;
    let last = create(&stage, "domains", "link_domain, COUNT(*) AS uploads FROM warnings GROUP BY 1").await;
    stage.advance_to(START).await;
    wait_until_offered(&stage.site, last).await;

    let (https, front) = to_front(&stage.site);
    let config = Config::shared(
        stage.site.deployment().trust().unwrap(),
        stage.site.deployment().endorsers().unwrap(),
        Limits::for_tests(),
    );
    let phones = Phones { config: config.clone(), https, front };
    // How many phones; their model; and the score, action and link of their one warning.
    let crowds = [
        (20, 3, 9, Action::Trusted, "https://a.parcel-fee.co.uk/x"),
        (20, 3, 9, Action::Blocked, "http://b.parcel-fee.co.uk"),
        (4, 4, 9, Action::Trusted, "prize.top"),
        (35, 4, 9, Action::Blocked, "http://10.0.0.1/"),
        (1, 4, 5, Action::Blocked, "https://only-one-phone.com/"),
    ];
    for (count, model, score, action, link) in crowds {
        for _ in 0..count {
            let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
            phone.name_domains(true).unwrap();
            phone.describe(Columns::default().integer("model_version", model)).unwrap();
            let columns = Columns::default().integer("score", score).name("sender", "group");
            phone.record(Warning { columns: columns.domain("link_domain", link), action }).unwrap();
            phone
                .record(Event::new("scam_reports", Columns::default()).at(START.time() - 3600 * model as u64))
                .unwrap();
            phones.upload(phone, START.time()).await;
        }
    }
    stage.advance_to(START.plus(2)).await;
    let get = |job: &str| stage.site.ok(&format!("release get {job} 1 --wait"));

    let table = get("rates");
    for row in [
        "3 sure at least 40 ± 0 at least 40 ± 0 50% (",
        "4 sure at least 39 ± 0 at least 39 ± 0 10% (",
        "4 (all) at least 40 ± 0 at least 40 ± 0 10% (",
        "(all) (all) at least 80 ± 0 at least 80 ± 0 30% (",
    ] {
        assert!(has_row(&table, row), "{row:?} is not in {table}");
    }
    let (numbers, _question) = table.split_once("\njob ").unwrap();
    assert!(!numbers.contains("unsure") && table.contains("30 of 32 cohorts are withheld"), "{table}");
    assert!(table.contains("at most 3 to warnings. overruled is of each phone's first 3 rows"), "{table}");
    assert!(table.contains("to hold back 0.0% of their answers. That is not measured"), "{table}");
    assert!(table.contains("installed the app after the job began may be left out"), "{table}");
    let difference = get("rates --compare model_version=3,4");
    assert!(has_row(&difference, "(all) +0 ± 0 +0 ± 0 -40% ("), "{difference}");
    let csv = stage.site.ok("release export rates");
    let last = ",overruled,overruled_low,overruled_high,can_answer,uploads_at_least,warnings_at_least,\
                check_ins,denominator,base,warnings_per_1000,warnings_per_1000_low,warnings_per_1000_high,warnings_per_1000_at_least,";
    assert!(csv.lines().next().unwrap().contains(last), "{csv}");
    assert!(csv.contains(",4,,40,40,40,40,40,40,4,4,4,0.1,") && csv.contains(",,,80,80,80,"), "{csv}");
    assert!(stage.site.output("release export rates --format parquet").0.starts_with(b"PAR1"));
    // The example adds up the released cohorts, and not their subtotals too.
    install();
    for format in ["csv", "jsonl", "parquet"] {
        let file = format!("rates.{format}");
        std::fs::write(
            stage.site.path(&file),
            stage.site.output(&format!("release export rates --format {format}")).0,
        )
        .unwrap();
        let mut example = python_program(&stage.site, "python");
        example.env("PYTHONUTF8", "1").arg(repository("examples/load_releases.py"));
        let said = run(example.args([&file, "model_version", "warnings"]));
        let sums: Vec<_> = said.lines().filter_map(|line| line.split(' ').nth(2)).collect();
        assert_eq!(sums, ["40", "39", "40", "39"], "{format}: {said}");
    }

    let scores = get("scores");
    assert!(
        has_row(&scores, "80 ± 0 at least 716 ± 0 8.95 (") && scores.contains("(9.0000 to 9.0000)"),
        "{scores}"
    );
    assert!(scores.contains("phones whose app lacks them are left out"), "{scores}");
    assert!(stage.site.ok("release export scores").contains(",bounded older_apps may_be_outgrown,"));
    assert!(csv.contains(",bounded older_apps late_actions,"));
    let reports = get("reports");
    assert!(stage.site.ok("release export reports").contains(",bounded older_apps,"));
    get("phones");
    let phones = stage.site.ok("release export phones");
    assert!(phones.lines().count() > 1 && !phones.contains("older_apps"), "{phones}");
    for row in [
        "hours_ago uploads reports reports_per_hour_per_1000_fleet_phones",
        "3 at least 40 ± 0 at least 40 ± 0 at least",
        "4 at least 40 ± 0 at least 40 ± 0 at least",
    ] {
        assert!(has_row(&reports, row), "{row:?} is not in {reports}");
    }
    let domains = get("domains");
    let rows: Vec<_> = domains
        .lines()
        .filter(|line| line.contains("± 0 "))
        .flat_map(|line| line.split_whitespace().take(6))
        .collect();
    assert_eq!(rows.join(" "), "parcel-fee.co.uk at least 40 ± 0 prize.top at least 4 ± 0", "{domains}");

    // Once the schema allows scores above 9, every form of a release says that this job would cut them.
    let deployment = stage.site.deployment();
    let (https, front) = to_front(&stage.site);
    let reader = https.with_token(deployment.token(front::api::Role::Reader).unwrap());
    let served = async |path: &str| {
        let answer =
            persist(async || reader.call(Method::GET, &front, path, Bytes::new(), PATIENCE).await).await;
        String::from_utf8(answer.ok().unwrap().body.into()).unwrap()
    };
    let marked = async |job: &str| {
        let in_metrics =
            format!("tally_result_caveat{{name=\"{job}\",hours=\"1\",caveat=\"outgrown:score\"}} 1");
        [
            get(job).contains("Outgrown: this job was made when score ran from 5 to 9"),
            get(&format!("{job} --json")).contains("\"outgrown\""),
            stage.site.ok(&format!("release export {job}")).contains("outgrown:score"),
            served(&format!("/api/jobs/{job}/releases/{}/{}", START.0, START.0 + 1))
                .await
                .contains("\"outgrown\""),
            served(&format!("/api/jobs/{job}/export/csv")).await.contains("outgrown:score"),
            served("/api/metrics").await.contains(&in_metrics),
        ]
    };
    assert_eq!(marked("scores").await, [false; 6]);
    let wider = Schema::EXAMPLE.replace("from = 5\nto = 9", "from = 5\nto = 15");
    std::fs::write(stage.site.path("wider.toml"), wider).unwrap();
    stage.site.ok("schema apply wider.toml");
    persist(async || {
        Some(marked("scores").await).filter(|it| *it == [true; 6]).ok_or("a form lacks the mark")
    })
    .await;
    assert_eq!(marked("rates").await, [false; 6]);
}
