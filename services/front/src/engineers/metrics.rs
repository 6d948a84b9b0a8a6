//! Serving each job's newest releases to Prometheus.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use axum::{Extension, extract::State, response::IntoResponse};
use http::header::CONTENT_TYPE;
use log_copy::LogCopy;
use protocol::{Entry, Hash, Slot, Slots};
use transport::Problem;

use super::{
    Shared, compute,
    releases::{charged, report},
    room::keep_largest,
    series::{Listed, Series},
    teams::{Caller, newest},
};
use crate::api::{Context, Samples};

/// A release stays on the page until a newer one of its length is out, or until that one is this many hours late.
const KEPT_HOURS: u32 = 24;

/// The releases of the last page, since a page is asked for every minute.
pub(super) type Rendered = HashMap<Hash, Kept>;
/// What is kept under the id of a release's entry. Nothing but the context can change.
type Kept = (Context, Arc<Samples>);

pub(super) async fn results(
    State(shared): State<Shared>,
    Extension(caller): Extension<Caller>,
) -> Result<impl IntoResponse, Problem> {
    let reader = shared.clone();
    let recent = compute(move || reader.look(|log| reader.recent_releases(log))).await?;
    let mut rendered = shared.rendered.lock().await;
    let (mut all, mut page) = (Rendered::new(), Vec::new());
    for ((name, _), releases) in recent {
        let may_read = shared.read(|catalog| Ok(caller.may_read(&newest(catalog, &name))))?;
        for release in releases.into_iter().rev() {
            if let Some((id, kept)) = shared.samples(release, &rendered).await? {
                page.extend(may_read.then(|| kept.1.clone()));
                all.insert(id, kept);
                break;
            }
        }
    }
    *rendered = all;
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], compute(move || Ok(Samples::page(&page))).await?))
}

impl Shared {
    /// For each name and length of release, those that are recent enough for the page, oldest first.
    fn recent_releases(&self, log: &LogCopy) -> Result<BTreeMap<(String, u32), Vec<Listed>>, Problem> {
        let catalog = &log.catalog;
        let now = Slot::at(catalog.position().time());
        let is_recent = |slots: Slots| slots.end <= now && now < slots.end.plus(slots.len() + KEPT_HOURS);
        let jobs = catalog.jobs().values().filter(|logged| logged.releases.keys().copied().any(is_recent));
        let names: BTreeSet<_> = jobs.map(|logged| &logged.job.name).collect();
        let mut recent = BTreeMap::<_, Vec<_>>::new();
        for name in names {
            let Some(series) = Series::find(log, name, |job| self.groups.is_retired(job)) else { continue };
            for release in series.releases(|_, slots| is_recent(slots))? {
                recent.entry((release.job.name.clone(), release.slots.len())).or_default().push(release);
            }
        }
        Ok(recent)
    }

    /// `None` if the release is not out.
    async fn samples(&self, release: Listed, rendered: &Rendered) -> Result<Option<(Hash, Kept)>, Problem> {
        let Ok(entry) = charged(release.standing.clone()) else { return Ok(None) };
        let (id, context) = (Entry::Release(entry).id(), self.context(&release).await?);
        if let Some(kept) = rendered.get(&id).filter(|(known, _)| *known == context) {
            return Ok(Some((id, kept.clone())));
        }
        let Ok(blob) = self.numbers(&entry).await? else { return Ok(None) };
        let domains = self.domains(&release.job).await?;
        // A release that does not fit its job is passed over, so that it cannot hide the results of other jobs.
        let render = move || {
            let mut dropped = 0;
            let keep = |rows: &mut Vec<_>| {
                dropped = keep_largest(&release.job, &domains, rows);
                Ok(())
            };
            let report = report(&release, &domains, &blob, context.clone(), keep).ok();
            let report = report.map(|it| it.of_yesterday(query::days::ByDay::of(&release.job)));
            Ok(report.map(|report| (id, (context, Samples::of(&release.job.name, &report, dropped).into()))))
        };
        compute(render).await
    }
}
