//! The keepers of the ledger's two registers, and how they have been answering this proposer.

use std::{sync::Arc, time::Duration};

use register::{Driver, Keepers, Machine, Owner, Refusal};
use tokio::{sync::watch, time::timeout};
use transport::Latency;

use crate::{Config, complaints::MAX_QUOTED, election::elector::Elector, errors::Obstacle};

/// How often an idle holder asks whether it still is one. That also refills keepers that have lost their disks.
pub(crate) const CONFIRM_EVERY: Duration = Duration::from_secs(1);
const EXPLAIN_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Registers {
    pub keepers: Keepers,
    /// While this proposer holds the registers.
    pub last_commit_took: watch::Sender<Duration>,
    /// While it does: which keepers do not take its entries, if any.
    pub keeper_problems: watch::Sender<String>,
    /// How long each commit that served a command or a question took.
    pub commits: Latency,
    elector: Arc<Elector>,
    seats: Vec<witness_client::Seat>,
    are_at_witnesses: bool,
}

/// Why a proposer holds the registers no longer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Deposed {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("it has been given entries or a checkpoint that it did not find when it took over")]
    Overtaken,
}

impl Registers {
    pub fn new(config: &Config, elector: Arc<Elector>) -> anyhow::Result<Self> {
        let seats = config.seats()?;
        let seat =
            |it: &witness_client::Seat| register::Seat { key: (&it.key).into(), address: it.address.clone() };
        Ok(Self {
            keepers: Keepers::of_owner(
                &Vec::from_iter(seats.iter().map(seat)),
                Owner::Ledger,
                config.log_seed.bytes(),
            )?,
            last_commit_took: watch::Sender::default(),
            keeper_problems: watch::Sender::default(),
            commits: Latency::default(),
            elector,
            seats,
            are_at_witnesses: config.keepers.is_empty(),
        })
    }

    /// Drives a machine until it has a `result`, and says meanwhile which keepers hold it up.
    pub async fn wait<M: Machine, T>(&self, driver: &mut Driver<M>, result: fn(&M) -> Option<T>) -> T {
        loop {
            if let Ok(result) = timeout(EXPLAIN_EVERY, driver.until(result)).await {
                return result;
            }
            let problems = self.problems(driver);
            let who =
                if self.are_at_witnesses { "witnesses cosign" } else { "keepers take the log's entries" };
            self.elector.explain(Obstacle::Waiting(format!("too few {who}: see that they are up{problems}")));
        }
    }

    pub fn note_problems<M: Machine>(&self, driver: &Driver<M>) {
        self.keeper_problems.send_replace(self.problems(driver));
    }

    /// Each keeper whose last call failed, and why, to follow a sentence.
    fn problems<M: Machine>(&self, driver: &Driver<M>) -> String {
        driver
            .problems()
            .map(|(seat, why)| format!("; {}: {why:.MAX_QUOTED$}", self.seats[seat].key.name()))
            .collect()
    }
}
