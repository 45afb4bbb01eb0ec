//! A fault planted on purpose, to show that a checker notices it.

use std::cell::Cell;

/// A way to accept what is false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// What a page withholds is not held against the signed statement.
    PagesUnsigned,
}

thread_local!(static HERE: Cell<Option<Fault>> = const { Cell::new(None) });

/// Plants a fault, or none, in the verifiers that run on this thread.
pub fn set(fault: Option<Fault>) {
    HERE.set(fault);
}

pub(super) fn has(fault: Fault) -> bool {
    HERE.get() == Some(fault)
}
