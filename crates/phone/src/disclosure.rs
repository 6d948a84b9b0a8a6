//! What an upload holds and who can read it, for the phone's owner. None of it has `Debug` output.

use bytes::Bytes;
use privacy::Budget;
use protocol::{Build, CheckedJob, CohortKey, Domain, Slot};
use question::{Value, domain_name};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{
    agenda::{Agenda, Item},
    known::Known,
    metering::Metered,
    padding::{encoded_len, pad, unpad},
    reading::Verified,
};

/// The operator chooses every name, so names are cut to this many bytes, which bounds the size of a disclosure.
const MAX_NAME_BYTES: usize = 64;
/// At least the encoding of one label or count of a [`Cohort`], with its share of the cohort's own framing.
const FIELD_BYTES: usize = 2 * (MAX_NAME_BYTES + 4);

/// A [`Disclosure`] as it is stored. Its size follows from the offer alone, so it can be copied and written without
/// showing what it holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct PaddedDisclosure {
    slot: Slot,
    bytes: Bytes,
}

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
    /// Why the phone told it nothing, if it did: the job passes a limit, or needs something that the app lacks.
    pub declined: Option<String>,
    /// Whether the phone had something to tell it, and held that back to stay within a privacy budget.
    pub held_back: bool,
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
    pub(crate) fn of(metered: &Metered, verified: &Verified, agenda: &Agenda<'_>) -> PaddedDisclosure {
        let (key, known, layout) = (&verified.offer.keys()[0], &verified.known, verified.offer.layout());
        let readers = known.builds.values().filter(|build| key.readers.contains(&build.measurement));
        let mut readers: Vec<_> = readers
            .map(|build| Build {
                measurement: build.measurement,
                commit: cut(&build.commit),
                compilers: Vec::new(),
            })
            .collect();
        readers.sort_by_key(|build| build.measurement != key.build());
        let unfilled = |Item { job, question, .. }: &Item<'_>| Answer {
            job: job.id(),
            name: cut(&job.name),
            budget: job.budget,
            k: job.k,
            declined: question.err().map(|why| why.to_string()),
            held_back: metered.held_back.contains(&job.id()),
            cohorts: Vec::new(),
        };
        let mut disclosure =
            Self { slot: verified.slot, readers, answers: agenda.items.iter().map(unfilled).collect() };
        let fields =
            |(job, _): (&CheckedJob, _)| job.max_cohorts as usize * (job.dimensions.len() + job.columns());
        let room = encoded_len(&disclosure) + FIELD_BYTES * agenda.answered().map(fields).sum::<usize>();
        for (answer, Item { section, job, question }) in disclosure.answers.iter_mut().zip(&agenda.items) {
            layout.read(&metered.record, *section, |cohort, counts| {
                answer.cohorts.push(Cohort::of(
                    job,
                    cohort,
                    counts,
                    known,
                    question.is_ok_and(|it| it.rollup),
                ))
            });
        }
        disclosure.padded(room)
    }

    /// In at least `room` bytes.
    pub fn padded(&self, room: usize) -> PaddedDisclosure {
        PaddedDisclosure { slot: self.slot, bytes: pad(self, room) }
    }
}

impl PaddedDisclosure {
    /// When the upload was sealed.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// `None` if it is damaged. How long this takes depends on what it holds, so never call it during a check-in.
    pub fn read(&self) -> Option<Disclosure> {
        unpad(&self.bytes)
    }
}

impl Cohort {
    fn of(job: &CheckedJob, cohort: CohortKey, counts: &[u64], known: &Known, rollup: bool) -> Self {
        let positions = job.positions(cohort.number().unwrap_or_default());
        let labels = job.dimensions.iter().zip(positions).filter_map(|(dimension, position)| {
            let value = match dimension.domain {
                Domain::Opaque => Value::Name(domain_name::unpack(cohort)?),
                _ if rollup && position == dimension.domain.size() - 1 => Value::Name("(all)".into()),
                _ => value_at(&dimension.domain, position, known)?,
            };
            Some((cut(&dimension.column), value))
        });
        let names = job.counters.iter().map(|counter| cut(&counter.name));
        Self { labels: labels.collect(), counts: names.zip(counts.iter().copied()).collect() }
    }
}

fn value_at(domain: &Domain, position: u64, known: &Known) -> Option<Value> {
    match domain {
        Domain::Names(names) => names.get(usize::try_from(position).ok()?).map(|name| Value::Name(cut(name))),
        Domain::Range { first, .. } => first.checked_add_unsigned(position).map(Value::Integer),
        Domain::Opaque => None,
        Domain::Listed { blob, .. } => known
            .lists
            .get(blob)?
            .get_index(usize::try_from(position).ok()?)
            .map(|name| Value::Name(cut(name))),
    }
}

fn cut(name: &str) -> String {
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned()
}
