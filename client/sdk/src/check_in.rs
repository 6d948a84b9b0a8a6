//! The calls of an app that keeps its own timers.

use std::{sync::Arc, time::Duration};

use crate::{
    CheckIn, Https, Tally,
    app::block_on,
    tasks::{self, BUSY},
};

#[uniffi::export]
impl Tally {
    /// Verifies the ledger and an aggregator, and sends the day's upload, with all that was recorded before the call.
    /// It blocks on the network. The app may be killed at any point in it.
    ///
    /// `do_daily_work` calls it. An app that keeps its own timers must call it every day, warnings or not.
    pub fn check_in(&self) -> CheckIn {
        let Some(session) = self.session_for_upload() else {
            return CheckIn::busy(BUSY);
        };
        let check_in = block_on(tasks::check_in(&session, Duration::ZERO));
        tasks::note_reported(&session, &check_in);
        check_in
    }

    /// Says which account is signed in, by any name of it that never changes. Call it after each opening, before any task.
    /// The name never leaves the phone. Without it, the issuer can learn which accounts share this device.
    pub fn name_account(&self, name: String) {
        self.store.phone().name_account(&name);
    }

    /// Fetches the anonymous token that pays for the next run of days, if it is due. Call it every day, at a time that
    /// has nothing to do with the check-in's. On most days it makes no request; on the others it blocks on the network.
    ///
    /// `issuer` sends requests to the deployment's issuer, and adds the account's credential. It gets no other request.
    pub fn fetch_tokens(&self, issuer: Arc<dyn Https>) -> CheckIn {
        let Some(mut session) = self.session() else { return CheckIn::busy(BUSY) };
        session.issuer = Some(issuer);
        block_on(tasks::fetch_tokens(&session))
    }
}
