//! Faults planted on purpose, to show that a checker notices them.

use std::cell::Cell;
use std::sync::Arc;

use crate::{Charge, Group, Phase, View};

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
}

thread_local!(static HERE: Cell<Option<Fault>> = const { Cell::new(None) });

/// Plants a fault, or none, in the servers that run on this thread.
pub fn set(fault: Option<Fault>) {
    HERE.set(fault);
}

pub fn has(fault: Fault) -> bool {
    HERE.get() == Some(fault)
}

pub fn serves_released(charge: &Charge) -> bool {
    has(Fault::ServeAfterRelease) && matches!(charge.phase, Phase::Released { .. })
}

pub fn keeps_copy(charge: &Charge) -> bool {
    serves_released(charge) && matches!(charge.phase, Phase::Released { activated: true, .. })
}

pub(crate) fn leak_retries(view: &mut View, failed: &Group) {
    if has(Fault::FailedImportLeavesRetries)
        && let Some(held) = view.groups.get_mut(&failed.id())
    {
        for (id, leaked) in &failed.streams {
            if let Some(stream) = Arc::make_mut(held).streams.get_mut(id) {
                Arc::make_mut(stream).take_retries(leaked);
            }
        }
    }
}
