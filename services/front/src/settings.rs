//! This front's view of the deployment's configuration. It keeps none on its disk, so after a start it knows no token
//! until the ledger has confirmed the current version.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use configuration::{Access, Configuration, OidcConfig};
use ledger_client::{Ledger, LedgerError, Reading};
use protocol::Endorsers;
use tokio::{sync::watch, time::timeout};

use crate::{Config, mirror::Mirror};

/// It is read this often, and whenever the log grows: a group's key is logged before it is offered.
const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Settings {
    held: watch::Sender<Held>,
    /// These include any that are not logged yet.
    pub revoked: transport::Revoked,
}

#[derive(Default)]
struct Held {
    configuration: Arc<Configuration>,
    log_size: u64,
    /// When the read that confirmed it began, and when that ended.
    confirmed: Option<(Instant, Instant)>,
}

impl Settings {
    /// It knows nothing yet.
    pub fn new(config: &Config) -> Self {
        Self { revoked: config.callers.revoked().clone(), ..Self::default() }
    }

    /// Runs for good.
    pub async fn follow(self: Arc<Self>, ledger: Ledger, mirror: Mirror) {
        let log_size = || mirror.read(|catalog| catalog.position().size());
        loop {
            let size = log_size();
            // The mirror complains when the ledger cannot be reached.
            self.read(&ledger).await.ok();
            let growth = async {
                while log_size() == size {
                    mirror.changed().await;
                }
            };
            timeout(READ_EVERY, growth).await.ok();
        }
    }

    /// Learns of every change that was made before this call. Returns the size and time of the witnessed log, if it has any.
    pub async fn read(&self, ledger: &Ledger) -> Result<Option<(u64, u64)>, LedgerError> {
        let began = Instant::now();
        let reading = ledger.reading().await?;
        let (outcome, witnessed) = (reading.require_confirmed(), reading.witnessed);
        self.learn(reading, began);
        Ok(outcome.map(|()| witnessed)?)
    }

    /// Takes in what the ledger answered to a request that `began` then.
    pub fn learn(&self, Reading { configuration, log_size, doubt, .. }: Reading, began: Instant) {
        self.held.send_if_modified(|held| {
            // Answers that overlap can come in any order. A later one has fewer entries only if some were never witnessed.
            let is_later = held
                .confirmed
                .is_none_or(|(_, ended)| doubt.is_none() && (log_size >= held.log_size || began > ended));
            let is_news = is_later && *held.configuration != configuration;
            if is_later {
                let began = held.confirmed.map_or(began, |(earlier, _)| earlier.max(began));
                let confirmed = doubt.is_none().then(|| (began, Instant::now()));
                *held = Held { configuration: configuration.into(), log_size, confirmed };
            }
            is_news
        });
    }

    /// Calls `look` now, and after each change, for good.
    pub async fn watch(&self, mut look: impl FnMut()) {
        let mut changes = self.held.subscribe();
        loop {
            look();
            changes.changed().await.expect("we hold the sender");
        }
    }

    /// It is empty until the ledger has answered, and may be an old one until it is [confirmed](Self::confirmed_at).
    pub fn current(&self) -> Arc<Configuration> {
        self.held.borrow().configuration.clone()
    }

    /// The number of entries from which the [current](Self::current) one follows, once the ledger has confirmed it.
    pub fn confirmed_size(&self) -> Option<u64> {
        let held = self.held.borrow();
        held.confirmed.map(|_| held.log_size)
    }

    /// It holds every change that was committed before this time.
    pub fn confirmed_at(&self) -> Option<Instant> {
        self.held.borrow().confirmed.map(|(began, _)| began)
    }

    /// How long the ledger took to confirm it.
    pub fn confirmation_took(&self) -> Duration {
        self.held.borrow().confirmed.map_or(Duration::ZERO, |(began, ended)| ended - began)
    }

    /// Looks at whom this front heeds, if that is known.
    pub fn access<T>(&self, look: impl FnOnce(&Access) -> T) -> Option<T> {
        self.current().document.fronts.as_ref().map(look)
    }

    pub fn endorsers(&self) -> Option<Endorsers> {
        self.access(|access| access.endorsers.clone())
    }

    pub fn oidc(&self) -> Option<OidcConfig> {
        self.access(|access| access.oidc.clone())?
    }

    /// For the status.
    pub fn problem(&self) -> Option<&'static str> {
        let config = self.current();
        (config.exists() && config.document.fronts.is_none()).then_some(
            "the configuration does not say whom it heeds; give it [fronts], by `tally config apply`",
        )
    }
}

#[cfg(test)]
mod tests {
    use protocol::Hash;

    use super::*;

    /// A log of `log_size` entries, each of which revokes a token.
    fn reading(log_size: u8, doubt: Option<&str>) -> Reading {
        let revoked = (0..log_size).map(|it| Hash([it; 32])).collect();
        let configuration = Configuration { revoked, ..Configuration::default() };
        Reading { configuration, log_size: log_size.into(), witnessed: None, doubt: doubt.map(Into::into) }
    }

    #[test]
    fn neither_a_slow_answer_nor_a_ledger_that_may_be_rolled_back_undoes_a_revocation() {
        let (settings, first) = (Settings::default(), Instant::now());
        settings.learn(reading(1, Some("it has just started")), first);
        assert_eq!((settings.current().revoked.len(), settings.confirmed_at()), (1, None));
        settings.learn(reading(3, None), first);
        settings.learn(reading(2, None), first);
        settings.learn(reading(0, Some("it has just started")), Instant::now());
        assert_eq!((settings.current().revoked.len(), settings.confirmed_at()), (3, Some(first)));
    }
}
