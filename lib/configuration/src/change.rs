//! The named changes that roles other than the operator may ask for. The ledger checks who asks.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Catalog, Day, Hash, IssuerKey, Slot};
use serde::{Deserialize, Serialize};

use crate::{Configuration, Issuer};

/// Each is logged, so this bounds what a broken issuer can add to the log.
const MAX_REPLACED_SETTINGS: usize = 1024;
/// The same for a front that names candidates and never logs them.
const MAX_UNLOGGED_CANDIDATES: usize = 256;
/// The document keeps the issuer's keys for the runs that come within this many days of those on offer.
const KEY_MARGIN_DAYS: u32 = 32;

/// Each is harmless to repeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// A front retires these jobs.
    RetireJobs(BTreeSet<Hash>),
    /// A front is about to log this model as a candidate. That has no effect if it is logged already.
    HoldModel(Hash),
    /// A front promotes this candidate, if it is logged.
    OfferModel(Hash),
    /// The issuer says what it runs with.
    Issuer(IssuerReport),
}

/// The issuer's secrets, by their hashes, and its public keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuerReport {
    /// Its first seed.
    pub seed: Hash,
    /// The seeds behind that one.
    pub older_seeds: Vec<Hash>,
    /// Its `accounts`.
    pub accounts: Hash,
    /// Those that the deployment was made with, which are older than all others even if they never ran.
    pub first_accounts: Hash,
    /// The keys that follow from `seed`. The first key for a run holds.
    pub keys: BTreeMap<Day, IssuerKey>,
}

/// Why a change is not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It names something else than a logged job.
    #[error("retire anything but a logged job")]
    NoJob,
    /// The issuer has reached its bound.
    #[error("replace more than {MAX_REPLACED_SETTINGS} seeds and `accounts`")]
    TooManySettings,
    /// Fronts have reached theirs.
    #[error("name more than {MAX_UNLOGGED_CANDIDATES} candidates that are not logged")]
    TooManyCandidates,
    /// The deployment has no issuer.
    #[error("publish an issuer's keys where uploads need no tokens")]
    NoIssuer,
}

impl Change {
    /// `current` with this change made, given the log so far.
    pub fn applied_to(&self, current: &Configuration, catalog: &Catalog) -> Result<Configuration, Refusal> {
        let (mut next, is_logged) = (current.clone(), |id: &Hash| catalog.models().contains_key(id));
        match self {
            Self::RetireJobs(jobs) if jobs.iter().all(|id| catalog.jobs().contains_key(id)) => {
                next.retired.extend(jobs);
            }
            Self::RetireJobs(_) => return Err(Refusal::NoJob),
            Self::HoldModel(id) if !is_logged(id) => {
                next.document.candidates.insert(*id);
                if next.document.candidates.iter().filter(|id| !is_logged(id)).count()
                    > MAX_UNLOGGED_CANDIDATES
                {
                    return Err(Refusal::TooManyCandidates);
                }
            }
            Self::OfferModel(id) if is_logged(id) => _ = next.document.candidates.remove(id),
            Self::HoldModel(_) | Self::OfferModel(_) => {}
            Self::Issuer(report) => report.apply(&mut next, catalog)?,
        }
        Ok(next)
    }
}

impl IssuerReport {
    /// A setting that has never been replaced becomes the issuer's, and the one before it is revoked for good.
    fn apply(&self, next: &mut Configuration, catalog: &Catalog) -> Result<(), Refusal> {
        let (issuer, revoked) = (next.document.issuer.as_mut().ok_or(Refusal::NoIssuer)?, &mut next.revoked);
        let before = revoked.len();
        let mut adopt = |held: &mut Option<Hash>, new: Hash, older: &[Hash]| {
            if *held != Some(new) && !revoked.contains(&Issuer::revocation_of(new)) {
                let replaced = held.replace(new).into_iter().chain(older.iter().copied());
                revoked.extend(replaced.filter(|old| *old != new).map(Issuer::revocation_of));
            }
        };
        adopt(&mut issuer.seed, self.seed, &self.older_seeds);
        adopt(&mut issuer.accounts, self.accounts, &[self.first_accounts]);
        issuer.replaced += revoked.len() - before;
        if revoked.len() > before && issuer.replaced > MAX_REPLACED_SETTINGS {
            return Err(Refusal::TooManySettings);
        }

        let (length, today) = (catalog.trust().days_per_token, Slot::at(catalog.position().time()).day().0);
        let oldest = length.run_of(Day(today.saturating_sub(KEY_MARGIN_DAYS)));
        let runs = length.runs(oldest.0..=today + length.days_offered_ahead() + KEY_MARGIN_DAYS);
        let new: Vec<_> =
            runs.filter(|run| self.keys.contains_key(run) && !issuer.keys.contains_key(run)).collect();
        if issuer.seed == Some(self.seed) && !new.is_empty() {
            issuer.keys.retain(|run, _| *run >= oldest);
            issuer.keys.extend(new.into_iter().map(|run| (run, self.keys[&run].clone())));
        }
        Ok(())
    }
}

impl Issuer {
    /// What the log revokes when `setting` is replaced. The issuer chooses that, and must not be able to revoke anything else.
    pub fn revocation_of(setting: Hash) -> Hash {
        Hash::of_parts(&[b"tally replaced issuer setting v1\n", &setting.0])
    }
}
