//! The ledger as its clients see it: three replicas and four witnesses, with real sockets and files.

mod clocks;
mod faults;
mod interface;
mod liars;
mod offers;
mod proposers;
mod rig;
mod sick_peers;
mod slow_lines;
mod unstored;
mod witnesses;
mod wrong_seed;
