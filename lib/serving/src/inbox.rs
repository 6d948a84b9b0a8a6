//! How other threads and tasks reach an event loop: with new connections, and with word that one of its own can go on.

use std::{
    mem::swap,
    net::IpAddr,
    os::fd::OwnedFd,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
};

use socket2::SockRef;
use transport::Served;

#[derive(Default)]
pub(crate) struct Inbox {
    mail: Mutex<(Mail, Option<Waker>)>,
    hellos: AtomicUsize,
    /// The one that its loop runs on.
    thread: OnceLock<Thread>,
}

#[derive(Default)]
pub(crate) struct Mail {
    pub sockets: Vec<OwnedFd>,
    /// Places in the loop's table. One may have passed to another connection, which is then polled in vain.
    pub woken: Vec<usize>,
}

/// Wakes one connection.
pub(crate) struct Bell {
    inbox: Arc<Inbox>,
    place: usize,
    is_dismissed: AtomicBool,
}

/// Closes a connection when it is dropped, on any thread.
pub(crate) struct Leash {
    pub socket: Weak<OwnedFd>,
    pub bell: Arc<Bell>,
}

impl Inbox {
    /// Notes that its loop runs on the calling thread.
    pub fn move_in(&self) {
        _ = self.thread.set(thread::current());
    }

    /// Ends that thread's nap, since these have waited for a round of the accepting thread already.
    pub fn hand_over(&self, sockets: Vec<OwnedFd>) {
        self.post(|mail| mail.sockets.extend(sockets));
        if let Some(other) = self.thread.get().filter(|it| it.id() != thread::current().id()) {
            other.unpark();
        }
    }

    /// How many of its callers wait for their handshakes to begin.
    pub fn waiting(&self) -> usize {
        self.mail().0.sockets.len() + self.hellos.load(Relaxed)
    }

    /// Notes how many of them the loop has taken.
    pub fn note_hellos(&self, count: usize) {
        self.hellos.store(count, Relaxed);
    }

    pub fn bell(self: &Arc<Self>, place: usize) -> Arc<Bell> {
        Arc::new(Bell { inbox: self.clone(), place, is_dismissed: false.into() })
    }

    /// Moves all that has come into `empty`. Nobody is woken until [`poll_mail`](Self::poll_mail) is next pending.
    pub fn collect(&self, empty: &mut Mail) {
        let (mail, reader) = &mut *self.mail();
        self.hellos.fetch_add(mail.sockets.len(), Relaxed);
        swap(mail, empty);
        *reader = None;
    }

    pub fn has_mail(&self) -> bool {
        !self.mail().0.is_empty()
    }

    pub fn poll_mail(&self, cx: &Context<'_>) -> Poll<()> {
        let (mail, reader) = &mut *self.mail();
        *reader = Some(cx.waker().clone());
        if mail.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        let reader = {
            let (mail, reader) = &mut *self.mail();
            add(mail);
            reader.take()
        };
        reader.into_iter().for_each(Waker::wake);
    }

    fn mail(&self) -> MutexGuard<'_, (Mail, Option<Waker>)> {
        self.mail.lock().expect("no holder panics")
    }
}

impl Mail {
    fn is_empty(&self) -> bool {
        self.sockets.is_empty() && self.woken.is_empty()
    }
}

impl Bell {
    /// Whether its connection must close.
    pub fn is_dismissed(&self) -> bool {
        self.is_dismissed.load(Relaxed)
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.inbox.post(|mail| mail.woken.push(self.place));
    }
}

impl Served for Leash {
    /// As many as are shed at a time, so that the address can pay for all.
    const LARGE_SHARE_ONE_IN: usize = 16;

    fn has_ended(&self) -> bool {
        self.socket.strong_count() == 0
    }

    fn caller(&self) -> Option<IpAddr> {
        Some(SockRef::from(&self.socket.upgrade()?).peer_addr().ok()?.as_socket()?.ip())
    }
}

impl Drop for Leash {
    fn drop(&mut self) {
        if !self.has_ended() {
            self.bell.is_dismissed.store(true, Relaxed);
            self.bell.wake_by_ref();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn connections_from_another_thread_end_a_nap() {
        let (inbox, nap, began) = (Arc::new(Inbox::default()), Duration::from_secs(30), Instant::now());
        inbox.move_in();
        let shared = inbox.clone();
        thread::spawn(move || shared.hand_over(Vec::new()));
        thread::park_timeout(nap);
        assert!(began.elapsed() < nap);
    }
}
