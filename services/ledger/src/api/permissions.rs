//! What each role may write to the ledger. No I/O. `routes.rs` says which routes a role may call at all.
//!
//! The operator may write anything, but the configuration only by a swap. Every other role may write only what its own work calls for, so that whoever
//! breaks into a front or the issuer cannot offer keys, lose slots, spend budgets or grant roles.

use configuration::Change;
use ledger_client::Visibility;
use protocol::{Entry, decode};
use transport::Party;

/// Whether `caller` may append `entry`. Only the ledger's own leader logs keys and offers, and jobs have their own route.
pub(crate) fn may_append(caller: Party, entry: &[u8]) -> bool {
    match decode(entry) {
        Ok(Entry::Config(_)) => false,
        _ if caller == Party::Operator => true,
        Ok(Entry::Build(_) | Entry::Model(_) | Entry::Endorsement(_)) => caller == Party::Front,
        Ok(Entry::Close(_) | Entry::Release(_) | Entry::Nonce(_)) => caller == Party::Aggregator,
        Ok(
            Entry::Chip(_)
            | Entry::Job(_)
            | Entry::Key(_)
            | Entry::Offer(_)
            | Entry::Watermark(_)
            | Entry::Withdrawal(_),
        )
        | Err(_) => false,
    }
}

/// Whether `caller` may store a blob on `shelf`. Fronts give back releases too, when the ledger has lost them.
pub(crate) fn may_store(caller: Party, shelf: Visibility) -> bool {
    matches!((caller, shelf), (Party::Operator | Party::Front, _) | (Party::Aggregator, Visibility::Private))
}

/// Whether `caller` may ask for `change`.
pub(crate) fn may_ask(caller: Party, change: &Change) -> bool {
    caller == Party::Operator
        || match change {
            Change::RetireJobs(_) | Change::HoldModel(_) | Change::OfferModel(_) => caller == Party::Front,
            Change::Issuer(_) => caller == Party::Issuer,
        }
}
