//! A spare copy, on this front's disk, of blobs. They are for a ledger
//! that has lost its disks. A front that loses its own fetches them again.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use ledger_client::Visibility;
use platform::DataFolder;
use protocol::Hash;
use tokio::{
    sync::{Semaphore, watch},
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

/// How many files may be read or written at once.
const AT_ONCE: usize = 4;
/// While any work has lasted this long, the disk counts as failing, and nobody waits for it.
const HANGS_AFTER: Duration = Duration::from_secs(10);
const HANGS: &str = "its disk hangs";

/// A blob's shelf and hash.
pub type Name = (Visibility, Hash);

/// One file for each. Clones share the folder.
#[derive(Clone)]
pub struct Spares {
    folder: Arc<Folder>,
    turns: Arc<Semaphore>,
    /// When each piece of work that holds a turn began.
    running: Arc<Mutex<Vec<Instant>>>,
    /// Why the last write failed, if it did.
    failure: watch::Sender<Option<String>>,
}

/// It is claimed when the disk first allows that.
struct Folder {
    path: PathBuf,
    deployment: String,
    claimed: OnceLock<DataFolder>,
    claiming: Mutex<()>,
}

impl Folder {
    fn claim(&self) -> Result<&DataFolder> {
        let _claiming = self.claiming.lock().expect("no holder panics");
        if let Some(folder) = self.claimed.get() {
            return Ok(folder);
        }
        let folder = DataFolder::claim(&self.path, &self.deployment)?;
        Ok(self.claimed.get_or_init(|| folder))
    }
}

impl Spares {
    /// A disk that is full, fails or hangs is no error, since phones need nothing from it.
    pub async fn open(folder: &Path, deployment: &str) -> Result<Self> {
        let spares = Self::new(folder, deployment);
        if let Err(why) = spares.on_disk(|_| Ok(())).await {
            if !why.root_cause().is::<io::Error>() {
                return Err(why);
            }
            tracing::warn!("serving with no spare copies until its disk can be used: {why:#}");
        }
        Ok(spares)
    }

    /// It does not touch the disk yet.
    pub fn new(folder: &Path, deployment: &str) -> Self {
        let (path, deployment) = (folder.into(), deployment.into());
        let folder = Folder { path, deployment, claimed: OnceLock::new(), claiming: Mutex::default() };
        Self {
            folder: folder.into(),
            turns: Semaphore::new(AT_ONCE).into(),
            running: Arc::default(),
            failure: watch::Sender::default(),
        }
    }

    /// Returns once the folder is ours.
    pub async fn keep_claiming(self) {
        while self.on_disk(|_| Ok(())).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Once this returns, the blob outlives a power cut.
    pub async fn store(&self, name: Name, blob: Bytes) -> Result<()> {
        self.write(file_name(name), blob).await
    }

    /// `None` if it is missing, damaged or unreadable.
    pub async fn load(&self, name: Name) -> Option<Bytes> {
        self.read(name).await.inspect_err(|why| tracing::warn!("{why:#}")).ok()?
    }

    /// `None` only if it is missing or damaged.
    pub async fn read(&self, name: Name) -> Result<Option<Bytes>> {
        let blob = self.on_disk(move |folder| {
            Ok(folder.load(&file_name(name))?.filter(|blob| Hash::of(blob) == name.1))
        });
        Ok(blob.await?.map(Bytes::from))
    }

    /// The blobs that have a file.
    pub async fn names(&self) -> Result<Vec<Name>> {
        self.on_disk(|folder| {
            Ok(fs::read_dir(folder.path())?
                .filter_map(|file| parse(file.ok()?.file_name().to_str()?))
                .collect())
        })
        .await
    }

    /// For the status. Writes that fail are tried again, so this ends when the disk is mended.
    pub fn problem(&self) -> Option<String> {
        let unclaimed =
            || self.folder.claimed.get().is_none().then(|| "its disk is full, or fails".to_owned());
        let hangs = self.hangs().then(|| HANGS.to_owned());
        let why = hangs.or_else(|| self.failure.borrow().clone()).or_else(unclaimed);
        why.map(|why| format!("it cannot write its spare copies of releases: {why}"))
    }

    /// A file that is no blob. `None` if it is missing.
    pub async fn read_file(&self, file: &'static str) -> Result<Option<Vec<u8>>> {
        self.on_disk(move |folder| folder.load(file)).await
    }

    /// Once this returns, the file outlives a power cut.
    pub async fn write(&self, file: String, bytes: Bytes) -> Result<()> {
        let failure = self.failure.clone();
        self.on_disk(move |folder| {
            let outcome = folder.store(&file, &bytes);
            failure.send_replace(outcome.as_ref().err().map(|why| why.root_cause().to_string()));
            outcome
        })
        .await
    }

    fn hangs(&self) -> bool {
        self.running.lock().expect("no holder panics").iter().any(|began| began.elapsed() >= HANGS_AFTER)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&DataFolder) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let until_it_hangs = async {
            while !self.hangs() {
                sleep(Duration::from_secs(1)).await;
            }
        };
        // The turn goes with the work, which carries on, and holds its blob, if the caller hangs up.
        let turn = tokio::select! {
            biased;
            turn = self.turns.clone().acquire_owned() => turn?,
            () = until_it_hangs => bail!(HANGS),
        };
        // So a write that is tried again cannot overtake the one that was given up.
        ensure!(!self.hangs(), HANGS);
        let (folder, running, began) = (self.folder.clone(), self.running.clone(), Instant::now());
        running.lock().expect("no holder panics").push(began);
        let work = spawn_blocking(move || {
            let (_turn, outcome) = (turn, folder.claim().and_then(work));
            let mut running = running.lock().expect("no holder panics");
            let at = running.iter().position(|it| *it == began).expect("it was put there above");
            running.swap_remove(at);
            outcome
        });
        timeout(HANGS_AFTER, work).await.map_err(|_| io::Error::other(HANGS))??
    }
}

fn file_name((shelf, hash): Name) -> String {
    format!("{}-{hash}", shelf.name())
}

fn parse(file_name: &str) -> Option<Name> {
    let (shelf, hash) = file_name.split_once('-')?;
    Some((
        [Visibility::Public, Visibility::Private].into_iter().find(|it| it.name() == shelf)?,
        hash.parse().ok()?,
    ))
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    use super::*;

    #[tokio::test]
    async fn callers_who_hang_up_leave_only_so_much_work_on_a_slow_disk() {
        let folder = tempfile::tempdir().unwrap();
        let (spares, disk) = (Spares::new(folder.path(), "test"), Arc::new(Mutex::new(())));
        let stalled = disk.lock().unwrap();
        for _ in 0..100 {
            let disk = disk.clone();
            let work = spares.on_disk(move |_| Ok(disk.lock().is_ok()));
            futures_util::FutureExt::now_or_never(tokio::task::unconstrained(work));
        }
        let under_way = Arc::strong_count(&disk) - 1;
        drop(stalled);
        assert_eq!(under_way, AT_ONCE);
    }

    #[tokio::test]
    async fn a_front_starts_on_a_disk_that_fails_and_says_so() {
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(Spares::open(&file.path().join("front"), "test").await.unwrap().problem().is_some());
    }

    /// To mount a small disk, the test runs itself again in a namespace of its own.
    #[tokio::test]
    async fn a_front_starts_on_an_empty_disk_that_is_full_and_uses_it_once_there_is_room() {
        let Some(disk) = env::var_os("SMALL_DISK").map(PathBuf::from) else {
            let (disk, mut again) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
            let script = r#"mount -t tmpfs -o size=64k disk "$SMALL_DISK" && exec "$0" a_front_starts_on_an_empty_disk"#;
            again.args(["--map-root-user", "--mount", "sh", "-c", script]).arg(env::current_exe().unwrap());
            let output = again.env("SMALL_DISK", disk.path()).output().unwrap();
            let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
            return assert!(said.contains("1 passed"), "this test needs user namespaces:\n{said}");
        };
        fs::write(disk.join("filler"), vec![1; 1 << 20]).unwrap_err();
        let spares = Spares::open(&disk.join("front"), "test").await.unwrap();
        let name = (Visibility::Public, Hash::of(b"blob"));
        assert!(spares.store(name, "blob".into()).await.is_err() && spares.problem().is_some());
        fs::remove_file(disk.join("filler")).unwrap();
        spares.store(name, "blob".into()).await.unwrap();
        assert_eq!((spares.load(name).await, spares.problem()), (Some("blob".into()), None));
    }
}
