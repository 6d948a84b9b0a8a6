//! A key is good only from a chip that is logged and endorsed, and a phone downloads each certificate once.

use protocol::Entry;
use tee_emulator::{Chip, Vendor};

use crate::world::*;

fn log(world: &mut World, chip: &Chip) {
    world.log(Entry::Chip(chip.certificate().clone()));
}

#[test]
fn a_key_from_a_stolen_chip_gets_nothing_until_two_endorsers_vouch_for_the_chip() {
    let mut world = World::new([job("a")]);
    let stolen = Vendor::for_tests().make_chip();
    log(&mut world, &stolen);
    world.chip = stolen;
    let key = world.key();
    world.publish_key(key);
    for endorser in [0, 1] {
        assert_eq!(world.refusal(&mut world.phone()), "unendorsed");
        let endorsement = world.endorse(endorser, &[]);
        world.offer.endorsements.push(endorsement);
        world.publish();
    }
    world.check_in(&mut world.phone()).unwrap();
}

/// Those who replay the log ignore such a key, so the auditor would never count it.
#[test]
fn a_key_that_is_logged_before_its_chip_gets_nothing() {
    let mut world = World::new([job("a")]);
    let late = Vendor::for_tests().make_chip();
    world.chip = late.clone();
    world.offer.endorsements = [0, 1].map(|endorser| world.endorse(endorser, &[BUILD])).into();
    let key = world.key();
    world.offer.keys = vec![world.log(Entry::Key(key)).into()];
    log(&mut world, &late);
    world.publish();
    assert_eq!(world.refusal(&mut world.phone()), "bad-key");
}

#[test]
fn a_phone_keeps_the_certificates_of_chips_that_take_turns() {
    let mut world = World::new([job("a")]);
    let chips = [world.chip.clone(), Vendor::for_tests().make_chip()];
    log(&mut world, &chips[1]);
    world.chip = chips[1].clone();
    let endorsements = [0, 1].map(|endorser| world.endorse(endorser, &[]));
    world.offer.endorsements.extend(endorsements);
    let mut phone = world.phone();
    for day in 0..4 {
        world.chip = chips[day % 2].clone();
        world.pass(24);
        world.requests.clear();
        world.check_in(&mut phone).unwrap();
        let id = protocol::chip_id(world.chip.certificate()).to_string();
        assert_eq!(format!("{:?}", world.requests).contains(&id), day < 2, "day {day}");
    }
}
