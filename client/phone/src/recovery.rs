//! Getting along with the other installations on this device, earlier ones and living ones, through the [`Vault`].
//!
//! - **Tokens.** The issuer signs one request for an account and a run, as often as it is sent. So all that is random in a request
//!   comes from a [`Secret`], which outlasts an opt-out in the state, and a reinstall in the vault.
//! - **One token, one upload a day.** An installation claims the day on its token before it seals.
//! - **One meter for each [`Place`](crate::Place) (P2).** An installation that finds its place held by another takes it over, and
//!   from then on is a new installation, since it cannot know what the other spent.

use protocol::{Day, Slot};
use serde::{Deserialize, Serialize};

use crate::{
    File, Phone, Refusal, Storage, StorageError, random,
    state::last_slot_of,
    vault::{Claim, Installation, MAX_SECRETS, Secret, Vault},
};

/// A view may be this many days old, so a secret is kept that much longer than its run.
const STALE_DAYS: u32 = 2;

/// An installation's own part of the vault.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub name: Installation,
    /// Newest first.
    pub secrets: Vec<Secret>,
}

impl Recovery {
    pub fn new() -> Self {
        Self { name: *random(), secrets: Vec::new() }
    }

    /// Makes `bytes` the secret of the token for `run`.
    pub fn set_secret(&mut self, run: Day, bytes: &[u8; 32]) {
        let secret = Secret { bytes: *bytes, run: Some(run) };
        self.secrets.retain(|it| *it != secret);
        self.secrets.insert(0, secret);
        self.secrets.truncate(MAX_SECRETS);
    }

    /// Tokens that version 0.1 fetched follow from none.
    pub fn secret_of(&self, run: Day) -> Option<&Secret> {
        [Some(run), None].iter().find_map(|run| self.secrets.iter().find(|it| it.run == *run))
    }
}

impl<S: Storage> Phone<S> {
    /// Returns once the vault gives this installation its place, and holds its secrets.
    pub(crate) fn hold_place(&mut self) -> Result<Vault, StorageError> {
        self.update_vault(|_, _| ())
    }

    /// Takes out of the vault secrets whose requests will never be signed, so that they push out none that was.
    pub(crate) fn forget_secrets(&mut self, refused: &[Secret]) -> Result<(), StorageError> {
        if !refused.is_empty() {
            self.update_vault(|vault, _| vault.keep_secrets(&[], |it| !refused.contains(it)))?;
        }
        Ok(())
    }

    /// Tells every other installation that `day` is used, by the token for `run` if there is one. This comes before each upload
    /// is sealed.
    pub(crate) fn claim_day(&mut self, day: Day, run: Option<Day>) -> Result<(), Refusal> {
        if self.is_alone() {
            return Ok(());
        }
        let (place, mut is_free) = (self.storage.place(), true);
        self.update_vault(|vault, own| {
            let claim = Claim { by: own.name, day: Some(day) };
            vault.claim_place(place, claim);
            is_free = run.and_then(|run| own.secret_of(run)).is_none_or(|it| vault.claim_token(it, claim));
        })?;
        if self.state.follows_another {
            // Another has held the place since the view.
            return Err(Refusal::OutOfDate);
        }
        if !is_free {
            self.commit(|state| state.last_day = Some(day))?;
            return Err(Refusal::DayUsed);
        }
        Ok(())
    }

    /// Dates a new installation, and resolves any doubts, by a timely view. That view may be stale and the clock slow, so
    /// `present` may be too early, and the vault's last day corrects it.
    pub(crate) fn date_by(&mut self, present: u64, is_upload: bool) -> Result<(), StorageError> {
        let is_new = self.state.installed.is_none() && !self.config.is_first_installation();
        if !is_new && !self.state.has_doubts() && (!is_upload || self.is_alone()) {
            return Ok(());
        }
        let last_day = self.hold_place()?.last_day();
        if !is_new && !self.state.has_doubts() {
            return Ok(());
        }
        self.commit(|state| {
            if is_new {
                state.installed = Some(Slot::at(present)).max(last_day.map(last_slot_of));
            }
            state.resolve_doubts(present, last_day);
        })
    }

    /// Returns a test of whether a secret's token can still pay for an upload.
    pub(crate) fn secrets_of_use(&self) -> impl Fn(&Secret) -> bool + use<S> {
        let (length, today) =
            (self.run_length(), self.head.as_ref().map_or(0, |it| Slot::at(it.time).day().0));
        move |secret| secret.run.is_none_or(|run| length.last_day(run).0.saturating_add(STALE_DAYS) >= today)
    }

    /// Notes how far the SDK that wrote the state can have fetched, if it had one secret for every run.
    pub(crate) fn limit_old_secret(&mut self) {
        if self.state.recovery.iter().flat_map(|it| &it.secrets).any(|it| it.run.is_none()) {
            self.state.last_old_run = self.state.last_old_run.or(self.last_run_known(None)).or(Some(Day(0)));
        }
    }

    /// The last run whose key was on offer at the phone's checkpoint, or on a `later` day. `None` without a checkpoint.
    fn last_run_known(&self, later: Option<Day>) -> Option<Day> {
        let day = Slot::at(self.head.as_ref()?.time).day();
        self.run_length().runs_offered(later.unwrap_or(day).max(day)).last()
    }

    /// Only a simulated phone can know that.
    fn is_alone(&self) -> bool {
        self.config.is_first_installation() && self.state.recovery.is_none()
    }

    fn update_vault(&mut self, change: impl FnOnce(&mut Vault, &Recovery)) -> Result<Vault, StorageError> {
        let place = self.storage.place();
        let kept = Vault::from_file(&File::Secret.read(&mut self.storage)?.unwrap_or_default(), place)?;
        let own = self.state.recovery.clone().unwrap_or_else(Recovery::new);
        let other = kept.claim_on(place).filter(|claim| claim.by != own.name);
        if other.is_some() || self.state.recovery.is_none() {
            // Commit point. If the vault is not written after this, the next call takes the place over again.
            self.commit(|state| {
                state.recovery = Some(own.clone());
                state.follows_another |= other.is_some();
                state.used_by_another = state.used_by_another.max(other.and_then(|it| it.day));
            })?;
        }
        let mut vault = kept.clone();
        vault.claim_place(place, Claim { by: own.name, day: self.state.last_day });
        vault.keep_secrets(&own.secrets, self.secrets_of_use());
        let limits = [vault.last_old_run, self.state.last_old_run, self.last_run_known(vault.last_day())];
        vault.last_old_run = limits.into_iter().flatten().min();
        change(&mut vault, &own);
        if vault != kept {
            File::Secret.write(&mut self.storage, File::Secret.frame(&vault))?;
        }
        Ok(vault)
    }
}
