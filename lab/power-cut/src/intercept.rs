//! Having the kernel hand us a program's syncs or reads, with a seccomp filter (see `man 2 seccomp_unotify`).
//!
//! A filter needs no privilege, and outlives `exec`. So it also reaches an aggregator, whose chip starts it with an
//! empty environment precisely so that no library can be preloaded into it.
#![allow(unsafe_code)]

use std::{
    fs::File,
    io,
    mem::{offset_of, zeroed},
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    path::Path,
    sync::mpsc,
    thread,
};

use libc::{seccomp_data, seccomp_notif, seccomp_notif_resp, sock_filter, sock_fprog};

/// What the program that made the call is told.
pub enum Reply {
    Success,
    Failure,
    NoSpace,
    Never,
    /// The kernel makes the call after all.
    AsUsual,
}

/// From now on `sync` is called in place of each `fsync` and `fdatasync` of this thread and of all that it starts.
pub fn syncs_of_this_thread(sync: impl Fn(File) -> io::Result<Reply> + Send + 'static) -> io::Result<()> {
    calls_of_this_thread(&[libc::SYS_fsync, libc::SYS_fdatasync], move |descriptor, _| {
        // This fails if the program has just been killed, and then nobody reads the reply.
        File::open(descriptor).and_then(&sync).unwrap_or(Reply::Failure)
    })
}

/// From now on, in this thread and all that it starts, the byte of `file` at `offset` cannot be read. A `pread` that covers it gives
/// `EIO`, and so does any `read` of the file. That is what ext4 does with a block whose write has failed.
pub fn fail_reads_of_this_thread(file: &Path, offset: u64) -> io::Result<()> {
    fail_reads_of_this_thread_while(file, move |range| range.contains(&offset))
}

/// The same, for each read of which `fails` says so. It is given the range of a `pread`, and for a `read` the whole file.
pub fn fail_reads_of_this_thread_while(
    file: &Path,
    fails: impl Fn(std::ops::Range<u64>) -> bool + Send + 'static,
) -> io::Result<()> {
    let file = file.canonicalize()?;
    calls_of_this_thread(&[libc::SYS_read, libc::SYS_pread64], move |descriptor, call| {
        let [_, _, count, at, ..] = call.args;
        let range = if i64::from(call.nr) == libc::SYS_read { 0..u64::MAX } else { at..at + count };
        if fails(range) && descriptor.read_link().is_ok_and(|it| it == file) {
            Reply::Failure
        } else {
            Reply::AsUsual
        }
    })
}

/// From now on, in this thread and all that it starts, a write to a file in `folder` gives `ENOSPC` whenever `is_full` says so.
pub fn fill_disk_of_this_thread(
    folder: &Path,
    is_full: impl Fn() -> bool + Send + 'static,
) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    calls_of_this_thread(&[libc::SYS_write, libc::SYS_pwrite64], move |descriptor, _| {
        let is_inside = descriptor.read_link().is_ok_and(|it| it.starts_with(&folder));
        if is_inside && is_full() { Reply::NoSpace } else { Reply::AsUsual }
    })
}

/// Does `work` on a new thread, which waits for `allow` before each call that opens, changes or syncs a file or folder. If that says no,
/// the call gives `EIO` and does nothing. So to refuse all calls from one on leaves the files as a kill would. Syncs are left out, for speed.
///
/// `allow` is told whether the call is `fallocate`.
pub fn step_through<T: Send>(
    work: impl FnOnce() -> T + Send,
    allow: impl Fn(bool) -> bool + Send + 'static,
) -> io::Result<T> {
    use libc::*;
    let syncs = [SYS_fsync, SYS_fdatasync];
    let calls = [
        &syncs[..],
        &[SYS_openat, SYS_write, SYS_pwrite64, SYS_ftruncate, SYS_fallocate, SYS_fchmodat],
        &[SYS_mkdirat, SYS_linkat, SYS_symlinkat, SYS_unlinkat, SYS_renameat2],
        #[cfg(target_arch = "x86_64")]
        &[SYS_symlink],
        #[cfg(target_arch = "x86_64")]
        &[SYS_open, SYS_chmod, SYS_mkdir, SYS_link, SYS_unlink, SYS_rmdir, SYS_rename, SYS_renameat],
    ];
    let answer = move |_: &Path, call: &seccomp_data| match i64::from(call.nr) {
        call if !allow(call == SYS_fallocate) => Reply::Failure,
        call if syncs.contains(&call) => Reply::Success,
        _ => Reply::AsUsual,
    };
    let stepped = || calls_of_this_thread(&calls.concat(), answer).map(|()| work());
    thread::scope(|scope| scope.spawn(stepped).join()).unwrap_or_else(|it| std::panic::resume_unwind(it))
}

/// `answer` is given a link to the call's file, and the call.
fn calls_of_this_thread(
    calls: &[i64],
    answer: impl Fn(&Path, &seccomp_data) -> Reply + Send + 'static,
) -> io::Result<()> {
    // The server is started first. If it inherited the filter, the filter would never be out of use.
    let (hand_over, listener) = mpsc::channel();
    thread::Builder::new().name("disk".into()).spawn(move || {
        let Ok(listener) = listener.recv() else { return };
        while let Some(request) = next_request(&listener) {
            let descriptor = format!("/proc/{}/fd/{}", request.pid, request.data.args[0]);
            reply(&listener, &request, answer(descriptor.as_ref(), &request.data));
        }
    })?;
    hand_over.send(install_filter(calls)?).map_err(io::Error::other)
}

fn install_filter(calls: &[i64]) -> io::Result<OwnedFd> {
    let step = |code: u32, k: u32, jt: u8, jf: u8| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset as u32, 0, 0);
    let skip = |k: i64, if_equal, if_not| step(libc::BPF_JMP | libc::BPF_JEQ, k as u32, if_equal, if_not);
    let decide = |action: u32| step(libc::BPF_RET, action, 0, 0);
    let mut steps = vec![load(offset_of!(seccomp_data, nr))];
    steps.extend(calls.iter().flat_map(|call| [skip(*call, 0, 1), decide(libc::SECCOMP_RET_USER_NOTIF)]));
    steps.extend([
        // An aggregator makes itself undumpable, which would hide its files from any user but root. Skip that call.
        skip(libc::SYS_prctl, 0, 3),
        load(offset_of!(seccomp_data, args)),
        skip(libc::PR_SET_DUMPABLE.into(), 0, 1),
        decide(libc::SECCOMP_RET_ERRNO),
        decide(libc::SECCOMP_RET_ALLOW),
    ]);
    let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: `program` and its steps outlive the calls, and the descriptor that comes back is new and ours alone.
    unsafe {
        if libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 {
            let listener = libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program);
            if listener >= 0 {
                return Ok(OwnedFd::from_raw_fd(listener as i32));
            }
        }
    }
    let cause = io::Error::last_os_error();
    Err(io::Error::new(cause.kind(), format!("cannot intercept syncs, which takes Linux 5.11: {cause}")))
}

/// Waits for a call. `None` means that every thread which had the filter has ended.
fn next_request(listener: &OwnedFd) -> Option<seccomp_notif> {
    loop {
        let mut waiting = libc::pollfd { fd: listener.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: each call writes only to the structure that it is given. The kernel wants the request zeroed.
        unsafe {
            let mut request: seccomp_notif = zeroed();
            libc::poll(&mut waiting, 1, -1);
            if waiting.revents & libc::POLLHUP != 0 {
                return None;
            }
            let is_ready = waiting.revents & libc::POLLIN != 0;
            if is_ready && libc::ioctl(waiting.fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut request) == 0 {
                return Some(request);
            }
        }
    }
}

fn reply(listener: &OwnedFd, request: &seccomp_notif, reply: Reply) {
    let (error, flags) = match reply {
        Reply::Success => (0, 0),
        Reply::Failure => (-libc::EIO, 0),
        Reply::NoSpace => (-libc::ENOSPC, 0),
        Reply::AsUsual => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
        Reply::Never => return,
    };
    let response = seccomp_notif_resp { id: request.id, val: 0, error, flags };
    // SAFETY: the call only reads `response`. It fails if a signal interrupted the sync, which is then asked again.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) };
}
