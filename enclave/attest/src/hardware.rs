//! The chip, as the program that it launched sees it.

use std::{
    io,
    os::{fd::AsFd, unix::net::UnixStream},
    sync::{Mutex, PoisonError},
    time::Duration,
};

use rustix::process::{DumpableBehavior, Resource, Rlimit, set_dumpable_behavior, setrlimit};
use serde::de::DeserializeOwned;
use tlog::Hash;
use zeroize::Zeroizing;

use crate::{
    ChipCertificate, Identity, Quote,
    bus::{self, Launch, Request},
};

/// A socket that says nothing for this long is taken not to be a chip.
const LAUNCH_TIMEOUT: Duration = Duration::from_secs(20);

/// The way to this process's chip. Each call blocks for one local round trip and a signature.
///
/// Anyone can play the chip to a copy of this program, and choose its sealing key. That gains
/// nothing: the copy has no genuine quote, so no phone or peer gives it a secret.
pub struct Hardware {
    launch: Launch,
    socket: Mutex<UnixStream>,
}

/// The chip cannot be used. The process should exit.
#[derive(Debug, thiserror::Error)]
pub enum HardwareError {
    /// No chip launched this process.
    #[error(
        "this program runs only on a chip, which measures and launches it: \
         start it with `tally chip`, or try everything at once with `tally demo`"
    )]
    NoChip,
    /// The chip's socket, or the process's own settings, failed.
    #[error("cannot use the chip: {0}")]
    Io(#[from] io::Error),
}

impl Hardware {
    /// The chip that launched this process, whose socket is standard input. Call it once, first.
    /// It also forbids core dumps and unprivileged debuggers, since secrets are about to arrive.
    pub fn inherited() -> Result<Self, HardwareError> {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).map_err(io::Error::from)?;
        // The limit above is ignored where the system pipes its dumps to a program. This is not.
        set_dumpable_behavior(DumpableBehavior::NotDumpable).map_err(io::Error::from)?;
        Self::over(io::stdin().as_fd().try_clone_to_owned()?.into())
    }

    /// The chip at the other end of `socket`.
    pub fn over(socket: UnixStream) -> Result<Self, HardwareError> {
        // A terminal, pipe or file refuses this at once.
        socket.set_read_timeout(Some(LAUNCH_TIMEOUT)).map_err(|_| HardwareError::NoChip)?;
        let launch = bus::receive(&socket).map_err(|_| HardwareError::NoChip)?;
        // The chip stands for our processor: while it is paused we wait, and when it dies so do we.
        socket.set_read_timeout(None)?;
        Ok(Self { launch, socket: Mutex::new(socket) })
    }

    /// The very bytes that the chip hashed into our identity.
    pub fn trust_configuration(&self) -> &[u8] {
        &self.launch.trust
    }

    /// What the chip measured.
    pub fn identity(&self) -> Identity {
        self.launch.identity
    }

    /// Has the chip vouch for `data`, which must be hashed under a label that no other use shares.
    pub fn quote(&self, data: &Hash) -> Result<Quote, HardwareError> {
        self.ask(&Request::Quote(*data))
    }

    /// The vendor's word for this chip.
    pub fn certificate(&self) -> Result<ChipCertificate, HardwareError> {
        Ok(self.quote(&Hash::of(b"tally nothing v1\n"))?.chip)
    }

    /// The key that only this build, under this trust configuration and on this chip, is ever given.
    ///
    /// It must also depend on the guest's policy and privilege level, and on the firmware's patch level. Otherwise the host
    /// could launch this build with debugging allowed, or on old firmware, and read what it unseals; no check of our own
    /// would help, since a debugger can skip it. SEV-SNP mixes these in only if the request selects them.
    pub fn sealing_key(&self) -> Result<Zeroizing<[u8; 32]>, HardwareError> {
        self.ask(&Request::SealingKey).map(Zeroizing::new)
    }

    fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T, HardwareError> {
        let socket = self.socket.lock().unwrap_or_else(PoisonError::into_inner);
        bus::send(&*socket, request)?;
        Ok(bus::receive(&*socket)?)
    }
}
