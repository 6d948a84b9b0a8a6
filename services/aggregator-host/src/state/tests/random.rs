//! Seeded runs of commands that come late, twice or never, against a naive model of what must be released.

use std::{collections::BTreeMap, rc::Rc};

use aggregator::api::Opened;
use protocol::Slots;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    group::{Answer, Group},
    world::*,
};
use crate::state::Command;

const SEEDS: u64 = 24;
const STEPS: usize = 400;

#[test]
fn releases_match_a_naive_model_and_restored_replicas_match_those_that_never_stopped() {
    let mut seen = [0; 2];
    for seed in 0..SEEDS {
        let mut run = Run::new(seed);
        (0..STEPS).for_each(|_| run.step());
        run.finish(seed);
        seen[0] += run.phones.iter().filter(|phone| phone.saved).count();
        seen[1] += run.phones.iter().filter(|phone| phone.refused).count();
    }
    assert!(
        seen.iter().all(|count| *count > 100),
        "the runs must have both saved and late uploads: {seen:?}"
    );
}

type Proposal = (usize, Command, Option<(usize, Rc<Opened>)>);

struct Run {
    rng: StdRng,
    world: World,
    /// One replica of each group that is often restored from a checkpoint, and one that never is.
    restored: [Group; 2],
    steady: [Group; 2],
    /// Every command ever proposed, its group, and the phone whose upload it holds, as that was opened.
    proposed: Vec<Proposal>,
    phones: Vec<Phone>,
    /// How many slots are past their grace.
    passed: u32,
}

struct Phone {
    group: usize,
    slot: u32,
    cells: Vec<(u64, u32)>,
    upload: Sealed,
    /// Whether any copy was answered `saved`.
    saved: bool,
    refused: bool,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut world, mut steady, dense) = World::collecting(job(DENSE));
        let (sparse, keys) =
            (world.log_job(job(SPARSE)), steady.each_mut().map(|group| world.log_key_of(group, &[])));
        world.log_offer(&keys, &[&sparse, &dense]);
        let restored = steady.each_ref().map(Group::copy);
        let rng = StdRng::seed_from_u64(seed);
        Self { rng, world, restored, steady, proposed: vec![], phones: vec![], passed: 0 }
    }

    fn step(&mut self) {
        let at = self.rng.random_range(0..2);
        let group = &self.restored[at];
        match self.rng.random_range(0..100) {
            0..25 => self.new_phone(at),
            25..40 if !self.phones.is_empty() => {
                let phone = self.rng.random_range(0..self.phones.len());
                self.send(phone);
            }
            40..55 if !self.proposed.is_empty() => {
                let old = self.rng.random_range(0..self.proposed.len());
                self.deliver(old);
            }
            55..68 => {
                let news = self.world.news(group.state.catalog().position(), 3).unwrap();
                self.propose(at, news, None);
            }
            68..73 => self.propose(at, group.closing(), None),
            73..79 => group.log_closes(&mut self.world),
            79..85 => {
                let drafts = group.due().into_iter().filter_map(|due| group.draft(&due, &self.restored).ok());
                for piece in drafts.flatten().collect::<Vec<_>>() {
                    self.propose(at, piece, None);
                }
            }
            85..89 => group.log_releases(&mut self.world),
            89..93 => {
                group.hand_over(&mut self.world).into_iter().for_each(|done| self.propose(at, done, None))
            }
            93..99 => self.restored[at] = group.copy(),
            _ if self.passed < 4 => {
                self.world.pass(self.passed);
                self.passed += 1;
            }
            _ => {}
        }
    }

    fn new_phone(&mut self, group: usize) {
        let slot = self.rng.random_range(0..4);
        let cell = |rng: &mut StdRng| (rng.random_range(0..DENSE), rng.random_range(1..=CAP));
        let cells = (0..self.rng.random_range(0..=MAX_COHORTS)).map(|_| cell(&mut self.rng));
        let cells: Vec<_> = cells.collect::<BTreeMap<_, _>>().into_iter().collect();
        let upload = self.world.upload(&self.restored[group], slot, &cells);
        self.phones.push(Phone { group, slot, cells, upload, saved: false, refused: false });
        self.send(self.phones.len() - 1);
    }

    fn send(&mut self, phone: usize) {
        let Phone { group, upload, .. } = &self.phones[phone];
        let (mut commands, opened) = self.restored[*group].open(std::slice::from_ref(upload));
        // There is none if the group has not seen the upload's offer.
        if let Some(count) = commands.pop() {
            self.propose(*group, count, Some((phone, opened.into())));
        }
    }

    /// One command in ten is held up, until a later step happens to deliver it.
    fn propose(&mut self, group: usize, command: Command, phone: Option<(usize, Rc<Opened>)>) {
        self.proposed.push((group, command, phone));
        if self.rng.random_bool(0.9) {
            self.deliver(self.proposed.len() - 1);
        }
    }

    fn deliver(&mut self, number: usize) {
        let (group, command, phone) = self.proposed[number].clone();
        let verdicts =
            [&mut self.restored[group], &mut self.steady[group]].map(|it| it.apply(command.clone()));
        if let Some((phone, opened)) = phone {
            let upload = std::slice::from_ref(&self.phones[phone].upload);
            let [restored, steady] = verdicts.map(|it| self.steady[group].answer(upload, &opened, vec![it]));
            assert_eq!(restored, steady);
            let Phone { saved, refused, .. } = &mut self.phones[phone];
            *saved |= restored == [Answer::Saved];
            *refused |= restored == [Answer::Refused];
            assert!(!(*saved && *refused) && restored != [Answer::Closed]);
        }
    }

    fn finish(&mut self, seed: u64) {
        for (restored, steady) in self.restored.iter().zip(&self.steady) {
            assert!(restored.contents() == steady.contents(), "seed {seed}: the replicas differ");
        }
        self.world.pass(3);
        self.world.settle(&mut self.restored);
        for job in self.world.catalog.jobs().values().map(|logged| &logged.job) {
            for slots in job.schedule().iter().map(|release| release.slots) {
                assert_eq!(
                    self.world.released(job, slots),
                    Some(self.expected(slots)),
                    "seed {seed}: {slots}"
                );
            }
        }
        assert_eq!(self.world.blobs.len(), 10, "seed {seed}: other numbers left too");
    }

    fn expected(&self, slots: Slots) -> Table {
        let mut table = Table::new();
        let counted = self.phones.iter().filter(|phone| phone.saved && slots.contains(slot(phone.slot)));
        for (cohort, count) in counted.flat_map(|phone| &phone.cells) {
            let [uploads, sum] = table.entry(*cohort).or_default();
            *uploads += 1;
            *sum += i64::from(*count);
        }
        table
    }
}
