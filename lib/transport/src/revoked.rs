//! The tokens that a server knows to be revoked.

use std::{
    collections::BTreeSet,
    sync::{Arc, RwLock},
};

use aws_lc_rs::digest::{SHA256, digest};

use crate::roles::fingerprint;

/// It only grows, and clones share it.
#[derive(Clone, Default)]
pub struct Revoked {
    ids: Arc<RwLock<BTreeSet<[u8; 32]>>>,
    asking: Arc<tokio::sync::RwLock<()>>,
}

impl Revoked {
    /// What names the token whose SHA-256 is `hash`, in hex. Unlike that hash, it gives no key in TLS, so anyone may see it.
    pub fn id(hash: &str) -> [u8; 32] {
        digest(&SHA256, hash.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// Adds the tokens with these [ids](Self::id).
    pub fn extend(&self, ids: impl IntoIterator<Item = [u8; 32]>) {
        self.ids.write().expect("no holder panics").extend(ids);
    }

    /// Whether `token` is among them.
    pub fn contains(&self, token: &str) -> bool {
        self.has_hash(&fingerprint(token.as_bytes()))
    }

    /// Has every guard wait until the result is dropped. A server calls it once, before it serves.
    pub fn hold_requests(&self) -> impl Send + use<> {
        self.asking.clone().try_write_owned().expect("nothing is served yet")
    }

    /// Waits for as long as requests are [held](Self::hold_requests).
    pub async fn until_asked(&self) {
        drop(self.asking.read().await);
    }

    pub(crate) fn has_hash(&self, hash: &str) -> bool {
        self.ids.read().expect("no holder panics").contains(&Self::id(hash))
    }
}
