//! Simulated phones, analysts and faults, run against a real cluster.
//!
//! [`run`] plays a [`Workload`] and returns a [`Report`]. Phones run the real `phone` crate over HTTPS, and faults
//! strike real processes, sockets and files. Everything that a client sends and gets back goes into a history,
//! which the `checker` crate judges: the fleet itself decides nothing about the promises.
//!
//! Other programs can borrow a [`TestCluster`] and the phones' [`https`].

mod accounts;
mod aim;
mod analysts;
mod attacks;
pub mod chance;
mod check_in;
mod columns;
mod days;
mod disks;
mod faults;
mod footprint;
mod handset;
pub mod https;
mod impostor;
pub mod jobs;
mod links;
mod meter;
mod mirror;
mod overtime;
mod pacing;
mod past;
mod play;
pub mod population;
mod prepare;
mod publish;
mod recorder;
mod recovery;
mod report;
mod run;
mod schedule;
mod served;
mod settling;
mod share;
mod sites;
mod stock;
mod stuffing;
mod test_cluster;
mod timeline;
mod turnstile;
mod visit;
mod volatile;
mod whole_days;
pub mod workload;
mod world;

pub use accounts::Accounts;
pub use links::Links;
pub use recovery::DEAD_AFTER_S;
pub use report::Report;
pub use run::{Options, Target, run};
pub use schedule::Schedule;
pub use served::Served;
pub use share::Share;
pub use stock::encode_pss;
pub use test_cluster::{ClusterOptions, TestCluster};
pub use timeline::{agreed_plan, midnight, plan_until};
pub use volatile::VolatileDisks;
pub use workload::Workload;
