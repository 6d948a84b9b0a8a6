//! Threads, as coroutines that take turns; and time, which passes when none of them can run.

use std::{
    collections::{BTreeMap, VecDeque},
    ffi::{c_int, c_void},
    ptr,
    time::Duration,
};

use anyhow::Result;
use corosensei::{Coroutine, CoroutineResult, Yielder, stack::DefaultStack};
use rand::RngExt;

use super::{
    Kernel, Outcome, Timer, TimerId,
    arguments::Arguments,
    kernel,
    processes::ProcessId,
    thread_locals::{self, Template},
};

const STACK_BYTES: usize = 4 << 20;

/// One time in so many, a thread that is ready has to wait for a core.
const LATE_WAKES: u32 = 32;
const LATE_WAKES_IF_STARVED: u32 = 3;

pub(super) type ThreadId = usize;

type Destructor = (unsafe extern "C" fn(*mut c_void), *mut c_void);

pub(super) struct Scheduler {
    threads: Vec<Thread>,
    ready: Vec<ThreadId>,
    current: ThreadId,
    /// The process whose statics are in place.
    loaded: Option<ProcessId>,
    futexes: BTreeMap<(ProcessId, usize), VecDeque<ThreadId>>,
    template: Template,
    spare_stacks: Vec<DefaultStack>,
}

struct Thread {
    process: ProcessId,
    /// `None` while it runs, and once it has ended.
    coroutine: Option<Coroutine<(), (), ()>>,
    yielder: *const Yielder<(), ()>,
    thread_locals: usize,
    destructors: Vec<Destructor>,
    is_waiting: bool,
    timer: Option<TimerId>,
    has_ended: bool,
    joiner: Option<ThreadId>,
}

impl Scheduler {
    pub fn new() -> Result<Self> {
        Ok(Self {
            threads: Vec::new(),
            ready: Vec::new(),
            current: 0,
            loaded: None,
            futexes: BTreeMap::new(),
            template: Template::of_this_thread()?,
            spare_stacks: Vec::new(),
        })
    }
}

/// Runs the threads, one step at a time.
pub(super) fn run() -> ! {
    loop {
        let (id, mut coroutine, thread_locals) = kernel().next_turn();
        let step = thread_locals::using(thread_locals, || coroutine.resume(()));
        let mut kernel = kernel();
        let thread = &mut kernel.scheduler.threads[id];
        thread.coroutine = Some(coroutine);
        if thread.has_ended || matches!(step, CoroutineResult::Return(())) {
            kernel.end_thread(id);
        }
    }
}

/// Lets others run until this thread is [woken](Kernel::wake), or until `deadline`.
pub(super) fn wait(deadline: Option<Duration>) {
    let yielder = {
        let mut kernel = kernel();
        let id = kernel.current_thread();
        let timer = deadline.map(|deadline| kernel.set_timer(deadline, Timer::Wake(id)));
        let thread = &mut kernel.scheduler.threads[id];
        (thread.is_waiting, thread.timer) = (true, timer);
        thread.yielder
    };
    // SAFETY: the yielder is at the base of the stack on which we are running.
    unsafe { &*yielder }.suspend(());
}

/// Lets others run for exactly `duration`.
pub(super) fn sleep(duration: Duration) {
    let deadline = kernel().now + duration;
    wait(Some(deadline));
    while kernel().now < deadline {
        wait(Some(deadline));
    }
}

/// The call on which every lock, channel and condition variable is built.
pub(super) fn futex(arguments: Arguments) -> Outcome {
    let (me, now) = {
        let kernel = kernel();
        (kernel.current_thread(), kernel.now)
    };
    let key = (kernel().current_process(), arguments.word(0));
    match arguments.int(1) & !libc::FUTEX_PRIVATE_FLAG {
        libc::FUTEX_WAKE => {
            let woken = kernel().wake_futex(key, arguments.int(2) as usize);
            // On a real machine the thread that was woken may well run first.
            if woken > 0 && kernel().random.random_ratio(1, 4) {
                sleep(Duration::ZERO);
            }
            Ok(woken)
        }
        operation @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
            if arguments.read(0) != Some(arguments.int(2)) {
                return Err(libc::EAGAIN);
            }
            let deadline = arguments.duration(3).map(|time| match operation {
                libc::FUTEX_WAIT => now.saturating_add(time),
                _ => time.saturating_sub(super::calls::UPTIME),
            });
            kernel().scheduler.futexes.entry(key).or_default().push_back(me);
            wait(deadline);
            let futexes = &mut kernel().scheduler.futexes;
            let Some(queue) = futexes.get_mut(&key).filter(|queue| queue.contains(&me)) else { return Ok(0) };
            queue.retain(|waiter| *waiter != me);
            Err(libc::ETIMEDOUT)
        }
        operation => panic!("the simulated kernel lacks futex operation {operation}"),
    }
}

impl Kernel {
    pub(super) fn current_thread(&self) -> ThreadId {
        self.scheduler.current
    }

    pub(super) fn current_process(&self) -> ProcessId {
        self.scheduler.threads[self.scheduler.current].process
    }

    pub(super) fn spawn_thread(&mut self, process: ProcessId, work: impl FnOnce() + 'static) -> ThreadId {
        let scheduler = &mut self.scheduler;
        let id = scheduler.threads.len();
        let stack = scheduler.spare_stacks.pop();
        let stack =
            stack.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("there is memory for a stack"));
        let coroutine = Coroutine::with_stack(stack, move |yielder, ()| {
            kernel().scheduler.threads[id].yielder = yielder;
            work();
            let next_destructor = || kernel().scheduler.threads[id].destructors.pop();
            while let Some((destructor, variable)) = next_destructor() {
                // SAFETY: the thread registered this call for its own end.
                unsafe { destructor(variable) };
            }
        });
        scheduler.threads.push(Thread {
            process,
            coroutine: Some(coroutine),
            yielder: ptr::null(),
            thread_locals: scheduler.template.copy(),
            destructors: Vec::new(),
            is_waiting: false,
            timer: None,
            has_ended: false,
            joiner: None,
        });
        scheduler.ready.push(id);
        self.processes[process].threads.push(id);
        id
    }

    /// Makes a thread ready, if it is waiting.
    pub(super) fn wake(&mut self, id: ThreadId) {
        let thread = &mut self.scheduler.threads[id];
        if std::mem::take(&mut thread.is_waiting) {
            thread.timer.take().and_then(|timer| self.timers.remove(&timer));
            self.scheduler.ready.push(id);
        }
    }

    /// Ends a thread wherever it is. As in a killed process, nothing on its stack is dropped.
    pub(super) fn end_thread(&mut self, id: ThreadId) {
        let thread = &mut self.scheduler.threads[id];
        thread.has_ended = true;
        let joiner = thread.joiner.take();
        if let Some(mut coroutine) = thread.coroutine.take() {
            // SAFETY: only its own process could point into its stack. Either the thread returned, or that has ended.
            unsafe { coroutine.force_reset() };
            self.scheduler.spare_stacks.push(coroutine.into_stack());
        }
        joiner.into_iter().for_each(|joiner| self.wake(joiner));
    }

    fn wake_futex(&mut self, key: (ProcessId, usize), most: usize) -> usize {
        let mut queue = self.scheduler.futexes.remove(&key).unwrap_or_default();
        let count = queue.len().min(most);
        queue.drain(..count).for_each(|waiter| self.wake(waiter));
        if !queue.is_empty() {
            self.scheduler.futexes.insert(key, queue);
        }
        count
    }

    /// Picks a thread at random among those that are ready, after letting time pass if none is.
    fn next_turn(&mut self) -> (ThreadId, Coroutine<(), (), ()>, usize) {
        loop {
            self.fire_timers();
            let id = self.random.random_range(0..self.scheduler.ready.len());
            let id = self.scheduler.ready.swap_remove(id);
            let Thread { process, has_ended, .. } = self.scheduler.threads[id];
            if has_ended {
                continue;
            }
            let (odds, longest) = match self.machines[self.processes[process].machine].starved_for {
                Some(longest) => (LATE_WAKES_IF_STARVED, longest),
                None => (LATE_WAKES, self.slowest_wake),
            };
            if let Some(held) = &mut self.processes[process].held_by_a_pause {
                held.push(id);
                self.scheduler.threads[id].is_waiting = true;
            } else if self.random.random_ratio(1, odds) {
                let later = self.now + self.delay(longest);
                let timer = self.set_timer(later, Timer::Wake(id));
                let thread = &mut self.scheduler.threads[id];
                (thread.is_waiting, thread.timer) = (true, Some(timer));
            } else {
                self.load_statics(process);
                self.scheduler.current = id;
                let thread = &mut self.scheduler.threads[id];
                return (id, thread.coroutine.take().expect("it is not running"), thread.thread_locals);
            }
        }
    }

    /// Fires the timers that are due, and then later ones until some thread is ready.
    fn fire_timers(&mut self) {
        while let Some(next) = self.timers.first_entry() {
            let (due, _) = *next.key();
            if due > self.now && !self.scheduler.ready.is_empty() {
                return;
            }
            self.now = self.now.max(due);
            match next.remove() {
                Timer::Wake(thread) => self.wake(thread),
                Timer::Deliver(socket) => self.deliver(socket),
            }
        }
        assert!(!self.scheduler.ready.is_empty(), "deadlock: every thread waits, and no timer is set");
    }

    fn load_statics(&mut self, process: ProcessId) {
        let before = self.scheduler.loaded.replace(process);
        if before != Some(process) {
            before.into_iter().for_each(|before| self.statics.save(&mut self.processes[before].statics));
            self.statics.load(&self.processes[process].statics);
        }
    }
}

// The C library's functions for threads. The linker prefers these to the library's own.

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    id: *mut ThreadId,
    _attributes: *const c_void,
    start: extern "C" fn(*mut c_void) -> *mut c_void,
    argument: *mut c_void,
) -> c_int {
    let mut kernel = kernel();
    let process = kernel.current_process();
    // SAFETY: the caller gives a place for the id.
    unsafe { *id = kernel.spawn_thread(process, move || _ = start(argument)) };
    0
}

#[unsafe(no_mangle)]
extern "C" fn pthread_join(id: ThreadId, _result: *mut c_void) -> c_int {
    while !kernel().scheduler.threads[id].has_ended {
        let me = kernel().current_thread();
        kernel().scheduler.threads[id].joiner = Some(me);
        wait(None);
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn pthread_detach(_id: ThreadId) -> c_int {
    0
}

/// Registers the destructor of a thread-local variable.
#[unsafe(no_mangle)]
extern "C" fn __cxa_thread_atexit_impl(
    destructor: unsafe extern "C" fn(*mut c_void),
    variable: *mut c_void,
    _library: *mut c_void,
) -> c_int {
    // Before a simulation begins there is only the main thread, whose variables need not be dropped.
    if super::KERNEL.0.get().is_some() {
        let scheduler = &mut kernel().scheduler;
        scheduler.threads[scheduler.current].destructors.push((destructor, variable));
    }
    0
}
