//! What an upload holds and who can read it, for the phone's owner. None of it has `Debug` output.

use privacy::Budget;
use protocol::{Build, CheckedJob, CohortKey, Domain, Slot, Value};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Limits, known::Known, reading::Verified};

/// One upload, in the clear. It is read back from the record that was sealed, so it cannot differ from it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Disclosure {
    /// When it was sealed.
    pub slot: Slot,
    /// The only builds that can ever read it, the one that holds the key first.
    pub readers: Vec<Build>,
    /// One for each job that ran in the slot.
    pub answers: Vec<Answer>,
}

/// What one job was told.
#[derive(Clone, Serialize, Deserialize)]
pub struct Answer {
    /// The id of the job's entry.
    pub job: Hash,
    /// The job's name, which the operator chose.
    pub name: String,
    /// Its published budget.
    pub budget: Option<Budget>,
    /// The fewest phones that a published cohort may have.
    pub k: u64,
    /// The limit for which the phone told it nothing, if it did.
    pub declined: Option<String>,
    /// The cohorts that the phone named.
    pub cohorts: Vec<Cohort>,
}

/// What the phone added to one cohort.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cohort {
    /// Its value in each of the job's dimensions.
    pub labels: Vec<(String, Value)>,
    /// Each counter, after its cap.
    pub counts: Vec<(String, u64)>,
}

impl Disclosure {
    pub(crate) fn of(record: &[u8], verified: &Verified, limits: &Limits) -> Self {
        let (key, known, layout) = (&verified.offer.keys()[0], &verified.known, verified.offer.layout());
        let mut readers: Vec<_> =
            known.builds.values().filter(|build| key.readers.contains(&build.measurement)).cloned().collect();
        readers.sort_by_key(|build| build.measurement != key.build());
        let mut allowance = limits.allowance();
        let running = layout.jobs().enumerate().filter(|(_, job)| job.slots.contains(verified.slot));
        let answers = running.map(|(section, job)| {
            let mut cohorts = Vec::new();
            layout
                .read(record, section, |cohort, counts| cohorts.push(Cohort::of(job, cohort, counts, known)));
            let declined = allowance.spend(job, known.jobs[&job.id()].1).err().map(|why| why.to_string());
            Answer { job: job.id(), name: job.name.clone(), budget: job.budget, k: job.k, declined, cohorts }
        });
        Self { slot: verified.slot, readers, answers: answers.collect() }
    }
}

impl Cohort {
    fn of(job: &CheckedJob, cohort: CohortKey, counts: &[u64], known: &Known) -> Self {
        let positions = cohort.number().map(|number| job.positions(number)).unwrap_or_default();
        let labels = job.dimensions.iter().zip(positions).filter_map(|(dimension, position)| {
            Some((dimension.column.clone(), value_at(&dimension.domain, position, known)?))
        });
        let names = job.counters.iter().map(|counter| counter.name.clone());
        Self { labels: labels.collect(), counts: names.zip(counts.iter().copied()).collect() }
    }
}

fn value_at(domain: &Domain, position: u64, known: &Known) -> Option<Value> {
    match domain {
        Domain::Names(names) => names.get(usize::try_from(position).ok()?).cloned().map(Value::Name),
        Domain::Range { first, .. } => first.checked_add_unsigned(position).map(Value::Integer),
        Domain::Opaque => None,
        Domain::Listed { blob, .. } => {
            let mut names = known.lists.get(blob)?.iter();
            names.find(|(_, at)| **at == position).map(|(name, _)| Value::Name(name.clone()))
        }
    }
}
