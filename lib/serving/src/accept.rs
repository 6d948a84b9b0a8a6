//! Taking new connections from the kernel, no faster than they can be served.
//!
//! A thread takes a handful at a time, whose key exchanges fill the vector lanes together, and takes the next only when
//! all its other connections have had their turn. If it leaves some behind, it calls the next thread. So there are as
//! few threads at work as will do, and work that has begun goes first.
//!
//! The excess costs the server nothing. It waits in the kernel's queue, and once that is full the callers' own TCP backs
//! off. See `journal/overload-that-ends.md`.

use std::{
    convert::Infallible,
    io,
    os::fd::OwnedFd,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use rustix::{
    io::Errno,
    net::{SocketFlags, accept_with, listen, sockopt::set_tcp_quickack},
};
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    sync::Notify,
    task::{JoinHandle, JoinSet, yield_now},
    time::{MissedTickBehavior, interval, sleep, sleep_until},
};
use transport::{ACCEPT_PAUSE, Activity, Connections, Limits, SWEEP_EVERY};

use crate::{
    Threads,
    admission::{Admission, Ticket},
};

/// A thread that has no rest does a handful of whole check-ins between two looks at its sockets, and each step of each phone waits
/// for that. So many take about one round. See `journal/what-made-the-p99.md`.
const HANDFUL: usize = 16;
/// The kernel's queue, for each thread, during an overload. In a longer one, callers would give up before their turn. At
/// other times it is as long as the system allows, so that it holds all who come during a stall.
const SHORT_QUEUE: i32 = 128;
/// The runtime's timers are late by up to this.
const TIMER_TICK: Duration = Duration::from_millis(1);

struct Acceptor<F> {
    listener: OwnedFd,
    connections: Mutex<Connections>,
    admission: Arc<Admission>,
    /// For each thread but the first.
    calls: Vec<Notify>,
    start: F,
}

/// Calls `start` for each connection, on the thread that is to serve it, and ends those that outstay `limits`.
/// It does not ask the kernel for a caller's address.
pub(crate) async fn accept(
    listener: TcpListener,
    limits: Limits,
    threads: &Threads,
    admission: Arc<Admission>,
    start: impl Fn(OwnedFd, Arc<Activity>, Ticket) -> JoinHandle<()> + Send + Sync + 'static,
) -> io::Result<Infallible> {
    // Accepted sockets inherit this. All that a caller sends is soon answered, and the answer carries the acknowledgement.
    set_tcp_quickack(&listener, false)?;
    let acceptor = Arc::new(Acceptor {
        connections: Connections::of(&listener, limits).into(),
        listener: listener.into_std()?.into(),
        admission,
        calls: threads.others().map(|_| Notify::new()).collect(),
        start,
    });
    let mut others = JoinSet::new();
    for (index, thread) in threads.others().enumerate() {
        let acceptor = acceptor.clone();
        let help = async move {
            loop {
                acceptor.calls[index].notified().await;
                acceptor.take_all(acceptor.calls.get(index + 1)).await;
            }
        };
        others.spawn_on(help, thread);
    }
    tokio::select! {
        failure = acceptor.watch_listener(threads.round()) => failure,
        failure = acceptor.keep_limits() => failure,
    }
}

impl<F: Fn(OwnedFd, Arc<Activity>, Ticket) -> JoinHandle<()>> Acceptor<F> {
    async fn watch_listener(&self, round: Duration) -> io::Result<Infallible> {
        // As a stream only for its readiness. The runtime's own `accept` would ask for addresses.
        let listener = TcpStream::from_std(self.listener.try_clone()?.into())?;
        loop {
            let next_round = Instant::now() + round.saturating_sub(TIMER_TICK);
            _ = listener.try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
            let is_empty = self.take_all(self.calls.first()).await;
            sleep_until(next_round.into()).await;
            if is_empty {
                listener.readable().await?;
            }
        }
    }

    /// Returns whether it has emptied the queue.
    async fn take_all(&self, next_thread: Option<&Notify>) -> bool {
        loop {
            let room = self.admission.room(Instant::now()).min(HANDFUL);
            match self.take(room) {
                Ok(()) if room == 0 => return false,
                Ok(()) => {
                    next_thread.inspect(|it| it.notify_one());
                    yield_now().await;
                }
                Err(Errno::AGAIN) => {
                    self.admission.note_empty_queue();
                    return true;
                }
                // Out of descriptors or memory.
                Err(_) => {
                    self.connections().shed();
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    /// Starts `count` connections on this thread, or says why it could start only fewer.
    fn take(&self, count: usize) -> Result<(), Errno> {
        let (mut sockets, mut outcome) = (Vec::with_capacity(count), Ok(()));
        while sockets.len() < count && outcome.is_ok() {
            match accept_with(&self.listener, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC) {
                Ok(socket) => sockets.push(socket),
                Err(Errno::CONNABORTED) => {}
                Err(why) => outcome = Err(why),
            }
        }
        let (ticket, mut connections) = (self.admission.ticket(), self.connections());
        for socket in sockets {
            let activity = connections.new_activity();
            connections.admit(activity.clone(), (self.start)(socket, activity, ticket.clone()));
        }
        outcome
    }

    async fn keep_limits(&self) -> io::Result<Infallible> {
        let (memory, mut sweeps, mut was_overloaded) =
            (self.connections().memory(), interval(SWEEP_EVERY), false);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = sweeps.tick() => self.connections().sweep(),
                () = memory.exceeded() => {
                    self.connections().make_room();
                    // Those that were closed must run before their memory is free.
                    yield_now().await;
                }
            }
            let is_overloaded = self.admission.is_overloaded(Instant::now());
            if std::mem::replace(&mut was_overloaded, is_overloaded) != is_overloaded {
                let short = SHORT_QUEUE * (1 + self.calls.len() as i32);
                listen(&self.listener, if is_overloaded { short } else { i32::MAX })?;
            }
        }
    }

    fn connections(&self) -> MutexGuard<'_, Connections> {
        self.connections.lock().expect("no holder panics")
    }
}
