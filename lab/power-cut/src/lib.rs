//! A disk that loses whatever was not synced, for testing unchanged programs against power cuts.
//!
//! Killing a process loses nothing, because the kernel keeps its writes. So a [`Disk`] has the kernel hand it every
//! `fsync` and `fdatasync` of the programs that use it, and keeps a copy of each file and folder as it was when last
//! synced. To stage a power cut, kill the programs and call [`Disk::lose_unsynced`].
//!
//! The disk promises no more than POSIX does. Syncing a file does not save its name, and syncing a folder saves only
//! the names in it. Other ways to sync, such as `O_DSYNC`, are not seen, so a program that relies on one fails its test.

mod image;
mod intercept;
mod platter;
mod slow;

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
};

pub use crate::{
    image::{Image, Survivors},
    intercept::{
        fail_reads_of_this_thread, fail_reads_of_this_thread_while, fill_disk_of_this_thread, step_through,
    },
    slow::{SlowDisk, Speed},
};
use crate::{intercept::Reply, platter::Platter};

/// The disk that holds one folder. Clones are the same disk.
#[derive(Clone)]
pub struct Disk(Arc<Mutex<State>>);

/// What a disk does when it is asked to sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syncs {
    /// It syncs.
    Work,
    /// It syncs, after this long.
    Slow(std::time::Duration),
    /// The call never returns. Whatever a program acknowledges from then on, it has acknowledged too early.
    Hang,
    /// The call fails with `EIO`, and saves nothing.
    Fail,
    /// The same for folders only. Files are synced.
    FailForFolders,
}

struct State {
    platter: Platter,
    syncs: Syncs,
    syncs_asked: usize,
    /// What a power cut could have left just before each sync, if that is being recorded.
    crash_points: Option<Vec<Image>>,
}

impl Disk {
    /// A disk for `folder`, which need not exist yet. Whatever is in it now counts as synced.
    pub fn holding(folder: &Path) -> io::Result<Self> {
        let state =
            State { platter: Platter::new(folder)?, syncs: Syncs::Work, syncs_asked: 0, crash_points: None };
        Ok(Self(Arc::new(Mutex::new(state))))
    }

    /// Sends this disk the syncs of the calling thread, and of every thread and process that it starts from now on.
    /// This cannot be undone, and a thread can use only one disk.
    pub fn attach_this_thread(&self) -> io::Result<()> {
        let disk = self.clone();
        intercept::syncs_of_this_thread(move |file| disk.sync(file))
    }

    /// Does `work` on a new thread that uses this disk.
    pub fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> io::Result<T> {
        let attached = || self.attach_this_thread().map(|()| work());
        thread::scope(|scope| scope.spawn(attached).join()).unwrap_or_else(|it| std::panic::resume_unwind(it))
    }

    /// Decides what becomes of later syncs, until the next power cut.
    pub fn set_syncs(&self, syncs: Syncs) {
        self.state().syncs = syncs;
    }

    /// How many syncs the disk has been asked for.
    pub fn syncs_asked(&self) -> usize {
        self.state().syncs_asked
    }

    /// Leaves the folder as a power cut would. The programs that use it must be dead.
    pub fn lose_unsynced(&self, survivors: Survivors) -> io::Result<()> {
        let image = self.state().platter.image(survivors)?;
        // If nothing is lost, the files stay the same files, as they would. A phone can tell them from copies.
        let is_whole = image == self.state().platter.present()?;
        if is_whole { self.sync_everything() } else { self.restore(&image) }
    }

    /// Replaces the folder with `image`, all of it synced.
    pub fn restore(&self, image: &Image) -> io::Result<()> {
        image.write_to(self.state().platter.root())?;
        self.sync_everything()
    }

    /// Has all that is in the folder count as synced, as it should after a test has changed it by hand.
    pub fn sync_everything(&self) -> io::Result<()> {
        let mut state = self.state();
        state.syncs = Syncs::Work;
        state.platter.sync_everything()
    }

    /// The files and folders that a power cut would now change or remove.
    pub fn unsynced(&self) -> io::Result<Vec<PathBuf>> {
        let state = self.state();
        let (now, synced) = (state.platter.present()?, state.platter.image(Survivors::Nothing)?);
        Ok(now.missing_from(&synced, state.platter.root()))
    }

    /// Every state in which a power cut could have left the folder just before one of the syncs since the last call.
    /// The first call starts the recording.
    pub fn take_crash_points(&self) -> Vec<Image> {
        self.state().crash_points.replace(Vec::new()).unwrap_or_default()
    }

    fn sync(&self, file: File) -> io::Result<Reply> {
        let syncs = self.state().syncs;
        if let Syncs::Slow(delay) = syncs {
            std::thread::sleep(delay);
        }
        let State { platter, syncs, syncs_asked, crash_points } = &mut *self.state();
        *syncs_asked += 1;
        if let Some(images) = crash_points {
            for survivors in Survivors::ALL {
                let image = platter.image(survivors)?;
                if !images.contains(&image) {
                    images.push(image);
                }
            }
        }
        match syncs {
            Syncs::FailForFolders if file.metadata()?.is_dir() => Ok(Reply::Failure),
            Syncs::Work | Syncs::Slow(_) | Syncs::FailForFolders => {
                platter.sync(file).map(|()| Reply::Success)
            }
            Syncs::Hang => Ok(Reply::Never),
            Syncs::Fail => Ok(Reply::Failure),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
