//! What an enclave holds, and where each request goes.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard},
};

use attest::{Hardware, Peers, RaTls};
use bytes::Bytes;
use protocol::{Endorsement, Entry, Hash, Key, LogUpdate, Trust, decode, encode};
use serde::de::DeserializeOwned;

use crate::{
    api::{Ask, LOG, NODES, Refusal, Request, Setup, Started, StateId, UNORDERED_ROOT_VERSION},
    keyring::Keyring,
    late::Late,
    log::Log,
    seal::{Secret, parse, random},
    state::State,
};

/// One running enclave.
pub struct Enclave {
    pub(crate) hardware: Hardware,
    pub(crate) trust: Arc<Trust>,
    tls: Mutex<Tls>,
    /// The id of the ledger entry that holds this process's nonce.
    nonce_entry: Hash,
    keyring: Mutex<Keyring>,
    /// What all its states know of the ledger.
    pub(crate) log: Log,
    pub(crate) late: Mutex<Late>,
    /// Any number of them give the host nothing that clones would not.
    states: Mutex<BTreeMap<StateId, Arc<RwLock<State>>>>,
}

/// Attested TLS, with the endorsements that the host gave last.
#[derive(Clone)]
pub(crate) struct Tls {
    /// Attests the enclaves that may share our keys.
    pub same_build: RaTls,
    /// Attests those that give or take partial aggregates.
    pub any_build: RaTls,
}

impl Tls {
    fn new(hardware: &Hardware, trust: &Arc<Trust>, endorsements: &[Endorsement]) -> Result<Self, Refusal> {
        let with = |peers| {
            RaTls::new(hardware, trust.clone(), encode(&endorsements), peers).map_err(Refusal::because)
        };
        Ok(Self { same_build: with(Peers::SameBuild)?, any_build: with(Peers::AnyBuild)? })
    }
}

/// The host, as one request sees it.
pub trait Host {
    /// Waits for the host's answer, which may be any bytes at all.
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal>;
}

impl dyn Host + '_ {
    pub(crate) fn ask<T: DeserializeOwned>(&mut self, ask: Ask) -> Result<T, Refusal> {
        parse(&self.ask_encoded(ask)?)
    }
}

impl Enclave {
    /// Starts an enclave, which has counted nothing yet.
    pub fn start(hardware: Hardware, setup: Setup) -> Result<(Self, Started), Refusal> {
        if setup.group != NODES {
            return Err(Refusal::because("this build runs only on nodes"));
        }
        let trust: Arc<Trust> = Arc::new(decode(hardware.trust_configuration()).map_err(Refusal::because)?);
        trust.ledger.check().map_err(Refusal::because)?;
        let tls = Mutex::new(Tls::new(&hardware, &trust, &setup.chip_endorsements)?);
        let chip_secret = Secret::from(*hardware.sealing_key().map_err(Refusal::because)?);
        let (measurement, nonce) = (hardware.identity().measurement, Hash(*random()));
        let (keyring, kept_keyring) = Keyring::load(chip_secret, setup.keyring, nonce);
        let certificate = hardware.certificate().map_err(Refusal::because)?;
        let started = Started { measurement, certificate, nonce, kept_keyring, reserved: Default::default() };
        let enclave = Self {
            log: Log::new(trust.clone()),
            late: Mutex::default(),
            hardware,
            trust,
            tls,
            nonce_entry: Entry::Nonce(nonce).id(),
            keyring: Mutex::new(keyring),
            states: Mutex::default(),
        };
        enclave.add_state(LOG, State::new(enclave.log.clone()));
        Ok((enclave, started))
    }

    /// Does what `request` asks, and returns the encoded answer.
    pub fn answer(&self, request: Request, host: &mut dyn Host) -> Result<Bytes, Refusal> {
        let answer = match request {
            Request::DescribeKeyring => encode(&self.keyring().summary()),
            Request::GenerateSealingKey(day) => encode(&self.keyring().generate_sealing_key(day)),
            Request::GenerateShardKey { shard, slots, mut readers } => {
                readers.insert(self.measurement());
                encode(&self.keyring().generate_shard_key(shard, slots, readers)?)
            }
            Request::QuoteKey(public) => {
                let key = self.keyring().upload_key(&public).ok_or(Refusal::because("no such upload key"))?;
                let quote = self.hardware.quote(&key.terms.digest()).map_err(Refusal::because)?;
                encode(&Key::new(key.terms.clone(), quote))
            }
            Request::SaveKeyring(_) => encode(&self.keyring().save()),
            Request::ShowEndorsements(endorsements) => {
                let tls = Tls::new(&self.hardware, &self.trust, &endorsements)?;
                *self.tls.lock().expect("no holder panics") = tls;
                encode(&())
            }
            Request::GiveKeys => encode(&self.give_keys(host)?),
            Request::TakeKeys => encode(&self.take_keys(host)?),
            Request::EraseSecrets(ids) => encode(&self.keyring().erase(&ids)),
            Request::EraseReleasedCounts => encode(&self.erase_released_counts()),
            Request::DescribeRoots => encode(&UNORDERED_ROOT_VERSION),

            Request::FollowLog(update) => encode(&self.follow(update)?),
            Request::OpenSections { keys, first_slot, uploads } => {
                encode(&self.open_sections(&keys, first_slot, &uploads)?)
            }
            Request::ThinSection(header, sealed, kept) => {
                encode(&self.thin_section(&header, &sealed, &kept)?)
            }
            Request::CountSections(id, sections) => encode(&self.count_sections(id, sections)?),
            Request::Checkpoint { state, secret, close } => {
                encode(&self.checkpoint(state, secret, close, host)?)
            }
            Request::Load(id, root) => encode(&self.add_state(id, self.load(root, host)?)),
            Request::DropState(id) => {
                // A large state takes a while to free, so that happens after the lock is released.
                let state = self.states.lock().expect("no holder panics").remove(&id);
                encode(&drop(state))
            }
            Request::IndexChunk(id, name, sealed) => {
                encode(&self.read(id, |state| state.ids.index(name, &sealed))??)
            }
            Request::ChunksStored(id, names) => encode(&self.change(id, |state| state.free_chunks(&names))?),

            Request::GivePartial(id, partial) => encode(&self.give_partial(id, partial, host)?),
            Request::PrepareRelease { state, job, slots, sort_memory_bytes } => {
                encode(&self.prepare_release(state, job, slots, sort_memory_bytes, host)?)
            }
            Request::Reveal(id, entry, numbers) => encode(&self.reveal(id, entry, &numbers)?),

            // `tally upgrade` looks for these words in a file, to know that nodes can run it.
            _ => return Err(Refusal::because("a node's enclave does not answer that")),
        };
        Ok(answer.into())
    }

    /// Our own build, as the chip measured it.
    pub(crate) fn measurement(&self) -> Hash {
        self.hardware.identity().measurement
    }

    pub(crate) fn tls(&self) -> Tls {
        self.tls.lock().expect("no holder panics").clone()
    }

    pub(crate) fn keyring(&self) -> MutexGuard<'_, Keyring> {
        self.keyring.lock().expect("no holder panics")
    }

    /// Looks at a state, between two changes.
    pub(crate) fn read<T>(&self, id: StateId, look: impl FnOnce(&State) -> T) -> Result<T, Refusal> {
        let state = self.state(id)?;
        let state: RwLockReadGuard<'_, State> = state.read().expect("no holder panics");
        Ok(look(&state))
    }

    /// Changes a state. Only one change runs at a time, so two cores cannot both count an upload.
    pub(crate) fn change<T>(&self, id: StateId, change: impl FnOnce(&mut State) -> T) -> Result<T, Refusal> {
        Ok(change(&mut self.state(id)?.write().expect("no holder panics")))
    }

    fn state(&self, id: StateId) -> Result<Arc<RwLock<State>>, Refusal> {
        let state = self.states.lock().expect("no holder panics").get(&id).cloned();
        state.ok_or(Refusal::because("the enclave no longer holds that state"))
    }

    fn add_state(&self, id: StateId, state: State) {
        self.states.lock().expect("no holder panics").insert(id, Arc::new(RwLock::new(state)));
    }

    /// Freshness. A catalog moves only from one witnessed checkpoint to another. So if it holds our nonce, its time is
    /// newer than our start, however old the disks that we were started from.
    fn follow(&self, update: LogUpdate) -> Result<(), Refusal> {
        self.log.follow(update)?;
        let catalog = self.log.catalog();
        let is_fresh = catalog.index_of(&self.nonce_entry).is_some();
        let mut keyring = self.keyring();
        keyring.note_time(catalog.position().time(), is_fresh);
        keyring.note_nonces(|nonce| catalog.index_of(&Entry::Nonce(nonce).id()).is_some());
        Ok(())
    }
}
