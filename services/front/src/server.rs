//! Starting a front.

use std::sync::Arc;

use ledger_client::Ledger;
use platform::Clock;
use serving::{Callers, Certificates, Threads, Tls};
use transport::{Client, Limits, Party, health_routes, listen, serve_as};

use crate::{
    Config, blobs::Blobs, console, engineers, freshness::Freshness, gateway::Gateway, groups::Groups,
    mirror::Mirror, oidc::SignIn, phones::Phones, public, settings::Settings, spares::Spares, status,
    webhook::Webhook,
};

/// Serves until SIGTERM or SIGINT, and then drains.
pub async fn run(config: Config) -> anyhow::Result<()> {
    let certificates = Certificates::watch(&config.certificates)?;
    let tls = Tls::new(&certificates, Callers::Relays)?;
    let settings = Arc::new(Settings::new(&config));
    let gateway = Gateway::new(&config.gateway_seeds)?;
    let threads = Arc::new(Threads::start()?);
    let listener = threads.listen(&config.listen).await?;
    let status_listener = listen(&config.listen_status).await?;
    let spares = Spares::open(&config.folder, &config.trust.deployment).await?;
    tokio::spawn(spares.clone().keep_claiming());
    let webhook = config.webhook.as_ref().map(|it| Webhook::new(it, spares.clone())).transpose()?;
    let clock = Clock::new(config.clock_plan.as_deref())?;
    let ledger = Ledger::new(config.ledger, &config.token);
    tokio::spawn(ledger.heed_revocations(&config.trust.ledger, config.callers.revoked()));
    let mirror = Mirror::follow(ledger.clone(), Arc::new(config.trust), clock.clone());

    let client = Client::holding(config.token.shown_to(Party::Aggregator));
    tokio::spawn(settings.clone().follow(ledger.clone(), mirror.clone()));
    // Here and not on the serving threads, where each step of a batch would wait for a round.
    let groups = Groups::follow(config.groups, config.dial, client, settings.clone());
    tokio::spawn(groups.clone().share_with_newcomers(mirror.clone()));
    let blobs = Blobs::start(ledger.clone(), spares.clone(), &mirror);
    let sign_in = SignIn::follow(settings.clone());
    let freshness = Freshness { mirror: mirror.clone(), groups: groups.clone(), clock };
    let others = public::router(freshness.clone(), blobs.clone())
        .merge(console::router_for(sign_in.clone()))
        .merge(engineers::router(mirror.clone(), ledger, blobs, groups, sign_in.clone(), webhook.clone()));
    let phones = Arc::new(Phones::new(freshness, gateway, others));
    let vitals = phones.vitals.clone();

    let health = health_routes(certificates.monitored_with(vitals.clone()), Some(&config.callers));
    let served = phones.clone();
    let status = status::router(mirror, vitals.clone(), phones.gateway.keys(), certificates, move || {
        spares
            .problem()
            .into_iter()
            .chain(settings.problem().map(str::to_owned))
            .chain(sign_in.provider().err().map(|why| why.detail))
            .chain(webhook.as_ref().and_then(|it| it.problem()))
            .chain(crate::gateway::problem(&served))
            .collect()
    });
    let identity = config.callers.identity();
    tokio::spawn(serve_as(status_listener, identity, config.callers.guard(&[], status).merge(health)));
    threads.first().spawn(serving::serve(listener, tls, phones, Limits::default(), threads.clone()));
    tracing::info!(listen = config.listen, "started");
    platform::shutdown_signal().await;
    vitals.drain.run().await;
    Ok(())
}
