//! What recording costs a real phone's flash, and what it leaves there.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use phone::{Action, Columns, Config, File, Limits, MemoryStorage, Phone, Storage, Warning};

use crate::world::{World, job, job_with, warning};

/// A clock under which a phone keeps a real phone's files, and never waits.
pub struct Stopped;

impl phone::Clock for Stopped {
    fn now(&self) -> Duration {
        Duration::ZERO
    }

    fn sleep_until(&self, _: Duration) {}
}

#[derive(Default)]
struct Flash {
    files: MemoryStorage,
    bytes_written: usize,
    /// The largest file that fits.
    most_bytes: Option<usize>,
    /// Why there is no room for a new file, if there is none.
    lacks_room: Option<io::ErrorKind>,
}

impl Storage for Flash {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        self.files.read(file)
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        let is_too_large = self.most_bytes.is_some_and(|most| bytes.len() > most);
        if let Some(why) = self.lacks_room.or(is_too_large.then_some(io::ErrorKind::StorageFull)) {
            return Err(why.into());
        }
        self.bytes_written += bytes.len();
        self.files.write(file, bytes)
    }

    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()> {
        self.bytes_written += bytes.len();
        self.files.overwrite(file, offset, bytes)
    }
}

pub fn real(world: &World) -> Config {
    Config::shared(world.trust.clone(), world.endorsers.clone(), Limits::default())
        .with_clock(Arc::new(Stopped))
}

#[test]
fn recording_writes_little_and_never_changes_the_file_s_size_though_the_app_restarts_each_time() {
    const CALLS: usize = 260;
    let (config, mut flash) = (real(&World::new([job("a")])), Flash::default());
    let (mut ids, mut sizes) = (Vec::new(), Vec::new());
    for _ in 0..CALLS {
        let mut phone = Phone::open(config.clone(), flash).unwrap();
        ids.push(phone.record(warning(1)).unwrap());
        flash = phone.into_storage();
        sizes.push(flash.read(File::State).unwrap().unwrap().len());
    }
    assert!(flash.bytes_written / CALLS < 17 << 10, "{} bytes a call", flash.bytes_written / CALLS);
    assert!(sizes.iter().all(|size| *size == sizes[0]));
    let mut phone = Phone::open(config, flash).unwrap();
    assert!(ids.into_iter().all(|id| phone.record_action(id, Action::Blocked).unwrap()));
}

#[test]
fn a_task_that_finds_the_disk_full_does_not_stop_later_warnings_being_kept() {
    let config = real(&World::new([job("a")]));
    for why in [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded] {
        let mut phone = Phone::open(config.clone(), Flash::default()).unwrap();
        phone.record(warning(1)).unwrap();
        let mut phone =
            Phone::open(config.clone(), Flash { lacks_room: Some(why), ..phone.into_storage() }).unwrap();
        phone.record(warning(2)).unwrap();
        phone.apply_in_fixed_time(&[]).unwrap_err();
        phone.record(warning(3)).expect("the change log needs no room");
        assert_eq!(Phone::open(config.clone(), phone.into_storage()).unwrap().events().count(), 3);
    }
}

#[test]
fn an_action_in_the_change_log_is_counted_after_a_restart() {
    let blocked = phone::Expr::column(Action::COLUMN).is_one_of(&["blocked"]);
    let question = phone::Question::of(phone::WARNINGS).filtered(blocked).text();
    let mut world = World::new([job_with("a", |job| job.question = question)]);
    let mut phone = Phone::open(real(&world), MemoryStorage::default()).unwrap();
    let ids = [1, 2, 3].map(|cohort| phone.record(warning(cohort)).unwrap());
    phone.record_action(ids[1], Action::Blocked).unwrap();
    let mut phone = Phone::open(real(&world), phone.into_storage()).unwrap();
    assert_eq!(world.collect(&mut phone), [[(2, vec![1])]]);
}

#[test]
fn sealing_and_opting_out_each_wipe_the_change_log() {
    let mut world = World::new([job("a")]);
    let mut phone = Phone::open(real(&world), MemoryStorage::default()).unwrap();
    let holds_a_warning = |phone: &Phone<MemoryStorage>| {
        let file = phone.clone().into_storage().read(File::State).unwrap().unwrap();
        file.windows(8).any(|bytes| bytes == b"telltale")
    };
    phone.describe(Columns::default()).unwrap();
    for opts_out in [false, true] {
        phone.record(Warning::new(Columns::default().name("note", "telltale"))).unwrap();
        assert!(holds_a_warning(&phone));
        if opts_out {
            phone.opt_out().unwrap();
        } else {
            world.collect(&mut phone);
        }
        assert!(!holds_a_warning(&phone));
    }
}

#[test]
fn no_flipped_bit_in_the_state_loses_a_warning() {
    let config = real(&World::new([job("a")]));
    let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
    // The first is in the frame, and the second in the first block of the log.
    (0..2).for_each(|n| _ = phone.record(warning(n)).unwrap());
    let mut storage = phone.into_storage();
    let whole = storage.read(File::State).unwrap().unwrap();
    let log = whole.len() - 66 * 4096;
    for place in [0, 2, 9, 30, 300_000, log - 4090, log, log + 40, log + 3000, whole.len() - 1] {
        let mut file = whole.to_vec();
        file[place] ^= 4;
        storage.write(File::State, file.into()).unwrap();
        assert_eq!(Phone::open(config.clone(), storage.clone()).unwrap().events().count(), 2, "{place}");
    }
}

#[test]
fn a_full_disk_keeps_a_thousand_small_writes_in_order_across_restarts() {
    let config = real(&World::new([job("a")]));
    let mut phone = Phone::open(config.clone(), Flash::default()).unwrap();
    phone.record(warning(0)).unwrap();
    for n in 1..1000 {
        if n % 37 == 1 {
            let full = Flash { lacks_room: Some(io::ErrorKind::StorageFull), ..phone.into_storage() };
            phone = Phone::open(config.clone(), full).unwrap();
        }
        phone.record(warning(n)).unwrap();
    }
    let phone = Phone::open(config, phone.into_storage()).unwrap();
    let numbers = phone.events().map(|event| event.columns.get("n").cloned());
    assert!(numbers.eq((0..1000).map(|n| Some(phone::Value::Integer(n)))));
}

#[test]
fn a_write_to_the_change_log_that_is_torn_loses_no_earlier_one() {
    let config = real(&World::new([]));
    let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
    let file =
        |phone: &Phone<MemoryStorage>| phone.clone().into_storage().read(File::State).unwrap().unwrap();
    let large = || Warning::new(Columns::default().name("note", &"x".repeat(500)));
    phone.record(large()).unwrap();
    for earlier in 1..12 {
        let before = file(&phone);
        phone.record(large()).unwrap();
        let (mut torn, mut storage) = (file(&phone).to_vec(), phone.clone().into_storage());
        let blocks = torn.chunks_mut(4096).zip(before.chunks(4096));
        blocks.filter(|(new, old)| new != old).for_each(|(written, _)| written.fill(0xff));
        storage.write(File::State, torn.into()).unwrap();
        assert_eq!(Phone::open(config.clone(), storage).unwrap().events().count(), earlier);
    }
}

#[test]
fn a_verdict_that_an_old_file_on_a_full_disk_had_no_place_for_is_asked_for_again() {
    let mut world = World::new([job("a")]);
    let config = real(&world).inquiring();
    let mut phone = Phone::open(config.clone(), Flash::default()).unwrap();
    phone.record(warning(1)).unwrap();
    world.verdict = phone::Verdict::Refused;
    world.check_in_via(&mut phone, crate::world::drop_receipts).unwrap_err();
    let (old, mut flash) = (phone.pending().cloned(), phone.into_storage());
    // Format 2 ended with the change log.
    let file = flash.read(File::State).unwrap().unwrap();
    flash.write(File::State, file.slice(..file.len() - 2 * 4096)).unwrap();
    let mut phone =
        Phone::open(config.clone(), Flash { lacks_room: Some(io::ErrorKind::StorageFull), ..flash }).unwrap();
    assert_eq!(world.check_in(&mut phone).unwrap_err().code(), "storage");
    world.pass(72);
    world.verdict = phone::Verdict::Saved;
    let mut phone = Phone::open(config, Flash { lacks_room: None, ..phone.into_storage() }).unwrap();
    phone.check_in_with(world.time, |it| (it.body != old).then(|| world.serve(it))?).unwrap();
    assert_eq!(world.read(world.posts().last().unwrap()), [[(1, vec![1])]]);
}

#[test]
fn a_pending_upload_gets_its_verdict_on_a_full_disk_and_keeps_it() {
    for (verdict, carried) in [(phone::Verdict::Saved, 0), (phone::Verdict::Refused, 1)] {
        let mut world = World::new([job("a")]);
        let config = real(&world);
        let reopen = |phone: Phone<Flash>, lacks_room| {
            Phone::open(config.clone(), Flash { lacks_room, ..phone.into_storage() }).unwrap()
        };
        let mut phone = Phone::open(config.clone(), Flash::default()).unwrap();
        phone.record(warning(1)).unwrap();
        world.check_in_via(&mut phone, crate::world::drop_receipts).unwrap_err();
        (phone, world.verdict) = (reopen(phone, Some(io::ErrorKind::StorageFull)), verdict);
        assert_eq!((world.check_in(&mut phone).unwrap_err().code(), world.posts().len()), ("storage", 2));
        world.pass(72);
        (phone, world.verdict) = (reopen(phone, None), phone::Verdict::Saved);
        assert_eq!(world.collect(&mut phone)[0].len(), carried);
        assert_eq!((world.posts().len(), phone.losses()), (3, 0));
    }
}

#[test]
fn an_opt_in_that_failed_does_not_take_effect_at_the_next_launch() {
    let config = crate::metering::real_config(&World::new([]));
    let mut phone =
        Phone::open(config.clone(), Flash { most_bytes: Some(1000), ..Flash::default() }).unwrap();
    phone.opt_in().unwrap_err();
    assert!(Phone::open(config, phone.into_storage()).unwrap().is_opted_out());
}

#[test]
fn on_a_full_disk_no_zeroed_block_loses_a_warning_however_full_the_change_log_is() {
    let config = real(&World::new([]));
    let on_full_disk = |files: &MemoryStorage| {
        let lacks_room = Some(io::ErrorKind::StorageFull);
        Phone::open(config.clone(), Flash { files: files.clone(), lacks_room, ..Flash::default() }).unwrap()
    };
    // Three of these share a page.
    let note = || Warning::new(Columns::default().name("note", &"x".repeat(600)));
    let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
    phone.apply_in_fixed_time(&[]).unwrap();
    let (mut files, mut kept) = (phone.into_storage(), 0);
    loop {
        let mut phone = on_full_disk(&files);
        let more = (0..23).take_while(|_| phone.record(note()).is_ok()).count();
        (files, kept) = (phone.into_storage().files, kept + more);
        let whole = files.read(File::State).unwrap().unwrap();
        for start in (3..=66).map(|back| whole.len() - back * 4096) {
            let (mut file, mut damaged) = (whole.to_vec(), files.clone());
            file[start..][..4096].fill(0);
            damaged.write(File::State, file.into()).unwrap();
            let mut phone = on_full_disk(&damaged);
            assert_eq!(phone.events().count(), kept, "{start}");
            // What was repaired outlasts the next write.
            let added = usize::from(phone.record(note()).is_ok());
            assert_eq!(on_full_disk(&phone.into_storage().files).events().count(), kept + added, "{start}");
        }
        if more < 23 {
            break;
        }
    }
    assert!(kept >= 3 * 61, "{kept}");
}
