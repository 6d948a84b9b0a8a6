//! Logging where nodes' segments begin and end, and when a slot has had its grace. See `docs/segments.md`.

pub(crate) mod probing;
pub(crate) mod records;
