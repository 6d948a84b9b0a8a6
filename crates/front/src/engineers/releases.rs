//! Serving releases. The ledger names each by its hash, so every front serves the same numbers (P2).

use std::{
    collections::HashSet,
    sync::{Arc, MutexGuard, PoisonError},
};

use axum::{
    Json,
    extract::{Path, State},
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger_client::Shelf;
use protocol::{Catalog, CheckedJob, Domain, Hash, Release, Slot, Slots, Standing, decode};
use transport::{Problem, StatusCode};

use super::{Shared, ledger_down, report::label};
use crate::api::{ReleaseReport, ReleaseStanding, ReleaseSummary};

/// How many releases one listing looks for in the blob store at once.
const PARALLEL_LOOKUPS: usize = 8;

/// A job's id, a first slot and the slot after the last.
type ReleasePath = Path<(String, String, String)>;

pub(super) async fn list(
    State(shared): State<Shared>,
    Path(id): Path<String>,
) -> Result<Json<Vec<ReleaseSummary>>, Problem> {
    let schedule: Vec<_> = shared.read_job(&id, |catalog, logged| {
        let schedule = logged.job.schedule().into_iter();
        Ok(schedule
            .map(|release| {
                (release.slots, release.share, numbers(catalog, catalog.standing(logged, &release)))
            })
            .collect())
    })?;
    let shared = &shared;
    let summaries = stream::iter(schedule).map(|(slots, share, numbers)| async move {
        let standing = match numbers {
            Ok((hash, _)) if shared.is_stored(&hash).await? => ReleaseStanding::Released,
            Ok((_, standing)) | Err(standing) => standing,
        };
        Ok(ReleaseSummary { slots, share, standing })
    });
    summaries.buffered(PARALLEL_LOOKUPS).try_collect().await.map(Json)
}

pub(super) async fn raw(State(shared): State<Shared>, path: ReleasePath) -> Result<Bytes, Problem> {
    shared.release(path).await.map(|(_, _, blob)| blob)
}

pub(super) async fn labelled(
    State(shared): State<Shared>,
    path: ReleasePath,
) -> Result<Json<ReleaseReport>, Problem> {
    let (job, slots, blob) = shared.release(path).await?;
    let unfit =
        || Problem::new(StatusCode::BAD_GATEWAY, "bad_release", "the logged release does not fit its job");
    let release: Release = decode(&blob).map_err(|_| unfit())?;
    let mut domains = Vec::new();
    for dimension in &job.dimensions {
        domains.push(match &dimension.domain {
            Domain::Listed { blob, .. } => {
                Domain::Names(decode(&shared.stored_file(blob).await?).map_err(|_| unfit())?)
            }
            domain => domain.clone(),
        });
    }
    let report = label(&job, &domains, &release, Hash::of(&blob));
    report.filter(|report| report.slots == slots).map(Json).ok_or_else(unfit)
}

impl Shared {
    async fn release(&self, path: ReleasePath) -> Result<(Arc<CheckedJob>, Slots, Bytes), Problem> {
        let Path((id, start, end)) = path;
        let slots = start.parse().ok().zip(end.parse().ok());
        let slots = slots.map(|(start, end)| Slots { start: Slot(start), end: Slot(end) });
        let (job, slots, (hash, if_missing)) = self.read_job(&id, |catalog, logged| {
            let release = logged.job.schedule().into_iter().find(|release| Some(release.slots) == slots);
            let detail = "the job has no release of those slots; see `tally release list`";
            let release = release.ok_or_else(|| Problem::not_found("unknown_release", detail))?;
            let numbers = numbers(catalog, catalog.standing(logged, &release)).map_err(not_out)?;
            Ok((logged.job.clone(), release.slots, numbers))
        })?;
        Ok((job, slots, self.fetch(&hash).await?.ok_or_else(|| not_out(if_missing))?))
    }

    async fn is_stored(&self, hash: &Hash) -> Result<bool, Problem> {
        let known = self.known_releases().contains(hash);
        Ok(known || self.fetch(hash).await?.is_some())
    }

    async fn fetch(&self, hash: &Hash) -> Result<Option<Bytes>, Problem> {
        let blob = self.ledger.blob(Shelf::Private, hash).await.map_err(ledger_down)?;
        if blob.is_some() {
            self.known_releases().insert(*hash);
        }
        Ok(blob)
    }

    fn known_releases(&self) -> MutexGuard<'_, HashSet<Hash>> {
        self.released.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The hash of a charged release's numbers and what it means if they are not stored, or else why there are none.
fn numbers(catalog: &Catalog, standing: Standing) -> Result<(Hash, ReleaseStanding), ReleaseStanding> {
    match standing {
        Standing::Charged(entry) if catalog.draft_is_lost(&entry) => {
            Ok((entry.numbers, ReleaseStanding::Lost))
        }
        Standing::Charged(entry) => Ok((entry.numbers, ReleaseStanding::Pending)),
        Standing::Open => Err(ReleaseStanding::Open),
        Standing::Ready(_) => Err(ReleaseStanding::Pending),
        Standing::Lost => Err(ReleaseStanding::Lost),
        Standing::NotCollected => Err(ReleaseStanding::NotCollected),
        Standing::Unaffordable => Err(ReleaseStanding::Unaffordable),
    }
}

fn not_out(standing: ReleaseStanding) -> Problem {
    let status = if standing.is_final() { StatusCode::GONE } else { StatusCode::CONFLICT };
    Problem::new(status, standing.code(), standing.explanation())
}
