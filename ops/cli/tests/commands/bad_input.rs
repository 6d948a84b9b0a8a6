//! Each mistake gets an error that says what is wrong, and does no harm.

use std::{fs, net::TcpListener};

use deployment::{Binaries, Service};
use front::api::Role;
use protocol::Hash;
use rustix::process::Signal;
use transport::{Bytes, Client, Method};

use crate::site::{PATIENCE, Site, TALLY, eventually, repository};

#[track_caller]
fn up_fails(site: &Site, line: &str, advice: &[&str]) {
    let mut up = site.start(line);
    assert!(!up.ended().success());
    assert!(advice.iter().all(|words| up.output().contains(words)), "{}", up.output());
    assert_eq!(site.processes(""), []);
}

#[test]
fn a_plan_with_no_deployment_refuses_just_what_a_front_would() {
    let site = Site::empty();
    let flags: Vec<_> = (0..17).map(|at| format!("flag_{at}")).collect();
    let names: Vec<_> = (0..15_000).map(|at| format!("town_{at}")).collect();
    let schema: String = flags
        .iter()
        .map(|it| format!("[[column]]\nname = '{it}'\nof = 'phone'\nfrom = 0\nto = 1\n"))
        .collect();
    std::fs::write(
        site.path("s.toml"),
        format!("{schema}[[column]]\nname = 'town'\nof = 'phone'\nvalues = {names:?}"),
    )
    .unwrap();
    for (file, options, by) in [
        ("towns", "", "town"),
        ("flags", "", &flags.join(", ")),
        ("late", ", start = '2020-01-01'", "flag_0"),
    ] {
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {by} FROM check_ins GROUP BY ALL"
        );
        std::fs::write(site.path(&format!("{file}.sql")), sql).unwrap();
    }
    site.ok("job plan towns.sql --schema s.toml");
    site.fails("job plan flags.sql --schema s.toml", "would be refused");
    site.fails("job plan late.sql --schema s.toml", "in the past");
}

#[test]
fn without_a_deployment() {
    let site = Site::empty();
    for line in ["up", "status", "job list", "machine lost ledger-1"] {
        site.fails(line, "tally init");
    }
    site.fails("init --replicas 4", "3 or 5");
    site.fails("init --topology missing.toml", "cannot read missing.toml");
    fs::write(site.path("typo.toml"), "name = 'x'\n[[machine]]\nadress = 'x'").unwrap();
    site.fails("init --topology typo.toml", "line 3: unknown field `adress`");
    site.ok("init");
    site.fails("init", "keys are never replaced");
}

#[test]
fn a_models_hidden_files_stay_private() {
    let site = Site::initialised();
    let _up = site.up();
    for (name, text) in
        [("model/.env", "a secret"), ("model/Data/weights.bin", "weights"), ("one.tflite", "one")]
    {
        fs::create_dir_all(site.path(name).parent().unwrap()).unwrap();
        fs::write(site.path(name), text).unwrap();
    }
    let front = site.node("front-1").address(Service::Main);
    let is_public = |text: &str| {
        let url = format!("https://{front}/v1/blobs/{}", Hash::of(text.as_bytes()));
        let mut curl = std::process::Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--cacert"]).arg(site.path("tally-local/public/ca.pem"));
        curl.arg(url).output().unwrap().stdout == text.as_bytes()
    };
    let listed = site.ok("model publish --version 1 model --dry-run");
    assert!(listed.contains("Data/weights.bin (7 B)") && listed.contains("left out: .env"), "{listed}");
    assert!(!is_public("weights"));
    assert!(site.ok("model publish --version 1 model").contains("Model 1 (Data/weights.bin) is entry"));
    assert!(site.ok("model publish --version 2 one.tflite").contains("Model 2 (one.tflite) is entry"));
    eventually(|| (is_public("weights") && is_public("one")).then_some(()).ok_or("not served".into()));
    assert!(!is_public("a secret"));
    site.fails("model publish --version 3 model/.env", "not hidden");
    for (version, is_beyond_schema) in [(16, false), (17, true)] {
        let output = site.command(&format!("model publish --version {version} one.tflite")).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && said.contains("cannot hold") == is_beyond_schema, "{said}");
    }
}

#[test]
fn a_port_in_use() {
    let site = Site::initialised();
    for name in ["front-1", "witness-3", "ledger-2", "aggregator-0-2"] {
        let address = site.node(name).address(Service::Main);
        let _squatter = TcpListener::bind(&address).unwrap();
        up_fails(&site, "up", &[name, &address, "in use"]);
    }
    site.up();
}

#[test]
fn missing_keys_are_not_made_anew() {
    let site = Site::initialised();
    let chip = site.path("tally-local/machines/aggregator-0-1/aggregator.toml");
    fs::remove_file(&chip).unwrap();
    up_fails(&site, "up", &["cannot read", "aggregator.toml"]);
    assert!(!chip.exists());
}

#[test]
fn a_data_folder_of_another_deployment() {
    let (ours, theirs) = (Site::initialised(), Site::initialised());
    let mut up = theirs.up();
    let model = theirs.ok("model publish --version 1 @models/1");
    up.signal(Signal::INT);
    for name in ["witness-1", "ledger-1", "aggregator-0-1"] {
        let data = format!("tally-local/machines/{name}/data");
        fs::remove_dir_all(ours.path(&data)).ok();
        fs::rename(theirs.path(&data), ours.path(&data)).unwrap();
        up_fails(&ours, "up", &[name, "belongs to", &theirs.deployment().trust().unwrap().deployment]);
        fs::rename(ours.path(&data), theirs.path(&data)).unwrap();
    }
    let _up = theirs.up();
    assert_eq!(theirs.ok("model publish --version 1 @models/1"), model);
}

#[test]
fn nodes_whose_copies_of_their_build_are_damaged_fetch_it_whatever_is_installed() {
    let (site, binary) = (Site::initialised(), fs::read(Binaries::beside(TALLY).aggregator).unwrap());
    site.forget_own_builds();
    let mut up = site.up();
    site.ok("build publish --commit one");
    site.wait_for_row("group list", "0 serving");
    up.signal(Signal::INT);
    fs::write(site.path("rebuilt"), [&binary[..], b"changed"].concat()).unwrap();
    let old = Hash::of(&binary);
    for node in 1..=3 {
        let data =
            site.deployment().machine(&format!("aggregator-0-{node}")).data(deployment::Role::Aggregator);
        let kept = data.with_extension("builds").join(old.to_string());
        fs::remove_file(&kept).unwrap();
        fs::write(kept, "damaged").unwrap();
    }
    let _up = site.start("up --aggregator rebuilt");
    let status = eventually(|| site.run("status"));
    assert_eq!(status.matches(&old.short()).count(), 3, "{status}");
}

#[test]
fn a_request_for_raft_names_the_bridge_and_one_for_segments_is_taken() {
    let site = Site::initialised_with("--core segments");
    for line in
        ["init --dir other", "group add", "upgrade new --commit two", "bench", "fleet --workload none"]
    {
        site.fails(&format!("{line} --core raft"), "commit 2163fe1d, the bridge");
    }
    let topology = fs::read_to_string(site.path("tally-local/admin/topology.toml")).unwrap();
    fs::write(site.path("old.toml"), topology.replace(r#"core = "segments""#, r#"core = "raft""#)).unwrap();
    site.fails("init --topology old.toml --dir other", "commit 2163fe1d, the bridge");
    assert!(!site.path("other").exists());
}

#[test]
fn bad_job_files() {
    let site = Site::initialised();
    let _up = site.up();
    let good = fs::read_to_string(repository("examples/jobs/warnings-by-region.sql")).unwrap();
    let mistakes = [
        ("epsilon =", "epsilom =", "job.sql:3:12"),
        ("'internal'", "'intenral'", "did you mean internal?"),
        ("days = 28", "days = 28, start = '2020-01-01'", "in the past"),
        ("epsilon = 3.2", "epsilon = 9", "an epsilon of at most 8"),
        ("threshold = 100", "threshold = 5", "a k of at least 50"),
    ];
    for (right, wrong, advice) in mistakes {
        assert!(good.contains(right));
        fs::write(site.path("job.sql"), good.replace(right, wrong)).unwrap();
        site.fails("job create job.sql", advice);
    }
    site.fails("job create missing.sql", "cannot read missing.sql");
    site.fails("job show nothing", "tally job list");
    site.ok("job plan @examples/jobs/warnings-by-region.sql");
    assert!(site.ok("job list").contains("no jobs"));

    // Either of these is within a phone's daily allowance. Both are not.
    let greedy = good.replace("days = 28", "days = 28, start = '2100-01-01'");
    fs::write(site.path("job.sql"), &greedy).unwrap();
    site.ok("job create job.sql");
    fs::write(site.path("job.sql"), greedy.replace("threshold = 100", "threshold = 101")).unwrap();
    site.fails("job plan job.sql", "another name");
    site.fails("job create job.sql", "another name");
    fs::write(site.path("past.sql"), greedy.replace("2100-01-01", "2020-01-01")).unwrap();
    site.fails("job plan past.sql", "in the past");
    // These two never run together, until the first renews itself.
    for (file, options) in [("a.sql", "2101-01-01', renew = TRUE"), ("b.sql", "2102-01-01'")] {
        fs::write(site.path(file), greedy.replace("2100-01-01'", options)).unwrap();
        site.ok(&format!("job plan {file}"));
    }
    site.fails("job plan a.sql b.sql", "counting the jobs that renew themselves");
    let greedier = greedy.replace("epsilon = 3.2", "epsilon = 3.5");
    fs::write(site.path("more.sql"), &greedier).unwrap();
    site.ok("job plan more.sql --schema @examples/schema.toml");
    site.fails("job plan more.sql", "the jobs together");
    site.fails("job create more.sql", "the jobs together");
    fs::write(site.path("more.sql"), greedier.replace("2100-01-01", "2100-01-29")).unwrap();
    site.ok("job create more.sql");
}

#[test]
fn the_example_jobs_cost_at_most_epsilon_4_together_and_one_more_large_job_does_not_fit() {
    let site = Site::empty();
    let files = fs::read_dir(repository("examples/jobs")).unwrap();
    let all: Vec<_> = files.map(|file| file.unwrap().path().display().to_string()).collect();
    let together = |more: &str| {
        let (json, status) = site.output(&format!("job plan --json {}{more}", all.join(" ")));
        let report: serde_json::Value = serde_json::from_slice(&json).unwrap();
        let figure = |name: &str| report["together"][name].as_f64().unwrap();
        (figure("epsilon"), figure("epsilon_without_meter"), status)
    };
    let (metered, unmetered, status) = together("");
    assert!(metered <= 4.0 && unmetered > metered && status == 0, "{metered} {unmetered}");

    fs::copy(repository("examples/jobs/warnings-by-region.sql"), site.path("twin.sql")).unwrap();
    let (metered, _, status) = together(" twin.sql");
    assert!(metered > 4.0 && status != 0, "{metered}");
}

#[test]
fn bad_schemas_and_bad_guesses() {
    let (site, plan) = (Site::empty(), "job plan @examples/jobs/warnings-by-region.sql");
    site.fails(&format!("{plan} --dir elsewhere"), "elsewhere");
    site.fails(&format!("{plan} --schema @examples/schema.toml --warned 2"), "at most 1");
    let schema = "column = [{ name = 'model', of = 'phone', from = 1, to = 2 }]";
    fs::write(site.path("schema.toml"), schema.replace("to = 2", "to = 0")).unwrap();
    site.fails("init --schema schema.toml", "column model runs backwards");
    fs::write(site.path("schema.toml"), schema).unwrap();
    site.fails(&format!("{plan} --schema schema.toml"), "no column model_version");
    site.ok("init --schema schema.toml");
    assert_eq!(fs::read_to_string(site.deployment().schema_path()).unwrap(), schema);
}

#[test]
fn a_schema_must_give_action_the_values_that_the_library_records() {
    let site = Site::empty();
    let write = |values: &str| {
        let schema = format!("column = [{{ name = 'action', of = 'warnings', {values} }}]");
        fs::write(site.path("schema.toml"), schema).unwrap();
    };
    for values in [
        "values = ['blocked', 'reported']",
        "values = ['ignored', 'trusted', 'blocked', 'reported']",
        "values = ['none', 'trusted', 'blocked', 'reported', 'ignored']",
        "from = 0, to = 3",
        "domains = true",
    ] {
        write(values);
        site.fails("init --schema schema.toml", "none, trusted, blocked and reported");
    }
    write("values = ['reported', 'blocked', 'trusted', 'none']");
    site.ok("init --schema schema.toml");
}

#[tokio::test]
async fn bad_tokens_and_bad_requests() {
    let site = Site::initialised();
    let _up = site.up();
    let deployment = site.deployment();
    let token = |role| deployment.token(role).unwrap().reveal().to_owned();
    let (reader, engineer) = (token(Role::Reader), token(Role::Engineer));
    site.fails("job list --token short", "at least 16");
    site.fails("job list --token 0123456789abcdef0123", "does not know that token");
    site.fails(
        &format!("job create @examples/jobs/what-people-did.sql --token {reader}"),
        "engineer's token",
    );
    site.fails(&format!("model publish --version 1 @models/1 --token {engineer}"), "publisher's token");
    site.ok("model publish --version 1 @models/1");
    site.fails("model publish --version 1 @models/2", "choose a new version");

    let (front, nothing) = (&deployment.fronts().unwrap()[0], Hash::of(b"nothing"));
    let stranger = Client::tls(deployment.tls().unwrap());
    let publisher = stranger.clone().with_token(deployment.token(Role::Publisher).unwrap());
    let unstored = format!(r#"{{"measurement": "{nothing}", "commit": "abc"}}"#);
    let requests = [
        (&stranger, Method::POST, "/api/files".to_owned(), "", "no_token"),
        (&stranger, Method::POST, "/api/jobs".to_owned(), "{}", "no_token"),
        (&stranger, Method::GET, format!("/api/jobs/{nothing}/releases/0/1/raw"), "", "no_token"),
        (&publisher, Method::POST, "/api/jobs".to_owned(), r#"{"name": "#, "bad_json"),
        (&publisher, Method::POST, "/api/builds".to_owned(), &unstored, "missing_file"),
        (&publisher, Method::GET, "/api/jobs/xyz".to_owned(), "", "unknown_job"),
        (&publisher, Method::GET, format!("/api/jobs/{nothing}"), "", "unknown_job"),
    ];
    for (client, method, path, body, code) in requests {
        let answer = client.call(method, front, &path, Bytes::from(body.to_owned()), PATIENCE).await.unwrap();
        assert_eq!(answer.headers["content-type"], "application/problem+json");
        assert_eq!(answer.ok().unwrap_err().code, code, "{path}");
    }

    // An engineer's own machine has only the public folder.
    fs::remove_dir_all(site.path("tally-local/admin")).unwrap();
    site.fails("release list anything", "TALLY_TOKEN");
    site.ok(&format!("job list --token {reader}"));
}

#[test]
fn a_schema_whose_rows_do_not_fit_on_a_phone_is_refused() {
    let site = Site::empty();
    let write = |bytes: usize| {
        let schema = format!(
            "column = [{{ name = 'note', of = 'phone', values = ['a', '{}'] }},
                       {{ name = 'link', of = 'warnings', domains = true }}]",
            "x".repeat(bytes)
        );
        std::fs::write(site.path("wide.toml"), schema).unwrap();
    };
    write(943);
    site.fails("init --schema wide.toml", "table warnings may have rows that do not fit");
    write(942);
    site.ok("init --schema wide.toml");
}
