//! Whole phones, which verify all that they read: a new one, and one that was last seen a day ago.

use anyhow::{Context, Result};
use deployment::Deployment;
use phone::{Config, Destination, Limits, MemoryStorage, Outcome, Phone, Step};
use protocol::TokenRequest;

use crate::{
    Mode, Relay, Scenario, cores::thread_cpu_us, issuing::Fetcher, mint::MINT, report::PhoneCost,
    route::Route, stage::Stage,
};

/// The bodies of a check-in, in bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sizes {
    pub view: usize,
    pub upload: usize,
}

/// What whole phones are made from, and their way to the servers. They have no events, so they add to no number.
pub(crate) struct WholePhones {
    config: Config,
    route: Route,
}

/// The phone reads the ledger and fetches any tokens, a day's worth of entries is logged, and the phone checks in.
pub(crate) async fn returning_phone(stage: &Stage, scenario: &Scenario) -> Result<(PhoneCost, Sizes)> {
    // Not by way of the relay, whose view may be a minute old. The bytes are the same.
    let phones = WholePhones::new(&stage.deployment, scenario, stage.deployment.fronts()?)?;
    let fetcher = stage.issuing.as_ref().map(|issuing| issuing.fetcher(scenario)).transpose()?;
    let mut phone = phones.install(stage.slots.start.time(), fetcher.as_ref()).await?;

    stage.log_a_day().await?;
    let now = stage.catalog.borrow().position().time();
    let step = phone.check_in(now)?;
    let carried = phones.carry(&mut phone, step, fetcher.as_ref()).await;
    carried.map(|(_, cost, sizes)| (cost, sizes)).context("a real phone cannot check in")
}

impl WholePhones {
    pub fn new(deployment: &Deployment, scenario: &Scenario, addresses: Vec<String>) -> Result<Self> {
        let config =
            Config::new(deployment.trust()?, deployment.endorsers()?, Limits::for_tests()).unhidden();
        let encapsulates = matches!(scenario.relay, Relay::Encapsulated | Relay::Whole);
        Ok(Self {
            config: if encapsulates { config.encapsulating() } else { config },
            route: Route::new(Mode::Direct, scenario.tls.verifying_dialer(deployment)?, addresses),
        })
    }

    /// A new phone reads the ledger, fetches its tokens and checks in.
    pub async fn first_check_in(&self, now: u64, fetcher: Option<&Fetcher>) -> Result<Outcome> {
        let mut phone = self.install(now, fetcher).await?;
        let step = phone.check_in(now)?;
        Ok(self.carry(&mut phone, step, fetcher).await?.0)
    }

    async fn install(&self, now: u64, fetcher: Option<&Fetcher>) -> Result<Phone<MemoryStorage>> {
        let mut phone = Phone::open(self.config.clone(), MemoryStorage::default())?;
        let step = phone.fetch_tokens(now)?;
        self.carry(&mut phone, step, fetcher).await?;
        Ok(phone)
    }

    async fn carry(
        &self,
        phone: &mut Phone<MemoryStorage>,
        mut step: Step,
        fetcher: Option<&Fetcher>,
    ) -> Result<(Outcome, PhoneCost, Sizes)> {
        let (mut cost, mut sizes) = (PhoneCost { bytes: 0, round_trips: 0, cpu_us: 0.0 }, Sizes::default());
        let mut connection = None;
        loop {
            let requests = match step {
                Step::Send(requests) => requests,
                Step::Done(outcome) => return Ok((outcome, cost, sizes)),
            };
            let mut responses = Vec::new();
            for request in requests {
                if request.to == Destination::Issuer {
                    responses.push(sign(request, fetcher).await?);
                    continue;
                }
                let sent = request.body.as_ref().map_or(0, |body| body.len());
                cost.bytes += request.path.len() + sent;
                let reply = self.route.call(&mut connection, request.into()).await?;
                cost.bytes += reply.body.len();
                sizes = Sizes { view: sizes.view.max(reply.body.len()), upload: sizes.upload.max(sent) };
                responses.push(reply.for_phone());
            }
            let before = thread_cpu_us();
            step = phone.resume(responses)?;
            cost.cpu_us += thread_cpu_us() - before;
            cost.round_trips += 1;
        }
    }
}

/// By the issuer if it has the run's key, and otherwise by the mint.
async fn sign(request: phone::Request, fetcher: Option<&Fetcher>) -> Result<phone::Response> {
    let body = request.body.unwrap_or_default();
    Ok(match fetcher.filter(|fetcher| fetcher.path() == request.path) {
        Some(fetcher) => fetcher.route.call(&mut None, fetcher.request_with(body)).await?.for_phone(),
        None => Some(MINT.sign_raw(&TokenRequest::parse(&body)?.blinded).to_vec().into()),
    })
}
