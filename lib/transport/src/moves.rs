//! Reaching a machine that has changed its address.
//!
//! Configurations keep the address that a machine first had. Like `/etc/hosts`, a file on each machine says where
//! to dial in its place, and is read at each dial. So a move needs no restart, and no quorum.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
    sync::{Mutex, OnceLock},
};

use tokio::net::TcpStream;

/// In a machine's folder. Each line is an old `host:port`, a space, and the new one or [`WRITTEN_OFF`].
pub const MOVES_FILE: &str = "moves.txt";
/// Says that the machine at an address was declared lost, and has not been replaced. It is still dialled there.
pub const WRITTEN_OFF: &str = "lost";

/// The last usable file, and whether a later read has failed.
static HEEDED: OnceLock<Mutex<(Whereabouts, bool)>> = OnceLock::new();

/// From now on, this process heeds the [`MOVES_FILE`] of its working folder, whenever there is one.
pub fn heed_moves() {
    HEEDED.get_or_init(Mutex::default);
}

/// Dials `address`, or the place that it has moved to.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    crate::dial(whereabouts(address)).await
}

/// `address`, or the place that it has moved to.
pub fn whereabouts(address: &str) -> String {
    Whereabouts::read().of(address).to_owned()
}

/// The [`MOVES_FILE`], as it was at one moment.
#[derive(Clone, Default)]
pub struct Whereabouts(Vec<(String, String)>);

impl Whereabouts {
    /// It is empty if there is none to heed. While the file cannot be used, it is as it last could be.
    pub fn read() -> Self {
        let Some(last) = HEEDED.get() else { return Self::default() };
        let read = Self::load(Path::new(MOVES_FILE));
        let (usable, is_failing) = &mut *last.lock().expect("no holder panics");
        match (std::mem::replace(is_failing, read.is_err()), read) {
            (_, Ok(read)) => *usable = read,
            (false, Err(why)) => {
                tracing::error!("cannot use {MOVES_FILE}, and goes by what it held before: {why}")
            }
            (true, Err(_)) => {}
        }
        usable.clone()
    }

    /// Reads any such file. Only one that does not exist counts as empty.
    pub fn load(path: &Path) -> io::Result<Self> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text?.replace('\u{feff}', ""),
        };
        let is_address =
            |text: &str| text.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        let mut moves = Vec::new();
        for (number, line) in (1..).zip(text.lines()) {
            match Vec::from_iter(line.split_whitespace().take_while(|word| !word.starts_with('#')))[..] {
                [] => {}
                [old, new] if is_address(old) && (is_address(new) || new == WRITTEN_OFF) => {
                    moves.push((old.to_owned(), new.to_owned()));
                }
                _ => {
                    return Err(io::Error::other(format!(
                        "line {number} is not an old `host:port` and a new one"
                    )));
                }
            }
        }
        Ok(Self(moves))
    }

    /// Each old address, with the new one or [`WRITTEN_OFF`].
    pub fn lines(&self) -> &[(String, String)] {
        &self.0
    }

    fn of<'a>(&'a self, address: &'a str) -> &'a str {
        self.0.iter().find(|(old, new)| old == address && new != WRITTEN_OFF).map_or(address, |(_, new)| new)
    }
}
