//! What the phone has sent, kept for its owner to read. None of it has `Debug` output.

mod files;

use jiff::{Timestamp, tz::Offset};
use phone::{Answer, Cohort, Disclosure, Value};
use protocol::Slot;

pub(crate) use self::files::{Ending, add, confirm, forget_unsent, wipe};
use crate::folder::Folder;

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
    /// Whether the phone had something to tell it, and held all of that back to stay within a privacy budget.
    pub held_back: bool,
    /// One line for each group that the phone was counted in, such as `region PT: warnings 2`.
    pub counts: Vec<String>,
}

/// Newest first.
pub(crate) fn read(folder: &Folder) -> Vec<Upload> {
    let upload = |(slot, entry): (Slot, Option<files::Entry>)| {
        let whole = entry.and_then(|(disclosure, ending)| Some(Upload::of(&disclosure.read()?, ending)));
        whole.unwrap_or_else(|| Upload::damaged(slot))
    };
    files::read(folder).into_iter().map(upload).collect()
}

impl Upload {
    fn damaged(slot: Slot) -> Self {
        let text = format!("On {}, this phone made one encrypted report. Its record is damaged.", hour(slot));
        Self {
            time: slot.time(),
            delivery: Delivery::Unconfirmed,
            builds: Vec::new(),
            jobs: Vec::new(),
            text,
        }
    }

    fn of(Disclosure { slot, readers, answers }: &Disclosure, ending: Option<Ending>) -> Self {
        let (delivery, fate) = match ending {
            None => {
                (Delivery::Unconfirmed, "There is no receipt for it, so it may or may not have been counted.")
            }
            Some(Ending::Saved) => (Delivery::Saved, "It arrived and was counted once."),
            Some(Ending::Closed) => {
                (Delivery::Closed, "Its last try came too late, so it may not have been counted.")
            }
            Some(Ending::Refused) => (Delivery::Refused, "It was not counted."),
            Some(Ending::Unsent) => (Delivery::Refused, "It never left the phone."),
        };
        let verb = if ending == Some(Ending::Unsent) { "made" } else { "sent" };
        let mut lines = vec![
            format!("On {}, this phone {verb} one encrypted report. {fate}", hour(*slot)),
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
        let build = |build: &protocol::Build| Build {
            measurement: build.measurement.to_string(),
            commit: build.commit.clone(),
        };
        let job = |answer: &Answer| Job {
            id: answer.job.to_string(),
            name: answer.name.clone(),
            declined: answer.declined.is_some(),
            held_back: answer.held_back && answer.cohorts.is_empty(),
            counts: answer.cohorts.iter().map(counts).collect(),
        };
        Self {
            time: slot.time(),
            delivery,
            builds: readers.iter().map(build).collect(),
            jobs: answers.iter().map(job).collect(),
            text: lines.join("\n"),
        }
    }
}

fn explain(answer: &Answer) -> Vec<String> {
    let question = format!("For the question {} ({})", quoted(&answer.name), answer.job.short());
    if let Some(limit) = &answer.declined {
        return vec![format!("{question}, this phone refused to answer: {limit}.")];
    }
    if answer.held_back && answer.cohorts.is_empty() {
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
    let zeroed = "  It sent zeros for the narrow counts, to stay within its privacy budget.";
    let zeroed = answer.held_back.then(|| zeroed.to_owned());
    [format!("{question}, it said:")].into_iter().chain(said).chain(zeroed).chain([terms]).collect()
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

    use super::{files::MAX_KEPT, *};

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

    fn answer(name: &str, held_back: bool) -> Answer {
        let cohorts = vec![Cohort { labels: Vec::new(), counts: vec![(name.into(), 1)] }];
        Answer {
            job: Hash::default(),
            name: name.into(),
            budget: None,
            k: 1,
            declined: None,
            held_back,
            cohorts,
        }
    }

    #[test]
    fn the_operator_cannot_write_lines_of_the_history() {
        let text = Upload::of(&disclosure(0, vec![answer("x\nIt was empty.", false)]), None).text;
        assert!(text.contains("It was empty.") && !text.contains("\nIt was empty."));
    }

    #[test]
    fn an_answer_that_lacks_only_its_narrow_counts_is_shown_as_sent() {
        let Upload { text, jobs, .. } = Upload::of(&disclosure(0, vec![answer("warnings", true)]), None);
        assert!(text.contains("warnings 1") && !text.contains("held its answer back"), "{text}");
        assert!(!jobs[0].held_back);
    }

    #[test]
    fn no_flipped_bit_makes_the_history_say_what_is_false_or_costs_another_upload() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::claim(parent.path().join("tally")).unwrap();
        for slot in [24, 48] {
            add(&folder, &disclosure(slot, vec![answer("warnings", false)]).padded(0)).unwrap();
        }
        let texts = || read(&folder).into_iter().map(|upload| upload.text).collect::<Vec<_>>();
        let (path, older) = (parent.path().join("tally/history-48"), texts().remove(1));
        let whole = std::fs::read(&path).unwrap();
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, bytes).unwrap();
            assert_eq!(texts(), [Upload::damaged(Slot(48)).text, older.clone()]);
        }
    }
}
