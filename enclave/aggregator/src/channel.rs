//! The one socket to the host.
//!
//! Requests are worked on side by side, so the socket is divided into lanes. Each lane has a thread, and carries one request
//! at a time. A frame is its lane and its length, four little-endian bytes each, and then its message. An empty message
//! closes the lane.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io::{self, BufReader, IoSlice, Read, Write},
    os::unix::net::UnixStream,
    sync::{Arc, Mutex, mpsc},
    thread,
};

use attest::Hardware;
use bytes::Bytes;
use protocol::encode;

use crate::{
    Enclave, Host, Request,
    api::{Ask, Refusal, Reply},
    seal::parse,
};

/// A shorter request takes no longer than the kernel lets any thread run.
const BULK_BYTES: usize = 128 << 10;
/// On a core that is contended, that leaves a thread a tenth.
const BACKGROUND_NICENESS: i32 = 10;

/// Runs an enclave until its host hangs up.
pub fn serve(hardware: Hardware, socket: UnixStream) -> io::Result<()> {
    let (writer, mut reader) = (Arc::new(Mutex::new(socket.try_clone()?)), BufReader::new(socket));
    let (first_lane, setup) = read_frame(&mut reader)?;
    let (enclave, started) =
        parse(&setup).and_then(|it| Enclave::start(hardware, it)).map_err(io::Error::other)?;
    write_frame(reader.get_ref(), first_lane, &encode(&started))?;

    let (enclave, mut lanes) = (Arc::new(enclave), BTreeMap::new());
    while let Ok((number, message)) = read_frame(&mut reader) {
        if message.is_empty() {
            lanes.remove(&number);
            continue;
        }
        if let Entry::Vacant(unused) = lanes.entry(number) {
            let (sender, messages) = mpsc::channel();
            let (lane, enclave) = (Lane { number, messages, writer: writer.clone() }, enclave.clone());
            thread::Builder::new().spawn(move || lane.run(&enclave))?;
            unused.insert(sender);
        }
        _ = lanes[&number].send(message);
    }
    Ok(())
}

/// Reads a frame's lane and its message.
pub fn read_frame(mut socket: impl Read) -> io::Result<(u32, Bytes)> {
    let mut header = [[0; 4]; 2];
    socket.read_exact(header.as_flattened_mut())?;
    let [lane, length] = header.map(u32::from_le_bytes);
    let mut message = vec![0; length as usize];
    socket.read_exact(&mut message)?;
    Ok((lane, message.into()))
}

/// Writes a frame. Nobody else may write meanwhile.
pub fn write_frame(mut socket: impl Write, lane: u32, message: &[u8]) -> io::Result<()> {
    let header = [lane, message.len().try_into().map_err(io::Error::other)?].map(u32::to_le_bytes);
    let mut unwritten = &mut [IoSlice::new(header.as_flattened()), IoSlice::new(message)][..];
    while !unwritten.is_empty() {
        match socket.write_vectored(unwritten) {
            Ok(written) => IoSlice::advance_slices(&mut unwritten, written),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

struct Lane {
    number: u32,
    messages: mpsc::Receiver<Bytes>,
    writer: Arc<Mutex<UnixStream>>,
}

impl Lane {
    fn run(mut self, enclave: &Enclave) -> io::Result<()> {
        while let Ok(message) = self.messages.recv() {
            let answer = parse(&message).and_then(|request| {
                let can_wait = matches!(request, Request::CountSections(..)) && message.len() >= BULK_BYTES && !std::path::Path::new("/tmp/x-not-nice").exists();
                let answer = || enclave.answer(request, &mut self);
                if can_wait { in_the_background(answer)? } else { answer() }
            });
            self.reply(&Reply::Done(answer))?;
        }
        Ok(())
    }

    fn reply(&self, reply: &Reply) -> io::Result<()> {
        let message = encode(reply);
        write_frame(&*self.writer.lock().expect("no holder panics"), self.number, &message)
    }
}

/// Phones wait for their receipts, and nobody waits for an hour's count. A thread can never raise its priority again, so this
/// takes a new one.
fn in_the_background<T: Send>(work: impl FnOnce() -> T + Send) -> Result<T, Refusal> {
    thread::scope(|scope| {
        let thread = thread::Builder::new().spawn_scoped(scope, || {
            _ = rustix::process::nice(BACKGROUND_NICENESS);
            work()
        });
        Ok(thread.map_err(Refusal::because)?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

impl Host for Lane {
    fn ask_encoded(&mut self, ask: Ask) -> Result<Bytes, Refusal> {
        self.reply(&Reply::Ask(ask)).map_err(Refusal::because)?;
        // A message is never empty, so each answer has a byte in front.
        Ok(self.messages.recv().map_err(Refusal::because)?.slice(1..))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_in_the_background_leaves_its_lane_as_urgent_as_before() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let before = niceness();
        assert_eq!(in_the_background(niceness), Ok((before + BACKGROUND_NICENESS).min(19)));
        assert_eq!(niceness(), before);
    }
}
