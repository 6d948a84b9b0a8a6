//! A trial's phones, when their events come from the user's own file.
//!
//! Each phone uploads once on each day on which it has events, in the hour of the last of them. The release that is made
//! is the one with the most uploads, and the job starts at the earliest midnight before an event that gives it that release.

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use phone::{HOURS_AGO, Meter, coverage::EVENT_DATE};
use protocol::{Slot, Slots};
use question::{CHECK_INS, Progress, Value};
use rayon::prelude::*;

use super::{
    events::{Account, Columns, Event, Events},
    phones::{TrialJob, Uploads},
    report::Source,
};

/// An event, as its phone's upload sees it.
struct Row<'a> {
    columns: &'a Columns<'a>,
    event: &'a Event,
    hours_ago: Value,
}

/// The job, set down among the file's days.
struct Placed<'a> {
    trial: &'a TrialJob,
    /// When it starts, and the release that is made, both in the file's times.
    midnight: Slot,
    release: Slots,
}

/// What some of the phones did.
struct Part {
    uploads: Uploads,
    phones: u64,
    check_ins: u64,
    rows_in_release: u64,
    rows_superseded: u64,
}

/// Has every phone upload its events. Each stands for `scale` phones. `bar` is moved on by the events that are counted.
pub fn upload(
    events: Events<'_>,
    trial: &TrialJob,
    scale: f64,
    bar: &ProgressBar,
) -> Result<(Uploads, Source)> {
    let Events { list, columns, account } = events;
    bar.set_length(list.len() as u64);
    let job = Placed::at_its_fullest(trial, &list).context("no upload falls within the job")?;
    // A phone that straddles two parts goes to the later.
    let size = list.len().div_ceil(4 * rayon::current_num_threads());
    let start = |at: usize| {
        list.get(at).map_or(list.len(), |first| list.partition_point(|it| it.phone < first.phone))
    };
    let starts: Vec<_> = (0..list.len()).step_by(size).collect();
    let parts =
        starts.into_par_iter().map(|at| job.upload(&list[start(at)..start(at + size)], &columns, bar));
    let parts: Vec<_> = parts.collect();
    drop((list, columns));

    let sum = |count: fn(&Part) -> u64| parts.iter().map(count).sum();
    let (rows_in_release, rows_superseded) = (sum(|it| it.rows_in_release), sum(|it| it.rows_superseded));
    let account = Account {
        phones: sum(|it| it.phones),
        rows_in_release,
        rows_superseded,
        rows_outside_release: account.rows - rows_in_release - rows_superseded,
        slots: account.time_column.is_some().then_some(job.release),
        ..account
    };
    let check_ins = sum(|it| it.check_ins);
    let uploads = parts.into_iter().map(|part| part.uploads).fold(job.no_uploads(), Uploads::merge);
    Ok((uploads, Source::File { account, scale, check_ins }))
}

impl<'a> Placed<'a> {
    /// A stray date must neither use up the job's life nor shift its weeks, so every day with events is tried as its start.
    fn at_its_fullest(trial: &'a TrialJob, events: &[Event]) -> Option<Self> {
        let mut uploads = BTreeMap::<Slot, u64>::new();
        days(events).for_each(|day| *uploads.entry(sent_at(day)).or_default() += 1);
        let mut midnights: Vec<_> = uploads.keys().map(|hour| hour.day().slots().start).collect();
        midnights.dedup();
        let life = trial.job.slots;
        let fullest = |midnight: Slot| {
            let mut sizes = BTreeMap::<Slots, u64>::new();
            for (hour, count) in uploads.range(midnight..midnight.plus(life.len())) {
                *sizes.entry(trial.release_at(life.start.plus(hour.0 - midnight.0))).or_default() += count;
            }
            let (release, size) = sizes.into_iter().max_by_key(|(_, size)| *size)?;
            let release = Slots::starting(midnight.plus(release.start.0 - life.start.0), release.len());
            Some((size, Self { trial, midnight, release }))
        };
        midnights.into_iter().filter_map(fullest).min_by_key(|(size, _)| Reverse(*size)).map(|(_, job)| job)
    }

    fn in_job(&self, hour: Slot) -> Slot {
        self.trial.job.slots.start.plus(hour.0 - self.midnight.0)
    }

    fn no_uploads(&self) -> Uploads {
        Uploads::none(self.trial, Slots::starting(self.in_job(self.release.start), self.release.len()))
    }

    fn upload(&self, events: &[Event], columns: &Columns<'_>, bar: &ProgressBar) -> Part {
        let mut part = Part {
            uploads: self.no_uploads(),
            phones: 0,
            check_ins: 0,
            rows_in_release: 0,
            rows_superseded: 0,
        };
        let mut rows = Vec::new();
        for phone in events.chunk_by(|a, b| a.phone == b.phone) {
            part.phones += 1;
            // Earlier days matter only to the meter of a phone that is in the release.
            if !days(phone).any(|day| self.release.contains(sent_at(day))) {
                continue;
            }
            let (mut meter, mut progress) = (Meter::default(), Progress::default());
            // The event that took its first step.
            let mut first = None;
            for day in days(phone).filter(|day| (self.midnight..self.release.end).contains(&sent_at(day))) {
                let now = sent_at(day);
                // A phone has one check-in a day.
                let superseded = if columns.table(&day[0]) == CHECK_INS { day.len() - 1 } else { 0 };
                let hours_ago = |event: &Event| Value::Integer((now.0 - event.hour.0).into());
                rows.clear();
                rows.extend(day[superseded..].iter().map(|event| Row {
                    columns,
                    event,
                    hours_ago: hours_ago(event),
                }));
                match day.len() == phone.len() {
                    _ if self.trial.question.has_steps() => {
                        let (before, steps) = (progress, &self.trial.question.steps);
                        for row in rows.iter().filter(|_| self.release.contains(now)) {
                            progress.advance(steps, columns.table(row.event), now.day(), &row);
                            first = first.or((progress != before).then_some(row.event));
                        }
                        let event = first.unwrap_or(&day[0]);
                        let origin = Row { columns, event, hours_ago: Value::Integer(0) };
                        let reached = progress.since(before, &origin);
                        part.uploads.add(self.trial, &mut meter, self.in_job(now), &reached);
                    }
                    true => part.uploads.add_only(self.trial, self.in_job(now), &rows),
                    false => part.uploads.add(self.trial, &mut meter, self.in_job(now), &rows),
                }
                if self.release.contains(now) {
                    part.check_ins += 1;
                    part.rows_in_release += rows.len() as u64;
                    part.rows_superseded += superseded as u64;
                }
            }
        }
        part.uploads.flush(self.trial);
        bar.inc(events.len() as u64);
        part
    }
}

/// The events of each upload.
fn days(events: &[Event]) -> impl Iterator<Item = &[Event]> {
    events.chunk_by(|a, b| a.phone == b.phone && a.hour.day() == b.hour.day())
}

fn sent_at(day: &[Event]) -> Slot {
    day[day.len() - 1].hour
}

impl question::Row for &Row<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        // The file's own column of that name, if it has one, is the one that is read.
        self.columns.get(self.event, column).unwrap_or(match column {
            HOURS_AGO => Some(&self.hours_ago),
            // Each upload holds one day, as that of a punctual phone does.
            EVENT_DATE => Some(&Value::Integer(1)),
            _ => None,
        })
    }
}
