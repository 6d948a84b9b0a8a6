//! The phone seals nothing to a key unless enough of the app's endorsers vouch for every build that may read it.
//!
//! Only the endorsements that the offer names count, and never others that this phone happens to hold. Otherwise the
//! operator could make an offer that only some phones accept, and so learn which earlier offers they had seen.

use protocol::{CheckedEndorsement, CheckedKey, Endorsement, Entry, Offer, OfferError, decode};
use tlog::SignatureCheck;

use crate::{Config, Refusal, known::Known};

/// Stands in for a signature check that [`check_if_endorsement`] made before the entry was stored.
struct CheckedWhenFetched;

/// Checks the signature of an entry that has just been fetched, if it is an endorsement.
pub(crate) fn check_if_endorsement(entry: &[u8], config: &Config) -> Result<(), Refusal> {
    if let Ok(Entry::Endorsement(endorsement)) = decode(entry) {
        endorsement.check(config.digest(), config.cache())?;
    }
    Ok(())
}

/// An endorsement from the phone's own files. An offer names the same one for weeks, and its signature is checked once.
pub(crate) fn stored(endorsement: Endorsement, config: &Config) -> Result<CheckedEndorsement, Refusal> {
    Ok(endorsement.check(config.digest(), &CheckedWhenFetched)?)
}

/// Checks that the endorsements which `offer` names vouch for all that `key` relies on, through the key's day.
pub(crate) fn require(
    offer: &Offer,
    key: &CheckedKey,
    known: &Known,
    config: &Config,
) -> Result<(), Refusal> {
    let named =
        offer.endorsements.iter().map(|id| known.endorsements.get(id).ok_or(OfferError::Missing(*id)));
    let (named, day) = (named.collect::<Result<Vec<_>, _>>()?, key.slots.start.day());
    Ok(key
        .subjects()
        .try_for_each(|subject| config.endorsers().require(subject, day, named.iter().copied()))?)
}

impl SignatureCheck for CheckedWhenFetched {
    fn is_valid(&self, _public_key: &[u8; 32], _message: &[u8], _signature: &[u8]) -> bool {
        true
    }
}
