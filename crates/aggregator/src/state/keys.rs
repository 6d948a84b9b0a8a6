//! The keys that a group holds, and counting what is sent to them.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use protocol::{
    CheckedOffer, Closing, GroupId, Hash, Header, KeyTerms, SecretKey, Slot, Slots, TokenId, UploadId,
    Verdict,
    service::{KeyRequest, Outcome},
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Counts, State, ids::IdSet};

/// A group needs one key a day, and one more for each change of readers. Each leaves a trace for good, so the
/// host may not have any number of them.
pub(crate) const MAX_MINTS_PER_DAY: u32 = 64;

pub(super) struct HeldKey {
    pub terms: KeyTerms,
    /// Erased once nothing can need it. The rest stays, so that the key is not taken for one that was lost.
    pub secret: Option<Secret>,
    /// A slot is open until it is here.
    pub closings: BTreeMap<Slot, Closing>,
    /// For open slots only.
    pub ids: BTreeMap<Slot, IdSet>,
    /// By job and window.
    pub counts: BTreeMap<(Hash, Slots), Counts>,
}

/// An upload key's secret. It is encoded only into Raft's messages and sealed files.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub(crate) struct Secret(Arc<(Zeroizing<[u8; 32]>, SecretKey)>);

/// Opened uploads that share a header: for each, its id, its checked token's id if the offer needs one, and its record.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Records {
    pub header: Header,
    pub bytes: Bytes,
}

/// What it takes to open the uploads that share a header.
pub(crate) struct Recipient {
    pub secret: Secret,
    pub offer: Arc<CheckedOffer>,
}

impl State {
    /// The key that answers `request`, if one is held and can still be used.
    pub fn key_for(&self, group: GroupId, request: &KeyRequest) -> Option<&KeyTerms> {
        let usable = |key: &&HeldKey| !key.closings.values().any(|closing| *closing == Closing::Unused);
        let mut terms = self.keys.values().filter(usable).map(|key| &key.terms);
        terms.find(|terms| {
            (terms.group, terms.slots, &terms.readers) == (group, request.slots, &request.readers)
        })
    }

    /// What opens uploads with `header`, or else their outcome.
    pub fn recipient(&self, header: &Header) -> Result<Recipient, Outcome> {
        let offer = self.catalog.offer(&header.offer).ok_or(Outcome::Unknown)?;
        if !offer.slots().contains(header.slot) || !offer.keys().iter().any(|key| key.public == header.key) {
            return Err(Outcome::Invalid);
        }
        // Our own terms decide, in case another build has logged our public key under terms of its own.
        let key = self.keys.get(&header.key).filter(|key| key.terms.slots.contains(header.slot));
        let secret = key.and_then(|key| key.secret.clone()).ok_or(Outcome::Unknown)?;
        Ok(Recipient { secret, offer: offer.clone() })
    }

    /// How many uploads the open slots hold. The host has seen each arrive.
    pub fn open_ids(&self) -> usize {
        self.keys.values().flat_map(|key| key.ids.values()).map(IdSet::len).sum()
    }

    /// How many spent tokens are remembered. The host has seen each one's upload saved.
    pub fn spent_tokens(&self) -> usize {
        self.spent.days.values().map(IdSet::len).sum()
    }

    /// How many keys have been made today, by witnessed time.
    pub fn minted_today(&self) -> u32 {
        self.minted_today
    }

    pub(super) fn mint(&mut self, group: GroupId, request: KeyRequest, secret: Secret) {
        if self.key_for(group, &request).is_none() && self.minted_today < MAX_MINTS_PER_DAY {
            self.minted_today += 1;
            let public = secret.key().public();
            let terms = KeyTerms { public, group, slots: request.slots, readers: request.readers };
            self.keys.entry(public).or_insert(HeldKey::new(terms, Some(secret), BTreeMap::new()));
        }
    }

    /// Counts each upload whose id is new to its slot and whose token, if it needs one, is new to its day.
    pub(super) fn count(&mut self, Records { header, bytes }: &Records) -> Option<Vec<Verdict>> {
        let offer = self.catalog.offer(&header.offer)?;
        let (layout, uploads) = (offer.layout(), bytes.chunks_exact(Records::stride(offer)));
        let key = self.keys.get_mut(&header.key)?;
        let mut spent = offer.needs_token().then(|| self.spent.on(header.slot.day()));
        if key.closings.contains_key(&header.slot) || matches!(spent, Some(None)) {
            return Some(vec![Verdict::Closed; uploads.len()]);
        }
        if self.in_doubt {
            return None;
        }
        let ids = key.ids.entry(header.slot).or_default();
        let (mut verdicts, mut fresh) =
            (Vec::with_capacity(uploads.len()), Vec::with_capacity(uploads.len()));
        for (id, mut record) in uploads.filter_map(<[u8]>::split_first_chunk) {
            if let Some(Some(spent)) = &mut spent
                && let Some((token, rest)) = record.split_first_chunk()
            {
                record = rest;
                // The id of a refused upload is not kept: its retry would pass for one that was saved.
                if !spent.insert(token) && !ids.contains(id) {
                    verdicts.push(Verdict::Refused);
                    continue;
                }
            }
            fresh.extend(ids.insert(id).then_some(record));
            verdicts.push(Verdict::Saved);
        }
        for (section, job) in layout.jobs().enumerate() {
            if let Some(window) = job.window_at(header.slot) {
                let counts = key.counts.entry((job.id(), window)).or_insert_with(|| Counts::new(job));
                counts.add_uploads(&fresh, layout, section);
            }
        }
        Some(verdicts)
    }
}

impl HeldKey {
    pub fn new(terms: KeyTerms, secret: Option<Secret>, closings: BTreeMap<Slot, Closing>) -> Self {
        Self { terms, secret, closings, ids: BTreeMap::new(), counts: BTreeMap::new() }
    }
}

impl Records {
    /// The bytes that each upload takes.
    pub fn stride(offer: &CheckedOffer) -> usize {
        size_of::<UploadId>()
            + usize::from(offer.needs_token()) * size_of::<TokenId>()
            + offer.layout().bytes()
    }
}

impl Secret {
    pub fn key(&self) -> &SecretKey {
        &self.0.1
    }
}

impl From<[u8; 32]> for Secret {
    fn from(bytes: [u8; 32]) -> Self {
        Self(Arc::new((Zeroizing::new(bytes), SecretKey::new(&bytes))))
    }
}

impl From<Secret> for [u8; 32] {
    fn from(secret: Secret) -> Self {
        *secret.0.0
    }
}
