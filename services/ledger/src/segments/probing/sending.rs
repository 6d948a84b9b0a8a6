//! Sending a probe in each way that a phone may send an upload.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::http::{Request, header};
use bytes::Bytes;
use ohttp_codec::KeyConfig;
use probe::ANSWER;
use protocol::PublicKey;
use transport::{Client, Method};

/// Longer than a front waits for a group.
const PATIENCE: Duration = Duration::from_secs(10);
const UPLOAD_PATH: &str = "/v1/upload";

/// Fails unless `probe` is answered when it goes bare, and also through the `gateway` if one is on offer.
pub async fn both_ways(
    client: &Client,
    address: &str,
    probe: Bytes,
    gateway: Option<PublicKey>,
) -> Result<()> {
    let bare = async {
        let answer = client.call(Method::POST, address, UPLOAD_PATH, probe.clone(), PATIENCE).await?;
        ensure!(answer.ok()?.body == ANSWER[..], "{address} gives a wrong answer");
        Ok(())
    };
    let through_gateway = async {
        let Some(key) = gateway else { return Ok(()) };
        encapsulated(client, address, probe.clone(), key)
            .await
            .context("the gateway for Oblivious HTTP fails")
    };
    tokio::try_join!(bare, through_gateway).map(drop)
}

async fn encapsulated(client: &Client, address: &str, probe: Bytes, key: PublicKey) -> Result<()> {
    let inner = ohttp_codec::Request { path: UPLOAD_PATH.into(), body: Some(probe) };
    let (sealed, exchange) = KeyConfig::of(key).encapsulate(&inner).context("its key is unusable")?;
    let request = Request::post(ohttp_codec::PATH)
        .header(header::HOST, address)
        .header(header::CONTENT_TYPE, ohttp_codec::REQUEST_TYPE)
        .body(sealed.into())?;
    let answer = exchange.open(&client.send(address, request, PATIENCE).await?.ok()?.body);
    ensure!(answer.is_some_and(|answer| answer.body == ANSWER[..]), "{address} gives a wrong answer");
    Ok(())
}
