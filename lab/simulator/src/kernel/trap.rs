//! How a system call reaches the simulated kernel instead of the real one.
//!
//! Linux's *syscall user dispatch* (see `man 2 prctl`) turns every system call of this thread into a signal, whose
//! handler answers it. No call can escape that. A signal costs microseconds, so this file also defines the C library's
//! busiest functions, which the linker then prefers to the library's own. Both ways lead to [`calls::answer`].

use std::{
    arch::asm,
    ffi::{c_int, c_long, c_void},
    io, mem, ptr,
    sync::atomic::{AtomicU8, Ordering::SeqCst},
};

use anyhow::{Context, Result};

use super::{arguments::Arguments, calls};

const PR_SET_SYSCALL_USER_DISPATCH: c_long = 59;
const PR_SYS_DISPATCH_ON: usize = 1;

/// Linux reads this at each system call, to learn whether to trap it.
static SELECTOR: AtomicU8 = AtomicU8::new(ALLOW);
const ALLOW: u8 = 0;
const TRAP: u8 = 1;

/// The C library's code for returning from a signal is no longer than this.
const RESTORER_BYTES: usize = 16;

/// A simulated thread that spins without a system call is never interrupted. Linux ends the simulation after this.
const MOST_CPU_S: u64 = 600;

/// From now on, this thread's system calls are simulated.
pub(super) fn trap_system_calls() -> Result<()> {
    // SAFETY: the structure is plain data, and the handler has the signature that `SA_SIGINFO` calls for.
    let restorer = unsafe {
        // Freed memory is kept, since giving it back and touching it again is most of what allocation would cost.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, c_int::MAX);
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);

        libc::setrlimit(libc::RLIMIT_CPU, &libc::rlimit { rlim_cur: MOST_CPU_S, rlim_max: MOST_CPU_S + 1 });

        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_system_call as *const () as usize;
        // A simulated thread waits inside the handler, so others must be able to enter it meanwhile.
        action.sa_flags = libc::SA_SIGINFO | libc::SA_NODEFER;
        libc::sigaction(libc::SIGSYS, &action, ptr::null_mut());
        libc::sigaction(libc::SIGSYS, ptr::null(), &mut action);
        action.sa_restorer.context("the C library does not say how signals return")? as usize
    };
    // Returning from the handler is itself a system call, and the only one that is exempt.
    let arguments = [PR_SET_SYSCALL_USER_DISPATCH as usize, PR_SYS_DISPATCH_ON, restorer, RESTORER_BYTES];
    let [a, b, c, d] = arguments;
    // SAFETY: the selector is static.
    let status = unsafe { real_call(libc::SYS_prctl, [a, b, c, d, SELECTOR.as_ptr() as usize, 0]) };
    if status < 0 {
        let cause = io::Error::from_raw_os_error(-status as i32);
        return Err(cause).context("cannot trap system calls, which takes Linux 5.11");
    }
    SELECTOR.store(TRAP, SeqCst);
    Ok(())
}

/// Writes to the real standard output.
pub fn print(text: &str) {
    let mut rest = text.as_bytes();
    while !rest.is_empty() {
        // SAFETY: the call only reads `rest`.
        let written = unsafe { real_call(libc::SYS_write, [1, rest.as_ptr() as usize, rest.len(), 0, 0, 0]) };
        let Ok(written) = usize::try_from(written) else { return };
        rest = &rest[written..];
    }
}

/// Ends the real process.
pub fn exit(status: u8) -> ! {
    // SAFETY: the call takes no pointer.
    unsafe { real_call(libc::SYS_exit_group, [status.into(), 0, 0, 0, 0, 0]) };
    unreachable!("the process has ended")
}

/// Makes a call to the real kernel.
///
/// # Safety
/// The arguments must be valid for that call.
unsafe fn real_call(number: c_long, [a, b, c, d, e, f]: [usize; 6]) -> isize {
    let before = SELECTOR.swap(ALLOW, SeqCst);
    let mut result = number as isize;
    // SAFETY: this is Linux's calling convention, and the caller vouches for the arguments.
    unsafe {
        asm!(
            "syscall",
            inout("rax") result,
            in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
            out("rcx") _, out("r11") _,
        );
    }
    SELECTOR.store(before, SeqCst);
    result
}

/// Answers a call as Linux would, with a negative `errno` if it fails.
///
/// # Safety
/// The arguments must be valid for that call.
unsafe fn system_call(number: c_long, words: [usize; 6]) -> isize {
    use libc::{SYS_brk, SYS_madvise, SYS_mmap, SYS_mprotect, SYS_mremap, SYS_munmap};
    // Memory is real. The simulated kernel allocates too, so these calls must not touch it.
    let is_for_memory = [SYS_brk, SYS_madvise, SYS_mprotect, SYS_mremap, SYS_munmap].contains(&number)
        || (number == SYS_mmap && words[3] as c_int & libc::MAP_ANONYMOUS != 0);
    // SAFETY: the caller vouches for the arguments.
    unsafe {
        if is_for_memory || SELECTOR.load(SeqCst) == ALLOW {
            return real_call(number, words);
        }
        calls::answer(number, Arguments::new(words)).map_or_else(|errno| -errno as isize, usize::cast_signed)
    }
}

extern "C" fn on_system_call(_signal: c_int, _info: *mut libc::siginfo_t, context: *mut c_void) {
    use libc::{REG_R8, REG_R9, REG_R10, REG_RAX, REG_RDI, REG_RDX, REG_RSI};
    // SAFETY: Linux passes the registers of the interrupted call, which it would otherwise have acted on itself.
    unsafe {
        let registers = &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs;
        let words =
            [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9].map(|at| registers[at as usize] as usize);
        registers[REG_RAX as usize] = system_call(registers[REG_RAX as usize], words) as i64;
    }
}

/// The same as [`system_call`], but it fails as the C library does: with -1, and the cause in `errno`.
///
/// # Safety
/// The arguments must be valid for that call.
unsafe fn library_call(number: c_long, words: [usize; 6]) -> isize {
    // SAFETY: the caller vouches for the arguments, and `errno` is this thread's own.
    unsafe {
        let result = system_call(number, words);
        if !(-4095..0).contains(&result) {
            return result;
        }
        *libc::__errno_location() = -result as c_int;
    }
    -1
}

/// Defines functions of the C library that pass their arguments straight to one system call.
macro_rules! shortcuts {
    ($($name:ident($($argument:ident),*) => $number:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: usize),*) -> isize {
            let (given, mut words) = ([$($argument),*], [0; 6]);
            words[..given.len()].copy_from_slice(&given);
            // SAFETY: the function asks of its caller what the system call does.
            unsafe { library_call(libc::$number, words) }
        }
    )*};
}

shortcuts! {
    // The library answers these two without a system call, so they would not be trapped.
    clock_gettime(clock, time) => SYS_clock_gettime;
    getrandom(buffer, length, flags) => SYS_getrandom;

    accept4(descriptor, address, length, flags) => SYS_accept4;
    close(descriptor) => SYS_close;
    connect(descriptor, address, length) => SYS_connect;
    epoll_ctl(descriptor, operation, watched, event) => SYS_epoll_ctl;
    epoll_wait(descriptor, events, capacity, timeout) => SYS_epoll_wait;
    fcntl(descriptor, command, value) => SYS_fcntl;
    fdatasync(descriptor) => SYS_fdatasync;
    fsync(descriptor) => SYS_fsync;
    getpeername(descriptor, address, length) => SYS_getpeername;
    getsockname(descriptor, address, length) => SYS_getsockname;
    getsockopt(descriptor, level, option, value, length) => SYS_getsockopt;
    open64(path, flags, mode) => SYS_open;
    pread64(descriptor, buffer, length, offset) => SYS_pread64;
    pwrite64(descriptor, buffer, length, offset) => SYS_pwrite64;
    read(descriptor, buffer, length) => SYS_read;
    recv(descriptor, buffer, length, flags) => SYS_recvfrom;
    send(descriptor, buffer, length, flags) => SYS_sendto;
    sendmsg(descriptor, message, flags) => SYS_sendmsg;
    setsockopt(descriptor, level, option, value, length) => SYS_setsockopt;
    socket(family, kind, protocol) => SYS_socket;
    statx(folder, path, flags, mask, status) => SYS_statx;
    write(descriptor, buffer, length) => SYS_write;
    writev(descriptor, slices, count) => SYS_writev;
}

/// Rust waits on futexes through this.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
) -> isize {
    // SAFETY: the function asks of its caller what the system call does.
    unsafe { library_call(number, [a, b, c, d, e, f]) }
}
