//! The program's allocator: mimalloc, by its plain entry points where they align well enough.
//!
//! The `mimalloc` crate always calls the aligned ones. In mimalloc 3 those take a slow path, and a
//! larger block, for most sizes that are not a power of two (`journal/decisions/the-cost-of-a-join.md`).

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};

use libmimalloc_sys as mi;

/// Every block of mimalloc's is a whole number of words, and begins at one.
const PLAIN_ALIGNMENT: usize = size_of::<usize>();

/// Runs before `main`, by when Rust has already allocated.
#[cfg(target_os = "linux")]
#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = fit_data_limit;

/// mimalloc sets aside over twice what is in use, all of which Linux's limit on data counts. Under a
/// tight one it takes each page from the system as that fills.
#[cfg(target_os = "linux")]
extern "C" fn fit_data_limit() {
    /// `mi_option_disallow_arena_alloc` and `mi_option_page_commit_on_demand`.
    const OPTIONS: [mi::mi_option_t; 2] = [26, 40];
    if guildhall_host::tight_data_limit_bytes().is_some() {
        for option in OPTIONS {
            // SAFETY: it stores one word, and there is no other thread yet.
            unsafe { mi::mi_option_set_default(option, 1) }
        }
    }
}

/// See the module.
pub struct Allocator;

// SAFETY: each call returns null or a block of at least the size and alignment asked for, which
// stays valid until it is passed to `mi_free` or reallocated, from any thread.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match layout.align() {
            ..=PLAIN_ALIGNMENT => unsafe { mi::mi_malloc(layout.size()) }.cast(),
            alignment => unsafe { mi::mi_malloc_aligned(layout.size(), alignment) }.cast(),
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { mi::mi_zalloc_aligned(layout.size(), layout.align()) }.cast()
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { mi::mi_realloc_aligned(block.cast(), size, layout.align()) }.cast()
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        unsafe { mi::mi_free(block.cast()) }
    }
}
