//! The route that tells the console how to sign someone in. It needs no token.
//!
//! The browser runs the whole flow, and gets its ID token from the provider itself. A front cannot tell a made-up code
//! from a real one, so if it redeemed codes for its callers, strangers could queue up ahead of real people.

use std::sync::Arc;

use axum::{Json, Router, extract::State, routing::get};
use serde_json::{Value, json};
use transport::Problem;

use super::{OidcConfig, Provider};

pub fn router(provider: Option<Arc<Provider>>) -> Router {
    Router::new().route("/api/sign-in", get(describe)).with_state(provider)
}

async fn describe(State(provider): State<Option<Arc<Provider>>>) -> Result<Json<Value>, Problem> {
    let Some(provider) = provider else { return Ok(Json(json!({ "oidc": null }))) };
    let (OidcConfig { client_id, scope, name_claim, implicit_flow, .. }, published) =
        (&provider.config, provider.published().await?);
    let oidc = json!({
        "client_id": client_id,
        "scope": scope,
        "name_claim": name_claim,
        "implicit_flow": implicit_flow,
        "provider": published.discovery,
    });
    Ok(Json(json!({ "oidc": oidc })))
}
