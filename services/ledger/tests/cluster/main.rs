//! The ledger as its clients see it: three replicas and four witnesses, with real sockets and files.

mod faults;
mod interface;
mod offers;
mod rig;
mod witnesses;
