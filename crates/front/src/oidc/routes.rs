//! The two routes with which the console signs someone in. They need no token.
//!
//! The browser runs the authorization code flow, but redeems the code through its front. So the console still calls no
//! other server, the provider need not allow cross-origin requests, and a client secret stays on the front.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::Body,
    extract::State,
    response::IntoResponse,
    routing::{get, post},
};
use http::header::CACHE_CONTROL;
use serde_json::{Value, json};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};
use transport::{Problem, read_body};

use super::Provider;

const MAX_BODY_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// Anyone can have the front call the provider, so only a few such calls are made at once.
static REDEEMING: Semaphore = Semaphore::const_new(32);
/// Turns are given in order, so strangers who take them all only make others wait.
const TURN_TIMEOUT: Duration = Duration::from_secs(20);

pub fn router(provider: Option<Arc<Provider>>) -> Router {
    Router::new()
        .route("/api/sign-in", get(describe))
        .route("/api/sign-in/token", post(redeem))
        .with_state(provider)
}

async fn describe(State(provider): State<Option<Arc<Provider>>>) -> Result<Json<Value>, Problem> {
    let Some(provider) = provider else { return Ok(Json(json!({ "oidc": null }))) };
    let (config, discovery) = (&provider.config, provider.published().await?.discovery.clone());
    Ok(Json(
        json!({ "oidc": { "client_id": config.client_id, "scope": config.scope, "provider": discovery } }),
    ))
}

async fn redeem(
    State(provider): State<Option<Arc<Provider>>>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let authorization = serde_json::from_slice(&read_body(body, MAX_BODY_BYTES, BODY_TIMEOUT).await?)
        .map_err(|error| {
            Problem::bad_request("bad_json", format!("the body is not the JSON expected: {error}"))
        })?;
    let provider = provider
        .ok_or_else(|| Problem::not_found("no_provider", "this front has no [oidc] in its configuration"))?;
    let _turn = turn().await?;
    let token = provider.redeem(&authorization).await?;
    let person = provider.identify(&token).await?;
    tracing::info!(person = person.name, role = person.role.name(), "signed in");
    // The ID token is what the API takes. The provider's own access and refresh tokens go no further than here.
    let tokens =
        json!({ "token_type": "Bearer", "access_token": token, "id_token": token, "name": person.name });
    Ok(([(CACHE_CONTROL, "no-store")], Json(tokens)))
}

async fn turn() -> Result<SemaphorePermit<'static>, Problem> {
    let busy = || Problem::unavailable("overloaded", "too many people are signing in; try again");
    timeout(TURN_TIMEOUT, REDEEMING.acquire()).await.ok().and_then(Result::ok).ok_or_else(busy)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn strangers_who_take_every_turn_again_and_again_keep_nobody_out() {
        let mut strangers = Vec::from_iter(std::iter::from_fn(|| REDEEMING.try_acquire().ok()));
        let mut person = Box::pin(turn());
        assert!((&mut person).now_or_never().is_none(), "the person was turned away");
        strangers.pop();
        assert!(REDEEMING.try_acquire().is_err(), "a stranger went first");
        assert!(person.await.is_ok());
    }

    /// The flood slows the provider, which takes three seconds to refuse each made-up code.
    #[tokio::test]
    #[ignore = "known issue X15b"]
    #[should_panic(expected = "the strangers kept a person out")]
    async fn known_issue_x15b_thousands_of_strangers_keep_nobody_out() {
        let stranger = async |_| {
            if let Ok(_turn) = turn().await {
                tokio::time::sleep(Duration::from_secs(3)).await;
            }
        };
        let strangers = futures_util::future::join_all((0..2000).map(stranger));
        let mut strangers = Box::pin(tokio::task::unconstrained(strangers));
        while REDEEMING.available_permits() > 0 {
            _ = (&mut strangers).now_or_never();
        }
        let (_, person) = tokio::join!(strangers, turn());
        assert!(person.is_ok(), "the strangers kept a person out");
    }
}
