//! Gives each simulated thread its own thread-local variables.
//!
//! On x86-64 the `fs` register points at the C library's record of the thread, and the thread-local variables of the
//! program and its libraries lie just below that record. A simulated thread gets a copy of all this, in which the
//! program's own variables are reset. The C library's variables are left as they were, so it goes on seeing one thread.

use std::{
    alloc::{Layout, alloc},
    arch::asm,
    ffi::{c_int, c_void},
    slice,
};

use anyhow::{Context, Result, ensure};

/// The strictest alignment that a thread-local variable may have.
const ALIGNMENT: usize = 256;

/// The record holds its own address at these offsets.
const SELF_POINTERS: [usize; 2] = [0, 16];

/// The bit of `AT_HWCAP2` which says that a program may set `fs` itself.
const FSGSBASE: u64 = 2;

/// What every new thread's copy begins as.
pub(super) struct Template {
    bytes: Vec<u8>,
    /// Where in `bytes` the thread's record is.
    record_at: usize,
}

/// The thread-local variables of the program or of one library.
struct Block {
    address: usize,
    length: usize,
    initial_bytes: &'static [u8],
}

impl Template {
    pub fn of_this_thread() -> Result<Self> {
        // SAFETY: the C library exports the size of its record for debuggers. The record and the blocks below it are
        // one allocation, and the rounding stays within its first page.
        unsafe {
            ensure!(
                libc::getauxval(libc::AT_HWCAP2) & FSGSBASE != 0,
                "this processor or kernel lacks FSGSBASE"
            );
            let size = libc::dlsym(libc::RTLD_DEFAULT, c"_thread_db_sizeof_pthread".as_ptr()).cast::<u32>();
            let record_bytes = *size.as_ref().context("the simulator needs glibc 2.34 or later")? as usize;

            let mut blocks: Vec<Block> = Vec::new();
            libc::dl_iterate_phdr(Some(note_block), (&raw mut blocks).cast());
            let lowest =
                blocks.iter().map(|block| block.address).min().context("no thread-local variables")?;
            let record_at = (current() - lowest).next_multiple_of(ALIGNMENT);
            let start = current() - record_at;

            let mut bytes = slice::from_raw_parts(start as *const u8, record_at + record_bytes).to_vec();
            let program = &blocks[0];
            let variables = &mut bytes[program.address - start..][..program.length];
            variables.fill(0);
            variables[..program.initial_bytes.len()].copy_from_slice(program.initial_bytes);
            Ok(Self { bytes, record_at })
        }
    }

    /// Makes a copy, and returns the value of `fs` that selects it. The copy is never freed, since a lock that all
    /// processes share may still point into it.
    pub fn copy(&self) -> usize {
        // SAFETY: the allocation is as long as the bytes, and holds the record.
        unsafe {
            let start = alloc(Layout::from_size_align(self.bytes.len(), ALIGNMENT).expect("it is small"));
            start.copy_from(self.bytes.as_ptr(), self.bytes.len());
            let record = start as usize + self.record_at;
            SELF_POINTERS.iter().for_each(|offset| *((record + offset) as *mut usize) = record);
            record
        }
    }
}

/// Runs `work` with the thread-local variables at `record`, which came from [`Template::copy`].
pub(super) fn using<T>(record: usize, work: impl FnOnce() -> T) -> T {
    let before = current();
    // SAFETY: the copy has the layout of the original, and lasts for ever.
    unsafe { asm!("wrfsbase {}", in(reg) record) };
    let result = work();
    // SAFETY: this puts back what was there.
    unsafe { asm!("wrfsbase {}", in(reg) before) };
    result
}

fn current() -> usize {
    let record;
    // SAFETY: the record begins with its own address.
    unsafe { asm!("mov {}, fs:0", out(reg) record) };
    record
}

/// Called for the program, and then for each library.
unsafe extern "C" fn note_block(module: *mut libc::dl_phdr_info, _: usize, blocks: *mut c_void) -> c_int {
    // SAFETY: the loader describes a module that is mapped, and `blocks` is the vector that we passed.
    unsafe {
        let module = &*module;
        let headers = slice::from_raw_parts(module.dlpi_phdr, module.dlpi_phnum.into());
        let header = headers.iter().find(|header| header.p_type == libc::PT_TLS);
        if let Some(header) = header.filter(|_| !module.dlpi_tls_data.is_null()) {
            let initial = (module.dlpi_addr + header.p_vaddr) as *const u8;
            (*blocks.cast::<Vec<Block>>()).push(Block {
                address: module.dlpi_tls_data as usize,
                length: header.p_memsz as usize,
                initial_bytes: slice::from_raw_parts(initial, header.p_filesz as usize),
            });
        }
    }
    0
}
