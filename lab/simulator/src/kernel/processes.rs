//! Starting, pausing and ending processes, and reading what they log.

use std::{collections::BTreeMap, ffi::c_int, mem, ptr, time::Duration};

use rand::RngExt;

use super::{
    Kernel, MachineId, Random,
    arguments::zeroed,
    descriptors::{DescriptionId, Object},
    disk::{InodeId, ROOT},
    kernel, print,
    statics::Values,
    threads::{self, ThreadId},
};

pub(super) type ProcessId = usize;

type SignalHandler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut ());

pub(super) struct Process {
    pub machine: MachineId,
    pub threads: Vec<ThreadId>,
    pub descriptors: BTreeMap<i32, DescriptionId>,
    pub working_folder: InodeId,
    pub statics: Values,
    /// If it is paused: the threads that would have run meanwhile.
    pub held_by_a_pause: Option<Vec<ThreadId>>,
    pub on_sigterm: Option<SignalHandler>,
    has_had_sigterm: bool,
    unfinished_line: Vec<u8>,
    ending: Option<Ending>,
}

/// How a machine is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Its process is killed. Its peers see their connections close, and its unsynced writes survive.
    Kill,
    /// It falls silent, and any part of its unsynced writes is lost.
    PowerCut,
}

impl Stop {
    /// Either.
    pub fn any(random: &mut Random) -> Self {
        if random.random() { Self::Kill } else { Self::PowerCut }
    }
}

/// How a process ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// From outside.
    Stopped,
    /// Its main function succeeded.
    Finished,
    /// Its main function failed, with this message.
    Failed(String),
}

/// A thread that is in [`wait_for_line`].
pub(super) struct Listener {
    thread: ThreadId,
    phrases: Vec<&'static str>,
    speaker: Option<(MachineId, &'static str)>,
}

/// Waits until some process logs a line that holds `phrase`, and returns its machine. A change to a folder counts as a line,
/// such as `names FOLDER/FILE` or `removes FOLDER/FILE`.
pub fn wait_for_line(phrase: &'static str, limit: Duration) -> Option<MachineId> {
    wait_for_any_line(vec![phrase], limit).map(|(machine, _)| machine)
}

/// The same for any of `phrases`. It also returns the one that it found.
pub fn wait_for_any_line(phrases: Vec<&'static str>, limit: Duration) -> Option<(MachineId, &'static str)> {
    let deadline = {
        let mut kernel = kernel();
        kernel.listening_for = Some(Listener { thread: kernel.current_thread(), phrases, speaker: None });
        kernel.now + limit
    };
    threads::wait(Some(deadline));
    kernel().listening_for.take()?.speaker
}

impl Kernel {
    /// Powers the machine, and starts a process that runs `main`. The machine must not be running one.
    pub fn start(&mut self, machine: MachineId, main: impl FnOnce() -> anyhow::Result<()> + 'static) {
        assert!(!self.is_running(machine), "a machine runs one process at a time");
        let id = self.processes.len();
        self.processes.push(Process {
            machine,
            threads: Vec::new(),
            descriptors: BTreeMap::new(),
            working_folder: ROOT,
            statics: self.statics.initial(),
            held_by_a_pause: None,
            on_sigterm: None,
            has_had_sigterm: false,
            unfinished_line: Vec::new(),
            ending: None,
        });
        for _standard_stream in 0..3 {
            let log = self.describe(Object::Log, false);
            self.give_descriptor(id, log, 0);
        }
        (self.machines[machine].process, self.machines[machine].is_off) = (Some(id), false);
        self.spawn_thread(id, move || {
            let ending =
                main().map_or_else(|error| Ending::Failed(format!("{error:#}")), |()| Ending::Finished);
            end_this_process(ending)
        });
    }

    /// Whether the machine has a process that has not ended, though it may be paused.
    pub fn is_running(&self, machine: MachineId) -> bool {
        self.live_process(machine).is_some()
    }

    /// Whether its process has had SIGTERM, and is still finishing its work.
    pub fn is_terminating(&self, machine: MachineId) -> bool {
        self.live_process(machine).is_some_and(|process| self.processes[process].has_had_sigterm)
    }

    /// How the machine's latest process ended, if it has.
    pub fn ending(&self, machine: MachineId) -> Option<Ending> {
        self.processes[self.machines[machine].process?].ending.clone()
    }

    /// Stops the machine at once.
    pub fn stop(&mut self, machine: MachineId, how: Stop) {
        self.machines[machine].crash_countdown = None;
        if how == Stop::PowerCut {
            self.machines[machine].is_off = true;
            self.forget_connections(machine);
            self.inodes.lose_power(machine, &mut self.random);
        }
        if let Some(process) = self.live_process(machine) {
            self.end_process(process, Ending::Stopped);
        }
    }

    /// Sends SIGTERM to the machine's process.
    pub fn terminate(&mut self, machine: MachineId) {
        let Some(process) = self.live_process(machine) else { return };
        self.processes[process].has_had_sigterm = true;
        match self.processes[process].on_sigterm {
            Some(handler) => {
                self.spawn_thread(process, move || handler(libc::SIGTERM, &mut zeroed(), ptr::null_mut()));
            }
            None => self.end_process(process, Ending::Stopped),
        }
    }

    /// Freezes the machine's process. Its connections stay open, and fill up.
    pub fn pause(&mut self, machine: MachineId) {
        if let Some(process) = self.live_process(machine) {
            self.processes[process].held_by_a_pause.get_or_insert_default();
        }
    }

    /// Undoes [`pause`](Self::pause).
    pub fn resume(&mut self, machine: MachineId) {
        let held =
            self.live_process(machine).and_then(|process| self.processes[process].held_by_a_pause.take());
        held.into_iter().flatten().for_each(|thread| self.wake(thread));
    }

    pub(super) fn current_machine(&self) -> MachineId {
        self.processes[self.current_process()].machine
    }

    /// Takes what the current process writes to its standard output or error.
    pub(super) fn log(&mut self, bytes: &[u8]) {
        let process = self.current_process();
        for piece in bytes.split_inclusive(|byte| *byte == b'\n') {
            self.processes[process].unfinished_line.extend(piece);
            if piece.ends_with(b"\n") {
                let line = mem::take(&mut self.processes[process].unfinished_line);
                self.log_line(self.current_machine(), String::from_utf8_lossy(&line).trim());
            }
        }
    }

    pub(super) fn log_line(&mut self, machine: MachineId, line: &str) {
        self.machines[machine].log.push(line.to_owned());
        if self.prints_log {
            print(&format!("{:9.4}  {:<16} {line}\n", self.now.as_secs_f64(), self.machines[machine].name));
        }
        self.tell_listener(machine, line);
    }

    /// Tells [`wait_for_line`] what the current process has done to the file at `path`.
    pub(super) fn tell_of_file(&mut self, verb: &str, path: &str) {
        if self.listening_for.is_some() {
            let from = path.rmatch_indices('/').nth(1).map_or(0, |(at, _)| at + 1);
            self.tell_listener(self.current_machine(), &format!("{verb} {}", &path[from..]));
        }
    }

    fn tell_listener(&mut self, machine: MachineId, line: &str) {
        if let Some(listener) = self.listening_for.as_mut().filter(|it| it.speaker.is_none())
            && let Some(phrase) = listener.phrases.iter().find(|phrase| line.contains(**phrase))
        {
            listener.speaker = Some((machine, phrase));
            let thread = listener.thread;
            self.wake(thread);
        }
    }

    fn live_process(&self, machine: MachineId) -> Option<ProcessId> {
        self.machines[machine].process.filter(|process| self.processes[*process].ending.is_none())
    }

    fn end_process(&mut self, id: ProcessId, ending: Ending) {
        if let Ending::Failed(why) = &ending {
            self.log_line(self.processes[id].machine, &format!("exited: {why}"));
        }
        self.processes[id].ending = Some(ending);
        for thread in mem::take(&mut self.processes[id].threads) {
            self.end_thread(thread);
        }
        for description in mem::take(&mut self.processes[id].descriptors).into_values() {
            self.release(description);
        }
    }
}

pub(super) fn end_this_process(ending: Ending) -> ! {
    let process = kernel().current_process();
    kernel().end_process(process, ending);
    never_run_again()
}

/// For a thread whose process has just ended.
pub(super) fn never_run_again() -> ! {
    threads::wait(None);
    unreachable!("the threads of a process end with it")
}
