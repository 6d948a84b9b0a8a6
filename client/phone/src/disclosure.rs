//! What an upload holds and who can read it, for the phone's owner. None of it has `Debug` output.

use bytes::Bytes;
use privacy::Budget;
use protocol::{Build, CheckedJob, CohortKey, Domain, Slot, decode, encode};
use question::{OTHER, Question, Value};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{
    agenda::{Agenda, Answered, Item},
    known::Known,
    metering::Metered,
    padding::{pad, unpad},
    reading::Verified,
};

/// The operator chooses every name, so names are cut to this many bytes, which bounds the size of a disclosure.
const MAX_NAME_BYTES: usize = 64;
/// At least the encoding of one label or count of a [`Cohort`], with its share of the cohort's own framing.
const FIELD_BYTES: usize = 2 * (MAX_NAME_BYTES + 4);

/// At least the encoding of one job's part of a [`Told`], without its cohorts.
const ANSWER_BYTES: usize = 16;

/// A [`Disclosure`] as it is stored. Its size follows from the offer alone, so it can be copied and written without
/// showing what it holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct PaddedDisclosure {
    slot: Slot,
    /// The disclosure as it would be if the phone had nothing to tell. It is public.
    blank: Bytes,
    /// A padded [`Told`].
    told: Bytes,
}

/// For some of a disclosure's answers: its place, whether it was held back, and its cohorts.
type Told = Vec<(usize, bool, Vec<Cohort>)>;
/// In a [`Told`], the place of no answer. It says that the counting was abandoned.
const OUT_OF_TIME: usize = u32::MAX as usize;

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
    /// Why the phone told it nothing, if it did: the job passes a limit or needs something that the app lacks, or the phone
    /// could not finish counting in time.
    pub declined: Option<String>,
    /// Whether the phone had something to tell it, and held it back to stay within a privacy budget. If there are
    /// cohorts all the same, it held back only their narrow counts.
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
    /// With nothing told yet. The operator decides how long this takes, so it is done outside the fixed time.
    pub(crate) fn blank(verified: &Verified, agenda: &Agenda<'_>) -> PaddedDisclosure {
        let (key, known) = (&verified.offer.keys()[0], &verified.known);
        let readers = known.builds.values().filter(|build| key.readers.contains(&build.measurement));
        let mut readers: Vec<_> = readers
            .map(|build| Build {
                measurement: build.measurement,
                commit: cut(&build.commit),
                compilers: Vec::new(),
            })
            .collect();
        let others: Vec<_> = readers.extract_if(.., |build| build.measurement != key.build()).collect();
        readers.extend(others);
        let unfilled = |Item { job, question, .. }: &Item<'_>| Answer {
            job: job.id(),
            name: cut(&job.name),
            budget: job.budget,
            k: job.k,
            declined: question.err().map(|why| why.to_string()),
            held_back: false,
            cohorts: Vec::new(),
        };
        Self { slot: verified.slot, readers, answers: agenda.items.iter().map(unfilled).collect() }.padded(0)
    }

    /// As it stands, with `room` bytes of padding.
    pub fn padded(&self, room: usize) -> PaddedDisclosure {
        PaddedDisclosure { slot: self.slot, blank: encode(self).into(), told: pad(&Told::new(), room) }
    }
}

impl PaddedDisclosure {
    /// Fills a [blank](Disclosure::blank) one in from the record that will be sealed.
    pub(crate) fn fill(
        &mut self,
        metered: &Metered,
        is_in_time: bool,
        verified: &Verified,
        agenda: &Agenda<'_>,
    ) {
        let (mut told, mut room) = (Told::new(), ANSWER_BYTES);
        for answered @ Answered { item, job, question, .. } in &agenda.answered {
            let cohorts = Cohort::all_in(&metered.record, answered, verified);
            told.push((*item, metered.held_back.contains(&job.id()), cohorts));
            room += ANSWER_BYTES
                + FIELD_BYTES * job.max_cohorts as usize * (question.dimensions(job).count() + job.columns());
        }
        if !is_in_time {
            told = vec![(OUT_OF_TIME, false, Vec::new())];
        }
        self.told = pad(&told, room);
    }

    /// When the upload was sealed.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// `None` if it is damaged. How long this takes depends on what it holds, so never call it during a check-in.
    pub fn read(&self) -> Option<Disclosure> {
        let mut disclosure: Disclosure = decode(&self.blank).ok()?;
        for (place, held_back, cohorts) in unpad::<Told>(&self.told)? {
            if place == OUT_OF_TIME {
                for answer in &mut disclosure.answers {
                    answer.declined.get_or_insert_with(|| "it could not finish counting in time".into());
                }
                break;
            }
            let answer = disclosure.answers.get_mut(place)?;
            (answer.held_back, answer.cohorts) = (held_back, cohorts);
        }
        Some(disclosure)
    }
}

impl Cohort {
    /// Those in one job's section of `record`.
    pub(crate) fn all_in(record: &[u8], answered: &Answered<'_>, verified: &Verified) -> Vec<Self> {
        let mut cohorts = Vec::new();
        verified.offer.layout().read(record, answered.section, |cohort, counts| {
            cohorts.push(Self::of(answered.job, cohort, counts, &verified.known, answered.question));
        });
        cohorts
    }

    fn of(job: &CheckedJob, cohort: CohortKey, counts: &[u64], known: &Known, question: &Question) -> Self {
        let (mut domain, beside) = job.is_opaque().then(|| question.unpack(cohort)).flatten().unzip();
        let positions = job.positions(cohort.number().unwrap_or_default());
        let positions = positions.into_iter().chain(beside.unwrap_or_default());
        let labels = question.dimensions(job).zip(positions).filter_map(|(dimension, position)| {
            let value = match dimension.domain {
                Domain::Opaque => Value::Name(domain.take()?),
                _ if question.other_in(dimension) == Some(position) => Value::Name(OTHER.into()),
                _ if question.rollup && position == dimension.domain.size() - 1 => {
                    Value::Name("(all)".into())
                }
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
        Domain::Listed { blob, .. } => {
            known.list(blob)?.get(usize::try_from(position).ok()?).map(|name| Value::Name(cut(name)))
        }
    }
}

fn cut(name: &str) -> String {
    name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned()
}
