//! Asking nodes how they are, wherever they run.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use platform::ClockReading;
use protocol::{
    GroupId, Hash, PublicKey, Weight,
    service::{LOG_PATH, STATUS_PATH},
};
use serde::Deserialize;
use transport::{Bytes, CallError, Client, Method, RoleToken};

use crate::{Deployment, Node, Service};

/// A paused node never answers, and callers ask every node at once.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// One lost packet can cost a second, so a node is asked this often before it is called down.
const STATUS_TRIES: usize = 4;
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// What the roles' answers to `GET /status` have in common.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    /// Of a ledger replica.
    pub replica: Option<ledger::ReplicaStatus>,
    /// The entries that it knows to be witnessed.
    #[serde(alias = "size")]
    pub log_size: Option<u64>,
    /// In Unix seconds.
    #[serde(alias = "time")]
    pub witnessed_time: Option<u64>,
    /// The clock of a witness or a ledger replica. No other role's matters.
    pub clock: Option<ClockReading>,
    /// An aggregator's build.
    pub measurement: Option<Hash>,
    /// All that a node runs.
    #[serde(default)]
    pub builds: Vec<Hash>,
    /// Those that a front can open.
    #[serde(default)]
    pub gateway_keys: Vec<PublicKey>,
    /// The groups that a ledger replica has on offer now.
    #[serde(default)]
    pub weights: BTreeMap<GroupId, Weight>,
    /// Those in its configuration that are not drained, whether or not they are on offer yet.
    #[serde(default)]
    pub undrained_groups: Vec<GroupId>,
    /// Who vouches for that offer, and for tomorrow's.
    #[serde(default)]
    pub signers: [endorsing::NamedSigners; 2],
    /// What the deployment lacks, as this node sees it, though the node itself may be serving.
    #[serde(rename = "waiting_for")]
    pub note: Option<String>,
    /// Why the ledger's leader cannot publish checkpoints.
    pub stalled: Option<String>,
    /// How each stock witness last answered the ledger's leader.
    #[serde(default)]
    pub stock_witnesses: BTreeMap<String, witness_client::Heard>,
    /// Whatever else the node knows to be wrong, in words.
    #[serde(default)]
    pub problems: Vec<String>,
    /// Why a ledger replica's probes go unanswered.
    pub probe_failure: Option<String>,
    /// The logged builds whose binaries a ledger replica lacks.
    #[serde(default)]
    pub missing_builds: Vec<Hash>,
    /// The operator's tokens in a ledger replica's file, each by the hash of its hash.
    #[serde(default)]
    pub operators: Vec<Hash>,
    /// The lines of its `moves.txt`.
    #[serde(default)]
    pub moves: BTreeMap<String, String>,
    /// The log's size when a ledger replica last had nothing more to plan.
    pub planned_size: Option<u64>,
    /// What a witness or a keeper does with tokens that have travelled without TLS.
    pub plain_text: Option<transport::PlainText>,
    /// Of a front.
    pub front: Option<FrontStatus>,
    /// See [`ledger::Status::is_refilling`].
    #[serde(default)]
    is_refilling: bool,
    /// Whether an aggregator gives receipts. It may do so before it is ready.
    #[serde(default)]
    gives_receipts: bool,
    /// Whether an aggregator knows that its triple is being removed, and so takes no more uploads or files.
    #[serde(default)]
    pub is_closed: bool,
    /// How many receipts an aggregator has just given.
    #[serde(default)]
    pub uploads_lately: u64,
    /// Each key and slot whose sections an aggregator's enclave has refused to count.
    #[serde(default)]
    pub uncountable: Vec<(PublicKey, protocol::Slot)>,
    /// What keeps an issuer from signing, or an aggregator or a lone keeper from serving.
    lacks: Option<String>,
    /// The name of a keeper that runs alone, and so follows no checkpoints.
    seat: Option<String>,
}

/// Whether uploads can get through a front, and whether they do.
#[derive(Clone, Debug, Deserialize)]
pub struct FrontStatus {
    /// Whether it has an offer for phones.
    pub has_offer: bool,
    /// Whether its last read of the ledger worked.
    pub follows_ledger: bool,
    /// The groups on offer from which it has lately had no word of a quorum.
    pub unreachable_groups: Vec<GroupId>,
    /// Or since it started, if there has been none.
    pub seconds_since_receipt: u64,
    /// In the hour that ended with that receipt.
    pub receipts_in_hour_before: u64,
}

/// Reaches nodes with the operator's token. Clones share their connections.
#[derive(Clone)]
pub struct Operator {
    token: RoleToken,
    deployment: Deployment,
    clients: Arc<Mutex<BTreeMap<Node, Client>>>,
}

impl NodeStatus {
    /// Whether it leads its replicas, and they still follow.
    pub fn is_leader(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| replica.role == ledger::Role::Leader && replica.in_touch)
    }

    /// Whether an aggregator saves uploads, though its store may not be refilled yet.
    pub fn takes_uploads(&self) -> bool {
        self.gives_receipts || self.waiting_for().is_none()
    }

    /// What keeps it from being ready, in words. Until it is, it fails `/readyz`, and no other disk of its kind may be lost.
    pub fn unready_for(&self) -> Option<&str> {
        self.waiting_for().or(self.is_refilling.then_some("the blobs of every other replica"))
    }

    /// What it is waiting for, in words. `None` means that it is serving, and voting if it is a replica.
    pub fn waiting_for(&self) -> Option<&str> {
        match &self.replica {
            Some(ledger::ReplicaStatus { waiting_for: Some(what), .. }) => Some(what),
            Some(ledger::ReplicaStatus { role: ledger::Role::Starting, .. }) => Some("its vote"),
            Some(ledger::ReplicaStatus { in_touch: false, .. }) => Some("a leader with a quorum"),
            _ if self.seat.is_some() => self.lacks.as_deref(),
            _ if self.witnessed_time.is_none_or(|time| time == 0) => Some("a witnessed checkpoint"),
            _ => self.lacks.as_deref(),
        }
    }
}

impl Operator {
    /// Needs the deployment's `admin/` folder.
    pub fn new(deployment: &Deployment) -> Result<Self> {
        deployment.operator_token().map(|token| Self::with_token(deployment, token))
    }

    pub(crate) fn with_token(deployment: &Deployment, token: RoleToken) -> Self {
        Self { deployment: deployment.clone(), token, clients: Arc::default() }
    }

    /// How `node` is. It has a second to say.
    pub async fn status(&self, node: &Node) -> Result<NodeStatus> {
        let answer = self.call(node, Method::GET, STATUS_PATH, STATUS_TIMEOUT).await?;
        serde_json::from_slice(&answer).context("its status makes no sense")
    }

    /// How each of `nodes` is, asked all at once.
    pub async fn statuses(&self, nodes: impl IntoIterator<Item = &Node>) -> Vec<Result<NodeStatus>> {
        join_all(nodes.into_iter().map(|node| self.status(node))).await
    }

    /// As [`statuses`](Self::statuses), for a person to read: a node that is silent is asked again.
    pub async fn patient_statuses(&self, nodes: &[Node]) -> Vec<Result<NodeStatus>> {
        let ask = async |node| {
            for _ in 1..STATUS_TRIES {
                match self.status(node).await {
                    Err(error) if matches!(error.downcast_ref(), Some(CallError::TimedOut { .. })) => {}
                    answer => return answer,
                }
            }
            self.status(node).await
        };
        join_all(nodes.iter().map(ask)).await
    }

    /// The releases that should be out and are not, by the ledger replica `node`.
    pub async fn backlog(&self, node: &Node) -> Result<Vec<ledger::Missing>> {
        let answer = self.call(node, Method::GET, "/v1/backlog", COMMAND_TIMEOUT).await?;
        serde_json::from_slice(&answer).context("its list of releases makes no sense")
    }

    /// The newest witnessed checkpoint that the aggregator `node` has, as a signed note.
    pub async fn checkpoint(&self, node: &Node) -> Result<String> {
        let note = self.call(node, Method::GET, &format!("{LOG_PATH}/checkpoint"), COMMAND_TIMEOUT).await?;
        Ok(String::from_utf8(note.into())?)
    }

    /// The entries with these numbers in its copy of the log. Nothing here checks them.
    pub async fn entries(&self, node: &Node, numbers: std::ops::Range<u64>) -> Result<Vec<Bytes>> {
        let (mut entries, count) = (Vec::new(), numbers.end.saturating_sub(numbers.start) as usize);
        while entries.len() < count {
            let path = format!("{LOG_PATH}/{}", numbers.start + entries.len() as u64);
            let page: Vec<Bytes> =
                protocol::decode(&self.call(node, Method::GET, &path, COMMAND_TIMEOUT).await?)?;
            anyhow::ensure!(!page.is_empty(), "{} lacks entries of its own checkpoint", node.name);
            entries.extend(page);
        }
        entries.truncate(count);
        Ok(entries)
    }

    /// Whether `node` is a relay whose status port has no TLS, as when another party runs it with no secret of ours. That port is
    /// sent no token, and anyone may read it.
    pub async fn is_keyless_relay(&self, node: &Node) -> bool {
        let (crate::Role::Relay, Ok(key)) = (node.role, self.deployment.server_key(node)) else {
            return false;
        };
        let Some(key) = key else { return !self.token.plain_text().is_tolerated() };
        let (client, address) = (Client::to(key), node.address(Service::Status));
        let answer = client.call(Method::GET, &address, "/livez", Bytes::new(), COMMAND_TIMEOUT).await;
        matches!(answer, Err(CallError::Stranger { has_tls: false, .. }))
    }

    fn client(&self, node: &Node) -> Result<Client> {
        let mut clients = self.clients.lock().expect("no holder panics");
        if let Some(known) = clients.get(node) {
            return Ok(known.clone());
        }
        let client = match node.role.party() {
            Some(server) => Client::holding(self.token.shown_to(server)),
            // These may belong to other parties, who are not to see any token.
            None => self.deployment.server_key(node)?.map_or_else(Client::plain, Client::to),
        };
        Ok(clients.entry(node.clone()).or_insert(client).clone())
    }

    async fn call(&self, node: &Node, method: Method, path: &str, timeout: Duration) -> Result<Bytes> {
        let address = node.address(Service::Status);
        let call =
            async |client: Client| client.call(method.clone(), &address, path, Bytes::new(), timeout).await;
        let answer = match call(self.client(node)?).await {
            // Another party may run a relay at that address, with no secret of ours.
            Err(CallError::Stranger { has_tls: false, .. }) if node.role == crate::Role::Relay => {
                call(Client::plain()).await
            }
            answer => answer,
        };
        Ok(answer?.ok()?.body)
    }
}
