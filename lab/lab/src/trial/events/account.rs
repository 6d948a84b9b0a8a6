//! What became of each row of the user's file, for the report.

use std::collections::BTreeMap;

use indicatif::HumanCount;
use protocol::Slots;
use serde::Serialize;

use crate::output::period;

#[derive(Default, Serialize)]
pub struct Account {
    pub files: usize,
    /// Further paths to those files.
    pub links: u64,
    pub phones: u64,
    /// Of the job's table. The next three add up to this.
    pub rows: u64,
    pub rows_in_release: u64,
    pub rows_outside_release: u64,
    /// Check-ins in the release that were not their phone's last of the day.
    pub rows_superseded: u64,
    pub rows_of_other_tables: BTreeMap<String, u64>,
    /// Empty rows, those above the heading, and repeats of the heading.
    pub rows_without_events: u64,
    /// Cells in columns of domains that held no domain.
    pub not_domains: u64,
    /// The whole name of each domain that phones abbreviate, by its abbreviation.
    #[serde(skip)]
    pub long_domains: BTreeMap<String, String>,
    /// If not, each row was taken for a phone of its own.
    pub names_phones: bool,
    pub time_column: Option<String>,
    /// The job's columns that were worked out from the column `action`.
    pub from_action: Vec<String>,
    /// The release, in the file's own times, if it has any.
    pub slots: Option<Slots>,
}

impl Account {
    /// In sentences.
    pub fn notes(&self) -> Vec<String> {
        let of_others = self.rows_of_other_tables.values().sum::<u64>();
        let [phones, rows, counted] =
            [self.phones, self.rows + of_others, self.rows_in_release].map(HumanCount);
        let release =
            self.slots.map_or("one release".into(), |it| format!("the fullest release, for {}", period(it)));
        let whose = if self.files > 1 { format!("the {} files'", self.files) } else { "the file's".into() };
        let whence = if of_others > 0 { "Those of the job's table" } else { "They" };
        let mut notes = vec![format!(
            "This is {release}. It has {counted} of {whose} {rows} rows. {whence} are from {phones} phones."
        )];
        let tables: Vec<_> = self
            .rows_of_other_tables
            .iter()
            .map(|(name, rows)| format!("{name:?} {}", HumanCount(*rows)))
            .collect();
        let counts = [
            (self.rows_outside_release, "row(s) fall outside this release.".into()),
            (self.rows_superseded, "row(s) were skipped, because a phone checks in only once a day.".into()),
            (of_others, format!("row(s) were skipped, for being of other tables: {}.", tables.join(", "))),
            (
                self.rows_without_events,
                "more line(s) were skipped, for being empty, titles or repeated headings.".into(),
            ),
            (self.links, "link(s) were skipped, for leading to files that were read anyway.".into()),
            (
                self.not_domains,
                "cell(s) held no domain that a phone would record, and were read as NULL.".into(),
            ),
        ];
        let counts = counts.iter().filter(|(count, _)| *count > 0);
        notes.extend(counts.map(|(count, what)| format!("{} {what}", HumanCount(*count))));
        match self.time_column.as_deref() {
            Some("time") => {}
            Some(name) => notes.push(format!("The times are from the column {name}. --time-column names another.")),
            None => notes.push(
                "No times were read, so all rows were counted as one day's. If they are from several days, name their \
                 column with --time-column."
                    .into(),
            ),
        }
        notes.extend((!self.names_phones).then(|| {
            "The file has no column named phone, so every row was counted as a different phone. If a column says whose \
             event a row is, name it with --phone-column: the bounds on each phone will then cut what they would in life."
                .into()
        }));
        notes.extend((!self.from_action.is_empty()).then(|| {
            let columns = self.from_action.join(" and ");
            format!(
                "The file has no {columns}, so action was used, which holds only one of a warning's actions."
            )
        }));
        notes
    }
}
