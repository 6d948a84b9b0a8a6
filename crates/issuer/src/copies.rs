//! The copies of the register that the ledger's replicas keep, so that the issuer can lose its disk and forget nobody.
//!
//! Nothing is answered until a majority of the replicas have all that our own disk had when it was decided. An issuer that
//! starts first takes from them whatever it lacks. The files only grow, so this needs no leader and no votes.
//!
//! A replica that has restarted may have an old or empty disk, and cannot tell. So it counts towards the majority that an
//! issuer starts from only once an issuer has *filled* it: given it everything. Without such a majority, any one
//! replica may be the last to hold a line, and the issuer waits for all that have not been declared lost.
//!
//! | Request | Answer |
//! |---|---|
//! | `GET /v1/registers` | Whether it has been filled since it started, which machines it knows to be lost, and each file's length |
//! | `PUT /v1/registers` | Counts as filled from now on, if its files are at least as long as these |
//! | `GET /v1/registers/{name}/{at}` | A page of its lines, from byte `at` |
//! | `PUT /v1/registers/{name}/{at}` | Answers once those lines are on that replica's disk |
//! | `DELETE /v1/registers-before/{day}` | Removes the files of earlier runs |

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::future::{join_all, select_all};
use host::{RegisterName, Registers};
use protocol::{Day, decode, encode};
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep, timeout_at},
};
use transport::{Bytes, Method, Replicas};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A replica that has lost its disk says so in no way.
const CHECK_EVERY: Duration = Duration::from_secs(5);

type Lengths = BTreeMap<RegisterName, u64>;

pub struct Copies {
    pub files: Arc<Registers>,
    replicas: Replicas,
    /// The number of the last commit to our own disk, and the first day that it keeps. The files that we started with
    /// are commit 1.
    own: watch::Sender<(u64, Day)>,
    /// For each replica, the last commit that it holds, or 0 if its last call failed.
    theirs: watch::Sender<Vec<u64>>,
}

impl Copies {
    pub fn new(files: Registers, replicas: Replicas) -> Self {
        let theirs = watch::Sender::new(vec![0; replicas.addresses().len()]);
        Self { files: files.into(), replicas, own: watch::Sender::new((1, Day(0))), theirs }
    }

    /// Notes a commit to our own disk, and returns its number.
    pub fn announce(&self, first_day: Day) -> u64 {
        self.own.send_modify(|own| *own = (own.0 + 1, first_day));
        self.own.borrow().0
    }

    /// Resolves once a majority of the replicas hold that commit.
    pub async fn hold(&self, commit: u64) {
        _ = self.theirs.subscribe().wait_for(|theirs| majority_holds(theirs, commit)).await;
    }

    /// Whether we have caught up, and a majority of the replicas take our lines.
    pub fn are_kept(&self) -> bool {
        majority_holds(&self.theirs.borrow(), 1)
    }

    /// Takes what we lack from every replica that answers, until all have that are not lost, or a majority that are
    /// filled. It fails only if our own disk does.
    pub async fn catch_up(&self) -> io::Result<()> {
        loop {
            let (addresses, mut read, mut filled) = (self.replicas.addresses(), 0, 0);
            let lengths = join_all(addresses.iter().map(|address| self.lengths_at(address))).await;
            let answered =
                addresses.iter().zip(lengths).filter_map(|(at, lengths)| Some((at, lengths.ok()?)));
            // As in a cold start, a machine is lost only if all who answer say so. None of them names itself.
            let mut lost_by_all: Option<Vec<String>> = None;
            for (address, (is_filled, lost, lengths)) in answered {
                if self.take(address, lengths).await? {
                    read += 1;
                    filled += usize::from(is_filled);
                    lost_by_all.get_or_insert_with(|| lost.clone()).retain(|machine| lost.contains(machine));
                }
            }
            let has_read_all = read + lost_by_all.map_or(0, |lost| lost.len()) >= addresses.len();
            if (has_read_all && 2 * read > addresses.len()) || 2 * filled > addresses.len() {
                return Ok(());
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Keeps every replica supplied. Each has its own loop, so a frozen one delays nothing.
    pub async fn supply(&self) -> Infallible {
        let supply_one = async |(index, address): (usize, &String)| loop {
            let Err(why) = self.supply_until_failure(index, address).await;
            if self.theirs.borrow()[index] > 0 {
                tracing::warn!("the ledger's replica at {address} takes no copy of the register: {why:#}");
            }
            self.theirs.send_modify(|theirs| theirs[index] = 0);
            sleep(RETRY_PAUSE).await;
        };
        select_all(self.replicas.addresses().iter().enumerate().map(|it| Box::pin(supply_one(it)))).await.0
    }

    /// Returns whether that replica gave all that it had.
    async fn take(&self, address: &str, theirs: Lengths) -> io::Result<bool> {
        for (name, length) in theirs {
            while self.files.length(name) < length {
                let (files, at) = (self.files.clone(), self.files.length(name));
                let path = format!("/v1/registers/{name}/{at}");
                let lines = self.call(Method::GET, address, &path, Bytes::new());
                let Some(lines) = lines.await.ok().filter(|lines| !lines.is_empty()) else {
                    return Ok(false);
                };
                spawn_blocking(move || files.append(name, at, &lines)).await??;
            }
        }
        Ok(true)
    }

    async fn supply_until_failure(&self, index: usize, address: &str) -> Result<Infallible> {
        let mut commits = self.own.subscribe();
        loop {
            let (mut is_filled, _, mut theirs) = self.lengths_at(address).await?;
            let next_check = Instant::now() + CHECK_EVERY;
            loop {
                // The number is read before the lengths, so these cover that commit.
                let (commit, first_day) = *commits.borrow_and_update();
                if theirs.keys().any(|name| name.day < first_day.0) {
                    let path = format!("/v1/registers-before/{}", first_day.0);
                    self.call(Method::DELETE, address, &path, Bytes::new()).await?;
                    theirs.retain(|name, _| name.day >= first_day.0);
                }
                let ours = self.files.lengths();
                for (&name, &length) in &ours {
                    let at = theirs.entry(name).or_default();
                    while *at < length {
                        *at += self.give(address, name, *at).await?;
                    }
                }
                if !std::mem::replace(&mut is_filled, true) {
                    self.call(Method::PUT, address, "/v1/registers", encode(&ours).into()).await?;
                }
                self.theirs.send_modify(|theirs| theirs[index] = commit);
                if Instant::now() >= next_check || timeout_at(next_check, commits.changed()).await.is_err() {
                    break;
                }
            }
        }
    }

    /// Sends one page, and returns its length.
    async fn give(&self, address: &str, name: RegisterName, at: u64) -> Result<u64> {
        let files = self.files.clone();
        let lines = spawn_blocking(move || files.read(name, at)).await??;
        let length = lines.len() as u64;
        anyhow::ensure!(length > 0, "{name} has just been dropped");
        self.call(Method::PUT, address, &format!("/v1/registers/{name}/{at}"), lines.into()).await?;
        Ok(length)
    }

    /// With whether that replica is filled, and the machines that it knows to be lost.
    async fn lengths_at(&self, address: &str) -> Result<(bool, Vec<String>, Lengths)> {
        Ok(decode(&self.call(Method::GET, address, "/v1/registers", Bytes::new()).await?)?)
    }

    async fn call(&self, method: Method, address: &str, path: &str, body: Bytes) -> Result<Bytes> {
        Ok(self.replicas.client().call(method, address, path, body, CALL_TIMEOUT).await?.ok()?.body)
    }
}

fn majority_holds(theirs: &[u64], commit: u64) -> bool {
    2 * theirs.iter().filter(|held| **held >= commit).count() > theirs.len()
}
