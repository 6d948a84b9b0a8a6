//! Dialling as a crowd does, from many addresses.
//!
//! One address has some 28,000 ports. Once half are taken or lingering, each `connect` searches them all, and the
//! phones that pile up during an outage then keep every core in the kernel long after it has ended.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use tokio::net::{TcpSocket, TcpStream};

/// Connects to `address`, which is `host:port`. On loopback, it does so from one of 250 addresses.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    match address.parse() {
        Ok(SocketAddr::V4(peer)) if peer.ip().is_loopback() => {
            let socket = TcpSocket::new_v4()?;
            socket.bind((Ipv4Addr::new(127, 0, 1, rand::random_range(1..=250)), 0).into())?;
            socket.connect(peer.into()).await
        }
        _ => TcpStream::connect(address).await,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test]
    async fn phones_come_from_many_addresses() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sources = BTreeSet::new();
        for _ in 0..20 {
            let _phone = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
            sources.insert(listener.accept().await.unwrap().1.ip());
        }
        assert!(sources.len() > 1);
    }
}
