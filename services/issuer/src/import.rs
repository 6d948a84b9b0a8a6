//! Taking over from the issuer of release 0.1, which kept files of lines on its own disk, the ledger's and the keepers'.
//!
//! It signed once a line was on *all* the ledger's replicas, or on a quorum of the keepers. Each of those refuses any term below the
//! highest that has called it. We call most of the replicas *and* a quorum of the keepers with the highest term there is, and take
//! the union of their lines and our own. So for each line that it signed or ever will, one with a good disk held it before we asked.
//!
//! The register's first snapshot names those lines. Only that vote decides anything, and all before it is done again after a crash.

mod tags;

use std::{collections::BTreeMap, convert::Infallible, io, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures_util::{TryStreamExt, future::join_all, stream::FuturesUnordered};
use id_table::Fingerprint;
use platform::{FencingToken, IssuanceLog, RegisterName};
use protocol::{Day, decode};
use tokio::{
    sync::Mutex,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use transport::{Bytes, Client, Method, Replicas};
use witness_client::{MAX_ISSUER_BYTES, MAX_ISSUER_FILES};

use self::tags::Tags;
use crate::{Manifest, WitnessLink, archive::Archive, journal::unusable};

/// No issuer of 0.1 can outbid it.
const FENCE: &str = "ffffffffffffffffffffffffffff";
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const TIDY_EVERY: Duration = Duration::from_secs(3600);

type Lengths = BTreeMap<RegisterName, u64>;

pub struct OldCopies {
    folder: PathBuf,
    ledger: Vec<OldCopy>,
    keepers: Vec<OldCopy>,
    quorum: usize,
    /// Held while lines from another are added to our files.
    taking: Arc<Mutex<()>>,
}

struct OldCopy {
    client: Client,
    address: String,
    prefix: String,
    /// Only for a keeper, which may be another party's.
    tags: Option<Tags>,
}

impl OldCopies {
    pub const NEEDED: &str =
        "most of the ledger's replicas, and a quorum of the keepers, to give it the lines of release 0.1";

    /// Each keeper comes with a client that shows its token.
    pub fn new(
        folder: PathBuf,
        ledger: &Replicas,
        keepers: &[(&WitnessLink, Client)],
        quorum: usize,
    ) -> Self {
        let tags = Tags::new(&Vec::from_iter(keepers.iter().map(|(link, _)| *link)));
        let keeper = |(link, client): &(&WitnessLink, Client)| {
            OldCopy::new(
                client.clone().with_response_limit(IssuanceLog::PAGE_BYTES),
                &link.address,
                Some(tags.clone()),
            )
        };
        Self {
            folder,
            ledger: ledger
                .addresses()
                .iter()
                .map(|at| OldCopy::new(ledger.client().clone(), at, None))
                .collect(),
            keepers: keepers.iter().map(keeper).collect(),
            quorum,
            taking: Arc::default(),
        }
    }

    /// Fences the old issuer, and makes chunks of all its lines. It fails only if our own disk does.
    pub async fn import(&self, archive: &Archive) -> Result<Manifest> {
        let files = self.gather().await.with_context(|| unusable(&self.folder))?;
        let mut runs = Vec::from_iter(files.lengths().into_keys().map(|name| name.day));
        runs.dedup();
        let mut manifest = Manifest::default();
        for run in runs {
            let files = files.clone();
            let lines = spawn_blocking(move || lines_of(&files, run)).await?;
            let chunks = archive.write(Day(run), lines.with_context(|| unusable(&self.folder))?).await?;
            manifest.chunks.extend(chunks.into_iter().map(|(name, _)| name));
        }
        Ok(manifest)
    }

    /// Once the import is committed, has the old files of each run deleted when that is over. It also repeats the fence.
    pub async fn tidy(&self, archive: &Archive) -> Infallible {
        let (mut manifests, mut done) = (archive.manifests(), 0);
        loop {
            _ = timeout(TIDY_EVERY, manifests.wait_for(|manifest| manifest.first_run > done)).await;
            let (first_run, folder) = (manifests.borrow().first_run, self.folder.clone());
            if first_run > done {
                _ = spawn_blocking(move || IssuanceLog::open(&folder)?.forget_before(first_run)).await;
                done = first_run;
            }
            if done > 0 {
                let path = format!("/v1/registers-before/{done}");
                join_all(self.ledger.iter().chain(&self.keepers).map(|it| it.call(Method::DELETE, &path)))
                    .await;
            }
        }
    }

    async fn gather(&self) -> io::Result<Arc<IssuanceLog>> {
        let (folder, fence) = (self.folder.clone(), FencingToken::parse(FENCE).expect("it is a term"));
        let open = move || IssuanceLog::open(&folder).and_then(|files| files.admit(fence).map(|_| files));
        let files = Arc::new(spawn_blocking(open).await??);
        self.read(&files, &self.ledger, self.ledger.len() / 2 + 1).await?;
        self.read(&files, &self.keepers, self.quorum).await?;
        Ok(files)
    }

    /// Reads them all at once, so that a slow one delays nothing, until `enough` have given all that they have.
    async fn read(&self, files: &Arc<IssuanceLog>, copies: &[OldCopy], enough: usize) -> io::Result<()> {
        let mut reading = FuturesUnordered::from_iter(copies.iter().map(|copy| self.read_one(files, copy)));
        for _ in 0..enough {
            reading.try_next().await?;
        }
        // One of the others may have left a write under way.
        drop(reading);
        drop(self.taking.lock().await);
        Ok(())
    }

    async fn read_one(&self, files: &Arc<IssuanceLog>, copy: &OldCopy) -> io::Result<()> {
        while !self.take(files, copy).await? {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Returns whether it gave all that it had.
    async fn take(&self, files: &Arc<IssuanceLog>, copy: &OldCopy) -> io::Result<bool> {
        let Some(lengths) = copy.lengths().await else { return Ok(false) };
        for (name, length) in lengths {
            while files.length(name) < length {
                let (files, at) = (files.clone(), files.length(name));
                let Some(lines) = copy.read(name, at).await else { return Ok(false) };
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
}

/// One line for each account.
fn lines_of(files: &IssuanceLog, run: u32) -> io::Result<Vec<Fingerprint>> {
    let mut lines = Vec::new();
    for (name, length) in files.lengths().into_iter().filter(|(name, _)| name.day == run) {
        for from in (0..length).step_by(IssuanceLog::PAGE_BYTES) {
            lines.extend(IssuanceLog::records(&files.read(name, from)?).map(Fingerprint::from_bytes));
        }
    }
    lines.sort_unstable_by_key(|line| u64::from_le_bytes(line.name));
    lines.dedup_by(|other, kept| {
        // One was lost before it was answered, and has turned up since. We cannot tell which, so neither is signed now.
        if other.name == kept.name && other.check != kept.check {
            kept.check = [0xff; 6];
        }
        other.name == kept.name
    });
    Ok(lines)
}

impl OldCopy {
    fn new(client: Client, address: &str, tags: Option<Tags>) -> Self {
        let (address, prefix) = address.split_at(address.find('/').unwrap_or(address.len()));
        Self { client, address: address.into(), prefix: prefix.trim_end_matches('/').into(), tags }
    }

    async fn lengths(&self) -> Option<Lengths> {
        let lengths: Lengths = decode(&self.call(Method::GET, "/v1/registers").await?).ok()?;
        if self.tags.is_none() {
            return Some(lengths);
        }
        let bytes = lengths.values().copied().fold(0, u64::saturating_add);
        (lengths.len() <= MAX_ISSUER_FILES && bytes <= MAX_ISSUER_BYTES)
            .then(|| lengths.into_iter().map(|(name, it)| (name, Tags::length_without(it))).collect())
    }

    /// At least one of the lines from byte `at` on, unless it fails or makes them up.
    async fn read(&self, name: RegisterName, at: u64) -> Option<Vec<u8>> {
        let scale = if self.tags.is_some() { Tags::SCALE } else { 1 };
        let page = self.call(Method::GET, &format!("/v1/registers/{name}/{}", at * scale)).await?;
        let lines = match &self.tags {
            Some(tags) => tags.remove(name, at, &page)?,
            None => page.into(),
        };
        (IssuanceLog::are_whole(&lines) && !lines.is_empty()).then_some(lines)
    }

    async fn call(&self, method: Method, path: &str) -> Option<Bytes> {
        let path = format!("{}{path}?term={FENCE}", self.prefix);
        let answer = self.client.call(method, &self.address, &path, Bytes::new(), CALL_TIMEOUT).await;
        Some(answer.ok()?.ok().ok()?.body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_request_that_turns_up_later_is_not_signed_beside_the_one_that_took_its_place() {
        let folder = tempfile::tempdir().unwrap();
        let files = IssuanceLog::open(folder.path()).unwrap();
        let request = |account, which| Fingerprint { name: [account; 8], check: [which; 6] };
        for (writer, which) in [(1, 1), (2, 2), (3, 1)] {
            let lines = [request(1, which), request(2, 1)].map(|it| IssuanceLog::line(&it.to_bytes()));
            files.append(RegisterName { day: 5, writer }, 0, &lines.concat()).unwrap();
        }
        assert_eq!(lines_of(&files, 5).unwrap(), [request(1, 0xff), request(2, 1)]);
    }
}
