//! Lets a request through if its token's role is enough.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::header::{AUTHORIZATION, WWW_AUTHENTICATE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use protocol::Hash;
use transport::{HeaderMap, Problem, StatusCode};

use crate::api::{Role, TokenGrant};

pub(super) async fn require(
    State((needed, grants)): State<(Role, Arc<[TokenGrant]>)>,
    request: Request,
    next: Next,
) -> Response {
    match check(request.headers(), needed, &grants) {
        Ok(()) => next.run(request).await,
        Err(problem) => ([(WWW_AUTHENTICATE, "Bearer")], problem).into_response(),
    }
}

fn check(headers: &HeaderMap, needed: Role, grants: &[TokenGrant]) -> Result<(), Problem> {
    let refuse = |code, detail| Problem::new(StatusCode::UNAUTHORIZED, code, detail);
    let shown = bearer(headers)
        .ok_or_else(|| refuse("no_token", "this needs a token; send `Authorization: Bearer <token>`"))?;
    // Hashes are compared, so the time taken says nothing of use about a token.
    let shown = Hash::of(shown.as_bytes());
    let role = (grants.iter().filter(|grant| grant.sha256 == shown).map(|grant| grant.role).max())
        .ok_or_else(|| {
            refuse("wrong_token", "this front does not know that token; is it another deployment's?")
        })?;
    if role < needed {
        let detail =
            format!("this needs the {}'s token, and that one is the {}'s", needed.name(), role.name());
        return Err(Problem::new(StatusCode::FORBIDDEN, "wrong_role", detail));
    }
    Ok(())
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}
