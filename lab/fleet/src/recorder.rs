//! Streams the run's history to a file, and turns the protocol's types into the history's plain ones.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::Mutex,
    time::Instant,
};

use anyhow::{Context, Result};
use checker::history::{self, Event, Logged};
use platform::{ClockPlan, real_ms};
use protocol::{
    AttestedRelease, Catalog, CheckedJob, CheckedKey, Closing, Endorsement, Endorsers, Entry, Hash,
    PublicKey, Slots, Subject, Trust, decode,
};
use tlog::Checkpoint;
use tlog::{Ed25519, SignatureCheck};

const BUFFER_BYTES: usize = 1 << 20;

/// The history that is being written.
pub struct Recorder {
    began: Instant,
    /// The first error ends the writing, and [`Recorder::finish`] reports it.
    file: Mutex<io::Result<BufWriter<File>>>,
    offers: Numbering<Hash>,
    keys: Numbering<[u8; 32]>,
    checkpoints: Numbering<(u64, Hash)>,
    numbers: Numbering<Hash>,
}

type Numbering<K> = Mutex<HashMap<K, u32>>;

impl Recorder {
    /// Starts a history at `path`, whose times count from `began`. Any before that are 0.
    pub fn create(path: &Path, start: history::Start, began: Instant) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write the history to {}", path.display()))?;
        let recorder = Self {
            began,
            file: Mutex::new(Ok(BufWriter::with_capacity(BUFFER_BYTES, file))),
            offers: Mutex::default(),
            keys: Mutex::default(),
            checkpoints: Mutex::default(),
            numbers: Mutex::default(),
        };
        recorder.record(Event::Start(start));
        Ok(recorder)
    }

    /// The history's time.
    pub fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    /// Adds a line.
    pub fn record(&self, event: Event) {
        let mut line = Vec::with_capacity(256);
        let encoded = event.write(&mut line);
        let mut file = self.file.lock().unwrap();
        if let Ok(writer) = &mut *file
            && let Err(error) = encoded.and_then(|()| writer.write_all(&line))
        {
            *file = Err(error);
        }
    }

    /// Defines `job` as the job numbered `number`.
    pub fn job(&self, number: u32, job: &CheckedJob, is_metered: bool) {
        let dimension = |dimension: &protocol::Dimension| history::Dimension {
            column: dimension.column.clone(),
            size: dimension.domain.size(),
        };
        let scheduled = |release: protocol::Scheduled<'_>| history::Scheduled {
            slots: slots(release.slots),
            share: release.share.parts(),
            variances: release.calibration.variances.clone(),
            gate: release.calibration.gate,
            threshold: release.calibration.threshold,
        };
        self.record(Event::Job(history::Job {
            job: number,
            id: job.id().to_string(),
            name: job.name.clone(),
            dimensions: job.dimensions.iter().map(dimension).collect(),
            max_count: job.counters.first().map(|counter| counter.cap),
            narrow_count: job.counters.get(1).map(|counter| counter.cap),
            max_cohorts: job.max_cohorts,
            k: job.k,
            slots: slots(job.slots),
            budget: job.budget.map(|budget| (budget.epsilon, budget.delta)),
            is_metered,
            releases: job.schedule().into_iter().map(scheduled).collect(),
        }));
    }

    /// The number of the offer `id`. `jobs` is asked only the first time.
    pub fn offer(&self, id: Hash, jobs: impl FnOnce() -> Vec<Hash>) -> u32 {
        self.number(&self.offers, id, |offer| {
            Event::Offer(history::Offer { offer, id: id.to_string(), jobs: texts(&jobs()) })
        })
    }

    /// The number of the key `public`. `checked` is asked only the first time; a key for which it has no answer is
    /// recorded as held by no known build.
    pub fn key(&self, public: PublicKey, checked: impl FnOnce() -> Option<CheckedKey>) -> u32 {
        self.number(&self.keys, public.0, |key| {
            let (group, build, readers, chip) = checked()
                .map(|key| (Some(key.group.0), key.build(), texts(&key.readers), key.chip()))
                .unwrap_or_default();
            Event::Key(history::Key {
                key,
                public: Hash(public.0).to_string(),
                group,
                build: build.to_string(),
                readers,
                chip: chip.to_string(),
            })
        })
    }

    /// The number of `checkpoint`.
    pub fn checkpoint(&self, &Checkpoint { size, root, .. }: &Checkpoint) -> u32 {
        self.number(&self.checkpoints, (size, root), |checkpoint| {
            Event::Checkpoint(history::Checkpoint { checkpoint, size, root: root.to_string() })
        })
    }

    /// The number of the release that was served as `raw`. Bytes that do not decode count as a release of nothing,
    /// whose hash will match no entry.
    pub fn numbers(&self, raw: &[u8]) -> u32 {
        let hash = Hash::of(raw);
        self.number(&self.numbers, hash, |numbers| {
            let rows =
                decode::<AttestedRelease>(raw).map(|attested| attested.release.rows).unwrap_or_default();
            let rows =
                rows.into_iter().map(|row| (crate::columns::cohort_number(row.cohort), row.values)).collect();
            Event::Numbers(history::Numbers { numbers, hash: hash.to_string(), rows })
        })
    }

    /// Records how the protocol clock ran.
    pub fn clock(&self, plan: &ClockPlan) {
        let began_unix_ms = real_ms().saturating_sub(self.now_ms());
        for leg in &plan.legs {
            let from_ms = leg.from_real_ms.max(began_unix_ms);
            let (at_ms, time) = (from_ms - began_unix_ms, plan.at(from_ms));
            self.record(Event::Clock(history::Clock { at_ms, time, speed: leg.speed }));
        }
    }

    /// Ends the history with the ledger's entries. `endorsers` are those whom the phones trust.
    pub fn finish(&self, catalog: &Catalog, endorsers: &Endorsers) -> Result<()> {
        for (entry, index) in catalog.entries().iter().zip(0..) {
            let logged =
                decode(entry).map_or(Logged::Malformed, |entry| logged(entry, catalog.trust(), endorsers));
            self.record(Event::Entry(history::Entry { index, id: Hash::leaf(entry).to_string(), logged }));
        }
        self.record(Event::End(history::End { at_ms: self.now_ms() }));
        let file =
            std::mem::replace(&mut *self.file.lock().unwrap(), Err(io::Error::other("it is finished")));
        file.and_then(|mut file| file.flush()).context("cannot write the history")
    }

    /// The definition is written under the lock, so that no line can use a number before it.
    fn number<K: Eq + std::hash::Hash>(
        &self,
        known: &Numbering<K>,
        key: K,
        define: impl FnOnce(u32) -> Event,
    ) -> u32 {
        let mut known = known.lock().unwrap();
        let next = known.len() as u32;
        *known.entry(key).or_insert_with(|| {
            self.record(define(next));
            next
        })
    }
}

/// What the history keeps of an upload's bytes.
pub fn fingerprint(bytes: &[u8]) -> u32 {
    let [a, b, c, d, ..] = Hash::of(bytes).0;
    u32::from_be_bytes([a, b, c, d])
}

/// The history's form of `slots`.
pub fn slots(slots: Slots) -> history::Slots {
    history::Slots { start: slots.start.0, end: slots.end.0 }
}

/// The history's form of `hashes`.
pub fn texts<'a>(hashes: impl IntoIterator<Item = &'a Hash>) -> Vec<String> {
    hashes.into_iter().map(Hash::to_string).collect()
}

fn logged(entry: Entry, trust: &Trust, endorsers: &Endorsers) -> Logged {
    match entry {
        Entry::Build(build) => Logged::Build { measurement: build.measurement.to_string() },
        Entry::Model(model) => Logged::Model { version: model.version, files: texts(model.files.values()) },
        Entry::Job(_) => Logged::Job,
        Entry::Chip(_) => Logged::Chip,
        Entry::Key(key) => Logged::Key {
            public: Hash(key.terms.public.0).to_string(),
            group: key.terms.group.0,
            slots: slots(key.terms.slots),
        },
        Entry::Offer(offer) => Logged::Offer {
            slots: slots(offer.slots),
            builds: texts(&offer.builds),
            endorsements: texts(&offer.endorsements),
            keys: offer.key_ids().map(Hash::to_string).collect(),
            jobs: texts(&offer.jobs),
            models: texts(&offer.models),
        },
        Entry::Close(close) => {
            let closing = match close.closing {
                Closing::Frozen { .. } => "frozen",
                Closing::Lost => "lost",
                Closing::Unused => "unused",
            };
            Logged::Close {
                public: Hash(close.key.0).to_string(),
                slots: slots(close.slots),
                closing: closing.into(),
            }
        }
        Entry::Withdrawal(_) => Logged::Withdrawal,
        Entry::Config(_) => Logged::Config,
        Entry::Nonce(_) => Logged::Nonce,
        Entry::Watermark(entry) => Logged::Watermark { group: entry.group.0 },
        Entry::Endorsement(Endorsement { terms, signature }) => {
            let message = terms.message(&trust.digest());
            let is_genuine = Ed25519.is_valid(&terms.endorser.0.0, &message, signature.as_flattened());
            let endorser = endorsers.keys.iter().find(|(_, key)| **key == terms.endorser && is_genuine);
            let subjects = terms.subjects.iter().map(|(Subject::Build(hash) | Subject::Chip(hash))| hash);
            Logged::Endorsement {
                endorser: endorser.map(|(name, _)| name.clone()),
                subjects: texts(subjects),
                first_day: terms.first_day.0,
                last_day: terms.last_day.0,
            }
        }
        Entry::Release(release) => Logged::Release {
            job: release.job.to_string(),
            slots: slots(release.slots),
            share: release.share.parts(),
            numbers: release.numbers.to_string(),
        },
    }
}
