//! A front's batch of uploads, from ciphertext to receipts.

mod verdicts;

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
    Receipt, encode,
    service::{Batch, COMMITTED_HEADER, Outcome, REMINDER_PATH, ReminderAnswer, UPLOADS_PATH},
};
use segment::{AppendError, BatchError, Digest, Fate, Section};
use tokio::{
    sync::{RwLock, Semaphore},
    time::{Instant, timeout},
};
use transport::{Latency, Metrics, Problem, read_body};

use self::verdicts::{Lookups, verdicts};
use crate::Node;

/// No front waits longer.
const SAVE_TIMEOUT: Duration = Duration::from_secs(6);
const MAX_REMINDER_BYTES: usize = 256;
const STOP_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Intake {
    rounds: Rounds<Problem>,
    cores: Semaphore,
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
                "Uploads that this process has saved, copies included.",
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
    let time = node.log.borrow().catalog.position().time();
    Ok(encode(&ReminderAnswer { has_quorum: node.writing.can_commit(), time }))
}

/// One outcome for each upload, and whether anything was committed. After an error they may still be counted, and sending them
/// again does no harm.
async fn take(node: &Arc<Node>, uploads: Batch) -> Result<(Vec<Outcome>, bool), Problem> {
    let core = node.intake.cores.acquire().await.expect("the semaphore is never closed");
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
    let (timely, late): (Vec<_>, Vec<_>) = opened.sections.into_iter().partition(can_count);
    let commits = !timely.is_empty() || !probes.is_empty();
    let saving = async { if commits { save(node, &uploads, timely).await } else { Ok(Vec::new()) } };
    let judging = join_all(late.iter().map(|section| verdicts(node, &uploads, section)));
    let (saved, verdicts) = tokio::join!(timeout(SAVE_TIMEOUT, saving), judging);
    let saved = saved.unwrap_or(Err(AppendError::Busy)).map_err(unavailable)?;
    for (place, receipt) in saved.into_iter().chain(probes).chain(verdicts.into_iter().flatten()) {
        outcomes[place] = Outcome::Receipt(receipt);
    }
    Ok((outcomes, commits))
}

/// Commits one batch, and gives the receipts of its uploads. Those whose slot has meanwhile been left behind get none.
async fn save(
    node: &Node,
    uploads: &Batch,
    mut sections: Vec<OpenedSection>,
) -> Result<Vec<(usize, Receipt)>, AppendError> {
    let to_store = |section: &OpenedSection| {
        Some(Section {
            header: section.header,
            sealed: section.sealed.clone()?,
            digests: digests(uploads, section),
        })
    };
    let _timer = node.intake.commits.start();
    loop {
        let first_slot = node.writing.first_slot().ok_or(AppendError::NotReady)?;
        sections.retain(|section| section.header.slot >= first_slot);
        // Commit point. Two stores have synced the batch, and then three keepers its end.
        match node.writing.append(sections.iter().filter_map(to_store).collect()).await {
            Ok(Fate::Saved) => break,
            Ok(Fate::Unknown) | Err(AppendError::Batch(BatchError::Late)) => {}
            Err(why) => return Err(why),
        }
    }
    let saved = sections.iter().flat_map(|section| &section.uploads);
    let receipts = Vec::from_iter(saved.map(|(place, receipts)| (*place, receipts.saved)));
    node.intake.count_batch(receipts.len());
    Ok(receipts)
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
