//! Files that another version wrote, and what a phone makes of a state that it cannot read.

use std::{fs, path::Path, sync::Arc};

use bytes::Bytes;
use phone::{Config, Event, File, Limits, MemoryStorage, Phone, Storage, StorageError};
use protocol::encode;
use tlog::Hash;

use crate::{
    change_log::Stopped,
    world::{World, job, warning},
};

/// `body` as any version would frame it.
fn framed(file: File, format: u8, body: &[u8]) -> Bytes {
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
        for format in [0, 1, 2, 3, 4, 255] {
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
fn a_folder_of_format_2_keeps_its_pending_upload_and_all_its_events() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures/phone-format-2");
    let read = |name: &str| Bytes::from(fs::read(folder.join(name)).unwrap());
    let (world, mut storage) = (World::new([job("a")]), MemoryStorage::default());
    for file in [File::State, File::Checkpoint, File::CheckpointCopy, File::Entries, File::OptOut] {
        storage.write(file, read(file.name())).unwrap();
    }
    let mut phone = Phone::open(world.config(), storage).unwrap();
    // This rewrites the state.
    phone.record(warning(3)).unwrap();
    let mut phone = Phone::open(world.config(), phone.into_storage()).unwrap();
    assert_eq!(phone.pending(), Some(&read("upload")));
    let event = |it| encode(&Event::from(warning(it)));
    assert_eq!(Vec::from_iter(phone.sealed_events().map(encode)), [1].map(event));

    phone.check_in_with(world.time, |_| Some(read("refusal"))).unwrap();
    assert_eq!(Vec::from_iter(phone.events().map(encode)), [1, 2, 3].map(event));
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
