//! The state machines, one call at a time. Most of these are the shortest runs in which a model fails without one rule.

mod bench;
mod forgetting;
mod liars;
mod lists;
mod voting;
