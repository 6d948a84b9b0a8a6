//! Emulated hardware: a [`Vendor`] makes each [`Chip`], and a chip vouches for the program that it runs.
//! Certificates and reports have the formats of AMD SEV-SNP, so one verifier checks both these and AMD's.
//!
//! [`launch`] sets one chip to work. It loads a binary into sealed memory, hashes it, executes exactly those
//! bytes, and answers the program's `attest::Hardware` over a socket.
//!
//! It is an emulation. Root can read a chip's secret and its program's memory, and the system's
//! loader and C library are not measured.

mod answer;
mod image;
mod launch;
mod silicon;
mod vendor;
mod x509;

pub use launch::{Config, launch};
pub use silicon::Chip;
pub use vendor::Vendor;
