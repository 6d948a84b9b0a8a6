//! A copy that saves and forgets, against a catalog that has the whole of the same made-up log.

use std::{fs, sync::Arc};

use aging::{Authors, History};
use bytes::Bytes;
use log_copy::{LogCopy, TileId};
use merkle_tree::Tree;
use protocol::{Build, Catalog, Day, Entry, Hash, LoggedJob, RunLength, Slot, Slots, Trust, decode};
use tee_emulator::Vendor;
use tempfile::TempDir;
use tlog::{Policy, Signer};

const FIRST: Day = Day(21_915);

struct Aged {
    history: History,
    days: u32,
    whole: Catalog,
    log: LogCopy,
    folder: TempDir,
    /// Numbers that are not in the blob store.
    unstored: Option<Hash>,
}

impl Aged {
    fn new() -> Self {
        let vendor = Vendor::for_tests();
        let trust = Arc::new(Trust {
            deployment: "test".into(),
            no_noise_jobs: false,
            days_per_token: RunLength::ONE_DAY,
            vendor: vendor.key(),
            chip_endorsers: Default::default(),
            ledger: Policy { log: Signer::log("log", &[0; 32]).vkey(), witnesses: Vec::new(), quorum: 0 },
        });
        let authors = Authors {
            trust: trust.clone(),
            chip: vendor.make_chip(),
            endorsers: vec![endorsing::Signer::new(&[1; 32])],
            subjects: Default::default(),
            build: Build { measurement: Hash([7; 32]), commit: String::new(), compilers: Vec::new() },
            shards: 1,
        };
        let jobs = ["6h", "1w"].map(|length| {
            let sql = format!(
                "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, renew = TRUE, releases = '{length}') COUNT(*) FROM warnings"
            );
            query::compile(length, &sql, &query::Schema::EXAMPLE.parse().unwrap(), FIRST.slots().start).unwrap()
        });
        let (history, folder) = (History::new(authors, FIRST, jobs.into()), TempDir::new().unwrap());
        Self {
            history,
            days: 0,
            whole: Catalog::new(trust.clone()),
            log: LogCopy::new(trust),
            folder,
            unstored: None,
        }
    }

    fn live(&mut self, days: u32) {
        self.live_without(days, |_| false);
    }

    /// Returns the entries that were left out.
    fn live_without(&mut self, days: u32, is_left_out: impl Fn(Entry) -> bool) -> Vec<Bytes> {
        let mut left_out = Vec::new();
        for _ in 0..days {
            for entry in self.history.next_day().entries {
                if decode(&entry).is_ok_and(&is_left_out) { left_out.push(entry) } else { self.push(entry) }
            }
            self.days += 1;
            let now = Day(FIRST.0 + self.days).slots().start.plus(2).time();
            self.whole.witness(now);
            self.log.catalog.witness(now);
            if self.log.is_worth_saving() {
                let saved =
                    self.log.save(self.folder.path(), &self.days, |it| Some(*it) != self.unstored).unwrap();
                assert!(self.log.shed(&saved));
            }
        }
        left_out
    }

    fn push(&mut self, entry: Bytes) {
        _ = self.whole.push(entry.clone());
        self.log.push(entry);
    }

    /// From the disk, and then from the ledger.
    fn restart(&mut self) {
        (self.log, _) = LogCopy::open::<u32>(self.folder.path(), self.whole.trust()).unwrap().unwrap();
        self.whole.entries()[self.log.tree.size() as usize..].iter().for_each(|it| self.log.push(it.clone()));
        self.log.catalog.witness(self.whole.position().time());
    }

    fn assert_alike(&self) {
        let (log, whole) = (&self.log, &self.whole);
        let counts = |it: &Catalog| {
            (it.position().root(), it.job_entries(), it.offer_entries(), it.endorsements().len())
        };
        assert_eq!(counts(&log.catalog), counts(whole));
        assert!(log.catalog.jobs().keys().eq(whole.jobs().keys()));
        for (id, LoggedJob { job, releases, .. }) in whole.jobs() {
            let known = |catalog: &Catalog| {
                let standings =
                    Vec::from_iter(job.schedule().iter().map(|it| catalog.standing(&catalog.jobs()[id], it)));
                let charges = releases
                    .values()
                    .map(|it| (catalog.keys_summed(it), catalog.index_of(&Entry::Release(*it).id())));
                let uploads = catalog.uploads_until(Slot(job.slots.end.0 - 1), u64::MAX);
                let uploads = uploads.take_while(|(slot, _)| slot.plus(8 * 24) >= job.slots.start);
                let missed = admission::hours_missed(catalog, id, job.slots);
                (format!("{standings:?}"), Vec::from_iter(charges), Vec::from_iter(uploads), missed)
            };
            assert_eq!(known(&log.about(job).unwrap()), known(whole));
            assert_eq!(log.account(&log.catalog.jobs()[id]).releases, releases.len());
        }
    }
}

#[test]
fn what_is_held_and_what_is_read_do_not_grow_with_age() {
    let mut aged = Aged::new();
    let [young, old] = [140, 560].map(|days| {
        aged.live(days);
        let held = |it: &LogCopy| {
            let charges: usize = it.catalog.jobs().values().map(|logged| logged.releases.len()).sum();
            let hours = it.catalog.uploads_until(Slots::ALL.end, u64::MAX).count();
            (charges + hours + it.catalog.keys().count()) as u64 + it.catalog.offer_count()
        };
        let running = held(&aged.log);
        aged.restart();
        let (log, to_start) = (&aged.log, aged.log.entries().tiles_read());
        assert!(!log.is_worth_saving());
        log.about(&log.catalog.in_log_order(log.catalog.jobs()).nth(3).unwrap().1.job).unwrap();
        [running, held(log), to_start, log.entries().tiles_read() - to_start]
    });
    assert!(
        young.iter().zip(old).all(|(young, old)| 0 < old && 2 * old < 3 * young),
        "{young:?}, and five times as old, {old:?}"
    );
}

#[test]
fn it_says_of_every_release_and_proof_what_the_whole_log_does() {
    let mut aged = Aged::new();
    aged.live(150);
    aged.assert_alike();
    aged.restart();
    aged.assert_alike();
    let (log, entries) = (&aged.log, aged.whole.entries());
    assert!(log.catalog.horizon().day() > Day(FIRST.0 + 56) && log.entries().range(0..u64::MAX).eq(entries));
    let tree: Tree = entries.iter().map(|it| Hash::leaf(it)).collect();
    for (at, size) in
        (0..tree.size()).step_by(509).flat_map(|at| [(at, at + 1), (at / 2, at), (at, tree.size())])
    {
        assert_eq!(log.tree.inclusion(at, size), tree.inclusion(at, size));
        assert_eq!(log.tree.consistency(at, size), tree.consistency(at, size));
        assert_eq!(log.tree.frontier(size).map(|it| it.root()), tree.root(size));
    }
    assert!(TileId::all(tree.size()).all(|id| id.hashes(&log.tree) == id.hashes(&tree)));
}

#[test]
fn a_forgotten_day_that_is_logged_again_gives_no_job_a_second_budget() {
    let mut aged = Aged::new();
    aged.live(1);
    let first_day = aged.whole.entries().to_vec();
    aged.live(120);
    for (index, entry) in (0..).zip(first_day).filter(|(_, it)| decode::<Entry>(it).is_ok()) {
        assert_eq!(aged.log.find(&entry), Some(index));
        aged.push(entry);
    }
    let catalog = &aged.log.catalog;
    let (_, first) = catalog.in_log_order(catalog.jobs()).next().unwrap();
    assert!(
        first.releases.is_empty()
            && !first.job.schedule().iter().any(|it| catalog.standing(first, it).needs_counts())
    );
    assert_eq!(aged.log.account(first).releases, 4 * 28);
}

#[test]
fn nothing_is_forgotten_until_it_is_closed_charged_and_stored() {
    let awaited: [fn(Entry) -> bool; 3] =
        [|it| matches!(it, Entry::Close(_)), |it| matches!(it, Entry::Release(_)), |_| false];
    for is_awaited in awaited {
        let mut aged = Aged::new();
        let late = aged.live_without(1, is_awaited);
        let mut charges = aged.whole.jobs().values().flat_map(|it| it.releases.values());
        aged.unstored = charges.next().map(|it| it.numbers).filter(|_| late.is_empty());
        aged.live(90);
        assert!(aged.log.catalog.horizon().day() <= FIRST);
        aged.unstored = None;
        late.into_iter().for_each(|entry| aged.push(entry));
        aged.live(20);
        assert!(aged.log.catalog.horizon().day() >= Day(FIRST.0 + 28));
        aged.assert_alike();
    }
}

#[test]
fn an_old_snapshot_is_a_shorter_log_and_a_damaged_volume_is_never_served() {
    let mut aged = Aged::new();
    let folder = aged.folder.path().to_owned();
    aged.live(110);
    let old = fs::read(folder.join("snapshot")).unwrap();
    aged.live(30);
    fs::write(folder.join("snapshot"), old).unwrap();
    aged.restart();
    aged.live(1);
    aged.assert_alike();

    let mut volume = fs::read(folder.join("volume-000001")).unwrap();
    *volume.last_mut().unwrap() ^= 1;
    fs::write(folder.join("volume-000001"), volume).unwrap();
    aged.restart();
    assert!(
        aged.log.require_sound().is_ok()
            && aged.log.entries().get(8191).is_none()
            && aged.log.require_sound().is_err()
    );
    assert!(LogCopy::open::<u32>(&folder, aged.whole.trust()).unwrap().is_none());
    assert_eq!(LogCopy::salvage(&folder).unwrap(), aged.whole.entries()[..4096]);
}
