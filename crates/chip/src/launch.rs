//! Running a program on a chip, so that the two live and die as one.

use std::{
    fs, io,
    os::{fd::OwnedFd, unix::process::ExitStatusExt},
    path::{Path, PathBuf},
    process::ExitStatus,
};

use anyhow::{Context, ensure};
use attest::bus::MAX_CONFIGURATION;
use rustix::{
    io::Errno,
    process::{self, DumpableBehavior, Pid, Signal},
};
use serde::{Deserialize, Serialize};
use tokio::{
    process::{Child, Command},
    signal::unix::{SignalKind, signal},
};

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
    /// The host configuration, which is handed over unmeasured.
    pub host: PathBuf,
}

/// Launches the program and serves it until it ends. If it fails, this whole process exits with its
/// status (128 plus the number of a fatal signal, as in a shell).
///
/// The program has no arguments and an empty environment, and shares our output, working directory
/// and process group. SIGTERM and SIGINT are passed on. It is killed when the calling thread ends,
/// however that happens.
pub async fn run(config: Config) -> anyhow::Result<()> {
    // A core dump of this process would hold the chip's secret.
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    // Caught from before the launch, so that one which arrives meanwhile is passed on too.
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut program = launch(&config)?;
    let status = loop {
        let signal = tokio::select! {
            status = program.wait() => break status?,
            _ = terminate.recv() => Signal::TERM,
            _ = interrupt.recv() => Signal::INT,
        };
        // It has an id only until we have waited for it, so this cannot hit a stranger.
        if let Some(id) = program.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            process::kill_process(id, signal)?;
        }
    };
    if status.success() { Ok(()) } else { std::process::exit(exit_code(status)) }
}

fn launch(config: &Config) -> anyhow::Result<Child> {
    let binary = config.binary.display();
    let image = Image::load(&config.binary).with_context(|| format!("cannot load the binary {binary}"))?;
    let (trust, host) = (configuration("trust", &config.trust)?, configuration("host", &config.host)?);
    let socket = config.chip.attach(image.measurement, trust, host)?;

    let mut command = Command::new(image.path());
    // The environment could load other code into the program (LD_PRELOAD), or change what it does.
    command.arg0(&config.binary).env_clear().stdin(OwnedFd::from(socket)).kill_on_drop(true);
    let chip = process::getpid();
    #[allow(unsafe_code)]
    // SAFETY: between fork and exec this only makes two system calls. It neither allocates nor locks.
    unsafe {
        command.pre_exec(move || die_with(chip));
    }
    command.spawn().with_context(|| format!("cannot execute {binary}; was it built for this machine?"))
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

fn exit_code(status: ExitStatus) -> i32 {
    status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or_default())
}
