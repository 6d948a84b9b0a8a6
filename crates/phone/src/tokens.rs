//! A phone's tokens: one for each day, fetched ahead.
//!
//! Fetching names the account and a check-in names nobody, so a check-in never fetches: the two would be matched by
//! their times. Tokens are asked for only under the keys of a verified offer, which are the same for every phone.

use std::collections::BTreeMap;

use protocol::{Day, Offer, OfferError, TokenTerms, token_challenge};
use serde::{Deserialize, Serialize};
use tlog::Hash;

use crate::{Blinding, Outcome, Phone, Refusal, Request, Response, Storage, Token};

/// For each day: the id of the issuer's key, and how far the phone has got.
pub(crate) type Tokens = BTreeMap<Day, (Hash, Progress)>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Progress {
    Asked(Blinding),
    Signed(Token),
}

impl<S: Storage> Phone<S> {
    /// The days for which the phone holds a token that it has not spent.
    pub fn token_days(&self) -> Vec<Day> {
        let signed =
            self.state.tokens.iter().filter(|(_, (_, progress))| matches!(progress, Progress::Signed(_)));
        signed.map(|(day, _)| *day).collect()
    }

    /// One request for each day of `offer` that lacks its token. `offer` must have been verified.
    pub(crate) fn token_requests(&mut self, offer: &Offer) -> Result<Vec<(Day, Request)>, Refusal> {
        let mut tokens = self.state.tokens.clone().split_off(&offer.slots.start.day());
        let mut requests = Vec::new();
        for (day, key) in offer.issuer_keys().filter(|(day, _)| Some(*day) > self.state.last_day) {
            let blinding = match tokens.get(&day) {
                Some((id, _)) if *id != key.id() => return Err(Refusal::IssuerKeyChanged),
                Some((_, Progress::Signed(_))) => continue,
                Some((_, Progress::Asked(blinding))) => blinding.clone(),
                None => Blinding::new(key, self.config.digest(), day).ok_or(OfferError::Issuers)?,
            };
            requests.push((day, Request::token(day, blinding.request())));
            tokens.insert(day, (key.id(), Progress::Asked(blinding)));
        }
        // Commit point. The issuer signs one request a day, so only these bytes may ever leave. It is written even if
        // nothing is new: requests and tokens found at a restart may come from a write that a power cut could yet undo.
        self.commit(|state| state.tokens = tokens)?;
        Ok(requests)
    }

    /// Keeps every token that came, and then complains of any that did not.
    pub(crate) fn take_tokens(
        &mut self,
        answers: impl Iterator<Item = (Day, Response)>,
    ) -> Result<Outcome, Refusal> {
        let (mut tokens, mut refusal) = (self.state.tokens.clone(), None);
        for (day, response) in answers {
            let Some((_, progress)) = tokens.get_mut(&day) else { continue };
            let Progress::Asked(blinding) = progress else { continue };
            match response.map(|response| blinding.finish(&response)) {
                Some(Some(token)) => *progress = Progress::Signed(token),
                Some(None) => refusal = Some(Refusal::ForgedToken),
                None => refusal = refusal.or(Some(Refusal::Unissued)),
            }
        }
        self.commit(|state| state.tokens = tokens)?;
        refusal.map_or_else(|| Ok(self.stocked()), Err)
    }

    pub(crate) fn stocked(&self) -> Outcome {
        Outcome::Stocked { days: self.token_days().len() }
    }

    /// The token that an upload under `offer` must carry, if it must, and the lot that picks its key.
    pub(crate) fn token_for(&self, offer: &Offer) -> Result<Option<(&Token, u64)>, Refusal> {
        let Some((day, key)) = offer.issuer_keys().next() else { return Ok(None) };
        let Some((_, Progress::Signed(token))) = self.state.tokens.get(&day) else {
            return Err(Refusal::NoToken);
        };
        let checked = TokenTerms::new(&token_challenge(self.config.digest(), day), key).check(token.bytes());
        Ok(Some((token, checked.ok_or(Refusal::IssuerKeyChanged)?.lot())))
    }
}
