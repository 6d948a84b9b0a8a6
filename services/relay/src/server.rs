//! Starting a relay.

use std::{sync::Arc, time::Duration};

use anyhow::ensure;
use axum::{Json, Router, routing::get};
use protocol::service::STATUS_PATH;
use serving::{Callers, Certificates, Threads, Tls};
use transport::{Limits, health_routes, listen, serve, serve_as};

use crate::{Config, fronts::Fronts, mirror::Mirror, phones::Phones};

/// Longer rounds fill the vector lanes and keep the caches warm, but a check-in waits for four of them.
const ROUND: Duration = Duration::from_millis(3);

/// Serves until SIGTERM or SIGINT, and then drains.
pub async fn run(config: Config) -> anyhow::Result<()> {
    ensure!(!config.fronts.is_empty(), "the relay knows of no front; they are listed in public/fronts.txt");
    for front in &config.preferred_fronts {
        ensure!(
            config.fronts.contains(front),
            "{front} cannot be preferred: the fronts are {}",
            config.fronts.join(", ")
        );
    }
    config.trust.ledger.check()?;
    let certificates = Certificates::watch(&config.certificates)?;
    let tls = Tls::new(&certificates, Callers::Phones)?;
    let (to_fronts, threads) = (config.tls_to_fronts()?.into(), Arc::new(Threads::with_rounds_of(ROUND)?));
    let listener = threads.listen(&config.listen).await?;
    let (status_listener, identity) = (listen(&config.listen_status).await?, config.identity());

    // Here and not on the serving threads, where each step of a bundle would wait for a round of handshakes.
    let fronts = Fronts::start(config.fronts, &config.preferred_fronts, &to_fronts);
    let simulation = config.clock_plan.map(platform::Clock::follow).transpose()?;
    let mirror = Mirror::follow(fronts.clone(), config.trust.into(), simulation);
    let phones = Arc::new(Phones::new(fronts, mirror));
    let health = health_routes(certificates.monitored_with(phones.clone()), None);
    let status = status(phones.clone(), certificates).merge(health);
    match identity {
        Some(identity) => tokio::spawn(serve_as(status_listener, identity, status)),
        None => tokio::spawn(serve(status_listener, status)),
    };
    threads.first().spawn(serving::serve(listener, tls, phones.clone(), Limits::default(), threads.clone()));
    tracing::info!(listen = config.listen, "started");
    platform::shutdown_signal().await;
    phones.drain.run().await;
    Ok(())
}

fn status(phones: Arc<Phones>, certificates: Arc<Certificates>) -> Router {
    let report = move || async move {
        let (size, time) = phones.mirror.position().filter(|_| phones.has_started()).unzip();
        let waiting_for = time.is_none().then_some("waits for a front with a witnessed checkpoint");
        Json(serde_json::json!({
            "log_size": size,
            "witnessed_time": time,
            "waiting_for": waiting_for,
            "problems": Vec::from_iter(certificates.problems().into_iter().chain(phones.problem())),
        }))
    };
    Router::new().route(STATUS_PATH, get(report))
}
