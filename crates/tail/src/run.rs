//! The parts of a batch, which differ in who is sent them.

use guildhall_protocol::{Positions, Slots, TailMode};

/// What a commit is to readers. Each is sent one kind and all that follow it here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// Joins, above all.
    Other,
    /// A relay must see it, to end its user's tails there.
    Removal,
    /// A message or a purge.
    Counted,
    /// A change of settings, or its purge. With those a relay need not know the settings.
    Settings,
}

impl From<TailMode> for Kind {
    fn from(mode: TailMode) -> Self {
        match mode {
            TailMode::Full => Self::Other,
            TailMode::Messages => Self::Counted,
            TailMode::Heads => Self::Settings,
        }
    }
}

/// Consecutive commits of one kind. A removal is one by itself.
#[derive(Clone)]
pub(crate) struct Run {
    pub positions: Positions,
    pub kind: Kind,
    /// `None` if only their ids are known, which only [`Kind::Other`] can come to.
    pub slots: Option<Slots>,
}

impl Run {
    pub fn count(&self) -> u64 {
        self.positions.end - self.positions.start
    }

    /// Its part among `bounds`, if it has any.
    pub fn within(&self, bounds: &Positions) -> Option<Self> {
        let Positions { start, end } = self.positions;
        let positions = start.max(bounds.start)..end.min(bounds.end);
        let count = positions.end.checked_sub(positions.start).filter(|count| *count > 0)?;
        let cut = |slots: &Slots| match count == self.count() {
            true => slots.clone(),
            false => slots.slice(positions.start - start, count),
        };
        Some(Self { slots: self.slots.as_ref().map(cut), positions, kind: self.kind })
    }
}
