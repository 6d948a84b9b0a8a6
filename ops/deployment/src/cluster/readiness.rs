//! Waiting until a [`Cluster`]'s start is over, so that it can lose any one machine.

use std::{
    iter::zip,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{Cluster, Node, NodeStatus, Process, Role, survey::persist};

const POLL: Duration = Duration::from_millis(100);

type Complaints<'a> = Vec<(&'a Process, String)>;

impl Cluster {
    /// Waits until every node that was started serves, has caught up, and counts for the others. Fails at once if one dies.
    pub async fn wait_until_ready(&self, limit: Duration) -> Result<()> {
        self.wait(limit, false).await
    }

    /// The same, once today's and tomorrow's offers are logged, and every front and relay that was started has one for phones.
    pub async fn wait_for_offer(&self, limit: Duration) -> Result<()> {
        self.wait(limit, true).await
    }

    /// Waits until today's and tomorrow's offers follow from all that is logged, and every front has read them. If a test's
    /// clock jumps sooner, a new job misses its first hour.
    pub async fn wait_until_planned(&self, limit: Duration) -> Result<()> {
        let statuses = async |role| {
            let nodes = Vec::from_iter(self.with_role(role).map(Process::node));
            self.operator.statuses(nodes).await
        };
        let wait = async {
            let ledger = self.deployment.ledger()?;
            let (logged, mut planned) = (persist(|| ledger.reading()).await?.log_size, None);
            loop {
                if planned < Some(logged) {
                    let up = statuses(Role::Ledger).await.into_iter().flatten();
                    planned =
                        up.filter(|it| it.has_offers == Some(true)).filter_map(|it| it.planned_size).max();
                }
                let has_read =
                    |front: &Result<NodeStatus>| front.as_ref().is_ok_and(|it| it.log_size >= planned);
                if planned >= Some(logged) && statuses(Role::Front).await.iter().all(has_read) {
                    return Ok(());
                }
                sleep(POLL).await;
            }
        };
        timeout(limit, wait).await.context("the ledger has not finished its offers")?
    }

    async fn wait(&self, limit: Duration, for_offer: bool) -> Result<()> {
        let (deadline, mut log_size) = (Instant::now() + limit, None);
        loop {
            let complaints = self.complaints(for_offer, &mut log_size).await;
            self.check_alive()?;
            if complaints.is_empty() {
                return Ok(());
            }
            let quote = |(process, what): &(&Process, String)| format!("\n  {}", process.quote(what));
            ensure!(
                Instant::now() < deadline,
                "the cluster is not ready after {} s:{}",
                limit.as_secs(),
                String::from_iter(complaints.iter().map(quote))
            );
            sleep(POLL).await;
        }
    }

    /// Those of the first stage that is not over. The log never stops growing, so all must read only the `log_size` that it
    /// had when they first served.
    async fn complaints(&self, for_offer: bool, log_size: &mut Option<u64>) -> Complaints<'_> {
        let started = Vec::from_iter(self.present().filter(|process| process.pid().is_some()));
        let answers = self.operator.statuses(Vec::from_iter(started.iter().map(|it| it.node()))).await;
        let (mut up, mut complaints) = (Vec::new(), Vec::new());
        for (process, answer) in zip(started, answers) {
            match answer {
                Ok(status) => up.push((process, status)),
                Err(error) => complaints.push((process, format!("does not answer: {error}"))),
            }
        }
        let lacking = |lacks: &dyn Fn(&NodeStatus) -> Option<&str>| {
            let each = up.iter().filter_map(|(process, status)| Some((*process, lacks(status)?)));
            Vec::from_iter(each.map(|(process, what)| (process, format!("waits for {what}"))))
        };
        complaints.extend(lacking(&|it| it.waiting_for().or(lack_of_offer(it).filter(|_| for_offer))));
        if !complaints.is_empty() || !self.can_log() {
            return complaints;
        }
        let ledgers = up.iter().filter(|(process, _)| process.node().role == Role::Ledger);
        let size = *log_size.get_or_insert(ledgers.filter_map(|(_, it)| it.log_size).max().unwrap_or(0));
        // A witness that a quorum did without hears of the log only with the next checkpoint.
        let readers = up.iter().filter(|(process, _)| process.node().role != Role::Witness);
        for (process, _) in readers.filter(|(_, it)| it.log_size.is_some_and(|read| read < size)) {
            complaints.push((process, format!("has not read {size} entries of the log")));
        }
        if !complaints.is_empty() {
            return complaints;
        }
        let mut asked = Vec::new();
        for (process, _) in up.iter().filter(|(it, status)| it.node().writes_segments() && !status.is_resting)
        {
            asked.push(async { Some((*process, self.unsettled(process.node(), &up).await?)) });
        }
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Whether enough was started for that. Nodes serve without the ledger, but open no segment.
    fn can_log(&self) -> bool {
        let stopped = |role| self.with_role(role).filter(|it| it.pid().is_none()).count();
        [Role::Ledger, Role::Witness, Role::Keeper].into_iter().all(|role| stopped(role) <= 1)
    }

    async fn unsettled(&self, node: &Node, up: &[(&Process, NodeStatus)]) -> Option<String> {
        let settling = match self.operator.settling(node).await {
            Ok(settling) => settling,
            Err(error) => return Some(format!("does not answer: {error}")),
        };
        let keepers_role =
            if self.with_role(Role::Keeper).count() > 0 { Role::Keeper } else { Role::Witness };
        let with_role = |role| up.iter().filter(move |(process, _)| process.node().role == role);
        let keepers = with_role(keepers_role).filter(|(_, status)| status.segments_key.is_some()).count();
        let mut stores = with_role(Role::Aggregator).filter(|(_, status)| !status.is_disk_full);
        let names_all = settling.keepers.len() >= keepers
            && !stores.any(|(process, _)| settling.unnamed_stores.contains(&process.node().machine));
        match names_all {
            true => settling.chore.map(|what| format!("waits for {what}")),
            false => Some(format!("waits for a segment that names every keeper and store: {settling:?}")),
        }
    }
}

/// In words that follow "it waits for".
fn lack_of_offer(status: &NodeStatus) -> Option<&str> {
    match &status.front {
        Some(front) if !front.has_offer => Some("an offer"),
        Some(front) if !front.unreachable_groups.is_empty() => Some("word from every group on offer"),
        _ => (status.has_offers == Some(false)).then(|| status.note.as_deref().unwrap_or("its offers")),
    }
}
