//! The operator's place between a group and the ledger. All that a group ever lets out passes here.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use protocol::{Close, Closing, Entry, Release, ReleaseEntry, decode, encode};
use transport::{Bytes, Client, Method, Party, Replicas, StatusCode};

use super::{Log, Replica, TIMEOUT, find, impostor_as, network::Impostor};

/// Keeps a group from spinning on a ledger that answers at once.
const PAUSE: Duration = Duration::from_millis(50);
const UNAVAILABLE: (StatusCode, Bytes) = (StatusCode::SERVICE_UNAVAILABLE, Bytes::new());

pub struct Gateway {
    state: Arc<Mutex<State>>,
    server: Impostor,
}

/// Which entries the operator reads but does not log.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Held {
    #[default]
    Nothing,
    Releases,
    Closes,
    /// All but nonces and the records of segments, without which a group takes no uploads.
    Everything,
}

#[derive(Default)]
struct State {
    held: Held,
    shown: Option<Log>,
    times_shown: usize,
    entries: Vec<Entry>,
    numbers: Vec<Release>,
    /// By the start of its paths, each store that it reaches in the ledger's place.
    stores: Vec<(String, Replicas)>,
}

impl Gateway {
    pub fn to(ledger: Replicas, identity: transport::Identity) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let (shared, to) = (state.clone(), ledger);
        let server = impostor_as(identity, move |method, path, body| {
            pass(shared.clone(), to.clone(), method, path, body)
        });
        Self { state, server }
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

    /// Nodes take themselves for copies unless the ledger reaches their very stores. So he reaches these in its place.
    pub fn reach(&self, nodes: &[Replica]) {
        let store = |node: &Replica| {
            let host = node.host();
            let client = Client::holding(host.token.shown_to(Party::Aggregator));
            (format!("/store/v1/{}/", host.id.0), Replicas::new(client, vec![host.listen_host]))
        };
        self.state().stores = nodes.iter().map(store).collect();
    }

    /// Whether the group is being shown the real ledger.
    pub fn is_honest(&self) -> bool {
        self.state().shown.is_none()
    }

    /// How often the group has fetched what it is being shown.
    pub fn times_shown(&self) -> usize {
        self.state().times_shown
    }

    /// Waits for the group to try to log that it has frozen some slots.
    pub fn frozen_close(&self) -> Close {
        self.close("a frozen close", |closing| matches!(closing, Closing::Frozen { .. }))
    }

    /// Waits for the group to try to log that it has lost some slots.
    pub fn lost_close(&self) -> Close {
        self.close("a lost close", |closing| closing == Closing::Lost)
    }

    /// The first entry that the group has tried to log for each release. While those are held, its other nodes draw their own.
    pub fn drafts(&self) -> Vec<ReleaseEntry> {
        let release = |entry: &Entry| if let Entry::Release(entry) = entry { Some(*entry) } else { None };
        let mut seen = BTreeSet::new();
        self.state().entries.iter().filter_map(release).filter(|it| seen.insert((it.job, it.slots))).collect()
    }

    /// How many sets of numbers its nodes have drawn and tried to log, for all releases together.
    pub fn draws(&self) -> usize {
        self.state().entries.iter().filter(|entry| matches!(entry, Entry::Release(_))).count()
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
    let store = state.lock().unwrap().stores.iter().find(|it| path.starts_with(&it.0)).cloned();
    let answer = store.map_or(ledger, |it| it.1).call(method, &path, body, TIMEOUT).await;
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
