//! The copies of the register that the ledger's replicas and the witnesses keep, so that the issuer can lose its disk and
//! forget nobody. Every line goes to all of them. The files only grow, so this needs no leader and no votes.
//!
//! **Invariant.** A request is answered only once its line is on our disk, and on those of *all* the replicas or of a quorum
//! of the witnesses. An issuer that starts answers nothing until it has read most of the replicas *and* such a quorum.
//!
//! So it reads every line that was ever answered, though its own disk, a minority of the replicas' and one witness's are all
//! old or empty. If all the replicas had the line, the majority that it reads includes one with a good disk. Otherwise three
//! witnesses had it, and the three that it reads include two of those, of which only one may have forgotten, or lie. A bad
//! disk counts as good again once the issuer with the highest term has refilled it, since that had read every such line.
//!
//! A majority of the replicas would not do for an answer, since two majorities may share only the one that has forgotten.
//!
//! **Fence.** Every request carries the issuer's [`FencingToken`]. A keeper puts the highest that it has seen on its disk before it
//! answers, and refuses all lower ones. So of two issuers, take the one with the lower term, and any line that it answers.
//! As above, a keeper with a good disk both held that line for it and was read by the other. It did so in that order, or it
//! would have refused. So the issuer with the higher term knows the line, whichever started first. Listings are refused
//! too, or a replaced issuer could answer a line because a later one had spread it.
//!
//! That holds however terms are chosen. An issuer raises its term only while it starts, and then reads everything again.
//! So the last to start takes over, and one that is shut out stays so until it is restarted. One that has lost keepers to
//! another that never finished starting [starts again](Copies::until_hindered) by itself, and answers nothing from before.
//!
//! A witness keeps a [tag](crate::tags) after each line, so that it can make none up.
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /v1/registers` | Each file's length |
//! | `GET /v1/registers/{name}/{at}` | A page of its lines, from byte `at` |
//! | `PUT /v1/registers/{name}/{at}` | Answers once those lines are on that replica's disk |
//! | `DELETE /v1/registers-before/{day}` | Removes the files of earlier runs |
//!
//! Each ends in `?term={term}`, and a lower term is answered with 409 and the higher one.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::pending,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::{
    TryStreamExt,
    future::{join_all, select_all},
    stream::FuturesUnordered,
};
use platform::{FencingToken, IssuanceLog, RegisterName};
use protocol::{Day, decode};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::{Instant, sleep, timeout_at},
};
use transport::{Bytes, Client, Method, Problem, Replicas};

use crate::{WitnessLink, tags::Tags};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A replica that has lost its disk says so in no way.
const CHECK_EVERY: Duration = Duration::from_secs(5);
/// How long a line waits for the replicas before the witnesses will do. They are other parties' machines.
const LEDGER_PATIENCE: Duration = Duration::from_millis(500);
/// How long another issuer has to finish starting, once a replica has refused us for its sake.
const RIVAL_PATIENCE: Duration = Duration::from_secs(10);
const WARN_EVERY: Duration = Duration::from_secs(60);
/// How many characters of a keeper's error are logged.
const MAX_QUOTED: usize = 300;

type Lengths = BTreeMap<RegisterName, u64>;

pub struct Copies {
    pub files: Arc<IssuanceLog>,
    ledger: Keepers,
    witnesses: Keepers,
    /// The number of the last commit to our own disk, and the first day that it keeps. The files that we started with
    /// are commit 1.
    own: watch::Sender<(u64, Day)>,
    /// Held while lines from another are added to our files.
    taking: Arc<Mutex<()>>,
    term: watch::Sender<FencingToken>,
    /// False during a start, which is the only time at which `term` rises.
    caught_up: AtomicBool,
    /// Whether a read of our own files has failed since they were last opened.
    is_damaged: AtomicBool,
}

/// A commit to our own disk.
#[derive(Clone, Copy)]
pub struct Commit {
    number: u64,
    /// Its requests were judged by what we read in this term.
    term: FencingToken,
}

/// The ledger's replicas, or the witnesses.
struct Keepers {
    all: Vec<Keeper>,
    /// How many must hold a line.
    quorum: usize,
    /// For each, the last commit that it holds, or 0 if its last call failed.
    held: watch::Sender<Vec<u64>>,
}

struct Keeper {
    client: Client,
    address: String,
    prefix: String,
    /// Only for a witness, which may be another party's.
    tags: Option<Tags>,
    term: watch::Receiver<FencingToken>,
    /// The highest term for whose sake it has refused us.
    rival: watch::Sender<FencingToken>,
    /// Whether the last page that it gave had tags that none of our keys made.
    has_foreign_tags: AtomicBool,
}

impl Copies {
    pub fn new(
        files: IssuanceLog,
        replicas: &Replicas,
        witnesses: Vec<(&WitnessLink, Client)>,
        tags: &Tags,
        quorum: usize,
    ) -> Self {
        let term = watch::Sender::new(FencingToken::default().next());
        let replica = |at: &String| Keeper::new(replicas.client().clone(), at, None, term.subscribe());
        let ledger = replicas.addresses().iter().map(replica);
        let witness = |(link, client): (&WitnessLink, Client)| {
            let client = client.with_response_limit(IssuanceLog::PAGE_BYTES);
            Keeper::new(client, &link.address, Some(tags.clone()), term.subscribe())
        };
        Self {
            files: files.into(),
            ledger: Keepers::new(ledger.collect(), replicas.addresses().len()),
            witnesses: Keepers::new(witnesses.into_iter().map(witness).collect(), quorum),
            own: watch::Sender::new((1, Day(0))),
            taking: Arc::default(),
            term,
            caught_up: AtomicBool::new(false),
            is_damaged: AtomicBool::new(false),
        }
    }

    /// Notes a commit to our own disk.
    pub fn announce(&self, first_day: Day) -> Commit {
        self.own.send_modify(|own| *own = (own.0 + 1, first_day));
        Commit { number: self.own.borrow().0, term: *self.term.borrow() }
    }

    /// Resolves once all the replicas, or a quorum of the witnesses, hold that commit and all before it. False if we have started
    /// again since, because another issuer may have answered the same accounts in between.
    pub async fn hold(&self, Commit { number: commit, term }: Commit) -> bool {
        let witnesses = async {
            if self.ledger.take_lines() {
                sleep(LEDGER_PATIENCE).await;
            }
            self.witnesses.hold(commit).await;
        };
        tokio::select! { () = self.ledger.hold(commit) => {}, () = witnesses => {} }
        *self.term.borrow() == term
    }

    /// Whether we have caught up, and the replicas or the witnesses take our lines.
    pub fn are_kept(&self) -> bool {
        self.ledger.take_lines() || self.witnesses.take_lines()
    }

    /// Whether another issuer has taken over, so that neither the replicas nor the witnesses will hold our lines again.
    pub fn is_shut_out(&self) -> bool {
        let term = *self.term.borrow();
        self.caught_up.load(SeqCst) && self.ledger.rival().min(self.witnesses.rival()) > term
    }

    /// Whether we cannot start, because too many witnesses hold lines that were tagged with a key which our file lacks.
    pub fn lacks_a_key(&self) -> bool {
        let Keepers { all, quorum, .. } = &self.witnesses;
        !self.caught_up.load(SeqCst)
            && all.iter().filter(|it| !it.has_foreign_tags.load(SeqCst)).count() < *quorum
    }

    /// Shuts out every earlier issuer, and takes what we lack from the others. It fails only if our own disk does.
    ///
    /// Nothing may be committed or supplied meanwhile.
    pub async fn catch_up(&self) -> io::Result<()> {
        let rival = || self.ledger.rival().max(self.witnesses.rival());
        self.caught_up.store(false, SeqCst);
        for keepers in [&self.ledger, &self.witnesses] {
            keepers.held.send_modify(|held| held.fill(0));
        }
        if self.is_damaged.swap(false, SeqCst) {
            // A commit from before may lose its lines here, so it must not be answered.
            self.term.send_modify(|term| *term = term.next());
            let files = self.files.clone();
            spawn_blocking(move || files.reopen()).await??;
        }
        loop {
            // On our own disk first, so that the next start outranks this one whatever the clock says, and whoever is down.
            let (files, term) = (self.files.clone(), *self.term.borrow());
            if let Err(earlier) = spawn_blocking(move || files.admit(term)).await?? {
                self.term.send_replace(earlier.next());
                continue;
            }
            let outranked = async {
                while rival() <= term {
                    sleep(RETRY_PAUSE).await;
                }
            };
            tokio::select! { read = self.read_all() => read?, () = outranked => {} }
            if rival() <= term {
                self.caught_up.store(true, SeqCst);
                return Ok(());
            }
            sleep(RETRY_PAUSE).await;
            self.term.send_replace(rival().next());
        }
    }

    async fn read_all(&self) -> io::Result<()> {
        self.read_ledger().await?;
        self.read_witnesses().await
    }

    /// Resolves when we should [catch up](Self::catch_up) again: another issuer has taken a replica from us and has not taken
    /// over, and enough keepers answer for a start. An issuer calls the replicas first, so no witness's word is needed.
    pub async fn until_hindered(&self) {
        loop {
            let is_refused = self.ledger.rival() > *self.term.borrow() && !self.is_shut_out();
            if !is_refused {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            sleep(RIVAL_PATIENCE).await;
            // The witnesses come last, so that their word on whether the other has taken over is fresh.
            if 2 * self.ledger.answering().await > self.ledger.all.len()
                && self.witnesses.answering().await >= self.witnesses.quorum
                && !self.is_shut_out()
            {
                return;
            }
        }
    }

    /// Resolves when we should catch up again because our own files are damaged, while the others still have those lines.
    pub async fn until_damaged(&self) {
        let mut scrubbed_at = Instant::now();
        while !self.is_damaged.load(SeqCst) || self.is_shut_out() {
            sleep(RETRY_PAUSE).await;
            if scrubbed_at.elapsed() >= CHECK_EVERY {
                let files = self.files.clone();
                self.is_damaged
                    .fetch_or(spawn_blocking(move || files.finds_damage()).await.unwrap_or(false), SeqCst);
                scrubbed_at = Instant::now();
            }
        }
    }

    /// For `tally status`: who lacks lines, although enough others have them.
    pub fn problem(&self) -> Option<String> {
        let lacking = Vec::from_iter(self.ledger.lacking().chain(self.witnesses.lacking()));
        (self.are_kept() && !lacking.is_empty())
            .then(|| format!("its register has no whole copy at {}; its log says why", lacking.join(", ")))
    }

    /// Keeps every replica and witness supplied. Each has its own loop, so a frozen one delays nothing.
    pub async fn supply(&self) -> Infallible {
        let supply_one = async |(keepers, index): (&Keepers, usize)| {
            let mut quiet_until = Instant::now();
            loop {
                let Err(why) = self.supply_until_failure(keepers, index).await;
                // A witness chooses how often it fails, and with what words. It must not fill our disk with them.
                if Instant::now() >= quiet_until {
                    quiet_until = Instant::now() + WARN_EVERY;
                    let (address, why) = (&keepers.all[index].address, format!("{why:#}"));
                    tracing::warn!("{address} takes no copy of the register: {why:.MAX_QUOTED$}");
                }
                keepers.note(index, 0);
                if self.is_shut_out() {
                    return pending().await;
                }
                sleep(RETRY_PAUSE).await;
            }
        };
        let all = [&self.ledger, &self.witnesses].into_iter();
        let all = all.flat_map(|keepers| (0..keepers.all.len()).map(move |index| (keepers, index)));
        select_all(Vec::from_iter(all).into_iter().map(|it| Box::pin(supply_one(it)))).await.0
    }

    /// Reads every replica that answers, until those are a majority.
    async fn read_ledger(&self) -> io::Result<()> {
        loop {
            let (replicas, mut read) = (&self.ledger.all, 0);
            for (replica, lengths) in
                replicas.iter().zip(join_all(replicas.iter().map(Keeper::lengths)).await)
            {
                if let Ok(lengths) = lengths {
                    read += usize::from(self.take(replica, lengths).await?);
                }
            }
            if 2 * read > replicas.len() {
                return Ok(());
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Reads them all at once, so that a slow one delays nothing, until a quorum have given all that they have.
    async fn read_witnesses(&self) -> io::Result<()> {
        let read_one = async |witness: &Keeper| loop {
            if let Ok(lengths) = witness.lengths().await
                && self.take(witness, lengths).await?
            {
                return io::Result::Ok(());
            }
            sleep(RETRY_PAUSE).await;
        };
        let mut reading = FuturesUnordered::from_iter(self.witnesses.all.iter().map(read_one));
        for _ in 0..self.witnesses.quorum {
            reading.try_next().await?;
        }
        // One of the others may have left a write under way.
        drop(reading);
        drop(self.taking.lock().await);
        Ok(())
    }

    /// Returns whether that keeper gave all that it had.
    async fn take(&self, keeper: &Keeper, theirs: Lengths) -> io::Result<bool> {
        for (name, length) in theirs {
            while self.files.length(name) < length {
                let (files, at) = (self.files.clone(), self.files.length(name));
                let Some(lines) = keeper.read(name, at).await else { return Ok(false) };
                let turn = self.taking.clone().lock_owned().await;
                spawn_blocking(move || {
                    let _turn = turn;
                    files.append(name, at, &lines)
                })
                .await??;
            }
        }
        Ok(true)
    }

    async fn supply_until_failure(&self, keepers: &Keepers, index: usize) -> Result<Infallible> {
        let (keeper, mut commits) = (&keepers.all[index], self.own.subscribe());
        let mut theirs = Lengths::new();
        loop {
            let before = std::mem::replace(&mut theirs, keeper.lengths().await?);
            if before.iter().any(|(name, length)| theirs.get(name).unwrap_or(&0) < length) {
                keepers.note(index, 0);
            }
            let next_check = Instant::now() + CHECK_EVERY;
            loop {
                // The number is read before the lengths, so these cover that commit.
                let (commit, first_day) = *commits.borrow_and_update();
                if theirs.keys().any(|name| name.day < first_day.0) {
                    let path = format!("/v1/registers-before/{}", first_day.0);
                    keeper.call(Method::DELETE, &path, Bytes::new()).await?;
                    theirs.retain(|name, _| name.day >= first_day.0);
                }
                for (name, length) in self.files.lengths() {
                    let at = theirs.entry(name).or_default();
                    while *at < length {
                        *at += self.give(keeper, name, *at).await?;
                    }
                }
                keepers.note(index, commit);
                if Instant::now() >= next_check || timeout_at(next_check, commits.changed()).await.is_err() {
                    break;
                }
            }
        }
    }

    /// Sends one page, and returns its length.
    async fn give(&self, keeper: &Keeper, name: RegisterName, at: u64) -> Result<u64> {
        let (files, tags) = (self.files.clone(), keeper.tags.clone());
        // Tags are made there too, so that a witness that keeps asking for everything delays no other keeper.
        let page = spawn_blocking(move || {
            files.read(name, at).map(|lines| match tags {
                Some(tags) => tags.add(name, at, &lines),
                None => lines,
            })
        });
        // Not if the keeper has asked for half a line, or the file has just been dropped.
        let is_our_fault =
            || at.is_multiple_of(IssuanceLog::LINE_BYTES as u64) && self.files.length(name) > 0;
        let page = page.await?.inspect_err(|_| _ = self.is_damaged.fetch_or(is_our_fault(), SeqCst))?;
        anyhow::ensure!(!page.is_empty(), "{name} has just been dropped");
        let length = page.len() as u64 / keeper.scale();
        keeper.call(Method::PUT, &keeper.path(name, at), page.into()).await?;
        Ok(length)
    }
}

impl Keepers {
    fn new(all: Vec<Keeper>, quorum: usize) -> Self {
        Self { held: watch::Sender::new(vec![0; all.len()]), all, quorum }
    }

    /// Resolves once a quorum of them hold that commit.
    async fn hold(&self, commit: u64) {
        _ = self.held.subscribe().wait_for(|held| self.is_quorum(held, commit)).await;
    }

    /// Whether a quorum of them hold the files that we started with, and have failed no call since.
    fn take_lines(&self) -> bool {
        self.is_quorum(&self.held.borrow(), 1)
    }

    /// The highest term that so many of them have named that the rest are no quorum. One witness's word does not count.
    fn rival(&self) -> FencingToken {
        let mut terms = Vec::from_iter(self.all.iter().map(|keeper| *keeper.rival.borrow()));
        terms.sort_unstable();
        self.quorum.checked_sub(1).and_then(|place| terms.get(place).copied()).unwrap_or_default()
    }

    /// How many of them answer now, if only to refuse our term.
    async fn answering(&self) -> usize {
        let is_refusal = |why: &anyhow::Error| {
            why.downcast_ref::<Problem>().is_some_and(|it| it.code == FencingToken::SUPERSEDED)
        };
        let answers = join_all(self.all.iter().map(Keeper::lengths)).await;
        answers.iter().filter(|answer| answer.as_ref().err().is_none_or(is_refusal)).count()
    }

    /// The addresses of those that are being refilled, or whose last call failed.
    fn lacking(&self) -> impl Iterator<Item = &str> {
        let held = self.held.borrow().clone();
        self.all.iter().zip(held).filter(|(_, held)| *held == 0).map(|(keeper, _)| &*keeper.address)
    }

    fn is_quorum(&self, held: &[u64], commit: u64) -> bool {
        held.iter().filter(|held| **held >= commit).count() >= self.quorum
    }

    fn note(&self, index: usize, commit: u64) {
        self.held.send_modify(|held| held[index] = commit);
    }
}

impl Keeper {
    fn new(client: Client, address: &str, tags: Option<Tags>, term: watch::Receiver<FencingToken>) -> Self {
        let (address, prefix) = address.split_at(address.find('/').unwrap_or(address.len()));
        let (prefix, rival) = (prefix.trim_end_matches('/').into(), watch::Sender::default());
        Self {
            client,
            address: address.into(),
            prefix,
            tags,
            term,
            rival,
            has_foreign_tags: AtomicBool::new(false),
        }
    }

    /// How many bytes it keeps for each of ours.
    fn scale(&self) -> u64 {
        if self.tags.is_some() { Tags::SCALE } else { 1 }
    }

    /// Where it keeps byte `at` of our file.
    fn path(&self, name: RegisterName, at: u64) -> String {
        format!("/v1/registers/{name}/{}", at * self.scale())
    }

    async fn lengths(&self) -> Result<Lengths> {
        let lengths: Lengths = decode(&self.call(Method::GET, "/v1/registers", Bytes::new()).await?)?;
        if self.tags.is_none() {
            return Ok(lengths);
        }
        let bytes = lengths.values().copied().fold(0, u64::saturating_add);
        anyhow::ensure!(
            lengths.len() <= witness_client::MAX_ISSUER_FILES && bytes <= witness_client::MAX_ISSUER_BYTES,
            "it lists more than a witness keeps"
        );
        Ok(lengths.into_iter().map(|(name, it)| (name, Tags::length_without(it))).collect())
    }

    /// At least one of the lines from byte `at` on, unless it fails or makes them up.
    async fn read(&self, name: RegisterName, at: u64) -> Option<Vec<u8>> {
        let page = self.call(Method::GET, &self.path(name, at), Bytes::new()).await.ok()?;
        let lines = match &self.tags {
            Some(tags) => {
                let lines = tags.remove(name, at, &page);
                self.has_foreign_tags.store(lines.is_none(), SeqCst);
                lines?
            }
            None => page.into(),
        };
        (IssuanceLog::are_whole(&lines) && !lines.is_empty()).then_some(lines)
    }

    async fn call(&self, method: Method, path: &str, body: Bytes) -> Result<Bytes> {
        let path = format!("{}{path}?term={}", self.prefix, *self.term.borrow());
        let answer = self.client.call(method, &self.address, &path, body, CALL_TIMEOUT).await?.ok();
        if let Err(refusal) = &answer
            && refusal.code == FencingToken::SUPERSEDED
            && let Some(term) = FencingToken::parse(&refusal.detail)
        {
            self.rival.send_modify(|rival| *rival = term.max(*rival));
            return answer.map(|it| it.body).context("another issuer has called it, with a higher term");
        }
        Ok(answer?.body)
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::get};
    use transport::{BearerToken, Party, RoleToken};

    use super::*;

    #[tokio::test]
    async fn op85_an_issuer_whose_file_is_from_before_a_rotation_knows_why_it_cannot_start() {
        let [first, rotated] = [(); 2].map(|()| BearerToken::generate());
        let (name, token) = (RegisterName { day: 5, writer: 7 }, RoleToken::generate());
        let (old, new) = (Tags::new(&[&first], &[], None), Tags::new(&[&first], &[&rotated], None));
        let page = new.add(name, 0, &IssuanceLog::line(&[1; _]));
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let link = WitnessLink { address: listener.local_addr().unwrap().to_string(), token: first };
        let routes = Router::new().route("/v1/registers/{name}/0", get(async move || page));
        tokio::spawn(transport::serve_as(listener, token.callers_of(Party::Ledger).identity(), routes));

        for (tags, lacks_a_key) in [(old, true), (new, false)] {
            let (folder, client) =
                (tempfile::tempdir().unwrap(), Client::holding(token.shown_to(Party::Ledger)));
            let (files, replicas) =
                (IssuanceLog::open(folder.path()).unwrap(), Replicas::new(client.clone(), Vec::new()));
            let copies = Copies::new(files, &replicas, vec![(&link, client)], &tags, 1);
            let lengths = [(name, IssuanceLog::LINE_BYTES as u64)].into();
            let has_all = copies.take(&copies.witnesses.all[0], lengths).await.unwrap();
            assert_eq!((has_all, copies.lacks_a_key()), (!lacks_a_key, lacks_a_key));
        }
    }
}
