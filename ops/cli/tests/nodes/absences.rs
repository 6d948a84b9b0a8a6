//! A node that cannot tell whether something exists must not say that it is gone.

use anyhow::ensure;
use digests::{Inquiry, Proof};
use protocol::{decode, service::UNPUBLISHED_PATH};
use transport::{Bytes, Client, Method, Party, StatusCode};

use crate::{
    stage::{PATIENCE, Stage, eventually},
    tap::losing,
    triple::{folder, nodes, settings, wipe},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_the_log_and_no_configuration_says_of_nothing_that_it_is_gone() {
    let stage = Stage::start().await;
    let header = stage.save_some().await[0].header;
    stage.go_to(3).await;
    stage.assert_whole(1).await;
    let log_size = eventually("the log", async || stage.log().await).await.position().size();

    let (node, deployment) = (nodes(&stage)[0], stage.cluster.deployment());
    let config = settings(&folder(&stage, node));
    let (withholds, loses) = tokio::sync::watch::channel(true);
    let identity = deployment.identity(stage.all(deployment::Role::Ledger)[0].node()).unwrap();
    let detour =
        |it: &String| (it.clone(), losing("/v1/config", it.clone(), identity.clone(), loses.clone()));
    wipe(node);
    stage.divert(&[node], config.ledger.iter().map(detour));
    node.start().unwrap();
    eventually("it to read the log", async || {
        let read = stage.cluster.status(node).await?.log_size.unwrap_or(0);
        ensure!(read >= log_size, "it has read {read} of {log_size} entries");
        Ok(())
    })
    .await;

    let client = Client::holding(deployment.operator_token().unwrap().shown_to(Party::Aggregator));
    let get = async |path| client.call(Method::GET, &config.listen_host, path, Bytes::new(), PATIENCE).await;
    let inquiry = Inquiry { key: header.key, slot: header.slot, prefix: 0, size: log_size }.path();
    for path in [&inquiry[..], UNPUBLISHED_PATH] {
        let answer = get(path).await.unwrap();
        assert_eq!(answer.status, StatusCode::SERVICE_UNAVAILABLE, "{path} gives {:?}", answer.body);
    }
    withholds.send_replace(false);
    let answer = eventually("a verdict", async || anyhow::Ok(get(&inquiry).await?.ok()?)).await;
    assert!(decode::<Option<Proof>>(&answer.body).unwrap().is_some(), "it says that there is no list");
}
