//! The way to the [`Desk`](crate::desk::Desk), and what it says of itself.

use std::{sync::Arc, time::Duration};

use id_table::Fingerprint;
use protocol::Day;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};
use transport::Metrics;

use crate::{Contents, archive::Archive, contents::Verdict};

/// Requests that may wait for a commit.
pub const MAX_WAITING: usize = 4096;
/// As for a replica. By then every request that waits for the write has been refused.
const HANGS_AFTER: Duration = Duration::from_secs(10);
/// A standby calls the holder each second, and takes over well within this if there is none.
const CUT_OFF_AFTER: Duration = Duration::from_secs(8);

#[derive(Clone)]
pub struct Clerk {
    pub errands: mpsc::Sender<Errand>,
    /// The calendar's word on which runs are over.
    pub first_run: watch::Sender<u32>,
    pub standing: watch::Receiver<Standing>,
    /// Our own copy of the register, unless we hold that or are taking it over.
    pub offer: watch::Receiver<Option<Contents>>,
    pub writing_since: watch::Receiver<Option<Instant>>,
    /// When the holder last answered us.
    pub forwarded_at: watch::Receiver<Option<Instant>>,
    pub archive: Arc<Archive>,
    pub commits: transport::Latency,
}

pub struct Errand {
    pub run: Day,
    pub request: Fingerprint,
    pub reply: oneshot::Sender<Verdict>,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Standing {
    Holder,
    /// It could take over, counting so many `keepers`.
    Standby {
        keepers: usize,
    },
    /// What it waits for.
    Lacks(String),
}

/// The requests that are not answered yet.
pub struct Queue {
    arriving: mpsc::Receiver<Errand>,
    pub waiting: Vec<Errand>,
}

impl Clerk {
    /// Answers once the account's line is committed. After `None`, or if this is cancelled, it may or may not be: ask again.
    pub async fn enter(&self, run: Day, request: Fingerprint) -> Option<Verdict> {
        let (reply, answer) = oneshot::channel();
        self.errands.try_send(Errand { run, request, reply }).ok()?;
        answer.await.ok()
    }

    pub fn forget_before(&self, run: Day) {
        self.first_run.send_replace(run.0);
    }

    pub fn is_holder(&self) -> bool {
        *self.standing.borrow() == Standing::Holder
    }

    /// What keeps it from recording requests, or a standby from taking over.
    pub fn lacks(&self) -> Option<String> {
        let reaches_holder = self.forwarded_at.borrow().is_some_and(|then| then.elapsed() < CUT_OFF_AFTER);
        match (&*self.standing.borrow(), self.archive.overdue()) {
            (Standing::Lacks(what), _) => Some(what.clone()),
            (Standing::Standby { .. }, _) if !reaches_holder => Some(
                "an answer from the issuer that holds the register, at one of its `other_issuers`".into(),
            ),
            (_, 0) => None,
            (_, chunks) => {
                Some(format!("{chunks} more chunks of its register, from its disk or any keeper's"))
            }
        }
    }

    /// Whether a write has not ended for seconds.
    pub fn disk_hangs(&self) -> bool {
        self.writing_since.borrow().is_some_and(|since| since.elapsed() > HANGS_AFTER)
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        metrics.latency(
            "issuer_commit_seconds",
            "Recording a batch of tokens at the keepers, and on its disk.",
            &self.commits,
        );
        if let Standing::Standby { keepers } = *self.standing.borrow() {
            metrics.gauge(
                "issuer_standby_keepers",
                "How many keepers a standby could count if it took over alone.",
                keepers as u64,
            );
        }
        metrics.gauge(
            "issuer_is_holder",
            "Whether it holds the register, and is no standby.",
            u64::from(self.is_holder()),
        );
    }
}

impl Queue {
    pub fn new() -> (mpsc::Sender<Errand>, Self) {
        let (errands, arriving) = mpsc::channel(MAX_WAITING);
        (errands, Self { arriving, waiting: Vec::new() })
    }

    /// Resolves once a request is waiting, with all that have come. It is safe to cancel.
    pub async fn fill(&mut self) {
        loop {
            let room = MAX_WAITING - self.waiting.len();
            self.waiting.extend(std::iter::from_fn(|| self.arriving.try_recv().ok()).take(room));
            self.waiting.retain(|errand| !errand.reply.is_closed());
            if !self.waiting.is_empty() {
                return;
            }
            match self.arriving.recv().await {
                Some(errand) => self.waiting.push(errand),
                None => std::future::pending().await,
            }
        }
    }

    /// There is a place in `verdicts` for each that waits. Those that have none go on waiting.
    pub fn reply(&mut self, verdicts: Vec<Option<Verdict>>) {
        for (errand, verdict) in std::mem::take(&mut self.waiting).into_iter().zip(verdicts) {
            match verdict {
                Some(verdict) => _ = errand.reply.send(verdict),
                None => self.waiting.push(errand),
            }
        }
    }
}
