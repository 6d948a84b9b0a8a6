//! Reaching a machine that has changed its address.
//!
//! Configurations keep the address that a machine first had. Like `/etc/hosts`, a file on each machine says where
//! to dial in its place, and is read at each dial. So a move needs no restart, and no quorum.

use std::{fs::File, io, path::PathBuf, sync::OnceLock};

use tokio::net::TcpStream;

/// In a machine's folder. Each line is an old `host:port`, a space, and the new one.
pub const MOVES_FILE: &str = "moves.txt";
const MAX_MOVES_BYTES: u64 = 1 << 20;

static MOVES: OnceLock<PathBuf> = OnceLock::new();

/// From now on, this process heeds the [`MOVES_FILE`] of its working folder, whenever there is one.
pub fn heed_moves() {
    MOVES.get_or_init(|| MOVES_FILE.into());
}

/// Dials `address`, or the place that it has moved to.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    TcpStream::connect(whereabouts(address)).await
}

/// `address`, or the place that it has moved to.
pub fn whereabouts(address: &str) -> String {
    let read = |path| io::read_to_string(io::Read::take(File::open(path)?, MAX_MOVES_BYTES));
    let moves = MOVES.get().and_then(|path| read(path).ok()).unwrap_or_default();
    let moved = moves.lines().filter_map(|line| line.split_once(' ')).find(|(old, _)| *old == address);
    moved.map_or(address, |(_, new)| new).to_owned()
}
