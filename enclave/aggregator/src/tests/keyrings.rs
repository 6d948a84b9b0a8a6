//! Which enclaves, on which chips, may come by a day's secrets.

use std::{
    io::{Read, Write},
    os::unix::net::UnixStream,
    thread,
    time::Duration,
};

use bytes::Bytes;
use protocol::{Day, Entry, GroupId, Hash, encode, service::Outcome};

use super::{
    machine::{Disk, Machine, STATE, start},
    world::{DENSE, GENUINE, TODAY, World, hour, job},
};
use crate::{
    Enclave, Host, Request,
    api::{Ask, Opened, PartName, PartialId, Refusal, Sealed, Setup, Source, StateId},
    seal::Purpose,
};

const YESTERDAY: Day = Day(TODAY.0 - 1);
const TOMORROW: Day = Day(TODAY.0 + 1);

/// A host that carries the enclave's records, and has one place to look for a partial aggregate.
struct Carrier(UnixStream, Option<Source>);

/// A host that stores one snapshot's mutable parts, and has the ledger's entries and the names of the parts to come.
struct Store(Vec<Bytes>, Vec<Bytes>, Vec<PartName>);

impl Host for Carrier {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        let mut records = vec![0; 1 << 16];
        Ok(Bytes::from(match ask {
            Ask::Send(records) => encode(&drop(self.0.write_all(&records))),
            Ask::Connect(_) => encode(&self.1.take().unwrap_or(Source::Nowhere)),
            _ => {
                let length = self.0.read(&mut records).unwrap_or(0);
                encode(&Bytes::copy_from_slice(&records[..length]))
            }
        }))
    }
}

impl Host for Store {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        Ok(Bytes::from(match ask {
            Ask::Entries(_) => encode(&self.1),
            Ask::Part => encode(&self.0.remove(0)),
            Ask::Store(part) => {
                self.0.extend(matches!(self.2.remove(0), PartName::Mutable).then_some(part));
                encode(&0usize)
            }
            Ask::Listed(names) => {
                self.2 = names;
                encode(&0usize)
            }
            _ => unreachable!("that is no part of a snapshot"),
        }))
    }
}

/// Has `giver` answer `request` at one end of a connection, while `take` works at the other.
pub fn connect<T>(giver: &Enclave, request: Request, take: impl FnOnce(&mut dyn Host) -> T) -> T {
    let (ours, theirs) = UnixStream::pair().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| giver.answer(request, &mut Carrier(theirs, None)));
        take(&mut Carrier(ours, Some(Source::Peer)))
    })
}

pub fn pass_keys(giver: &Enclave, taker: &Enclave) {
    connect(giver, Request::GiveKeys, |host| taker.take_keys(host)).unwrap();
}

pub fn endorse(enclave: &Enclave, world: &World, last_day: Day) {
    enclave
        .answer(Request::ShowEndorsements(world.chip_endorsements_until(last_day)), &mut Disk::default())
        .unwrap();
}

#[test]
fn a_key_passes_only_between_chips_that_are_endorsed_for_its_days() {
    let (world, machine, _) = Machine::collecting(job(DENSE));
    for (last_day, upload_keys, sealing_keys) in [(YESTERDAY, 0, 0), (TODAY, 1, 0), (TOMORROW, 1, 1)] {
        for (givers, takers) in [(TOMORROW, last_day), (last_day, TOMORROW)] {
            let (taker, _) = start(&world, machine.group);
            endorse(&machine.enclave, &world, givers);
            endorse(&taker, &world, takers);
            pass_keys(&machine.enclave, &taker);
            let taken = taker.keyring().summary();
            let taken = (taken.upload_keys.len(), taken.sealing_keys.len());
            assert_eq!(taken, (upload_keys, sealing_keys), "from a chip of {givers:?} to one of {takers:?}");
        }
    }
}

#[test]
fn a_partial_passes_only_between_chips_that_are_endorsed_for_its_keys_day() {
    let (mut world, machine, job) = Machine::collecting(job(DENSE));
    machine.save_all(&[world.upload(machine.group, 0, &[(1, 1)])]);
    machine.close_first_slot(&mut world);
    let id = PartialId { key: machine.key, job: job.id(), slots: hour(0) };
    let (key, (taker, _)) = (world.catalog.key(&id.key).unwrap().0, start(&world, GroupId(1)));
    for (givers, takers, passes) in
        [(TODAY, TODAY, true), (TODAY, YESTERDAY, false), (YESTERDAY, TODAY, false)]
    {
        endorse(&machine.enclave, &world, givers);
        endorse(&taker, &world, takers);
        let fetch = |host: &mut dyn Host| taker.fetch_partial(STATE, key, id, host);
        assert_eq!(connect(&machine.enclave, Request::GivePartial(STATE, id), fetch).is_ok(), passes);
    }
}

#[test]
fn a_state_that_is_swapped_during_a_request_gives_a_retired_chip_no_partial() {
    const SWAPPED: StateId = 1;
    let (mut world, machine, job) = Machine::collecting(job(DENSE));
    machine.save_all(&[world.upload(machine.group, 0, &[(1, 1)])]);
    machine.close_first_slot(&mut world);
    let (giver, id) = (&machine.enclave, PartialId { key: machine.key, job: job.id(), slots: hour(0) });
    let (key, (retired, _)) = (world.catalog.key(&id.key).unwrap().0, start(&world, GroupId(1)));
    endorse(&retired, &world, YESTERDAY);
    let mut store = Store(Vec::new(), world.catalog.entries().to_vec(), Vec::new());
    let manifest = giver.snapshot(STATE, machine.sealing_key, &mut store).unwrap();

    // The request waits for an empty state, which knows of no key's day. Meanwhile the true one takes its id.
    machine.ask::<()>(Request::NewState(SWAPPED));
    let fetch = |host: &mut dyn Host| retired.fetch_partial(STATE, key, id, host).is_ok();
    let is_given = thread::scope(|scope| {
        let asking = giver.change(SWAPPED, |_| {
            let asking = scope.spawn(|| connect(giver, Request::GivePartial(SWAPPED, id), fetch));
            // If this is too short, the request finds the true state, and must be refused just the same.
            thread::sleep(Duration::from_secs(1));
            giver.answer(Request::Restore(SWAPPED, manifest), &mut store).unwrap();
            asking
        });
        asking.unwrap().join().unwrap()
    });
    assert!(!is_given, "a retired chip was given today's exact counts");
}

/// A chip that was retired yesterday may know a sealing key of the day before.
#[test]
fn nothing_of_today_is_sealed_or_believed_under_a_key_that_a_retired_chip_may_know() {
    let (mut world, machine, job) = Machine::collecting(job(DENSE));
    let (enclave, upload) = (&machine.enclave, world.upload(machine.group, 0, &[(1, 1)]));
    let old = enclave.keyring().generate_sealing_key(Day(YESTERDAY.0 - 1));
    let secret = |key| enclave.keyring().sealing_key(key).unwrap();
    let resealed = |purpose, bytes: &[u8]| {
        secret(old).seal(purpose, &secret(machine.sealing_key).open(purpose, bytes).unwrap())
    };

    let opened =
        enclave.open(STATE, &[machine.key].into(), old, std::slice::from_ref(&upload.bytes)).unwrap();
    assert!(opened.commands.is_empty() && opened.outcomes == [Outcome::Retry]);
    let Opened { commands, .. } = machine.open(std::slice::from_ref(&upload));
    assert!(
        enclave
            .count(STATE, &Sealed { key: old, bytes: resealed(Purpose::Command, &commands[0].bytes) })
            .is_err()
    );

    machine.save_all(&[upload]);
    machine.close_first_slot(&mut world);
    let store = || Store(Vec::new(), world.catalog.entries().to_vec(), Vec::new());
    assert!(enclave.snapshot(STATE, old, &mut store()).is_err());

    // A snapshot that he forges: of today's counts, and then of a log that the witnesses never saw.
    let mut genuine = store();
    let manifest = enclave.snapshot(STATE, machine.sealing_key, &mut genuine).unwrap();
    let (size, note, time, _): (u64, String, u64, Vec<Hash>) =
        secret(manifest.key).open_value(Purpose::SnapshotManifest, &manifest.bytes).unwrap();
    let restore = |key, parts: Vec<Bytes>, entries: Vec<Bytes>| {
        let hashes: Vec<_> = parts.iter().map(|part| Hash::of(part)).collect();
        let size = size.max(entries.len() as u64);
        let bytes = secret(key).seal_value(Purpose::SnapshotManifest, &(size, &note, time, hashes));
        enclave.restore(&Sealed { key, bytes }, &mut Store(parts, entries, Vec::new())).is_ok()
    };
    assert!(restore(manifest.key, genuine.0.clone(), genuine.1.clone()));
    let forged = genuine.0.iter().map(|part| resealed(Purpose::SnapshotPart, part)).collect();
    assert!(!restore(old, forged, genuine.1.clone()));
    assert!(!restore(manifest.key, genuine.0.clone(), [genuine.1.clone(), vec!["made up".into()]].concat()));

    for (key, is_sealed) in [(old, false), (machine.sealing_key, true)] {
        struct Drafting(Bytes);
        impl Host for Drafting {
            fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
                Ok(if matches!(ask, Ask::SealingKey) { self.0.clone() } else { encode(&Source::Here).into() })
            }
        }
        let draft =
            enclave.prepare_release(STATE, job.id(), hour(0), 1024, &mut Drafting(encode(&key).into()));
        assert_eq!(draft.is_ok(), is_sealed);
    }
}

#[test]
fn an_old_disks_key_is_not_made_usable_by_an_enclave_that_was_left_running_without_it() {
    let (mut world, serving, _) = Machine::collecting(job(DENSE));
    let (group, key, (old_disk, _)) = (serving.group, serving.key, serving.enclave.keyring().save(Day(0)));
    let forgotten = Machine::new(&mut world, group);
    forgotten.follow(&world);
    let restart = || {
        let setup =
            Setup { group, keyring: Some(old_disk.clone()), chip_endorsements: world.chip_endorsements() };
        Enclave::start(world.hardware(GENUINE), setup).unwrap().0
    };
    let opens = |enclave: &Enclave| enclave.keyring().key_to_open_with(&key).is_ok_and(|key| key.is_some());

    // Neither the time nor the key may be carried to the other.
    let restarted = restart();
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
