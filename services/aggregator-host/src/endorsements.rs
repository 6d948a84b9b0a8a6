//! Keeping the enclave supplied with its chip's newest endorsements. Peers share a day's secrets only with a chip that is
//! endorsed for that day.
//!
//! They come straight from the ledger, and not through the group, which a replica may need them to join. They are
//! kept on the disk, so that a replica can restart while the ledger is down, long after those in its configuration have ended.

use std::{
    fs, io,
    path::Path,
    time::{Duration, Instant},
};

use aggregator::Request;
use endorsing::WARN_BELOW_DAYS;
use protocol::{ChipEvidence, Subject, Trust, chip_id, decode, encode};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    enclave::Enclave,
    node::{Node, Setback},
};

const FILE: &str = "endorsements";
const ASK_EVERY: Duration = Duration::from_secs(1);
/// While the chip is waiting for its endorsers, or soon will be.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// The ledger takes a moment to log a new chip, and a trial endorser's word for it.
const REPORT_AFTER: Duration = Duration::from_secs(5);

/// Shows the enclave the endorsements that were kept in `folder`, if they last longer than the `configured` ones.
pub(crate) async fn recall(
    configured: ChipEvidence,
    folder: &Path,
    trust: &Trust,
    enclave: &Enclave,
) -> io::Result<ChipEvidence> {
    let endorsements = fs::read(folder.join(FILE)).ok().and_then(|bytes| decode(&bytes).ok());
    let kept = ChipEvidence { endorsements: endorsements.unwrap_or_default(), ..configured.clone() };
    if kept.require_endorsed(trust).ok() <= configured.require_endorsed(trust).ok() {
        return Ok(configured);
    }
    enclave.call::<()>(Request::ShowEndorsements(kept.endorsements.clone())).await?;
    Ok(kept)
}

/// Runs for ever, on every replica.
pub(crate) async fn keep_current(node: &Node) {
    let mut shown = node.chip.clone();
    let mut last_well = Instant::now();
    loop {
        let days = renew(node, &mut shown).await;
        match days {
            Ok(days) if days < WARN_BELOW_DAYS && last_well.elapsed() < REPORT_AFTER => {}
            Ok(days) => drop(node.days_endorsed.send_replace(Some(days))),
            Err(_) => {}
        }
        if days.as_ref().is_ok_and(|days| *days >= WARN_BELOW_DAYS) {
            last_well = Instant::now();
        }
        let days = days.inspect_err(|why| tracing::debug!("the chip's endorsements are not renewed: {why}"));
        sleep(if days.is_ok_and(|days| days >= WARN_BELOW_DAYS) { ASK_EVERY } else { ASK_AGAIN_AFTER }).await;
    }
}

/// `shown` is what the ledger last gave. Returns the days that are left.
async fn renew(node: &Node, shown: &mut ChipEvidence) -> Result<u32, Setback> {
    let standing = node.ledger.chip_standing(&chip_id(&node.chip.certificate)).await?;
    if standing.endorsements != shown.endorsements {
        let evidence = ChipEvidence { endorsements: standing.endorsements, ..node.chip.clone() };
        let last_day = evidence.require_endorsed(&node.trust).ok();
        if last_day > *node.endorsed_until.borrow() {
            node.enclave.call::<()>(Request::ShowEndorsements(evidence.endorsements.clone())).await?;
            node.endorsed_until.send_replace(last_day);
            let (path, bytes) = (node.folder.join(FILE), encode(&evidence.endorsements));
            if let Ok(Err(why)) = spawn_blocking(move || platform::replace_file(path, &bytes)).await {
                tracing::warn!("the chip's new endorsements will not outlast a restart: {why:#}");
            }
        }
        *shown = evidence;
    }
    Ok(standing.days_endorsed)
}

/// What to tell the operator about this replica's chip, if anything.
pub(crate) fn problem(node: &Node) -> Option<String> {
    let chip = Subject::Chip(chip_id(&node.chip.certificate));
    let advice = "ask the endorsers to run `tally endorse chip` or `tally endorse renew`";
    match (*node.days_endorsed.borrow()).filter(|days| *days < WARN_BELOW_DAYS)? {
        0 => Some(format!(
            "the ledger has too few endorsements of its {chip} for today: see that the ledger can reach it, and {advice}"
        )),
        days => Some(format!("the endorsements of its {chip} run out in {days} days: {advice}")),
    }
}
