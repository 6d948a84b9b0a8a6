//! Each request, with nothing going wrong but the caller.

use bytes::Bytes;
use ledger_client::{Ledger, LedgerError, Visibility};
use platform::Seed;
use protocol::{Build, Entry, Hash, LogPosition, LogUpdate, MAX_ENTRY_BYTES, Slot, Subject, decode, encode};
use tlog::{Checkpoint, Signer, Tree};
use transport::{Method, Party, RoleToken, StatusCode};

use crate::rig::{Cluster, Port, Process, START, endorsers, entries, eventually};

#[tokio::test]
async fn entries_are_appended_once_through_any_replica_and_served_by_all() {
    let cluster = Cluster::new().started();
    cluster.is_waiting_for("no build is logged").await;
    for (n, batch) in [entries([0, 1, 0]), entries([1, 2]), entries([3, 0])].iter().enumerate() {
        eventually("an append", async || cluster.replica(n).append(batch).await.ok()).await;
        let (log, _) = cluster.log(&cluster.replica(n), |_| true).await;
        assert_eq!(log.entries().len(), n + 2, "an answer means that they are witnessed");
    }
    for n in 0..3 {
        cluster.assert_serves(n, &entries(0..4)).await;
    }
    let status = cluster.status(0).await.unwrap();
    assert_eq!(status.log_size, Some(4));
    assert!(status.witnessed_time >= Some(START));
}

#[tokio::test]
async fn a_long_log_comes_in_pages() {
    let cluster = Cluster::new().started();
    let large = |n| {
        Entry::Build(Build { measurement: Hash([n; 32]), commit: "x".repeat(60_000), compilers: Vec::new() })
    };
    let all: Vec<_> = (0..50).map(large).collect();
    cluster.append(&all).await;
    cluster.assert_serves(1, &all).await;
    let first = async || cluster.call(1, Method::GET, "/v1/follow/0/0", Vec::new()).await?.ok().ok();
    let page: LogUpdate = decode(&eventually("a page", first).await.body).unwrap();
    assert!(page.size == 50 && page.entries.len() < 25);
}

#[tokio::test]
async fn an_idle_log_is_cosigned_again_as_protocol_time_passes() {
    let cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    cluster.set_clock(START + 3_600, 7_200.0);
    let (log, _) = cluster.log(&cluster.ledger(), |log| log.position().time() > START + 4 * 3_600).await;
    assert_eq!(log.entries().len(), 1);
}

#[tokio::test]
async fn a_blob_can_be_read_at_once_from_every_replica_but_only_from_its_own_shelf() {
    let cluster = Cluster::new().started();
    let large: Bytes = (0..5_000_001u32).flat_map(u32::to_le_bytes).collect();
    let repeating = Bytes::from(vec![7; 3 << 20]);
    for blob in [Bytes::new(), Bytes::from("numbers"), repeating, large] {
        let put = async || cluster.ledger().put_blob(Visibility::Private, blob.clone()).await.ok();
        let name = eventually("a stored blob", put).await;
        for n in 0..3 {
            let get = async |shelf| {
                eventually("an answer", async || cluster.replica(n).blob(shelf, &name).await.ok()).await
            };
            assert!(get(Visibility::Private).await == Some(blob.clone()));
            assert!(get(Visibility::Public).await.is_none());
        }
    }
}

#[tokio::test]
async fn bad_requests_are_refused_and_change_nothing() {
    let cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    cluster.assert_serves(0, &entries([0])).await;
    let with_good_one = |bad: Vec<u8>| encode(&vec![encode(&entries([1])[0]), bad]);
    for (method, path, body, code) in [
        (Method::POST, "/v1/entries", vec![0xff; 20], "malformed"),
        (Method::POST, "/v1/entries", with_good_one(Vec::new()), "entry_size"),
        (Method::POST, "/v1/entries", with_good_one(vec![1; MAX_ENTRY_BYTES + 1]), "entry_size"),
        (Method::POST, "/v1/entries", vec![1; 5 << 20], "too_large"),
        (Method::PUT, "/v1/blobs/attic", vec![1], "no_shelf"),
        (Method::GET, "/v1/blobs/public/xyz", Vec::new(), "bad_hash"),
    ] {
        let refusal = cluster.call(0, method, path, body).await.unwrap().ok().err().unwrap();
        assert_eq!(refusal.code, code);
    }
    let beyond = cluster.call(0, Method::GET, &format!("/v1/follow/{0}/{0}", u64::MAX), Vec::new()).await;
    assert_eq!(beyond.unwrap().status, StatusCode::SERVICE_UNAVAILABLE);
    let stranger = Ledger::new(vec![cluster.config(0).listen], &RoleToken::generate());
    assert!(
        stranger.append(&entries([2])).await.unwrap_err().to_string().contains("does not know this token")
    );
    // One that does not care whom it has reached.
    let stranger = cluster.identity(Party::Ledger).client().with_token(transport::BearerToken::generate());
    let (address, body) = (cluster.config(0).listen, encode(&vec![encode(&entries([2])[0])]));
    let answer = stranger.call(
        Method::POST,
        &address,
        "/v1/entries",
        body.into(),
        std::time::Duration::from_secs(120),
    );
    assert_eq!(answer.await.unwrap().status, StatusCode::UNAUTHORIZED);

    cluster.append(&entries([3])).await;
    cluster.assert_serves(0, &entries([0, 3])).await;
}

#[tokio::test]
async fn a_wrong_configuration_says_what_to_correct() {
    let cluster = Cluster::new();
    let (mut wrong_key, mut no_witness) = (cluster.config(0), cluster.config(0));
    wrong_key.log_seed = Seed::generate();
    no_witness.witnesses.remove("witness-2");
    for (config, words) in [(wrong_key, "`log_seed`"), (no_witness, "add witness-2's address")] {
        assert!(ledger::run(config, std::future::pending()).await.unwrap_err().to_string().contains(words));
    }
}

/// The code of the ledger's last word on `entry` from a front, unless it is logged.
async fn refusal_of(cluster: &Cluster, entry: &Entry) -> Option<String> {
    let front =
        Ledger::new(cluster.ledger().replicas().addresses().to_vec(), &cluster.token.for_role(Party::Front));
    eventually("an answer", async || match front.append(std::slice::from_ref(entry)).await {
        Ok(()) => Some(None),
        Err(LedgerError::Refused(why)) if why.status.is_client_error() => Some(Some(why.code.to_string())),
        Err(_) => None,
    })
    .await
}

#[tokio::test]
async fn one_endorser_can_add_only_so_much_in_a_day_and_takes_nothing_from_the_others() {
    let mut cluster = Cluster::new().started();
    cluster.append(&entries([0])).await;
    let trust = cluster.trust.clone();
    let large = |endorser: usize, salt: u8| {
        let builds = (0..1900u16).map(|n| Subject::Build(Hash::of(&encode(&(salt, n)))));
        Entry::Endorsement(endorsers()[endorser].endorse(&trust, builds.collect(), Slot::at(START).day()))
    };
    let flood = [0, 1, 2, 3, 4, 5].map(|salt| large(0, salt));
    let answers = futures_util::future::join_all(flood.iter().map(|entry| refusal_of(&cluster, entry))).await;
    assert_eq!(answers.iter().flatten().collect::<Vec<_>>(), ["quota_used"; 4]);
    assert_eq!(refusal_of(&cluster, &large(1, 0)).await, None);

    cluster.power_cut(|_| ());
    assert!(refusal_of(&cluster, &large(0, 6)).await.is_some());
    cluster.log(&cluster.ledger(), |_| true).await;
    cluster.set_clock(START + 13 * 3_600, 1.0);
    cluster.log(&cluster.ledger(), |log| log.position().time() >= START + 13 * 3_600).await;
    eventually("a new day", async || refusal_of(&cluster, &large(0, 6)).await.is_none().then_some(())).await;
}

/// The ledger is a stand-in with one history, so that the test needs no disk.
#[tokio::test]
#[ignore = "it takes about 1.2 GB of memory"]
async fn a_follower_that_starts_afresh_can_read_a_log_of_over_a_gibibyte() {
    const SIZE: u64 = 16_500;
    let (cluster, port, entry) = (Cluster::new(), Port::reserve(), Bytes::from(vec![7; MAX_ENTRY_BYTES]));
    let tree: Tree = std::iter::repeat_n(Hash::leaf(&entry), SIZE as usize).collect();
    let head = Checkpoint { origin: "test.example/log".into(), size: SIZE, root: tree.root(SIZE).unwrap() };
    let cosign = |n| Signer::witness(&format!("witness-{n}"), &[n; 32]).cosign(&head, START);
    let checkpoint =
        Signer::log(&head.origin, &[9; 32]).sign(&head) + &(0..3).map(cosign).collect::<String>();
    let page = async move |axum::extract::Path((from, _)): axum::extract::Path<(u64, u64)>| {
        let entries = (from..SIZE).take(17).map(|_| entry.clone()).collect();
        encode(&LogUpdate { checkpoint, size: SIZE, entries })
    };
    let _server = Process::serve(
        &port,
        cluster.identity(Party::Ledger),
        axum::Router::new().route("/v1/follow/{size}/{time}", axum::routing::get(page)),
    );
    let ledger = Ledger::new(vec![port.address.clone()], &cluster.token);
    let read = async || match ledger.follow(LogPosition::default(), &cluster.trust.ledger).await {
        Err(LedgerError::Call(_)) => None,
        read => Some(read),
    };
    assert_eq!(eventually("an answer", read).await.unwrap().0.entries().len() as u64, SIZE);
}

#[tokio::test]
async fn of_models_that_claim_one_version_at_once_only_one_is_logged() {
    let cluster = Cluster::new().started();
    let model =
        |byte| Entry::Model(protocol::Model { version: 1, files: [("w".into(), Hash([byte; 32]))].into() });
    let models = [1, 2, 3].map(model);
    let answers =
        futures_util::future::join_all(models.iter().map(|entry| refusal_of(&cluster, entry))).await;
    assert_eq!(answers.iter().flatten().collect::<Vec<_>>(), ["version_taken"; 2]);
}

#[tokio::test]
async fn the_largest_blob_can_be_read_over_a_link_that_takes_longer_than_a_small_one_may() {
    let (cluster, link) = (Cluster::new().started(), Port::reserve());
    let blob = Bytes::from(vec![7; ledger_client::MAX_BLOB_BYTES]);
    let put = async || cluster.ledger().put_blob(Visibility::Public, blob.clone()).await.ok();
    let (name, replicas) = (eventually("a stored blob", put).await, cluster.ledger().replicas().clone());
    let carry = async move |method: Method, uri: axum::http::Uri| {
        let answer =
            replicas.call(method, uri.path(), Bytes::new(), std::time::Duration::from_secs(60)).await;
        let answer = answer.or(Err(StatusCode::BAD_GATEWAY))?;
        // 80 Mbit/s.
        tokio::time::sleep(std::time::Duration::from_micros(answer.body.len() as u64 / 10)).await;
        Ok::<_, StatusCode>((answer.status, answer.headers, answer.body))
    };
    let _link = Process::serve(&link, cluster.identity(Party::Ledger), axum::Router::new().fallback(carry));
    let far = Ledger::new(vec![link.address.clone()], &cluster.token);
    assert!(
        eventually("the blob", async || far.blob(Visibility::Public, &name).await.ok()).await == Some(blob)
    );
}
