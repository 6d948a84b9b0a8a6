//! Asking the issuer for tokens.
//!
//! A phone may not know which account is signed in, and two accounts must never send the same request. So each request is made from
//! a new [`Secret`]. If the issuer says that the account has had its token, its [`Hint`] tells which of the device's earlier secrets
//! gave that request. No other is tried, since it may be another account's.
//!
//! No hint names a request that an earlier issuer signed. The SDK of that time had one secret, and sent the same request for every
//! account. So that one is tried, but only for the runs that such an SDK can have fetched.

use hint::{Conflict, Hint};
use protocol::{Day, IssuerKey, OfferError, TokenRequest};
use tlog::Hash;
use zeroize::Zeroizing;

use crate::{
    Blinding, Outcome, Phone, Refusal, Request, Response, Storage, random, tokens::Progress, vault::Secret,
};

/// Requests for the issuer that are out, whatever else the phone is doing.
#[must_use]
#[derive(Default)]
pub struct TokenOrder {
    asks: Vec<Ask>,
    /// Why earlier requests of this fetch brought no token.
    refusal: Option<Refusal>,
}

struct Ask {
    run: Day,
    blinding: Blinding,
    /// Its secret, if no request has been made from that before. If this one is refused, the secret is then of no use to anyone.
    drawn: Option<Secret>,
    /// The device's other secrets for that run.
    earlier: Vec<Secret>,
    /// The one of them to try if no hint names any.
    old: Option<Secret>,
}

impl TokenOrder {
    /// Give their responses to [`Phone::receive_tokens`], in this order.
    pub fn requests(&self) -> Vec<Request> {
        self.asks.iter().map(|ask| Request::token(ask.run, ask.blinding.request())).collect()
    }
}

impl<S: Storage> Phone<S> {
    /// Says which account is signed in, until the phone is closed. The name never leaves the phone, and must never change.
    pub fn name_account(&mut self, name: &str) {
        self.account = Some(Hash::of(name.as_bytes()));
    }

    /// Begins a fetch of tokens that can go on beside a check-in, so that neither waits for the other's server. It asks for nothing
    /// if it would have to read the ledger first. The issuer learns roughly when that check-in was, so prefer
    /// [`fetch_tokens`](Self::fetch_tokens) at another time.
    pub fn order_tokens(&mut self, now: u64) -> Result<TokenOrder, Refusal> {
        if self.state.opted_out {
            return Err(Refusal::OptedOut);
        }
        self.hold_place()?;
        if self.state.has_doubts() { Ok(TokenOrder::default()) } else { self.order_due_tokens(now) }
    }

    /// Ends that fetch. Call it only once the check-in has ended, or the issuer would decide whether there is an upload.
    pub fn receive_tokens(
        &mut self,
        order: TokenOrder,
        responses: Vec<Response>,
    ) -> Result<Outcome, Refusal> {
        if self.state.opted_out {
            return Err(Refusal::OptedOut);
        }
        let left = self.take_tokens(order, responses)?;
        self.end_fetch(left)
    }

    /// One request for each token that is due at `now` and has not come.
    pub(crate) fn order_due_tokens(&mut self, now: u64) -> Result<TokenOrder, Refusal> {
        let vault = self.hold_place()?;
        let (mut tokens, mut order) = (self.state.tokens.clone(), TokenOrder::default());
        let mut recovery = self.state.recovery.clone().ok_or(Refusal::OutOfStep)?;
        recovery.secrets.retain(self.secrets_of_use());
        for (&run, (key, progress)) in &mut tokens {
            // All that an earlier installation had is recovered in one fetch.
            let is_recovered = !order.asks.is_empty() && vault.secrets_for(run).next().is_some();
            let needs_request = match &*progress {
                Progress::Due(due) => *due <= self.today(now) || is_recovered,
                // Another account made it. Its secret stays, in case it was signed.
                Progress::Asked(asked) => recovery.secret_of(run).is_some_and(|it| {
                    it.run.is_some()
                        && !asked.is_from(&self.for_account(&it.bytes), self.config.digest(), run)
                }),
                Progress::Signed(_) => false,
            };
            let drawn = needs_request.then(|| Secret { bytes: *random(), run: Some(run) });
            if let Some(secret) = &drawn {
                *progress = Progress::Asked(self.blinding(&secret.bytes, key, run)?);
                recovery.set_secret(run, &secret.bytes);
            }
            if let Progress::Asked(blinding) = progress {
                let earlier = vault.secrets_for(run).filter(|it| Some(*it) != recovery.secret_of(run));
                let earlier: Vec<_> = earlier.cloned().collect();
                let old =
                    earlier.iter().find(|it| it.run.is_none() && Some(run) <= vault.last_old_run).cloned();
                order.asks.push(Ask { run, blinding: blinding.clone(), drawn, earlier, old });
            }
        }
        // Commit point. The issuer signs one request for a run, so only these bytes may ever leave. It is written even if
        // nothing is new: requests and tokens found at a restart may come from a write that a power cut could yet undo.
        self.commit(|state| (state.tokens, state.recovery) = (tokens, Some(recovery)))?;
        self.hold_place()?;
        Ok(order)
    }

    /// Keeps every token that came, and returns what is left to ask.
    pub(crate) fn take_tokens(
        &mut self,
        order: TokenOrder,
        responses: impl IntoIterator<Item = Response>,
    ) -> Result<TokenOrder, Refusal> {
        let (mut tokens, mut recovery) = (self.state.tokens.clone(), self.state.recovery.clone());
        let (mut asks, mut refusal, mut refused) = (Vec::new(), order.refusal, Vec::new());
        for (Ask { run, blinding, drawn, earlier, old }, response) in order.asks.into_iter().zip(responses) {
            let Some((key, progress @ Progress::Asked(_))) = tokens.get_mut(&run) else { continue };
            let Some(response) = response else {
                refusal = refusal.or(Some(Refusal::Unissued));
                continue;
            };
            if let Some(token) = blinding.finish(&response) {
                *progress = Progress::Signed(token);
                continue;
            }
            let Some(conflict) = Conflict::parse(&response) else {
                refusal = Some(Refusal::ForgedToken);
                continue;
            };
            refused.extend(drawn);
            let hinted = conflict.hint.and_then(|it| self.hinted(it, earlier, key, run));
            let of_old =
                |it: Secret| Some((Blinding::derive(&it.bytes, key, self.config.digest(), run)?, it));
            if let Some((blinding, secret)) = hinted.or_else(|| old.and_then(of_old)) {
                *progress = Progress::Asked(blinding.clone());
                recovery.iter_mut().for_each(|own| own.set_secret(run, &secret.bytes));
                asks.push(Ask { run, blinding, drawn: None, earlier: Vec::new(), old: None });
            } else {
                // It is never sent again, since another account may be signed in by then.
                (*progress, refusal) = (Progress::Due(Day(0)), refusal.or(Some(Refusal::Unissued)));
            }
        }
        recovery.iter_mut().for_each(|own| own.secrets.retain(|it| !refused.contains(it)));
        self.commit(|state| (state.tokens, state.recovery) = (tokens, recovery))?;
        self.forget_secrets(&refused)?;
        Ok(TokenOrder { asks, refusal })
    }

    /// The one of `secrets` whose request `hint` names.
    fn hinted(
        &self,
        hint: Hint,
        secrets: Vec<Secret>,
        key: &IssuerKey,
        run: Day,
    ) -> Option<(Blinding, Secret)> {
        let is_named =
            |it: &Blinding| TokenRequest::parse(&it.request()).is_ok_and(|it| hint.names(&it.blinded));
        secrets.into_iter().find_map(|secret| {
            // The request may be from before the app named its accounts.
            let unnamed = || Blinding::derive(&secret.bytes, key, self.config.digest(), run).filter(is_named);
            let blinding = self.blinding(&secret.bytes, key, run).ok().filter(is_named);
            Some((blinding.or_else(|| self.account.and_then(|_| unnamed()))?, secret))
        })
    }

    /// Complains of any token that did not come.
    pub(crate) fn end_fetch(&self, left: TokenOrder) -> Result<Outcome, Refusal> {
        let refusal = left.refusal.or((!left.asks.is_empty()).then_some(Refusal::Unissued));
        refusal.map_or_else(|| Ok(self.stocked()), Err)
    }

    fn blinding(&self, secret: &[u8; 32], key: &IssuerKey, run: Day) -> Result<Blinding, OfferError> {
        Blinding::derive(&self.for_account(secret), key, self.config.digest(), run).ok_or(OfferError::Issuers)
    }

    fn for_account(&self, secret: &[u8; 32]) -> Zeroizing<[u8; 32]> {
        let named = |account: Hash| Hash::of_parts(&[b"tally account v1\n", secret, &account.0]).0;
        Zeroizing::new(self.account.map_or(*secret, named))
    }
}
