//! A page of metrics, and histograms of latency.
//!
//! Nothing here is global, since the simulator runs every server in one process. Each page is made when it is asked for.

use std::{
    fmt::{self, Display},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet, prometheus_text},
    metrics::{MetricType, TypedMetric, counter::ConstCounter, gauge::ConstGauge},
    registry::{Metric, Registry},
};

/// The upper ends of a [`Latency`]'s buckets, but for the last. An alert reads the one of 250.
const BUCKETS_MS: [u64; 12] = [1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000];

/// A page of metrics. Each name is given without the `tally_` with which they all begin, and each help is a sentence.
pub struct Metrics(Registry);

/// A histogram of how long something took. Clones count together.
///
/// The library's own takes a lock from `parking_lot`, which the simulator cannot replay, and counts only one thing at a time.
#[derive(Clone, Debug, Default)]
pub struct Latency(Arc<Buckets>);

#[derive(Debug, Default)]
struct Buckets {
    counts: [AtomicU64; BUCKETS_MS.len() + 1],
    total_us: AtomicU64,
}

/// Counts the time until it is dropped, so that work which fails or is given up counts too.
#[must_use]
pub struct Timer(Latency, Instant);

/// A metric for each value of one label, in the order given.
#[derive(Debug)]
struct Labelled<M>(&'static str, Vec<(String, M)>);

impl Metrics {
    pub(crate) fn new() -> Self {
        Self(Registry::with_prefix("tally"))
    }

    /// In Prometheus's text format.
    pub(crate) fn text(&self) -> String {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.0).expect("a string takes any text");
        text
    }

    /// A metric with one value.
    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstGauge::new(value));
    }

    /// The same with a value for each `label`.
    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl Display, u64)>,
    ) {
        self.add(name, help, Labelled::of(label, values, ConstGauge::new));
    }

    /// A count that only grows. Its name ends in `_total`.
    pub fn counter(&mut self, name: &str, help: &str, count: u64) {
        self.add(name, help, ConstCounter::new(count));
    }

    /// The same with a count for each `label`.
    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        counts: impl IntoIterator<Item = (impl Display, u64)>,
    ) {
        self.add(name, help, Labelled::of(label, counts, ConstCounter::new));
    }

    /// Its name ends in `_seconds`.
    pub fn latency(&mut self, name: &str, help: &str, latency: &Latency) {
        self.add(name, help, latency.clone());
    }

    /// How far the node has followed the ledger.
    pub fn log(&mut self, entries: u64, witnessed_time: u64) {
        self.gauge("log_entries", "Entries in the newest checkpoint that it has.", entries);
        self.gauge("witnessed_time_seconds", "The time of that checkpoint.", witnessed_time);
    }

    /// The library adds a counter's suffix and the help's full stop. Callers spell both out, so that a search finds each name.
    fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        let suffix = if matches!(metric.metric_type(), MetricType::Counter) { "_total" } else { "" };
        self.0.register(name.strip_suffix(suffix).unwrap_or(name), help.trim_end_matches('.'), metric);
    }
}

impl EncodeMetric for Latency {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let ends = BUCKETS_MS.iter().map(|end| *end as f64 / 1e3).chain([f64::INFINITY]);
        let buckets = Vec::from_iter(ends.zip(self.0.counts.iter().map(|count| count.load(Relaxed))));
        let (sum, count) = (self.0.total_us.load(Relaxed) as f64 / 1e6, buckets.iter().map(|it| it.1).sum());
        encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

impl Latency {
    /// Counts so many things that each `took` so long.
    pub fn observe(&self, took: Duration, count: u64) {
        let took_us = took.as_micros() as u64;
        self.0.counts[BUCKETS_MS.partition_point(|end| end * 1000 < took_us)].fetch_add(count, Relaxed);
        self.0.total_us.fetch_add(count * took_us, Relaxed);
    }

    /// Times one thing from now.
    pub fn start(&self) -> Timer {
        Timer(self.clone(), Instant::now())
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        self.0.observe(self.1.elapsed(), 1);
    }
}

impl<M> Labelled<M> {
    fn of(
        label: &'static str,
        values: impl IntoIterator<Item = (impl Display, u64)>,
        metric: fn(u64) -> M,
    ) -> Self {
        Self(label, values.into_iter().map(|(which, value)| (which.to_string(), metric(value))).collect())
    }
}

impl<M: EncodeMetric + TypedMetric> EncodeMetric for Labelled<M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.1
            .iter()
            .try_for_each(|(which, metric)| metric.encode(encoder.encode_family(&[(self.0, &**which)])?))
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_as_given_and_labels_are_escaped() {
        let mut metrics = Metrics::new();
        metrics.counter("calls_total", "Calls.", 7);
        metrics.gauges("links", "Links.", "front", [("z", 1), ("a\"\n", 0)]);
        let expected = r#"# HELP tally_calls_total Calls.
# TYPE tally_calls_total counter
tally_calls_total 7
# HELP tally_links Links.
# TYPE tally_links gauge
tally_links{front="z"} 1
tally_links{front="a\"\n"} 0
"#;
        assert_eq!(metrics.text(), expected);
    }

    #[test]
    fn a_bucket_includes_its_end_and_a_timer_counts_when_it_is_dropped() {
        let (latency, mut metrics) = (Latency::default(), Metrics::new());
        [1000, 1001].into_iter().for_each(|ms| latency.observe(Duration::from_millis(ms), 1));
        metrics.latency("wait_seconds", "Waits.", &latency);
        let timer = latency.start();
        for line in [r#"bucket{le="0.25"} 0"#, r#"bucket{le="1"} 1"#, r#"bucket{le="+Inf"} 2"#, "count 2"] {
            assert!(metrics.text().contains(&format!("\ntally_wait_seconds_{line}\n")), "{}", metrics.text());
        }
        drop(timer);
        assert!(metrics.text().ends_with("_count 3\n"));
    }
}
