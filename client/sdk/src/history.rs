//! What the phone has sent, kept for its owner to read. None of it has `Debug` output.

use std::io;

use jiff::{Timestamp, tz::Offset};
use phone::{Answer, Cohort, Disclosure, PaddedDisclosure, Value, Verdict};
use protocol::{Slot, decode, encode};
use zeroize::Zeroizing;

use crate::folder::Folder;

const FILE: &str = "history";
const MAX_KEPT: usize = 30;

/// One upload. It holds this phone's own counts: show it to the user, and send it nowhere.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct Upload {
    /// The start of the hour in which it was sealed, in Unix seconds.
    pub time: u64,
    /// What became of it.
    pub delivery: Delivery,
    /// The only builds that can read it. The first holds the key.
    pub builds: Vec<Build>,
    /// The jobs that it was for.
    pub jobs: Vec<Job>,
    /// All of this, in plain English.
    pub text: String,
}

/// What became of an upload.
#[derive(serde::Serialize, uniffi::Enum)]
#[serde(rename_all = "camelCase")]
pub enum Delivery {
    /// The phone has no receipt for it. It may have been counted.
    Unconfirmed,
    /// It was counted once.
    Saved,
    /// Its hour had closed. An earlier copy may have been counted.
    Closed,
    /// It was not counted: it came too late or never left, or its token was not accepted.
    Refused,
}

/// An aggregator's build, as the public ledger lists it.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct Build {
    /// The hash of its binary.
    pub measurement: String,
    /// The source commit from which anyone can build it again.
    pub commit: String,
}

/// A job, and what it was told.
#[derive(serde::Serialize, uniffi::Record)]
#[serde(rename_all = "camelCase")]
pub struct Job {
    /// Its id in the public ledger.
    pub id: String,
    /// Its name.
    pub name: String,
    /// Whether the phone told it nothing, because it passed the phone's limits or needed something that the app lacks.
    pub declined: bool,
    /// Whether the phone had something to tell it, and held that back to stay within a privacy budget.
    pub held_back: bool,
    /// One line for each group that the phone was counted in, such as `region PT: warnings 2`.
    pub counts: Vec<String>,
    /// Its privacy budget, over all its releases. Only a test deployment's jobs can have none, and so no noise.
    #[uniffi(default = None)]
    pub epsilon: Option<f64>,
    /// The fewest phones that a published total may have.
    #[uniffi(default = 0)]
    pub k: u64,
}

/// Newest first. A check-in moves the disclosures about unread, so neither its time nor this file's size shows what they hold.
type Kept = Vec<(PaddedDisclosure, Option<Verdict>)>;

pub(crate) fn read(folder: &Folder) -> Vec<Upload> {
    load(folder)
        .iter()
        .filter_map(|(disclosure, verdict)| Some(Upload::of(&disclosure.read()?, *verdict)))
        .collect()
}

/// Does nothing if the upload is there already. A phone seals one upload a day, so its slot names it.
pub(crate) fn add(folder: &Folder, disclosure: &PaddedDisclosure) -> io::Result<()> {
    let mut kept = load(folder);
    if kept.iter().all(|(earlier, _)| earlier.slot() != disclosure.slot()) {
        kept.insert(0, (disclosure.clone(), None));
        kept.truncate(MAX_KEPT);
    }
    store(folder, &kept)
}

pub(crate) fn confirm(folder: &Folder, slot: Slot, verdict: Verdict) -> io::Result<()> {
    let mut kept = load(folder);
    kept.iter_mut().filter(|(upload, _)| upload.slot() == slot).for_each(|(_, fate)| *fate = Some(verdict));
    store(folder, &kept)
}

pub(crate) fn wipe(folder: &Folder) -> io::Result<()> {
    folder.wipe(FILE)
}

/// A history that is damaged or cannot be read is begun anew: nothing that the phone decides depends on it.
fn load(folder: &Folder) -> Kept {
    folder.read(FILE).ok().flatten().and_then(|bytes| decode(&Zeroizing::new(bytes)).ok()).unwrap_or_default()
}

fn store(folder: &Folder, kept: &Kept) -> io::Result<()> {
    folder.replace(FILE, &Zeroizing::new(encode(kept)))
}

impl Upload {
    fn of(Disclosure { slot, readers, answers }: &Disclosure, verdict: Option<Verdict>) -> Self {
        let (delivery, fate) = match verdict {
            None => {
                (Delivery::Unconfirmed, "There is no receipt for it, so it may or may not have been counted.")
            }
            Some(Verdict::Saved) => (Delivery::Saved, "It arrived and was counted once."),
            Some(Verdict::Closed) => {
                (Delivery::Closed, "Its last try came too late, so it may not have been counted.")
            }
            Some(Verdict::Refused) => (Delivery::Refused, "It was not counted."),
        };
        let mut lines = vec![
            format!("On {}, this phone sent one encrypted report. {fate}", hour(*slot)),
            "Only this publicly listed software can read it:".to_owned(),
        ];
        lines.extend(readers.iter().map(|build| {
            format!(
                "  build {}, made from source commit {}",
                build.measurement.short(),
                quoted(&build.commit)
            )
        }));
        lines.extend(answers.iter().flat_map(explain));
        if answers.is_empty() {
            lines.push("No question was being asked, so it was empty.".to_owned());
        }
        Self {
            time: slot.time(),
            delivery,
            builds: readers.iter().map(Build::of).collect(),
            jobs: answers.iter().map(Job::of).collect(),
            text: lines.join("\n"),
        }
    }
}

impl Build {
    pub(crate) fn of(build: &protocol::Build) -> Self {
        Self { measurement: build.measurement.to_string(), commit: build.commit.clone() }
    }
}

impl Job {
    pub(crate) fn of(answer: &Answer) -> Self {
        Self {
            id: answer.job.to_string(),
            name: answer.name.clone(),
            declined: answer.declined.is_some(),
            held_back: answer.held_back,
            counts: answer.cohorts.iter().map(counts).collect(),
            epsilon: answer.budget.map(|budget| budget.epsilon),
            k: answer.k,
        }
    }
}

fn explain(answer: &Answer) -> Vec<String> {
    let question = format!("For the question {} ({})", quoted(&answer.name), answer.job.short());
    if let Some(limit) = &answer.declined {
        return vec![format!("{question}, this phone refused to answer: {limit}.")];
    }
    if answer.held_back {
        return vec![format!(
            "{question}, this phone held its answer back, to stay within its privacy budget."
        )];
    }
    if answer.cohorts.is_empty() {
        return vec![format!("{question}, it had nothing to say.")];
    }
    let noise = answer.budget.map_or("without noise".to_owned(), |budget| {
        format!("with random noise added (epsilon {})", budget.epsilon)
    });
    let terms = format!("  Only totals of {} phones or more are published, {noise}.", answer.k);
    let said = answer.cohorts.iter().map(|cohort| format!("  {}", counts(cohort)));
    [format!("{question}, it said:")].into_iter().chain(said).chain([terms]).collect()
}

pub(crate) fn counts(Cohort { labels, counts }: &Cohort) -> String {
    let label = |(column, value): &(String, Value)| match value {
        Value::Name(name) => format!("{column} {name}"),
        Value::Integer(integer) => format!("{column} {integer}"),
    };
    let labels = labels.iter().map(label).collect::<Vec<_>>().join(", ");
    let counts = counts.iter().map(|(name, count)| format!("{name} {count}")).collect::<Vec<_>>().join(", ");
    let counts = if counts.is_empty() { "one phone".to_owned() } else { counts };
    let line = if labels.is_empty() { counts } else { format!("{labels}: {counts}") };
    line.replace(char::is_control, " ")
}

/// The operator chose this text, and must not be able to add lines of its own with it.
fn quoted(text: &str) -> String {
    format!("{text:?}")
}

fn hour(slot: Slot) -> String {
    let time = i64::try_from(slot.time()).ok().and_then(|seconds| Timestamp::from_second(seconds).ok());
    let Some(time) = time.map(|time| Offset::UTC.to_datetime(time)) else { return "an unknown day".into() };
    // Not by `strftime`, whose code every app would have to carry.
    let months = "January February March April May June July August September October November December";
    let month = months.split(' ').nth(time.month() as usize - 1).unwrap_or_default();
    format!("{} {month} {}, after {:02}:00 UTC", time.day(), time.year(), time.hour())
}

#[cfg(test)]
mod tests {
    use protocol::Hash;

    use super::*;

    fn disclosure(slot: u32, answers: Vec<Answer>) -> Disclosure {
        Disclosure { slot: Slot(slot), readers: Vec::new(), answers }
    }

    #[test]
    fn a_retry_is_listed_once_and_the_oldest_make_way() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::claim(parent.path().join("tally")).unwrap();
        for slot in (0..=MAX_KEPT as u32).flat_map(|day| [day * 24; 2]) {
            add(&folder, &disclosure(slot, Vec::new()).padded(0)).unwrap();
        }
        let days: Vec<_> = read(&folder).iter().map(|upload| upload.time / 86_400).collect();
        assert_eq!(days, (1..=MAX_KEPT as u64).rev().collect::<Vec<_>>());
    }

    #[test]
    fn an_hour_is_written_in_english() {
        assert_eq!(hour(Slot::at(1_799_053_200)), "4 January 2027, after 09:00 UTC");
        assert_eq!(hour(Slot::at(1_798_761_599)), "31 December 2026, after 23:00 UTC");
    }

    #[test]
    fn the_operator_cannot_write_lines_of_the_history() {
        let forged = "x\nIt was empty.".to_owned();
        let cohorts = vec![Cohort { labels: Vec::new(), counts: vec![(forged.clone(), 1)] }];
        let answer = Answer {
            job: Hash::default(),
            name: forged,
            budget: None,
            k: 1,
            declined: None,
            held_back: false,
            cohorts,
        };
        let text = Upload::of(&disclosure(0, vec![answer]), None).text;
        assert!(text.contains("It was empty.") && !text.contains("\nIt was empty."));
    }
}
