//! Starting an issuer.

use std::{future::pending, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Json, Router, routing::get};
use ledger_client::Ledger;
use platform::DataFolder;
use protocol::service::STATUS_PATH;
use register::{Keepers, Owner, Seat};
use serving::{Callers, Certificates, Threads, Tls};
use transport::{Client, Limits, Party, health_routes, listen, serve_as};
use witness_client::{IssuerCertificate, Shelf};

use crate::{
    Config, RegisterConfig,
    accounts::Doorman,
    archive::{Archive, Keeper},
    calendar::AccountsId,
    counter::Counter,
    desk::{Desk, Setup},
    import::{OldCopies, Tags},
    peers::{self, Peers},
};

/// Phones call sixteen times less often than at a relay, and days before they need the answer. In short rounds each would
/// be served alone, on cold caches.
const ROUND: Duration = Duration::from_millis(50);

/// Serves until SIGTERM or SIGINT, and then drains. Fails if the disk does.
pub async fn run(config: Config) -> Result<()> {
    ensure!(!config.seeds.is_empty(), "the issuer's configuration has no `seeds`; restore it from your copy");
    let certificates = Certificates::watch(&config.certificates)?;
    let tls = Tls::new(&certificates, Callers::Phones)?;
    let folder = DataFolder::claim(&config.folder, &config.trust.deployment)?;
    let ledger = Ledger::new(config.ledger.clone(), &config.token);
    let setup = set_up(&config, &ledger)?;
    let (archive, old_copies) = (setup.archive.clone(), setup.old_copies.clone());
    let (clerk, desk) = Desk::open(folder.path(), setup)?;
    let hash = config.accounts.hash(config.accounts_revision);
    let accounts = AccountsId { hash, first: config.first_accounts };
    let counter =
        Arc::new(Counter::new(Doorman::new(config.accounts)?, clerk.clone(), config.trust.days_per_token));
    let threads = Arc::new(Threads::with_rounds_of(ROUND)?);
    let listener = threads.listen(&config.listen).await?;
    let status_listener = listen(&config.listen_status).await?;

    let recording = async {
        let tidying = async {
            match &old_copies {
                Some(old_copies) => old_copies.tidy(&archive).await,
                None => pending().await,
            }
        };
        let Err(why) = tokio::select! { end = desk.run() => end, end = archive.run() => end, never = tidying => Ok(never) };
        Err(why)
    };
    tokio::spawn(ledger.heed_revocations(&config.trust.ledger, config.callers.revoked()));
    let health = health_routes(certificates.monitored_with(counter.clone()), Some(&config.callers));
    let status = config.callers.guard(&[], status(counter.clone(), certificates));
    let for_peers = config.callers.guard(&[Party::Issuer], peers::routes(clerk.clone()));
    let identity = config.callers.identity();
    tokio::spawn(serve_as(status_listener, identity, status.merge(health).merge(for_peers)));
    threads.first().spawn(serving::serve(listener, tls, counter.clone(), Limits::default(), threads.clone()));
    tracing::info!(listen = config.listen, "started");

    let mut recording = std::pin::pin!(recording);
    tokio::select! {
        never = counter.calendar.follow(&ledger, &config.trust) => match never {},
        never = counter.calendar.turn_pages(&ledger, &config.seeds, accounts, &clerk) => match never {},
        failure = &mut recording => return failure,
        () = platform::shutdown_signal() => {}
    }
    tokio::select! { () = counter.drain.run() => Ok(()), failure = recording => failure }
}

fn set_up(config: &Config, ledger: &Ledger) -> Result<Setup> {
    let RegisterConfig { seed, certificate, keepers: keys, imports, chunk_every_bytes } = config.register.as_ref().context(
        "an earlier release wrote this issuer.toml: run `tally migrate` in the deployment's folder, and then \
         `tally machine update` here",
    )?;
    let links = config.keeper_clients()?;
    ensure!(
        keys.len() == links.len(),
        "`register.keepers` must have {} keys; run `tally machine update` here",
        links.len()
    );
    let (mut seats, mut shelves) = (Vec::new(), Vec::new());
    for (key, (link, _)) in keys.iter().zip(&links) {
        let client = Client::to(&key.0).with_token(IssuerCertificate::token_for(seed, *key));
        seats.push(Seat { key: (*key).into(), address: link.address.clone() });
        shelves.push(Keeper::new(Shelf::new(client, &link.address), link.address.clone()));
    }
    let keepers = Keepers::of_owner(&seats, Owner::Issuer, seed.bytes())?;
    let tags = Tags::new(
        &Vec::from_iter(links.iter().map(|(link, _)| &link.token)),
        &Vec::from_iter(config.keeper_credentials.iter().map(|it| &it.token)),
        config.old_tags_before,
    );
    let old_copies = || {
        OldCopies::new(config.folder.clone(), ledger.replicas(), &links, &tags, config.trust.ledger.quorum)
    };
    Ok(Setup {
        archive: Archive::open(&config.folder, shelves, keepers.seats().quorum(), *certificate)?.into(),
        keepers,
        old_copies: imports.then(|| old_copies().into()),
        peers: Peers {
            addresses: config.other_issuers.clone(),
            client: Client::holding(config.token.shown_to(Party::Issuer)),
        },
        chunk_every_bytes: chunk_every_bytes.unwrap_or(RegisterConfig::CHUNK_EVERY_BYTES),
    })
}

fn status(counter: Arc<Counter>, certificates: Arc<Certificates>) -> Router {
    let report = move || async move {
        let (calendar, clerk) = (&counter.calendar, &counter.clerk);
        let lacks = match calendar.foreign_runs() {
            _ if clerk.disk_hangs() => {
                Some("its disk, which hangs: a write has not ended for seconds".into())
            }
            0 if !calendar.is_complete() => Some("its keys to be on the ledger".into()),
            0 if !calendar.accounts_are_current() => Some("its newest `accounts`".into()),
            0 => clerk.lacks(),
            _ => Some("the seed behind the keys on the ledger".into()),
        };
        let copies = clerk.archive.problems().filter(|_| clerk.lacks().is_none());
        let (log_size, witnessed_time) = calendar.witnessed().unzip();
        Json(serde_json::json!({
            "log_size": log_size,
            "witnessed_time": witnessed_time,
            "lacks": lacks,
            "problems": Vec::from_iter(certificates.problems().into_iter().chain(counter.doorman.problem()).chain(calendar.problems()).chain(copies)),
        }))
    };
    Router::new().route(STATUS_PATH, get(report))
}
