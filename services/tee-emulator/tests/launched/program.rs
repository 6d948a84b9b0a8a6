//! The program that the tests launch. It prints a [`Report`], and then does as its host says.

use std::{
    env,
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    os::{fd::AsFd, unix::net::UnixStream},
    process,
};

use attest::{Hardware, Peers, Quote, RaTls};
use rustix::process::{DumpableBehavior, Resource, dumpable_behavior, getpgrp, getrlimit};
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use serde::{Deserialize, Serialize};
use tee_emulator::Vendor;
use tlog::Hash;

pub const QUOTED: Hash = Hash([9; 32]);
/// The exit status of a program whose call was refused.
pub const REFUSED: i32 = 3;

/// What the host says.
#[derive(Serialize, Deserialize)]
pub enum Task {
    Exit(i32),
    /// Echo a byte to each attested peer, for ever.
    Listen,
    Call(SocketAddr),
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub quote: Quote,
    pub sealing_key: [u8; 32],
    pub trust: Vec<u8>,
    pub environment: Vec<String>,
    pub can_dump_core: bool,
    pub id: i32,
    pub group: i32,
    pub address: SocketAddr,
}

pub fn vendor() -> Vendor {
    Vendor::for_tests()
}

pub fn main() -> anyhow::Result<()> {
    let hardware = Hardware::inherited()?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let report = Report {
        quote: hardware.quote(&QUOTED)?,
        sealing_key: *hardware.sealing_key()?,
        trust: hardware.trust_configuration().to_vec(),
        environment: env::vars().map(|(name, _)| name).collect(),
        can_dump_core: dumpable_behavior()? != DumpableBehavior::NotDumpable
            || getrlimit(Resource::Core).maximum != Some(0),
        id: process::id().cast_signed(),
        group: getpgrp().as_raw_pid(),
        address: listener.local_addr()?,
    };
    println!("{}", serde_json::to_string(&report)?);

    let tls = RaTls::new(&hardware, vendor().roots(), Vendor::ENDORSEMENT.into(), Peers::SameBuild)?;
    let mut byte = [0];
    let to_host = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    match serde_json::from_reader(to_host)? {
        Task::Exit(status) => process::exit(status),
        Task::Listen => loop {
            let mut peer = StreamOwned::new(ServerConnection::new(tls.server())?, listener.accept()?.0);
            let _refused = peer.read_exact(&mut byte).and_then(|()| peer.write_all(&byte));
        },
        Task::Call(address) => {
            let session = ClientConnection::new(tls.client(), "anywhere".try_into()?)?;
            let mut peer = StreamOwned::new(session, TcpStream::connect(address)?);
            let echoed = peer.write_all(&byte).and_then(|()| peer.read_exact(&mut byte));
            process::exit(if echoed.is_ok() { 0 } else { REFUSED })
        }
    }
}
