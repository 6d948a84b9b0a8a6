//! Connections and frames.

use std::io;
use std::time::{Duration, Instant};

use rustls::CertificateError;
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::{refused, within};
use crate::ids::{Generation, MachineId, NodeId};
use crate::locks::Mutex;
use crate::{MAX_COMMAND_BYTES, Machine};

/// The largest command, behind a message's worth of smaller ones.
pub(crate) const MAX_FRAME_BYTES: usize = MAX_COMMAND_BYTES + (2 << 20);

/// rustls alone would read 4 KiB and write 64 KiB per system call.
const BUFFER_BYTES: usize = 256 << 10;

/// A buffer that one large frame has stretched beyond this is given back.
const KEPT_BUFFER_BYTES: usize = 4 << 20;

/// Shorter than the second after which Linux repeats a lost SYN, so that a cut which has healed is noticed sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

const MIN_REDIAL_PAUSE: Duration = Duration::from_millis(20);
const MAX_REDIAL_PAUSE: Duration = Duration::from_millis(500);

/// A connection on which nothing arrives for this long is closed; its owner dials again.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The Raft id that a message is for. Any other refuses it (F1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Target {
    pub generation: Generation,
    pub id: NodeId,
}

/// Tells a process from every other that has run, or still runs, under its machine's name.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Process {
    pub machine: MachineId,
    /// Drawn at random when it starts.
    pub nonce: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Calls,
    Entries(Target),
    Checkpoint(Target),
    /// Only to learn whether this id is running.
    Probe(Target),
    /// Only to learn which process answers at the address.
    Identify,
    /// The calls that a machine which has withdrawn must hear too: those of a cold start, and the declaration of a lost machine.
    CallsToWithdrawn,
    /// To copy the log of the machine that holds this id ready for a cold start.
    Log(Target),
}

impl Purpose {
    /// Whether a machine whose disk hangs serves it all the same.
    pub fn needs_no_write(self) -> bool {
        matches!(self, Self::CallsToWithdrawn | Self::Log(_))
    }
}

/// The first message. The other side answers `true`, or `false` and a [`Refusal`], or hangs up.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    label: String,
    program: String,
    to: MachineId,
    pub from: MachineId,
    pub purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
enum Refusal {
    /// Why the two do not belong together.
    Mismatch(String),
    Withdrawn,
}

/// Why an id will not answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    /// Its machine refuses it, or hangs up.
    Ended,
    /// Its machine says that its disk hangs.
    Withdrawn,
}

/// The group as this process sees it.
pub(crate) struct Peers {
    /// Names the deployment, the group and its machines.
    pub label: String,
    pub program: String,
    /// In the order of their ids.
    pub machines: Vec<Machine>,
    pub me: MachineId,
    pub nonce: u64,
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    /// While this is set, the process makes no connection, and keeps only those that need no write. See `node::watchdog`.
    pub withdrawn: watch::Sender<bool>,
}

impl Peers {
    pub fn name(&self, machine: MachineId) -> &str {
        self.machines.get(usize::from(machine)).map_or("an unknown machine", |machine| &machine.name)
    }

    pub fn names(&self, machines: impl IntoIterator<Item = MachineId>) -> Vec<String> {
        machines.into_iter().map(|machine| self.name(machine).to_owned()).collect()
    }

    pub fn is_withdrawn(&self) -> bool {
        *self.withdrawn.borrow()
    }

    /// Does `work` on a connection, unless this process has withdrawn or until it does.
    pub async fn while_present<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let mut changes = self.withdrawn.subscribe();
        tokio::select! {
            biased;
            _ = changes.wait_for(|is_withdrawn| *is_withdrawn) => Err(io::Error::other("this machine's disk hangs")),
            done = work => done,
        }
    }

    pub async fn dial(&self, to: MachineId, purpose: Purpose) -> io::Result<Wire> {
        let machine = self.machines.get(usize::from(to)).ok_or_else(refused)?;
        let socket =
            self.while_present(within(CONNECT_TIMEOUT, transport::connect(&machine.address))).await?;
        within(HANDSHAKE_TIMEOUT, async {
            // The verifiers go by keys and quotes, not by names.
            let name = ServerName::try_from("replica").map_err(io::Error::other)?;
            let mut wire =
                Wire::new(self.connector.connect(name, buffered(socket)?).await.map_err(in_words)?.into());
            wire.writer
                .send(&Hello {
                    label: self.label.clone(),
                    program: self.program.clone(),
                    to,
                    from: self.me,
                    purpose,
                })
                .await?;
            if wire.reader.receive().await? {
                return Ok(wire);
            }
            Err(wire.reader.receive::<Refusal>().await?.into())
        })
        .await
    }

    /// What the machine of `target` says of it within `limit`, if that is that it will not answer. Silence proves nothing.
    pub async fn absence(&self, target: Target, limit: Duration) -> Option<Absence> {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, ResourceBusy, UnexpectedEof};
        match within(limit, self.dial(target.id.machine, Purpose::Probe(target))).await.err()?.kind() {
            ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof => Some(Absence::Ended),
            ResourceBusy => Some(Absence::Withdrawn),
            _ => None,
        }
    }

    pub fn this_process(&self) -> Process {
        Process { machine: self.me, nonce: self.nonce }
    }

    /// Whether `process` answers a new call to its machine's address. If not, this says why, in words meant for it.
    ///
    /// A machine that was replaced while it was frozen or cut off can still dial its peers, but they dial its successor.
    pub async fn dial_back(&self, process: Process) -> Result<(), String> {
        let identify = async {
            let mut wire = self.dial(process.machine, Purpose::Identify).await?;
            within(HANDSHAKE_TIMEOUT, wire.reader.receive::<Process>()).await
        };
        let me = self.name(self.me);
        match identify.await {
            Ok(found) if found == process => Ok(()),
            Ok(_) => Err(format!(
                "{me} finds another process there, so this one has been replaced: stop it for good"
            )),
            Err(error) => Err(format!(
                "{me} cannot ({error}); open the way, or stop this process for good if its machine was replaced or declared lost"
            )),
        }
    }

    /// The caller sends `true` if it takes the connection.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<(Hello, Wire)> {
        within(HANDSHAKE_TIMEOUT, async {
            let mut wire = Wire::new(self.acceptor.accept(buffered(socket)?).await.map_err(in_words)?.into());
            let hello: Hello = wire.reader.receive().await?;
            let refusal = if hello.label != self.label || hello.to != self.me {
                Refusal::Mismatch(format!(
                    "the caller wanted machine {} of {}, and reached machine {} of {}",
                    hello.to, hello.label, self.me, self.label
                ))
            } else if hello.program != self.program {
                let (caller, called) = (self.name(hello.from), self.name(self.me));
                Refusal::Mismatch(format!(
                    "{caller} runs {}, and {called} runs {}",
                    hello.program, self.program
                ))
            } else if self.is_withdrawn() && !hello.purpose.needs_no_write() {
                Refusal::Withdrawn
            } else {
                return Ok((hello, wire));
            };
            wire.writer.send(&false).await?;
            wire.writer.send(&refusal).await?;
            Err(refusal.into())
        })
        .await
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Mismatch(why) => Self::new(io::ErrorKind::InvalidData, why),
            Refusal::Withdrawn => Self::new(io::ErrorKind::ResourceBusy, "its disk hangs"),
        }
    }
}

/// Spaces out attempts to reach a peer that is gone, each of which costs a handshake and a port.
#[derive(Default)]
pub(crate) struct Redial(Mutex<Option<FailedDial>>);

struct FailedDial {
    began: Instant,
    pause: Duration,
    cause: io::Error,
}

impl Redial {
    /// Fails at once if the last attempt failed and began too recently.
    pub async fn dial(&self, peers: &Peers, to: MachineId, purpose: Purpose) -> io::Result<Wire> {
        if self.0.lock().as_ref().is_some_and(|failed| failed.began.elapsed() < failed.pause) {
            return Err(self.cause());
        }
        let began = Instant::now();
        let dialled = peers.dial(to, purpose).await;
        let mut failed = self.0.lock();
        let pause =
            failed.as_ref().map_or(MIN_REDIAL_PAUSE, |failed| (failed.pause * 2).min(MAX_REDIAL_PAUSE));
        *failed = dialled.as_ref().err().map(|error| FailedDial { began, pause, cause: copy(error) });
        dialled
    }

    /// Why there is no connection: the last attempt failed, or else it succeeded and the peer has hung up since.
    pub fn cause(&self) -> io::Error {
        self.0.lock().as_ref().map_or(io::ErrorKind::ConnectionReset.into(), |failed| copy(&failed.cause))
    }

    pub fn reset(&self) {
        self.0.lock().take();
    }
}

/// When a verifier refuses a peer, rustls would print the debug form of the reason. This gives its message instead.
fn in_words(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(CertificateError::Other(reason))) => {
            io::Error::new(error.kind(), reason.0.to_string())
        }
        _ => error,
    }
}

fn copy(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

fn buffered(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(BUFFER_BYTES, socket))
}

type Stream = TlsStream<BufReader<TcpStream>>;

/// A connection. A half whose call was cancelled or failed must not be used again.
pub(crate) struct Wire {
    pub reader: Reader,
    pub writer: Writer,
}

impl Wire {
    fn new(mut stream: Stream) -> Self {
        match &mut stream {
            TlsStream::Client(client) => client.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES)),
            TlsStream::Server(server) => server.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES)),
        }
        let (reader, writer) = tokio::io::split(stream);
        Self {
            reader: Reader { half: reader, buffer: Vec::new() },
            writer: Writer { half: writer, buffer: Vec::new() },
        }
    }
}

pub(crate) struct Reader {
    half: ReadHalf<Stream>,
    buffer: Vec<u8>,
}

impl Reader {
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let length = self.half.read_u32_le().await? as usize;
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other("the peer sent too large a frame"));
        }
        if self.buffer.len() < length {
            self.buffer = vec![0; length];
        }
        self.half.read_exact(&mut self.buffer[..length]).await?;
        let message = postcard::from_bytes(&self.buffer[..length]).map_err(io::Error::other);
        if length > KEPT_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
        message
    }

    /// Every message until the connection fails or falls idle.
    pub fn into_stream<T: DeserializeOwned>(self) -> impl futures_util::Stream<Item = T> {
        futures_util::stream::unfold(self, |mut reader| async {
            let message = within(IDLE_TIMEOUT, reader.receive()).await.ok()?;
            Some((message, reader))
        })
    }
}

pub(crate) struct Writer {
    half: WriteHalf<Stream>,
    buffer: Vec<u8>,
}

impl Writer {
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.queue(message)?;
        self.flush().await
    }

    /// Adds a message to those that the next flush sends. Returns whether there is room for more.
    pub fn queue(&mut self, message: &impl Serialize) -> io::Result<bool> {
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&[0; 4]);
        postcard::to_io(message, &mut self.buffer).map_err(io::Error::other)?;
        let length = u32::try_from(self.buffer.len() - start - 4).map_err(io::Error::other)?;
        self.buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
        Ok(self.buffer.len() < BUFFER_BYTES)
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.half.write_all(&self.buffer).await?;
        self.buffer.clear();
        self.buffer.shrink_to(KEPT_BUFFER_BYTES);
        self.half.flush().await
    }
}
