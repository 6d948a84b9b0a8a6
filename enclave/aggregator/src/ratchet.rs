//! The secrets under which checkpoints hold counts, so that one job's can be erased while another's are still needed.
//!
//! A window's counts are sealed under the secret of the day on which its last release ends. Jobs are not known when a key is
//! drawn, so these secrets form a hash chain with a link for each day. To keep only a later link erases all the earlier ones.

use std::collections::BTreeSet;

use protocol::{Catalog, Day, Hash, Slot, Slots};
use serde::{Deserialize, Serialize};

use crate::{api::Refusal, seal::Secret, state::JobWindow};

/// The earliest link that has not been erased.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Ratchet {
    pub day: Day,
    secret: Secret,
}

/// A ratchet's links, which are derived as they are asked for.
pub(crate) struct Links {
    first: Day,
    secrets: Vec<Secret>,
}

impl Ratchet {
    pub fn generate(day: Day) -> Self {
        Self { day, secret: Secret::generate() }
    }

    /// Erases the secrets of the days before `day`.
    pub fn advance_to(&mut self, day: Day) {
        if let Some(secret) = Links::of(Some(self)).on(day) {
            *self = Self { day, secret };
        }
    }
}

impl Links {
    pub fn of(ratchet: Option<&Ratchet>) -> Self {
        let first = ratchet.map_or(Day(0), |it| it.day);
        Self { first, secrets: Vec::from_iter(ratchet.map(|it| it.secret.clone())) }
    }

    /// The secret for the counts of this job's window.
    pub fn of_counts(&mut self, catalog: &Catalog, (job, window): JobWindow) -> Result<Secret, Refusal> {
        let ranges = catalog.jobs().get(&job).into_iter().flat_map(|it| it.job.ranges_during(window));
        let secret = ranges.map(last_day_of).max().and_then(|day| self.on(day));
        secret.ok_or(Refusal::because("the enclave's ledger is behind its keyring or that checkpoint"))
    }

    fn on(&mut self, day: Day) -> Option<Secret> {
        let place = day.0.checked_sub(self.first.0)? as usize;
        while self.secrets.len() <= place {
            self.secrets.push(self.secrets.last()?.derive(&"the next day"));
        }
        Some(self.secrets[place].clone())
    }
}

/// The last day of each release that still needs counts of `day`. While more can be counted for `day`, that comes first.
pub fn days_awaiting_counts(catalog: &Catalog, day: Day) -> impl Iterator<Item = Day> {
    let offers = move || catalog.offers_during(day.slots());
    let is_over = day.slots().end <= Slot::first_not_overdue(catalog.position().time())
        && offers()
            .flat_map(|offer| offer.keys())
            .all(|key| key.slots.iter().all(|slot| catalog.closing(&key.public, slot).is_some()));
    let of_job = move |job: &Hash| {
        let logged = &catalog.jobs()[job];
        let releases = logged.job.schedule_during(day.slots()).into_iter();
        releases.filter(|it| catalog.standing(logged, it).needs_counts()).map(|it| last_day_of(it.slots))
    };
    let jobs = BTreeSet::from_iter(offers().filter(|_| is_over).flat_map(|offer| &offer.offer().jobs));
    (!is_over).then_some(day).into_iter().chain(jobs.into_iter().flat_map(of_job))
}

fn last_day_of(slots: Slots) -> Day {
    Slot(slots.end.0 - 1).day()
}
