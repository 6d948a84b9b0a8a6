//! Four keepers, each a process of its own: this program, running only [`keeper_process`].

use std::{
    env,
    future::Future,
    net::TcpListener,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use register::{Keepers, Owner, PublicKey, Request, Seat, Server, Setup};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tempfile::TempDir;
use transport::Identity;

/// For a wait that should be short. It only keeps a failing test from hanging.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Cluster {
    pub seats: Vec<Seat>,
    /// They stay bound while a keeper is down, so that no other test can take its port. Calls to it then hang.
    listeners: Vec<TcpListener>,
    pub processes: Vec<Option<Child>>,
    root: TempDir,
}

pub fn keeper_seed(seat: usize) -> [u8; 32] {
    [100 + seat as u8; 32]
}

pub fn owner_seed(owner: Owner) -> [u8; 32] {
    [owner as u8; 32]
}

pub fn setup(seat: usize, seats: Vec<Seat>, folder: &Path) -> Setup {
    let owners =
        [Owner::Ledger, Owner::Aggregator, Owner::Issuer].map(|it| (it, PublicKey::of(&owner_seed(it))));
    Setup { folder: folder.into(), seed: keeper_seed(seat).into(), seats, owners: owners.into() }
}

pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("it never happened")
}

fn seats<'a>(addresses: impl Iterator<Item = &'a str>) -> Vec<Seat> {
    addresses
        .enumerate()
        .map(|(seat, it)| Seat { key: PublicKey::of(&keeper_seed(seat)), address: it.into() })
        .collect()
}

impl Cluster {
    /// With no keeper running yet.
    pub fn bound() -> Self {
        let listeners = Vec::from_iter((0..4).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
        let addresses = Vec::from_iter(listeners.iter().map(|it| it.local_addr().unwrap().to_string()));
        let seats = seats(addresses.iter().map(String::as_str));
        Self {
            seats,
            listeners,
            processes: (0..4).map(|_| None).collect(),
            root: tempfile::tempdir().unwrap(),
        }
    }

    pub async fn running() -> Self {
        let mut cluster = Self::bound();
        (0..4).for_each(|seat| cluster.start(seat));
        cluster.until_ready(&[0, 1, 2, 3]).await;
        cluster
    }

    pub fn folder(&self, seat: usize) -> PathBuf {
        self.root.path().join(seat.to_string())
    }

    pub fn keepers(&self, owner: Owner) -> Keepers {
        Keepers::of_owner(&self.seats, owner, &owner_seed(owner)).unwrap()
    }

    /// It dies with the thread that started it.
    pub fn start(&mut self, seat: usize) {
        let mut command = Command::new(env::current_exe().unwrap());
        let addresses = Vec::from_iter(self.seats.iter().map(|seat| seat.address.as_str())).join(" ");
        command
            .args(["--ignored", "--exact", "cluster::keeper_process", "--nocapture"])
            .stdout(Stdio::null());
        command.env("SEAT", seat.to_string()).env("ADDRESSES", addresses).env("FOLDER", self.folder(seat));
        command.stdin(OwnedFd::from(self.listeners[seat].try_clone().unwrap()));
        assert!(self.processes[seat].replace(command.spawn().unwrap()).is_none());
    }

    /// Runs it on a thread of this process, where reads of its file fail while `fails` says so. It cannot be stopped.
    pub fn start_with_reads_failing(&self, seat: usize, fails: impl Fn() -> bool + Send + 'static) {
        let (setup, listener) =
            (setup(seat, self.seats.clone(), &self.folder(seat)), self.listeners[seat].try_clone().unwrap());
        std::thread::spawn(move || {
            power_cut::fail_reads_of_this_thread_while(&setup.folder.join("registers"), move |_| fails())
                .unwrap();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(keep(setup, listener));
        });
    }

    pub fn kill(&mut self, seat: usize) {
        if let Some(mut process) = self.processes[seat].take() {
            assert!(
                process.try_wait().unwrap().is_none() || std::thread::panicking(),
                "keeper {seat} ended by itself"
            );
            _ = process.kill();
            process.wait().unwrap();
        }
    }

    pub fn signal(&self, seat: usize, signal: Signal) {
        kill_process(Pid::from_child(self.processes[seat].as_ref().unwrap()), signal).unwrap();
    }

    /// Until they have caught up on everything, which a peer can ask.
    pub async fn until_ready(&self, seats: &[usize]) {
        for &seat in seats {
            let peer = (seat + 1) % 4;
            let keepers = Keepers::of_owner(&self.seats, Owner::Ledger, &keeper_seed(peer)).unwrap();
            let is_ready =
                async || match keepers.call(seat, &Request::Join(peer as u8)).await.map(|it| it.outcome) {
                    Ok(register::Outcome::Summary(summary)) => summary.status == register::Status::Ready,
                    _ => false,
                };
            soon(async {
                while !is_ready().await {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            })
            .await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..4).for_each(|seat| self.kill(seat));
    }
}

#[tokio::test]
#[ignore = "other tests run it, as a keeper"]
async fn keeper_process() {
    let Ok(seat) = env::var("SEAT") else { return };
    set_parent_process_death_signal(Some(Signal::KILL)).unwrap();
    let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned().unwrap());
    let (seats, folder) = (seats(env::var("ADDRESSES").unwrap().split(' ')), env::var("FOLDER").unwrap());
    keep(setup(seat.parse().unwrap(), seats, folder.as_ref()), listener).await;
}

async fn keep(setup: Setup, listener: TcpListener) {
    listener.set_nonblocking(true).unwrap();
    let identity = Identity::of(setup.seed.bytes());
    let (server, work) = Server::open(setup).unwrap();
    tokio::spawn(work);
    match transport::serve_as(listener.try_into().unwrap(), identity, server.routes()).await {}
}
