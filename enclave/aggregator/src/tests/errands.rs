//! What a host does when its enclave asks: it stores a sort's tiles, and carries records to another enclave.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::Rc,
    sync::mpsc::{Receiver, Sender, channel},
    thread::{self, Scope},
};

use bytes::Bytes;
use protocol::encode;

use crate::{
    Enclave, Host, Request,
    api::{Ask, Refusal, Source},
};

/// A host that only stores a sort's tiles.
#[derive(Default)]
pub struct Disk {
    pub tiles: Rc<RefCell<BTreeMap<usize, Bytes>>>,
}

/// A host that answers as a function says.
pub struct Answering<F>(pub F);

/// One end of a connection between two enclaves.
pub struct Link(Sender<Bytes>, Receiver<Bytes>);

/// Has `giver` answer `request` at one end of a connection, while `take` works at the other.
pub fn connect<T>(giver: &Enclave, request: Request, take: impl FnOnce(&mut dyn Host) -> T) -> T {
    thread::scope(|scope| {
        let (link, mut source) = (Link::to(scope, giver, request), Some(Source::Peer));
        take(&mut Answering(move |ask| match ask {
            Ask::Connect(_) => encode(&source.take().unwrap_or(Source::Nowhere)),
            _ => link.carry(ask),
        }))
    })
}

impl Link {
    /// To `giver`, which answers `request` on a thread of its own until the link is dropped.
    pub fn to<'a>(scope: &'a Scope<'a, '_>, giver: &'a Enclave, request: Request) -> Self {
        let ((to_us, from_them), (to_them, from_us)) = (channel(), channel());
        let far_end = Self(to_us, from_us);
        scope.spawn(move || giver.answer(request, &mut Answering(|ask| far_end.carry(ask))));
        Self(to_them, from_them)
    }

    /// Answers [`Ask::Send`] or [`Ask::Receive`].
    pub fn carry(&self, ask: Ask) -> Vec<u8> {
        match ask {
            Ask::Send(records) => encode(&drop(self.0.send(records))),
            _ => encode(&self.1.recv().unwrap_or_default()),
        }
    }
}

impl Host for Disk {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        let answer = match ask {
            Ask::Room(_) => Some(encode(&())),
            Ask::WriteTile(place, tile) => Some(encode(&drop(self.tiles.borrow_mut().insert(place, tile)))),
            Ask::ReadTile(place) => self.tiles.borrow().get(&place).map(encode),
            _ => None,
        };
        answer.map(Bytes::from).ok_or(Refusal::because("the host has no answer"))
    }
}

impl<F: FnMut(Ask) -> Vec<u8>> Host for Answering<F> {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        Ok(self.0(ask).into())
    }
}
