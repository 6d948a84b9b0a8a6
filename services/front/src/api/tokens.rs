//! Who may do what. A front holds only hashes, so its configuration gives nobody a token.

use std::str::FromStr;

use protocol::Hash;
use serde::{Deserialize, Serialize};
use transport::BearerToken;

/// What a token allows. Each role may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads jobs and releases.
    Reader,
    /// Also creates jobs.
    Engineer,
    /// Also publishes builds and models.
    Publisher,
}

/// One token that a front accepts from the start, until it is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenGrant {
    /// What it allows.
    pub role: Role,
    /// The SHA-256 of its text. Tokens are random, so no slower hash is needed.
    pub sha256: Hash,
}

impl Role {
    /// Every role, least first.
    pub const ALL: [Self; 3] = [Self::Reader, Self::Engineer, Self::Publisher];

    /// Its name in configuration files.
    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Engineer => "engineer",
            Self::Publisher => "publisher",
        }
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::ALL
            .into_iter()
            .find(|role| role.name() == name)
            .ok_or("the roles are reader, engineer and publisher")
    }
}

impl TokenGrant {
    /// Gives `role` to whoever holds `token`.
    pub fn new(role: Role, token: &BearerToken) -> Self {
        Self { role, sha256: Hash::of(token.reveal().as_bytes()) }
    }
}
