//! Sign-in with the company's OpenID Connect provider.
//!
//! A front keeps no sessions. The provider signs a token that says who someone is and which groups they are in, and they
//! show it with each request, as they would an API token. So any front can serve them, and a restart signs nobody out.

mod claims;
mod provider;
mod routes;

use std::{collections::BTreeMap, path::PathBuf};

use ledger_client::Power;
use serde::{Deserialize, Serialize};

pub(crate) use self::{claims::Person, provider::Provider, routes::router};
use crate::api::Role;

/// Which provider a front believes, and what its people may do.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OidcConfig {
    /// The provider's URL, exactly as its tokens give it in `iss`.
    pub issuer: String,
    /// A PEM file of certificate authorities that may vouch for the provider, besides the system's.
    pub ca: Option<PathBuf>,
    /// The console's name at the provider, and so the audience of its ID tokens.
    pub client_id: String,
    /// For a provider that redeems no code without a client secret: the console asks it for the ID token directly.
    // Off by default, since the token then passes through the page's address, and the browser's history may keep it.
    // Turn it on only if the provider demands a client secret. It lets such a provider sign people in at all, so there
    // was no gain to measure. See journal/bug-x15d-a-provider-that-demands-a-secret-was-shut-out.md.
    #[serde(default)]
    pub implicit_flow: bool,
    /// What the console asks for. It must bring the two claims below into the ID token.
    pub scope: String,
    /// If scripts use the provider's access tokens: the audience that marks those meant for this API.
    pub api_audience: Option<String>,
    /// The claim that names a person. The name is logged as the owner of their jobs, in public and for good.
    pub name_claim: String,
    /// The claim that lists a person's groups.
    pub groups_claim: String,
    /// The role of each group. A person has the highest of theirs, and with none is refused.
    pub roles: BTreeMap<String, Role>,
}

impl OidcConfig {
    /// The power that it gives to `group`. That is another if other tokens can show the group.
    pub(crate) fn power(&self, group: &str, role: Role) -> Power {
        let Self { issuer, client_id, api_audience, groups_claim, .. } = self;
        let audiences = Vec::from_iter([client_id].into_iter().chain(api_audience));
        Power(format!(
            "the {}'s role for {group:?} in {groups_claim:?} of {issuer}'s tokens for {audiences:?}",
            role.name()
        ))
    }
}
