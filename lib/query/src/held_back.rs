//! Estimating, from releases, how much of a job the phones' meters held back.
//!
//! Phones never say that they held back. But jobs on check-ins are never held back, so one that counts the phones with any
//! warnings shows how many could have answered. While a job's budgets are fresh, some share of those phones answers it. If that
//! share falls later, the fall is what is being held back, provided that nothing else can move it. So only a job
//! to which every such phone adds exactly one upload is measured, and only if it withholds few of them.

use protocol::{Job, Slot, Slots};
use question::{CHECK_INS, Question, Row, Value};
use serde::{Deserialize, Serialize};

use crate::{Total, Z_95};

/// Above this share of answers held back, plans and results warn that the counts are too low.
pub(crate) const LARGE_SHARE: f64 = 0.05;
/// Nearly all of the phones that could have answered must be in the first period's releases.
const NEARLY_ALL: f64 = 0.9;

/// How many of a job's answers were held back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldBack {
    /// From 0 to 1. If it is measured, it includes the answers that are missing because the app was newly installed, or
    /// because their cohorts were withheld. Releases cannot tell these apart.
    pub share: f64,
    /// Noise, chance and withheld cohorts move it by less than this, 19 times in 20.
    pub margin: f64,
    /// The period that it was measured in. `None` if it is only the plan's forecast.
    pub measured_in: Option<Slots>,
    /// Whether it is large enough to warn of.
    pub is_large: bool,
}

/// What was released for one period.
#[derive(Clone, Copy)]
pub struct Turnout {
    /// The job's `uploads`, over all its cohorts.
    pub answers: Total,
    /// The phones that had any rows in its table, as another job counted them.
    pub phones: Total,
    /// The uploads that are in none of that other job's released cohorts. Any of them may have had rows too.
    pub uncounted: Total,
    /// How many cohorts `answers` is the sum of.
    pub cohorts: usize,
}

/// A check-in with so many events.
struct Seen<'a>(&'a str, Value);

impl HeldBack {
    /// Whether every phone with any rows in the table of `job` adds exactly one upload to it. Under a filter, or with
    /// several cohorts for each phone, the uploads also follow how many rows each phone has.
    pub fn can_be_measured(job: &Job) -> bool {
        job.question.parse().is_ok_and(|question: Question| {
            let counts_any_row = |counter: &protocol::Counter| !question.select.contains_key(&counter.name);
            question.from != CHECK_INS
                && question.sample.is_none()
                && !question.has_steps()
                && question.filter.is_none()
                && job.max_cohorts == 1
                && (job.counters.is_empty() || job.counters.iter().any(counts_any_row))
        })
    }

    /// From the `first` period of a job that [can be measured](Self::can_be_measured), and a `later` one, which covers
    /// `slots`. `None` if they show too little, or if withheld cohorts could be taken for answers that were held back.
    pub fn measured(first: Turnout, later: Turnout, slots: Slots) -> Option<Self> {
        let totals = [first.answers, first.phones, later.phones];
        if totals.iter().any(|total| total.value <= 5.0 * total.variance.sqrt()) {
            return None;
        }
        let missing_at_first = (1.0 - first.answers.value / first.phones.value).max(0.0);
        let has_shrunk = later.phones.value < NEARLY_ALL * first.phones.value;
        if missing_at_first > 1.0 - NEARLY_ALL || has_shrunk && later.cohorts < first.cohorts {
            return None;
        }
        // More answers than phones show only that the other job missed some.
        let expected = (1.0 - missing_at_first) * later.phones.value;
        let answered = later.answers.value / expected;
        // A count varies by chance as well, with a variance of about its size.
        let variance = |total: Total| total.variance + total.value.max(0.0);
        let relative: f64 = totals.map(|total| variance(total) / total.value.powi(2)).iter().sum();
        let relative = relative + later.uncounted.variance / later.phones.value.powi(2);
        let margin = Z_95 * (answered.powi(2) * relative + variance(later.answers) / expected.powi(2)).sqrt();
        // Those who were missing at first may be in cohorts that have since grown enough to appear.
        let margin = margin + missing_at_first;
        let share = (1.0 - answered).clamp(0.0, 1.0);
        let is_large = share > LARGE_SHARE.max(margin);
        // If the phones that were not counted had rows too, the share is higher. They cannot make it lower.
        let answered_among = |phones: f64| later.answers.value.max(0.0) / phones;
        let if_all_had_rows =
            answered_among(later.phones.value) - answered_among(later.phones.value + later.uncounted.value);
        Some(Self { share, margin: margin + if_all_had_rows, measured_in: Some(slots), is_large })
    }

    /// For a job that cannot be measured.
    pub fn forecast(share: f64) -> Self {
        Self { share, margin: 0.0, measured_in: None, is_large: share > LARGE_SHARE }
    }

    /// The periods of `job` that have ended by `end`: its days, or its releases if even the shortest is longer.
    pub fn periods(job: &Job, end: Slot) -> impl DoubleEndedIterator<Item = Slots> {
        let (window, start) = (job.releases.first().map_or(24, |kind| kind.length), job.slots.start);
        let length = 24u32.next_multiple_of(window);
        let count = end.min(job.slots.end).0.saturating_sub(start.0) / length;
        (0..count).map(move |number| Slots::starting(start.plus(number * length), length))
    }

    /// The column of `job` that counts every phone with any rows in `table`, if it has one.
    pub fn column_of_phones(job: &Job, table: &str) -> Option<usize> {
        let question: Question = job.question.parse().ok()?;
        if question.from != CHECK_INS || question.filter.is_some() || question.rollup {
            return None;
        }
        let column = format!("{table}_seen");
        let counts_them = |counter: &protocol::Counter| {
            let holds =
                |seen| question.select.get(&counter.name)?.holds(&Seen(&column, Value::Integer(seen)), 0);
            counter.cap == 1 && (0..=phone::MAX_WARNINGS as i64).all(|seen| holds(seen) == Some(seen > 0))
        };
        job.counters.iter().position(counts_them).map(|counter| 1 + counter)
    }
}

impl Row for Seen<'_> {
    fn get(&self, column: &str) -> Option<&Value> {
        (column == self.0).then_some(&self.1)
    }
}
