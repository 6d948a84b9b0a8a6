//! The operator attacks a real cluster, with only what he has: disks, the network, clocks, chips and the log's key.
//!
//! The `README.md` here lists the attacks. Each test also shows that its attempt was really made, mostly by
//! doing the honest thing in the same way and seeing that work.

mod amplification;
mod answers;
mod builds;
mod chips;
mod clones;
mod copies;
mod disks;
mod floods;
mod fronts;
mod keys;
mod leaks;
mod ledger;
mod lost_ledger;
mod randomness;
mod rebuilds;
mod relayed;
mod releases;
mod routing;
mod secrets;
mod shipped_build;
mod side_channels;
mod stored_cells;
mod stores;
mod tagging;
mod tokens;
mod toolkit;
mod unseen;
mod uploads;

use harness::{private_folder, settling};
