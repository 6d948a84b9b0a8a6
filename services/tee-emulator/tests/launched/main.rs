//! Real chip processes launching a real program. This one binary plays all three parts.

mod program;

use std::{
    env, fs,
    io::{BufRead, BufReader, Write},
    net::Shutdown,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use attest::QuoteError;
use libtest_mimic::{Arguments, Trial};
use program::{QUOTED, REFUSED, Report, Task, vendor};
use rustix::process::{Pid, Signal, kill_process};
use tee_emulator::{Chip, Config};
use tempfile::TempDir;
use tlog::Hash;

const TRUST: &[u8] = b"the genuine witnesses";

macro_rules! trials {
    ($($test:ident),* $(,)?) => {
        vec![$(Trial::test(stringify!($test), || Ok($test()))),*]
    };
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = env::args().collect();
    if arguments[0].ends_with("program") {
        return program::main();
    }
    if arguments[0] == "chip" {
        return tokio::runtime::Runtime::new()?.block_on(host(serde_json::from_str(&arguments[1])?));
    }
    let trials = trials![
        a_program_is_measured_and_gets_the_same_key_after_a_restart,
        a_program_is_shielded_from_its_host,
        a1_a_build_altered_in_one_byte_is_refused_and_cannot_unseal,
        a2_the_genuine_build_with_other_witnesses_is_refused_and_cannot_unseal,
        a_program_ignores_the_signals_that_ask_its_host_to_stop,
        even_a_paused_program_dies_with_its_chip,
        a_program_run_without_a_chip_says_what_to_do,
        a_script_is_not_launched,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit()
}

/// Launches the program, gives it its task, prints its report, and exits as it does.
async fn host(config: Config) -> anyhow::Result<()> {
    let (mut program, mut socket) = tee_emulator::launch(&config)?;
    socket.write_all(&fs::read(&config.host)?)?;
    socket.shutdown(Shutdown::Write)?;
    println!("{}", BufReader::new(socket).lines().next().transpose()?.unwrap_or_default());
    std::process::exit(program.wait().await?.code().unwrap_or(-1))
}

fn a_program_is_measured_and_gets_the_same_key_after_a_restart() {
    let chip = vendor().make_chip();
    let first = Running::start(&chip, &genuine(), TRUST, Task::Listen);
    assert_eq!(first.attested(), Ok(Hash::of(&genuine())));
    assert_eq!(first.report.trust, TRUST);
    // Another path and another host configuration change nothing.
    let second = Running::start(&chip, &genuine(), TRUST, Task::Exit(0));
    assert_eq!(first.report.sealing_key, second.report.sealing_key);

    let mut elsewhere =
        Running::start(&vendor().make_chip(), &genuine(), TRUST, Task::Call(first.report.address));
    assert_ne!(first.report.sealing_key, elsewhere.report.sealing_key);
    assert_eq!(elsewhere.status(), Some(0));
}

fn a_program_is_shielded_from_its_host() {
    let running = Running::start(&vendor().make_chip(), &genuine(), TRUST, Task::Listen);
    assert_eq!(running.report.environment, [""; 0]);
    assert!(!running.report.can_dump_core);
    assert_eq!(running.report.group, running.chip.id().cast_signed());
}

fn a1_a_build_altered_in_one_byte_is_refused_and_cannot_unseal() {
    let mut altered = genuine();
    // Padding in the ELF header, so that the program still runs.
    altered[15] ^= 1;
    let chip = vendor().make_chip();
    let honest = Running::start(&chip, &genuine(), TRUST, Task::Listen);
    let mut rogue = Running::start(&chip, &altered, TRUST, Task::Call(honest.report.address));
    assert_eq!(rogue.attested(), Ok(Hash::of(&altered)));
    assert_ne!(rogue.report.sealing_key, honest.report.sealing_key);
    assert_eq!(rogue.status(), Some(REFUSED));
}

fn a2_the_genuine_build_with_other_witnesses_is_refused_and_cannot_unseal() {
    let chip = vendor().make_chip();
    let honest = Running::start(&chip, &genuine(), TRUST, Task::Listen);
    let mut rogue =
        Running::start(&chip, &genuine(), b"his own witnesses", Task::Call(honest.report.address));
    assert!(matches!(rogue.attested(), Err(QuoteError::OtherTrust { .. })));
    assert_ne!(rogue.report.sealing_key, honest.report.sealing_key);
    assert_eq!(rogue.status(), Some(REFUSED));
}

fn a_program_ignores_the_signals_that_ask_its_host_to_stop() {
    let running = Running::start(&vendor().make_chip(), &genuine(), TRUST, Task::Listen);
    for signal in [Signal::TERM, Signal::INT] {
        kill_process(Pid::from_raw(running.report.id).unwrap(), signal).unwrap();
    }
    let mut caller =
        Running::start(&vendor().make_chip(), &genuine(), TRUST, Task::Call(running.report.address));
    assert_eq!(caller.status(), Some(0));
}

fn even_a_paused_program_dies_with_its_chip() {
    let folder = TempDir::new().unwrap();
    // In our own process group: the kernel itself hangs up on a paused group that loses its parent.
    let command = chip_command(folder.path(), &vendor().make_chip(), &genuine(), TRUST, Task::Listen);
    let mut running = Running::spawn(command, folder);
    let id = running.report.id;
    let state = || {
        let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    };
    kill_process(Pid::from_raw(id).unwrap(), Signal::STOP).unwrap();
    eventually("the program is paused", || state() == Some('T'));
    running.chip.kill().unwrap();
    eventually("the program is dead", || matches!(state(), None | Some('Z')));
}

fn a_program_run_without_a_chip_says_what_to_do() {
    let output =
        Command::new(env::current_exe().unwrap()).arg0("program").stdin(Stdio::null()).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("runs only on a chip"));
}

fn a_script_is_not_launched() {
    let folder = TempDir::new().unwrap();
    let mut command =
        chip_command(folder.path(), &vendor().make_chip(), b"#!/bin/sh\n", TRUST, Task::Exit(0));
    assert!(String::from_utf8_lossy(&command.output().unwrap().stderr).contains("not an ELF executable"));
}

/// A chip process and its program. Dropping it kills both.
struct Running {
    chip: Child,
    report: Report,
    _folder: TempDir,
}

impl Running {
    fn start(chip: &Chip, binary: &[u8], trust: &[u8], task: Task) -> Self {
        let folder = TempDir::new().unwrap();
        let mut command = chip_command(folder.path(), chip, binary, trust, task);
        command.process_group(0);
        Self::spawn(command, folder)
    }

    fn spawn(mut command: Command, folder: TempDir) -> Self {
        let mut chip = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(chip.stdout.take().unwrap()).read_line(&mut line).unwrap();
        Self { chip, report: serde_json::from_str(&line).unwrap(), _folder: folder }
    }

    /// What a phone would make of the program's quote.
    fn attested(&self) -> Result<Hash, QuoteError> {
        Ok(self.report.quote.verify(&vendor().key(), &Hash::of(TRUST), &QUOTED)?.measurement())
    }

    fn status(&mut self) -> Option<i32> {
        eventually("the chip has exited", || self.chip.try_wait().unwrap().is_some());
        self.chip.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.chip.kill().and_then(|()| self.chip.wait());
    }
}

fn chip_command(folder: &Path, chip: &Chip, binary: &[u8], trust: &[u8], task: Task) -> Command {
    let file = |name, bytes: &[u8]| {
        fs::write(folder.join(name), bytes).unwrap();
        folder.join(name)
    };
    let config = Config {
        chip: chip.clone(),
        binary: file("program", binary),
        trust: file("trust", trust),
        host: file("host", &serde_json::to_vec(&task).unwrap()),
    };
    let mut command = Command::new(env::current_exe().unwrap());
    command.arg0("chip").arg(serde_json::to_string(&config).unwrap()).env("LD_PRELOAD", "");
    command
}

fn genuine() -> Vec<u8> {
    fs::read(env::current_exe().unwrap()).unwrap()
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}
