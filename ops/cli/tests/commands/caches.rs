//! Clients, caches and proxies that do what HTTP and C2SP allow, though our own programs do not.

use std::{
    io::Write,
    process::Command,
    sync::{Arc, Mutex},
};

use axum::{Router, http::Uri};
use deployment::{Options, Service};
use flate2::{Compression, write::GzEncoder};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional},
    net::TcpStream,
};
use transport::{Bytes, Method, StatusCode};

use crate::{
    running::{fetch, grow, start, to_front},
    site::{PATIENCE, Site, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_accuses_no_cache_that_compresses_and_drops_partial_tiles() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let checkpoint = fetch(&site, "/log/checkpoint").await.unwrap();
    grow(&site, 0..300).await;
    let (client, front) = to_front(&site);
    let cache = async move |uri: Uri| {
        let answer = client.call(Method::GET, &front, uri.path(), Bytes::new(), PATIENCE).await.unwrap();
        // An object store that allows no listing says the first.
        let gone =
            if uri.path().contains("/entries/") { StatusCode::FORBIDDEN } else { StatusCode::NOT_FOUND };
        let mut zipped = GzEncoder::new(Vec::new(), Compression::fast());
        zipped.write_all(if uri == "/log/checkpoint" { &checkpoint } else { &answer.body }).unwrap();
        let status = if uri.path().contains("/000.p/") { gone } else { answer.status };
        (status, [("content-encoding", "gzip")], zipped.finish().unwrap())
    };
    let listener = transport::listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(transport::serve(listener, Router::new().fallback(cache)));
    // The witnesses would rightly say that its checkpoint is old, so they are not asked.
    let listed = site.ok(&format!("audit entries --json --url http://{address}"));
    assert!(listed.contains("\"offer\"") && !listed.contains("\"model\""), "{listed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_goes_through_the_proxy_and_never_round_it() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let (listener, asked) =
        (transport::listen("127.0.0.1:0").await.unwrap(), Arc::new(Mutex::new(Vec::new())));
    let (proxy, log) = (listener.local_addr().unwrap(), asked.clone());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (mut socket, mut head) = (BufReader::new(socket), String::new());
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            if !head.contains("proxy-authorization: Basic bWU6c2VjcmV0") {
                socket.write_all(b"HTTP/1.1 407 Who\r\ncontent-length: 0\r\n\r\n").await.unwrap();
                continue;
            }
            let target = head.split(' ').nth(1).unwrap().to_owned();
            let mut server = TcpStream::connect(&target).await.unwrap();
            log.lock().unwrap().push(target);
            socket.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut socket, &mut server).await });
        }
    });
    let audit = |url: String| {
        let mut command = site.command("audit");
        let output =
            command.env("NO_PROXY", "").env("HTTPS_PROXY", &url).env("HTTP_PROXY", &url).output().unwrap();
        (
            output.status.success(),
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned(),
        )
    };
    for unusable in [format!("ftp://{proxy}"), format!("http://{proxy} ")] {
        let (passes, said) = audit(unusable);
        assert!(!passes && said.contains("PROXY must be a URL"), "{said}");
    }
    let (passes, said) = audit(format!("http://{proxy}"));
    assert!(!passes && said.contains("407"), "{said}");
    let (passes, said) = audit(format!("http://me:secret@{proxy}"));
    assert!(passes, "{said}");
    let asked = asked.lock().unwrap();
    assert!(
        asked.contains(&to_front(&site).1) && asked.contains(&site.node("witness-1").address(Service::Main))
    );
}

#[test]
fn head_is_answered_as_get_is_and_a_token_may_follow_several_spaces() {
    let site = Site::initialised();
    let _up = site.up();
    eventually(|| site.run("build publish --commit abc123"));
    let curl = |node: &str, path: &str, options: &[&str]| {
        let mut curl = Command::new("curl");
        curl.args([
            "--silent",
            "--noproxy",
            "*",
            "--write-out",
            "\n%{http_code} %{size_download}",
            "--cacert",
        ]);
        let url = format!("https://{}{path}", site.node(node).address(Service::Main));
        let said = curl.arg(site.deployment().ca_path()).args(options).arg(url).output().unwrap().stdout;
        String::from_utf8_lossy(&said).lines().last().unwrap().to_owned()
    };
    for (node, path) in
        [("front-1", "/v1/view/0"), ("front-1", "/.well-known/ohttp-gateway"), ("relay-1", "/v1/view/0")]
    {
        for version in ["--http1.1", "--http2"] {
            eventually(|| match curl(node, path, &["--head", version]) {
                said if said == "200 0" => Ok(()),
                said => Err(format!("{node} {path} {version}: {said}")),
            });
        }
    }
    let token = std::fs::read_to_string(site.path("tally-local/admin/reader.token")).unwrap();
    let header = format!("Authorization: bearer   {}", token.trim());
    assert!(curl("front-1", "/api/jobs", &["--header", &header]).starts_with("200"));
}

/// As Squid does by default.
#[tokio::test(flavor = "multi_thread")]
async fn the_audit_passes_behind_a_proxy_that_tunnels_only_to_https() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let (listener, front) = (transport::listen("127.0.0.1:0").await.unwrap(), to_front(&site).1);
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (mut socket, mut head) = (BufReader::new(socket), String::new());
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            let target = head.split(' ').nth(1).unwrap_or_default();
            let mut server;
            if let Some((address, path)) = target.strip_prefix("http://").and_then(|it| it.split_once('/')) {
                server = TcpStream::connect(address).await.unwrap();
                let request = format!("GET /{path} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
                server.write_all(request.as_bytes()).await.unwrap();
            } else if target == front {
                server = TcpStream::connect(target).await.unwrap();
                socket.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            } else {
                _ = socket.write_all(b"HTTP/1.1 403 No\r\ncontent-length: 0\r\n\r\n").await;
                continue;
            }
            tokio::spawn(async move { copy_bidirectional(&mut socket, &mut server).await });
        }
    });
    let audit = |proxies: &[&str], exempt: &str| {
        let mut command = site.command("audit");
        for name in ["http_proxy", "https_proxy", "all_proxy", "no_proxy"] {
            command.env_remove(name).env_remove(name.to_uppercase());
        }
        command.envs(proxies.iter().map(|name| (name, &url))).env("NO_PROXY", exempt).output().unwrap()
    };
    let forwarded = audit(&["HTTPS_PROXY", "HTTP_PROXY"], "");
    assert!(forwarded.status.success(), "{forwarded:?}");
    let refused = audit(&["HTTPS_PROXY"], "");
    assert!(!refused.status.success() && format!("{refused:?}").contains("answers 403"), "{refused:?}");
    let witnesses = [1, 2, 3, 4].map(|it| site.node(&format!("witness-{it}")).address(Service::Main));
    let direct = audit(&["HTTPS_PROXY"], &witnesses.join(","));
    assert!(direct.status.success(), "{direct:?}");
}

#[test]
fn no_cache_may_keep_a_relays_view_and_the_gateway_reads_its_media_type_in_any_case() {
    let stage = crate::stage::Stage::serving("");
    let (client, front) = to_front(&stage.site);
    let relay = stage.site.node("relay-1").address(Service::Main);
    let absent = format!("/v1/blobs/{}", protocol::Hash::default());
    for (path, status) in [("/v1/view/0", 200), (ohttp_codec::PATH, 200), (&absent, 404)] {
        let answer = stage.runtime.block_on(crate::running::persist(async || {
            let answer = client.call(Method::GET, &relay, path, Bytes::new(), PATIENCE).await?;
            anyhow::ensure!(answer.status == status, "{path}: {}", answer.status);
            Ok(answer)
        }));
        assert_eq!(answer.headers.get("cache-control").expect(path), "no-store");
    }
    for (kind, is_ours) in
        [("Message/OHTTP-req", true), ("message/ohttp-req ; a=b", true), ("message/ohttp", false)]
    {
        let client = client.clone().with_header("content-type", axum::http::HeaderValue::from_static(kind));
        let answer = client.call(Method::POST, &front, ohttp_codec::PATH, "junk".into(), PATIENCE);
        let status = stage.runtime.block_on(answer).unwrap().status;
        assert_eq!(status != StatusCode::UNSUPPORTED_MEDIA_TYPE, is_ours, "{kind}");
    }
}
