//! Oblivious counting: no branch, memory address or allocation here depends on a record or on the noise (P8). No I/O.
//!
//! What may steer the work is public: the jobs, and how many uploads there are. There are two ways to count, and
//! [`Job::is_small`](protocol::Job::is_small) chooses between them.
//!
//! - A **small** job has a [`Table`] of all its cohorts. A [`Block`] of records is compared with every one of them.
//! - A **large** job has too many cohorts for that. [`copy_cells`] takes its cells out of each record, empty or not,
//!   for the caller to store. When a release is due, a [`Summation`] sorts them and adds up equal neighbours.
//!
//! Either way the result is [`Totals`], which become a [`Pending`] release of a fixed size once noise is added.
//!
//! The code is plain integer arithmetic, the same on every processor. `make oblivious` checks what the compiler
//! makes of it.

mod bit_slices;
mod bits;
mod cells;
mod columnsort;
mod hashing;
mod network;
mod pending;
mod scan;
mod summation;
mod table;
mod totals;

pub use cells::copy_cells;
pub use columnsort::Scratch;
pub use pending::Pending;
pub use scan::Block;
pub use summation::Summation;
pub use table::Table;
pub use totals::Totals;
