//! `tally bench`: how many check-ins a second the servers count correctly, and what each costs them.
//!
//! A `trial` starts a fresh cluster on the servers' cores, offers it open-loop `load` from the other cores, and
//! checks its releases against the `tally` of what was acknowledged. [`measure`] searches for the highest rate
//! that holds the p99, and compares its cost with the `floor` of work that no design can avoid.
//! [`overload()`] offers several times that rate, and [`pairs()`] compares the cost of two kinds of load.
//! With tokens on, each upload carries one from the `mint`, and the real issuer serves the fetches (`issuing`).
//! [`day()`] sends a whole fleet's day through the example jobs.
//! [`large_release()`] times the release of a large job while check-ins go on.
//! [`peak_hour()`] times the counting of the day's busiest hour.
//! [`reads()`] has phones read the ledger through nginx.
//! An [`Agreement`] offers the same load from several machines, to a deployment on others.

mod apart;
mod collection;
mod cores;
mod day;
mod events;
mod examples;
mod floor;
mod generator;
mod issuing;
mod key_shares;
mod large_release;
mod load;
mod mint;
mod nginx;
mod overload;
mod pairs;
mod peak_hour;
mod preload;
mod reads;
mod report;
mod results;
mod returning;
mod route;
mod scenario;
mod search;
mod stage;
mod storm;
mod tally;
mod tls;
mod traffic;
mod trial;

pub use apart::{Agreement, Merged};
pub use cores::{Cores, Processor};
pub use day::{Day, day};
pub use events::Event;
pub use floor::Floor;
pub use generator::generate;
pub use large_release::{LargeRelease, large_release};
pub use overload::{Overload, overload};
pub use pairs::{Pairs, pairs};
pub use peak_hour::{PeakHour, peak_hour};
pub use reads::{Reads, reads};
pub use report::{Measured, Trial};
pub use scenario::{Fault, Keys, Mode, Relay, Scenario};
pub use search::measure;
pub use storm::Storm;
pub use tls::Tls;
