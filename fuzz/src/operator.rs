//! A deployment from fixed seeds, and an operator who logs whatever a script says.
//!
//! No fuzzer will guess a hash or a signature. So a script names entries by their place, and the operator, who
//! has the log's key and a genuine chip, fills in the rest.

use std::sync::{Arc, LazyLock};

use attest::{Identity, Quote};
use bytes::Bytes;
use merkle_tree::Tree;
use phone::{Expr, Question};
use privacy::{Budget, Fraction};
use protocol::*;
use serde::{Deserialize, Serialize};
use tee_emulator::{Chip, Vendor};
use tlog::{Checkpoint, Policy, Signer};

use crate::{pick, write_script};

/// An early day, so that a slot's number is one byte.
pub const TODAY: Slots = Slots { start: Slot(24), end: Slot(48) };
pub const BUILD: Hash = Hash([0xb1; 32]);
pub const ORIGIN: &str = "log";

pub static LOG: LazyLock<Signer> = LazyLock::new(|| Signer::log(ORIGIN, &[9; 32]));
pub static WITNESSES: LazyLock<[Signer; 4]> =
    LazyLock::new(|| [1, 2, 3, 4].map(|n| Signer::witness(&format!("w{n}"), &[n; 32])));
pub static ENDORSERS: LazyLock<[endorsing::Signer; 3]> =
    LazyLock::new(|| [0xe1, 0xe2, 0xe3].map(|seed| endorsing::Signer::new(&[seed; 32])));
pub static CHIP: LazyLock<Chip> = LazyLock::new(|| Vendor::for_tests().make_chip_from(&[0x21; 32]));
pub static TRUST: LazyLock<Arc<Trust>> = LazyLock::new(|| {
    let ledger =
        Policy { log: LOG.vkey(), witnesses: WITNESSES.iter().map(Signer::vkey).collect(), quorum: 3 };
    Arc::new(Trust {
        deployment: "fuzz".into(),
        no_noise_jobs: true,
        days_per_token: protocol::RunLength::ONE_DAY,
        vendor: Vendor::for_tests().key(),
        chip_endorsers: endorsing::policy_of(&*ENDORSERS),
        ledger,
    })
});
pub static DIGEST: LazyLock<Hash> = LazyLock::new(|| TRUST.digest());
/// For releases, whose quotes the aggregator's state never reads.
pub static QUOTE: LazyLock<Quote> = LazyLock::new(|| quote(&BUILD));
/// The one list of names that the blob store holds.
pub static LIST: LazyLock<Bytes> = LazyLock::new(|| encode(&vec!["PT", "BR"]).into());

/// At the start of [`TODAY`], with an endorsed build, a model, key 0, the three [`jobs`] and an offer of them all.
pub static OPERATOR: LazyLock<Operator> = LazyLock::new(|| {
    let mut operator = Operator { catalog: Catalog::new(TRUST.clone()), logged: Default::default() };
    operator.log(Entry::Chip(CHIP.certificate().clone()));
    let offer = Move::Offer { slots: TODAY, keys: vec![0], jobs: vec![0, 1, 2], models: vec![0] };
    let moves = [Move::Time(24), Move::Build(0xb1), Move::Model(1), Move::Key { secret: 0, slots: TODAY }];
    let endorsements = [0, 1].map(|endorser| Move::Endorse { endorser, build: 0xb1, day: 1 });
    moves
        .into_iter()
        .chain(endorsements)
        .chain(jobs().map(Move::Job))
        .chain([offer])
        .for_each(|it| _ = operator.make(it));
    operator
});

#[derive(Clone)]
pub struct Operator {
    pub catalog: Catalog,
    pub logged: Logged,
}

/// What a script can name, valid or not.
#[derive(Clone, Default)]
pub struct Logged {
    builds: Vec<Hash>,
    endorsements: Vec<Hash>,
    models: Vec<Hash>,
    pub keys: Vec<(Hash, PublicKey)>,
    pub jobs: Vec<Hash>,
    pub offers: Vec<Hash>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Move {
    /// Witnessed time moves to this slot.
    Time(u32),
    Build(u8),
    Model(u32),
    /// Calibrated first, if it can be.
    Job(Job),
    Key {
        secret: u8,
        slots: Slots,
    },
    Offer {
        slots: Slots,
        keys: Vec<u8>,
        jobs: Vec<u8>,
        models: Vec<u8>,
    },
    Close {
        key: u8,
        slots: Slots,
        closing: u8,
    },
    Release {
        job: u8,
        slots: Slots,
        share: Fraction,
    },
    Raw(Bytes),
    Endorse {
        endorser: u8,
        build: u8,
        day: u32,
    },
}

impl Operator {
    /// Returns whether the move logged an entry that has an effect.
    pub fn make(&mut self, step: Move) -> bool {
        let entry = match step {
            Move::Time(slot) => {
                self.catalog.witness(Slot(slot).time());
                return false;
            }
            Move::Raw(bytes) => return self.catalog.push(bytes).is_ok(),
            Move::Build(name) => Entry::Build(Build {
                measurement: Hash([name; 32]),
                commit: String::new(),
                compilers: Vec::new(),
            }),
            Move::Endorse { endorser, build, day } => {
                let (signer, build) =
                    (pick(&*ENDORSERS, endorser).unwrap(), Subject::Build(Hash([build; 32])));
                Entry::Endorsement(signer.endorse(
                    &TRUST,
                    [build, Subject::Chip(chip_id(CHIP.certificate()))].into(),
                    Day(day),
                ))
            }
            Move::Model(version) => {
                Entry::Model(Model { version, files: [("list".into(), Hash::of(&LIST))].into() })
            }
            Move::Job(job) => Entry::Job(job.clone().calibrated().unwrap_or(job)),
            Move::Key { secret, slots } => Entry::Key(key(secret, slots)),
            Move::Offer { slots, keys, jobs, models } => Entry::Offer(Offer {
                serial: self.catalog.offer_count(),
                gateway: None,
                issuers: Vec::new(),
                slots,
                builds: self.logged.builds.clone(),
                endorsements: self.logged.endorsements.clone(),
                keys: named(&self.logged.keys, &keys).zip(&keys).map(weighed).collect(),
                jobs: named(&self.logged.jobs, &jobs).collect(),
                models: named(&self.logged.models, &models).collect(),
            }),
            Move::Close { key, slots, closing } => {
                let closings = [
                    Closing::Frozen { mark: Hash([closing; 32]), uploads: closing.into() },
                    Closing::Lost,
                    Closing::Unused,
                ];
                let (key, closing) =
                    (pick(&self.logged.keys, key).unwrap().1, *pick(&closings, closing).unwrap());
                Entry::Close(Close { key, slots, closing })
            }
            Move::Release { job, slots, share } => {
                let job = *pick(&self.logged.jobs, job).unwrap();
                Entry::Release(ReleaseEntry {
                    job,
                    slots,
                    share,
                    numbers: Hash::default(),
                    is_too_large: false,
                })
            }
        };
        self.log(entry)
    }

    /// Appends `entry` unless it is there already, as the ledger does.
    pub fn log(&mut self, entry: Entry) -> bool {
        let bytes = encode(&entry);
        let id = Hash::leaf(&bytes);
        if self.catalog.index_of(&id).is_some() {
            return false;
        }
        match entry {
            Entry::Build(_) => self.logged.builds.push(id),
            Entry::Endorsement(_) => self.logged.endorsements.push(id),
            Entry::Model(_) => self.logged.models.push(id),
            Entry::Job(_) => self.logged.jobs.push(id),
            Entry::Key(key) => self.logged.keys.push((id, key.terms.public)),
            Entry::Offer(_) => self.logged.offers.push(id),
            Entry::Chip(_)
            | Entry::Close(_)
            | Entry::Release(_)
            | Entry::Watermark(_)
            | Entry::Config(_)
            | Entry::Nonce(_)
            | Entry::Withdrawal(_) => {}
        }
        self.catalog.push(bytes.into()).is_ok()
    }

    pub fn tree(&self) -> Tree {
        self.catalog.entries().iter().map(|entry| Hash::leaf(entry)).collect()
    }

    pub fn job(&self, number: u8) -> &Arc<CheckedJob> {
        &self.catalog.jobs()[pick(&self.logged.jobs, number).unwrap()].job
    }

    /// What a phone would put on an upload at the start of [`TODAY`].
    pub fn header(&self) -> Header {
        Header { offer: self.logged.offers[0], key: self.logged.keys[0].1, slot: TODAY.start }
    }
}

pub fn head(tree: &Tree, size: u64) -> Checkpoint {
    Checkpoint { origin: ORIGIN.into(), size, root: tree.root(size).unwrap() }
}

/// Signed by the log and a quorum.
pub fn note(head: &Checkpoint, time: u64) -> String {
    WITNESSES[..3].iter().fold(LOG.sign(head), |note, witness| note + &witness.cosign(head, time))
}

pub fn secret(number: u8) -> [u8; 32] {
    Hash::of(&[number]).0
}

/// What the phone with this number would send.
pub fn upload(phone: u8, catalog: &Catalog, header: &Header, plaintext: &[u8]) -> (Vec<u8>, ReceiptKey) {
    let (key, _) = catalog.key(&header.key).unwrap();
    seal(&DIGEST, header, &key.ml_kem, plaintext, &[phone; 64]).unwrap()
}

pub fn key(number: u8, slots: Slots) -> Key {
    let secret = UploadSecret::new(&secret(number));
    let terms = KeyTerms {
        public: secret.public(),
        ml_kem: secret.ml_kem(),
        group: GroupId(0),
        slots,
        readers: [BUILD].into(),
    };
    Key::new(terms.clone(), quote(&terms.digest()))
}

/// By [`BUILD`], on a genuine chip.
pub fn quote(data: &Hash) -> Quote {
    CHIP.quote(Identity { measurement: BUILD, trust: *DIGEST }, data)
}

/// For today's first two hours: a dense job and a sparse one without noise, and one with noise and filters.
pub fn jobs() -> [Job; 3] {
    let half = Fraction::new(1, 2).unwrap();
    let by = |column: &str, domain| Dimension { column: column.into(), domain };
    let job = |dimensions| Job {
        name: String::new(),
        question: Question::of(phone::WARNINGS).text(),
        notes: String::new(),
        dimensions,
        counters: vec![Counter { name: "c".into(), cap: 5 }],
        max_cohorts: 2,
        k: 1,
        slots: Slots::starting(TODAY.start, 2),
        budget: None,
        releases: vec![ReleaseKind::new(1, half), ReleaseKind::new(2, half)],
    };
    let sized = |count| job(vec![by("n", Domain::Range { first: 0, count })]);
    let noisy = Job {
        question: Question::of(phone::WARNINGS)
            .filtered(Expr::And(vec![
                Expr::column("n").between(Some(0), Some(9)),
                Expr::column("r").is_one_of(&["BR"]).negated(),
            ]))
            .text(),
        budget: Some(Budget { epsilon: 4.0, delta: 1e-9 }),
        ..job(vec![
            by("r", Domain::Listed { blob: Hash::of(&LIST), count: 2, bytes: LIST.len() as u64 }),
            by("action", Domain::Names(vec!["none".into()])),
        ])
    };
    [sized(3), sized(1 << 40), noisy]
}

/// Scripts that follow on from [`OPERATOR`].
pub fn script_seeds() -> Vec<Vec<u8>> {
    let offer = |keys, jobs| Move::Offer { slots: TODAY, keys, jobs, models: vec![0] };
    let (hour, share) = (Slots::starting(TODAY.start, 1), Fraction::new(1, 2).unwrap());
    let renamed =
        |job| write_script(&[Move::Job(Job { name: "new".into(), ..job }), offer(vec![0], vec![3, 0])]);
    let others = [
        write_script(&[Move::Build(2), Move::Key { secret: 1, slots: TODAY }, offer(vec![0, 1], vec![1])]),
        write_script(&[
            Move::Time(27),
            Move::Close { key: 0, slots: TODAY, closing: 0 },
            Move::Release { job: 0, slots: hour, share },
            Move::Release { job: 0, slots: Slots::starting(TODAY.start, 2), share },
        ]),
    ];
    jobs().map(renamed).into_iter().chain(others).collect()
}

fn named<T: Copy>(items: &[T], numbers: &[u8]) -> impl Iterator<Item = T> {
    numbers.iter().filter_map(|number| pick(items, *number).copied())
}

/// The number that chose a key is its weight too.
fn weighed(((id, _), number): ((Hash, PublicKey), &u8)) -> OfferedKey {
    OfferedKey { id, weight: Weight::new(*number).unwrap_or_default() }
}
