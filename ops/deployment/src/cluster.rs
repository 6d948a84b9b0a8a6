//! A whole deployment running on this host.

use std::{
    fs, iter,
    sync::OnceLock,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use front::api;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::GroupId;
use tokio::time::sleep;
use transport::{Bytes, Client, Method};

use crate::{Binaries, Deployment, Node, NodeStatus, Operator, Process, Role};

const POLL: Duration = Duration::from_millis(50);
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);

/// A [`Process`] for every node. Dropping it kills them all, and leaves the folder.
pub struct Cluster {
    deployment: Deployment,
    binaries: Binaries,
    operator: Operator,
    processes: Vec<Process>,
    later: Later,
}

/// A list that can grow while its items are borrowed.
#[derive(Default)]
struct Later(OnceLock<Box<(Process, Later)>>);

impl Cluster {
    /// With nothing started.
    pub fn new(deployment: Deployment, binaries: Binaries) -> Result<Self> {
        let processes = (deployment.topology()?.own_nodes().into_iter())
            .map(|node| Process::new(node.clone(), deployment.machine(&node.machine), binaries.clone()))
            .collect();
        Ok(Self {
            operator: Operator::new(&deployment)?,
            deployment,
            binaries,
            processes,
            later: Later::default(),
        })
    }

    /// With every node started.
    pub fn start(deployment: Deployment, binaries: Binaries) -> Result<Self> {
        let cluster = Self::new(deployment, binaries)?;
        cluster.start_all().map(|()| cluster)
    }

    /// Starts whatever is not running.
    pub fn start_all(&self) -> Result<()> {
        self.present().try_for_each(Process::start)
    }

    /// Dismisses the nodes that have left the topology or moved, and returns a process, not yet started, for each
    /// that has come. It has one caller at a time.
    pub fn follow_topology(&self) -> Result<Vec<&Process>> {
        let mut nodes = self.deployment.topology()?.own_nodes();
        self.present().for_each(|process| process.dismiss_unless_among(&nodes));
        nodes.retain(|node| !self.present().any(|process| node.is_in_place_of(process.node())));
        let add = |node: Node| {
            let folder = self.deployment.machine(&node.machine);
            self.later.push(Process::new(node, folder, self.binaries.clone()))
        };
        Ok(nodes.into_iter().map(add).collect())
    }

    /// Its folder.
    pub fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    /// The nodes that it was made with, by role and then by group.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }

    /// Every node that it has ever had.
    pub fn past_and_present(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().chain(self.later.iter())
    }

    /// Those that have not been dismissed.
    pub fn present(&self) -> impl Iterator<Item = &Process> {
        self.past_and_present().filter(|process| !process.is_dismissed())
    }

    /// The nodes that have `role`.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.present().filter(move |process| process.node().role == role)
    }

    /// The node with this [name](crate::Node::name).
    pub fn process(&self, name: &str) -> Result<&Process> {
        let process = self.present().find(|process| process.node().name == name);
        process.with_context(|| format!("there is no node named {name}"))
    }

    /// How a node is.
    pub async fn status(&self, process: &Process) -> Result<NodeStatus> {
        self.operator.status(process.node()).await
    }

    /// The node of `group` that gives the most receipts, or with `None` the first replica to say that it leads the ledger.
    pub async fn leader(&self, group: Option<GroupId>) -> Option<&Process> {
        let writers = Vec::from_iter(self.present().filter(|p| p.node().group == group));
        if group.is_some() {
            let statuses =
                self.operator.statuses(writers.iter().map(|it| it.node()).collect::<Vec<_>>()).await;
            let up = iter::zip(writers, statuses).filter_map(|(writer, status)| Some((writer, status.ok()?)));
            return up.max_by_key(|(_, status)| status.uploads_lately).map(|(writer, _)| writer);
        }
        let replicas = self.with_role(Role::Ledger);
        let mut answers = FuturesUnordered::new();
        for replica in replicas {
            answers.push(async move { (replica, self.status(replica).await) });
        }
        while let Some((replica, status)) = answers.next().await {
            if status.is_ok_and(|status| status.is_leader()) {
                return Some(replica);
            }
        }
        None
    }

    /// Waits until every node that was started is ready. Fails at once if one dies.
    pub async fn wait_until_ready(&self, limit: Duration) -> Result<()> {
        let deadline = Instant::now() + limit;
        loop {
            self.check_alive()?;
            let started: Vec<_> = self.present().filter(|process| process.pid().is_some()).collect();
            let nodes: Vec<_> = started.iter().map(|process| process.node()).collect();
            let mut complaints = Vec::new();
            for (process, status) in started.iter().zip(self.operator.statuses(nodes).await) {
                let complaint = match status {
                    Ok(status) => status.unready_for().map(|what| format!("waits for {what}")),
                    Err(error) => Some(format!("does not answer: {error}")),
                };
                complaints.extend(complaint.map(|complaint| (process, complaint)));
            }
            if complaints.is_empty() {
                return self.check_alive();
            }
            if Instant::now() > deadline {
                let quoted: String = complaints.iter().map(|(process, what)| quote(process, what)).collect();
                bail!("the cluster is not ready after {} s:{quoted}", limit.as_secs());
            }
            sleep(POLL).await;
        }
    }

    /// Fails, quoting its log, if any node has ended without being told to.
    pub fn check_alive(&self) -> Result<()> {
        self.present().try_for_each(Process::check_alive)
    }

    /// Logs the binary that the aggregators run, and has any trial endorsers endorse it. Until then phones are offered nothing.
    pub async fn publish_build(&self, commit: &str) -> Result<api::Published> {
        let path = &self.binaries.aggregator;
        let binary = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        self.deployment.publish_build(binary.into(), commit).await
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
            let (logged, mut planned) = (crate::survey::persist(|| ledger.reading()).await?.log_size, None);
            loop {
                if planned < Some(logged) {
                    planned = statuses(Role::Ledger)
                        .await
                        .into_iter()
                        .flatten()
                        .filter_map(|it| it.planned_size)
                        .max();
                }
                let has_read =
                    |front: &Result<NodeStatus>| front.as_ref().is_ok_and(|it| it.log_size >= planned);
                if planned >= Some(logged) && statuses(Role::Front).await.iter().all(has_read) {
                    return Ok(());
                }
                sleep(POLL).await;
            }
        };
        tokio::time::timeout(limit, wait).await.context("the ledger has not finished its offers")?
    }

    /// Waits until every front has an offer for phones.
    pub async fn wait_for_offer(&self, limit: Duration) -> Result<()> {
        let (client, deadline) = (Client::tls(self.deployment.tls()?), Instant::now() + limit);
        for front in self.deployment.fronts()? {
            let view = || async {
                anyhow::Ok(
                    client.call(Method::GET, &front, "/v1/view/0", Bytes::new(), VIEW_TIMEOUT).await?.ok()?,
                )
            };
            while let Err(error) = view().await {
                self.check_alive()?;
                if Instant::now() > deadline {
                    let logs: String =
                        self.with_role(Role::Ledger).map(|p| quote(p, "may say why")).collect();
                    bail!("the front at {front} has no offer after {} s: {error}{logs}", limit.as_secs());
                }
                sleep(POLL).await;
            }
        }
        Ok(())
    }
}

impl Later {
    fn iter(&self) -> impl Iterator<Item = &Process> {
        iter::successors(self.0.get(), |link| link.1.0.get()).map(|link| &link.0)
    }

    fn push(&self, process: Process) -> &Process {
        match self.0.get() {
            Some(link) => link.1.push(process),
            None => &self.0.get_or_init(|| Box::new((process, Self::default()))).0,
        }
    }
}

fn quote(process: &Process, what: &str) -> String {
    format!("\n  {}", process.quote(what))
}
