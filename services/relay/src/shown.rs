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
use protocol::{Advance, CheckedOffer, Day, Domain, Entry, Hash, Slot, Slots, Trust, decode};
use tlog::Witnessed;

/// An offer is shown for at least this long after a phone first reads it. An upload names its offer, so an offer that was shown to few phones
/// would tell the front when they had read it.
const HOLD: Duration = Duration::from_secs(60);
/// With no word from any front for this long, views are refused, once the offer has had its time. A phone would seal its
/// counts for a stale slot.
const SILENCE: Duration = Duration::from_secs(5);
/// Views are refused once the log's offer has been waiting for this long. Releases take it that phones were shown that one.
const LONGEST_LAG: Duration = Duration::from_secs(180);
/// No file of a model is kept behind this much of newer ones, which leaves room for the lists.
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
    /// Since when the log's current offer has been another than ours.
    behind_since: Option<Instant>,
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
            behind_since: None,
            blobs,
            missing,
        }
    }

    /// The offer and its views, if phones may have them now.
    pub fn views(&self, now: Instant) -> Option<(&CheckedOffer, &Views)> {
        let shown = self.offer.as_deref().zip(self.views.as_ref()).filter(|_| self.is_current(now))?;
        self.first_read.get_or_init(|| self.moment(now));
        Some(shown)
    }

    /// Whether it knows what the log offers now, has not long been showing something else, and shows every job that runs.
    pub fn is_current(&self, now: Instant) -> bool {
        let may_lag =
            |since| now < since + LONGEST_LAG && !self.lacks_a_job_of(self.log.catalog.position().time());
        self.hears_fronts(now) && self.behind_since.is_none_or(may_lag) || self.is_on_hold(now)
    }

    /// Whether the log's offer has a job that runs at `time`, and that ours lacks.
    fn lacks_a_job_of(&self, time: u64) -> bool {
        let is_shown = |job: &Hash| self.offer.as_ref().is_some_and(|it| it.offer().jobs.contains(job));
        let mut jobs = self.log.current_offer().into_iter().flat_map(|offer| offer.layout().jobs());
        jobs.any(|job| job.slots.contains(Slot::at(time)) && !is_shown(&job.id()))
    }

    /// Why phones get no view or no model, if they do not. Unlike [`views`](Self::views), this does not count as a phone's read.
    pub fn problem(&self, now: Instant) -> Option<String> {
        if self.views.is_some() && self.is_current(now) {
            let newest = self.log.catalog.models().get(self.offer.as_ref()?.offer().models.last()?)?;
            let (name, _) = newest.files.iter().find(|(_, file)| !self.blobs.contains_key(file))?;
            return Some(format!(
                "it lacks the file {name:?} of model {}, so phones cannot get that model",
                newest.version
            ));
        }
        let why = match (self.log.current_offer(), self.wanted_lists().first()) {
            _ if !self.hears_fronts(now) => "no front gives it a current checkpoint".to_owned(),
            (None, _) => "the log has none".to_owned(),
            (_, Some(list)) => format!("it has not got the list {}, which a job needs", list.short()),
            (Some(offer), _) if !self.names_known_issuer_keys(offer) => {
                "the log's drops a key of the issuer".to_owned()
            }
            _ => "it is fetching the models".to_owned(),
        };
        Some(format!("it has no offer for phones: {why}"))
    }

    fn hears_fronts(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now < heard + SILENCE)
    }

    pub fn blob(&self, hash: &Hash) -> Option<Bytes> {
        self.blobs.get(hash).cloned()
    }

    /// Takes in what a front has said of the log: nothing new, or a checked advance.
    pub fn hear(&mut self, news: Option<(Advance, Witnessed)>, now: Instant) {
        self.heard = Some(now);
        // The log waits, if its time would end an offer that has not had its own. A slot's grace is much longer.
        let news = news.filter(|(advance, _)| !(self.is_on_hold(now) && self.is_ended_by(advance)));
        let has_advanced = news.is_some_and(|(advance, witnessed)| self.log.advance(advance, &witnessed));
        if self.change_offer(now) || has_advanced {
            self.make_views();
        }
    }

    /// Whether `advance` passes our offer's end, or begins an hour in which a job may run that it lacks.
    fn is_ended_by(&self, advance: &Advance) -> bool {
        let Some(shown) = self.offer.as_ref().filter(|_| self.views.is_some()) else { return false };
        let adds_a_job = |entry: &Bytes| matches!(decode(entry), Ok(Entry::Offer(it)) if it.jobs.iter().any(|job| !shown.offer().jobs.contains(job)));
        let slot = Slot::at(advance.time());
        shown.slots().end <= slot
            || slot > Slot::at(self.log.catalog.position().time())
                && (self.lacks_a_job_of(advance.time()) || advance.entries().iter().any(adds_a_job))
    }

    /// The lists that the current offer names, and that are not here.
    pub fn wanted_lists(&self) -> Vec<Hash> {
        let named = self.log.current_offer().into_iter().flat_map(|offer| lists(offer));
        named.filter(|list| !self.blobs.contains_key(list)).collect()
    }

    /// The files of its models that are to be fetched now, from the newest.
    pub fn wanted_models(&self, now: Instant) -> Vec<Hash> {
        let is_due = |file: &Hash| self.missing.get(file).is_none_or(|since| self.has_held(*since, now));
        let named = self.log.current_offer().into_iter().flat_map(|offer| self.model_files(offer));
        named.filter(|file| is_due(file) && !self.blobs.contains_key(file)).collect()
    }

    /// Lets the current offer be shown without those.
    pub fn stop_awaiting_models(&mut self, now: Instant) {
        self.wanted_models(now).into_iter().for_each(|file| self.fetched(file, None, now));
    }

    /// Whether the blob `hash` would be kept.
    pub fn has_room_for(&self, hash: &Hash) -> bool {
        self.worth_keeping().contains(hash)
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
        let current = self.log.current_offer();
        let is_behind =
            current.is_some_and(|it| self.offer.as_ref().is_none_or(|shown| shown.id() != it.id()));
        self.behind_since = self.behind_since.or(Some(now)).filter(|_| is_behind);
        let Some(current) = current else { return false };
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
        self.behind_since = None;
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
        let kept = self.worth_keeping();
        let named = BTreeSet::from_iter(self.offers().flat_map(|offer| self.model_files(offer)));
        self.blobs.retain(|hash, _| kept.contains(hash));
        self.missing.retain(|hash, _| named.contains(hash));
    }

    fn worth_keeping(&self) -> BTreeSet<Hash> {
        let files = self.offers().flat_map(|offer| self.model_files(offer));
        let mut kept = first_that_fit(files.map(|file| (file, self.blobs.get(&file).map_or(0, Bytes::len))));
        kept.extend(self.offers().flat_map(|offer| lists(offer)));
        kept
    }

    /// Those whose blobs phones may want, from the newest.
    fn offers(&self) -> impl Iterator<Item = &Arc<CheckedOffer>> {
        [self.log.current_offer(), self.offer.as_ref(), self.earlier.as_ref()].into_iter().flatten()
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

/// The first of these model `files`, each with its length if it is here, until they fill the room.
fn first_that_fit(files: impl Iterator<Item = (Hash, usize)>) -> BTreeSet<Hash> {
    let (mut kept, mut bytes) = (BTreeSet::new(), 0);
    for (file, length) in files {
        if bytes < MAX_MODEL_BYTES && kept.insert(file) {
            bytes += length;
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_relay_has_room_for_the_newest_model_and_then_drops_the_oldest() {
        let ([new, old, oldest], half) = ([1, 2, 3].map(|byte| Hash([byte; 32])), MAX_MODEL_BYTES / 2);
        let kept =
            |length| first_that_fit([(new, length), (old, half), (old, half), (oldest, half)].into_iter());
        assert_eq!(kept(0), [new, old, oldest].into());
        assert_eq!(kept(half), [new, old].into());
    }
}
