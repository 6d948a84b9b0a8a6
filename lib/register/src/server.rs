//! A [`Keeper`] with its file and its route. All requests that wait share one sync.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::{pending, ready},
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, RwLock},
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{Router, body::Body, extract::State, http, response::IntoResponse, routing::post};
use futures_util::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use platform::Seed;
use tokio::{
    sync::{Notify, watch},
    task::{JoinHandle, spawn_blocking},
};
use transport::{Bytes, Problem, StatusCode, read_body};

use crate::{
    Ancestry, Answer, Call, Change, Condition, DecodeError, Disk, Draft, Keeper, Keepers, Keys, List,
    Machine, Message, Name, Outcome, Owner, ProcessId, PublicKey, Request, Seat, Status, Stored, Vote,
    client::PATH,
    disk::{
        EntriesLost,
        scrub::{Synced, keep_scrubbing},
    },
    link::{LinkKey, MAC_HEADER, Sender},
    wire::MAX_MESSAGE_BYTES,
};

/// No register takes more than 320 bytes of one.
const MAX_SUMMARY_BYTES: usize = crate::MAX_REGISTERS * 320;
const BODY_TIMEOUT: Duration = Duration::from_secs(20);
/// The file is written anew when it has doubled, within these bounds. Until then, the new entries are in memory too.
const MIN_GROWTH_BYTES: u64 = 16 << 20;
const MAX_GROWTH_BYTES: u64 = 128 << 20;
const RETRY_DISK_AFTER: Duration = Duration::from_secs(1);
const REPORT_JOIN_EVERY: Duration = Duration::from_secs(60);

/// What a keeper is told.
pub struct Setup {
    /// Where its file is. The caller has locked it.
    pub folder: PathBuf,
    /// Its secret key, whose public half is that of one of `seats`.
    pub seed: Seed,
    /// All keepers, itself included.
    pub seats: Vec<Seat>,
    /// Whose registers it keeps. All keepers must list the same, since one cannot copy what it cannot check.
    pub owners: BTreeMap<Owner, PublicKey>,
}

/// A keeper's process. Clones are the same one.
#[derive(Clone)]
pub struct Server(Arc<Shared>);

struct Shared {
    seat: usize,
    seed: Seed,
    senders: RwLock<Vec<(Sender, LinkKey)>>,
    memory: Mutex<Memory>,
    has_changes: Notify,
    /// How many of the changes that were made are on the disk. What was read at the start counts as the first.
    synced: watch::Sender<u64>,
    /// The file that has them.
    file: watch::Sender<Option<Synced>>,
    disk_problem: watch::Sender<Option<String>>,
}

struct Memory {
    keeper: Keeper,
    owners: BTreeMap<Owner, PublicKey>,
    ancestry: Ancestry,
    unwritten: Vec<Change>,
    changes_made: u64,
}

impl Server {
    /// Opens the file, which blocks. The future writes it, and catches up from the peers. Nothing is answered unless it runs.
    /// A disk that cannot be written, now or later, only makes answers wait.
    pub fn open(setup: Setup) -> Result<(Self, impl Future<Output = Infallible> + Send)> {
        let Setup { folder, seed, seats, owners } = setup;
        let (own, keys) = (PublicKey::of(seed.bytes()), Keys::public(owners.clone()));
        let seat = seats
            .iter()
            .position(|seat| seat.key == own)
            .context("this keeper's key is in none of the seats")?;
        let peers = Keepers::new(MAX_SUMMARY_BYTES, &seats, keys.clone(), seed.bytes())?;
        let found = Disk::read_if_readable(&folder).with_context(|| folder.display().to_string())?;
        let stored = found.map(|found| noting_damage(&folder, found));
        let disk = stored.as_ref().map(|stored| Disk::create(&folder, stored));
        let keeper =
            Keeper::start(peers.seats(), seat, keys, ProcessId::generate(), stored.unwrap_or_default());
        let senders = (owners.iter().map(|(owner, key)| (Sender::Owner(*owner), *key)))
            .chain(seats.iter().enumerate().map(|(seat, it)| (Sender::Peer(seat), it.key)));
        let link = |(sender, key)| Some((sender, LinkKey::from_sender(seed.bytes(), key)?));
        let senders =
            senders.map(link).collect::<Option<_>>().context("an owner's key is not a sound Ed25519 key")?;
        let server = Self(Arc::new(Shared {
            seat,
            seed,
            senders: RwLock::new(senders),
            memory: Mutex::new(Memory {
                keeper,
                owners,
                ancestry: Ancestry::default(),
                unwritten: Vec::new(),
                changes_made: 1,
            }),
            has_changes: Notify::new(),
            synced: watch::Sender::new(disk.as_ref().is_some_and(Result::is_ok).into()),
            file: watch::Sender::new(None),
            disk_problem: watch::Sender::new(None),
        }));
        let running = server.clone();
        Ok((server, async move {
            let disk = match disk {
                Some(disk) => disk,
                None => running.read_later(&folder, &peers).await,
            };
            running.run(folder, disk, peers).await
        }))
    }

    /// `POST /register`, for the owners and the peers.
    pub fn routes(&self) -> Router {
        Router::new().route(PATH, post(serve)).with_state(self.clone())
    }

    /// Keeps one more owner's registers from now on. An owner that it knows keeps its key, and an unsound key is ignored.
    pub fn admit(&self, owner: Owner, key: PublicKey) {
        let Memory { keeper, owners, .. } = &mut *self.memory();
        if let Some(link) =
            LinkKey::from_sender(self.0.seed.bytes(), key).filter(|_| !owners.contains_key(&owner))
        {
            owners.insert(owner, key);
            keeper.learn_keys(Keys::public(owners.clone()));
            self.0.senders.write().expect("no holder panics").push((Sender::Owner(owner), link));
        }
    }

    /// Its vote in one register, which may not be synced yet.
    pub fn voted(&self, name: Name) -> Option<Vote> {
        self.memory().keeper.stored().state(name).voted()
    }

    /// All the entries under that vote. No other request is served meanwhile, so it suits only a short list.
    pub fn entries(&self, name: Name) -> io::Result<Vec<Bytes>> {
        Ok(self.memory().keeper.stored().entries(name)?.unwrap_or_default())
    }

    /// How far it has caught up.
    pub fn status(&self) -> Status {
        self.memory().keeper.status()
    }

    /// Why answers are waiting for the disk, while they are.
    pub fn disk_problem(&self) -> watch::Receiver<Option<String>> {
        self.0.disk_problem.subscribe()
    }

    /// Answers once all that the answer could depend on is synced.
    pub async fn answer(&self, request: Request) -> Answer {
        // Its file may not have been read yet.
        self.until_synced(1).await;
        let (answer, changes_made) = self.change(|keeper, ancestry| ancestry.handle(keeper, request));
        self.until_synced(changes_made).await;
        answer
    }

    async fn until_synced(&self, changes: u64) {
        if *self.0.synced.borrow() < changes {
            self.0
                .synced
                .subscribe()
                .wait_for(|synced| *synced >= changes)
                .await
                .expect("we hold the sender");
        }
    }

    /// Every keeper's reads may fail together, and for only a moment. So it gives its file up only once it has heard from a keeper
    /// in each quorum, which answer only after they have read their own.
    async fn read_later(&self, folder: &Path, peers: &Keepers) -> io::Result<Disk> {
        self.0.disk_problem.send_replace(Some("its file cannot be read".into()));
        tracing::warn!("cannot read the registers in {}, and answers wait", folder.display());
        let stored = loop {
            let may_give_up = self.enough_peers(peers, &Request::Lineage, |_| true).await;
            let path = folder.to_owned();
            let read =
                move || if may_give_up { Disk::read(&path).map(Some) } else { Disk::read_if_readable(&path) };
            match blocking(move || read().map_err(io::Error::other)).await {
                Ok(Some(found)) => break noting_damage(folder, found),
                Ok(None) => {}
                Err(why) => _ = self.0.disk_problem.send_replace(Some(why.to_string())),
            }
            tokio::time::sleep(RETRY_DISK_AFTER).await;
        };
        let Memory { keeper, owners, .. } = &mut *self.memory();
        *keeper = Keeper::start(
            peers.seats(),
            self.0.seat,
            Keys::public(owners.clone()),
            ProcessId::generate(),
            stored,
        );
        Err(io::Error::other("its file is to be written anew"))
    }

    /// Whether some old entries cannot be read here, and can at the peers. Their reads may be failing too, and only for a moment.
    async fn peers_can_read_more(&self, peers: &Keepers) -> bool {
        let stored = self.memory().keeper.stored().clone();
        let Ok(Some((name, span))) = spawn_blocking(move || stored.first_unreadable()).await else {
            return false;
        };
        let ours = self.voted(name).map(|vote| vote.ballot);
        let suffices = |outcome| match outcome {
            // Each of the issuer's ballots begins a list that replaces the last.
            Outcome::Entries(Some(vote), _) if name == Name::ISSUER && Some(vote.value.ballot) > ours => true,
            Outcome::Entries(_, page) => List::default().stage_if_wanted(page, &[span]).is_some(),
            _ => false,
        };
        self.enough_peers(peers, &Request::Fetch(name, span), suffices).await
    }

    /// Whether a keeper in each quorum answers `request` as is `wanted`.
    async fn enough_peers(
        &self,
        peers: &Keepers,
        request: &Request,
        wanted: impl Fn(Outcome) -> bool,
    ) -> bool {
        let (seats, needed) = (peers.seats().count(), peers.seats().meeting_every_quorum());
        let others = (0..seats).filter(|seat| *seat != self.0.seat);
        let calls = FuturesUnordered::from_iter(others.map(|seat| peers.call(seat, request)));
        let answers =
            calls.filter_map(|answer| ready(answer.is_ok_and(|it| wanted(it.outcome)).then_some(())));
        answers.take(needed).count().await == needed
    }

    fn change<T>(&self, change: impl FnOnce(&mut Keeper, &mut Ancestry) -> T) -> (T, u64) {
        let Memory { keeper, ancestry, unwritten, changes_made, .. } = &mut *self.memory();
        let (result, changes) = (change(keeper, ancestry), keeper.take_changes());
        if !changes.is_empty() {
            *changes_made += changes.len() as u64;
            unwritten.extend(changes);
            self.0.has_changes.notify_one();
        }
        (result, *changes_made)
    }

    /// A keeper whose old entries can be read only at its peers starts again in place, as a new process with no lineage.
    async fn run(&self, folder: PathBuf, mut disk: io::Result<Disk>, peers: Keepers) -> Infallible {
        loop {
            let joining = async { tokio::join!(self.catch_up(&peers), self.learn_lineages(&peers)) };
            let lost = tokio::select! {
                biased;
                lost = self.keep_writing(&folder, disk, &peers) => lost,
                never = joining.then(|_| pending()) => return never,
                never = keep_scrubbing(&self.0.file, || self.0.has_changes.notify_one()) => return never,
            };
            tracing::warn!("{lost} in {}, and will be copied from the other keepers", folder.display());
            self.change(|keeper, ancestry| {
                (*keeper, *ancestry) = (keeper.without_archives(ProcessId::generate()), Ancestry::default());
            });
            disk = Err(io::Error::other("the file is damaged"));
        }
    }

    /// Each peer is asked once, and nothing waits for it. Without these, a writer must have counted this process's sources.
    async fn learn_lineages(&self, peers: &Keepers) {
        let learn = async |seat| {
            if let Ok(answer) = peers.call(seat, &Request::Lineage).await {
                self.memory().ancestry.learn(answer);
            }
        };
        join_all((0..peers.seats().count()).filter(|seat| *seat != self.0.seat).map(learn)).await;
    }

    async fn catch_up(&self, peers: &Keepers) {
        let mut driver = peers.drive(self.clone());
        let is_ready = |server: &Self| (server.status() == Status::Ready).then_some(());
        while tokio::time::timeout(REPORT_JOIN_EVERY, driver.until(is_ready)).await.is_err() {
            let problems =
                Vec::from_iter(driver.problems().map(|(seat, problem)| format!("seat {seat}: {problem}")));
            tracing::warn!(
                "the registers wait for other keepers, which must know the same owners' keys; {}",
                problems.join("; ")
            );
        }
    }

    /// A failed sync may have lost any write before it. Memory still has them all, so the file is then written anew.
    async fn keep_writing(&self, folder: &Path, mut disk: io::Result<Disk>, peers: &Keepers) -> EntriesLost {
        loop {
            let error = match disk {
                Ok(disk) => self.append_and_compact(folder, disk).await,
                Err(error) => error,
            };
            self.0.file.send_replace(None);
            if error.get_ref().is_some_and(|cause| cause.is::<EntriesLost>())
                && self.peers_can_read_more(peers).await
            {
                return EntriesLost;
            }
            if self.0.disk_problem.send_replace(Some(error.to_string())).is_none() {
                tracing::error!(
                    "cannot write the registers in {}, and answers wait: {error}",
                    folder.display()
                );
            }
            tokio::time::sleep(RETRY_DISK_AFTER).await;
            let ((_, snapshot, changes_made), folder) = (self.take_unwritten(true), folder.to_owned());
            disk = blocking(move || Disk::create(&folder, &snapshot)).await;
            if disk.is_ok() {
                self.0.disk_problem.send_replace(None);
                self.0.synced.send_replace(changes_made);
            }
        }
    }

    /// Returns only with an error. Appends go on while a draft is written.
    async fn append_and_compact(&self, folder: &Path, mut disk: Disk) -> io::Error {
        let mut compact_at = self.take_up(&disk);
        let mut drafting: Option<(JoinHandle<io::Result<Draft>>, Vec<Change>)> = None;
        loop {
            self.0.file.send_replace(Some(disk.synced()));
            self.0.has_changes.notified().await;
            let is_due = drafting.is_none() && (disk.length() >= compact_at || disk.has_rotted());
            let (changes, snapshot, changes_made) = self.take_unwritten(is_due);
            let written = if let Some((draft, mut since)) = drafting.take_if(|(draft, _)| draft.is_finished())
            {
                since.extend(changes);
                let draft = draft.await.map_err(io::Error::other);
                blocking(move || draft??.install(&since))
                    .await
                    .inspect(|disk| compact_at = self.take_up(disk))
            } else {
                if let Some((_, since)) = &mut drafting {
                    since.extend(changes.iter().cloned());
                } else if is_due {
                    let folder = folder.to_owned();
                    drafting = Some((spawn_blocking(move || Draft::write(&folder, &snapshot)), Vec::new()));
                }
                match changes.is_empty() {
                    true => Ok(disk),
                    false => blocking(move || disk.append(&changes).map(|()| disk)).await,
                }
            };
            disk = match written {
                Ok(disk) => disk,
                Err(error) => {
                    // The next draft has the same name.
                    if let Some((draft, _)) = drafting {
                        _ = draft.await;
                    }
                    return error;
                }
            };
            self.0.synced.send_replace(changes_made);
        }
    }

    /// Leaves the old entries to a file that has just been written. Returns the length at which to write the next.
    fn take_up(&self, disk: &Disk) -> u64 {
        self.memory().keeper.share_archives(disk.archives());
        // All keepers' files grow alike. Each seat waits a little longer than the last, so that a quorum is seldom slowed at once.
        disk.length() + disk.length().clamp(MIN_GROWTH_BYTES, MAX_GROWTH_BYTES) * (8 + self.0.seat as u64) / 8
    }

    /// Also a snapshot that includes them, if that is wanted, and how many changes there have then been.
    fn take_unwritten(&self, with_snapshot: bool) -> (Vec<Change>, Stored, u64) {
        let mut memory = self.memory();
        let snapshot = if with_snapshot { memory.keeper.stored().clone() } else { Stored::default() };
        (std::mem::take(&mut memory.unwritten), snapshot, memory.changes_made)
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.0.memory.lock().expect("no holder panics")
    }
}

impl Machine for Server {
    fn next_call(&mut self) -> Option<Call> {
        self.change(|keeper, _| keeper.next_call()).0
    }

    fn on_answer(&mut self, call: Call, answer: Option<Answer>) {
        self.change(|keeper, ancestry| ancestry.on_answer(keeper, call, answer));
    }
}

async fn serve(
    State(server): State<Server>,
    request: http::Request<Body>,
) -> Result<impl IntoResponse, Problem> {
    let refuse = |code, detail| Problem::new(StatusCode::UNAUTHORIZED, code, detail);
    let (http::request::Parts { headers, .. }, body) = request.into_parts();
    let known = server
        .0
        .senders
        .read()
        .expect("no holder panics")
        .iter()
        .find(|(_, key)| key.is_shown(&headers))
        .cloned();
    let (sender, key) = known.ok_or_else(|| {
        refuse(
            "wrong_token",
            "this keeper does not know that token; check its key and address, and the owners that it lists",
        )
    })?;
    let body = read_body(body, MAX_MESSAGE_BYTES, BODY_TIMEOUT).await?;
    let mac = key.check_request(&headers, &body);
    let mac = mac.ok_or_else(|| refuse("wrong_mac", "the request is not as the token's holder sent it"))?;
    let request = Request::decode(&body).map_err(|error| match error {
        DecodeError::Newer(_) => Problem::bad_request("newer_version", error),
        DecodeError::Malformed => Problem::bad_request("malformed", error),
    })?;
    if !sender.may_make(&request) {
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "wrong_role",
            "this token may not make that request",
        ));
    }
    let answer = server.answer(request).await.encode();
    Ok(([(MAC_HEADER, key.sign_answer(&mac, &answer))], answer))
}

fn noting_damage(folder: &Path, (stored, condition): (Stored, Condition)) -> Stored {
    if condition == Condition::Damaged {
        tracing::warn!(
            "the registers in {} are damaged, and will be copied from the other keepers",
            folder.display()
        );
    }
    stored
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    spawn_blocking(work).await.map_err(io::Error::other)?
}
