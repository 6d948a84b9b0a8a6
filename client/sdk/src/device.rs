//! What the [tasks](crate::tasks) and the [daily work](crate::run) need of whatever runs them: an app, or a page.
//!
//! They are `async` only so that a page can leave them while it waits for a server. An app blocks instead, so none of its futures is ever pending.

use std::{
    cell::{Cell, RefCell},
    io,
    ops::DerefMut,
    time::Duration,
};

use phone::{Config, Fate, Phone, Request, Response};
use protocol::Slot;

use crate::{TallyError, folder::Folder, timetable::Timetable};

/// One for each request, unless it is certain that none of them left.
pub(crate) type Responses = Option<Vec<Response>>;

/// A phone and its network, for one spell of talking to servers.
pub(crate) trait Device {
    fn config(&self) -> &Config;
    fn folder(&self) -> &Folder;
    fn notes(&self) -> &Notes;
    /// It must not be held during a wait.
    fn phone(&self) -> impl DerefMut<Target = Phone<Folder>>;
    fn is_opted_out(&self) -> bool;
    fn has_issuer(&self) -> bool;
    /// Whether the app wants no more requests.
    fn is_stopped(&self) -> bool;
    fn time_left(&self) -> Duration;

    /// Writes what has been recorded, and notes that the app is running.
    fn flush(&self);
    /// Tells the app of the rows that have made way.
    fn note_drops(&self, _phone: &Phone<Folder>) {}
    /// Begins an exchange. Returns a test of whether the user has withdrawn any consent since.
    fn begin_exchange(&self, may_ask_issuer: bool) -> impl Fn() -> bool + Sync;

    async fn sleep(&self, time: Duration);
    /// Makes `requests`, which are all for one server, in order. None with a body leaves once the user `has_withdrawn`.
    async fn send(&self, requests: &[Request], has_withdrawn: &impl Fn() -> bool) -> Responses;
    /// Makes `requests` to the issuer after `delay`, whatever `check_in` is doing then.
    async fn send_beside<T>(
        &self,
        requests: &[Request],
        delay: Duration,
        has_withdrawn: &(impl Fn() -> bool + Sync),
        check_in: impl Future<Output = T>,
    ) -> (T, Vec<Response>);
    /// When the fetch of a shared run was to leave, if that run was cut off and is to go on. Only a page's does, since every link ends it.
    fn cut_off_fetch(&self) -> Option<u64> {
        None
    }
    /// That run has now ended.
    fn forget_cut_off_fetch(&self) {}
    /// The phone has read the offer, so the parts of its lists that were kept can go.
    fn forget_lists(&self) {}
    /// The newest one of the last offer, if the device loads models.
    fn download_model(&self) -> Result<(), TallyError> {
        Ok(())
    }

    fn timetable(&self) -> Timetable {
        let timetable = self.notes().timetable.get().or_else(|| Timetable::read(self.folder()));
        let timetable = timetable.unwrap_or_else(|| Timetable::of(&self.phone(), self.folder()));
        self.notes().timetable.set(Some(timetable));
        timetable
    }

    /// The spell goes by the change even if it cannot be written.
    fn change_timetable(&self, change: impl FnOnce(&mut Timetable)) -> io::Result<()> {
        let mut timetable = self.timetable();
        change(&mut timetable);
        self.notes().timetable.set(Some(timetable));
        timetable.write(self.folder())
    }
}

/// What a spell remembers.
#[derive(Default)]
pub(crate) struct Notes {
    /// Why the last request that failed did so. The phone itself is told only that there was no response.
    pub last_failure: Cell<Option<String>>,
    /// Whether any request may have left the phone, once one has been tried.
    pub has_network: Cell<Option<bool>>,
    /// What has become of uploads in its latest exchange.
    pub fates: RefCell<Vec<(Slot, Fate)>>,
    /// Whether the app has asked for a model, which alone needs no consent.
    pub is_for_models: Cell<bool>,
    /// Once it has been read.
    timetable: Cell<Option<Timetable>>,
}

impl Notes {
    /// `problem` in words, with the network's part in it if it had one.
    pub fn explain(&self, problem: impl ToString) -> String {
        crate::steps::explain(problem, self.last_failure.take())
    }
}
