//! One thread's connections: a table, an epoll set, and turns in which the work that has begun goes first.
//!
//! The whole loop is one task of its thread's runtime, which lends it timers, and runs the connections that speak HTTP/2.

#[cfg(fuzzing)]
#[path = "../../../fuzz/inside/serving.rs"]
pub mod fuzzing;

use std::{
    convert::Infallible,
    future::poll_fn,
    io::{self, ErrorKind},
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use mio::{Events, Registry, Token};
use slab::Slab;
use tokio::task::{unconstrained, yield_now};
use transport::Watched;

use crate::{
    Site,
    connection::{Connection, Need},
    exchanges,
    inbox::{Inbox, Leash, Mail},
    queue::Queue,
    server::Server,
    socket::{Socket, watch},
    stream::Stream,
};

const EVENTS_PER_TURN: usize = 1024;

struct Table<S> {
    server: Arc<Server<S>>,
    inbox: Arc<Inbox>,
    connections: Slab<Connection>,
    hellos: Queue,
}

/// Serves the connections that come to `inbox`, on the calling thread.
pub(crate) async fn run(server: Arc<Server<impl Site>>, inbox: Arc<Inbox>) -> io::Result<Infallible> {
    inbox.move_in();
    let mut poller = mio::Poll::new()?;
    let any_event = watch(poller.registry().as_fd().try_clone_to_owned()?.into())?;
    let (mut events, mut mail) = (Events::with_capacity(EVENTS_PER_TURN), Mail::default());
    let mut table = Table::new(server, inbox.clone());
    loop {
        let is_interrupted = match poller.poll(&mut events, Some(Duration::ZERO)) {
            Err(why) if why.kind() == ErrorKind::Interrupted => true,
            outcome => outcome.map(|()| false)?,
        };
        inbox.collect(&mut mail);
        // The turn has bounds of its own. The runtime's would put off most of a round's receipts.
        unconstrained(async { table.turn(poller.registry(), &events, &mut mail) }).await;
        if !table.hellos.is_empty() {
            // `lag` times how long requests wait. Hellos have a bound of their own, so its timer goes before them.
            let_others_run().await;
            unconstrained(async { table.greet(poller.registry()) }).await;
        }
        let may_have_events = is_interrupted || events.iter().count() == EVENTS_PER_TURN;
        if may_have_events || !table.hellos.is_empty() || inbox.has_mail() {
            yield_now().await;
        } else {
            poll_fn(|cx| match any_event.poll_read_ready(cx) {
                Poll::Ready(readiness) => Poll::Ready(readiness.map(|mut it| it.clear_ready())),
                Poll::Pending => inbox.poll_mail(cx).map(Ok),
            })
            .await?;
        }
    }
}

/// Goes to the back of the thread's queue. Tokio's `yield_now` would also look for new events, and so start the next
/// round without a break.
async fn let_others_run() {
    let mut has_waited = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

impl<S: Site> Table<S> {
    fn new(server: Arc<Server<S>>, inbox: Arc<Inbox>) -> Self {
        Self { server, inbox, connections: Slab::new(), hellos: Queue::default() }
    }

    /// All of a turn but its handshakes.
    fn turn(&mut self, registry: &Registry, events: &Events, mail: &mut Mail) {
        for event in events {
            if let Some(connection) = self.connections.get_mut(event.token().0) {
                connection.note(event);
            }
        }
        // Once each, or one that is woken twice in a turn would be woken four times in the next.
        mail.woken.extend(events.iter().map(|event| event.token().0));
        mail.woken.sort_unstable();
        mail.woken.dedup();
        mail.woken.drain(..).for_each(|place| self.poll(registry, place));
        for socket in mail.sockets.drain(..) {
            let place = self.admit(socket);
            self.poll(registry, place);
        }
        self.inbox.note_hellos(self.hellos.len());
    }

    fn admit(&mut self, socket: OwnedFd) -> usize {
        let (socket, bell) = (Arc::new(socket), self.inbox.bell(self.connections.vacant_key()));
        let mut all = self.server.connections.lock().expect("no holder panics");
        let activity = all.new_activity();
        all.admit(activity.clone(), Leash { socket: Arc::downgrade(&socket), bell: bell.clone() });
        self.connections
            .insert(Connection::new(Stream::new(Watched::new(Socket::new(socket), activity)), bell))
    }

    fn poll(&mut self, registry: &Registry, place: usize) {
        let open = self.connections.len();
        match self.connections.get_mut(place).map(|it| it.poll(&self.server, registry, Token(place))) {
            None | Some(Need::Patience) => {}
            Some(Need::Greeting) if self.hellos.is_swamped(open) => self.shed(place),
            Some(Need::Greeting) => self.hellos.join(place),
            Some(Need::Closing) => drop(self.connections.remove(place)),
        }
    }

    /// Answers the next hellos, with their key exchanges together.
    fn greet(&mut self, registry: &Registry) {
        let (places, too_late) = self.hellos.next();
        too_late.into_iter().for_each(|place| self.shed(place));
        let chosen = places.iter().map(|place| self.server.tls.choose(self.connections[*place].hello()));
        let (configs, shares): (Vec<_>, Vec<_>) = chosen.unzip();
        let answers = exchanges::answer_all(&shares);
        for ((place, config), answer) in places.into_iter().zip(configs).zip(answers) {
            match answer.offer_during(|| self.connections[place].greet(config)) {
                Ok(()) => self.poll(registry, place),
                Err(_) => drop(self.connections.remove(place)),
            }
        }
        self.inbox.note_hellos(self.hellos.len());
    }

    fn shed(&mut self, place: usize) {
        self.server.threads.note_shed();
        self.connections.remove(place);
    }
}
