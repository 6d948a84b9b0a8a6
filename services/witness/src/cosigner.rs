//! The judge's verdicts put into effect: the disk, the clock and the key.

use std::sync::Arc;

use anyhow::{Context, Result};
use aws_lc_rs::signature::Ed25519KeyPair;
use platform::{Clock, DataFolder, SteadyClock};
use tlog::{Ed25519, Hash, Signed, Signer, VerifierKey};
use tokio::sync::watch;
use witness_client::{DiskProblems, Report, Status};

use crate::{Approved, Config, Judge};

/// Holds the cosigned note from the last time that the checkpoint changed.
const STATE_FILE: &str = "checkpoint";

pub struct Cosigner {
    pub judge: Judge,
    signer: Signer,
    folder: DataFolder,
    shown: Arc<Shown>,
}

/// What anyone may ask of a witness. Reading it never waits for the cosigner, and so never for the disk.
pub struct Shown {
    log: VerifierKey,
    report_key: Ed25519KeyPair,
    clock: SteadyClock,
    segments_key: Option<Hash>,
    progress: watch::Sender<Progress>,
    pub problems: DiskProblems,
}

struct Progress {
    last: Option<Cosigned>,
    ready: bool,
    caught_up: bool,
}

struct Cosigned {
    signed: Signed,
    line: String,
    time: u64,
}

impl Cosigner {
    pub fn open(config: &Config) -> Result<Self> {
        let log = config.policy.log.clone();
        let signer = Signer::witness(&config.name, config.seed.bytes());
        let folder = DataFolder::claim(&config.folder, &log.to_string())?;
        // A corrupt file counts as none. That is safe because no start trusts the disk alone.
        let last = folder.load(STATE_FILE)?.map(|note| Cosigned::read(&note, &log, &signer.vkey()));
        let last = last.transpose().with_context(|| {
            format!("{} belongs to another witness: choose another folder", config.folder.display())
        })?;
        let judge = Judge::new(&config.policy, last.as_ref().map(|last| &last.signed));
        let shown = Arc::new(Shown {
            report_key: Ed25519KeyPair::from_seed_unchecked(config.seed.bytes())?,
            clock: SteadyClock::new(Clock::new(config.clock_plan.as_deref())?),
            progress: watch::Sender::new(Progress { last, ready: judge.is_ready(), caught_up: false }),
            problems: DiskProblems::default(),
            segments_key: config.segments_key,
            log,
        });
        Ok(Self { judge, signer, folder, shown })
    }

    pub fn shown(&self) -> Arc<Shown> {
        self.shown.clone()
    }

    /// See [`Judge::hear`].
    pub fn hear(&mut self, peer: &VerifierKey, stored: Option<&Signed>) {
        self.judge.hear(peer, stored);
        self.shown.progress.send_modify(|progress| progress.ready = self.judge.is_ready());
    }

    /// Returns the cosignature line. Blocks on the disk, unless the checkpoint is unchanged.
    pub fn cosign(&mut self, approved: &Approved) -> Result<String> {
        let signed = approved.signed().clone();
        let time = self.time_to_sign();
        let next = Cosigned { line: self.signer.cosign(signed.checkpoint(), time), signed, time };
        if self.shown.last(|last| last.signed.checkpoint() != next.signed.checkpoint()).unwrap_or(true) {
            // Commit point. After a failure the disk holds either checkpoint, and either is safe:
            // the new one extends the old, and its cosignature never left.
            self.shown.problems.note(STATE_FILE, self.folder.store(STATE_FILE, next.note().as_bytes()))?;
        }
        if !self.judge.is_caught_up() {
            tracing::info!("caught up, and cosigning from size {}", next.signed.checkpoint().size);
        }
        self.judge.accept(approved);
        // Before the cosignature leaves, so that no report made after that can lack its checkpoint.
        let line = next.line.clone();
        self.shown.progress.send_replace(Progress { last: Some(next), ready: true, caught_up: true });
        Ok(line)
    }

    /// A small step back of the clock is hidden, by repeating the last time. A large one is followed: either of the
    /// two times may be the wrong one, and to keep the later would make one error last until the world caught up.
    /// It is the ledger and those who follow it that keep witnessed time from going back.
    fn time_to_sign(&self) -> u64 {
        let now = self.shown.clock.read();
        let last = self.shown.last(|last| last.time);
        last.filter(|last| last.abs_diff(now.time) <= now.tolerance).unwrap_or(1).max(now.time)
    }
}

impl Shown {
    pub fn report(&self, nonce: &Hash) -> Report {
        Report::sign(&self.report_key, &self.log, nonce, self.last(|last| last.signed.clone()).as_ref())
    }

    pub fn note(&self) -> Option<String> {
        self.last(Cosigned::note)
    }

    pub fn status(&self) -> Status {
        let (clock, problems) = (self.clock.read(), self.problems.in_words());
        let Progress { last, ready, caught_up } = &*self.progress.borrow();
        let (size, time) = last.as_ref().map_or((0, 0), |last| (last.signed.checkpoint().size, last.time));
        Status {
            ready: *ready,
            caught_up: *caught_up,
            size,
            time,
            clock,
            problems,
            segments_key: self.segments_key,
        }
    }

    fn last<T>(&self, look: impl FnOnce(&Cosigned) -> T) -> Option<T> {
        self.progress.borrow().last.as_ref().map(look)
    }
}

impl Cosigned {
    fn read(note: &[u8], log: &VerifierKey, witness: &VerifierKey) -> Result<Self> {
        let note = str::from_utf8(note)?;
        let signed = Signed::verify(note, log, &Ed25519)?;
        let lines = note.strip_prefix(signed.note()).unwrap_or_default();
        let (line, time) = signed.cosignature(lines, witness, &Ed25519)?;
        Ok(Self { signed, line, time })
    }

    fn note(&self) -> String {
        format!("{}{}", self.signed.note(), self.line)
    }
}
