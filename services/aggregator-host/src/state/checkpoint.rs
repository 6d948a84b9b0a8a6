//! The state as the parts of a checkpoint: an outline, the ledger's entries, the numbers that are kept, and then the enclave's snapshot.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use enclave_host::KeyName;
use protocol::{PublicKey, decode, encode};
use replica::{Part, StateMachine};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Context, Doubt, EnclaveState, History, Kept, State,
    digests::{self, Digests},
    keys::{HeldKey, SealingKeys},
    outages::StoredOutages,
    releases::HeldDraft,
};

const ENTRIES_PER_PART: usize = 1024;
/// The outline's role ends with the keys that the checkpoint needs, so that a replica can fetch them before it accepts it.
const OUTLINE: &str = "outline, which needs the keys ";

#[derive(Serialize, Deserialize)]
struct Outline {
    time: u64,
    entry_parts: usize,
    sealing_keys: SealingKeys,
    keys: BTreeMap<PublicKey, HeldKey>,
    minted_today: u32,
    drafts: Vec<HeldDraft>,
    kept: Kept,
    doubt: Doubt,
    history: History,
    outages: StoredOutages,
}

pub(super) fn write(state: &State) -> Vec<Part> {
    let mut parts = Vec::new();
    for (number, entries) in state.catalog.entries().chunks(ENTRIES_PER_PART).enumerate() {
        let full = entries.len() == ENTRIES_PER_PART;
        let role = if full { format!("entries {number}") } else { "last entries".to_owned() };
        parts.push(part(role, full, entries.to_vec()));
    }
    let outline = Outline {
        time: state.catalog.position().time(),
        entry_parts: parts.len(),
        sealing_keys: state.sealing_keys,
        keys: state.keys.clone(),
        minted_today: state.minted_today,
        drafts: state.drafts.values().cloned().collect(),
        kept: state.kept.clone(),
        doubt: state.doubt,
        history: state.history.clone(),
        outages: StoredOutages::new(state.is_in_outage),
    };
    // Earlier releases pass over whatever follows the outline.
    let outline = (outline, state.witnessed.clone());
    parts.insert(0, part(format!("{OUTLINE}{}", hex::encode(encode(&state.needed_keys()))), false, outline));
    parts.extend(state.kept.parts());
    if let Some((inside, key)) = state.inside.as_ref().zip(state.sealing_key()) {
        // A checkpoint can fail only as it is written, so that is when this failure shows.
        let failing =
            |error| vec![Part { role: "sealed".into(), frozen: false, bytes: Box::new(|| Err(error)) }];
        parts.extend(inside.parts(key).unwrap_or_else(failing));
        // Just before the enclave's manifest, where a host of an earlier release passes over them.
        parts.splice(parts.len() - 1..parts.len() - 1, state.digests.parts());
    }
    parts
}

pub(super) fn read(context: &Context, parts: Vec<(String, Bytes)>) -> io::Result<State> {
    let (mut index, parts): (Vec<_>, Vec<_>) =
        parts.into_iter().partition(|(role, _)| role == digests::INDEX);
    let mut parts = parts.into_iter().filter(|(role, _)| !Kept::is_role(role) && !Digests::is_page(role));
    let (_, first) = parts.next().ok_or(io::Error::other("its outline is missing"))?;
    let (outline, rest): (Outline, _) = postcard::take_from_bytes(&first).map_err(io::Error::other)?;
    let mut state = State::new(context);
    if !rest.is_empty() {
        state.witnessed = postcard::from_bytes(rest).map_err(io::Error::other)?;
    }
    for _ in 0..outline.entry_parts {
        value_of::<Vec<Bytes>>(parts.next())?.into_iter().for_each(|entry| drop(state.catalog.push(entry)));
    }
    state.catalog.witness(outline.time);
    state.sealing_keys = outline.sealing_keys;
    if state.sealing_key().is_some() {
        state.inside =
            Some(EnclaveState::restore(&context.enclave, state.catalog.entries(), parts.collect())?);
    }
    state.keys = outline.keys;
    state.drafts =
        outline.drafts.into_iter().map(|draft| ((draft.entry.job, draft.entry.slots), draft)).collect();
    state.minted_today = outline.minted_today;
    state.kept = outline.kept;
    state.digests = if index.is_empty() { Digests::default() } else { value_of(index.pop())? };
    state.doubt = outline.doubt;
    state.history = outline.history;
    state.is_in_outage = outline.outages.is_in_outage();
    state.day_in_use.set(state.sealing_key());
    Ok(state)
}

/// The keys that a checkpoint needs, if `role` is that of its outline.
pub(super) fn keys_named_by(role: &str) -> io::Result<Vec<KeyName>> {
    let Some(names) = role.strip_prefix(OUTLINE) else { return Ok(Vec::new()) };
    decode(&hex::decode(names).map_err(io::Error::other)?).map_err(io::Error::other)
}

fn part(role: String, frozen: bool, value: impl Serialize + Send + 'static) -> Part {
    Part { role, frozen, bytes: Box::new(move || Ok(encode(&value).into())) }
}

fn value_of<T: DeserializeOwned>(part: Option<(String, Bytes)>) -> io::Result<T> {
    postcard::from_bytes(&part.ok_or(io::Error::other("a part is missing"))?.1).map_err(io::Error::other)
}
