//! Taking new connections from the kernel, and handing them to the serving threads a handful at a time.
//!
//! A handful costs one waking of its thread, and its key exchanges fill the vector lanes together.

use std::{
    convert::Infallible,
    io,
    os::fd::OwnedFd,
    sync::{Arc, Mutex},
    time::Instant,
};

use rustix::{
    io::Errno,
    net::{SocketFlags, accept_with, listen, sockopt::set_tcp_quickack},
};
use socket2::SockRef;
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    task::{unconstrained, yield_now},
    time::{MissedTickBehavior, interval, sleep},
};
use transport::{ACCEPT_PAUSE, Connections, SWEEP_EVERY};

use crate::{
    Threads,
    inbox::{Inbox, Leash},
};

const HANDFUL: usize = 64;
/// A thread with so many callers waiting for their handshakes gets no more, if another has fewer.
const MANY_WAITING: usize = 2 * HANDFUL;
/// For each thread. It is more than a thread can serve within the wait at which it begins to refuse.
const HANDFULS_PER_ROUND: usize = 4;
/// The kernel's queue, for each thread, while refusals hold up accepting. In a longer one, callers would give up before
/// their turn. At other times it is as long as the system allows, so that it holds all who come during a stall.
const QUEUE_WHILE_PACED: i32 = 128;
/// What the kernel takes of an answer beyond what the line has room for. Timeouts go by our writes, so with megabytes
/// in the kernel, a caller on a slow line would seem to have fallen silent.
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// Passes each connection to one of `inboxes`, of which each thread has one, and ends those that outstay their limits.
/// It does not ask the kernel for a caller's address.
pub(crate) async fn accept(
    listener: TcpListener,
    connections: &Mutex<Connections<Leash>>,
    threads: &Threads,
    inboxes: &[Arc<Inbox>],
) -> io::Result<Infallible> {
    // Accepted sockets inherit this. All that a caller sends is soon answered, and the answer carries the acknowledgement.
    set_tcp_quickack(&listener, false)?;
    SockRef::from(&listener).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    let connections = || connections.lock().expect("no holder panics");
    let memory = connections().memory();
    // As a stream only for its readiness. The runtime's own `accept` would register each socket with this thread.
    let listener = TcpStream::from_std(OwnedFd::from(listener.into_std()?).into())?;
    let mut sweeps = interval(SWEEP_EVERY);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut in_a_row, mut is_paced, mut turn) = (0, false, 0);
    loop {
        let now = Instant::now();
        let pause = threads.pacing.pause(now);
        let stays_paced = is_paced && !threads.pacing.is_settled(now);
        if is_paced != (stays_paced || !pause.is_zero()) {
            is_paced = !is_paced;
            listen(&listener, if is_paced { QUEUE_WHILE_PACED * threads.count() as i32 } else { i32::MAX })?;
        }
        tokio::select! {
            _ = sweeps.tick() => {
                connections().sweep();
                continue;
            }
            () = memory.exceeded() => {
                connections().make_room();
                // Those that were closed must run before their memory is free.
                yield_now().await;
                continue;
            }
            () = sleep(pause), if !pause.is_zero() => continue,
            // Unconstrained, so that callers queue in this process, where we can see them wait, and not in the kernel.
            ready = unconstrained(listener.readable()), if pause.is_zero() => ready?,
        }
        let mut sockets = Vec::with_capacity(HANDFUL);
        let taken = listener.try_io(Interest::READABLE, || {
            while sockets.len() < HANDFUL {
                match accept_with(&listener, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC) {
                    Err(Errno::CONNABORTED) => {}
                    socket => sockets.push(socket?),
                }
            }
            Ok(())
        });
        in_a_row = if sockets.len() == HANDFUL { in_a_row + 1 } else { 0 };
        if !sockets.is_empty() {
            turn = (turn + 1) % threads.in_use();
            let in_turn = Some(&inboxes[turn]).filter(|inbox| inbox.waiting() < MANY_WAITING);
            let emptiest = || inboxes.iter().min_by_key(|inbox| inbox.waiting());
            in_turn.or_else(emptiest).expect("there is at least one").hand_over(sockets);
        }
        // Those must be looked at before more are taken, or a full queue would be emptied before any was charged for.
        if in_a_row >= HANDFULS_PER_ROUND * threads.count() {
            in_a_row = 0;
            yield_now().await;
        }
        // Out of descriptors or memory.
        if taken.is_err_and(|why| why.kind() != io::ErrorKind::WouldBlock) {
            connections().shed();
            sleep(ACCEPT_PAUSE).await;
        }
    }
}
