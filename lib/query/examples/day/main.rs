//! Lives a day of a whole fleet, phone by phone, releases it with the aggregators' own calibration and noise, and
//! sets the outcome beside the plan. No phone here holds anything back: `month` has the meters.
//!
//! ```sh
//! cargo run --release -p query --example day -- [NAME=VALUE]... examples/jobs/*.sql
//! ```
//!
//! The names are `phones`, `warned`, `warnings_each`, `skew`, `days` and `seed`.

mod crowd;
mod outcome;

use std::{env, error::Error, fs, path::Path};

use protocol::{CheckedJob, Job, Slot};
use query::{ColumnNoise, Fleet, ReleasePlan, Schema, compile, plan};

use crate::{crowd::live, outcome::Outcome};

fn main() -> Result<(), Box<dyn Error>> {
    let schema: Schema = Schema::EXAMPLE.parse()?;
    let (mut fleet, mut days, mut seed, mut jobs) = (Fleet::default(), 1, 1, Vec::new());
    for argument in env::args().skip(1) {
        match argument.split_once('=') {
            Some(("phones", value)) => fleet.phones = value.parse()?,
            Some(("warned", value)) => fleet.warned = value.parse()?,
            Some(("warnings_each", value)) => fleet.warnings_each = value.parse()?,
            Some(("skew", value)) => fleet.skew = value.parse()?,
            Some(("days", value)) => days = value.parse()?,
            Some(("seed", value)) => seed = value.parse()?,
            Some((name, _)) => return Err(format!("there is no setting {name}").into()),
            None => {
                let name = Path::new(&argument).file_stem().unwrap_or_default().to_string_lossy();
                jobs.push(checked(compile(&name, &fs::read_to_string(&argument)?, &schema, Slot(0))?));
            }
        }
    }
    let plans = jobs.iter().map(|job| plan(job, &schema, &fleet)).collect::<Result<Vec<_>, _>>()?;
    println!("{fleet:?}, {days} day(s), seed {seed}. The plan's figures are in brackets.");
    for ((job, plan), totals) in jobs.iter().zip(plans).zip(live(&jobs, &schema, &fleet, days, seed)) {
        for (kind, planned) in job.releases.iter().zip(&plan.releases) {
            let Some(outcome) = Outcome::of(kind, &totals, seed) else { continue };
            println!(
                "\n{} every {} h: released {:.1}% [{:.1}%] in {:.0} [{:.0}] cohorts; within bounds {:.1}% [{:.1}%]; \
                 both {:.1}%",
                job.name,
                kind.length,
                100.0 * outcome.share_released,
                100.0 * planned.share_released,
                outcome.cohorts,
                planned.cohorts_released,
                100.0 * outcome.share_within_bounds,
                100.0 * plan.share_within_bounds,
                100.0 * outcome.share_counted,
            );
            for (errors, noise) in outcome.columns.iter().zip(as_released(planned)) {
                println!(
                    "  {:10} noise sd {:.1} [{:.1}], {:.1}% within ±{:.0}; off the truth by {:.1}% in the median \
                     cohort, {:.1}% at the 90th percentile, {:.1}% over all",
                    noise.column,
                    errors.sd(),
                    noise.sd,
                    100.0 * errors.within(noise.margin),
                    noise.margin,
                    100.0 * errors.relative(0.5),
                    100.0 * errors.relative(0.9),
                    100.0 * errors.overall(),
                );
            }
        }
    }
    Ok(())
}

/// The noise that the plan gives each total as aggregators release it. Of a count that is sent twice, that is the wide one.
fn as_released(planned: &ReleasePlan) -> impl Iterator<Item = ColumnNoise> {
    planned.noise.iter().map(|it| {
        let margin = it.margin_if_large.unwrap_or(it.margin);
        ColumnNoise { sd: it.sd * margin / it.margin, margin, ..it.clone() }
    })
}

/// Under the trust configuration of the protocol's test vectors, which allows no job without noise.
fn checked(job: Job) -> CheckedJob {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../docs/protocol-vectors.json")).expect("they are JSON");
    let trust =
        serde_json::from_value(vectors["trust"]["value"].clone()).expect("they hold a trust configuration");
    job.check(&trust).expect("a compiled job is well formed")
}

#[test]
fn plans_agree_with_a_simulated_week() {
    // Few phones, often warned, put as many cohorts near the threshold in a fraction of the time. Reports of scams are
    // made more common by the same factor of 40. Otherwise one cohort decides that job's share, and a week is too few draws.
    let schema: Schema = Schema::EXAMPLE.replace("share = 0.005,", "share = 0.2,").parse().unwrap();
    let fleet = Fleet { phones: 150_000, warned: 0.8, ..Fleet::default() };
    let folder = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/jobs")).unwrap();
    let job =
        |path: &Path| compile(&path.to_string_lossy(), &fs::read_to_string(path).unwrap(), &schema, Slot(0));
    let jobs: Vec<_> = folder.map(|entry| checked(job(&entry.unwrap().path()).unwrap())).collect();
    for (job, totals) in jobs.iter().zip(live(&jobs, &schema, &fleet, 7, 1)) {
        let plan = plan(job, &schema, &fleet).unwrap();
        for (kind, planned) in job.releases.iter().zip(&plan.releases) {
            let outcome = Outcome::of(kind, &totals, 1).unwrap();
            let near = |lived: f64, planned: f64, slack: f64| {
                assert!((lived - planned).abs() <= slack, "{}: {lived} is not {planned}", job.name);
            };
            near(outcome.share_released, planned.share_released, 0.04);
            near(outcome.share_within_bounds, plan.share_within_bounds, 0.02);
            near(outcome.cohorts, planned.cohorts_released, 1.0 + 0.1 * planned.cohorts_released);
            for (errors, noise) in
                outcome.columns.iter().zip(as_released(planned)).filter(|(it, _)| it.len() >= 200)
            {
                near(errors.sd(), noise.sd, 0.2 * noise.sd);
                near(errors.within(noise.margin), 0.95, 0.05);
            }
        }
    }
}
