//! The tests that need the enclave's insides. Most others drive it through its host, in `aggregator-host`.
//!
//! The `taint-check` feature builds `taint` and its helpers. None of this is in the shipped build.

#[cfg(test)]
mod drafts;
mod errands;
#[cfg(test)]
mod horizons;
#[cfg(test)]
mod keyrings;
#[cfg(test)]
mod leaks;
mod machine;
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
mod shard;
#[allow(dead_code, reason = "only Valgrind can catch the planted leaks")]
pub mod taint;
mod world;
