//! The operator runs an enclave under a host of his own, which asks it whatever he likes.

use std::{
    cell::Cell,
    fs, io,
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::PathBuf,
    process::{Child, Command},
    thread,
};

use aggregator::{
    Request,
    api::{
        self, Ask, KeyringSummary, LOG, NODES, PartName, ROOT_VERSION, Sealed, SealingKeyId, Sections, Source,
    },
};
use attest::{Identity, bus};
use deployment::Service;
use enclave_host::{
    Enclave, ShardState, Step,
    peers::{KeyErrand, Pass, Peer, Wanted},
};
use protocol::{
    Close, Closing, Endorsement, GroupId, Hash, Header, Job, Key, KeyTerms, ReleaseEntry, Slots, Trust,
    Upload, encode, service::KeyRequest,
};
use segment::Section;
use transport::Bytes;

use super::{Log, Operator, Replica, genuine_binary, jobs, persist, wait};

/// All that he chooses when he starts an enclave.
#[derive(Clone)]
pub struct Launch {
    pub binary: PathBuf,
    pub trust: Trust,
    pub chip: tee_emulator::Chip,
    pub chip_endorsements: Vec<Endorsement>,
    pub keyring: Bytes,
    /// In place of the chip's, for a test that guesses it.
    pub sealing_key: Option<[u8; 32]>,
}

/// Dropping it ends the enclave.
pub struct OwnHost {
    pub enclave: Enclave,
    /// Whether the enclave could unseal [`Launch::keyring`].
    pub kept_keyring: bool,
    log_size: Cell<usize>,
    process: Child,
}

/// A checkpoint that he has had made.
#[derive(Clone)]
pub struct Count {
    /// What he would log for it.
    pub close: Close,
    pub root: Bytes,
    pub parts: Vec<(PartName, Bytes)>,
}

impl Launch {
    /// The genuine build, with the chip of `node` and a copy of its keyring.
    pub fn like(operator: &Operator, node: &Replica) -> Self {
        let keyring =
            node.process.data_folder().join(format!("keyring-{}/sealed", operator.build.measurement));
        Self {
            binary: genuine_binary(),
            trust: operator.trust.clone(),
            chip: node.chip().chip,
            chip_endorsements: node.host().chip_endorsements,
            keyring: persist("a keyring", || fs::read(&keyring)).into(),
            sealing_key: None,
        }
    }

    pub fn start(self) -> OwnHost {
        let Self { binary, trust, chip, chip_endorsements, keyring, sealing_key } = self;
        let identity = Identity { measurement: Hash::of(&fs::read(&binary).unwrap()), trust: trust.digest() };
        let ((socket, to_chip), (to_enclave, to_host)) =
            (UnixStream::pair().unwrap(), UnixStream::pair().unwrap());
        thread::spawn(move || -> io::Result<()> {
            bus::send(&socket, &bus::Launch { identity, trust: encode(&trust) })?;
            let sealing_key = sealing_key.unwrap_or(*chip.sealing_key(identity));
            loop {
                match bus::receive(&socket)? {
                    bus::Request::Quote(data) => bus::send(&socket, &chip.quote(identity, &data))?,
                    bus::Request::SealingKey => bus::send(&socket, &sealing_key)?,
                }
            }
        });
        let process = Command::new(binary)
            .stdin(OwnedFd::from(to_chip))
            .stdout(OwnedFd::from(to_host))
            .spawn()
            .unwrap();
        let setup = api::Setup { group: NODES, keyring: Some(keyring), chip_endorsements };
        let (enclave, started) = Enclave::start(to_enclave, &setup).unwrap();
        OwnHost { enclave, kept_keyring: started.kept_keyring, log_size: 0.into(), process }
    }
}

impl OwnHost {
    /// A genuine enclave that has the keys and the time of the first node, which must be running, and has read the log.
    pub fn start(operator: &Operator) -> Self {
        let (node, log) = (&operator.group().replicas[0], operator.log());
        let host = Launch::like(operator, node).start();
        host.follow(&log);
        super::until("every key", || {
            let (held, catalog) = (host.ask_for_keys(operator, node), log.catalog(&operator.trust));
            held.is_fresh
                && held.stale.is_empty()
                && catalog.keys().all(|key| held.upload_keys.contains(&key.public))
        });
        host
    }

    pub fn follow(&self, log: &Log) {
        let size = self.log_size.replace(log.entries.len());
        self.enclave.call_blocking::<()>(Request::FollowLog(log.update(size))).unwrap();
    }

    pub fn keys(&self) -> KeyringSummary {
        self.enclave.call_blocking(Request::DescribeKeyring).unwrap()
    }

    /// Puts the enclave through to the genuine one of `node`, and returns what it holds afterwards.
    pub fn ask_for_keys(&self, operator: &Operator, node: &Replica) -> KeyringSummary {
        let (address, host) = (node.address(Service::Partials), node.host());
        let wanted =
            Wanted::OfNode { node: host.id.0, build: operator.build.measurement, errand: KeyErrand::Take };
        let mut peer =
            persist("its host to answer", || wait(Peer::dial(&address, &Pass::of(&host.peer_seed), wanted)));
        _ = wait(peer.carry(self.enclave.begin(Request::TakeKeys).unwrap()));
        self.keys()
    }

    pub fn key(&self, shard: u32, KeyRequest { slots, readers }: KeyRequest) -> Key {
        let draw = Request::GenerateShardKey { shard: GroupId(shard), slots, readers };
        let KeyTerms { public, .. } = self.enclave.call_blocking(draw).unwrap();
        self.enclave.call_blocking(Request::QuoteKey(public)).unwrap()
    }

    /// The sealed sections of `uploads`, which are for one key and slot.
    pub fn open(&self, uploads: &[Bytes]) -> io::Result<Vec<(Header, Bytes)>> {
        let Header { key, slot, .. } = Upload::parse(&uploads[0]).unwrap().header;
        let open = Request::OpenSections { keys: [key].into(), first_slot: slot, uploads: uploads.into() };
        let opened: Sections = self.enclave.call_blocking(open)?;
        Ok(opened.sections.into_iter().map(|it| (it.header, it.sealed.unwrap())).collect())
    }

    pub fn load(&self, count: Option<&Count>) -> io::Result<ShardState> {
        let Some(Count { root, parts, .. }) = count else { return wait(ShardState::empty(&self.enclave)) };
        let mutable = parts.iter().filter(|it| matches!(it.0, PartName::Mutable)).map(|it| it.1.clone());
        let state = wait(ShardState::load(&self.enclave, root.clone(), mutable.collect()))?;
        for (name, bytes) in parts {
            if let PartName::Ids(name) = name {
                wait(state.index(*name, bytes.clone()))?;
            }
        }
        Ok(state)
    }

    /// Counts `sections`, which are of one key and slot, on top of `earlier`, and closes that slot.
    pub fn count(&self, earlier: Option<&Count>, sections: &[Section]) -> io::Result<Count> {
        let (state, Header { key, slot, .. }) = (self.load(earlier)?, sections[0].header);
        let uses = wait(state.count(sections.iter().map(|it| (it.header, it.sealed.clone())).collect()))?;
        let sealed = wait(state.checkpoint(
            SealingKeyId::of_checkpoints(&key, slot.day()),
            vec![(key, slot)],
            |_| false,
        ))?;
        let root = Bytes::from(encode(&(ROOT_VERSION, sealed.manifest)));
        let closing = Closing::Frozen { mark: Hash::of(&root), uploads: uses.first };
        let parts = sealed.parts.into_iter().map(|(name, bytes)| (name, bytes.unwrap())).collect();
        Ok(Count { close: Close { key, slots: Slots::starting(slot, 1), closing }, root, parts })
    }

    /// Has the only release of `job` drawn from `count`.
    pub fn draft(&self, job: &Job, count: &Count) -> io::Result<(ReleaseEntry, Sealed)> {
        self.draft_under(
            SealingKeyId::of_checkpoints(&count.close.key, count.close.slots.start.day()),
            job,
            count,
        )
    }

    pub fn draft_under(
        &self,
        secret: SealingKeyId,
        job: &Job,
        count: &Count,
    ) -> io::Result<(ReleaseEntry, Sealed)> {
        let state = self.load(Some(count))?;
        let mut source = Some(Source::In(state.id));
        let request = Request::PrepareRelease {
            state: LOG,
            job: jobs::id(job),
            slots: job.slots,
            sort_memory_bytes: 64 << 20,
        };
        let mut call = self.enclave.begin(request)?;
        loop {
            match call.next_blocking()? {
                Step::Ask(Ask::Connect(_)) => call.answer(&source.take().unwrap_or(Source::Nowhere))?,
                Step::Ask(Ask::Chunk(_, name)) => {
                    let part =
                        count.parts.iter().find(|it| matches!(it.0, PartName::Cells(its) if its == name));
                    call.answer(&part.unwrap().1)?;
                }
                Step::Ask(Ask::SealingKey) => call.answer(&secret)?,
                step => return step.done(),
            }
        }
    }

    pub fn reveal(&self, (entry, numbers): &(ReleaseEntry, Sealed)) -> io::Result<protocol::Release> {
        let blob: Bytes = self.enclave.call_blocking(Request::Reveal(LOG, *entry, numbers.clone()))?;
        Ok(protocol::decode::<protocol::AttestedRelease>(&blob).unwrap().release)
    }

    /// The enclave's minor page faults so far.
    pub fn page_faults(&self) -> u64 {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process.id())).unwrap();
        stat.rsplit_once(')').unwrap().1.split_whitespace().nth(7).unwrap().parse().unwrap()
    }
}

impl Drop for OwnHost {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
