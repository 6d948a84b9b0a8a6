//! Keepers with their disks and routes, called over loopback.

mod cluster;
mod cost;
mod faults;
mod routes;
mod syncs;
mod unreadable;
