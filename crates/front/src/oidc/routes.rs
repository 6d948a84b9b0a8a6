//! The two routes with which the console signs someone in. They need no token.
//!
//! The browser runs the authorization code flow, but redeems the code through its front. So the console still calls no
//! other server, the provider need not allow cross-origin requests, and a client secret stays on the front.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::State,
    response::IntoResponse,
    routing::{get, post},
};
use http::header::CACHE_CONTROL;
use serde_json::{Value, json};
use transport::{Problem, read_body};

use super::{Provider, turns::Turns};

const MAX_BODY_BYTES: usize = 16 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
static REDEEMING: Turns = Turns::new();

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
    Extension(caller): Extension<Option<IpAddr>>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let authorization = serde_json::from_slice(&read_body(body, MAX_BODY_BYTES, BODY_TIMEOUT).await?)
        .map_err(|error| {
            Problem::bad_request("bad_json", format!("the body is not the JSON expected: {error}"))
        })?;
    let provider = provider
        .ok_or_else(|| Problem::not_found("no_provider", "this front has no [oidc] in its configuration"))?;
    let caller = caller.ok_or_else(|| Problem::bad_request("no_address", "the connection has ended"))?;
    let _turn = REDEEMING.take(caller).await?;
    let token = provider.redeem(&authorization).await?;
    let person = provider.identify(&token).await?;
    tracing::info!(person = person.name, role = person.role.name(), "signed in");
    // The ID token is what the API takes. The provider's own access and refresh tokens go no further than here.
    let tokens =
        json!({ "token_type": "Bearer", "access_token": token, "id_token": token, "name": person.name });
    Ok(([(CACHE_CONTROL, "no-store")], Json(tokens)))
}
