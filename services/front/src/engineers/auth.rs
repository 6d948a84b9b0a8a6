//! Lets a request through if its token's role is enough. The first tokens are in the configuration; later ones,
//! and all revocations, are in the ledger's directory. A token can also come from the company's [sign-in](crate::oidc).

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    extract::{Request, State},
    http::header::{AUTHORIZATION, WWW_AUTHENTICATE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use ledger_client::Ledger;
use protocol::Hash;
use tokio::{sync::Mutex, time::timeout};
use transport::{HeaderMap, Problem, StatusCode};

use crate::{
    api::{Role, TokenGrant},
    config::power_of_grant,
    groups::Groups,
    oidc::{Person, Provider},
};

/// The longest that a front cut off from the ledger goes on accepting a token, which may have been revoked.
const TRUSTED_FOR: Duration = Duration::from_secs(60);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// What a route does while the front does not know which tokens are revoked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InDoubt {
    Refuse,
    /// Only for what is harmless, and needed most when the ledger is down.
    Admit,
}

/// The name of the token that a request showed, or of the person who is signed in.
#[derive(Clone)]
pub(super) struct Caller(pub String);

pub(super) struct Tokens {
    first: Vec<TokenGrant>,
    provider: Option<Arc<Provider>>,
    groups: Arc<Groups>,
    /// Strangers can cause a read of the directory, so there is one at a time, which serves all who waited.
    ledger: Mutex<Ledger>,
}

pub(super) async fn require(
    State((needed, in_doubt, tokens)): State<(Role, InDoubt, Arc<Tokens>)>,
    mut request: Request,
    next: Next,
) -> Response {
    match tokens.check(request.headers(), needed, in_doubt).await {
        Ok((caller, person)) => {
            request.extensions_mut().insert(caller);
            request.extensions_mut().insert(person);
            next.run(request).await
        }
        Err(problem) => ([(WWW_AUTHENTICATE, "Bearer")], problem).into_response(),
    }
}

impl Tokens {
    pub fn new(
        first: Vec<TokenGrant>,
        provider: Option<Arc<Provider>>,
        groups: Arc<Groups>,
        ledger: Ledger,
    ) -> Self {
        Self { first, provider, groups, ledger: ledger.into() }
    }

    async fn check(
        &self,
        headers: &HeaderMap,
        needed: Role,
        in_doubt: InDoubt,
    ) -> Result<(Caller, Option<Person>), Problem> {
        let shown = bearer(headers)
            .ok_or_else(|| refuse("no_token", "this needs a token; send `Authorization: Bearer <token>`"))?;
        match &self.provider {
            // The provider's tokens have three parts with dots between them, and ours are in hex.
            Some(provider) if shown.contains('.') => {
                self.learn_powers(in_doubt).await?;
                let person = provider.identify(shown).await?;
                if person.role < needed {
                    let (name, has, needed) = (&person.name, person.role.name(), needed.name());
                    let detail = format!("this needs the {needed}'s role, and {name} has the {has}'s");
                    return Err(Problem::new(StatusCode::FORBIDDEN, "wrong_role", detail));
                }
                Ok((Caller(person.name.clone()), Some(person)))
            }
            _ => Ok((self.check_own(shown, needed, in_doubt).await?, None)),
        }
    }

    /// Checks a token that the operator made.
    async fn check_own(&self, shown: &str, needed: Role, in_doubt: InDoubt) -> Result<Caller, Problem> {
        // Hashes are compared, so the time taken says nothing of use about a token.
        let shown = Hash::of(shown.as_bytes());
        if self.role(&shown).is_none() || !self.is_current() {
            // It may have been made a moment ago.
            timeout(CATCH_UP_TIMEOUT, self.catch_up()).await.ok();
        }
        if self.groups.directory().revoked.contains(&shown) {
            return Err(refuse("revoked_token", "that token was revoked; ask the operator for another"));
        }
        if !self.is_current() && (in_doubt == InDoubt::Refuse || self.role(&shown).is_none()) {
            let detail = "this front cannot reach the ledger, so it does not know which tokens are revoked; \
                          `tally status` shows what is missing";
            return Err(Problem::unavailable("ledger_unavailable", detail));
        }
        let role = self.role(&shown).ok_or_else(|| {
            refuse("wrong_token", "this front does not know that token; is it another deployment's?")
        })?;
        if role < needed {
            let detail =
                format!("this needs the {}'s token, and that one is the {}'s", needed.name(), role.name());
            return Err(Problem::new(StatusCode::FORBIDDEN, "wrong_role", detail));
        }
        // The first tokens are named after their roles.
        Ok(Caller(self.groups.directory().tokens.get(&shown).map_or(role.name(), |grant| &grant.name).into()))
    }

    fn role(&self, token: &Hash) -> Option<Role> {
        let later = self.groups.directory().tokens.get(token).and_then(|grant| grant.role.parse().ok());
        let is_its =
            |grant: &&TokenGrant| grant.sha256 == *token && self.groups.heeds(&power_of_grant(grant));
        self.first.iter().filter(is_its).map(|grant| grant.role).chain(later).max()
    }

    /// Waits until this front has learnt, once since it started, which powers of its configuration are revoked.
    pub async fn learn_powers(&self, in_doubt: InDoubt) -> Result<(), Problem> {
        if self.groups.read_at().is_none() {
            timeout(CATCH_UP_TIMEOUT, self.catch_up()).await.ok();
        }
        if self.groups.read_at().is_none() && in_doubt == InDoubt::Refuse {
            let detail = "this front has not reached the ledger since it started, so it does not know which of its \
                          settings are revoked; `tally status` shows what is missing";
            return Err(Problem::unavailable("ledger_unavailable", detail));
        }
        Ok(())
    }

    fn is_current(&self) -> bool {
        self.groups.read_at().is_some_and(|time| time.elapsed() < TRUSTED_FOR)
    }

    /// Reads the directory, unless a read has begun since this was called.
    pub async fn catch_up(&self) {
        let asked = Instant::now();
        let ledger = self.ledger.lock().await;
        if self.groups.read_at() < Some(asked) {
            self.groups.exchange(&ledger).await.ok();
        }
    }
}

fn refuse(code: &str, detail: &str) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, code, detail)
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    headers.get(AUTHORIZATION).and_then(transport::shown_bearer)
}
