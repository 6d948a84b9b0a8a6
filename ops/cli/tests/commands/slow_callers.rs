//! Holders of a token who keep requests to the API open.

use axum::body::Bytes;
use deployment::Options;
use front::api::Role;
use futures_util::{StreamExt, stream::FuturesUnordered};
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::TlsConnector;
use transport::Method;

use crate::{
    running::{persist, start, to_front},
    site::{PATIENCE, Site, eventually},
};

/// Begins to post a job, and gives what waits for the answer's status. Spaces go on arriving, so the front sees no idle client.
async fn unfinished_job(site: &Site, token: &str) -> tokio::task::JoinHandle<String> {
    let stream = TcpStream::connect(to_front(site).1).await.unwrap();
    let (host, tls) =
        (stream.peer_addr().unwrap().ip(), TlsConnector::from(site.deployment().tls().unwrap()));
    let (answer, mut request) = tokio::io::split(tls.connect(host.into(), stream).await.unwrap());
    let head = format!(
        "POST /api/jobs HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\nContent-Length: 9000000\r\n\r\n"
    );
    request.write_all(head.as_bytes()).await.unwrap();
    tokio::spawn(async move {
        while request.write_all(&[b' '; 16_000]).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
    });
    tokio::spawn(async {
        BufReader::new(answer).lines().next_line().await.ok().flatten().unwrap_or_default()
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn one_tokens_open_requests_are_few_keep_nobody_out_and_end_when_it_is_revoked() {
    let site = Site::empty();
    let _cluster = start(&site, Options::default()).await;
    let leaver = site.ok("token create leaver --role engineer").trim().to_owned();
    eventually(|| site.run(&format!("job list --token {leaver}")));
    let mut open = FuturesUnordered::new();
    for _ in 0..33 {
        open.push(unfinished_job(&site, &leaver).await);
    }
    // Bodies are read one at a time. On a slow machine one may time out before the last request has come, and is replaced.
    loop {
        let status = timeout(PATIENCE, open.next()).await.unwrap().unwrap().unwrap();
        if !status.contains("408") {
            assert!(status.contains("503"), "the request past the limit got {status:?}");
            break;
        }
        open.push(unfinished_job(&site, &leaver).await);
    }

    let (client, front) = to_front(&site);
    let engineer = client.with_token(site.deployment().token(Role::Engineer).unwrap());
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) COUNT(*) FROM check_ins";
    let body = Bytes::from(json!({ "name": "plain", "sql": sql }).to_string());
    let create = async || {
        anyhow::Ok(engineer.call(Method::POST, &front, "/api/sql/jobs", body.clone(), PATIENCE).await?.ok()?)
    };
    assert_eq!(persist(create).await.headers["cache-control"], "no-store");

    tokio::task::block_in_place(|| site.ok("token revoke leaver"));
    let statuses: Vec<_> = timeout(PATIENCE, open.map(Result::unwrap).collect()).await.unwrap();
    let ended: Vec<_> = statuses.iter().filter(|it| !it.contains("408")).collect();
    assert!(!ended.is_empty() && ended.iter().all(|it| it.contains("401")), "{statuses:?}");
}
