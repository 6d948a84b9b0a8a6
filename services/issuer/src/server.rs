//! Starting an issuer.

use std::{future::pending, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Json, Router, routing::get};
use ledger_client::Ledger;
use platform::DataFolder;
use protocol::service::STATUS_PATH;
use register::{Keepers, Owner, PublicKey};
use serving::{Callers, Certificates, Threads, Tls};
use transport::{Client, Limits, Party, PlainText, health_routes, listen, serve_as};
use witness_client::{Keeper, LogKey, Seat};

use crate::{
    Config, RegisterConfig,
    accounts::Doorman,
    archive::Archive,
    calendar::AccountsId,
    counter::Counter,
    desk::{Desk, Setup},
    import::OldCopies,
    journal::unusable,
};

/// Phones call sixteen times less often than at a relay, and days before they need the answer. In short rounds each would
/// be served alone, on cold caches.
const ROUND: Duration = Duration::from_millis(10);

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
    let counter = Arc::new(Counter::new(
        Doorman::new(config.accounts, config.token.plain_text())?,
        clerk.clone(),
        config.trust.days_per_token,
    ));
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
    let health = health_routes(certificates.monitored_with(counter.clone()), Some(&config.callers));
    let status = config.callers.guard(&[], status(counter.clone(), certificates));
    let identity = config.callers.identity(config.token.plain_text());
    let for_peers = config.callers.guard(&[Party::Issuer], clerk.routes());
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
    let register = config.register.as_ref().context(
        "release 0.1 wrote this issuer.toml: run `tally migrate` in the deployment's folder, and then \
         `tally machine update` here",
    )?;
    let policy = &config.trust.ledger;
    let link = |name: &str| config.witnesses.get(name).with_context(|| format!("add {name} to `witnesses`"));
    let links: Vec<_> = match config.keepers.len() {
        0 => policy.witnesses.iter().map(|key| link(key.name())).collect::<Result<_>>()?,
        _ => config.keepers.iter().collect(),
    };
    let count = policy.witnesses.len();
    ensure!(links.len() == count, "`keepers` must name {count} keepers, not {}", links.len());
    let (mut seats, mut shelves, mut clients) = (Vec::new(), Vec::new(), Vec::new());
    for (link, key) in links.into_iter().zip(&policy.witnesses) {
        let key = link.key.as_ref().unwrap_or(key);
        let client = Client::to(key.public_key(), config.token.plain_text()).with_token(link.token.clone());
        let address = link.address.clone();
        seats.push(register::Seat { key: key.into(), address: address.clone() });
        let (seat, token) =
            (Seat { key: key.clone(), address }, LogKey::new(&register.seed).issuer_token_for(key));
        shelves.push(Keeper::new(
            seat.client(PlainText::Refused).with_token(token),
            &seat,
            policy.log.clone(),
        ));
        clients.push((link, client));
    }
    let keepers = Keepers::of_owner(&seats, Owner::Issuer, register.seed.bytes())?;
    let (folder, quorum) = (&config.folder, keepers.seats().quorum());
    let archive = Archive::open(folder, &config.trust.deployment, shelves, quorum);
    // A forged answer from a peer would give an account a second token, and no issuer of release 0.1 is one.
    let token = config.token.shown_to(Party::Issuer);
    Ok(Setup {
        keepers,
        key: PublicKey::of(register.seed.bytes()).into(),
        archive: archive.with_context(|| unusable(folder))?.into(),
        old_copies: register
            .imports
            .then(|| OldCopies::new(folder.clone(), ledger.replicas(), &clients, quorum).into()),
        peers: config.peers.clone(),
        client: Client::to(token.server_key(), PlainText::Refused).with_token(token),
        chunk_every_bytes: register.chunk_every_bytes.unwrap_or(RegisterConfig::CHUNK_EVERY_BYTES),
    })
}

fn status(counter: Arc<Counter>, certificates: Arc<Certificates>) -> Router {
    let report = move || async move {
        let calendar = &counter.calendar;
        let lacks = counter.clerk.lacks().or(match calendar.foreign_runs() {
            0 if !calendar.is_complete() => Some("its keys to be on the ledger".into()),
            0 if !calendar.accounts_are_current() => Some("its newest `accounts`".into()),
            0 => None,
            _ => Some("the seed behind the keys on the ledger".into()),
        });
        let problems = certificates.problems().into_iter().chain(counter.doorman.problem());
        let problems = Vec::from_iter(problems.chain(calendar.problems()).chain(counter.clerk.problems()));
        let (log_size, witnessed_time) = calendar.witnessed().unzip();
        Json(serde_json::json!({
            "log_size": log_size,
            "witnessed_time": witnessed_time,
            "lacks": lacks,
            "problems": problems,
        }))
    };
    Router::new().route(STATUS_PATH, get(report))
}
