//! Emulated hardware: a [`Vendor`] makes each [`Chip`], and a chip vouches for the program that it runs.

mod silicon;

pub use silicon::{Chip, Vendor};
