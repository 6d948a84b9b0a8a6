//! Two ways through a model: every order of steps within small bounds, and seeded walks within large ones.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashSet;

use super::world::{Bounds, Model, Step};

const WALK_STEPS: usize = 400;

/// Searches depth first, and remembers worlds by 64-bit hashes. An error is what went wrong, and the steps to it.
pub fn search(bounds: Bounds) -> Result<(), String> {
    let (mut model, first) = Model::new(bounds);
    let (mut seen, mut goals) = (FxHashSet::default(), 0u64);
    let mut path = vec![(None, model.steps(&first), first)];
    while let Some((_, steps, world)) = path.last_mut() {
        let Some(step) = steps.pop() else {
            path.pop();
            continue;
        };
        let Some(next) = model.take(world, step) else { continue };
        if !seen.insert(BuildHasherDefault::<DefaultHasher>::default().hash_one(&next)) {
            continue;
        }
        if let Some(fault) = model.fault(&next) {
            return Err(report(&model, fault, path.iter().filter_map(|it| it.0).chain([step])));
        }
        goals += u64::from(model.is_goal(&next));
        path.push((Some(step), model.steps(&next), next));
    }
    println!("{} worlds, {goals} of them finished: {bounds:?}", seen.len());
    if goals > 0 { Ok(()) } else { Err("no run got its work done".into()) }
}

/// Each walk ends by checking progress.
pub fn walk(bounds: Bounds, walks: u64) -> Result<(), String> {
    let mut goals = 0;
    for seed in 0..walks {
        let (mut model, mut world) = Model::new(Bounds { everything: true, joins: u64::MAX, ..bounds });
        let (mut random, mut path) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        // A fault needs some calls to wait while others go through, so each link has its own speed, which changes.
        let mut speeds = [[0.0; 6]; 16];
        for count in 0..random.random_range(1..WALK_STEPS) {
            if count == 0 || random.random_bool(0.03) {
                speeds.as_flattened_mut().fill_with(|| if random.random_bool(0.3) { 0.01 } else { 1.0 });
            }
            let weight = |step: &Step| match *step {
                Step::Call(node, call, _) => speeds[node][call.seat],
                Step::Arrive(node, call, _) => speeds[node][call.seat] / 5.0,
                Step::Begin(_) | Step::Return(_) => 0.1,
                Step::Restart(..) | Step::Stray(_) | Step::FalseJoin(_) => 0.02,
                Step::TimeOut(..) | Step::BackUp(_) => 0.005,
            };
            let step =
                *model.steps(&world).choose_weighted(&mut random, weight).expect("there is always a step");
            world = model.take(&world, step).expect("a walk has no bounds to leave");
            path.push(step);
            if model.fault(&world).is_some() {
                break;
            }
        }
        let outcome = model.fault(&world).map_or_else(|| model.settle(&mut world, true), Err);
        outcome.map_err(|fault| format!("{}\nwith seed {seed}", report(&model, fault, path.into_iter())))?;
        goals += u64::from(model.is_goal(&world));
    }
    println!("{walks} walks, {goals} of them finished: {bounds:?}");
    if goals > 0 { Ok(()) } else { Err("no walk got its work done".into()) }
}

fn report(model: &Model, fault: &str, steps: impl Iterator<Item = Step>) -> String {
    steps.fold(format!("{fault}, after:"), |text, step| format!("{text}\n  {}", model.describe(step)))
}
