//! The blob store: builds, models and releases, on the disks of most proposers, and soon of all.

pub(crate) mod lost;
pub(crate) mod remote;
pub(crate) mod repair;
pub(crate) mod shelves;
pub(crate) mod store;
pub(crate) mod unstored;
