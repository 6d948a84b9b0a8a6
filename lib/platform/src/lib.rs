//! What untrusted roles need from their machines: a [`Clock`], a [`DataFolder`], secrets, logs and signals.
//!
//! No aggregator links this crate. They take their time from the witnesses, not from a host.

mod addresses;
mod authorities;
mod clock;
mod folder;
mod idle;
mod logging;
mod lossy_writer;
mod pem;
mod pinned;
mod plan;
mod process;
mod registers;
mod seed;
mod steady;

pub use addresses::read_addresses;
pub use authorities::{read_authorities, system_authorities, tls_client, tls_client_of};
pub use clock::{Clock, real_ms};
pub use folder::{
    DataFolder, create_folder, load_checked, read_if_present, remove_unfinished, rename_file, replace_file,
    replace_ordinary_file, replace_public_file,
};
pub use idle::idle_time;
pub use logging::{dropped_log_lines, init_logging};
pub use pem::read_pem;
pub use pinned::pinned_tls;
pub use plan::{ClockPlan, Leg};
pub use process::shutdown_signal;
pub use registers::{FencingToken, IssuanceLog, RegisterName};
pub use seed::Seed;
pub use steady::{ClockReading, SteadyClock, describe_offset};
