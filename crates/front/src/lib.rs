//! The front: the one door through which phones, auditors and engineers reach a deployment.

pub mod api;
pub mod engineers;
pub mod mirror;
