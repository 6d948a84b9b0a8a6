//! The recovery secret, with which an installation gets again the tokens that an earlier one on this device was given.
//!
//! The issuer signs one request for an account and a run, as often as it is sent. So all that is random in a request comes from
//! this secret. **Whoever knows it can tell which uploads are the phone's**, so it is drawn here, follows from nothing else, and
//! is never sent. It outlasts an opt-out in the state, and a reinstall in [`File::Secret`].
//!
//! Two different uploads must never carry one token on one day. So that file also names the one installation that may use the
//! secret, and the last day that any has used. The holder writes the day there before it seals. Any other takes the file over,
//! and seals only on later days, whatever its clock and its views say.

use protocol::Day;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{File, Phone, Refusal, Storage, StorageError, random, storage::unless_damaged};

/// The secret, and the installation that holds it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub secret: [u8; 32],
    holder: [u8; 16],
}

impl Recovery {
    pub fn new() -> Self {
        Self { secret: *random(), holder: *random() }
    }
}

impl<S: Storage> Phone<S> {
    /// Returns once this installation is known to hold the secret. It draws one if the device has none.
    pub(crate) fn hold_secret(&mut self) -> Result<(), StorageError> {
        self.hold_secret_through(None)
    }

    /// Tells any later holder that `day` is used. This comes before each upload that has a token is sealed.
    pub(crate) fn claim_day(&mut self, day: Day) -> Result<(), Refusal> {
        // Tokens that version 0.1 fetched follow from no secret.
        if self.state.recovery.is_some() {
            self.hold_secret_through(Some(day))?;
        }
        // Another has held the secret since the view.
        if self.state.follows_another { Err(Refusal::OutOfDate) } else { Ok(()) }
    }

    fn hold_secret_through(&mut self, day: Option<Day>) -> Result<(), StorageError> {
        let file = File::Secret.read(&mut self.storage)?.unwrap_or_default();
        let (kept, used) = unless_damaged(File::Secret.unframe::<(Recovery, Option<Day>)>(&file))?.unzip();
        let used = used.flatten();
        let own = match (kept, self.state.recovery.clone()) {
            (Some(kept), Some(own)) if kept == own && used >= day => return Ok(()),
            (kept, Some(own)) if kept.as_ref().is_none_or(|kept| *kept == own) => own,
            (kept, _) => {
                let own =
                    kept.as_ref().map_or_else(Recovery::new, |kept| Recovery { holder: *random(), ..*kept });
                // Commit point. If the file is not written after this, the next call takes it over again.
                self.commit(|state| {
                    state.recovery = Some(own.clone());
                    state.follows_another |= kept.is_some();
                    state.used_by_another = state.used_by_another.max(used);
                })?;
                own
            }
        };
        File::Secret
            .write(&mut self.storage, File::Secret.frame(&(own, used.max(day).max(self.state.last_day))))
    }
}

impl Drop for Recovery {
    fn drop(&mut self) {
        self.secret.zeroize();
    }
}
