//! The HTTP interface for other roles and the operator. `routes` says who may call what.

pub(crate) mod backlog;
pub(crate) mod blobs;
pub(crate) mod configuring;
pub(crate) mod entries;
pub(crate) mod health;
pub(crate) mod issuer_files;
pub(crate) mod permissions;
pub(crate) mod readiness;
pub(crate) mod revocations;
pub(crate) mod routes;
pub(crate) mod segments;
pub(crate) mod status;
pub(crate) mod stores;
