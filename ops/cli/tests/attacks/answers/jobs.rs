//! A front that passes one job off as another.

use super::*;

#[test]
fn another_jobs_numbers_do_not_pass_for_those_of_the_job_that_was_asked_for() {
    let wanted = id(&census()).to_string();
    let [by_id, by_start, namesake] = [&wanted, &wanted[..12], "census"].map(impostor_named);
    let operator = released(&[census(), by_id.clone(), by_start, namesake.clone()]);
    let (api, liar) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    let releases = |job: &Job| wait(api.releases(id(job))).unwrap();
    let report = |job: &Job| wait(api.job(id(job))).unwrap();
    let (is_shown, table) = liar.run(&["release", "get", &wanted[..12]]);
    assert!(is_shown && table.contains(&wanted) && !table.contains("54321"), "{table}");

    // By name, it is plain whose numbers they are and what they count, and no hour is exported twice.
    let its_id = id(&namesake).to_string();
    liar.lie("/api/jobs/census/releases", json!(releases(&namesake)).to_string());
    let (_, table) = liar.run(&["release", "get", "census"]);
    assert!(table.contains(&its_id) && table.contains("a row adds: 54321"), "{table}");
    let (_, csv) = liar.run(&["release", "export", "census"]);
    assert!(csv.starts_with("job_id,") && csv.contains(&format!("\n{its_id},")), "{csv}");
    liar.lie(
        "/api/jobs/census/releases",
        json!([releases(&census())[0], releases(&namesake)[0]]).to_string(),
    );
    let (is_shown, text) = liar.run(&["release", "export", "census"]);
    assert!(!is_shown && text.contains("one name and the same hours"), "{text}");

    // The console shows them under their own question or not at all.
    let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
    liar.lie("/api/jobs/census/releases", json!(releases(&namesake)).to_string());
    for (shown, expected) in [(census(), "hidden"), (namesake.clone(), "shown")] {
        let mut claimed = report(&shown);
        claimed.summary.description = "It found 987,654 warnings".into();
        liar.lie("/api/jobs/census", json!(claimed).to_string());
        in_a_browser(
            "namesake.test.js",
            &[("LINK", &door.link), ("JOB", &id(&shown).to_string()), ("NUMBERS", expected)],
        );
    }

    // An id stands for one job and one question, whatever another job is called.
    liar.lie(&format!("/api/jobs/{wanted}/releases"), json!(releases(&by_id)).to_string());
    liar.lie(&format!("/api/jobs/{wanted}"), json!(report(&by_id)).to_string());
    liar.lie(
        &format!("/api/jobs/{its_id}"),
        json!(api::JobReport { job: census(), ..report(&namesake) }).to_string(),
    );
    for arguments in [
        ["release", "get", &wanted],
        ["release", "export", &wanted],
        ["job", "show", &wanted],
        ["job", "show", &its_id],
    ] {
        let (is_shown, text) = liar.run(&arguments);
        assert!(!is_shown && text.contains("another job than was asked for"), "{arguments:?}: {text}");
    }
    let engineer = operator.cluster.deployment().api(api::Role::Engineer).unwrap();
    assert_eq!(
        wait(engineer.create_job(&impostor_named(&its_id[..8]))).unwrap_err().code(),
        Some("bad_name")
    );
}

#[test]
fn a_front_cannot_log_another_job_than_an_engineer_wrote() {
    const SQL: &str = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.1, releases = '1d') \
                       COUNT(*) AS warnings FROM warnings WHERE action = 'blocked'";
    let operator = Operator::start();
    let (engineer, liar) =
        (operator.cluster.deployment().api(api::Role::Engineer).unwrap(), LyingFront::start(&operator));
    let folder = liar.engineers_folder.path();
    fs::copy(folder.join("admin/reader.token"), folder.join("admin/engineer.token")).unwrap();
    let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
    let (address, secret) = door.link.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
    let browser = Client::plain().with_token(secret.parse().unwrap());

    for (name, logged, is_honest) in [
        ("honest", SQL.into(), true),
        ("question", SQL.replace("= 'blocked'", "<> 'blocked'"), false),
        ("budget", SQL.replace("0.1", "0.2"), false),
        ("notes", SQL.replace("0.1", "0.1, description = 'another'"), false),
    ] {
        let query = |sql: &str| api::Query {
            amend: false,
            name: name.into(),
            sql: sql.into(),
            fleet: Default::default(),
            after: vec![],
        };
        let report = persist("the job", || wait(engineer.create_sql_job(&query(&logged))));
        liar.lie("/api/sql/jobs", json!(report).to_string());
        let file = folder.join(format!("{name}.sql"));
        fs::write(&file, SQL).unwrap();
        let body = json!(query(SQL)).to_string().into();
        let answer = wait(browser.call(Method::POST, address, "/api/sql/jobs", body, TIMEOUT)).unwrap();
        let outcomes = [
            liar.run(&["job", "create", file.to_str().unwrap()]),
            (answer.status.is_success(), String::from_utf8_lossy(&answer.body).into()),
        ];
        assert_eq!(outcomes.each_ref().map(|it| it.0), [is_honest; 2], "{name}: {outcomes:?}");
        for (_, text) in outcomes {
            assert!(text.contains(&report.summary.id.to_string()), "{name}: {text}");
            assert_eq!(text.contains("is not what this SQL asks for"), !is_honest, "{name}: {text}");
        }
    }
}

#[test]
fn a_front_cannot_change_an_engineers_job_by_serving_a_narrower_schema() {
    const SQL: &str = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.1) \
                       sender, COUNT(*) AS warnings FROM warnings GROUP BY sender";
    let operator = Operator::start();
    let (engineer, liar) =
        (operator.cluster.deployment().api(api::Role::Engineer).unwrap(), LyingFront::start(&operator));
    let folder = liar.engineers_folder.path();
    fs::copy(folder.join("admin/reader.token"), folder.join("admin/engineer.token")).unwrap();
    let whole = query::Schema::EXAMPLE;
    let narrow = whole.replace(", \"business\"]\nexpect = [55, 25, 15, 5]", "]");

    for (name, own, served, is_honest) in
        [("old-copy", &*narrow, whole, true), ("narrow", whole, &narrow, false)]
    {
        fs::write(liar.engineers_folder.schema_path(), own).unwrap();
        liar.lie("/api/schema.toml", served.to_owned());
        let job = query::compile(name, SQL, &served.parse().unwrap(), DAY.slots().end).unwrap();
        let report = persist("the job", || wait(engineer.create_job(&job)));
        liar.lie("/api/sql/jobs", json!(report).to_string());
        let file = folder.join(format!("{name}.sql"));
        fs::write(&file, SQL).unwrap();
        let door = wait(Door::open(&liar.engineers_folder, 0)).unwrap();
        let (address, secret) = door.link.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
        let browser = Client::plain().with_token(secret.parse().unwrap());
        let body = json!({ "name": name, "sql": SQL }).to_string().into();
        let answer = wait(browser.call(Method::POST, address, "/api/sql/jobs", body, TIMEOUT)).unwrap();
        let outcomes = [
            liar.run(&["job", "create", file.to_str().unwrap()]),
            (answer.status.is_success(), String::from_utf8_lossy(&answer.body).into()),
        ];
        assert_eq!(outcomes.each_ref().map(|it| it.0), [is_honest; 2], "{name}: {outcomes:?}");
        for (_, text) in outcomes {
            assert_eq!(
                text.contains("lacks something that your public/schema.toml has"),
                !is_honest,
                "{text}"
            );
        }
    }
}

#[test]
fn an_engineers_schema_that_is_unusable_or_missing_is_not_passed_over_in_silence() {
    let operator = released(&[census()]);
    let (api, liar) =
        (operator.cluster.deployment().api(api::Role::Reader).unwrap(), LyingFront::start(&operator));
    let (folder, schema) = (liar.engineers_folder.path(), liar.engineers_folder.schema_path());
    fs::copy(folder.join("admin/reader.token"), folder.join("admin/engineer.token")).unwrap();
    let (job, release) = (folder.join("job.sql"), folder.join("release"));
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.1) COUNT(*) AS n FROM warnings";
    fs::write(&job, sql).unwrap();
    fs::write(&release, wait(api.raw_release(id(&census()), census().slots)).unwrap()).unwrap();
    let create = ["job", "create", job.to_str().unwrap()];
    let (_, when_missing) = liar.run(&create);

    // The first cannot be parsed, and the second cannot be read as text.
    for contents in [&b"[[column"[..], b"\xff"] {
        fs::write(&schema, contents).unwrap();
        for command in [create, ["release", "get", "census"], ["audit", "release", release.to_str().unwrap()]]
        {
            let (is_done, text) = liar.run(&command);
            assert!(!is_done && text.contains("schema.toml is not a usable schema"), "{command:?}: {text}");
        }
        assert!(wait(Door::open(&liar.engineers_folder, 0)).is_err());
    }
    assert!(when_missing.contains("There is no public/schema.toml"), "{when_missing}");
}
