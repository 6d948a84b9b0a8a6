//! The log as one proposer has it: its entries, what follows from them, and the rules for adding to them.

pub(crate) mod head;
pub(crate) mod local;
pub(crate) mod quotas;
pub(crate) mod readers;
pub(crate) mod rounds;
pub(crate) mod shards;
pub(crate) mod state;
