//! Which part of a stream a page is to hold.

use serde::{Deserialize, Serialize};

use crate::Positions;
use crate::limits::{PAGE_OTHERS_MAX, PAGE_SLOTS_MAX};

/// A page reaches its window's near end, and may stop short of the far one.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Window {
    /// Up to `count` slots, forwards.
    From { start: u64, count: u32 },
    /// Up to `count` slots, backwards.
    Before { end: u64, count: u32 },
    /// The first `count` messages in `start..end`, with the purges and changes of settings among
    /// them. The page [skips](crate::Skip) the rest, but for its first and last slot.
    MessagesFrom { start: u64, end: u64, count: u32 },
    /// The same for the last `count`. Its reader holds nothing older, so it needs only the purges of
    /// the slots that it has.
    MessagesBefore { start: u64, end: u64, count: u32 },
}

impl Window {
    /// No slots.
    pub const NONE: Self = Self::newest(0);

    /// The newest `count` slots.
    pub const fn newest(count: u32) -> Self {
        Self::Before { end: u64::MAX, count }
    }

    /// The newest `count` messages.
    pub const fn newest_messages(count: u32) -> Self {
        Self::MessagesBefore { start: 0, end: u64::MAX, count }
    }

    /// Whether its near end is its start.
    pub fn is_forwards(self) -> bool {
        matches!(self, Self::From { .. } | Self::MessagesFrom { .. })
    }

    /// Whether it counts messages, so that its page may have skips.
    pub fn skips(self) -> bool {
        matches!(self, Self::MessagesFrom { .. } | Self::MessagesBefore { .. })
    }

    /// Whether those skips may pass over purges.
    pub fn skips_purges(self) -> bool {
        matches!(self, Self::MessagesBefore { .. })
    }

    /// How many slots or messages it asks for.
    pub fn count(mut self) -> u32 {
        *self.count_mut()
    }

    /// The same window for another number.
    pub fn with_count(mut self, count: u32) -> Self {
        *self.count_mut() = count;
        self
    }

    fn count_mut(&mut self) -> &mut u32 {
        let (Self::From { count, .. }
        | Self::Before { count, .. }
        | Self::MessagesFrom { count, .. }
        | Self::MessagesBefore { count, .. }) = self;
        count
    }

    /// With each of its bounds put through `change`.
    pub fn map(self, change: impl Fn(u64) -> u64) -> Self {
        match self {
            Self::From { start, count } => Self::From { start: change(start), count },
            Self::Before { end, count } => Self::Before { end: change(end), count },
            Self::MessagesFrom { start, end, count } => {
                Self::MessagesFrom { start: change(start), end: change(end), count }
            }
            Self::MessagesBefore { start, end, count } => {
                Self::MessagesBefore { start: change(start), end: change(end), count }
            }
        }
    }

    /// The positions that its page lies in, of those that are `readable`.
    pub fn within(self, readable: Positions) -> Positions {
        let clamp = |position: u64| position.max(readable.start).min(readable.end);
        let most = u64::from(self.count().min(PAGE_SLOTS_MAX));
        match self.map(clamp) {
            Self::From { start, .. } | Self::MessagesFrom { start, count: 0, .. } => {
                start..clamp(start + most)
            }
            Self::Before { end, .. } | Self::MessagesBefore { end, count: 0, .. } => {
                clamp(end.saturating_sub(most))..end
            }
            Self::MessagesFrom { start, end, .. } | Self::MessagesBefore { start, end, .. } => {
                start..end.max(start)
            }
        }
    }

    /// What is left of its count after so many `slots`, of which so many are `messages`. Other
    /// commits do not use up a count of messages, but they cannot come without end either. Where
    /// purges [may be skipped](Self::skips_purges), they are not among `slots`.
    pub fn left_after(self, slots: usize, messages: usize) -> u32 {
        let count = self.count().min(PAGE_SLOTS_MAX) as usize;
        let left = match self.skips() {
            false => count.saturating_sub(slots),
            true if slots - messages >= count + PAGE_OTHERS_MAX => 0,
            true => count.saturating_sub(messages),
        };
        left as u32
    }
}
