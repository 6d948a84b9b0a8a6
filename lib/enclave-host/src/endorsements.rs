//! Keeping the enclave supplied with its chip's newest endorsements. Peers share a day's secrets only with a chip that is
//! endorsed for that day.
//!
//! They come straight from the ledger, and not through peers, who would ask for them first. They are
//! kept on the disk, so that a host can restart while the ledger is down, long after those in its configuration have ended.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use aggregator::Request;
use endorsing::WARN_BELOW_DAYS;
use ledger_client::Ledger;
use protocol::{ChipEvidence, Day, Endorsement, Subject, Trust, chip_id, decode, encode};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::sleep,
};
use transport::Metrics;

use crate::{Enclave, Setback};

const FILE: &str = "endorsements";
const ASK_EVERY: Duration = Duration::from_secs(1);
/// While the chip is waiting for its endorsers, or soon will be.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// The ledger takes a moment to log a new chip, and a trial endorser's word for it.
const REPORT_AFTER: Duration = Duration::from_secs(5);

/// A machine's chip, and how long it is endorsed.
pub struct Chip {
    /// Its certificate, and the endorsements with which this process started.
    pub evidence: ChipEvidence,
    /// The longest endorsements so far, and the enclaves that show them.
    shown: Mutex<(Vec<Endorsement>, Vec<Enclave>)>,
    path: PathBuf,
    /// For how many days the log vouches for it, once the ledger has said.
    days_endorsed: watch::Sender<Option<u32>>,
    endorsed_until: watch::Sender<Option<Day>>,
}

impl Chip {
    /// With the endorsements that were kept in `folder`, if they last longer than the `configured` ones.
    pub fn recall(configured: ChipEvidence, folder: &Path, trust: &Trust) -> Self {
        let path = folder.join(FILE);
        let endorsements = fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        let kept = ChipEvidence { endorsements: endorsements.unwrap_or_default(), ..configured.clone() };
        let evidence = std::cmp::max_by_key(kept, configured, |it| it.require_endorsed(trust).ok());
        Self {
            shown: Mutex::new((evidence.endorsements.clone(), Vec::new())),
            days_endorsed: Default::default(),
            endorsed_until: watch::Sender::new(evidence.require_endorsed(trust).ok()),
            evidence,
            path,
        }
    }

    /// Supplies `enclave` from now on, until it ends.
    pub async fn add(&self, enclave: Enclave) -> io::Result<()> {
        let (endorsements, enclaves) = &mut *self.shown.lock().await;
        enclave.call::<()>(Request::ShowEndorsements(endorsements.clone())).await?;
        enclaves.push(enclave);
        Ok(())
    }

    /// The last day for which its enclaves can show their peers that it is endorsed.
    pub fn endorsed_until(&self) -> Option<Day> {
        *self.endorsed_until.borrow()
    }

    /// Adds its gauge, once the ledger has said how long it is endorsed.
    pub fn measure(&self, metrics: &mut Metrics) {
        if let Some(days) = *self.days_endorsed.borrow() {
            let help = "For how long this node's chip is endorsed, from the start of today.";
            metrics.gauge("chip_endorsed_for_seconds", help, u64::from(days) * 24 * 3600);
        }
    }

    /// Runs for ever.
    pub async fn keep_current(&self, ledger: &Ledger, trust: &Trust) {
        let mut shown = self.evidence.clone();
        let mut last_well = Instant::now();
        loop {
            let days = self.renew(ledger, trust, &mut shown).await;
            match days {
                Ok(days) if days < WARN_BELOW_DAYS && last_well.elapsed() < REPORT_AFTER => {}
                Ok(days) => drop(self.days_endorsed.send_replace(Some(days))),
                Err(_) => {}
            }
            if days.as_ref().is_ok_and(|days| *days >= WARN_BELOW_DAYS) {
                last_well = Instant::now();
            }
            let days =
                days.inspect_err(|why| tracing::debug!("the chip's endorsements are not renewed: {why}"));
            sleep(if days.is_ok_and(|days| days >= WARN_BELOW_DAYS) { ASK_EVERY } else { ASK_AGAIN_AFTER })
                .await;
        }
    }

    /// What to tell the operator about it, if anything.
    pub fn problem(&self) -> Option<String> {
        let chip = Subject::Chip(chip_id(&self.evidence.certificate));
        let advice = "ask the endorsers to run `tally endorse chip` or `tally endorse renew`";
        match (*self.days_endorsed.borrow()).filter(|days| *days < WARN_BELOW_DAYS)? {
            0 => Some(format!(
                "the ledger has too few endorsements of its {chip} for today: see that the ledger can reach it, and {advice}"
            )),
            days => Some(format!("the endorsements of its {chip} run out in {days} days: {advice}")),
        }
    }

    /// `shown` is what the ledger last gave. Returns the days that are left.
    async fn renew(&self, ledger: &Ledger, trust: &Trust, shown: &mut ChipEvidence) -> Result<u32, Setback> {
        let standing = ledger.chip_standing(&chip_id(&self.evidence.certificate)).await?;
        if standing.endorsements != shown.endorsements {
            let evidence = ChipEvidence { endorsements: standing.endorsements, ..self.evidence.clone() };
            if self.show_if_longer(&evidence, trust).await? {
                let (path, bytes) = (self.path.clone(), encode(&evidence.endorsements));
                if let Ok(Err(why)) = spawn_blocking(move || platform::replace_file(path, &bytes)).await {
                    tracing::warn!("the chip's new endorsements will not outlast a restart: {why:#}");
                }
            }
            *shown = evidence;
        }
        Ok(standing.days_endorsed)
    }

    /// Returns whether `evidence` lasts longer than what the enclaves had.
    async fn show_if_longer(&self, evidence: &ChipEvidence, trust: &Trust) -> io::Result<bool> {
        let last_day = evidence.require_endorsed(trust).ok();
        if last_day <= self.endorsed_until() {
            return Ok(false);
        }
        let (endorsements, enclaves) = &mut *self.shown.lock().await;
        enclaves.retain(|enclave| !enclave.has_ended());
        endorsements.clone_from(&evidence.endorsements);
        for enclave in enclaves {
            enclave.call::<()>(Request::ShowEndorsements(endorsements.clone())).await?;
        }
        self.endorsed_until.send_replace(last_day);
        Ok(true)
    }
}
