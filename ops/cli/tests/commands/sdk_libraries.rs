//! What an app's engineer gets before any server runs: typed calls, a small library, and HTTPS that does not name the phone.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    process::Command,
    sync::Arc,
    thread,
};

use rustls::{HandshakeKind, ServerConfig, ServerConnection, StreamOwned, pki_types::PrivatePkcs8KeyDer};

use crate::{
    apps::{generated, kotlin, kotlin_compiler, python, python_interpreter},
    outsiders::run,
    site::{Site, repository},
};

#[test]
fn the_library_that_apps_ship_is_under_three_megabytes() {
    generated();
    let bytes = fs::metadata(repository("target/sdk/python/tally_sdk/libtally_sdk.so")).unwrap().len();
    assert!(bytes < 3_000_000, "it has {bytes} bytes; journal/sdk-size.md says where to look");
}

#[test]
fn an_apps_own_tests_read_back_what_it_recorded() {
    let site = Site::initialised();
    for (name, options, column) in
        [("sender", ", max_groups_contributed = 2", "sender"), ("day", "", "event_date")]
    {
        let cap = if options.is_empty() { "" } else { ", contribution_bounds_per_group => (0, 2)" };
        let sql = format!(
            "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1{options}) {column}, COUNT(*{cap}) AS seen
            FROM warnings WHERE score > 5 GROUP BY {column}"
        );
        fs::write(site.path(&format!("{name}.sql")), sql).unwrap();
        site.ok(&format!("sdk job {name}.sql {name}.job"));
    }
    fs::copy(repository("examples/jobs/new-scam-domains.sql"), site.path("domains.sql")).unwrap();
    site.ok("sdk job domains.sql domains.job");
    site.fails("sdk job day.sql sender.sql", "must end with .job");
    run(&mut python(&site, "client/sdk/tests/typed_calls.py"));
    run(&mut kotlin(&site, "typed.TypedCallsKt"));
}

#[test]
fn a_misspelt_column_or_value_does_not_compile_in_kotlin() {
    let output = tempfile::tempdir().unwrap();
    assert_refuses_the_marked_lines(&mut kotlin_compiler(output.path()), "Mistakes.kt");
}

/// The checker also reads the generated files and the example app, and must find nothing in those.
#[test]
fn a_misspelt_column_or_value_fails_a_type_checker_in_python() {
    let mut mypy = python_interpreter();
    mypy.args(["-m", "mypy", "--strict", "--cache-dir=/dev/null"]).arg(repository("examples/sdk/app.py"));
    mypy.args(["events.py", "awkward.py"].map(|file| generated().join(file)));
    assert_refuses_the_marked_lines(&mut mypy, "mistakes.py");
}

#[test]
fn calls_are_generated_from_the_deployments_schema_unless_given_another() {
    let site = Site::empty();
    site.fails("sdk generate swift", "tally init");
    site.fails("sdk generate swift --schema @Cargo.toml", "not a usable schema");
    site.ok("init --schema @client/sdk/tests/awkward.toml");
    assert!(site.ok("sdk generate swift").contains("case none_ = \"none\""));
    site.fails("sdk generate kotlin --package com.example.", "com.example.metrics");
}

#[test]
fn a_server_cannot_mark_a_phone_with_a_cookie_or_a_session_ticket() {
    let site = Site::initialised();
    let host = site.loopback.address();
    let certified = rcgen::generate_simple_self_signed([host.clone()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(certified.signing_key.serialize_der());
    let tls = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.der().clone()], key.into());
    let (tls, listener) = (Arc::new(tls.unwrap()), TcpListener::bind((host, 0)).unwrap());
    fs::write(site.path("tally-local/public/relays.txt"), listener.local_addr().unwrap().to_string())
        .unwrap();
    let mut apps = [python(&site, "client/sdk/tests/marked.py"), kotlin(&site, "marked.MarkedKt")];

    let (sender, seen) = std::sync::mpsc::channel();
    thread::spawn(move || {
        for socket in listener.incoming() {
            let mut stream = StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket.unwrap());
            let lines = BufReader::new(&mut stream).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            sender.send((stream.conn.handshake_kind(), head)).unwrap();
            let answer = "HTTP/1.1 503 \r\nSet-Cookie: mark=1; Path=/\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
            stream.write_all(answer.as_bytes()).ok();
        }
    });
    for app in &mut apps {
        let said = run(app);
        assert!(
            said.to_lowercase().matches("certif").count() >= 3,
            "a stranger's certificate was taken: {said}"
        );
    }
    fs::write(site.path("tally-local/public/ca.pem"), certified.cert.pem()).unwrap();
    for app in &mut apps {
        assert_eq!(run(app), "the front did not answer (HTTP status 503)\n".repeat(3));
    }

    let requests: Vec<_> = seen.try_iter().filter(|(_, head)| !head.is_empty()).collect();
    assert_eq!(requests.len(), 3 * apps.len());
    for (handshake, head) in requests {
        assert_ne!(handshake, Some(HandshakeKind::Resumed));
        let is_the_same_for_all = |line: &String| {
            ["Host: ", "Connection: ", "Accept-Encoding: "].iter().any(|it| line.starts_with(it))
                || line == "User-Agent: tally"
        };
        assert!(head[1..].iter().all(is_the_same_for_all), "{head:?}");
    }
}

#[track_caller]
fn assert_refuses_the_marked_lines(checker: &mut Command, file: &str) {
    let path = repository("client/sdk/tests").join(file);
    let source = fs::read_to_string(&path).unwrap();
    let marked = (1..).zip(source.lines()).filter(|(_, line)| line.contains(" refused: "));
    let marked: BTreeSet<_> = marked.map(|(number, _)| format!("{file}:{number}")).collect();

    let output = checker.arg(path).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    // Both checkers begin a complaint with `folder/file:line:`.
    let place = |line: &str| {
        let mut parts = line.split_once(": error: ")?.0.rsplit('/').next()?.split(':');
        Some(format!("{}:{}", parts.next()?, parts.next()?))
    };
    assert!(!output.status.success() && !marked.is_empty(), "{said}");
    assert_eq!(said.lines().filter_map(place).collect::<BTreeSet<_>>(), marked, "{said}");
}
