//! Lives eight weeks of a whole fleet, phone by phone, with the phones' own counting code and meter, and releases the last
//! four with the aggregators' own noise. Jobs are renewed in different weeks. The figures in `docs/jobs.md` come from here.
//!
//! ```sh
//! cargo run --release -p query --example month -- even examples/jobs/*.sql
//! ```
//!
//! The fleet is `even`, `uneven`, `skewed` or `wave`. Before the files may come `phones=N`, `seed=N` and `threads=N`.

mod life;
mod report;
mod totals;

use std::{env, error::Error, fs, path::Path, thread};

use phone::Limits;
use query::{Crowd, Fleet, Schema, compile};
use question::{CHECK_INS, Question};

use crate::{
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
    // Jobs on check-ins cost every phone the same each day, so they are charged once, by lowering its limit.
    let (mut limits, mut series) = (Limits::default(), Vec::new());
    for job in jobs {
        let question: Question = job.question.parse()?;
        if question.from == CHECK_INS {
            limits.max_daily_rho -= spending::daily_rho_at_bounds(&job);
        } else {
            let weeks_in = if job.name == "warnings-by-region" { 0 } else { series.len() as u32 % 4 };
            series.push(Series::new(job, question, weeks_in)?);
        }
    }
    let world = World::new(kind, Crowd::new(&schema, &fleet), &schema, &fleet, series, limits);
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
    println!(
        "{kind:?} fleet of {} phones, seed {seed}. The most that one lost in 28 days: epsilon {epsilon:.3}",
        fleet.phones
    );
    world.series.iter().for_each(|series| report::print(series, &world, seed));
    Ok(())
}
