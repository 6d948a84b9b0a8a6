//! A whole deployment running on this host.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use front::api;
use futures_util::{StreamExt, stream::FuturesUnordered};
use protocol::GroupId;
use tokio::time::sleep;
use transport::{Bytes, Client, Method};

use crate::{Binaries, Deployment, NodeStatus, Operator, Process, Role};

const POLL: Duration = Duration::from_millis(50);
const VIEW_TIMEOUT: Duration = Duration::from_secs(2);

/// A [`Process`] for every node. Dropping it kills them all, and leaves the folder.
pub struct Cluster {
    deployment: Deployment,
    binaries: Binaries,
    operator: Operator,
    processes: Vec<Process>,
}

impl Cluster {
    /// With nothing started.
    pub fn new(deployment: Deployment, binaries: Binaries) -> Result<Self> {
        let processes = (deployment.topology()?.nodes().into_iter())
            .map(|node| Process::new(node.clone(), deployment.machine(&node.machine), binaries.clone()))
            .collect();
        Ok(Self { operator: Operator::new(&deployment)?, deployment, binaries, processes })
    }

    /// With every node started.
    pub fn start(deployment: Deployment, binaries: Binaries) -> Result<Self> {
        let cluster = Self::new(deployment, binaries)?;
        cluster.start_all().map(|()| cluster)
    }

    /// Starts whatever is not running.
    pub fn start_all(&self) -> Result<()> {
        self.processes.iter().try_for_each(Process::start)
    }

    /// Its folder.
    pub fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    /// Every node, by role and then by group.
    pub fn processes(&self) -> &[Process] {
        &self.processes
    }

    /// The nodes that have `role`.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Process> {
        self.processes.iter().filter(move |process| process.node().role == role)
    }

    /// The node with this [name](crate::Node::name).
    pub fn process(&self, name: &str) -> Result<&Process> {
        let process = self.processes.iter().find(|process| process.node().name == name);
        process.with_context(|| format!("there is no node named {name}"))
    }

    /// How a node is.
    pub async fn status(&self, process: &Process) -> Result<NodeStatus> {
        self.operator.status(process.node()).await
    }

    /// The first to say that it leads `group`, or with `None` the ledger.
    pub async fn leader(&self, group: Option<GroupId>) -> Option<&Process> {
        let replicas =
            self.processes.iter().filter(|p| p.node().role.is_replicated() && p.node().group == group);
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

    /// Waits until every node that was started is serving. Fails at once if one dies.
    pub async fn wait_until_ready(&self, limit: Duration) -> Result<()> {
        let deadline = Instant::now() + limit;
        loop {
            self.check_alive()?;
            let started: Vec<_> = self.processes.iter().filter(|process| process.pid().is_some()).collect();
            let nodes: Vec<_> = started.iter().map(|process| process.node()).collect();
            let mut complaints = Vec::new();
            for (process, status) in started.iter().zip(self.operator.statuses(nodes).await) {
                let complaint = match status {
                    Ok(status) => status.waiting_for().map(|what| format!("waits for {what}")),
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
        self.processes.iter().try_for_each(Process::check_alive)
    }

    /// Logs the binary that the aggregators run. Until then phones are offered nothing.
    pub async fn publish_build(&self, commit: &str) -> Result<api::Published> {
        let path = &self.binaries.aggregator;
        let binary = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(self.deployment.api(api::Role::Publisher)?.publish_build(binary.into(), commit).await?)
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

fn quote(process: &Process, what: &str) -> String {
    format!("\n  {}", process.quote(what))
}
