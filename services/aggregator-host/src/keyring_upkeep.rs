//! The keyring's chores: getting a fresh time and any key that is missing, drawing each day's sealing key,
//! and dropping the keys that nothing needs.

use std::{collections::BTreeSet, time::Duration};

use aggregator::{Request, api::SealingKeyId};
use protocol::{Day, Entry, Generation, Hash, KeyTerms, Slots};
use tokio::{sync::Mutex, time::sleep};

use crate::{
    node::{Node, Setback},
    state::{Command, MAX_MINTS_PER_DAY, NewKey, State},
};

const LOOK_EVERY: Duration = Duration::from_millis(50);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// What the state needed of the keyring, at one place in the log.
#[derive(Clone, Copy)]
struct Need {
    generation: Generation,
    index: u64,
    /// Neither that state nor any later entry needs a sealing key of an earlier day.
    first_day: Day,
}

/// The upload keys that this process has drawn and its group has not taken, each with the generation that it was for.
///
/// Each stays in the keyring until it expires, and the ledger asks every few seconds for as long as a stall lasts.
#[derive(Default)]
pub(crate) struct DrawnKeys(Mutex<Vec<(Generation, KeyTerms)>>);

impl DrawnKeys {
    /// A key to propose for these terms. It is a new one only if none is waiting.
    pub async fn key_for(
        &self,
        node: &Node,
        slots: Slots,
        readers: &BTreeSet<Hash>,
    ) -> Result<NewKey, Setback> {
        let mut waiting = self.0.lock().await;
        let generation = node.replica.read(|state| {
            waiting.retain(|(drawn_for, key)| {
                state.may_add_key(&key.public, *drawn_for) && key.slots.start.day() >= state.today()
            });
            state.watermark().generation
        })?;
        if let Some((_, key)) = waiting.iter().find(|(_, key)| key.slots == slots && key.readers == *readers)
        {
            return Ok(NewKey::Upload(key.clone().into(), generation));
        }
        if waiting.len() >= MAX_MINTS_PER_DAY as usize {
            return Err("too many keys are waiting to be committed".into());
        }
        let key: KeyTerms =
            node.enclave.call(Request::GenerateUploadKey { slots, readers: readers.clone() }).await?;
        waiting.push((generation, key.clone()));
        Ok(NewKey::Upload(key.into(), generation))
    }
}

/// Runs for ever, on every replica.
pub(crate) async fn run(node: &Node) {
    let mut pause = FIRST_PAUSE;
    // A leader also logs its nonce, which is how a group that has cold-started gets its first fresh time.
    while !node.keyring.describe().await.is_ok_and(|keyring| keyring.is_fresh) {
        if node.keyring.take_from_a_peer(None).await.is_err() {
            sleep(pause).await;
            // A replica that has caught up is being waited for.
            pause =
                if node.replica.read(|_| ()).is_ok() { FIRST_PAUSE } else { LONGEST_PAUSE.min(2 * pause) };
        }
    }
    let (mut noted, mut day_saved) = (None, None);
    loop {
        // Keys are otherwise fetched only for what comes from a peer, and a keyring may be older than the log beside it.
        if let Ok(needed) = node.replica.read(State::needed_keys) {
            _ = node.keyring.secure_all(needed).await;
            if let Err(why) = refresh_stale_keys(node).await {
                tracing::debug!("some upload keys cannot be used yet: {why}");
            }
        }
        if let Err(why) = drop_unneeded_keys(node, &mut noted, &mut day_saved).await {
            tracing::debug!("old keys are not dropped yet: {why}");
        }
        sleep(LONGEST_PAUSE).await;
    }
}

/// A key that came from a disk usually becomes usable with the enclave's first fresh time. It does not if it came later
/// from a peer that had restarted too, or if that time came from a peer which lacked it.
async fn refresh_stale_keys(node: &Node) -> Result<(), Setback> {
    let wanted = async || {
        let stale = node.keyring.describe().await?.stale;
        let in_use = |state: &State| {
            stale.iter().filter(|(key, _)| state.has_key(key)).map(|(_, nonce)| *nonce).collect()
        };
        Ok::<BTreeSet<_>, Setback>(node.replica.read(in_use)?)
    };
    if wanted().await?.is_empty() {
        return Ok(());
    }
    _ = node.keyring.take_from_a_peer(None).await;
    let nonces: Vec<_> = wanted().await?.into_iter().map(Entry::Nonce).collect();
    if !nonces.is_empty() {
        node.ledger.append(&nonces).await?;
    }
    Ok(())
}

/// A sealing key is dropped once the log that it sealed has left this disk. An upload key expires by itself in the enclave,
/// at midnight, and leaves the disk when the keyring is next saved.
async fn drop_unneeded_keys(
    node: &Node,
    noted: &mut Option<Need>,
    day_saved: &mut Option<Day>,
) -> Result<(), Setback> {
    let (generation, first_day, today) = node
        .replica
        .read(|state| (state.watermark().generation, state.first_day_of_sealing_keys(), state.today()))?;
    let now = Need { generation, first_day, index: node.replica.status().applied };
    let earlier = *noted.filter(|need| need.generation == generation).get_or_insert(now);
    let is_deleted = node.replica.has_deleted(earlier.index);
    *noted = Some(if is_deleted { now } else { earlier });
    let drop_before = if is_deleted { earlier.first_day.min(first_day) } else { Day(0) };
    if node.keyring.has_sealing_key_before(drop_before) || *day_saved != Some(today) {
        node.keyring.file.save(drop_before).await?;
        *day_saved = Some(today);
    }
    Ok(())
}

/// Gives the group each day's sealing key. Runs until dropped, which is when this replica stops leading.
///
/// Nothing else waits for it: until it succeeds, the group goes on under the key that it has. So a failure does not pass the
/// lead on while `sorting` is held, since the sort would begin again, and every replica may fail alike.
pub(crate) async fn rotate(node: &Node, sorting: &Mutex<()>) {
    let (mut drawn, mut duty, mut complained) = (None, node.replica.duty("give its peers a new key"), false);
    loop {
        match rotate_if_due(node, &mut drawn).await {
            Ok(()) => {
                duty.done();
                complained = false;
                sleep(LOOK_EVERY).await;
            }
            Err(why) => {
                if !std::mem::replace(&mut complained, true) {
                    tracing::warn!("the group has no sealing key for today yet: {why}");
                }
                if sorting.try_lock().is_ok() {
                    duty.failed(&why);
                }
                sleep(LONGEST_PAUSE).await;
            }
        }
    }
}

/// `drawn` is the last key that this leader drew, which it proposes again rather than draw another.
async fn rotate_if_due(node: &Node, drawn: &mut Option<SealingKeyId>) -> Result<(), Setback> {
    let (in_use, today) = node.replica.read(|state| (state.sealing_key(), state.today()))?;
    // Today's key also seals tomorrow, so it does not pass on a chip's last endorsed day, or later. An earlier one does, and a group
    // that has been down needs it to take that day's uploads and to make their releases.
    let latest = node.chip.endorsed_until().map_or(today, |last| today.min(Day(last.0.saturating_sub(1))));
    let day = if in_use.is_some_and(|key| key.day < latest) { latest } else { today };
    if in_use.is_some_and(|key| key.day >= day) {
        return Ok(());
    }
    let key = match drawn.filter(|key| key.day == day) {
        Some(key) => key,
        None => *drawn.insert(node.enclave.call(Request::GenerateSealingKey(day)).await?),
    };
    add_key(node, NewKey::Sealing(key)).await
}

/// Has the group use a key that this replica's enclave drew.
pub(crate) async fn add_key(node: &Node, key: NewKey) -> Result<(), Setback> {
    node.keyring.spread(key.name(), node.replica.status().voters.len()).await?;
    node.replica.propose(Command::AddKey(key)).await?;
    Ok(())
}
