//! Whether phones can reach this front.
//!
//! A slot's grace counts only the time in which phones can get their uploads in, and groups learn that from their
//! fronts. Where phones come through a relay, a healthy front is not enough. A relay reads the log's checkpoint
//! several times a second, at a path of its own, so those reads show that one is up.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use protocol::{Hash, service::Reminder};

use http::{HeaderMap, header::AUTHORIZATION};

use crate::{freshness::Freshness, settings::Settings};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A relay asks the fronts in turn. It is enough that one of them has heard from it lately.
const OPEN_FOR: Duration = Duration::from_secs(1);

/// Clones are the same entrance. The default is always open.
#[derive(Clone, Default)]
pub struct Entrance {
    behind_relay: bool,
    relay_heard: Arc<Mutex<Option<Instant>>>,
    /// Whether the front refuses views. Its load balancer then sends phones elsewhere.
    is_stale: Arc<AtomicBool>,
    /// The offer that phones are shown.
    offer: Arc<Mutex<Option<Hash>>>,
}

impl Entrance {
    pub fn new(behind_relay: bool) -> Self {
        Self { behind_relay, ..Self::default() }
    }

    /// Runs for good.
    pub async fn shut_while_stale(self, freshness: Freshness) {
        loop {
            self.is_stale.store(freshness.check().is_err(), Relaxed);
            let offer = freshness.mirror.look(|log| log.current_offer().map(|offer| offer.id()));
            *self.offer.lock().expect("no holder panics") = offer.flatten();
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }

    /// Only a relay with a token is believed. A stranger could otherwise have slots close while phones are shut out.
    pub fn hear_relay(&self, headers: &HeaderMap, settings: &Settings) {
        let shown = headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        if shown.map(Hash::of).is_some_and(|token| settings.is_relays(&token)) {
            *self.relay_heard.lock().expect("no holder panics") = Some(Instant::now());
        }
    }

    /// What groups are to be told.
    pub fn reminder(&self, lacks_receipts: bool) -> Reminder {
        let offer = *self.offer.lock().expect("no holder panics");
        Reminder { serves_phones: self.is_open(), offer, lacks_receipts }
    }

    pub fn is_open(&self) -> bool {
        let heard = *self.relay_heard.lock().expect("no holder panics");
        let is_reached = !self.behind_relay || heard.is_some_and(|heard| heard.elapsed() < OPEN_FOR);
        is_reached && !self.is_stale.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use ledger_client::Reading;

    use super::*;

    #[test]
    fn only_a_relay_token_that_is_listed_and_not_revoked_opens_it() {
        let ([stolen, kept], mut reading) =
            ([b"stolen".as_slice(), b"kept"].map(Hash::of), Reading::default());
        reading.configuration.document.fronts.get_or_insert_default().relay_tokens = vec![stolen, kept];
        reading.configuration.revoked.insert(stolen);
        let settings = Settings::default();
        settings.learn(reading, Instant::now());

        for (token, is_believed) in [("stolen", false), ("made-up", false), ("kept", true)] {
            let entrance = Entrance::new(true);
            let headers = HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {token}").parse().unwrap())]);
            entrance.hear_relay(&headers, &settings);
            assert_eq!(entrance.relay_heard.lock().unwrap().is_some(), is_believed, "{token}");
        }
    }
}
