//! Serving alerts. They are worked out again from the releases whenever those change, so a front has nothing to lose.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Extension, Json, extract::State};
use protocol::{AttestedRelease, CheckedJob, ReleaseEntry, Slot, decode};
use transport::Problem;

use super::{
    Shared, compute,
    releases::{charged, unfit},
    series::{Listed, Series},
    teams::{Caller, newest},
};
use crate::api::{ReleaseStanding, Watched, Watcher, watched_names};

/// For each name, the last result, with the hour and the releases that it was made from.
pub(super) type Kept = BTreeMap<String, ((Slot, Vec<ReleaseEntry>), Watched)>;

pub(super) async fn list(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Vec<Watched>>, Problem> {
    let all = shared.alerts().await?.into_iter();
    shared.read(|catalog| Ok(Json(all.filter(|it| caller.may_read(&newest(catalog, &it.job))).collect())))
}

impl Shared {
    pub(super) async fn alerts(&self) -> Result<Vec<Watched>, Problem> {
        let (mut kept, reader) = (self.watched.lock().await, self.clone());
        let (jobs, now) = compute(move || {
            reader.look(|log| {
                Ok((
                    reader.summaries(log, log.catalog.jobs().values()),
                    Slot::at(log.catalog.position().time()),
                ))
            })
        })
        .await?;
        let (names, mut all) = (watched_names(&jobs, now), Vec::new());
        kept.retain(|name, _| names.contains(name.as_str()));
        for name in names {
            all.extend(self.watch(name, now, &mut kept).await?);
        }
        Ok(all)
    }

    async fn watch(&self, name: &str, now: Slot, kept: &mut Kept) -> Result<Option<Watched>, Problem> {
        let (reader, series) = (self.clone(), name.to_owned());
        let begun = compute(move || reader.read_series(&series, |_, series| begin(series, now))).await?;
        let Some(Begun { present, mut watcher, releases }) = begun else { return Ok(None) };
        let mut out = Vec::new();
        for Listed { job, standing, .. } in releases {
            if let Ok(entry) = charged(standing)
                && self.standing_of(&entry).await? == ReleaseStanding::Released
            {
                out.push((job, entry));
            }
        }
        let inputs = (now, Vec::from_iter(out.iter().map(|(_, entry)| *entry)));
        if let Some((_, watched)) = kept.get(name).filter(|(known, _)| *known == inputs) {
            return Ok(Some(watched.clone()));
        }
        for (job, entry) in out {
            let gone = |_| {
                Problem::unavailable("ledger_unavailable", "a release cannot be read just now; try again")
            };
            let blob = self.numbers(&entry).await?.map_err(gone)?;
            watcher = compute(move || {
                watcher.add(&job, &decode::<AttestedRelease>(&blob).map_err(|_| unfit())?.release);
                Ok(watcher)
            })
            .await?;
        }
        let domains = self.domains(&present).await?;
        let watched = compute(move || Ok(watcher.finish(&domains))).await?;
        kept.insert(name.into(), (inputs, watched.clone()));
        Ok(Some(watched))
    }
}

struct Begun {
    present: Arc<CheckedJob>,
    watcher: Watcher,
    /// Those that it needs, out or not.
    releases: Vec<Listed>,
}

fn begin(series: &Series<'_>, now: Slot) -> Result<Option<Begun>, Problem> {
    let present = series.current().job.clone();
    let Some(watcher) = Watcher::new(&present, now) else { return Ok(None) };
    let terms = Vec::from_iter(series.jobs.iter().filter(|it| watcher.takes(&it.job)).map(|it| it.job.id()));
    let releases = series.releases(|job, slots| {
        slots.end <= now && terms.contains(&job.id()) && watcher.selection().includes(job, slots)
    })?;
    Ok(Some(Begun { present, watcher, releases }))
}
