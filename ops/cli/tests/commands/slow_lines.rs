//! Transfers are timed by their progress, and callers allow what their callees may take.

use std::{fs, sync::Arc, time::Duration};

use deployment::{Role, Service};
use protocol::{Domain, Entry, Hash, Job, Slot, View, decode};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::Mutex,
    time::sleep,
};
use transport::{Bytes, Client, Method};

use crate::{
    running::persist,
    site::{PATIENCE, eventually},
    stage::Stage,
};

/// In bytes a second.
const NARROW_RATE: u32 = 100_000;

/// What is done to each piece that a server sends.
#[derive(Clone)]
enum Line {
    /// All connections share [`NARROW_RATE`]. It counts the bytes that it has carried.
    Narrow(Arc<Mutex<u32>>),
    Far(Duration),
}

impl Line {
    /// Has each node of `role`, whose settings are in `file`, reach `servers` over this line.
    fn lay(&self, stage: &Stage, role: Role, file: &str, servers: &[&str]) {
        let addresses = servers.iter().map(|name| stage.site.node(name).address(Service::Main));
        let ways = Vec::from_iter(
            addresses.map(|server| (server.clone(), stage.runtime.block_on(self.clone().to(server)))),
        );
        for name in stage.cluster.with_role(role).map(|process| &process.node().name) {
            let text = fs::read_to_string(stage.file(name, file)).unwrap();
            stage.restart_with(
                name,
                file,
                &ways.iter().fold(text, |text, (server, way)| text.replace(server, way)),
            );
        }
    }

    async fn to(self, server: String) -> String {
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let (line, server) = (self.clone(), server.clone());
                tokio::spawn(async move {
                    let mut far = TcpStream::connect(server).await?;
                    let ((mut asked, answered), (answers, mut requests)) = (near.split(), far.split());
                    tokio::select! {
                        ended = tokio::io::copy(&mut asked, &mut requests) => ended.map(drop),
                        ended = line.carry(answers, answered) => ended,
                    }
                });
            }
        });
        address
    }

    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> std::io::Result<()> {
        let mut piece = vec![0; 16 << 10];
        while let length @ 1.. = from.read(&mut piece).await? {
            match self {
                Self::Narrow(carried) => {
                    let mut carried = carried.lock().await;
                    sleep(Duration::from_secs(length as u64) / NARROW_RATE).await;
                    *carried += length as u32;
                }
                Self::Far(delay) => sleep(*delay).await,
            }
            to.write_all(&piece[..length]).await?;
        }
        Ok(())
    }
}

#[test]
fn a_relay_gets_a_model_whose_download_takes_over_half_a_minute() {
    let (stage, weights) = (Stage::serving("--fronts 3"), vec![7; 3_300_000]);
    Line::Narrow(Arc::default()).lay(&stage, Role::Relay, "relay.toml", &["front-1", "front-2", "front-3"]);
    fs::write(stage.site.path("weights"), &weights).unwrap();
    stage.insist("model publish --version 1 weights");
    let (deployment, path) = (stage.site.deployment(), format!("/v1/blobs/{}", Hash::of(&weights)));
    let (client, relay) = (Client::tls(deployment.tls().unwrap()), deployment.relays().unwrap().remove(0));
    stage.runtime.block_on(persist(async || {
        anyhow::Ok(client.call(Method::GET, &relay, &path, Bytes::new(), PATIENCE).await?.ok()?)
    }));
}

/// The download takes far longer than this test waits.
#[test]
fn a_download_on_a_slow_line_holds_up_no_checkpoint_and_no_receipt() {
    let (stage, carried) = (Stage::serving(""), Arc::default());
    Line::Narrow(Arc::clone(&carried)).lay(&stage, Role::Relay, "relay.toml", &["front-1"]);
    stage.check_in();
    fs::write(stage.site.path("weights"), vec![7; 40 << 20]).unwrap();
    stage.insist("model publish --version 1 weights");
    eventually(|| (*carried.blocking_lock() > 700_000).then_some(()).ok_or("no download has begun".into()));
    stage.skip_hours(1);
    let hour = Slot::at(stage.now());
    stage.runtime.block_on(persist(async || {
        anyhow::ensure!(stage.phones.check_in_by(0, "", stage.now()).await? >= hour, "the relay is behind");
        Ok(())
    }));
}

#[test]
fn a_relay_that_lacks_a_running_jobs_list_shows_no_offer_without_that_job() {
    assert_a_job_is_shown_with_a_list_of(30_000);
}

#[test]
fn a_relay_gets_a_list_whose_download_takes_over_half_a_minute() {
    assert_a_job_is_shown_with_a_list_of(110_000);
}

fn assert_a_job_is_shown_with_a_list_of(names: u32) {
    let stage = Stage::serving("");
    Line::Narrow(Arc::default()).lay(&stage, Role::Relay, "relay.toml", &["front-1"]);
    stage.insist("status");
    let sql = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1, start = 'next hour') \
               platform FROM check_ins GROUP BY 1";
    let start = Slot::at(stage.now()).plus(2);
    let mut job = query::compile("long", sql, &query::Schema::EXAMPLE.parse().unwrap(), start).unwrap();
    job.dimensions[0].domain = Domain::Names((0..names).map(|it| format!("{it:030}")).collect());
    let (deployment, job) = (stage.site.deployment(), Job { budget: None, ..job }.calibrated().unwrap());
    let api = deployment.api(front::api::Role::Engineer).unwrap();
    let id = stage.runtime.block_on(persist(async || api.create_job(&job).await)).summary.id;
    stage.runtime.block_on(stage.cluster.wait_until_planned(PATIENCE)).unwrap();
    stage.skip_hours(2);

    let (client, relay) = (Client::tls(deployment.tls().unwrap()), deployment.relays().unwrap().remove(0));
    let ledger = deployment.trust().unwrap().ledger;
    let view = stage.runtime.block_on(persist(async || {
        let answer = client.call(Method::GET, &relay, "/v1/view/0", Bytes::new(), PATIENCE).await?.ok()?;
        let view: View = decode(&answer.body)?;
        anyhow::ensure!(
            ledger.verify(&view.checkpoint, &tlog::Ed25519)?.time() >= start.time(),
            "the job has not begun"
        );
        Ok(view)
    }));
    assert!(matches!(decode(&view.offer.entry), Ok(Entry::Offer(offer)) if offer.jobs.contains(&id)));
}

#[test]
fn a_token_is_revoked_though_two_witnesses_are_over_a_second_away() {
    let stage = Stage::serving("");
    Line::Far(Duration::from_millis(1100)).lay(
        &stage,
        Role::Ledger,
        "ledger.toml",
        &["witness-1", "witness-2"],
    );
    stage.insist("token revoke reader");
    eventually(|| {
        stage
            .site
            .run("job list")
            .err()
            .filter(|it| it.contains("token was revoked"))
            .ok_or("it works".into())
    });
}

#[test]
fn each_command_works_at_once_though_two_witnesses_are_three_seconds_away() {
    let stage = Stage::serving("");
    Line::Far(Duration::from_secs(3)).lay(&stage, Role::Ledger, "ledger.toml", &["witness-1", "witness-2"]);
    stage.skip_hours(1);
    fs::write(stage.site.path("build"), "another build").unwrap();
    stage.site.ok("build publish build --commit two");
    stage.site.ok("token revoke reader");
    let mut logs = stage.cluster.with_role(Role::Ledger).map(|it| fs::read_to_string(it.log_path()).unwrap());
    assert!(!logs.all(|log| log.contains("it commits nothing")), "every replica's takeover was cut short");
}
