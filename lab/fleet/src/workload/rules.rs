//! What a workload must obey beyond its syntax.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use checker::history::SERIAL_COLUMN;

use super::{Action, Dimension, Fault, File, Job, Metric, Network, Phase, Publish, Scope, Warnings};

/// Far beyond any real run, and small enough that no sum of times overflows.
const LARGEST: f64 = 1e9;

pub(super) fn check(file: &File) -> Result<()> {
    ensure!(file.phones > 0, "`phones` must be at least 1");
    positive([("days", file.days)])?;
    ensure!(!file.phase.is_empty(), "there must be at least one `phase`");
    each("phase", &file.phase, check_phase)?;
    each("dimension", &file.dimension, check_dimension)?;
    let names = file.dimension.iter().map(|dimension| &dimension.name);
    ensure!(distinct(names), "two dimensions have the same name");
    each("job", &file.job, |job| check_job(file, job))?;
    each("publish", &file.publish, check_publish)?;
    each("fault", &file.fault, check_fault)?;
    check_warnings(&file.warnings)?;
    check_network(&file.network)?;
    check_clients(file)?;
    let busiest = busiest_day(file);
    ensure!(
        busiest <= f64::from(file.phones) * (1.0 + 1e-9),
        "the busiest 24 simulated hours expect {busiest:.0} check-ins, but a phone checks in once a day and there \
         are only {}; raise `phones` or `days`",
        file.phones
    );
    Ok(())
}

pub(super) fn check_warnings(warnings: &Warnings) -> Result<()> {
    ensure!(warnings.max > 0, "`warnings.max` must be at least 1");
    shares([("warnings.zero_share", warnings.zero_share)])?;
    amounts([("warnings.alpha", warnings.alpha)])
}

pub(super) fn check_network(network: &Network) -> Result<()> {
    amounts([
        ("network.rtt_ms", network.rtt_ms),
        ("network.late_h", network.late_h),
        ("network.slow_s", network.slow_s),
    ])?;
    shares([
        ("network.lost_request", network.lost_request),
        ("network.lost_upload", network.lost_upload),
        ("network.lost_ack", network.lost_ack),
        ("network.duplicate", network.duplicate),
        ("network.late", network.late),
        ("network.slow", network.slow),
    ])
}

fn check_clients(file: &File) -> Result<()> {
    let File { retry, clock, ledger, hostile, analysts, .. } = file;
    let slows_disks = file.fault.iter().any(|fault| fault.action == Action::SlowDisk);
    ensure!(
        !(slows_disks && file.kills_lose_unsynced),
        "`slow-disk` cannot be used with `kills_lose_unsynced`"
    );
    if file.paced_s > 0.0 {
        ensure!(file.overtime_s == 0.0, "`paced_s` cannot be used with `overtime_s`");
        ensure!(file.paced_s <= file.duration_s(), "`paced_s` is longer than the phases");
    }
    ensure!(retry.attempts > 0, "`retry.attempts` must be at least 1");
    ensure!(analysts.racers > 0, "`analysts.racers` must be at least 1");
    ensure!(
        hostile.rate == 0.0 || !hostile.kinds.is_empty(),
        "`hostile.kinds` is empty, but its `rate` is not 0"
    );
    positive([("retry.timeout_ms", retry.timeout_ms)])?;
    amounts([
        ("drain_s", file.drain_s),
        ("overtime_s", file.overtime_s),
        ("paced_s", file.paced_s),
        ("between_sites_ms", file.between_sites_ms),
        ("retry.backoff_ms", retry.backoff_ms),
        ("retry.backoff_max_ms", retry.backoff_max_ms),
        ("retry.failover_ms", retry.failover_ms),
        ("retry.late_h", retry.late_h),
        ("clock.skew_h", clock.skew_h),
        ("ledger.poll_rate", ledger.poll_rate),
        ("hostile.rate", hostile.rate),
        ("analysts.rate", analysts.rate),
    ])?;
    shares([
        ("retry.jitter", retry.jitter),
        ("tokens.unstocked", file.tokens.unstocked),
        ("retry.late", retry.late),
        ("clock.skewed", clock.skewed),
        ("ledger.old_checkpoint", ledger.old_checkpoint),
        ("ledger.no_checkpoint", ledger.no_checkpoint),
        ("analysts.early", analysts.early),
    ])?;
    ensure!(
        ledger.old_checkpoint + ledger.no_checkpoint <= 1.0 + 1e-9,
        "`ledger.old_checkpoint` and `ledger.no_checkpoint` add up to more than 1"
    );
    Ok(())
}

fn check_phase(phase: &Phase) -> Result<()> {
    positive([("duration_s", phase.duration_s)])?;
    amounts([("rate", phase.rate), ("end_rate", phase.end_rate.unwrap_or(0.0)), ("burst_s", phase.burst_s)])?;
    shares([("pin_share", phase.pin_share)])
}

fn check_dimension(dimension: &Dimension) -> Result<()> {
    let size = dimension.size();
    ensure!(dimension.name != SERIAL_COLUMN, "the fleet keeps the name {SERIAL_COLUMN:?} for itself");
    ensure!(size > 0, "it needs a `cardinality` of at least 1, or some `values`");
    ensure!(dimension.cardinality.is_none_or(|count| count == size), "`cardinality` and `values` disagree");
    ensure!(distinct(dimension.values.iter().flatten()), "`values` repeats a name");
    ensure!(
        !dimension.domains || dimension.values.is_none(),
        "`domains` are made up, so give only a `cardinality`"
    );
    if let Some(weights) = &dimension.weights {
        ensure!(weights.len() as u64 == size, "it has {size} values but {} `weights`", weights.len());
        weights.iter().try_for_each(|weight| amounts([("weights", *weight)]))?;
        ensure!(weights.iter().any(|weight| *weight > 0.0), "its `weights` are all 0");
    }
    amounts([("zipf", dimension.zipf)])
}

fn check_job(file: &File, job: &Job) -> Result<()> {
    for name in &job.group_by {
        let Dimension { scope, domains, .. } = file.dimension[file.dimension_named(name)?];
        ensure!(
            !domains || job.group_by.len() == 1,
            "{name:?} holds domains, so nothing else can be grouped by with it"
        );
        ensure!(
            job.metric == Metric::Warnings || scope == Scope::Phone,
            "the metric \"uploads\" takes only dimensions whose scope is \"phone\", which {name:?} is not"
        );
    }
    ensure!(
        job.wide_count.is_none_or(|wide| job.metric == Metric::Warnings && wide >= job.max_count),
        "`wide_count` needs the metric \"warnings\", and must be at least `max_count`"
    );
    ensure!(distinct(job.group_by.iter()), "`group_by` repeats a dimension");
    ensure!(job.delta > 0.0 && job.delta < 1.0, "`delta` must lie between 0 and 1");
    ensure!(job.window_h.fract() == 0.0, "`window_h` must be a whole number");
    amounts([("start_h", job.start_h), ("stagger_h", job.stagger_h)])?;
    positive([
        ("epsilon", job.epsilon),
        ("budget_epsilon", job.budget_epsilon.unwrap_or(1.0)),
        ("noise", job.noise.unwrap_or(1.0)),
        ("k", job.k.into()),
        ("max_cohorts", job.max_cohorts.into()),
        ("max_count", job.max_count.into()),
        ("window_h", job.window_h),
        ("lifetime_h", job.lifetime_h.unwrap_or(1.0)),
    ])
}

fn check_publish(publish: &Publish) -> Result<()> {
    amounts([("at_s", publish.at_s), ("adopt_h", publish.adopt_h)])?;
    shares([("adopt", publish.adopt)])
}

fn check_fault(fault: &Fault) -> Result<()> {
    ensure!((1..=4).contains(&fault.site), "`site` must be from 1 to 4");
    ensure!(fault.count > 0, "`count` must be at least 1");
    amounts([
        ("at_s", fault.at_s),
        ("for_s", fault.for_s),
        ("age_s", fault.age_s),
        ("sync_ms", fault.sync_ms),
    ])?;
    ensure!(
        fault.sync_ms <= 60_000.0 && fault.mib_s >= 0.01,
        "`sync_ms` is at most 60,000, and `mib_s` at least 0.01"
    );
    shares([("share", fault.share)])
}

/// The most arrivals that any 24 simulated hours expect.
fn busiest_day(file: &File) -> f64 {
    const SAMPLES: u32 = 2000;
    let expected_by = |at_s: f64| -> f64 {
        let in_phase = |(start_s, phase): (f64, &Phase)| {
            let run_s = (at_s - start_s).clamp(0.0, phase.duration_s);
            run_s * (phase.rate + phase.rate_at(run_s)) / 2.0
        };
        file.phases().map(in_phase).sum()
    };
    let day_s = 24.0 * file.hour_s();
    let edges = file.phases().flat_map(|(start_s, phase)| [start_s, start_s + phase.duration_s - day_s]);
    let between = (0..SAMPLES).map(|sample| file.duration_s() * f64::from(sample) / f64::from(SAMPLES));
    edges
        .chain(between)
        .map(|start_s| expected_by(start_s + day_s) - expected_by(start_s))
        .fold(0.0, f64::max)
}

fn each<T>(table: &str, items: &[T], check: impl Fn(&T) -> Result<()>) -> Result<()> {
    (items.iter().zip(1..))
        .try_for_each(|(item, number)| check(item).with_context(|| format!("in {table} {number}")))
}

fn distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.all(|item| seen.insert(item))
}

fn shares<const N: usize>(keys: [(&str, f64); N]) -> Result<()> {
    all(keys, "between 0 and 1", |value| (0.0..=1.0).contains(&value))
}

fn amounts<const N: usize>(keys: [(&str, f64); N]) -> Result<()> {
    all(keys, "between 0 and 1e9", |value| (0.0..=LARGEST).contains(&value))
}

fn positive<const N: usize>(keys: [(&str, f64); N]) -> Result<()> {
    all(keys, "above 0 and at most 1e9", |value| value > 0.0 && value <= LARGEST)
}

fn all<const N: usize>(keys: [(&str, f64); N], rule: &str, holds: impl Fn(f64) -> bool) -> Result<()> {
    keys.into_iter().try_for_each(|(key, value)| {
        ensure!(holds(value), "`{key}` must be {rule}, not {value}");
        Ok(())
    })
}
