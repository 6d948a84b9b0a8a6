//! Taking a candidate back when its verdict says so.
//!
//! Every front does this. They all work out the same verdict from the log, and to retire a job twice is harmless, so any one will do.

use std::time::Duration;

use protocol::{Catalog, Hash, Slot};
use question::Stage;
use results::RolloutState;
use tokio::time::sleep;
use transport::Problem;

use super::Shared;

const PAUSE: Duration = Duration::from_secs(1);
/// After a failure, or while a release is on its way.
const LONG_PAUSE: Duration = Duration::from_secs(10);

/// What needs no second look.
#[derive(Default)]
struct Seen {
    log_size: u64,
    /// A stage, and how many releases its rollout had.
    judged: Option<(Hash, usize)>,
}

/// It never ends.
pub(in crate::engineers) async fn watch(shared: Shared) {
    let mut seen = Seen::default();
    loop {
        let looked = shared.look_at_rollout(&mut seen).await;
        let is_done = looked.unwrap_or_else(|problem| {
            tracing::warn!(why = problem.detail, "cannot see to a rollout");
            false
        });
        sleep(if is_done { PAUSE } else { LONG_PAUSE }).await;
    }
}

impl Shared {
    /// Returns whether there is nothing more to do until the log grows.
    async fn look_at_rollout(&self, seen: &mut Seen) -> Result<bool, Problem> {
        let look = |catalog: &Catalog| {
            let size = catalog.position().size();
            (size != seen.log_size).then(|| (size, on_offer(catalog)))
        };
        let Some((log_size, name)) = self.mirror.read(look).flatten() else { return Ok(true) };
        if let Some(rollout) = name.map(|it| self.rollout(&it)).transpose()?.filter(|it| !it.live.is_empty())
        {
            let judged = Some((rollout.last().id(), rollout.releases));
            if rollout.state == RolloutState::Promoted {
                // The front that promoted it may have failed half way.
                self.end(rollout).await?;
            } else if seen.judged != judged {
                match self.judge(&rollout).await? {
                    (report, _) if report.verdict.stops() => {
                        self.end(rollout).await?;
                        tracing::warn!(
                            name = report.name,
                            verdict = report.verdict.code(),
                            "stopped a rollout"
                        );
                    }
                    (_, true) => return Ok(false),
                    (_, false) => seen.judged = judged,
                }
            }
        }
        seen.log_size = log_size;
        Ok(true)
    }
}

/// The name of the rollout that phones are joining.
fn on_offer(catalog: &Catalog) -> Option<String> {
    let mut jobs = catalog.current_offer(Slot::at(catalog.position().time()))?.layout().jobs();
    // Few questions need be parsed.
    jobs.find(|it| it.question.contains("\"attach\"") && Stage::of(it).is_some()).map(|it| it.name.clone())
}
