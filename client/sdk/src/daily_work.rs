//! One call for all of an app's background work.

use std::{sync::Arc, time::Duration};

use crate::{
    Cancellation, DailyWork, Https, Tally, TallyError,
    app::block_on,
    device::Device,
    limit::Limit,
    run::{MIN_SPARE, Run},
    schedule::{LONGEST_RETRY, now},
    tasks::BUSY,
};

#[uniffi::export]
impl Tally {
    /// Makes the day's check-in, or else fetches tokens if they are due, with retries. It then downloads the newest model.
    /// It blocks on the network, and never throws.
    ///
    /// Call it from a background task, at the first launch and then whenever it says, and never because of a warning.
    /// `issuer` is as for `fetch_tokens`. Leave it out if the deployment has no issuer, or nobody is signed in.
    ///
    /// Unless the user has opted in, it makes no request. With `always_update_model`, it then keeps the model fresh all the same.
    ///
    /// `spare_seconds` is how long the system lets a run wait, and is at least 20. The day's first check-in spends them on
    /// retries. A phone that has no spare run also uses them to set a fetch of tokens apart from its upload.
    ///
    /// The run stops after `deadline_seconds`, or when `cancellation` is cancelled, and the next carries on with nothing lost. It
    /// leaves any request at once, but takes a few seconds to finish its present step. With either, `Https` is called on other threads.
    // `always_update_model` is off by default, since a phone that reads the ledger and never uploads shows the relay that its
    // user has opted out. Turn it on if the app goes on warning such users, and they have agreed to its downloads. It gains
    // them each new model within a day. See journal/consent-and-formats.md.
    #[uniffi::method(default(issuer = None, always_update_model = false, spare_seconds = 20, deadline_seconds = None, cancellation = None))]
    pub fn do_daily_work(
        &self,
        issuer: Option<Arc<dyn Https>>,
        always_update_model: bool,
        spare_seconds: u32,
        deadline_seconds: Option<u32>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> DailyWork {
        let limit = Limit::new(deadline_seconds.map(|it| Duration::from_secs(it.into())), cancellation);
        let Some(mut session) = self.session_within(&limit) else {
            let problem = Some(BUSY.into());
            return DailyWork { seconds_until_next_run: LONGEST_RETRY, problem, ..DailyWork::default() };
        };
        session.issuer = issuer;
        let spare = Duration::from_secs(spare_seconds.into()).max(MIN_SPARE);
        block_on(Run { always_update_model, spare }.on(&session))
    }

    /// For the app's tests: has the next `do_daily_work` check in, instead of waiting for its random moment.
    pub fn test_make_check_in_due(&self) -> Result<(), TallyError> {
        let session = self.session().ok_or(TallyError::InUse)?;
        Ok(session.change_timetable(|it| it.make_check_in_due(now()))?)
    }
}
