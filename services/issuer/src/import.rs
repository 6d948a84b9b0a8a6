//! Taking over from the issuer of an earlier release, which kept files of lines on its own disk, the ledger's and the keepers'.
//!
//! It signed once a line was on *all* the ledger's replicas, or on a quorum of the keepers. Each of those refuses any term below the
//! highest that has called it. We call most of the replicas *and* a quorum of the keepers with the highest term there is, and take
//! the union of their lines and our own. So for each line that it signed or ever will, one with a good disk held it before we asked.
//!
//! The register's first snapshot names those lines. Only that vote decides anything, and all before it is done again after a crash.

mod tags;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::{TryStreamExt, future::join_all, stream::FuturesUnordered};
use id_table::Fingerprint;
use platform::{FencingToken, IssuanceLog, RegisterName};
use protocol::{Day, decode};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};
use transport::{Bytes, Client, Method, Replicas};
use witness_client::{MAX_ISSUER_BYTES, MAX_ISSUER_FILES, Manifest};

pub use self::tags::Tags;
use crate::{WitnessLink, archive::Archive, clerk::Standing, journal::unusable};

/// No such issuer can outbid it.
const FENCE: &str = "ffffffffffffffffffffffffffff";
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const TIDY_EVERY: Duration = Duration::from_secs(3600);
const LACKS_COPIES: &str =
    "most of the ledger's replicas, and a quorum of the keepers, to give it the lines of the earlier release";
const LACKS_A_KEY: &str = "the key of its register at the witnesses, which a file from before a rotation lacks: run `tally machine \
                           update` there, or if admin/ is as old, rotate the roles' tokens again with `tally role-tokens`";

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
    /// Whether the last page that it gave had tags that none of our keys made.
    has_foreign_tags: AtomicBool,
}

impl OldCopies {
    /// Each keeper comes with a client that shows its token.
    pub fn new(
        folder: PathBuf,
        ledger: &Replicas,
        keepers: &[(&WitnessLink, Client)],
        tags: &Tags,
        quorum: usize,
    ) -> Self {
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
    pub async fn import(&self, archive: &Archive, standing: &watch::Sender<Standing>) -> Result<Manifest> {
        let reporting = async {
            loop {
                standing.send_replace(Standing::Lacks(
                    if self.lacks_a_key() { LACKS_A_KEY } else { LACKS_COPIES }.into(),
                ));
                sleep(RETRY_PAUSE).await;
            }
        };
        let files = tokio::select! { files = self.gather() => files, never = reporting => never };
        let (files, mut manifest) = (files.with_context(|| unusable(&self.folder))?, Manifest::default());
        for (name, length) in files.lengths() {
            for from in (0..length).step_by(IssuanceLog::PAGE_BYTES) {
                let files = files.clone();
                let page = spawn_blocking(move || files.read(name, from))
                    .await?
                    .with_context(|| unusable(&self.folder))?;
                let lines = Vec::from_iter(IssuanceLog::records(&page).map(Fingerprint::from_bytes));
                manifest.chunks.insert(archive.write(Day(name.day), &lines).await?.0);
            }
        }
        Ok(manifest)
    }

    /// Whether too many keepers hold lines that were tagged with a key which our file lacks.
    fn lacks_a_key(&self) -> bool {
        self.keepers.iter().filter(|it| !it.has_foreign_tags.load(Relaxed)).count() < self.quorum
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

impl OldCopy {
    fn new(client: Client, address: &str, tags: Option<Tags>) -> Self {
        let (address, prefix) = address.split_at(address.find('/').unwrap_or(address.len()));
        Self {
            client,
            address: address.into(),
            prefix: prefix.trim_end_matches('/').into(),
            tags,
            has_foreign_tags: false.into(),
        }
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
            Some(tags) => {
                let lines = tags.remove(name, at, &page);
                self.has_foreign_tags.store(lines.is_none(), Relaxed);
                lines?
            }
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
    use axum::{Router, routing::get};
    use transport::{BearerToken, Party, RoleToken};

    use super::*;

    #[tokio::test]
    async fn an_issuer_whose_file_is_from_before_a_rotation_knows_why_it_cannot_start() {
        let [first, rotated] = [(); 2].map(|()| BearerToken::generate());
        let (name, token) = (RegisterName { day: 5, writer: 7 }, RoleToken::generate());
        let (old, new) = (Tags::new(&[&first], &[], None), Tags::new(&[&first], &[&rotated], None));
        let page = new.add(name, 0, &IssuanceLog::line(&[1; _]));
        let listener = transport::listen("127.0.0.1:0").await.unwrap();
        let link = WitnessLink { address: listener.local_addr().unwrap().to_string(), token: first };
        let listing = protocol::encode(&Lengths::from([(name, page.len() as u64)]));
        let routes = Router::new()
            .route("/v1/registers", get(async move || listing))
            .route("/v1/registers/{name}/0", get(async move || page));
        tokio::spawn(transport::serve_as(listener, token.callers_of(Party::Ledger).identity(), routes));

        for (tags, lacks_a_key) in [(old, true), (new, false)] {
            let (folder, client) =
                (tempfile::tempdir().unwrap(), Client::holding(token.shown_to(Party::Ledger)));
            let replicas = Replicas::new(client.clone(), Vec::new());
            let copies = OldCopies::new(folder.path().into(), &replicas, &[(&link, client)], &tags, 1);
            let has_all = copies
                .take(&IssuanceLog::open(folder.path()).unwrap().into(), &copies.keepers[0])
                .await
                .unwrap();
            assert_eq!((has_all, copies.lacks_a_key()), (!lacks_a_key, lacks_a_key));
        }
    }
}
