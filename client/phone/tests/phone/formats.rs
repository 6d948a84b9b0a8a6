//! Files that another version wrote, and what a phone makes of a state that it cannot read.

use std::sync::Arc;

use bytes::Bytes;
use phone::{Columns, Config, File, Limits, MemoryStorage, Phone, Storage, StorageError, Warning};
use tlog::Hash;

use crate::{
    change_log::Stopped,
    world::{World, job, warning},
};

/// `body` as any version would frame it.
pub fn framed(file: File, format: u8, body: &[u8]) -> Bytes {
    let checksum = Hash::of_parts(&[file.name().as_bytes(), b"\n", body]);
    let frame = [&[format], body, &checksum.0].concat();
    let length = (frame.len() as u32).to_le_bytes();
    if file == File::State { [&length, &frame[..]].concat() } else { frame }.into()
}

/// Fails the test at any write.
struct ReadOnly(MemoryStorage);

impl Storage for ReadOnly {
    fn read(&mut self, file: File) -> std::io::Result<Option<Bytes>> {
        self.0.read(file)
    }

    fn write(&mut self, file: File, _: Bytes) -> std::io::Result<()> {
        panic!("{file:?} was written")
    }

    fn overwrite(&mut self, file: File, _: usize, _: Bytes) -> std::io::Result<()> {
        panic!("{file:?} was written")
    }
}

#[test]
fn a_whole_file_that_this_version_cannot_read_is_refused_and_is_not_taken_for_damage() {
    let mut world = World::new([job("a")]);
    let mut phone = world.phone();
    world.collect(&mut phone);
    phone.record(warning(1)).unwrap();
    for file in [File::State, File::Checkpoint, File::Entries] {
        for format in [0, 1, 3, 255] {
            let mut storage = phone.clone().into_storage();
            storage.write(file, framed(file, format, b"\xff from another version")).unwrap();
            let opened = Phone::open(world.config(), ReadOnly(storage));
            assert!(
                matches!(opened, Err(StorageError::UnknownFormat(it)) if it == file),
                "{file:?} {format}"
            );
        }
    }
}

#[test]
fn no_recovery_turns_collection_on() {
    let mut world = World::new([job("a")]);
    let config = Config::new(world.trust.clone(), world.endorsers.clone(), Limits::default());
    let open = |storage| Phone::open(config.clone().with_clock(Arc::new(Stopped)), storage).unwrap();
    let is_out_after_damage = |phone: Phone<MemoryStorage>, mark: Option<&'static str>| {
        let mut storage = phone.into_storage();
        storage.write(File::State, "damaged".into()).unwrap();
        mark.into_iter().for_each(|mark| storage.write(File::OptOut, mark.into()).unwrap());
        open(storage).is_opted_out()
    };
    let mut phone = open(MemoryStorage::default());
    phone.record(warning(1)).unwrap();
    assert_eq!((phone.events().count(), world.refusal(&mut phone)), (0, "opted-out"));
    world.refresh(&mut phone).unwrap();
    assert!(is_out_after_damage(phone.clone(), None), "the user was never asked");

    phone.opt_in().unwrap();
    assert!(!is_out_after_damage(phone.clone(), None));
    assert!(is_out_after_damage(phone.clone(), Some("damaged")));

    // The opt-out reached the state, but its mark could not be written.
    phone.opt_out().unwrap();
    let mut storage = phone.into_storage();
    storage.write(File::OptOut, "no".into()).unwrap();
    assert!(is_out_after_damage(open(storage), None));
}

#[test]
fn a_flipped_bit_in_the_number_of_a_files_format_loses_nothing() {
    let mut world = World::new([job("a")]).with_tokens();
    let mut phone = world.phone();
    world.fetch_tokens_via(&mut phone, |_, response| response).unwrap();
    phone.record(warning(1)).unwrap();
    for (file, place) in [(File::State, 4), (File::Checkpoint, 0), (File::Entries, 0), (File::Secret, 0)] {
        for bit in 0..8 {
            let mut storage = phone.clone().into_storage();
            let mut bytes = storage.read(file).unwrap().unwrap().to_vec();
            bytes[place] ^= 1 << bit;
            storage.write(file, bytes.into()).unwrap();
            let mut phone = Phone::open(world.config(), storage).unwrap();
            assert_eq!(world.collect(&mut phone), [[(1, vec![1])]], "{file:?} {bit}");
        }
    }
}

/// Opens a real phone's state again after `change`. It had recorded 20 warnings, one by one.
fn reopened(change: impl FnOnce(&mut Vec<u8>)) -> Phone<MemoryStorage> {
    let config = World::new([]).config().with_clock(Arc::new(Stopped));
    let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
    phone.opt_in().unwrap();
    (0..20).for_each(|n| _ = phone.record(warning(n)).unwrap());
    let mut storage = phone.into_storage();
    let mut file = storage.read(File::State).unwrap().unwrap().to_vec();
    change(&mut file);
    storage.write(File::State, file.into()).unwrap();
    Phone::open(config, storage).unwrap()
}

/// What follows the change log.
const TAIL_BYTES: usize = 8192;

#[test]
fn a_file_of_an_earlier_format_is_replaced_before_anything_is_logged_in_it() {
    let phone = reopened(|file| file[4] = 3);
    assert_eq!(phone.events().count(), 20);
    assert!(phone.into_storage().read(File::State).unwrap().unwrap()[4] > 3);
}

#[test]
fn a_zeroed_block_of_the_change_log_loses_nothing() {
    let config = World::new([]).config().with_clock(Arc::new(Stopped));
    // Small warnings share a page. Large ones have one each, up to half of the log and past it.
    for (warnings, length) in [(20, 1), (31, 1500), (40, 1500)] {
        let mut phone = Phone::open(config.clone(), MemoryStorage::default()).unwrap();
        phone.apply_in_fixed_time(&[]).unwrap();
        let columns = Columns::default().name("note", &"x".repeat(length));
        (0..warnings).for_each(|_| _ = phone.record(Warning::new(columns.clone())).unwrap());
        let mut storage = phone.into_storage();
        let whole = storage.read(File::State).unwrap().unwrap();
        let blocks = (1..=64).map(|back| whole.len() - TAIL_BYTES - back * 4096);
        for start in blocks.filter(|start| whole[*start..][..4096] != [0; 4096]) {
            let mut file = whole.to_vec();
            file[start..][..4096].fill(0);
            storage.write(File::State, file.into()).unwrap();
            let phone = Phone::open(config.clone(), storage.clone()).unwrap();
            assert_eq!(phone.events().count(), warnings, "{start}");
        }
    }
}

/// The files of a `phone` that has no pending upload, with a state whose body is `edited` into an earlier `format`.
pub fn as_format(
    format: u8,
    phone: &Phone<phone::MemoryStorage>,
    edited: impl Fn(&[u8]) -> Vec<u8>,
) -> phone::MemoryStorage {
    let mut storage = phone.clone().into_storage();
    let file = storage.read(File::State).unwrap().unwrap();
    let (padded, pending): (Vec<u8>, Option<()>) = protocol::decode(&file[5..file.len() - 32]).unwrap();
    let body = edited(&padded[4..]);
    let padded = [&(body.len() as u32).to_le_bytes(), &body[..]].concat();
    storage.write(File::State, framed(File::State, format, &protocol::encode(&(padded, pending)))).unwrap();
    storage
}

#[test]
fn a_schema_whose_size_format_5_cut_to_32_bits_is_not_taken_for_an_older_one() {
    let schema: phone::Schema =
        "column = [{ name = 'n', of = 'warnings', from = 0, to = 10000000000 }]".parse().unwrap();
    let is_whole = phone::Expr::column(phone::coverage::SCHEMA_SIZE).between(Some(schema.size()), None);
    let question = phone::Question::of(phone::CHECK_INS).filtered(is_whole).text();
    let whole = crate::world::job_with("whole", |job| {
        (job.question, job.dimensions, job.max_cohorts) = (question, Vec::new(), 1)
    });
    let mut world = World::new([job("a"), whole]);
    let config = world.config().with_schema(schema.clone());
    let mut phone = Phone::open(config.clone(), world.phone().into_storage()).unwrap();
    phone.record(warning(1)).unwrap();
    let storage = as_format(5, &phone, |body| {
        let ([whole, cut], mut body) =
            ([schema.size() as u64, u32::MAX.into()].map(|it| protocol::encode(&it)), body.to_vec());
        assert_eq!(body.pop(), Some(0));
        let places = Vec::from_iter((0..body.len()).filter(|at| body[*at..].starts_with(&whole)));
        assert!(places.len() >= 5, "the outline, the row and the rows' three sizes");
        places.into_iter().for_each(|at| body[at..][..whole.len()].copy_from_slice(&cut));
        body
    });
    let mut phone = Phone::open(config, storage).unwrap();
    assert_eq!(world.collect(&mut phone), [[(1, vec![1])], [(0, vec![1])]]);
}
