//! Who a log's replicas are, as the log itself records it.
//!
//! The operator gives the *plan*: each member, and what it is meant to be. The leader brings the
//! *voters* into line with that, and with who answers: see `steward`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::position::{Position, count_through};

/// Replicas have numbers below this.
pub const REPLICAS_MAX: usize = 16;

/// What later releases add to a structure, by tag. A reader keeps those that it does not know.
pub type Extensions = BTreeMap<u16, Vec<u8>>;

/// The tag of a membership whose one voter has had fellows.
const BEREFT: u16 = 1;
/// That of one whose voters have been spread over zones, and whose plan keeps them so.
const ZONED: u16 = 2;
/// The set of commands of the first release whose leaders keep each commit in two zones.
const ZONED_SET: u32 = 3;

/// What a member is meant to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// It votes whenever it answers and has caught up.
    #[default]
    Voter,
    /// It holds everything and serves callers, but no commit waits for it.
    Learner,
    /// It goes once the other voters are in place.
    Leaving,
}

/// One replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Where its fellows call it.
    pub address: String,
    /// What fails together with it.
    pub zone: Option<String>,
    /// What it is meant to be.
    pub duty: Duty,
    /// The newest set of commands that it last said it can apply, or 0 if it has not said.
    pub command_set: u32,
    /// It has been a voter, so its disk is empty only by a fault.
    pub(crate) has_voted: bool,
    pub(crate) extensions: Extensions,
}

impl Member {
    /// As an operator describes it.
    pub fn new(address: impl Into<String>, zone: Option<String>, duty: Duty) -> Self {
        Self { address: address.into(), zone, duty, ..Self::default() }
    }
}

/// Replicas by their numbers.
pub type Members = BTreeMap<usize, Member>;

/// Voters at these addresses, numbered from 0, in no zone.
pub fn voters_at(addresses: impl IntoIterator<Item = impl Into<String>>) -> Members {
    addresses
        .into_iter()
        .map(|address| Member::new(address, None, Duty::Voter))
        .enumerate()
        .collect()
}

/// The numbers of those that are meant to vote.
pub fn planned_voters(members: &Members) -> BTreeSet<usize> {
    members.iter().filter(|(_, it)| it.duty == Duty::Voter).map(|(number, _)| *number).collect()
}

/// The operator's wish. Of two, the higher revision stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Counted from 1.
    pub revision: u64,
    /// All that should be members.
    pub members: Members,
}

impl Plan {
    pub(crate) fn is_sound(&self) -> bool {
        !planned_voters(&self.members).is_empty()
            && self.members.keys().all(|it| *it < REPLICAS_MAX)
    }
}

/// The content of an entry that changes a log's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// That of the plan, or 0 if none has been recorded.
    pub revision: u64,
    /// The plan's, and those that are leaving.
    pub members: Members,
    /// A commit needs a majority of these.
    pub voters: BTreeSet<usize>,
    /// Learners that the next change may make voters.
    pub joining: BTreeSet<usize>,
    /// The newest set of commands that has been [switched on](crate::Log::switch_on), or 0. It never falls.
    pub switched_on: u32,
    pub(crate) extensions: Extensions,
}

impl Membership {
    /// That of a log before its first entry of this kind.
    pub(crate) fn founding(voters: BTreeSet<usize>) -> Self {
        let members = voters.iter().map(|number| (*number, Member::default())).collect();
        Self { members, voters, ..Self::default() }
    }

    /// The plan that it follows.
    pub fn plan(&self) -> Plan {
        let staying = self.members.iter().filter(|(_, it)| it.duty != Duty::Leaving);
        let planned = |it: &Member| Member::new(&it.address, it.zone.clone(), it.duty);
        let members = staying.map(|(number, it)| (*number, planned(it))).collect();
        Plan { revision: self.revision, members }
    }

    /// The newest set of commands that every member can apply. No later one can be switched on.
    pub fn command_set(&self) -> u32 {
        self.members.values().map(|it| it.command_set).min().unwrap_or(0)
    }

    /// Whether `replicas` can commit.
    pub fn is_quorum(&self, replicas: impl Fn(usize) -> bool) -> bool {
        self.is_majority(&replicas) && self.spans(replicas)
    }

    /// Whether they can elect a leader.
    pub(crate) fn is_majority(&self, replicas: impl Fn(usize) -> bool) -> bool {
        2 * self.voters.iter().filter(|it| replicas(**it)).count() > self.voters.len()
    }

    /// Whether the voters among `replicas` are in as many zones as a commit needs.
    pub(crate) fn spans(&self, replicas: impl Fn(usize) -> bool) -> bool {
        !self.share_a_zone(self.voters.iter().copied().filter(|it| replicas(*it)))
            || !self.is_zoned()
    }

    /// Whether a commit needs two zones. Any majority had them before any voter was voted out, so those
    /// that are left must too, unless the operator has given up all other zones.
    pub(crate) fn is_zoned(&self) -> bool {
        self.switched_on >= ZONED_SET
            && self.extensions.contains_key(&ZONED)
            && !self.share_a_zone(self.voters.iter().copied())
    }

    /// Whether no zone has most of `replicas`.
    fn are_spread(&self, replicas: &BTreeSet<usize>) -> bool {
        let beside = |one| replicas.iter().filter(|it| self.share_a_zone([one, **it])).count();
        replicas.iter().all(|it| 2 * beside(*it) <= replicas.len())
    }

    /// Those that name no zone count as one.
    pub(crate) fn share_a_zone(&self, replicas: impl IntoIterator<Item = usize>) -> bool {
        let mut zones = replicas.into_iter().map(|it| self.members.get(&it).map(|it| &it.zone));
        zones.next().is_none_or(|first| zones.all(|it| it == first))
    }

    /// Whether one voter is left of several. It then commits only what gets it another.
    pub fn is_bereft(&self) -> bool {
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::CommitAlone) {
            return false;
        }
        self.extensions.contains_key(&BEREFT)
            && self.voters.len() == 1
            && planned_voters(&self.members).len() > 1
    }

    /// Notes what this owes to the membership `before` it.
    pub(crate) fn after(mut self, before: &Self) -> Self {
        self.extensions.retain(|tag, _| ![BEREFT, ZONED].contains(tag));
        if self.are_spread(&planned_voters(&self.members))
            && (before.extensions.contains_key(&ZONED)
                || self.are_spread(&self.with_former_voters().voters))
        {
            self.extensions.insert(ZONED, Vec::new());
        }
        if self.voters.len() == 1 && (before.voters.len() > 1 || before.is_bereft()) {
            self.extensions.insert(BEREFT, Vec::new());
        }
        self
    }

    /// What it would be if nobody had been voted out.
    pub(crate) fn with_former_voters(&self) -> Self {
        let mut all = self.clone();
        let former = self.members.iter().filter(|(_, it)| it.duty == Duty::Voter && it.has_voted);
        all.voters.extend(former.map(|(number, _)| *number));
        all
    }

    /// Those that may have a part in a commit under this membership or the next.
    pub(crate) fn electorate(&self) -> impl Iterator<Item = usize> {
        self.voters.union(&self.joining).copied()
    }

    /// Whether the others hold every commit, and the next membership if that is committed, although
    /// the replicas that are `lost` do not. A majority of one voter fewer must still meet them.
    pub(crate) fn survives(&self, lost: impl Fn(usize) -> bool) -> bool {
        let spare = (self.voters.len().saturating_sub(1) / 2).max(1);
        let gone = || self.electorate().filter(|it| lost(*it));
        (gone().count() <= spare || self.is_zoned() && self.share_a_zone(gone()))
            && (self.members.len() == 1 || !self.voters.iter().all(|it| lost(*it)))
    }

    /// The voters in the order in which they should lead the log of this `number`.
    pub(crate) fn succession(&self, number: u8) -> Vec<usize> {
        let mut line = Vec::from_iter(planned_voters(&self.members));
        let first = usize::from(number) % line.len().max(1);
        line.rotate_left(first);
        let others = Vec::from_iter(self.voters.iter().filter(|it| !line.contains(it)));
        line.retain(|it| self.voters.contains(it));
        line.extend(others);
        line
    }

    pub(crate) fn is_sound(&self) -> bool {
        !self.voters.is_empty()
            && self.members.keys().all(|it| *it < REPLICAS_MAX)
            && self.electorate().all(|it| self.members.contains_key(&it))
    }
}

/// A membership, and where it stands in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// `None` for the founding one, which no entry holds.
    pub position: Option<Position>,
    pub membership: Arc<Membership>,
}

impl Placed {
    pub fn founding(voters: BTreeSet<usize>) -> Self {
        Self { position: None, membership: Membership::founding(voters).into() }
    }
}

/// A set of commands is switched on that this release cannot apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the server has switched on set {switched_on} of commands, and this release has only set {own}; \
     run the newer release"
)]
pub struct LacksCommands {
    /// The log's.
    pub switched_on: u32,
    /// This release's.
    pub own: u32,
}

impl Placed {
    pub(crate) fn check_commands(&self, own: u32) -> Result<(), LacksCommands> {
        let switched_on = self.membership.switched_on;
        if switched_on <= own { Ok(()) } else { Err(LacksCommands { switched_on, own }) }
    }
}

/// The memberships that count in one replica's log. A leader makes none until the last is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memberships {
    /// The newest that is known to be committed.
    pub committed: Placed,
    pub pending: Option<Placed>,
}

impl Memberships {
    pub fn new(committed: Placed) -> Self {
        Self { committed, pending: None }
    }

    /// The one that Raft goes by.
    pub fn newest(&self) -> &Placed {
        self.pending.as_ref().unwrap_or(&self.committed)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Placed> {
        [&self.committed].into_iter().chain(&self.pending)
    }

    /// Whether these two can commit whichever of the memberships stands.
    pub fn are_quorum(&self, one: usize, other: usize) -> bool {
        self.iter().all(|it| it.membership.is_quorum(|voter| voter == one || voter == other))
    }

    pub fn push(&mut self, placed: Placed) {
        if let Some(earlier) = self.pending.replace(placed) {
            self.committed = earlier;
        }
    }

    pub fn truncate(&mut self, from_index: u64) {
        self.pending.take_if(|it| count_through(it.position) > from_index);
    }

    /// This many of the log's entries are committed.
    pub fn commit(&mut self, count: u64) {
        if let Some(placed) = self.pending.take_if(|it| count_through(it.position) <= count) {
            self.committed = placed;
        }
    }

    /// A peer's state replaces the first `count` entries.
    pub fn install(&mut self, count: u64, placed: Option<Placed>) {
        self.pending.take_if(|it| count_through(it.position) <= count);
        if let Some(placed) = placed.filter(|it| it.position > self.committed.position) {
            self.committed = placed;
        }
    }
}
