//! Tools for code whose branches and memory addresses must not depend on secrets (P8).
//!
//! A [`Mask`] takes the place of a `bool`: both outcomes are computed, and the mask selects one. A compiler is free to
//! turn such code back into branches, so `make oblivious` checks the machine code. It needs to know where secrets
//! begin and where they may end, which [`classify`] and [`declassify`] tell it. Every use of `declassify` is a claim
//! that an auditor should check.

pub mod checker;
mod mask;
mod taint;

pub use mask::{Mask, min};
pub use taint::{classify, classify_shared, declassify, declassify_bytes};
