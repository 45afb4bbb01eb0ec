//! Tells the process's hook for panics which ones [are caught](crate::Undo).

use std::cell::Cell;

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Whether a panic on this thread will be caught, and must be left to unwind.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Runs `job` with that answer for [`is_panic_contained`].
pub(crate) fn marked<T>(is_contained: bool, job: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_CONTAINED.set(self.0);
        }
    }
    let _restore = Restore(IS_CONTAINED.replace(is_contained));
    job()
}
