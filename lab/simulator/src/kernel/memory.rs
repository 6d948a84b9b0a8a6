//! An allocator for a process with one real thread. The C library's took a tenth of each run.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr,
};

/// Small blocks are rounded up to a multiple of this, and aligned to it.
const STEP: usize = 16;
const LARGEST_SMALL: usize = 16 << 10;
/// One huge page. A run turns to another process every few microseconds, and so misses the TLB all the time.
const SLAB_BYTES: usize = 2 << 20;

#[global_allocator]
static ALLOCATOR: FreeLists = FreeLists {
    first_free: [const { Cell::new(ptr::null_mut()) }; LARGEST_SMALL / STEP + 1],
    slab: Cell::new((ptr::null_mut(), 0)),
};

struct FreeLists {
    /// By size, in steps. Each free block begins with the address of the next.
    first_free: [Cell<*mut u8>; LARGEST_SMALL / STEP + 1],
    /// What is left of the newest slab.
    slab: Cell<(*mut u8, usize)>,
}

// SAFETY: the simulator replaces `pthread_create`, so it never has a second real thread.
unsafe impl Sync for FreeLists {}

// SAFETY: a block is in one list or with one owner, and is as large and as aligned as any layout that maps to its list.
unsafe impl GlobalAlloc for FreeLists {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout is not empty, and a free block holds an address.
        unsafe {
            let Some(steps) = steps_of(layout) else { return System.alloc(layout) };
            let free = self.first_free[steps].get();
            if !free.is_null() {
                self.first_free[steps].set(*free.cast());
                return free;
            }
            let (block, left) = match self.slab.get() {
                slab @ (_, left) if left >= steps * STEP => slab,
                _ => {
                    let slab = System.alloc(Layout::from_size_align_unchecked(SLAB_BYTES, SLAB_BYTES));
                    libc::madvise(slab.cast(), SLAB_BYTES, libc::MADV_HUGEPAGE);
                    (slab, SLAB_BYTES)
                }
            };
            if !block.is_null() {
                self.slab.set((block.add(steps * STEP), left - steps * STEP));
            }
            block
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`, whose block has room for the zeros.
        unsafe {
            if steps_of(layout).is_none() {
                return System.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block came from `alloc` with this layout.
        unsafe {
            match steps_of(layout) {
                Some(steps) => *block.cast() = self.first_free[steps].replace(block),
                None => System.dealloc(block, layout),
            }
        }
    }
}

fn steps_of(layout: Layout) -> Option<usize> {
    (layout.size() <= LARGEST_SMALL && layout.align() <= STEP).then(|| layout.size().div_ceil(STEP))
}
