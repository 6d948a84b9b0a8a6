//! Starts and drives deployments of the real programs, for the tests in `ops/cli/tests`.
//!
//! A deployment begins as a [`Site`](site::Site), which makes its folder and starts its processes. A [`Stage`](stage::Stage)
//! adds phones and a clock that the test moves. A [`Run`](run::Run) leaves all that to `tally fleet`.

#![allow(missing_docs, reason = "only tests use it")]

pub mod operator;
pub mod private_folder;
pub mod random;
pub mod run;
pub mod settling;
pub mod site;
pub mod stage;
pub mod tap;

use std::{env, path::PathBuf};

/// The `tally` that was built with the running test, which Cargo keeps in `deps` beside it.
fn tally_program() -> PathBuf {
    env::current_exe().unwrap().ancestors().nth(2).unwrap().join("tally")
}
