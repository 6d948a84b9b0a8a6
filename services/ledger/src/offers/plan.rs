//! Which keys, renewals and offers the log should gain next, for the rest of today and for tomorrow. No I/O.
//!
//! A plan depends only on the log and the groups' latest answers, and is empty once it has been carried
//! out. So a new leader needs nothing from the old one, and changes nothing by taking over.

mod lineup;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use admission::Refusal;
use configuration::Configuration;
use endorsing::{RENEW_AFTER_DAYS, Signer, had_quorum};
use protocol::{
    Catalog, CheckedKey, Closing, Day, Endorsers, Entry, GroupId, Hash, IssuerKey, Key, Offer, OfferedKey,
    PublicKey, Slot, Slots, Subject, Weight, service::KeyRequest,
};

pub(crate) use self::lineup::Waits;
pub use self::lineup::{Lineup, retired_on_offer, settled_lineup, slots_ahead};

/// How many models an offer names: the newest.
const MODELS_OFFERED: usize = 8;
/// Keeps a renewal short enough for a chip to show it in a handshake.
const SUBJECTS_PER_RENEWAL: usize = 512;

/// The key that each group last gave for each day. Their quotes have been checked.
pub(crate) type Answers = BTreeMap<(Day, GroupId), Key>;

/// How phones get their uploads in.
#[derive(Clone, Copy)]
pub(crate) struct Admission<'a> {
    /// See [`Offer::gateway`].
    pub gateway: Option<PublicKey>,
    /// The issuer's keys, if uploads need tokens.
    pub issuers: Option<&'a BTreeMap<Day, IssuerKey>>,
    /// Whose endorsements phones demand. A key that they would refuse is not offered.
    pub endorsers: &'a Endorsers,
    /// Those of them whose keys we hold, in a trial deployment.
    pub trial_endorsers: &'a [Signer],
}

/// What to do next.
#[derive(Debug, Default)]
pub(crate) struct Plan {
    /// To be logged, after which there may be more.
    pub entries: Vec<Entry>,
    /// What to ask of which group.
    pub requests: Vec<(GroupId, KeyRequest)>,
    /// The days whose next offer waits for the keys of some groups, and those groups.
    pub awaited: BTreeMap<Day, Vec<GroupId>>,
    /// Jobs that were logged although they fail admission, and why they do.
    pub left_out: BTreeMap<Hash, Refusal>,
    /// The first day that cannot be offered for want of the issuer's key.
    pub lacks_issuer: Option<Day>,
}

/// The next step towards offering all that the `config` has not retired, from the slot `now` on. `groups` are those
/// that are not drained. A day that is `overdue` gets its first offer even if some of them have given no key.
pub(crate) fn plan(
    catalog: &Catalog,
    now: Slot,
    groups: &[(GroupId, Weight)],
    config: &Configuration,
    answers: &Answers,
    admission: Admission<'_>,
    overdue: &BTreeSet<Day>,
) -> Plan {
    // A node that is behind may answer under the wrong build, which has not seen the tokens that the right one has counted.
    let mut answers = answers.clone();
    answers.retain(|(day, group), key| {
        let wanted =
            config.document.is_shard(*group).then(|| config.document.build_for(catalog, *group, *day));
        wanted
            .flatten()
            .zip(catalog.key(&key.terms.public))
            .is_none_or(|(build, (key, _))| key.build() == build)
    });
    let answers = &answers;
    let today = Slots { start: now, ..now.day().slots() };
    let new_keys = answers.iter().filter(|(_, key)| is_worth_logging(catalog, admission.endorsers, key));
    let new_keys = new_keys.filter(|((day, _), _)| *day >= now.day()).map(|(_, key)| Entry::Key(key.clone()));
    let mut plan = Plan { entries: new_keys.collect(), ..Plan::default() };
    // Before any offer, so that tomorrow's first one holds them.
    plan.entries
        .extend(admission::renewals_due(catalog, &config.retired, now.day()).into_iter().map(Entry::Job));
    plan.entries.extend(admission.trial_endorsers.iter().flat_map(|it| renewals(catalog, it, now.day())));
    for slots in [today, today.end.day().slots()] {
        let (day, has_tokens) = (slots.start.day(), admission.issuers.is_some());
        let settled = settled_lineup(catalog, config, day).filter(|_| has_tokens);
        let first = catalog.first_token_offer(day).filter(|_| has_tokens);
        let lineup = settled.unwrap_or_else(|| groups.to_vec());
        let mut planner = DayPlanner::new(catalog, &config.retired, admission.endorsers, slots);
        if has_tokens {
            planner.admit_builds_of(&lineup, answers);
        }
        // A group that waits for a later day is asked too, so that the operator can see that it is ready.
        let asked: BTreeSet<_> = lineup.iter().chain(groups).map(|(group, _)| *group).collect();
        plan.requests.extend(asked.into_iter().map(|group| (group, planner.request())));
        plan.left_out.extend(planner.left_out.iter().copied());
        let Some(issuers) = admission.issuers_from(day, catalog) else {
            plan.lacks_issuer.get_or_insert(day);
            continue;
        };
        let keys = planner.keys(&lineup, answers);
        if keys.is_empty() && first.is_none() {
            continue;
        }
        let lacks_key = |group: &GroupId| keys.iter().all(|(key, _)| key.group != *group);
        let missing: Vec<_> = lineup.iter().map(|(group, _)| *group).filter(lacks_key).collect();
        if has_tokens && !missing.is_empty() {
            let must_wait = match first {
                Some(_) => is_worth_waiting_for(catalog, slots, &lineup, &missing),
                None => !overdue.contains(&day) && retired_on_offer(catalog, config, slots).is_none(),
            };
            plan.awaited.insert(day, missing);
            if must_wait {
                continue;
            }
        }
        // One offer at a time, since today's may add to the readers that tomorrow's keys need.
        let mut offer = planner.offer(
            &keys,
            gateway_for(catalog, slots, admission.gateway),
            issuers,
            &config.document.candidates,
        );
        if let Some(first) = first {
            let place = |(group, weight)| match keys.iter().find(|(key, _)| key.group == group) {
                Some((_, offered)) => *offered,
                None => OfferedKey::vacant(group, weight),
            };
            offer.keys = first.lineup().map(place).collect();
        }
        if plan.entries.is_empty() && !is_current(catalog, &offer) {
            if admission::needs_dating(catalog, &offer, now) {
                plan.entries.push(Entry::Offer(Offer { slots: Slots::starting(now, 1), ..offer.clone() }));
                offer.serial += 1;
            }
            plan.entries.push(Entry::Offer(offer));
        }
    }
    plan
}

/// Whether the current offers of a settled day should stand until the `missing` groups give keys, rather than have their
/// places vacated. No silent group may keep one on offer that is not `staying`.
fn is_worth_waiting_for(catalog: &Catalog, slots: Slots, staying: &Lineup, missing: &[GroupId]) -> bool {
    let current = slots.iter().filter_map(|slot| catalog.current_offer(slot));
    let on_offer: BTreeSet<_> = current.flat_map(|offer| offer.weights()).map(|(group, _)| group).collect();
    missing.iter().any(|group| on_offer.contains(group))
        && on_offer.iter().all(|group| staying.iter().any(|(id, _)| id == group))
}

/// Whether phones would accept `chip` as the one that quotes a key for `day`.
pub(crate) fn may_quote(catalog: &Catalog, endorsers: &Endorsers, chip: Hash, day: Day) -> bool {
    endorsers.require(Subject::Chip(chip), day, catalog.endorsements().values()).is_ok()
}

/// Whether `build` holds a key in the release of `job` over `slots`, and could yet be its [coordinator](protocol::coordinator).
/// It cannot if it may not read a key that is sure to be summed. A key is that only once one of its slots is frozen, since until
/// then it may turn out unused.
fn may_coordinate(catalog: &Catalog, build: Hash, job: Hash, slots: Slots) -> bool {
    let offers = || catalog.offers_during(slots).filter(|offer| offer.offer().jobs.contains(&job));
    let keys = || offers().flat_map(|offer| offer.keys());
    let is_summed = |key: &CheckedKey| {
        key.slots
            .within(slots)
            .iter()
            .any(|slot| matches!(catalog.closing(&key.public, slot), Some(Closing::Frozen { .. })))
    };
    keys().any(|key| key.build() == build)
        && !keys().any(|key| !key.readers.contains(&build) && is_summed(key))
}

/// A key is logged once, and again if only this quote of it is by a chip that phones accept.
fn is_worth_logging(catalog: &Catalog, endorsers: &Endorsers, key: &Key) -> bool {
    let is_accepted = |chip| may_quote(catalog, endorsers, chip, key.terms.slots.start.day());
    catalog.key(&key.terms.public).is_none()
        || !catalog.quotes_of(&key.terms.public).any(|(logged, _)| is_accepted(logged.chip()))
            && is_accepted(key.chip)
            && catalog.index_of(&Entry::Key(key.clone()).id()).is_none()
}

/// A trial endorser goes on vouching for all that it has ever endorsed, and once a week signs it all again.
///
/// A new chip's endorsements are dated by the clock of whoever made it, and may not cover `today`. It then gets one of
/// its own, so that what is logged does not depend on the order in which chips appear.
fn renewals(catalog: &Catalog, signer: &Signer, today: Day) -> Vec<Entry> {
    let key = signer.key();
    let own = || catalog.endorsements().values().filter(|endorsement| endorsement.endorser == key);
    let subjects: BTreeSet<_> = own().flat_map(|endorsement| &endorsement.subjects).copied().collect();
    let age = |subject| own().filter(|it| it.covers(subject, today)).map(|it| today.0 - it.first_day.0).min();
    let is_due = |subject: &Subject| match age(*subject) {
        Some(days) => days >= RENEW_AFTER_DAYS,
        None => matches!(subject, Subject::Build(_)),
    };
    let statements: Vec<BTreeSet<_>> = match subjects.iter().any(is_due) {
        true => Vec::from_iter(subjects)
            .chunks(SUBJECTS_PER_RENEWAL)
            .map(|it| it.iter().copied().collect())
            .collect(),
        false => subjects.into_iter().filter(|chip| age(*chip).is_none()).map(|chip| [chip].into()).collect(),
    };
    statements.into_iter().map(|it| Entry::Endorsement(signer.endorse(catalog.trust(), it, today))).collect()
}

/// The gateway's key for an offer of `slots`. A third key in one day would fail every audit, so it waits for a later day.
fn gateway_for(catalog: &Catalog, slots: Slots, wanted: Option<PublicKey>) -> Option<PublicKey> {
    let named = || catalog.offers_during(slots.start.day().slots()).filter_map(|offer| offer.offer().gateway);
    let is_third = |key| named().chain([key]).collect::<BTreeSet<_>>().len() > 2;
    if wanted.is_some_and(is_third) { named().next_back() } else { wanted }
}

fn is_current(catalog: &Catalog, wanted: &Offer) -> bool {
    let same =
        |logged: &Offer| *wanted == Offer { serial: wanted.serial, slots: wanted.slots, ..logged.clone() };
    wanted.slots.iter().all(|slot| catalog.current_offer(slot).is_some_and(|logged| same(logged.offer())))
}

impl Admission<'_> {
    /// What an offer for `day` names. `None` if it needs a key that we lack: no offer is better than an open door.
    fn issuers_from(self, day: Day, catalog: &Catalog) -> Option<Vec<IssuerKey>> {
        let Some(issuers) = self.issuers else { return Some(Vec::new()) };
        let length = catalog.trust().days_per_token;
        // The operator may drop a key from the configuration, and relays and auditors refuse an offer that drops one.
        let logged = |run: Day| {
            let start = Day(run.0.saturating_sub(length.days_offered_ahead())).slots().start;
            let offers = catalog.offers_during(Slots { start, end: length.last_day(run).slots().end });
            offers
                .flat_map(|it| it.offer().issuer_keys(length))
                .find(|(its, _)| *its == run)
                .map(|(_, key)| key)
        };
        let keys =
            length.runs_offered(day).map_while(|run| issuers.get(&run).or_else(|| logged(run)).cloned());
        Some(keys.collect::<Vec<_>>()).filter(|keys| !keys.is_empty())
    }
}

/// Plans what is left of one day.
struct DayPlanner<'a> {
    catalog: &'a Catalog,
    retired: &'a BTreeSet<Hash>,
    endorsers: &'a Endorsers,
    slots: Slots,
    jobs: Vec<Hash>,
    left_out: Vec<(Hash, Refusal)>,
    /// The builds that hold a key in any release that the day touches. If every key that joins those
    /// releases may be read by them all, the first of them can coordinate.
    readers: BTreeSet<Hash>,
}

impl<'a> DayPlanner<'a> {
    fn new(
        catalog: &'a Catalog,
        retired: &'a BTreeSet<Hash>,
        endorsers: &'a Endorsers,
        slots: Slots,
    ) -> Self {
        let day = slots.start.day().slots();
        let amended = admission::Amended::of(catalog);
        let jobs = catalog.jobs_ending_after(day.start).map(|logged| &logged.job);
        let jobs = jobs.filter(|job| amended.lasts_until(job, day.start));
        let jobs: Vec<_> =
            jobs.filter(|job| job.slots.overlaps(day) && !admission::is_retired(job, retired)).collect();
        let releases = jobs.iter().flat_map(|job| job.schedule_during(day)).map(|release| release.slots);
        let reach = releases.fold(day, |a, b| Slots { start: a.start.min(b.start), end: a.end.max(b.end) });
        // Phones that sent nothing to a build would refuse every key that named it as a reader.
        let readers = catalog.offers_during(reach).flat_map(|offer| {
            let builds = offer.keys().iter().map(|key| key.build());
            builds.filter(|build| had_quorum(catalog, endorsers, offer, *build))
        });
        // A reader that lacks its quorum stops all offers, so it is named only while some release may need it.
        let is_endorsed = |build| {
            endorsers
                .require(Subject::Build(build), slots.start.day(), catalog.endorsements().values())
                .is_ok()
        };
        let is_needed = |build| {
            jobs.iter().any(|job| {
                job.schedule_during(day).iter().any(|it| may_coordinate(catalog, build, job.id(), it.slots))
            })
        };
        let mut readers: BTreeSet<_> = readers.collect();
        readers.retain(|build| is_endorsed(*build) || is_needed(*build));

        let mut running = admission::pauses::unpaused(jobs.iter().copied());
        running.retain(|job| job.slots.overlaps(slots));
        admission::by_seniority(catalog, &mut running);
        let (mut offered, left_out) = admission::select(catalog.trust(), running, slots);
        offered
            .sort_by_key(|job| (admission::is_skipped_by_earlier_phones(job), catalog.index_of(&job.id())));
        let jobs = offered.iter().map(|job| job.id()).collect();
        Self { catalog, retired, endorsers, slots, jobs, left_out, readers }
    }

    /// For the whole day, and with readers that can only grow, so that keys are not minted over and over.
    fn request(&self) -> KeyRequest {
        KeyRequest { slots: self.slots.start.day().slots(), readers: self.readers.clone() }
    }

    /// Makes readers of the builds that the groups of `lineup` run. Otherwise a second build would have to wait for an
    /// offer of the first alone, which is another lineup.
    fn admit_builds_of(&mut self, lineup: &Lineup, answers: &Answers) {
        let given = lineup.iter().filter_map(|(group, _)| answers.get(&(self.slots.start.day(), *group)));
        let builds = given.filter_map(|key| Some(self.catalog.key(&key.terms.public)?.0.build()));
        let is_allowed = |build: &Hash| {
            !self.retired.contains(build)
                && self.build_entry(build).is_some()
                && self.is_endorsed(Subject::Build(*build))
        };
        let builds: Vec<_> = builds.filter(is_allowed).collect();
        self.readers.extend(builds);
    }

    fn offer(
        &self,
        keys: &[(&Arc<CheckedKey>, OfferedKey)],
        gateway: Option<PublicKey>,
        issuers: Vec<IssuerKey>,
        candidates: &BTreeSet<Hash>,
    ) -> Offer {
        let readers: BTreeSet<_> = keys.iter().flat_map(|(key, _)| &key.readers).collect();
        let subjects = keys.iter().flat_map(|(key, _)| key.subjects()).collect();
        // The operator can log a version twice, and phones could then load neither.
        let (models, mut versions) = (self.catalog.in_log_order(self.catalog.models()), BTreeSet::new());
        let models = models.filter(|(_, model)| versions.insert(model.version)).map(|(id, _)| *id);
        let models: Vec<_> =
            models.filter(|id| !self.retired.contains(id) && !candidates.contains(id)).collect();
        Offer {
            serial: self.catalog.offer_entries(),
            slots: self.slots,
            builds: readers.into_iter().filter_map(|reader| self.build_entry(reader)).collect(),
            endorsements: endorsing::choose(self.catalog, self.endorsers, &subjects, self.slots.start.day()),
            keys: keys.iter().map(|(_, offered)| *offered).collect(),
            jobs: self.jobs.clone(),
            models: models[models.len().saturating_sub(MODELS_OFFERED)..].to_vec(),
            gateway,
            issuers,
        }
    }

    /// For each group, the key that it last gave or else the one now on offer, and how an offer is to name it.
    fn keys(
        &self,
        groups: &[(GroupId, Weight)],
        answers: &Answers,
    ) -> Vec<(&'a Arc<CheckedKey>, OfferedKey)> {
        let current = self.catalog.current_offer(self.slots.start);
        let on_offer = current.map_or(&[][..], |offer| offer.keys());
        // A key that lacks a reader may stay until its successor comes, but may join no further release.
        let no_new_job =
            current.is_some_and(|offer| self.jobs.iter().all(|id| offer.offer().jobs.contains(id)));
        let (mut chosen, mut readers) = (Vec::new(), self.readers.clone());
        for &(group, weight) in groups {
            let given = answers.get(&(self.slots.start.day(), group)).map(|key| &key.terms.public);
            let offered = on_offer.iter().filter(|key| key.group == group).map(|key| &key.public);
            let mut candidates =
                given.into_iter().chain(offered).flat_map(|public| self.catalog.quotes_of(public));
            let fits = |key: &Arc<CheckedKey>| {
                self.is_usable(key)
                    && (key.readers.is_superset(&readers) || no_new_job && on_offer.contains(key))
            };
            if let Some((key, id)) = candidates.find(|(key, _)| key.group == group && fits(key)) {
                readers.insert(key.build());
                chosen.push((key, OfferedKey { id, weight }));
            }
        }
        chosen
    }

    /// Whether phones would accept `key`, its build is not retired, and its group has not given it up for the
    /// rest of the day.
    fn is_usable(&self, key: &CheckedKey) -> bool {
        let last = self.slots.iter().last().and_then(|slot| self.catalog.closing(&key.public, slot));
        key.slots.covers(self.slots)
            && !self.retired.contains(&key.build())
            && !matches!(last, Some(Closing::Lost | Closing::Unused))
            && key.readers.iter().all(|reader| self.build_entry(reader).is_some())
            && key.subjects().all(|subject| self.is_endorsed(subject))
    }

    fn is_endorsed(&self, subject: Subject) -> bool {
        self.endorsers.require(subject, self.slots.start.day(), self.catalog.endorsements().values()).is_ok()
    }

    /// The first entry for the build with this measurement.
    fn build_entry(&self, measurement: &Hash) -> Option<Hash> {
        let builds = self.catalog.builds().iter().filter(|(_, build)| build.measurement == *measurement);
        builds.map(|(id, _)| *id).min_by_key(|id| self.catalog.index_of(id))
    }
}

#[cfg(test)]
mod tests;
