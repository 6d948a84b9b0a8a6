//! Room for many local clusters on one machine at once.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};

use crate::topology::LOCAL_PORT;

const ATTEMPTS: usize = 64;

/// A loopback address that no other cluster is given until this is dropped.
///
/// Linux answers on all of 127.0.0.0/8. With an address of its own, a cluster's ports stay free even while
/// the node that listens on one is down.
#[derive(Debug)]
pub struct Loopback {
    address: Ipv4Addr,
    /// The reservation itself, which ends with this process however that ends.
    _held: TcpListener,
}

impl Loopback {
    /// Finds a free one.
    pub fn reserve() -> Result<Self> {
        let attempt = || {
            let address =
                Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
            TcpListener::bind((address, LOCAL_PORT)).map(|held| Self { address, _held: held })
        };
        (1..ATTEMPTS).fold(attempt(), |outcome, _| outcome.or_else(|_| attempt())).with_context(|| {
            format!("cannot reserve a loopback address; is something listening on 0.0.0.0:{LOCAL_PORT}?")
        })
    }

    /// For [`Topology::local`](crate::Topology::local).
    pub fn address(&self) -> String {
        self.address.to_string()
    }
}
