//! The chip's side of the socket.

use std::{convert::Infallible, io, os::unix::net::UnixStream, thread};

use attest::{
    Hardware, HardwareError, Identity,
    bus::{self, Launch, Request},
};
use tlog::Hash;

use crate::Chip;

impl Chip {
    /// The hardware that a program with this measurement would find, without launching one. It lets a
    /// test run an enclave's code in its own process.
    pub fn pretend(&self, measurement: Hash, trust: &[u8]) -> Result<Hardware, HardwareError> {
        Hardware::over(self.attach(measurement, trust.to_vec())?)
    }

    /// A socket on which the chip answers for one identity, until its other end is closed.
    pub fn attach(&self, measurement: Hash, trust: Vec<u8>) -> io::Result<UnixStream> {
        let launch = Launch { identity: Identity { measurement, trust: Hash::of(&trust) }, trust };
        let (ours, theirs) = UnixStream::pair()?;
        let chip = self.clone();
        thread::Builder::new().name("chip".to_owned()).spawn(move || chip.answer(&ours, &launch))?;
        Ok(theirs)
    }

    fn answer(&self, socket: &UnixStream, launch: &Launch) -> io::Result<Infallible> {
        bus::send(socket, launch)?;
        loop {
            match bus::receive(socket)? {
                Request::Quote(data) => bus::send(socket, &self.quote(launch.identity, &data))?,
                Request::SealingKey => bus::send(socket, &*self.sealing_key(launch.identity))?,
            }
        }
    }
}
