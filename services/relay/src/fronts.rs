//! The links to the fronts: one to each that is up, and more as the load needs them. Which front or link carries a
//! request says nothing of who sent it.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard, RwLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use http::{StatusCode, uri::PathAndQuery};
use protocol::{GroupId, service::RELAY_CHECKPOINT_PATH};
use serving::{Budget, RetryBudget};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsConnector;
use transport::Problem;

use crate::{
    Response,
    link::{Errand, Failure, Link, Stream},
};

/// To one front. Links that fall idle are closed by it.
const MAX_LINKS: usize = 64;
/// All the long answers that are kept, or on their way to a phone.
const MAX_HELD_BYTES: usize = 1 << 30;
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a front that has failed or is stopping is left alone, if there is another.
const REST: Duration = Duration::from_secs(1);
/// The same, if there is none.
const SHORT_REST: Duration = Duration::from_millis(100);
/// How long a request waits for a link with room.
const ROOM_TIMEOUT: Duration = Duration::from_millis(250);
/// It outlasts an election, and a front's fetching of a large blob.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// Fewer bytes are no progress, so that a front cannot hold us with a trickle.
const PROGRESS_BYTES: usize = 16 << 10;
/// How long a front's word holds, that every group is backed up.
const BACKED_UP_FOR: Duration = Duration::from_secs(1);
/// The status with which a front that can reach no group gives us the checkpoint.
const CUT_OFF: StatusCode = StatusCode::NON_AUTHORITATIVE_INFORMATION;

/// How long a fetch waits for the fronts that it has asked, before it asks another too.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    pub with_silence: Duration,
    /// A second download shares our line with the first, so it helps only if the front is what is slow.
    pub with_progress: Duration,
    /// Whether the answer may be long. It then gets a link of its own: on a slow line, checkpoints and receipts would
    /// wait behind all of it that is in the buffers.
    pub is_download: bool,
}

pub(crate) struct Fronts {
    /// The preferred ones come first.
    fronts: Vec<Front>,
    preferred: usize,
    tls: TlsConnector,
    turn: AtomicUsize,
    /// Told of each new link, and of each request that has left one.
    room: Notify,
    budget: Budget,
    /// For the bundles that a front may have had already.
    pub copies: RetryBudget,
    /// When a front last said that every group is backed up.
    backed_up: Mutex<Option<Instant>>,
}

struct Front {
    address: String,
    links: RwLock<Vec<Arc<Link>>>,
    /// Told when it may need another link.
    short: Notify,
    /// Whether it refused our last request for its checkpoint, or said then that it can reach no group.
    is_cut_off: AtomicBool,
    /// Why the last attempt to open a link failed, if it did.
    failure: Mutex<Option<String>>,
}

impl Fronts {
    /// Keeps links open for good, on the calling runtime.
    pub fn start(mut addresses: Vec<String>, preferred: &[String], tls: &TlsConnector) -> Arc<Self> {
        let is_preferred = |address: &String| preferred.is_empty() || preferred.contains(address);
        addresses.sort_by_key(|address| !is_preferred(address));
        let front = |address| Front {
            address,
            links: RwLock::default(),
            short: Notify::new(),
            is_cut_off: false.into(),
            failure: Mutex::default(),
        };
        let fronts = Arc::new(Self {
            preferred: addresses.partition_point(is_preferred),
            fronts: addresses.into_iter().map(front).collect(),
            tls: tls.clone(),
            turn: 0.into(),
            room: Notify::new(),
            budget: Budget::new(MAX_HELD_BYTES),
            copies: RetryBudget::default(),
            backed_up: Mutex::default(),
        });
        for index in 0..fronts.fronts.len() {
            tokio::spawn(fronts.clone().keep_links(index));
        }
        fronts
    }

    pub fn count(&self) -> usize {
        self.fronts.len()
    }

    /// The fronts that take turns to carry the bundles of `group` while they work.
    pub fn homes_of(&self, group: GroupId) -> impl Iterator<Item = usize> {
        (0..self.preferred).map(move |turn| (group.0 as usize + turn) % self.preferred)
    }

    /// How many links are open to each front.
    pub fn links(&self) -> impl Iterator<Item = (&str, usize)> {
        self.fronts.iter().map(|front| (&front.address[..], front.open_links().len()))
    }

    /// Whether any front can be reached.
    pub fn are_reachable(&self) -> bool {
        self.links().any(|(_, links)| links > 0)
    }

    /// For `tally status`: why no front can be reached, if none can.
    pub fn problem(&self) -> Option<String> {
        let failure = |front: &Front| Some(format!("; {}: {}", front.address, front.failure().clone()?));
        let failures: String = self.fronts.iter().filter_map(failure).collect();
        (!self.are_reachable()).then(|| format!("it can reach no front{failures}"))
    }

    /// Fetches `path` from the front whose `turn` it is, or else from any that has it. Whenever `patience` runs out, the next is
    /// asked as well. It never gives up on an answer that is making progress.
    pub async fn get(&self, turn: usize, path: &str, patience: Patience) -> Result<Bytes> {
        let (errand, mut last) = (Errand { path: path.parse()?, body: None }, None);
        let (errand, received) = (&errand, &AtomicUsize::new(0));
        // Only a relay with one front waits for a link. Any other goes on to the next front.
        let ask = |turn: usize| async move {
            if patience.is_download {
                return (turn, self.download(turn % self.count(), errand, received).await);
            }
            let stream =
                if self.count() == 1 { self.stream(0).await } else { self.stream_to(turn % self.count()) };
            let Some(stream) = stream else { return (turn, None) };
            let (front, answer) = (stream.front(), stream.send(errand, &self.budget, received).await.ok());
            self.room.notify_one();
            if let Some(answer) = answer.as_ref().filter(|_| path == RELAY_CHECKPOINT_PATH) {
                self.fronts[front].is_cut_off.store(answer.status() != StatusCode::OK, Relaxed);
            }
            (turn, answer)
        };
        let (mut turns, mut calls) = (turn..turn + self.fronts.len(), FuturesUnordered::new());
        // Those that have failed are asked again for as long as a silent one is waited for.
        let (mut failed, mut seen) = (VecDeque::new(), 0);
        let (mut asked_at, mut progress_at) = (Instant::now(), Instant::now());
        calls.extend(turns.next().map(&ask));
        while progress_at.elapsed() < ANSWER_TIMEOUT {
            match timeout(patience.with_silence, calls.next()).await {
                Ok(Some((_, Some(answer)))) if [StatusCode::OK, CUT_OFF].contains(&answer.status()) => {
                    return Ok(answer.into_body());
                }
                Ok(Some((turn, answer))) => {
                    last = answer.map(|answer| answer.status()).or(last);
                    failed.push_back(turn);
                    calls.extend(turns.next().map(&ask));
                }
                Ok(None) => break,
                Err(_) => {
                    let is_progress = received.load(Relaxed) >= seen + PROGRESS_BYTES;
                    if is_progress {
                        (seen, progress_at) = (received.load(Relaxed), Instant::now());
                    }
                    if !is_progress || asked_at.elapsed() >= patience.with_progress {
                        calls.extend(turns.next().or_else(|| failed.pop_front()).map(&ask));
                        asked_at = Instant::now();
                    }
                }
            }
        }
        match last {
            Some(status) => bail!("a front answers {status} for {path}"),
            None => bail!("no front answers for {path}"),
        }
    }

    /// Forwards a request of Oblivious HTTP, and returns the body of a front's 200. Anything else is refused in the
    /// relay's own words: a pause or a text of the front's choosing would mark the phone that got it.
    pub async fn encapsulated(&self, sealed: Bytes) -> Result<Bytes, Problem> {
        let body = Some((ohttp_codec::REQUEST_TYPE, sealed));
        let answer =
            self.try_in_turn(&Errand { path: PathAndQuery::from_static(ohttp_codec::PATH), body }).await?;
        match answer.status() {
            StatusCode::OK if answer.body().len() <= ohttp_codec::MAX_RESPONSE_BYTES => {
                Ok(answer.into_body())
            }
            StatusCode::BAD_REQUEST => Err(Problem::bad_request("unreadable", "the request does not open")),
            _ if says(&answer, "overloaded") => {
                if problem_in(&answer)["every_group"] == true {
                    *self.backed_up() = Some(Instant::now());
                }
                Err(overloaded())
            }
            _ => Err(no_answer()),
        }
    }

    /// The same for a phone's inquiry.
    pub async fn inquire(&self, inquiry: digests::Inquiry) -> Result<Bytes, Problem> {
        let path = inquiry.path().parse().expect("an inquiry's path is plain");
        let answer = self.try_in_turn(&Errand { path, body: None }).await?;
        let is_answer = answer.status() == StatusCode::OK && answer.body().len() <= digests::MAX_ANSWER_BYTES;
        is_answer.then(|| answer.into_body()).ok_or_else(no_answer)
    }

    /// Whether a front has just refused an encapsulated request because every group on offer is backed up.
    pub fn say_every_group_is_backed_up(&self) -> bool {
        self.backed_up().is_some_and(|said| said.elapsed() < BACKED_UP_FOR)
    }

    fn backed_up(&self) -> MutexGuard<'_, Option<Instant>> {
        self.backed_up.lock().expect("no holder panics")
    }

    /// Fronts take turns, since we cannot see whether one has failed the request inside. It goes to a second front only
    /// if the first has certainly not acted on it (RFC 9458, section 6.5).
    async fn try_in_turn(&self, errand: &Errand) -> Result<Response, Problem> {
        let first = self.next_turn();
        // A second link to the only front is worth a try too.
        for attempt in 0..self.fronts.len().max(2) {
            let stream = self.stream(first.wrapping_add(attempt)).await.ok_or_else(|| self.no_room())?;
            match self.call(stream, errand).await {
                Ok(answer) if lacks_key(&answer) && attempt + 1 < self.count() => {}
                Ok(answer) if !says(&answer, "stopping") => return Ok(answer),
                Err(Failure::Lost) => break,
                Err(Failure::Crowded) => return Err(overloaded()),
                _ => {}
            }
        }
        Err(no_answer())
    }

    /// `front`, unless it has said that it is cut off from the groups and another has not.
    pub fn or_one_in_touch(&self, front: usize) -> usize {
        let is_cut_off = |front: &usize| self.fronts[*front].is_cut_off.load(Relaxed);
        let other = is_cut_off(&front).then(|| self.next_turn() % self.count());
        other.filter(|other| !is_cut_off(other)).unwrap_or(front)
    }

    /// A front that has said that it is cut off from the groups gets no turn, unless all have. Nor does a far one, while a
    /// preferred one is in touch.
    fn next_turn(&self) -> usize {
        let turn = self.turn.fetch_add(1, Relaxed);
        let among_first = |count: usize| {
            let mut in_touch = (0..count).filter(|at| !self.fronts[*at].is_cut_off.load(Relaxed));
            in_touch.nth(turn % in_touch.clone().count().max(1))
        };
        among_first(self.preferred).or_else(|| among_first(self.count())).unwrap_or(turn)
    }

    pub async fn call(&self, stream: Stream, errand: &Errand) -> Result<Response, Failure> {
        let answer = timeout(ANSWER_TIMEOUT, stream.send(errand, &self.budget, &0.into())).await;
        self.room.notify_one();
        answer.unwrap_or(Err(Failure::Lost))
    }

    /// On that front, if it has room now.
    pub fn stream_to(&self, front: usize) -> Option<Stream> {
        self.fronts[front].stream()
    }

    /// On the front whose `turn` it is, or else on the next that has room.
    pub async fn stream(&self, turn: usize) -> Option<Stream> {
        let (earlier, later) = self.fronts.split_at(turn % self.fronts.len());
        let look = || later.iter().chain(earlier).find_map(Front::stream);
        if let Some(stream) = look() {
            return Some(stream);
        }
        let wait = async {
            loop {
                let room = self.room.notified();
                match look() {
                    Some(stream) => return stream,
                    None => room.await,
                }
            }
        };
        timeout(ROOM_TIMEOUT, wait).await.ok()
    }

    /// The refusal of a request that no front has taken.
    pub fn no_room(&self) -> Problem {
        let no_front = || Problem::unavailable("no_front", "this relay can reach no front; try again later");
        if self.are_reachable() { overloaded() } else { no_front() }
    }

    async fn keep_links(self: Arc<Self>, index: usize) {
        let front = &self.fronts[index];
        loop {
            let links = front.open_links();
            if links.len() >= MAX_LINKS || !links.iter().all(|link| link.is_busy()) {
                drop(links);
                front.short.notified().await;
                if front.open_links().is_empty() {
                    self.rest().await;
                }
                continue;
            }
            match self.dial(index).await {
                Ok((link, connection)) => {
                    *front.links.write().expect("no holder panics") = [links, vec![link]].concat();
                    let fronts = self.clone();
                    tokio::spawn(async move {
                        connection.await;
                        fronts.fronts[index].short.notify_one();
                    });
                    self.room.notify_waiters();
                    if front.failure().take().is_some() {
                        tracing::info!("the front at {} answers again", front.address);
                    }
                }
                Err(error) => {
                    if front.failure().replace(error.to_string()).is_none() {
                        tracing::warn!("cannot reach the front at {}: {error}", front.address);
                    }
                    self.rest().await;
                }
            }
        }
    }

    async fn dial(&self, front: usize) -> Result<(Arc<Link>, impl Future<Output = ()> + use<>)> {
        timeout(DIAL_TIMEOUT, Link::open(&self.tls, front, &self.fronts[front].address)).await?
    }

    /// Over a link that ends with it.
    async fn download(&self, front: usize, errand: &Errand, received: &AtomicUsize) -> Option<Response> {
        let (link, connection) = self.dial(front).await.ok()?;
        tokio::select! {
            biased;
            answer = link.stream()?.send(errand, &self.budget, received) => answer.ok(),
            () = connection => None,
        }
    }

    async fn rest(&self) {
        sleep(if self.are_reachable() { REST } else { SHORT_REST }).await;
    }
}

impl Front {
    fn failure(&self) -> MutexGuard<'_, Option<String>> {
        self.failure.lock().expect("no holder panics")
    }

    fn open_links(&self) -> Vec<Arc<Link>> {
        self.links.read().expect("no holder panics").iter().filter(|link| link.is_open()).cloned().collect()
    }

    /// On the first link that has room, so that those opened in a rush fall idle after it.
    fn stream(&self) -> Option<Stream> {
        let links = self.links.read().expect("no holder panics");
        if links.iter().all(|link| !link.is_open() || link.is_busy()) {
            self.short.notify_one();
        }
        links.iter().find_map(Link::stream)
    }
}

/// Whether `answer` is a 503 with that code.
pub(crate) fn says(answer: &Response, code: &str) -> bool {
    answer.status() == StatusCode::SERVICE_UNAVAILABLE && problem_in(answer)["code"] == code
}

/// Whether a front could not open a request for want of the gateway's key, which another may have.
fn lacks_key(answer: &Response) -> bool {
    answer.status() == StatusCode::BAD_REQUEST && problem_in(answer)["code"] == "unknown_key"
}

fn problem_in(answer: &Response) -> serde_json::Value {
    serde_json::from_slice(answer.body()).unwrap_or_default()
}

fn overloaded() -> Problem {
    Problem::unavailable("overloaded", "too many requests are waiting; try again later")
}

pub(crate) fn no_answer() -> Problem {
    Problem::unavailable("no_answer", "the front gave no receipt; send the same request again")
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};

    use super::*;

    /// It never yields, so nothing is dialled.
    #[tokio::test]
    async fn uploads_stay_with_the_preferred_fronts_unless_those_are_cut_off() {
        let tls = ClientConfig::builder_with_provider(default_provider().into());
        let tls = tls.with_safe_default_protocol_versions().unwrap();
        let tls = Arc::new(tls.with_root_certificates(RootCertStore::empty()).with_no_client_auth()).into();
        let all = [1, 2, 3, 4].map(|port| format!("127.0.0.1:{port}"));
        let ports = |fronts: &Fronts, places: [usize; 4]| {
            places.map(|at| 1 + all.iter().position(|it| *it == fronts.fronts[at].address).unwrap())
        };
        let homes = |fronts: &Fronts| {
            let homes = Vec::from_iter(fronts.homes_of(GroupId(0)));
            ports(fronts, [0, 1, 2, 3].map(|turn| homes[turn % homes.len()]))
        };
        let turns = |fronts: &Fronts| ports(fronts, [(); 4].map(|()| fronts.next_turn()));

        let alike = Fronts::start(all.to_vec(), &[], &tls);
        assert_eq!([homes(&alike), turns(&alike)], [[1, 2, 3, 4]; 2]);
        let regional = Fronts::start(all.to_vec(), &all[2..], &tls);
        assert_eq!([homes(&regional), turns(&regional)], [[3, 4, 3, 4]; 2]);
        regional.fronts[..2].iter().for_each(|front| front.is_cut_off.store(true, Relaxed));
        assert_eq!(turns(&regional), [1, 2, 1, 2]);
    }
}
