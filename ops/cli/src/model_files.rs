//! Which of the files at a path make up a model. They become public for good, so none is taken that `ls` would not show.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use ledger_client::MAX_MODEL_FILE_BYTES;
use walkdir::WalkDir;

/// What file managers and archivers leave behind, and hide, without a leading dot.
const LITTER: [&str; 3] = ["Thumbs.db", "desktop.ini", "__MACOSX"];

/// The files at one path, each list in order of name.
#[derive(Default)]
pub struct ModelFiles {
    pub shown: Vec<ModelFile>,
    /// The names of the files and folders that are left out.
    pub hidden: Vec<String>,
}

pub struct ModelFile {
    /// Its path within the model, with `/` between the parts.
    pub name: String,
    /// Where it is, once links are followed.
    pub path: PathBuf,
    pub bytes: u64,
    /// Whether a link leads to it, so that it is not where its name says.
    pub is_elsewhere: bool,
}

impl ModelFiles {
    /// Of a single file, or of a folder and those within it.
    pub fn at(path: &Path) -> Result<Self> {
        let (mut files, home) = (Self::default(), path.canonicalize()?);
        let root = if home.is_dir() { path } else { path.parent().unwrap_or(path) };
        let mut walk = WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter();
        while let Some(entry) = walk.next() {
            let found = entry.as_ref().map_or_else(|error| error.path(), |entry| Some(entry.path()));
            let within = found.and_then(|it| it.strip_prefix(root).ok()).unwrap_or(Path::new(""));
            let name = within.to_str().context("a file's name is not UTF-8")?.to_owned();
            // A hidden link may be broken, as editors' locks are.
            if within.file_name().is_some_and(is_hidden) {
                files.hidden.push(name);
                if entry.is_ok_and(|entry| entry.file_type().is_dir()) {
                    walk.skip_current_dir();
                }
                continue;
            }
            let entry = entry?;
            if entry.file_type().is_dir() {
                continue;
            }
            ensure!(entry.file_type().is_file(), "{name} is neither a file nor a folder");
            let (path, bytes) = (entry.path().canonicalize()?, entry.metadata()?.len());
            ensure!(
                bytes <= MAX_MODEL_FILE_BYTES as u64,
                "{name} is over {} MiB; split it",
                MAX_MODEL_FILE_BYTES >> 20
            );
            let is_elsewhere = path != home && path != home.join(&name);
            files.shown.push(ModelFile { name, is_elsewhere, path, bytes });
        }
        ensure!(!files.shown.is_empty(), "a model needs at least one file that is not hidden");
        Ok(files)
    }
}

fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".") || LITTER.iter().any(|litter| name.eq_ignore_ascii_case(litter))
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    fn folder_of(names: &[&str]) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        for path in names.iter().map(|name| folder.path().join(name)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "x").unwrap();
        }
        folder
    }

    fn names(path: &Path) -> (Vec<String>, Vec<String>) {
        let files = ModelFiles::at(path).unwrap();
        (files.shown.into_iter().map(|file| file.name).collect(), files.hidden)
    }

    #[test]
    fn hidden_files_are_left_out_at_every_depth() {
        let folder =
            folder_of(&[".env", ".git/config", "Data/.DS_Store", "Data/weights", "a.json", "thumbs.db"]);
        symlink("nowhere", folder.path().join(".#a.json")).unwrap();
        let (shown, hidden) = names(folder.path());
        assert_eq!(shown, ["Data/weights", "a.json"]);
        assert_eq!(hidden, [".#a.json", ".env", ".git", "Data/.DS_Store", "thumbs.db"]);
    }

    #[test]
    fn a_file_that_no_phone_would_download_is_refused() {
        let folder = folder_of(&["weights"]);
        for (length, is_taken) in [(64 << 20, true), ((64 << 20) + 1, false)] {
            fs::File::create(folder.path().join("weights")).unwrap().set_len(length).unwrap();
            assert_eq!(ModelFiles::at(folder.path()).is_ok(), is_taken);
        }
    }

    #[test]
    fn a_single_file_is_a_model_unless_it_is_hidden() {
        let folder = folder_of(&[".cache/model.tflite", ".cache/other", ".env"]);
        assert_eq!(names(&folder.path().join(".cache/model.tflite")).0, ["model.tflite"]);
        assert_eq!(names(&folder.path().join(".cache")).0, ["model.tflite", "other"]);
        assert!(ModelFiles::at(&folder.path().join(".env")).is_err());
    }

    #[test]
    fn a_link_to_a_hidden_file_of_the_same_folder_shows_where_it_leads() {
        let folder = folder_of(&[".env", "weights"]);
        symlink(".env", folder.path().join("settings")).unwrap();
        let files = ModelFiles::at(folder.path()).unwrap().shown;
        assert!(
            files.iter().map(|it| (&*it.name, it.is_elsewhere)).eq([("settings", true), ("weights", false)])
        );
        assert!(!ModelFiles::at(&folder.path().join("weights")).unwrap().shown[0].is_elsewhere);
    }

    #[test]
    fn a_link_is_followed_and_a_loop_is_refused() {
        let folder = folder_of(&["blobs/1234", "model/own"]);
        let model = folder.path().join("model");
        symlink("../blobs/1234", model.join("weights")).unwrap();
        let files = ModelFiles::at(&model).unwrap().shown;
        assert!(files.iter().map(|it| (&*it.name, it.is_elsewhere)).eq([("own", false), ("weights", true)]));
        symlink(".", model.join("again")).unwrap();
        assert!(ModelFiles::at(&model).is_err_and(|error| error.to_string().contains("loop")));
    }
}
