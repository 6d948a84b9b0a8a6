//! A node's emulated chip, and the binaries that it runs.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::net::UnixStream,
    path::{Path, PathBuf, absolute},
    sync::Mutex,
};

use anyhow::{Result, ensure};
use protocol::Hash;
use tokio::task::AbortHandle;

use crate::files::read;

/// A build cannot unseal another's keys. So a copy of each is kept, beside the data, and runs whatever is installed later.
pub struct KeptBuilds {
    chip: tee_emulator::Config,
    installed: Option<Hash>,
    folder: PathBuf,
    /// The task that owns the latest process of each build.
    enclaves: Mutex<BTreeMap<Hash, AbortHandle>>,
}

impl KeptBuilds {
    /// `chip.binary` is the build that is installed.
    pub fn new(chip: tee_emulator::Config, data: &Path) -> Result<Self> {
        let binary = read(&chip.binary);
        let installed = binary.as_deref().ok().map(Hash::of);
        let kept = Self {
            chip,
            installed,
            folder: absolute(data.with_extension("builds"))?,
            enclaves: Mutex::default(),
        };
        match binary {
            Ok(binary) if !kept.has(Hash::of(&binary)) => {
                // A disk that is nearly full must not keep the node down. The next start tries again.
                if let Err(error) = node::Launcher::keep(&kept, &binary) {
                    tracing::warn!("no copy of the build is kept: {error:#}");
                }
            }
            Err(error) if node::Launcher::builds(&kept).is_empty() => return Err(error),
            _ => {}
        }
        Ok(kept)
    }

    /// A damaged copy counts as none.
    fn has(&self, build: Hash) -> bool {
        fs::read(self.copy_of(build)).is_ok_and(|copy| Hash::of(&copy) == build)
    }

    fn copy_of(&self, build: Hash) -> PathBuf {
        self.folder.join(build.to_string())
    }
}

impl node::Launcher for KeptBuilds {
    fn builds(&self) -> Vec<Hash> {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let named = files.filter_map(|file| file.file_name().to_str()?.parse().ok());
        self.installed
            .into_iter()
            .chain(named.filter(|it| Some(*it) != self.installed && self.has(*it)))
            .collect()
    }

    fn keep(&self, binary: &[u8]) -> Result<()> {
        platform::create_folder(&self.folder)?;
        platform::remove_unfinished(&self.folder)?;
        platform::replace_file(self.copy_of(Hash::of(binary)), binary)
    }

    fn binary(&self, build: Hash) -> Option<Vec<u8>> {
        fs::read(self.copy_of(build)).ok()
    }

    fn launch(&self, build: Hash) -> Result<UnixStream> {
        let mut binary = self.copy_of(build);
        if !self.has(build) {
            binary.clone_from(&self.chip.binary);
            ensure!(Hash::of(&read(&binary)?) == build, "{} is now another build", binary.display());
        }
        let (mut enclave, socket) =
            tee_emulator::launch(&tee_emulator::Config { binary, ..self.chip.clone() })?;
        let owner = tokio::spawn(async move { enclave.wait().await }).abort_handle();
        // One that hangs does not notice that its host has hung up, and would keep its memory.
        let earlier = self.enclaves.lock().expect("no holder panics").insert(build, owner);
        earlier.inspect(AbortHandle::abort);
        Ok(socket)
    }

    fn forget(&self, build: Hash) {
        _ = fs::remove_file(self.copy_of(build));
    }
}
