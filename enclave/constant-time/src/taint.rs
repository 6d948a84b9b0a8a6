//! Marks for Valgrind's memcheck, which reports every branch and address that follows from "undefined" bytes.
//!
//! Outside Valgrind a mark is five instructions that change nothing, so the shipped build keeps them.

/// The codes of `memcheck.h`.
const MAKE_UNDEFINED: usize = 0x4d43_0001;
const MAKE_DEFINED: usize = 0x4d43_0002;

/// Says that `bytes`, and all that is computed from them, are secret.
#[inline]
pub fn classify(bytes: &mut [u8]) {
    request(MAKE_UNDEFINED, [bytes.as_mut_ptr().expose_provenance(), bytes.len(), 0]);
}

/// The same for bytes that are already in memory and are only read, such as those that came from a disk or a peer.
#[inline]
pub fn classify_shared(bytes: &[u8]) {
    request(MAKE_UNDEFINED, [bytes.as_ptr().expose_provenance(), bytes.len(), 0]);
}

/// Says that the host may learn `value`.
#[inline(always)]
pub fn declassify<T: Copy>(mut value: T) -> T {
    request(MAKE_DEFINED, [(&raw mut value).expose_provenance(), size_of::<T>(), 0]);
    value
}

/// Says that the host may learn `bytes`.
#[inline]
pub fn declassify_bytes(bytes: &mut [u8]) {
    request(MAKE_DEFINED, [bytes.as_mut_ptr().expose_provenance(), bytes.len(), 0]);
}

/// Makes a client request, as `valgrind.h` does. The answer is zero outside Valgrind.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline(always)]
pub(crate) fn request(code: usize, [first, second, third]: [usize; 3]) -> usize {
    let (arguments, mut answer) = ([code, first, second, third, 0, 0], 0);
    // SAFETY: The rotations add up to two whole turns, and the exchange is of a register with itself.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") arguments.as_ptr(), inout("rdx") answer, options(nostack),
        );
    }
    answer
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn request(_code: usize, _arguments: [usize; 3]) -> usize {
    0
}
