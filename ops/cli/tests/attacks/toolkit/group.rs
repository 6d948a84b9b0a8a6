//! Three aggregator machines: their chips, disks and ports.

use std::{fs, path::Path};

use aggregator_host::HostConfig;
use anyhow::{Result, ensure};
use deployment::{Binaries, Loopback, MachineFolder, Node, Process, Role, Service, read_toml};
use platform::Seed;
use protocol::{
    Key, Trust, Verdict, decode, encode,
    service::{BEGUN_HEADER, GROUP_HEADER, KEYS_PATH, KeyRequest, Outcome, STATUS_PATH, UPLOADS_PATH},
};
use serde_json::Value;
use tempfile::TempDir;
use transport::{Bytes, Client, Method, Party, Replicas, RoleToken};

use super::{
    Log, TIMEOUT,
    files::{self, Files},
    gateway::Gateway,
    operator::TALLY,
    persist, until, wait,
};

pub struct Group {
    pub replicas: Vec<Replica>,
    pub gateway: Gateway,
    ledger: Replicas,
    log_seed: Seed,
    /// A clone's own folder and address.
    _home: Option<(TempDir, Loopback)>,
}

pub struct Replica {
    pub process: Process,
    folder: MachineFolder,
    operator: RoleToken,
    client: Client,
}

impl Group {
    /// Takes over machines that are not running, and routes their way to the ledger through a gateway.
    pub(super) fn of(
        machines: impl Iterator<Item = (Node, MachineFolder)>,
        operator: &RoleToken,
        log_seed: Seed,
    ) -> Self {
        let replicas: Vec<_> = machines.map(|(node, folder)| Replica::new(node, folder, operator)).collect();
        // The gateway passes requests on under the group's own token, so the ledger allows no more than it would.
        let host = replicas[0].host();
        let ledger = Replicas::new(Client::holding(host.token.shown_to(Party::Ledger)), host.ledger);
        Self::behind_gateway(replicas, ledger, log_seed, None)
    }

    /// The same chips with copies of the disks, at another address and not running. This group must be stopped.
    pub fn duplicate(&self) -> Self {
        let (home, loopback) = (TempDir::new().unwrap(), Loopback::reserve().unwrap());
        let copy = |original: &Replica| {
            let node = Node { host: loopback.address(), ..original.process.node().clone() };
            let folder = home.path().join(&node.machine);
            files::replace(&folder, &files::read(original.folder.path()));
            fs::remove_dir_all(folder.join("logs")).ok();
            Replica::new(node, MachineFolder::at(folder).unwrap(), &original.operator)
        };
        let replicas: Vec<_> = self.replicas.iter().map(copy).collect();
        for replica in &replicas {
            let address = |service| replica.address(service);
            replica.edit_host(|host| {
                (host.listen_host, host.listen_peers) = (address(Service::Main), address(Service::Peers));
                host.listen_partials = address(Service::Partials);
                host.groups.insert(
                    host.group,
                    replicas.iter().map(|peer| peer.address(Service::Partials)).collect(),
                );
                host.machines
                    .iter_mut()
                    .zip(&replicas)
                    .for_each(|(to, peer)| to.address = peer.address(Service::Peers));
            });
        }
        let clone = Self::behind_gateway(
            replicas,
            self.ledger.clone(),
            self.log_seed.clone(),
            Some((home, loopback)),
        );
        clone.hide_watermark();
        clone
    }

    /// From its next start it uses a new register at the witnesses, so that they cannot tell it what it has lost.
    pub fn hide_watermark(&self) {
        let key = witness_client::WatermarkKey::generate(&self.log_seed);
        self.replicas.iter().for_each(|replica| replica.edit_host(|host| host.watermark_key = key.clone()));
    }

    /// Starts the replicas that are not running.
    pub fn launch(&self) {
        self.replicas.iter().for_each(|replica| replica.process.start().unwrap());
    }

    /// Launches it, and waits until all three vote and, unless it is being lied to, have read the ledger.
    pub fn start(&self) {
        self.start_voting();
        for replica in self.replicas.iter().filter(|_| self.gateway.is_honest()) {
            replica.wait_for("it to read the ledger", |status| status["lacks"].is_null());
        }
    }

    /// Launches it, and waits until all three vote.
    pub fn start_voting(&self) {
        self.launch();
        self.replicas.iter().for_each(|replica| {
            replica.wait_for("three voters", |status| {
                let own: replica::Status = serde_json::from_value(status["replica"].clone()).unwrap();
                let votes = matches!(own.role, replica::Role::Leader | replica::Role::Follower);
                votes && own.voters.len() == 3 && own.waiting_for.is_none() && !status["open_ids"].is_null()
            });
        });
    }

    pub fn kill(&self) {
        self.replicas.iter().for_each(|replica| replica.process.pause());
        self.replicas.iter().for_each(|replica| replica.process.kill());
    }

    /// Kills it, and copies its disks.
    pub fn back_up(&self) -> Vec<Files> {
        self.kill();
        self.replicas.iter().map(Replica::disk).collect()
    }

    /// From its next start, it takes a checkpoint after every command.
    pub fn checkpoint_always(&self) {
        self.replicas.iter().for_each(|replica| replica.edit_host(|host| host.checkpoint_every_bytes = 1));
    }

    /// Waits until every replica has read all of `log`.
    pub fn follow(&self, log: &Log) {
        for replica in &self.replicas {
            replica.wait_for("it to follow the log", |status| {
                status["log_size"].as_u64() >= Some(log.checkpoint.size)
            });
        }
    }

    /// Waits until every replica's open slots hold exactly `count` uploads.
    pub fn holds(&self, count: usize) {
        for replica in &self.replicas {
            replica.wait_for(&format!("{count} uploads"), |status| status["open_ids"] == count);
        }
    }

    pub fn deliver(&self, batch: &[Bytes]) -> Vec<Outcome> {
        self.replicas[0].deliver(batch)
    }

    /// Delivers `batch`, all of which must get `verdict`.
    #[track_caller]
    pub fn expect(&self, batch: &[Bytes], verdict: Verdict) {
        let code = |outcome| if let Outcome::Receipt([code, ..]) = outcome { Some(code) } else { None };
        let codes: Vec<_> = self.deliver(batch).into_iter().map(code).collect();
        assert_eq!(codes, vec![Some(verdict as u8); batch.len()], "all should be {verdict:?}");
    }

    #[track_caller]
    pub fn save(&self, batch: &[Bytes]) {
        self.expect(batch, Verdict::Saved);
    }

    /// Waits until a replica has logged `words`.
    pub fn says(&self, words: &str) {
        until(words, || self.replicas.iter().any(|replica| replica.output().contains(words)));
    }

    fn behind_gateway(
        replicas: Vec<Replica>,
        ledger: Replicas,
        log_seed: Seed,
        home: Option<(TempDir, Loopback)>,
    ) -> Self {
        let identity = replicas[0].operator.callers_of(Party::Ledger).identity(transport::PlainText::Refused);
        let gateway = Gateway::to(ledger.clone(), identity);
        replicas.iter().for_each(|replica| replica.edit_host(|host| host.ledger = vec![gateway.address()]));
        Self { replicas, gateway, ledger, log_seed, _home: home }
    }
}

impl Replica {
    fn new(node: Node, folder: MachineFolder, operator: &RoleToken) -> Self {
        let client = Client::holding(operator.shown_to(Party::Aggregator));
        // The attacker speaks as a front, and so may say that every slot has begun.
        let client =
            client.with_header(GROUP_HEADER, node.group.unwrap().0).with_header(BEGUN_HEADER, u32::MAX);
        let process = Process::new(node, folder.clone(), Binaries::beside(TALLY));
        Self { process, folder, operator: operator.clone(), client }
    }

    pub fn address(&self, service: Service) -> String {
        self.process.node().address(service)
    }

    pub fn chip(&self) -> tee_emulator::Config {
        read_toml(&self.folder.config(Role::Aggregator)).unwrap()
    }

    pub fn host(&self) -> HostConfig {
        serde_json::from_slice(&fs::read(self.folder.path().join(self.chip().host)).unwrap()).unwrap()
    }

    /// This and the next three take effect at its next start.
    pub fn edit_host(&self, edit: impl FnOnce(&mut HostConfig)) {
        let mut host = self.host();
        edit(&mut host);
        fs::write(self.folder.path().join(self.chip().host), serde_json::to_vec(&host).unwrap()).unwrap();
    }

    pub fn set_chip(&self, chip: tee_emulator::Chip) {
        let config = toml::to_string(&tee_emulator::Config { chip, ..self.chip() }).unwrap();
        fs::write(self.folder.config(Role::Aggregator), config).unwrap();
    }

    pub fn set_trust(&self, trust: &Trust) {
        fs::write(self.folder.path().join(self.chip().trust), encode(trust)).unwrap();
    }

    pub fn set_binary(&self, aggregator: &Path) {
        // The note by which `tally run` keeps an honest operator from doing this.
        fs::remove_file(self.process.data_folder().with_extension("build")).ok();
        self.process.set_binaries(Binaries { tally: TALLY.into(), aggregator: aggregator.into() });
    }

    pub fn disk(&self) -> Files {
        files::read(&self.process.data_folder())
    }

    pub fn set_disk(&self, disk: &Files) {
        files::replace(&self.process.data_folder(), disk);
    }

    /// All that it has logged.
    pub fn output(&self) -> String {
        fs::read_to_string(self.process.log_path()).unwrap_or_default()
    }

    /// Its page of metrics.
    pub fn metrics(&self) -> String {
        let client = Client::holding(self.operator.for_metrics());
        let page =
            wait(client.call(Method::GET, &self.address(Service::Main), "/metrics", Bytes::new(), TIMEOUT));
        String::from_utf8(page.unwrap().ok().unwrap().body.into()).unwrap()
    }

    /// How often it has refused its disk.
    pub fn disks_refused(&self) -> usize {
        self.output().matches("this replica's data cannot be used").count()
    }

    /// Waits for a status that is `wanted`.
    pub fn wait_for(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        persist(what, || {
            self.process.check_alive().unwrap();
            let status = serde_json::from_slice(&self.call(Method::GET, STATUS_PATH, vec![])?)?;
            ensure!(wanted(&status), "{status}{}", self.process.log_tail());
            Ok(status)
        })
    }

    pub fn try_deliver(&self, batch: &[Bytes]) -> Result<Vec<Outcome>> {
        let outcomes: Vec<_> = decode(&self.call(Method::POST, UPLOADS_PATH, encode(&batch.to_vec()))?)?;
        ensure!(!outcomes.contains(&Outcome::Retry), "it cannot decide");
        Ok(outcomes)
    }

    pub fn deliver(&self, batch: &[Bytes]) -> Vec<Outcome> {
        persist("an answer to a batch", || self.try_deliver(batch))
    }

    /// The group's key for `request`, as this replica's chip quotes it.
    pub fn key(&self, request: &KeyRequest) -> Key {
        persist("a key", || self.try_key(request))
    }

    pub fn try_key(&self, request: &KeyRequest) -> Result<Key> {
        Ok(decode(&self.call(Method::POST, KEYS_PATH, encode(request))?).unwrap())
    }

    fn call(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Bytes> {
        Ok(wait(self.client.call(method, &self.address(Service::Main), path, body.into(), TIMEOUT))?
            .ok()?
            .body)
    }
}
