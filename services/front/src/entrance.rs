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

use crate::{config::power_of_relay, freshness::Freshness, groups::Groups};

const CHECK_EVERY: Duration = Duration::from_millis(250);
/// A relay asks the fronts in turn. It is enough that one of them has heard from it lately.
const OPEN_FOR: Duration = Duration::from_secs(1);

/// Clones are the same entrance. The default is always open.
#[derive(Clone, Default)]
pub struct Entrance {
    behind_relay: bool,
    relay_tokens: Arc<[Hash]>,
    relay_heard: Arc<Mutex<Option<Instant>>>,
    /// Whether the front refuses views. Its load balancer then sends phones elsewhere.
    is_stale: Arc<AtomicBool>,
    /// The offer that phones are shown.
    offer: Arc<Mutex<Option<Hash>>>,
}

impl Entrance {
    pub fn new(behind_relay: bool, relay_tokens: Vec<Hash>) -> Self {
        Self { behind_relay, relay_tokens: relay_tokens.into(), ..Self::default() }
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
    pub fn hear_relay(&self, headers: &HeaderMap, groups: &Groups) {
        let shown = headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        let is_relays = |token| self.relay_tokens.contains(&token) && groups.heeds(&power_of_relay(&token));
        if shown.map(Hash::of).is_some_and(is_relays) {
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
    use ledger_client::{Directory, DirectoryCopy, Ledger, Powers, PowersConfig};
    use platform::Clock;
    use transport::{Client, RoleToken};

    use super::*;
    use crate::{batcher::Batcher, dispatch::Dispatcher, mirror::Mirror, spares::Spares, test_trust};

    #[tokio::test]
    async fn a_revoked_relay_token_opens_nothing_though_an_old_file_lists_it() {
        let tokens = [b"stolen".as_slice(), b"kept"].map(Hash::of);
        let powers_of =
            |tokens: &[Hash]| Powers::new(PowersConfig::default(), tokens.iter().map(power_of_relay));
        let mut directory = Directory::default();
        for file in [&tokens[..], &tokens[1..]] {
            directory.merge(powers_of(file).news_for(&directory).unwrap());
        }
        let folder = tempfile::tempdir().unwrap();
        let spares = Spares::open(folder.path(), "test").unwrap();
        spares.store_directory(&[DirectoryCopy { directory, tag: Vec::new() }]).await.unwrap();
        let ledger = Ledger::new(Vec::new(), &RoleToken::generate());
        let mirror = Mirror::follow(ledger.clone(), test_trust().into(), Clock::system());
        let batcher = |client, addresses| Batcher::start(Dispatcher::new(client, addresses));
        let powers = powers_of(&tokens);
        let groups =
            Groups::follow(Vec::new(), Client::plain(), batcher, ledger, mirror, spares, powers).await;

        for (token, is_believed) in [("stolen", false), ("made-up", false), ("kept", true)] {
            let entrance = Entrance::new(true, tokens.to_vec());
            let headers = HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {token}").parse().unwrap())]);
            entrance.hear_relay(&headers, &groups);
            assert_eq!(entrance.relay_heard.lock().unwrap().is_some(), is_believed, "{token}");
        }
    }
}
