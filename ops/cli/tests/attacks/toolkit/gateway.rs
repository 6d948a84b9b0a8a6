//! The operator's place between a group and the ledger. All that a group ever lets out passes here.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use protocol::{Close, Closing, Entry, Release, ReleaseEntry, decode, encode};
use transport::{Bytes, Method, Replicas, StatusCode};

use super::{Log, TIMEOUT, find, impostor_as, network::Impostor, wait};

/// Keeps a group from spinning on a ledger that answers at once.
const PAUSE: Duration = Duration::from_millis(50);
const UNAVAILABLE: (StatusCode, Bytes) = (StatusCode::SERVICE_UNAVAILABLE, Bytes::new());

pub struct Gateway {
    state: Arc<Mutex<State>>,
    ledger: Replicas,
    server: Impostor,
}

/// Which entries the operator reads but does not log.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Held {
    #[default]
    Nothing,
    Releases,
    Closes,
    /// All but the nonces of a cold start, without which a group takes no uploads.
    Everything,
}

#[derive(Default)]
struct State {
    held: Held,
    shown: Option<Log>,
    times_shown: usize,
    looks_for_losses: usize,
    entries: Vec<Entry>,
    /// The path and body of the last request that called slots unused.
    unused: Option<(String, Bytes)>,
    numbers: Vec<Release>,
}

impl Gateway {
    pub fn to(ledger: Replicas, identity: transport::Identity) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let (shared, to) = (state.clone(), ledger.clone());
        let server = impostor_as(identity, move |method, path, body| {
            pass(shared.clone(), to.clone(), method, path, body)
        });
        Self { state, ledger, server }
    }

    pub fn address(&self) -> String {
        self.server.address.clone()
    }

    pub fn hold(&self, held: Held) {
        self.state().held = held;
    }

    /// Shows the group `log` in place of the ledger, or with `None` the ledger again.
    pub fn show(&self, log: Option<Log>) {
        let mut state = self.state();
        (state.shown, state.times_shown) = (log, 0);
    }

    /// Whether the group is being shown the real ledger.
    pub fn is_honest(&self) -> bool {
        self.state().shown.is_none()
    }

    /// How often the group has fetched what it is being shown.
    pub fn times_shown(&self) -> usize {
        self.state().times_shown
    }

    /// How often the group has asked which releases the ledger lacks.
    pub fn looks_for_losses(&self) -> usize {
        self.state().looks_for_losses
    }

    /// Waits for the group to try to log that it has frozen some slots.
    pub fn frozen_close(&self) -> Close {
        self.close("a frozen close", |closing| matches!(closing, Closing::Frozen { .. }))
    }

    /// Waits for the group to try to log that it has lost some slots.
    pub fn lost_close(&self) -> Close {
        self.close("a lost close", |closing| closing == Closing::Lost)
    }

    /// Waits for the group to try to log some slots as unused. What is returned gives the ledger that very request.
    pub fn unused_close(&self) -> impl FnOnce() + use<> {
        let ((path, body), ledger) =
            (find("an unused close", || self.state().unused.clone()), self.ledger.clone());
        move || _ = wait(ledger.call(Method::POST, &path, body, TIMEOUT)).unwrap()
    }

    /// The distinct `release` entries that the group has tried to log.
    pub fn drafts(&self) -> Vec<ReleaseEntry> {
        let release = |entry: &Entry| if let Entry::Release(entry) = entry { Some(*entry) } else { None };
        self.state().entries.iter().filter_map(release).collect()
    }

    /// Waits for the first of [`Self::drafts`].
    pub fn draft(&self) -> ReleaseEntry {
        find("a release entry", || self.drafts().first().copied())
    }

    /// The distinct sets of numbers that have left the group.
    pub fn numbers(&self) -> Vec<Release> {
        self.state().numbers.clone()
    }

    /// Forgets the entries seen so far, but no numbers.
    pub fn forget_entries(&self) {
        self.state().entries.clear();
    }

    fn close(&self, what: &str, wanted: impl Fn(Closing) -> bool) -> Close {
        find(what, || {
            self.state().entries.iter().find_map(|entry| match entry {
                Entry::Close(close) if wanted(close.closing) => Some(*close),
                _ => None,
            })
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl State {
    /// Notes what a request carries. Returns whether the ledger is to get it.
    fn inspect(&mut self, path: &str, body: &[u8]) -> bool {
        self.looks_for_losses += usize::from(path == "/v1/unstored");
        if path.starts_with("/v1/blobs/") {
            add(
                &mut self.numbers,
                decode::<protocol::AttestedRelease>(body).expect("a group stores only releases").release,
            );
        }
        let entries: Vec<Bytes> =
            if path.starts_with("/v1/entries") { decode(body).unwrap_or_default() } else { vec![] };
        let entries: Vec<Entry> = entries.iter().map(|entry| decode(entry).unwrap()).collect();
        entries.iter().for_each(|entry| add(&mut self.entries, entry.clone()));
        if entries.iter().any(|entry| matches!(entry, Entry::Close(it) if it.closing == Closing::Unused)) {
            self.unused = Some((path.into(), Bytes::copy_from_slice(body)));
        }
        match self.held {
            Held::Closes => !entries.iter().any(|entry| matches!(entry, Entry::Close(_))),
            Held::Nothing => true,
            Held::Releases => !entries.iter().any(|entry| matches!(entry, Entry::Release(_))),
            Held::Everything => entries.iter().all(is_nonce),
        }
    }

    fn false_answer(&mut self, path: &str) -> Option<Bytes> {
        let size = path.strip_prefix("/v1/follow/")?.split('/').next()?.parse().ok()?;
        let update = self.shown.as_ref()?.update(size);
        self.times_shown += 1;
        Some(encode(&update).into())
    }
}

fn is_nonce(entry: &Entry) -> bool {
    matches!(entry, Entry::Nonce(_))
        || matches!(entry, Entry::Watermark(entry) if entry.watermark.batches == 0)
}

async fn pass(
    state: Arc<Mutex<State>>,
    ledger: Replicas,
    method: Method,
    path: String,
    body: Bytes,
) -> (StatusCode, Bytes) {
    if !state.lock().unwrap().inspect(&path, &body) {
        return UNAVAILABLE;
    }
    let answer = ledger.call(method, &path, body, TIMEOUT).await;
    // Decided last, so that no true answer slips through that was asked for before the lie began.
    let lie = state.lock().unwrap().false_answer(&path);
    if let Some(lie) = lie {
        tokio::time::sleep(PAUSE).await;
        return (StatusCode::OK, lie);
    }
    answer.map_or(UNAVAILABLE, |answer| (answer.status, answer.body))
}

fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}
