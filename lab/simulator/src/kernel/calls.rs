//! The table of system calls. One that is not here stops the simulation with its number, so that it can be added.
#![allow(non_upper_case_globals, reason = "the C library's names for the calls")]

use std::{ffi::c_long, mem, time::Duration};

use libc::*;
use rand::Rng;

use super::{
    Ending, Outcome,
    arguments::{Arguments, zeroed},
    descriptors::{self, Object, blocking},
    files, kernel,
    processes::end_this_process,
    threads,
};

/// What monotonic clocks say when the simulation begins.
pub(super) const UPTIME: Duration = Duration::from_secs(1_000_000);

/// What wall clocks say then: noon on 1 January 2030.
const START_TIME: Duration = Duration::from_secs(1_893_499_200);

/// Each call takes this long, so that time passes even for a loop that polls without waiting.
const CALL_TAKES: Duration = Duration::from_nanos(200);

const MOST_DESCRIPTORS: u64 = 4096;
const PR_GET_AUXV: i32 = 0x4155_5856;

/// These change a disk, so a machine may be made to crash just before one. Writes and syncs see to that themselves.
const CHANGE_NAMES: [c_long; 8] =
    [SYS_mkdir, SYS_mkdirat, SYS_rename, SYS_renameat, SYS_renameat2, SYS_rmdir, SYS_unlink, SYS_unlinkat];

pub(super) fn answer(number: c_long, arguments: Arguments) -> Outcome {
    if CHANGE_NAMES.contains(&number) {
        files::crash_point();
    }
    // Logging and reading a clock take no time and leave no mark, so that a replay can log more and be the same run.
    if number == SYS_clock_gettime {
        let time = clock(arguments.int(0));
        arguments.write(1, timespec { tv_sec: time.as_secs() as i64, tv_nsec: time.subsec_nanos().into() });
        return Ok(0);
    }
    if (number, arguments.int(0)) == (SYS_write, STDERR_FILENO) {
        kernel().log(arguments.bytes(1));
        return Ok(arguments.word(2));
    }
    let outcome = (about_threads(number, arguments))
        .or_else(|| about_descriptors(number, arguments).transpose())
        .or_else(|| about_sockets(number, arguments).transpose())
        .or_else(|| about_files(number, arguments).transpose())
        .or_else(|| about_the_process(number, arguments))
        .unwrap_or_else(|| {
            panic!("the simulated kernel lacks system call {number}; add it to kernel/calls.rs")
        });
    let mut kernel = kernel();
    kernel.now += CALL_TAKES;
    let (now, result) = (kernel.now.as_nanos() as u64, outcome.unwrap_or_else(|errno| !errno as usize));
    kernel.add_to_fingerprint(now ^ (number as u64) << 48 ^ (result as u64) << 24);
    outcome
}

fn about_threads(number: c_long, call: Arguments) -> Option<Outcome> {
    match number {
        SYS_futex => return Some(threads::futex(call)),
        SYS_nanosleep => threads::sleep(call.duration(0)?),
        SYS_clock_nanosleep => {
            let since = if call.has(1, TIMER_ABSTIME) { clock(call.int(0)) } else { Duration::ZERO };
            threads::sleep(call.duration(2)?.saturating_sub(since));
        }
        SYS_sched_yield => threads::sleep(CALL_TAKES),
        _ => return None,
    }
    Some(Ok(0))
}

fn clock(id: clockid_t) -> Duration {
    let kernel = kernel();
    match id {
        CLOCK_REALTIME | CLOCK_REALTIME_COARSE => {
            let error_ms = kernel.machines[kernel.current_machine()].clock_error_ms;
            let (time, error) = (START_TIME + kernel.now, Duration::from_millis(error_ms.unsigned_abs()));
            if error_ms < 0 { time - error } else { time + error }
        }
        // Computing takes no simulated time.
        CLOCK_PROCESS_CPUTIME_ID | CLOCK_THREAD_CPUTIME_ID => Duration::ZERO,
        _ => UPTIME + kernel.now,
    }
}

fn about_descriptors(number: c_long, call: Arguments) -> Result<Option<usize>, i32> {
    let descriptor = call.int(0);
    Ok(Some(match number {
        SYS_read => descriptors::read(descriptor, call.buffer(1), false)?,
        SYS_recvfrom => descriptors::read(descriptor, call.buffer(1), call.has(3, MSG_PEEK))?,
        SYS_write | SYS_sendto => descriptors::write(descriptor, call.bytes(1))?,
        SYS_writev => descriptors::write(descriptor, &call.gathered(1))?,
        SYS_sendmsg => descriptors::write(descriptor, &call.message(1))?,
        SYS_close => kernel().close(descriptor)?,
        SYS_dup => kernel().duplicate(descriptor, 0)?,
        SYS_fcntl | SYS_ioctl => {
            let id = kernel().description_of(descriptor)?;
            let set_nonblocking = |value| kernel().descriptions[id].is_nonblocking = value;
            match (number, call.int(1)) {
                (SYS_fcntl, F_DUPFD | F_DUPFD_CLOEXEC) => {
                    return kernel().duplicate(descriptor, call.int(2)).map(Some);
                }
                (SYS_fcntl, F_GETFL) if kernel().descriptions[id].is_nonblocking => {
                    return Ok(Some(O_NONBLOCK as usize));
                }
                (SYS_fcntl, F_SETFL) => set_nonblocking(call.has(2, O_NONBLOCK)),
                (SYS_fcntl, F_GETFL | F_GETFD | F_SETFD) => {}
                (SYS_ioctl, request) if request == FIONBIO as i32 => set_nonblocking(call.read(2) != Some(0)),
                _ => return Err(ENOTTY),
            }
            0
        }
        SYS_eventfd2 => kernel().open_object(Object::Counter(0), call.has(1, EFD_NONBLOCK)),
        SYS_epoll_create1 => kernel().open_object(Object::Poller(Vec::new()), false),
        SYS_epoll_ctl => kernel().epoll_ctl(call)?,
        SYS_epoll_wait | SYS_epoll_pwait => descriptors::epoll_wait(call)?,
        _ => return Ok(None),
    }))
}

fn about_sockets(number: c_long, call: Arguments) -> Result<Option<usize>, i32> {
    let descriptor = call.int(0);
    let socket = || kernel().socket_of(descriptor);
    let port = || call.read(1).map(|address: sockaddr_in| u16::from_be(address.sin_port)).ok_or(EFAULT);
    let give_address = |port: u16| {
        let sin_addr = in_addr { s_addr: INADDR_LOOPBACK.to_be() };
        call.write(
            1,
            sockaddr_in { sin_family: AF_INET as u16, sin_port: port.to_be(), sin_addr, sin_zero: [0; 8] },
        );
        call.write(2, mem::size_of::<sockaddr_in>() as socklen_t);
        0
    };
    let on_socket = |act: &dyn Fn(&mut super::Kernel, usize) -> Outcome| {
        let socket = socket()?;
        blocking(descriptor, |kernel, _| act(kernel, socket))
    };
    Ok(Some(match number {
        SYS_socket => kernel().open_socket(call.has(1, SOCK_NONBLOCK)),
        SYS_socketpair => {
            call.write(3, kernel().open_socket_pair(call.has(1, SOCK_NONBLOCK)));
            0
        }
        SYS_bind => on_socket(&|kernel, socket| kernel.bind(socket, port()?))?,
        SYS_listen => on_socket(&|kernel, socket| kernel.listen(socket))?,
        SYS_shutdown => on_socket(&|kernel, socket| kernel.shut_down(socket))?,
        SYS_connect => on_socket(&|kernel, socket| kernel.connect(socket, port()?))
            .map_err(|errno| if errno == EAGAIN { EINPROGRESS } else { errno })?,
        SYS_accept4 => on_socket(&|kernel, listener| {
            let accepted = kernel.accept(listener, call.has(3, SOCK_NONBLOCK))?;
            give_address(kernel.ports(kernel.socket_of(accepted as i32)?).1.unwrap_or(0));
            Ok(accepted)
        })?,
        SYS_getsockname => on_socket(&|kernel, socket| Ok(give_address(kernel.ports(socket).0)))?,
        SYS_getpeername => on_socket(&|kernel, socket| kernel.ports(socket).1.map(give_address))?,
        SYS_getsockopt => on_socket(&|kernel, socket| {
            let asks_for_the_error = (call.int(1), call.int(2)) == (SOL_SOCKET, SO_ERROR);
            call.write(3, if asks_for_the_error { kernel.take_error(socket) } else { 0 });
            Ok(0)
        })?,
        SYS_setsockopt => socket().map(|_| 0)?,
        _ => return Ok(None),
    }))
}

fn about_files(number: c_long, call: Arguments) -> Result<Option<usize>, i32> {
    let descriptor = call.int(0);
    // Most calls come in two forms: with a path alone, and with a folder's descriptor before the path.
    let alone = |at| (AT_FDCWD, call.text(at));
    let from_folder = |at| (call.int(at), call.text(at + 1));
    let give_status =
        |at, (from, path)| kernel().stat(from, path).map(|status| call.write(at, status)).map(|()| 0);
    let give_space =
        |(from, path)| kernel().statfs(from, path).map(|status| call.write(1, status)).map(|()| 0);
    Ok(Some(match number {
        SYS_open => files::open(AT_FDCWD, call.text(0), call.int(1), call.int(2) as u32)?,
        SYS_openat => files::open(descriptor, call.text(1), call.int(2), call.int(3) as u32)?,
        SYS_pread64 => {
            blocking(descriptor, |kernel, id| kernel.read_file(id, call.buffer(1), Some(call.word(3))))?
        }
        SYS_pwrite64 => files::write(descriptor, call.bytes(1), Some(call.word(3)))?,
        SYS_fsync | SYS_fdatasync => files::sync(descriptor)?,
        SYS_lseek => kernel().seek(descriptor, call.word(1).cast_signed(), call.int(2))?,
        SYS_ftruncate => kernel().set_length(descriptor, call.word(1))?,
        SYS_flock => files::lock(descriptor, call.int(1))?,
        SYS_mkdir => kernel().make_folder(AT_FDCWD, call.text(0), call.int(1) as u32)?,
        SYS_mkdirat => kernel().make_folder(descriptor, call.text(1), call.int(2) as u32)?,
        SYS_unlink | SYS_rmdir => kernel().remove(AT_FDCWD, call.text(0), number == SYS_rmdir)?,
        SYS_unlinkat => kernel().remove(descriptor, call.text(1), call.has(2, AT_REMOVEDIR))?,
        SYS_rename => kernel().rename(alone(0), alone(1), true)?,
        SYS_renameat => kernel().rename(from_folder(0), from_folder(2), true)?,
        SYS_renameat2 => {
            kernel().rename(from_folder(0), from_folder(2), !call.has(4, RENAME_NOREPLACE as i32))?
        }
        SYS_linkat => kernel().link(from_folder(0), from_folder(2))?,
        SYS_chmod => kernel().set_mode(AT_FDCWD, call.text(0), call.int(1) as u32)?,
        SYS_fchmod => kernel().set_mode(descriptor, "", call.int(1) as u32)?,
        SYS_getdents64 => kernel().list(descriptor, call.buffer(1))?,
        SYS_stat | SYS_lstat => give_status(1, alone(0))?,
        SYS_fstat => give_status(1, (descriptor, ""))?,
        SYS_newfstatat => give_status(2, from_folder(0))?,
        SYS_statx if call.word(1) == 0 => return Err(EFAULT),
        SYS_statx => kernel().statx(call)?,
        SYS_statfs => give_space(alone(0))?,
        SYS_fstatfs => give_space((descriptor, ""))?,
        SYS_access => kernel().find(AT_FDCWD, call.text(0)).map(|_| 0)?,
        // There are no symbolic links.
        SYS_readlink => return kernel().find(AT_FDCWD, call.text(0)).and(Err(EINVAL)),
        SYS_chdir => kernel().enter_folder(call.text(0))?,
        SYS_getcwd => kernel().name_working_folder(call.buffer(0))?,
        SYS_fadvise64 if call.int(3) == POSIX_FADV_DONTNEED => files::drop_from_cache(descriptor)?,
        SYS_fadvise64 | SYS_sync_file_range => 0,
        // Callers fall back on reading and writing.
        SYS_copy_file_range | SYS_sendfile | SYS_splice => return Err(ENOSYS),
        _ => return Ok(None),
    }))
}

fn about_the_process(number: c_long, call: Arguments) -> Option<Outcome> {
    let limit = rlimit { rlim_cur: MOST_DESCRIPTORS, rlim_max: MOST_DESCRIPTORS };
    Some(Ok(match number {
        SYS_getrandom => {
            kernel().random.fill_bytes(call.buffer(0));
            call.word(1)
        }
        SYS_exit_group => end_this_process(Ending::Failed(format!("exit status {}", call.int(0)))),
        SYS_tgkill => panic!("the process aborted"),
        SYS_getpid => kernel().current_process() + 1,
        SYS_gettid => kernel().current_thread() + 1,
        SYS_sched_getaffinity => {
            call.write(2, (1u64 << kernel().cores) - 1);
            mem::size_of::<u64>()
        }
        SYS_prlimit64 => {
            call.write(3, limit);
            0
        }
        SYS_getrusage => {
            call.write(1, zeroed::<rusage>());
            0
        }
        SYS_rt_sigaction => {
            // Linux's structure is four words, of which the first is the handler.
            call.write(2, [0usize; 4]);
            if let (SIGTERM, Some(handler)) = (call.int(0), call.read(1)) {
                let process = kernel().current_process();
                kernel().processes[process].on_sigterm = handler;
            }
            0
        }
        // `rustix` would find the real clock here, in the vDSO. This auxiliary vector gives only the size of a page.
        SYS_prctl if call.int(0) == PR_GET_AUXV => {
            let vector = [AT_PAGESZ, 4096, AT_CLKTCK, 100, AT_NULL, 0];
            call.write(1, vector);
            mem::size_of_val(&vector)
        }
        SYS_prctl
        | SYS_rt_sigprocmask
        | SYS_sigaltstack
        | SYS_sched_setaffinity
        | SYS_getpriority
        | SYS_setpriority
        | SYS_mlock
        | SYS_munlock
        | SYS_getuid
        | SYS_geteuid => 0,
        _ => return None,
    }))
}
