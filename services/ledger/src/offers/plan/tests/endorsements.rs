//! Offers name only what phones would accept, and change their endorsements as seldom as they can.

use super::*;

const THIRD: Hash = Hash([3; 32]);

impl World {
    fn go_to_day(&mut self, ahead: u32) {
        self.now = hour(24 * ahead);
        self.settle();
    }

    fn has_offer(&self) -> bool {
        self.catalog.current_offer(self.now).is_some()
    }

    fn days_left(&self) -> u32 {
        let endorsers = endorsing::policy_of(&self.endorsers);
        endorsing::first_to_expire(&self.catalog, &endorsers, self.now.day()).unwrap().1
    }
}

#[test]
fn a_new_build_reads_nothing_until_two_endorsers_have_signed_and_the_old_one_goes_on_serving() {
    for mut world in [World::new(&[OLD]), World::with_tokens(&[OLD])] {
        world.settle();
        world.log(Entry::Build(Build { measurement: THIRD, commit: "third".into(), compilers: Vec::new() }));
        world.add_group(THIRD);
        world.overdue = (0..9).map(|ahead| Day(TODAY.0 + ahead)).collect();
        let is_a_reader = |world: &World| {
            let keys = world.keys(world.now.plus(24));
            keys.iter().any(|key| key.readers.contains(&THIRD))
        };

        world.endorse(0, &[THIRD]);
        world.endorse(0, &[OLD, THIRD]);
        world.go_to_day(1);
        assert!(!is_a_reader(&world));

        world.endorse(2, &[THIRD]);
        world.go_to_day(2);
        assert!(is_a_reader(&world));
        let named = world.offer(world.now.plus(24)).endorsements.iter();
        let named: Vec<_> = named.map(|id| &world.catalog.endorsements()[id]).collect();
        for build in [OLD, THIRD] {
            let endorsers = endorsing::policy_of(&world.endorsers);
            assert!(
                endorsers.require(Subject::Build(build), Day(TODAY.0 + 3), named.iter().copied()).is_ok()
            );
        }
    }
}

#[test]
fn offers_stop_when_the_endorsements_run_out_and_return_with_new_ones() {
    let mut world = World::new(&[OLD]);
    world.go_to_day(44);
    assert_eq!((world.has_offer(), world.days_left()), (true, 1));
    world.go_to_day(45);
    assert_eq!((world.has_offer(), world.days_left()), (false, 0));

    world.endorse(1, &[OLD]);
    world.endorse(2, &[OLD]);
    world.settle();
    assert_eq!((world.has_offer(), world.days_left()), (true, 45));
}

#[test]
fn trial_endorsers_renew_weekly_and_phones_are_shown_new_endorsements_only_every_five_weeks() {
    let mut world = World { is_trial: true, ..World::new(&[OLD]) };
    let mut named = Vec::new();
    for day in 0..100 {
        world.go_to_day(day);
        assert!(world.days_left() >= 39);
        named.push(world.offer(world.now).endorsements.clone());
    }
    assert_eq!(world.catalog.endorsements().len(), 2 * 15);
    named.dedup();
    let new_to_phones =
        named.windows(2).map(|days| days[1].iter().filter(|id| !days[0].contains(id)).count());
    assert_eq!(
        new_to_phones.collect::<Vec<_>>(),
        [1; 4],
        "each of the two is replaced twice, on a day of its own"
    );

    world.go_to_day(500);
    assert!(world.has_offer(), "a simulated clock may jump past the end of every endorsement");
}

/// Otherwise every phone would need one more round trip on that day.
#[test]
fn a_view_includes_an_endorsement_for_just_the_phones_that_may_lack_it() {
    let mut world = World { is_trial: true, ..World::new(&[OLD]) };
    // For each day: the log's size and the endorsements that a phone had after checking in.
    let mut phones: Vec<(u64, Vec<Hash>)> = Vec::new();
    let mut days_with_any = 0;
    for day in 0..100 {
        world.go_to_day(day);
        let tree = world.catalog.entries().iter().map(|entry| Hash::leaf(entry)).collect();
        let log = log_copy::LogCopy { catalog: world.catalog.clone(), tree, note: String::new() };
        let views = log_copy::Views::of(&log, world.catalog.current_offer(world.now).unwrap()).unwrap();
        let named = &world.offer(world.now).endorsements;
        for (days_away, (size, held)) in (1..).zip(phones.iter().rev().take(30)) {
            let view: protocol::View = protocol::decode(&views.since(&log, *size).unwrap()).unwrap();
            let included = view.entries.iter().map(|proven| Hash::leaf(&proven.entry));
            let included: Vec<_> = included.filter(|id| named.contains(id)).collect();
            let lacking: Vec<_> = named.iter().copied().filter(|id| !held.contains(id)).collect();
            assert_eq!(included, lacking, "on day {day}, after {days_away} days away");
            days_with_any += usize::from(days_away == 1 && !included.is_empty());
        }
        phones.push((log.tree.size(), named.clone()));
    }
    assert_eq!(days_with_any, 4);
}

#[test]
fn a_release_that_spans_an_upgrade_keeps_its_coordinator_when_an_endorser_is_replaced() {
    let raise_the_quorum = |world: &mut World| world.quorum = 3;
    let drop_an_endorser = |world: &mut World| world.endorsers[1] = Signer::new(&[0xe4; 32]);
    for change in [raise_the_quorum, drop_an_endorser] {
        for mut world in [World::new(&[OLD]), World::with_tokens(&[OLD]), World::with_first_quorum(&[OLD], 3)]
        {
            let week = Slots::starting(hour(0), 7 * 24);
            world.log(entry(job("weekly", week, 7 * 24)));
            world.settle();
            world.add_group(NEW);
            world.config.drained.insert(GroupId(0));
            (1..4).for_each(|day| world.go_to_day(day));

            // The new build has its quorum under the new list, and the old one lacks it.
            world.endorse(2, &[NEW]);
            change(&mut world);
            (4..6).for_each(|day| world.go_to_day(day));
            assert!(world.has_coordinator(week), "no build may read all of the week's keys");
            assert!(!world.has_offer());

            world.endorse(2, &[OLD]);
            world.settle();
            assert!(world.has_offer() && world.has_coordinator(week));
        }
    }
}

#[test]
fn an_honest_log_passes_its_audit_after_one_endorser_is_replaced() {
    for does_the_third_sign in [true, false] {
        let mut world = World::new(&[OLD]);
        // The planner offers the build as soon as two have signed.
        world.settle();
        let (key, last_day) = (world.endorsers[0].key(), Day(TODAY.0 + 1));
        world.now = hour(24 * 30);
        world.endorsers[0] = Signer::new(&[0xe4; 32]);
        if does_the_third_sign {
            world.endorse(2, &[OLD]);
        }
        let faults = |former: &[_]| {
            audit::Review::with_former(&world.catalog, &endorsing::policy_of(&world.endorsers), former)
                .findings
                .len()
        };
        assert_eq!(faults(&[]), if does_the_third_sign { 0 } else { 2 });
        assert_eq!(faults(&[audit::FormerEndorser { key, last_day }]), 0);
        assert_eq!(
            faults(&[audit::FormerEndorser { key, last_day: TODAY }]),
            usize::from(!does_the_third_sign)
        );
    }
}

#[test]
fn no_entry_is_planned_or_logged_that_witnesses_would_refuse_to_keep() {
    let mut world = World { is_trial: true, ..World::new(&[OLD]) };
    for half in [0..1000u32, 1000..2000] {
        world.endorse(0, &half.map(|n| Hash::of(&n.to_le_bytes())).collect::<Vec<_>>());
    }
    world.go_to_day(7);
    let longest = world.catalog.entries().iter().map(|entry| entry.len()).max().unwrap();
    assert!(longest <= protocol::MAX_ENTRY_BYTES, "an entry of {longest} bytes");

    let mut state = State::new(world.catalog.trust().clone(), configuration::Key::new(&[0; 32]).into());
    state.accept(Command::Append(vec![vec![1; protocol::MAX_ENTRY_BYTES + 1].into()]));
    assert_eq!(state.tree.size(), 0);
}

#[test]
fn a_key_is_offered_once_a_replica_on_an_endorsed_chip_has_quoted_it() {
    let mut world = World::new(&[OLD]);
    let endorsed = std::mem::replace(&mut world.chip, Vendor::for_tests().make_chip());
    world.log(Entry::Chip(world.chip.certificate().clone()));
    world.settle();
    assert_eq!(world.catalog.offer_count(), 0);

    world.chip = endorsed;
    assert_eq!(world.settle(), 2 + 2, "each day's key again, and its offer");
    assert!(world.has_offer() && world.catalog.current_offer(hour(24)).is_some());
    assert_eq!(world.settle(), 0);
}

#[test]
fn a_chip_can_show_its_renewals_however_much_was_endorsed() {
    let mut world = World { is_trial: true, ..World::new(&[OLD]) };
    let builds: Vec<_> = (0..1000u32).map(|n| Hash::of(&n.to_le_bytes())).collect();
    (0..2).for_each(|endorser| _ = world.endorse(endorser, &builds));
    world.go_to_day(7);
    let certificate = world.chip.certificate().clone();
    let endorsements = endorsing::to_show_peers(&world.catalog, protocol::chip_id(&certificate));
    let evidence = protocol::ChipEvidence { certificate, endorsements };
    assert_eq!(evidence.require_endorsed(world.catalog.trust()), Ok(Day(TODAY.0 + 7 + 44)));
}

#[test]
fn a_chip_counts_as_endorsed_only_for_as_long_as_it_can_show_that_to_its_peers() {
    let mut world = World::new(&[OLD]);
    world.go_to_day(30);
    let builds: Vec<_> = (0..1000u32).map(|n| Hash::of(&n.to_le_bytes())).collect();
    (0..2).for_each(|endorser| _ = world.endorse(endorser, &builds));
    let (chip, endorsers) =
        (protocol::chip_id(world.chip.certificate()), endorsing::policy_of(&world.endorsers));
    assert_eq!(
        crate::offers::chips::standing(&world.catalog, &endorsers, chip, world.now.day()).days_endorsed,
        15
    );
}

/// The quorum is three, and a weekly job runs. Its first days are offered with a key of the old build.
fn a_week_under_a_quorum_of_three() -> World {
    let mut world = World { quorum: 3, ..World::with_first_quorum(&[OLD], 3) };
    world.endorse(2, &[OLD]);
    world.log(entry(job("weekly", Slots::starting(hour(0), 7 * 24), 7 * 24)));
    world.settle();
    world.go_to_day(1);
    assert!(world.has_offer());
    world
}

/// Two endorsements stand for an offer of the new build that is logged by hand, which phones refuse.
fn offer_the_new_build_by_hand(world: &mut World) {
    world.add_group(NEW);
    world.quorum = 2;
    world.settle();
    world.quorum = 3;
    world.config.drained.insert(GroupId(1));
}

#[test]
fn an_offer_that_no_phone_accepted_holds_up_no_later_one_under_a_quorum_of_three() {
    let mut world = a_week_under_a_quorum_of_three();
    let (key, closing) = (world.keys(hour(5))[0].public, Closing::Frozen { mark: Hash([9; 32]), uploads: 1 });
    world.log(Entry::Close(protocol::Close { key, slots: Slots::starting(hour(5), 1), closing }));
    offer_the_new_build_by_hand(&mut world);
    (2..5).for_each(|day| world.go_to_day(day));
    assert!(world.has_offer(), "offers have stopped");
    assert!(world.has_coordinator(Slots::starting(hour(0), 7 * 24)));
}

#[test]
fn a_build_stays_a_reader_while_the_keys_that_it_may_not_read_could_all_turn_out_unused() {
    let mut world = a_week_under_a_quorum_of_three();
    let key = world.keys(hour(5))[0].clone();
    world.log(Entry::Close(protocol::Close { key: key.public, slots: key.slots, closing: Closing::Unused }));
    offer_the_new_build_by_hand(&mut world);
    world.go_to_day(2);
    assert!(world.plan().requests.iter().all(|(_, request)| request.readers.contains(&NEW)));
}

#[test]
fn an_offer_by_hand_for_a_build_with_two_of_three_endorsements_is_refused() {
    let mut world = World { quorum: 3, ..World::with_first_quorum(&[OLD], 3) };
    world.groups[0].silent = true;
    offer_the_new_build_by_hand(&mut world);
    let entries = world.catalog.entries().iter().cloned();
    let (offers, others): (Vec<_>, _) =
        entries.partition(|it| matches!(protocol::decode(it), Ok(Entry::Offer(_))));
    let (key, mut first) = (Arc::new(configuration::Key::new(&[0; 32])), Configuration::default());
    first.document.endorsers = world.catalog.trust().chip_endorsers.clone();
    let configuration = key.seal(&Configuration::default().swap_for(first, Hash::default())).0;
    let mut state = State::new(world.catalog.trust().clone(), key);
    assert!(state.accept(Command::Append(configuration.iter().map(|it| encode(it).into()).collect())));
    assert!(state.accept(Command::Append(others)));
    assert!(!state.accept(Command::Append(offers.clone())), "it would stop later offers");

    world.endorse(2, &[NEW]);
    assert!(state.accept(Command::Append(Vec::from_iter(world.catalog.entries().last().cloned()))));
    assert!(state.accept(Command::Append(offers)));
}

/// The quorum was two for a while, so phones may have sent uploads to the new build.
#[test]
#[should_panic(expected = "offers have stopped")]
fn known_issue_o2_a_build_that_has_lost_its_quorum_holds_up_no_offer_though_a_release_began_with_it() {
    let mut world = World { quorum: 3, ..World::with_first_quorum(&[OLD], 3) };
    world.endorse(2, &[OLD]);
    world.log(entry(job("weekly", Slots::starting(hour(0), 7 * 24), 7 * 24)));
    world.groups[0].silent = true;
    offer_the_new_build_by_hand(&mut world);
    world.groups[0].silent = false;
    (1..5).for_each(|day| world.go_to_day(day));
    assert!(world.has_offer(), "offers have stopped");
}

/// Endorser 0 is being replaced by endorser 2. Both apps also heed endorser 1, and another who has not signed.
#[test]
fn both_apps_are_served_while_an_endorser_is_replaced() {
    let mut world = World::new(&[OLD]);
    world.endorse(2, &[OLD]);
    for (day, quorum) in [(0, 2), (3, 3), (6, 3)] {
        world.quorum = quorum;
        world.go_to_day(day);
        let named = world.offer(world.now).endorsements.iter().map(|id| &world.catalog.endorsements()[id]);
        let is_served = |app: &[Signer]| {
            endorsing::policy_of(app).require(Subject::Build(OLD), world.now.day(), named.clone()).is_ok()
        };
        let are_both_served = is_served(&world.endorsers[..2]) && is_served(&world.endorsers[1..]);
        match day {
            0 => {}
            3 => assert!(are_both_served, "the raised quorum does not serve both"),
            _ => assert!(are_both_served, "an app refuses the offer"),
        }
    }
}

/// The newcomer signs last, so its endorsement lasts longest.
#[test]
fn the_first_app_is_served_whenever_two_of_its_endorsers_are_listed_and_have_signed() {
    let mut world = World::new(&[OLD]);
    let app = endorsing::policy_of(&world.endorsers);
    world.endorse(2, &[OLD]);
    (world.now, world.endorsers[0]) = (hour(24), Signer::new(&[0xe4; 32]));
    world.endorse(0, &[OLD]);
    let mut all_four = app.clone();
    all_four.keys.insert("newcomer".into(), world.endorsers[0].key());
    for listed in [all_four, endorsing::policy_of(&world.endorsers)] {
        let (build, day) = (Subject::Build(OLD), world.now.day());
        let named = endorsing::choose(&world.catalog, &listed, &[build].into(), day);
        assert_eq!(app.require(build, day, named.iter().map(|id| &world.catalog.endorsements()[id])), Ok(()));
    }
}
