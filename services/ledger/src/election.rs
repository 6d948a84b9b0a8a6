//! Which proposer leads, and what makes one stand aside. Nothing here bears on safety.

pub(crate) mod duty;
pub(crate) mod elector;
pub(crate) mod fitness;
pub(crate) mod rules;
pub(crate) mod succession;
