//! The leader makes the releases that its group coordinates.
//!
//! Each pass does whatever the state and the ledger say is undone, so a new leader needs no handover:
//! **draft** and commit the numbers, **log** their hash, and **publish** them if the ledger charged that entry.
//! The group keeps what it has published for a month, and **gives it back** to a ledger that has lost it.
//! A large job's draft can take minutes, so those are made in a loop of their own, and hold nothing else up.

use std::time::Duration;

use aggregator::{Request, api::Sealed};
use bytes::Bytes;
use enclave_host::preparing::Due;
use futures_util::{StreamExt, stream};
use ledger_client::Visibility;
use protocol::{Entry, Hash, Subject, chip_id};
use replica::Duty;
use tokio::{
    sync::{Mutex, Notify},
    time::sleep,
};

use crate::{
    node::{Node, Setback},
    preparing::prepare,
    state::{Command, HeldDraft, Piece, State},
};

/// Releases that are worked on side by side.
const AT_ONCE: usize = 8;
/// A large draft is committed in pieces, so that uploads can pass between them.
const PIECE_BYTES: usize = 1 << 20;
/// The ledger asks each replica for its chip more often than this.
const CHIP_LOGGED_WITHIN: Duration = Duration::from_secs(5);
const LOOK_FOR_LOSSES_EVERY: Duration = Duration::from_secs(3);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Runs until dropped, which is when this replica stops leading. It holds `sorting` through each large draft.
pub(crate) async fn release(node: &Node, sorting: &Mutex<()>) {
    let large_is_due = Notify::new();
    let due = || node.replica.read(|state| state.releases_due(node.group));
    let draft_small_jobs = || async {
        let (small, large): (Vec<_>, Vec<_>) = due()?.into_iter().partition(|due| due.job.is_small());
        if !large.is_empty() {
            large_is_due.notify_one();
        }
        each(small, |due| draft(node, due)).await
    };
    let quick_pass = || async {
        let (drafted, logged, published) =
            (draft_small_jobs().await, log_all(node).await, publish_all(node).await);
        drafted.and(logged).and(published)
    };
    let slow_pass = || async {
        let large = due()?.into_iter().filter(|due| !due.job.is_small());
        let duty = std::sync::Mutex::new(node.replica.duty("make a release"));
        each(large.collect(), |due| draft_large(node, due, sorting, &duty)).await?;
        node.lack_of_room.send_replace(None);
        Ok(())
    };
    tokio::join!(
        repeat(node, quick_pass, &node.news, sorting),
        repeat(node, slow_pass, &large_is_due, sorting),
        keep_giving_back(node)
    );
}

async fn keep_giving_back(node: &Node) {
    loop {
        sleep(LOOK_FOR_LOSSES_EVERY).await;
        let unstored = node.ledger.unstored_releases().await.unwrap_or_default();
        if let Err(why) = each(unstored, |numbers| give_back(node, numbers)).await {
            tracing::debug!("a release is not given back yet: {why}");
        }
    }
}

async fn give_back(node: &Node, numbers: Hash) -> Result<(), Setback> {
    let mut blob = Vec::new();
    for (role, in_memory) in node.replica.read(|state| state.kept_pieces(numbers))? {
        blob.extend(match in_memory {
            Some(piece) => piece,
            None => node.replica.read_part(role).await?.ok_or("a piece of it is not on the disk")?,
        });
    }
    // If we keep none of it, it is another group's, or forged. If we keep only part, it is still being published.
    if !blob.is_empty() && Hash::of(&blob) == numbers {
        node.ledger.put_blob(Visibility::Private, blob.into()).await?;
        tracing::warn!("the ledger had lost release {}, and has it back", numbers.short());
    }
    Ok(())
}

/// Runs `pass` whenever `wake` is rung, and again after a pause if it fails. If it goes on failing, another replica may do
/// better. But the lead is not passed on during a sort, which would have to begin again.
async fn repeat<F: Future<Output = Result<(), Setback>>>(
    node: &Node,
    pass: impl Fn() -> F,
    wake: &Notify,
    sorting: &Mutex<()>,
) {
    let (mut pause, mut duty) = (FIRST_PAUSE, node.replica.duty("make a release"));
    loop {
        match pass().await {
            Ok(()) => {
                duty.done();
                pause = FIRST_PAUSE;
                // Work can also come unannounced: with the time alone, or by a command that was applied late.
                let _ = tokio::time::timeout(LONGEST_PAUSE, wake.notified()).await;
            }
            Err(why) => {
                if sorting.try_lock().is_ok() {
                    duty.failed(&why);
                }
                if pause < LONGEST_PAUSE && 2 * pause >= LONGEST_PAUSE {
                    tracing::warn!("a release is delayed, and will be tried until it works: {why}");
                }
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        }
    }
}

/// Only one large job is sorted at a time, to bound memory and disk.
///
/// A pass over many can take minutes even if each only waits for a silent group, so `duty` hears of each failure at once.
async fn draft_large(
    node: &Node,
    due: Due,
    sorting: &Mutex<()>,
    duty: &std::sync::Mutex<Duty<'_, State>>,
) -> Result<(), Setback> {
    let _turn = sorting.lock().await;
    draft(node, due).await.inspect_err(|why| duty.lock().expect("no holder panics").failed(why))?;
    node.news.notify_one();
    Ok(())
}

async fn draft(node: &Node, due: Due) -> Result<(), Setback> {
    require_readable(node, &due).await?;
    let (entry, Sealed { key: sealing_key, bytes }) = prepare(node, &due).await?;
    let of = bytes.len().div_ceil(PIECE_BYTES);
    // Commit point, at the last piece. Crash earlier: nothing has left, and the noise is drawn afresh. Crash
    // later: every leader goes on with these same bytes.
    for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
        let piece = Piece { entry, sealing_key, number, of, bytes: bytes.slice_ref(piece) };
        node.replica.propose(Command::Draft(piece)).await?;
    }
    Ok(())
}

/// A budget is charged once, so it must not go on numbers that readers would refuse for the build or the chip that quoted
/// them. Readers go by the log, whereas our peers admit this chip on the endorsements that it shows them.
async fn require_readable(node: &Node, due: &Due) -> Result<(), Setback> {
    let endorsers = node.ledger.endorsers().await?;
    let require = |subject| {
        node.replica.read(|state| {
            let logged = state.catalog().endorsements().values();
            endorsing::require_endorsed_for(subject, due.slots, &endorsers, logged)
        })
    };
    let refusal = |why| format!("its readers would refuse it, because in the ledger {why}");
    // Our own build is among them.
    for key in &due.keys {
        require(Subject::Build(key.build()))?.map_err(refusal)?;
    }
    let chip = Subject::Chip(chip_id(&node.chip.evidence.certificate));
    if require(chip)?.is_err() {
        sleep(CHIP_LOGGED_WITHIN).await;
    }
    let Err(why) = require(chip)? else { return Ok(()) };
    node.replica.stand_aside(format!(
        "in the ledger {why}; see that the ledger can reach it, and that it is endorsed"
    ));
    Err(refusal(why).into())
}

async fn log_all(node: &Node) -> Result<(), Setback> {
    let (entries, read): (Vec<_>, _) = node.replica.read(|state| {
        (state.unlogged_releases().map(Entry::Release).collect(), state.catalog().position().size())
    })?;
    if !entries.is_empty() {
        // However late this arrives, it must not follow a start that went on without this machine, and may lack the draft.
        node.ledger.append_fenced(&entries, node.group, read).await?;
    }
    Ok(())
}

async fn publish_all(node: &Node) -> Result<(), Setback> {
    let charged = node.replica.read(|state| state.charged_releases().cloned().collect())?;
    each(charged, |draft| publish(node, draft)).await
}

async fn publish(node: &Node, draft: HeldDraft) -> Result<(), Setback> {
    let (entry, state) =
        (draft.entry, node.replica.read(State::enclave_state)?.ok_or("the group has no state")?);
    let numbers: Bytes = node.enclave.call(Request::Reveal(state, entry, draft.sealed())).await?;
    node.ledger.put_blob(Visibility::Private, numbers.clone()).await?;
    for (number, piece) in numbers.chunks(PIECE_BYTES).enumerate() {
        node.replica
            .propose(Command::Keep { numbers: entry.numbers, number, bytes: numbers.slice_ref(piece) })
            .await?;
    }
    node.replica.propose(Command::Published(entry)).await?;
    tracing::info!(job = %entry.job.short(), slots = %entry.slots, "released");
    Ok(())
}

/// Tries every item, even after one has failed.
async fn each<T, F>(items: Vec<T>, work: impl FnMut(T) -> F) -> Result<(), Setback>
where
    F: Future<Output = Result<(), Setback>>,
{
    stream::iter(items).map(work).buffer_unordered(AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
}
