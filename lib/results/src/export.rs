//! Releases as one flat table, which has the same columns in every format.
//!
//! A name that is taken gains underscores until it is not. A table of several jobs has the columns of them all, and a row is
//! empty in those that its own job lacks.

mod columns;
mod formats;

use std::collections::BTreeMap;

use protocol::{CheckedJob, Job, Slot};
use query::days::{self, ByDay};

use self::columns::{Cell, Cells, Layout, Source};
pub use self::formats::Format;
use crate::{
    BadQuery, ExportQuery, ReleaseReport, ReleaseSummary, Selection, SumError, sum,
    sums::{asks_the_same, of_day},
};

/// One row for each cohort of each release. A withheld cohort has no row.
#[derive(Default)]
pub struct Table {
    columns: Vec<Column>,
    rows: usize,
}

struct Column {
    name: String,
    source: Source,
    /// Rows past the end are empty.
    cells: Vec<Option<Cell>>,
}

/// A [`Table`] of a name's releases, in the making.
pub struct Export {
    table: Table,
    query: ExportQuery,
    /// The releases of jobs that count by the day of the event. The table gets their days.
    instalments: Vec<(CheckedJob, ReleaseReport)>,
}

impl Export {
    /// With the columns of `jobs`. It fails if none of them has some dimension that the `query` keeps.
    pub fn new<'a>(
        jobs: impl Iterator<Item = &'a CheckedJob>,
        query: impl Into<ExportQuery>,
    ) -> Result<Self, BadQuery> {
        let (jobs, query) = (Vec::from_iter(jobs), query.into());
        let is_known = |name: &String| jobs.iter().flat_map(|it| dimensions(it)).any(|it| it.column == *name);
        if let Some(unknown) = query.by.iter().flatten().find(|name| !is_known(name)) {
            return Err(BadQuery::new(SumError::NoSuchColumn(unknown.clone())));
        }
        let mut export = Self { table: Table::default(), query, instalments: Vec::new() };
        let layouts = Vec::from_iter(jobs.iter().map(|job| Layout::of(job, &export.kept(job))));
        let established = layouts.iter().flat_map(|it| &it.established);
        for (source, _) in established.chain(layouts.iter().flat_map(|it| &it.added)) {
            export.table.place_of(source);
        }
        Ok(export)
    }

    /// Takes the next release. `None` if it does not fit its job.
    pub fn add(&mut self, job: &CheckedJob, release: ReleaseReport) -> Option<()> {
        if ByDay::of(job).is_some() {
            self.instalments.push((job.clone(), release));
            return Some(());
        }
        let kept = self.kept(job);
        let release = match kept.len() == release.dimensions.len() {
            true => release,
            false => sum(&[(job, &release)], &[], Some(&kept), Selection::default()).ok()?,
        };
        self.table.add_rows(job, &release)
    }

    /// The table, given the selected releases that are `not_out`. `None` if some release does not fit its job.
    pub fn finish(mut self, not_out: &[ReleaseSummary]) -> Option<Table> {
        for alike in self.instalments.chunk_by(|one, next| asks_the_same(&one.0, &next.0)) {
            let releases: Vec<_> = alike.iter().map(|(job, release)| (job, release)).collect();
            let (job, mut not_out) = (releases[0].0, not_out.to_vec());
            not_out.retain(|it| alike.iter().any(|(job, _)| job.id() == it.job));
            let kept = self.kept(job);
            let Ok(all) = sum(&releases, &not_out, Some(&kept), self.query.selection) else { continue };
            // Each row has its own day's period, coverage and caveats.
            let alone = |start: Slot| {
                let (releases, not_out, day) = of_day(start.day(), &releases, &not_out);
                Some((days::label(start.day()), sum(&releases, &not_out, Some(&kept), day).ok()?))
            };
            let mut days: BTreeMap<_, _> = all.slots.iter().step_by(24).filter_map(alone).collect();
            let date = &dimensions(job)[ByDay::of(job)?.dimension].column;
            let date = kept.iter().position(|it| it == date)?;
            for rows in all.rows.chunk_by(|one, next| one.labels[date] == next.labels[date]) {
                let day = days.get_mut(&rows[0].labels[date])?;
                day.rows = rows.to_vec();
                self.table.add_rows(job, day)?;
            }
        }
        Some(self.table)
    }

    /// The dimensions of `job` that are not added up over. The day of the event never is.
    fn kept(&self, job: &Job) -> Vec<String> {
        let date = ByDay::of(job).map(|it| it.dimension);
        let is_kept =
            |at, name: &String| Some(at) == date || self.query.by.as_ref().is_none_or(|by| by.contains(name));
        let kept = dimensions(job).into_iter().enumerate().filter(|(at, it)| is_kept(*at, &it.column));
        kept.map(|(_, it)| it.column).collect()
    }
}

fn dimensions(job: &Job) -> Vec<protocol::Dimension> {
    question::Notes::of(job).shown_dimensions(job)
}

impl Table {
    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Adds the rows of a release of `job`, or of a sum. `None` if they do not fit the job.
    pub fn add_rows(&mut self, job: &Job, release: &ReleaseReport) -> Option<()> {
        let Layout { established, added } = Layout::of(job, &release.dimensions);
        let fields = established.into_iter().chain(added);
        let fields = Vec::from_iter(fields.map(|field| (self.place_of(&field.0), field)));
        let cells = Cells::of(job, release);
        for row in release.rows.iter().chain(&release.totals) {
            if [row.estimates.len(), row.measures.len()] != [release.columns.len(), release.measures.len()] {
                return None;
            }
            for (place, field) in &fields {
                let column = &mut self.columns[*place];
                column.cells.resize(self.rows, None);
                column.cells.push(cells.get(row, field));
            }
            self.rows += 1;
        }
        Some(())
    }

    fn place_of(&mut self, source: &Source) -> usize {
        self.columns.iter().position(|column| column.source == *source).unwrap_or_else(|| {
            let mut name = source.name();
            // SQL engines ignore case.
            while name.is_empty() || self.columns.iter().any(|taken| taken.name.eq_ignore_ascii_case(&name)) {
                name.push('_');
            }
            self.columns.push(Column { name, source: source.clone(), cells: Vec::new() });
            self.columns.len() - 1
        })
    }
}
