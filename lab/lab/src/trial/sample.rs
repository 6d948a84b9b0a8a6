//! A trial's phones, when their events come from the user's own file.
//!
//! Each phone uploads once on each day on which it has events, in the hour of the last of them. The job starts at the
//! midnight before the first event, and the release that is made is the one with the most uploads.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
    rc::Rc,
};

use anyhow::{Context, Result, bail, ensure};
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};
use phone::{Column, HOURS_AGO, Meter, Values};
use protocol::{Day, Slot, Slots};
use query::Schema;
use question::{CHECK_INS, Value, domain_name};

use super::{
    event_file::EventFile,
    phones::{TrialJob, Uploads},
    report::Source,
};

/// Each phone's events in the job's table.
pub struct Sample {
    phones: Vec<Vec<Event>>,
    /// Whether the file says whose each event is.
    has_phones: bool,
    /// Whether it says when.
    has_times: bool,
}

struct Event {
    /// Slot 0, if the file has no times.
    hour: Slot,
    columns: Vec<(Rc<str>, Rc<Value>)>,
}

/// A column that the job reads, and where the file has it.
struct Wanted<'a> {
    column: &'a Column,
    name: Rc<str>,
    place: usize,
    /// What each text that has been seen stands for. A file repeats a few values many times.
    values: HashMap<String, Option<Rc<Value>>>,
}

impl Sample {
    pub fn read(path: &Path, job: &TrialJob, schema: &Schema) -> Result<Self> {
        let sample = EventFile::open(path).and_then(|file| Self::of(file, job, schema));
        sample.with_context(|| format!("cannot use the events in {}", path.display()))
    }

    fn of(file: EventFile, job: &TrialJob, schema: &Schema) -> Result<Self> {
        let place = |name: &str| file.columns.iter().position(|column| column == name);
        let ([phone, time, table], from) = (["phone", "time", "table"].map(place), &job.question.from);
        let (read, mut wanted) = (job.question.columns(&job.job), Vec::new());
        for column in schema.columns(from).filter(|column| read.contains(&*column.name)) {
            match place(&column.name) {
                Some(place) => wanted.push(Wanted {
                    column,
                    name: (&*column.name).into(),
                    place,
                    values: HashMap::new(),
                }),
                None if column.name == HOURS_AGO && time.is_some() => {}
                None => bail!(
                    "the job reads {}, and the file's columns are {}",
                    column.name,
                    file.columns.join(", ")
                ),
            }
        }
        let mut sample = Self { phones: Vec::new(), has_phones: phone.is_some(), has_times: time.is_some() };
        let mut numbers = HashMap::new();
        for (row, number) in file.rows.zip(1u64..) {
            let mut row = row?;
            if table.is_some_and(|at| row[at] != *from) {
                continue;
            }
            let event = Event::of(&row, time, &mut wanted).with_context(|| format!("in row {number}"))?;
            ensure!(
                phone.is_none_or(|at| !row[at].is_empty()),
                "in row {number}: phone is empty; say whose each row is, or leave the column out"
            );
            let new = sample.phones.len();
            match phone.map_or(new, |at| *numbers.entry(std::mem::take(&mut row[at])).or_insert(new)) {
                known if known < new => sample.phones[known].push(event),
                _ => sample.phones.push(vec![event]),
            }
        }
        ensure!(!sample.phones.is_empty(), "it has no rows of the table {from}");
        Ok(sample)
    }

    /// Has every phone upload its events. Each stands for `scale` phones.
    pub fn upload(mut self, trial: &TrialJob, scale: f64) -> Result<(Uploads, Source)> {
        self.phones.iter_mut().for_each(|events| events.sort_by_key(|event| event.hour));
        let first_day = self.phones.iter().map(|events| events[0].hour.day()).min().unwrap_or(Day(0));
        let (midnight, life) = (first_day.slots().start, trial.job.slots);
        let in_job = |hour: Slot| life.start.plus(hour.0 - midnight.0);
        let same_day = |a: &Event, b: &Event| a.hour.day() == b.hour.day();

        let mut sizes = BTreeMap::<Slots, u64>::new();
        for day in self.phones.iter().flat_map(|events| events.chunk_by(same_day)) {
            let slot = in_job(day[day.len() - 1].hour);
            if life.contains(slot) {
                *sizes.entry(trial.release_at(slot)).or_default() += 1;
            }
        }
        let (release, _) =
            sizes.into_iter().max_by_key(|(_, size)| *size).context("no upload falls within the job")?;

        let (mut uploads, mut counted, ago) = (Uploads::none(trial, release), 0, Rc::<str>::from(HOURS_AGO));
        for events in &mut self.phones {
            let mut meter = Meter::default();
            for day in events.chunk_by_mut(same_day) {
                let now = day[day.len() - 1].hour;
                if in_job(now) >= release.end {
                    break;
                }
                // This comes last, so the file's own column of that name, if it has one, is the one that is read.
                for event in day.iter_mut() {
                    event.columns.push((ago.clone(), Value::Integer((now.0 - event.hour.0).into()).into()));
                }
                // A phone has one check-in a day.
                let rows = if trial.question.from == CHECK_INS { &day[day.len() - 1..] } else { day };
                uploads.add(trial, &mut meter, in_job(now), rows);
                counted += if release.contains(in_job(now)) { rows.len() as u64 } else { 0 };
            }
        }
        let start = midnight.plus(release.start.0 - life.start.0);
        let source = Source::File {
            phones: self.phones.len() as u64,
            rows: self.phones.iter().map(|events| events.len() as u64).sum(),
            rows_in_release: counted,
            names_phones: self.has_phones,
            slots: self.has_times.then(|| Slots::starting(start, release.len())),
            scale,
        };
        Ok((uploads, source))
    }
}

impl Event {
    fn of(row: &[String], time: Option<usize>, wanted: &mut [Wanted<'_>]) -> Result<Self> {
        let mut columns = Vec::new();
        for Wanted { column, name, place, values } in wanted {
            let text = &row[*place];
            if !values.contains_key(text) {
                values.insert(text.clone(), value(column, text)?.map(Rc::new));
            }
            columns.extend(values[text].clone().map(|value| (name.clone(), value)));
        }
        Ok(Self { hour: time.map_or(Ok(Slot(0)), |at| hour(&row[at]))?, columns })
    }
}

impl question::Row for &Event {
    fn get(&self, column: &str) -> Option<&Value> {
        self.columns.iter().find(|(name, _)| **name == *column).map(|(_, value)| &**value)
    }
}

/// What the SDK would record for `text`, or else why it would refuse to.
fn value(Column { name, values, optional, .. }: &Column, text: &str) -> Result<Option<Value>> {
    if text.is_empty() {
        ensure!(*optional, "{name} is empty, and the schema does not make it optional");
        return Ok(None);
    }
    match values {
        Values::Domains => Ok(domain_name::registrable(text).map(Value::Name)),
        Values::Names(names) => {
            ensure!(names.iter().any(|it| it == text), "{name} is {text:?}, which the schema does not list");
            Ok(Some(Value::Name(text.into())))
        }
        Values::Range { from, to } => {
            // A data frame writes integers as 3.0 if their column has any gaps.
            let integer =
                text.strip_suffix(".0").unwrap_or(text).parse().ok().filter(|it| (from..=to).contains(&it));
            let integer = integer
                .with_context(|| format!("{name} is {text:?}, and must be an integer from {from} to {to}"));
            Ok(Some(Value::Integer(integer?)))
        }
    }
}

fn hour(text: &str) -> Result<Slot> {
    // Data frames write seconds, or thousandths, millionths or billionths of them. Only one is a date near our own.
    let unix = |mut number: i64| {
        while number > 10_000_000_000 {
            number /= 1000;
        }
        // Anything before 2001 is a date without its hyphens, such as 20300131, or a mistake.
        Some(number).filter(|seconds| *seconds >= 1_000_000_000)
    };
    let in_utc = || text.parse::<DateTime>().ok()?.to_zoned(TimeZone::UTC).ok().map(|time| time.timestamp());
    let written = || text.parse::<Timestamp>().ok().or_else(in_utc).map(Timestamp::as_second);
    let seconds =
        text.parse().ok().and_then(unix).or_else(written).and_then(|seconds| u64::try_from(seconds).ok());
    seconds
        .map(Slot::at)
        .with_context(|| format!("time is {text:?}; write it as 2030-01-31T09:30:00Z, or in Unix seconds"))
}
