//! The tests that need the enclave's insides. Most others drive it through its host, in `aggregator-host`.
//!
//! None of this is in the shipped build.

#[cfg(test)]
mod drafts;
#[cfg(test)]
mod leaks;
mod machine;
#[cfg(test)]
mod noise;
#[cfg(test)]
mod randomness;
#[cfg(test)]
mod scale;
#[cfg(test)]
mod scratch;
mod world;
