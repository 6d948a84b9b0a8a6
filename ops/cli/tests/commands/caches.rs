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
        let mut zipped = GzEncoder::new(Vec::new(), Compression::fast());
        zipped.write_all(if uri == "/log/checkpoint" { &checkpoint } else { &answer.body }).unwrap();
        let status = if uri.path().contains("/000.p/") { StatusCode::NOT_FOUND } else { answer.status };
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
