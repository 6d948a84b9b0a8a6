//! Three days of a phone's life, with every write going wrong in every way.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    io,
    rc::Rc,
};

use bytes::Bytes;
use phone::{Action, Config, File, Limits, MemoryStorage, Phone, Refusal, Storage, StorageError};
use protocol::{Entry, Upload};

use crate::{
    change_log::real,
    metering::two_uploads,
    world::{World, drop_receipts, drop_tokens, job, warning},
};

/// What becomes of a write that reports failure.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Lost,
    Landed,
    /// It can be read back, but the next power cut undoes it.
    Unsynced,
}

#[derive(Clone, Copy, Debug)]
struct Fault {
    write: usize,
    fate: Fate,
    /// Whether the process dies in the write. Otherwise the app sees the error and carries on.
    killed: bool,
}

#[derive(Default)]
struct Disk {
    durable: MemoryStorage,
    visible: MemoryStorage,
    writes: usize,
    faults: Vec<Fault>,
    killed: bool,
}

#[derive(Clone)]
struct Flaky(Rc<RefCell<Disk>>);

impl Storage for Flaky {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        self.0.borrow_mut().visible.read(file)
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        let disk = &mut *self.0.borrow_mut();
        assert!(!disk.killed, "the phone carried on after a failed write");
        let fault = disk.faults.iter().find(|fault| fault.write == disk.writes).copied();
        disk.writes += 1;
        disk.killed = fault.is_some_and(|fault| fault.killed);
        let fate = fault.map_or(Fate::Landed, |fault| fault.fate);
        if fate != Fate::Lost {
            disk.visible.write(file, bytes.clone())?;
        }
        if fate == Fate::Landed {
            disk.durable.write(file, bytes)?;
        }
        fault.map_or(Ok(()), |_| Err(io::Error::other("injected")))
    }

    /// A block whose write is lost is torn: it holds neither its old bytes nor the new.
    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()> {
        let mut changed = self.0.borrow().visible.clone();
        changed.overwrite(file, offset, bytes.clone())?;
        let mut disk = self.0.borrow_mut();
        if disk.faults.iter().any(|fault| (fault.write, fault.fate) == (disk.writes, Fate::Lost)) {
            disk.visible.overwrite(file, offset, bytes.slice(..40))?;
        }
        drop(disk);
        self.write(file, changed.read(file)?.expect("it was just changed"))
    }
}

struct Life {
    world: World,
    config: Config,
    disk: Flaky,
    phone: Phone<Flaky>,
}

impl Life {
    fn restart_if_killed(&mut self) {
        if std::mem::take(&mut self.disk.0.borrow_mut().killed) {
            self.phone = Phone::open(self.config.clone(), self.disk.clone()).unwrap();
        }
    }

    fn cut_power(&mut self) {
        let mut disk = self.disk.0.borrow_mut();
        (disk.visible, disk.killed) = (disk.durable.clone(), true);
        drop(disk);
        self.restart_if_killed();
    }

    /// The issuer hears the first requests, but its answers are lost and then the power is.
    fn fetch_tokens(&mut self) {
        for meddle in [drop_tokens, |_: &_, response| response] {
            while let Err(Refusal::Storage(_)) = self.world.fetch_tokens_via(&mut self.phone, meddle) {
                self.restart_if_killed();
            }
            self.cut_power();
        }
    }

    /// Checks in again for as long as storage is what fails.
    fn check_in(&mut self, receipts: bool) {
        let meddle =
            |request: &_, response| if receipts { response } else { drop_receipts(request, response) };
        while let Err(Refusal::Storage(_)) = self.world.check_in_via(&mut self.phone, meddle) {
            self.restart_if_killed();
        }
    }
}

/// Returns how many writes there were.
fn live(world: &World, config: &Config, faults: &[Fault]) -> usize {
    let disk = Flaky(Rc::new(RefCell::new(Disk { faults: faults.into(), ..Disk::default() })));
    let phone = Phone::open(config.clone(), disk.clone()).unwrap();
    let mut life = Life { world: world.clone(), config: config.clone(), disk, phone };
    let mut recorded = BTreeSet::new();
    // Each warning is a cohort of its own. The second day's upload never gets a receipt.
    for (day, answered) in [(0, true), (1, false), (2, true)] {
        if life.phone.record(warning(day)).is_ok() {
            recorded.insert(day as u64);
        }
        life.restart_if_killed();
        // Every later day is paid for on the first.
        if day == 0 && world.issuer.is_some() {
            life.fetch_tokens();
        }
        life.check_in(false);
        life.cut_power();
        life.check_in(answered);
        life.check_in(answered);
        assert_eq!(life.phone.pending().is_none(), answered, "{faults:?}");
        let added = life.world.log(Entry::Job(job(&format!("day {day}"))));
        life.world.offer.jobs.push(added);
        life.world.pass(24);
    }

    let uploads = BTreeSet::from_iter(life.world.posts());
    let days: BTreeSet<_> =
        uploads.iter().map(|upload| Upload::parse(upload).unwrap().header.slot.day()).collect();
    assert_eq!((uploads.len(), days.len()), (3, 3), "not one upload a day after {faults:?}");
    let mut sent = BTreeMap::new();
    for (cohort, counts) in uploads.iter().flat_map(|upload| life.world.read(upload).remove(0)) {
        *sent.entry(cohort).or_insert(0) += counts[0];
    }
    assert!(sent.values().all(|times| *times == 1), "a warning left twice after {faults:?}");
    assert!(recorded.iter().all(|cohort| sent.contains_key(cohort)), "a warning was lost after {faults:?}");
    life.disk.0.borrow().writes
}

fn faults_at(write: usize) -> impl Iterator<Item = Fault> {
    let fates = [Fate::Lost, Fate::Landed, Fate::Unsynced].into_iter();
    fates.flat_map(move |fate| [false, true].map(|killed| Fault { write, fate, killed }))
}

#[test]
fn any_write_may_fail_or_be_the_last_and_so_may_one_of_the_next_three() {
    let world = World::new([job("a")]);
    let config = Config::shared(world.trust.clone(), world.endorsers.clone(), Limits::default());
    let writes = live(&world, &config, &[]);
    assert!(writes > 20, "only {writes} writes");
    for first in (0..writes).flat_map(faults_at) {
        live(&world, &config, &[first]);
        for second in (first.write + 1..=first.write + 3).flat_map(faults_at) {
            live(&world, &config, &[first, second]);
        }
    }
}

#[test]
fn no_failed_write_nor_the_next_loses_a_warning_that_is_in_the_change_log() {
    let world = World::new([job("a")]);
    let config = real(&world);
    for first in (0..live(&world, &config, &[])).flat_map(faults_at) {
        live(&world, &config, &[first]);
        live(&world, &config, &[first, Fault { write: first.write + 1, ..first }]);
    }
}

#[test]
fn a_warning_outlives_a_power_cut_though_the_write_before_it_failed() {
    let world = World::new([job("a")]);
    let config = real(&world);
    // The second write is a block, and the third is the whole file.
    for fault in [1, 2].into_iter().flat_map(faults_at) {
        let disk = Flaky(Rc::new(RefCell::new(Disk { faults: vec![fault], ..Disk::default() })));
        let phone = Phone::open(config.clone(), disk.clone()).unwrap();
        let mut life = Life { world: world.clone(), config: config.clone(), disk, phone };
        let first = life.phone.record(warning(0)).unwrap();
        _ = life.phone.record(warning(1));
        life.restart_if_killed();
        let has_domains_on = life.phone.name_domains(true).is_ok();
        life.restart_if_killed();
        let last = life.phone.record(warning(2)).unwrap();
        life.cut_power();
        assert!(fault.killed || life.phone.names_domains() == has_domains_on, "{fault:?}");
        for warning in [first, last] {
            assert!(life.phone.record_action(warning, Action::Blocked).unwrap(), "lost after {fault:?}");
        }
    }
}

/// The issuer signs only the first request that it hears for a day, and reading an upload checks its token.
#[test]
fn no_failed_write_nor_the_next_loses_a_token() {
    let world = World::new([job("a")]).with_tokens();
    let config = Config::shared(world.trust.clone(), world.endorsers.clone(), Limits::default());
    for first in (0..live(&world, &config, &[])).flat_map(faults_at) {
        live(&world, &config, &[first]);
        faults_at(first.write + 1).for_each(|second| _ = live(&world, &config, &[first, second]));
    }
}

#[test]
fn a_failed_opt_out_still_stops_this_phone() {
    let mut world = World::new([job("a")]);
    let faults = vec![Fault { write: 0, fate: Fate::Lost, killed: false }];
    let disk = Flaky(Rc::new(RefCell::new(Disk { faults, ..Disk::default() })));
    let mut phone = Phone::open(world.config(), disk.clone()).unwrap();
    phone.opt_out().unwrap_err();
    assert_eq!(world.refusal(&mut phone), "opted-out");
    phone.opt_out().unwrap();
    assert!(Phone::open(world.config(), disk).unwrap().is_opted_out());
}

const FILES: [File; 6] =
    [File::State, File::Checkpoint, File::Entries, File::Evidence, File::CheckpointCopy, File::OptOut];

/// `storage` with each of `files` gone, and then with a bit of each flipped.
fn harmed(storage: &MemoryStorage, files: &[File]) -> [MemoryStorage; 2] {
    [true, false].map(|is_gone| {
        let mut harmed = MemoryStorage::default();
        for file in FILES.into_iter().filter(|file| !(is_gone && files.contains(file))) {
            let Some(bytes) = storage.clone().read(file).unwrap() else { continue };
            let mut bytes = bytes.to_vec();
            if let Some(byte) = bytes.get_mut(3).filter(|_| files.contains(&file)) {
                *byte ^= 1;
            }
            harmed.write(file, bytes.into()).unwrap();
        }
        harmed
    })
}

#[test]
fn a_phone_that_loses_any_one_file_goes_on_with_no_fresh_budget_and_no_other_history() {
    let mut world = World::new([two_uploads(0, 28), two_uploads(31, 28)]);
    let mut phone = world.phone();
    for hours in [0, 24] {
        world.pass(hours);
        phone.record(warning(1)).unwrap();
        assert_eq!(world.collect(&mut phone)[0].len(), 1);
    }
    let mut fork = world.clone();
    world.pad("ours", 3);
    fork.pad("theirs", 3);
    world.refresh(&mut phone).unwrap();
    let storage = phone.into_storage();
    for (file, storage) in FILES.into_iter().flat_map(|file| harmed(&storage, &[file]).map(|it| (file, it))) {
        let (mut world, mut phone) = (world.clone(), Phone::open(world.config(), storage).unwrap());
        assert_eq!(fork.refusal(&mut phone), "fork", "{file:?}");
        assert_eq!(world.refusal(&mut phone), "day-used", "{file:?}");
        for (days, told) in [(1, [0, 0]), (29, [0, 1])] {
            world.pass(24 * days);
            phone.record(warning(1)).unwrap();
            assert_eq!(world.collect(&mut phone).iter().map(Vec::len).collect::<Vec<_>>(), told, "{file:?}");
        }
    }
    for storage in harmed(&storage, &[File::Checkpoint, File::CheckpointCopy]) {
        assert!(matches!(Phone::open(world.config(), storage), Err(StorageError::Damaged(File::Checkpoint))));
    }
}

#[test]
fn an_opt_out_outlasts_the_loss_of_any_one_file_and_so_does_opting_in_again() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.collect(&mut phone);
    for is_out in [true, false] {
        if is_out { phone.opt_out() } else { phone.opt_in() }.unwrap();
        for storage in FILES.into_iter().flat_map(|file| harmed(&phone.clone().into_storage(), &[file])) {
            assert_eq!(Phone::open(world.config(), storage).unwrap().is_opted_out(), is_out);
        }
    }
}

/// A disk that takes only empty files.
pub struct Full(pub MemoryStorage);

impl Storage for Full {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        self.0.read(file)
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        if bytes.is_empty() { self.0.write(file, bytes) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn overwrite(&mut self, _: File, _: usize, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }
}

#[test]
fn an_opt_out_works_on_a_full_disk() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.collect(&mut phone);
    phone.record(warning(1)).unwrap();
    let mut phone = Phone::open(world.config(), Full(phone.into_storage())).unwrap();
    phone.opt_out().unwrap();
    let phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    assert_eq!((phone.is_opted_out(), phone.last_day()), (true, Some(crate::world::FIRST_DAY)));
    assert!(phone.into_storage().read(File::State).unwrap().unwrap().is_empty(), "the warning is wiped");
}

#[test]
fn an_entry_stored_under_the_id_of_another_is_fetched_again() {
    let mut world = World::new([job("misfiled")]);
    let mut phone = world.phone();
    world.refresh(&mut phone).unwrap();
    let mut storage = phone.into_storage();
    let file = storage.read(File::Entries).unwrap().unwrap();
    let mut body = file[1..file.len() - 32].to_vec();
    let name = body.windows(8).position(|bytes| bytes == b"misfiled").unwrap();
    body[name] = b'M';
    let checksum = tlog::Hash::of_parts(&[b"entries\n", &body]);
    storage.write(File::Entries, [&file[..1], &body, &checksum.0].concat().into()).unwrap();
    let mut phone = Phone::open(world.config(), storage).unwrap();
    phone.record(warning(7)).unwrap();
    assert_eq!(world.collect(&mut phone), [[(7, vec![1])]]);
}
