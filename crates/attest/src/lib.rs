//! Knowing what code is at the other end: the one seam where real hardware would go.
//!
//! A [`Quote`] is a chip's word that a certain build, under a certain trust configuration, asked it
//! to vouch for some data. [`Quote::verify`] turns one into an [`Attested`]. That much does no I/O,
//! and is all that a phone needs.
//!
//! The `enclave` feature adds what runs on a chip: `Hardware`, which asks it for quotes and the
//! sealing key, and `RaTls`, which links two enclaves.
//!
//! Quotes are made by the `chip` crate, so the tests of both crates are there.

#[cfg(feature = "enclave")]
pub mod bus;
#[cfg(feature = "enclave")]
mod hardware;
mod quote;
#[cfg(feature = "enclave")]
mod ra_tls;
mod vendor;

#[cfg(feature = "enclave")]
pub use hardware::{Hardware, HardwareError};
pub use quote::{Attested, Identity, Quote, QuoteError};
#[cfg(feature = "enclave")]
pub use ra_tls::{PeerError, Peers, RaTls};
pub use vendor::{ChipCertificate, NotAVendorKey, Signature, VendorKey};
