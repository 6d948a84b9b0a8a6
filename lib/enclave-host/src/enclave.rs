//! The host's end of the channel to its enclave. See [`aggregator::api`] for what can be asked.

use std::{
    collections::BTreeMap,
    io::{self, BufReader},
    os::unix::net::UnixStream,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU32, Ordering},
    },
    thread,
    time::Duration,
};

use aggregator::{
    Request,
    api::{Ask, KeyringSummary, Refusal, Reply, Setup, Started},
    channel::{read_frame, write_frame},
};
use bytes::Bytes;
use protocol::encode;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::{mpsc, watch};

const TICK: Duration = Duration::from_secs(1);
const MAX_SILENT_TICKS: u32 = 6;

/// A running enclave. Cheap to clone.
#[derive(Clone)]
pub struct Enclave(Arc<Channel>);

struct Channel {
    socket: Mutex<UnixStream>,
    lanes: Arc<Mutex<Lanes>>,
    has_ended: watch::Receiver<()>,
}

#[derive(Default)]
struct Lanes {
    /// Where each open lane's messages go.
    inboxes: BTreeMap<u32, mpsc::UnboundedSender<Bytes>>,
    /// Lanes with no request under way. Each has a thread waiting in the enclave.
    idle: Vec<Lane>,
    opened: u32,
    has_ended: bool,
}

struct Lane {
    number: u32,
    inbox: mpsc::UnboundedReceiver<Bytes>,
}

/// One request that is under way. Dropping it makes the enclave give up at its next question.
pub struct Call {
    enclave: Enclave,
    /// `None` once the request is done.
    lane: Option<Lane>,
}

/// What the enclave says next about a request.
pub enum Step<T> {
    /// It waits for [`Call::answer`].
    Ask(Ask),
    /// It has finished.
    Done(T),
}

impl Enclave {
    /// Sets up the enclave at the other end of `socket`. This blocks.
    pub fn start(socket: UnixStream, setup: &Setup) -> io::Result<(Self, Started)> {
        write_frame(&socket, 0, &encode(setup))?;
        let mut reader = BufReader::new(socket.try_clone()?);
        let started = parse(&read_frame(&mut reader).map_err(|_| ended())?.1)?;

        let (lanes, (running, has_ended)) = (Arc::new(Mutex::new(Lanes::default())), watch::channel(()));
        let shared = lanes.clone();
        thread::Builder::new().name("enclave".into()).spawn(move || {
            while let Ok((number, message)) = read_frame(&mut reader) {
                lock(&shared).inboxes.get(&number).map(|inbox| inbox.send(message));
            }
            *lock(&shared) = Lanes { has_ended: true, ..Lanes::default() };
            drop(running);
        })?;
        Ok((Self(Arc::new(Channel { socket: Mutex::new(socket), lanes, has_ended })), started))
    }

    /// Makes a request to which the enclave has no questions.
    pub async fn call<T: DeserializeOwned>(&self, request: Request) -> io::Result<T> {
        self.begin(request)?.next().await?.done()
    }

    /// The same, for a thread that may block.
    pub fn call_blocking<T: DeserializeOwned>(&self, request: Request) -> io::Result<T> {
        self.begin(request)?.next_blocking()?.done()
    }

    /// Sends a request.
    pub fn begin(&self, request: Request) -> io::Result<Call> {
        let lane = lock(&self.0.lanes).take()?;
        let call = Call { enclave: self.clone(), lane: Some(lane) };
        call.send(&encode(&request))?;
        Ok(call)
    }

    /// Hangs up on the enclave if it stops answering, which [`ended`](Self::ended) then reports. Otherwise a host whose enclave
    /// had frozen would go on taking uploads, and none would be opened.
    pub fn watch(&self) -> io::Result<()> {
        let (enclave, socket) = (self.clone(), lock(&self.0.socket).try_clone()?);
        let silent_ticks = Arc::new(AtomicU32::new(0));
        let reset = silent_ticks.clone();
        // Sending can block too, so the thread that counts is not the one that asks.
        thread::Builder::new().name("enclave-ping".into()).spawn(move || {
            while enclave.call_blocking::<KeyringSummary>(Request::DescribeKeyring).is_ok() {
                reset.store(0, Ordering::Relaxed);
                thread::sleep(TICK);
            }
        })?;
        // Ticks are counted, and not time, so that a pause of the whole machine is not held against the enclave.
        thread::Builder::new().name("enclave-watch".into()).spawn(move || {
            while silent_ticks.fetch_add(1, Ordering::Relaxed) < MAX_SILENT_TICKS {
                thread::sleep(TICK);
            }
            _ = socket.shutdown(std::net::Shutdown::Both);
        })?;
        Ok(())
    }

    /// Ends the enclave, whoever else holds a clone.
    pub fn hang_up(&self) {
        _ = lock(&self.0.socket).shutdown(std::net::Shutdown::Both);
    }

    /// Whether its process is known to have ended.
    pub fn has_ended(&self) -> bool {
        lock(&self.0.lanes).has_ended
    }

    /// Resolves when the enclave's process has ended.
    pub async fn ended(&self) -> io::Error {
        _ = self.0.has_ended.clone().changed().await;
        ended()
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        // That ends the enclave, and the thread that reads from it.
        _ = lock(&self.socket).shutdown(std::net::Shutdown::Both);
    }
}

impl Lanes {
    fn take(&mut self) -> io::Result<Lane> {
        if self.has_ended {
            return Err(ended());
        }
        Ok(self.idle.pop().unwrap_or_else(|| {
            let (sender, inbox) = mpsc::unbounded_channel();
            self.opened = self.opened.wrapping_add(1);
            self.inboxes.insert(self.opened, sender);
            Lane { number: self.opened, inbox }
        }))
    }
}

impl Call {
    /// Waits for the enclave's next question, or for its answer. A [`Refusal`] is the error's inner cause.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<Step<T>> {
        let message = self.lane.as_mut().ok_or_else(out_of_turn)?.inbox.recv().await;
        self.read(message)
    }

    /// The same, for a thread that may block.
    pub fn next_blocking<T: DeserializeOwned>(&mut self) -> io::Result<Step<T>> {
        let message = self.lane.as_mut().ok_or_else(out_of_turn)?.inbox.blocking_recv();
        self.read(message)
    }

    /// Answers the enclave's last question.
    pub fn answer(&self, answer: &impl Serialize) -> io::Result<()> {
        // The first byte keeps the message from being empty.
        self.send(&encode(&(0u8, answer)))
    }

    fn read<T: DeserializeOwned>(&mut self, message: Option<Bytes>) -> io::Result<Step<T>> {
        let answer = match parse(&message.ok_or_else(ended)?)? {
            Reply::Ask(ask) => return Ok(Step::Ask(ask)),
            Reply::Done(answer) => answer,
        };
        lock(&self.enclave.0.lanes).idle.extend(self.lane.take());
        match answer {
            Ok(answer) => parse(&answer).map(Step::Done),
            // To a node that is reading its own disk, this kind of error means that the disk is damaged.
            Err(why @ Refusal::Unsealing(_)) => Err(io::Error::new(io::ErrorKind::InvalidData, why)),
            Err(why) => Err(io::Error::other(why)),
        }
    }

    fn send(&self, message: &[u8]) -> io::Result<()> {
        let lane = self.lane.as_ref().ok_or_else(out_of_turn)?;
        let written = write_frame(&*lock(&self.enclave.0.socket), lane.number, message);
        // The thread that reads may not have noticed yet.
        written.inspect_err(|_| lock(&self.enclave.0.lanes).has_ended = true).map_err(|_| ended())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if let Some(lane) = &self.lane {
            _ = self.send(&[]);
            lock(&self.enclave.0.lanes).inboxes.remove(&lane.number);
        }
    }
}

impl<T> Step<T> {
    /// The answer, where no question is expected.
    pub fn done(self) -> io::Result<T> {
        match self {
            Self::Done(answer) => Ok(answer),
            Self::Ask(_) => Err(out_of_turn()),
        }
    }
}

/// Whether the enclave refused a request for this reason.
pub fn is_refusal(error: &io::Error, why: &Refusal) -> bool {
    error.get_ref().and_then(|cause| cause.downcast_ref()) == Some(why)
}

/// Whether the enclave's build is older than the request that it refused.
pub fn is_unknown_request(error: &io::Error) -> bool {
    let refusal = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(refusal, Some(Refusal::Other(why)) if why.starts_with("a message is malformed"))
}

/// The error for a message that the request under way does not call for.
pub fn out_of_turn() -> io::Error {
    io::Error::other(
        "the enclave and its host do not understand each other; run the `tally` that belongs to this build",
    )
}

/// Whether a call failed because its enclave had ended, before it or during it.
pub fn is_end(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Ended>())
}

#[derive(Debug, thiserror::Error)]
#[error("the enclave has stopped, or has not answered for five seconds")]
struct Ended;

fn ended() -> io::Error {
    io::Error::other(Ended)
}

fn parse<T: DeserializeOwned>(message: &[u8]) -> io::Result<T> {
    postcard::from_bytes(message).map_err(|_| out_of_turn())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
