//! Opening a TCP connection. Every server's outgoing connections begin here.

use std::io;

use tokio::net::{TcpStream, ToSocketAddrs};

/// Connects to `host:port`. If a name's first address is silent, the next is tried beside it (RFC 8305). The caller bounds
/// the time.
pub async fn dial(address: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let socket = happy_eyeballs::tokio::connect(address).await?;
    // Dialling a closed local port can, rarely, pick that very port to dial from. Keeping such a
    // socket would stop the port's server from starting.
    if socket.local_addr()? == socket.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    socket.set_nodelay(true)?;
    Ok(socket)
}
