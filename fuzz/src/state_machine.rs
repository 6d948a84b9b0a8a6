//! An enclave's state under a hostile host: any entries, sections late or twice, early closes, restarts and rollbacks.
//!
//! A release without noise holds exactly the uploads that this state's history took, each once. A restart
//! changes nothing.

use std::collections::BTreeMap;

use aggregator::fuzzing::{Counter, Saved};
use bytes::Bytes;
use protocol::{Catalog, CheckedJob, Hash, Header, PublicKey, Release, ReleaseStatus, Slot, Slots};
use serde::{Deserialize, Serialize};

use crate::{
    entries::cells,
    operator::{BUILD, Move, OPERATOR, Operator, QUOTE, TODAY, head, note},
    pick, script, write_script,
};

const MAX_STEPS: usize = 40;

#[derive(Serialize, Deserialize)]
enum Step {
    Upload {
        offer: u8,
        key: u8,
        slot: Slot,
        id: u8,
        record: Bytes,
    },
    Operator(Move),
    Follow,
    Close {
        key: u8,
        slots: Slots,
    },
    Release,
    /// An earlier upload comes again.
    Repeat(u8),
    Restart,
    BackUp,
    RollBack,
}

/// The offer and record of each upload that was saved, by its header's key and slot, and its id.
type Uploads = BTreeMap<(Hash, Slot, u8), (Hash, Vec<u8>)>;

struct Run {
    operator: Operator,
    state: Counter,
    sent: Vec<(Header, u8, Vec<u8>)>,
    saved: Uploads,
    backup: Option<(Catalog, Saved, Uploads)>,
    /// Every sealed chunk that the host has been given.
    disk: BTreeMap<Hash, Bytes>,
    released: bool,
}

/// Returns whether the state got as far as a release.
pub fn run(input: &[u8]) -> bool {
    let (operator, state) = (OPERATOR.clone(), Counter::new(OPERATOR.catalog.clone()));
    let (sent, saved, backup, disk, released) = Default::default();
    let mut run = Run { operator, state, sent, saved, backup, disk, released };
    script(input).take(MAX_STEPS).for_each(|step| run.step(step));
    run.released
}

pub fn seeds() -> Vec<Vec<u8>> {
    let upload = |id| Step::Upload { offer: 0, key: 0, slot: TODAY.start, id, record: vec![0x55; 16].into() };
    let story = |before: Vec<Step>, after: Vec<Step>| {
        let slots = Slots::starting(TODAY.start, 2);
        let close = [Step::Close { key: 0, slots }, upload(3)];
        let log = [Move::Time(27), Move::Close { key: 0, slots, closing: 0 }].map(Step::Operator);
        [&before[..], &close, &log, &[Step::Follow, Step::Release], &after].map(write_script).concat()
    };
    vec![
        story(vec![upload(0), upload(1), Step::Repeat(0)], vec![]),
        story(vec![upload(0), Step::Restart, upload(0)], vec![Step::Restart, upload(2), Step::Release]),
        story(vec![upload(1), Step::BackUp, upload(0)], vec![Step::RollBack, Step::Repeat(0), Step::Follow]),
    ]
}

impl Run {
    fn step(&mut self, step: Step) {
        let key = |number| pick(&self.operator.logged.keys, number).unwrap().1;
        match step {
            Step::Upload { offer, key: number, slot, id, record } => {
                let offer = *pick(&self.operator.logged.offers, offer).unwrap();
                self.upload(Header { offer, key: key(number), slot }, id, record.into());
            }
            Step::Operator(Move::Job(job)) if is_slow(&job) => {}
            Step::Operator(step) => _ = self.operator.make(step),
            Step::Follow => {
                let (ledger, tree) = (&self.operator.catalog, self.operator.tree());
                self.state
                    .follow(note(&head(&tree, tree.size()), ledger.position().time()), ledger.entries());
            }
            Step::Close { key: number, slots } => {
                self.state.close(slots.iter().take(48).map(|slot| (key(number), slot)).collect())
            }
            Step::Release => self.release(),
            Step::Repeat(number) => {
                if let Some((header, id, record)) = pick(&self.sent, number).cloned() {
                    self.upload(header, id, record);
                }
            }
            Step::Restart => {
                let saved = self.checkpoint();
                let catalog = self.state.catalog().clone();
                self.state = Counter::restore(catalog, &saved).unwrap();
                assert_eq!(self.state.save().parts, saved.parts);
            }
            Step::BackUp => {
                let catalog = self.state.catalog().clone();
                self.backup = Some((catalog, self.checkpoint(), self.saved.clone()))
            }
            Step::RollBack => {
                let Some((catalog, checkpoint, saved)) = self.backup.clone() else { return };
                (self.state, self.saved) = (Counter::restore(catalog, &checkpoint).unwrap(), saved);
            }
        }
    }

    /// A checkpoint with every chunk that the host has ever stored, whether or not this state needs it.
    fn checkpoint(&mut self) -> Saved {
        let Saved { parts, chunks } = self.state.save();
        self.disk.extend(chunks.into_iter().chain(self.state.chunks_of_cells()));
        Saved { parts, chunks: self.disk.clone().into_iter().collect() }
    }

    /// Only what an enclave would open is counted.
    fn upload(&mut self, header: Header, id: u8, mut record: Vec<u8>) {
        let Some(offer) = self.state.catalog().offer(&header.offer).cloned() else { return };
        if !offer.slots().contains(header.slot) || !offer.keys().iter().any(|key| key.public == header.key) {
            return;
        }
        record.resize(offer.layout().bytes(), 0);
        // A real id follows from the whole upload, so no other header or record can have it.
        let name = Hash::of(&protocol::encode(&(header.offer, header.key, header.slot, id, &record)));
        if self
            .saved
            .get(&(header.key.into(), header.slot, id))
            .is_some_and(|it| *it != (header.offer, record.clone()))
        {
            return;
        }
        if self.state.count(header, BUILD, [&name.0[..16], &record].concat()) {
            self.saved.insert((header.key.into(), header.slot, id), (header.offer, record.clone()));
        }
        self.sent.push((header, id, record));
    }

    fn release(&mut self) {
        self.checkpoint();
        let catalog = self.state.catalog().clone();
        for logged in catalog.jobs().values() {
            for release in logged.job.schedule() {
                let ReleaseStatus::Ready(keys) = catalog.standing(logged, &release) else { continue };
                let keys: Vec<_> = keys.iter().map(|key| key.public).collect();
                let chunk = |name| self.disk[&name].clone();
                if let Some(release) =
                    self.state.release((&logged.job, release.slots), &keys, BUILD, chunk, &QUOTE)
                {
                    self.released = true;
                    self.check(&logged.job, &keys, &release);
                }
            }
        }
    }

    fn check(&self, job: &CheckedJob, keys: &[PublicKey], release: &Release) {
        if job.budget.is_some() {
            return;
        }
        let mut expected = BTreeMap::<protocol::CohortKey, Vec<i64>>::new();
        for ((key, slot, _), (offer, record)) in &self.saved {
            let layout = self.operator.catalog.offer(offer).unwrap().layout();
            let Some(section) = layout.jobs().position(|each| each.id() == job.id()) else { continue };
            if !release.slots.contains(*slot) || !keys.contains(&(*key).into()) {
                continue;
            }
            for cell in cells(layout, record, section) {
                let sums = expected.entry(cell.cohort).or_insert(vec![0; job.columns()]);
                sums.iter_mut()
                    .zip([&1].into_iter().chain(&cell.counts))
                    .for_each(|(sum, n)| *sum += i64::from(*n));
            }
        }
        expected.retain(|_, sums| sums[0] as u64 >= job.scheduled(release.slots).unwrap().calibration.gate);
        assert_eq!(expected, release.rows.iter().map(|row| (row.cohort, row.values.clone())).collect());
    }
}

/// Long jobs and large arrays add time and no new paths.
fn is_slow(job: &protocol::Job) -> bool {
    let cohorts = job.dimensions.iter().fold(1u64, |cohorts, by| cohorts.saturating_mul(by.domain.size()));
    job.slots.len() > 48 || (64..=1 << 17).contains(&cohorts)
}
