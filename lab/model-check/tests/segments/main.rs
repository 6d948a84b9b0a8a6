//! The `segment` crate's own code, with the `register` crate's own keepers. Only stores and the network are stand-ins.
//!
//! - `search`: every order of steps for one segment, within small bounds.
//! - `schedules`: whole nodes, with clocks, marks and floors, under random faults and after them.
//! - `stories`: for each rule, the shortest order of steps that needs it.

mod parts;
mod schedules;
mod search;
mod stories;
