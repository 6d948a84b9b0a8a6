//! Durable files in a folder that one phone has to itself.
//!
//! Every change to the meter makes a new state file, and a new *stamp* beside it. The file ends with two copies of that stamp's [`Identity`], which the
//! phone does not see. A state is believed only while its very stamp exists. That keeps two rules, which `restores` checks:
//!
//! 1. Once a write of the state has returned, no earlier state is believed, whatever is put back from copies or hard links of any age.
//!    For no backup can make a stamp or keep one alive, and a write returns only when it has destroyed all stamps but its own.
//! 2. A folder that nobody else has changed is believed, wherever a write was killed or failed. For a stamp is durable before its state
//!    is in place, and is destroyed only when the next state is durable.
//!
//! A stamp that comes back with a snapshot of the disk, or that someone took out of the folder while it was alive, is beyond the first (K4c).
//!
//! A stamp is an empty directory, which cannot be linked, and is known by its inode number and time of creation. Android tells no such time.
//! There it is an empty file, for which the SDK reserves space on the disk. A backup sees only an empty file, whenever it looks, so no copy has
//! that space. Either kind outlasts a change of owner, mode or label. Where no space can be reserved, a time of last change must do.
//! That stamp is a symbolic link if it can be, since a link has no mode to change.

mod marks;

use std::{
    fs::{self, DirBuilder, File, Metadata, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    process,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::Bytes;
use rustix::{
    fs::{FlockOperation, flock, fstatvfs},
    io::Errno,
};
use zeroize::Zeroizing;

use self::marks::Mark;
use crate::{TallyError, Vault};

/// How the name of a file ends until it is whole.
const DRAFT: &str = ".new";
const IDENTITY_BYTES: usize = 24;
/// What comes before each copy of an identity. Before format 4 there was one copy, with no label.
const LABEL: [u8; 8] = *b"identity";
/// The copies are a block apart, so that no one damaged block has both.
const COPIES_APART: usize = 4096;
const TRAILER_BYTES: usize = COPIES_APART + LABEL.len() + IDENTITY_BYTES;
/// How the name of a stamp begins. A random number follows, so that a copy is never put back into a later state's stamp.
const STAMP: &str = "stamp-";
/// The space that is reserved for a stamp, in bytes.
const RESERVED: u64 = 32 << 10;

/// A folder that stays locked until the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Folder {
    /// Canonical.
    pub path: PathBuf,
    handle: Arc<Locked>,
    /// Where [`phone::File::Secret`] is. The state holds the secrets too, but a phone never uses those of a copy.
    pub vault: Option<Arc<dyn Vault>>,
    /// Tests replace it, to stand for a system that does not tell.
    created: fn(&Metadata) -> io::Result<SystemTime>,
    /// Tests replace it, to stand for a disk that can make no file.
    create: fn(&Path) -> io::Result<File>,
}

/// What a state file says of its stamp. Neither the inode number nor the mark is enough alone: Linux uses the numbers again, and Apple's
/// systems restore the time of creation.
struct Identity {
    inode: u64,
    /// The number in its name.
    stamp: u64,
    /// A directory's time of creation, or else its time of last change.
    mark: u64,
}

/// An open folder, and the process that has locked it.
struct Locked(File, u32);

impl Drop for Locked {
    /// To close it is not enough, since a child process that is being started shares the lock until it runs its own program.
    fn drop(&mut self) {
        // Such a child must not release its parent's lock.
        if process::id() == self.1 {
            flock(&self.0, FlockOperation::Unlock).ok();
        }
    }
}

impl Folder {
    /// Makes the folder, if need be, in a parent that exists.
    pub fn claim(path: PathBuf) -> Result<Self, TallyError> {
        Self::lock(path, FlockOperation::NonBlockingLockExclusive)
    }

    /// The same, for a folder that others hold only for a moment.
    pub fn wait_for(path: PathBuf) -> Result<Self, TallyError> {
        Self::lock(path, FlockOperation::LockExclusive)
    }

    fn lock(path: PathBuf, how: FlockOperation) -> Result<Self, TallyError> {
        match DirBuilder::new().mode(0o700).create(&path) {
            Ok(()) => File::open(path.join(".."))?.sync_all()?,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            Err(error) => return Err(error.into()),
        }
        // The app may change its directory later, and may spell the path in another way at its next launch.
        let path = path.canonicalize()?;
        let handle = File::open(&path)?;
        match flock(&handle, how) {
            Ok(()) => {
                let folder = Self {
                    path,
                    handle: Locked(handle, process::id()).into(),
                    vault: None,
                    created: Metadata::created,
                    create: |path| File::create(path),
                };
                // A process that was killed while it wrote has left a draft, which may hold all the free space.
                folder.remove(|name| name.ends_with(DRAFT)).ok();
                Ok(folder)
            }
            Err(Errno::WOULDBLOCK) => Err(TallyError::InUse),
            Err(other) => Err(io::Error::from(other).into()),
        }
    }

    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        }
    }

    /// Keeps the contract of [`phone::Storage::write`]. One name must not be written by two threads at once.
    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace_with(name, |file| file.write_all(bytes))
    }

    fn replace_with(&self, name: &str, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
        // Always the same draft, so that the next write also wipes whatever a crash left in it.
        let draft = self.path.join(format!("{name}{DRAFT}"));
        let write = || {
            let mut file = (self.create)(&draft)?;
            fill(&mut file)?;
            file.sync_all()?;
            fs::rename(&draft, self.path.join(name))
        };
        write().inspect_err(|_| _ = fs::remove_file(&draft))?;
        // The new file is in place, so this error must not say that there was no room.
        self.handle.0.sync_all().map_err(io::Error::other)
    }

    /// Durably writes into a file, which it makes if need be. After an error or a crash, those bytes may hold anything.
    pub fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = File::options().create(true).write(true).truncate(false).open(self.path.join(name))?;
        file.write_all_at(bytes, offset)?;
        file.sync_all()?;
        self.sync()
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        #[cfg(test)]
        if let Ok(quota) = fs::read_to_string(self.path.with_extension("quota")) {
            return Ok(quota.parse::<u64>().unwrap().saturating_sub(self.bytes_in(|_| true)?));
        }
        let disk = fstatvfs(&self.handle.0)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// The size of all the files whose names are `wanted`.
    pub fn bytes_in(&self, wanted: impl Fn(&str) -> bool) -> io::Result<u64> {
        self.names(wanted)?.iter().map(|name| Ok(fs::metadata(self.path.join(name))?.len())).sum()
    }

    /// As [`Self::replace`], unless that would leave less than `spare` bytes free.
    pub fn replace_sparing(&self, spare: u64, name: &str, bytes: &[u8]) -> io::Result<()> {
        if self.free_bytes()? < spare.saturating_add(bytes.len() as u64) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.replace(name, bytes)
    }

    /// The names in the folder that are `wanted`.
    pub fn names(&self, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries
            .iter()
            .filter_map(|it| it.file_name().into_string().ok())
            .filter(|it| wanted(it))
            .collect())
    }

    /// Durably removes every file whose name is `unwanted`. It needs no free space.
    pub fn remove(&self, unwanted: impl Fn(&str) -> bool) -> io::Result<()> {
        let remove = |name| fs::remove_file(self.path.join(name)).and_then(|()| self.sync());
        self.names(unwanted)?.into_iter().try_for_each(remove)
    }

    /// Makes the names in the folder durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.0.sync_all()
    }

    /// Durably makes a stamp.
    fn make_stamp(&self, stamp: u64) -> io::Result<Identity> {
        let path = self.path.join(stamp_name(stamp));
        let file = if (self.created)(&self.handle.0.metadata()?).is_ok() {
            fs::create_dir(&path)?;
            File::open(&path)?
        } else {
            let file = File::create_new(&path)?;
            // After any error the mark will do. On a full disk the state, which is far larger, fails next.
            #[cfg(any(target_os = "android", target_os = "linux"))]
            rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, RESERVED).ok();
            if has_reserved_space(&file.metadata()?) {
                file
            } else {
                drop(file);
                fs::remove_file(&path)?;
                // A link cannot be opened, and is made durable with its folder.
                match symlink(phone::File::State.name(), &path) {
                    Ok(()) => self.handle.0.try_clone()?,
                    Err(_) => File::create_new(&path)?,
                }
            }
        };
        file.sync_all()?;
        self.handle.0.sync_all()?;
        let metadata = fs::symlink_metadata(&path)?;
        Ok(Identity { inode: metadata.ino(), stamp, mark: self.mark(&metadata)? })
    }

    fn mark(&self, stamp: &Metadata) -> io::Result<u64> {
        if stamp.is_dir() { (self.created)(stamp).map(nanoseconds) } else { Ok(last_changed(stamp)) }
    }

    /// Durably destroys every stamp but one. It goes on after an error, so that stamps do not pile up behind one that is stuck.
    fn destroy_stamps_but(&self, kept: u64) -> io::Result<()> {
        let mut destroyed = Ok(());
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            if name.to_str().is_some_and(|name| name.starts_with(STAMP) && name != stamp_name(kept)) {
                destroyed = destroyed.and(destroy(&self.path.join(name)));
            }
        }
        destroyed.and(self.handle.0.sync_all())
    }

    /// The identities that the state file ends with, unless that is missing or too short for one. They differ only if it is damaged.
    fn read_identities(&self) -> io::Result<Option<[Identity; 2]>> {
        let file = match File::open(self.path.join(phone::File::State.name())) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let length = file.metadata()?.len();
        let mut end = Zeroizing::new(vec![0; TRAILER_BYTES.min(length as usize)]);
        file.read_exact_at(&mut end, length.saturating_sub(TRAILER_BYTES as u64))?;
        let Some(last) = end.len().checked_sub(IDENTITY_BYTES) else { return Ok(None) };
        let first = if trailer_bytes(&end) == TRAILER_BYTES { LABEL.len() } else { last };
        Ok(Some([first, last].map(|start| {
            let number = |place: usize| u64::from_le_bytes(end[start..].as_chunks().0[place]);
            Identity { inode: number(0), stamp: number(1), mark: number(2) }
        })))
    }

    /// The number of the stamp that either of these describes, if that very stamp exists.
    fn living_stamp(&self, identities: [Identity; 2]) -> io::Result<Option<u64>> {
        for identity in identities {
            if !self.is_gone(&identity)? {
                return Ok(Some(identity.stamp));
            }
        }
        Ok(None)
    }

    fn is_gone(&self, &Identity { inode, stamp, mark }: &Identity) -> io::Result<bool> {
        let stamp = match fs::symlink_metadata(self.path.join(stamp_name(stamp))) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
            found => found?,
        };
        let has_mark = has_reserved_space(&stamp) || self.mark(&stamp).is_ok_and(|it| it == mark);
        Ok(stamp.ino() != inode || !has_mark)
    }
}

/// How many of the last bytes of a state `file` the phone does not see.
fn trailer_bytes(file: &[u8]) -> usize {
    let has_a_label =
        |end: &[u8; TRAILER_BYTES]| end.starts_with(&LABEL) || end[COPIES_APART..].starts_with(&LABEL);
    if file.last_chunk().is_some_and(has_a_label) { TRAILER_BYTES } else { IDENTITY_BYTES }
}

impl phone::Storage for Folder {
    fn read(&mut self, file: phone::File) -> io::Result<Option<Bytes>> {
        if file == phone::File::Secret {
            let bytes =
                self.vault.as_ref().map_or(Ok(None), |vault| vault.read()).map_err(io::Error::other)?;
            return Ok(bytes.map(|bytes| Bytes::from_owner(Zeroizing::new(bytes))));
        }
        if let Some(mark) = Mark::of(file) {
            return mark.read(self);
        }
        let hidden = |bytes: &[u8]| if file == phone::File::State { trailer_bytes(bytes) } else { 0 };
        let bytes = Self::read(self, file.name())?.map(|bytes| Bytes::from_owner(Zeroizing::new(bytes)));
        Ok(bytes.map(|bytes| bytes.slice(..bytes.len().saturating_sub(hidden(&bytes)))))
    }

    fn write(&mut self, file: phone::File, bytes: Bytes) -> io::Result<()> {
        if file == phone::File::Secret {
            return self
                .vault
                .iter()
                .try_for_each(|vault| vault.write(bytes.to_vec()))
                .map_err(io::Error::other);
        }
        if let Some(mark) = Mark::of(file) {
            return mark.write(self, &bytes);
        }
        // Some full disks cannot make even an empty file. To the phone, a missing one is the same.
        let or_remove = |why: io::Error| match why.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded if bytes.is_empty() => {
                self.remove(|name| name == file.name())
            }
            _ => Err(why),
        };
        if file != phone::File::State {
            return self.replace(file.name(), &bytes).or_else(or_remove);
        }
        let stamp = phone::WarningId::random().0;
        let written = self.replace_with(file.name(), |new| {
            // An empty file must need no room.
            if bytes.is_empty() {
                return Ok(());
            }
            let Identity { inode, stamp, mark } = self.make_stamp(stamp)?;
            new.write_all(&bytes)?;
            let copy = [LABEL, inode.to_le_bytes(), stamp.to_le_bytes(), mark.to_le_bytes()];
            let copy = copy.as_flattened();
            new.write_all(&[copy, &vec![0; COPIES_APART - copy.len()], copy].concat())
        });
        let written = written.or_else(or_remove);
        if written.is_err() {
            // A phone tries again and again on a full disk, so the new stamp must go, unless the new state is in place.
            if self.read_identities().is_ok_and(|it| it.is_none_or(|[_, last]| last.stamp != stamp)) {
                let path = self.path.join(stamp_name(stamp));
                destroy(&path).or_else(|_| fs::remove_file(&path)).ok();
            }
            return written;
        }
        // The new file is in place, so this error must not say that there was no room.
        self.destroy_stamps_but(stamp).map_err(io::Error::other)
    }

    fn finish_writing_state(&mut self) -> io::Result<()> {
        self.sync()?;
        let identities = self.read_identities()?.ok_or(ErrorKind::NotFound)?;
        let named = identities[1].stamp;
        self.destroy_stamps_but(self.living_stamp(identities)?.unwrap_or(named))
    }

    fn holds_a_copy(&mut self) -> io::Result<bool> {
        // A file without an identity is damaged, which the phone sees for itself.
        let Some(identities) = self.read_identities()? else { return Ok(false) };
        Ok(self.living_stamp(identities)?.is_none())
    }

    fn place(&self) -> phone::Place {
        *protocol::Hash::of(self.path.as_os_str().as_encoded_bytes())
            .0
            .first_chunk()
            .expect("a hash is longer")
    }

    fn overwrite(&mut self, file: phone::File, offset: usize, bytes: Bytes) -> io::Result<()> {
        let file = File::options().write(true).open(self.path.join(file.name()))?;
        file.write_all_at(&bytes, offset as u64)?;
        file.sync_data()?;
        // An earlier process may have been killed between putting this file in place and syncing the folder.
        self.handle.0.sync_all()
    }
}

fn stamp_name(number: u64) -> String {
    format!("{STAMP}{number:016x}")
}

/// A backup that is made of hard links holds a file itself, so a stamp's space is durably freed before it loses its name.
fn destroy(stamp: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(stamp)?;
    if metadata.is_symlink() {
        return fs::remove_file(stamp);
    }
    if !metadata.is_file() {
        return fs::remove_dir(stamp).or_else(|_| fs::remove_dir_all(stamp));
    }
    fs::set_permissions(stamp, Permissions::from_mode(0o600)).ok();
    match File::options().write(true).open(stamp) {
        // A copy that another user has put back must not stop every write.
        Err(error) if error.kind() == ErrorKind::PermissionDenied && !has_reserved_space(&metadata) => {}
        opened => opened.and_then(|file| file.set_len(0).and_then(|()| file.sync_all()))?,
    }
    fs::remove_file(stamp)
}

/// Even a copy may take a block, for its label.
fn has_reserved_space(stamp: &Metadata) -> bool {
    stamp.is_file() && stamp.len() == 0 && stamp.blocks() * 512 >= RESERVED.max(2 * stamp.blksize())
}

fn nanoseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

/// In nanoseconds. This is only the last resort, since a change of a healthy phone's files' owner or label alters it too.
fn last_changed(file: &Metadata) -> u64 {
    Duration::new(file.ctime().try_into().unwrap_or(0), file.ctime_nsec() as u32).as_nanos() as u64
}

#[cfg(test)]
mod restores;

#[cfg(test)]
mod tests {
    use phone::Storage;
    use power_cut::{Disk, Survivors, Syncs};

    use super::*;

    #[test]
    fn a_power_cut_leaves_the_old_bytes_or_the_new_and_only_the_new_once_the_write_has_returned() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("tally");
        let disk = Disk::holding(&path).unwrap();
        let write = |bytes: &[u8]| Folder::claim(path.clone()).unwrap().replace("state", bytes);
        let read = || Folder::claim(path.clone()).unwrap().read("state").unwrap();
        let (old, new) = (vec![1; 3000], vec![2; 2000]);

        disk.run(|| write(&old)).unwrap().unwrap();
        disk.lose_unsynced(Survivors::Nothing).unwrap();
        assert_eq!(read().as_ref(), Some(&old));

        disk.take_crash_points();
        disk.run(|| write(&new)).unwrap().unwrap();
        disk.lose_unsynced(Survivors::Nothing).unwrap();
        assert_eq!(read().as_ref(), Some(&new));
        for image in disk.take_crash_points() {
            disk.restore(&image).unwrap();
            assert!(read().is_some_and(|bytes| bytes == old || bytes == new));
        }

        disk.set_syncs(Syncs::Fail);
        disk.run(|| write(&new)).unwrap().unwrap_err();
    }

    #[test]
    fn bytes_that_were_overwritten_survive_a_power_cut() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("tally");
        let (disk, claim) = (Disk::holding(&path).unwrap(), || Folder::claim(path.clone()).unwrap());
        disk.run(|| claim().replace("state", b"abcdef")).unwrap().unwrap();
        let overwrite = || phone::Storage::overwrite(&mut claim(), phone::File::State, 2, "XY".into());
        disk.run(overwrite).unwrap().unwrap();
        disk.lose_unsynced(Survivors::Nothing).unwrap();
        assert_eq!(claim().read("state").unwrap().unwrap(), b"abXYef");
    }

    #[test]
    fn no_draft_outlasts_a_failed_write_or_a_killed_process_and_spare_room_is_kept() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("tally");
        let (disk, claim) = (Disk::holding(&path).unwrap(), || Folder::claim(path.clone()).unwrap());
        let (folder, files) = (claim(), || fs::read_dir(&path).unwrap().count());
        disk.set_syncs(Syncs::Fail);
        disk.run(|| folder.replace("model", b"large")).unwrap().unwrap_err();
        assert_eq!(files(), 0, "the failed write has left its draft");

        fs::write(path.join("model.new"), b"lar").unwrap();
        drop(folder);
        let folder = claim();
        assert_eq!(files(), 0, "the killed process has left its draft");

        folder.replace_sparing(1 << 60, "model", b"large").unwrap_err();
        assert_eq!(files(), 0);
        folder.replace_sparing(0, "model", b"large").unwrap();
    }

    fn as_on_android(folder: Folder) -> Folder {
        Folder { created: |_| Err(ErrorKind::Unsupported.into()), ..folder }
    }

    /// Writes a state, runs `back_up`, writes two more, and runs `restore`. Returns whether the phone would then believe the file.
    fn is_believed_after(tells_creation: bool, back_up: &str, restore: &str) -> bool {
        let parent = tempfile::tempdir().unwrap();
        let claim = || {
            let folder = Folder::claim(parent.path().join("tally")).unwrap();
            if tells_creation { folder } else { as_on_android(folder) }
        };
        let run = |script| {
            let status = process::Command::new("sh").args(["-ec", script]).current_dir(&parent).status();
            assert!(status.unwrap().success(), "{script}");
        };
        let mut folder = claim();
        folder.write(phone::File::State, "old".into()).unwrap();
        let changed = |name| last_changed(&fs::metadata(parent.path().join(name)).unwrap());
        // A file's times are coarse. A real phone takes far longer than one tick over each state.
        while {
            folder.replace("tick", b"").unwrap();
            changed("tally/tick") == changed("tally/state")
        } {}
        run(back_up);
        // After two, the file may well have its first inode number again.
        for state in ["newer", "newest"] {
            folder.write(phone::File::State, state.into()).unwrap();
        }
        folder.overwrite(phone::File::State, 0, "N".into()).unwrap();
        drop(folder);
        run(restore);
        let mut folder = claim();
        let state = Storage::read(&mut folder, phone::File::State).unwrap().unwrap();
        !state.is_empty() && !folder.holds_a_copy().unwrap()
    }

    #[test]
    fn a_state_that_is_put_back_is_not_believed_and_one_that_is_only_moved_or_relabelled_is() {
        for tells_creation in [true, false] {
            for (back_up, restore) in [
                ("cp -a tally backup", "rm -r tally; cp -a backup tally"),
                ("cp -a tally backup", "rm -r tally; mv backup tally"),
                ("cp -a tally backup", "cp -a backup/state tally/state"),
                ("tar cf backup tally", "tar xf backup"),
                ("ln tally/state backup", "mv backup tally/state"),
            ] {
                assert!(!is_believed_after(tells_creation, back_up, restore), "{back_up}; {restore}");
            }
            for harmless in ["cp -a tally backup", "mv tally moved; mv moved tally"] {
                assert!(is_believed_after(tells_creation, "true", harmless), "{harmless}");
            }
        }
        if tempfile::tempfile().unwrap().metadata().unwrap().created().is_ok() {
            assert!(is_believed_after(true, "true", "chmod -R go= tally; touch tally/*"));
        }
    }

    #[test]
    fn a_change_of_owner_mode_or_label_is_not_taken_for_a_restore_without_times_of_creation() {
        const EXT4: u32 = 0xef53;
        const F2FS: u32 = 0xf2f5_2010;
        if ![EXT4, F2FS].contains(&(rustix::fs::statfs(std::env::temp_dir()).unwrap().f_type as u32)) {
            return eprintln!("skipped: it needs one of the file systems that Android uses");
        }
        // Each sets the time of last change, as a new label does. The loop waits until that can differ.
        let tick = "touch before; until touch after; [ after -nt before ]; do :; done";
        for harmless in
            ["chmod -R go= tally", "chown -R $(id -u) tally", "touch tally/*", "cp -al tally links"]
        {
            assert!(is_believed_after(false, "true", &format!("{tick}; {harmless}")), "{harmless}");
        }
    }

    #[test]
    fn a_copy_that_gets_its_old_inode_number_is_noticed_without_times_of_creation() {
        // The links only make certain what the file system otherwise does about every other time.
        let back_up = "cp -a tally backup; cp -al tally numbers";
        for copy in ["cp -a backup/state tally", "cp -a backup/. tally"] {
            assert!(!is_believed_after(false, back_up, &format!("mv numbers/st* tally; {copy}")), "{copy}");
        }
    }

    /// Apple's systems give a copy the original's time of creation. Here all files have the same.
    #[test]
    fn a_copy_that_gets_its_old_time_of_creation_is_noticed() {
        let parent = tempfile::tempdir().unwrap();
        let mut folder = Folder::claim(parent.path().join("tally")).unwrap();
        folder.created = |_| Ok(UNIX_EPOCH);
        folder.write(phone::File::State, "old".into()).unwrap();
        assert!(!folder.holds_a_copy().unwrap());
        let stamp = folder.path.join(stamp_name(folder.read_identities().unwrap().unwrap()[0].stamp));
        fs::rename(&stamp, parent.path().join("original")).unwrap();
        fs::create_dir(&stamp).unwrap();
        assert!(folder.holds_a_copy().unwrap());
    }

    #[test]
    fn a_stamp_that_a_hard_link_has_kept_does_not_vouch_for_a_copy() {
        let back_up = "cp -a tally backup; cp -al tally links";
        let restore = "mv links/state links/stamp-* tally; cp -a backup/state tally";
        assert!(!is_believed_after(false, back_up, restore));
    }

    /// A phone that opts out on a full disk does this.
    #[test]
    fn a_state_that_is_replaced_by_an_empty_one_is_gone_from_a_hard_link_too() {
        for on_android in [false, true] {
            let parent = tempfile::tempdir().unwrap();
            let (path, backup) = (parent.path().join("tally"), parent.path().join("backup"));
            let folder = Folder::claim(path.clone()).unwrap();
            let mut folder = if on_android { as_on_android(folder) } else { folder };
            folder.write(phone::File::State, "old".into()).unwrap();
            fs::hard_link(path.join("state"), &backup).unwrap();
            folder.write(phone::File::State, Bytes::new()).unwrap();
            let (files, length) =
                (fs::read_dir(&path).unwrap().count(), fs::read(path.join("state")).unwrap().len());

            folder.write(phone::File::State, "new".into()).unwrap();
            fs::rename(&backup, path.join("state")).unwrap();
            let state = Storage::read(&mut folder, phone::File::State).unwrap().unwrap();
            assert!(state.is_empty() || folder.holds_a_copy().unwrap(), "the restored state is believed");
            assert_eq!((files, length), (1, 0), "an empty state must take no room");
        }
    }

    /// The backup is followed by what a write does before it empties the old file.
    #[test]
    fn a_hard_link_to_a_state_that_a_killed_write_replaced_is_not_believed() {
        let back_up = "ln tally/state backup; cp tally/state tally/state.new; mv tally/state.new tally/state";
        for tells_creation in [true, false] {
            assert!(!is_believed_after(tells_creation, back_up, "mv backup tally/state"), "{tells_creation}");
        }
    }

    /// Otherwise backups that are restored in turn could fill the copy and empty it, and leave it as large as the original.
    #[test]
    fn no_backup_can_find_anything_in_a_stamp_under_any_name() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("tally");
        let mut folder = as_on_android(Folder::claim(path.clone()).unwrap());
        let list =
            |path: &std::path::Path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
        std::thread::scope(|threads| {
            let writing =
                threads.spawn(|| (0..50).try_for_each(|_| folder.write(phone::File::State, "state".into())));
            while !writing.is_finished() {
                let mut stamps = list(&path).filter(|it| it.to_string_lossy().contains(STAMP));
                let full = stamps
                    .find(|it| list(it).next().is_some() || fs::read(it).is_ok_and(|it| !it.is_empty()));
                assert_eq!(full, None);
            }
            writing.join().unwrap().unwrap();
        });
    }

    /// The first backup is of the folder as it was while the stamp was being made, and the second has the finished one.
    #[test]
    #[cfg(target_os = "linux")]
    fn incremental_backups_that_replay_the_making_of_a_stamp_are_noticed() {
        let back_up = "cp -a tally live; cp -al tally numbers; tar cf first -g list -C live .
            fallocate --keep-size --length 32KiB live/stamp-* || true; tar cSf second -g list -C live .";
        let restore = "mv numbers/st* tally; for backup in first second; do tar xf $backup -G --overwrite -C tally; done";
        assert!(!is_believed_after(false, back_up, restore), "the restored state is believed");
    }

    #[test]
    fn a_state_has_its_stamp_wherever_the_power_is_cut_and_old_stamps_go() {
        for system in [as_on_android, |folder| folder] {
            let parent = tempfile::tempdir().unwrap();
            let path = parent.path().join("tally");
            let (disk, claim) = (Disk::holding(&path).unwrap(), || Folder::claim(path.clone()).unwrap());
            let write = || system(claim()).write(phone::File::State, "state".into());
            disk.run(write).unwrap().unwrap();
            disk.take_crash_points();
            disk.run(write).unwrap().unwrap();
            disk.lose_unsynced(Survivors::Nothing).unwrap();
            assert_eq!(fs::read_dir(&path).unwrap().count(), 2);
            assert!(!claim().holds_a_copy().unwrap(), "also once an update tells times of creation");
            for image in disk.take_crash_points() {
                disk.restore(&image).unwrap();
                let [identity, _] = claim().read_identities().unwrap().unwrap();
                assert!(path.join(stamp_name(identity.stamp)).exists());
            }
        }
    }

    #[test]
    fn writes_that_fail_leave_no_stamps_behind() {
        for system in [as_on_android, |folder| folder] {
            let parent = tempfile::tempdir().unwrap();
            let path = parent.path().join("tally");
            let (disk, claim) = (Disk::holding(&path).unwrap(), || Folder::claim(path.clone()).unwrap());
            let write = || system(claim()).write(phone::File::State, "state".into());
            disk.run(write).unwrap().unwrap();
            disk.set_syncs(Syncs::Fail);
            (0..3).for_each(|_| drop(disk.run(write).unwrap().unwrap_err()));
            assert_eq!(fs::read_dir(&path).unwrap().count(), 2);
            assert!(!system(claim()).holds_a_copy().unwrap());
        }
    }

    #[test]
    fn a_stamp_that_someone_else_has_changed_does_not_stop_later_writes() {
        for (tells_creation, change) in [
            (true, "for it in tally/stamp-*; do touch $it/.DS_Store || true; done"),
            (true, "ln -s nowhere tally/stamp-0"),
            (false, "chmod a-w tally/stamp-*"),
        ] {
            assert!(
                is_believed_after(tells_creation, change, "[ $(ls tally | grep -c stamp) = 1 ]"),
                "{change}"
            );
        }
    }

    #[test]
    fn a_folder_is_free_once_it_is_closed_though_a_child_process_still_has_it_open() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::claim(parent.path().join("tally")).unwrap();
        let _inherited = folder.handle.0.try_clone().unwrap();
        drop(folder);
        assert!(Folder::claim(parent.path().join("tally")).is_ok());
    }

    #[test]
    fn a_folder_stays_where_it_was_though_its_path_comes_to_mean_another() {
        let parent = tempfile::tempdir().unwrap();
        let link = parent.path().join("here");
        std::os::unix::fs::symlink(".", &link).unwrap();
        let folder = Folder::claim(link.join("tally")).unwrap();
        fs::remove_file(link).unwrap();
        folder.replace("state", b"kept").unwrap();
        assert_eq!(fs::read(parent.path().join("tally/state")).unwrap(), b"kept");
    }

    #[test]
    fn a_folder_has_one_owner_at_a_time() {
        let parent = tempfile::tempdir().unwrap();
        let claim = || Folder::claim(parent.path().join("tally"));
        let first = claim().unwrap();
        assert!(matches!(claim(), Err(TallyError::InUse)));
        drop(first);
        claim().unwrap();
    }

    #[test]
    fn a_write_that_fails_leaves_the_old_bytes() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::claim(parent.path().join("tally")).unwrap();
        assert_eq!(folder.read("state").unwrap(), None);
        folder.replace("state", b"old").unwrap();
        fs::create_dir(parent.path().join("tally/state.new")).unwrap();
        folder.replace("state", b"new").unwrap_err();
        assert_eq!(folder.read("state").unwrap().unwrap(), b"old");
    }
}
