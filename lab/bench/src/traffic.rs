//! Fresh uploads, drawn from a workload's phones and warnings.
//!
//! These are not whole phones: they check their receipts, but take the offer on trust, so that a few cores can
//! stand for millions of phones. The servers see the same requests.

use std::{collections::HashMap, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use fleet::{
    chance::{Dice, Purpose, dice},
    population::Population,
    workload::Workload,
};
use protocol::{Cell, CheckedJob, CheckedOffer, Hash, Header, PublicKey, ReceiptKey, Sealer, Slot, Trust};
use rand::RngExt;
use x25519_batch::{Exchange, exchange_all};
use zeroize::Zeroizing;

use crate::{
    Keys, Scenario,
    examples::{CROWD, Questions},
    large_release::scam_domain,
    mint::MINT,
};

/// Key exchanges are most of an upload's cost, and are cheaper when so many are made at a time.
const EXCHANGES: usize = 16;

/// One thread's source of uploads.
pub(crate) struct Traffic {
    workload: Arc<Workload>,
    population: Population,
    dice: Dice,
    trust: Trust,
    digest: Hash,
    keys: Keys,
    /// Only if the jobs are the examples. The phones then come from their schema, and not from the workload.
    examples: Option<Questions>,
    /// Not yet used, by the aggregators' or the gateway's key.
    exchanges: HashMap<PublicKey, Vec<Exchange>>,
    /// Kept because expanding an ML-KEM key costs as much as using it.
    sealers: HashMap<Header, Sealer>,
}

/// An upload, and what it should add to the releases.
pub(crate) struct Sealed {
    pub bytes: Bytes,
    pub receipt_key: ReceiptKey,
    pub slot: Slot,
    /// Each with its job's id.
    pub cells: Vec<(Hash, Cell)>,
}

/// One phone's answers to all of an offer's jobs.
struct Record {
    packed: Zeroizing<Vec<u8>>,
    cells: Vec<(Hash, Cell)>,
}

impl Record {
    fn pack(offer: &CheckedOffer, mut answer: impl FnMut(&CheckedJob) -> Vec<Cell>) -> Self {
        let mut cells = Vec::new();
        let packed = offer.layout().pack(|job| {
            let answered = answer(job);
            cells.extend(answered.iter().map(|cell| (job.id(), cell.clone())));
            answered
        });
        Self { packed, cells }
    }
}

impl Traffic {
    pub fn new(workload: Arc<Workload>, trust: Trust, scenario: &Scenario) -> Result<Self> {
        let dice = dice(&workload, Purpose::Warnings, rand::random::<u32>().into());
        Ok(Self {
            population: Population::new(&workload)?,
            workload,
            dice,
            digest: trust.digest(),
            trust,
            keys: scenario.keys,
            examples: scenario.whole_day.then(Questions::default),
            exchanges: HashMap::new(),
            sealers: HashMap::new(),
        })
    }

    pub fn next(&mut self, offer: &CheckedOffer, slot: Slot) -> Sealed {
        let Some(mut questions) = self.examples.take() else { return self.next_of_workload(offer, slot) };
        let phone = CROWD.phone(&mut self.dice);
        let record = Record::pack(offer, |job| questions.answer(job, &phone));
        self.examples = Some(questions);
        self.seal(offer, slot, record)
    }

    fn next_of_workload(&mut self, offer: &CheckedOffer, slot: Slot) -> Sealed {
        let mut phone = [self.population.phone(&self.workload, self.dice.random()).row];
        let mut warnings = self.population.warnings(&phone[0], &self.workload.warnings, &mut self.dice);
        if self.keys == Keys::Hot {
            phone.iter_mut().chain(&mut warnings).for_each(|row| row.fill(0));
        }
        let record = Record::pack(offer, |job| {
            let rows = if job.question.contains(phone::CHECK_INS) { &phone[..] } else { &warnings };
            if job.is_opaque() {
                rows.iter().take(1).map(|_| scam_domain()).collect()
            } else {
                self.cells(job, rows)
            }
        });
        self.seal(offer, slot, record)
    }

    fn seal(&mut self, offer: &CheckedOffer, slot: Slot, record: Record) -> Sealed {
        let Record { packed: mut plaintext, cells } = record;
        let lot = match offer.token_terms(&self.trust) {
            Some(terms) => {
                let nonce = rand::random();
                plaintext.extend(MINT.token(terms, &nonce));
                protocol::token_lot(&nonce, slot.day())
            }
            None => self.dice.random(),
        };
        let key = offer.picked(lot).expect("a benchmark vacates no place");
        let (header, exchange) =
            (Header { offer: offer.id(), key: key.public, slot }, self.exchange(key.public));
        let new_sealer = || Sealer::new(&self.digest, &header, &key.ml_kem).expect("a server's key is valid");
        let sealer = self.sealers.entry(header).or_insert_with(new_sealer);
        let (bytes, receipt_key) = sealer.seal(&plaintext, &rand::random(), &exchange);
        Sealed { bytes: bytes.into(), receipt_key, slot, cells }
    }

    /// A fresh one with `key`.
    pub fn exchange(&mut self, key: PublicKey) -> Exchange {
        let unused = self.exchanges.entry(key).or_default();
        if unused.is_empty() {
            let secrets: [_; EXCHANGES] = rand::random();
            unused.extend(exchange_all(&secrets, &[key.0; EXCHANGES]).into_iter().flatten());
        }
        unused.pop().expect("a server's key has full order")
    }

    /// The first cohorts that `rows` touch, within the job's bounds.
    fn cells(&self, job: &CheckedJob, rows: &[Vec<u64>]) -> Vec<Cell> {
        let mut cells: Vec<Cell> = Vec::new();
        for row in rows {
            let column = |name| self.workload.dimension_named(name).expect("the job came from the workload");
            let positions: Vec<_> =
                job.dimensions.iter().map(|dimension| row[column(&dimension.column)]).collect();
            let cohort = job.cohort(&positions).into();
            if !cells.iter().any(|cell| cell.cohort == cohort) && cells.len() < job.max_cohorts as usize {
                cells.push(Cell { cohort, counts: vec![0; job.counters.len()] });
            }
            let counts =
                cells.iter_mut().filter(|cell| cell.cohort == cohort).flat_map(|cell| &mut cell.counts);
            counts.zip(&job.counters).for_each(|(count, counter)| *count = counter.cap.min(*count + 1));
        }
        cells
    }
}
