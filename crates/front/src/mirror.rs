//! The front's copy of the ledger. Phones read from here, so the ledger's load does not grow with their number.

use std::{
    ops::Deref,
    sync::{Arc, RwLock},
    time::{Duration, Instant},
};

use host::Clock;
use ledger_client::{Ledger, LedgerError};
use log_copy::{LogCopy, Views};
use protocol::{Catalog, GroupId, Trust};
use tokio::sync::{Notify, watch};

use crate::entry_bundles::EntryBundles;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long, in protocol time, a cache may keep a view or the checkpoint.
const CACHE_LIFETIME: Duration = Duration::from_secs(60);

/// The log as of its newest witnessed checkpoint. Clones share it.
#[derive(Clone)]
pub struct Mirror(Arc<Shared>);

struct Shared {
    log: RwLock<Log>,
    changed: Notify,
    contact: watch::Sender<Option<Instant>>,
}

/// One consistent state of the log.
pub struct Log {
    copy: LogCopy,
    pub bundles: EntryBundles,
    /// `None` if no offer is current.
    pub views: Option<Views>,
    /// The `Cache-Control` of whatever changes with the checkpoint.
    pub cache_control: http::HeaderValue,
}

impl Mirror {
    /// Starts a task that follows `ledger` for good.
    pub fn follow(ledger: Ledger, trust: Arc<Trust>, clock: Clock) -> Self {
        let log = Log {
            copy: LogCopy::new(trust.clone()),
            bundles: EntryBundles::default(),
            views: None,
            cache_control: cache_control(&clock),
        };
        let mirror = Self(Arc::new(Shared {
            log: RwLock::new(log),
            changed: Notify::new(),
            contact: watch::Sender::new(None),
        }));
        let follower = mirror.clone();
        tokio::spawn(async move {
            let mut complained = false;
            loop {
                let outcome = follower.catch_up(&ledger, &trust, &clock).await;
                if follower.0.contact.borrow().is_some() != outcome.is_ok() {
                    follower.0.contact.send_replace(outcome.is_ok().then(Instant::now));
                }
                if let Err(why) = &outcome {
                    if !complained {
                        tracing::warn!("serving the last checkpoint until the ledger can be followed: {why}");
                    }
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                complained = outcome.is_err();
            }
        });
        mirror
    }

    /// Looks at the catalog. `None` before the first checkpoint.
    pub fn read<T>(&self, look: impl FnOnce(&Catalog) -> T) -> Option<T> {
        self.look(|log| look(&log.catalog))
    }

    /// Looks at the whole log. `None` before the first checkpoint.
    pub fn look<T>(&self, look: impl FnOnce(&Log) -> T) -> Option<T> {
        let log = self.0.log.read().expect("no writer panics");
        (!log.note.is_empty()).then(|| look(&log))
    }

    /// The groups that the current offer sends phones to.
    pub fn groups_on_offer(&self) -> Vec<GroupId> {
        let groups = |log: &Log| Some(log.current_offer()?.weights().map(|(group, _)| group).collect());
        self.look(groups).flatten().unwrap_or_default()
    }

    /// Resolves at the first checkpoint after this call.
    pub fn changed(&self) -> impl Future<Output = ()> {
        self.0.changed.notified()
    }

    /// Since when the ledger has been followed without a break, or `None` during one.
    pub fn contact(&self) -> watch::Receiver<Option<Instant>> {
        self.0.contact.subscribe()
    }

    async fn catch_up(&self, ledger: &Ledger, trust: &Trust, clock: &Clock) -> Result<(), LedgerError> {
        let position = self.read(|catalog| catalog.position().clone()).unwrap_or_default();
        let (advance, witnessed) = ledger.follow(position, &trust.ledger).await?;
        let mut log = self.0.log.write().expect("no writer panics");
        if log.copy.advance(advance, &witnessed) {
            log.publish(clock);
            drop(log);
            self.0.changed.notify_waiters();
        }
        Ok(())
    }
}

impl Log {
    fn publish(&mut self, clock: &Clock) {
        self.bundles.extend_to(self.copy.catalog.entries());
        self.cache_control = cache_control(clock);
        self.views = self.current_offer().and_then(|offer| Views::of(self, offer));
    }
}

impl Deref for Log {
    type Target = LogCopy;

    fn deref(&self) -> &LogCopy {
        &self.copy
    }
}

fn cache_control(clock: &Clock) -> http::HeaderValue {
    // A simulation's clock that stands still will be moved by hand, at any moment.
    let lifetime = if clock.speed() == 0.0 { Duration::ZERO } else { clock.real(CACHE_LIFETIME) };
    format!("max-age={}", lifetime.as_secs()).try_into().expect("it is plain ASCII")
}
