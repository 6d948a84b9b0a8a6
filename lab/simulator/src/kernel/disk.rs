//! Files and folders in memory, each with what it holds now and what a power cut is sure to leave.
//!
//! Only what POSIX promises is durable: a file's bytes once the file is synced, and its name once its folder is. A power
//! cut keeps any of a file's other sectors, and any prefix of a folder's other changes.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::{Path, PathBuf},
    rc::Rc,
};

use rand::{RngExt, seq::IndexedRandom};

use super::{MachineId, Random, descriptors::DescriptionId};

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

pub(super) type InodeId = usize;
pub(super) const ROOT: InodeId = 0;

/// Whether a disk works.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskHealth {
    /// It does.
    #[default]
    Good,
    /// No file can be made or grow.
    Full,
    /// Syncs fail, but a later one may still write what they should have.
    Failing,
    /// Syncs fail, and no later one writes what they should have. Linux does this after an error from the device.
    DroppingWrites,
    /// No sync returns, as on a network volume that has been detached.
    Hung,
}

/// A copy of a file or folder, such as a backup.
#[derive(Clone)]
pub enum Image {
    /// A file.
    File(Contents),
    /// A folder.
    Folder(BTreeMap<String, Image>),
}

/// The bytes of a file. Copies share their pages, and a page that is missing holds zeros.
#[derive(Clone, Default)]
pub struct Contents {
    pub(super) length: usize,
    pages: BTreeMap<usize, Rc<[u8; PAGE_BYTES]>>,
}

pub(super) struct Inodes(pub Vec<Inode>);

pub(super) struct Inode {
    /// Whose disk it is on.
    pub machine: MachineId,
    pub mode: u32,
    pub locked_by: Option<DescriptionId>,
    pub kind: Kind,
}

pub(super) enum Kind {
    File(File),
    Folder(Folder),
}

#[derive(Default)]
pub(super) struct File {
    pub contents: Contents,
    durable: Contents,
    unsynced_pages: BTreeSet<usize>,
}

#[derive(Default)]
pub(super) struct Folder {
    pub parent: InodeId,
    pub entries: BTreeMap<String, InodeId>,
    durable: BTreeMap<String, InodeId>,
    /// Oldest first. Each is atomic, and gives some names a new inode or none.
    unsynced_changes: Vec<Vec<(String, Option<InodeId>)>>,
}

impl Inodes {
    pub fn new() -> Self {
        let mut inodes = Self(Vec::new());
        inodes.add(0, 0o755, Kind::Folder(Folder::default()));
        inodes
    }

    pub fn add(&mut self, machine: MachineId, mode: u32, kind: Kind) -> InodeId {
        self.0.push(Inode { machine, mode, locked_by: None, kind });
        self.0.len() - 1
    }

    pub fn file(&mut self, id: InodeId) -> Result<&mut File, i32> {
        match &mut self.0[id].kind {
            Kind::File(file) => Ok(file),
            Kind::Folder(_) => Err(libc::EISDIR),
        }
    }

    pub fn folder(&mut self, id: InodeId) -> Result<&mut Folder, i32> {
        match &mut self.0[id].kind {
            Kind::Folder(folder) => Ok(folder),
            Kind::File(_) => Err(libc::ENOTDIR),
        }
    }

    pub fn lose_power(&mut self, machine: MachineId, random: &mut Random) {
        for inode in self.0.iter_mut().filter(|inode| inode.machine == machine) {
            match &mut inode.kind {
                Kind::File(file) => file.lose_power(random),
                Kind::Folder(folder) => {
                    let kept = random.random_range(0..=folder.unsynced_changes.len());
                    folder.unsynced_changes.truncate(kept);
                    folder.sync();
                    folder.entries = folder.durable.clone();
                }
            }
        }
    }

    /// Adds each path, from `path` down, whose bytes or name a power cut could lose.
    pub fn find_unsynced(&self, id: InodeId, path: &Path, found: &mut BTreeSet<PathBuf>) {
        match &self.0[id].kind {
            Kind::File(file) => found.extend((!file.unsynced_pages.is_empty()).then(|| path.to_owned())),
            Kind::Folder(folder) => {
                for (name, id) in &folder.entries {
                    found.extend((folder.durable.get(name) != Some(id)).then(|| path.join(name)));
                    self.find_unsynced(*id, &path.join(name), found);
                }
            }
        }
    }

    pub fn image_of(&self, id: InodeId) -> Image {
        match &self.0[id].kind {
            Kind::File(file) => Image::File(file.contents.clone()),
            Kind::Folder(folder) => Image::Folder(
                folder.entries.iter().map(|(name, id)| (name.clone(), self.image_of(*id))).collect(),
            ),
        }
    }

    /// Puts a durable copy of `image` on a machine's disk, in place of whatever has that name.
    pub fn restore(&mut self, machine: MachineId, parent: InodeId, name: &str, image: &Image) {
        let id = match image {
            Image::File(contents) => {
                let file = File { contents: contents.clone(), durable: contents.clone(), ..File::default() };
                self.add(machine, 0o600, Kind::File(file))
            }
            Image::Folder(entries) => {
                let id = self.add(machine, 0o700, Kind::Folder(Folder::inside(parent)));
                entries.iter().for_each(|(name, image)| self.restore(machine, id, name, image));
                id
            }
        };
        let parent = self.folder(parent).expect("the parent is a folder");
        parent.change(vec![(name.to_owned(), Some(id))]);
        parent.sync();
    }
}

impl Folder {
    pub fn inside(parent: InodeId) -> Self {
        Self { parent, ..Self::default() }
    }

    pub fn change(&mut self, change: Vec<(String, Option<InodeId>)>) {
        apply(&mut self.entries, &change);
        self.unsynced_changes.push(change);
    }

    pub fn sync(&mut self) {
        mem::take(&mut self.unsynced_changes).iter().for_each(|change| apply(&mut self.durable, change));
    }
}

fn apply(entries: &mut BTreeMap<String, InodeId>, change: &[(String, Option<InodeId>)]) {
    for (name, inode) in change {
        match inode {
            Some(inode) => entries.insert(name.clone(), *inode),
            None => entries.remove(name),
        };
    }
}

impl File {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.contents.write(offset, bytes);
        self.unsynced_pages.extend(offset / PAGE_BYTES..(offset + bytes.len()).div_ceil(PAGE_BYTES));
    }

    pub fn set_length(&mut self, length: usize) {
        self.unsynced_pages
            .extend(self.contents.pages.range(length / PAGE_BYTES..).map(|(number, _)| *number));
        self.contents.set_length(length);
    }

    pub fn sync(&mut self) {
        for number in mem::take(&mut self.unsynced_pages) {
            match self.contents.pages.get(&number) {
                Some(page) => self.durable.pages.insert(number, page.clone()),
                None => self.durable.pages.remove(&number),
            };
        }
        self.durable.length = self.contents.length;
    }

    /// The pages can still be read until the next power cut, but no later sync will write them.
    pub fn fail_to_sync(&mut self) {
        self.unsynced_pages.clear();
    }

    /// Reads now give what is on the disk. A file that still has pages to write stays as it is.
    pub fn drop_from_cache(&mut self) {
        if self.unsynced_pages.is_empty() {
            self.contents.pages = self.durable.pages.clone();
        }
    }

    fn lose_power(&mut self, random: &mut Random) {
        if !self.unsynced_pages.is_empty() || self.contents.length != self.durable.length {
            let length = if random.random() { self.contents.length } else { self.durable.length };
            let share_kept = *[0.0, 0.5, 0.9, 1.0].choose(random).expect("there are choices");
            for number in mem::take(&mut self.unsynced_pages) {
                let page = self.contents.pages.get(&number).map_or([0; PAGE_BYTES], |page| **page);
                for (index, sector) in page.chunks(SECTOR_BYTES).enumerate() {
                    if random.random_bool(share_kept) {
                        self.durable.write(number * PAGE_BYTES + index * SECTOR_BYTES, sector);
                    }
                }
            }
            self.durable.set_length(length);
        }
        self.contents = self.durable.clone();
    }
}

impl Contents {
    pub(super) fn read(&self, offset: usize, buffer: &mut [u8]) -> usize {
        let count = buffer.len().min(self.length.saturating_sub(offset));
        for (number, in_page, in_buffer) in pieces(offset, count) {
            match self.pages.get(&number) {
                Some(page) => buffer[in_buffer].copy_from_slice(&page[in_page]),
                None => buffer[in_buffer].fill(0),
            }
        }
        count
    }

    fn write(&mut self, offset: usize, bytes: &[u8]) {
        for (number, in_page, in_bytes) in pieces(offset, bytes.len()) {
            let page = self.pages.entry(number).or_insert_with(|| Rc::new([0; PAGE_BYTES]));
            Rc::make_mut(page)[in_page].copy_from_slice(&bytes[in_bytes]);
        }
        self.length = self.length.max(offset + bytes.len());
    }

    fn set_length(&mut self, length: usize) {
        self.pages.split_off(&length.div_ceil(PAGE_BYTES));
        if let Some(last) = self.pages.get_mut(&(length / PAGE_BYTES)) {
            Rc::make_mut(last)[length % PAGE_BYTES..].fill(0);
        }
        self.length = length;
    }
}

type Range = std::ops::Range<usize>;

/// Splits a stretch of a file at its pages. Each piece is a page's number, its place in that page, and in the stretch.
fn pieces(offset: usize, length: usize) -> impl Iterator<Item = (usize, Range, Range)> {
    let pages = if length == 0 { 0..0 } else { offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES) };
    pages.map(move |number| {
        let page = number * PAGE_BYTES;
        let (start, end) = (page.max(offset), (page + PAGE_BYTES).min(offset + length));
        (number, start - page..end - page, start - offset..end - offset)
    })
}

impl Image {
    /// A folder with nothing in it.
    pub fn empty() -> Self {
        Self::Folder(BTreeMap::new())
    }

    /// Removes everything in it whose name begins with `prefix`, and says whether there was anything.
    pub fn remove(&mut self, prefix: &str) -> bool {
        let Self::Folder(entries) = self else { return false };
        let here = entries.extract_if(.., |name, _| name.starts_with(prefix)).count();
        here + entries.values_mut().map(|inside| usize::from(inside.remove(prefix))).sum::<usize>() > 0
    }

    /// A file that holds `bytes`.
    pub fn file(bytes: &[u8]) -> Self {
        let mut contents = Contents::default();
        contents.write(0, bytes);
        Self::File(contents)
    }

    /// Flips one bit of a file that is chosen at random, and returns that file's path.
    pub fn flip_a_bit(&mut self, random: &mut Random) -> Option<String> {
        let mut files = self.files("");
        files.retain(|(_, contents)| contents.length > 0);
        let chosen = (!files.is_empty()).then(|| random.random_range(0..files.len()))?;
        let (path, contents) = files.swap_remove(chosen);
        let (offset, mut byte) = (random.random_range(0..contents.length), [0]);
        contents.read(offset, &mut byte);
        contents.write(offset, &[byte[0] ^ (1 << random.random_range(0..8))]);
        Some(path)
    }

    fn files(&mut self, path: &str) -> Vec<(String, &mut Contents)> {
        match self {
            Self::File(contents) => vec![(path.to_owned(), contents)],
            Self::Folder(entries) => {
                entries.iter_mut().flat_map(|(name, image)| image.files(&format!("{path}/{name}"))).collect()
            }
        }
    }
}
