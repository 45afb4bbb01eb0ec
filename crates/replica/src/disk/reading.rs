//! How much room one replica has, and what follows from all such readings.

use serde::{Deserialize, Serialize};

use super::volumes::LOW_RESERVES;

/// Room is scarce, and groups have shares of it, once it is under this part of what is held.
pub const SCARCE_DIVISOR: i64 = 3;

/// One replica's tightest volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Reading {
    /// What would be free once all that is applied had been stored.
    pub slack_bytes: i64,
    pub reserve_bytes: i64,
    /// What the stores would then hold.
    pub held_bytes: i64,
    /// What is set aside so that every member can leave.
    pub leaves_bytes: i64,
    /// The slack and the reserve of the volume for history, if that is another.
    pub sealed: Option<(i64, i64)>,
}

/// What is known of a fellow replica's room.
#[derive(Clone, Copy, Debug, Default)]
pub enum Peer {
    /// No replica is known to be low, so nobody has asked.
    #[default]
    Unasked,
    Silent,
    Heard(Reading),
}

impl Peer {
    pub(crate) fn map(self, change: impl Fn(Reading) -> Reading) -> Self {
        if let Self::Heard(reading) = self { Self::Heard(change(reading)) } else { self }
    }
}

/// One log's present voters. No commit waits for a learner, so its room helps nobody.
pub struct Voters {
    pub others: Vec<Peer>,
    /// Whether this replica is one of them.
    pub has_own: bool,
    /// So many must have room. It does not fall when some are voted out.
    pub majority: usize,
}

/// How far a kind of request may fill the disk.
#[derive(Clone, Copy, Debug)]
pub enum Floor {
    /// A copy stops short of the reserve, so that the groups already here never notice it.
    Copies,
    Additions,
    Members,
    Leaves,
    Moderators,
}

impl Reading {
    pub(crate) fn room(self, floor: Floor) -> i64 {
        let (quarters, set_aside) = match floor {
            Floor::Copies => (5, self.leaves_bytes),
            Floor::Additions => (4, self.leaves_bytes),
            Floor::Members => (3, self.leaves_bytes),
            Floor::Leaves => (3, 0),
            Floor::Moderators => (2, 0),
        };
        self.slack_bytes - self.reserve_bytes / 4 * quarters - set_aside
    }

    /// The same of the volume that history goes to.
    pub(crate) fn for_history(self) -> Self {
        let Some((slack_bytes, reserve_bytes)) = self.sealed else { return self };
        Self { slack_bytes, reserve_bytes, sealed: None, ..self }
    }

    /// Whether the server, or a group's share of it, may soon be full.
    pub(crate) fn is_low(self) -> bool {
        let history = self.for_history();
        self.slack_bytes - self.leaves_bytes < LOW_RESERVES * self.reserve_bytes
            || history.slack_bytes - self.leaves_bytes
                < LOW_RESERVES * history.reserve_bytes + self.held_bytes / SCARCE_DIVISOR
    }

    /// After more commands, each of which is written twice: to the log, and to the store.
    pub(crate) fn after(self, applied_bytes: u64) -> Self {
        let bytes = applied_bytes as i64;
        Self {
            slack_bytes: self.slack_bytes - 2 * bytes,
            held_bytes: self.held_bytes + bytes,
            sealed: self.sealed.map(|(slack, reserve)| (slack - bytes, reserve)),
            ..self
        }
    }

    /// The room that a quorum of `voters` has above `floor`. This replica is not among them unless
    /// it votes, and stands in for those that have not been asked.
    pub(crate) fn quorum_room(self, voters: &Voters, floor: Floor) -> i64 {
        let own = self.room(floor);
        let rooms = voters.others.iter().filter_map(|peer| match peer {
            Peer::Unasked => Some(own),
            Peer::Silent => None,
            Peer::Heard(reading) => Some(reading.room(floor)),
        });
        let mut rooms = Vec::from_iter(rooms.chain(voters.has_own.then_some(own)));
        rooms.sort_unstable();
        rooms.get(rooms.len().saturating_sub(voters.majority)).copied().unwrap_or(own)
    }

    /// Whether this replica should leave a log to its other `voters`: holding what they hold would
    /// take half of its reserve, and a majority is clearly better off.
    pub(crate) fn should_sit_out(self, voters: &Voters) -> bool {
        let heard = |peer: &Peer| if let Peer::Heard(it) = peer { Some(*it) } else { None };
        let mut others = Vec::from_iter(voters.others.iter().filter_map(heard));
        others.sort_by_key(|it| std::cmp::Reverse(it.slack_bytes));
        // The last two of the roomiest majority.
        let Some([.., one, other]) = others.get(..voters.majority) else {
            return false;
        };
        let is_short = |[own, one, other]: [Self; 3], lacking_bytes: i64| {
            let caught_up = own.slack_bytes - lacking_bytes;
            caught_up < own.reserve_bytes / 2
                && caught_up + own.reserve_bytes / 4 < one.slack_bytes.min(other.slack_bytes)
        };
        let all = [self, *one, *other];
        let lacking_bytes = one.held_bytes.min(other.held_bytes) - self.held_bytes;
        is_short(all.map(Self::for_history), lacking_bytes)
            || self.sealed.is_some() && is_short(all, 0)
    }
}
