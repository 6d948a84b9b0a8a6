//! Checking a token from the provider: a JSON Web Token (RFC 7519). No I/O.

use std::collections::{BTreeMap, BTreeSet};

use jsonwebtoken::{
    AlgorithmFamily, DecodingKey, Validation,
    errors::ErrorKind,
    jwk::{Jwk, PublicKeyUse},
};
use serde_json::Value;
use transport::{Problem, StatusCode};

use super::OidcConfig;
use crate::api::Role;

/// How far the provider's clock may be from ours.
const CLOCK_SKEW_SECONDS: u64 = 30;
const MAX_NAME_BYTES: usize = 200;

/// Someone whose token has passed every check.
#[derive(Clone)]
pub struct Person {
    pub name: String,
    pub role: Role,
    pub groups: BTreeSet<String>,
}

/// The provider's public keys, by their ids. A provider that has only one need not name it.
pub(super) struct Keys(BTreeMap<Option<String>, DecodingKey>);

impl Keys {
    /// Those of a key set (RFC 7517) that can check signatures. Keys of kinds that we do not know are left out.
    pub fn of(key_set: Vec<Value>) -> Self {
        let signing_key = |jwk: Value| {
            let jwk: Jwk = serde_json::from_value(jwk).ok()?;
            let is_for_signing =
                jwk.common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature);
            // With a shared secret, anyone who can read the key set could sign.
            let key = DecodingKey::from_jwk(&jwk).ok().filter(|key| key.family() != AlgorithmFamily::Hmac)?;
            is_for_signing.then_some((jwk.common.key_id, key))
        };
        Self(key_set.into_iter().filter_map(signing_key).collect())
    }

    /// The key that a token's header names.
    pub fn get(&self, id: &Option<String>) -> Option<&DecodingKey> {
        self.0.get(id).or_else(|| self.0.values().next().filter(|_| id.is_none() && self.0.len() == 1))
    }
}

/// Checks the signature, issuer, audience and lifetime of `token`, and then reads whose it is.
pub(super) fn verify(token: &str, key: &DecodingKey, config: &OidcConfig) -> Result<Person, Problem> {
    // The key decides which algorithms are allowed. The token's own header is not yet to be believed.
    let mut rules = Validation::new_for_family(key.family());
    rules.set_required_spec_claims(&["iss", "aud", "exp", "sub"]);
    rules.set_issuer(&[&config.issuer]);
    rules.set_audience(&Vec::from_iter([&config.client_id].into_iter().chain(&config.api_audience)));
    (rules.validate_nbf, rules.leeway) = (true, CLOCK_SKEW_SECONDS);
    let token = jsonwebtoken::decode::<Value>(token, key, &rules).map_err(|error| match error.kind() {
        ErrorKind::ExpiredSignature => {
            unauthorized("expired_token", "your sign-in has expired; sign in again")
        }
        ErrorKind::InvalidAudience => {
            unauthorized("wrong_token", "that token is meant for another application")
        }
        ErrorKind::InvalidIssuer => unauthorized("wrong_token", "that token is from another provider"),
        _ => unauthorized("wrong_token", format!("that is not a valid token of the provider's: {error}")),
    })?;
    person(&token.claims, config)
}

fn person(claims: &Value, config: &OidcConfig) -> Result<Person, Problem> {
    let OidcConfig { name_claim, groups_claim, roles, .. } = config;
    // A service has no address or user name, and its tokens are for the API alone.
    let is_for_api =
        config.api_audience.as_ref().is_some_and(|api| listed(&claims["aud"]).iter().any(|it| it == api));
    let name = claims.get(name_claim).or(claims.get("sub").filter(|_| is_for_api));
    let name = name.and_then(Value::as_str).filter(|name| (1..=MAX_NAME_BYTES).contains(&name.len()));
    let name = name.ok_or_else(|| {
        unauthorized(
            "wrong_token",
            format!("the token has no usable `{name_claim}`; have the provider add it"),
        )
    })?;
    // Some providers let people type in any address, and only mark it as unverified.
    if name_claim == "email" && (claims["email_verified"] == false || claims["email_verified"] == "false") {
        return Err(unauthorized(
            "wrong_token",
            format!("the provider has not verified that you are {name}"),
        ));
    }
    let groups = listed(&claims[groups_claim]);
    let role = groups.iter().filter_map(|group| roles.get(group.as_str()?)).max().ok_or_else(|| {
        let detail = if claims["_claim_names"].get(groups_claim).is_some() || claims["hasgroups"] == true {
            format!("{name} is in more groups than the provider lists in a token; have it list only this application's")
        } else if claims.get(groups_claim).is_none() {
            format!("{name} is in no group, or the provider sends no `{groups_claim}`; ask the operator")
        } else {
            format!("{name} is in no group that has a role here; ask the operator which to join")
        };
        Problem::new(StatusCode::FORBIDDEN, "wrong_role", detail)
    })?;
    let groups = groups.iter().filter_map(Value::as_str).map(String::from).collect();
    Ok(Person { name: name.to_owned(), role: *role, groups })
}

/// A list of one may be given as that one.
fn listed(claim: &Value) -> &[Value] {
    claim.as_array().map_or(std::slice::from_ref(claim), |all| all)
}

pub(super) fn unauthorized(code: &'static str, detail: impl ToString) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, code, detail)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Who has `claims`, under the guide's settings for the provider at `host`.
    fn by_the_guide(host: &str, claims: Value) -> Result<(String, Role), String> {
        let blocks =
            include_str!("../../../../docs/company.md").split("```").filter_map(|it| it.strip_prefix("toml"));
        let settings: Value =
            toml::from_str(blocks.into_iter().find(|it| it.contains(host)).unwrap()).unwrap();
        let config = serde_json::from_value(settings["fronts"]["oidc"].clone()).unwrap();
        person(&claims, &config).map(|it| (it.name, it.role)).map_err(|problem| problem.to_string())
    }

    #[test]
    fn the_guide_fits_tokens_shaped_as_googles() {
        let of = |email| {
            by_the_guide("accounts.google.com", json!({ "sub": "1", "email": email, "email_verified": true }))
        };
        assert_eq!(of("zoe@example.com"), Ok(("zoe@example.com".into(), Role::Engineer)));
        assert!(of("stranger@example.org").is_err());
    }

    #[test]
    fn the_guide_fits_tokens_shaped_as_entras() {
        let of = |claims| by_the_guide("login.microsoftonline.com", claims);
        let zoe =
            json!({ "aud": "CONSOLE-ID", "sub": "1", "preferred_username": "zoe", "roles": ["Engineer"] });
        assert_eq!(of(zoe), Ok(("zoe".into(), Role::Engineer)));
        assert_eq!(
            of(json!({ "aud": "API-ID", "sub": "2", "roles": ["Reader"] })),
            Ok(("2".into(), Role::Reader))
        );
        assert!(of(json!({ "aud": "CONSOLE-ID", "sub": "2", "roles": ["Reader"] })).is_err());
        let crowded = json!({ "sub": "3", "email": "zoe@example.com", "_claim_names": { "groups": "src1" } });
        assert!(by_the_guide("login.example.com", crowded).unwrap_err().contains("more groups than"));
    }
}
