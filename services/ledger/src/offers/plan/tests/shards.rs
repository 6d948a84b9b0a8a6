//! Shards, whose build changes at an upgrade while their numbers stay.

use super::*;

/// Settles today and tomorrow, and then upgrades its one shard. Its nodes then answer under the new build for every day.
fn upgraded(mut world: World) -> World {
    world.config.document.groups.insert(GroupId(0), configuration::Group::default());
    world.log(entry(job("weekly", Slots::starting(hour(0), 168), 168)));
    world.settle();
    (world.config.document.build, world.groups[0].build) = (Some(NEW), NEW);
    world.settle();
    world
}

fn builds_at(world: &World, hours: u32) -> Vec<Hash> {
    world.keys(hour(hours)).iter().map(|key| key.build()).collect()
}

#[test]
fn without_tokens_a_shard_changes_its_build_at_once_and_no_node_can_change_it_back() {
    let mut world = upgraded(World::new(&[OLD]));
    world.groups[0].build = OLD;
    world.settle();
    assert_eq!([5, 24].map(|hours| builds_at(&world, hours)), [[NEW], [NEW]]);
    assert!(world.has_coordinator(Slots::starting(hour(0), 168)));
}

#[test]
fn with_tokens_a_shard_keeps_its_build_on_each_day_that_is_on_offer() {
    let mut world = upgraded(World::with_tokens(&[OLD]));
    world.now = hour(24);
    world.settle();
    assert_eq!([5, 24, 48].map(|hours| builds_at(&world, hours)), [[OLD], [OLD], [NEW]]);
    assert!(world.has_coordinator(Slots::starting(hour(0), 168)));
}

#[test]
fn a_retired_build_leaves_a_shard_vacant_only_on_its_own_days() {
    let mut world = upgraded(World::with_tokens(&[OLD]));
    world.config.retired.insert(OLD);
    world.now = hour(24);
    world.settle();
    assert_eq!([24, 48].map(|hours| builds_at(&world, hours)), [vec![], vec![NEW]]);
}

/// Settles a shard, and then has an offer of a rogue build for `day` logged by hand. So many of the endorsers vouch for it.
fn with_a_rogue_offer(mut world: World, day: Day, accomplices: usize) -> World {
    world.config.document.groups.insert(GroupId(0), configuration::Group::default());
    world.config.document.endorsers = endorsing::policy_of(&world.endorsers);
    world.settle();
    let (rogue, mut offer) = (Hash([3; 32]), world.offer(hour(24)).clone());
    let build =
        world.log(Entry::Build(Build { measurement: rogue, commit: "own".into(), compilers: Vec::new() }));
    offer.endorsements.extend((0..accomplices).map(|place| world.endorse(2 - place, &[rogue])));
    let request = KeyRequest { slots: day.slots(), readers: BTreeSet::new() };
    let id = world.log(Entry::Key(world.answer(&Group { build: rogue, ..world.groups[0] }, &request)));
    let (serial, keys) = (world.catalog.offer_entries(), vec![OfferedKey { id, weight: Weight::default() }]);
    world.log(Entry::Offer(Offer { serial, slots: day.slots(), builds: vec![build], keys, ..offer }));
    world
}

#[test]
fn an_offer_of_a_build_that_lacks_its_endorsements_does_not_decide_a_shards_build() {
    for accomplices in [0, 1] {
        let mut world = with_a_rogue_offer(World::new(&[OLD]), TOMORROW, accomplices);
        world.now = hour(24);
        world.settle();
        assert_eq!([24, 48].map(|hours| builds_at(&world, hours)), [[OLD], [OLD]]);
    }
}

#[test]
fn nor_does_it_if_it_is_its_days_first_offer_with_tokens() {
    for accomplices in [0, 1] {
        let mut world = with_a_rogue_offer(World::with_tokens(&[OLD]), Day(TODAY.0 + 2), accomplices);
        world.now = hour(48);
        world.settle();
        assert_eq!([48, 72].map(|hours| builds_at(&world, hours)), [[OLD], [OLD]]);
    }
}

#[test]
fn a_shard_keeps_its_build_when_the_quorum_rises_and_another_endorser_vouches_only_later() {
    let mut world = upgraded(World::new(&[OLD]));
    world.config.document.build = None;
    world.config.document.endorsers = Endorsers { quorum: 3, ..endorsing::policy_of(&world.endorsers) };
    world.now = hour(72);
    world.endorse(2, &[OLD, NEW]);
    assert_eq!(world.config.document.build_for(&world.catalog, GroupId(0), world.now.day()), Some(NEW));
}
