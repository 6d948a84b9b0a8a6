//! `tally bench`: how many check-ins a second the servers count correctly, and what each costs them.
//!
//! A `trial` starts a fresh cluster on the servers' cores, offers it open-loop `load` from the other cores, and
//! checks its releases against the `tally` of what was acknowledged. [`measure`] searches for the highest rate
//! that holds the p99, and compares its cost with the `floor` that bare libraries set.
//! An [`Agreement`] offers the same load from several machines, to a deployment on others.

mod apart;
mod collection;
mod cores;
mod floor;
mod load;
mod preload;
mod report;
mod returning;
mod route;
mod scenario;
mod search;
mod stage;
mod tally;
mod traffic;
mod trial;

pub use apart::{Agreement, Merged};
pub use cores::Cores;
pub use report::{Measured, Trial};
pub use scenario::{Fault, Mode, Scenario};
pub use search::measure;
