//! Alerts from verified releases. What a reader refuses is named beside its job, and hides no other alert.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use protocol::Slot;
use results::{ReleaseStanding, Watched, Watcher};

use super::{Error, PARALLEL_FETCHES, VerifyingClient, job_of, refuse_overlaps};
use crate::api::watched_names;

impl VerifyingClient {
    /// Every job that the front says raises alerts and that the caller may read, with those that its verified releases raise.
    pub async fn alerts(&self) -> Result<Vec<Watched>, Error> {
        let (jobs, now) = (self.client.jobs().await?, Slot::at(self.client.time().await?.witnessed_time));
        let mut all = Vec::new();
        for name in watched_names(&jobs, now) {
            match self.watch(name, now).await {
                Ok(watched) => all.extend(watched),
                Err(why) if why.is_for_other_readers() => {}
                Err(why) => {
                    all.push(Watched { refused: vec![lasting(why)?], ..Watched::without_releases(name) })
                }
            }
        }
        Ok(all)
    }

    async fn watch(&self, name: &str, now: Slot) -> Result<Option<Watched>, Error> {
        let mut jobs = vec![self.job(name, self.client.job(name).await?.summary.id).await?];
        let (mut releases, mut refused) = (self.client.releases(name).await?, BTreeSet::new());
        releases.retain(|it| it.standing == ReleaseStanding::Released && Watcher::is_recent(it.slots, now));
        for id in BTreeSet::from_iter(releases.iter().map(|it| it.job)) {
            if id != jobs[0].job.id() {
                match self.job(name, id).await {
                    Ok(job) => jobs.push(job),
                    Err(why) => drop(refused.insert(lasting(why)?)),
                }
            }
        }
        let Some(watcher) = Watcher::new(&jobs[0].job, jobs.iter().map(|it| &it.job), now) else {
            return Ok(None);
        };
        releases
            .retain(|it| job_of(&jobs, it).is_some_and(|verified| watcher.wants(&verified.job, it.slots)));
        releases.sort_by_key(|it| (it.slots, it.job));
        releases.dedup_by_key(|it| (it.slots, it.job));
        self.mark(&mut releases).await?;
        refuse_overlaps(&*self.log.catalog().await, &releases)?;

        let fetches = releases.iter().filter_map(|it| Some(self.release(job_of(&jobs, it)?, it.slots)));
        let (mut fetched, mut readings) =
            (stream::iter(Vec::from_iter(fetches)).buffered(PARALLEL_FETCHES), Vec::new());
        while let Some(release) = fetched.next().await {
            match release {
                Ok(release) => readings.extend(watcher.read(&release.report)),
                Err(why) if why.is_for_other_readers() => {}
                Err(why) => drop(refused.insert(lasting(why)?)),
            }
        }
        let watched = Watched { refused: refused.into_iter().collect(), ..watcher.alerts(&readings) };
        Ok(Some(watched).filter(|it| watcher.lists(it)))
    }
}

/// In words, unless the same call may soon work.
fn lasting(why: Error) -> Result<String, Error> {
    if why.is_transient() { Err(why) } else { Ok(why.to_string()) }
}
