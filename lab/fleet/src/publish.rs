//! What engineers publish while the run goes on.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use deployment::Survey;
use front::api;
use protocol::Entry;
use tokio::time::sleep;
use transport::Bytes;

use crate::{
    impostor::{Impostor, Lie},
    jobs::Planned,
    prepare::TEST_COMMIT,
    world::World,
};

/// A fault may hold a publication up for as long as it likes.
const RETRY_AFTER: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(5);

const ROGUE_BUILD_SHARE: f64 = 0.1;
const ROGUE_BUILD_ANSWERS_FOR: Duration = Duration::from_secs(5);

/// The files of the model numbered `version`. Simulated phones hash them, but draw their warnings from the workload.
pub fn model_files(version: u64) -> BTreeMap<String, Vec<u8>> {
    [("weights".to_owned(), format!("the weights of model {version}").into_bytes())].into()
}

/// Publishes a job when it is due.
pub async fn job(world: Arc<World>, Planned { job, publish_h, .. }: Planned) -> Result<()> {
    let (api, ledger) =
        (world.deployment.api(api::Role::Engineer)?.with_timeout(TIMEOUT), world.deployment.ledger()?);
    world.timeline.until(publish_h * world.workload.hour_s()).await;
    loop {
        match api.create_job(&job).await {
            Ok(_) => return Ok(()),
            // A simulated hour can be shorter than a request. Fronts refuse a job that is late; the ledger does not.
            Err(error) if error.code() == Some("starts_in_past") => {
                if ledger.append(&[Entry::Job(job.clone())]).await.is_ok() {
                    return Ok(());
                }
            }
            Err(error) if error.is_transient() => {}
            Err(error) => return Err(error).with_context(|| format!("cannot publish {}", job.name)),
        }
        sleep(RETRY_AFTER).await;
    }
}

/// Logs a model at `at_s`.
pub async fn model(world: Arc<World>, version: u64, at_s: f64) -> Result<()> {
    let api = world.deployment.api(api::Role::Publisher)?.with_timeout(TIMEOUT);
    world.timeline.until(at_s).await;
    loop {
        match api.publish_model(version as u32, model_files(version)).await {
            Err(error) if error.is_transient() => sleep(RETRY_AFTER).await,
            outcome => return outcome.map(drop).with_context(|| format!("cannot publish model {version}")),
        }
    }
}

/// Upgrades at each of `times_s`, or when the upgrade before is over, to the serving build with a byte appended.
pub async fn builds(world: Arc<World>, mut times_s: Vec<f64>) -> Result<()> {
    times_s.sort_by(f64::total_cmp);
    for at_s in times_s {
        world.timeline.until(at_s).await;
        let mut binary = None;
        while let Err(error) = upgrade(&world, &mut binary).await {
            eprintln!("{:6.1} s  the upgrade is held up: {error:#}", world.timeline.now_s());
            sleep(TIMEOUT).await;
        }
        eprintln!("{:6.1} s  upgraded", world.timeline.now_s());
    }
    Ok(())
}

/// The first attempt to get that far chooses the `binary`.
async fn upgrade(world: &World, binary: &mut Option<Bytes>) -> Result<()> {
    let mut survey = Survey::of(&world.deployment).await?;
    let binary = match binary {
        Some(binary) => binary,
        None => binary.insert([&survey.newest_serving_group().await?.1[..], b"\n"].concat().into()),
    };
    let new = survey.begin_upgrade(binary.clone(), TEST_COMMIT).await?;
    let build = protocol::Hash::of(binary);
    if survey.has_shards_to_switch(build) {
        survey.switch_shards(build).await?;
    }
    survey.wait_until_ready(&new).await
}

/// From `at_s`, has a build that nobody has endorsed answer some attempts.
pub async fn rogue_build(world: Arc<World>, at_s: f64, is_logged: bool) -> Result<()> {
    world.timeline.until(at_s).await;
    let lie = if is_logged { Lie::UnendorsedBuild } else { Lie::UnloggedBuild };
    let _impostor = Impostor::start(&world, lie, ROGUE_BUILD_SHARE).await?;
    sleep(ROGUE_BUILD_ANSWERS_FOR).await;
    Ok(())
}
