//! What phones are shown. No I/O.
//!
//! Every read is answered from what the relay already holds, so a front never learns what one phone asks for. Nor can
//! it choose what one phone gets: the offer is the log's current one, and it changes at the relay's pace. See
//! `journal/tagging-through-the-relay.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use log_copy::{LogCopy, Views};
use platform::Clock;
use protocol::{Advance, CheckedOffer, Day, Domain, Hash, Slot, Slots, Trust};
use tlog::Witnessed;

/// An offer is shown for at least this long after a phone first reads it. An upload names its offer, so an offer that was shown to few phones
/// would tell the front when they had read it.
const HOLD: Duration = Duration::from_secs(60);
/// With no word from any front for this long, views are refused, once the offer has had its time. A phone would seal its
/// counts for a stale slot.
const SILENCE: Duration = Duration::from_secs(5);
/// No more model files are fetched once this much is held, which leaves room for the lists.
const MAX_MODEL_BYTES: usize = 512 << 20;

pub(crate) struct Shown {
    pub log: LogCopy,
    simulation: Option<Clock>,
    /// When a front last sent a witnessed checkpoint.
    heard: Option<Instant>,
    offer: Option<Arc<CheckedOffer>>,
    /// When a phone first read it.
    first_read: OnceLock<Moment>,
    /// The offer before it. Phones that read it may still be fetching its blobs.
    earlier: Option<Arc<CheckedOffer>>,
    views: Option<Views>,
    blobs: HashMap<Hash, Bytes>,
    /// Model files that could not be had, and when. They are missing for all phones alike, and hold up no offer:
    /// a phone uploads whether or not it has a model.
    missing: HashMap<Hash, Moment>,
}

/// A time by our own clock, and by a simulation's if there is one. Witnessed time would not do, since a front chooses
/// when we hear of it.
#[derive(Clone, Copy)]
struct Moment {
    ours: Instant,
    simulated: u64,
}

impl Shown {
    pub fn new(trust: Arc<Trust>, simulation: Option<Clock>) -> Self {
        let (heard, offer, first_read, earlier, views, blobs, missing) = Default::default();
        Self {
            log: LogCopy::new(trust),
            simulation,
            heard,
            offer,
            first_read,
            earlier,
            views,
            blobs,
            missing,
        }
    }

    /// The offer and its views, if phones may have them now.
    pub fn views(&self, now: Instant) -> Option<(&CheckedOffer, &Views)> {
        self.heard.filter(|heard| now < *heard + SILENCE || self.is_on_hold(now))?;
        let shown = self.offer.as_deref().zip(self.views.as_ref())?;
        self.first_read.get_or_init(|| self.moment(now));
        Some(shown)
    }

    /// Unlike [`views`](Self::views), this does not count as a phone's read.
    pub fn has_offer(&self) -> bool {
        self.views.is_some()
    }

    pub fn blob(&self, hash: &Hash) -> Option<Bytes> {
        self.blobs.get(hash).cloned()
    }

    /// Takes in what a front has said of the log: nothing new, or a checked advance.
    pub fn hear(&mut self, news: Option<(Advance, Witnessed)>, now: Instant) {
        self.heard = Some(now);
        // The log waits, if its time would end an offer that has not had its own. A slot's grace is much longer.
        let ends_offer = |time| {
            self.views.is_some() && self.offer.as_ref().is_some_and(|it| it.slots().end.time() <= time)
        };
        let news = news.filter(|(advance, _)| !(self.is_on_hold(now) && ends_offer(advance.time())));
        let has_advanced = news.is_some_and(|(advance, witnessed)| self.log.advance(advance, &witnessed));
        if self.change_offer(now) || has_advanced {
            self.make_views();
        }
    }

    /// The blobs that the current offer names and that are to be fetched now: lists, and then models from the newest.
    pub fn wanted(&self, now: Instant) -> Vec<Hash> {
        let Some(offer) = self.log.current_offer() else { return Vec::new() };
        let is_due = |file: &Hash| self.missing.get(file).is_none_or(|since| self.has_held(*since, now));
        let named = lists(offer).chain(self.model_files(offer).filter(is_due));
        named.filter(|hash| !self.blobs.contains_key(hash)).collect()
    }

    /// Whether the blob `hash` would be kept.
    pub fn has_room_for(&self, hash: &Hash) -> bool {
        self.blobs.values().map(Bytes::len).sum::<usize>() < MAX_MODEL_BYTES
            || self.log.current_offer().is_some_and(|offer| lists(offer).any(|list| list == *hash))
    }

    /// Takes in a blob that has the hash `hash`, or the news that it could not be had.
    pub fn fetched(&mut self, hash: Hash, blob: Option<Bytes>, now: Instant) {
        match blob {
            Some(blob) => drop(self.blobs.insert(hash, blob)),
            None => drop(self.missing.insert(hash, self.moment(now))),
        }
        self.forget_unnamed_blobs();
        if self.change_offer(now) {
            self.make_views();
        }
    }

    /// Moves to the log's current offer, if all that it names is here and the last has had its time.
    fn change_offer(&mut self, now: Instant) -> bool {
        let Some(current) = self.log.current_offer() else { return false };
        let is_on_hold = self.is_on_hold(now);
        let stays =
            |shown: &Arc<CheckedOffer>| shown.id() == current.id() || self.applies(shown) && is_on_hold;
        let is_settled = |file| self.blobs.contains_key(&file) || self.missing.contains_key(&file);
        // Without its lists, only the phones that hold them already would upload.
        if self.offer.as_ref().is_some_and(stays)
            || !self.names_known_issuer_keys(current)
            || !lists(current).all(|list| self.blobs.contains_key(&list))
            || !self.model_files(current).all(is_settled)
        {
            return false;
        }
        self.earlier = self.offer.replace(current.clone());
        self.first_read.take();
        self.forget_unnamed_blobs();
        true
    }

    /// Whether `offer` names, for each of its runs, the first key that was named by any offer whose time has come. A phone
    /// asks the issuer only for runs whose keys it has read, so a key that comes and goes would mark its readers' accounts.
    fn names_known_issuer_keys(&self, offer: &CheckedOffer) -> bool {
        let catalog = &self.log.catalog;
        let (length, now) = (catalog.trust().days_per_token, Slot::at(catalog.position().time()));
        let earliest = Day(length.run_of(now.day()).0.saturating_sub(length.days_offered_ahead()));
        let mut begun: Vec<_> =
            catalog.offers_during(Slots { start: earliest.slots().start, end: now.plus(1) }).collect();
        begun.sort_by_key(|earlier| Reverse(catalog.index_of(&earlier.id())));
        let first_named: BTreeMap<_, _> =
            begun.iter().flat_map(|it| it.offer().issuer_keys(length)).collect();
        let named: BTreeMap<_, _> = offer.offer().issuer_keys(length).collect();
        length.runs_offered(now.day()).all(|run| first_named.get(&run) == named.get(&run))
    }

    fn make_views(&mut self) {
        let offer = self.offer.as_ref().filter(|offer| self.applies(offer));
        self.views = offer.and_then(|offer| Views::of(&self.log, offer));
    }

    fn forget_unnamed_blobs(&mut self) {
        let offers =
            [self.earlier.as_ref(), self.offer.as_ref(), self.log.current_offer()].into_iter().flatten();
        let named: BTreeSet<_> =
            offers.flat_map(|offer| lists(offer).chain(self.model_files(offer))).collect();
        self.blobs.retain(|hash, _| named.contains(hash));
        self.missing.retain(|hash, _| named.contains(hash));
    }

    fn model_files(&self, offer: &CheckedOffer) -> impl Iterator<Item = Hash> {
        let attached = offer.layout().jobs().flat_map(|job| question::attachments(&job.question));
        let models = offer.offer().models.iter().rev().copied().chain(attached);
        let models = models.filter_map(|id| self.log.catalog.models().get(&id));
        models.flat_map(|model| model.files.values().copied())
    }

    fn applies(&self, offer: &CheckedOffer) -> bool {
        offer.slots().contains(Slot::at(self.log.catalog.position().time()))
    }

    fn moment(&self, now: Instant) -> Moment {
        Moment { ours: now, simulated: self.simulation.as_ref().map_or(0, Clock::now) }
    }

    /// Whether the offer has been read, and has not yet had its minute.
    pub fn is_on_hold(&self, now: Instant) -> bool {
        self.first_read.get().is_some_and(|read| !self.has_held(*read, now))
    }

    fn has_held(&self, since: Moment, now: Instant) -> bool {
        now >= since.ours + HOLD || self.moment(now).simulated >= since.simulated + HOLD.as_secs()
    }
}

fn lists(offer: &CheckedOffer) -> impl Iterator<Item = Hash> {
    let dimensions = offer.layout().jobs().flat_map(|job| &job.dimensions);
    dimensions.filter_map(|it| if let Domain::Listed { blob, .. } = it.domain { Some(blob) } else { None })
}
