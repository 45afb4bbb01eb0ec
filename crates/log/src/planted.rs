//! Faults planted on purpose, to show that a checker notices them.

use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering};

/// A way to lose acknowledged commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A leader applies and acknowledges what only its own disk holds.
    AcknowledgeBeforeQuorum = 1,
    /// A starting replica trusts its own disk, and asks nobody.
    SkipStartRule = 2,
}

thread_local!(static HERE: Cell<Option<Fault>> = const { Cell::new(None) });
static EVERYWHERE: AtomicU8 = AtomicU8::new(0);

/// Plants a fault, or none, in the logs that run on this thread. Other tests stay unharmed.
pub fn set(fault: Option<Fault>) {
    HERE.set(fault);
}

/// Plants a fault, or none, in every log of this process.
pub fn set_everywhere(fault: Option<Fault>) {
    EVERYWHERE.store(fault.map_or(0, |fault| fault as u8), Ordering::Relaxed);
}

pub(crate) fn has(fault: Fault) -> bool {
    HERE.get() == Some(fault) || EVERYWHERE.load(Ordering::Relaxed) == fault as u8
}
