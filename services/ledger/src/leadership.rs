//! The leader's work: it takes the registers over, commits to them, and has checkpoints cosigned.

pub(crate) mod cosign;
pub(crate) mod distance;
pub(crate) mod holder;
pub(crate) mod leading;
pub(crate) mod reconcile;
pub(crate) mod registers;
pub(crate) mod timekeeping;
pub(crate) mod turns;
