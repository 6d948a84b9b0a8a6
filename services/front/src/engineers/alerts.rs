//! Serving alerts. They are worked out again from the releases whenever those change, so a front has nothing to lose.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use axum::{Extension, Json, extract::State};
use protocol::{Entry, Hash, ReleaseEntry, Slot, Slots};
use query::alerts::LISTED_HOURS;
use results::{Readings, ReleaseStanding, Watched, Watcher, charged};
use transport::{Problem, StatusCode};

use super::{
    Shared, compute,
    releases::report,
    room::{Room, can_label_all, keep_largest},
    series::{Listed, Series},
    teams::Caller,
};
use crate::api::watched_names;

/// For so long after its end, the releases that measure who answered may still change a release's marks.
const SETTLING_HOURS: u32 = 48;

/// What was last worked out for each name.
pub(super) type Kept = BTreeMap<String, Worked>;

pub(super) struct Worked {
    /// Of the name's jobs and the schema, on which every reading rests.
    basis: (Vec<Hash>, Hash),
    now: Slot,
    /// By the ids of the releases' entries. `None` for one that cannot be used.
    readings: HashMap<Hash, Option<Arc<Readings>>>,
    /// `None` if there is nothing to list.
    watched: Option<Watched>,
}

pub(super) async fn list(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Vec<Watched>>, Problem> {
    let all = shared.alerts().await?.into_iter();
    shared.read(|catalog| Ok(Json(all.filter(|it| caller.may_read(catalog, &it.job)).collect())))
}

impl Shared {
    /// In a task of its own, so that a caller who gives up on the first look loses none of its work.
    pub(super) async fn alerts(&self) -> Result<Vec<Watched>, Problem> {
        let shared = self.clone();
        tokio::spawn(async move { shared.watch_all().await }).await.expect("it does not panic")
    }

    async fn watch_all(&self) -> Result<Vec<Watched>, Problem> {
        // Until the configuration is confirmed, no job would seem to be retired.
        self.basis()?;
        let (mut kept, reader) = (self.watched.lock().await, self.clone());
        let (jobs, now) = compute(move || {
            reader.read(|catalog| {
                let now = Slot::at(catalog.position().time());
                let recent = catalog.jobs_ending_after(Slot(now.0.saturating_sub(LISTED_HOURS)));
                Ok((reader.summaries(catalog, recent), now))
            })
        })
        .await?;
        let names = watched_names(&jobs, now);
        kept.retain(|name, _| names.contains(name.as_str()));
        for name in names {
            match self.watch(name, now, kept.get(name)).await? {
                Some(worked) => kept.insert(name.into(), worked),
                None => kept.remove(name),
            };
        }
        Ok(kept.values().filter_map(|it| it.watched.clone()).collect())
    }

    async fn watch(&self, name: &str, now: Slot, last: Option<&Worked>) -> Result<Option<Worked>, Problem> {
        let (reader, series) = (self.clone(), name.to_owned());
        let begun = compute(move || reader.read_series(&series, |_, series| Ok(begin(series, now)))).await?;
        let Some((watcher, releases)) = begun else { return Ok(None) };
        let basis = (watcher.jobs(), Hash::of(self.groups.configuration().document.schema.as_bytes()));
        let (last, mut readings, mut has_changed) =
            (last.filter(|it| it.basis == basis), HashMap::new(), false);
        for release in releases {
            let Ok(entry) = charged(release.standing.clone()) else { continue };
            // Even for one that is kept, since the endorsers may have changed.
            if self.standing_of(&entry).await? != ReleaseStanding::Released {
                continue;
            }
            let id = Entry::Release(entry).id();
            let holds = |it: &&Worked| it.now == now || has_settled(release.slots, it.now);
            let reading = match last.filter(holds).and_then(|it| it.readings.get(&id)) {
                Some(reading) => reading.clone(),
                None => {
                    has_changed = true;
                    self.readings(watcher.clone(), release, &entry).await?.map(Arc::new)
                }
            };
            readings.insert(id, reading);
        }
        let watched =
            match last.filter(|it| !has_changed && it.now == now && it.readings.len() == readings.len()) {
                Some(last) => last.watched.clone(),
                None => {
                    let usable = Vec::from_iter(readings.values().flatten().cloned());
                    let judge = move || {
                        Some(watcher.alerts(usable.iter().map(|it| &**it))).filter(|it| watcher.lists(it))
                    };
                    compute(move || Ok(judge())).await?
                }
            };
        Ok(Some(Worked { basis, now, readings, watched }))
    }

    /// A release that is lost, lacks its names or does not fit its job is passed over, so that it cannot hide other alerts.
    async fn readings(
        &self,
        watcher: Arc<Watcher>,
        release: Listed,
        entry: &ReleaseEntry,
    ) -> Result<Option<Readings>, Problem> {
        let _room = Room::wait().await?;
        let Ok(blob) = self.numbers(entry).await? else { return Ok(None) };
        let domains = match self.domains(&release.job).await {
            Err(problem) if problem.status != StatusCode::SERVICE_UNAVAILABLE => return Ok(None),
            domains => domains?,
        };
        let context = self.context(&release).await?;
        compute(move || {
            let make_fit = |rows: &mut Vec<_>| {
                if !can_label_all(&release.job, &domains, rows) {
                    keep_largest(&release.job, &domains, rows);
                }
                Ok(())
            };
            Ok(report(&release, &domains, &blob, context, make_fit).ok().and_then(|it| watcher.read(&it)))
        })
        .await
    }
}

fn has_settled(release: Slots, now: Slot) -> bool {
    release.end.plus(SETTLING_HOURS) < now
}

/// The watcher of `series`, and the releases which that needs, out or not.
fn begin(series: &Series<'_>, now: Slot) -> Option<(Arc<Watcher>, Vec<Listed>)> {
    let watcher = Watcher::new(&series.current().job, series.listed_jobs().map(|it| &*it.job), now)?;
    let releases = series.releases(|job, slots| watcher.wants(job, slots));
    Some((watcher.into(), releases))
}
