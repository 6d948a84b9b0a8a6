//! Releasing a job's sums, and comparing the releases with the truth.

use std::sync::atomic::Ordering::Relaxed;

use privacy::Noise;
use protocol::{Hash, ReleaseKind, Slots};
use query::{Estimated, HeldBack, Total, Turnout};
use question::{CHECK_INS, Formula, Notes, WARNINGS};

use crate::{
    bars::Bars,
    domains::shares_found,
    intervals::{Coverage, released},
    life::{CATEGORY_WAVE, Kind, REPORTED, World, slot},
    totals::Series,
};

/// How far above its usual level a number must be for a wave to be plain, in standard deviations of the week before.
const PLAIN: f64 = 6.0;
/// From the end of a release's hours until it can be read: an hour of grace, and the witnesses' next signature.
const DELAY_HOURS: f64 = 1.0 + 5.0 / 60.0;

struct Release {
    first_hour: u32,
    cohorts: Vec<Cohort>,
}

/// A cohort's [sums](Series::sums), and then its numbers if it appeared.
type Cohort = ([Vec<u64>; 3], Option<Estimated>);

pub fn print(series: &Series, world: &World, seed: u64, bars: &mut Bars) {
    let mut noise = Noise::from_seed(Hash::of(format!("{seed} {}", series.job.name).as_bytes()).0);
    let held_back = |day| series.share_held_back(day);
    let (mean, _, most) = spread(REPORTED.map(held_back));
    println!(
        "\n{}: held back {:.2}% of answers, and {:.2}% on the worst day",
        series.job.name,
        100.0 * mean,
        100.0 * most
    );
    if series.job.is_opaque() {
        let (mean, least, _) = spread(shares_found(series, 900, false, &mut noise).into_iter());
        println!(
            "  a domain that 900 phones would name is found {:.1}% of the time on the worst day",
            100.0 * least
        );
        bars.at_least("% of domains found, of those that 900 phones would name in a day", 100.0 * mean, 99.0);
        let (rare, ..) = spread(shares_found(series, 99, true, &mut noise).into_iter());
        bars.at_most("% of domains found, of those that 99 phones name", 100.0 * rare, 0.0);
    }
    for kind in series.job.releases.iter().filter(|_| series.is_released()) {
        let releases = release(series, kind, &mut noise);
        print_accuracy(series, kind, &releases, bars);
        // In a wave the share of phones that are warned changes from day to day, so it has no lasting value to cover.
        if world.kind != Kind::Wave || series.question.from != CHECK_INS {
            print_intervals(series, kind, &mut noise, bars);
        }
        if kind.length == 24
            && series.question.from == WARNINGS
            && series.job.slots.start == slot(0)
            && series.job.slots.len() == 28 * 24
            && HeldBack::can_be_measured(&series.job)
        {
            print_estimates(kind, &releases, world, held_back);
        }
        if kind.length == 1 && world.kind == Kind::Wave {
            print_wave(series, &releases, bars);
        }
    }
}

fn release(series: &Series, kind: &ReleaseKind, noise: &mut Noise) -> Vec<Release> {
    let release = |first_hour| {
        let sums = |cohort| series.sums(first_hour..first_hour + kind.length, cohort);
        let sums: Vec<_> = (0..series.job.cohorts()).map(sums).collect();
        let rows = released(&series.job, kind, &sums, noise);
        Release { first_hour, cohorts: sums.into_iter().zip(rows).collect() }
    };
    (24 * REPORTED.start..24 * REPORTED.end).step_by(kind.length as usize).map(release).collect()
}

/// Shares are of the first counter's true total, so they allow for bounds, meters and withheld cohorts.
fn print_accuracy(series: &Series, kind: &ReleaseKind, releases: &[Release], bars: &mut Bars) {
    let column = series.job.counters.len().min(1);
    let share = |side: usize| {
        spread(releases.iter().map(|release| {
            let shown = release.cohorts.iter().filter(|(_, numbers)| numbers.is_some());
            let all: u64 = release.cohorts.iter().map(|(sums, _)| sums[0][column]).sum();
            100.0 * shown.map(|(sums, _)| sums[side][column]).sum::<u64>() as f64 / all.max(1) as f64
        }))
    };
    let ((released, ..), (counted, least, _)) = (share(0), share(1));
    let parts = Notes::of(&series.job).parts;
    let selected = series.job.counters.iter().zip(1..).filter(|(counter, _)| !parts.contains(&counter.name));
    let errors = selected.take(3).map(|(counter, column)| {
        let cohorts = releases.iter().flat_map(|release| &release.cohorts);
        let error = |truth: u64, number: f64| 100.0 * (number - truth as f64).abs() / truth.max(1) as f64;
        let mut errors: Vec<_> = cohorts
            .filter_map(|(sums, numbers)| {
                Some(error(sums[0][column], numbers.as_ref()?.counts[column].value))
            })
            .collect();
        errors.sort_by(f64::total_cmp);
        (&counter.name, errors.get(errors.len() / 2).copied().unwrap_or(f64::NAN))
    });
    if (series.job.name.as_str(), kind.length) == ("warnings-by-region", 24) {
        bars.at_least("% of warnings counted and released by region, on the worst day", least, 95.0);
        for ((name, error), bar) in errors.clone().zip([2.5, 15.0]) {
            bars.at_most(&format!("% median error of {name}"), error, bar);
        }
    }
    println!(
        "  every {} h: released {released:.2}%; counted and released {counted:.2}%, at least {least:.2}%; median errors: {}",
        kind.length,
        errors.map(|(name, error)| format!("{name} {error:.2}%")).collect::<Vec<_>>().join(", ")
    );
}

fn print_intervals(series: &Series, kind: &ReleaseKind, noise: &mut Noise, bars: &mut Bars) {
    for measure in Notes::of(&series.job).measures {
        let cohorts = Coverage::of(series, kind, &measure, noise).into_iter();
        let cohorts: Vec<_> = cohorts.filter(|cohort| cohort.intervals > 0).collect();
        let Some(last) = cohorts.last() else { continue };
        let covered = |cohorts: &[Coverage]| {
            let sum = |of: fn(&Coverage) -> usize| cohorts.iter().map(of).sum::<usize>() as f64;
            100.0 * sum(|it| it.covering) / sum(|it| it.intervals)
        };
        let each = cohorts
            .chunks(1)
            .map(|it| format!("{:.4} ± {:.4} in {:.1}%", it[0].truth, it[0].widest_margin, covered(it)));
        println!("  {} is covered, by cohort: {}", measure.name, each.collect::<Vec<_>>().join(", "));
        println!("  {} is covered {:.1}% of the time in all", measure.name, covered(&cohorts));
        // The share of phones that are warned has too few days of chance here. `tests/measures.rs` holds it to this bar.
        if series.question.from != CHECK_INS {
            let what = format!("% of intervals that cover {} in {}", measure.name, series.job.name);
            bars.at_least(&what, covered(&cohorts), 94.0);
        }
        let is_rate = matches!(measure.formula, Formula::Ratio { .. });
        cohorts
            .iter()
            .for_each(|cohort| bars.add_coverage(if is_rate { "rates" } else { "percentiles" }, cohort));
        // The newest model is the largest.
        if (series.job.name.as_str(), measure.name.as_str()) == ("new-model-trial", "overruled") {
            let what = "points either way in the largest model's overrule rate, on the worst day";
            bars.at_most(what, 100.0 * last.widest_margin, 0.2);
        }
    }
}

/// What results would say was held back, beside the truth. The warned phones are counted without noise, which is negligible there.
fn print_estimates(kind: &ReleaseKind, releases: &[Release], world: &World, held_back: impl Fn(u32) -> f64) {
    let turnout = |release: &Release| {
        let uploads =
            release.cohorts.iter().filter_map(|(_, numbers)| Some(numbers.as_ref()?.counts[0].value));
        let variance = uploads.clone().count() as f64 * kind.calibrations[&1].variances[0] as f64;
        let warned = world.warned[release.first_hour as usize / 24].load(Relaxed).into();
        Turnout {
            cohorts: uploads.clone().count(),
            answers: Total { value: uploads.sum(), variance, cap: 1.0 },
            phones: Total { value: warned, variance: 0.0, cap: 1.0 },
            uncounted: Total { value: 0.0, variance: 0.0, cap: 1.0 },
        }
    };
    let weekly = releases.iter().skip(6).step_by(7).filter_map(|release| {
        let estimate = HeldBack::measured(
            turnout(&releases[0]),
            turnout(release),
            Slots::starting(slot(release.first_hour), 24),
        )?;
        Some(format!("{:.1}% ({:.1}%)", 100.0 * estimate.share, 100.0 * held_back(release.first_hour / 24)))
    });
    println!(
        "  estimate of the share held back, with the truth, each week: {}",
        weekly.collect::<Vec<_>>().join(", ")
    );
}

/// Finds the first release of the wave in which some cohort's first counter is plainly above those of the week before.
fn print_wave(series: &Series, releases: &[Release], bars: &mut Bars) {
    let (column, start) = (series.job.counters.len().min(1), CATEGORY_WAVE.1.start);
    let place =
        releases.iter().position(|release| release.first_hour == start).expect("the wave is reported");
    let (before, during) = (&releases[place - 168..place], &releases[place..place + 24]);
    let number =
        |release: &Release, cohort: usize| Some(release.cohorts[cohort].1.as_ref()?.counts[column].value);
    let usual = |cohort| {
        let numbers: Vec<_> = before.iter().filter_map(|release| number(release, cohort)).collect();
        let (mean, ..) = spread(numbers.iter().copied());
        let (variance, ..) = spread(numbers.iter().map(|number| (number - mean).powi(2)));
        // A cohort that is often withheld has no usual level.
        (numbers.len() > before.len() * 9 / 10).then_some((cohort, mean, variance.sqrt()))
    };
    let usual: Vec<_> = (0..series.job.cohorts() as usize).filter_map(usual).collect();
    let highest = |release: &Release| {
        let rises = usual.iter().filter_map(|&(cohort, mean, sd)| {
            number(release, cohort).map(|it| ((it - mean) / sd, it / mean))
        });
        rises.max_by(|a, b| a.0.total_cmp(&b.0)).filter(|(deviations, _)| *deviations > PLAIN)
    };
    let false_alarms = before.iter().filter_map(highest).count();
    let plain = during.iter().find_map(|release| Some((release.first_hour, highest(release)?)));
    let hours = plain.map_or(f64::INFINITY, |(hour, _)| f64::from(hour + 1 - start) + DELAY_HOURS);
    match plain {
        Some((_, (deviations, ratio))) => println!(
            "  the wave is plain {hours:.2} h after its start: {ratio:.2} times the usual, {deviations:.0} deviations up; {false_alarms} false alarms"
        ),
        None => println!("  the wave is not plain"),
    }
    if series.job.name != "waves-by-category" {
        return;
    }
    bars.at_most("hours until the wave is plain", hours, 4.0);
    // The wave's category is the first.
    let estimates = releases[place - 2..place + 4].iter().filter_map(|release| {
        let row = release.cohorts[0].1.as_ref()?;
        let slots = Slots::starting(slot(release.first_hour), 1);
        let found = row.measure(&Notes::of(&series.job).measures.first()?.formula, slots, &[])?;
        Some(format!("{:.0} ± {:.0}", found.value, found.high - found.value))
    });
    let estimates = estimates.collect::<Vec<_>>().join(", ");
    println!("  the fleet's warnings in an hour, as estimated from two hours before the wave: {estimates}");
}

/// The mean, the least and the most.
fn spread(values: impl Iterator<Item = f64>) -> (f64, f64, f64) {
    let values: Vec<_> = values.collect();
    let extreme = |pick| values.iter().copied().reduce(pick).unwrap_or(f64::NAN);
    (
        values.iter().sum::<f64>() / values.len() as f64,
        extreme(f64::min as fn(f64, f64) -> f64),
        extreme(f64::max),
    )
}
