//! What a job's numbers may lack that their intervals do not cover. Every form of a release carries these.

use std::fmt;

use phone::HOURS_AGO;
use protocol::{CheckedJob, Counter, Job, Slots};
use question::{CHECK_INS, Notes, Question, WARNINGS};
use serde::{Deserialize, Serialize};

use crate::{
    Schema,
    amounts::{clamps_values, counts_every_row, ends},
    late,
    noise::can_run_out,
    numbers::needs_all_uploads,
    sampling::cuts_unevenly,
    steps::is_off_midnight,
    unlisted::lacks_values,
};

/// An export repeats them in each row.
const MAX_OUTGROWN: usize = 16;
/// The tables that every schema has, and the columns that the library works out, whatever the schema.
const TABLES_IN_EVERY_APP: [&str; 2] = [WARNINGS, CHECK_INS];
const IN_EVERY_APP: [&str; 3] = [HOURS_AGO, "warnings_seen", phone::WARNINGS_RECENT];

/// One such thing. `Display` gives its name in exports.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Caveat {
    /// The job's bounds cut off an amount that nothing measures.
    Bounded,
    /// They cut each part of a rate, an average, a percentile or a difference by itself.
    UnevenBounds,
    /// The job counts phones or their steps in releases that do not begin at midnight.
    OffMidnight,
    /// The job's arithmetic or clauses use `uploads`, which lacks the phones that add to none of its counts.
    PartialUploads,
    /// Notably many check-ins did not answer. The numbers are of those that did, and counts' upper ends allow for the rest.
    Partial,
    /// Nothing measured how many check-ins of some of its hours answered. They go by another day's share, if there is one.
    Unmeasured,
    /// Phones with an earlier SDK skip the job, and nothing measures how many do.
    OlderSdks,
    /// The job reads a column of domains, so phones that do not name domains skip it, and nothing measures how many do.
    DomainsOff,
    /// The job is over 28 days old, so phones whose meters were wiped may skip it, and nothing measures how many do.
    WipedMeters,
    /// The release that measures its coverage is still to come, so it has no counts for each 1,000 yet.
    CoveragePending,
    /// A sum lacks cohorts that were withheld from the releases.
    WithheldCohorts,
    /// A sum of several releases of a job with steps, in each of which a phone counts afresh.
    RepeatedPhones,
    /// A sum lacks releases that are not out.
    MissingReleases {
        /// Why, as in a list of releases.
        standing: String,
        /// That they cover.
        hours: u32,
    },
    /// The job has less noise than the worst case needs, so phones with many events can run out of its budget.
    MayHoldBack,
    /// Other jobs can bring a phone to its limit for all jobs together, and it then holds back from this one too.
    SharedLimit,
    /// Uploads were missing or late on the day before, so each holds more or less time than usual.
    AfterOutage,
    /// The aggregators and most keepers were stopped together while it was open, so nothing shows whether all were restored.
    Unverified,
    /// An app that lacks a table, a column or a value which the job reads keeps from it rows that it would count.
    OlderApps,
    /// The job's bounds were set for the ranges that some columns had. The schema is not in the log, so no reader can be
    /// sure that those are still the whole ranges.
    MayBeOutgrown,
    /// A compiler that misread some SQL made the job, and it has a part that such SQL would have become.
    MayBeMiscompiled,
    /// An action that comes after its warning was counted is left out, where it would lower a count or move the warning.
    LateActions,
    /// The job does arithmetic on `uploads`, which counts a phone again for an action that comes late.
    InflatedUploads,
    /// The schema has widened a column that the job sums, averages, takes a percentile of or puts through a function. Names are numbered from 0.
    Outgrown {
        /// Its name.
        column: String,
        /// Its least value when the job was made.
        from: i64,
        /// Its greatest value then.
        to: i64,
    },
    /// The schema has gained values that a dimension of the job does not list, so rows that have them are in `(other)` or in no cohort.
    Unlisted {
        /// The dimension's name.
        column: String,
    },
}

impl Caveat {
    /// Those that follow from `job` alone.
    pub fn of(job: &Job) -> Vec<Self> {
        if crate::coverage::is_measuring(job) {
            return Vec::new();
        }
        let (notes, columns) = (Notes::of(job), Self::bounded_columns(job));
        let question = job.question.parse::<Question>().ok();
        let is_bounded = match &columns[..] {
            [uploads] => *uploads,
            columns => {
                let is_clamped = |it: &Question| it.from == CHECK_INS && clamps_values(job, it, &notes);
                columns[1..].contains(&true) && notes.pairs.is_empty()
                    || question.as_ref().is_some_and(is_clamped)
            }
        };
        let misses_actions = question.as_ref().is_some_and(|it| late::misses_actions(job, it));
        let inflates_uploads = question.as_ref().is_some_and(|it| late::inflates_uploads(job, it, &notes));
        let is_uneven = question.as_ref().is_some_and(|it| cuts_unevenly(it, &notes));
        let is_off_midnight = question.as_ref().is_some_and(|it| is_off_midnight(job, it));
        let has_partial_uploads = question.is_some_and(|it| {
            let has_one_cohort = notes.one_cohort || it.from == CHECK_INS;
            needs_all_uploads(&notes.derived, notes.having.as_ref(), &notes.order, has_one_cohort)
                && !counts_every_row(job, &it, &notes)
        });
        is_bounded
            .then_some(Self::Bounded)
            .into_iter()
            .chain(is_uneven.then_some(Self::UnevenBounds))
            .chain(is_off_midnight.then_some(Self::OffMidnight))
            .chain(has_partial_uploads.then_some(Self::PartialUploads))
            .chain(can_run_out(job).then_some(Self::MayHoldBack))
            .chain(Self::depends_on_apps(job).then_some(Self::OlderApps))
            .chain(Self::can_be_outgrown(job).then_some(Self::MayBeOutgrown))
            .chain(crate::revision::may_be_miscompiled(job).then_some(Self::MayBeMiscompiled))
            .chain(misses_actions.then_some(Self::LateActions))
            .chain(inflates_uploads.then_some(Self::InflatedUploads))
            .collect()
    }

    /// For each column of `job`, whether its bounds make it only a lower bound.
    pub fn bounded_columns(job: &Job) -> Vec<bool> {
        let Ok(question) = job.question.parse::<Question>() else { return vec![true; job.columns()] };
        if crate::coverage::is_measuring(job) {
            return vec![false; job.columns()];
        }
        let (notes, is_of_events) = (Notes::of(job), question.from != CHECK_INS);
        // A phone is left out of the cohorts that it does not name.
        let uploads = is_of_events && !job.dimensions.is_empty() && !notes.one_cohort
            || !counts_every_row(job, &question, &notes);
        let is_cut = |(column, counter): (usize, &Counter)| match is_of_events {
            _ if question.has_steps() => counter.cap < crate::steps::cap(&question, counter, &notes),
            true => {
                notes.pairs.iter().all(|pair| pair.wide != column)
                    && question
                        .sample
                        .as_ref()
                        .is_none_or(|it| !it.is_only_wide() && !it.is_cut(counter) && !it.is_mean(counter))
            }
            false => {
                let most = u64::from(counter.cap).saturating_mul(question.unit_of(counter));
                question.select.get(&counter.name).is_some_and(|it| ends(it, &notes).1.max(0) as u64 > most)
            }
        };
        [uploads].into_iter().chain((1..).zip(&job.counters).map(is_cut)).collect()
    }

    /// For each column of `job`, whether its [late actions](Self::LateActions) or its [hours](Self::OffMidnight) make it only a lower bound.
    pub fn short_columns(job: &Job) -> Vec<bool> {
        let Ok(question) = job.question.parse::<Question>() else { return vec![false; job.columns()] };
        // A phone that checks in before 03:00 keeps yesterday for its actions, and then sends two days to one daily release.
        let skips_days =
            crate::steps::read_actions(job, &question) && job.releases.iter().any(|it| it.length == 24);
        // With more steps, the phones that send two days can make up for those that send none.
        let lacks_phones = (is_off_midnight(job, &question) || skips_days) && question.steps.len() == 1;
        [false].into_iter().chain(late::short_counters(job, &question)).map(|it| it || lacks_phones).collect()
    }

    /// Whether `job` was made in a form that may give wrong numbers, so that its SQL would now give another or be refused.
    pub fn must_replace(job: &Job) -> bool {
        Self::of(job).iter().any(|it| matches!(it, Self::UnevenBounds | Self::OffMidnight))
            || crate::quotients::may_be_meant_by_rows(job)
    }

    /// Whether any count of `job` is free of its bounds, and so is whole unless phones are missing from it.
    pub fn can_be_whole(job: &Job) -> bool {
        let columns = Self::bounded_columns(job);
        columns[usize::from(columns.len() > 1)..].contains(&false) && !crate::coverage::is_measuring(job)
    }

    /// For the release of `job` over `slots`, given all the jobs that are `logged`, itself among them. A job that
    /// [may hold back](Self::MayHoldBack) by itself needs no second mark.
    pub fn shared_limit<'a>(
        job: &Job,
        slots: Slots,
        logged: impl Iterator<Item = &'a CheckedJob>,
        was_offered: impl Fn(&CheckedJob, protocol::Day) -> bool,
    ) -> Option<Self> {
        let is_unmarked = job.budget.is_some() && !can_run_out(job);
        (is_unmarked
            && admission::spending::can_pass_the_limit(&logged.collect::<Vec<_>>(), slots, was_offered))
        .then_some(Self::SharedLimit)
    }

    /// Whether what a phone sends for `job` depends on how long ago it last uploaded.
    pub fn depends_on_backlog(job: &Job) -> bool {
        job.question.parse().is_ok_and(|it: Question| {
            it.from != CHECK_INS || it.columns(job).iter().any(|column| column.ends_with("_seen"))
        })
    }

    /// Whether an app with an older schema would keep rows from `job`.
    pub fn depends_on_apps(job: &Job) -> bool {
        job.question.parse().is_ok_and(|it: Question| loses_rows_of_old_apps(job, &it))
    }

    /// Whether some schema would add to the caveats of `job`.
    pub fn depends_on_schema(job: &Job) -> bool {
        job.question.parse().is_ok_and(|it: Question| !it.columns(job).is_empty())
    }

    /// If `job` reads domains. Only the `schema` shows that of a column which it tests.
    pub fn domains_off(job: &Job, schema: Option<&Schema>) -> Option<Self> {
        let reads = |schema: &Schema| {
            job.question
                .parse()
                .is_ok_and(|it: Question| it.columns(job).iter().any(|it| schema.holds_domains(it)))
        };
        (job.is_opaque() || schema.is_some_and(reads)).then_some(Self::DomainsOff)
    }

    /// If only the `schema` shows that `job` [may be miscompiled](Self::MayBeMiscompiled).
    pub fn miscompiled(job: &Job, schema: &Schema) -> Option<Self> {
        use crate::revision::{may_be_miscompiled, may_sum_a_null_test};
        (may_sum_a_null_test(job, schema) && !may_be_miscompiled(job)).then_some(Self::MayBeMiscompiled)
    }

    /// Whether any schema could outgrow the bounds of `job`.
    pub fn can_be_outgrown(job: &Job) -> bool {
        !Notes::of(job).ranges.is_empty()
    }

    /// One for each column whose range in `schema` is wider than the bounds of `job` were made for, and one for each
    /// dimension that lacks some of its values.
    pub fn outgrown(job: &Job, schema: &Schema) -> Vec<Self> {
        let Ok(question) = job.question.parse::<Question>() else { return Vec::new() };
        let notes = Notes::of(job);
        let outgrown = schema.columns_for(&question).filter_map(|column| {
            let &(from, to) = notes.ranges.get(&column.name)?;
            let (least, most) = column.values.ends();
            (least < from || to < most).then(|| Self::Outgrown { column: column.name.clone(), from, to })
        });
        let unlisted = question
            .dimensions(job)
            .filter(|it| lacks_values(it, &question, &notes, schema.columns(&question.from)));
        outgrown
            .take(MAX_OUTGROWN)
            .chain(unlisted.map(|it| Self::Unlisted { column: it.column.clone() }))
            .collect()
    }

    /// What it means, for people.
    pub fn explanation(&self) -> String {
        match self {
            Self::Bounded => "Bounded: what a phone saw beyond this job's bounds is left out, and nothing measures how \
                              much. So its counts are lower bounds, and its other numbers are of what phones sent."
                .into(),
            Self::UnevenBounds => "Uneven bounds: this job cuts each count by itself, so its rates, averages, percentiles and \
                                   differences may be far too low or too high. Amend the job, with the same SQL."
                .into(),
            Self::OffMidnight => "Off midnight: a phone uploads once in each UTC day, so this job's releases lack a day of up to a \
                                  quarter of the phones, and have a day more of as many. Replace it with one that starts at midnight."
                .into(),
            Self::PartialUploads => "Partial uploads: this job's uploads lacks the phones that add to none of its counts, \
                                     so its arithmetic and clauses on uploads are not about all phones. Replace the job."
                .into(),
            Self::Partial => "Partial: some phones checked in and did not answer, as old apps and new installations do. The \
                              numbers are of the phones that answered. Unless a count is a lower bound, its upper end \
                              allows for the others, if they are like the rest and spread like them."
                .into(),
            Self::Unmeasured => "Unmeasured: nothing measured how many check-ins of some of these hours answered, as in a \
                                 quiet hour. They go by the share of their day or of the one before, if there is one."
                .into(),
            Self::OlderSdks => "Older SDKs: phones with too old an SDK skip this job, and nothing measures how many do. So its \
                                counts are lower bounds."
                .into(),
            Self::DomainsOff => "Domains off: this job reads a column of domains, so phones that do not name domains skip \
                                 all of it, and nothing measures how many do. So its counts are lower bounds."
                .into(),
            Self::WipedMeters => "Wiped meters: a phone that opted out or was restored may skip this job for good, and nothing \
                                  measures how many do. So its counts are lower bounds. A job that renews itself gets them back."
                .into(),
            Self::CoveragePending => "Coverage pending: the release that measures what this one is from is not at hand. Until it \
                                      is, there are no counts per 1,000, and the marks may change."
                .into(),
            Self::WithheldCohorts => "Withheld cohorts: some rows of this sum lack cohorts that were too small to be \
                                      released. Their counts are lower bounds."
                .into(),
            Self::RepeatedPhones => "Repeated phones: a phone counts once in each release of this job, so this sum counts it \
                                     in each that it was in. For distinct phones over a longer time, make a job with longer releases."
                .into(),
            Self::MissingReleases { standing, hours } => format!(
                "Missing releases: this sum lacks {hours} hours whose releases are {}. See `tally release list`.",
                standing.replace('_', " ")
            ),
            Self::MayHoldBack => "May be too low: this job asked for less noise than the worst case needs, so phones \
                                  that have used up its budget hold their answers back. In a wave that can be a third \
                                  of them or more, and no interval covers it."
                .into(),
            Self::SharedLimit => "May be too low: other jobs could have brought the phones \
                                  with most events to their limit for all jobs together. Those hold back from this job too."
                .into(),
            Self::AfterOutage => "After an outage: uploads were missing or late the day before, so each check-in holds more or \
                                  less time than usual. Do not compare its counts and shares with other days'. There is no \
                                  estimate for the hours before midnight."
                .into(),
            Self::Unverified => "May be too low: the aggregators and most keepers were stopped together while these hours were \
                                 open. After a power cut or a restart, nothing is missing. If their disks were restored \
                                 from backups, the uploads since those backups are. Only the operator knows which."
                .into(),
            Self::OlderApps => {
                "If the schema gained tables, columns or values that this job reads, phones whose app lacks them are \
                 left out, or count as having none of the new values, until it is updated."
                    .into()
            }
            Self::MayBeOutgrown => {
                "If the schema has widened a column that this job sums, averages or takes a percentile of, the job \
                 cuts the newer values. Its arithmetic is wrong for them too."
                    .into()
            }
            Self::MayBeMiscompiled => {
                "May be miscompiled: the compiler that made this job misread chains such as 3 < x < 7, numbers as \
                 tests, and columns in double quotes. An earlier one also misread BETWEEN with an end that can be NULL, \
                 backslashes in strings, NUMERIC, COALESCE on aggregates, and the order of fractions in a CASE. Per \
                 phone, n * a / b is by rows, and so is a / (a + b) beside a percentile. \
                 If its SQL has one of those, its numbers may be wrong. Replace the job."
                    .into()
            }
            Self::LateActions => "Late actions: this job leaves out some of what users do over three hours after a warning. A \
                                  count that this can only lower says \"at least\". To have all such actions, count was_reported \
                                  or was_blocked by rows, in a job that reads neither action nor hours_ago."
                .into(),
            Self::InflatedUploads => "Inflated uploads: a phone counts in uploads again when its user acts late, so this job's \
                                      arithmetic on uploads is wrong. Replace the job."
                .into(),
            Self::Unlisted { column } => format!(
                "Unlisted values: the schema has gained values of {column} since this job was made. Rows that have them are \
                 in the cohort (other), unless the job or the phone's SDK is from before that. So a sum of cohorts is a lower \
                 bound. Replace the job."
            ),
            Self::Outgrown { column, from, to } => format!(
                "Outgrown: this job was made when {column} ran from {from} to {to} (names are numbered from 0), and the \
                 schema has since widened it. Its sums, averages and percentiles of {column} may cut the newer values, and \
                 its arithmetic and functions are wrong for them. Replace the job."
            ),
        }
    }
}

/// A job does not say how old its table, columns and values are, so any that a schema declares may be new. That holds for
/// those that it only groups by, too: a phone belongs in a cohort whether or not its app can name it.
fn loses_rows_of_old_apps(job: &Job, question: &Question) -> bool {
    question.sources(job).iter().any(|it| !TABLES_IN_EVERY_APP.contains(&it.table))
        || question.columns(job).iter().any(|column| !IN_EVERY_APP.contains(column))
}

impl fmt::Display for Caveat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bounded => f.write_str("bounded"),
            Self::UnevenBounds => f.write_str("uneven_bounds"),
            Self::OffMidnight => f.write_str("off_midnight"),
            Self::PartialUploads => f.write_str("partial_uploads"),
            Self::OlderSdks => f.write_str("older_sdks"),
            Self::Partial => f.write_str("partial"),
            Self::Unmeasured => f.write_str("unmeasured"),
            Self::DomainsOff => f.write_str("domains_off"),
            Self::WipedMeters => f.write_str("wiped_meters"),
            Self::CoveragePending => f.write_str("coverage_pending"),
            Self::WithheldCohorts => f.write_str("withheld_cohorts"),
            Self::MissingReleases { standing, .. } => write!(f, "missing_releases:{standing}"),
            Self::RepeatedPhones => f.write_str("repeated_phones"),
            Self::MayHoldBack => f.write_str("may_hold_back"),
            Self::SharedLimit => f.write_str("shared_limit"),
            Self::AfterOutage => f.write_str("after_outage"),
            Self::Unverified => f.write_str("unverified"),
            Self::OlderApps => f.write_str("older_apps"),
            Self::MayBeOutgrown => f.write_str("may_be_outgrown"),
            Self::MayBeMiscompiled => f.write_str("may_be_miscompiled"),
            Self::LateActions => f.write_str("late_actions"),
            Self::InflatedUploads => f.write_str("inflated_uploads"),
            Self::Unlisted { column } => write!(f, "unlisted:{column}"),
            Self::Outgrown { column, .. } => write!(f, "outgrown:{column}"),
        }
    }
}
