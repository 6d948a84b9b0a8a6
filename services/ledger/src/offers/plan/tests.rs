//! The planner against groups that answer as aggregators do, with genuine quotes.

use attest::Identity;
use privacy::Fraction;
use protocol::{Build, Close, Counter, Job, KeyTerms, Model, PublicKey, ReleaseKind, Trust, encode};
use tee_emulator::Vendor;
use tlog::Policy;

mod endorsements;
mod shards;

use super::*;
use crate::log::{
    head::Published,
    state::{Command, State},
};

const TODAY: Day = Day(20_000);
const TOMORROW: Day = Day(20_001);
const OLD: Hash = Hash([1; 32]);
const NEW: Hash = Hash([2; 32]);

/// Gives the same key for the same slots and readers, until it loses its disks.
struct Group {
    id: GroupId,
    weight: Weight,
    build: Hash,
    silent: bool,
    losses: u8,
}

struct World {
    chip: tee_emulator::Chip,
    catalog: Catalog,
    now: Slot,
    groups: Vec<Group>,
    config: Configuration,
    overdue: BTreeSet<Day>,
    answers: Answers,
    gateway: Option<PublicKey>,
    issuers: Option<BTreeMap<Day, IssuerKey>>,
    endorsers: [Signer; 3],
    quorum: usize,
    /// Whether the planner holds the endorsers' keys.
    is_trial: bool,
}

impl World {
    /// Five o'clock, with both builds logged and endorsed, and a group running each of `builds`.
    fn new(builds: &[Hash]) -> Self {
        Self::with_first_quorum(builds, 2)
    }

    /// The same, in a deployment that began with this quorum.
    fn with_first_quorum(builds: &[Hash], quorum: usize) -> Self {
        let endorsers = [0xe1, 0xe2, 0xe3].map(|seed| Signer::new(&[seed; 32]));
        let vendor = Vendor::for_tests();
        let witnesses = vec![tlog::Signer::witness("witness", &[1; 32]).vkey()];
        let ledger = Policy { log: tlog::Signer::log("log", &[0; 32]).vkey(), witnesses, quorum: 1 };
        let trust = Trust {
            deployment: "test".into(),
            no_noise_jobs: true,
            days_per_token: protocol::RunLength::ONE_DAY,
            vendor: vendor.key(),
            chip_endorsers: Endorsers { quorum, ..endorsing::policy_of(&endorsers) },
            ledger,
        };
        let (catalog, now) = (Catalog::new(Arc::new(trust)), hour(5));
        let mut world = Self {
            chip: vendor.make_chip(),
            catalog,
            now,
            groups: Vec::new(),
            config: Configuration::default(),
            overdue: BTreeSet::new(),
            answers: Answers::new(),
            gateway: None,
            issuers: None,
            endorsers,
            quorum: 2,
            is_trial: false,
        };
        world.log(Entry::Chip(world.chip.certificate().clone()));
        builds.iter().for_each(|build| world.add_group(*build));
        for measurement in [OLD, NEW] {
            world.log(Entry::Build(Build { measurement, commit: "first".into(), compilers: Vec::new() }));
        }
        (0..2).for_each(|endorser| _ = world.endorse(endorser, &[OLD, NEW]));
        world
    }

    fn endorse(&mut self, endorser: usize, builds: &[Hash]) -> Hash {
        let chip = Subject::Chip(protocol::chip_id(self.chip.certificate()));
        let subjects = builds.iter().copied().map(Subject::Build).chain([chip]).collect();
        let endorsement = self.endorsers[endorser].endorse(self.catalog.trust(), subjects, self.now.day());
        self.log(Entry::Endorsement(endorsement))
    }

    fn with_tokens(builds: &[Hash]) -> Self {
        let key = IssuerKey::new(&[0x81; 256]).unwrap();
        let issuers = (0..9).map(|ahead| (Day(TODAY.0 + ahead), key.clone())).collect();
        Self { issuers: Some(issuers), ..Self::new(builds) }
    }

    /// As [`Self::lineups`], but with the vacant places.
    fn places(&self, ahead: u32) -> BTreeSet<Vec<(u32, u8)>> {
        let offers = self.catalog.offers_during(Day(TODAY.0 + ahead).slots());
        offers.map(|offer| offer.lineup().map(|(id, weight)| (id.0, weight.get())).collect()).collect()
    }

    /// The groups and weights of every offer for the day that is `ahead` of today, without repeats.
    fn lineups(&self, ahead: u32) -> Vec<Vec<(u32, u8)>> {
        let offers = self.catalog.offers_during(Day(TODAY.0 + ahead).slots());
        let mut lineups: Vec<Vec<_>> =
            offers.map(|offer| offer.weights().map(|(id, weight)| (id.0, weight.get())).collect()).collect();
        lineups.dedup();
        lineups
    }

    fn add_group(&mut self, build: Hash) {
        let id = GroupId(self.groups.last().map_or(0, |last| last.id.0 + 1));
        self.groups.push(Group { id, weight: Weight::default(), build, silent: false, losses: 0 });
    }

    /// Every entry that the planner makes goes through here too, so all must pass the catalog's checks.
    fn log(&mut self, entry: Entry) -> Hash {
        self.catalog.push(encode(&entry).into()).unwrap();
        entry.id()
    }

    fn plan(&self) -> Plan {
        let undrained = self.groups.iter().filter(|group| !self.config.drained.contains(&group.id));
        let groups: Vec<_> = undrained.map(|group| (group.id, group.weight)).collect();
        let admission = Admission {
            gateway: self.gateway,
            issuers: self.issuers.as_ref(),
            endorsers: &Endorsers { quorum: self.quorum, ..endorsing::policy_of(&self.endorsers) },
            trial_endorsers: if self.is_trial { &self.endorsers } else { &[] },
        };
        plan(&self.catalog, self.now, &groups, &self.config, &self.answers, admission, &self.overdue)
    }

    fn answer(&self, group: &Group, request: &KeyRequest) -> Key {
        let readers: BTreeSet<_> = request.readers.iter().copied().chain([group.build]).collect();
        let public = PublicKey(Hash::of(&encode(&(group.id, group.losses, request.slots, &readers))).0);
        let terms = KeyTerms {
            public,
            ml_kem: protocol::MlKemKey([0; _].into()),
            group: group.id,
            slots: request.slots,
            readers,
        };
        let identity = Identity { measurement: group.build, trust: self.catalog.trust().digest() };
        Key::new(terms.clone(), self.chip.quote(identity, &terms.digest()))
    }

    /// Asks and logs until nothing is left to do. Returns how many entries that took.
    fn settle(&mut self) -> usize {
        let before = self.catalog.entries().len();
        for _ in 0..20 {
            for (asked, request) in self.plan().requests {
                for group in self.groups.iter().filter(|group| group.id == asked && !group.silent) {
                    self.answers.insert((request.slots.start.day(), group.id), self.answer(group, &request));
                }
            }
            let entries = self.plan().entries;
            if entries.is_empty() {
                return self.catalog.entries().len() - before;
            }
            for entry in entries {
                assert!(!matches!(&entry, Entry::Offer(offer) if offer.slots.start < self.now));
                self.log(entry);
            }
        }
        panic!("the planner never came to rest");
    }

    fn offer(&self, slot: Slot) -> &Offer {
        self.catalog.current_offer(slot).expect("an offer").offer()
    }

    fn keys(&self, slot: Slot) -> Vec<Arc<CheckedKey>> {
        self.catalog.current_offer(slot).expect("an offer").keys().to_vec()
    }

    /// Whether some build that holds a key in `slots` may read every key that was ever offered in them.
    fn has_coordinator(&self, slots: Slots) -> bool {
        let keys: Vec<_> = self.catalog.offers_during(slots).flat_map(|offer| offer.keys()).collect();
        keys.iter().any(|holder| keys.iter().all(|key| key.readers.contains(&holder.build())))
    }
}

/// Counted from the start of today.
fn hour(hours: u32) -> Slot {
    TODAY.slots().start.plus(hours)
}

fn job(name: &str, slots: Slots, release_length: u32) -> Job {
    Job {
        name: name.into(),
        question: question::Question::of(question::CHECK_INS).text(),
        notes: String::new(),
        dimensions: Vec::new(),
        counters: Vec::new(),
        max_cohorts: 1,
        k: 1,
        slots,
        budget: None,
        releases: vec![ReleaseKind::new(release_length, Fraction::ONE)],
    }
}

fn entry(job: Job) -> Entry {
    Entry::Job(job.calibrated().unwrap())
}

#[test]
fn offers_the_rest_of_today_and_tomorrow_and_then_rests() {
    let mut world = World::new(&[OLD, OLD]);
    assert_eq!(world.settle(), 4 + 2, "a key for each group and day, and an offer for each day");
    assert_eq!(world.offer(hour(5)).slots, Slots { start: hour(5), end: hour(24) });
    assert_eq!(world.offer(hour(24)).slots, TOMORROW.slots());
    assert_eq!((world.keys(hour(5)).len(), world.offer(hour(5)).builds.len()), (2, 1));
    assert!(
        world.catalog.current_offer(hour(4)).is_none() && world.catalog.current_offer(hour(48)).is_none()
    );

    world.now = hour(23);
    assert_eq!(world.settle(), 0);
    world.now = hour(24);
    assert_eq!(world.settle(), 2 + 1);
    assert_eq!(world.offer(hour(48)).slots, Day(20_002).slots());
}

#[test]
fn a_checkpoint_that_makes_a_slot_due_is_not_published_without_an_offer_logged_while_it_was_cosigned() {
    let mut world = World::new(&[OLD]);
    let mut state = State::new(world.catalog.trust().clone(), configuration::Key::new(&[0; 32]).into());
    // Returns whether the first `size` entries, cosigned at the start of `slot`, are published.
    let publish = |state: &mut State, size, slot: Slot| {
        let root = state.tree.root(size).unwrap();
        state.accept(Command::Publish(Published {
            note: String::new(),
            size,
            time: slot.time(),
            reckoned: 0,
            root,
        }));
        state.head.published.as_ref().map(|it| (it.size, it.time)) == Some((size, slot.time()))
    };
    world.settle();
    state.accept(Command::Append(world.catalog.entries().to_vec()));
    let signed = state.tree.size();
    assert!(publish(&mut state, signed, hour(24)));

    // A round is under way for those entries when the third day's offer is logged.
    world.now = hour(24);
    world.settle();
    state.accept(Command::Append(world.catalog.entries().to_vec()));
    assert!(publish(&mut state, signed, hour(49)), "none of that offer's slots is due yet");
    assert!(
        !publish(&mut state, signed, hour(50)),
        "its first slot would be due, and seem to have had no offer"
    );
    let all = state.tree.size();
    assert!(publish(&mut state, all, hour(50)));
}

#[test]
fn a_key_is_logged_but_not_offered_until_its_build_is() {
    let measurement = Hash([3; 32]);
    let mut world = World::new(&[measurement]);
    assert_eq!((world.settle(), world.catalog.offer_count()), (2, 0));
    let build = world.log(Entry::Build(Build { measurement, commit: "first".into(), compilers: Vec::new() }));
    (0..2).for_each(|endorser| _ = world.endorse(endorser, &[measurement]));
    world.settle();
    assert_eq!(world.offer(hour(5)).builds, [build]);

    world.log(Entry::Build(Build { measurement, commit: "second".into(), compilers: Vec::new() }));
    assert_eq!(world.settle(), 0, "another entry for the same build changes nothing");
}

#[test]
fn jobs_are_offered_in_log_order_on_the_days_when_they_run() {
    let mut world = World::new(&[OLD]);
    world.settle();
    let long = (0..6).map(|n| entry(job(&format!("long {n}"), Slots::starting(hour(0), 72), 24)));
    let long: Vec<_> = long.map(|job| world.log(job)).collect();
    world.log(entry(job("over", Slots::starting(hour(0), 5), 1)));
    let evening = world.log(entry(job("evening", Slots::starting(hour(18), 2), 1)));
    assert_eq!(world.settle(), 2, "no new keys are needed");
    assert_eq!(world.offer(hour(5)).jobs, [&long[..], &[evening]].concat());
    assert_eq!(world.offer(hour(24)).jobs, long);

    world.now = hour(20);
    world.settle();
    assert_eq!(world.offer(hour(20)).jobs, long);
    assert!(world.offer(hour(19)).jobs.contains(&evening), "the past is left alone");
}

#[test]
fn a_job_that_would_overflow_the_record_is_left_out_and_later_ones_are_not() {
    let mut world = World::new(&[OLD]);
    let counter = |n| Counter { name: format!("counter {n}"), cap: 65_535 };
    let wide = |n| {
        let counters = (0..16).map(counter).collect();
        entry(Job { counters, max_cohorts: 64, ..job(&format!("wide {n}"), TODAY.slots(), 24) })
    };
    // Each takes 2,056 of the record's 16,384 bytes.
    let wide: Vec<_> = (0..8).map(|n| world.log(wide(n))).collect();
    let small = world.log(entry(job("small", TODAY.slots(), 24)));
    world.settle();
    assert_eq!(world.offer(hour(5)).jobs, [&wide[..7], &[small]].concat());
    assert_eq!(Vec::from_iter(world.plan().left_out.into_keys()), [wide[7]]);
}

#[test]
fn the_eight_models_logged_last_are_offered() {
    let mut world = World::new(&[OLD]);
    let models = (0..10).rev().map(|version| Entry::Model(Model { version, files: BTreeMap::new() }));
    let models: Vec<_> = models.map(|model| world.log(model)).collect();
    world.settle();
    assert_eq!(world.offer(hour(5)).models, models[2..]);
}

#[test]
fn a_silent_group_delays_nobody_and_keeps_its_key_under_a_new_leader() {
    let mut world = World::new(&[OLD, OLD]);
    world.groups[0].silent = true;
    world.settle();
    assert_eq!(world.keys(hour(5)).len(), 1);
    world.groups[0].silent = false;
    world.settle();
    let keys = world.keys(hour(5));
    assert_eq!(keys.len(), 2);

    world.groups[0].silent = true;
    world.answers.clear();
    assert!(world.plan().entries.is_empty());
    let job = world.log(entry(job("new", TODAY.slots(), 24)));
    assert_eq!(world.settle(), 1);
    assert_eq!((world.keys(hour(5)), &world.offer(hour(5)).jobs), (keys, &vec![job]));
}

#[test]
fn a_group_that_lost_everything_has_its_key_replaced() {
    let mut world = World::new(&[OLD, OLD]);
    world.settle();
    let before = world.keys(hour(5));
    world.groups[1].losses += 1;
    world.now = hour(7);
    world.settle();
    let after = world.keys(hour(7));
    assert!(after.len() == 2 && after[0] == before[0] && after[1] != before[1]);
    assert_eq!(world.keys(hour(6)), before);
}

#[test]
fn a_key_is_dropped_once_given_up_for_the_future_but_not_for_one_lost_slot() {
    for closing in [Closing::Unused, Closing::Lost] {
        let mut world = World::new(&[OLD, OLD]);
        world.settle();
        let before = world.keys(hour(5));
        let close = |slots, closing| Entry::Close(Close { key: before[0].public, slots, closing });
        world.log(close(Slots { start: hour(0), end: hour(6) }, Closing::Lost));
        assert_eq!(world.settle(), 0);
        world.log(close(Slots { start: hour(6), end: hour(24) }, closing));
        world.settle();
        assert_eq!(world.keys(hour(5)), before[1..]);
    }
}

#[test]
fn an_offer_logged_by_hand_for_part_of_the_day_is_put_right() {
    let mut world = World::new(&[OLD, OLD]);
    world.settle();
    let wanted = world.offer(hour(5)).clone();
    let (slots, keys) = (Slots::starting(hour(9), 1), wanted.keys[..1].to_vec());
    world.log(Entry::Offer(Offer { slots, keys, ..wanted.clone() }));
    assert_eq!(world.settle(), 1);
    assert_eq!(world.offer(hour(9)).keys, wanted.keys);
}

#[test]
fn after_an_upgrade_the_old_build_reads_keys_until_its_last_release_is_over() {
    let mut world = World::new(&[OLD]);
    let first_release = Slots::starting(hour(0), 4 * 24);
    world.log(entry(job("every four days", Slots::starting(hour(0), 8 * 24), 4 * 24)));
    world.settle();
    world.add_group(NEW);
    world.groups.remove(0);
    for day in 0..5 {
        world.now = hour(24 * day + 6);
        world.settle();
        let [key] = &world.keys(world.now)[..] else { panic!("only the new group is offered") };
        let readers = if day < 4 { BTreeSet::from([OLD, NEW]) } else { BTreeSet::from([NEW]) };
        assert_eq!((key.build(), &key.readers), (NEW, &readers), "on day {day}");
    }
    assert!(world.has_coordinator(first_release));
}

#[test]
fn what_is_retired_is_left_out_from_this_slot_on() {
    let mut world = World::new(&[OLD, NEW]);
    let jobs = ["kept", "retired"].map(|name| world.log(entry(job(name, Slots::starting(hour(0), 96), 24))));
    let models = [1, 2].map(|version| world.log(Entry::Model(Model { version, files: BTreeMap::new() })));
    world.settle();
    (world.now, world.config.retired) = (hour(7), BTreeSet::from([jobs[1], models[1], OLD]));
    assert_eq!(world.settle(), 2, "an offer for each day");
    for slot in [hour(7), hour(24)] {
        assert_eq!((&world.offer(slot).jobs[..], &world.offer(slot).models[..]), (&jobs[..1], &models[..1]));
        assert_eq!(world.keys(slot).iter().map(|key| key.build()).collect::<Vec<_>>(), [NEW]);
        assert!(world.has_coordinator(slot.day().slots()));
    }
    assert_eq!((world.offer(hour(6)).jobs.len(), world.keys(hour(6)).len()), (2, 2));

    world.now = hour(48);
    world.settle();
    assert_eq!(world.offer(hour(48)).builds.len(), 1, "no release needs the retired build to read any more");
}

#[test]
fn two_builds_that_start_together_leave_every_release_a_coordinator() {
    let mut world = World::new(&[OLD, NEW]);
    let both_days = Slots::starting(hour(0), 48);
    world.log(entry(job("two days", both_days, 48)));
    world.settle();
    assert_eq!((world.keys(hour(5)).len(), world.keys(hour(24)).len()), (2, 2));
    assert!(world.has_coordinator(both_days));
    assert_eq!(world.settle(), 0);
}

#[test]
fn with_tokens_on_a_day_is_offered_only_with_its_issuer_key_and_names_those_that_follow() {
    let key = |ahead: u8| IssuerKey::new(&[0x81 + 2 * ahead; 256]).unwrap();
    let keys = |days: &[u8]| {
        Some(days.iter().map(|ahead| (Day(TODAY.0 + u32::from(*ahead)), key(*ahead))).collect())
    };
    let mut world = World::new(&[OLD]);
    (world.gateway, world.issuers) = (Some(PublicKey([9; 32])), keys(&[]));
    world.settle();
    assert_eq!((world.catalog.offer_count(), world.plan().lacks_issuer), (0, Some(TODAY)));

    // A key after a gap would be taken for an earlier day's.
    world.issuers = keys(&[0, 2]);
    world.settle();
    assert_eq!((world.catalog.offer_count(), world.plan().lacks_issuer), (1, Some(TOMORROW)));
    assert_eq!(world.offer(hour(5)).issuers, [key(0)]);

    world.issuers = keys(&[0, 1, 2, 3, 4]);
    assert_eq!((world.settle(), world.plan().lacks_issuer), (2, None));
    assert_eq!(world.offer(hour(5)).issuers, [0, 1, 2].map(key));
    assert_eq!(world.offer(TOMORROW.slots().start).issuers, [1, 2, 3].map(key));
    assert_eq!(world.offer(hour(5)).gateway, world.gateway);

    // A key that has been offered stays, even if the configuration loses it.
    world.issuers = keys(&[0]);
    assert_eq!((world.settle(), world.plan().lacks_issuer), (0, None));
}

/// The weights that are current on each of `days`, counted from today.
fn weights(world: &World, days: std::ops::Range<u32>) -> Vec<Vec<u8>> {
    let of = |day| world.offer(hour(24 * day + 23)).keys.iter().map(|key| key.weight.get()).collect();
    days.map(of).collect()
}

#[test]
fn without_tokens_a_new_weight_is_offered_at_once() {
    let mut world = World::new(&[OLD, OLD]);
    world.settle();
    world.groups[1].weight = Weight::new(7).unwrap();
    assert_eq!(world.settle(), 2);
    assert_eq!(weights(&world, 0..2), [[50, 7], [50, 7]]);
}

#[test]
fn with_tokens_every_change_of_the_lineup_waits_for_a_day_that_has_not_been_offered() {
    let mut world = World::with_tokens(&[OLD, OLD]);
    world.settle();
    world.groups[1].weight = Weight::new(7).unwrap();
    assert_eq!(world.settle(), 0);

    // Nor does one slip into an offer that is made for another reason.
    world.add_group(NEW);
    world.config.drained.insert(GroupId(0));
    let job = world.log(entry(job("new", Slots::starting(hour(0), 96), 24)));
    world.settle();
    assert_eq!(world.offer(hour(5)).jobs, [job]);
    world.now = hour(24);
    world.settle();
    let (before, after) = ([(0, 50), (1, 50)], [(1, 7), (2, 50)]);
    assert_eq!([0, 1, 2].map(|ahead| world.lineups(ahead)), [[before], [before], [after]]);
    assert!(world.catalog.keys().all(|key| key.group != GroupId(0) || key.slots.start < hour(48)));
}

#[test]
fn with_tokens_a_day_is_offered_when_every_group_has_given_a_key_or_is_overdue() {
    let mut world = World::with_tokens(&[OLD, NEW, OLD]);
    world.groups[2].silent = true;
    world.settle();
    assert_eq!(world.catalog.offer_count(), 0);
    assert_eq!(world.plan().awaited, [TODAY, TOMORROW].map(|day| (day, vec![GroupId(2)])).into());

    world.overdue.insert(TODAY);
    world.settle();
    world.groups[2].silent = false;
    world.settle();
    assert_eq!(world.lineups(0), [[(0, 50), (1, 50)]]);
    assert_eq!(world.lineups(1), [[(0, 50), (1, 50), (2, 50)]]);
    assert!(world.plan().awaited.is_empty() && world.has_coordinator(TOMORROW.slots()));
}

#[test]
fn with_tokens_a_key_that_was_given_up_keeps_its_place_until_its_successor_comes() {
    let mut world = World::with_tokens(&[OLD, OLD]);
    world.settle();
    let (key, slots) = (world.keys(hour(5))[0].public, TODAY.slots());
    world.log(Entry::Close(Close { key, slots, closing: Closing::Unused }));
    world.overdue.insert(TODAY);
    assert_eq!(world.settle(), 0);
    world.groups[0].losses += 1;
    world.settle();
    assert_ne!(world.keys(hour(5))[0].public, key);
    assert_eq!(world.lineups(0), [[(0, 50), (1, 50)]]);
}

#[test]
fn an_upgrade_in_a_hurry_moves_no_token_and_leaves_no_day_without_a_group() {
    let mut world = World::with_tokens(&[OLD, OLD]);
    world.settle();
    (0..2).for_each(|_| world.add_group(NEW));
    world.config.drained.extend([0, 1].map(GroupId));
    world.config.document.hurried.extend([0, 1].map(GroupId));
    world.settle();
    assert_eq!([0, 1].map(|ahead| world.lineups(ahead)), [[[(0, 50), (1, 50)]]; 2]);
    assert!(world.has_coordinator(TODAY.slots()));
}

#[test]
fn a_new_weight_that_overtakes_a_days_first_offer_does_not_give_its_tokens_a_second_list() {
    let mut world = World::with_tokens(&[OLD, OLD]);
    world.settle();
    world.now = hour(24);
    world.settle();
    let mut entries = world.catalog.entries().to_vec();
    let first = entries.pop().unwrap();
    world.catalog = Catalog::new(world.catalog.trust().clone());
    entries.iter().for_each(|entry| world.catalog.push(entry.clone()).unwrap());

    // The planner starts again with the new weight, while its last proposal is still on its way.
    world.groups[1].weight = Weight::new(7).unwrap();
    let second = encode(&world.plan().entries[0]).into();
    let mut state = State::new(world.catalog.trust().clone(), configuration::Key::new(&[0; 32]).into());
    state.accept(Command::Append(entries));
    let (size, root) = (state.checkpoint().size, state.checkpoint().root);
    state.accept(Command::Publish(Published {
        note: String::new(),
        size,
        time: world.now.time(),
        reckoned: 0,
        root,
    }));
    for offer in [first, second] {
        state.accept(Command::AppendPlanned { now: world.now, entries: vec![offer] });
    }
    let offers = state.catalog.offers_during(hour(48).day().slots());
    let lists: Vec<Vec<_>> = offers.map(|offer| offer.weights().map(|(_, it)| it.get()).collect()).collect();
    assert_eq!(lists, [[50, 50]]);
}

/// A holder commits the charge first. See journal/bugs/dl17-the-issuers-keys-waited.md.
#[test]
#[should_panic(expected = "it is charged twice")]
fn known_issue_jn33_a_job_whose_holder_crashed_after_its_charge_is_charged_once() {
    let trust = World::new(&[OLD]).catalog.trust().clone();
    let [mut crashed, mut next] =
        [(); 2].map(|()| State::new(trust.clone(), configuration::Key::new(&[0; 32]).into()));
    let entry = encode(&entry(job("a", Slots::starting(hour(0), 48), 24))).into();
    let command = Command::AppendJob { jobs: 0, entry };
    assert!(crashed.accept(command.clone()));
    next.adopt(&crashed.head);
    assert!(next.accept(command));
    assert!(next.head.quotas == crashed.head.quotas, "it is charged twice");
}

#[test]
fn a_job_is_renewed_a_day_ahead_until_it_is_retired_or_replaced() {
    let mut world = World::new(&[OLD]);
    let notes = question::Notes { renews: true, ..Default::default() }.text();
    let lasting = |name| entry(Job { notes: notes.clone(), ..job(name, Slots::starting(hour(0), 48), 24) });
    let [kept, retired, _] = ["kept", "retired", "replaced"].map(|name| world.log(lasting(name)));
    let successor = world.log(entry(job("replaced", Slots::starting(hour(48), 24), 24)));
    world.settle();
    assert_eq!(world.catalog.jobs().len(), 4, "no term is logged before tomorrow's offer needs it");

    world.now = hour(24);
    world.settle();
    let terms = |world: &World, slot| -> Vec<_> {
        let jobs = world.offer(slot).jobs.iter().map(|id| &world.catalog.jobs()[id].job);
        jobs.map(|job| (job.slots.start, question::Notes::of(job).renewal_of)).collect()
    };
    assert_eq!(terms(&world, hour(48)), [None, Some(kept), Some(retired)].map(|earlier| (hour(48), earlier)));
    // The engineer had not seen the renewal when he retired the job.
    world.config.retired.insert(retired);
    world.settle();
    assert_eq!((world.offer(hour(48)).jobs.len(), world.offer(hour(48)).jobs[0]), (2, successor));

    // The ledger was down for a week.
    world.now = hour(24 * 9 + 5);
    world.settle();
    assert!(matches!(terms(&world, world.now)[..], [(start, Some(_))] if start == hour(24 * 8)));
    assert!(matches!(terms(&world, hour(24 * 10))[..], [(start, Some(_))] if start == hour(24 * 10)));
    assert_eq!(world.settle(), 0);
}

#[test]
fn a_renewal_that_a_successor_overtakes_is_not_logged_beside_it() {
    let mut world = World::new(&[OLD]);
    let notes = question::Notes { renews: true, ..Default::default() }.text();
    for name in ["kept", "replaced"] {
        world.log(entry(Job { notes: notes.clone(), ..job(name, Slots::starting(hour(0), 48), 24) }));
    }
    world.settle();
    world.now = hour(24);
    let mut state = State::new(world.catalog.trust().clone(), configuration::Key::new(&[0; 32]).into());
    state.accept(Command::Append(world.catalog.entries().to_vec()));
    let (size, root, time) = (state.checkpoint().size, state.checkpoint().root, world.now.time());
    state.accept(Command::Publish(Published { note: String::new(), size, time, reckoned: 0, root }));
    let planned = |world: &World| {
        let entries = world.plan().entries.iter().map(|entry| encode(entry).into()).collect();
        Command::AppendPlanned { now: world.now, entries }
    };

    // The planner and a front have both read a log that has neither the renewal nor the successor.
    let (stale, successor) = (planned(&world), entry(job("replaced", Slots::starting(hour(48), 24), 24)));
    assert!(state.accept(Command::AppendJob { jobs: 2, entry: encode(&successor).into() }));
    world.log(successor);
    if !state.accept(stale) {
        assert!(state.accept(planned(&world)));
    }
    let jobs = state.catalog.in_log_order(state.catalog.jobs()).map(|(_, logged)| &logged.job);
    let names: Vec<_> = jobs.filter(|job| job.slots.contains(hour(48))).map(|job| &job.name).collect();
    assert_eq!(names, ["replaced", "kept"]);
}

#[test]
fn a_term_that_was_logged_and_retired_ahead_of_its_job_holds_up_no_offer() {
    let mut world = World::new(&[OLD]);
    let term = |start, renewal_of| {
        let notes = question::Notes { renews: true, renewal_of, ..Default::default() }.text();
        entry(Job { notes, ..job("lasting", Slots::starting(hour(start), 24), 24) })
    };
    let second = world.log(term(24, Some(term(0, None).id())));
    world.config.retired.insert(second);
    let first = world.log(term(0, None));
    world.settle();
    assert_eq!((&world.offer(hour(5)).jobs[..], &world.offer(hour(24)).jobs[..]), (&[first][..], &[][..]));
}

#[test]
fn a_retired_build_leaves_its_places_vacant_on_the_days_that_are_settled() {
    let mut world = World::with_tokens(&[OLD]);
    world.settle();
    (0..2).for_each(|_| world.add_group(NEW));
    world.groups[2].silent = true;
    world.config.drained.insert(GroupId(0));
    world.settle();
    world.config.retired.insert(OLD);
    let retired = |world: &World| retired_on_offer(&world.catalog, &world.config, slots_ahead(world.now));
    assert_eq!(retired(&world), Some(OLD));
    world.settle();
    assert_eq!(retired(&world), None);

    (world.groups[1].weight, world.groups[2].silent) = (Weight::new(7).unwrap(), false);
    world.settle();
    world.now = hour(24);
    world.settle();
    for ahead in [0, 1] {
        assert_eq!(world.lineups(ahead), [vec![(0, 50)], vec![]]);
        assert_eq!(world.places(ahead), [vec![(0, 50)]].into());
    }
    assert_eq!(world.lineups(2), [[(1, 7), (2, 50)]]);
}

#[test]
fn an_offer_of_a_key_that_was_logged_before_its_chip_and_again_after_it_is_audited_as_hidden() {
    let mut world = World::new(&[OLD]);
    world.settle();
    world.chip = Vendor::for_tests().make_chip();
    world.groups[0].losses += 1;
    let key =
        Entry::Key(world.answer(&world.groups[0], &KeyRequest { slots: TODAY.slots(), readers: [].into() }));
    let offer = Entry::Offer(Offer { keys: vec![key.id().into()], ..world.offer(world.now).clone() });
    for entry in [&key, &Entry::Chip(world.chip.certificate().clone()), &key, &offer] {
        _ = world.catalog.push(encode(entry).into());
    }
    let findings = audit::Review::of(&world.catalog, &endorsing::policy_of(&world.endorsers)).findings;
    assert_eq!(findings.last().unwrap().fault.code(), "hidden-offer", "{findings:?}");
}

#[test]
fn a_later_job_does_not_crowd_out_a_renewal_whether_or_not_fronts_admitted_it() {
    for is_admitted in [true, false] {
        let mut world = World::new(&[OLD]);
        let trust = world.catalog.trust().clone();
        let real = |name: &str, days: u32, renews, padding| {
            let notes =
                question::Notes { renews, description: "x".repeat(padding), ..Default::default() }.text();
            let budget = Some(privacy::Budget { epsilon: 0.5, delta: 1e-11 });
            let job = Job { notes, budget, k: 100, ..job(name, Slots::starting(hour(24), 24 * days), 24) };
            Arc::new(job.calibrated().unwrap().check(&trust).unwrap())
        };
        let lasting: Vec<_> = (0..19).map(|n| real(&format!("lasting {n}"), 28, true, 5_000)).collect();
        lasting.iter().for_each(|job| _ = world.log(Entry::Job(Job::clone(job))));
        // The longest that fronts admit, or else the longest that fits beside the first terms.
        let renewing = if is_admitted { &lasting[..] } else { &[] };
        let mut later = (0..60).rev().map(|steps| real("later", 90, false, 500 * steps));
        let later = later.find(|job| admission::check_with_renewals(&trust, job, &lasting, renewing).is_ok());
        let later = world.log(Entry::Job(Job::clone(&later.unwrap())));
        for day in [1, 28, 29] {
            world.now = hour(24 * day);
            world.settle();
            let (kept, others): (Vec<Hash>, Vec<Hash>) =
                world.offer(world.now).jobs.iter().partition(|id| **id == later);
            assert_eq!(others.len(), 19, "on day {day}");
            assert!(!kept.is_empty() || !is_admitted, "a job that was admitted is left out on day {day}");
        }
    }
}

#[test]
fn the_audit_s_worst_case_is_known_before_the_renewals_that_cause_it_are_logged() {
    let mut world = World::new(&[OLD]);
    let notes = question::Notes { renews: true, ..Default::default() }.text();
    let budget = Some(privacy::Budget { epsilon: 0.5, delta: 1e-11 });
    world.log(entry(Job { notes, budget, k: 100, ..job("lasting", Slots::starting(hour(24), 24 * 14), 24) }));
    let worst = |world: &World| audit::worst_loss_with_renewals(&world.catalog, world.now.day()).epsilon;
    let foreseen = worst(&world);
    for day in [14, 28, 42] {
        world.now = hour(24 * day);
        world.settle();
    }
    assert!(worst(&world) <= foreseen + 1e-9, "it said {foreseen}, and now says {}", worst(&world));
}

#[test]
fn a_third_gateway_key_waits_for_a_day_that_has_not_had_two() {
    let mut world = World::new(&[OLD]);
    for (key, day) in [(1, 0), (2, 0), (3, 0), (3, 1), (3, 2)] {
        (world.gateway, world.now) = (Some(PublicKey([key; 32])), hour(24 * day + 5));
        world.settle();
    }
    assert_eq!(audit::Review::of(&world.catalog, &endorsing::policy_of(&world.endorsers)).findings, []);
    assert_eq!(world.offer(world.now).gateway, world.gateway);
}

/// Replicas of two versions may differ on whether an entry has an effect, and must still append the same entries after it.
#[test]
fn what_the_ledger_appends_does_not_depend_on_whether_earlier_entries_had_an_effect() {
    let mut world = World::new(&[OLD]);
    world.settle();
    let mut state = State::new(world.catalog.trust().clone(), configuration::Key::new(&[0; 32]).into());
    state.accept(Command::Append(world.catalog.entries().to_vec()));
    let (size, root) = (state.checkpoint().size, state.checkpoint().root);
    state.accept(Command::Publish(Published {
        note: String::new(),
        size,
        time: world.now.time(),
        reckoned: 0,
        root,
    }));

    let refused = Entry::Job(job("not calibrated", TODAY.slots(), 24));
    for (jobs, job) in (0..).zip([refused, entry(job("good", TODAY.slots(), 24))]) {
        assert!(state.accept(Command::AppendJob { jobs, entry: encode(&job).into() }));
    }
    let good = world.offer(world.now).clone();
    for (serial, offer) in (2..).zip([Offer { keys: Vec::new(), ..good.clone() }, good]) {
        let entries = vec![encode(&Entry::Offer(Offer { serial, ..offer })).into()];
        assert!(state.accept(Command::AppendPlanned { now: world.now, entries }));
    }
    assert_eq!(state.catalog.ignored().len(), 2);
}

#[test]
fn a_drain_that_was_applied_at_once_outlives_the_loss_of_all_that_is_not_logged() {
    let mut world = World::with_tokens(&[OLD, OLD]);
    world.settle();
    world.config.drained.insert(GroupId(0));
    world.config.document.hurried.insert(GroupId(0));
    world.settle();
    assert_eq!(world.lineups(0), [vec![(0, 50), (1, 50)], vec![(1, 50)]]);
    assert_eq!(world.places(0), [vec![(0, 50), (1, 50)]].into());
    world.config.document.hurried.clear();
    assert_eq!(world.settle(), 0);
}

#[test]
fn a_job_on_the_very_edge_of_its_check_is_not_offered() {
    let budget = |epsilon, delta| Some(privacy::Budget { epsilon, delta });
    let sound =
        Job { budget: budget(0.4, 1e-11), k: 1000, ..job("sound", TODAY.slots(), 24) }.calibrated().unwrap();
    // It has epsilon to spare, so that a smaller delta still pays for its noise.
    let with = |delta| Job { name: "edge".into(), budget: budget(0.5, delta), ..sound.clone() };
    // The least delta with which the same threshold passes. Another logarithm may put it on the other side.
    let (mut fails, mut passes) = (1e-13, 1e-11);
    for _ in 0..100 {
        let middle = (fails + passes) / 2.0;
        *if with(middle).check_for(true).is_ok() { &mut passes } else { &mut fails } = middle;
    }
    // The second differs from the third by a millionth of its delta, so nothing but the edge keeps the third out.
    let on_the_edge = (with(passes), Some(admission::Refusal::OnTheEdge));
    for (job, refusal) in [(sound.clone(), None), (with(passes * 1.000_001), None), on_the_edge] {
        let mut world = World::new(&[OLD]);
        let job = world.log(Entry::Job(job));
        world.settle();
        assert_eq!(world.offer(world.now).jobs.contains(&job), refusal.is_none());
        assert_eq!(world.plan().left_out.get(&job), refusal.as_ref());
    }
}
