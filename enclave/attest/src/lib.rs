//! Knowing what code is at the other end, by the evidence of AMD SEV-SNP.
//!
//! A [`Quote`] is a chip's word that a certain build, under a certain trust configuration, asked it to vouch for some
//! data. It is a [`Report`] and the [`ChipCertificate`] that checks it. [`Quote::verify`] turns one into an
//! [`Attested`], whether AMD made the chip or the `chip` crate emulates it. That much does no I/O, and is all that a
//! phone needs.
//!
//! The `enclave` feature adds what runs on a chip: `Hardware`, which asks it for quotes and the sealing key, and
//! `RaTls`, which links two enclaves. `Hardware` speaks only to an emulated chip so far.
//!
//! Quotes are made by the `chip` crate, so the tests of both crates are there.

#[cfg(feature = "enclave")]
pub mod bus;
mod certificate;
mod der;
#[cfg(feature = "enclave")]
mod hardware;
mod quote;
#[cfg(feature = "enclave")]
mod ra_tls;
pub mod report;
mod requirements;

pub use certificate::{AMD_EXTENSIONS, CertifiedChip, ChipCertificate, EMULATED_SIGNER, Roots, VendorKey};
#[cfg(feature = "enclave")]
pub use hardware::{Hardware, HardwareError};
pub use quote::{Attested, Identity, Quote, QuoteError};
#[cfg(feature = "enclave")]
pub use ra_tls::{PeerError, Peers, RaTls};
pub use report::Report;
use requirements::Generation;
pub use requirements::{PatchLevel, Requirements};
