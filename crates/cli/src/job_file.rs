//! A job as an engineer writes it. `examples/jobs/` explains every key.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use privacy::{Budget, Fraction};
use protocol::{Condition, Counter, Dimension, Domain, Job, ReleaseKind, Rows, Slot, Slots, Test, Value};
use serde::Deserialize;
use toml::value::Datetime;

/// A parsed job file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobFile {
    /// For people.
    pub name: String,
    rows: Rows,
    start: Option<Start>,
    lasts: Hours,
    epsilon: f64,
    delta: f64,
    k: u64,
    max_cohorts: u32,
    #[serde(default)]
    filter: Filter,
    #[serde(default)]
    dimension: Vec<DimensionTable>,
    #[serde(default)]
    counter: Vec<CounterTable>,
    release: Vec<ReleaseTable>,
    /// Where files of names are looked for.
    #[serde(skip)]
    folder: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DimensionTable {
    column: String,
    names: Option<Vec<String>>,
    names_file: Option<PathBuf>,
    from: Option<i64>,
    to: Option<i64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CounterTable {
    name: String,
    cap: u32,
    #[serde(default)]
    filter: Filter,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReleaseTable {
    every: Hours,
    share: Option<Fraction>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
struct Hours(u32);

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Datetime")]
struct Start(Slot);

/// By column.
#[derive(Default, Deserialize)]
struct Filter(BTreeMap<String, Wanted>);

#[derive(Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "a filter is a value, a list of values, { not = [...] } or { from = 1, to = 9 }"
)]
enum Wanted {
    One(Scalar),
    Any(Vec<Scalar>),
    Not { not: Vec<Scalar> },
    Between { from: i64, to: i64 },
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Scalar {
    Integer(i64),
    Name(String),
}

impl JobFile {
    pub fn read(path: &Path) -> Result<Self> {
        let file: Self = toml::from_str(&fs::read_to_string(path)?)?;
        Ok(Self { folder: path.with_file_name(""), ..file })
    }

    /// The calibrated job. It starts at `default_start` unless the file says when.
    pub fn compile(&self, default_start: Slot) -> Result<Job> {
        ensure!(!self.name.trim().is_empty(), "give the job a name");
        ensure!(
            self.counter.iter().all(|counter| counter.name != "uploads"),
            "every release already has a column named uploads; give the counter another name"
        );
        let counters = self.counter.iter().map(|CounterTable { name, cap, filter }| {
            Ok(Counter { name: name.clone(), cap: *cap, filter: filter.conditions()? })
        });
        let job = Job {
            name: self.name.clone(),
            rows: self.rows,
            filter: self.filter.conditions()?,
            dimensions: self
                .dimension
                .iter()
                .map(|table| table.compile(&self.folder))
                .collect::<Result<_>>()?,
            counters: counters.collect::<Result<_>>()?,
            max_cohorts: self.max_cohorts,
            k: self.k,
            slots: Slots::starting(self.start.map_or(default_start, |start| start.0), self.lasts.0),
            budget: Some(Budget { epsilon: self.epsilon, delta: self.delta }),
            releases: self.release_kinds()?,
        };
        Ok(job.calibrated()?)
    }

    fn release_kinds(&self) -> Result<Vec<ReleaseKind>> {
        let equal = u32::try_from(self.release.len()).ok().and_then(|kinds| Fraction::new(1, kinds));
        let equal = equal.context("add a [[release]], or the job would publish nothing")?;
        ensure!(
            self.release.iter().all(|kind| kind.share.is_some() == self.release[0].share.is_some()),
            "give every [[release]] a share, or none for equal shares"
        );
        let mut kinds: Vec<_> = self
            .release
            .iter()
            .map(|kind| ReleaseKind::new(kind.every.0, kind.share.unwrap_or(equal)))
            .collect();
        kinds.sort_by_key(|kind| kind.length);
        Ok(kinds)
    }
}

impl DimensionTable {
    fn compile(&self, folder: &Path) -> Result<Dimension> {
        let column = self.column.clone();
        let domain = match (&self.names, &self.names_file, self.from, self.to) {
            (Some(names), None, None, None) => Domain::Names(names.clone()),
            (None, Some(file), None, None) => {
                let path = folder.join(file);
                let text =
                    fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
                Domain::Names(
                    text.lines().map(str::trim).filter(|name| !name.is_empty()).map(Into::into).collect(),
                )
            }
            (None, None, Some(first), Some(last)) => {
                ensure!(first <= last, "dimension {column} runs backwards, from {first} to {last}");
                Domain::Range { first, count: last.abs_diff(first).saturating_add(1) }
            }
            _ => bail!("dimension {column} needs one of: `names`, `names_file`, or both `from` and `to`"),
        };
        Ok(Dimension { column, domain })
    }
}

impl Filter {
    fn conditions(&self) -> Result<Vec<Condition>> {
        let values = |scalars: &[Scalar]| scalars.iter().map(Scalar::value).collect();
        let condition = |(column, wanted): (&String, &Wanted)| {
            let test = match wanted {
                Wanted::One(scalar) => Test::In(vec![scalar.value()]),
                Wanted::Any(scalars) if !scalars.is_empty() => Test::In(values(scalars)),
                Wanted::Not { not } => Test::NotIn(values(not)),
                Wanted::Between { from, to } if from <= to => Test::Between(*from, *to),
                Wanted::Any(_) | Wanted::Between { .. } => bail!("no row could pass the filter on {column}"),
            };
            Ok(Condition { column: column.clone(), test })
        };
        self.0.iter().map(condition).collect()
    }
}

impl Scalar {
    fn value(&self) -> Value {
        match self {
            Self::Integer(number) => Value::Integer(*number),
            Self::Name(name) => Value::Name(name.clone()),
        }
    }
}

impl TryFrom<String> for Hours {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let hours =
            |(unit, hours): (char, u32)| text.strip_suffix(unit)?.parse::<u32>().ok()?.checked_mul(hours);
        let hours =
            [('h', 1), ('d', 24), ('w', 7 * 24)].into_iter().find_map(hours).filter(|hours| *hours > 0);
        hours.map(Self).ok_or(r#"a length is whole hours, days or weeks, such as "6h", "28d" or "4w""#)
    }
}

impl TryFrom<Datetime> for Start {
    type Error = &'static str;

    fn try_from(written: Datetime) -> Result<Self, Self::Error> {
        let text = written.to_string();
        let time = match written.time {
            None => text.parse().and_then(|day: Date| day.to_zoned(TimeZone::UTC)).map(|day| day.timestamp()),
            Some(_) => text.parse::<Timestamp>(),
        };
        let seconds = time.ok().and_then(|time| u64::try_from(time.as_second()).ok());
        let slot = seconds.map(Slot::at).filter(|slot| Some(slot.time()) == seconds);
        slot.map(Self)
            .ok_or("a start is a day, as 2030-01-31, or a whole hour with its zone, as 2030-01-31T09:00:00Z")
    }
}
