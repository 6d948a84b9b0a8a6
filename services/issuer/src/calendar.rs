//! Which day it is, by the witnesses, and which key each run has, by the ledger's directory.

use std::{collections::BTreeMap, convert::Infallible, ops::RangeInclusive, sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::future::try_join_all;
use ledger_client::{Directory, Ledger};
use platform::Seed;
use protocol::{Day, Hash, LogPosition, RunLength, Slot, Trust};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{RunKey, clerk::Clerk};

/// A ledger that has lost its directory says so in no way.
const CHECK_EVERY: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const SEED_IS_REPLACED: &str = "the first of its `seeds` has been replaced by another, and makes no more keys; \
                                put the newest seed first in issuer.toml, or a new one";
const ACCOUNTS_ARE_REPLACED: &str = "its `accounts` have been replaced by others, so it gives no tokens; put the newest \
                                     in issuer.toml, or raise `accounts_revision` there to go back to these";

/// What the issuer has learnt from the ledger. While that is out of reach, the last of it holds.
pub struct Calendar {
    pub length: RunLength,
    position: watch::Sender<LogPosition>,
    keys: watch::Sender<BTreeMap<Day, Published>>,
    seed_is_replaced: watch::Sender<bool>,
    /// `None` until the ledger has said. Once they are replaced, no read from a replica that lags can undo that.
    accounts_are_replaced: watch::Sender<Option<bool>>,
}

/// Which `accounts` the issuer has.
#[derive(Clone, Copy, Default)]
pub struct AccountsId {
    pub hash: Hash,
    /// Those that the deployment was made with. They are older than all others, even if they never ran.
    pub first: Hash,
}

/// A run whose key the ledger has.
#[derive(Clone)]
enum Published {
    Ours(Arc<RunKey>),
    /// It follows from none of the seeds. A second key would let the issuer tell phones apart, so there is none.
    Foreign,
}

/// The ledger is given the keys for this many days after today, so that offers outlast an outage of the issuer.
pub fn days_published_ahead(length: RunLength) -> u32 {
    length.days_offered_ahead() + 5
}

impl Calendar {
    pub fn new(length: RunLength) -> Self {
        Self {
            length,
            position: watch::Sender::default(),
            keys: watch::Sender::default(),
            seed_is_replaced: watch::Sender::default(),
            accounts_are_replaced: watch::Sender::default(),
        }
    }

    /// The size and time of the newest witnessed checkpoint, once there is one.
    pub fn witnessed(&self) -> Option<(u64, u64)> {
        let position = self.position.borrow();
        (position.time() > 0).then(|| (position.size(), position.time()))
    }

    pub fn today(&self) -> Option<Day> {
        self.witnessed().map(|(_, time)| day_at(time))
    }

    /// The runs for which tokens are given now: those that today's and tomorrow's offers name, and yesterday's.
    pub fn open_runs(&self) -> Option<Vec<Day>> {
        let ahead = self.length.days_offered_ahead() + 1;
        self.today().map(|today| self.length.runs(days_around(today, ahead)).collect())
    }

    pub fn key(&self, run: Day) -> Option<Arc<RunKey>> {
        match self.keys.borrow().get(&run)? {
            Published::Ours(key) => Some(key.clone()),
            Published::Foreign => None,
        }
    }

    /// How many runs have a key on the ledger that this issuer cannot sign with.
    pub fn foreign_runs(&self) -> usize {
        self.keys.borrow().values().filter(|key| matches!(key, Published::Foreign)).count()
    }

    /// Whether the ledger has said that the issuer's `accounts` are the newest that it has had.
    pub fn accounts_are_current(&self) -> bool {
        *self.accounts_are_replaced.borrow() == Some(false)
    }

    /// Why it gives no tokens or publishes no more keys, if an old copy of its configuration has come back.
    pub fn problems(&self) -> impl Iterator<Item = String> {
        let accounts = (*self.accounts_are_replaced.borrow() == Some(true)).then_some(ACCOUNTS_ARE_REPLACED);
        accounts
            .into_iter()
            .chain(self.seed_is_replaced.borrow().then_some(SEED_IS_REPLACED))
            .map(str::to_owned)
    }

    /// Whether it can sign for every open run.
    pub fn is_complete(&self) -> bool {
        self.open_runs().is_some_and(|runs| runs.into_iter().all(|run| self.key(run).is_some()))
    }

    pub async fn follow(&self, ledger: &Ledger, trust: &Trust) -> Infallible {
        let mut position = LogPosition::default();
        loop {
            match ledger.follow(position.clone(), &trust.ledger).await {
                Ok((advance, _)) => {
                    position.pass(&advance);
                    self.position.send_replace(position.clone());
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Publishes keys and forgets old runs, whenever a day begins.
    pub async fn turn_pages(
        &self,
        ledger: &Ledger,
        seeds: &[Seed],
        accounts: AccountsId,
        clerk: &Clerk,
    ) -> Infallible {
        let (mut positions, mut complained) = (self.position.subscribe(), false);
        let mut ring = KeyRing { seeds, derived: BTreeMap::new() };
        loop {
            let Some(today) = self.today() else {
                _ = positions.changed().await;
                continue;
            };
            let runs: Vec<_> =
                self.length.runs(days_around(today, days_published_ahead(self.length))).collect();
            clerk.forget_before(runs[0]).await;
            let outcome = self.publish(ledger, &mut ring, accounts, &runs).await;
            if let (Err(why), false) = (&outcome, complained) {
                tracing::warn!("keys cannot be published just now: {why}");
            }
            complained = outcome.is_err();
            let pause = if complained { RETRY_PAUSE } else { CHECK_EVERY };
            _ = timeout(pause, positions.wait_for(|position| day_at(position.time()) != today)).await;
        }
    }

    /// Tells the ledger of `accounts`, and learns whether others have taken their place. A machine that is replaced is made
    /// from the operator's copy of its folder, which may still honour the credentials of a trial.
    async fn check_accounts(&self, ledger: &Ledger, accounts: AccountsId, read: &Directory) -> Result<()> {
        let (AccountsId { hash: accounts, first }, mut known) = (accounts, read.clone());
        let are_new = |known: &Directory| {
            !known.issuer_accounts.contains_key(&accounts) && !known.are_replaced_accounts(accounts)
        };
        if self.accounts_are_replaced.borrow().is_none()
            || are_new(&known)
            || !known.unlogged_replacements().revoked.is_empty()
        {
            // The answer to a change is current, and that to a read may not be. The ledger also logs what is replaced.
            known = ledger.amend(&Directory::default()).await?.directory;
        }
        if are_new(&known) {
            let later = known.issuer_accounts.values().map(|since| since.saturating_add(1));
            let mut issuer_accounts =
                BTreeMap::from([(accounts, later.fold(self.position.borrow().time(), u64::max))]);
            issuer_accounts.insert(first, 0);
            known = ledger.amend(&Directory { issuer_accounts, ..Directory::default() }).await?.directory;
        }
        if *self.accounts_are_replaced.borrow() != Some(true) {
            let is_replaced = known.are_replaced_accounts(accounts);
            self.accounts_are_replaced.send_replace(Some(is_replaced));
            if is_replaced {
                tracing::error!("{ACCOUNTS_ARE_REPLACED}");
            }
        }
        Ok(())
    }

    async fn publish(
        &self,
        ledger: &Ledger,
        ring: &mut KeyRing<'_>,
        accounts: AccountsId,
        runs: &[Day],
    ) -> Result<()> {
        let (first, replaced) =
            (name_of(&ring.seeds[0]), Vec::from_iter(ring.seeds[1..].iter().map(name_of)));
        let own = ring.keys(runs).await?;
        let mut directory = ledger.directory().await?;
        if !directory.issuer_seeds.contains_key(&first) {
            // The read may be stale, and a time that we gave the seed would outrank the zero that marks it as replaced.
            directory = ledger.amend(&Directory::default()).await?.directory;
        }
        self.check_accounts(ledger, accounts, &directory).await?;
        let lacks_keys = own.keys().any(|day| !directory.issuers.contains_key(day));
        if !directory.is_replaced_seed(first) && (lacks_keys || !directory.issuer_seeds.contains_key(&first))
        {
            // A seed that is known keeps its earlier time. The answer to a change is current, and that to a read may not be.
            let later = directory.issuer_seeds.values().map(|since| since.saturating_add(1));
            let mut issuer_seeds =
                BTreeMap::from([(first, later.fold(self.position.borrow().time(), u64::max))]);
            if !directory.issuer_seeds.contains_key(&first) {
                // The directory may have been lost, and with it the seeds that this one replaced.
                for seed in replaced.into_iter().filter(|seed| !directory.issuer_seeds.contains_key(seed)) {
                    issuer_seeds.entry(seed).or_insert(0);
                }
            }
            directory = ledger.amend(&Directory { issuer_seeds, ..Directory::default() }).await?.directory;
        }
        let is_replaced = directory.is_replaced_seed(first);
        if !self.seed_is_replaced.send_replace(is_replaced) && is_replaced {
            tracing::error!("{SEED_IS_REPLACED}");
        }
        let mut known = directory.issuers;
        let missing = own.iter().filter(|(day, _)| !is_replaced && !known.contains_key(day));
        let issuers: BTreeMap<_, _> = missing.map(|(day, keys)| (*day, keys[0].public().clone())).collect();
        if !issuers.is_empty() {
            ledger.amend(&Directory { issuers, ..Directory::default() }).await?;
            // The first key for a run holds, and it may not be ours.
            known = ledger.directory().await?.issuers;
        }
        let mut keys = BTreeMap::new();
        for (day, own) in own {
            let Some(public) = known.remove(day) else { continue };
            let ours = own.iter().find(|key| *key.public() == public).cloned();
            keys.insert(*day, ours.map_or(Published::Foreign, Published::Ours));
        }
        let (complete, foreign_before) = (keys.len() == own.len(), self.foreign_runs());
        self.keys.send_replace(keys);
        if self.foreign_runs() > foreign_before {
            tracing::error!(
                "the ledger has keys that follow from none of `seeds`; put back the seed that made them"
            );
        }
        anyhow::ensure!(complete || is_replaced, "the ledger does not show them yet");
        Ok(())
    }
}

/// Every seed's key for some runs. Deriving is slow, so they are kept.
struct KeyRing<'a> {
    seeds: &'a [Seed],
    derived: BTreeMap<Day, Vec<Arc<RunKey>>>,
}

impl KeyRing<'_> {
    /// For just these `runs`, and in the order of the seeds.
    async fn keys(&mut self, runs: &[Day]) -> Result<&BTreeMap<Day, Vec<Arc<RunKey>>>> {
        self.derived.retain(|run, _| runs.contains(run));
        let derive = |day| {
            let seeds = self.seeds.to_vec();
            spawn_blocking(move || (day, seeds.iter().map(|seed| RunKey::derive(seed, day).into()).collect()))
        };
        let missing = runs.iter().copied().filter(|run| !self.derived.contains_key(run));
        let new = try_join_all(missing.map(derive)).await?;
        self.derived.extend(new);
        Ok(&self.derived)
    }
}

/// What the directory calls `seed`.
fn name_of(seed: &Seed) -> Hash {
    Hash::of(&[b"tally issuer seed\n", &seed.bytes()[..]].concat())
}

fn day_at(time: u64) -> Day {
    Slot::at(time).day()
}

/// Yesterday is among them, since its last slot takes uploads for an hour of today.
fn days_around(today: Day, ahead: u32) -> RangeInclusive<u32> {
    today.0.saturating_sub(1)..=today.0.saturating_add(ahead)
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use axum::{Router, routing::get};
    use ledger_client::DirectoryCopy;
    use protocol::{decode, encode};
    use transport::{Bytes, RoleToken};

    use super::*;

    #[tokio::test]
    async fn a_stale_read_does_not_make_a_seed_whose_time_was_forgotten_the_newest() {
        let (leaked, accounts) = (Seed::generate(), AccountsId::default());
        let with_seeds = |issuer_seeds| Directory { issuer_seeds, ..Directory::default() };
        let copy =
            |directory: &Directory| encode(&DirectoryCopy { directory: directory.clone(), tag: Vec::new() });
        let stale = copy(&with_seeds([(Hash([1; 32]), 5)].into()));
        let current = [(Hash([1; 32]), 5), (name_of(&leaked), 0), (Hash([2; 32]), 6)];
        let current = Arc::new(Mutex::new(with_seeds(current.into())));
        let amend = async move |changes: Bytes| {
            let mut current = current.lock().unwrap();
            current.merge(decode(&changes).unwrap());
            copy(&current)
        };
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let ledger = Ledger::new(vec![listener.local_addr().unwrap().to_string()], &RoleToken::generate());
        let routes = Router::new().route("/v1/directory", get(async move || stale).post(amend));
        tokio::spawn(transport::serve(listener, routes));

        let calendar = Calendar::new(RunLength::ONE_DAY);
        let mut ring = KeyRing { seeds: &[leaked], derived: BTreeMap::new() };
        calendar.publish(&ledger, &mut ring, accounts, &[]).await.unwrap();
        assert_eq!(Vec::from_iter(calendar.problems()), [SEED_IS_REPLACED]);
    }
}
