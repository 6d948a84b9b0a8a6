//! The handle through which a process uses its replica.

use std::convert::Infallible;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::alarm::Alarm;
use crate::disk::folder::Folder;
use crate::disk::seal::random;
use crate::ids::{MachineId, NodeId};
use crate::net::calls::{Answer, Request};
use crate::net::serve;
use crate::net::wire::Peers;
use crate::node::{IN_TOUCH, Node};
use crate::raft::{LEASE, position};
use crate::store::{Site, Store, blocking};
use crate::{Config, Failure, MAX_COMMAND_BYTES, Role, StartError, StateMachine, Status, Unavailable};

const MAX_MACHINES: usize = 9;

/// The longest that a proposal or a barrier waits.
const PATIENCE: Duration = Duration::from_secs(5);

/// Shorter than `PATIENCE`, so that a dead connection to a live leader is noticed and replaced.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(4);

/// The pause before asking again a leader that refused.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// The most that this process's proposals may hold at once. Each counts as at least `MIN_SHARE`.
const MAX_PROPOSED_BYTES: usize = 128 << 20;
const MIN_SHARE: usize = 32 << 10;

/// A machine that answers within this time cannot be declared lost.
const LOST_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest that a leader which is stopping waits for another to take over.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(1);

/// How long a [`Duty`] must fail without a break before another machine is given the chance.
const DUTY_PATIENCE: Duration = Duration::from_secs(10);

/// This process's member of a group. It stops when the last clone is dropped.
///
/// It runs on threads of its own, so that a busy caller does not delay heartbeats.
pub struct Replica<S: StateMachine>(Arc<Shared<S>>);

struct Shared<S: StateMachine> {
    node: Arc<Node<S>>,
    proposed: Semaphore,
    _stop: oneshot::Sender<Infallible>,
}

impl<S: StateMachine> Clone for Replica<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: StateMachine> Replica<S> {
    /// Claims the folder and returns. Reading the disk, and joining or cold-starting, follow in the
    /// background. Peers are accepted on `listener`.
    pub async fn start(
        config: Config,
        listener: TcpListener,
        context: S::Context,
    ) -> Result<Self, StartError> {
        let peers = peers(&config)?;
        let Config { folder: path, sealing_key, checkpoint_every_bytes, .. } = config;
        let label = peers.label.clone();
        let claim = tokio::task::spawn_blocking(move || Folder::claim(&path, &label, &sealing_key));
        let folder = Arc::new(claim.await.map_err(|error| StartError::System(error.into()))??);
        let first_segment_share = f64::from(peers.me + 1) / peers.machines.len() as f64;
        let site =
            Site { folder, context, checkpoint_every_bytes, first_segment_share, alarm: Alarm::default() };

        let listener = listener.into_std().map_err(StartError::System)?;
        let (stop, stopped) = oneshot::channel();
        let (made, node) = oneshot::channel();
        let run = move || match Builder::new_current_thread().enable_all().thread_name("replica-work").build()
        {
            Err(error) => _ = made.send(Err(error)),
            Ok(runtime) => {
                let node = Arc::new(Node::new(peers, site.alarm.clone(), runtime.handle().clone()));
                _ = made.send(Ok(node.clone()));
                runtime.block_on(node.run(site, listener, stopped));
                drop(runtime);
                node.clear();
            }
        };
        std::thread::Builder::new().name("replica".into()).spawn(run).map_err(StartError::System)?;
        let node = node.await.map_err(std::io::Error::other).flatten().map_err(StartError::System)?;
        Ok(Self(Arc::new(Shared { node, proposed: Semaphore::new(MAX_PROPOSED_BYTES), _stop: stop })))
    }

    /// Returns the reply once a majority has synced the command and the leader has applied it.
    ///
    /// Works on any replica, and waits five seconds at most. The command is sent again whenever the
    /// leader changes, so it may be applied twice; after an error it may still be applied. On a
    /// follower, [`read`](Self::read) may show it only a moment later, or after a barrier.
    pub async fn propose(&self, command: S::Command) -> Result<S::Reply, Unavailable> {
        let command = encode(command).ok_or(Unavailable::TooLarge)?;
        let mut obstacle = Unavailable::Busy;
        let reply = self.patiently(async {
            let _share = self.0.proposed.acquire_many(command.len().max(MIN_SHARE) as u32).await;
            obstacle = Unavailable::CatchingUp;
            self.caught_up().await;
            obstacle = Unavailable::NoQuorum;
            let wanted = |answer| if let Answer::Reply(reply) = answer { Some(reply) } else { None };
            self.ask_leader(|| Request::Propose(command.clone()), wanted).await
        });
        postcard::from_bytes(&reply.await?.ok_or(obstacle)?).map_err(|_| Unavailable::Stopped)
    }

    /// Looks at committed state, which may be a little behind. Commands wait meanwhile, so `look`
    /// should be quick, and must not call `read` itself.
    ///
    /// Refused until this process has seen all that was committed before it started (P6), and while it restores a checkpoint.
    pub fn read<T>(&self, look: impl FnOnce(&S) -> T) -> Result<T, Unavailable> {
        if self.0.node.alarm.is_raised() {
            return Err(Unavailable::Stopped);
        }
        self.0.node.store().and_then(|store| store.read(look)).ok_or(Unavailable::CatchingUp)
    }

    /// A part that [stays on disk](StateMachine::stays_on_disk), if the newest checkpoint has it. One that cannot be
    /// read stops the replica, whose next start mends the damage from its peers.
    pub async fn read_part(&self, role: String) -> Result<Option<Bytes>, Unavailable> {
        let store = self.0.node.store().ok_or(Unavailable::CatchingUp)?;
        let read = blocking(move || {
            let Some(manifest) = store.newest_checkpoint() else { return Ok(None) };
            let part = manifest.parts.iter().find(|part| part.outline.role == role);
            let bytes = part.map(|part| part.load(&store.site.folder)).transpose();
            bytes.map_err(|error| {
                store.site.alarm.raise(format_args!("reading its checkpoint failed ({error})"))
            })
        });
        read.await.map_err(|_| Unavailable::Stopped)
    }

    /// Whether the entry at `index`, and every one before it, has been replaced on this machine's disk by a checkpoint.
    pub fn has_deleted(&self, index: u64) -> bool {
        self.0.node.store().is_some_and(|store| index < store.log.deleted.load(Ordering::Relaxed))
    }

    /// Afterwards [`read`](Self::read) sees all that was committed before the call.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        let mut obstacle = Unavailable::CatchingUp;
        let passed = self.patiently(async {
            let store = self.caught_up().await;
            obstacle = Unavailable::NoQuorum;
            let wanted = |answer| if let Answer::ReadPosition(at) = answer { Some(at) } else { None };
            let at = self.ask_leader(|| Request::ReadPosition, wanted).await;
            obstacle = Unavailable::CatchingUp;
            _ = store
                .progress
                .subscribe()
                .wait_for(|progress| progress.applied.map(position) >= Some(at))
                .await;
            // It may have got there by a checkpoint, which has yet to be restored.
            self.caught_up().await;
        });
        passed.await?.ok_or(obstacle)
    }

    /// Runs `work` whenever this process becomes the caught-up leader, and drops it when it no longer
    /// is. Work that finishes is not run again until the next term.
    ///
    /// A deposed leader may take a second to notice, so two processes' work can overlap.
    pub async fn lead<F: Future<Output = ()>>(&self, mut work: impl FnMut() -> F) -> Infallible {
        let mut leading = self.0.node.leading.subscribe();
        loop {
            _ = leading.wait_for(Option::is_some).await;
            let work = async {
                work().await;
                std::future::pending().await
            };
            tokio::select! { () = work => {}, _ = leading.changed() => {} }
        }
    }

    /// Whether this process is the caught-up leader, as far as it knows.
    pub fn leads(&self) -> bool {
        self.0.node.leading.borrow().is_some()
    }

    /// Whether a quorum has answered this process as leader, or a leader has spoken to it, within the leader's lease.
    /// Heartbeats do not wait for disks, so this holds however slowly commands are committed.
    pub fn has_quorum(&self) -> bool {
        self.0.node.member().is_some_and(|member| member.in_touch_within(LEASE))
    }

    /// What this replica is doing.
    pub fn status(&self) -> Status {
        let node = &self.0.node;
        let mut status = Status {
            role: Role::Starting,
            generation: 0,
            term: 0,
            applied: node.store().and_then(|store| store.progress.borrow().applied).map_or(0, |id| id.index),
            leader: node.route.borrow().as_ref().map(|route| node.peers.name(route.leader).to_owned()),
            voters: Vec::new(),
            in_touch: false,
            waiting_for: Some(node.waiting_for.lock().clone()),
        };
        if node.alarm.is_raised() {
            status.waiting_for = Some("a restart, because its disk failed".into());
        }
        if node.peers.is_withdrawn() {
            status.waiting_for = Some("its disk, which hangs: a write has not ended for seconds".into());
        }
        let Some(member) = node.member() else { return status };

        let voters = member.roster().0.sure_voters();
        let votes = voters.contains(&member.target.id);
        status.role = match (votes && member.store.is_caught_up(), member.raft.is_leader()) {
            (true, true) => Role::Leader,
            (true, false) => Role::Follower,
            (false, _) => Role::Learner,
        };
        status.generation = member.store.progress.borrow().ordinal();
        status.term = member.metrics(|metrics| metrics.current_term.number);
        // A process that has only just started still holds a membership that names its predecessor.
        let is_running = |id: &&NodeId| id.machine != node.peers.me || votes;
        status.voters = node.peers.names(voters.iter().filter(is_running).map(|id| id.machine));
        status.in_touch = member.in_touch_within(IN_TOUCH) && !node.peers.is_withdrawn();
        if status.in_touch && member.is_stale() {
            status.in_touch = false;
            status.waiting_for =
                Some("entries that its group has committed: it hears its leader, but lags".into());
        } else if status.in_touch && member.is_stuck() {
            status.waiting_for =
                Some("a majority to store its entries: it leads, but can commit nothing".into());
        } else if status.in_touch {
            let lacks = if member.store.is_restoring() {
                "its checkpoint to be restored"
            } else {
                "the rest of the log"
            };
            status.waiting_for = (status.role == Role::Learner).then(|| lacks.into());
        }
        status
    }

    /// Tells every machine that answers to stop waiting for `machine` in a cold start. No quorum is
    /// needed. Repeat it if some other machine was down at the time, or restarts while it is needed.
    ///
    /// A replacement needs no command: start it under the same name, with an empty folder.
    pub async fn declare_lost(&self, machine: &str) -> Result<(), Unavailable> {
        let node = &self.0.node;
        let Some(lost) = id_of(&node.peers.machines, machine) else {
            return Err(Unavailable::NotLost(format!(
                "{machine} is not one of the machines of {}",
                node.peers.label
            )));
        };
        if matches!(node.call(lost, Request::Poll, LOST_TIMEOUT).await, Ok(Answer::Report { .. })) {
            return Err(Unavailable::NotLost(format!(
                "{machine} still answers; stop it before declaring it lost"
            )));
        }
        let others = (0..node.peers.machines.len() as MachineId)
            .filter(|other| ![lost, node.peers.me].contains(other));
        // A cold start believes it only if all who report have heard it, and one whose disk hangs reports too.
        join_all(others.map(|other| node.call_as(true, other, Request::DeclareLost(lost), LOST_TIMEOUT)))
            .await;
        node.note_lost(lost).ok_or(Unavailable::CatchingUp)
    }

    /// To be called before the process exits. If it leads, it has another elected at once, which spares the group
    /// the wait to notice that it is gone. Returns whether one took over.
    pub async fn hand_over(&self) -> bool {
        let Some(member) = self.0.node.member() else { return false };
        let Some(successor) = member.successor() else { return false };
        let mut routes = self.0.node.route.subscribe();
        let taken_over = async {
            member.raft.trigger().transfer_leader(successor).await.ok()?;
            let other = |machine| machine != self.0.node.peers.me;
            routes
                .wait_for(|route| route.as_ref().is_some_and(|route| other(route.leader)))
                .await
                .ok()
                .map(drop)
        };
        let done = timeout(HAND_OVER_WITHIN, taken_over).await.ok().flatten().is_some();
        tracing::info!(handed_over = done, "this replica is stopping, and led its group");
        done
    }

    /// Says that this machine cannot do a leader's work. If it leads, it passes the lead to the next voter in turn. For half a
    /// minute it then stands only if nobody else is elected.
    ///
    /// It may be called on any replica, and as often as the fault is met. Handovers are spaced ever further apart, from ten
    /// seconds to five minutes, in case no other machine does better.
    pub fn stand_aside(&self, why: impl Display) {
        self.0.node.stand_aside(&why);
    }

    /// Watches one of a leader's duties. `what` completes the words "it cannot".
    pub fn duty(&self, what: &'static str) -> Duty<'_, S> {
        Duty { replica: self, what, failing_since: None }
    }

    /// Resolves when the disk has failed. The replica has then stopped, and the process must exit.
    pub async fn failed(&self) -> Failure {
        self.0.node.alarm.raised().await
    }

    /// Returns `None` if `work` runs out of time.
    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Result<Option<T>, Unavailable> {
        tokio::select! {
            biased;
            done = timeout(PATIENCE, work) => Ok(done.ok()),
            _ = self.failed() => Err(Unavailable::Stopped),
        }
    }

    async fn caught_up(&self) -> Arc<Store<S>> {
        loop {
            match self.0.node.store() {
                Some(store) if store.is_caught_up() => return store,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Asks until the answer is `wanted`, turning to each new leader the moment that it is known.
    async fn ask_leader<T>(&self, request: impl Fn() -> Request, wanted: impl Fn(Answer) -> Option<T>) -> T {
        let node = &self.0.node;
        let mut routes = node.route.subscribe();
        loop {
            let route = routes.borrow_and_update().clone();
            let attempt = async {
                let answer = match route {
                    None => Answer::Refused,
                    Some(route) if route.leader == node.peers.me => serve::answer(node, request()).await,
                    Some(route) => {
                        route.caller.call(request(), FORWARD_TIMEOUT).await.unwrap_or(Answer::Refused)
                    }
                };
                let answer = wanted(answer);
                if answer.is_none() {
                    sleep(RETRY_PAUSE).await;
                }
                answer
            };
            tokio::select! {
                biased;
                answer = attempt => if let Some(answer) = answer { return answer },
                _ = routes.changed() => {}
            }
        }
    }
}

/// Has a leader [stand aside](Replica::stand_aside) once some work of its has failed for ten seconds without a break.
pub struct Duty<'a, S: StateMachine> {
    replica: &'a Replica<S>,
    what: &'static str,
    failing_since: Option<Instant>,
}

impl<S: StateMachine> Duty<'_, S> {
    /// An attempt has succeeded.
    pub fn done(&mut self) {
        self.failing_since = None;
    }

    /// An attempt has failed.
    pub fn failed(&mut self, why: impl Display) {
        if self.failing_since.get_or_insert_with(Instant::now).elapsed() >= DUTY_PATIENCE {
            self.replica.stand_aside(format_args!("it cannot {} ({why})", self.what));
        }
    }
}

/// Fails as [`Replica::start`] would if the folder is another group's, or is in use. It is for a program that must keep a
/// file of its own there before it can give the sealing key.
pub fn check_folder(config: &Config) -> Result<(), StartError> {
    Folder::claim(&config.folder, &peers(config)?.label, &config.sealing_key).map(drop)
}

fn encode(command: impl serde::Serialize) -> Option<Bytes> {
    let length = postcard::experimental::serialized_size(&command)
        .ok()
        .filter(|length| *length <= MAX_COMMAND_BYTES)?;
    postcard::to_io(&command, Vec::with_capacity(length)).ok().map(Bytes::from)
}

pub(crate) fn peers(config: &Config) -> Result<Peers, StartError> {
    let mut machines = config.machines.clone();
    machines.sort_by(|a, b| a.name.cmp(&b.name));
    machines.dedup_by(|a, b| a.name == b.name);
    if machines.len() != config.machines.len() || machines.len() > MAX_MACHINES {
        return Err(StartError::Machines(format!("list at most {MAX_MACHINES}, each under its own name")));
    }
    let me = id_of(&machines, &config.me)
        .ok_or_else(|| StartError::Machines(format!("this machine, {}, is not among them", config.me)))?;
    let names: Vec<_> = machines.iter().map(|machine| &machine.name).collect();
    Ok(Peers {
        label: format!("group {:?} {names:?} of deployment {:?}", config.group, config.deployment),
        program: config.program.clone(),
        machines,
        me,
        nonce: u64::from_le_bytes(random()),
        connector: config.tls_client.clone().into(),
        acceptor: config.tls_server.clone().into(),
        withdrawn: Default::default(),
    })
}

fn id_of(machines: &[crate::Machine], name: &str) -> Option<MachineId> {
    (0..).zip(machines).find(|(_, machine)| machine.name == name).map(|(id, _)| id)
}
