//! Reading and writing the memory that a system call points to.

use std::{ffi::CStr, ptr, slice, time::Duration};

/// The six arguments of a system call.
#[derive(Clone, Copy)]
pub(super) struct Arguments([usize; 6]);

impl Arguments {
    /// # Safety
    /// The arguments must be valid for their call, and each must be used only as the type that Linux gives it.
    pub unsafe fn new(words: [usize; 6]) -> Self {
        Self(words)
    }

    pub fn word(&self, at: usize) -> usize {
        self.0[at]
    }

    pub fn int(&self, at: usize) -> i32 {
        self.0[at] as i32
    }

    pub fn has(&self, at: usize, flag: i32) -> bool {
        self.int(at) & flag != 0
    }

    /// What the argument points to, unless it is null.
    pub fn read<T>(&self, at: usize) -> Option<T> {
        // SAFETY: see `new`.
        (self.0[at] != 0).then(|| unsafe { ptr::read_unaligned(self.0[at] as *const T) })
    }

    /// Writes where the argument points, unless it is null.
    pub fn write<T>(&self, at: usize, value: T) {
        self.write_nth(at, 0, value);
    }

    /// Writes one item of the array that the argument points to.
    pub fn write_nth<T>(&self, at: usize, index: usize, value: T) {
        if self.0[at] != 0 {
            // SAFETY: see `new`.
            unsafe { ptr::write_unaligned((self.0[at] as *mut T).add(index), value) }
        }
    }

    pub fn duration(&self, at: usize) -> Option<Duration> {
        self.read(at).map(|time: libc::timespec| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    pub fn text(&self, at: usize) -> &'static str {
        if self.0[at] == 0 {
            return "";
        }
        // SAFETY: see `new`.
        unsafe { CStr::from_ptr(self.0[at] as *const _) }.to_str().expect("paths are UTF-8")
    }

    /// The buffer that the argument points to. Its length is the next argument.
    pub fn buffer(&self, at: usize) -> &'static mut [u8] {
        if self.0[at + 1] == 0 {
            return &mut [];
        }
        // SAFETY: see `new`.
        unsafe { slice::from_raw_parts_mut(self.0[at] as *mut u8, self.0[at + 1]) }
    }

    /// The same, for a buffer that the call only reads.
    pub fn bytes(&self, at: usize) -> &'static [u8] {
        if self.0[at + 1] == 0 {
            return &[];
        }
        // SAFETY: see `new`.
        unsafe { slice::from_raw_parts(self.0[at] as *const u8, self.0[at + 1]) }
    }

    /// The bytes of an array of `iovec`, joined. Its length is the next argument.
    pub fn gathered(&self, at: usize) -> Vec<u8> {
        let part = |index: usize| {
            // SAFETY: see `new`.
            let part = unsafe { *(self.0[at] as *const libc::iovec).add(index) };
            Self([part.iov_base as usize, part.iov_len, 0, 0, 0, 0]).bytes(0)
        };
        (0..self.int(at + 1) as usize).map(part).collect::<Vec<_>>().concat()
    }

    /// The bytes of a `msghdr`, joined.
    pub fn message(&self, at: usize) -> Vec<u8> {
        let message: libc::msghdr = self.read(at).expect("a message is given");
        Self([message.msg_iov as usize, message.msg_iovlen, 0, 0, 0, 0]).gathered(0)
    }
}

/// One of the C library's structures, with every field zero.
pub(super) fn zeroed<T: Copy>() -> T {
    // SAFETY: it is used only for structures of integers and pointers.
    unsafe { std::mem::zeroed() }
}
