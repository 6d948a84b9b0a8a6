//! The leader's third duty: closing the coming slots of the keys that a drain or a retirement has taken off offer.
//!
//! A release needs every key that was ever offered for its slots, and entries have no times. So a Raft group that lost its disks
//! could not tell that its key had left the offers before a slot began, and would lose that slot for every group.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use bytes::Bytes;
use protocol::{CheckedKey, Close, Closing, Entry, Slots, encode};
use tokio::time::sleep;

use crate::{
    node::{Node, Unavailable},
    slots_ahead,
    state::{Command, State},
    timekeeping::last_slot_in_use,
};

const PAUSE: Duration = Duration::from_millis(50);

/// Runs for as long as this proposer leads.
pub(crate) async fn keep_closing(node: &Node) -> Infallible {
    loop {
        if let Err(why) = close(node).await {
            tracing::debug!("withdrawn keys cannot be closed just now: {why}");
        }
        sleep(PAUSE).await;
    }
}

async fn close(node: &Node) -> Result<bool, Unavailable> {
    let due = |state: &State| Some((state.slot()?, closes(state).filter(|it| !it.is_empty())?));
    let (now, entries) = node.wait_for(due).await?;
    node.propose(Command::AppendPlanned { now, entries }).await
}

/// Phones seal for the slot of a witnessed time, by the offer that is current in that checkpoint. So none has sealed to these keys
/// for these slots, and none will.
fn closes(state: &State) -> Option<Vec<Bytes>> {
    let (catalog, config, ahead) = (&state.catalog, state.configuration().ok()?, slots_ahead(state.slot()?));
    // Any node closes a shard's keys, and goes by the batches.
    let is_withdrawn = |key: &CheckedKey| {
        (config.drained.contains(&key.group) || config.retired.contains(&key.build()))
            && !config.document.is_shard(key.group)
    };
    let is_off_offer = |key: &CheckedKey| {
        let mut current = key.slots.within(ahead).iter().filter_map(|slot| catalog.current_offer(slot));
        current.all(|offer| {
            state.is_witnessed(&offer.id()) && offer.keys().iter().all(|it| it.public != key.public)
        })
    };
    let unbegun = Slots { start: last_slot_in_use(catalog.position().time()).plus(1), ..ahead };
    let close = |key: &CheckedKey| {
        let slots = key.slots.within(unbegun);
        (slots.iter().any(|slot| catalog.closing(&key.public, slot).is_none()) && is_off_offer(key))
            .then(|| encode(&Entry::Close(Close { key: key.public, slots, closing: Closing::Unused })).into())
    };
    let offered = catalog.offers_during(ahead).flat_map(|offer| offer.keys());
    let keys = BTreeMap::from_iter(offered.filter(|key| is_withdrawn(key)).map(|key| (key.public, &**key)));
    Some(keys.into_values().filter_map(close).collect())
}
