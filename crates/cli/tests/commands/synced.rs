//! Power cuts that lose whatever a node had not synced, be it bytes or a file's name.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use deployment::{Binaries, Process};

use crate::site::TALLY;

/// A node whose syncs are watched by `planted-bugs/rig/platter.rs`. Its data folder must have none inside it.
pub struct Watched<'a> {
    process: &'a Process,
    platter: PathBuf,
}

impl<'a> Watched<'a> {
    /// Starts `process` again, on an empty disk. `scratch` is a new folder.
    pub fn start(process: &'a Process, scratch: &Path) -> Self {
        let [platter, library, script, program] =
            ["platter", "platter.so", "script", "tally"].map(|name| scratch.join(name));
        fs::create_dir_all(&platter).unwrap();
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../planted-bugs/rig/platter.rs");
        succeed(
            Command::new("rustc")
                .args(["--edition=2024", "--crate-type=cdylib", "-o"])
                .args([&library, &source]),
        );
        let text = format!("#!/bin/sh\nPLATTER={platter:?} LD_PRELOAD={library:?} exec {TALLY:?} \"$@\"\n");
        fs::write(&script, text).unwrap();
        // A file that we wrote ourselves could still be open in another test's child, and so refuse to run.
        succeed(Command::new("install").args([&script, &program]));

        process.kill();
        fs::remove_dir_all(process.data_folder()).unwrap();
        process.set_binaries(Binaries { tally: program, ..Binaries::beside(TALLY) });
        process.start().unwrap();
        Self { process, platter }
    }

    /// Kills the node, leaves its folder as it was last synced, and starts it.
    pub fn cut_power(&self) {
        self.process.kill();
        let folder = self.process.data_folder();
        let names = String::from_utf8(self.as_synced(&folder)).unwrap();
        for file in fs::read_dir(&folder).unwrap().map(Result::unwrap) {
            if names.lines().any(|name| file.file_name() == name) {
                fs::write(file.path(), self.as_synced(&file.path())).unwrap();
            } else {
                fs::remove_file(file.path()).unwrap();
            }
        }
        self.process.start().unwrap();
    }

    fn as_synced(&self, path: &Path) -> Vec<u8> {
        fs::read(self.platter.join(path.metadata().unwrap().ino().to_string())).unwrap_or_default()
    }
}

fn succeed(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}
