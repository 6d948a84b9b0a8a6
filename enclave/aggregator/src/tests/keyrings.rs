//! Which enclaves, on which chips, may come by a day's secrets.

use std::{thread, time::Duration};

use protocol::{Day, Entry, service::Outcome};

use super::{
    errands::{Disk, connect},
    shard::{Node, SHARD, STATE, collecting, start},
    world::{DENSE, GENUINE, TODAY, World, hour, job, slot},
};
use crate::{
    Enclave, Host, Request,
    api::{NODES, PartialId, Setup, StateId},
};

const YESTERDAY: Day = Day(TODAY.0 - 1);
const TOMORROW: Day = Day(TODAY.0 + 1);

pub fn pass_keys(giver: &Enclave, taker: &Enclave) {
    connect(giver, Request::GiveKeys, |host| taker.take_keys(host)).unwrap();
}

pub fn endorse(enclave: &Enclave, world: &World, last_day: Day) {
    enclave
        .answer(Request::ShowEndorsements(world.chip_endorsements_until(last_day)), &mut Disk::default())
        .unwrap();
}

/// Another node's enclave, which has taken the keys of `node`, and has read no log.
pub fn peer_of(node: &Node, world: &World) -> Node {
    let (enclave, _) = start(world);
    pass_keys(&node.enclave, &enclave);
    node.with(enclave)
}

#[test]
fn a_key_passes_only_between_chips_that_are_endorsed_for_its_days() {
    let (world, [node], _) = collecting(job(DENSE));
    // Beside the upload key's two secrets, one that may seal tomorrow's drafts too.
    node.enclave.keyring().generate_sealing_key(TODAY);
    for (last_day, expected) in [(YESTERDAY, (0, 0, false)), (TODAY, (1, 2, true)), (TOMORROW, (1, 3, true))]
    {
        for (givers, takers) in [(TOMORROW, last_day), (last_day, TOMORROW)] {
            let (taker, _) = start(&world);
            endorse(&node.enclave, &world, givers);
            endorse(&taker, &world, takers);
            pass_keys(&node.enclave, &taker);
            let keys = taker.keyring().summary();
            let has_ratchet = !taker.erase_released_counts().is_empty();
            let taken = (keys.upload_keys.len(), keys.sealing_keys.len(), has_ratchet);
            assert_eq!(taken, expected, "from a chip of {givers:?} to one of {takers:?}");
        }
    }
}

#[test]
fn a_partial_passes_only_between_chips_that_are_endorsed_for_its_keys_day() {
    let (mut world, [node], job) = collecting(job(DENSE));
    node.save_all(&[world.upload(SHARD, 0, &[(1, 1)])]);
    node.close(&mut world, &[0]);
    let id = PartialId { key: node.key, job: job.id(), slots: hour(0) };
    let (key, (taker, _)) = (world.catalog.key(&id.key).unwrap().0, start(&world));
    for (givers, takers, passes) in
        [(TODAY, TODAY, true), (TODAY, YESTERDAY, false), (YESTERDAY, TODAY, false)]
    {
        endorse(&node.enclave, &world, givers);
        endorse(&taker, &world, takers);
        let fetch = |host: &mut dyn Host| taker.fetch_partial(key, id, host);
        assert_eq!(connect(&node.enclave, Request::GivePartial(STATE, id), fetch).is_ok(), passes);
    }
}

#[test]
fn a_state_that_is_swapped_during_a_request_gives_a_retired_chip_no_partial() {
    const SWAPPED: StateId = 2;
    let (mut world, [first], job) = collecting(job(DENSE));
    first.save_all(&[world.upload(SHARD, 0, &[(1, 1)])]);
    let (stored, node) = (first.close(&mut world, &[0]), peer_of(&first, &world));
    let (giver, id) = (&node.enclave, PartialId { key: node.key, job: job.id(), slots: hour(0) });
    let (key, (retired, _)) = (world.catalog.key(&id.key).unwrap().0, start(&world));
    endorse(&retired, &world, YESTERDAY);

    // The request waits for an empty state, in an enclave that knows of no key's day. Meanwhile the true one takes its id.
    node.begin(SWAPPED);
    let fetch = |host: &mut dyn Host| retired.fetch_partial(key, id, host).is_ok();
    let is_given = thread::scope(|scope| {
        let asking = giver.change(SWAPPED, |_| {
            let asking = scope.spawn(|| connect(giver, Request::GivePartial(SWAPPED, id), fetch));
            // If this is too short, the request finds the true state, and must be refused just the same.
            thread::sleep(Duration::from_secs(1));
            node.follow(&world);
            node.load(SWAPPED, &stored).unwrap();
            asking
        });
        asking.unwrap().join().unwrap()
    });
    assert!(!is_given, "a retired chip was given today's exact counts");
    endorse(&retired, &world, TODAY);
    assert!(connect(giver, Request::GivePartial(SWAPPED, id), fetch));
}

#[test]
fn only_the_keys_that_the_host_names_open_uploads() {
    let (world, [node], _) = collecting(job(DENSE));
    let uploads = vec![world.upload(SHARD, 0, &[]).bytes];
    let open = Request::OpenSections { keys: [].into(), first_slot: slot(0), uploads };
    assert_eq!(node.ask::<crate::api::Sections>(open).unwrap().outcomes, [Outcome::Unknown]);
}

#[test]
fn an_old_disks_key_is_not_made_usable_by_an_enclave_that_was_left_running_without_it() {
    let (mut world, [serving], _) = collecting(job(DENSE));
    let (key, (old_disk, _)) = (serving.key, serving.enclave.keyring().save());
    let forgotten = Node::new(&mut world, SHARD);
    forgotten.follow(&world);
    let setup = Setup { group: NODES, keyring: Some(old_disk), chip_endorsements: world.chip_endorsements() };
    let (restarted, _) = Enclave::start(world.hardware(GENUINE), setup).unwrap();
    let opens = |enclave: &Enclave| enclave.keyring().key_to_open_with(&key).is_ok_and(|key| key.is_some());

    // Neither the time nor the key may be carried to the other.
    pass_keys(&forgotten.enclave, &restarted);
    assert!(!opens(&restarted), "an old time vouched for a key from a disk");
    pass_keys(&restarted, &forgotten.enclave);
    forgotten.follow(&world);
    assert!(!opens(&forgotten.enclave), "a key from a disk was taken under an old time");

    // A peer that is using the key vouches for it, so an ordinary restart needs no ledger.
    pass_keys(&serving.enclave, &restarted);
    assert!(opens(&restarted));
    // So does a checkpoint that is newer than the key's arrival, unless its time says that the key has expired.
    let nonce = forgotten.enclave.keyring().summary().stale[&key];
    world.log(Entry::Nonce(nonce));
    forgotten.follow(&world);
    assert!(opens(&forgotten.enclave));
}
