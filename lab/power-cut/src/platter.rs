//! What has reached the disk: each file and folder as it was when last synced.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind, Read, Seek},
    os::{
        fd::AsRawFd,
        unix::fs::{DirEntryExt, MetadataExt},
    },
    path::{Path, PathBuf},
};

use crate::image::{Image, Survivors, torn};

/// An inode's number. Names come and go, so the platter knows files and folders by this.
type Number = u64;
type Names = BTreeMap<OsString, Number>;

pub struct Platter {
    /// The folder, or the outermost of the folders above it that did not exist yet: their names must be synced too.
    root: PathBuf,
    /// The folder that holds `root`.
    parent: Number,
    inodes: HashMap<Number, Inode>,
}

struct Inode {
    /// Keeps the number from being given to another file, and the contents readable after the last name is gone.
    file: File,
    is_folder: bool,
    /// A file's contents as last synced.
    bytes: Vec<u8>,
    /// A folder's names as last synced.
    names: Names,
}

impl Platter {
    pub fn new(folder: &Path) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let has_parent = |path: &&Path| path.parent().is_some_and(Path::exists);
        let root = folder.ancestors().find(has_parent).ok_or(ErrorKind::InvalidInput)?;
        let root = root.with_file_name("").canonicalize()?.join(root.file_name().unwrap_or_default());
        let mut platter = Self { root, parent: 0, inodes: HashMap::new() };
        platter.sync_everything().map(|()| platter)
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn sync(&mut self, file: File) -> io::Result<()> {
        let path = fs::read_link(path_of(&file))?;
        if !path.starts_with(&self.root) && self.root.parent() != Some(&path) {
            return Ok(());
        }
        let number = self.adopt(file)?;
        let inode = &self.inodes[&number];
        let (mut bytes, mut names) = (Vec::new(), Names::new());
        if inode.is_folder {
            for (name, file) in list(&inode.file)? {
                names.insert(name, self.adopt(file)?);
            }
        } else {
            bytes = read(&inode.file)?;
        }
        let inode = self.inodes.get_mut(&number).expect("it was just adopted");
        (inode.bytes, inode.names) = (bytes, names);
        if inode.is_folder {
            self.forget_deleted();
        }
        Ok(())
    }

    pub fn sync_everything(&mut self) -> io::Result<()> {
        self.inodes.clear();
        let parent = File::open(self.root.with_file_name(""))?;
        self.parent = parent.metadata()?.ino();
        self.sync(parent)?;
        let mut waiting = Vec::from_iter(open_unless_gone(&self.root)?);
        while let Some(file) = waiting.pop() {
            if file.metadata()?.is_dir() {
                waiting.extend(list(&file)?.into_iter().map(|(_, file)| file));
            }
            self.sync(file)?;
        }
        Ok(())
    }

    /// The root as a power cut would leave it.
    pub fn image(&self, survivors: Survivors) -> io::Result<Image> {
        let name = self.root.file_name().unwrap_or_default();
        let mut names = self.surviving_names(&self.inodes[&self.parent].file, survivors)?;
        names.remove(name).map_or(Ok(Image::Absent), |root| self.image_of(&root, survivors))
    }

    /// The root as programs see it now.
    pub fn present(&self) -> io::Result<Image> {
        self.image(Survivors::Everything)
    }

    fn image_of(&self, file: &File, survivors: Survivors) -> io::Result<Image> {
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            let names = self.surviving_names(file, survivors)?.into_iter();
            let images = names.map(|(name, file)| Ok((name, self.image_of(&file, survivors)?)));
            return Ok(Image::Folder(metadata.permissions(), images.collect::<io::Result<_>>()?));
        }
        let synced = self.inodes.get(&metadata.ino()).map_or(&[][..], |inode| &inode.bytes);
        let bytes = match survivors {
            Survivors::Nothing | Survivors::Names | Survivors::Deletions => synced.to_vec(),
            Survivors::Contents | Survivors::Everything => read(file)?,
            Survivors::NamesAndTornContents => torn(synced, read(file)?),
        };
        Ok(Image::File(metadata.permissions(), bytes))
    }

    fn surviving_names(&self, folder: &File, survivors: Survivors) -> io::Result<BTreeMap<OsString, File>> {
        if matches!(survivors, Survivors::Names | Survivors::NamesAndTornContents | Survivors::Everything) {
            return Ok(list(folder)?.into_iter().collect());
        }
        let mut names = BTreeMap::new();
        for (name, number) in self.inodes.get(&folder.metadata()?.ino()).iter().flat_map(|it| &it.names) {
            let file = self.inodes[number].file.try_clone()?;
            // A file that was renamed, or replaced by a rename, was not deleted.
            let is_deleted = file.metadata()?.nlink() == 0 && !path_of(folder).join(name).exists();
            if !(is_deleted && survivors == Survivors::Deletions) {
                names.insert(name.clone(), file);
            }
        }
        Ok(names)
    }

    /// An inode that has never been synced is empty.
    fn adopt(&mut self, file: File) -> io::Result<Number> {
        let metadata = file.metadata()?;
        let new = || Inode { file, is_folder: metadata.is_dir(), bytes: Vec::new(), names: Names::new() };
        self.inodes.entry(metadata.ino()).or_insert_with(new);
        Ok(metadata.ino())
    }

    /// Lets go of the inodes that have no name, and that no power cut could give one back.
    fn forget_deleted(&mut self) {
        let named: HashSet<Number> = self.inodes.values().flat_map(|it| it.names.values().copied()).collect();
        let has_name = |inode: &Inode| inode.file.metadata().is_ok_and(|metadata| metadata.nlink() > 0);
        self.inodes.retain(|number, inode| named.contains(number) || has_name(inode));
    }
}

/// A path that leads to `file` whatever has become of its name.
fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn read(mut file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes).map(|_| bytes)
}

/// The files and folders in `folder`, opened.
///
/// A program may rename one meanwhile, so that a plain listing could show neither its old name nor its new.
fn list(folder: &File) -> io::Result<Vec<(OsString, File)>> {
    let look = || -> io::Result<Names> {
        let entries = fs::read_dir(path_of(folder))?.collect::<io::Result<Vec<_>>>()?.into_iter();
        let stored = entries.filter(|entry| entry.file_type().is_ok_and(|it| it.is_file() || it.is_dir()));
        Ok(stored.map(|entry| (entry.file_name(), entry.ino())).collect())
    };
    loop {
        let (names, mut opened) = (look()?, Vec::new());
        for name in names.keys() {
            opened.extend(open_unless_gone(&path_of(folder).join(name))?.map(|file| (name.clone(), file)));
        }
        if opened.len() == names.len() && look()? == names {
            return Ok(opened);
        }
    }
}

fn open_unless_gone(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}
