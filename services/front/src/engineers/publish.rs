//! Putting files in the blob store and entries in the ledger.

use std::{fmt::Display, slice, time::Duration};

use axum::{Json, body::Body, extract::State};
use bytes::Bytes;
use configuration::Change;
use ledger_client::{Basis, MAX_BLOB_BYTES, MAX_MODEL_FILE_BYTES, Visibility};
use protocol::{Build, Endorsement, Entry, Hash, MAX_ENTRY_BYTES, Model, decode, encode};
use tlog::Ed25519;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};
use transport::{Problem, StatusCode, read_body};

use super::{ASKING, BODY_TIMEOUT, Shared, ledger_down, read_document};
use crate::api::{NewBuild, Published, Stored};

/// Long enough to outlast an election in the ledger.
const LOG_TIMEOUT: Duration = Duration::from_secs(20);
/// Less than a caller waits.
const LONGEST_LOG_TIMEOUT: Duration = Duration::from_secs(45);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Anyone can send an endorsement again, and each that is not logged yet costs a connection to the ledger.
static ENDORSING: Semaphore = Semaphore::const_new(4);
/// The same for those who have a token. It is apart, so that strangers cannot hold them up.
static PUBLISHING: Semaphore = Semaphore::const_new(16);
/// How many files may be on their way to or from the ledger. A short request can name one of the largest size.
static FILES: Semaphore = Semaphore::const_new(4);

pub(super) async fn file(State(shared): State<Shared>, body: Body) -> Result<Json<Stored>, Problem> {
    let file =
        read_body(body, MAX_BLOB_BYTES, BODY_TIMEOUT + transport::time_on_a_narrow_line(MAX_BLOB_BYTES))
            .await?;
    // Until now the body was only charged to its connection, so a slow sender holds no turn.
    let _turn = FILES.acquire().await;
    let hash = shared.ledger.put_blob(Visibility::Public, file).await.map_err(ledger_down)?;
    Ok(Json(Stored { hash }))
}

pub(super) async fn build(State(shared): State<Shared>, body: Body) -> Result<Json<Published>, Problem> {
    let NewBuild { measurement, commit } = read_document(body).await?;
    if commit.trim().is_empty() {
        return Err(Problem::bad_request("bad_build", "name the commit from which auditors can rebuild it"));
    }
    let turn = FILES.acquire().await;
    let compilers = endorsing::compilers_of(&shared.stored_file(&measurement).await?);
    drop(turn);
    shared.log(Entry::Build(Build { measurement, commit, compilers })).await.map(Json)
}

/// It takes no token, since endorsers are other parties: the signature of one of the deployment's endorsers admits it.
pub(super) async fn endorsement(
    State(shared): State<Shared>,
    body: Body,
) -> Result<Json<Published>, Problem> {
    let bad = |why: &dyn Display| Problem::bad_request("bad_endorsement", why);
    let body = read_body(body, MAX_ENTRY_BYTES, BODY_TIMEOUT).await?;
    let endorsement: Endorsement = decode(&body).map_err(|why| bad(&why))?;
    shared.tokens.require_confirmed().await?;
    if !shared.endorsers()?.includes(&endorsement.terms.endorser) {
        let detail = "that key is not among this deployment's endorsers; ask its operator to add it";
        return Err(Problem::new(StatusCode::FORBIDDEN, "unknown_endorser", detail));
    }
    let trust = shared.read(|catalog| Ok(catalog.trust().digest()))?;
    endorsement.clone().check(&trust, &Ed25519).map_err(|why| bad(&why))?;
    shared.log(Entry::Endorsement(endorsement)).await.map(Json)
}

pub(super) async fn model(State(shared): State<Shared>, body: Body) -> Result<Json<Published>, Problem> {
    let model = checked_model(&shared, body).await?;
    if shared.groups.configuration().document.candidates.contains(&model.id()) {
        let detail = "that version is a candidate; promote its rollout, or choose a new version";
        return Err(Problem::new(StatusCode::CONFLICT, "version_taken", detail));
    }
    shared.log(model).await.map(Json)
}

pub(super) async fn candidate(State(shared): State<Shared>, body: Body) -> Result<Json<Published>, Problem> {
    let model = checked_model(&shared, body).await?;
    // First, so that it is not on offer even for a moment.
    shared.ledger.change(&Change::HoldModel(model.id())).await.map_err(ledger_down)?;
    shared.catch_up().await?;
    if !shared.groups.configuration().document.candidates.contains(&model.id()) {
        let detail = "that version has been given to all phones; choose a new one";
        return Err(Problem::new(StatusCode::CONFLICT, "version_taken", detail));
    }
    shared.log(model).await.map(Json)
}

async fn checked_model(shared: &Shared, body: Body) -> Result<Entry, Problem> {
    let model: Model = read_document(body).await?;
    if model.files.is_empty() {
        return Err(Problem::bad_request("bad_model", "a model needs at least one file"));
    }
    // Jobs tell models apart by version alone.
    shared.read(|catalog| {
        let same_version: Vec<_> = catalog.models().values().filter(|m| m.version == model.version).collect();
        if same_version.is_empty() || same_version.contains(&&model) {
            return Ok(());
        }
        let detail = format!("version {} is logged with other files; choose a new version", model.version);
        Err(Problem::new(StatusCode::CONFLICT, "version_taken", detail))
    })?;
    shared.require_unretired(&Entry::Model(model.clone()).id(), "this model; choose a new version").await?;
    for hash in model.files.values() {
        let _turn = FILES.acquire().await;
        if shared.stored_file(hash).await?.len() > MAX_MODEL_FILE_BYTES {
            let detail =
                format!("phones download no file of over {} MiB; split it", MAX_MODEL_FILE_BYTES >> 20);
            return Err(Problem::bad_request("bad_model", detail));
        }
    }
    Ok(Entry::Model(model))
}

impl Shared {
    /// How long to wait for the ledger. With far keepers, a write takes several times as long as a read.
    pub(super) fn log_timeout(&self) -> Duration {
        (10 * self.groups.settings.confirmation_took()).clamp(LOG_TIMEOUT, LONGEST_LOG_TIMEOUT)
    }

    /// Waits until this front knows all that the ledger had acknowledged, through any front, before the call. Without it, a
    /// change would be worked out from a log and a configuration that may be of any age.
    pub(super) async fn catch_up(&self) -> Result<Basis, Problem> {
        let mut obstacle = Problem::unavailable(
            "ledger_unavailable",
            "this front is behind the ledger; it is safe to try again",
        );
        let catching_up = async {
            let latest = loop {
                let turn = ASKING.acquire().await;
                match self.groups.settings.read(&self.ledger).await {
                    Ok(Some(witnessed)) => break witnessed,
                    Ok(None) => {}
                    Err(error) => obstacle = ledger_down(error),
                }
                drop(turn);
                sleep(RETRY_PAUSE).await;
            };
            loop {
                let changed = self.mirror.changed();
                if self.mirror.read(|it| (it.position().size(), it.position().time())) >= Some(latest) {
                    break;
                }
                changed.await;
            }
        };
        timeout(self.log_timeout(), catching_up).await.or(Err(obstacle))?;
        self.basis()
    }

    async fn require_unretired(&self, id: &Hash, what: &str) -> Result<(), Problem> {
        self.catch_up().await?;
        let refusal =
            || Problem::new(StatusCode::CONFLICT, "retired", format!("the operator has retired {what}"));
        (!self.groups.configuration().retired.contains(id)).then_some(()).ok_or_else(refusal)
    }

    /// A file that an entry is about to name. The ledger is for good, so it must not name what is not there.
    /// The caller must hold a turn of some kind, for as long as it holds the file.
    pub(super) async fn stored_file(&self, hash: &Hash) -> Result<Bytes, Problem> {
        self.ledger.blob(Visibility::Public, hash).await.map_err(ledger_down)?.ok_or_else(|| {
            Problem::bad_request(
                "missing_file",
                format!("file {hash} is not stored; POST it to /api/files first"),
            )
        })
    }

    /// Logs `entry`, and returns once this front's own answers show it.
    async fn log(&self, entry: Entry) -> Result<Published, Problem> {
        if encode(&entry).len() > MAX_ENTRY_BYTES {
            let detail =
                format!("an entry may take at most {MAX_ENTRY_BYTES} bytes; shorten its lists and names");
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", detail));
        }
        let id = entry.id();
        let mut obstacle = not_witnessed();
        let is_logged = || self.mirror.read(|catalog| catalog.index_of(&id)).flatten().is_some();
        let turns = if matches!(entry, Entry::Endorsement(_)) { &ENDORSING } else { &PUBLISHING };
        let logging = async {
            let _turn = if is_logged() { None } else { Some(turns.acquire().await) };
            while !is_logged()
                && let Err(error) = self.ledger.append(slice::from_ref(&entry)).await
            {
                obstacle = ledger_down(error);
                if obstacle.status.is_client_error() {
                    return Err(obstacle.clone());
                }
                sleep(RETRY_PAUSE).await;
            }
            loop {
                let changed = self.mirror.changed();
                match self.mirror.read(|catalog| catalog.index_of(&id)).flatten() {
                    Some(index) => return Ok(Published { id, index }),
                    None => changed.await,
                }
            }
        };
        timeout(self.log_timeout(), logging).await.map_err(|_| obstacle)?
    }
}

pub(super) fn not_witnessed() -> Problem {
    Problem::unavailable("not_witnessed", "the entry is not witnessed yet; try again")
}
