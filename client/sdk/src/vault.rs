//! Where the recovery secret outlasts a reinstall, which the app's platform supplies.

use std::{
    env, fs, io,
    path::{self, PathBuf},
    sync::Arc,
};

use phone::{File, Storage};
use protocol::Hash;
use uniffi::UnexpectedUniFFICallbackError;

use crate::folder::Folder;

/// Keeps about 80 bytes that Tally draws, with which a reinstalled app gets its tokens again. **Whoever reads them can tell which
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
    Arc::new(InFolder(folder.into()))
}

/// The vault of an app that gives none. It is named by the path of Tally's `folder`, which is the same after a reinstall.
pub(crate) fn vault_in_home(folder: &str) -> io::Result<Arc<dyn Vault>> {
    // A phone's system deletes an app's home with the app.
    let home = env::home_dir().filter(|_| !cfg!(any(target_os = "android", target_os = "ios")));
    let home =
        home.ok_or_else(|| io::Error::other("no home outlasts the app here, so give Tally a vault"))?;
    let name = Hash::of(path::absolute(folder)?.as_os_str().as_encoded_bytes());
    Ok(Arc::new(InFolder(home.join(".tally-vaults").join(name.to_string()))))
}

/// It keeps its bytes as a [`Folder`] keeps a state, with a stamp that no copy has.
struct InFolder(PathBuf);

impl InFolder {
    fn with<T>(&self, work: impl FnOnce(&mut Folder) -> io::Result<T>) -> Result<T, VaultError> {
        let done = || {
            self.0.parent().map(fs::create_dir_all).transpose()?;
            Ok(work(&mut Folder::claim(self.0.clone())?)?)
        };
        done().map_err(|why: crate::TallyError| VaultError::Unavailable { why: why.to_string() })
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
    use std::process::Command;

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
}
