//! The operator's powers: he starts and stops witnesses, swaps their disks, and carries every message.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{
    Router,
    extract::{Path, State},
    http::{Request, header::AUTHORIZATION},
    routing::any,
};
use tempfile::TempDir;
use tlog::Policy;
use tokio::{net::TcpListener, task::JoinHandle};
use transport::{Bytes, Client, HeaderMap, Method, PlainText, StatusCode};
use witness::Config;
use witness_client::{Cosignature, Error, LogKey, Witness};

use crate::common::{Branch, LOG_SEED, log, policy, signer};

pub const DEADLINE: Duration = Duration::from_secs(120);

/// The operator's hold on the traffic to one witness.
#[derive(Default)]
pub struct Wire {
    /// `None` while it is stopped or cut off.
    pub address: Option<String>,
    /// Given in place of any report.
    pub replay: Option<Bytes>,
    pub replayed: usize,
}

pub type Wires = Arc<[Mutex<Wire>; 4]>;

pub struct Rig {
    pub wires: Wires,
    pub root: TempDir,
    switchboards: Vec<String>,
    running: [Option<JoinHandle<anyhow::Result<()>>>; 4],
}

impl Rig {
    pub async fn new() -> Self {
        let wires = Wires::default();
        let mut switchboards = Vec::new();
        // Each has its witness's key for TLS, so that it can read and replay what passes.
        for index in 0..4 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            switchboards.push(listener.local_addr().unwrap().to_string());
            let router = Router::new().route("/{to}/{*path}", any(carry)).with_state(wires.clone());
            tokio::spawn(transport::serve_as(listener, transport::Identity::of(&[index; 32]), router));
        }
        Self { wires, root: tempfile::tempdir().unwrap(), switchboards, running: Default::default() }
    }

    /// All four are running, and have cosigned `size` entries of `branch`.
    pub async fn at(branch: &Branch, size: u64) -> Self {
        let mut rig = Self::new().await;
        for index in 0..4 {
            rig.start(index).await;
        }
        for index in 0..4 {
            rig.cosign_eventually(index, branch, size).await;
        }
        rig
    }

    pub fn address(&self, index: usize) -> String {
        format!("{}/{index}", self.switchboards[index])
    }

    pub fn config(&self, index: usize) -> Config {
        Config {
            segments_key: None,
            plain_text: PlainText::Refused,
            name: format!("w{index}"),
            seed: [index as u8; 32].into(),
            listen: "127.0.0.1:0".into(),
            folder: self.root.path().join(format!("w{index}")),
            clock_plan: None,
            policy: policy(),
            peers: (0..4).map(|peer| (format!("w{peer}"), self.address(peer))).collect(),
        }
    }

    /// The same key with no peers to answer to: a plain C2SP witness, which trusts its disk.
    pub fn lone_config(&self, index: usize) -> Config {
        let policy = Policy { witnesses: vec![signer(index).vkey()], quorum: 1, ..policy() };
        Config { policy, ..self.config(index) }
    }

    pub async fn start(&mut self, index: usize) {
        self.start_with(index, self.config(index)).await;
    }

    pub async fn start_with(&mut self, index: usize, config: Config) {
        self.stop(index).await;
        let listener = TcpListener::bind(&config.listen).await.unwrap();
        self.wires[index].lock().unwrap().address = Some(listener.local_addr().unwrap().to_string());
        self.running[index] = Some(tokio::spawn(witness::serve(config, keeper::routes, listener)));
        until(async || self.client(index).status().await.ok()).await;
    }

    /// Returns once the witness has let go of its folder.
    pub async fn stop(&mut self, index: usize) {
        self.wires[index].lock().unwrap().address = None;
        if let Some(task) = self.running[index].take() {
            task.abort();
            assert!(task.await.unwrap_err().is_cancelled());
            let folder = fs::File::open(self.config(index).folder).unwrap();
            until(async || folder.try_lock().ok()).await;
        }
    }

    pub fn state_file(&self, index: usize) -> PathBuf {
        self.config(index).folder.join("checkpoint")
    }

    pub fn disk(&self, index: usize) -> Option<Vec<u8>> {
        fs::read(self.state_file(index)).ok()
    }

    /// Stops a witness, and leaves it this state file, or no folder at all.
    pub async fn swap_disk(&mut self, index: usize, disk: Option<&[u8]>) {
        self.stop(index).await;
        match disk {
            Some(bytes) => fs::write(self.state_file(index), bytes).unwrap(),
            None => fs::remove_dir_all(self.config(index).folder).unwrap(),
        }
    }

    pub fn client(&self, index: usize) -> Witness {
        let client =
            client_of(index).with_token(log_key().token_for(&signer(index).vkey(), PlainText::Refused));
        Witness::new(client, &self.address(index), signer(index).vkey(), log().vkey())
    }

    pub async fn cosign(&self, index: usize, branch: &Branch, size: u64) -> Result<Cosignature, Error> {
        self.client(index).cosign(&branch.at(size), |old| Some(branch.proof(old, size))).await
    }

    pub async fn cosign_eventually(&self, index: usize, branch: &Branch, size: u64) -> Cosignature {
        until(async || self.cosign(index, branch, size).await.ok()).await
    }

    /// One request, with nothing checked.
    pub async fn raw(&self, index: usize, method: Method, path: &str, body: &str) -> transport::Response {
        let address = self.wires[index].lock().unwrap().address.clone().unwrap();
        client_of(index).call(method, &address, path, body.to_owned().into(), DEADLINE).await.unwrap()
    }
}

pub fn client_of(index: usize) -> Client {
    Client::to(signer(index).vkey().public_key())
}

pub fn log_key() -> LogKey {
    LogKey::new(&LOG_SEED.into())
}

async fn carry(
    State(wires): State<Wires>,
    Path((to, path)): Path<(usize, String)>,
    method: Method,
    headers: HeaderMap,
    body: Bytes,
) -> Result<(StatusCode, Bytes), StatusCode> {
    let address = {
        let mut wire = wires[to].lock().unwrap();
        if let Some(answer) = wire.replay.clone().filter(|_| path.starts_with("report/")) {
            wire.replayed += 1;
            return Ok((StatusCode::OK, answer));
        }
        wire.address.clone().ok_or(StatusCode::BAD_GATEWAY)?
    };
    let mut request = Request::builder().method(method).uri(format!("/{path}"));
    if let Some(token) = headers.get(AUTHORIZATION) {
        request = request.header(AUTHORIZATION, token);
    }
    let answer = client_of(to).send(&address, request.body(body).unwrap(), DEADLINE).await;
    answer.map(|answer| (answer.status, answer.body)).map_err(|_| StatusCode::BAD_GATEWAY)
}

pub async fn serve(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(transport::serve(listener, router));
    address
}

pub async fn until<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(started.elapsed() < DEADLINE, "gave up waiting");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub fn is_awaiting_peers(outcome: &Result<Cosignature, Error>) -> bool {
    matches!(outcome, Err(Error::Refused(problem)) if problem.code == "awaiting_peers")
}
