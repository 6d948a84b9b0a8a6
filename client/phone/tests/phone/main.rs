//! The phone against a ledger, a front and an aggregator that all live in memory, and lie on demand.

mod actions;
mod attacks;
mod carrying;
mod change_log;
mod chips;
mod clamping;
mod counting;
mod coverage;
mod crashes;
mod crowded;
mod endorsements;
mod events;
mod formats;
mod future;
mod hostile_lives;
mod inquiries;
mod issuer;
mod life;
mod limits;
mod metering;
mod recovery;
mod sampling;
mod steps;
mod tokens;
mod vectors;
mod world;
