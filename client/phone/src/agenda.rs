//! Which of an offer's jobs a phone answers, and how long it takes over them. All of it is public: it is settled from the
//! offer and the app's settings, before the phone looks at anything that it recorded.

use std::time::Duration;

use protocol::{CheckedJob, Slot};
use question::{CHECK_INS, Expr, Question};

use crate::{
    Config, Excess, Schema, Subject, Tariff, Values, pace::counting_time, reading::Verified, rows::Cursor,
    state::State,
};

/// The work of one upload.
pub(crate) struct Agenda<'a> {
    /// The jobs that run in the slot, in the offer's order.
    pub items: Vec<Item<'a>>,
    /// Those that the phone answers, in the order in which the meter pays. Only these are looked at in the fixed time,
    /// since the others add nothing to it.
    pub answered: Vec<Answered<'a>>,
    /// How long counting takes.
    pub time: Duration,
}

/// One job that runs in the slot.
pub(crate) struct Item<'a> {
    pub job: &'a CheckedJob,
    /// What the phone computes for it, or else why its section stays empty.
    pub question: Result<&'a Question, Skip>,
}

/// An [`Item`] that the phone answers.
pub(crate) struct Answered<'a> {
    /// Its place among the items.
    pub item: usize,
    /// The number of its section in the record.
    pub section: usize,
    pub job: &'a CheckedJob,
    pub question: &'a Question,
    pub cursor: Cursor,
    /// A test job without noise has none.
    pub tariff: Option<Tariff>,
}

/// Why a phone tells a job nothing.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Skip {
    #[error(transparent)]
    Limit(#[from] Excess),
    #[error("it needs a newer version of the app")]
    Newer,
    #[error("it asks for the domains of links, and naming those is turned off")]
    Domains,
    #[error(
        "it began before the app was installed, and an earlier installation may have used up its privacy budget"
    )]
    Installed,
    #[error(
        "its privacy budget needs a meter, and this device cannot tell whether a backup has set that back"
    )]
    Meter,
    #[error("it compares two models, and this device loads none")]
    Rollout,
    #[error("its narrow counters do not agree with its other counters or with its budget")]
    Sample,
}

impl<'a> Agenda<'a> {
    /// Jobs draw on the day's allowance in the offer's order, whether or not the phone has anything to tell them, and
    /// whether or not it can. So neither the time nor the other jobs' answers show the app's version or its settings.
    pub fn of(verified: &'a Verified, config: &Config, state: &State) -> Self {
        let mut allowance = config.limits().allowance();
        let jobs = verified.offer.layout().jobs().enumerate();
        let (mut items, mut answered) = (Vec::new(), Vec::new());
        for (section, job) in jobs.filter(|(_, job)| job.slots.contains(verified.slot)) {
            let (_, cost) = verified.known.jobs[&job.id()];
            let question = allowance.spend(job, cost).map_err(Skip::from).and_then(|()| {
                let question = verified.known.questions.get(&job.id()).ok_or(Skip::Newer)?;
                check_needs(job, question, config, state.names_domains)?;
                question.sample.as_ref().is_none_or(|it| it.fits(job)).then_some(()).ok_or(Skip::Sample)?;
                let tariff =
                    Tariff::of(job, verified.slot).map(|it| check_tariff(it, config, state.installed));
                answered.push(Answered {
                    item: items.len(),
                    section,
                    job,
                    question,
                    cursor: Cursor::of(question, job, config),
                    tariff: tariff.transpose()?,
                });
                Ok(question)
            });
            items.push(Item { job, question });
        }
        // Jobs on check-ins come first, since they are the denominators of rates.
        answered.sort_by_key(|it| it.question.from != CHECK_INS);
        Self { items, answered, time: counting_time(allowance.work()) }
    }
}

/// The terms that keep a job to its budget, whatever an earlier installation on this phone told it up to the slot
/// `installed`. The meter knows nothing of that, nor of what an unnoticed restore has made it forget (P2).
fn check_tariff(tariff: Tariff, config: &Config, installed: Option<Slot>) -> Result<Tariff, Skip> {
    match installed {
        _ if tariff.is_overdrawn() => Err(Skip::Sample),
        Some(installed) if tariff.runs.start <= installed => {
            // The worst case is one upload a day, and the earlier installation may have made that day's.
            let is_later = tariff.slot.day() > installed.day();
            tariff.for_new_installation().filter(|_| is_later).ok_or(Skip::Installed)
        }
        _ if !config.notices_restores() => tariff.for_new_installation().ok_or(Skip::Meter),
        _ => Ok(tariff),
    }
}

/// Whether the app records all that the job reads.
pub(crate) fn check_needs(
    job: &CheckedJob,
    question: &Question,
    config: &Config,
    names_domains: bool,
) -> Result<(), Skip> {
    if question.rollout.is_some() && !config.loads_models() {
        return Err(Skip::Rollout);
    }
    let mut reads_domains = job.is_opaque();
    if let Some(schema) = config.schema() {
        let (table, columns) = (&question.from, question.columns(job));
        let has = |name: &&str| schema.columns(table).any(|column| column.name == *name);
        if !schema.table_names().any(|name| name == table) || !columns.iter().all(has) {
            return Err(Skip::Newer);
        }
        // An app that cannot record a value would add to the denominator of its rate, and never to the numerator.
        let mut tests = question.filter.iter().chain(question.select.values()).flat_map(Expr::nodes);
        let has_values = |(name, &(low, high)): (&String, &(i64, i64))| {
            let column = schema.columns(table).find(|column| column.name == *name);
            column.map(|it| it.values.ends()).is_some_and(|(least, most)| least <= low && high <= most)
        };
        if tests.any(|test| asks_for_newer_values(test, schema, table))
            || !question.needs.iter().all(has_values)
        {
            return Err(Skip::Newer);
        }
        reads_domains |= columns.iter().any(|column| schema.holds_domains(column));
    }
    if reads_domains && !names_domains { Err(Skip::Domains) } else { Ok(()) }
}

/// Whether `test` names a value of a column that `schema` lacks, or a range in which it has none.
fn asks_for_newer_values(test: &Expr, schema: &Schema, table: &str) -> bool {
    let (Expr::In(operand, _) | Expr::Between(operand, ..)) = test else { return false };
    let Expr::Column(name) = &**operand else { return false };
    let Some(column) = schema.columns(table).find(|column| column.name == *name) else { return false };
    let (least, most) = column.values.ends();
    match (test, &column.values) {
        // A number that describes the phone, such as the app's version, is truly low on an old app. If that app skipped
        // the job, every phone would seem to have the new version.
        (_, Values::Range { .. }) if column.of == Subject::Phone => false,
        (Expr::In(_, values), Values::Names(_) | Values::Range { .. }) => {
            values.iter().any(|value| column.values.number(value).is_none_or(|it| it < least || it > most))
        }
        (Expr::Between(_, low, high), Values::Range { .. }) => {
            low.is_some_and(|low| low > most) || high.is_some_and(|high| high < least)
        }
        _ => false,
    }
}
