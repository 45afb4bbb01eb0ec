//! What release 0.1.0 stored, and how each type becomes today's.
//!
//! BCS is positional, so the types here never change; only their conversions do. A type that they
//! borrow from elsewhere must be copied here before its encoding changes.

mod checkpoint;
mod command;

pub use checkpoint::load;
pub use command::Command;
