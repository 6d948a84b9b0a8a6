//! How many phones' uploads came too late, for the alert on that. Anyone can send a late upload again, or seal another, and a
//! front cannot tell. So they are counted here, once for each token and day. Nothing else depends on this, and no checkpoint holds it.

use std::collections::BTreeSet;

use protocol::Hash;

/// At this many, all are forgotten. It takes as many tokens to bring that about.
const MAX_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Late {
    seen: BTreeSet<Hash>,
    pub total: u64,
}

impl Late {
    /// `name` is the nullifier of an upload's token, or its id if it needs no token.
    pub fn note(&mut self, name: &[u8]) {
        let is_new = self.seen.insert(Hash::of(name));
        self.total += u64::from(is_new);
        if self.seen.len() == MAX_REMEMBERED {
            self.seen.clear();
        }
    }
}
