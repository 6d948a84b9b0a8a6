//! Where the recovery secrets outlast a reinstall, which the app's platform supplies.

use std::{
    env,
    ffi::OsString,
    fs::{self, DirBuilder},
    io,
    os::unix::{
        ffi::OsStringExt,
        fs::{DirBuilderExt, MetadataExt, symlink},
    },
    path::{self, Path, PathBuf},
    sync::Arc,
};

use phone::{File, Storage};
use protocol::Hash;
use uniffi::UnexpectedUniFFICallbackError;

use crate::folder::Folder;

/// The folder of the default vaults, in the user's home.
const VAULTS: &str = ".tally-vaults";
/// The file in Tally's folder that holds the path of its default vault.
const NOTE: &str = "vault-path";

/// Keeps Tally's recovery secrets, under 2 KiB, with which a reinstalled app gets its tokens again. **Whoever reads them can tell which
/// uploads are this phone's.** So keep them where the operator can never read them, and on this device alone: never in an account,
/// a cloud backup or a transfer to a new phone. Its calls must not call Tally.
#[uniffi::export(with_foreign)]
pub trait Vault: Send + Sync {
    /// What was last written on this device, or nothing if there is none. If it cannot tell, as while the device is locked, it throws.
    fn read(&self) -> Result<Option<Vec<u8>>, VaultError>;

    /// Replaces that, durably.
    fn write(&self, bytes: Vec<u8>) -> Result<(), VaultError>;
}

/// The vault cannot be used now. The task that needed it is retried.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum VaultError {
    /// For whatever reason.
    #[error("{why}")]
    Unavailable {
        /// For logs.
        why: String,
    },
}

/// A vault for a computer, in a private folder that an uninstall leaves, apart from Tally's own. A copy of it is empty.
#[uniffi::export]
pub fn vault_in_folder(folder: String) -> Arc<dyn Vault> {
    Arc::new(InFolder(path::absolute(&folder).unwrap_or_else(|_| folder.into())))
}

/// The vault of an app that gives none, and that opened `folder` by the path `given`.
pub(crate) fn vault_in_home(folder: &mut Folder, given: &str) -> io::Result<Option<Arc<dyn Vault>>> {
    if cfg!(any(target_os = "android", target_os = "ios")) {
        return Err(io::Error::other("no home outlasts the app here, so give Tally a vault"));
    }
    default_for(env::home_dir().as_deref(), folder, given)
}

/// Without a home, it is as far above the folder as it can be, so that whoever can move a folder around Tally's does not move it too.
/// It stays on that disk, and below any folder in which other users could put one of their own.
fn default_for(home: Option<&Path>, folder: &mut Folder, given: &str) -> io::Result<Option<Arc<dyn Vault>>> {
    let (path, own) = (folder.path.clone(), folder.path.metadata()?);
    let is_private = |path: &&Path| {
        path.metadata()
            .is_ok_and(|it| it.mode() & 0o022 == 0 && (it.uid(), it.dev()) == (own.uid(), own.dev()))
    };
    let above = Vec::from_iter(path.ancestors().skip(1).take_while(is_private));
    let in_use = above.iter().find(|place| place.join(VAULTS).join(vault_name(&path)).is_dir());
    for place in home.into_iter().chain(in_use.into_iter().chain(above.iter().rev()).copied()) {
        if let Some(vault) = vault_under(place, folder, given)? {
            return Ok(Some(vault));
        }
    }
    Ok(None)
}

fn vault_name(folder: &Path) -> String {
    Hash::of(folder.as_os_str().as_encoded_bytes()).to_string()
}

/// It is named by the folder's path, which is the same after a reinstall. A folder that is moved keeps the vault that it had, so
/// that no secret is ever in two. A `home` that can hold no vault gives none.
fn vault_under(home: &Path, folder: &mut Folder, given: &str) -> io::Result<Option<Arc<dyn Vault>>> {
    let vaults = path::absolute(home.join(VAULTS))?;
    let named_by = |path: &Path| vaults.join(vault_name(path));
    let own = named_by(&folder.path);
    // A copy's note is about the original.
    let note = if folder.holds_a_copy()? { None } else { Folder::read(folder, NOTE).ok().flatten() };
    let noted = note.map(|it| PathBuf::from(OsString::from_vec(it)));
    // Format 2 named it by the path as it was spelt.
    let earlier = [noted.clone(), Some(named_by(&path::absolute(given)?))].into_iter().flatten();
    let mut earlier = earlier.filter(|it| it.parent().is_some_and(|it| it.ends_with(VAULTS)));
    let path = earlier.find(|it| it.is_dir()).unwrap_or_else(|| own.clone());
    if !own.exists() {
        // It may be a link to a vault that is gone.
        fs::remove_file(&own).ok();
    }
    // A vault is made durably when it is first used.
    let trial = if path.is_dir() { path.join("trial") } else { path.clone() };
    match DirBuilder::new().recursive(true).mode(0o700).create(&trial) {
        Ok(()) => _ = fs::remove_dir(&trial),
        // Room may come back, and the operator can use it up.
        Err(why) if why.kind() == io::ErrorKind::StorageFull && path.is_dir() => {}
        Err(_) => return Ok(None),
    }
    // These serve only a later reinstall or move, and the next opening tries again.
    if path != own {
        fs::create_dir_all(&vaults).and_then(|()| symlink(&path, &own)).ok();
    }
    if noted.as_ref() != Some(&path) {
        folder.replace(NOTE, path.as_os_str().as_encoded_bytes()).ok();
    }
    Ok(Some(Arc::new(InFolder(path))))
}

/// It keeps its bytes as a [`Folder`] keeps a state, with a stamp that no copy has.
struct InFolder(PathBuf);

impl InFolder {
    fn with<T>(&self, work: impl FnOnce(&mut Folder) -> io::Result<T>) -> Result<T, VaultError> {
        let done = || {
            self.0.parent().map(fs::create_dir_all).transpose()?;
            Ok(work(&mut Folder::wait_for(self.0.clone())?)?)
        };
        let explain = |why: crate::TallyError| format!("the vault in {}: {why}", self.0.display());
        done().map_err(|why| VaultError::Unavailable { why: explain(why) })
    }
}

impl Vault for InFolder {
    fn read(&self) -> Result<Option<Vec<u8>>, VaultError> {
        self.with(|folder| {
            let bytes = if folder.holds_a_copy()? { None } else { Storage::read(folder, File::State)? };
            Ok(bytes.map(Vec::from))
        })
    }

    fn write(&self, bytes: Vec<u8>) -> Result<(), VaultError> {
        self.with(|folder| folder.write(File::State, bytes.into()))
    }
}

impl From<UnexpectedUniFFICallbackError> for VaultError {
    fn from(error: UnexpectedUniFFICallbackError) -> Self {
        Self::Unavailable { why: error.reason }
    }
}

#[cfg(test)]
mod tests {
    use std::{os::unix::fs::PermissionsExt, process::Command};

    use super::*;

    #[test]
    fn a_vault_in_a_folder_outlasts_the_app_and_a_copy_of_it_is_empty() {
        let parent = tempfile::tempdir().unwrap();
        let vault = |name| vault_in_folder(parent.path().join(name).display().to_string());
        assert_eq!(vault("own").read().unwrap(), None);
        vault("own").write(b"secret".into()).unwrap();
        assert!(
            Command::new("cp").args(["-a", "own", "copy"]).current_dir(&parent).status().unwrap().success()
        );
        assert_eq!(["own", "copy"].map(|name| vault(name).read().unwrap()), [Some(b"secret".into()), None]);
    }

    fn default_vault(home: &Path, folder: &Path) -> Option<Arc<dyn Vault>> {
        vault_under(home, &mut Folder::claim(folder.into()).unwrap(), folder.to_str().unwrap()).unwrap()
    }

    #[test]
    fn a_folder_has_one_vault_however_it_is_spelt_moved_or_reinstalled() {
        let home = tempfile::tempdir().unwrap();
        let path = |name| home.path().join(name);
        let vault = |name| default_vault(home.path(), &path(name)).unwrap();
        vault("app/").write(b"first".into()).unwrap();
        assert_eq!(vault("app").read().unwrap().unwrap(), b"first");
        fs::rename(path("app"), path("moved")).unwrap();
        vault("moved").write(b"second".into()).unwrap();
        fs::remove_dir_all(path("moved")).unwrap();
        assert_eq!(["app", "moved"].map(|name| vault(name).read().unwrap().unwrap()), [b"second"; 2]);
        assert_eq!(vault("another").read().unwrap(), None);
    }

    #[test]
    fn a_home_that_can_hold_no_vault_gives_none() {
        let parent = tempfile::tempdir().unwrap();
        assert!(default_vault(Path::new("/dev/null"), &parent.path().join("app")).is_none());
    }

    #[test]
    fn with_no_home_a_folder_that_is_moved_aside_and_back_shares_a_vault_with_the_one_in_its_place() {
        for home in [None, Some(Path::new("/dev/null"))] {
            let parent = tempfile::tempdir().unwrap();
            let set_mode = |mode| fs::set_permissions(&parent, PermissionsExt::from_mode(mode)).unwrap();
            set_mode(0o1777);
            let mut shared = Folder::claim(parent.path().join("shared")).unwrap();
            assert!(default_for(home, &mut shared, "shared").unwrap().is_none());
            set_mode(0o755);
            let [app, aside] = ["app", "aside"].map(|name| parent.path().join(name));
            let vault = || {
                let mut folder = Folder::claim(app.clone()).unwrap();
                default_for(home, &mut folder, app.to_str().unwrap()).unwrap().expect("it has no vault")
            };
            vault().write(b"first".into()).unwrap();
            fs::rename(&app, &aside).unwrap();
            vault().write(b"second".into()).unwrap();
            fs::remove_dir_all(&app).and_then(|()| fs::rename(&aside, &app)).unwrap();
            assert_eq!(vault().read().unwrap().unwrap(), b"second");
        }
    }

    #[test]
    fn with_no_home_a_folder_whose_parent_is_moved_aside_and_back_keeps_the_newer_vault() {
        let disk = tempfile::tempdir().unwrap();
        let [data, aside] = ["data", "aside"].map(|name| disk.path().join(name));
        let vault = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&data).unwrap();
            let app = data.join("app");
            default_for(None, &mut Folder::claim(app.clone()).unwrap(), app.to_str().unwrap())
                .unwrap()
                .unwrap()
        };
        vault().write(b"first".into()).unwrap();
        fs::rename(&data, &aside).unwrap();
        vault().write(b"second".into()).unwrap();
        fs::remove_dir_all(&data).and_then(|()| fs::rename(&aside, &data)).unwrap();
        assert_eq!(vault().read().unwrap().unwrap(), b"second", "the vault went back with the folder");
    }

    #[test]
    fn with_no_home_a_vault_that_is_lower_down_is_found_after_a_reinstall() {
        let disk = tempfile::tempdir().unwrap();
        let (data, app) = (disk.path().join("data"), disk.path().join("data/app"));
        DirBuilder::new().mode(0o700).create(&data).unwrap();
        default_vault(&data, &app).unwrap().write(b"first".into()).unwrap();
        fs::remove_dir_all(&app).unwrap();
        let vault = default_for(None, &mut Folder::claim(app).unwrap(), "app").unwrap().unwrap();
        assert_eq!(vault.read().unwrap().as_deref(), Some(&b"first"[..]));
    }

    #[test]
    fn with_no_home_no_vault_is_in_another_users_folder() {
        let disk = tempfile::tempdir().unwrap();
        let data = disk.path().join("data");
        DirBuilder::new().mode(0o700).create(&data).unwrap();
        if std::os::unix::fs::chown(&disk, Some(54321), None).is_err() {
            return eprintln!("skipped: only root can write in another user's folder");
        }
        let vault = default_for(None, &mut Folder::claim(data.join("app")).unwrap(), "app").unwrap().unwrap();
        vault.write(b"secret".into()).unwrap();
        assert_eq!([disk.path(), &data].map(|it| it.join(VAULTS).exists()), [false, true]);
    }

    #[test]
    fn a_default_vault_that_takes_no_more_writes_gives_none() {
        let home = tempfile::tempdir().unwrap();
        let app = home.path().join("app");
        default_vault(home.path(), &app).unwrap().write(b"used".into()).unwrap();
        // No mode stops root, so a file stands in the way.
        fs::write(Path::new(&fs::read_to_string(app.join(NOTE)).unwrap()).join("trial"), []).unwrap();
        assert!(default_vault(home.path(), &app).is_none());
    }
}
