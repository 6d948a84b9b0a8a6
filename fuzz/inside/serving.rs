//! The event loop and the TLS under it, turned by hand, so that a fuzzer's run depends on its input alone.

use std::{
    io::{Read, Write},
    os::unix::net::UnixStream,
};

use bytes::BytesMut;
use transport::Limits;

use super::*;
use crate::{Threads, Tls, session::Session};

/// A server with no listener. Each call of `send` is followed by as many turns as there is work for.
pub struct Loop<S> {
    table: Table<S>,
    poller: mio::Poll,
}

/// One connection's TLS, with no socket.
pub struct Receiver(Session, Tls);

impl<S: Site> Loop<S> {
    /// Its threads lend it timers, and do nothing else.
    pub fn new(tls: Tls, site: S) -> Self {
        let threads = Arc::new(Threads::start().unwrap());
        let listener = threads.first().block_on(threads.listen("127.0.0.1:0")).unwrap();
        let server = Server::new(&listener, tls, site, Limits::default(), threads);
        Self { table: Table::new(server, Arc::default()), poller: mio::Poll::new().unwrap() }
    }

    /// The client's end of a new connection. Every earlier one must have been dropped, and must now close.
    pub fn connect(&mut self) -> UnixStream {
        self.settle();
        assert!(self.table.connections.is_empty(), "a connection has outlived its client");
        let (near, far) = UnixStream::pair().unwrap();
        near.set_nonblocking(true).and(far.set_nonblocking(true)).unwrap();
        self.table.inbox.hand_over(vec![far.into()]);
        near
    }

    /// Returns all that the server says to `bytes`.
    pub fn send(&mut self, mut socket: &UnixStream, bytes: &[u8]) -> Vec<u8> {
        _ = socket.write_all(bytes);
        let mut heard = Vec::new();
        loop {
            self.settle();
            let before = heard.len();
            _ = socket.read_to_end(&mut heard);
            if heard.len() == before {
                return heard;
            }
        }
    }

    fn settle(&mut self) {
        let (runtime, inbox) = (self.table.server.threads.first().clone(), self.table.inbox.clone());
        let (_entered, mut events, mut mail) = (runtime.enter(), Events::with_capacity(4), Mail::default());
        for _ in 0..10_000 {
            while self.poller.poll(&mut events, Some(Duration::ZERO)).is_err() {}
            if events.is_empty() && !inbox.has_mail() {
                return;
            }
            inbox.collect(&mut mail);
            self.table.turn(self.poller.registry(), &events, &mut mail);
            self.table.greet(self.poller.registry());
        }
        panic!("a connection wakes itself for ever");
    }
}

impl Receiver {
    /// Before its hello.
    pub fn new(tls: Tls) -> Self {
        Self(Session::default(), tls)
    }

    /// The text in `bytes`, and what the server sends in return.
    pub fn receive(&mut self, bytes: &mut [u8]) -> (BytesMut, Vec<u8>) {
        let (mut text, mut out) = Default::default();
        _ = self.0.receive(bytes, &mut text, &mut out);
        if let Some((config, _)) = self.0.hello().map(|hello| self.1.choose(hello)) {
            _ = self.0.greet(config, &mut text, &mut out);
        }
        (text, out)
    }
}
