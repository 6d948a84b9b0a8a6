//! Reading, making and editing single files.

use std::{
    fs::{self, DirBuilder, File},
    io::Write,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::Path,
};

use anyhow::{Context, Result};
use platform::{create_folder, replace_file};
use serde::{Serialize, de::DeserializeOwned};

pub(crate) const SECRET: u32 = 0o600;
pub(crate) const PROGRAM: u32 = 0o700;
pub(crate) const PUBLIC: u32 = 0o644;

/// Reads a TOML file, with errors that name the file and the line. They do not quote it: it may hold a secret.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read(path)?;
    toml::from_str(&text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        anyhow::anyhow!("{}, line {}: {}", path.display(), 1 + before.matches('\n').count(), error.message())
    })
}

pub(crate) fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, SECRET, toml::to_string_pretty(value)?)
}

/// Never replaces a file. A secret's folder is its owner's alone too.
pub(crate) fn write(path: &Path, mode: u32, contents: impl AsRef<[u8]>) -> Result<()> {
    let write = || {
        let folder = path.parent().expect("the path is absolute");
        let above = folder.parent().unwrap_or(folder);
        create_folder(above)?;
        DirBuilder::new().recursive(true).mode(if mode == PUBLIC { 0o755 } else { 0o700 }).create(folder)?;
        let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(contents.as_ref())?;
        // The file, its name, and the name of its folder, which may be new too.
        [file, File::open(folder)?, File::open(above)?].iter().try_for_each(File::sync_all)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a file at a stroke, in place of any that is there.
pub(crate) fn replace(path: &Path, mode: u32, contents: impl AsRef<[u8]>) -> Result<()> {
    replace_file(path, contents.as_ref())?;
    Ok(fs::set_permissions(path, fs::Permissions::from_mode(mode))?)
}

pub(crate) fn edit<T: Serialize + DeserializeOwned>(
    path: &Path,
    change: impl FnOnce(T) -> Result<T>,
) -> Result<()> {
    replace_file(path, toml::to_string_pretty(&change(read_toml(path)?)?)?.as_bytes())
}
