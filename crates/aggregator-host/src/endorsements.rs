//! Keeping the enclave supplied with its chip's newest endorsements. Peers share a day's secrets only with a chip that is
//! endorsed for that day.
//!
//! They come straight from the ledger, and not through the group, which a replica may need them to join.

use std::time::{Duration, Instant};

use aggregator::Request;
use endorsing::WARN_BELOW_DAYS;
use protocol::{ChipEvidence, Day, Subject, chip_id};
use tokio::time::sleep;

use crate::node::{Node, Setback};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// While the chip is waiting for its endorsers, or soon will be.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// The ledger takes a moment to log a new chip, and a trial endorser's word for it.
const REPORT_AFTER: Duration = Duration::from_secs(5);

/// Runs for ever, on every replica.
pub(crate) async fn keep_current(node: &Node) {
    let mut shown = (node.chip.clone(), node.chip.require_endorsed(&node.trust).ok());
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

/// `shown` is what the ledger last gave, and the last day that the enclave can show. Returns the days that are left.
async fn renew(node: &Node, shown: &mut (ChipEvidence, Option<Day>)) -> Result<u32, Setback> {
    let standing = node.ledger.chip_standing(&chip_id(&node.chip.certificate)).await?;
    if standing.endorsements != shown.0.endorsements {
        let evidence = ChipEvidence { endorsements: standing.endorsements, ..node.chip.clone() };
        let last_day = evidence.require_endorsed(&node.trust).ok();
        if last_day > shown.1 {
            node.enclave.call::<()>(Request::ShowEndorsements(evidence.endorsements.clone())).await?;
        }
        *shown = (evidence, last_day.max(shown.1));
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
