//! One real phone, which knows the jobs and was last seen a day ago, and what its check-in costs it.

use anyhow::{Context, Result};
use fleet::https::{Connection, Dialer};
use phone::{Config, Destination, Limits, MemoryStorage, Phone, Step};

use protocol::TokenRequest;

use crate::{Relay, cores::thread_cpu_us, mint::MINT, report::PhoneCost, stage::Stage};

/// The bodies of a check-in, in bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sizes {
    pub view: usize,
    pub upload: usize,
}

/// The phone reads the ledger and fetches any tokens, a day's worth of entries is logged, and the phone checks in.
pub(crate) async fn returning_phone(stage: &Stage, relay: Relay) -> Result<(PhoneCost, Sizes)> {
    let deployment = stage.cluster.deployment();
    // Not by way of the relay, whose view may be a minute old. The bytes are the same.
    let mut connection = Dialer::new(&*deployment.tls()?).open(&deployment.fronts()?[0]).await?;
    let config = Config::new(deployment.trust()?, deployment.endorsers()?, Limits::for_tests()).unhidden();
    let config =
        if matches!(relay, Relay::Encapsulated | Relay::Whole) { config.encapsulating() } else { config };
    let mut phone = Phone::open(config, MemoryStorage::default())?;
    let step = phone.fetch_tokens(stage.slots.start.time())?;
    run(&mut phone, step, &mut connection).await?;

    stage.log_a_day().await?;
    let now = stage.catalog.borrow().position().time();
    let step = phone.check_in(now)?;
    run(&mut phone, step, &mut connection).await.context("a real phone cannot check in")
}

async fn run(
    phone: &mut Phone<MemoryStorage>,
    mut step: Step,
    connection: &mut Connection,
) -> Result<(PhoneCost, Sizes)> {
    let (mut cost, mut sizes) = (PhoneCost { bytes: 0, round_trips: 0, cpu_us: 0.0 }, Sizes::default());
    while let Step::Send(requests) = step {
        let mut responses = Vec::new();
        for request in requests {
            if request.to == Destination::Issuer {
                let blinded = TokenRequest::parse(&request.body.unwrap_or_default())?.blinded;
                responses.push(Some(MINT.sign_raw(&blinded).to_vec().into()));
                continue;
            }
            let sent = request.body.as_ref().map_or(0, |body| body.len());
            cost.bytes += request.path.len() + sent;
            let reply = connection.call(request.into()).await?;
            cost.bytes += reply.body.len();
            sizes = Sizes { view: sizes.view.max(reply.body.len()), upload: sizes.upload.max(sent) };
            responses.push(reply.for_phone());
        }
        let before = thread_cpu_us();
        step = phone.resume(responses)?;
        cost.cpu_us += thread_cpu_us() - before;
        cost.round_trips += 1;
    }
    Ok((cost, sizes))
}
