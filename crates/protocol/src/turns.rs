//! Turns, by which a late entry about a user's own place never undoes a later one.
//!
//! A user's turn in a stream counts their admissions, their removals and their changes of name or
//! home. An entry that would be one of those names the turn that it was signed for, and is refused
//! at any other. So of all that a user has signed for one turn at most one lands, whatever the
//! clocks say and however long a relay keeps the rest.
//!
//! A circle's creation may name the tenure that is to commit it. Any other entry may name the group's
//! epoch, which ends with each declared loss.

use serde::{Deserialize, Serialize};

use crate::{Chain, Content, Entry, FORMAT_3, Keys, MapValue, PublicKey, State};

/// No user ever has this turn, so an entry with it only asks for theirs.
pub const NO_TURN: u32 = u32::MAX;

/// What is kept for good of a user who has been removed, or has changed their name or home. It
/// follows from the stream's entries, and no root covers it, so nobody can list it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turns {
    /// All in format 3 but the admission of a present stay, so that a first join needs no row.
    pub past: u32,
    /// The position of their first admission, in any format.
    pub first_joined: u64,
    /// Their keys, while they have no row in the roster.
    pub keys: Keys,
    /// How many certificates have been committed since they last had one.
    pub certificates: u8,
}

impl Content {
    /// Whether it changes its author's own place, and so names their turn.
    pub fn takes_turn(&self) -> bool {
        self.is_entrance() || self.changes_profile() || *self == Self::Leave
    }

    /// The turn that it takes in a user's first stay, before any change of name or home.
    pub fn first_turn(&self) -> Option<u32> {
        self.takes_turn().then_some(u32::from(!self.is_entrance()))
    }

    pub(crate) fn is_entrance(&self) -> bool {
        matches!(self, Self::Join { .. } | Self::Accept)
    }
}

impl Entry {
    /// The [epoch](Chain::epoch) that it is signed for. No other takes it, so it cannot land ahead
    /// of an earlier entry that a loss has taken without its author knowing.
    pub fn epoch(&self) -> Option<u32> {
        self.annex.turn.filter(|_| !self.content.takes_turn() && self.first_tenure().is_none())
    }

    /// The only tenure that takes this creation, but for a later one that begins with a loss. A circle's
    /// id covers it, so it shows that no earlier tenure has had the circle, whatever any date says.
    pub fn first_tenure(&self) -> Option<u32> {
        let is_creation = matches!(self.content, Content::Create { .. });
        self.annex.turn.filter(|_| is_creation && self.version >= crate::FORMAT_4)
    }
}

impl Chain {
    /// Names the tenures since the last loss, by the record that began the first of them. Rival
    /// branches may share a loss number, but not this.
    pub fn epoch(&self) -> u32 {
        let first = self.tenures().partition_point(|it| it.loss < self.current().loss);
        let [a, b, c, d, ..] = self.tenures()[first].record.0;
        u32::from_be_bytes([a, b, c, d])
    }
}

impl State {
    /// See the module.
    pub fn turn(&self, user: &PublicKey) -> u32 {
        let past = self.turns.get(user).map_or(0, |turns| turns.past);
        past + u32::from(self.roster.contains(user))
    }

    /// Counts `entry`, which is allowed, before it changes the roster.
    pub(crate) fn count_turns(&mut self, entry: &Entry) {
        let (user, count) = match entry.removes() {
            Some(user) if entry.version < FORMAT_3 => (user, 0),
            Some(user) => (user, 2),
            None if entry.version >= FORMAT_3 && entry.content.changes_profile() => {
                (entry.author, 1)
            }
            None => return,
        };
        let Some(member) = self.roster.get(&user) else { return };
        let (past, first_joined) =
            self.turns.get(&user).map_or((0, member.joined), |it| (it.past, it.first_joined));
        let past = past.saturating_add(count).min(NO_TURN - 2);
        self.turns
            .insert(user, Turns { past, first_joined, keys: self.keys(&user), certificates: 0 });
    }

    /// Completes a state that was stored before there were turns. It is given its whole stream, in order.
    pub(crate) fn recall_stay(&mut self, entry: &Entry, position: u64) {
        if let Some(user) = entry.admits()
            && self.roster.get(&user).is_none_or(|member| member.joined != position)
            && self.turns.get(&user).is_none()
        {
            self.turns.insert(user, Turns { first_joined: position, ..Turns::default() });
        }
    }
}

impl MapValue for Turns {}
