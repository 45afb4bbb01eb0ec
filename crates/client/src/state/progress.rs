//! How far one stream has been handed to the application, and the rules that move it.
//! `docs/spec/protocol.md` has them, and `vectors/cursors.json` holds both clients to them.

use std::ops::Range;

use guildhall_protocol::{Numbering, TailMode};

/// A place in one stream. Only delivery moves it, so it stays before what a light tail skips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The first commit that was not delivered. A full session starts here.
    pub commits: u64,
    /// Every message and purge before this was delivered. Never less than `commits`.
    pub messages: u64,
}

impl Cursor {
    /// With everything before `next` delivered, and nothing from there on.
    pub fn at(next: u64) -> Self {
        Self { commits: next, messages: next }
    }

    /// With nothing delivered from `position` on.
    pub fn capped(self, position: u64) -> Self {
        self.map(|next| next.min(position))
    }

    /// With everything before `position` passed over.
    pub(crate) fn raised(self, position: u64) -> Self {
        self.map(|next| next.max(position))
    }

    /// One from outside, made to keep the order of its two fields.
    pub(crate) fn sane(self) -> Self {
        Self { commits: self.commits.min(self.messages), ..self }
    }

    /// Where a session in `mode` starts.
    pub(crate) fn start(self, mode: TailMode) -> u64 {
        if mode == TailMode::Full { self.commits } else { self.messages }
    }

    /// Past `positions`, which are what a session in `mode` has of `range`. See [`guildhall_protocol::Jumps::index_of`].
    pub(crate) fn after(
        self,
        mode: TailMode,
        Range { start, end }: Range<u64>,
        positions: impl Iterator<Item = u64> + Clone,
        index_of: impl Fn(u64) -> u64,
    ) -> Self {
        // A loss slot or a jump follows the commit before it, although their positions are far apart.
        let is_next = |position, next| position == next || index_of(position) == index_of(next);
        let unbroken_from = |first| {
            positions.clone().fold(first, |next, it| if is_next(it, next) { it + 1 } else { next })
        };
        match mode {
            TailMode::Full => Self { commits: end, messages: end.max(self.messages) },
            TailMode::Messages if self.commits < self.messages => Self { messages: end, ..self },
            TailMode::Messages => Self { commits: unbroken_from(start), messages: end },
            TailMode::Heads => {
                let commits = unbroken_from(self.commits);
                Self { commits, messages: unbroken_from(self.messages).max(commits) }
            }
        }
    }

    /// Whether the step to `after` delivers a commit. It leaves out the messages and purges, which
    /// are counted, that came before, and whatever a cursor cannot record.
    pub(crate) fn delivers(self, after: Self, position: u64, is_counted: bool) -> bool {
        match is_counted {
            true => position < after.messages && !(self.commits..self.messages).contains(&position),
            false => position < after.commits,
        }
    }

    /// With all that either has delivered.
    fn furthest(self, other: Self) -> Self {
        Self {
            commits: self.commits.max(other.commits),
            messages: self.messages.max(other.messages),
        }
    }

    fn map(self, change: impl Fn(u64) -> u64) -> Self {
        Self { commits: change(self.commits), messages: change(self.messages) }
    }
}

/// The mode by which a snapshot's page moves a cursor. Any page has every message, and what the very
/// first screen skips is no more owed than what lies before it.
pub(crate) fn page_mode(mode: TailMode, is_resumed: bool) -> TailMode {
    if is_resumed && mode != TailMode::Full { TailMode::Messages } else { TailMode::Full }
}

/// What has been delivered of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    Unread,
    At(Cursor),
    /// The user's removal was told. If they return, the stream goes on from here.
    Left(Cursor),
}

impl Progress {
    /// With nothing delivered from `position` on.
    pub fn capped(self, position: u64) -> Self {
        self.map(|next| next.min(position))
    }

    /// With only messages and purges delivered from `position` on.
    pub fn owing(mut self, position: u64) -> Self {
        if let Self::At(cursor) | Self::Left(cursor) = &mut self {
            cursor.commits = cursor.commits.min(position);
        }
        self
    }

    /// With each position in a hole moved on to the commit after that.
    pub fn renumbered(self, numbering: &Numbering) -> Self {
        self.map(|next| numbering.position(numbering.index(next)))
    }

    fn map(self, change: impl Fn(u64) -> u64) -> Self {
        match self {
            Self::Unread => self,
            Self::At(cursor) => Self::At(cursor.map(change)),
            Self::Left(cursor) => Self::Left(cursor.map(change)),
        }
    }

    /// What two readers come to that have each gone their own way from `base`: the furthest, unless
    /// only one has moved, or this one has stepped back.
    pub fn merged(self, base: Self, theirs: Self) -> Self {
        match self {
            ours if ours == base => theirs,
            ours if theirs == base || ours.is_behind(base) => ours,
            ours => ours.furthest(theirs),
        }
    }

    fn is_behind(self, base: Self) -> bool {
        match (self.position(), base.position()) {
            (Some(ours), Some(base)) => ours.furthest(base) != ours,
            // A stream that was left may have been forgotten for want of room.
            (None, _) => matches!(base, Self::At(_)),
            (_, None) => false,
        }
    }

    pub fn position(self) -> Option<Cursor> {
        match self {
            Self::Unread => None,
            Self::At(cursor) | Self::Left(cursor) => Some(cursor),
        }
    }

    /// With all that either has delivered. Only a cursor that is past a removal outlasts it.
    fn furthest(self, other: Self) -> Self {
        match (self, other) {
            (Self::Unread, it) | (it, Self::Unread) => it,
            (Self::At(one), Self::At(other)) => Self::At(one.furthest(other)),
            (Self::Left(one), Self::Left(other)) => Self::Left(one.furthest(other)),
            (Self::At(cursor), Self::Left(left)) | (Self::Left(left), Self::At(cursor)) => {
                let both = cursor.furthest(left);
                if cursor.messages > left.messages { Self::At(both) } else { Self::Left(both) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_str, from_value};

    use super::*;

    fn cases(kind: &str) -> Vec<Value> {
        let vectors: Value = from_str(include_str!("../../../../vectors/cursors.json")).unwrap();
        vectors[kind].as_array().unwrap().clone()
    }

    fn cursor(value: &Value) -> Cursor {
        let [commits, messages] = from_value(value.clone()).unwrap();
        Cursor { commits, messages }
    }

    fn progress(value: &Value) -> Progress {
        match value.get("left") {
            Some(left) => Progress::Left(cursor(left)),
            None if value.is_null() => Progress::Unread,
            None => Progress::At(cursor(value)),
        }
    }

    #[test]
    fn cursors_step_as_the_vectors_say() {
        for case in cases("steps") {
            let numbers = |name: &str| from_value::<Vec<u64>>(case[name].clone()).unwrap();
            let [range, has, counted] = ["range", "has", "counted"].map(numbers);
            let (before, mode) = (cursor(&case["before"]), from_value(case["mode"].clone()));
            let jumps: Option<guildhall_protocol::Jumps> =
                from_value(case["jumps"].clone()).unwrap();
            let (jumps, range) = (jumps.unwrap_or_default(), range[0]..range[1]);
            let after =
                before.after(mode.unwrap(), range, has.iter().copied(), |it| jumps.index_of(it));
            let is_due = |it: &u64| before.delivers(after, *it, counted.contains(it));
            let found = (after, Vec::from_iter(has.into_iter().filter(is_due)));
            assert_eq!(found, (cursor(&case["after"]), numbers("delivered")), "{}", case["name"]);
        }
    }

    #[test]
    fn cursors_merge_as_the_vectors_say() {
        for case in cases("merges") {
            let [base, ours, theirs, merged] =
                ["base", "ours", "theirs", "merged"].map(|name| progress(&case[name]));
            assert_eq!(ours.merged(base, theirs), merged, "{}", case["name"]);
        }
    }

    #[test]
    fn with_no_base_the_order_and_the_repeats_of_merges_do_not_matter() {
        let cursors = (0..4)
            .flat_map(|messages| (0..=messages).map(move |commits| Cursor { commits, messages }));
        let all = Vec::from_iter(
            cursors.flat_map(|it| [Progress::At(it), Progress::Left(it)]).chain([Progress::Unread]),
        );
        for (&one, &other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            let both = one.merged(Progress::Unread, other);
            assert_eq!(both, other.merged(Progress::Unread, one));
            assert_eq!(both, both.merged(Progress::Unread, other));
        }
    }
}
