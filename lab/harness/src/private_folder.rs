//! A place for an endorser's folder, which the shared temporary folder is not.

use std::{
    env,
    fs::Permissions,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use tempfile::TempDir;

/// A temporary folder above which no other user can write.
pub fn private_folder() -> TempDir {
    let owners = [0, rustix::process::geteuid().as_raw()];
    let is_private =
        |part: &Path| part.metadata().is_ok_and(|it| owners.contains(&it.uid()) && it.mode() & 0o022 == 0);
    let places = [
        Some(crate::tally_program().with_file_name("../tmp").into()),
        env::var_os("XDG_RUNTIME_DIR"),
        env::var_os("HOME"),
    ];
    let places = places.into_iter().flatten().filter_map(|place| PathBuf::from(place).canonicalize().ok());
    let make =
        |place| tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir_in(place).ok();
    let made = places.filter(|place| place.ancestors().all(is_private)).find_map(make);
    made.expect("other users can write to target/tmp and to $HOME, or above them")
}
