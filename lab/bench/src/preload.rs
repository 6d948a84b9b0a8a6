//! Filling the open slots with real uploads before a trial, by the short way: straight to the aggregators.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use deployment::{Role, Service};
use fleet::workload::Workload;
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use protocol::{
    Slots, Verdict, decode, encode,
    service::{BEGUN_HEADER, Batch, Outcome, UPLOADS_PATH},
};
use transport::{Client, Method, Party, Replicas};

use crate::{
    Scenario,
    collection::{PATIENCE, patiently},
    cores::run_on,
    stage::Stage,
    tally::Tally,
    traffic::{Sealed, Traffic},
};

pub(crate) const BATCH: u64 = 500;

/// Sends `uploads`, rounded up to whole batches and spread evenly over `slots`, and returns their tally.
pub(crate) async fn preload(
    stage: &Stage,
    scenario: &Scenario,
    workload: &Arc<Workload>,
    (slots, uploads): (Slots, u64),
    progress: &ProgressBar,
) -> Result<Tally> {
    let (batches, mut all) = (uploads.div_ceil(BATCH), Tally::default());
    let (trust, token) = (stage.deployment.trust()?, stage.deployment.operator_token()?);
    let mut addresses: Vec<_> =
        stage.cluster.with_role(Role::Aggregator).map(|p| p.node().address(Service::Main)).collect();
    // Two senders share each core, so that one seals while the other waits for its receipts.
    let cores = scenario.cores.phones.repeat(2);
    let senders = cores.iter().zip(0..batches).map(|(core, first)| {
        addresses.rotate_left(1);
        // A node takes uploads for a slot that is ahead of its own time only on a front's word that it has begun.
        let last = slots.start.plus(slots.len() - 1);
        let client = Client::holding(token.shown_to(Party::Aggregator)).with_header(BEGUN_HEADER, last.0);
        let group = Replicas::new(client, addresses.clone());
        let (workload, catalog, progress) = (workload.clone(), stage.catalog.clone(), progress.clone());
        let (trust, scenario) = (trust.clone(), scenario.clone());
        let ours = (first..batches).step_by(cores.len());
        run_on(*core, async move || {
            let (mut traffic, mut tally) = (Traffic::new(workload, trust, &scenario)?, Tally::default());
            for batch in ours {
                let slot = slots.start.plus((batch % u64::from(slots.len())) as u32);
                let offer = catalog.borrow().current_offer(slot).cloned();
                let offer = offer.context("some slots have no offer yet; shorten the trial")?;
                let uploads: Vec<_> = (0..BATCH).map(|_| traffic.next(&offer, slot)).collect();
                save(&group, &uploads).await?;
                uploads.iter().for_each(|upload| tally.add(upload, true));
                progress.set_message(format!("filling the slots: {}%", 100 * batch / batches));
            }
            Ok(tally)
        })
    });
    try_join_all(senders).await?.into_iter().for_each(|tally| all.absorb(tally));
    Ok(all)
}

async fn save(group: &Replicas, uploads: &[Sealed]) -> Result<()> {
    let batch = Bytes::from(encode(&uploads.iter().map(|upload| upload.bytes.clone()).collect::<Batch>()));
    let call = async || group.call(Method::POST, UPLOADS_PATH, batch.clone(), PATIENCE).await.ok()?.ok().ok();
    let outcomes: Vec<Outcome> = decode(&patiently("the aggregators to take a batch", call).await?.body)?;
    for (upload, outcome) in uploads.iter().zip(outcomes) {
        let Outcome::Receipt(receipt) = outcome else { bail!("an upload was answered {outcome:?}") };
        ensure!(upload.receipt_key.check(&receipt) == Some(Verdict::Saved), "an upload was not saved");
    }
    Ok(())
}
