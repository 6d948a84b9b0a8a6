//! Stands between the aggregators and the ledger, to cut that link at a chosen step of a release.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    http::{Request, request::Parts},
};
use protocol::{AttestedRelease, Entry, Hash, Slot, decode};
use tokio::{net::TcpListener, sync::watch};
use transport::{Bytes, Identity, Method, Problem, read_body};

use crate::stage::PATIENCE;

/// What an aggregator asks of the ledger on the way to a release.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    LogClose,
    LogRelease,
    StoreNumbers,
}

/// When the link is cut. Either way, the aggregator gets no answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    Before(Step),
    After(Step),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Link {
    #[default]
    Open,
    Cut,
    /// Open until that moment comes for that slot.
    CutAt(Moment, Slot),
}

impl Link {
    fn awaits(self, steps: &[(Step, Slot)], moment: fn(Step) -> Moment) -> bool {
        steps.iter().any(|(step, slot)| self == Self::CutAt(moment(*step), *slot))
    }
}

#[derive(Default)]
pub struct Tap {
    link: Mutex<Link>,
    /// The aggregator whose request brought the moment of the last cut.
    cut_by: Mutex<String>,
    /// The hash of every set of numbers that an aggregator has revealed, with its first slot.
    numbers: Mutex<BTreeSet<(Slot, Hash)>>,
}

impl Tap {
    /// Serves the ledger replica at `ledger` to `caller` on a new port, and returns its address.
    pub fn before(self: &Arc<Self>, ledger: String, caller: String, identity: Identity) -> String {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (address, tap) = (listener.local_addr().unwrap().to_string(), self.clone());
        let client = identity.client();
        let relay = async move |head: Parts, body: Body| {
            let body = read_body(body, 1 << 20, PATIENCE).await?;
            let is_no_step =
                head.uri.path() == ledger_client::SEGMENTS_PATH || head.uri.path().starts_with("/store/");
            let steps = if is_no_step { Vec::new() } else { tap.steps(&head.method, &body) };
            tap.pass(&caller, &steps, Moment::Before)?;
            // A node goes on as soon as the log shows its entry, though its call has failed or has no answer yet. So the call
            // outlives its caller, and one that is to bring the cut is repeated until the ledger confirms it.
            let forward = async move {
                loop {
                    let answer =
                        client.send(&ledger, Request::from_parts(head.clone(), body.clone()), PATIENCE);
                    let answer = answer.await.map_err(|error| Problem::unavailable("no_ledger", error));
                    match answer.and_then(|answer| answer.ok()) {
                        Ok(answer) => return tap.pass(&caller, &steps, Moment::After).map(|()| answer.body),
                        Err(why) if !tap.link.lock().unwrap().awaits(&steps, Moment::After) => {
                            return Err(why);
                        }
                        Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                    }
                }
            };
            tokio::spawn(forward).await.unwrap()
        };
        tokio::spawn(transport::serve_as(
            TcpListener::from_std(listener).unwrap(),
            identity,
            Router::new().fallback(relay),
        ));
        address
    }

    pub fn set(&self, link: Link) {
        *self.link.lock().unwrap() = link;
    }

    pub fn is_cut(&self) -> bool {
        *self.link.lock().unwrap() == Link::Cut
    }

    pub fn cut_by(&self) -> String {
        self.cut_by.lock().unwrap().clone()
    }

    pub fn numbers_for(&self, slot: Slot) -> Vec<Hash> {
        self.numbers
            .lock()
            .unwrap()
            .iter()
            .filter(|(first, _)| *first == slot)
            .map(|(_, hash)| *hash)
            .collect()
    }

    fn pass(&self, caller: &str, steps: &[(Step, Slot)], moment: fn(Step) -> Moment) -> Result<(), Problem> {
        let mut link = self.link.lock().unwrap();
        if link.awaits(steps, moment) {
            *link = Link::Cut;
            caller.clone_into(&mut self.cut_by.lock().unwrap());
        }
        if *link == Link::Cut { Err(Problem::unavailable("cut", "the link is cut")) } else { Ok(()) }
    }

    /// What a request does, and for which slots.
    fn steps(&self, method: &Method, body: &[u8]) -> Vec<(Step, Slot)> {
        let (mut steps, mut numbers) = (Vec::new(), self.numbers.lock().unwrap());
        if method == Method::PUT {
            let slot = decode::<AttestedRelease>(body).unwrap().release.slots.start;
            numbers.insert((slot, Hash::of(body)));
            steps.push((Step::StoreNumbers, slot));
        } else if method == Method::POST {
            for entry in decode::<Vec<Bytes>>(body).unwrap() {
                match decode(&entry).unwrap() {
                    Entry::Close(close) => {
                        steps.extend(close.slots.iter().map(|slot| (Step::LogClose, slot)))
                    }
                    Entry::Release(release) => {
                        steps.push((Step::LogRelease, release.slots.start));
                    }
                    Entry::Watermark(_) | Entry::Nonce(_) => {}
                    _ => panic!("aggregators log only closes, releases, watermarks and nonces"),
                }
            }
        }
        steps
    }
}

/// Serves the server at `address` on a new port, and returns its address. Each answer is held back for `delay`.
pub fn delaying(address: String, identity: Identity, delay: watch::Receiver<Duration>) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (ours, client) = (listener.local_addr().unwrap().to_string(), identity.client());
    let relay = async move |head: Parts, body: Body| {
        let body = read_body(body, 1 << 20, PATIENCE).await?;
        let answer = client.send(&address, Request::from_parts(head, body), PATIENCE).await;
        let delay = *delay.borrow();
        tokio::time::sleep(delay).await;
        let answer = answer.map_err(|error| Problem::unavailable("no_answer", error))?;
        Ok::<_, Problem>((answer.status, answer.headers, answer.body))
    };
    tokio::spawn(transport::serve_as(
        TcpListener::from_std(listener).unwrap(),
        identity,
        Router::new().fallback(relay),
    ));
    ours
}

/// Stands before the aggregator at `address`, and returns its own. While `loses` says so, batches of uploads get no answer.
pub fn losing_batches(address: String, identity: Identity, loses: watch::Receiver<bool>) -> String {
    losing(protocol::service::UPLOADS_PATH, address, identity, loses)
}

/// The same before any server, for the requests to `path`.
pub fn losing(
    path: &'static str,
    address: String,
    identity: Identity,
    loses: watch::Receiver<bool>,
) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (ours, client) = (listener.local_addr().unwrap().to_string(), identity.client());
    let relay = async move |head: Parts, body: Body| {
        let body = read_body(body, 1 << 20, PATIENCE).await?;
        if head.uri.path() == path && *loses.borrow() {
            std::future::pending::<()>().await;
        }
        let answer = client.send(&address, Request::from_parts(head, body), PATIENCE).await;
        let answer = answer.map_err(|error| Problem::unavailable("no_answer", error))?;
        Ok::<_, Problem>((answer.status, answer.headers, answer.body))
    };
    tokio::spawn(transport::serve_as(
        TcpListener::from_std(listener).unwrap(),
        identity,
        Router::new().fallback(relay),
    ));
    ours
}
