//! A front's batch of uploads, from ciphertext to receipts.

mod saving;
mod stored;
mod verdicts;
mod window;

use std::{
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::available_parallelism,
    time::Duration,
};

use aggregator::api::{OpenedSection, Refusal};
use axum::{
    Router,
    body::Body,
    extract::State,
    http::{HeaderMap, Uri},
    response::IntoResponse,
    routing::{get, post},
};
use enclave_host::{Inquiries, Rounds, is_refusal, read_batch};
use futures_util::future::join_all;
use protocol::{
    Slot, encode,
    service::{Batch, COMMITTED_HEADER, Outcome, REMINDER_PATH, ReminderAnswer, UPLOADS_PATH},
};
use segment::{AppendError, Digest};
use tokio::{
    sync::{RwLock, Semaphore},
    time::{Instant, timeout},
};
use transport::{Latency, Metrics, Problem, read_body};

use self::{
    saving::save,
    stored::Stored,
    verdicts::{Lookups, verdicts},
    window::Window,
};
use crate::Node;

/// No front waits longer.
const SAVE_TIMEOUT: Duration = Duration::from_secs(6);
/// A round that has waited so long for a core is not opened. Its front has turned to other nodes.
const CORE_TIMEOUT: Duration = Duration::from_secs(2);
/// Anyone can send probes, and a commit takes room on the disks. So one answers the probes of this long, which is less than any
/// prober's pause.
const COMMIT_VOUCHES_FOR: Duration = Duration::from_millis(200);
const MAX_REMINDER_BYTES: usize = 256;
const STOP_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Intake {
    rounds: Rounds<Problem>,
    cores: Semaphore,
    window: Window,
    stored: Stored,
    last_commit: Mutex<Option<Instant>>,
    lookups: Arc<Lookups>,
    inquiries: Inquiries,
    /// Each request holds a share of it, and a node that stops takes it whole.
    serving: RwLock<()>,
    /// A count of saved uploads that halves each second, and when it was so high.
    lately: Mutex<(f64, Instant)>,
    saved_uploads: AtomicU64,
    saved_batches: AtomicU64,
    late_uploads: AtomicU64,
    commits: Latency,
}

impl Intake {
    pub fn new(node: Weak<Node>) -> Self {
        let take = move |uploads| {
            let node = node.upgrade();
            async move { take(&node.ok_or_else(stopping)?, uploads).await }
        };
        Self {
            rounds: Rounds::start(take, unavailable(AppendError::Busy)),
            cores: Semaphore::new(available_parallelism().map_or(1, usize::from)),
            window: Window::default(),
            stored: Stored::default(),
            last_commit: Mutex::default(),
            lookups: Arc::default(),
            inquiries: Inquiries::default(),
            serving: RwLock::default(),
            lately: Mutex::new((0.0, Instant::now())),
            saved_uploads: 0.into(),
            saved_batches: 0.into(),
            late_uploads: 0.into(),
            commits: Latency::default(),
        }
    }

    /// Refuses uploads from now on, and waits a little for the receipts of those in hand.
    pub async fn stop(&self) {
        std::mem::forget(timeout(STOP_PATIENCE, self.serving.write()).await);
    }

    /// About how many it has saved in the last second or two. It shows which node the fronts prefer.
    pub fn uploads_lately(&self) -> u64 {
        self.add_to_lately(0).ceil() as u64
    }

    fn count_batch(&self, uploads: usize) {
        self.saved_batches.fetch_add(1, Relaxed);
        self.saved_uploads.fetch_add(uploads as u64, Relaxed);
        self.add_to_lately(uploads);
        *self.last_commit.lock().expect("no holder panics") = Some(Instant::now());
    }

    fn has_just_committed(&self) -> bool {
        self.last_commit.lock().expect("no holder panics").is_some_and(|at| at.elapsed() < COMMIT_VOUCHES_FOR)
    }

    fn add_to_lately(&self, uploads: usize) -> f64 {
        let mut lately = self.lately.lock().expect("no holder panics");
        *lately = (lately.0 / lately.1.elapsed().as_secs_f64().exp2() + uploads as f64, Instant::now());
        lately.0
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        for (name, help, count) in [
            (
                "saved_uploads_total",
                "Uploads that this process has stored. Another may have stored copies.",
                &self.saved_uploads,
            ),
            ("saved_batches_total", "Batches that this process has committed.", &self.saved_batches),
            ("late_uploads_total", "Uploads for a closed hour, once for each token.", &self.late_uploads),
        ] {
            metrics.counter(name, help, count.load(Relaxed));
        }
        metrics.latency(
            "node_commit_seconds",
            "Saving a batch at the stores, and its end at the keepers.",
            &self.commits,
        );
    }
}

/// Any node takes any shard's uploads, so it does not matter which group a front names.
pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route(UPLOADS_PATH, post(uploads))
        .route(REMINDER_PATH, post(reminder))
        .route(&format!("{}{{*inquiry}}", digests::PATH), get(inquiry))
}

async fn uploads(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let batch = read_batch(body).await?;
    let _serving = node.intake.serving.try_read().map_err(|_| stopping())?;
    let time = node.log.borrow().catalog.position().time();
    let (outcomes, committed) = node.intake.rounds.take_begun(batch, time, &headers).await?;
    Ok((committed.then_some([(COMMITTED_HEADER, "1")]), encode(&outcomes)))
}

async fn inquiry(State(node): State<Arc<Node>>, uri: Uri) -> Result<Vec<u8>, Problem> {
    node.intake.inquiries.answer(&*node, &node.ledger, uri.path()).await
}

async fn reminder(State(node): State<Arc<Node>>, body: Body) -> Result<Vec<u8>, Problem> {
    read_body(body, MAX_REMINDER_BYTES, SAVE_TIMEOUT).await?;
    let (time, offered) = {
        let catalog = &node.log.borrow().catalog;
        let time = catalog.position().time();
        let keys = catalog.current_offer(Slot::at(time)).into_iter().flat_map(|offer| offer.keys());
        (time, Vec::from_iter(keys.map(|key| key.public)))
    };
    let has_quorum = node.writing.can_commit() && !node.keys.opens_none_of(&offered);
    Ok(encode(&ReminderAnswer { has_quorum, time }))
}

/// One outcome for each upload, and whether anything was committed. After an error they may still be counted, and sending them
/// again does no harm.
async fn take(node: &Arc<Node>, uploads: Batch) -> Result<(Vec<Outcome>, bool), Problem> {
    let in_window = node.intake.window.enter(uploads.len(), Instant::now());
    let in_window = in_window.ok_or_else(|| unavailable(AppendError::Busy))?;
    let core = timeout(CORE_TIMEOUT, node.intake.cores.acquire()).await;
    let core =
        core.ok().filter(|_| !node.writing.is_stuck()).ok_or_else(|| unavailable(AppendError::Busy))?;
    let first_slot = node.writing.first_slot().ok_or_else(|| unavailable(AppendError::NotReady))?;
    let opened = node.keys.open(first_slot, uploads.clone()).await.map_err(|why| {
        if !is_refusal(&why, &Refusal::NotFresh) {
            tracing::warn!("a batch of uploads was turned away: {why}");
        }
        unavailable(why)
    })?;
    drop(core);
    node.intake.late_uploads.fetch_max(opened.late_uploads, Relaxed);

    let mut outcomes = opened.outcomes;
    // The enclave calls an upload invalid only if it has all that it would need to open a good one.
    // No wait helps a lost key's phones, and a drained shard gets no new key, so its probes would hold every shard's slots for a day.
    let is_probe = |place: &usize| {
        let is_futile = || node.copies.is_original() && node.keys.is_for_a_lost_key(&uploads[*place]);
        probe::is_probe(&uploads[*place]) && (outcomes[*place] == Outcome::Invalid || is_futile())
    };
    let probes = Vec::from_iter((0..uploads.len()).filter(is_probe).map(|place| (place, probe::ANSWER)));
    let can_count = |it: &OpenedSection| it.sealed.is_some() && !node.log.borrow().has_lost(&it.header);
    let sections = opened.sections.into_iter().zip(opened.tags);
    let (timely, late): (Vec<_>, Vec<_>) = sections.partition(|(section, _)| can_count(section));
    let must_commit = !probes.is_empty() && !node.intake.has_just_committed();
    let saving = timeout(SAVE_TIMEOUT, save(node, &uploads, timely, must_commit));
    let judging = join_all(late.iter().map(|(section, _)| verdicts(node, &uploads, section)));
    let (saved, verdicts) = tokio::join!(saving, judging);
    let (saved, has_committed) = saved.map_err(|_| unavailable(AppendError::Busy))??;
    for (place, receipt) in saved.into_iter().chain(probes).chain(verdicts.into_iter().flatten()) {
        outcomes[place] = Outcome::Receipt(receipt);
    }
    if has_committed {
        in_window.committed(Instant::now());
    }
    Ok((outcomes, has_committed))
}

fn digests(uploads: &Batch, section: &OpenedSection) -> Vec<Digest> {
    section.uploads.iter().map(|(place, _)| Digest::of(&uploads[*place])).collect()
}

/// The front will try another node.
fn unavailable(why: impl ToString) -> Problem {
    Problem::unavailable("unavailable", why)
}

fn stopping() -> Problem {
    unavailable("this node is stopping")
}
