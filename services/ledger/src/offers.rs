//! Keeping keys and offers logged ahead of time.

pub(crate) mod chips;
pub(crate) mod offering;
pub(crate) mod plan;
