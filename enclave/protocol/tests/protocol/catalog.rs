//! What a log adds up to, when the operator may log anything.

use std::sync::Arc;

use bytes::Bytes;
use merkle_tree::Tree;
use protocol::{
    Build, Catalog, Close, Closing, Entry, FollowError, GroupId, Hash, Ignored, KeyError, KeyTerms,
    LogUpdate, Offer, OfferError, ReleaseEntry, ReleaseStatus, Slots, encode,
};
use tlog::Checkpoint;

use crate::fixtures::{BUILD, DAY, ORIGIN, hour, hours, job, note, quoted, terms, trust};

const FROZEN: Closing = Closing::Frozen { mark: Hash([1; 32]), uploads: 0 };

struct Log {
    catalog: Catalog,
    build: Hash,
    job: Hash,
}

impl Log {
    /// With one build and one job, whose day is over.
    fn new() -> Self {
        let (build, job) = (
            Entry::Build(Build { measurement: BUILD, commit: "abc".into(), compilers: Vec::new() }),
            Entry::Job(job(|_| ())),
        );
        let mut log = Self { catalog: Catalog::new(Arc::new(trust())), build: build.id(), job: job.id() };
        log.push(build).unwrap();
        log.push(job).unwrap();
        (1..=3).for_each(|seed| _ = log.push(crate::fixtures::chip_entry(seed)).unwrap());
        log.catalog.witness(hour(25).time());
        log
    }

    fn push(&mut self, entry: Entry) -> Result<Hash, Ignored> {
        self.catalog.push(encode(&entry).into()).map(|()| entry.id())
    }

    fn key(&mut self, secret: u8, chip: u8) -> Hash {
        self.push(Entry::Key(quoted(terms(secret), chip))).unwrap()
    }

    fn offer(&mut self, keys: &[Hash], change: impl FnOnce(&mut Offer)) -> Result<Hash, Ignored> {
        let (serial, builds, jobs) = (self.catalog.offer_count(), vec![self.build], vec![self.job]);
        let mut offer = Offer {
            endorsements: Vec::new(),
            serial,
            slots: DAY.slots(),
            builds,
            keys: keys.iter().copied().map(Into::into).collect(),
            jobs,
            models: vec![],
            gateway: None,
            issuers: vec![],
        };
        change(&mut offer);
        self.push(Entry::Offer(offer))
    }

    fn close(&mut self, secret: u8, slots: Slots, closing: Closing) {
        self.push(Entry::Close(Close { key: terms(secret).public, slots, closing })).unwrap();
    }

    fn release(&mut self, slots: Slots, share: &str, numbers: u8) -> Result<Hash, Ignored> {
        let (share, numbers) = (share.parse().unwrap(), Hash([numbers; 32]));
        self.push(Entry::Release(ReleaseEntry { job: self.job, slots, share, numbers, is_too_large: false }))
    }

    fn standing(&self, slots: Slots) -> ReleaseStatus {
        let logged = &self.catalog.jobs()[&self.job];
        self.catalog.standing(logged, &logged.job.scheduled(slots).unwrap())
    }

    fn partials(&self, slots: Slots) -> usize {
        match self.standing(slots) {
            ReleaseStatus::Ready(keys) => keys.len(),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a15_a_key_is_summed_once_however_often_it_is_logged_and_offered() {
    let mut log = Log::new();
    let copies = [1, 2, 3].map(|chip| log.key(7, chip));
    for keys in [[copies[0], copies[0]], [copies[0], copies[1]]] {
        assert!(matches!(log.offer(&keys, |_| ()), Err(Ignored::Offer(OfferError::Repeats))));
    }
    for copy in copies {
        log.offer(&[copy], |_| ()).unwrap();
    }
    let other_group = quoted(KeyTerms { group: GroupId(1), ..terms(7) }, 1);
    assert!(matches!(log.push(Entry::Key(other_group)), Err(Ignored::Conflict(_))));
    log.close(7, DAY.slots(), FROZEN);
    assert_eq!((log.catalog.keys().count(), log.partials(DAY.slots())), (1, 1));
}

#[test]
fn a18_a_key_cannot_be_logged_again_with_more_readers() {
    let mut log = Log::new();
    log.key(7, 1);
    let wider = quoted(KeyTerms { readers: [BUILD, Hash([6; 32])].into(), ..terms(7) }, 1);
    assert!(matches!(log.push(Entry::Key(wider)), Err(Ignored::Conflict(_))));
    assert_eq!(log.catalog.key(&terms(7).public).unwrap().0.readers, [BUILD].into());
}

#[test]
fn a19_the_shares_of_a_window_never_pass_one_and_the_first_entry_stands() {
    let mut log = Log::new();
    let key = log.key(7, 1);
    log.offer(&[key], |_| ()).unwrap();
    log.close(7, DAY.slots(), FROZEN);

    log.release(hours(0, 6), "1/2", 1).unwrap();
    assert!(log.release(hours(0, 6), "1/2", 2).is_err());
    assert!(
        matches!(log.standing(hours(0, 6)), ReleaseStatus::Charged(entry) if entry.numbers == Hash([1; 32]))
    );

    assert!(log.release(hours(0, 12), "2/3", 3).is_err());
    assert_eq!(log.partials(DAY.slots()), 1);
    log.release(hours(0, 12), "1/2", 4).unwrap();
    assert!(matches!(log.standing(DAY.slots()), ReleaseStatus::Unaffordable));
    assert!(log.release(DAY.slots(), "1/1000", 5).is_err());
    assert_eq!(log.partials(hours(6, 12)), 1);
    for slots in [hours(13, 18), hours(18, 30), hours(18, 18)] {
        assert!(log.release(slots, "1/2", 6).is_err());
    }
    assert_eq!(log.catalog.jobs()[&log.job].releases.len(), 2);
}

#[test]
fn a_release_waits_for_every_key_that_was_ever_offered() {
    let mut log = Log::new();
    assert!(matches!(log.standing(hours(0, 6)), ReleaseStatus::NotCollected));
    let [replaced, current, jobless] = [7, 8, 9].map(|secret| log.key(secret, 1));
    log.offer(&[jobless], |offer| offer.jobs.clear()).unwrap();
    log.offer(&[replaced], |_| ()).unwrap();
    let last = log.offer(&[current], |_| ()).unwrap();
    assert_eq!(log.catalog.current_offer(hour(23)).unwrap().id(), last);
    assert!(log.catalog.current_offer(hour(24)).is_none());

    log.close(8, DAY.slots(), FROZEN);
    log.close(7, hours(0, 5), FROZEN);
    assert!(matches!(log.standing(hours(0, 6)), ReleaseStatus::Open));
    log.close(7, hours(5, 24), Closing::Unused);
    assert_eq!((log.partials(hours(0, 6)), log.partials(hours(6, 12))), (2, 1));
}

#[test]
fn a_release_waits_for_its_grace_even_if_its_keys_have_closed() {
    let mut log = Log::new();
    let entries = log.catalog.entries().to_vec();
    log.catalog = Catalog::new(Arc::new(trust()));
    entries.into_iter().for_each(|entry| log.catalog.push(entry).unwrap());
    let key = log.key(7, 1);
    log.offer(&[key], |_| ()).unwrap();
    log.close(7, DAY.slots(), FROZEN);
    log.catalog.witness(hour(7).time() - 1);
    assert!(matches!(log.standing(hours(0, 6)), ReleaseStatus::Open));
    log.catalog.witness(hour(7).time());
    log.catalog.witness(0);
    assert_eq!(log.partials(hours(0, 6)), 1);
}

#[test]
fn lost_overrides_any_closing_and_nothing_overrides_lost() {
    let mut log = Log::new();
    let key = log.key(7, 1);
    log.offer(&[key], |_| ()).unwrap();
    log.close(7, hours(0, 12), FROZEN);
    log.close(7, hours(11, 13), Closing::Lost);
    log.close(7, Slots { start: protocol::Slot(0), end: protocol::Slot(u32::MAX) }, Closing::Unused);
    let closings = [10, 11, 12, 13, 24].map(|at| log.catalog.closing(&terms(7).public, hour(at)));
    assert_eq!(
        closings,
        [Some(FROZEN), Some(Closing::Lost), Some(Closing::Lost), Some(Closing::Unused), None]
    );
    assert_eq!(log.partials(hours(0, 6)), 1);
    for slots in [hours(6, 12), hours(12, 18), DAY.slots()] {
        assert!(matches!(log.standing(slots), ReleaseStatus::Lost));
    }
}

#[test]
fn a_bad_offer_never_becomes_current() {
    let mut log = Log::new();
    let (key, unknown) = (log.key(7, 1), Hash([5; 32]));
    let short = log.push(Entry::Key(quoted(KeyTerms { slots: hours(0, 12), ..terms(8) }, 1))).unwrap();
    type Change<'a> = &'a dyn Fn(&mut Offer);
    let cases: [(Change<'_>, OfferError); 9] = [
        (&|offer| offer.slots = hours(0, 25), OfferError::Slots),
        (&|offer| offer.slots = hours(3, 3), OfferError::Slots),
        (&|offer| offer.jobs.push(offer.jobs[0]), OfferError::Repeats),
        (&|offer| offer.keys.clear(), OfferError::Keys),
        (&|offer| offer.keys.push(short.into()), OfferError::Keys),
        (&|offer| offer.keys.push(unknown.into()), OfferError::Missing(unknown)),
        (&|offer| offer.jobs.push(unknown), OfferError::Missing(unknown)),
        (&|offer| offer.models.push(unknown), OfferError::Missing(unknown)),
        (&|offer| offer.builds.clear(), OfferError::UnloggedReader(BUILD)),
    ];
    for (change, expected) in cases {
        assert!(
            matches!(log.offer(&[key], change), Err(Ignored::Offer(error)) if error == expected),
            "{expected}"
        );
    }
    assert!(log.catalog.current_offer(hour(0)).is_none());
}

#[test]
fn repeats_garbage_and_bad_keys_take_a_place_and_have_no_effect() {
    let mut log = Log::new();
    let again = log.catalog.entries()[1].clone();
    assert!(matches!(log.catalog.push(again), Err(Ignored::Conflict(_))));
    assert!(matches!(log.catalog.push(Bytes::from_static(b"\xff")), Err(Ignored::Malformed(_))));
    let two_days = quoted(KeyTerms { slots: hours(0, 25), ..terms(7) }, 1);
    assert!(matches!(log.push(Entry::Key(two_days)), Err(Ignored::Key(KeyError::Slots))));
    assert!(
        log.push(Entry::Close(Close { key: terms(7).public, slots: DAY.slots(), closing: FROZEN })).is_err()
    );
    assert_eq!((log.catalog.position().size(), log.catalog.index_of(&log.job)), (9, Some(1)));
    assert_eq!(log.catalog.keys().count(), 0);
}

#[test]
fn a_follower_takes_only_the_entries_that_were_witnessed() {
    let entries = Log::new().catalog.entries()[..2].to_vec();
    let tree: Tree = entries.iter().map(|entry| Hash::leaf(entry)).collect();
    let update = |size, times: &[u64], entries: &[Bytes]| {
        let checkpoint = Checkpoint { origin: ORIGIN.into(), size, root: tree.root(size).unwrap() };
        LogUpdate { checkpoint: note(&checkpoint, times), size, entries: entries.into() }
    };
    let mut catalog = Catalog::new(Arc::new(trust()));
    let check = |catalog: &Catalog, update| catalog.position().clone().check(update, &trust().ledger);
    let swapped = [entries[1].clone(), entries[0].clone()];
    assert!(matches!(check(&catalog, update(2, &[5, 6], &entries)), Err(FollowError::Note(_))));
    assert!(matches!(check(&catalog, update(2, &[5, 6, 7], &swapped)), Err(FollowError::Inconsistent)));
    assert!(matches!(check(&catalog, update(2, &[5, 6, 7], &entries[..1])), Err(FollowError::Inconsistent)));

    let (advance, _) = check(&catalog, update(2, &[5, 6, 7], &entries)).unwrap();
    assert!(catalog.advance(advance.clone()) && !catalog.advance(advance));
    assert_eq!((catalog.position().size(), catalog.position().time(), catalog.jobs().len()), (2, 6, 1));
    assert!(matches!(check(&catalog, update(1, &[8, 8, 8], &[])), Err(FollowError::Behind)));
}

#[test]
fn raising_the_firmware_floor_does_not_change_which_keys_an_old_release_sums() {
    let (mut log, quote) = (Log::new(), crate::fixtures::quote_before_an_update(&terms(7).digest()));
    let key = protocol::Key::new(terms(7), quote.clone());
    assert!(key.clone().check(&trust(), Some(&quote.chip)).is_err(), "phones refuse it from now on");
    log.push(Entry::Chip(quote.chip)).unwrap();
    for key in [log.push(Entry::Key(key)).expect("the old key has no effect"), log.key(8, 1)] {
        log.offer(&[key], |_| ()).unwrap();
    }
    [7, 8].into_iter().for_each(|secret| log.close(secret, DAY.slots(), FROZEN));
    assert_eq!(log.partials(DAY.slots()), 2);
}
