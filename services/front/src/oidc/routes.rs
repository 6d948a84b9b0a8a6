//! The route that tells the console how to sign someone in. It needs no token.
//!
//! The browser runs the whole flow, and gets its ID token from the provider itself. A front cannot tell a made-up code
//! from a real one, so if it redeemed codes for its callers, strangers could queue up ahead of real people.

use std::sync::Arc;

use axum::{Json, Router, extract::State, routing::get};
use serde_json::{Value, json};
use transport::Problem;

use super::{OidcConfig, SignIn};

pub fn router(sign_in: Arc<SignIn>) -> Router {
    Router::new().route("/api/sign-in", get(describe)).with_state(sign_in)
}

async fn describe(State(sign_in): State<Arc<SignIn>>) -> Result<Json<Value>, Problem> {
    let Some(provider) = sign_in.provider()? else { return Ok(Json(json!({ "oidc": null }))) };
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
