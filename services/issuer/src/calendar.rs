//! Which day it is, by the witnesses, and which key each run has, by the deployment's configuration.

use std::{collections::BTreeMap, convert::Infallible, ops::RangeInclusive, sync::Arc, time::Duration};

use anyhow::Result;
use configuration::{Change, IssuerReport};
use futures_util::future::try_join_all;
use ledger_client::Ledger;
use platform::Seed;
use protocol::{Day, Hash, LogPosition, RunLength, Slot, Trust};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{RunKey, clerk::Clerk};

/// A ledger that has lost a change before it was witnessed says so in no way.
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
    /// `None` until the ledger has said.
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

/// A run is [open](Calendar::open_runs) from this many days before it begins.
pub(crate) fn days_open_ahead(length: RunLength) -> u32 {
    length.days_offered_ahead() + 1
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
        self.today().map(|today| self.length.runs(days_around(today, days_open_ahead(self.length))).collect())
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
            clerk.forget_before(runs[0]);
            let outcome = self.publish(ledger, &mut ring, accounts, &runs).await;
            if let (Err(why), false) = (&outcome, complained) {
                tracing::warn!("keys cannot be published just now: {why}");
            }
            complained = outcome.is_err();
            let pause = if complained { RETRY_PAUSE } else { CHECK_EVERY };
            _ = timeout(pause, positions.wait_for(|position| day_at(position.time()) != today)).await;
        }
    }

    /// Tells the ledger what the issuer runs with, and learns whether any of that has been replaced. A machine that is
    /// replaced is made from the operator's copy of its folder, which may still have a leaked seed or a trial's accounts.
    async fn publish(
        &self,
        ledger: &Ledger,
        ring: &mut KeyRing<'_>,
        accounts: AccountsId,
        runs: &[Day],
    ) -> Result<()> {
        let (seed, older_seeds) = (name_of(&ring.seeds[0]), ring.seeds[1..].iter().map(name_of).collect());
        let own = ring.keys(runs).await?;
        let keys = own.iter().map(|(day, keys)| (*day, keys[0].public().clone())).collect();
        let report =
            IssuerReport { seed, older_seeds, accounts: accounts.hash, first_accounts: accounts.first, keys };
        let reading = ledger.change(&Change::Issuer(report)).await?;
        reading.require_confirmed()?;
        let issuer = reading.configuration.document.issuer.unwrap_or_default();

        let are_replaced = issuer.accounts != Some(accounts.hash);
        if self.accounts_are_replaced.send_replace(Some(are_replaced)) != Some(true) && are_replaced {
            tracing::error!("{ACCOUNTS_ARE_REPLACED}");
        }
        let is_replaced = issuer.seed != Some(seed);
        if !self.seed_is_replaced.send_replace(is_replaced) && is_replaced {
            tracing::error!("{SEED_IS_REPLACED}");
        }
        let mut known = issuer.keys;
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

/// What the configuration calls `seed`.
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
    use futures_util::FutureExt;
    use protocol::{decode, encode};

    use super::*;

    #[tokio::test]
    async fn keys_go_to_the_ledger_while_the_clerks_queue_is_full() {
        let folder = tempfile::tempdir().unwrap();
        let (clerk, _desk) = crate::desk::tests::idle_desk(folder.path());
        let line = id_table::Fingerprint { name: [1; 8], check: [1; 6] };
        while clerk.enter(Day(9), line).now_or_never().is_none() {}

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let ledger =
            Ledger::new(vec![listener.local_addr().unwrap().to_string()], &transport::RoleToken::generate());
        let (calendar, seeds) = (Calendar::new(RunLength::DEFAULT), [Seed::generate()]);
        let advance = decode(&encode(&(0u64, Day(9).slots().start.time(), Vec::<u8>::new()))).unwrap();
        calendar.position.send_modify(|position| position.pass(&advance));
        tokio::select! {
            never = calendar.turn_pages(&ledger, &seeds, AccountsId::default(), &clerk) => match never {},
            called = timeout(Duration::from_secs(120), listener.accept()) => assert!(called.is_ok()),
        }
    }
}
