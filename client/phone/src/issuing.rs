//! Asking the issuer for tokens.
//!
//! A phone may not know which account is signed in, and two accounts must never send the same request. So each request is made from
//! a new [`Secret`]. Only if the issuer says that the account has had its token does the phone try the device's earlier secrets.
//! Those may be another account's. They give other requests than they gave it only if the app names its accounts.

use bytes::Bytes;
use protocol::{Day, IssuerKey, OfferError};
use tlog::Hash;
use zeroize::Zeroizing;

use crate::{
    Blinding, Outcome, Phone, Refusal, Request, Response, Storage, random, tokens::Progress, vault::Secret,
};

/// The [`Response`] that an app gives for the issuer's status 409.
pub const ALREADY_ISSUED: Bytes = Bytes::from_static(b"already_issued");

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
    /// The earlier secret that it was made from, if it was.
    recovered: Option<Secret>,
    /// The earlier secrets that are left to try, the likeliest last.
    untried: Vec<Secret>,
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
            if matches!(progress, Progress::Due(due) if *due <= self.today(now) || is_recovered) {
                let secret = random();
                *progress = Progress::Asked(self.blinding(&secret, key, run)?);
                recovery.set_secret(run, &secret);
            }
            if let Progress::Asked(blinding) = progress {
                let earlier = vault.secrets_for(run).filter(|it| Some(*it) != recovery.secret_of(run));
                let mut untried: Vec<_> = earlier.cloned().collect();
                untried.reverse();
                order.asks.push(Ask { run, blinding: blinding.clone(), recovered: None, untried });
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
        let (mut asks, mut refusal) = (Vec::new(), order.refusal);
        for (Ask { run, blinding, recovered, mut untried }, response) in order.asks.into_iter().zip(responses)
        {
            let Some((key, progress @ Progress::Asked(_))) = tokens.get_mut(&run) else { continue };
            if response == Some(ALREADY_ISSUED)
                && let Some(secret) = untried.pop()
            {
                let blinding = self.blinding(&secret.bytes, key, run)?;
                asks.push(Ask { run, blinding, recovered: Some(secret), untried });
                continue;
            }
            match response.filter(|it| *it != ALREADY_ISSUED).map(|response| blinding.finish(&response)) {
                Some(Some(token)) => {
                    *progress = Progress::Signed(token);
                    recovery.iter_mut().zip(recovered).for_each(|(own, it)| own.set_secret(run, &it.bytes));
                }
                Some(None) => refusal = Some(Refusal::ForgedToken),
                None => refusal = refusal.or(Some(Refusal::Unissued)),
            }
        }
        self.commit(|state| (state.tokens, state.recovery) = (tokens, recovery))?;
        Ok(TokenOrder { asks, refusal })
    }

    /// Complains of any token that did not come.
    pub(crate) fn end_fetch(&self, left: TokenOrder) -> Result<Outcome, Refusal> {
        let refusal = left.refusal.or((!left.asks.is_empty()).then_some(Refusal::Unissued));
        refusal.map_or_else(|| Ok(self.stocked()), Err)
    }

    fn blinding(&self, secret: &[u8; 32], key: &IssuerKey, run: Day) -> Result<Blinding, OfferError> {
        let for_account = |account: Hash| Hash::of_parts(&[b"tally account v1\n", secret, &account.0]).0;
        let secret = Zeroizing::new(self.account.map_or(*secret, for_account));
        Blinding::derive(&secret, key, self.config.digest(), run).ok_or(OfferError::Issuers)
    }
}
