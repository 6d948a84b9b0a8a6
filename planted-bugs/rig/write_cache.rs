//! A disk cache that dies with its process, so that a kill loses unsynced writes as a power cut would.
//!
//! It replaces two functions of the C library, the two that the write-ahead log calls. It is linked in because a
//! chip empties the environment, `LD_PRELOAD` included.
#![allow(unsafe_code)]

use std::{
    fs::File,
    io::{Seek, SeekFrom, Write},
    os::fd::{BorrowedFd, RawFd},
    slice,
    sync::Mutex,
    thread::sleep,
    time::Duration,
};

/// A slow disk, so that a power cut under load mostly comes in the middle of a sync.
const SYNC_TAKES: Duration = Duration::from_millis(60);

struct Unsynced {
    descriptor: RawFd,
    /// Keeps the write going to the right file, should the descriptor be closed and reused.
    file: File,
    offset: u64,
    bytes: Vec<u8>,
}

static CACHE: Mutex<Vec<Unsynced>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: RawFd, bytes: *const u8, length: usize, offset: u64) -> isize {
    // SAFETY: the caller passes `length` readable bytes.
    let bytes = unsafe { slice::from_raw_parts(bytes, length) }.to_vec();
    CACHE.lock().unwrap().push(Unsynced { descriptor, file: duplicate(descriptor), offset, bytes });
    length as isize
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: RawFd) -> i32 {
    sleep(SYNC_TAKES);
    for mut write in CACHE.lock().unwrap().extract_if(.., |write| write.descriptor == descriptor) {
        write.file.seek(SeekFrom::Start(write.offset)).unwrap();
        write.file.write_all(&write.bytes).unwrap();
    }
    // What the kernel holds survives a kill. A real sync would only add time in which nothing is at risk.
    0
}

fn duplicate(descriptor: RawFd) -> File {
    // SAFETY: the caller of either function keeps the descriptor open during the call.
    unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned().unwrap().into()
}
