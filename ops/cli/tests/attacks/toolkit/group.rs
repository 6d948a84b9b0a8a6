//! Three aggregator machines: their chips, disks and ports.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use deployment::{Binaries, Loopback, MachineFolder, Node, Process, Role, Service, read_toml};
use node::NodeConfig;
use protocol::{
    Key, Verdict, decode, encode,
    service::{
        BEGUN_HEADER, GROUP_HEADER, KEYS_PATH, KeyRequest, Outcome, REMINDER, REMINDER_PATH, ReminderAnswer,
        STATUS_PATH, UPLOADS_PATH,
    },
};
use segment::{Digest, Section};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, from_value, json};
use tempfile::TempDir;
use transport::{Bytes, Client, Method, Party, Replicas, RoleToken};

use super::{
    Log, TIMEOUT,
    files::{self, Files},
    find,
    gateway::Gateway,
    operator::TALLY,
    persist, until, wait,
};

pub struct Group {
    pub replicas: Vec<Replica>,
    pub gateway: Gateway,
    ledger: Replicas,
    /// A clone's own folder and address.
    _home: Option<(TempDir, Loopback)>,
}

pub struct Replica {
    pub process: Process,
    /// That of the deployment's machines, even if this one is a clone.
    pub machines: PathBuf,
    folder: MachineFolder,
    operator: RoleToken,
    client: Client,
}

impl Group {
    /// Takes over machines that are not running, and routes their way to the ledger through a gateway.
    pub(super) fn of(machines: impl Iterator<Item = (Node, MachineFolder)>, operator: &RoleToken) -> Self {
        let replicas: Vec<_> = machines.map(|(node, folder)| Replica::new(node, folder, operator)).collect();
        // The gateway passes requests on under the group's own token, so the ledger allows no more than it would.
        let host: Value = replicas[0].read_host();
        let token: RoleToken = from_value(host["token"].clone()).unwrap();
        let client = Client::holding(token.shown_to(Party::Ledger));
        Self::behind_gateway(
            replicas,
            Replicas::new(client, from_value(host["ledger"].clone()).unwrap()),
            None,
        )
    }

    /// The same chips with copies of the disks, at another address and not running. This group must be stopped.
    pub fn duplicate(&self) -> Self {
        let (home, loopback) = (TempDir::new().unwrap(), Loopback::reserve().unwrap());
        let copy = |original: &Replica| {
            let node = Node { host: loopback.address(), ..original.process.node().clone() };
            let folder = home.path().join(&node.machine);
            files::replace(&folder, &files::read(original.folder.path()));
            fs::remove_dir_all(folder.join("logs")).ok();
            Replica {
                machines: original.machines.clone(),
                ..Replica::new(node, MachineFolder::at(folder).unwrap(), &original.operator)
            }
        };
        let replicas: Vec<_> = self.replicas.iter().map(copy).collect();
        for replica in &replicas {
            replica.edit_host(|host| {
                host.listen_host = replica.address(Service::Main);
                host.listen_partials = replica.address(Service::Partials);
            });
            self.replicas
                .iter()
                .zip(&replicas)
                .for_each(|(old, new)| replica.divert(old, |it| new.address(it)));
        }
        let clone = Self::behind_gateway(replicas, self.ledger.clone(), Some((home, loopback)));
        clone.gateway.reach(&clone.replicas);
        clone
    }

    /// Starts the replicas that are not running.
    pub fn launch(&self) {
        self.replicas.iter().for_each(|replica| replica.process.start().unwrap());
    }

    /// Launches it, and waits until all three answer and, unless it is being lied to, are ready.
    pub fn start(&self) {
        self.launch();
        for replica in &self.replicas {
            replica
                .wait_for("it to be ready", |status| status["lacks"].is_null() || !self.gateway.is_honest());
        }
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

    /// Waits until every replica has read all of `log`.
    pub fn follow(&self, log: &Log) {
        for replica in &self.replicas {
            replica.wait_for("it to follow the log", |status| {
                status["log_size"].as_u64() >= Some(log.checkpoint.size)
            });
        }
    }

    /// Waits until every disk holds exactly `count` uploads that are not counted yet.
    pub fn holds(&self, count: usize) {
        for replica in &self.replicas {
            replica.wait_for(&format!("{count} uploads"), |_| {
                BTreeSet::from_iter(replica.sections().into_iter().flat_map(|it| it.digests)).len() == count
            });
        }
    }

    /// The sealed section that holds `upload`, from any store.
    pub fn section_of(&self, upload: &[u8]) -> Section {
        let holds_it = |section: &Section| section.digests.contains(&Digest::of(upload));
        self.replicas.iter().flat_map(Replica::sections).find(holds_it).expect("it was saved")
    }

    /// Waits until its nodes have read that their drafts are charged or beaten, and have dealt with them.
    pub fn drops_its_drafts(&self) {
        let has_draft =
            |it: &Replica| it.disk().keys().any(|path| files::label(path) == Some(files::Label::Draft));
        until("the drafts to be deleted", || !self.replicas.iter().any(has_draft));
    }

    /// The same as [`Self::deliver`], once the enclave knows each upload's key and offer. It learns them just after its host.
    pub fn deliver_known(&self, batch: &[Bytes]) -> Vec<Outcome> {
        self.replicas[0].deliver_known(batch)
    }

    pub fn deliver(&self, batch: &[Bytes]) -> Vec<Outcome> {
        self.replicas[0].deliver(batch)
    }

    /// Delivers `batch`, all of which must get `verdict`. Until then, an upload may only be told to come again.
    #[track_caller]
    pub fn expect(&self, batch: &[Bytes], verdict: Verdict) {
        let code = |outcome| if let Outcome::Receipt([code, ..]) = outcome { Some(code) } else { None };
        persist("a verdict for each upload", || {
            let mut decided = self.replicas[0].outcomes_of(batch)?;
            decided.retain(|outcome| !is_undecided(outcome));
            let codes = Vec::from_iter(decided.into_iter().map(code));
            assert_eq!(codes, vec![Some(verdict as u8); codes.len()], "all should be {verdict:?}");
            ensure!(codes.len() == batch.len(), "only {} have one", codes.len());
            Ok(())
        });
    }

    #[track_caller]
    pub fn save(&self, batch: &[Bytes]) {
        self.expect(batch, Verdict::Saved);
    }

    /// Waits until a replica has logged `words`.
    pub fn says(&self, words: &str) {
        until(words, || self.replicas.iter().any(|replica| replica.output().contains(words)));
    }

    fn behind_gateway(replicas: Vec<Replica>, ledger: Replicas, home: Option<(TempDir, Loopback)>) -> Self {
        let identity = replicas[0].operator.callers_of(Party::Ledger).identity();
        let gateway = Gateway::to(ledger.clone(), identity);
        replicas.iter().for_each(|replica| {
            replica.rewrite_host(|host: &mut Value| host["ledger"] = json!([gateway.address()]))
        });
        Self { replicas, gateway, ledger, _home: home }
    }
}

impl Replica {
    fn new(node: Node, folder: MachineFolder, operator: &RoleToken) -> Self {
        let client = Client::holding(operator.shown_to(Party::Aggregator));
        // The attacker speaks as a front, and so may say that every slot has begun.
        let client =
            client.with_header(GROUP_HEADER, node.group.unwrap().0).with_header(BEGUN_HEADER, u32::MAX);
        let process = Process::new(node, folder.clone(), Binaries::beside(TALLY));
        Self {
            process,
            machines: folder.path().with_file_name(""),
            folder,
            operator: operator.clone(),
            client,
        }
    }

    pub fn address(&self, service: Service) -> String {
        self.process.node().address(service)
    }

    pub fn chip(&self) -> tee_emulator::Config {
        read_toml(&self.folder.config(Role::Aggregator)).unwrap()
    }

    pub fn host(&self) -> NodeConfig {
        self.read_host()
    }

    pub fn read_host<T: DeserializeOwned>(&self) -> T {
        serde_json::from_slice(&fs::read(self.folder.path().join(self.chip().host)).unwrap()).unwrap()
    }

    /// This and the next four take effect at its next start.
    pub fn edit_host(&self, edit: impl FnOnce(&mut NodeConfig)) {
        self.rewrite_host(edit);
    }

    /// Sends its calls for each of the ports of `other` elsewhere.
    pub fn divert(&self, other: &Self, to: impl Fn(Service) -> String) {
        self.edit_host(|host| {
            host.dial.extend([Service::Main, Service::Partials].map(|it| (other.address(it), to(it))))
        });
    }

    pub fn rewrite_host<T: Serialize + DeserializeOwned>(&self, edit: impl FnOnce(&mut T)) {
        let mut host = self.read_host();
        edit(&mut host);
        fs::write(self.folder.path().join(self.chip().host), serde_json::to_vec(&host).unwrap()).unwrap();
    }

    pub fn set_chip(&self, chip: tee_emulator::Chip) {
        let config = toml::to_string(&tee_emulator::Config { chip, ..self.chip() }).unwrap();
        fs::write(self.folder.config(Role::Aggregator), config).unwrap();
    }

    pub fn set_binary(&self, aggregator: &Path) {
        // The copies by which `tally run` keeps an honest operator from doing this.
        fs::remove_dir_all(self.process.data_folder().with_extension("builds")).ok();
        self.process.set_binaries(Binaries { tally: TALLY.into(), aggregator: aggregator.into() });
    }

    pub fn disk(&self) -> Files {
        files::read(&self.process.data_folder())
    }

    /// Those that its store holds.
    pub fn sections(&self) -> Vec<Section> {
        files::batches(&self.disk()).iter().flat_map(|batch| batch.sections().to_vec()).collect()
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
        let outcomes = self.outcomes_of(batch)?;
        ensure!(!outcomes.contains(&Outcome::Retry), "it cannot decide");
        Ok(outcomes)
    }

    pub fn deliver(&self, batch: &[Bytes]) -> Vec<Outcome> {
        persist("an answer to a batch", || self.try_deliver(batch))
    }

    pub fn deliver_known(&self, batch: &[Bytes]) -> Vec<Outcome> {
        find("it to know their keys and offers", || {
            Some(self.deliver(batch)).filter(|it| !it.contains(&Outcome::Unknown))
        })
    }

    /// Whether it says nothing that would take opening `batch`, or a damaged copy of that. It must also say that it gives no
    /// receipts, since a node that has merely not read the offer yet answers in the same way.
    pub fn leaves_unopened(&self, batch: &[Bytes]) -> bool {
        let damaged = |upload: &Bytes| {
            let (last, rest) = upload.split_last().unwrap();
            Bytes::from([rest, &[last ^ 1]].concat())
        };
        let mut answers = [batch.to_vec(), batch.iter().map(damaged).collect()]
            .into_iter()
            .flat_map(|it| self.outcomes_of(&it));
        answers.all(|outcomes| outcomes.iter().all(is_undecided))
            && self.wait_for("its status", |_| true)["gives_receipts"] == false
    }

    /// The group's key for `request`, as this replica's chip quotes it.
    pub fn key(&self, request: &KeyRequest) -> Key {
        persist("a key", || self.try_key(request))
    }

    pub fn try_key(&self, request: &KeyRequest) -> Result<Key> {
        Ok(decode(&self.call(Method::POST, KEYS_PATH, encode(request))?).unwrap())
    }

    /// What it answers to a front's reminder.
    pub fn says_it_can_save(&self) -> bool {
        let answer = persist("an answer", || self.call(Method::POST, REMINDER_PATH, encode(&REMINDER)));
        decode::<ReminderAnswer>(&answer).unwrap().has_quorum
    }

    pub fn outcomes_of(&self, batch: &[Bytes]) -> Result<Vec<Outcome>> {
        Ok(decode(&self.call(Method::POST, UPLOADS_PATH, encode(&batch.to_vec()))?)?)
    }

    fn call(&self, method: Method, path: &str, body: Vec<u8>) -> Result<Bytes> {
        Ok(wait(self.client.call(method, &self.address(Service::Main), path, body.into(), TIMEOUT))?
            .ok()?
            .body)
    }
}

fn is_undecided(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Unknown | Outcome::Retry)
}
