//! Lets a request through if its token's role is enough. The operator's tokens are in the deployment's configuration.
//! A token can also come from the company's [sign-in](crate::oidc).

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
use configuration::Access;
use ledger_client::Ledger;
use protocol::Hash;
use tokio::{sync::Mutex, time::timeout};
use transport::{HeaderMap, Problem, StatusCode};

use super::teams::Caller;
use crate::{
    api::Role,
    oidc::{Person, SignIn},
    settings::Settings,
};

/// The longest that a front cut off from the ledger goes on accepting a token, which may have been revoked.
const TRUSTED_FOR: Duration = Duration::from_secs(60);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// What a route does once the front has been cut off from the ledger for that long.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InDoubt {
    Refuse,
    /// Only for what is harmless, and needed most when the ledger is down.
    Admit,
}

pub(super) struct Tokens {
    sign_in: Arc<SignIn>,
    settings: Arc<Settings>,
    /// Strangers can cause a read of the configuration, so there is one at a time, which serves all who waited.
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
    pub fn new(sign_in: Arc<SignIn>, settings: Arc<Settings>, ledger: Ledger) -> Self {
        Self { sign_in, settings, ledger: ledger.into() }
    }

    async fn check(
        &self,
        headers: &HeaderMap,
        needed: Role,
        in_doubt: InDoubt,
    ) -> Result<(Caller, Option<Person>), Problem> {
        let shown = bearer(headers)
            .ok_or_else(|| refuse("no_token", "this needs a token; send `Authorization: Bearer <token>`"))?;
        self.require_confirmed().await?;
        // The provider's tokens have three parts with dots between them, and ours are in hex.
        match if shown.contains('.') { self.sign_in.provider()? } else { None } {
            Some(provider) => {
                let person = provider.identify(shown).await?;
                if person.role < needed {
                    let (name, has, needed) = (&person.name, person.role.name(), needed.name());
                    let detail = format!("this needs the {needed}'s role, and {name} has the {has}'s");
                    return Err(Problem::new(StatusCode::FORBIDDEN, "wrong_role", detail));
                }
                Ok((Caller::signed_in(&person, &self.settings.current().document), Some(person)))
            }
            None => Ok((self.check_own(shown, needed, in_doubt).await?, None)),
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
        if self.settings.current().revoked.contains(&shown) {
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
        let configuration = self.settings.current();
        let grant = configuration.document.tokens.get(&shown);
        Ok(Caller {
            // The first tokens are named after their roles.
            name: grant.map_or(role.name(), |grant| &grant.name).into(),
            teams: grant.and_then(|grant| grant.team.clone()).into_iter().collect(),
            is_publisher: role == Role::Publisher,
        })
    }

    fn role(&self, token: &Hash) -> Option<Role> {
        let named = self.settings.current().document.tokens.get(token).map(|grant| grant.role);
        let first =
            |access: &Access| access.grants.iter().filter(|it| it.sha256 == *token).map(|it| it.role).max();
        named.max(self.settings.access(first).flatten())
    }

    /// Waits until the ledger has confirmed the configuration, once since this front started.
    pub async fn require_confirmed(&self) -> Result<(), Problem> {
        if self.settings.confirmed_at().is_none() {
            timeout(CATCH_UP_TIMEOUT, self.catch_up()).await.ok();
        }
        let detail = "this front has not reached the ledger since it started, so it does not know which tokens are \
                      revoked; `tally status` shows what is missing";
        self.settings
            .confirmed_at()
            .map(drop)
            .ok_or_else(|| Problem::unavailable("ledger_unavailable", detail))
    }

    fn is_current(&self) -> bool {
        self.settings.confirmed_at().is_some_and(|time| time.elapsed() < TRUSTED_FOR)
    }

    /// Reads the configuration, unless a read has begun since this was called.
    pub async fn catch_up(&self) {
        let asked = Instant::now();
        let ledger = self.ledger.lock().await;
        if self.settings.confirmed_at() < Some(asked) {
            self.settings.read(&ledger).await.ok();
        }
    }
}

fn refuse(code: &str, detail: &str) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, code, detail)
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    headers.get(AUTHORIZATION).and_then(transport::shown_bearer)
}
