//! Serving releases. The ledger names each by its hash, so every front serves the same numbers (P2).
//! None is served unless an endorsed build produced it.

use std::{
    collections::HashSet,
    sync::{MutexGuard, PoisonError},
};

use axum::{
    Json,
    extract::{Path, RawQuery, State},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use endorsing::QuotedRelease;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger_client::{Visibility, given_up};
use protocol::{
    AttestedRelease, Catalog, CheckedJob, Domain, Endorsers, Hash, ReleaseEntry, Slot, Slots, decode, encode,
};
use results::{
    Context, Logged, PresentedSummary, ReleaseReport, ReleaseStanding, charged, label_rows, page_start,
    summed_by,
};
use tokio::sync::Semaphore;
use transport::{Problem, StatusCode};

use super::{Shared, compute, ledger_down, room::Room, series::Listed};

/// How many releases one listing looks for in the blob store at once.
const PARALLEL_LOOKUPS: usize = 8;
/// How many releases all requests together may be fetching and checking.
static FETCHING: Semaphore = Semaphore::const_new(4);
/// How many of their jobs' lists they may be fetching and decoding.
static LISTS: Semaphore = Semaphore::const_new(4);

/// A job's id or name, a first slot and the slot after the last.
type ReleasePath = Path<(String, String, String)>;

pub(super) async fn list(
    State(shared): State<Shared>,
    Path(job): Path<String>,
    RawQuery(query): RawQuery,
) -> Result<Json<Vec<PresentedSummary>>, Problem> {
    let (reader, from) = (shared.clone(), page_start(&query.unwrap_or_default())?);
    let schedule = compute(move || {
        reader.read_series(&job, |_, series| {
            Ok(from.map_or_else(|| series.releases(|_, _| true), |from| series.page(from)))
        })
    });
    let shared = &shared;
    let summarise = |release: Listed| async move {
        let standing = match charged(release.standing.clone()) {
            Ok(entry) => shared.standing_of(&entry).await?,
            Err(standing) => standing,
        };
        Ok(PresentedSummary::new(&release.job, release.summary(standing)))
    };
    stream::iter(schedule.await?).map(summarise).buffered(PARALLEL_LOOKUPS).try_collect().await.map(Json)
}

pub(super) async fn raw(State(shared): State<Shared>, path: ReleasePath) -> Result<Bytes, Problem> {
    shared.release(path).await.map(|(_, blob)| blob)
}

pub(super) async fn labelled(
    State(shared): State<Shared>,
    path: ReleasePath,
    RawQuery(query): RawQuery,
) -> Result<Response, Problem> {
    let mut room = Room::wait().await?;
    let (release, blob) = shared.release(path).await?;
    let (domains, context) = (shared.domains(&release.job).await?, shared.context(&release).await?);
    compute(move || {
        let report =
            report(&release, &domains, &blob, context, |rows| room.take(&release.job, &domains, rows))?;
        Ok(Json(summed_by(&query.unwrap_or_default(), &release.job, report)?).into_response())
    })
    .await
}

/// `domains` are the job's, with any lists fetched. `make_fit` must bound the rows before they are labelled.
pub(super) fn report(
    release: &Listed,
    domains: &[Domain],
    blob: &[u8],
    context: Context,
    make_fit: impl FnOnce(&mut Vec<protocol::Row>) -> Result<(), Problem>,
) -> Result<ReleaseReport, Problem> {
    let AttestedRelease { release: numbers, attestation } = decode(blob).map_err(|_| unfit())?;
    if !numbers.rows.is_sorted_by(|a, b| a.cohort < b.cohort) {
        return Err(unfit());
    }
    let mut shown = numbers.rows.clone();
    make_fit(&mut shown)?;
    let report = label_rows(&release.job, domains, &numbers, &shown, Hash::of(blob), context);
    let report = report.filter(|report| report.slots == release.slots).ok_or_else(unfit)?;
    Ok(report.raised_by(attestation.terms.raised_by))
}

impl Shared {
    pub(super) async fn context(&self, Listed { job, slots, .. }: &Listed) -> Result<Context, Problem> {
        let (reader, asked, slots, schema) =
            (self.clone(), job.clone(), *slots, self.schemas_for(job).await?);
        let logged =
            compute(move || reader.read(|catalog| Ok(Logged::of(catalog, &asked, slots, Some(&schema)))))
                .await?;
        let mut releases = Vec::new();
        for entry in logged.wanted() {
            let blob = self.numbers(&entry).await?.ok();
            releases.extend(blob.and_then(|blob| decode(&blob).ok()).map(|it: AttestedRelease| it.release));
        }
        Ok(logged.with(&releases, job))
    }

    /// The job's domains, with any lists fetched.
    pub(super) async fn domains(&self, job: &CheckedJob) -> Result<Vec<Domain>, Problem> {
        let mut domains = Vec::new();
        for dimension in &job.dimensions {
            domains.push(match &dimension.domain {
                Domain::Listed { blob, .. } => {
                    let _turn = LISTS.acquire().await;
                    let list = self.stored_file(blob).await?;
                    Domain::Names(compute(move || decode(&list).map_err(|_| unfit())).await?)
                }
                domain => domain.clone(),
            });
        }
        Ok(domains)
    }

    async fn release(&self, path: ReleasePath) -> Result<(Listed, Bytes), Problem> {
        let Path((job, start, end)) = path;
        let slots = start.parse().ok().zip(end.parse().ok());
        let slots = slots.map(|(start, end)| Slots { start: Slot(start), end: Slot(end) });
        let reader = self.clone();
        let release = compute(move || {
            reader.read_series(&job, |_, series| {
                let detail = "the job has no release of those slots; see `tally release list`";
                let release = slots.map_or(Ok(None), |slots| series.release(slots))?;
                release.ok_or_else(|| Problem::not_found("unknown_release", detail))
            })
        })
        .await?;
        let entry = charged(release.standing.clone()).map_err(not_out)?;
        let mut numbers = self.numbers(&entry).await?;
        // `tally release give-up` takes `pending` for this front's word that it has no copy.
        if matches!(numbers, Err(ReleaseStanding::Pending)) {
            let unreadable = |why| {
                Problem::unavailable(
                    "disk",
                    format!("this front cannot read its disk, which may have the numbers: {why:#}"),
                )
            };
            if self.blobs.has_spare(Visibility::Private, &entry.numbers).await.map_err(unreadable)? {
                numbers = self.numbers(&entry).await?;
            }
        }
        Ok((release, numbers.map_err(not_out)?))
    }

    pub(super) async fn standing_of(&self, entry: &ReleaseEntry) -> Result<ReleaseStanding, Problem> {
        if self.known_releases().contains(&Hash::of(&encode(&(entry, self.endorsers()?)))) {
            return Ok(if entry.is_too_large {
                ReleaseStanding::TooLarge
            } else {
                ReleaseStanding::Released
            });
        }
        Ok(self.numbers(entry).await?.err().unwrap_or(ReleaseStanding::Released))
    }

    /// The numbers that `entry` names, or else why there are none to serve.
    pub(super) async fn numbers(
        &self,
        entry: &ReleaseEntry,
    ) -> Result<Result<Bytes, ReleaseStanding>, Problem> {
        // A copy that is kept in memory is shared, and has been counted already.
        let (blob, _turn) = match self.blobs.kept_copy(Visibility::Private, &entry.numbers) {
            Some(blob) => (Some(blob), None),
            None => {
                let turn = FETCHING.acquire().await;
                (self.blobs.get(Visibility::Private, &entry.numbers).await.map_err(ledger_down)?, Some(turn))
            }
        };
        Ok(match blob {
            None if self.read(|catalog| Ok(given_up::is_logged(catalog, entry)))? => {
                Err(ReleaseStanding::Lost)
            }
            // Not `lost` yet, whatever its group has logged. The numbers may be on the disk of a front or a replica that is down.
            None => Err(ReleaseStanding::Pending),
            Some(blob) if !self.is_attested(entry, blob.clone()).await? => {
                // This front's endorsers and quorum can change, and another front may serve the release now.
                let is_genuine = self.holds_for(entry, blob, all_who_signed).await?;
                Err(if is_genuine { ReleaseStanding::Pending } else { ReleaseStanding::Unattested })
            }
            Some(_) if entry.is_too_large => Err(ReleaseStanding::TooLarge),
            Some(blob) => Ok(blob),
        })
    }

    /// Whether an endorsed build produced `blob` for `entry`. A yes is remembered by the whole entry, and not by the
    /// blob's hash, since a forged entry may name the genuine numbers of another release.
    async fn is_attested(&self, entry: &ReleaseEntry, blob: Bytes) -> Result<bool, Problem> {
        let endorsers = self.endorsers()?;
        let id = Hash::of(&encode(&(entry, &endorsers)));
        if self.known_releases().contains(&id) {
            return Ok(true);
        }
        let is_attested = self.holds_for(entry, blob, |_| endorsers).await?;
        if is_attested {
            self.known_releases().insert(id);
        }
        Ok(is_attested)
    }

    /// Whether a build that the `endorsers` vouch for produced `blob` for `entry`.
    async fn holds_for(
        &self,
        entry: &ReleaseEntry,
        blob: Bytes,
        endorsers: impl FnOnce(&Catalog) -> Endorsers,
    ) -> Result<bool, Problem> {
        let trust = self.read(|catalog| Ok(catalog.trust().clone()))?;
        let quoted = compute(move || Ok(QuotedRelease::check(&blob, &trust))).await?;
        let checked =
            self.read(|catalog| Ok(quoted.and_then(|it| it.require_charged(catalog, &endorsers(catalog)))))?;
        Ok(checked.is_ok_and(|it| (it.release().job, it.release().slots) == (entry.job, entry.slots)))
    }

    fn known_releases(&self) -> MutexGuard<'_, HashSet<Hash>> {
        self.released.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The least that a sound front demands: any two of those who have an endorsement in the log. Nothing is served by this.
fn all_who_signed(catalog: &Catalog) -> Endorsers {
    let keys = catalog.endorsements().values().map(|it| (it.endorser.0.to_string(), it.endorser));
    Endorsers { quorum: 2, keys: keys.collect() }
}

pub(super) fn unfit() -> Problem {
    Problem::new(StatusCode::BAD_GATEWAY, "bad_release", "the logged release does not fit its job")
}

fn not_out(standing: ReleaseStanding) -> Problem {
    let status = if standing.is_final() { StatusCode::GONE } else { StatusCode::CONFLICT };
    Problem::new(status, standing.code(), standing.explanation())
}
