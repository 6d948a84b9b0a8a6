//! The judge's verdicts put into effect: the disk, the clock and the key.

use std::path::Path;

use anyhow::{Context, Result};
use aws_lc_rs::signature::Ed25519KeyPair;
use host::{Clock, ClockReading, DataFolder, SteadyClock};
use serde::{Deserialize, Serialize};
use tlog::{Ed25519, Hash, Signed, Signer, VerifierKey};

use crate::{Approved, Config, Judge, report::Report};

/// Holds the cosigned note from the last time that the checkpoint changed.
const STATE_FILE: &str = "checkpoint";

/// The answer to `GET /status`. It is unsigned, and for people and supervisors only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether enough peers have answered since it started.
    pub ready: bool,
    /// Whether it has cosigned since it started.
    pub caught_up: bool,
    /// The size of the checkpoint that it last cosigned.
    pub size: u64,
    /// The time on that cosignature, or zero if there is none.
    pub time: u64,
    /// Its clock, now.
    pub clock: ClockReading,
}

pub struct Cosigner {
    pub judge: Judge,
    last: Option<Cosigned>,
    log: VerifierKey,
    signer: Signer,
    report_key: Ed25519KeyPair,
    clock: SteadyClock,
    folder: DataFolder,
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
        Ok(Self {
            judge: Judge::new(&config.policy, last.as_ref().map(|last| &last.signed)),
            report_key: Ed25519KeyPair::from_seed_unchecked(config.seed.bytes())?,
            clock: SteadyClock::new(Clock::new(config.clock_plan.as_deref())?),
            last,
            log,
            signer,
            folder,
        })
    }

    /// The folder, which is ours for as long as this lives.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Returns the cosignature line. Blocks on the disk, unless the checkpoint is unchanged.
    pub fn cosign(&mut self, approved: &Approved) -> Result<String> {
        let signed = approved.signed().clone();
        let time = self.time_to_sign();
        let next = Cosigned { line: self.signer.cosign(signed.checkpoint(), time), signed, time };
        if self.last.as_ref().is_none_or(|last| last.signed.checkpoint() != next.signed.checkpoint()) {
            // Commit point. After a failure the disk holds either checkpoint, and either is safe:
            // the new one extends the old, and its cosignature never left.
            self.folder.store(STATE_FILE, next.note().as_bytes())?;
        }
        if !self.judge.is_caught_up() {
            tracing::info!("caught up, and cosigning from size {}", next.signed.checkpoint().size);
        }
        self.judge.accept(approved);
        Ok(self.last.insert(next).line.clone())
    }

    /// A small step back of the clock is hidden, by repeating the last time. A large one is followed: either of the
    /// two times may be the wrong one, and to keep the later would make one error last until the world caught up.
    /// It is the ledger and those who follow it that keep witnessed time from going back.
    fn time_to_sign(&self) -> u64 {
        let now = self.clock.read();
        let last = self.last.as_ref().map(|last| last.time);
        last.filter(|last| last.abs_diff(now.time) <= now.tolerance).unwrap_or(1).max(now.time)
    }

    pub fn report(&self, nonce: &Hash) -> Report {
        Report::sign(&self.report_key, &self.log, nonce, self.last.as_ref().map(|last| &last.signed))
    }

    pub fn note(&self) -> Option<String> {
        self.last.as_ref().map(Cosigned::note)
    }

    pub fn status(&self) -> Status {
        Status {
            ready: self.judge.is_ready(),
            caught_up: self.judge.is_caught_up(),
            size: self.judge.checkpoint().size,
            time: self.last.as_ref().map_or(0, |last| last.time),
            clock: self.clock.read(),
        }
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
