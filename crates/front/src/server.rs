//! Starting a front.

use std::{convert::Infallible, sync::Arc};

use anyhow::Context;
use axum::{Json, Router, routing::get};
use host::Clock;
use hyper::service::service_fn;
use ledger_client::Ledger;
use protocol::service::STATUS_PATH;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer},
    server::NoServerSessionStorage,
};
use transport::{Client, Limits, listen, serve, serve_tls_service};

use crate::{
    Config, batcher::Batcher, dispatch::Dispatcher, engineers, mirror::Mirror, phones::Phones, public,
};

/// Serves until SIGTERM or SIGINT.
pub async fn run(config: Config) -> anyhow::Result<()> {
    let tls =
        tls(&config).context("the front's certificate or key is unusable; run `tally init` for new ones")?;
    let (listener, status_listener) = (listen(&config.listen).await?, listen(&config.listen_status).await?);
    let clock = Clock::new(config.clock_plan.as_deref())?;
    let ledger = Ledger::new(config.ledger, config.token.clone());
    let mirror = Mirror::follow(ledger.clone(), Arc::new(config.trust), clock);

    let client = Client::plain().with_token(config.token.clone());
    let batcher = |addresses| Batcher::start(Dispatcher::new(client.clone(), addresses));
    let groups = config.groups.into_iter().map(|group| (group.id, batcher(group.addresses))).collect();
    let others = public::router(mirror.clone(), ledger.clone()).merge(engineers::router(
        mirror.clone(),
        ledger,
        config.grants,
    ));
    let phones = Arc::new(Phones::new(mirror.clone(), groups, others));
    let service = service_fn(move |request| {
        let phones = phones.clone();
        async move { Ok::<_, Infallible>(phones.answer(request).await) }
    });

    tokio::spawn(serve(status_listener, config.token.guard(status(mirror))));
    tokio::spawn(serve_tls_service(listener, Arc::new(tls), service, Limits::default()));
    tracing::info!(listen = config.listen, "started");
    host::shutdown_signal().await;
    Ok(())
}

fn tls(config: &Config) -> anyhow::Result<ServerConfig> {
    let chain = config.certificate_der_hex.iter().map(|der| hex::decode(der).map(CertificateDer::from));
    let key = PrivatePkcs8KeyDer::from(hex::decode(&config.key_der_hex)?);
    let mut tls = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain.collect::<Result<_, _>>()?, key.into())?;
    // A resumed session would link one day's check-in to the next.
    tls.session_storage = Arc::new(NoServerSessionStorage {});
    tls.send_tls13_tickets = 0;
    Ok(tls)
}

fn status(mirror: Mirror) -> Router {
    let report = move || async move {
        let position = mirror.read(|catalog| catalog.position().clone());
        Json(serde_json::json!({
            "log_size": position.as_ref().map(|position| position.size()),
            "witnessed_time": position.as_ref().map(|position| position.time()),
            "has_offer": mirror.look(|log| log.views.is_some()).unwrap_or(false),
        }))
    };
    Router::new().route(STATUS_PATH, get(report))
}
