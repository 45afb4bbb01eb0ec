//! The one stored, ordered record of the user's writes: the outbox's and the plain ones, waiting or
//! landed. It does no I/O.

mod erased;
mod fates;
pub mod item;
pub mod kinds;
mod list;
mod notes;
pub mod released;
pub mod rules;
#[cfg(test)]
mod tests;

pub(crate) use self::erased::Erased;
pub(crate) use self::fates::Sight;
pub use self::item::{Outgoing, Status};
pub use self::list::OUTBOX_ITEMS_MAX;
pub(crate) use self::list::Record;
