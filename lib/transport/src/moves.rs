//! Reaching a machine that has changed its address.
//!
//! Configurations keep the address that a machine first had. Like `/etc/hosts`, a file on each machine says where
//! to dial in its place, and is read at each dial. So a move needs no restart, and no quorum.

use std::{fs::File, io, path::PathBuf, sync::OnceLock};

use tokio::net::TcpStream;

/// In a machine's folder. Each line is an old `host:port`, a space, and the new one or [`WRITTEN_OFF`].
pub const MOVES_FILE: &str = "moves.txt";
/// Says that the machine at an address was declared lost, and has not been replaced. It is still dialled there.
pub const WRITTEN_OFF: &str = "lost";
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
    Whereabouts::read().of(address).to_owned()
}

/// The [`MOVES_FILE`], as it was at one moment.
pub struct Whereabouts(String);

impl Whereabouts {
    /// It is empty if there is none to heed.
    pub fn read() -> Self {
        let read = |path| io::read_to_string(io::Read::take(File::open(path)?, MAX_MOVES_BYTES));
        Self(MOVES.get().and_then(|path| read(path).ok()).unwrap_or_default())
    }

    /// Whether the machine that is dialled for `address` was declared lost.
    pub fn is_written_off(&self, address: &str) -> bool {
        self.lines().any(|line| line == (self.of(address), WRITTEN_OFF))
    }

    fn of<'a>(&'a self, address: &'a str) -> &'a str {
        self.lines().find(|(old, new)| *old == address && *new != WRITTEN_OFF).map_or(address, |(_, new)| new)
    }

    fn lines(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.lines().filter_map(|line| line.split_once(' '))
    }
}
