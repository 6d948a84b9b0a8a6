//! A trial's report, for people.

use indicatif::HumanCount;
use query::Interval;

use super::report::{Cohort, Kind, Number, Report, Shares, Source};
use crate::output::{self, table};

/// A share of the true total whose loss the report says how to avoid.
const WORTH_ADVICE: f64 = 0.05;

pub const PER_HOUR_FROM_A_FILE: &str = "Do not rely on the columns per hour. They assume that phones upload at random times, and these \
     phones uploaded in the hour of each day's last event. Phones that had no events are not in the file.";

pub fn describe(report: &Report) -> String {
    let Report { dimensions, columns, rows, cohorts_released, cohorts_withheld, .. } = report;
    let headings = columns.iter().flat_map(|column| [column.heading.clone(), "true".into()]);
    let is_any_beyond = rows.iter().any(|row| row.beyond_bounds.is_some());
    let headings = headings.chain(is_any_beyond.then(|| "beyond_bounds".into()));
    let line = |cohort: &Cohort| {
        let labels =
            (0..dimensions.len()).map(|at| cohort.labels.get(at).map_or("(all)".into(), output::value));
        let numbers = columns.iter().zip(&cohort.numbers);
        labels
            .chain(numbers.flat_map(|(column, number)| cells(column.kind, number, cohort.is_withheld)))
            .chain(is_any_beyond.then(|| output::beyond_bounds(cohort.beyond_bounds)))
            .collect()
    };
    let mut text =
        table(dimensions.iter().cloned().chain(headings).collect::<Vec<_>>(), rows.iter().map(line));
    // Withheld cohorts have no numbers by which they could pass a clause.
    let (cohorts, whose) = match report.cohorts_left_out {
        0 => (cohorts_released + cohorts_withheld, ""),
        left_out => (cohorts_released.saturating_sub(left_out), " that the job's clauses keep"),
    };
    if rows.len() < cohorts {
        let which = if report.is_ordered { "first" } else { "largest" };
        text += &format!("\n(the {which} {} of {} cohorts{whose})", rows.len(), HumanCount(cohorts as u64));
    }
    format!("{text}\n\n{}\n{}", report.headline, report.notes.join("\n"))
}

/// What was released, and the truth.
fn cells(kind: Kind, Number { released, at_least, truth }: &Number, is_withheld: bool) -> [String; 2] {
    let number = |value: f64| match kind {
        Kind::Count => format!("{}{}", if value < 0.0 { "-" } else { "" }, HumanCount(value.abs() as u64)),
        _ => {
            output::measured(value, kind == Kind::Rate, released.map_or(value / 10.0, |it| it.high - it.low))
        }
    };
    let released = match *released {
        Some(count) if kind == Kind::Count => output::with_margin(count, number),
        Some(Interval { value, low, high }) => {
            format!("{} ({} to {})", number(value), number(low), number(high))
        }
        None if is_withheld => "withheld".into(),
        None => "unknown".into(),
    };
    [format!("{}{released}", output::at_least(*at_least)), truth.map_or("none".into(), number)]
}

pub fn notes(report: &Report) -> Vec<String> {
    let mut notes = source(report);
    if 10.0 * report.scale > report.threshold as f64 {
        notes.push("With so large a factor, under ten phones can lift a cohort over the threshold. Do not trust the small cohorts.".into());
    }
    notes.push(
        "Each released number has a 95% interval. The true one beside it has no bounds, meter or noise."
            .into(),
    );
    let Shares { column, is_measure, released, cut_by_bounds, held_back_by_meters, in_withheld_cohorts } =
        &report.shares;
    if report.cohorts_released + report.cohorts_withheld == 0 {
        notes.push("No event matched the job, so the release is empty.".into());
        return notes;
    }
    let [released, cut, held_back, withheld] =
        [released, cut_by_bounds, held_back_by_meters, in_withheld_cohorts]
            .map(|share| format!("{:.1}%", 100.0 * share));
    let total = if *is_measure { "the true total behind" } else { "the true total of" };
    notes.push(format!(
        "{released} of {total} {column} was released. The bounds on each phone cut {cut}, and phones' privacy \
         meters held back {held_back}."
    ));
    if report.rows.iter().flat_map(|row| &row.numbers).any(|number| number.at_least) {
        let why = match report.by_day {
            Some(_) => "is one instalment of its day. Here no phone is late",
            None => "leaves out what the bounds cut, and a real release cannot tell how much that is",
        };
        notes.push(format!("A count that says \"at least\" {why}."));
    }
    if report.rows.iter().any(|row| row.beyond_bounds.is_some()) {
        notes.push(output::BEYOND_BOUNDS.into());
    }
    if report.cohorts_withheld > 0 {
        notes.push(format!(
            "Another {withheld} was in {} cohort(s) that were withheld, for having under about {} uploads{}.",
            HumanCount(report.cohorts_withheld as u64),
            HumanCount(report.threshold),
            report.threshold_applies,
        ));
    }
    notes.extend((report.cohorts_left_out > 0).then(|| output::left_out(report.cohorts_left_out)));
    if *cut_by_bounds > WORTH_ADVICE {
        notes.push(match report.has_bounds {
            true => "To cut less, leave out the job's bounds and noise, or raise the bounds. Either means more noise.".into(),
            false => "To cut less, give the job bounds of its own that are higher, or make the schema's guesses nearer the truth.".into(),
        });
    }
    if *held_back_by_meters > WORTH_ADVICE {
        notes.push("To have less held back, raise noise or epsilon.".into());
    }
    if report.cohorts_released == 0 && matches!(report.source, Source::File { .. }) {
        notes.push(
            "If the file is a sample of a larger fleet, --scale says how many times larger that is.".into(),
        );
    }
    notes
}

/// Where the events came from, and how they were scaled.
fn source(Report { source, scale, hours, day, .. }: &Report) -> Vec<String> {
    let unscaled = "The noise and the thresholds are the job's own, and are not scaled.";
    match *source {
        Source::Simulated { fleet, phones } => {
            let mut notes = vec![format!(
                "This is one {hours}-hour release, on day {day} of the job, from {} simulated phones. Their events are \
                 drawn from the schema's guesses.",
                HumanCount(fleet)
            )];
            notes.extend((phones < fleet).then(|| {
                format!("To save time, {} of them were simulated, and each was counted {scale:.1} times. {unscaled}", HumanCount(phones))
            }));
            notes
        }
        Source::File { ref account, .. } => {
            let mut notes = account.notes();
            notes.extend((*scale > 1.0).then(|| format!("Each phone was counted {scale} times. {unscaled}")));
            notes
        }
    }
}
