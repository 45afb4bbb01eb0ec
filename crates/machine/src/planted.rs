//! Faults planted on purpose, to show that a checker notices them.

use std::cell::Cell;

/// A way to sign heads that are not the group's, or to leak.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A snapshot takes each stream's head from a view of its own.
    HeadsStreamByStream,
    /// A server that has released a group keeps its copy, and goes on answering from it.
    ServeAfterRelease,
    /// An import that fails leaves its entries in the retry index of a copy that is ready.
    FailedImportLeavesRetries,
    /// A home takes a user's signed request from anyone, without its secret.
    HomeSkipsSecret,
    /// A home leaves the user's signature for the authority to check.
    HomeSkipsSignature,
    /// An authority answers a request that was meant for a rival tenure of the same number.
    TenureByNumber,
    /// An authority signs a refusal of an ask whose signature is bad.
    RefuseSpoiltSignature,
    /// A replica that has once started takes no note of later restarts.
    StartOnlyOnce,
    /// A removal from the group panics between that commit and those in the circles.
    PanicInRemoval,
}

thread_local!(static HERE: Cell<Option<Fault>> = const { Cell::new(None) });

/// Plants a fault, or none, in the servers that run on this thread.
pub fn set(fault: Option<Fault>) {
    HERE.set(fault);
}

pub fn has(fault: Fault) -> bool {
    HERE.get() == Some(fault)
}
