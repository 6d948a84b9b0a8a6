//! Filling the open slots with real uploads before a trial, by the short way: straight to the aggregators.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use deployment::{Role, Service};
use fleet::workload::Workload;
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use protocol::{
    Verdict, decode, encode,
    service::{Batch, Outcome, UPLOADS_PATH},
};
use transport::{Client, Method, Replicas};

use crate::{
    Scenario,
    collection::{PATIENCE, patiently},
    cores::run_on,
    stage::Stage,
    tally::Tally,
    traffic::Traffic,
};

const BATCH: u64 = 500;

/// Sends `scenario.ids` uploads, spread evenly over the trial's slots, and returns their tally.
pub(crate) async fn preload(
    stage: &Stage,
    scenario: &Scenario,
    workload: &Arc<Workload>,
    progress: &ProgressBar,
) -> Result<Tally> {
    ensure!(scenario.ids == 0 || scenario.groups == 1, "--ids works with one group");
    let deployment = stage.cluster.deployment();
    let (trust, token) = (deployment.trust()?.digest(), deployment.operator_token()?);
    let mut addresses: Vec<_> =
        stage.cluster.with_role(Role::Aggregator).map(|p| p.node().address(Service::Main)).collect();
    let (batches, threads) = (scenario.ids.div_ceil(BATCH), scenario.cores.phones.len());
    let senders = scenario.cores.phones.iter().zip(0..).map(|(core, first)| {
        addresses.rotate_left(1);
        let group = Replicas::new(Client::plain().with_token(token.clone()), addresses.clone());
        let (workload, catalog, slots, progress) =
            (workload.clone(), stage.catalog.clone(), stage.slots, progress.clone());
        run_on(*core, async move || {
            let (mut traffic, mut tally) = (Traffic::new(workload, trust, false)?, Tally::default());
            for number in (first..batches).step_by(threads) {
                let slot = slots.start.plus((number % u64::from(slots.len())) as u32);
                let offer =
                    catalog.borrow().current_offer(slot).cloned().context("--ids needs a shorter trial")?;
                let uploads: Vec<_> = (0..BATCH).map(|_| traffic.next(&offer, slot)).collect();
                let batch: Batch = uploads.iter().map(|upload| upload.bytes.clone()).collect();
                for (upload, outcome) in uploads.iter().zip(send(&group, encode(&batch).into()).await?) {
                    let Outcome::Receipt(receipt) = outcome else {
                        anyhow::bail!("an upload was answered {outcome:?}")
                    };
                    ensure!(
                        upload.receipt_key.check(&receipt) == Some(Verdict::Saved),
                        "an upload was not saved"
                    );
                    tally.add(upload, true);
                }
                progress.set_message(format!("filling the slots: {}%", 100 * number / batches));
            }
            Ok(tally)
        })
    });
    let mut whole = Tally::default();
    try_join_all(senders).await?.into_iter().for_each(|tally| whole.absorb(tally));
    Ok(whole)
}

async fn send(group: &Replicas, batch: Bytes) -> Result<Vec<Outcome>> {
    let call = async || group.call(Method::POST, UPLOADS_PATH, batch.clone(), PATIENCE).await.ok()?.ok().ok();
    Ok(decode(&patiently("the aggregators to take a batch", call).await?.body)?)
}
