//! File descriptors, the objects behind them, and waiting for those objects with epoll.

use std::{mem, time::Duration};

use super::{
    Kernel, Outcome,
    arguments::Arguments,
    files::{self, OpenFile},
    kernel,
    network::SocketId,
    processes::ProcessId,
    threads::{self, ThreadId},
};

pub(super) type DescriptionId = usize;

/// What Linux calls an open file description. Duplicates of a descriptor share one.
pub(super) struct Description {
    pub object: Object,
    pub is_nonblocking: bool,
    descriptors: usize,
    watches: Vec<Watch>,
    /// Threads that are blocked on it.
    waiters: Vec<ThreadId>,
}

pub(super) enum Object {
    /// A standard stream.
    Log,
    File(OpenFile),
    Socket(SocketId),
    /// An eventfd.
    Counter(u64),
    /// An epoll instance, with the descriptions that have changed since it last reported.
    Poller(Vec<DescriptionId>),
    Closed,
}

/// One registration with epoll. All are edge-triggered, as Tokio's are.
#[derive(Clone, Copy)]
struct Watch {
    poller: DescriptionId,
    events: u32,
    token: u64,
}

/// Repeats `attempt` on a descriptor's description for as long as it would block, unless that is non-blocking.
pub(super) fn blocking(
    descriptor: i32,
    mut attempt: impl FnMut(&mut Kernel, DescriptionId) -> Outcome,
) -> Outcome {
    loop {
        {
            let mut kernel = kernel();
            let id = kernel.description_of(descriptor)?;
            let outcome = attempt(&mut kernel, id);
            if outcome != Err(libc::EAGAIN) || kernel.descriptions[id].is_nonblocking {
                return outcome;
            }
            let me = kernel.current_thread();
            kernel.descriptions[id].waiters.push(me);
        }
        threads::wait(None);
    }
}

pub(super) fn read(descriptor: i32, buffer: &mut [u8], peeks: bool) -> Outcome {
    blocking(descriptor, |kernel, id| match &mut kernel.descriptions[id].object {
        Object::File(_) => kernel.read_file(id, buffer, None),
        &mut Object::Socket(socket) => kernel.receive(socket, buffer, peeks),
        Object::Counter(0) => Err(libc::EAGAIN),
        Object::Counter(count) => {
            buffer[..8].copy_from_slice(&mem::take(count).to_ne_bytes());
            Ok(8)
        }
        _ => Ok(0),
    })
}

pub(super) fn write(descriptor: i32, bytes: &[u8]) -> Outcome {
    if kernel().open_file(descriptor).is_ok() {
        return files::write(descriptor, bytes, None);
    }
    blocking(descriptor, |kernel, id| {
        match &mut kernel.descriptions[id].object {
            &mut Object::Socket(socket) => return kernel.send(socket, bytes),
            Object::Counter(count) => {
                *count += 1;
                kernel.announce_change(id);
            }
            _ => kernel.log(bytes),
        }
        Ok(bytes.len())
    })
}

pub(super) fn epoll_wait(arguments: Arguments) -> Outcome {
    let poller = kernel().description_of(arguments.int(0))?;
    let deadline = u64::try_from(arguments.int(3)).ok().map(|ms| kernel().now + Duration::from_millis(ms));
    // A thread that polls without waiting must not keep the others from running.
    if arguments.int(3) == 0 {
        threads::sleep(Duration::ZERO);
    }
    loop {
        {
            let mut kernel = kernel();
            let me = kernel.current_thread();
            kernel.descriptions[poller].waiters.retain(|waiter| *waiter != me);
            let events = kernel.take_events(poller, arguments.int(2) as usize);
            if !events.is_empty() || deadline.is_some_and(|deadline| deadline <= kernel.now) {
                events.iter().enumerate().for_each(|(index, event)| arguments.write_nth(1, index, *event));
                return Ok(events.len());
            }
            kernel.descriptions[poller].waiters.push(me);
        }
        threads::wait(deadline);
    }
}

impl Kernel {
    pub(super) fn describe(&mut self, object: Object, is_nonblocking: bool) -> DescriptionId {
        let (watches, waiters) = (Vec::new(), Vec::new());
        self.descriptions.push(Description { object, is_nonblocking, descriptors: 0, watches, waiters });
        self.descriptions.len() - 1
    }

    /// Gives the current process a descriptor for a new object.
    pub(super) fn open_object(&mut self, object: Object, is_nonblocking: bool) -> usize {
        let id = self.describe(object, is_nonblocking);
        self.give_descriptor(self.current_process(), id, 0)
    }

    /// Gives `process` its first free descriptor from `lowest` on.
    pub(super) fn give_descriptor(&mut self, process: ProcessId, id: DescriptionId, lowest: i32) -> usize {
        let descriptors = &mut self.processes[process].descriptors;
        let taken = descriptors.range(lowest..).zip(lowest..).take_while(|((taken, _), next)| *taken == next);
        let free = lowest + taken.count() as i32;
        descriptors.insert(free, id);
        self.descriptions[id].descriptors += 1;
        free as usize
    }

    pub(super) fn description_of(&self, descriptor: i32) -> Result<DescriptionId, i32> {
        self.processes[self.current_process()].descriptors.get(&descriptor).copied().ok_or(libc::EBADF)
    }

    pub(super) fn duplicate(&mut self, descriptor: i32, lowest: i32) -> Outcome {
        Ok(self.give_descriptor(self.current_process(), self.description_of(descriptor)?, lowest))
    }

    pub(super) fn close(&mut self, descriptor: i32) -> Outcome {
        let process = self.current_process();
        let id = self.processes[process].descriptors.remove(&descriptor).ok_or(libc::EBADF)?;
        self.release(id);
        Ok(0)
    }

    /// Closes the object, if the descriptor that has gone was its last.
    pub(super) fn release(&mut self, id: DescriptionId) {
        let description = &mut self.descriptions[id];
        description.descriptors -= 1;
        if description.descriptors == 0 {
            description.watches = Vec::new();
            match mem::replace(&mut description.object, Object::Closed) {
                Object::Socket(socket) => self.close_socket(socket),
                Object::File(file) => self.unlock(&file, id),
                _ => {}
            }
        }
    }

    pub(super) fn epoll_ctl(&mut self, arguments: Arguments) -> Outcome {
        let (poller, id) = (self.description_of(arguments.int(0))?, self.description_of(arguments.int(2))?);
        self.descriptions[id].watches.retain(|watch| watch.poller != poller);
        if arguments.int(1) != libc::EPOLL_CTL_DEL {
            let event: libc::epoll_event = arguments.read(3).ok_or(libc::EFAULT)?;
            assert!(
                event.events & libc::EPOLLET as u32 != 0,
                "the simulated kernel lacks level-triggered epoll"
            );
            self.descriptions[id].watches.push(Watch { poller, events: event.events, token: event.u64 });
            self.announce_change(id);
        }
        Ok(0)
    }

    /// Wakes whoever waits for this description, directly or through epoll.
    pub(super) fn announce_change(&mut self, id: DescriptionId) {
        for waiter in mem::take(&mut self.descriptions[id].waiters) {
            self.wake(waiter);
        }
        for index in 0..self.descriptions[id].watches.len() {
            let poller = self.descriptions[id].watches[index].poller;
            if let Object::Poller(changed) = &mut self.descriptions[poller].object
                && !changed.contains(&id)
            {
                changed.push(id);
                self.announce_change(poller);
            }
        }
    }

    fn take_events(&mut self, poller: DescriptionId, most: usize) -> Vec<libc::epoll_event> {
        let Object::Poller(changed) = &mut self.descriptions[poller].object else { return Vec::new() };
        let changed: Vec<_> = changed.drain(..most.min(changed.len())).collect();
        let event = |id: DescriptionId| {
            let description = &self.descriptions[id];
            let watch = description.watches.iter().find(|watch| watch.poller == poller)?;
            let readiness = match &description.object {
                Object::Socket(socket) => self.readiness(*socket),
                Object::Counter(1..) => libc::EPOLLIN,
                Object::Poller(changed) if !changed.is_empty() => libc::EPOLLIN,
                _ => 0,
            };
            let events = readiness as u32 & (watch.events | (libc::EPOLLERR | libc::EPOLLHUP) as u32);
            (events != 0).then_some(libc::epoll_event { events, u64: watch.token })
        };
        changed.into_iter().filter_map(event).collect()
    }
}
