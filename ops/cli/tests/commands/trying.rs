//! `tally job try`, and the front's route that does the same for the console.

use std::{fmt::Write, fs, time::Duration};

use front::api::Role;
use serde_json::{Value, json};
use tokio::time::sleep;
use transport::{Client, Method};

use crate::{
    outsiders::{install, python_program, run},
    running::persist,
    site::{PATIENCE, Site, eventually, has_row, repository},
};

const BY_SENDER: &str = "sender, COUNT(*, contribution_bounds_per_group => (0, 2), noise => 10) AS warnings,
    PERCENTILE_CONT(confidence, 0.5, noise => 10) AS median FROM warnings GROUP BY sender";

fn write_job(site: &Site, options: &str, rest: &str) {
    fs::write(site.path("job.sql"), format!("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {rest}"))
        .unwrap();
}

fn tried(site: &Site, arguments: &str) -> Value {
    serde_json::from_str(&site.ok(&format!("job try {arguments} --json"))).unwrap()
}

fn number(report: &Value, pointer: &str) -> f64 {
    report.pointer(pointer).and_then(Value::as_f64).unwrap_or_else(|| panic!("{pointer} is not in {report}"))
}

/// 1,000 phones with three warnings each from strangers, and 99 phones with one from a contact.
fn write_events(site: &Site) {
    let mut csv = "Phone,time,sender,confidence,unused\n".to_owned();
    for phone in 0..1000 {
        for confidence in [601, 602, 999] {
            writeln!(csv, "p{phone},2030-01-31T09:30:00Z,stranger,{confidence},x").unwrap();
        }
    }
    (0..99).for_each(|phone| writeln!(csv, "q{phone},2030-01-31T23:00:00Z,contact,,x").unwrap());
    fs::write(site.path("events.csv"), csv).unwrap();
}

#[test]
fn event_date_is_the_files_own() {
    let site = Site::empty();
    write_events(&site);
    write_job(&site, "epsilon = 2", "event_date, COUNT(*) FROM warnings GROUP BY 1");
    let events = fs::read_to_string(site.path("events.csv")).unwrap();
    for column in ["time", "event_date"] {
        fs::write(site.path("events.csv"), events.replace("time", column)).unwrap();
        let report = tried(&site, "job.sql --events events.csv");
        assert_eq!(report["rows"][0]["labels"], json!([{ "name": "2030-01-31" }]), "{column}");
    }
}

#[test]
fn every_example_job_can_be_tried_with_no_deployment() {
    let site = Site::empty();
    for file in fs::read_dir(repository("examples/jobs")).unwrap() {
        let report = tried(&site, &format!("{} --phones 300000", file.unwrap().path().display()));
        let parts = ["released", "cut_by_bounds", "held_back_by_meters", "in_withheld_cohorts"];
        let shares = parts.map(|part| number(&report, &format!("/shares/{part}")));
        assert!(shares.iter().all(|share| *share >= 0.0), "{report}");
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9, "{report}");
    }
}

#[test]
fn a_job_that_selects_no_count_has_the_shares_of_the_rows_behind_its_numbers() {
    let site = Site::empty();
    // Each phone is in two cohorts and draws one, so half of the true `uploads` is never sent.
    let rows =
        (0..4000).map(|row| format!("p{},{},trusted,700\n", row / 2, ["stranger", "contact"][row % 2]));
    fs::write(
        site.path("events.csv"),
        format!("phone,sender,action,confidence\n{}", String::from_iter(rows)),
    )
    .unwrap();
    for number in
        ["COUNTIF(action = 'trusted') / COUNT(*)", "AVG(confidence)", "2 * AVG(confidence)", "COUNT(*) / 24"]
    {
        write_job(&site, "epsilon = 3", &format!("sender, {number} AS x FROM warnings GROUP BY 1"));
        let words = site.ok("job try job.sql --events events.csv");
        assert!(
            words.contains("total behind x was released. The bounds on each phone cut 0.0%"),
            "{number}: {words}"
        );
        assert!(
            words.contains("\n100.0% of 2000 check-ins answered.") && !words.contains("To cut less"),
            "{words}"
        );
    }
}

#[test]
fn a_phone_checks_in_even_if_none_of_its_rows_counts() {
    let site = Site::empty();
    fs::write(site.path("events.csv"), "phone,confidence\n1,900\n2,600\n3,600\n4,600\n").unwrap();
    for rest in ["COUNTIF(confidence > 800) FROM warnings", "COUNT(*) FROM warnings WHERE confidence > 800"] {
        write_job(&site, "epsilon = 2", rest);
        let words = site.ok("job try job.sql --events events.csv --scale 1000");
        assert!(words.contains("100.0% of 4000 check-ins answered."), "{words}");
    }
}

#[test]
fn an_estimate_for_each_hour_names_its_denominator_and_has_a_true_value() {
    let site = Site::empty();
    write_job(&site, "epsilon = 3", "platform, COUNT(*) AS n FROM warnings WHERE hours_ago <= 1 GROUP BY 1");
    let report = tried(&site, "job.sql --phones 300000");
    assert_eq!(report["columns"][1]["heading"], "n_per_hour_per_1000_fleet_phones");
    assert!(number(&report, "/rows/0/numbers/1/true") > 0.0);
}

#[test]
fn a_fleet_too_large_to_simulate_is_scaled_up_and_its_noise_is_not() {
    let site = Site::empty();
    let [small, large] = [100_000u64, 4_000_000_000]
        .map(|phones| tried(&site, &format!("@examples/jobs/app-versions.sql --phones {phones}")));
    assert!(
        number(&large, "/scale") > 100.0 && large["notes"].to_string().contains("each was counted"),
        "{large}"
    );
    let truths = large["rows"].as_array().unwrap().iter().map(|row| number(row, "/numbers/0/true"));
    assert!((truths.sum::<f64>() - 4e9).abs() < 100.0, "{large}");
    let margins = [small, large].map(|report| {
        let largest =
            report["rows"].as_array().unwrap().iter().max_by_key(|row| row["uploads"].as_u64()).unwrap();
        let [value, high, truth] = ["released/value", "released/high", "true"]
            .map(|it| number(largest, &format!("/numbers/0/{it}")));
        // Nearly six standard deviations.
        assert!((value - truth).abs() <= 3.0 * (high - value), "{largest}");
        high - value
    });
    assert_eq!(margins[0], margins[1]);
}

#[test]
fn a_files_events_meet_the_bounds_the_threshold_and_fresh_noise() {
    let site = Site::empty();
    write_events(&site);
    write_job(&site, "epsilon = 3, noise = 10", BY_SENDER);
    let reports = [(); 8].map(|()| tried(&site, "job.sql --events events.csv"));
    for report in &reports {
        assert_eq!(report["rows"][0]["labels"], json!([{ "name": "stranger" }]));
        assert_eq!(
            (number(report, "/rows/0/numbers/0/true"), number(report, "/rows/0/numbers/1/true")),
            (3000.0, 602.0)
        );
        assert!((number(report, "/rows/0/numbers/0/released/value") - 2000.0).abs() <= 60.0, "{report}");
        assert_eq!(report["rows"][1]["numbers"][0], json!({ "released": null, "true": 99.0 }));
        assert_eq!(number(report, "/shares/cut_by_bounds"), 1000.0 / 3099.0);
    }
    assert!(reports.iter().any(|report| report["rows"] != reports[0]["rows"]), "there is no noise");

    let words = site.ok("job try job.sql --events events.csv");
    assert!(
        has_row(&words, "contact withheld 99") && words.contains("2030-01-31 00:00 to 2030-02-01 00:00"),
        "{words}"
    );
    assert!(
        words.contains(" bounded, 32.3% of the true total.") && words.contains("Limit: confidence runs"),
        "{words}"
    );
    let scaled = tried(&site, "job.sql --events events.csv --scale 10");
    assert!((number(&scaled, "/rows/1/numbers/0/released/value") - 990.0).abs() <= 60.0, "{scaled}");
    assert!(scaled["notes"].to_string().contains("Each phone was counted 10 times"));
}

#[test]
fn rows_come_in_the_order_that_the_job_asks_for() {
    let site = Site::empty();
    // The schema expects 55%, 20%, 15% and 10% of warnings to have these, and lists them in another order.
    for (order, expected) in [
        ("n DESC", ["none", "blocked", "trusted", "reported"]),
        ("1", ["blocked", "none", "reported", "trusted"]),
    ] {
        write_job(
            &site,
            "epsilon = 3",
            &format!("action, COUNT(*) n FROM warnings GROUP BY 1 ORDER BY {order}"),
        );
        let report = tried(&site, "job.sql --phones 8000000");
        let names: Vec<_> =
            report["rows"].as_array().unwrap().iter().map(|row| &row["labels"][0]["name"]).collect();
        assert_eq!(json!(names), json!(expected));
    }
}

#[test]
fn a_default_count_is_of_all_events_whatever_the_scale() {
    let site = Site::empty();
    let mut csv = "phone,action\n".to_owned();
    for action in ["none", "none", "none", "none", "reported"] {
        (0..10).for_each(|phone| writeln!(csv, "{phone},{action}").unwrap());
    }
    fs::write(site.path("events.csv"), csv).unwrap();
    write_job(&site, "epsilon = 1", "action, COUNT(*) AS n FROM warnings GROUP BY action");
    // One draw for all the copies of a phone would move the second count by half of its size.
    for _ in 0..5 {
        let report = tried(&site, "job.sql --events events.csv --scale 100000");
        for (row, truth) in [(0, 4e6), (1, 1e6)] {
            let [found, exact] =
                ["released/value", "true"].map(|it| number(&report, &format!("/rows/{row}/numbers/0/{it}")));
            assert!(exact == truth && (found / truth - 1.0).abs() < 0.02, "{report}");
        }
    }
}

#[test]
fn a_true_average_or_sum_is_not_cut_by_the_jobs_bounds() {
    let site = Site::empty();
    let schema = "table = [{ name = 'crashes' }]\n\
                  column = [{ name = 'uptime', of = 'crashes', from = 0, to = 1000000 }]";
    fs::write(site.path("schema.toml"), schema).unwrap();
    fs::write(site.path("crashes.csv"), "phone,uptime\na,0\nb,10\nc,30\nd,400000\n").unwrap();
    fs::write(site.path("check_ins.csv"), "phone,crashes_seen\na,0\nb,1\nc,30\nd,40\n").unwrap();
    for (what, table, truth) in [
        ("AVG(uptime, contribution_bounds_per_row => (0, 20))", "crashes", 100_010.0),
        ("AVG(uptime, contribution_bounds_per_row => (500000, 500100))", "crashes", 100_010.0),
        ("SUM(uptime, contribution_bounds_per_group => (0, 20))", "crashes", 400_040_000.0),
        ("AVG(crashes_seen, contribution_bounds_per_row => (0, 5))", "check_ins", 17.75),
    ] {
        write_job(&site, "epsilon = 1", &format!("{what} AS m FROM {table}"));
        let report = tried(&site, &format!("job.sql --schema schema.toml --events {table}.csv --scale 1000"));
        assert_eq!(number(&report, "/rows/0/numbers/0/true"), truth, "{what}");
    }
}

#[test]
fn phones_that_are_warned_every_day_run_out_of_budget() {
    let site = Site::empty();
    let mut csv = "phone,time\n".to_owned();
    for day in 1..=20 {
        // The last day is the fullest, because 500 more phones have their first warning then.
        for phone in 0..if day == 20 { 1000 } else { 500 } {
            writeln!(csv, "{phone},2030-01-{day:02}").unwrap();
        }
    }
    fs::write(site.path("events.csv"), csv).unwrap();
    write_job(&site, "epsilon = 3, noise = 5", "COUNT(*) AS uploads FROM warnings");
    let report = tried(&site, "job.sql --events events.csv");
    assert_eq!((number(&report, "/day"), number(&report, "/shares/held_back_by_meters")), (20.0, 0.5));
    assert!((number(&report, "/rows/0/numbers/0/released/value") - 500.0).abs() <= 30.0, "{report}");
}

#[test]
fn parquet_from_pandas_and_duckdb_gives_the_same_truth_as_csv() {
    install();
    let site = Site::empty();
    write_events(&site);
    write_job(&site, "epsilon = 3, noise = 10", BY_SENDER);
    let convert = "import duckdb, pandas\n\
        pandas.read_csv('events.csv', parse_dates=['time']).to_parquet('pandas.parquet')\n\
        duckdb.sql(\"COPY (FROM 'events.csv') TO 'duckdb.parquet' (COMPRESSION zstd)\")";
    run(python_program(&site, "python").args(["-c", convert]));
    let truth = |file: &str| {
        let report = tried(&site, &format!("job.sql --events {file}"));
        (
            report["source"].clone(),
            ["0/numbers/0", "0/numbers/1", "1/numbers/0"]
                .map(|at| number(&report, &format!("/rows/{at}/true"))),
        )
    };
    assert_eq!(
        [truth("pandas.parquet"), truth("duckdb.parquet")],
        [truth("events.csv"), truth("events.csv")]
    );
}

#[test]
fn a_file_that_the_sdk_would_not_record_is_refused_by_its_row() {
    let site = Site::empty();
    write_job(&site, "epsilon = 3, noise = 10", BY_SENDER);
    for (csv, advice) in [
        ("sender\ngroup\n", "the job reads confidence"),
        ("sender,confidence\ngroup,600\nfriend,600\n", "in row 2: sender is \"friend\""),
        ("sender,confidence\ngroup,0.6\n", "must be an integer from 500 to 999"),
        ("sender,confidence\ngroup,1200\n", "a trial takes none beyond the range"),
        ("sender,confidence\n,600\n", "sender is empty"),
        ("sender,confidence,time\ngroup,600,noon\n", "write it as 2030-01-31T09:30:00Z"),
        ("sender,confidence,table\ngroup,600,scam_reports\n", "no rows of the table warnings"),
    ] {
        fs::write(site.path("events.csv"), csv).unwrap();
        site.fails("job try job.sql --events events.csv", advice);
    }
    site.fails("job try job.sql --events nothing.csv", "nothing.csv");
    site.fails("job try job.sql --hours 5", "[24]");
    write_job(&site, "epsilon = 3, threshold = 2", BY_SENDER);
    site.fails("job try job.sql", "phones would refuse");
}

#[test]
fn any_schema_can_be_tried_however_many_values_its_columns_have() {
    let site = Site::empty();
    let screens: Vec<_> = (0..20_000).map(|number| format!("screen {number}")).collect();
    let schema = format!(
        "[[table]]\nname = 'crashes'\nexpect = {{ share = 0.1, each = 1 }}\n\
         [[column]]\nname = 'screen'\nof = 'crashes'\nvalues = {screens:?}\nexpect = [3, 1]\n\
         [[column]]\nname = 'uptime'\nof = 'crashes'\nfrom = 0\nto = 1000000000000\n"
    );
    fs::write(site.path("schema.toml"), schema).unwrap();
    write_job(
        &site,
        "epsilon = 2",
        "screen, COUNT(*) AS crashes FROM crashes WHERE uptime >= 0 GROUP BY ROLLUP (screen)",
    );
    let report = tried(&site, "job.sql --schema schema.toml --phones 200000");
    let labels: Vec<_> = report["rows"].as_array().unwrap().iter().map(|row| &row["labels"]).collect();
    assert_eq!(json!(labels), json!([[{ "name": "screen 0" }], [{ "name": "screen 1" }], []]));
    let [first, second, all] = [0, 1, 2].map(|row| number(&report, &format!("/rows/{row}/numbers/0/true")));
    assert!((first + second - all).abs() <= 1.0 && (all / 20_000.0 - 1.0).abs() < 0.25, "{report}");
    assert!((number(&report, "/rows/2/numbers/0/released/value") / all - 1.0).abs() < 0.2, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_front_runs_one_trial_at_a_time_in_a_process_that_yields_to_it() {
    let site = Site::initialised();
    let _up = site.up();
    eventually(|| site.run("job list"));
    let deployment = site.deployment();
    let ask = async |role, phones: u64| {
        let sql =
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) COUNT(*) AS scanned FROM links_scanned";
        let body = json!({ "name": "scans", "sql": sql, "fleet": { "phones": phones } }).to_string().into();
        let client = Client::tls(deployment.tls().unwrap()).with_token(deployment.token(role).unwrap());
        let front = &deployment.fronts().unwrap()[0];
        client
            .call(Method::POST, front, "/api/sql/try", body, PATIENCE)
            .await
            .unwrap()
            .ok()
            .map_err(|it| it.code)
    };
    assert_eq!(ask(Role::Reader, 1000).await.err().unwrap(), "wrong_role");

    // The front's children, by their niceness.
    let front = site.processes("front.toml")[0].as_raw_nonzero();
    let niceness = |pid: &str| {
        let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        status.rsplit(") ").next()?.split(' ').nth(16)?.parse::<i32>().ok()
    };
    let children = || {
        let threads = fs::read_dir(format!("/proc/{front}/task")).unwrap().flatten();
        let pids: String =
            threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
        pids.split_whitespace().filter_map(niceness).collect::<Vec<_>>()
    };
    let lowered = (niceness(&front.to_string()).unwrap() + 10).min(19);
    let while_one_runs = async {
        while children() != [lowered] {
            sleep(Duration::from_millis(10)).await;
        }
        ask(Role::Engineer, 1000).await.err()
    };
    // No machine simulates this many phones, so the first trial takes all the time that it is allowed.
    tokio::select! {
        second = while_one_runs => assert_eq!(second.unwrap(), "busy"),
        first = ask(Role::Engineer, u64::MAX) => panic!("no process of low priority was seen: {:?}", first.err()),
    }
    let answer = persist(async || ask(Role::Engineer, 1000).await).await;
    assert_eq!(serde_json::from_slice::<Value>(&answer.body).unwrap()["source"]["fleet"], 1000);
    assert_eq!(children(), [0; 0]);
}

#[test]
fn a_date_without_hyphens_is_not_taken_for_unix_time() {
    let site = Site::empty();
    write_job(&site, "epsilon = 3, noise = 10", BY_SENDER);
    fs::write(site.path("events.csv"), "sender,confidence,time\ngroup,600,20300131\n").unwrap();
    let words = site.ok("job try job.sql --events events.csv");
    assert!(words.contains("2030-01-31 00:00 to 2030-02-01 00:00"), "{words}");
    fs::write(site.path("events.csv"), "sender,confidence,time\ngroup,600,20300131093000\n").unwrap();
    site.fails("job try job.sql --events events.csv", "write it as 2030-01-31T09:30:00Z");
}

#[test]
fn rows_whose_phone_is_empty_are_not_taken_for_one_phones() {
    let site = Site::empty();
    write_job(&site, "epsilon = 3, noise = 10", BY_SENDER);
    fs::write(site.path("events.csv"), "phone,sender,confidence\na,group,600\n,group,600\n,group,600\n")
        .unwrap();
    site.fails("job try job.sql --events events.csv", "in row 2: phone is empty");
}

#[test]
fn a_rate_or_a_percentile_that_the_caps_have_cut_says_so_though_no_count_is_selected() {
    let (site, mut csv) = (Site::empty(), "phone,sender,score\n".to_owned());
    for phone in 0..200 {
        let (rows, sender, score) = if phone < 20 { (80, "group", 5) } else { (1, "stranger", 9) };
        (0..rows).for_each(|_| writeln!(csv, "p{phone},{sender},{score}").unwrap());
    }
    fs::write(site.path("events.csv"), csv).unwrap();
    for (what, marks) in [
        (
            "COUNTIF(sender = 'group') / COUNT(*)",
            ["beyond_bounds", " uploads\n", "Beyond bounds: "].as_slice(),
        ),
        ("PERCENTILE_CONT(score, 0.5)", &["beyond_bounds", "Beyond bounds: "]),
    ] {
        write_job(&site, "epsilon = 1", &format!("{what} AS a FROM warnings"));
        let words = site.ok("job try job.sql --events events.csv --scale 1000");
        assert!(marks.iter().all(|mark| words.contains(mark)), "{words}");
    }
}

#[test]
fn a_funnel_goes_by_the_times_of_a_files_events_and_not_by_the_order_of_its_rows() {
    let site = Site::empty();
    let what = "COUNTIF(step = 2) AS n FROM STEPS(warnings(sender = 'group'), warnings(sender = 'stranger'))";
    write_job(&site, "epsilon = 2", what);
    for [early, late] in [
        ["2030-01-31T10:05:00Z", "2030-01-31T10:06:00Z"],
        ["2030-01-31 10:05:00.25", "2030-01-31 10:05:00.5"],
        ["1896084300001", "1896084300002"],
        ["31/01/2030 10:05", "31/01/2030 10:50"],
    ] {
        // A thousand phones take both steps, and 500 have the events the other way round.
        let mut csv = "phone,time,sender\n".to_owned();
        for (sender, times) in [("stranger", [late, early]), ("group", [early, late])] {
            (0..1500).for_each(|phone| writeln!(csv, "{phone},{},{sender}", times[phone / 1000]).unwrap());
        }
        fs::write(site.path("events.csv"), csv).unwrap();
        assert_eq!(
            number(&tried(&site, "job.sql --events events.csv"), "/rows/0/numbers/0/true"),
            1000.0,
            "{early}"
        );
    }
}
