//! Which commits a light reader passes over.

use crate::{RootChange, Slot, TailMode, decode};

impl Slot {
    /// Whether it changes the settings.
    pub fn changes_settings(&self) -> bool {
        matches!(self.changes().first(), Some(RootChange::Settings(_)))
    }

    /// The lightest mode whose readers are sent a well-formed encoded slot.
    pub fn lightest_mode(encoded: &[u8]) -> TailMode {
        if Self::message_time(encoded).is_some() {
            return TailMode::Messages;
        }
        match Self::plain_time(encoded).is_none().then(|| decode::<Self>(encoded)) {
            Some(Ok(slot)) if slot.changes_settings() => TailMode::Heads,
            Some(Ok(slot)) if slot.entry().is_some_and(|it| it.content.class().is_counted()) => {
                TailMode::Messages
            }
            _ => TailMode::Full,
        }
    }

    /// Whether readers of messages pass over it.
    pub fn is_skippable(encoded: &[u8]) -> bool {
        Self::lightest_mode(encoded) == TailMode::Full
    }
}
