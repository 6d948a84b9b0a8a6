//! The front: what phones, auditors and engineers connect to. Nobody trusts it, and its disk holds only spare copies.
//!
//! It holds a `mirror` of the ledger, from which it answers every read. Uploads, which it cannot open, go in
//! batches to the group that holds their key.

pub mod api;
mod batcher;
mod blobs;
mod bundles;
mod config;
mod console;
mod dispatch;
mod engineers;
mod entry_bundles;
mod freshness;
mod gateway;
mod groups;
mod lateness;
mod mirror;
mod oidc;
mod phones;
mod problems;
mod public;
mod server;
mod settings;
mod spares;
mod status;
mod vitals;
mod webhook;

pub use config::{Config, Group, WebhookConfig};
pub use console::{page_with_banner, router as console_pages};
pub use oidc::check_issuer;
pub use server::run;

/// A deployment that has no witnesses, and no keys of its own. It serves to check jobs.
fn keyless_trust() -> protocol::Trust {
    let log = tlog::Signer::log("log", &[0; 32]).vkey();
    let (ledger, vendor) = (tlog::Policy { log, witnesses: Vec::new(), quorum: 0 }, Default::default());
    protocol::Trust {
        deployment: "test".into(),
        no_noise_jobs: false,
        days_per_token: protocol::RunLength::ONE_DAY,
        vendor,
        chip_endorsers: Default::default(),
        ledger,
    }
}
