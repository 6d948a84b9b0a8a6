//! Sealing an upload by hand, as an attacker does.

use std::{sync::Arc, time::Duration};

use checker::history::{Contents, Event, Sealed};
use protocol::{CheckedJob, CheckedKey, CheckedOffer, Day, GroupId, Header, Slot};
use rand::RngExt;
use tlog::Checkpoint;

use crate::{
    chance::Dice,
    handset::{Sealer, Sent},
    recorder::fingerprint,
    world::World,
};

/// What anybody can read in the ledger, and needs to seal an upload.
pub struct Aim {
    checkpoint: Checkpoint,
    pub offer: Arc<CheckedOffer>,
    pub key: Arc<CheckedKey>,
    slot: Slot,
}

/// A record that is written by hand, least significant bit first.
#[derive(Default)]
struct Bits(Vec<bool>);

impl Aim {
    /// At any key of the current offer, while the run lasts.
    pub fn now(world: &World, dice: &mut Dice) -> Option<Self> {
        let mirror = world.mirror.borrow();
        let (note, offer) = mirror.as_it_was(Duration::ZERO).filter(|_| !world.is_overdue())?;
        let key = offer.picked(dice.random())?.clone();
        Some(Self {
            checkpoint: note.checkpoint().clone(),
            offer: offer.clone(),
            key,
            slot: Slot::at(note.time()),
        })
    }

    /// Turns to the key that takes `token`, if it is good.
    pub fn follow(&mut self, world: &World, token: &[u8]) -> Option<()> {
        let token = self.offer.token_terms(&world.trust)?.check(token)?;
        self.key = self.offer.picked(token.lot(self.day()))?.clone();
        Some(())
    }

    /// The day for which it seals.
    pub fn day(&self) -> Day {
        self.slot.day()
    }

    /// Those on offer, in order.
    pub fn groups(&self) -> Vec<GroupId> {
        self.offer.keys().iter().map(|key| key.group).collect()
    }

    /// Seals so many `copies` of a record, and then `token`. Every cell of every job is in use, and every bit of every
    /// count is set.
    pub fn seal_full(&self, world: &World, copies: usize, token: &[u8]) -> Option<Sent> {
        let (serial, recorder) = (world.serial(), &world.recorder);
        let (mut record, mut cells) = (Bits::default(), Vec::new());
        for job in self.offer.layout().jobs() {
            let number = world.jobs.iter().position(|ours| ours.id() == job.id());
            let cohorts = match number {
                None => 0..0,
                Some(0) => serial..serial + 1,
                Some(_) => 0..job.cohorts().min(job.max_cohorts.into()),
            };
            let count = job.counters.first().map_or(0, |counter| (1 << width(counter.cap.into())) - 1);
            cells.extend(
                number
                    .into_iter()
                    .flat_map(|number| cohorts.clone().map(move |cohort| (number as u32, cohort, count))),
            );
            record.section(job, cohorts);
        }
        let plaintext = [&record.bytes().repeat(copies), token].concat();
        let (bytes, receipt_key) = protocol::seal(
            &world.trust.digest(),
            &self.header(),
            &self.key.ml_kem,
            &plaintext,
            &rand::random(),
        )?;
        recorder.record(Event::Sealed(Sealed {
            serial,
            at_ms: recorder.now_ms(),
            phone: None,
            slot: self.slot.0,
            key: recorder.key(self.key.public, || Some(CheckedKey::clone(&self.key))),
            offer: recorder.offer(self.offer.id(), || self.offer.offer().jobs.clone()),
            checkpoint: recorder.checkpoint(&self.checkpoint),
            contents: Contents::Cells(cells),
            hash: fingerprint(&bytes),
            size: bytes.len() as u32,
        }));
        Some(Sent { serial, bytes: bytes.into(), sealer: Sealer::Attacker(receipt_key) })
    }

    pub fn header(&self) -> Header {
        Header { offer: self.offer.id(), key: self.key.public, slot: self.slot }
    }
}

impl Bits {
    /// Adds a job's section, with a full cell for each of `cohorts` and then empty ones.
    fn section(&mut self, job: &CheckedJob, mut cohorts: std::ops::Range<u64>) {
        for _ in 0..job.max_cohorts {
            let cohort = cohorts.next();
            if job.is_opaque() {
                let key = cohort.map(crate::columns::domain_key).unwrap_or_default();
                key.0.into_iter().rev().for_each(|word| self.put(u64::BITS, word));
            } else {
                self.put(width(job.cohorts()), cohort.map_or(0, |cohort| cohort + 1));
            }
            for counter in &job.counters {
                self.put(width(counter.cap.into()), cohort.map_or(0, |_| u64::MAX));
            }
        }
    }

    fn put(&mut self, bits: u32, value: u64) {
        self.0.extend((0..bits).map(|bit| value >> bit & 1 == 1));
    }

    fn bytes(&self) -> Vec<u8> {
        self.0.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit))).collect()
    }
}

fn width(most: u64) -> u32 {
    u64::BITS - most.leading_zeros()
}
