//! Files that another version wrote.

use bytes::Bytes;
use phone::{File, MemoryStorage, Phone, Storage, StorageError};
use tlog::Hash;

use crate::world::{World, job, warning};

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
