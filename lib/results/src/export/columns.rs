//! The columns of an export, which depend on the job alone, and what each holds. `docs/api.md` lists them.

use std::sync::Arc;

use protocol::{Domain, Job};
use query::{Caveat, Interval};
use question::{Formula, Notes, OTHER, Value};

use crate::{LabelledRow, Limit, Per, Rate, ReleaseReport, full_name, report::Columns};

/// What a column holds. Jobs whose columns have the same source share a column of the table.
#[derive(Clone, PartialEq)]
pub(super) enum Source {
    JobId,
    /// 1 in a row that is a subtotal of other rows, and otherwise 0.
    Subtotal,
    Start,
    End,
    HoursMissed,
    /// Their names, with spaces between.
    Caveats,
    CanAnswer,
    CheckIns,
    Denominator,
    Base,
    Partial,
    Limits,
    Headline,
    /// 1, in a job whose rates, averages and percentiles are per phone.
    PerPhone,
    Dimension {
        name: String,
        kind: Kind,
    },
    Number {
        name: String,
        of: Number,
        part: Part,
    },
}

/// Which of a row's numbers a column is part of.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Number {
    /// A counter may be named `uploads` too.
    Uploads,
    Count,
    Measure,
    /// A count for each 1,000 of whichever base its release has.
    PerThousand,
    /// A count for each 1,000 of what its name says.
    Rate,
    /// Those of the row's region.
    PhoneDays,
    Answered,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    Value,
    Low,
    High,
    /// 1 if the number is only a lower bound, and otherwise 0.
    AtLeast,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// In Unix seconds.
    Time,
    Integer,
    Real,
    Text,
}

#[derive(Clone)]
pub(super) enum Cell {
    Integer(i64),
    Real(f64),
    Text(Arc<str>),
}

/// One job's column, with its place among a row's labels, counts, measures or rates.
pub(super) type Field = (Source, usize);

/// The columns of one job.
pub(super) struct Layout {
    /// Those that earlier releases had. They keep their names and places, so a table has every job's before any of the others.
    pub established: Vec<Field>,
    pub added: Vec<Field>,
}

/// One release, with the text that all its rows share.
pub(super) struct Cells<'a> {
    release: &'a ReleaseReport,
    job: Cell,
    caveats: Vec<String>,
    others: Vec<String>,
    denominator: Cell,
    limits: Cell,
    headline: Cell,
}

const WITH_INTERVAL: &[Part] = &[Part::Value, Part::Low, Part::High];
const WITH_MARK: &[Part] = &[Part::Value, Part::Low, Part::High, Part::AtLeast];

impl Layout {
    /// For rows that are labelled by the dimensions of `job` that are `kept`.
    pub fn of(job: &Job, kept: &[String]) -> Self {
        let (columns, measures) = (Columns::of(job), Notes::of(job).shown_measures());
        let number = |name: String, of: Number, at: usize, parts: &'static [Part]| {
            parts.iter().map(move |&part| (Source::Number { name: name.clone(), of, part }, at))
        };
        let count = |at: usize, parts| {
            number(columns.names[at].clone(), if at > 0 { Number::Count } else { Number::Uploads }, at, parts)
        };
        let selected = || (0..columns.names.len()).filter(|at| !columns.is_part(*at));
        let rated =
            || selected().filter(|at| *at > 0 || columns.names.len() == 1).map(|at| &columns.names[at]);
        let measures = || measures.iter().enumerate();
        let dimensions = columns.dimensions.iter().enumerate().filter(|(_, it)| kept.contains(&it.column));
        let dimension = |(at, dimension): (usize, &protocol::Dimension)| {
            let is_date = columns.by_day.is_some_and(|it| it.dimension == at);
            let is_integer = matches!(dimension.domain, Domain::Range { .. }) && !is_date;
            let kind = if is_integer { Kind::Integer } else { Kind::Text };
            Source::Dimension { name: dimension.column.clone(), kind }
        };

        let heading = [
            Source::JobId,
            Source::Subtotal,
            Source::Start,
            Source::End,
            Source::HoursMissed,
            Source::Caveats,
        ];
        let mut established = Vec::from(heading.map(|it| (it, 0)));
        established.extend(dimensions.map(dimension).zip(0..));
        established.extend((0..columns.names.len()).flat_map(|at| count(at, WITH_INTERVAL)));
        established.extend(
            measures().flat_map(|(at, it)| number(it.name.clone(), Number::Measure, at, WITH_INTERVAL)),
        );
        established.push((Source::CanAnswer, 0));
        established.extend(selected().flat_map(|at| count(at, &[Part::AtLeast])));
        established.extend([Source::CheckIns, Source::Denominator, Source::Base].map(|it| (it, 0)));
        for (at, name) in rated().enumerate() {
            established.extend(number(format!("{name}_per_1000"), Number::PerThousand, at, WITH_MARK));
        }
        for (at, measure) in measures().filter(|(_, it)| may_be_lower_bound(&it.formula)) {
            established.extend(number(measure.name.clone(), Number::Measure, at, &[Part::AtLeast]));
        }

        let has_region = columns.region.is_some_and(|at| kept.contains(&columns.dimensions[at].column));
        let per = Per::of(job).in_rows(has_region);
        let mut added = Vec::new();
        for (at, name) in rated().enumerate() {
            added.extend(number(per.name_of(name), Number::Rate, at, WITH_MARK));
        }
        for (at, measure) in measures().filter(|(_, it)| full_name(it) != it.name) {
            added.extend(number(full_name(measure), Number::Measure, at, WITH_MARK));
        }
        if has_region {
            added.extend(number("region_phone_days".into(), Number::PhoneDays, 0, WITH_INTERVAL));
        }
        added.extend(number("answered".into(), Number::Answered, 0, WITH_INTERVAL));
        added.extend([Source::Partial, Source::Limits, Source::Headline].map(|it| (it, 0)));
        added.extend(columns.is_per_phone().then_some((Source::PerPhone, 0)));
        Self { established, added }
    }
}

fn may_be_lower_bound(formula: &Formula) -> bool {
    match formula {
        Formula::Hourly { .. } => true,
        Formula::Arithmetic(term) => term.rises_with_counts(&|_| true),
        Formula::Ratio { .. } | Formula::Percentile { .. } => false,
    }
}

impl<'a> Cells<'a> {
    pub fn of(job: &Job, release: &'a ReleaseReport) -> Self {
        let limits = Vec::from_iter(Limit::of(job).iter().map(Limit::to_string));
        Self {
            release,
            job: text(release.job.to_string()),
            caveats: release.caveats.iter().map(Caveat::to_string).collect(),
            others: Notes::of(job).others,
            denominator: text(release.coverage.denominator.code()),
            limits: text(limits.join(" ")),
            headline: text(release.headline().to_string()),
        }
    }

    /// What `row` has in this column, if anything.
    pub fn get(&self, row: &LabelledRow, (source, at): &Field) -> Option<Cell> {
        let release = self.release;
        let integer = |number: u64| Cell::Integer(number.try_into().unwrap_or(i64::MAX));
        Some(match source {
            Source::JobId => self.job.clone(),
            Source::Subtotal => flag(row.labels.len() < release.dimensions.len()),
            Source::Start => integer(release.slots.start.time()),
            Source::End => integer(release.slots.end.time()),
            Source::HoursMissed => integer(release.hours_missed.into()),
            Source::Caveats => {
                // A column of integers cannot hold that label.
                let labels = release.dimensions.iter().zip(&row.labels);
                let others = labels.filter(|(name, it)| {
                    self.others.contains(name) && matches!(it, Value::Name(it) if it == OTHER)
                });
                let own =
                    row.caveats().map(String::from).chain(others.map(|(name, _)| format!("other:{name}")));
                text(Vec::from_iter(self.caveats.iter().cloned().chain(own)).join(" "))
            }
            Source::CanAnswer => Cell::Real(release.can_answer?.value),
            Source::CheckIns => integer(release.coverage.check_ins),
            Source::Denominator => self.denominator.clone(),
            Source::Base => Cell::Real(row.base?.value),
            Source::Partial => flag(row.partial),
            Source::PerPhone => flag(release.per_phone),
            Source::Limits => self.limits.clone(),
            Source::Headline => self.headline.clone(),
            Source::Dimension { kind, .. } => match row.labels.get(*at)? {
                Value::Name(_) if *kind == Kind::Integer => return None,
                Value::Name(name) => text(name.as_str()),
                Value::Integer(number) => Cell::Integer(*number),
            },
            Source::Number { of, part, .. } => self.number(row, *of, *at, *part)?,
        })
    }

    fn number(&self, row: &LabelledRow, of: Number, at: usize, part: Part) -> Option<Cell> {
        let real = |Rate { interval: Interval { value, low, high }, at_least }| {
            ([value, low, high].map(Cell::Real), at_least)
        };
        let ([value, low, high], at_least) = match of {
            Number::Uploads | Number::Count => {
                let count = row.estimates.get(at)?;
                ([count.value, count.low, count.high].map(Cell::Integer), count.at_least)
            }
            Number::Measure => real(Rate {
                interval: (*row.measures.get(at)?)?,
                at_least: row.measures_at_least.contains(&at),
            }),
            Number::PerThousand => real(*row.per_1000.get(at)?),
            Number::Rate => real(*row.rates.get(at)?),
            Number::PhoneDays => real(Rate { interval: row.phone_days?, at_least: false }),
            Number::Answered => {
                real(Rate { interval: row.answered.or(self.release.answered)?, at_least: false })
            }
        };
        Some(match part {
            Part::Value => value,
            Part::Low => low,
            Part::High => high,
            Part::AtLeast => flag(at_least),
        })
    }
}

fn text(text: impl Into<Arc<str>>) -> Cell {
    Cell::Text(text.into())
}

fn flag(is_set: bool) -> Cell {
    Cell::Integer(is_set.into())
}

impl Source {
    pub fn name(&self) -> String {
        match self {
            Self::JobId => "job_id".into(),
            Self::Subtotal => "subtotal".into(),
            Self::Start => "release_start".into(),
            Self::End => "release_end".into(),
            Self::HoursMissed => "hours_missed".into(),
            Self::Caveats => "caveats".into(),
            Self::CanAnswer => "can_answer".into(),
            Self::CheckIns => "check_ins".into(),
            Self::Denominator => "denominator".into(),
            Self::Base => "base".into(),
            Self::Partial => "partial".into(),
            Self::Limits => "limits".into(),
            Self::Headline => "headline".into(),
            Self::PerPhone => "per_phone".into(),
            Self::Dimension { name, .. } => name.clone(),
            Self::Number { name, part, .. } => match part {
                Part::Value => name.clone(),
                Part::Low => format!("{name}_low"),
                Part::High => format!("{name}_high"),
                Part::AtLeast => format!("{name}_at_least"),
            },
        }
    }

    pub fn kind(&self) -> Kind {
        match self {
            Self::JobId | Self::Caveats | Self::Denominator | Self::Limits | Self::Headline => Kind::Text,
            Self::Start | Self::End => Kind::Time,
            Self::Subtotal
            | Self::HoursMissed
            | Self::CheckIns
            | Self::Partial
            | Self::PerPhone
            | Self::Number { part: Part::AtLeast, .. }
            | Self::Number { of: Number::Uploads | Number::Count, .. } => Kind::Integer,
            Self::Dimension { kind, .. } => *kind,
            Self::CanAnswer | Self::Base | Self::Number { .. } => Kind::Real,
        }
    }
}
