//! A front that serves models' files to anyone.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn strangers_who_ask_for_made_up_blobs_keep_no_phone_from_a_model() {
    let stage = Stage::serving(1);
    let (site, deployment) = (&stage.site, stage.site.deployment());
    let (ledger, weights) = (deployment.ledger().unwrap(), transport::Bytes::from_static(b"weights"));
    let hash =
        persist(async || ledger.put_blob(ledger_client::Visibility::Public, weights.clone()).await).await;
    let model = [Entry::Model(Model { version: 1, files: [("weights".into(), hash)].into() })];
    persist(async || ledger.append(&model).await).await;
    // It is on the front's disk, and not yet in its memory.
    let spare = deployment.machine("front-1").data(Role::Front).join(format!("public-{hash}"));
    persist(async || fs::metadata(&spare)).await;

    // Each stranger now holds his turn for as long as he can.
    stage.cluster.with_role(Role::Ledger).for_each(|process| process.pause());
    let was_refused = tokio::sync::Notify::new();
    let stranger = async |number: u32| {
        loop {
            let refusal = fetch(site, &format!("/v1/blobs/{number:064x}")).await.unwrap_err();
            if refusal.to_string().contains("too many blobs") {
                was_refused.notify_one();
            }
        }
    };
    let phone = async {
        was_refused.notified().await;
        fetch(site, &format!("/v1/blobs/{hash}")).await
    };
    tokio::select! {
        _ = futures_util::future::join_all((0..20).map(stranger)) => unreachable!(),
        fetched = phone => assert_eq!(fetched.expect("the strangers kept a phone from its model"), weights),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn short_requests_that_name_a_large_file_take_only_so_much_of_a_fronts_memory() {
    let stage = Stage::serving(1);
    let deployment = stage.site.deployment();
    let (ledger, file) = (deployment.ledger().unwrap(), transport::Bytes::from(vec![7; 16 << 20]));
    let hash = persist(async || ledger.put_blob(ledger_client::Visibility::Public, file.clone()).await).await;
    let status = format!("/proc/{}/status", stage.cluster.process("front-1").unwrap().pid().unwrap());
    let peak_mib = || {
        let status = fs::read_to_string(&status).unwrap();
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap()
            >> 10
    };
    let (before, (client, front)) = (peak_mib(), crate::running::to_front(&stage.site));
    let client = client.with_token(deployment.token(api::Role::Publisher).unwrap());
    let body =
        transport::Bytes::from(serde_json::json!({ "measurement": hash, "commit": "large" }).to_string());
    let publish = async || {
        let answer =
            client.call(transport::Method::POST, &front, "/api/builds", body.clone(), crate::site::PATIENCE);
        anyhow::Ok(answer.await?.ok()?)
    };
    futures_util::future::join_all((0..100).map(|_| persist(publish))).await;
    assert!(peak_mib() - before < 500, "the front grew by {} MiB", peak_mib() - before);
}
