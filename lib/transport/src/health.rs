//! What every role tells its monitors: `/livez`, `/readyz`, and `/metrics` in Prometheus's text format.

use std::sync::Arc;

use axum::{Router, extract::State, http::header::CONTENT_TYPE, response::IntoResponse, routing::get};
use http::StatusCode;
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::{Callers, Metrics, Party};

/// A node that can say how it is. Its methods may block. Nothing that they say may depend on a phone's counts (P7).
pub trait Health: Send + Sync + 'static {
    /// Whether it is doing its whole part, so that one of its fellows may be stopped.
    fn is_ready(&self) -> bool;

    /// Writes its metrics.
    fn measure(&self, metrics: &mut Metrics);
}

/// Asks a node one question at a time.
#[derive(Clone)]
struct Probe(Arc<Mutex<Arc<dyn Health>>>);

/// The routes of `node`. The probes tell one bit, and are open. `/metrics` is for the monitor, unless the node
/// has no `callers` because another party runs it.
pub fn health_routes(node: Arc<dyn Health>, callers: Option<&Callers>) -> Router {
    // One for each route, so that slow metrics do not hold up readiness.
    let probe = || Probe(Arc::new(Mutex::new(node.clone())));
    let mut routes = Router::new().route("/metrics", get(metrics).with_state(probe()));
    if let Some(callers) = callers {
        routes = callers.guard(&[Party::Monitor], routes);
    }
    let routes = routes.route("/livez", get(async || "live\n"));
    routes.route("/readyz", get(readiness).with_state(probe()))
}

impl Probe {
    /// Anyone may probe, so probes wait their turn here, where one whose caller hangs up is forgotten. They must not
    /// fill the pool of blocking threads, which the node needs for its own work.
    async fn ask<T: Send + 'static>(self, look: fn(&dyn Health) -> T) -> Option<T> {
        let node = self.0.lock_owned().await;
        spawn_blocking(move || look(&**node)).await.ok()
    }
}

async fn readiness(State(probe): State<Probe>) -> impl IntoResponse {
    match probe.ask(|node| node.is_ready()).await {
        Some(true) => (StatusCode::OK, "ready\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready; `tally status` says why\n"),
    }
}

async fn metrics(State(probe): State<Probe>) -> Result<impl IntoResponse, StatusCode> {
    let page = probe.ask(|node| {
        let mut metrics = Metrics::new();
        metrics.gauge("ready", "Whether /readyz says yes.", node.is_ready().into());
        metrics.counter(
            "log_lines_dropped_total",
            "Log lines that standard error would not take.",
            platform::dropped_log_lines(),
        );
        node.measure(&mut metrics);
        metrics.text()
    });
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], page.await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?))
}
