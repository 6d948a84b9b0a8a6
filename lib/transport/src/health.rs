//! What every role tells its monitors: `/livez`, `/readyz`, and `/metrics` in Prometheus's text format.

use std::{fmt::Write, sync::Arc};

use axum::{Router, extract::State, http::header::CONTENT_TYPE, response::IntoResponse, routing::get};
use http::StatusCode;
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::{Callers, Party};

/// A node that can say how it is. Its methods may block. Nothing that they say may depend on a phone's counts (P7).
pub trait Health: Send + Sync + 'static {
    /// Whether it is doing its whole part, so that one of its fellows may be stopped.
    fn is_ready(&self) -> bool;

    /// Writes its metrics.
    fn measure(&self, metrics: &mut Metrics);
}

/// A page of metrics. Each name is given without the `tally_` with which they all begin.
#[derive(Default)]
pub struct Metrics(String);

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

impl Metrics {
    /// A metric with one value.
    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.describe(name, "gauge", help);
        self.sample(name, value);
    }

    /// How far the node has followed the ledger.
    pub fn log(&mut self, entries: u64, witnessed_time: u64) {
        self.gauge("log_entries", "Entries in the newest checkpoint that it has.", entries);
        self.gauge("witnessed_time_seconds", "The time of that checkpoint.", witnessed_time);
    }

    /// Begins a metric of any `kind`. Its samples come next.
    pub fn describe(&mut self, name: &str, kind: &str, help: &str) {
        _ = writeln!(self.0, "# HELP tally_{name} {help}\n# TYPE tally_{name} {kind}");
    }

    /// `series` is a name, and then any labels in braces.
    pub fn sample(&mut self, series: &str, value: impl std::fmt::Display) {
        _ = writeln!(self.0, "tally_{series} {value}");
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
        let mut metrics = Metrics::default();
        metrics.gauge("ready", "Whether /readyz says yes.", node.is_ready().into());
        metrics.describe(
            "log_lines_dropped_total",
            "counter",
            "Log lines that standard error would not take.",
        );
        metrics.sample("log_lines_dropped_total", platform::dropped_log_lines());
        node.measure(&mut metrics);
        metrics.0
    });
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], page.await.ok_or(StatusCode::SERVICE_UNAVAILABLE)?))
}
