//! The engineers' API as strangers use it: through its description, with their own tokens, from pandas and DuckDB.

use std::{collections::BTreeSet, fs, path::Path};

use deployment::{Cluster, Options, Role};
use front::api;
use phone::{Config, Expr, Limits, Question};
use platform::ClockPlan;
use privacy::Fraction;
use protocol::{Counter, Day, Dimension, Domain, Hash, Job, ReleaseKind, Slot, Slots};
use transport::{Bytes, Method};

use crate::{
    outsiders::{install, python_program, run},
    releases::Phones,
    running::{grow, persist, start, to_front, topology, wait_until_offered},
    sdk,
    site::{PATIENCE, Site, eventually, has_row, repository},
};

/// 2030-01-01, at midnight.
const START: Slot = Slot(Day(21915).0 * 24);
/// A comma and quotes for CSV, and what pandas takes for a missing value.
const SITES: [&str; 2] = ["NA", "a, \"b\""];

/// A cluster whose job has exact numbers. Of its releases, the first two hours are out, singly and together.
async fn with_releases(site: &Site) -> (Cluster, Hash) {
    let clock = site.path("clock.json");
    let set_clock = |slot: Slot| ClockPlan::starting_now(slot.time(), 1.0).write(&clock).unwrap();
    set_clock(START);
    let options = Options { no_noise_jobs: true, clock_plan: Some(clock.clone()), ..Options::default() };
    let cluster = start(site, options).await;
    let half = Fraction::new(1, 2).unwrap();
    let counter = |name: &str, cap| Counter { name: name.into(), cap };
    let version = Expr::column("model_version");
    let tests = vec![version.clone().is_one_of(&["x"]).negated(), version.between(Some(1), Some(3))];
    let job = Job {
        name: "sites".into(),
        question: Question::of(phone::WARNINGS).filtered(Expr::And(tests)).text(),
        notes: String::new(),
        dimensions: vec![
            Dimension { column: "model_version".into(), domain: Domain::Range { first: 1, count: 3 } },
            Dimension { column: "site".into(), domain: Domain::Names(SITES.map(str::to_owned).into()) },
        ],
        counters: vec![counter("warnings", 2), counter("uploads", 3)],
        max_cohorts: 1,
        k: 1,
        slots: Slots::starting(START, 6),
        budget: None,
        releases: vec![ReleaseKind::new(1, half), ReleaseKind::new(2, half)],
    };
    let (job, api) = (job.calibrated().unwrap(), site.deployment().api(api::Role::Engineer).unwrap());
    let id = persist(async || api.create_job(&job).await).await.summary.id;
    wait_until_offered(site, id).await;

    let (https, front) = to_front(site);
    let config = Config::shared(
        site.deployment().trust().unwrap(),
        site.deployment().endorsers().unwrap(),
        Limits::for_tests(),
    );
    let phones = Phones { config, https, front };
    for (slot, sites) in [(START, [0, 0, 1].as_slice()), (START.plus(1), &[0])] {
        set_clock(slot);
        persist(async || {
            let now = Slot::at(api.time().await?.witnessed_time);
            anyhow::ensure!(now == slot, "the hour has not turned");
            Ok(())
        })
        .await;
        for at in sites {
            phones.check_in(SITES[*at], slot.time()).await;
        }
    }
    let mut waiting = site.start("release get sites 2 --wait");
    waiting.wait_for("its window is still open");
    set_clock(START.plus(3));
    assert!(
        waiting.ended().success() && has_row(&waiting.output(), "2 NA at least 3 ± 0 at least 6 ± 0"),
        "{}",
        waiting.output()
    );
    for number in [1, 3] {
        site.ok(&format!("release get sites {number} --wait"));
    }
    (cluster, id)
}

#[tokio::test(flavor = "multi_thread")]
async fn schemathesis_finds_the_api_as_it_is_described() {
    install();
    let site = Site::empty();
    let (cluster, job) = with_releases(&site).await;
    let token = format!("Authorization: Bearer {}", site.ok("token create fuzzer --role publisher").trim());
    // The file that the description's example of a model names.
    grow(&site, 0..1).await;
    // So that the list of jobs has one with a budget.
    let noisy = sdk::job("noisy", START.plus(24), 0.5).calibrated().unwrap();
    site.deployment().api(api::Role::Engineer).unwrap().create_job(&noisy).await.unwrap();
    let schemathesis = |more_configuration: &str, mode| {
        let configuration = fs::read_to_string(repository("tools/outsiders/schemathesis.toml")).unwrap();
        fs::write(site.path("schemathesis.toml"), configuration + more_configuration).unwrap();
        let mut command = python_program(&site, "schemathesis");
        command.args(["run", &format!("https://{}/api/openapi.yaml", to_front(&site).1), "-H", &token]);
        command.args(["--mode", mode, "--suppress-health-check", "all", "--no-color"]);
        command.args(["--request-timeout", "120", "--tls-verify"]).arg(site.deployment().ca_path());
        let output = command.output().unwrap();
        println!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
        assert!(output.status.success());
    };
    schemathesis("", "all");
    // It cannot guess a release that is out, and told of one it can no longer send a bad path.
    let (start, end) = (START.0, START.0 + 1);
    schemathesis(&format!("[parameters]\njob = '{job}'\nstart = {start}\nend = {end}\n"), "positive");
    cluster.check_alive().unwrap();
}

#[test]
fn the_description_has_every_route() {
    fn routes(path: &Path) -> Vec<String> {
        if path.is_dir() {
            return fs::read_dir(path).unwrap().flat_map(|entry| routes(&entry.unwrap().path())).collect();
        }
        let source = fs::read_to_string(path).unwrap();
        let paths = source.split(".route(").skip(1).filter_map(|rest| rest.split('"').nth(1));
        paths.filter(|path| path.starts_with("/api/")).map(str::to_owned).collect()
    }
    let description = fs::read_to_string(repository("services/front/openapi.yaml")).unwrap();
    let described = description.lines().filter_map(|line| line.strip_prefix("  /")?.strip_suffix(':'));
    let described: BTreeSet<_> = described.map(|path| format!("/{path}")).collect();
    assert_eq!(described, routes(&repository("services/front/src")).into_iter().collect());
}

#[tokio::test(flavor = "multi_thread")]
async fn exports_have_stable_columns_and_load_in_pandas_and_duckdb() {
    install();
    let site = Site::empty();
    let _cluster = with_releases(&site).await;
    let heading = "job_id,subtotal,release_start,release_end,hours_missed,caveats,model_version,site,uploads,uploads_low,uploads_high,\
                   warnings,warnings_low,warnings_high,uploads_,uploads_low_,uploads_high_,\
                   can_answer,uploads_at_least,warnings_at_least,uploads_at_least_,check_ins,denominator,base,\
                   warnings_per_1000,warnings_per_1000_low,warnings_per_1000_high,warnings_per_1000_at_least,\
                   uploads_per_1000,uploads_per_1000_low,uploads_per_1000_high,uploads_per_1000_at_least,\
                   warnings_per_1000_check_ins,warnings_per_1000_check_ins_low,warnings_per_1000_check_ins_high,warnings_per_1000_check_ins_at_least,\
                   uploads_per_1000_check_ins,uploads_per_1000_check_ins_low,uploads_per_1000_check_ins_high,uploads_per_1000_check_ins_at_least,\
                   answered,answered_low,answered_high,partial,limits,headline";
    let who =
        ",,,0,,\"An unknown share of 4 check-ins answered. Largest of 2 caveats: bounded, of unknown size.\"";
    let id = site.deployment().api(api::Role::Reader).unwrap().jobs().await.unwrap()[0].id;
    let both_hours = format!(
        "{heading}\n\
         {id},0,2030-01-01T00:00:00Z,2030-01-01T02:00:00Z,0,bounded older_apps,2,NA,3,3,3,6,6,6,9,9,9,1.0,1,1,1,\
         4,check_ins,4.0,1500.0,1500.0,1500.0,1,2250.0,2250.0,2250.0,1,1500.0,1500.0,1500.0,1,2250.0,2250.0,2250.0,1,{who}\n\
         {id},0,2030-01-01T00:00:00Z,2030-01-01T02:00:00Z,0,bounded older_apps,2,\"a, \"\"b\"\"\",1,1,1,2,2,2,3,3,3,1.0,1,1,1,\
         4,check_ins,4.0,500.0,500.0,500.0,1,750.0,750.0,750.0,1,500.0,500.0,500.0,1,750.0,750.0,750.0,1,{who}\n"
    );
    assert_eq!(site.ok("release export sites --hours 2"), both_hours);
    assert_eq!(site.ok("release get sites 2 --format csv"), both_hours);
    assert_eq!(site.ok("release export sites --from 2030-01-02"), format!("{heading}\n"));
    for (from, is_held) in [("00:00Z", true), ("06:00+06:00", true), ("00:00-06:00", false), ("06:00", false)]
    {
        let exported = site.ok(&format!("release export sites --hours 2 --from 2030-01-01T{from}"));
        assert_eq!(exported == both_hours, is_held, "from {from}: {exported}");
    }
    site.fails("release export sites --hours 3", "1 or 2 hours long");

    let expected = ["pandas", "DuckDB"].map(|reader| {
        format!(
            "{reader}: NA 6 ± 0 up to 2030-01-01 02:00\n{reader}: a, \"b\" 2 ± 0 up to 2030-01-01 01:00\n"
        )
    });
    for format in ["csv", "jsonl", "parquet"] {
        let file = format!("releases.{format}");
        fs::write(site.path(&file), site.output(&format!("release export sites --format {format}")).0)
            .unwrap();
        let mut example = python_program(&site, "python");
        example.env("PYTHONUTF8", "1").arg(repository("examples/load_releases.py"));
        assert_eq!(run(example.args([&file, "site", "warnings"])), expected.concat(), "{format}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_that_read_print_json() {
    let site = Site::empty();
    let _cluster = with_releases(&site).await;
    for (command, pointer, expected) in [
        ("job list", "/0/name", "sites"),
        ("job show sites", "/job/name", "sites"),
        ("release list sites", "/0/standing", "released"),
        ("release get sites", "/dimensions/1", "site"),
        ("token list", "/2/role", "publisher"),
        ("group list", "/0/state", "serving"),
        ("status", "/nodes/0/name", &topology(&site).nodes()[0].name),
    ] {
        let said = eventually(|| site.run(&format!("{command} --json")));
        let document: serde_json::Value = serde_json::from_str(&said).expect(command);
        assert_eq!(document.pointer(pointer).and_then(|it| it.as_str()), Some(expected), "{command}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_come_and_go_while_fronts_run_and_stay_gone() {
    let site = Site::empty();
    let cluster = start(&site, Options::default()).await;
    let create = |name: &str, role| site.ok(&format!("token create {name} --role {role}")).trim().to_owned();
    let (dashboard, robot) = (create("dashboard", "reader"), create("robot", "publisher"));
    site.fails("token create robot --role reader", "named robot already");
    eventually(|| site.run(&format!("model publish --version 1 @models/1 --token {robot}")));
    site.ok(&format!("job list --token {dashboard}"));
    site.fails(&format!("model publish --version 2 @models/2 --token {dashboard}"), "publisher's token");

    let is_refused = |line: &str| {
        eventually(|| match site.run(line) {
            Err(why) if why.contains("was revoked") => Ok(()),
            other => Err(format!("{other:?}")),
        })
    };
    site.ok("token revoke dashboard");
    site.ok("token revoke reader");
    site.fails("token revoke nobody", "no token is named nobody");
    is_refused(&format!("job list --token {dashboard}"));
    is_refused("job list");
    let list = site.ok("token list");
    assert!(has_row(&list, "dashboard reader revoked") && has_row(&list, "robot publisher active"), "{list}");
    assert!(!site.ok("token list --json").contains(&robot));

    // The configuration still grants the first reader's token, and a restarted front must believe none unconfirmed.
    cluster.with_role(Role::Ledger).chain(cluster.with_role(Role::Front)).for_each(|process| process.kill());
    let is_in_doubt = |line: &str| {
        eventually(|| match site.run(line) {
            Err(why) if why.contains("which tokens are revoked") => Ok(()),
            Err(why) => Err(why),
            Ok(said) => panic!("the token was accepted: {said}"),
        })
    };
    // Nor its own disk, which may be an old one.
    cluster.with_role(Role::Front).for_each(|front| front.start().unwrap());
    is_in_doubt(&format!("job list --token {robot}"));
    for front in cluster.with_role(Role::Front) {
        front.kill();
        fs::remove_dir_all(front.data_folder()).unwrap();
        front.start().unwrap();
    }
    is_in_doubt("job list");
    let (stranger, front) = to_front(&site);
    let engineer = stranger.clone().with_token(site.deployment().token(api::Role::Engineer).unwrap());
    for (client, status) in [(engineer, 503), (stranger, 401)] {
        let health = client.call(Method::GET, &front, "/api/health", Bytes::new(), PATIENCE).await.unwrap();
        assert_eq!(health.status.as_u16(), status);
    }
    cluster.start_all().unwrap();
    eventually(|| site.run(&format!("job list --token {robot}")));
    site.fails("job list", "was revoked");
}

#[tokio::test(flavor = "multi_thread")]
async fn even_the_routers_own_refusals_are_problems() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let (client, front) = to_front(&site);
    let client = client.with_token(site.deployment().token(api::Role::Publisher).unwrap());
    for (method, path, code) in [
        (Method::DELETE, "/api/time", "wrong_method"),
        (Method::POST, "/log/checkpoint", "wrong_method"),
        (Method::GET, "/api/jobs/%ff", "bad_request"),
        (Method::GET, "/v1/blobs/short", "bad_request"),
        (Method::GET, "/api/nothing", "no_such_path"),
    ] {
        let answer = client.call(method, &front, path, Bytes::new(), PATIENCE).await.unwrap();
        assert_eq!(answer.headers["content-type"], "application/problem+json", "{path}");
        assert_eq!(answer.ok().err().unwrap().code, code, "{path}");
    }
}

#[test]
fn completions_and_help_cover_every_command() {
    let site = Site::empty();
    assert!(site.ok("completions bash").contains("--wait"));
    assert!(site.ok("completions zsh").contains("revoke"));
    assert!(site.ok("--help").contains("tally release get"));
}
