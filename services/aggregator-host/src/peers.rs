//! What a replica gives the other hosts that dial it.

use std::io;

use aggregator::Request;
use enclave_host::peers::{Holder, Peer, Wanted};

use crate::node::Node;

impl Holder for Node {
    async fn answer(&self, wanted: Wanted, mut peer: Peer) -> io::Result<()> {
        let keyring = &self.keyring;
        let request = match wanted {
            Wanted::Keys(asker, key) => keyring.can_give(asker, key).await?.then_some(Request::GiveKeys),
            Wanted::ToGiveKeys(giver) => (giver != keyring.nonce).then_some(Request::TakeKeys),
            Wanted::Synced(asker, key) => {
                return peer.say(asker != keyring.nonce && keyring.sync_if_held(key).await?).await;
            }
            Wanted::Partial(id) => {
                let state = self.replica.read(|state| state.holder_of_partial(id)).ok().flatten();
                state.map(|state| Request::GivePartial(state, id))
            }
            Wanted::Chunk(name) => return peer.give_bytes(self.sealed_chunk(name).await?).await,
            Wanted::OfNode { .. } => None,
        };
        peer.put_through(request.map(|request| self.enclave.begin(request)).transpose()?).await
    }
}
