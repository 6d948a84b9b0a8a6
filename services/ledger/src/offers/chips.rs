//! Getting every aggregator's chip into the log, where endorsers and phones can find it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use ledger_client::ChipStanding;
use protocol::{
    Catalog, ChipEvidence, Day, Endorsers, Entry, Hash, Subject, Trust, chip_id, decode, service::CHIP_PATH,
};
use tlog::Ed25519;
use tokio::{sync::watch, time::sleep};
use transport::{Client, Method};

/// A machine that is replaced keeps its address, and says so in no other way.
const ASK_EVERY: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(2);

/// What aggregators have shown, by the chip's id. The vendor has certified each, and every endorsement is genuine.
pub(crate) type Chips = BTreeMap<Hash, ChipEvidence>;

/// Keeps `chips` up to date with the replica at `address`. It never returns.
pub(crate) async fn keep_asking(
    client: &Client,
    address: String,
    trust: &Trust,
    chips: &watch::Sender<Chips>,
) {
    let mut last = Bytes::new();
    loop {
        let outcome = ask(client, &address, trust, chips, &mut last).await;
        if let Err(error) = &outcome {
            tracing::debug!("the aggregator at {address} shows no usable chip: {error}");
        }
        sleep(if outcome.is_ok() { ASK_EVERY } else { RETRY_AFTER }).await;
    }
}

async fn ask(
    client: &Client,
    address: &str,
    trust: &Trust,
    chips: &watch::Sender<Chips>,
    last: &mut Bytes,
) -> Result<()> {
    let answer = client.call(Method::GET, address, CHIP_PATH, Bytes::new(), TIMEOUT).await?.ok()?.body;
    if answer != *last {
        let mut evidence: ChipEvidence = decode(&answer)?;
        evidence.certificate.verify(&trust.vendor)?;
        // Otherwise any aggregator's host could fill the log.
        evidence.endorsements.retain(|endorsement| {
            trust.chip_endorsers.includes(&endorsement.terms.endorser)
                && endorsement.clone().check(&trust.digest(), &Ed25519).is_ok()
        });
        chips.send_modify(|chips| drop(chips.insert(chip_id(&evidence.certificate), evidence)));
        *last = answer;
    }
    Ok(())
}

/// The certificates and endorsements among `chips` that the log lacks.
pub(crate) fn unlogged(catalog: &Catalog, chips: &Chips) -> Vec<Entry> {
    let entries = chips.values().flat_map(|chip| {
        let endorsements = chip.endorsements.iter().cloned().map(Entry::Endorsement);
        endorsements.chain([Entry::Chip(chip.certificate.clone())])
    });
    // Chips that were endorsed together show the same endorsements.
    let by_id: BTreeMap<_, _> = entries.map(|entry| (entry.id(), entry)).collect();
    by_id.into_iter().filter(|(id, _)| catalog.index_of(id).is_none()).map(|(_, entry)| entry).collect()
}

/// How the log vouches for the chip `id` from `today` on. `endorsers` are the ledger's own.
pub(crate) fn standing(catalog: &Catalog, endorsers: &Endorsers, id: Hash, today: Day) -> ChipStanding {
    let days = |endorsers| endorsing::days_endorsed(catalog, endorsers, Subject::Chip(id), today);
    let (endorsements, first) = (endorsing::to_show_peers(catalog, id), &catalog.trust().chip_endorsers);
    // Some that are logged may be too long to show.
    let last_shown = endorsements.get(first.quorum.max(1) - 1).map(|it| it.terms.last_day);
    let days_shown = last_shown.map_or(0, |last| last.0.saturating_add(1).saturating_sub(today.0));
    ChipStanding { endorsements, days_endorsed: days(endorsers).min(days(first)).min(days_shown) }
}
