//! The file system's calls. All machines share one tree, in which each has a folder on its own disk.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use libc::{AT_FDCWD, EEXIST, ENOENT, ENOSPC};

use super::{
    DiskHealth, Image, Kernel, MachineId, Outcome,
    arguments::{Arguments, zeroed},
    descriptors::{DescriptionId, Object},
    disk::{File, Folder, InodeId, Kind, ROOT},
    kernel,
    processes::never_run_again,
    threads,
};

/// As on Linux, this names the working folder of the process that opens it.
const WORKING_FOLDER: &str = "/proc/self/cwd/";

const FASTEST_SYNC: Duration = Duration::from_micros(100);
const TRY_A_LOCK_EVERY: Duration = Duration::from_millis(10);
const HUNG_SYNC_RETRIES_EVERY: Duration = Duration::from_millis(250);

/// Bytes that were written to one of a store's files.
pub struct StoreWrite {
    pub offset: usize,
    pub bytes: Vec<u8>,
}

pub(super) struct OpenFile {
    inode: InodeId,
    position: usize,
    appends: bool,
    is_in_a_store: bool,
    /// If it is a folder: the last name that has been listed.
    listed: Option<String>,
}

/// A name in a folder, which may or may not exist.
struct Place {
    folder: InodeId,
    name: String,
    inode: Option<InodeId>,
}

/// To be called before each change to a disk. The machine stops here if its countdown has run out.
pub(super) fn crash_point() {
    {
        let mut kernel = kernel();
        let machine = kernel.current_machine();
        match &mut kernel.machines[machine].crash_countdown {
            None => return,
            Some((left @ 1.., _)) => return *left -= 1,
            &mut Some((0, how)) => {
                kernel.log_line(machine, &format!("stops just before a change to its disk: {how:?}"));
                kernel.stop(machine, how);
            }
        }
    }
    never_run_again()
}

pub(super) fn open(from: i32, path: &str, flags: i32, mode: u32) -> Outcome {
    if flags & libc::O_ACCMODE == libc::O_RDONLY {
        let delay = kernel().delay_of_reading(from, path);
        delay.into_iter().for_each(threads::sleep);
    }
    kernel().open(from, path, flags, mode)
}

/// Writes at `offset`, or else at the descriptor's position.
pub(super) fn write(descriptor: i32, bytes: &[u8], offset: Option<usize>) -> Outcome {
    crash_point();
    let mut kernel = kernel();
    let &mut OpenFile { inode, position, appends, is_in_a_store, .. } = kernel.open_file(descriptor)?;
    let length = kernel.inodes.file(inode)?.contents.length;
    let at = offset.unwrap_or(if appends { length } else { position });
    if at + bytes.len() > length {
        kernel.demand_space(inode)?;
    }
    kernel.inodes.file(inode)?.write(at, bytes);
    if let Some(writes) = kernel.store_writes.as_mut().filter(|_| is_in_a_store) {
        writes.push(StoreWrite { offset: at, bytes: bytes.to_vec() });
    }
    kernel.add_to_fingerprint(bytes.last_chunk().copied().map_or(0, u64::from_le_bytes));
    if offset.is_none() {
        kernel.open_file(descriptor)?.position = at + bytes.len();
    }
    Ok(bytes.len())
}

/// Takes or gives up an exclusive lock.
pub(super) fn lock(descriptor: i32, operation: i32) -> Outcome {
    loop {
        let outcome = kernel().try_to_lock(descriptor, operation);
        if outcome != Err(libc::EWOULDBLOCK) || operation & libc::LOCK_NB != 0 {
            return outcome;
        }
        threads::sleep(TRY_A_LOCK_EVERY);
    }
}

/// Acts on the whole file, whatever part of it was named.
pub(super) fn drop_from_cache(descriptor: i32) -> Outcome {
    let mut kernel = kernel();
    let inode = kernel.open_file(descriptor)?.inode;
    kernel.inodes.file(inode)?.drop_from_cache();
    Ok(0)
}

pub(super) fn sync(descriptor: i32) -> Outcome {
    let (inode, machine, delay) = {
        let mut kernel = kernel();
        let inode = kernel.open_file(descriptor)?.inode;
        let machine = kernel.inodes.0[inode].machine;
        let slowest = kernel.machines[machine].slowest_sync;
        (inode, machine, FASTEST_SYNC + kernel.delay(slowest))
    };
    threads::sleep(delay);
    while kernel().machines[machine].disk_health == DiskHealth::Hung {
        threads::sleep(HUNG_SYNC_RETRIES_EVERY);
    }
    crash_point();
    let mut kernel = kernel();
    let health = kernel.machines[machine].disk_health;
    match (&mut kernel.inodes.0[inode].kind, health) {
        (Kind::File(file), DiskHealth::Good | DiskHealth::Full) => file.sync(),
        (Kind::Folder(folder), DiskHealth::Good | DiskHealth::Full) => folder.sync(),
        (Kind::File(file), DiskHealth::DroppingWrites) => {
            file.fail_to_sync();
            return Err(libc::EIO);
        }
        _ => return Err(libc::EIO),
    }
    Ok(0)
}

impl Kernel {
    /// A copy of what is at `path` now, synced or not.
    pub fn back_up(&mut self, path: &Path) -> Image {
        let inode = self.find(AT_FDCWD, &path.to_string_lossy());
        inode.map_or(Image::empty(), |inode| self.inodes.image_of(inode))
    }

    /// The paths under `folder` whose bytes or names a power cut could lose.
    pub fn unsynced_under(&mut self, folder: &Path) -> BTreeSet<PathBuf> {
        let mut found = BTreeSet::new();
        if let Ok(inode) = self.find(AT_FDCWD, &folder.to_string_lossy()) {
            self.inodes.find_unsynced(inode, folder, &mut found);
        }
        found
    }

    /// Replaces what is at `path` with a durable copy of `image`, on the disk of `machine`.
    pub fn restore(&mut self, machine: MachineId, path: &Path, image: &Image) {
        let place = self.place(AT_FDCWD, &path.to_string_lossy()).expect("the parent folder exists");
        self.inodes.restore(machine, place.folder, &place.name, image);
    }

    pub(super) fn open_file(&mut self, descriptor: i32) -> Result<&mut OpenFile, i32> {
        let id = self.description_of(descriptor)?;
        match &mut self.descriptions[id].object {
            Object::File(file) => Ok(file),
            _ => Err(libc::EINVAL),
        }
    }

    fn delay_of_reading(&mut self, from: i32, path: &str) -> Option<Duration> {
        let delay =
            self.machines[self.current_machine()].slow_reads.filter(|_| path.contains("/batches/"))?;
        // A folder is opened only to be synced.
        let inode = self.place(from, path).ok()?.inode?;
        self.inodes.file(inode).is_ok().then_some(delay)
    }

    fn open(&mut self, from: i32, path: &str, flags: i32, mode: u32) -> Outcome {
        let has = |flag| flags & flag == flag;
        let place = self.place(from, path)?;
        let inode = match place.inode {
            Some(folder) if has(libc::O_TMPFILE) => {
                self.add_inode(folder, mode, Kind::File(File::default()))?
            }
            Some(_) if has(libc::O_CREAT | libc::O_EXCL) => return Err(EEXIST),
            Some(inode) => inode,
            None if has(libc::O_CREAT) => {
                self.tell_of_file("names", path);
                self.create(place, mode, Kind::File(File::default()))?
            }
            None => return Err(ENOENT),
        };
        if has(libc::O_DIRECTORY) && !has(libc::O_TMPFILE) {
            self.inodes.folder(inode)?;
        }
        if has(libc::O_TRUNC) {
            self.inodes.file(inode)?.set_length(0);
        }
        let is_in_a_store = path.split('/').any(|name| ["batches", "files"].contains(&name));
        let file = OpenFile { inode, position: 0, appends: has(libc::O_APPEND), is_in_a_store, listed: None };
        Ok(self.open_object(Object::File(file), false))
    }

    /// Reads at `offset`, or else at the description's position.
    pub(super) fn read_file(
        &mut self,
        id: DescriptionId,
        buffer: &mut [u8],
        offset: Option<usize>,
    ) -> Outcome {
        let Object::File(open) = &mut self.descriptions[id].object else { return Err(libc::ESPIPE) };
        let count = self.inodes.file(open.inode)?.contents.read(offset.unwrap_or(open.position), buffer);
        if offset.is_none() {
            open.position += count;
        }
        Ok(count)
    }

    pub(super) fn seek(&mut self, descriptor: i32, offset: isize, whence: i32) -> Outcome {
        let &mut OpenFile { inode, position, .. } = self.open_file(descriptor)?;
        let base = match whence {
            libc::SEEK_SET => 0,
            libc::SEEK_CUR => position,
            _ => self.inodes.file(inode)?.contents.length,
        };
        let position = base.checked_add_signed(offset).ok_or(libc::EINVAL)?;
        self.open_file(descriptor)?.position = position;
        Ok(position)
    }

    pub(super) fn set_length(&mut self, descriptor: i32, length: usize) -> Outcome {
        let inode = self.open_file(descriptor)?.inode;
        self.inodes.file(inode)?.set_length(length);
        Ok(0)
    }

    fn try_to_lock(&mut self, descriptor: i32, operation: i32) -> Outcome {
        let (id, inode) = (self.description_of(descriptor)?, self.open_file(descriptor)?.inode);
        let holder = &mut self.inodes.0[inode].locked_by;
        if holder.is_some_and(|holder| holder != id) {
            return Err(libc::EWOULDBLOCK);
        }
        *holder = (operation & libc::LOCK_UN == 0).then_some(id);
        Ok(0)
    }

    pub(super) fn unlock(&mut self, file: &OpenFile, id: DescriptionId) {
        self.inodes.0[file.inode].locked_by.take_if(|holder| *holder == id);
    }

    pub(super) fn make_folder(&mut self, from: i32, path: &str, mode: u32) -> Outcome {
        let place = self.place(from, path)?;
        if place.inode.is_some() {
            return Err(EEXIST);
        }
        let folder = Folder::inside(place.folder);
        self.create(place, mode, Kind::Folder(folder)).map(|_| 0)
    }

    pub(super) fn remove(&mut self, from: i32, path: &str, is_folder: bool) -> Outcome {
        let Place { folder, name, inode } = self.place(from, path)?;
        let inode = inode.ok_or(ENOENT)?;
        if !is_folder {
            self.inodes.file(inode)?;
        } else if !self.inodes.folder(inode)?.entries.is_empty() {
            return Err(libc::ENOTEMPTY);
        }
        self.inodes.folder(folder)?.change(vec![(name, None)]);
        self.tell_of_file("removes", path);
        Ok(0)
    }

    pub(super) fn rename(&mut self, old: (i32, &str), new: (i32, &str), may_replace: bool) -> Outcome {
        self.tell_of_file("names", new.1);
        let (old, new) = (self.place(old.0, old.1)?, self.place(new.0, new.1)?);
        let inode = old.inode.ok_or(ENOENT)?;
        if let Some(replaced) = new.inode {
            if !may_replace {
                return Err(EEXIST);
            }
            if self.inodes.folder(replaced).is_ok_and(|folder| !folder.entries.is_empty()) {
                return Err(libc::ENOTEMPTY);
            }
        }
        let (removal, addition) = ((old.name, None), (new.name, Some(inode)));
        if old.folder == new.folder {
            self.inodes.folder(old.folder)?.change(vec![removal, addition]);
        } else {
            self.inodes.folder(old.folder)?.change(vec![removal]);
            self.inodes.folder(new.folder)?.change(vec![addition]);
            self.inodes.folder(inode).into_iter().for_each(|moved| moved.parent = new.folder);
        }
        Ok(0)
    }

    pub(super) fn link(&mut self, old: (i32, &str), new: (i32, &str)) -> Outcome {
        let (inode, new) = (self.find(old.0, old.1)?, self.place(new.0, new.1)?);
        if new.inode.is_some() {
            return Err(EEXIST);
        }
        self.inodes.folder(new.folder)?.change(vec![(new.name, Some(inode))]);
        Ok(0)
    }

    pub(super) fn set_mode(&mut self, from: i32, path: &str, mode: u32) -> Outcome {
        let inode = self.find(from, path)?;
        self.inodes.0[inode].mode = mode & 0o7777;
        Ok(0)
    }

    /// Gives the folder's next entry, as a `linux_dirent64`.
    pub(super) fn list(&mut self, descriptor: i32, buffer: &mut [u8]) -> Outcome {
        let open = self.open_file(descriptor)?;
        let (folder, listed) = (open.inode, open.listed.clone());
        let next = self.inodes.folder(folder)?.entries.iter().find(|(name, _)| Some(*name) > listed.as_ref());
        let Some((name, inode)) = next.map(|(name, inode)| (name.clone(), *inode)) else { return Ok(0) };
        let kind = if self.inodes.folder(inode).is_ok() { libc::DT_DIR } else { libc::DT_REG };
        let length = (20 + name.len()).next_multiple_of(8);
        let mut entry =
            [&inode.to_ne_bytes()[..], &[0; 8], &(length as u16).to_ne_bytes(), &[kind], name.as_bytes()]
                .concat();
        entry.resize(length, 0);
        buffer[..length].copy_from_slice(&entry);
        self.open_file(descriptor)?.listed = Some(name);
        Ok(length)
    }

    pub(super) fn stat(&mut self, from: i32, path: &str) -> Result<libc::stat, i32> {
        let id = self.find(from, path)?;
        let (inode, mut status) = (&self.inodes.0[id], zeroed::<libc::stat>());
        (status.st_mode, status.st_size) = match &inode.kind {
            Kind::File(file) => (libc::S_IFREG | inode.mode, file.contents.length as i64),
            Kind::Folder(_) => (libc::S_IFDIR | inode.mode, 0),
        };
        (status.st_ino, status.st_nlink, status.st_blksize) = (id as u64, 1, 4096);
        status.st_blocks = (status.st_size + 511) / 512;
        Ok(status)
    }

    pub(super) fn statx(&mut self, arguments: Arguments) -> Outcome {
        let (plain, mut status) = (self.stat(arguments.int(0), arguments.text(1))?, zeroed::<libc::statx>());
        (status.stx_mask, status.stx_mode, status.stx_nlink) =
            (libc::STATX_BASIC_STATS, plain.st_mode as u16, 1);
        (status.stx_ino, status.stx_size) = (plain.st_ino, plain.st_size as u64);
        arguments.write(4, status);
        Ok(0)
    }

    /// A disk of 64 GiB, which is either empty or full.
    pub(super) fn statfs(&mut self, from: i32, path: &str) -> Result<libc::statfs, i32> {
        let (inode, mut status) = (self.find(from, path)?, zeroed::<libc::statfs>());
        (status.f_bsize, status.f_frsize, status.f_blocks) = (4096, 4096, 1 << 24);
        status.f_bfree = if self.demand_space(inode).is_ok() { status.f_blocks } else { 0 };
        status.f_bavail = status.f_bfree;
        Ok(status)
    }

    pub(super) fn enter_folder(&mut self, path: &str) -> Outcome {
        let (folder, process) = (self.find(AT_FDCWD, path)?, self.current_process());
        self.processes[process].working_folder = folder;
        Ok(0)
    }

    pub(super) fn name_working_folder(&mut self, buffer: &mut [u8]) -> Outcome {
        let (mut folder, mut path) = (self.processes[self.current_process()].working_folder, String::new());
        while folder != ROOT {
            let parent = self.inodes.folder(folder)?.parent;
            let entry = self.inodes.folder(parent)?.entries.iter().find(|(_, inode)| **inode == folder);
            (folder, path) = (parent, format!("/{}{path}", entry.ok_or(ENOENT)?.0));
        }
        let path = format!("/{}\0", path.trim_start_matches('/'));
        buffer.get_mut(..path.len()).ok_or(libc::ERANGE)?.copy_from_slice(path.as_bytes());
        Ok(path.len())
    }

    /// What `path` names, starting from the descriptor `from`. An empty path names that descriptor's own file.
    pub(super) fn find(&mut self, from: i32, path: &str) -> Result<InodeId, i32> {
        self.place(from, path)?.inode.ok_or(ENOENT)
    }

    fn place(&mut self, from: i32, path: &str) -> Result<Place, i32> {
        let working_folder = self.processes[self.current_process()].working_folder;
        let (start, path) = match path.strip_prefix(WORKING_FOLDER) {
            Some(rest) => (working_folder, rest),
            None if path.starts_with('/') => (ROOT, path),
            None if from != AT_FDCWD => (self.open_file(from)?.inode, path),
            None if path.is_empty() => return Err(ENOENT),
            None => (working_folder, path),
        };
        let (mut folder, mut last, mut inode) = (start, "", Some(start));
        for name in path.split('/').filter(|name| !matches!(*name, "" | ".")) {
            (folder, last) = (inode.ok_or(ENOENT)?, name);
            let inside = self.inodes.folder(folder)?;
            inode = if name == ".." { Some(inside.parent) } else { inside.entries.get(name).copied() };
        }
        Ok(Place { folder, name: last.to_owned(), inode })
    }

    fn create(&mut self, place: Place, mode: u32, kind: Kind) -> Result<InodeId, i32> {
        let inode = self.add_inode(place.folder, mode, kind)?;
        self.inodes.folder(place.folder)?.change(vec![(place.name, Some(inode))]);
        Ok(inode)
    }

    /// A new inode on the same disk as `folder`.
    fn add_inode(&mut self, folder: InodeId, mode: u32, kind: Kind) -> Result<InodeId, i32> {
        self.demand_space(folder)?;
        Ok(self.inodes.add(self.inodes.0[folder].machine, mode & 0o755, kind))
    }

    fn demand_space(&self, inode: InodeId) -> Result<(), i32> {
        let is_full = self.machines[self.inodes.0[inode].machine].disk_health == DiskHealth::Full;
        if is_full { Err(ENOSPC) } else { Ok(()) }
    }
}
