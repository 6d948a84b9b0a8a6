//! The files that a phone keeps.

use std::io;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use tlog::Hash;
use zeroize::Zeroizing;

/// Storage that is private to the app. Only one [`Phone`](crate::Phone) may have it open at a time.
pub trait Storage {
    /// The bytes last written, or `None` if there never were any.
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>>;

    /// Replaces the file atomically. After `Ok` the new bytes survive a power cut. After an error or a crash,
    /// the file holds either all the old bytes or all the new. After an error of the kind `StorageFull` or `QuotaExceeded`,
    /// it must hold the old.
    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()>;

    /// Replaces some bytes inside a file that exists, and leaves its length as it is. After `Ok` the file survives a power
    /// cut as it can now be read. After an error or a crash, those bytes may hold anything, but the others are unharmed.
    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()>;

    /// Finishes the last write of [`File::State`], which may have been killed once its bytes could be read. It must need no room.
    fn finish_writing_state(&mut self) -> io::Result<()> {
        self.overwrite(File::State, 0, Bytes::new())
    }

    /// Whether [`File::State`] is a copy of what was written, as after a restore from a backup. Its meter may then lack
    /// later charges. **Any storage that outlasts the process must implement this**, by something that no copy keeps (P2).
    fn holds_a_copy(&mut self) -> io::Result<bool> {
        Ok(false)
    }

    /// Storage that shares [`File::Secret`] with another installation's, as for a second account, must implement this.
    fn place(&self) -> Place {
        Place::default()
    }
}

/// Where on its device an installation is, such as a hash of its folder's path. One that replaces another has the same.
pub type Place = [u8; 16];

/// One of a phone's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum File {
    /// Warnings, tokens, the pending upload and the last day used. Private, and padded to three quarters of a megabyte.
    State,
    /// The latest checkpoint and its time.
    Checkpoint,
    /// The builds, jobs and models of the latest offer. Public, and rewritten only when they change.
    Entries,
    /// Checkpoints that the log should not have signed.
    Evidence,
    /// A second copy of the checkpoint, for when the first is lost.
    CheckpointCopy,
    /// It is empty while the user has opted out. So it can be written on a full disk, and outlasts the loss of the state.
    /// A new phone has none.
    OptOut,
    /// It is empty while the user has turned domains off, for the same reasons.
    NoDomains,
    /// The vault, with the recovery secrets. Keep it where it outlasts a reinstall, and where **neither the operator nor any other device** can
    /// ever read it. Storage that has no such place may forget it at once.
    Secret,
    /// The seed that picks its arm in a rollout. Private. A phone has none until it joins one.
    Arm,
}

/// Storage for simulated phones. A clone shares the bytes of every file until it rewrites them.
#[derive(Clone, Default)]
pub struct MemoryStorage([Option<Bytes>; 9]);

/// The phone's storage let it down.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The call that needed it can be repeated.
    #[error("the phone's {name} file cannot be read or written: {1}", name = .0.name())]
    Failed(File, io::Error),
    /// The phone recovers from the loss of any one file. Past that, it will not guess what it has seen.
    #[error("the phone's {} file and its copy are damaged or missing; delete all its files, and ask for the user's consent again", .0.name())]
    Damaged(File),
    /// The file is whole, so it is not taken for damage, and is left as it is.
    #[error("the phone's {} file was written by another version of Tally, and has been left as it is; update the app", .0.name())]
    UnknownFormat(File),
}

impl StorageError {
    /// Whether the disk is full, or the app has used up its share of it.
    pub fn is_for_lack_of_room(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Failed(_, why) if [StorageFull, QuotaExceeded].contains(&why.kind()))
    }
}

/// `None` for a file that is damaged, which a phone recovers from. Any other error stays one.
pub(crate) fn unless_damaged<T>(read: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match read {
        Err(StorageError::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

impl File {
    /// A name for it on disk.
    pub fn name(self) -> &'static str {
        match self {
            Self::State => "state",
            Self::Checkpoint => "checkpoint",
            Self::Entries => "entries",
            Self::Evidence => "evidence",
            Self::CheckpointCopy => "checkpoint-copy",
            Self::OptOut => "opt-out",
            Self::NoDomains => "no-domains",
            Self::Secret => "secret",
            Self::Arm => "arm",
        }
    }

    pub(crate) fn read(self, storage: &mut impl Storage) -> Result<Option<Bytes>, StorageError> {
        storage.read(self).map_err(|error| StorageError::Failed(self, error))
    }

    pub(crate) fn write(self, storage: &mut impl Storage, bytes: Bytes) -> Result<(), StorageError> {
        storage.write(self, bytes).map_err(|error| StorageError::Failed(self, error))
    }

    pub(crate) fn overwrite(
        self,
        storage: &mut impl Storage,
        offset: usize,
        bytes: Bytes,
    ) -> Result<(), StorageError> {
        storage.overwrite(self, offset, bytes).map_err(|error| StorageError::Failed(self, error))
    }

    /// The format in which the file is written. The state's stands for the whole folder, so raise it when any file changes.
    /// The checksum leaves it out, so a reader goes by the body alone: **no format's body may decode as an earlier one's**.
    pub(crate) fn format(self) -> u8 {
        match self {
            Self::State => 6,
            Self::Secret => 3,
            Self::Entries => 2,
            _ => 1,
        }
    }

    /// The file's bytes: a format number, `value` and a checksum. **No format may change this frame**, since it is how an older
    /// version tells a newer file from a damaged one.
    pub(crate) fn frame(self, value: &impl Serialize) -> Bytes {
        let body = Zeroizing::new(protocol::encode(value));
        Bytes::from_owner(Zeroizing::new([&[self.format()][..], &body, &self.checksum(&body).0].concat()))
    }

    /// The body of a frame that is whole.
    pub(crate) fn open_frame(self, bytes: &[u8]) -> Result<&[u8], StorageError> {
        let parts = bytes.get(1..).and_then(<[u8]>::split_last_chunk);
        let whole = parts.filter(|(body, checksum)| self.checksum(body).0 == **checksum);
        whole.map(|(body, _)| body).ok_or(StorageError::Damaged(self))
    }

    /// `body` has passed its checksum, so it is not damaged, whatever it holds.
    pub(crate) fn decode<T: Serialize + DeserializeOwned>(self, body: &[u8]) -> Result<T, StorageError> {
        protocol::decode(body).map_err(|_| StorageError::UnknownFormat(self))
    }

    /// For a file that has had only one format.
    pub(crate) fn unframe<T: Serialize + DeserializeOwned>(self, bytes: &[u8]) -> Result<T, StorageError> {
        self.decode(self.open_frame(bytes)?)
    }

    fn checksum(self, body: &[u8]) -> Hash {
        Hash::of_parts(&[self.name().as_bytes(), b"\n", body])
    }
}

impl Storage for MemoryStorage {
    fn read(&mut self, file: File) -> io::Result<Option<Bytes>> {
        Ok(self.0[file as usize].clone())
    }

    fn write(&mut self, file: File, bytes: Bytes) -> io::Result<()> {
        self.0[file as usize] = Some(bytes);
        Ok(())
    }

    fn overwrite(&mut self, file: File, offset: usize, bytes: Bytes) -> io::Result<()> {
        let mut whole = Zeroizing::new(self.read(file)?.ok_or(io::ErrorKind::NotFound)?.to_vec());
        whole
            .get_mut(offset..offset + bytes.len())
            .ok_or(io::ErrorKind::UnexpectedEof)?
            .copy_from_slice(&bytes);
        self.write(file, Bytes::from_owner(whole))
    }
}
