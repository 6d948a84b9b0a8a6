//! Running a program on a chip, so that the two live and die as one.

use std::{
    fs, io,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use attest::bus::MAX_CONFIGURATION;
use rustix::{
    io::Errno,
    process::{self, DumpableBehavior, Pid, Signal},
};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};

use crate::{Chip, image::Image};

/// One chip, and what it is to run. It holds the chip's secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The chip.
    pub chip: Chip,
    /// The program, whose hash is its measurement.
    pub binary: PathBuf,
    /// The trust configuration. Its exact bytes are hashed into every quote and the sealing key.
    pub trust: PathBuf,
    /// The configuration of the program's host. The chip does not read it.
    pub host: PathBuf,
}

/// Launches the program, which is killed when the result is dropped or the calling thread ends, however that happens.
/// Also returns the host's end of the socket that is the program's standard output.
///
/// The program has no arguments and an empty environment, and shares our standard error, working directory and process
/// group. It ignores SIGTERM and SIGINT, since its host still needs it while it shuts down.
pub fn launch(config: &Config) -> anyhow::Result<(Child, UnixStream)> {
    // A core dump of this process would hold the chip's secret.
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    let binary = config.binary.display();
    let image = Image::load(&config.binary).with_context(|| format!("cannot load the binary {binary}"))?;
    let to_chip = config.chip.attach(image.measurement, configuration("trust", &config.trust)?)?;
    let (to_program, to_host) = UnixStream::pair()?;

    let mut command = Command::new(image.path());
    // The environment could load other code into the program (LD_PRELOAD), or change what it does.
    command.arg0(&config.binary).env_clear().kill_on_drop(true);
    command.stdin(OwnedFd::from(to_chip)).stdout(OwnedFd::from(to_host));
    let chip = process::getpid();
    #[allow(unsafe_code)]
    // SAFETY: between fork and exec this only makes four system calls. It neither allocates nor locks.
    unsafe {
        command.pre_exec(move || {
            libc::signal(libc::SIGTERM, libc::SIG_IGN);
            libc::signal(libc::SIGINT, libc::SIG_IGN);
            die_with(chip)
        });
    }
    let program = command
        .spawn()
        .with_context(|| format!("cannot execute {binary}; was it built for this machine?"))?;
    Ok((program, to_program))
}

fn die_with(chip: Pid) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // The chip may have died just before we asked.
    if process::getppid() == Some(chip) { Ok(()) } else { Err(Errno::SRCH.into()) }
}

fn configuration(kind: &str, path: &Path) -> anyhow::Result<Vec<u8>> {
    let name = format!("the {kind} configuration {}", path.display());
    let bytes = fs::read(path).with_context(|| format!("cannot read {name}"))?;
    ensure!(bytes.len() <= MAX_CONFIGURATION, "{name} is longer than the {MAX_CONFIGURATION} bytes allowed");
    Ok(bytes)
}
