//! What a user of this crate supplies, and what it is told.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rustls::{ClientConfig, ServerConfig};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::cold_start::{Generation, Loss};

/// The most that one command, or one reply, may take once encoded.
pub const MAX_COMMAND_BYTES: usize = 32 << 20;

/// The state that a group keeps identical on all its machines.
pub trait StateMachine: Send + Sync + Sized + 'static {
    /// Fixed configuration, the same on every replica.
    type Context: Clone + Send + Sync + 'static;
    /// A change to the state. Bulk data should ride in [`Bytes`].
    type Command: Serialize + DeserializeOwned + Clone + Send + Sync + 'static;
    /// What the proposer of a command is told.
    type Reply: Serialize + DeserializeOwned + Send + Sync + 'static;

    /// How to consult the group's [record](crate::record), if it has one.
    const RECORD: Option<crate::record::Consult<Self>> = None;

    /// The state before any command.
    fn new(context: &Self::Context) -> Self;

    /// Must be deterministic, and may be given the same command twice.
    ///
    /// An error stops the replica, which never skips a command. If its kind is `InvalidData`, and it recurs as the log is
    /// replayed at the next start, the disk is set aside as damaged. The same goes for errors in restoring a checkpoint.
    fn apply(&mut self, command: Self::Command) -> io::Result<Self::Reply>;

    /// Awaited before this machine adds an encoded command to its log. If applying the command needs something that is
    /// kept outside the log, such as a key, this is where it is fetched and synced. After an error the command is not taken.
    fn prepare_for_command(
        _: &Self::Context,
        _encoded: &[u8],
    ) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// The same for each part of another machine's checkpoint.
    fn prepare_for_part(_: &Self::Context, _role: &str) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// When the write of any such thing began, if one is under way. A replica withdraws from its group while its disk hangs.
    fn writing_since(_: &Self::Context) -> Option<Instant> {
        None
    }

    /// Applied in log order at the start of each generation, the very first included.
    ///
    /// The tag of `generation` is drawn at random, so it differs even between two starts from the same backup.
    /// `loss` says which acknowledged commands the state may lack.
    fn cold_started(&mut self, generation: Generation, loss: Option<Loss>);

    /// Whether the loss of this encoded command must be reported, as by default. A disk that holds nothing of the kind besides
    /// what the kept history has is no cause for a [`Loss`], so long as a majority of whole disks vouch for that history. Nor does
    /// it win a cold start against such a history, if that would undo commits and lose such a command.
    fn is_vital(_encoded: &[u8]) -> bool {
        true
    }

    /// Applied in log order before the first entry of each leader. A leader takes no command until that entry is committed.
    ///
    /// So if an old disk holds commands that were never committed, every command that took their place follows more of these
    /// calls than they do.
    fn leader_changed(&mut self) {}

    /// Must be quick: the slow work goes in [`Part::bytes`], which runs in the background.
    fn checkpoint(&self) -> Vec<Part>;

    /// Rebuilds the state from the parts of a checkpoint, in the order in which they were given.
    fn restore(context: &Self::Context, parts: Vec<(String, Bytes)>) -> io::Result<Self>;

    /// Whether the frozen part `role` is read only by [`read_part`](crate::Replica::read_part). If so,
    /// [`restore`](Self::restore) is given none of its bytes.
    fn stays_on_disk(_role: &str) -> bool {
        false
    }

    /// Shows the state each such part once, just after [`restore`](Self::restore) and before any command, so that it can
    /// build an index. Several threads call this at once.
    fn index_part(&self, _role: &str, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }

    /// Says which such parts are on this machine's disk, where each stays while every checkpoint names it.
    fn shelved(&mut self, _roles: &[&str]) {}

    /// Asked after each command: whether a checkpoint should be taken soon, however little log there is. The files of
    /// parts that the state has dropped are deleted only then.
    fn take_checkpoint_request(&mut self) -> bool {
        false
    }

    /// A number that changes about once a day, if old commands must not stay on the disk. At each change a checkpoint is taken,
    /// and the log from before the previous change is purged, however little there is. Its files are deleted at the next.
    fn era(&self) -> u64 {
        0
    }
}

/// One file of a checkpoint.
pub struct Part {
    /// What the part holds. Unique within a checkpoint.
    pub role: String,
    /// This role always has these bytes, so it is written once and a learner that has it does not
    /// fetch it. Other parts are always rewritten and always sent, so that no file name, size or
    /// skipped transfer reveals whether their contents changed.
    pub frozen: bool,
    /// Produces the contents. Not called for a frozen part that is already on disk.
    pub bytes: Box<dyn FnOnce() -> io::Result<Bytes> + Send>,
}

/// Everything that one replica needs to know.
pub struct Config {
    /// The deployment's name.
    pub deployment: String,
    /// The group's name within the deployment.
    pub group: String,
    /// Names the code that this machine runs, if machines must run the same to work together.
    pub program: String,
    /// Every machine of the group, this one included.
    pub machines: Vec<Machine>,
    /// This machine's name.
    pub me: String,
    /// Where the log and checkpoints are kept. Made if it is missing; nothing else may write there.
    pub folder: PathBuf,
    /// The key from which the key of every file is derived.
    pub sealing_key: Zeroizing<[u8; 32]>,
    /// Dials peers. Its verifier alone decides who is one.
    pub tls_client: Arc<ClientConfig>,
    /// Accepts peers. It must demand a client certificate.
    pub tls_server: Arc<ServerConfig>,
    /// How much log is written between checkpoints.
    pub checkpoint_every_bytes: u64,
}

/// One machine of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Its name, the same in every replica's configuration. A replacement takes over the name.
    pub name: String,
    /// Where this process dials it, as `host:port`. May differ between processes.
    pub address: String,
}

/// What a replica is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Its part in the group.
    pub role: Role,
    /// Rises with every cold start. Zero until the replica has joined one.
    pub generation: u64,
    /// Raft's term within the generation.
    pub term: u64,
    /// The index of the last log entry applied.
    pub applied: u64,
    /// The leader's machine, if one is known.
    pub leader: Option<String>,
    /// The machines that vote. One that has restarted is left out from when it asks to rejoin until its new process
    /// has the vote.
    pub voters: Vec<String>,
    /// Whether it has heard from a leader, or as leader from a quorum, within about a second. A follower that had caught up must
    /// also have applied, within a few seconds, what its leader says is committed.
    pub in_touch: bool,
    /// What it is waiting for, in words, unless it is serving normally.
    pub waiting_for: Option<String>,
}

impl Status {
    /// Whether it has caught up, votes and has a leader.
    pub fn is_serving(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader) && self.in_touch && self.waiting_for.is_none()
    }

    /// For monitors: the name, meaning and value of each number.
    pub fn gauges(&self) -> [(&'static str, &'static str, u64); 5] {
        let leads = self.role == Role::Leader && self.in_touch;
        [
            ("replica_leader", "Whether it leads, and a quorum follows.", leads.into()),
            ("replica_voters", "Machines that vote in its group.", self.voters.len() as u64),
            ("replica_generation", "Rises with every cold start.", self.generation),
            ("replica_term", "Rises with every election in a generation.", self.term),
            ("replica_applied_index", "The last Raft entry that it has applied.", self.applied),
        ]
    }
}

/// A replica's part in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Looking for its group, or taking part in a cold start.
    Starting,
    /// Receives the log, but does not vote.
    Learner,
    /// Votes.
    Follower,
    /// Orders the log.
    Leader,
}

/// The group cannot answer now. A command that was proposed may still take effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Unavailable {
    /// This process has not caught up since it started.
    #[error("this replica is still catching up with its group; try another, or again shortly")]
    CatchingUp,
    /// No leader with a quorum answered in time.
    #[error("the group has no leader with a quorum; try again shortly")]
    NoQuorum,
    /// Too many commands are already waiting.
    #[error("the group is overloaded; try again shortly")]
    Busy,
    /// The command cannot be encoded in [`MAX_COMMAND_BYTES`].
    #[error("the command is too large to replicate; split it")]
    TooLarge,
    /// The machine cannot be declared lost.
    #[error("{0}")]
    NotLost(String),
    /// The replica has stopped for good.
    #[error("this replica has stopped because its disk failed; try another")]
    Stopped,
}

/// Why a replica could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The list of machines makes no sense.
    #[error("the group's machines are misconfigured: {0}")]
    Machines(String),
    /// The folder is labelled as another's, and was left untouched.
    #[error("{} belongs to {found}, not to {expected}; use another folder, or move that one away", folder.display())]
    Foreign {
        /// The folder.
        folder: PathBuf,
        /// Whom its label names.
        found: String,
        /// Whom the configuration names.
        expected: String,
    },
    /// Another process holds the folder.
    #[error("{} is in use by another process; stop that one first", .0.display())]
    Locked(PathBuf),
    /// The folder cannot be read or written.
    #[error("cannot use {}: {source}; check the disk and its permissions", folder.display())]
    Disk {
        /// The folder.
        folder: PathBuf,
        /// What the system said.
        source: std::io::Error,
    },
    /// The system refused a thread or a socket.
    #[error("cannot start the replica: {0}; check the process's limits")]
    System(std::io::Error),
}

/// Why a replica stopped for good.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the replica has stopped: {0}; check its disk, then start it again")]
pub struct Failure(pub(crate) String);
