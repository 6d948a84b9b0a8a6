//! Anything can be logged, and a panic over an entry would come again at every start. So this changes what the compiler makes
//! at random, and works out all that a front or a command does from what the log would take. It is seeded.

mod making;

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use protocol::{CheckedJob, CohortKey, Day, Hash, Release, Row};
use query::{Caveat, Schema, lead_in, rolls};
use question::{Notes, domain_name};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::making::{START, compiled, odd};
use crate::{
    Charted, Context, Evidence, Export, Format, Presented, Samples, Selection, StageReport, Watcher,
    held_back, label, sum,
};

fn read_all(job: &CheckedJob, schema: &Schema, dice: &mut ChaCha8Rng) {
    _ = (
        question::sentence(job),
        Charted::of(job),
        held_back::forecast(job, schema),
        Notes::of(job).shown_dimensions(job),
    );
    _ = (
        lead_in::of(job),
        lead_in::whole_budget(job),
        admission::quota::Holding::new(Arc::new(job.clone()), job.slots, true),
    );
    _ = (rolls::Class::of(job, schema, 0), query::respondents::job_for(job, Day(START.0 / 24), schema));
    let caveats =
        Vec::from_iter(Caveat::outgrown(job, schema).into_iter().chain(Caveat::miscompiled(job, schema)));
    let domains = Vec::from_iter(job.dimensions.iter().map(|it| it.domain.clone()));
    let cohorts: Vec<CohortKey> = match job.is_opaque() {
        true => [domain_name::pack("a.example"), domain_name::pack_numbered("a.example", 1)]
            .into_iter()
            .flatten()
            .collect(),
        false => (0..job.cohorts().min(12)).map(CohortKey::from).collect(),
    };
    let schedule = job.schedule().into_iter().filter(|it| it.slots.len() == job.window()).take(2);
    let mut reports = Vec::new();
    for slots in schedule.map(|it| it.slots) {
        let mut row = |cohort| Row {
            cohort,
            values: (0..job.columns()).map(|_| dice.random_range(-50..50_000)).collect(),
        };
        let release = Release {
            salt: Hash::default(),
            job: job.id(),
            slots,
            rows: cohorts.iter().copied().map(&mut row).collect(),
        };
        let mut context = Context { caveats: caveats.clone(), ..Context::default() };
        context.coverage.check_ins = 1_000_000;
        reports.extend(label(job, &domains, &release, Hash::default(), context));
    }
    let mut export = Export::new([job].into_iter(), Selection::default()).unwrap();
    for report in &reports {
        _ = (
            Samples::page(&[Arc::new(Samples::of(job, report, 0))]),
            Presented::of(job, report.clone()),
            export.add(job, report.clone()),
        );
    }
    _ = export.finish(&[]).map(|table| table.write(Format::Csv));
    let releases = Vec::from_iter(reports.iter().map(|it| (job, it)));
    for kept in [None, Some(&[][..])] {
        _ = sum(&releases, &[], kept, Selection::default()).map(|it| Presented::of(job, it));
    }
    if let Some(watcher) = Watcher::new(job, [], job.slots.end) {
        watcher.alerts(&Vec::from_iter(reports.iter().filter_map(|it| watcher.read(it))));
    }
    // As a stage, and as the rate of any.
    let evidence = |names: Vec<String>| {
        Evidence::from_iter(
            names
                .into_iter()
                .map(|it| (it, (Vec::from_iter(reports.iter().map(|it| (job, it.clone()))), Vec::new()))),
        )
    };
    StageReport::of(job, None, &evidence(StageReport::sources(job, None).into_keys().collect()));
}

#[test]
fn no_job_that_the_log_takes_makes_its_readers_panic() {
    let schema: Schema = Schema::EXAMPLE.parse().unwrap();
    let (jobs, mut panics, mut taken) = (compiled(&schema), BTreeMap::new(), 0);
    let seeds: u64 = std::env::var("SEEDS").map_or(5000, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let Some(job) = odd(&jobs, dice) else { continue };
        taken += 1;
        if let Err(why) = catch_unwind(AssertUnwindSafe(|| read_all(&job, &schema, dice))) {
            let why =
                why.downcast_ref::<String>().cloned().or(why.downcast_ref::<&str>().map(|it| it.to_string()));
            panics.entry(why).or_insert((seed, job.notes.clone()));
        }
    }
    assert!(panics.is_empty() && 2 * taken > seeds, "of {taken} jobs: {panics:#?}");
}
