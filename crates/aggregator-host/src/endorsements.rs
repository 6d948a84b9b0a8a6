//! Keeping the enclave supplied with its chip's newest endorsements. Peers share a day's secrets only with a chip that is
//! endorsed for that day.
//!
//! They come straight from the ledger, and not through the group, which a replica may need them to join.

use std::time::Duration;

use aggregator::Request;
use endorsing::WARN_BELOW_DAYS;
use protocol::{ChipEvidence, Day, chip_id};
use tokio::time::sleep;

use crate::node::{Node, Setback};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// While the chip is waiting for its endorsers, or soon will be.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// Runs for ever, on every replica.
pub(crate) async fn keep_current(node: &Node) {
    let mut shown = (node.chip.clone(), node.chip.require_endorsed(&node.trust).ok());
    loop {
        let days = renew(node, &mut shown).await;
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
