//! Starting an issuer.

use std::{convert::Infallible, future::pending, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Json, Router, routing::get};
use ledger_client::Ledger;
use platform::{DataFolder, IssuanceLog};
use protocol::service::STATUS_PATH;
use serving::{Callers, Certificates, Threads, Tls};
use tokio::sync::oneshot;
use transport::{Limits, health_routes, listen, serve_as};

use crate::{
    Config, accounts::Doorman, calendar::AccountsId, clerk::Clerk, copies::Copies, counter::Counter,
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
    let unusable = || format!("cannot record tokens in {}; mend or clear its disk", config.folder.display());
    let ledger = Ledger::new(config.ledger.clone(), &config.token);
    let witnesses = config.keeper_clients()?;
    let files = IssuanceLog::open(folder.path()).with_context(unusable)?;
    let tags = crate::tags::Tags::new(
        &Vec::from_iter(witnesses.iter().map(|(link, _)| &link.token)),
        &Vec::from_iter(config.keeper_credentials.iter().map(|it| &it.token)),
        config.old_tags_before,
    );
    let copies =
        Arc::new(Copies::new(files, ledger.replicas(), witnesses, &tags, config.trust.ledger.quorum));
    let (clerk, desk) = Clerk::new(folder, copies.clone());
    let hash = config.accounts.hash(config.accounts_revision);
    let accounts = AccountsId { hash, first: config.first_accounts };
    let counter =
        Arc::new(Counter::new(Doorman::new(config.accounts)?, clerk.clone(), config.trust.days_per_token));
    let threads = Arc::new(Threads::with_rounds_of(ROUND)?);
    let listener = threads.listen(&config.listen).await?;
    let status_listener = listen(&config.listen_status).await?;

    let recording = async {
        let mut desk = desk;
        loop {
            copies.catch_up().await.with_context(unusable)?;
            let (report, clerk_stopped) = oneshot::channel();
            thread::spawn(move || _ = report.send(desk.work()));
            let supplying = async {
                let why = tokio::select! {
                    never = copies.supply() => match never {},
                    () = copies.until_hindered() => "another issuer began to start and has not taken over",
                    () = copies.until_damaged() => "its own copy is damaged",
                };
                tracing::warn!("{why}, so this one takes the register back");
                clerk.pause().await;
                pending::<Infallible>().await
            };
            desk =
                tokio::select! { never = supplying => match never {}, stopped = clerk_stopped => stopped?? };
        }
    };
    tokio::spawn(ledger.heed_revocations(&config.trust.ledger, config.callers.revoked()));
    let health = health_routes(certificates.monitored_with(counter.clone()), Some(&config.callers));
    let status = config.callers.guard(&[], status(counter.clone(), copies.clone(), certificates));
    let identity = config.callers.identity();
    tokio::spawn(serve_as(status_listener, identity, status.merge(health)));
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

fn status(counter: Arc<Counter>, copies: Arc<Copies>, certificates: Arc<Certificates>) -> Router {
    let report = move || async move {
        let calendar = &counter.calendar;
        let lacks = match calendar.foreign_runs() {
            _ if counter.clerk.disk_hangs() => {
                Some("its disk, which hangs: a write has not ended for seconds")
            }
            _ if counter.clerk.is_shut_out() => Some(
                "its register, which another issuer has taken over: stop one of the two, and restart the other",
            ),
            _ if copies.lacks_a_key() => Some(
                "the key of its register at the witnesses, which a file from before a rotation lacks: run \
                 `tally machine update` there, or if admin/ is as old, rotate the roles' tokens again with `tally role-tokens`",
            ),
            0 if !calendar.is_complete() => Some("its keys to be on the ledger"),
            0 if !calendar.accounts_are_current() => Some("its newest `accounts`"),
            0 => (!counter.clerk.can_record()).then_some(
                "most of the ledger's replicas, and a quorum of the witnesses, to share its register",
            ),
            _ => Some("the seed behind the keys on the ledger"),
        };
        let (log_size, witnessed_time) = calendar.witnessed().unzip();
        Json(serde_json::json!({
            "log_size": log_size,
            "witnessed_time": witnessed_time,
            "lacks": lacks,
            "problems": Vec::from_iter(certificates.problems().into_iter().chain(counter.doorman.problem()).chain(calendar.problems()).chain(copies.problem())),
        }))
    };
    Router::new().route(STATUS_PATH, get(report))
}
