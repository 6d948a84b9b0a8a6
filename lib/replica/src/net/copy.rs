//! Copying the log of a cold start's winner that could not be elected, over a connection that the coordinator has dialled.
//!
//! Both have promised, so no Raft id runs on either log. The coordinator says how far it has applied. The winner sends its
//! checkpoint if it has purged what follows that, and then its entries. The coordinator stores them as a follower would.

use std::io;
use std::sync::Arc;

use openraft::{EntryPayload, LogIdOptionExt};

use super::transfer::{CHUNK_TIMEOUT, WORK_TIMEOUT, receive_parts, send_parts};
use super::wire::{Peers, Purpose, Target, Wire};
use super::{refused, within};
use crate::StateMachine;
use crate::ids::NodeId;
use crate::node::Node;
use crate::raft::{Action, Entry, LogId};
use crate::store::Store;

pub(crate) async fn send<S: StateMachine>(
    mut wire: Wire,
    node: &Node<S>,
    promised: Target,
) -> io::Result<()> {
    let applied: Option<LogId> = within(CHUNK_TIMEOUT, wire.reader.receive()).await?;
    // All is taken at one moment, so this is the log that was reported, whatever this machine does next.
    let store = node.store().filter(|_| node.holds_promise(promised)).ok_or_else(refused)?;
    let (checkpoint, entries) = {
        let checkpoint = store.newest_checkpoint();
        let log = store.log.entries();
        let (checkpoint, after) = match checkpoint {
            Some(it) if applied.next_index() < log.purged.next_index() => {
                (Some(it.clone()), it.progress.applied)
            }
            _ if applied == log.purged || applied.is_some_and(|id| log.holds(id)) => (None, applied),
            _ => return Err(refused()),
        };
        (checkpoint, log.since(after.next_index()).cloned().collect::<Vec<_>>())
    };

    wire.writer.queue(&(checkpoint.is_some(), entries.len()))?;
    if let Some(manifest) = checkpoint {
        send_parts(&mut wire, &store, manifest).await?;
    }
    for entry in entries {
        if !wire.writer.queue(&entry)? {
            within(WORK_TIMEOUT, wire.writer.flush()).await?;
        }
    }
    within(WORK_TIMEOUT, wire.writer.flush()).await
}

/// Makes the log of `winner` that of `store`, in which no Raft id may run meanwhile. It is durable only after a flush.
pub(crate) async fn fetch<S: StateMachine>(
    peers: &Peers,
    winner: Target,
    store: &Arc<Store<S>>,
    me: NodeId,
) -> io::Result<()> {
    let mut wire = peers.dial(winner.id.machine, Purpose::Log(winner)).await?;
    let applied = store.progress.borrow().applied;
    within(CHUNK_TIMEOUT, wire.writer.send(&applied)).await?;
    let (has_checkpoint, count): (bool, usize) = within(CHUNK_TIMEOUT, wire.reader.receive()).await?;
    if has_checkpoint {
        let manifest = peers.while_present(receive_parts(&mut wire, store)).await?;
        store.adopt(&manifest);
        store.hand_to(None).await.map_err(|error| store.site.alarm.raise(error))?;
    }
    let entries = async {
        for _ in 0..count {
            let entry: Entry = within(CHUNK_TIMEOUT, wire.reader.receive()).await?;
            // An entry that is already here must stay, since to write it again would drop those behind it.
            if store.log.entries().holds(entry.log_id) {
                continue;
            }
            let index = entry.log_id.index;
            let applied = store.progress.borrow().applied;
            if index < applied.next_index() || index > store.log.entries().last().next_index() {
                return Err(refused());
            }
            if let EntryPayload::Normal(Action::Command(command)) = &entry.payload {
                within(CHUNK_TIMEOUT, S::prepare_for_command(&store.site.context, command)).await?;
            }
            store.log.append(me, vec![entry]).await?;
        }
        Ok(())
    };
    peers.while_present(entries).await
}
