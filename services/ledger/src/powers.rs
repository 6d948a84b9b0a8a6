//! Recording which [`Powers`] each front and each replica gives, and revoking those that it no longer does.

use std::{convert::Infallible, time::Duration};

use ledger_client::{Directory, Powers};
use platform::Seed;
use protocol::{Entry, Hash, encode};
use transport::{Problem, StatusCode};

use crate::{
    node::Node,
    server::unavailable,
    state::{Command, Gate, State},
};

/// For one node, in the deployment's whole life. It bounds what a broken front can add to the directory and the log.
const MAX_POWERS: usize = 1024;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The `key` of `node`'s `[powers]`.
pub fn powers_key(peer_seed: &Seed, node: &str) -> Hash {
    Hash::of_parts(&[b"tally powers key v1\n", peer_seed.bytes(), node.as_bytes()])
}

/// It does not wait for the witnesses, so a front can start with new settings while they are down.
pub(crate) async fn record(node: &Node, powers: &Powers) -> Result<(), Problem> {
    let _one_at_a_time = node.recording.lock().await;
    let look = |state: &State| counted_news(powers, &state.directory);
    let Some((count, news)) = node.replica.read(look).map_err(unavailable)? else { return Ok(()) };
    if count > MAX_POWERS {
        let detail = format!("a node may give at most {MAX_POWERS} powers in all");
        return Err(Problem::new(StatusCode::CONFLICT, "too_many_powers", detail));
    }
    // Counted before they are logged, since the caller can hang up in between. The log revokes them in the directory too.
    let counted = Directory { powers: news.powers.clone(), ..Directory::default() };
    node.replica.propose(Command::Amend(counted)).await.map_err(unavailable)?;
    append_withdrawals(node, &news).await?;
    node.replica.barrier().await.map_err(unavailable)
}

/// What `directory` must be told of `powers`, if anything, and how many their node would then have had.
fn counted_news(powers: &Powers, directory: &Directory) -> Option<(usize, Directory)> {
    let (news, name) = (powers.news_for(directory)?, &powers.config.node);
    let recorded = directory.powers.get(name);
    Some((recorded.map_or(news.powers[name].len(), |it| it.union(&news.powers[name]).count()), news))
}

/// For the status, if a replica's own `powers` cannot be recorded. It goes on serving by its file.
pub(crate) fn bound_problem(powers: &Powers, directory: &Directory) -> Option<String> {
    counted_news(powers, directory).filter(|(count, _)| *count > MAX_POWERS).map(|_| {
        format!(
            "its endorsers and quorum are not remembered, since a node may give at most {MAX_POWERS} powers in all; \
             an old copy of its file would undo the last changes to them"
        )
    })
}

/// Appends what `changes` withdraw to the log. Some leader will have that witnessed.
pub(crate) async fn append_withdrawals(node: &Node, changes: &Directory) -> Result<(), Problem> {
    let entries = Vec::from_iter(changes.withdrawals().map(|it| encode(&Entry::Withdrawal(it)).into()));
    if entries.is_empty() || node.replica.propose(Command::Append(entries)).await.map_err(unavailable)? {
        return Ok(());
    }
    Err(Problem::unavailable("not_appending", "the log is not yet known to be whole"))
}

/// While this replica leads, logs each withdrawal that only the directory has. Its entry may have been lost before it was
/// witnessed, and the directory given back by a front, which need not outlast the next loss.
pub(crate) async fn keep_logging_withdrawals(node: &Node) {
    let unlogged = |state: &State| {
        let entries = state.directory.withdrawals().map(Entry::Withdrawal);
        let entries = entries.filter(|entry| state.catalog.index_of(&entry.id()).is_none());
        let entries = Vec::from_iter(entries.map(|entry| encode(&entry).into()));
        (state.gate == Gate::Open && !entries.is_empty()).then_some(entries)
    };
    loop {
        if let Ok(entries) = node.wait_for(unlogged).await {
            // If this fails, they are still unlogged at the next look.
            _ = node.replica.propose(Command::Append(entries)).await;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// Records this replica's own, at its start and whenever the directory has lost them.
pub(crate) async fn keep_recording(node: &Node) -> Infallible {
    let has_news =
        |state: &State| node.powers.news_for(&state.directory).filter(|_| state.gate == Gate::Open);
    loop {
        if node.wait_for(has_news).await.is_ok()
            && let Err(why) = record(node, &node.powers).await
        {
            tracing::debug!("this replica's endorsers cannot be recorded just now: {why}");
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
