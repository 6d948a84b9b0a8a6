//! Opening a port.

use std::{io, net::SocketAddr, os::fd::RawFd};

use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use tokio::net::{TcpListener, TcpSocket, lookup_host};

/// Connections that the kernel may hold for us during a burst. It trims this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

/// Room for twice as many connections as a server takes by default.
const EXPECTED_FILES: usize = 65_536;

/// A port could not be opened.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {cause}{}", advice(.cause))]
pub struct ListenError {
    /// The address asked for.
    pub address: String,
    /// What the system said.
    pub cause: io::Error,
}

/// Listens on `host:port`, even if a process that just died there left connections closing.
pub async fn listen(address: &str) -> Result<TcpListener, ListenError> {
    let bound = async {
        let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
        for candidate in lookup_host(address).await? {
            outcome = bind(candidate);
            // Taking another of the name's addresses would hide a clash, and split its callers.
            if !outcome.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::AddrInUse) {
                break;
            }
        }
        outcome
    };
    bound.await.map_err(|cause| ListenError { address: address.to_owned(), cause })
}

/// Lets this process open as many files and sockets as the system allows, and says how many that is.
/// Every server calls it.
pub fn raise_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this is refused we live within the old limit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let limit =
        getrlimit(Resource::Nofile).current.and_then(|files| files.try_into().ok()).unwrap_or(usize::MAX);
    // The kernel doubles its table of descriptors on demand, and holds up the thread that asked for tens of
    // milliseconds each time. Asking for a high number now gets that over with before anyone is waiting.
    let _ = fcntl_dupfd_cloexec(io::stderr(), limit.min(EXPECTED_FILES).saturating_sub(1) as RawFd);
    limit
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => {
            ". Stop the program that has this port (`ss -ltnp` names it), or choose another port"
        }
        io::ErrorKind::AddrNotAvailable => ". Use one of this machine's own addresses, or 0.0.0.0",
        io::ErrorKind::PermissionDenied => ". Ports below 1024 need privileges: choose a higher one",
        io::ErrorKind::InvalidInput => ". Write it as host:port, such as 127.0.0.1:8080",
        _ => "",
    }
}
