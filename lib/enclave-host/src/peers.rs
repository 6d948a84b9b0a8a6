//! The connections on which hosts carry their enclaves' secrets to each other, as TLS records or as sealed chunks.
//!
//! The host that dials says what it [`Wanted`]. The other answers with one byte, to say whether it has that. Then they pass
//! their enclaves' records, or the chunk, until the enclaves have finished.

use std::{io, sync::Arc, time::Duration};

use aggregator::api::{Ask, PartialId};
use bytes::Bytes;
use platform::Seed;
use protocol::{Hash, decode, encode};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use transport::{ACCEPT_PAUSE, Dialer, Identity, Stream};

use crate::{Call, Step, out_of_turn};

/// For two round trips: TCP's and TLS's.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest that a peer may be silent.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A chunk has 4 MiB, and may have to be read from a busy disk.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CHUNK_BYTES: usize = 8 << 20;
const MAX_HELLO_BYTES: usize = 512;
const MAX_CONNECTIONS: usize = 256;
const READ_BYTES: usize = 256 << 10;

/// What a host dials another for. A variant is encoded by its place, and hosts of two releases meet during an update.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Wanted {
    /// Nobody asks for it.
    Reserved0,
    /// A partial aggregate.
    Partial(PartialId),
    /// A sealed chunk of a large job's cells.
    Chunk(Hash),
    /// Nobody asks for it.
    Reserved3,
    /// Nobody asks for it.
    Reserved4,
    /// Something of one of a node's keyrings.
    OfNode {
        /// The node that is meant, since an address may have passed to another.
        node: u32,
        /// The build whose keyring is meant.
        build: Hash,
        /// What is wanted of it.
        errand: KeyErrand,
    },
}

/// What one node wants of another's keyring.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum KeyErrand {
    /// Its summary, once all that is in it is on the disk.
    Describe,
    /// To take its keys.
    Take,
    /// To give it ours.
    Give,
}

/// How the hosts of a deployment's aggregators know each other. It keeps strangers from wasting their time, and from seeing
/// what they ask for. No secret of an enclave's rests on it.
#[derive(Clone)]
pub struct Pass {
    /// What the caller shows, once the other has proved its identity.
    word: Hash,
    identity: Identity,
    dialer: Dialer,
}

/// One connection.
pub struct Peer(Stream);

impl Pass {
    /// The pass that goes with the hosts' shared secret.
    pub fn of(peer_seed: &Seed) -> Self {
        let derive = |purpose: &[u8]| Hash::of_parts(&[purpose, peer_seed.bytes()]);
        let identity = Identity::of(&derive(b"tally aggregator hosts' key v1\n").0);
        Self { word: derive(b"tally aggregator hosts' pass v2\n"), dialer: identity.dialer(), identity }
    }

    /// What a host proves to those that dial it.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }
}

impl Peer {
    /// Connects to a host that has what is `wanted`.
    pub async fn dial(address: &str, pass: &Pass, wanted: Wanted) -> io::Result<Self> {
        let stream = within(CONNECT_TIMEOUT, pass.dialer.dial(address)).await?;
        let mut peer = Self(stream);
        peer.write_message(&encode(&(pass.word, wanted))).await?;
        let patience = if matches!(wanted, Wanted::Chunk(_)) { CHUNK_TIMEOUT } else { TIMEOUT };
        match within(patience, peer.0.read_u8()).await? {
            1 => Ok(peer),
            _ => Err(io::Error::other("it does not hold it, or not yet")),
        }
    }

    /// The connection itself, for a test that speaks for an enclave.
    pub fn into_stream(self) -> Stream {
        self.0
    }

    /// Reads what the other host [gives](Self::give_bytes).
    pub async fn read_bytes(mut self) -> io::Result<Bytes> {
        within(CHUNK_TIMEOUT, self.read_message(MAX_CHUNK_BYTES)).await
    }

    /// Tells the host that dialled whether we have what it wants.
    pub async fn say(&mut self, has_it: bool) -> io::Result<()> {
        self.write(&[has_it.into()]).await
    }

    /// Gives it the bytes that it wants, if we have them.
    pub async fn give_bytes(&mut self, bytes: Option<Bytes>) -> io::Result<()> {
        self.say(bytes.is_some()).await?;
        within(CHUNK_TIMEOUT, self.write_message(&bytes.unwrap_or_default())).await
    }

    /// Puts it through to our enclave, if that has been asked for what it wants.
    pub async fn put_through(&mut self, call: Option<Call>) -> io::Result<()> {
        self.say(call.is_some()).await?;
        match call {
            Some(call) => self.carry(call).await,
            None => Ok(()),
        }
    }

    /// Carries the enclave's records, until it has finished with this peer and its request.
    pub async fn carry(&mut self, mut call: Call) -> io::Result<()> {
        loop {
            match call.next().await? {
                Step::Ask(ask) => self.answer(&call, ask).await?,
                Step::Done(()) => return Ok(()),
            }
        }
    }

    /// Waits until the other host hangs up, which it does once its enclave has finished.
    pub async fn finish(mut self) -> io::Result<()> {
        match within(TIMEOUT, tokio::io::copy(&mut self.0, &mut tokio::io::sink())).await {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
            _ => Ok(()),
        }
    }

    /// Does what the enclave asks. If the connection fails, the enclave finds that out as it does the end of any stream.
    pub(crate) async fn answer(&mut self, call: &Call, ask: Ask) -> io::Result<()> {
        match ask {
            Ask::Send(records) => {
                _ = within(TIMEOUT, self.write(&records)).await;
                call.answer(&())
            }
            Ask::Receive => {
                let mut records = Vec::with_capacity(READ_BYTES);
                _ = within(TIMEOUT, self.0.read_buf(&mut records)).await;
                call.answer(&Bytes::from(records))
            }
            _ => Err(out_of_turn()),
        }
    }

    async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes).await?;
        self.0.flush().await
    }

    async fn write_message(&mut self, message: &[u8]) -> io::Result<()> {
        self.write(&[&(message.len() as u32).to_be_bytes(), message].concat()).await
    }

    async fn read_message(&mut self, limit: usize) -> io::Result<Bytes> {
        let length = self.0.read_u32().await? as usize;
        if length > limit {
            return Err(io::Error::other("a peer's message is too long"));
        }
        let mut message = vec![0; length];
        self.0.read_exact(&mut message).await?;
        Ok(message.into())
    }
}

/// A host, as its peers see it.
pub trait Holder: Send + Sync + 'static {
    /// Answers a peer that has shown its pass.
    fn answer(&self, wanted: Wanted, peer: Peer) -> impl Future<Output = io::Result<()>> + Send;
}

/// Answers the hosts that show `pass`, for ever.
pub async fn serve(listener: TcpListener, pass: Pass, holder: Arc<impl Holder>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((socket, _)) => drop(connections.spawn(greet(socket, pass.clone(), holder.clone()))),
                Err(_) => sleep(ACCEPT_PAUSE).await,
            },
            Some(ended) = connections.join_next() => if let Ok(Err(why)) = ended {
                tracing::debug!("a peer was not served: {why}");
            },
        }
    }
}

async fn greet(socket: TcpStream, ours: Pass, holder: Arc<impl Holder>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let stream = within(TIMEOUT, ours.identity.accept(socket)).await?;
    let mut peer = Peer(stream);
    let hello = within(TIMEOUT, peer.read_message(MAX_HELLO_BYTES)).await?;
    let (word, wanted): (Hash, Wanted) = decode(&hello).map_err(io::Error::other)?;
    // Hashes are compared, so the time taken says nothing of use about the pass.
    if Hash::of(&word.0) != Hash::of(&ours.word.0) {
        return Err(io::Error::other("it is not an aggregator of this deployment"));
    }
    holder.answer(wanted, peer).await
}

async fn within<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, work).await?
}
