//! Accepting peers, and passing what they ask to the right part of the node.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use super::calls::{self, Answer, Request};
use super::wire::{Hello, Purpose, Wire};
use super::{copy, refused, replication, transfer};
use crate::StateMachine;
use crate::node::{Node, scrub};

const MAX_CONNECTIONS: usize = 512;

/// The wait after `accept` fails, as it does when the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// A peer that is refused keeps dialling, and must not fill the log.
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

pub(crate) async fn serve<S: StateMachine>(node: &Arc<Node<S>>, listener: TcpListener) -> Infallible {
    let (mut connections, mut last_complaint) = (JoinSet::new(), None::<Instant>);
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((socket, _)) => drop(connections.spawn(converse(node.clone(), socket))),
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            },
            // Connections end all the time. Only one that failed its handshake says that something is misconfigured.
            Some(ended) = connections.join_next() => if let Ok(Err(error)) = ended
                && error.kind() == io::ErrorKind::InvalidData
                && last_complaint.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY)
            {
                tracing::warn!("a handshake with a peer that dialled this replica failed: {error}");
                last_complaint = Some(Instant::now());
            },
        }
    }
}

async fn converse<S: StateMachine>(node: Arc<Node<S>>, socket: TcpStream) -> io::Result<()> {
    let (hello, wire) = node.peers.accept(socket).await?;
    if hello.purpose.needs_no_write() {
        return attend(&node, hello, wire).await;
    }
    node.peers.while_present(attend(&node, hello, wire)).await
}

async fn attend<S: StateMachine>(node: &Arc<Node<S>>, hello: Hello, mut wire: Wire) -> io::Result<()> {
    node.heard_from(hello.from);
    let (Purpose::Entries(target) | Purpose::Checkpoint(target) | Purpose::Probe(target)) = hello.purpose
    else {
        wire.writer.send(&true).await?;
        return match hello.purpose {
            Purpose::Identify => wire.writer.send(&node.peers.this_process()).await,
            Purpose::Log(target) => copy::send(wire, node, target).await,
            _ => calls::answer(wire, |request| answer(node, request)).await,
        };
    };
    let member = node.member_named(target).ok_or_else(refused)?;
    wire.writer.send(&true).await?;
    let work = async {
        match hello.purpose {
            Purpose::Checkpoint(_) => transfer::receive(wire, &member).await,
            Purpose::Entries(_) => {
                let ended = replication::receive(wire, &member).await;
                node.lost_connection_from(hello.from).await;
                ended
            }
            _ => Ok(()),
        }
    };
    // Biased, so that nothing more is done in the name of an id once it has stopped.
    tokio::select! { biased; () = node.retirement_of(target) => Ok(()), ended = work => ended }
}

/// Also answers this process's own calls, so that a coordinator treats all machines alike.
/// Boxed, to keep openraft's deeply nested futures out of every caller's type.
pub(crate) fn answer<S: StateMachine>(node: &Arc<Node<S>>, request: Request) -> BoxFuture<'_, Answer> {
    let answer = async move {
        Some(match request {
            Request::PreVote(target, ballot) => {
                // The asker may have noticed the leader's end a moment before we would.
                node.check_on_leader().await;
                Answer::Vote(node.member_named(target)?.raft.pre_vote(ballot).await.ok()?)
            }
            Request::Vote(target, ballot) => {
                Answer::Vote(node.member_named(target)?.raft.vote(ballot).await.ok()?)
            }
            Request::HandOver(target, request) => Answer::HandedOver(
                node.member_named(target)?.raft.handle_transfer_leader(request).await.ok()?,
            ),
            Request::Propose(command) => Answer::Reply(node.member()?.commit(command).await?),
            Request::ReadPosition => Answer::ReadPosition(node.member()?.read_position().await?),
            Request::Join(target, process) => match node.peers.dial_back(process).await {
                Ok(()) => Answer::Joined(node.member()?.admit(target).await?),
                Err(why) => Answer::NotAtAddress(why),
            },
            Request::DialBack(process) => {
                node.peers.dial_back(process).await.map_or_else(Answer::NotAtAddress, |()| Answer::Done)
            }
            Request::Reach(machines) => node.reaches_a_majority(machines).await.then_some(Answer::Done)?,
            Request::TryDisk => node.store()?.log.rewrite_standing().await.ok().map(|()| Answer::Done)?,
            Request::Poll => {
                Answer::Report { report: node.report()?.into(), coordinating: node.is_coordinating() }
            }
            Request::Promise { generation, invited, polled } => {
                let node = node.clone();
                // Spawned, because a caller that hangs up must not leave the change half made.
                let report = tokio::spawn(async move { node.promise(generation, invited, &polled).await });
                Answer::Report { report: report.await.ok()??.into(), coordinating: false }
            }
            Request::Begin { target, plan, voters } => {
                let node = node.clone();
                tokio::spawn(async move { node.begin(target, plan, voters).await }).await.ok()??;
                Answer::Done
            }
            Request::Part(role) => Answer::Reply(scrub::part_for_peer(node, role).await?),
            Request::DeclareLost(machine) => node.note_lost(machine).map(|()| Answer::Done)?,
        })
    };
    answer.map(|answer| answer.unwrap_or(Answer::Refused)).boxed()
}
