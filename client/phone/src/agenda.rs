//! Which of an offer's jobs a phone answers, and how long it takes over them. All of it is public: it is settled from the
//! offer and the app's settings, before the phone looks at anything that it recorded.

use std::time::Duration;

use protocol::{CheckedJob, Slot};
use question::{CHECK_INS, Question};

use crate::{Config, Excess, Tariff, pace::counting_time, reading::Verified, rows::Cursor, state::State};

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
    /// [As it is counted](Question::for_counting).
    pub question: &'a Question,
    pub cursor: Cursor,
    pub reads_domains: bool,
    pub least_schema: u64,
    /// The columns that it reads, and that every row of the app's present schema has.
    pub required: Vec<String>,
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
    #[error("it began before the app was installed, and an earlier installation may have answered it today")]
    UntilTomorrow,
    #[error(
        "its privacy budget needs a meter, and this device cannot tell whether a backup has set that back"
    )]
    Meter,
    #[error("it compares two models, and this device loads none")]
    Rollout,
    #[error("its question does not agree with its counters, its cohorts or its budget")]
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
                let [question, counted] = verified.known.questions.get(&job.id()).ok_or(Skip::Newer)?;
                let reads_domains = check_needs(job, question, config, state)?;
                question.fits(job).then_some(()).ok_or(Skip::Sample)?;
                let tariff =
                    Tariff::of(job, verified.slot).map(|it| check_tariff(it, config, state.installed));
                answered.push(Answered {
                    item: items.len(),
                    section,
                    job,
                    question: counted,
                    cursor: Cursor::of(question, job, config),
                    reads_domains,
                    least_schema: least_schema(job, question, config, state),
                    required: required_columns(job, question, config),
                    tariff: tariff.transpose()?,
                });
                Ok(question)
            });
            items.push(Item { job, question });
        }
        // Jobs on check-ins come first, since they are the denominators of rates.
        let (mut answered, on_events): (Vec<_>, _) =
            answered.into_iter().partition(|it| it.question.from == CHECK_INS);
        answered.extend(on_events);
        Self { items, answered, time: counting_time(allowance.effort()) }
    }

    /// Whether a job that is skipped today will want the phone's rows tomorrow.
    pub fn has_job_for_tomorrow(&self) -> bool {
        self.items.iter().any(|item| matches!(item.question, Err(Skip::UntilTomorrow)))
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
            let tariff = tariff.for_new_installation().ok_or(Skip::Installed)?;
            if is_later { Ok(tariff) } else { Err(Skip::UntilTomorrow) }
        }
        _ if !config.notices_restores() => tariff.for_new_installation().ok_or(Skip::Meter),
        _ => Ok(tariff),
    }
}

/// Whether the app records all that the job reads. Returns whether that includes domains.
fn check_needs(job: &CheckedJob, question: &Question, config: &Config, state: &State) -> Result<bool, Skip> {
    if question.rollout.is_some() && !config.loads_models() {
        return Err(Skip::Rollout);
    }
    let mut reads_domains = job.is_opaque();
    if let Some((schema, outline)) = config.schema().zip(state.outlines.last()) {
        if !outline.can_answer(job, question, schema) {
            return Err(Skip::Newer);
        }
        reads_domains |= question.columns(job).iter().any(|column| schema.holds_domains(column));
    }
    if reads_domains && !state.names_domains { Err(Skip::Domains) } else { Ok(reads_domains) }
}

/// The least size of a schema whose rows the job may count.
fn least_schema(job: &CheckedJob, question: &Question, config: &Config, state: &State) -> u64 {
    let Some(schema) = config.schema() else { return 0 };
    let too_old = state.outlines.iter().filter(|outline| !outline.can_answer(job, question, schema));
    too_old.map(|outline| outline.size.saturating_add(1)).max().unwrap_or(0)
}

fn required_columns(job: &CheckedJob, question: &Question, config: &Config) -> Vec<String> {
    let read = question.columns(job);
    let required = config.schema().into_iter().flat_map(|schema| schema.required_columns(&question.from));
    required.filter(|it| read.contains(it.name.as_str())).map(|it| it.name.clone()).collect()
}
