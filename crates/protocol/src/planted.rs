//! Faults planted on purpose, to show that a checker notices them.

use std::cell::Cell;

/// A way to accept what is false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// What a page withholds is not held against the signed statement.
    PagesUnsigned,
    /// A seal is believed without the commit that it names.
    SealOnAnyTree,
    /// A held id is looked for in the tree, but the leaves before it are not held to it.
    HeadOnAnyPast,
    /// The heads of a stream that the reader is said to have left are given up.
    ForgetStreamsLeft,
    /// A rival branch of the chain is taken for a lie of whoever shows it.
    OneBranch,
    /// No rival branch stops a server.
    NobodyYields,
    /// A purge, an expiry or a floor is believed without its warrant.
    NoWarrants,
    /// A skip is believed whatever its count of messages.
    SkipsUncounted,
}

thread_local!(static HERE: Cell<Option<Fault>> = const { Cell::new(None) });

/// Plants a fault, or none, in the verifiers that run on this thread.
pub fn set(fault: Option<Fault>) {
    HERE.set(fault);
}

/// Whether `fault` is planted on this thread.
pub fn has(fault: Fault) -> bool {
    HERE.get() == Some(fault)
}
