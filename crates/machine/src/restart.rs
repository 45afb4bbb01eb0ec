//! After a stop of most replicas, the disks may be an older snapshot's. So each stream
//! [jumps](guildhall_protocol::Jumps) before its next commit.
//!
//! No stream is marked for that, so an idle one costs nothing. Whether one is due follows from its last
//! commit's time, and from the low bits of its last jump, which name the start that it was made for.

use std::collections::BTreeSet;

use guildhall_protocol::limits::{DEADLINE_S_MAX, JUMP_POSITIONS, JUMPS_MAX};
use guildhall_protocol::{Chain, Position, Salt, Tag, Time, hash};
use serde::{Deserialize, Serialize};

use crate::TenureId;
use crate::dating::Dating;
use crate::history::Stream;

/// How many positions a jump may land on.
const CHOICES: u64 = JUMP_POSITIONS.end - JUMP_POSITIONS.start;

/// A log's last such start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    pub(crate) branch: u64,
    pub(crate) term: u64,
    /// The log's, if it had any group.
    pub(crate) time: Option<Time>,
    /// Differs between two starts from one snapshot.
    pub salt: Salt,
    /// A stream that has a later commit has jumped, or is younger.
    pub(crate) until: Time,
    /// The handoffs that were arriving. What is forgotten may be the beginning of their tenures.
    pub(crate) arrivals: BTreeSet<TenureId>,
}

/// A loss `renews` its jumps under the rule for that.
pub(crate) fn can_jump(stream: &Stream, chain: &Chain, renews: bool) -> bool {
    let has_room = || stream.next_position(chain).is_some_and(|it| stream.jumps().has_room_at(it));
    stream.jumps().len() < JUMPS_MAX || renews && has_room()
}

impl Restart {
    /// Whether an entry with this `deadline` could have been committed before the restart.
    pub(crate) fn may_have_forgotten(&self, deadline: Time, dating: &Dating) -> bool {
        self.time.is_some_and(|it| deadline <= dating.date(it).saturating_add(DEADLINE_S_MAX))
    }

    /// Where `stream` must jump to before it takes another commit, if it must.
    pub(crate) fn due_jump(
        &self,
        stream: &Stream,
        chain: &Chain,
        renews: bool,
    ) -> Option<Position> {
        (stream.tip().time() <= self.until).then(|| self.jump_of(stream, chain, renews))?
    }

    /// Where it would, unless it has jumped for this restart, or can no more.
    pub(crate) fn jump_of(&self, stream: &Stream, chain: &Chain, renews: bool) -> Option<Position> {
        can_jump(stream, chain, renews).then_some(())?;
        let drawn = hash(Tag::Server, &("jump", self.salt, stream.tip().stream()));
        let mark = u64::from_le_bytes(std::array::from_fn(|at| drawn.0[at])) % CHOICES;
        let least = stream.next_position(chain)? + JUMP_POSITIONS.start;
        let has_jumped = stream.jumps().last().is_some_and(|it| it.position % CHOICES == mark);
        (!has_jumped).then(|| least + mark.wrapping_sub(least) % CHOICES)
    }
}
