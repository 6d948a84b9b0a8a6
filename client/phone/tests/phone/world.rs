//! An operator in one struct.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use attest::Identity;
use bytes::Bytes;
use digests::{Answer, Digest, Inquiry, List};
use phone::{
    Columns, Config, Destination, Limits, MemoryStorage, Outcome, Phone, Refusal, Request, Response, Storage,
    Warning,
};
use privacy::{Budget, Fraction};
use protocol::{
    Build, Catalog, Counter, Day, Dimension, Domain, Endorsers, Entry, GroupId, Job, Key, KeyTerms, Model,
    Offer, Opener, ProvenEntry, PublicKey, ReleaseKind, Slot, Slots, Subject, Trust, Upload, UploadSecret,
    Verdict, View, encode,
};
use tee_emulator::{Chip, Vendor};
use tlog::{Checkpoint, Hash, Policy, Signer, Tree};

use crate::issuer::{self, Issuer};

pub const HOUR: u64 = 3600;
pub const FIRST_DAY: Day = Day(20_000);
pub const BUILD: Hash = Hash([0xb1; 32]);
const ORIGIN: &str = "tally.test/log";

/// Each job's cells: a cohort and its counts.
pub type Sections = Vec<Vec<(u64, Vec<u64>)>>;

#[derive(Clone)]
pub struct World {
    pub trust: Trust,
    pub endorsers: Endorsers,
    pub chip: Chip,
    pub catalog: Catalog,
    tree: Tree,
    pub time: u64,
    /// How many of the four witnesses cosign.
    pub cosigners: u8,
    /// What the next offer will say.
    pub offer: Offer,
    current: Hash,
    secrets: HashMap<PublicKey, [u8; 32]>,
    pub blobs: HashMap<Hash, Bytes>,
    pub verdict: Verdict,
    /// The uploads that were told `saved`.
    pub counted: BTreeSet<Vec<u8>>,
    pub issuer: Option<Issuer>,
    pub requests: Vec<Request>,
    pub bytes_served: usize,
}

impl World {
    /// At 10:00 on the first day, with one build, one key and `jobs` on offer.
    pub fn new(jobs: impl IntoIterator<Item = Job>) -> Self {
        Self::with_runs_of(protocol::RunLength::ONE_DAY, jobs)
    }

    pub fn with_runs_of(days_per_token: protocol::RunLength, jobs: impl IntoIterator<Item = Job>) -> Self {
        Self::with_origin(ORIGIN, days_per_token, jobs)
    }

    /// `origin` is the name of its log.
    pub fn with_origin(
        origin: &str,
        days_per_token: protocol::RunLength,
        jobs: impl IntoIterator<Item = Job>,
    ) -> Self {
        let vendor = Vendor::for_tests();
        let witnesses = (0..4).map(|n| witness(n).vkey()).collect();
        let ledger = Policy { log: log(origin).vkey(), witnesses, quorum: 3 };
        let trust = Trust {
            deployment: "test".into(),
            no_noise_jobs: true,
            days_per_token,
            vendor: vendor.key(),
            chip_endorsers: Default::default(),
            ledger,
        };
        let slots = FIRST_DAY.slots();
        let mut world = Self {
            catalog: Catalog::new(Arc::new(trust.clone())),
            trust,
            endorsers: endorsing::policy_of(&[0, 1, 2].map(endorser)),
            chip: vendor.make_chip(),
            tree: Tree::default(),
            time: slots.start.time() + 10 * HOUR,
            cosigners: 4,
            offer: Offer {
                serial: 0,
                slots,
                builds: vec![],
                endorsements: vec![],
                keys: vec![],
                jobs: vec![],
                models: vec![],
                gateway: None,
                issuers: vec![],
            },
            current: Hash::default(),
            secrets: HashMap::new(),
            blobs: HashMap::new(),
            verdict: Verdict::Saved,
            counted: BTreeSet::new(),
            issuer: None,
            requests: Vec::new(),
            bytes_served: 0,
        };
        world.log(Entry::Chip(world.chip.certificate().clone()));
        world.offer.builds = vec![world.log(Entry::Build(Build {
            measurement: BUILD,
            commit: "abc".into(),
            compilers: Vec::new(),
        }))];
        world.offer.jobs = jobs.into_iter().map(|job| world.log(Entry::Job(job))).collect();
        world.renew();
        world
    }

    pub fn with_tokens(mut self) -> Self {
        self.issuer = Some(Issuer::default());
        self.renew();
        self
    }

    pub fn config(&self) -> Config {
        Config::new(self.trust.clone(), self.endorsers.clone(), Limits::default()).unhidden()
    }

    pub fn phone(&self) -> Phone<MemoryStorage> {
        self.phone_with(Limits::default())
    }

    pub fn phone_with(&self, limits: Limits) -> Phone<MemoryStorage> {
        Phone::open(
            Config::new(self.trust.clone(), self.endorsers.clone(), limits).unhidden(),
            MemoryStorage::default(),
        )
        .unwrap()
    }

    /// Logs `entry`, valid or not.
    pub fn log(&mut self, entry: Entry) -> Hash {
        self.log_bytes(encode(&entry))
    }

    pub fn log_bytes(&mut self, entry: Vec<u8>) -> Hash {
        let id = Hash::leaf(&entry);
        let _ = self.catalog.push(entry.into());
        self.tree.push(id);
        id
    }

    /// Logs a job that no phone of this version can read, and that attaches `entries`.
    pub fn log_future_job(&mut self, name: &str, entries: &[Hash]) -> Hash {
        let ids: Vec<_> = entries.iter().map(Hash::to_string).collect();
        let question = format!(r#"{{"from":"warnings","{name}":{{"share":10}},"attach":{ids:?}}}"#);
        self.log(Entry::Job(job_with(name, |job| job.question = question)))
    }

    /// Logs that endorser number `n` vouches for `builds` and our chip, from today on.
    pub fn endorse(&mut self, n: u8, builds: &[Hash]) -> Hash {
        let subjects = self.subjects(builds);
        self.log(Entry::Endorsement(endorser(n).endorse(&self.trust, subjects, Slot::at(self.time).day())))
    }

    /// `builds`, and our chip.
    pub fn subjects(&self, builds: &[Hash]) -> BTreeSet<Subject> {
        let chip = Subject::Chip(protocol::chip_id(self.chip.certificate()));
        builds.iter().copied().map(Subject::Build).chain([chip]).collect()
    }

    pub fn pad(&mut self, label: &str, entries: u64) {
        for n in 0..entries {
            self.log(Entry::Build(Build {
                measurement: Hash::default(),
                commit: format!("{label} {n}"),
                compilers: Vec::new(),
            }));
        }
    }

    pub fn pad_to(&mut self, size: u64) {
        self.pad(&format!("up to {size}"), size - self.tree.size());
    }

    pub fn blob(&mut self, bytes: &[u8]) -> Hash {
        self.blobs.insert(Hash::of(bytes), Bytes::copy_from_slice(bytes));
        Hash::of(bytes)
    }

    pub fn log_model(&mut self, version: u32, weights: &[u8]) -> Hash {
        let files =
            BTreeMap::from([("card".into(), self.blob(b"card")), ("weights".into(), self.blob(weights))]);
        self.log(Entry::Model(Model { version, files }))
    }

    /// Offers model 1, and gives model 2 to `percent` of phones. Its rates count warnings, and then those that a check-in tells of.
    /// Returns its id.
    pub fn begin_rollout(&mut self, percent: u8) -> Hash {
        let (offered, candidate) = (self.log_model(1, b"offered"), self.log_model(2, b"candidate"));
        let rollout = format!(r#""rollout":{{"candidate":"{candidate}"}}"#);
        self.offer.jobs = vec![
            self.log_stage(candidate, percent),
            self.log_by_arm("warnings", &rollout, ""),
            self.log_by_arm("check_ins", &rollout, r#","n":{"column":"warnings_seen"}"#),
        ];
        self.offer.models = vec![offered];
        self.publish();
        candidate
    }

    pub fn log_stage(&mut self, candidate: Hash, percent: u8) -> Hash {
        let rollout = format!(r#""rollout":{{"candidate":"{candidate}","percent":{percent}}}"#);
        self.log_by_arm("check_ins", &format!(r#"{rollout},"attach":["{candidate}"]"#), "")
    }

    fn log_by_arm(&mut self, table: &str, members: &str, selected: &str) -> Hash {
        let today = self.offer.slots.start;
        self.log(Entry::Job(job_with("rollout", |job| {
            job.question = format!(
                r#"{{"from":"{table}","select":{{"arm":{{"value":{{"integer":0}}}}{selected}}},{members}}}"#
            );
            job.dimensions[0].column = "arm".into();
            (job.dimensions[0].domain, job.max_cohorts) = (Domain::Range { first: 0, count: 2 }, 1);
            job.slots = Slots::starting(today, 28 * 24);
            job.counters = vec![Counter { name: "n".into(), cap: 3 }];
        })))
    }

    /// A new key for today, held by `BUILD`.
    pub fn key(&mut self) -> Key {
        let secret = Hash::of(&self.secrets.len().to_le_bytes()).0;
        let key = UploadSecret::new(&secret);
        let (public, ml_kem) = (key.public(), key.ml_kem());
        self.secrets.insert(public, secret);
        let slots = Slot::at(self.time).day().slots();
        self.quoted(KeyTerms { public, ml_kem, group: GroupId(0), slots, readers: [BUILD].into() }, BUILD)
    }

    pub fn quoted(&self, terms: KeyTerms, measurement: Hash) -> Key {
        let quote = self.chip.quote(Identity { measurement, trust: self.trust.digest() }, &terms.digest());
        Key::new(terms, quote)
    }

    /// Logs `self.offer`, and serves it from now on.
    pub fn publish(&mut self) {
        self.offer.serial += 1;
        self.current = self.log(Entry::Offer(self.offer.clone()));
    }

    pub fn publish_key(&mut self, key: Key) {
        self.offer.keys = vec![self.log(Entry::Key(key)).into()];
        self.publish();
    }

    pub fn pass(&mut self, hours: u64) {
        self.time += hours * HOUR;
        if !self.offer.slots.contains(Slot::at(self.time)) {
            self.renew();
        }
    }

    fn renew(&mut self) {
        self.offer.slots = Slot::at(self.time).day().slots();
        let named = self.offer.endorsements.iter().filter_map(|id| self.catalog.endorsements().get(id));
        if self.endorsers.require(Subject::Build(BUILD), self.offer.slots.start.day(), named).is_err() {
            self.offer.endorsements = [0, 1].map(|n| self.endorse(n, &[BUILD])).into();
        }
        if self.issuer.is_some() {
            self.offer.issuers = self
                .trust
                .days_per_token
                .runs_offered(self.offer.slots.start.day())
                .map(issuer::key)
                .collect();
        }
        let key = self.key();
        self.publish_key(key);
    }

    pub fn checkpoint(&self) -> Checkpoint {
        let size = self.tree.size();
        Checkpoint { origin: self.trust.ledger.log.name().into(), size, root: self.tree.root(size).unwrap() }
    }

    pub fn proven(&self, id: &Hash, size: u64) -> Option<ProvenEntry> {
        let index = self.catalog.index_of(id)?;
        let entry = self.catalog.entries()[index as usize].clone();
        Some(ProvenEntry { index, entry, proof: self.tree.inclusion(index, size)? })
    }

    /// With the keys inlined, and nothing else.
    pub fn view(&self, since: u64) -> View {
        let head = self.checkpoint();
        let cosignatures: String = (0..self.cosigners).map(|n| witness(n).cosign(&head, self.time)).collect();
        View {
            checkpoint: log(&head.origin).sign(&head) + &cosignatures,
            consistency: self.tree.consistency(since, head.size).unwrap_or_default(),
            offer: self.proven(&self.current, head.size).unwrap(),
            entries: self.offer.key_ids().filter_map(|id| self.proven(id, head.size)).collect(),
        }
    }

    /// The view that a real front would give.
    pub fn fronts_view(&self, since: u64) -> Bytes {
        let (catalog, tree, note) = (self.catalog.clone(), self.tree.clone(), self.view(since).checkpoint);
        let log = log_copy::LogCopy { catalog, tree, note };
        log_copy::Views::of(&log, log.catalog.offer(&self.current).unwrap())
            .unwrap()
            .since(&log, since)
            .unwrap()
    }

    pub fn serve(&mut self, request: &Request) -> Response {
        self.requests.push(request.clone());
        let body: Bytes = match request.path.split('/').collect::<Vec<_>>()[1..] {
            ["v1", "view", since] => encode(&self.view(since.parse().unwrap())).into(),
            ["v1", "entry", id, size] => {
                encode(&self.proven(&id.parse().unwrap(), size.parse().unwrap())?).into()
            }
            ["v1", "blobs", hash] => self.blobs.get(&hash.parse().unwrap())?.clone(),
            ["v1", "tokens", day] if request.to == Destination::Issuer => {
                self.issuer.as_mut()?.answer(Day(day.parse().unwrap()), request.body.as_ref().unwrap())?
            }
            ["v1", "upload"] => {
                let upload = request.body.as_ref().unwrap();
                self.counted.extend((self.verdict == Verdict::Saved).then(|| upload.to_vec()));
                Bytes::copy_from_slice(&self.open(upload).receipt_key.write(self.verdict))
            }
            ["v1", "verdict", ..] => encode(&self.answer(Inquiry::parse(&request.path).unwrap())).into(),
            _ => panic!("no such path: {}", request.path),
        };
        self.bytes_served += body.len();
        Some(body)
    }

    /// It logs the list's entry the first time.
    pub fn answer(&mut self, Inquiry { key, slot, prefix, size }: Inquiry) -> Answer {
        let is_in = |upload: &&Vec<u8>| {
            Upload::parse(upload).is_ok_and(|it| (it.header.key, it.header.slot) == (key, slot))
        };
        let digests = Vec::from_iter(self.counted.iter().filter(is_in).map(|it| Digest::of(it)));
        let proof = List::new(digests.clone(), digests.len() as u64).prove(prefix);
        let entry = proof.entry(key, slot);
        if self.catalog.index_of(&entry.id()).is_none() {
            self.log(entry.clone());
        }
        self.proven(&entry.id(), size).map_or(Answer::Newer, |entry| Answer::Proven(proof, entry))
    }

    pub fn check_in(&mut self, phone: &mut Phone<impl Storage>) -> Result<Outcome, Refusal> {
        self.check_in_via(phone, |_, response| response)
    }

    /// A check-in in which `meddle` may replace each response.
    pub fn check_in_via(
        &mut self,
        phone: &mut Phone<impl Storage>,
        mut meddle: impl FnMut(&Request, Response) -> Response,
    ) -> Result<Outcome, Refusal> {
        phone.check_in_with(self.time, |request| meddle(request, self.serve(request)))
    }

    pub fn refresh(&mut self, phone: &mut Phone<impl Storage>) -> Result<Outcome, Refusal> {
        phone.refresh_with(self.time, |request| self.serve(request))
    }

    pub fn fetch_tokens_via(
        &mut self,
        phone: &mut Phone<impl Storage>,
        mut meddle: impl FnMut(&Request, Response) -> Response,
    ) -> Result<Outcome, Refusal> {
        phone.fetch_tokens_with(self.time, |request| meddle(request, self.serve(request)))
    }

    /// The code of a check-in that must be refused without sealing or sending anything.
    pub fn refusal(&mut self, phone: &mut Phone<impl Storage>) -> &'static str {
        self.refusal_via(phone, |_, response| response)
    }

    pub fn refusal_via(
        &mut self,
        phone: &mut Phone<impl Storage>,
        meddle: impl FnMut(&Request, Response) -> Response,
    ) -> &'static str {
        let before = (self.posts().len(), phone.last_day());
        let code = self.check_in_via(phone, meddle).unwrap_err().code();
        assert_eq!((self.posts().len(), phone.last_day()), before, "the phone sealed or sent something");
        code
    }

    /// Every upload received, retries included.
    pub fn posts(&self) -> Vec<Bytes> {
        let uploads = self.requests.iter().filter(|request| request.to != Destination::Issuer);
        uploads.filter_map(|request| request.body.clone()).collect()
    }

    pub fn open(&self, upload: &[u8]) -> protocol::Opened {
        let upload = Upload::parse(upload).unwrap();
        let key = UploadSecret::new(&self.secrets[&upload.header.key]);
        Opener::new(&key, &self.trust.digest(), &upload.header).open_all(&[upload]).remove(0).unwrap()
    }

    pub fn read(&self, upload: &[u8]) -> Sections {
        let header = Upload::parse(upload).unwrap().header;
        let offer = self.catalog.offer(&header.offer).unwrap();
        let (layout, record) = (offer.layout(), self.open(upload).plaintext);
        assert_eq!(record.len(), offer.plaintext_bytes());
        if let Some(terms) = offer.token_terms(&self.trust) {
            let token = terms.check(&record[layout.bytes()..]).expect("the day's token");
            assert_eq!(offer.picked(token.lot(header.slot.day())).unwrap().public, header.key);
        }
        let section = |section| {
            let mut cells = Vec::new();
            layout.read(&record, section, |cohort, counts| {
                cells.push((cohort.number().unwrap_or(u64::MAX), counts.to_vec()))
            });
            cells
        };
        (0..layout.jobs().len()).map(section).collect()
    }

    /// Checks in, and returns what the aggregator saw.
    pub fn collect(&mut self, phone: &mut Phone<impl Storage>) -> Sections {
        let outcome = self.check_in(phone).unwrap();
        assert_eq!(outcome, Outcome::Answered { verdict: Verdict::Saved, slot: Slot::at(self.time) });
        self.read(self.posts().last().unwrap())
    }
}

/// Counts warnings by `n`, from 0 to 99, within the default limits.
pub fn job(name: &str) -> Job {
    job_with(name, |_| ())
}

pub fn job_with(name: &str, change: impl FnOnce(&mut Job)) -> Job {
    let mut job = Job {
        name: name.into(),
        question: phone::Question::of(phone::WARNINGS).text(),
        notes: String::new(),
        dimensions: vec![Dimension { column: "n".into(), domain: Domain::Range { first: 0, count: 100 } }],
        counters: vec![Counter { name: "warnings".into(), cap: 5 }],
        max_cohorts: 4,
        k: 100,
        slots: Slots::starting(FIRST_DAY.slots().start, 28 * 24),
        budget: Some(Budget { epsilon: 0.5, delta: 2e-11 }),
        releases: vec![ReleaseKind::new(24, Fraction::ONE)],
    };
    change(&mut job);
    job.calibrated().unwrap()
}

pub fn warning(n: i64) -> Warning {
    Warning::new(Columns::default().integer("n", n))
}

pub fn drop_receipts(request: &Request, response: Response) -> Response {
    response.filter(|_| request.body.is_none())
}

pub fn drop_tokens(request: &Request, response: Response) -> Response {
    response.filter(|_| request.to != Destination::Issuer)
}

/// Passes each view through `change`.
pub fn edit_view(change: impl Fn(&mut View)) -> impl FnMut(&Request, Response) -> Response {
    move |request, response| {
        if !request.path.starts_with("/v1/view/") {
            return response;
        }
        let mut view = protocol::decode(&response?).unwrap();
        change(&mut view);
        Some(encode(&view).into())
    }
}

fn log(origin: &str) -> Signer {
    Signer::log(origin, &[9; 32])
}

fn witness(n: u8) -> Signer {
    Signer::witness(&format!("tally.test/w{n}"), &[n; 32])
}

/// The app's endorsers are numbers 0 to 2.
pub fn endorser(n: u8) -> endorsing::Signer {
    endorsing::Signer::new(&[0xe0 + n; 32])
}
