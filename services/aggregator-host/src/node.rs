//! Starting one replica, and the handles that its tasks share.

use std::{
    collections::BTreeMap,
    io,
    os::unix::net::UnixStream,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
};

use aggregator::{Request, api::Started};
use anyhow::Context as _;
use bytes::Bytes;
pub(crate) use enclave_host::Setback;
use enclave_host::{
    Chip, Enclave, KeyringFile,
    peers::{self, Pass},
};
use ledger_client::Ledger;
use protocol::{ChipEvidence, Day, GroupId, Hash, Slot, Trust};
use replica::Replica;
use transport::{health_routes, listen, serve_as};

use crate::{
    HostConfig, floor, following, host_api,
    intake::Intake,
    keyring::{self, Keyring},
    keyring_upkeep,
    register::{self, Record, Register},
    releasing,
    state::{Context, State, role_of_cells},
    watermarks,
};

/// One running replica.
pub(crate) struct Node {
    pub enclave: Enclave,
    /// The enclave's build, as its chip measured it.
    pub measurement: Hash,
    pub chip: Chip,
    pub keyring: Arc<Keyring>,
    pub drawn: keyring_upkeep::DrawnKeys,
    pub trust: Arc<Trust>,
    pub group: GroupId,
    /// Where the replica keeps its files.
    pub folder: PathBuf,
    /// What a sort must leave free there, for the log and checkpoints.
    pub spare_bytes: u64,
    /// Why a sort that is due cannot begin, if this replica leads.
    pub lack_of_room: tokio::sync::watch::Sender<Option<String>>,
    pub sends_revoked_token: std::sync::OnceLock<()>,
    pub replica: Replica<State>,
    pub rounds: enclave_host::Rounds<replica::Unavailable>,
    pub inquiries: enclave_host::Inquiries,
    pub register: Arc<Register>,
    pub ledger: Ledger,
    pub pass: Pass,
    /// Where each group gives partial aggregates. The replica that last did so comes first.
    groups: Mutex<BTreeMap<GroupId, Vec<String>>>,
    /// Rung when new ledger entries have reached the state.
    pub news: tokio::sync::Notify,
    /// The highest that any of the ledger's replicas has given for this group.
    pub floor: tokio::sync::watch::Sender<Slot>,
}

/// Runs one replica, for the enclave at the other end of `socket`, until SIGTERM or SIGINT. `trust` is the enclave's own.
pub async fn run(config: HostConfig, trust: Trust, socket: UnixStream) -> anyhow::Result<()> {
    let (stop, trust) = (platform::shutdown_signal(), Arc::new(trust));
    let pass = Pass::of(&config.peer_seed, config.token.plain_text());
    let (from_fronts, from_groups) =
        (listen(&config.listen_host).await?, listen(&config.listen_partials).await?);
    let from_peers = listen(&config.listen_peers).await?;

    let register = Arc::new(Register::new(&config, &trust)?);
    let mut replica_config = replica_config(&config, &trust);
    replica::check_folder(&replica_config)?;
    let (enclave, started, keyring) = start_enclave(&config, socket, pass.clone()).await?;
    let chip = ChipEvidence { certificate: started.certificate, endorsements: config.chip_endorsements };
    let chip = Chip::recall(chip, &config.folder, &trust);
    chip.add(enclave.clone()).await?;
    if let Err(why) = chip.evidence.require_endorsed(&trust) {
        tracing::warn!(
            "no peer will give this replica its keys until the ledger has endorsements of its chip: {why}; see `tally machine admit {}`",
            config.machine
        );
    }
    *replica_config.sealing_key = started.host_key;
    replica_config.program = format!("build {} under trust {}", started.measurement, trust.digest().short());
    let ledger = Ledger::new(config.ledger, &config.token);
    let context = Context {
        trust: trust.clone(),
        group: config.group,
        enclave: enclave.clone(),
        keyring: keyring.clone(),
        day_in_use: Default::default(),
        record: Some(Record { register: register.clone(), ledger: ledger.clone() }),
    };
    let replica = Replica::start(replica_config, from_peers, context).await?;

    let intake = Intake::new(replica.clone(), enclave.clone(), register.clone());
    let node = Arc::new(Node {
        measurement: started.measurement,
        group: config.group,
        folder: config.folder,
        rounds: enclave_host::Rounds::start(
            move |round| intake.clone().take(round),
            replica::Unavailable::Busy,
        ),
        ledger,
        groups: Mutex::new(config.groups),
        drawn: Default::default(),
        inquiries: Default::default(),
        spare_bytes: config.checkpoint_every_bytes.saturating_mul(4),
        lack_of_room: Default::default(),
        sends_revoked_token: Default::default(),
        news: tokio::sync::Notify::new(),
        floor: tokio::sync::watch::Sender::new(Slot(0)),
        enclave,
        chip,
        keyring,
        trust,
        replica,
        register,
        pass: pass.clone(),
    });
    tracing::info!(group = %node.group, measurement = %node.measurement, "started");

    tokio::spawn(node.ledger.heed_revocations(&node.trust.ledger, config.callers.revoked()));
    let health = health_routes(node.clone(), Some(&config.callers));
    let identity = config.callers.identity(config.token.plain_text());
    tokio::spawn(serve_as(
        from_fronts,
        identity,
        host_api::router(node.clone(), &config.callers).merge(health),
    ));
    tokio::spawn(crate::revocations::heed(node.clone(), config.callers, config.token));
    tokio::spawn(peers::serve(from_groups, pass, node.clone()));
    let keeper = node.clone();
    tokio::spawn(async move { register::keep(&keeper).await });
    let duties = || async {
        let watermarks = async {
            tokio::join!(
                watermarks::log(&node),
                watermarks::take_over(&node),
                watermarks::clear_judgements(&node)
            )
        };
        let sorting = tokio::sync::Mutex::new(());
        let rotation = keyring_upkeep::rotate(&node, &sorting);
        tokio::join!(
            following::follow(&node),
            rotation,
            releasing::release(&node, &sorting),
            watermarks,
            floor::keep_asking(&node)
        )
        .0
    };
    tokio::select! {
        biased;
        ended = node.enclave.ended() => return Err(ended.into()),
        failure = node.replica.failed() => return Err(failure.into()),
        () = stop => {}
        never = node.replica.lead(duties) => match never {},
        () = keyring_upkeep::run(&node) => {}
        () = node.chip.keep_current(&node.ledger, &node.trust) => {}
    }
    // Batches that are still in hand are not waited for: their fronts send them to another replica at once.
    node.replica.hand_over().await;
    Ok(())
}

/// All but what only the enclave can say.
fn replica_config(config: &HostConfig, trust: &Trust) -> replica::Config {
    let (tls_client, tls_server) = platform::pinned_tls(config.peer_seed.bytes());
    replica::Config {
        deployment: trust.deployment.clone(),
        group: format!("group {}", config.group),
        program: String::new(),
        machines: config.machines.clone(),
        me: config.machine.clone(),
        folder: config.folder.clone(),
        sealing_key: Default::default(),
        tls_client,
        tls_server,
        checkpoint_every_bytes: config.checkpoint_every_bytes,
    }
}

async fn start_enclave(
    config: &HostConfig,
    socket: UnixStream,
    pass: Pass,
) -> anyhow::Result<(Enclave, Started, Arc<Keyring>)> {
    let cannot_use = || format!("cannot use the keyring in {}; check the disk", config.folder.display());
    let (path, endorsements) = (config.folder.join(keyring::FILE), config.chip_endorsements.clone());
    let (enclave, started) = KeyringFile::start_enclave(&path, socket, config.group, endorsements)?;
    let peers = config.groups.get(&config.group).cloned().unwrap_or_default();
    let keyring = Keyring::new(enclave.clone(), started.nonce, &config.folder, peers, pass);
    // Commit point. The replica's files are sealed under a key that belongs to this keyring, so it must be synced first.
    keyring.file.save(Day(0)).await.with_context(cannot_use)?;
    Ok((enclave, started, Arc::new(keyring)))
}

impl Node {
    /// Where `group` gives partial aggregates. One that came after this process was configured is in the deployment's configuration.
    pub async fn replicas_of(&self, group: GroupId) -> Result<Vec<String>, Setback> {
        if let Some(known) = self.groups().get(&group) {
            return Ok(known.clone());
        }
        let addresses = self.ledger.configuration().await?.document.partials_of(group);
        if addresses.is_empty() {
            return Err(format!("group {group} has no address").into());
        }
        Ok(self.groups().entry(group).or_insert(addresses).clone())
    }

    /// Notes that the replica of `group` at `address` has answered, and is to be asked first next time.
    pub fn prefer(&self, group: GroupId, address: &str) {
        self.groups().entry(group).or_default().sort_by_key(|other| other != address);
    }

    /// A chunk of cells, from the enclave if it still has it in memory, or else from the disk.
    pub async fn sealed_chunk(&self, name: Hash) -> io::Result<Option<Bytes>> {
        let Ok(Some(state)) = self.replica.read(State::enclave_state) else { return Ok(None) };
        match self.enclave.call(Request::SealChunk(state, name)).await? {
            Some(sealed) => Ok(Some(sealed)),
            None => self.replica.read_part(role_of_cells(name)).await.map_err(io::Error::other),
        }
    }

    /// What keeps this replica from giving receipts, apart from its group's being out of reach, in words.
    pub fn lacks(&self) -> Option<String> {
        if self.sends_revoked_token.get().is_some() {
            return Some("a new token, since its own was rotated away: run `tally machine update` there, and restart it".into());
        }
        if let Some(why) = self.keyring.obstacle() {
            return Some(format!("its group's keys ({why})"));
        }
        let is_current = self.replica.read(State::is_current).ok()?;
        if self.awaits_witnesses() {
            return Some(format!(
                "the {}, to keep its watermark{}",
                self.register.kept_by,
                self.register.troubles()
            ));
        }
        (!is_current || !self.keyring.is_fresh())
            .then(|| "the ledger, to check that its disks are not from a backup".into())
    }

    /// Whether this replica can give no receipt until more witnesses have stored its group's watermark.
    pub fn awaits_witnesses(&self) -> bool {
        matches!(self.replica.read(State::watermark_to_take_over), Ok(Some(_)))
            || self.register.is_out_of_reach()
    }

    fn groups(&self) -> MutexGuard<'_, BTreeMap<GroupId, Vec<String>>> {
        self.groups.lock().expect("no holder panics")
    }
}
