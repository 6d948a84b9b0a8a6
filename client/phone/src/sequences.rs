//! How far the phone has got through each job's [steps](question::Step). None of it has `Debug` output.
//!
//! It moves with the rows: an upload that certainly did not count gives its steps back, and one that may have counted keeps them.
//! So a phone is in no release twice. Privacy does not rest on that, since the meter prices whatever is sent.

use protocol::{Hash, Slot};
use question::{Progress, Reached, Row};
use serde::{Deserialize, Serialize};

use crate::{Columns, Cutoff, agenda::Answered, padding::encoded_len, tables::Tables};

/// It bounds their share of the state file, at 21 bytes each. A further job is told nothing until a release ends.
pub const MAX_SEQUENCES: usize = 256;
/// Likewise for each [origin](Sequences::origins). A larger one is not kept, so a later step takes the columns of its own row.
const MAX_ORIGIN_BYTES: usize = 128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sequences {
    all: Vec<Sequence>,
    /// The phone's columns that a job reads, as they were in the row that took its first step. The later steps of that release
    /// keep them, so that a funnel stays in one cohort. Format 5 had none.
    origins: Vec<(ShortId, Columns)>,
}

/// One job's, in a release in which the phone has taken a step.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sequence {
    job: ShortId,
    /// When the release ends. It is kept until then, even if the job leaves the offer: it may come back.
    ends: Slot,
    /// In the uploads that have ended.
    counted: Progress,
    /// The same, if the pending upload counts.
    sealed: Progress,
}

/// An operator who made two ids begin alike would only spoil his own answers.
type ShortId = [u8; 8];

impl Sequences {
    /// Those that go on into `slot`, so that the phone keeps no trace of an earlier release.
    pub fn open_in(&self, slot: Slot) -> Self {
        let mut open = self.clone();
        open.retain(|it| slot < it.ends);
        open
    }

    /// Takes the steps of `item` for an upload in `slot`, and returns the job's rows.
    pub fn advance<'a>(
        &mut self,
        item: &'a Answered<'a>,
        slot: Slot,
        tables: &Tables<'a>,
        cutoff: &Cutoff<'_>,
    ) -> Vec<Reached<Columns>> {
        let job = short(&item.job.id());
        let place = self.all.iter().position(|it| it.job == job);
        let counted = place.map_or_else(Progress::default, |place| self.all[place].counted);
        let (steps, mut sealed, mut first) = (&item.question.steps, counted, 0);
        let kept = self.origins.iter().find(|it| it.0 == job).map(|it| &it.1);
        let (is_kept, mut origin) = (kept.is_some(), kept.cloned());
        // Each step looks only at its own table, so that the job's effort bounds the time, however many tables the app has.
        while let Some(next) = sealed.next(steps) {
            let (before, rows) = (sealed, tables.rows_from(item, &next.from, first));
            let taking = rows.take_while(|_| !cutoff.has_passed()).find(|row| {
                sealed.advance(steps, &next.from, row.day().unwrap_or(slot.day()), row);
                sealed != before
            });
            let Some(row) = taking else { break };
            origin.get_or_insert_with(|| columns_for(item, row));
            first = row.place() + 1;
        }
        match place {
            Some(place) => self.all[place].sealed = sealed,
            None if sealed == counted || self.all.len() >= MAX_SEQUENCES => return Vec::new(),
            None => self.all.push(Sequence { job, ends: end_of_release(item, slot), counted, sealed }),
        }
        let Some(origin) = origin else { return Vec::new() };
        if !is_kept && sealed.next(steps).is_some() && encoded_len(&origin) <= MAX_ORIGIN_BYTES {
            self.origins.push((job, origin.clone()));
        }
        sealed.since(counted, origin)
    }

    /// The pending upload tells these `jobs` nothing after all, so later rows may take their steps.
    pub fn hold_back(&mut self, jobs: &[Hash]) {
        self.give_back(|id| jobs.iter().any(|job| short(job) == *id));
    }

    /// The pending upload has not counted, or counts nothing.
    pub fn carry_sealed(&mut self) {
        self.give_back(|_| true);
    }

    /// The pending upload has counted, or may have.
    pub fn keep_sealed(&mut self) {
        self.all.iter_mut().for_each(|it| it.counted = it.sealed);
    }

    fn give_back(&mut self, is_meant: impl Fn(&ShortId) -> bool) {
        self.all.iter_mut().filter(|it| is_meant(&it.job)).for_each(|it| it.sealed = it.counted);
        self.retain(|it| it.sealed != Progress::default());
    }

    fn retain(&mut self, is_kept: impl Fn(&Sequence) -> bool) {
        self.all.retain(is_kept);
        self.origins.retain(|(job, _)| self.all.iter().any(|it| it.job == *job));
    }
}

/// Those of the phone's columns in `row` that the job's own rows have. An event holds them as they were when it happened.
fn columns_for(item: &Answered<'_>, row: impl Row) -> Columns {
    let names = item.question.sources(item.job).swap_remove(0).columns;
    names.into_iter().filter_map(|name| Some((name, row.get(name)?.clone()))).collect()
}

fn short(job: &Hash) -> ShortId {
    *job.0.first_chunk().expect("a hash has eight bytes")
}

/// That of the job's first kind. The compiler gives a job with steps no other.
fn end_of_release(Answered { job, .. }: &Answered<'_>, slot: Slot) -> Slot {
    let length = job.releases[0].length;
    slot.plus(length - (slot.0 - job.slots.start.0) % length)
}
