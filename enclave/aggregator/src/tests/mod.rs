//! The tests that need the enclave's insides.
//!
//! The `taint-check` feature builds `taint` and its helpers. None of this is in the shipped build.

#[cfg(test)]
mod attacks;
#[cfg(test)]
mod chunks;
#[cfg(test)]
mod counts;
#[cfg(test)]
mod drafts;
#[cfg_attr(not(test), allow(dead_code, reason = "the taint check uses only a part of it"))]
mod errands;
#[cfg(test)]
mod forging;
#[cfg(test)]
mod keyrings;
#[cfg(test)]
mod leaks;
#[cfg(test)]
mod nodes;
#[cfg(test)]
mod noise;
#[cfg(test)]
mod randomness;
#[cfg(test)]
mod scale;
#[cfg(test)]
mod scratch;
#[cfg_attr(not(test), allow(dead_code, reason = "the taint check uses only a part of it"))]
mod shard;
#[allow(dead_code, reason = "only Valgrind can catch the planted leaks")]
pub mod taint;
#[cfg(test)]
mod tokens;
#[cfg(test)]
mod wire;
#[cfg_attr(not(test), allow(dead_code, reason = "the taint check uses only a part of it"))]
mod world;
