//! Lives eight weeks of a whole fleet, phone by phone, with the phones' own counting code and meter, and releases the last
//! four with the aggregators' own noise. Jobs are renewed in different weeks. The figures in `docs/benchmarks.md` come from here,
//! and it fails if one of their bars is missed.
//!
//! ```sh
//! cargo run --release -p query --example month -- even examples/jobs/*.sql
//! ```
//!
//! The fleet is `even`, `uneven`, `skewed` or `wave`. Before the files may come `phones=N`, `seed=N` and `threads=N`.

mod bars;
mod check_ins;
mod domains;
mod intervals;
mod life;
mod report;
mod totals;

use std::{env, error::Error, fs, path::Path, thread};

use phone::Limits;
use protocol::Job;
use query::{Crowd, Fleet, Schema, compile};
use question::{CHECK_INS, Notes, Question};

use crate::{
    bars::Bars,
    life::{FIRST_DAY, Kind, World},
    totals::Series,
};

fn main() -> Result<(), Box<dyn Error>> {
    let (schema, mut fleet): (Schema, _) = (Schema::EXAMPLE.parse()?, Fleet::default());
    let (mut seed, mut threads, mut jobs) = (1, thread::available_parallelism()?.get() as u64, Vec::new());
    let kind = match env::args().nth(1).as_deref() {
        Some("even") => Kind::Even,
        Some("uneven") => Kind::Uneven,
        Some("skewed") => Kind::Skewed,
        Some("wave") => Kind::Wave,
        _ => return Err("name a fleet first: even, uneven, skewed or wave".into()),
    };
    for argument in env::args().skip(2) {
        match argument.split_once('=') {
            Some(("phones", value)) => fleet.phones = value.parse()?,
            Some(("seed", value)) => seed = value.parse()?,
            Some(("threads", value)) => threads = value.parse()?,
            Some((name, _)) => return Err(format!("there is no setting {name}").into()),
            None => {
                let name = Path::new(&argument).file_stem().unwrap_or_default().to_string_lossy();
                jobs.push(compile(&name, &fs::read_to_string(&argument)?, &schema, FIRST_DAY.slots().start)?);
            }
        }
    }
    let (world, epsilon) = simulate(kind, jobs, &schema, &fleet, seed, threads)?;
    println!(
        "{kind:?} fleet of {} phones, seed {seed}. The most that one was charged in 28 days: epsilon {epsilon:.3}",
        fleet.phones
    );
    let mut bars = Bars::default();
    bars.at_most("epsilon of the phone that was charged most in 28 days", epsilon, 4.0);
    world.series.iter().for_each(|series| report::print(series, &world, seed, &mut bars));
    if bars.print(kind) { Ok(()) } else { Err("a bar was missed".into()) }
}

/// Returns the world after its eight weeks, and the most epsilon that any phone was charged in 28 days.
fn simulate(
    kind: Kind,
    jobs: Vec<Job>,
    schema: &Schema,
    fleet: &Fleet,
    seed: u64,
    threads: u64,
) -> Result<(World, f64), Box<dyn Error>> {
    // Jobs on check-ins cost every phone the same each day, so they are charged once, by lowering its limit. Only those
    // with a rate are released.
    let (mut limits, mut series) = (Limits::default(), Vec::new());
    for job in jobs {
        let question: Question = job.question.parse()?;
        if question.from == CHECK_INS {
            limits.max_daily_rho -= admission::spending::daily_rho_at_bounds(&job);
            if !Notes::of(&job).measures.is_empty() {
                series.push(Series::new(job, question, 0)?);
            }
        } else {
            let weeks_in = if job.name == "warnings-by-region" { 0 } else { series.len() as u32 % 4 };
            series.push(Series::new(job, question, weeks_in)?);
        }
    }
    let world =
        World::new(kind, Crowd::new(&with_likely_confidences()?, fleet), schema, fleet, series, limits);
    let most = thread::scope(|scope| {
        let share = |thread| (fleet.phones + thread) / threads;
        let world = &world;
        let runs: Vec<_> = (0..threads)
            .map(|at| scope.spawn(move || world.live(share(at), seed << 16 | at, at == 0)))
            .collect();
        runs.into_iter().map(|run| run.join().expect("a thread panicked")).fold(0.0, f64::max)
    });
    let steady = Limits::default().max_rho() - limits.max_rho();
    let epsilon = privacy::Budget::from_rho(most + steady, 1e-9).epsilon;
    Ok((world, epsilon))
}

/// The example schema has no guess for `confidence`, which would put nearly all of it in a percentile's first bucket. This one
/// spreads it as the schema spreads `score`.
fn with_likely_confidences() -> Result<Schema, query::SchemaError> {
    let weights: Vec<_> = [15, 15, 15, 20, 35].into_iter().flat_map(|weight| [weight; 100]).collect();
    Schema::EXAMPLE.replace("to = 999\n", &format!("to = 999\nexpect = {weights:?}\n")).parse()
}

#[test]
fn the_plan_forecasts_what_an_uneven_fleet_holds_back() {
    let (schema, fleet) = (Schema::EXAMPLE.parse().unwrap(), Fleet { phones: 100_000, ..Fleet::default() });
    let sql = include_str!("../../tests/bounded.sql").replace("noise = 6.5", "noise = 3.5");
    let job = compile("warnings-by-region", &sql, &schema, FIRST_DAY.slots().start).unwrap();
    let planned = query::plan(&job, &schema, &fleet).unwrap().phone.share_held_back;
    let (world, epsilon) = simulate(Kind::Uneven, vec![job], &schema, &fleet, 1, 1).unwrap();
    let lived = life::REPORTED.map(|day| world.series[0].share_held_back(day)).sum::<f64>() / 28.0;
    assert!(planned > 0.03 && (lived / planned - 1.0).abs() < 0.25, "{lived} is not {planned}");
    assert!(
        (3.9..=4.0).contains(&epsilon),
        "a renewal takes some phone to its limit, and none beyond: {epsilon}"
    );
}
