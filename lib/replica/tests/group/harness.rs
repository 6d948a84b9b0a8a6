//! A group in one process, over real sockets and files, and a record of what it acknowledged.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use platform::pinned_tls;
use replica::{Config, Machine, Replica, Role, StartError, Status, Unavailable};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::network::Network;
use crate::notebook::{Ailments, Command, Notebook};

const DEADLINE: Duration = Duration::from_secs(90);

pub const RARELY: u64 = 1 << 30;
pub const OFTEN: u64 = 256 << 10;

/// Rides in every note, and must never be seen on a disk.
pub const SECRET: &[u8] = b"what one phone counted. ";

#[derive(Clone)]
pub struct Group {
    pub size: usize,
    pub network: Network,
    pub ailments: Vec<Arc<Ailments>>,
    root: Arc<TempDir>,
    checkpoint_every_bytes: u64,
    replicas: Arc<[watch::Sender<Option<Replica<Notebook>>>]>,
    next_note: Arc<AtomicU64>,
    pub acknowledged: Arc<Mutex<BTreeSet<u64>>>,
}

impl Group {
    /// A group whose machines have not been started.
    pub async fn new(size: usize, checkpoint_every_bytes: u64) -> Self {
        let ours = tracing_subscriber::filter::Targets::new().with_target("replica", tracing::Level::INFO);
        let lines = tracing_subscriber::fmt().with_test_writer().finish();
        _ = tracing::subscriber::set_global_default(tracing_subscriber::layer::SubscriberExt::with(
            lines, ours,
        ));
        Self {
            size,
            network: Network::new(size).await,
            ailments: (0..size).map(|_| Arc::default()).collect(),
            root: Arc::new(TempDir::new().unwrap()),
            checkpoint_every_bytes,
            replicas: (0..size).map(|_| watch::Sender::new(None)).collect(),
            next_note: Arc::default(),
            acknowledged: Arc::default(),
        }
    }

    /// A group in which every machine votes and holds a few notes.
    pub async fn running(size: usize, checkpoint_every_bytes: u64) -> Self {
        let group = Self::new(size, checkpoint_every_bytes).await;
        group.start_all().await;
        group.write(0, 5).await;
        group.check_nothing_lost().await;
        group
    }

    pub fn name(&self, machine: usize) -> String {
        format!("m{machine}")
    }

    pub fn folder(&self, machine: usize) -> PathBuf {
        self.root.path().join(self.name(machine))
    }

    pub fn config(&self, me: usize) -> Config {
        let (tls_client, tls_server) = pinned_tls(&[7; 32]);
        let machine = |to| Machine { name: self.name(to), address: self.network.address(me, to) };
        Config {
            deployment: "test".into(),
            group: "notebook".into(),
            machines: (0..self.size).map(machine).collect(),
            me: self.name(me),
            folder: self.folder(me),
            sealing_key: [me as u8; 32].into(),
            program: String::new(),
            tls_client,
            tls_server,
            checkpoint_every_bytes: self.checkpoint_every_bytes,
        }
    }

    pub async fn start_with(&self, machine: usize, config: Config) -> Result<(), StartError> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        self.replicas[machine]
            .send_replace(Some(Replica::start(config, listener, self.ailments[machine].clone()).await?));
        self.network.set_listening(machine, Some(address));
        Ok(())
    }

    pub async fn start(&self, machine: usize) {
        self.start_with(machine, self.config(machine)).await.unwrap();
    }

    /// Starts whichever machines are down.
    pub async fn start_all(&self) {
        futures_util::future::join_all((0..self.size).filter(|m| !self.is_up(*m)).map(|m| self.start(m)))
            .await;
    }

    pub fn is_up(&self, machine: usize) -> bool {
        self.replicas[machine].borrow().is_some()
    }

    pub fn up(&self) -> Vec<usize> {
        (0..self.size).filter(|machine| self.is_up(*machine)).collect()
    }

    /// Stops the machines at once, and waits until they have let go of their folders.
    pub async fn kill(&self, machines: &[usize]) {
        for &machine in machines {
            self.network.set_listening(machine, None);
            self.replicas[machine].send_replace(None);
        }
        let unlocked =
            |machine: &usize| fs::File::open(self.folder(*machine)).is_ok_and(|it| it.try_lock().is_ok());
        self.until("the folders are unlocked", || machines.iter().all(unlocked)).await;
    }

    pub async fn kill_all(&self) {
        self.kill(&self.up()).await;
    }

    pub fn wipe(&self, machine: usize) {
        fs::remove_dir_all(self.folder(machine)).unwrap();
    }

    /// Copies the disk of a machine, which may be running. Its files are then copied one by one, and not at one instant.
    pub fn back_up(&self, machine: usize) -> TempDir {
        let backup = TempDir::new().unwrap();
        copy(&self.folder(machine), backup.path());
        backup
    }

    pub fn restore(&self, machine: usize, backup: &TempDir) {
        self.wipe(machine);
        copy(backup.path(), &self.folder(machine));
    }

    /// How many times the machine has given up on its files.
    pub fn set_aside(&self, machine: usize) -> usize {
        let names = fs::read_dir(self.folder(machine)).unwrap().map(|file| file.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("set-aside")).count()
    }

    pub fn replica(&self, machine: usize) -> Replica<Notebook> {
        self.replicas[machine].borrow().clone().expect("the machine is up")
    }

    pub fn status(&self, machine: usize) -> Status {
        self.replica(machine).status()
    }

    pub async fn until(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let began = Instant::now();
        while !holds() {
            self.check_deadline(began, what);
            sleep(Duration::from_millis(5)).await;
        }
    }

    fn check_deadline(&self, began: Instant, what: &str) {
        let statuses =
            || self.up().into_iter().map(|machine| (machine, self.status(machine))).collect::<Vec<_>>();
        assert!(began.elapsed() < DEADLINE, "gave up waiting until {what}: {:#?}", statuses());
    }

    /// The leader, and then the other machines.
    pub async fn by_role<const N: usize>(&self) -> [usize; N] {
        let mut leader = None;
        let leads = |machine: &usize| {
            matches!(self.status(*machine), Status { role: Role::Leader, in_touch: true, .. })
        };
        self.until("there is a leader", || {
            leader = self.up().into_iter().find(leads);
            leader.is_some()
        })
        .await;
        std::array::from_fn(|place| (leader.unwrap() + place) % self.size)
    }

    /// Waits until the machine reports that it cannot go on without `absent`.
    pub async fn until_waiting_for(&self, machine: usize, absent: usize) {
        let waits = |what: String| what.contains(&self.name(absent)) && what.contains("declare it lost");
        self.until("it waits", || self.status(machine).waiting_for.is_some_and(waits)).await;
    }

    /// Waits until exactly these machines vote, and all of them know it.
    pub async fn until_voters(&self, machines: &[usize]) {
        let names: BTreeSet<_> = machines.iter().map(|machine| self.name(*machine)).collect();
        let agrees = |status: Status| status.waiting_for.is_none() && status.voters.iter().eq(&names);
        self.until("the voters settle", || machines.iter().all(|machine| agrees(self.status(*machine))))
            .await;
    }

    /// Proposes one note, giving up at once if the machine is killed.
    pub async fn try_write(&self, machine: usize, bytes: usize) -> Result<(), Unavailable> {
        let mut slot = self.replicas[machine].subscribe();
        let replica = slot.borrow_and_update().clone().ok_or(Unavailable::Stopped)?;
        let number = self.next_note.fetch_add(1, Ordering::Relaxed);
        tokio::select! {
            reply = replica.propose(Command::Note(number, SECRET.repeat(bytes / SECRET.len()).into())) => reply?,
            _ = slot.changed() => return Err(Unavailable::Stopped),
        };
        self.acknowledged.lock().unwrap().insert(number);
        Ok(())
    }

    /// Has `count` notes of 10 KB acknowledged.
    pub async fn write(&self, machine: usize, count: usize) {
        for _ in 0..count {
            let began = Instant::now();
            while self.try_write(machine, 10_000).await.is_err() {
                self.check_deadline(began, "a note is acknowledged");
            }
        }
    }

    /// Writes until the machine has a checkpoint and has dropped the log that it now holds.
    pub async fn write_past_a_purge(&self, machine: usize) {
        let head = self.folder(machine).join("sealed/log/head");
        // The head grows with each new segment, and shrinks only at a purge.
        let (mut purges, mut size) = (0, 0);
        let began = Instant::now();
        self.write(machine, 50).await;
        while purges < 3 {
            self.check_deadline(began, "the log is purged");
            self.write(machine, 1).await;
            self.read(machine, |_| ()).await;
            let now = fs::metadata(&head).unwrap().len();
            purges += usize::from(now < size);
            size = now;
        }
    }

    /// Has a frozen part acknowledged.
    pub async fn freeze(&self, machine: usize, bytes: Vec<u8>) {
        let (command, began) = (Command::Freeze(bytes.into()), Instant::now());
        while self.replica(machine).propose(command.clone()).await.is_err() {
            self.check_deadline(began, "a part is acknowledged");
        }
    }

    /// Writes through every machine until dropped.
    pub fn load(&self) -> JoinSet<()> {
        let writer = |machine| {
            let group = self.clone();
            async move {
                loop {
                    _ = group.try_write(machine, 5_000).await;
                    sleep(Duration::from_millis(5)).await;
                }
            }
        };
        (0..self.size).chain(0..self.size).map(writer).collect()
    }

    /// Looks at the machine's state once it has everything committed so far.
    pub async fn read<T>(&self, machine: usize, look: impl FnOnce(&Notebook) -> T) -> T {
        let began = Instant::now();
        while self.replica(machine).barrier().await.is_err() {
            self.check_deadline(began, "a barrier passes");
        }
        self.replica(machine).read(look).unwrap()
    }

    /// Every machine that is up votes, holds every acknowledged note, and agrees on their order.
    /// No cold start but the first reported a loss.
    pub async fn check_nothing_lost(&self) {
        let acknowledged = self.acknowledged.lock().unwrap().clone();
        let mut previous: Vec<u64> = Vec::new();
        for machine in self.up() {
            let votes = || matches!(self.status(machine).role, Role::Follower | Role::Leader);
            self.until("the machine votes", votes).await;
            let look = |it: &Notebook| (it.lacks(&acknowledged), it.notes.clone(), it.cold_starts.clone());
            let (lacking, notes, cold_starts) = self.read(machine, look).await;
            assert_eq!(lacking, BTreeSet::new(), "machine {machine} lacks acknowledged notes");
            assert!(notes.starts_with(&previous), "machine {machine} has another history");
            assert!(
                cold_starts[1..].iter().all(|(_, loss)| loss.is_none()),
                "a loss was reported: {cold_starts:?}"
            );
            previous = notes;
        }
    }
}

/// Every file under `folder`, in order.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let inside = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let mut files: Vec<_> =
        inside.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// A running replica may rename a draft between the listing and the copy. Then the copy begins again, until the deadline.
fn copy(from: &Path, to: &Path) {
    let copy_file = |file: PathBuf| {
        let target = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::copy(&file, target).map(drop).map_err(|error| (file, error))
    };
    let began = Instant::now();
    while let Err((file, error)) = files(from).into_iter().try_for_each(copy_file) {
        let may_pass = error.kind() == std::io::ErrorKind::NotFound && began.elapsed() < DEADLINE;
        assert!(may_pass, "cannot copy {}: {error}", file.display());
        files(to).into_iter().for_each(|copied| fs::remove_file(copied).unwrap());
    }
}
