//! Knowing what code is at the other end: the one seam where real hardware would go.
//!
//! A [`Quote`] is a chip's word that a certain build, under a certain trust configuration, asked it
//! to vouch for some data. [`Quote::verify`] turns one into an [`Attested`]. That much does no I/O,
//! and is all that a phone needs.

mod quote;
mod vendor;

pub use quote::{Attested, Identity, Quote, QuoteError};
pub use vendor::{ChipCertificate, NotAVendorKey, Signature, VendorKey};
