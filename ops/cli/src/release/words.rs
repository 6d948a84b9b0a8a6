//! A release as a table for people.

use std::{collections::BTreeSet, str::FromStr};

use anyhow::{Context, Result, ensure};
use protocol::Job;
use query::Interval;
use question::{CHECK_INS, Expr, Formula, Measure, Notes, Question, Term, Value};
use results::{
    Coverage, Difference, Estimate, LabelledRow, Lack, Limit, Rate, ReleaseReport, full_name, percent,
};

use crate::output::{self, at_least, table};

/// Two values of one dimension, such as the arms of a trial.
#[derive(Clone)]
pub struct Comparison {
    column: String,
    first: String,
    second: String,
}

pub fn as_table(report: &ReleaseReport) -> String {
    let count = |it: &Estimate| {
        at_least(it.at_least).to_owned() + &output::with_margin(it.interval(), |it| it.to_string())
    };
    let is_any_beyond = is_any_beyond(report);
    let rates: Vec<_> = report.counts().map(|at| report.per.name_of(&report.columns[at].name)).collect();
    let shown = || report.rows.iter().chain(&report.totals);
    let (has_days, is_any_partial) =
        (shown().any(|it| it.phone_days.is_some()), shown().any(|it| it.partial));
    let line = |row: &LabelledRow| {
        let labels = labels(&row.labels, report.dimensions.len());
        let measures = report.measures.iter().zip(&row.measures).enumerate().map(|(at, (it, found))| {
            let is_low = found.is_some() && row.measures_at_least.contains(&at);
            let star = star(found.is_some() && !is_low && is_partial(&row.lacks));
            format!("{}{}{star}", at_least(is_low), measure(&it.formula, *found, ""))
        });
        let beyond = is_any_beyond.then(|| output::beyond_bounds(row.beyond_bounds));
        let rates = (0..rates.len()).map(|at| row.rates.get(at).map_or("unknown".into(), rate));
        let days = has_days.then(|| {
            row.phone_days.map(|it| output::with_margin(it, |it| format!("{it:.0}"))).unwrap_or_default()
        });
        let share = row
            .answered
            .or(report.answered)
            .filter(|_| row.partial)
            .map(|it| format!("{} answered", percent(it.value)));
        let numbers = selected(report, row).map(count).chain(measures).chain(beyond).chain(rates);
        labels.chain(numbers).chain(days).chain(is_any_partial.then(|| share.unwrap_or_default())).collect()
    };
    let mut rows: Vec<_> = shown().collect();
    // Days, and sums of cohorts, are in order already.
    if !report.is_ordered && (report.withheld.is_none() || rows.iter().all(|row| row.cohort.is_some())) {
        // Domains have no order of their own, so the commonest come first.
        rows.sort_by_key(|row| {
            (row.cohort, std::cmp::Reverse(row.estimates.first().map(|uploads| uploads.value)))
        });
    }
    let heading: Vec<_> = (report.dimensions.iter().cloned().chain(numbers(report)))
        .chain(is_any_beyond.then(|| "beyond_bounds".into()))
        .chain(rates.iter().cloned())
        .chain(has_days.then(|| "region_phone_days".into()))
        .chain(is_any_partial.then(|| "partial".into()))
        .collect();
    format!("{}\n\n{}", table(heading, rows.into_iter().map(line)), footer(report))
}

impl Comparison {
    /// A row for each pair of released cohorts that differ only in this dimension.
    pub fn table(&self, report: &ReleaseReport) -> Result<String> {
        let Self { column, first, second } = self;
        let differences = report.compared(column, first, second);
        let differences = differences
            .with_context(|| format!("the job groups by {}, not {column}", report.dimensions.join(", ")))?;
        let (is_any_beyond, is_shown) = (is_any_beyond(report), |at: &usize| !report.columns[*at].is_part);
        let is_of_lower_bounds = differences.iter().flat_map(|it| &it.of_lower_bounds).any(is_shown);
        let line = |row: &Difference| {
            let count = |at: usize| output::with_margin(row.estimates[at], |it| format!("{it:+}"));
            let measures = report.measures.iter().zip(&row.measures).map(|(it, found)| {
                measure(&it.formula, *found, "+") + star(found.is_some() && is_partial(&row.lacks))
            });
            labels(&row.labels, report.dimensions.len() - 1)
                .chain((0..report.columns.len()).filter(is_shown).map(count))
                .chain(measures)
                .chain(is_any_beyond.then(|| output::beyond_bounds(row.beyond_bounds)))
                .collect()
        };
        let lines: Vec<Vec<_>> = differences.iter().map(line).collect();
        ensure!(!lines.is_empty(), "no cohort was released for both {column} {first} and {column} {second}");
        let names = report.dimensions.iter().filter(|name| *name != column).cloned().chain(numbers(report));
        let heading: Vec<_> = names.chain(is_any_beyond.then(|| "beyond_bounds".into())).collect();
        let note = match is_of_lower_bounds {
            true => "Some counts' differences are of lower bounds. The true ones may be larger or smaller.\n",
            false => "",
        };
        Ok(format!(
            "{column} {second}, less {column} {first}:\n\n{}\n\n{note}{}",
            table(heading, lines),
            footer(report)
        ))
    }
}

impl FromStr for Comparison {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('=').and_then(|(column, values)| Some((column, values.split_once(',')?)));
        let (column, (first, second)) =
            parts.ok_or("give a column and two of its values, as in model_version=3,4")?;
        Ok(Self { column: column.into(), first: first.into(), second: second.into() })
    }
}

/// The names of the numbers that a table shows. It leaves out the counters that are only parts of a measure.
fn numbers(report: &ReleaseReport) -> impl Iterator<Item = String> {
    let counts = report.columns.iter().filter(|column| !column.is_part).map(|column| column.name.clone());
    counts.chain(report.measures.iter().map(|it| report.heading_of(it)))
}

fn selected<'a>(report: &ReleaseReport, row: &'a LabelledRow) -> impl Iterator<Item = &'a Estimate> {
    row.estimates
        .iter()
        .zip(&report.columns)
        .filter(|(_, column)| !column.is_part)
        .map(|(estimate, _)| estimate)
}

fn labels(labels: &[Value], dimensions: usize) -> impl Iterator<Item = String> {
    (0..dimensions).map(|at| labels.get(at).map_or("(all)".into(), output::value))
}

fn is_partial(lacks: &BTreeSet<Lack>) -> bool {
    lacks.iter().any(|it| it.star().is_some())
}

fn star(is_partial: bool) -> &'static str {
    if is_partial { "*" } else { "" }
}

fn is_any_beyond(report: &ReleaseReport) -> bool {
    report.rows.iter().chain(&report.totals).any(|row| row.beyond_bounds.is_some())
}

fn rate(&Rate { interval: interval @ Interval { value, low, high }, at_least: is_low }: &Rate) -> String {
    let width = (2.0 * (high - value).min(value - low)).max((high - low) / 100.0).max(value.abs() / 100.0);
    at_least(is_low).to_owned() + &output::with_margin(interval, |it| output::measured(it, false, width))
}

/// A rate is in percent. `plus` goes before positive numbers.
fn measure(formula: &Formula, interval: Option<Interval>, plus: &str) -> String {
    let Some(Interval { value, low, high }) = interval else { return "unknown".into() };
    let number = |it: f64| {
        format!("{}{}", if it > 0.0 { plus } else { "" }, output::measured(it, formula.is_rate(), high - low))
    };
    format!("{} ({} to {})", number(value), number(low), number(high))
}

fn footer(report: &ReleaseReport) -> String {
    let ranges = "That of a rate, an average or a percentile is for the noise and for chance together.";
    let has = |is_arithmetic| {
        report.measures.iter().any(|it| matches!(it.formula, Formula::Arithmetic(_)) == is_arithmetic)
    };
    let lines = ["±, or a range in brackets, is a 95% interval.".to_owned()].into_iter();
    let usual =
        lines
            .chain(has(false).then(|| ranges.into()))
            .chain(has(true).then(|| {
                "The range of arithmetic holds every result that its operands' intervals allow.".into()
            }))
            .chain(report.per_phone.then(|| results::PER_PHONE.into()))
            .chain(report.measures.iter().filter_map(hourly))
            .chain([coverage(report)])
            .chain(withheld(report));
    [headline(report), usual.collect::<Vec<_>>().join(" ")]
        .into_iter()
        .chain(faults(report))
        .collect::<Vec<_>>()
        .join("\n")
}

fn headline(report: &ReleaseReport) -> String {
    output::one_line(&report.headline().to_string())
}

fn coverage(ReleaseReport { coverage, slots, .. }: &ReleaseReport) -> String {
    let &Coverage { check_ins, check_ins_before: before, phone_days, .. } = coverage;
    let mut text = format!("It is from {check_ins} check-ins");
    if before > 0 {
        let (change, way) = (check_ins.abs_diff(before), if check_ins < before { "fewer" } else { "more" });
        let (percent, days) = (100.0 * change as f64 / before as f64, slots.len().div_ceil(24));
        text += &format!(" ({change} or {percent:.0}% {way} than {days} day(s) before)");
    }
    text.extend(
        phone_days.map(|it| format!(", which cover {:.0} ± {:.0} phone-days", it.value, it.high - it.value)),
    );
    text + ". The numbers are of the phones that answered."
}

fn hourly(measure: &Measure) -> Option<String> {
    matches!(measure.formula, Formula::Hourly { .. }).then(|| {
        let name = output::one_line(&full_name(measure));
        format!("{name} estimates a cohort's count in an hour, for each 1,000 phones of the whole fleet.")
    })
}

pub fn notes(report: &ReleaseReport) -> impl Iterator<Item = String> {
    [headline(report)].into_iter().chain(withheld(report)).chain(faults(report))
}

/// What a healthy release does not have.
fn faults(report: &ReleaseReport) -> impl Iterator<Item = String> {
    let (missed, hours) = (report.hours_missed, report.slots.len());
    let partial = format!(
        "Hours missed: for {missed} of these {hours} hours, phones were not offered the job, or declined it."
    );
    let caveats: Vec<_> = report.caveats.iter().map(|it| output::one_line(&it.explanation())).collect();
    let beyond = is_any_beyond(report).then(|| output::BEYOND_BOUNDS.to_owned());
    let left_out = (!report.left_out.is_empty()).then(|| output::left_out(report.left_out.len()));
    let starred = (!report.measures.is_empty() && report.every_row().any(|row| is_partial(&row.lacks))).then(|| {
        "* is of the part that was released, and lacks some cohorts, values, instalments or rows. The truth may be larger or smaller.".into()
    });
    left_out
        .into_iter()
        .chain(starred)
        .chain((missed > 0).then_some(partial))
        .chain(beyond)
        .chain(off_either_way(report))
        .chain(caveats)
}

/// Names the arithmetic that is on lower bounds, and is not one itself.
fn off_either_way(report: &ReleaseReport) -> Option<String> {
    let is_off = |(place, Measure { formula, .. }): &(usize, &Measure)| {
        let Formula::Arithmetic(term) = formula else { return false };
        report.rows.iter().chain(&report.totals).any(|row| {
            let is_low = |at: usize| row.estimates.get(at).is_some_and(|it| it.at_least);
            !row.measures_at_least.contains(place)
                && term.nodes().iter().any(|it| matches!(it, Term::Count(at) if is_low(*at)))
        })
    };
    let names: Vec<_> =
        report.measures.iter().enumerate().filter(is_off).map(|(_, it)| output::one_line(&it.name)).collect();
    (!names.is_empty()).then(|| {
        format!("Worked out from lower bounds, so the truth may be larger or smaller: {}.", names.join(", "))
    })
}

/// What the job cuts off, by the ranges of its columns and by its own bounds.
pub fn bounds(job: &Job) -> Option<String> {
    Some(Vec::from_iter(own_bounds(job).into_iter().chain(limits(job))).join(" ")).filter(|it| !it.is_empty())
}

pub fn limits(job: &Job) -> impl Iterator<Item = String> {
    Limit::of(job).into_iter().map(|it| it.explanation())
}

/// Which truth the intervals are about, unless it is all the events of the phones that answered.
fn own_bounds(job: &Job) -> Option<String> {
    let (question, notes) = (job.question.parse::<Question>().ok(), Notes::of(job));
    let is_whole = |it: &Question| it.has_means() || it.sample.as_ref().is_some_and(|it| it.is_only_wide());
    if !notes.pairs.is_empty() || question.as_ref().is_some_and(is_whole) {
        return None;
    }
    if question.as_ref().is_some_and(Question::has_steps) {
        let words = "A phone takes each step once in a release, or again if the app is reinstalled. \
                     A sequence that spans two releases is not seen.";
        return Some(words.into());
    }
    let is_drawn = question.as_ref().is_some_and(|it| it.sample.is_some());
    let cohorts = job.max_cohorts as usize / question.as_ref().map_or(1, |question| question.levels(job));
    let counts = job.counters.iter().filter(|counter| !notes.parts.contains(&counter.name));
    let most = |it: &protocol::Counter| {
        u64::from(it.cap).saturating_mul(question.as_ref().map_or(1, |of| of.unit_of(it)))
    };
    let caps: String = counts.map(|it| format!(", and at most {} to {}", most(it), it.name)).collect();
    let first_rows = |Measure { name, formula }: &Measure| {
        let column = match formula {
            Formula::Ratio { numerator, .. } => numerator,
            Formula::Percentile { buckets, .. } => buckets.first()?,
            Formula::Hourly { .. } | Formula::Arithmetic(_) => return None,
        };
        let counter = job.counters.get(column.checked_sub(1)?)?;
        let rows =
            match question.as_ref().filter(|it| it.from != CHECK_INS && !is_drawn)?.select.get(&counter.name)
            {
                Some(Expr::First(rows, _)) => *rows,
                Some(_) => return None,
                None => counter.cap,
            };
        Some(format!(" {name} is of each phone's first {rows} rows in a cohort."))
    };
    let values = |Measure { name, formula }: &Measure| {
        let (least, most) = match formula {
            Formula::Ratio { offset, most_per_row, .. } if !formula.is_rate() => {
                (*offset, offset.saturating_add((*most_per_row)?.into()))
            }
            Formula::Percentile { edges, .. } => (*edges.first()?, edges.last()?.saturating_sub(1)),
            _ => return None,
        };
        Some(format!(" {name} is for values from {least} to {most}, and cuts any that lie beyond."))
    };
    let measures: String =
        notes.measures.iter().flat_map(|measure| [first_rows(measure), values(measure)]).flatten().collect();
    let choice = match is_drawn {
        true => "A phone draws its cohort at random, and weights its counts.",
        false => "A phone keeps the cohorts in which most rows add to any of the job's numbers.",
    };
    Some(format!(
        "The intervals are for what phones sent. Each day a phone adds to at most {cohorts} cohort(s){caps}.{measures} \
         {choice} \
         Phones that installed the app after the job began may be left out. \
         So are phones that cannot reach the service."
    ))
}

pub fn instalment(job: &Job) -> Option<String> {
    query::days::ByDay::of(job)
        .map(|_| "This is one instalment of each day. `tally release sum` puts the days together.".into())
}

/// In a wave, even if the plan expects none of that. A job on check-ins cannot be, and a sampled one measures its loss.
pub fn can_be_held_back(job: &Job) -> bool {
    !job.question
        .parse()
        .is_ok_and(|it: Question| it.from == CHECK_INS || it.sample.is_some() || it.has_steps())
}

pub fn held_back(query::HeldBack { share, margin, measured_in, is_large }: query::HeldBack) -> String {
    let (share, margin) = (100.0 * share, 100.0 * margin);
    let estimate = match measured_in {
        Some(slots) => format!(
            "Phones held back about {share:.1}% ± {margin:.1} of their answers in {}. That includes any that are \
             missing because the app was newly installed, or because their cohorts were withheld.",
            crate::output::period(slots)
        ),
        None => format!(
            "The plan expects phones to hold back {share:.1}% of their answers. That is not measured here, and in a wave \
             it can be far more."
        ),
    };
    let warning = "Warning: these counts are too low, probably because phones have run out of privacy budget. Raise the job's noise.";
    if is_large { format!("{warning}\n{estimate}") } else { estimate }
}

fn withheld(
    report @ ReleaseReport { withheld, threshold, dimensions, totals, .. }: &ReleaseReport,
) -> Option<String> {
    let Some(withheld) = *withheld else {
        return Some(format!("Domains that under about {threshold} uploads named are withheld."));
    };
    let released = report.every_row().filter(|row| row.labels.len() == dimensions.len()).count();
    let cohorts = withheld.saturating_add(released as u64);
    let included = if totals.is_empty() { "" } else { " The rows marked (all) include them." };
    (withheld > 0).then(|| {
        format!(
            "{withheld} of {cohorts} cohorts are withheld, having under about {threshold} uploads{}. \
             Their counts are unknown, not zero.{included}",
            report.threshold_applies()
        )
    })
}

#[cfg(test)]
mod tests {
    use protocol::{Hash, Release, Row, Slot, Slots};

    #[test]
    fn a_difference_of_counts_that_the_caps_have_cut_is_marked() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) platform, COUNT(*) AS n FROM warnings GROUP BY 1";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
        let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
        let context = results::Context { can_answer: Some(query::coverage::ALL), ..Default::default() };
        let compared = |cut| {
            let row = |cohort: u64, cut| Row {
                cohort: cohort.into(),
                values: vec![100_000, 150_000, 140_000, cut],
            };
            let (slots, rows) = (Slots::starting(Slot(0), 24), vec![row(0, 0), row(1, cut)]);
            let release = Release { salt: Hash::default(), job: job.id(), slots, rows };
            let report = results::label(&job, &domains, &release, Hash::default(), context.clone()).unwrap();
            "platform=android,ios".parse::<super::Comparison>().unwrap().table(&report).unwrap()
        };
        let (whole, cut) = (compared(0), compared(2000));
        assert!(!whole.contains("lower bounds") && !whole.contains("beyond_bounds"), "{whole}");
        assert!(cut.contains("of lower bounds") && cut.contains("  2000 uploads\n"), "{cut}");
    }

    #[test]
    fn a_lopsided_interval_is_given_by_its_ends_and_so_is_a_difference_of_two() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) platform, COUNT(*) AS n FROM warnings GROUP BY 1";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
        let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
        let rows = [0, 1].map(|cohort: u64| Row { cohort: cohort.into(), values: vec![0; 4] }).into();
        let release =
            Release { salt: Hash::default(), job: job.id(), slots: Slots::starting(Slot(0), 24), rows };
        let mut report =
            results::label(&job, &domains, &release, Hash::default(), Default::default()).unwrap();
        for (row, [value, low, high]) in report.rows.iter_mut().zip([[220, 123, 317], [582, 400, 1911]]) {
            row.estimates[1] = results::Estimate { value, low, high, at_least: false };
        }
        let table = super::as_table(&report);
        assert!(table.contains(" 220 ± 97 ") && table.contains(" 582 (400 to 1911) "), "{table}");
        let compared = "platform=android,ios".parse::<super::Comparison>().unwrap().table(&report).unwrap();
        assert!(compared.contains("+362 (+155 to +1695)"), "{compared}");
        report.rows[0].estimates[1].low += 2;
        assert!(super::as_table(&report).contains(" 220 (125 to 317) "));
    }

    #[test]
    fn a_table_names_its_denominator_and_has_each_regions_phone_days_and_the_share_beside_a_partial_row() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) region, COUNT(*) AS n FROM warnings GROUP BY 1";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), Slot(0)).unwrap();
        let (domains, job) = ([job.dimensions[0].domain.clone()], job.check_for(false).unwrap());
        let rows = [0, 1].map(|cohort: u64| Row { cohort: cohort.into(), values: vec![0; 4] }).into();
        let release =
            Release { salt: Hash::default(), job: job.id(), slots: Slots::starting(Slot(0), 24), rows };
        let mut report =
            results::label(&job, &domains, &release, Hash::default(), Default::default()).unwrap();
        (report.answered, report.coverage.check_ins) = (Some(query::Interval::exactly(0.5)), 2000);
        report.rows[0].phone_days = Some(query::Interval { value: 700.0, low: 650.0, high: 750.0 });
        report.rows[0].partial = true;
        let table = super::as_table(&report);
        let lines = Vec::from_iter(table.lines().map(|it| Vec::from_iter(it.split_whitespace()).join(" ")));
        assert!(lines[0].ends_with(" n n_per_1000_region_phone_days region_phone_days partial"), "{table}");
        assert!(
            lines[1].ends_with("unknown 700 ± 50 50.0% answered") && lines[2].ends_with("unknown"),
            "{table}"
        );
        assert_eq!(lines[4], report.headline().to_string());
    }

    #[test]
    fn a_release_names_the_values_that_an_average_is_cut_to() {
        let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) \
                   AVG(confidence, contribution_bounds_per_row => (800, 950)) AS mean FROM warnings";
        let job = query::compile("a", sql, &query::Schema::EXAMPLE.parse().unwrap(), protocol::Slot(0));
        let said = super::bounds(&job.unwrap()).unwrap();
        assert!(said.contains("mean is for values from 800 to 950, and cuts"), "{said}");
    }
}
