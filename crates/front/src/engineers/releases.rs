//! Serving releases. The ledger names each by its hash, so every front serves the same numbers (P2).

use std::{
    collections::HashSet,
    sync::{Arc, MutexGuard, PoisonError},
    time::Duration,
};

use axum::{
    Json,
    extract::{Path, State},
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger_client::Shelf;
use protocol::{
    Catalog, CheckedJob, Domain, Entry, Hash, Release, ReleaseEntry, Slot, Slots, Standing, decode,
    service::{UNPUBLISHED_PATH, Unpublished},
};
use transport::{Method, Problem, StatusCode};

use super::{
    Shared, ledger_down,
    report::{hours_missed, label},
};
use crate::api::{ReleaseReport, ReleaseStanding, ReleaseSummary};

/// How many releases one listing looks for in the blob store at once.
const PARALLEL_LOOKUPS: usize = 8;
/// After the ledger returns, other fronts have this long to give back the blobs that it lacks.
const GIVE_BACK_WITHIN: Duration = Duration::from_secs(5);
/// For each of a group's replicas.
const ASK_TIMEOUT: Duration = Duration::from_millis(500);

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
                (
                    release.slots,
                    release.share,
                    hours_missed(catalog, &logged.job.id(), release.slots),
                    charged(catalog.standing(logged, &release)),
                )
            })
            .collect())
    })?;
    let shared = &shared;
    let summaries = stream::iter(schedule).map(|(slots, share, hours_missed, entry)| async move {
        let standing = match entry {
            Ok(entry) => shared.standing_of(&entry).await?,
            Err(standing) => standing,
        };
        Ok(ReleaseSummary { slots, share, standing, hours_missed })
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
    shared.report(&job, &shared.domains(&job).await?, slots, &blob).map(Json)
}

impl Shared {
    /// The job's domains, with any lists fetched.
    pub(super) async fn domains(&self, job: &CheckedJob) -> Result<Vec<Domain>, Problem> {
        let mut domains = Vec::new();
        for dimension in &job.dimensions {
            domains.push(match &dimension.domain {
                Domain::Listed { blob, .. } => {
                    Domain::Names(decode(&self.stored_file(blob).await?).map_err(|_| unfit())?)
                }
                domain => domain.clone(),
            });
        }
        Ok(domains)
    }

    pub(super) fn report(
        &self,
        job: &CheckedJob,
        domains: &[Domain],
        slots: Slots,
        blob: &[u8],
    ) -> Result<ReleaseReport, Problem> {
        let release: Release = decode(blob).map_err(|_| unfit())?;
        let missed = self.read(|catalog| Ok(hours_missed(catalog, &job.id(), slots)))?;
        let report = label(job, domains, &release, Hash::of(blob), missed);
        report.filter(|report| report.slots == slots).ok_or_else(unfit)
    }

    async fn release(&self, path: ReleasePath) -> Result<(Arc<CheckedJob>, Slots, Bytes), Problem> {
        let Path((id, start, end)) = path;
        let slots = start.parse().ok().zip(end.parse().ok());
        let slots = slots.map(|(start, end)| Slots { start: Slot(start), end: Slot(end) });
        let (job, slots, entry) = self.read_job(&id, |catalog, logged| {
            let release = logged.job.schedule().into_iter().find(|release| Some(release.slots) == slots);
            let detail = "the job has no release of those slots; see `tally release list`";
            let release = release.ok_or_else(|| Problem::not_found("unknown_release", detail))?;
            let entry = charged(catalog.standing(logged, &release)).map_err(not_out)?;
            Ok((logged.job.clone(), release.slots, entry))
        })?;
        Ok((job, slots, self.numbers(&entry).await?.map_err(not_out)?))
    }

    async fn standing_of(&self, entry: &ReleaseEntry) -> Result<ReleaseStanding, Problem> {
        if self.known_releases().contains(&entry.numbers) {
            return Ok(ReleaseStanding::Released);
        }
        Ok(self.numbers(entry).await?.err().unwrap_or(ReleaseStanding::Released))
    }

    /// The numbers that `entry` names, or else whether they can still come.
    pub(super) async fn numbers(
        &self,
        entry: &ReleaseEntry,
    ) -> Result<Result<Bytes, ReleaseStanding>, Problem> {
        let fetch = async || self.blobs.get(Shelf::Private, &entry.numbers).await.map_err(ledger_down);
        let mut blob = fetch().await?;
        if blob.is_none() {
            if !self.nobody_will_store(entry).await {
                return Ok(Err(ReleaseStanding::Pending));
            }
            // They may have been stored since the first look.
            blob = fetch().await?;
        }
        if blob.is_some() {
            self.known_releases().insert(entry.numbers);
        }
        Ok(blob.ok_or(ReleaseStanding::Lost))
    }

    /// Whether the only group that knew the numbers has lost them, or has handed them over and forgotten them.
    async fn nobody_will_store(&self, entry: &ReleaseEntry) -> bool {
        let look = |catalog: &Catalog| {
            let index = catalog.index_of(&Entry::Release(*entry).id())?;
            Some((catalog.draft_is_lost(entry), catalog.drafter(entry)?.group, index))
        };
        let Some((is_lost, group, index)) = self.mirror.read(look).flatten() else { return false };
        let settled = self.mirror.contact().borrow().is_some_and(|since| since.elapsed() > GIVE_BACK_WITHIN);
        let has_forgotten = async {
            let route = self.groups.get(group)?;
            let answer = route.replicas.call(Method::GET, UNPUBLISHED_PATH, Bytes::new(), ASK_TIMEOUT);
            let held: Unpublished = decode(&answer.await.ok()?.ok().ok()?.body).ok()?;
            Some(held.log_size > index && !held.numbers.contains(&entry.numbers))
        };
        is_lost || (settled && has_forgotten.await == Some(true))
    }

    fn known_releases(&self) -> MutexGuard<'_, HashSet<Hash>> {
        self.released.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A charged release's entry, or else why there are no numbers.
pub(super) fn charged(standing: Standing) -> Result<ReleaseEntry, ReleaseStanding> {
    match standing {
        Standing::Charged(entry) if entry.is_too_large() => Err(ReleaseStanding::TooLarge),
        Standing::Charged(entry) => Ok(entry),
        Standing::Open => Err(ReleaseStanding::Open),
        Standing::Ready(_) => Err(ReleaseStanding::Pending),
        Standing::Lost => Err(ReleaseStanding::Lost),
        Standing::NotCollected => Err(ReleaseStanding::NotCollected),
        Standing::Unaffordable => Err(ReleaseStanding::Unaffordable),
    }
}

pub(super) fn unfit() -> Problem {
    Problem::new(StatusCode::BAD_GATEWAY, "bad_release", "the logged release does not fit its job")
}

fn not_out(standing: ReleaseStanding) -> Problem {
    let status = if standing.is_final() { StatusCode::GONE } else { StatusCode::CONFLICT };
    Problem::new(status, standing.code(), standing.explanation())
}
