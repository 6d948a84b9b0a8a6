//! An offer: all that is current for a range of slots, and so the shape of every upload sealed under it.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{
    Build, CheckedJob, CheckedKey, Day, Entry, GroupId, IssuerKey, Layout, OfferedKey, PublicKey, RunLength,
    Slots, TOKEN_BYTES, TokenTerms, Trust, Weight, job::distinct, pick, token_challenge,
};

/// An offer names the issuer's keys for at most this many runs.
pub const MAX_ISSUER_KEYS: usize = 3;

/// An `offer` entry. It names other entries by id. For each slot, the last offer logged is the current one;
/// uploads sealed under an earlier one still count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// How many offers came before, so that a return to earlier contents is still a new entry.
    pub serial: u64,
    /// When it applies: within one day.
    pub slots: Slots,
    /// Every build that may read an upload.
    pub builds: Vec<Hash>,
    /// Endorsements of those builds. A phone counts these and no others.
    pub endorsements: Vec<Hash>,
    /// A phone [picks](pick) one by its token's lot. Without tokens, it draws a lot at random.
    pub keys: Vec<OfferedKey>,
    /// In the order of an upload's sections.
    pub jobs: Vec<Hash>,
    /// The models that a phone may run.
    pub models: Vec<Hash>,
    /// The fronts' key for Oblivious HTTP, if there is a relay.
    pub gateway: Option<PublicKey>,
    /// The issuer's key for the run that holds the offer's day, then for the runs after. If there are none, uploads carry no token.
    pub issuers: Vec<IssuerKey>,
}

/// An offer with its jobs and those of its keys that were checked: one on a phone, all in a [`Catalog`].
///
/// [`Catalog`]: crate::Catalog
#[derive(Debug)]
pub struct CheckedOffer {
    id: Hash,
    offer: Offer,
    keys: Vec<Arc<CheckedKey>>,
    layout: Layout,
    /// In a catalog: the day's first offer that needs tokens, if that is an earlier one.
    pub(crate) first: Option<Arc<CheckedOffer>>,
    /// Made at the first use, because parsing a key costs as much as checking a token.
    token_terms: OnceLock<Option<TokenTerms>>,
}

/// Why an offer is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfferError {
    /// See the message.
    #[error("an offer's slots must lie within one day")]
    Slots,
    /// A repeated job would spend its budget twice, and a repeated key be summed twice.
    #[error("the offer names something twice")]
    Repeats,
    /// See the message.
    #[error("the offer names entry {0}, which is not logged before it, is refused or is of another kind")]
    Missing(Hash),
    /// See the message.
    #[error("the offer has no key, or one that does not cover its slots")]
    Keys,
    /// See the message.
    #[error("build {0} may read uploads, but has no verified entry in the offer")]
    UnloggedReader(Hash),
    /// See the message.
    #[error("the offer's jobs make an upload, or what a phone must keep, too large")]
    TooLarge,
    /// See the message.
    #[error("the offer names more than {MAX_ISSUER_KEYS} issuer keys, or one that is no RSA key")]
    Issuers,
}

impl Offer {
    /// The ids of its keys' entries.
    pub fn key_ids(&self) -> impl Iterator<Item = &Hash> + Clone {
        self.keys.iter().filter(|key| key.vacated_by().is_none()).map(|key| &key.id)
    }

    /// Whether some lots get no key.
    pub fn has_vacancy(&self) -> bool {
        self.keys.iter().any(|key| key.vacated_by().is_some())
    }

    /// The ids of all the entries that it names: builds, endorsements, keys, jobs and models.
    pub fn named(&self) -> impl Iterator<Item = &Hash> + Clone {
        let vouched = self.builds.iter().chain(&self.endorsements);
        vouched.chain(self.key_ids()).chain(&self.jobs).chain(&self.models)
    }

    /// The issuer's keys, each with its run.
    pub fn issuer_keys(&self, length: RunLength) -> impl Iterator<Item = (Day, &IssuerKey)> {
        length.runs_offered(self.slots.start.day()).zip(&self.issuers)
    }

    /// Checks the offer and `keys`, which the caller took from the entries that [`Offer::keys`] names.
    /// `build` and `job` look up entries that the caller has verified to be in the ledger.
    pub fn check(
        self,
        keys: Vec<Arc<CheckedKey>>,
        build: impl Fn(&Hash) -> Option<Build>,
        job: impl Fn(&Hash) -> Option<Arc<CheckedJob>>,
    ) -> Result<CheckedOffer, OfferError> {
        if self.slots.days_touched() != 1 {
            return Err(OfferError::Slots);
        }
        let places = self.keys.iter().map(|key| key.id);
        if !distinct(self.named()) || !distinct(places) || !distinct(keys.iter().map(|key| key.public)) {
            return Err(OfferError::Repeats);
        }
        if self.issuers.len() > MAX_ISSUER_KEYS {
            return Err(OfferError::Issuers);
        }
        if keys.is_empty() && !self.has_vacancy() || !keys.iter().all(|key| key.slots.covers(self.slots)) {
            return Err(OfferError::Keys);
        }
        let builds = find_all(&self.builds, build)?;
        let mut readers = keys.iter().flat_map(|key| &key.readers);
        if let Some(reader) = readers.find(|reader| !builds.iter().any(|build| build.measurement == **reader))
        {
            return Err(OfferError::UnloggedReader(*reader));
        }
        let layout = Layout::new(find_all(&self.jobs, job)?).ok_or(OfferError::TooLarge)?;
        Ok(CheckedOffer {
            id: Entry::Offer(self.clone()).id(),
            offer: self,
            keys,
            layout,
            first: None,
            token_terms: OnceLock::new(),
        })
    }
}

impl CheckedOffer {
    /// The id of its entry.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// The entry.
    pub fn offer(&self) -> &Offer {
        &self.offer
    }

    /// When it applies.
    pub fn slots(&self) -> Slots {
        self.offer.slots
    }

    /// The keys that were checked: at least one, unless the offer has a vacancy.
    pub fn keys(&self) -> &[Arc<CheckedKey>] {
        &self.keys
    }

    /// The key that `lot` [picks](pick), unless its place is vacant. Only for an offer whose keys were all checked.
    pub fn picked(&self, lot: u64) -> Option<&Arc<CheckedKey>> {
        self.places().nth(pick(&self.offer.keys, lot)?)?.1
    }

    /// Whether the token with this `lot` pays for an upload to `key`. Groups do not share the tokens that they have seen,
    /// so all day a token counts only in the group that the day's first offer gave it. Only for a catalog's offer.
    pub fn takes(&self, lot: u64, key: &PublicKey) -> bool {
        let home = self.first.as_deref().unwrap_or(self).picked(lot).map(|key| key.group);
        self.picked(lot).is_some_and(|picked| picked.public == *key && Some(picked.group) == home)
    }

    /// Each key's group and weight. Only for an offer whose keys were all checked.
    pub fn weights(&self) -> impl Iterator<Item = (GroupId, Weight)> {
        self.places().filter_map(|(place, key)| Some((key?.group, place.weight)))
    }

    /// The same, with the groups whose places are vacant.
    pub fn lineup(&self) -> impl Iterator<Item = (GroupId, Weight)> {
        self.places()
            .filter_map(|(place, key)| Some((key.map(|key| key.group).or(place.vacated_by())?, place.weight)))
    }

    fn places(&self) -> impl Iterator<Item = (&OfferedKey, Option<&Arc<CheckedKey>>)> {
        let mut keys = self.keys.iter();
        self.offer.keys.iter().map(move |place| match place.vacated_by() {
            Some(_) => (place, None),
            None => (place, keys.next()),
        })
    }

    /// Its jobs, and where each lies in an upload.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Whether an upload counts only with a token.
    pub fn needs_token(&self) -> bool {
        !self.offer.issuers.is_empty()
    }

    /// What an upload's token must meet. `None` if it carries none. `trust` is that of the offer's own deployment.
    pub fn token_terms(&self, trust: &Trust) -> Option<&TokenTerms> {
        let make = || {
            let (run, key) = self.offer.issuer_keys(trust.days_per_token).next()?;
            Some(TokenTerms::new(&token_challenge(&trust.digest(), run), key))
        };
        self.token_terms.get_or_init(make).as_ref()
    }

    /// The size of what an upload seals: the record, and then any token.
    pub fn plaintext_bytes(&self) -> usize {
        self.layout.bytes() + usize::from(self.needs_token()) * TOKEN_BYTES
    }
}

pub(crate) fn find_all<'a, T>(
    ids: impl IntoIterator<Item = &'a Hash>,
    find: impl Fn(&Hash) -> Option<T>,
) -> Result<Vec<T>, OfferError> {
    ids.into_iter().map(|id| find(id).ok_or(OfferError::Missing(*id))).collect()
}
