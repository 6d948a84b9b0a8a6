//! An aggregator group under a hostile operator: any entries, commands late or twice, restarts and rollbacks.
//!
//! A draft without noise holds exactly the uploads that were answered `saved`, each once (P1), unless the group
//! was rolled back. One range never lets out two sets of numbers (P2). A restart changes nothing.

use std::collections::BTreeMap;

use aggregator::fuzzing::{Drafted, Group, Order};
use bytes::Bytes;
use protocol::{CheckedJob, Entry, Hash, Header, Slot, Slots, Verdict, Watermark};
use serde::{Deserialize, Serialize};

use crate::{
    entries::cells,
    operator::{BUILD, Move, OPERATOR, Operator, TODAY, TRUST, secret},
    pick, script, uploads, write_script,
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
    Mint {
        secret: u8,
        slots: Slots,
    },
    Follow,
    Close,
    HearFront(u8, Watermark),
    Service(bool),
    LogWatermark,
    GiveUp,
    LogCloses,
    /// Only the first pieces of each draft are committed.
    Draft {
        pieces: u8,
    },
    LogReleases,
    Publish,
    /// An earlier command comes again.
    Repeat(u8),
    Restart,
    BackUp,
    RollBack {
        noticed: bool,
    },
}

struct Run {
    operator: Operator,
    group: Group,
    applied: Vec<Order>,
    backup: Option<Vec<Bytes>>,
    rolled_back: bool,
    /// The offer and record of each upload that was saved, by its header's key and slot, and its id.
    saved: BTreeMap<(Hash, Slot, u8), (Hash, Vec<u8>)>,
    published: BTreeMap<(Hash, Slots), Hash>,
    drafted: bool,
}

/// Returns whether the group got as far as a draft.
pub fn run(input: &[u8]) -> bool {
    let mut run = Run {
        operator: OPERATOR.clone(),
        group: uploads::group(),
        applied: Vec::new(),
        backup: None,
        rolled_back: false,
        saved: BTreeMap::new(),
        published: BTreeMap::new(),
        drafted: false,
    };
    script(input).take(MAX_STEPS).for_each(|step| run.step(step));
    run.drafted
}

pub fn seeds() -> Vec<Vec<u8>> {
    let upload = |id| Step::Upload { offer: 0, key: 0, slot: TODAY.start, id, record: vec![0x55; 16].into() };
    let story = |before: Vec<Step>, after: Vec<Step>| {
        let due = Step::Operator(Move::Time(26));
        let close = [due, Step::Follow, Step::Close, upload(3), Step::LogCloses, Step::Follow];
        let release = [Step::Draft { pieces: 9 }, Step::LogReleases, Step::Follow, Step::Publish];
        [write_script(&before), write_script(&close), write_script(&release), write_script(&after)].concat()
    };
    let second_key = vec![
        Step::Mint { secret: 1, slots: Slots::starting(TODAY.start, 2) },
        Step::Operator(Move::Key { secret: 1, slots: Slots::starting(TODAY.start, 2) }),
        Step::Operator(Move::Offer {
            slots: Slots::starting(TODAY.start, 2),
            keys: vec![1],
            jobs: vec![0],
            models: vec![],
        }),
    ];
    vec![
        story(vec![upload(0), upload(1), Step::Repeat(0)], vec![]),
        story(vec![upload(0), Step::Restart, upload(0)], vec![upload(2)]),
        story(
            vec![Step::BackUp, upload(0)],
            vec![Step::RollBack { noticed: false }, Step::LogWatermark, Step::Follow, Step::GiveUp],
        ),
        story(second_key, vec![]),
    ]
}

impl Run {
    fn step(&mut self, step: Step) {
        match step {
            Step::Upload { offer, key, slot, id, record } => {
                let logged = &self.operator.logged;
                let (offer, key) =
                    (*pick(&logged.offers, offer).unwrap(), pick(&logged.keys, key).unwrap().1);
                self.upload(Header { offer, key, slot }, id, record.into());
            }
            Step::Operator(Move::Job(job)) if is_slow(&job) => {}
            Step::Operator(step) => _ = self.operator.make(step),
            Step::Mint { secret: number, slots } if slots.days_touched() == 1 => {
                self.apply(Order::mint(secret(number), slots, BUILD))
            }
            Step::Mint { .. } => {}
            Step::Follow => self.apply(self.group.follow(&self.operator.catalog)),
            Step::Close => self.apply(self.group.close(Hash([self.applied.len() as u8; 32]))),
            Step::HearFront(front, shown) => self.apply(Order::hear_front(front, shown)),
            Step::Service(running) => self.apply(Order::service(running)),
            Step::LogWatermark => self.log(self.group.unlogged_watermark()),
            Step::GiveUp => self.apply(Order::give_up()),
            Step::LogCloses => self.log(self.group.unlogged_closes()),
            Step::Draft { pieces } => {
                for draft in self.group.drafts(&crate::operator::QUOTE) {
                    self.check(&draft);
                    draft.pieces.into_iter().take(pieces.into()).for_each(|piece| self.apply(piece));
                }
            }
            Step::LogReleases => self.log(self.group.unlogged_releases()),
            Step::Publish => {
                for (entry, numbers, published) in self.group.charged() {
                    let first = self.published.entry((entry.job, entry.slots)).or_insert(entry.numbers);
                    assert_eq!(*first, Hash::of(&numbers));
                    assert_eq!(self.operator.catalog.jobs()[&entry.job].releases[&entry.slots], entry);
                    self.apply(published);
                }
            }
            Step::Repeat(number) => drop(pick(&self.applied, number).map(|order| self.group.apply(order))),
            Step::Restart => {
                let parts = self.group.checkpoint();
                self.group = Group::restore(TRUST.clone(), parts.clone()).unwrap();
                assert_eq!(self.group.checkpoint(), parts);
            }
            Step::BackUp => self.backup = Some(self.group.checkpoint()),
            Step::RollBack { noticed } => {
                let Some(parts) = self.backup.clone() else { return };
                (self.group, self.rolled_back) = (Group::restore(TRUST.clone(), parts).unwrap(), true);
                self.group.cold_started(self.applied.len() as u64, noticed);
            }
        }
    }

    fn upload(&mut self, header: Header, id: u8, mut record: Vec<u8>) {
        let Some(size) = self.group.record_bytes(&header) else { return };
        record.resize(size, 0);
        let order = Order::count(header, [&[id; 16][..], &record].concat());
        if self.group.apply(&order) == [[Verdict::Saved]] {
            self.saved.entry((header.key.into(), header.slot, id)).or_insert((header.offer, record));
            self.applied.push(order);
        }
    }

    fn check(&mut self, Drafted { job, keys, release, .. }: &Drafted) {
        self.drafted = true;
        if self.rolled_back || job.budget.is_some() {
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
        expected.retain(|_, sums| sums[0] as u64 >= gate(job, release.slots));
        assert_eq!(expected, release.rows.iter().map(|row| (row.cohort, row.values.clone())).collect());
    }

    fn apply(&mut self, order: Order) {
        self.group.apply(&order);
        self.applied.push(order);
    }

    fn log(&mut self, entries: Vec<Entry>) {
        entries.into_iter().for_each(|entry| _ = self.operator.log(entry));
    }
}

fn gate(job: &CheckedJob, slots: Slots) -> u64 {
    job.scheduled(slots).unwrap().calibration.gate
}

/// Long jobs and large arrays add time and no new paths.
fn is_slow(job: &protocol::Job) -> bool {
    let cohorts = job.dimensions.iter().fold(1u64, |cohorts, by| cohorts.saturating_mul(by.domain.size()));
    job.slots.len() > 48 || (64..=1 << 17).contains(&cohorts)
}
