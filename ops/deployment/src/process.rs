//! Running one node: `tally run`, in a process group of its own.

use std::{
    env,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::{
    process::{Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process_group, waitid},
    thread::{CpuSet, sched_setaffinity},
};

use crate::{MachineFolder, Node, Role, Usage, kernel::Stat};

/// How long a node has to end after SIGTERM.
const STOP_GRACE: Duration = Duration::from_secs(10);
/// A killed process ends at once, unless it is waiting for a disk.
const KILL_WAIT: Duration = Duration::from_secs(30);
const LOG_TAIL_BYTES: u64 = 8192;
const LOG_TAIL_LINES: usize = 8;

/// The programs that nodes run.
#[derive(Clone, Debug)]
pub struct Binaries {
    /// `tally`.
    pub tally: PathBuf,
    /// What chips launch, unless their machine has a [build of its own](MachineFolder::own_build).
    pub aggregator: PathBuf,
}

/// A node on this host, running or not. It is killed when this is dropped, or when this process ends in any way.
/// The methods that end it block until its ports and its data folder are free.
pub struct Process {
    node: Node,
    folder: MachineFolder,
    state: Mutex<State>,
}

/// Runs on the thread that is about to launch a node, which inherits that thread's settings.
type Preparation = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;

struct State {
    binaries: Binaries,
    cpus: Option<CpuSet>,
    preparation: Option<Preparation>,
    running: Option<Running>,
    dismissed: bool,
    /// By starts that are over.
    used: Usage,
}

/// One start. The child is reaped last of all, so that until then its group's number is nobody else's.
struct Running {
    child: Child,
    used: Usage,
    _parent_thread: mpsc::Sender<()>,
}

const LAB: &str = "tally-lab";

impl Binaries {
    /// `tally`, and the `tally-aggregator` in the same folder.
    pub fn beside(tally: impl Into<PathBuf>) -> Self {
        let tally = tally.into();
        Self { aggregator: tally.with_file_name("tally-aggregator"), tally }
    }

    /// For when this program is `tally` or `tally-lab`.
    pub fn current() -> Result<Self> {
        let program = env::current_exe().context("cannot tell where this program is")?;
        Ok(Self::beside(if program.ends_with(LAB) { program.with_file_name("tally") } else { program }))
    }

    /// Where `tally-lab` is, if it is installed. Servers do not need it.
    pub fn lab(&self) -> PathBuf {
        self.tally.with_file_name(LAB)
    }
}

impl Process {
    /// Not yet started.
    pub fn new(node: Node, folder: MachineFolder, binaries: Binaries) -> Self {
        let state = State {
            binaries,
            cpus: None,
            preparation: None,
            running: None,
            dismissed: false,
            used: Usage::default(),
        };
        Self { node, folder, state: Mutex::new(state) }
    }

    /// Which node it is.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// See [`MachineFolder::data`].
    pub fn data_folder(&self) -> PathBuf {
        self.folder.data(self.node.role)
    }

    /// Where the output of all its starts goes.
    pub fn log_path(&self) -> PathBuf {
        self.folder.log(self.node.role)
    }

    /// From its next start, it runs only on these CPUs.
    pub fn pin(&self, cpus: &[usize]) -> Result<()> {
        ensure!(!cpus.is_empty() && cpus.iter().all(|cpu| *cpu < CpuSet::MAX_CPU), "no such CPUs: {cpus:?}");
        let mut set = CpuSet::new();
        cpus.iter().for_each(|cpu| set.set(*cpu));
        self.state().cpus = Some(set);
        Ok(())
    }

    /// From its next start, the thread that launches it first calls `prepare`. Tests give it another disk this way.
    pub fn prepare_with(&self, prepare: impl Fn() -> io::Result<()> + Send + Sync + 'static) {
        self.state().preparation = Some(Arc::new(prepare));
    }

    /// From its next start, it runs these programs.
    pub fn set_binaries(&self, binaries: Binaries) {
        self.state().binaries = binaries;
    }

    /// Starts it, unless it is running or dismissed. It will not be ready yet.
    pub fn start(&self) -> Result<()> {
        let mut state = self.state();
        if !state.dismissed && state.running.as_ref().is_none_or(|running| running.ending().is_some()) {
            state.kill();
            let running = self
                .command(&state.binaries)
                .and_then(|command| spawn(command, state.cpus, state.preparation.clone()));
            state.running = Some(running.with_context(|| format!("cannot start {}", self.node.name))?);
        }
        Ok(())
    }

    /// Kills it, as a power cut would, though the kernel keeps what it had written.
    pub fn kill(&self) {
        self.state().kill();
    }

    /// Asks it to end, and kills it if it has not in a few seconds.
    pub fn stop(&self) {
        let mut state = self.state();
        if let Some(running) = &mut state.running {
            running.measure();
            running.signal(Signal::TERM);
            running.signal(Signal::CONT);
            wait_until(STOP_GRACE, || running.ending().is_some());
        }
        state.kill();
    }

    /// Stops it for good, unless it is one of `nodes` and listens where that does.
    pub fn dismiss_unless_among(&self, nodes: &[Node]) {
        if !nodes.iter().any(|node| node.is_in_place_of(&self.node)) {
            self.state().dismissed = true;
            self.stop();
        }
    }

    /// Whether it has been stopped for good.
    pub fn is_dismissed(&self) -> bool {
        self.state().dismissed
    }

    /// Kills it and starts it.
    pub fn restart(&self) -> Result<()> {
        self.kill();
        self.start()
    }

    /// Freezes it with its sockets open.
    pub fn pause(&self) {
        self.state().running.iter().for_each(|running| running.signal(Signal::STOP));
    }

    /// Undoes [`pause`](Self::pause).
    pub fn resume(&self) {
        self.state().running.iter().for_each(|running| running.signal(Signal::CONT));
    }

    /// The id of its first process and of its process group, if it is running or paused.
    pub fn pid(&self) -> Option<u32> {
        let state = self.state();
        state.running.as_ref().filter(|running| running.ending().is_none()).map(|running| running.child.id())
    }

    /// Fails, quoting its log, if it has ended without being told to from here.
    pub fn check_alive(&self) -> Result<()> {
        let ending = self.state().running.as_ref().and_then(Running::ending);
        ending.map_or(Ok(()), |ending| Err(anyhow!("{}", self.quote(&ending))))
    }

    /// What it has used so far, the chip's child and earlier starts included.
    pub fn usage(&self) -> Usage {
        let mut state = self.state();
        let present = state.running.as_mut().map(Running::measure).unwrap_or_default();
        state.used.then(present)
    }

    /// The memory that it holds now, the chip's child included.
    pub fn resident_bytes(&self) -> u64 {
        let members = self.state().running.as_ref().map(|running| Stat::of_group(running.group()));
        members.iter().flatten().filter_map(Stat::resident_bytes).sum()
    }

    /// How many bytes it has read from files in this start, the chip's child included.
    pub fn bytes_read(&self) -> u64 {
        let members = self.state().running.as_ref().map(|running| Stat::of_group(running.group()));
        members.iter().flatten().filter_map(Stat::bytes_read).sum()
    }

    /// How often it has touched new memory in this start, the chip's child included.
    pub fn page_faults(&self) -> u64 {
        let members = self.state().running.as_ref().map(|running| Stat::of_group(running.group()));
        members.iter().flatten().map(|stat| stat.page_faults).sum()
    }

    /// The last lines of its log, indented for quoting in an error.
    pub fn log_tail(&self) -> String {
        let tail = self.folder.log_tail(self.node.role);
        let lines: Vec<_> = tail.lines().map(|line| format!("\n    | {line}")).collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].concat()
    }

    /// A sentence about it, with the end of its log as evidence.
    pub(crate) fn quote(&self, predicate: &str) -> String {
        format!("{} {predicate}. Its log is {}{}", self.node.name, self.log_path().display(), self.log_tail())
    }

    fn command(&self, binaries: &Binaries) -> Result<Command> {
        let (role, log_path) = (self.node.role, self.log_path());
        let log = fs::create_dir_all(log_path.with_file_name(""))
            .and_then(|()| File::options().create(true).append(true).open(&log_path));
        let mut command = Command::new(&binaries.tally);
        command.args(["run", role.name()]).arg(self.folder.config(role));
        if role == Role::Aggregator && !self.folder.own_build().exists() {
            command.arg("--aggregator").arg(&binaries.aggregator);
        }
        command.stdin(Stdio::null()).process_group(0);
        match log {
            Ok(log) => _ = command.stdout(log.try_clone()?).stderr(log),
            // A front or a relay serves without its disk.
            Err(why) => eprintln!(
                "{} logs here, since it cannot write to {}: {why}",
                self.node.name,
                log_path.display()
            ),
        }
        Ok(command)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

impl State {
    fn kill(&mut self) {
        let Some(mut running) = self.running.take() else { return };
        // Frozen first, so that it neither runs while it is measured nor after.
        running.signal(Signal::STOP);
        self.used = self.used.then(running.measure());
        running.signal(Signal::KILL);
        if wait_until(KILL_WAIT, || Stat::of_group(running.group()).iter().all(|member| member.ended)) {
            running.child.wait().ok();
        }
    }
}

impl Running {
    fn group(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    fn signal(&self, signal: Signal) {
        // It fails only if every member has ended.
        kill_process_group(self.group(), signal).ok();
    }

    fn measure(&mut self) -> Usage {
        self.used = self.used.max(Usage::of_group(self.group()));
        self.used
    }

    fn ending(&self) -> Option<String> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = waitid(WaitId::Pid(self.group()), options).ok()??;
        let exited = status.exit_status().map(|code| format!("exited with status {code}"));
        exited.or(status.terminating_signal().map(|signal| format!("was killed by signal {signal}")))
    }
}

/// The kernel sends the parent-death signal when the parent *thread* ends, and a child inherits that thread's
/// CPUs. So each child gets a thread of its own, which lasts as long as its [`Running`].
fn spawn(mut command: Command, cpus: Option<CpuSet>, preparation: Option<Preparation>) -> Result<Running> {
    let parent = getpid();
    let die_with_parent = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    #[allow(unsafe_code)]
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
    unsafe {
        command.pre_exec(die_with_parent)
    };
    let ((report, spawned), (parent_thread, dropped)) = (mpsc::channel(), mpsc::channel::<()>());
    thread::Builder::new().name("parent".to_owned()).spawn(move || {
        let pinned =
            cpus.map_or(Ok(()), |cpus| sched_setaffinity(None, &cpus)).context("cannot use those CPUs");
        let program = command.get_program().display().to_string();
        let prepared = pinned.and_then(|()| Ok(preparation.map_or(Ok(()), |prepare| prepare())?));
        report.send(prepared.and_then(|()| command.spawn().context(program))).ok();
        dropped.recv().ok();
    })?;
    Ok(Running { child: spawned.recv()??, used: Usage::default(), _parent_thread: parent_thread })
}

fn wait_until(limit: Duration, mut done: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while !done() {
        if Instant::now() > deadline {
            return false;
        }
        thread::sleep(Duration::from_millis(2));
    }
    true
}

pub(crate) fn read_tail(path: &Path) -> io::Result<String> {
    let (mut file, mut tail) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    file.take(LOG_TAIL_BYTES).read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).into_owned())
}
