//! Keeps a reserve of disk, so that a full server can still be read, moderated and emptied.
//!
//! Room is judged before a command is proposed, never in the machine, and by the roomiest majority
//! of voters. Whatever only adds stops at the reserve. What removes may enter it, within an allowance
//! for its author and down to a floor for their role. The server's own commands always pass.
//! A group's additions also stop at [its share](shares), and [leaves] have room of their own.

mod leaves;
mod shares;
mod watch;

use std::collections::HashMap;
use std::convert::identity;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use guildhall_host::Host;
pub(crate) use guildhall_machine::removes;
use guildhall_machine::{Group, Write};
use guildhall_protocol::{GroupId, Problem, PublicKey, Role};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bookings::{Booking, Bookings};
use crate::content_bytes;
use crate::disk::{Floor, Peer, Reading, Volumes, Voters};
use crate::shard::Shard;
use crate::{Admission, Config, Load};

/// What a command takes besides its text or its entries, and what any small one takes.
pub const COMMAND_BYTES: usize = 512;

/// The disk, as an operator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskStatus {
    /// Whether the server refuses all that only adds.
    pub is_full: bool,
    /// What this replica can take before its reserve. Below zero once it is using that.
    pub room_bytes: i64,
    /// The reserve of its tightest volume.
    pub reserve_bytes: i64,
    /// Requests that this replica has refused for lack of room since the start.
    pub refusals: u64,
}

pub struct Space {
    volumes: Arc<Volumes>,
    host: Host,
    config: Arc<Config>,
    shards: Vec<Shard>,
    admission: Admission,
    state: Mutex<State>,
    measured: tokio::sync::watch::Sender<()>,
    additions: Bookings,
    refusals: AtomicU64,
}

#[derive(Default)]
struct State {
    /// Each reading is kept with the bytes that this replica had applied by then.
    own: (Reading, u64),
    peers: HashMap<usize, (Peer, u64)>,
    /// What each author has put in the reserve through this replica, since the server filled.
    spent: HashMap<(GroupId, PublicKey), i64>,
    shares: HashMap<GroupId, shares::Share>,
    leaves: leaves::Leaves,
    was_full: bool,
}

impl Space {
    /// Blocks.
    pub fn new(
        volumes: Arc<Volumes>,
        shards: Vec<Shard>,
        admission: Admission,
    ) -> io::Result<Self> {
        let (host, config) = (shards[0].state.host.clone(), shards[0].state.config.clone());
        let own = watch::measure(&volumes, &shards)?;
        let state = Mutex::new(State { own, ..State::default() });
        let (measured, additions, refusals) = Default::default();
        Ok(Self { volumes, host, config, shards, admission, state, measured, additions, refusals })
    }

    fn applied_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.state.usage.applied_bytes()).sum()
    }

    /// This replica's reading and those of each log's voters, less what has been applied since each
    /// was taken, and as `part` shows them.
    fn readings(&self, part: fn(Reading) -> Reading) -> (Reading, Vec<Voters>) {
        let (lineup, own) = (self.config.lineup(), self.config.replica);
        let (state, applied) = (self.state.lock(), self.applied_bytes());
        let now = |reading: Reading, then| part(reading.after(applied.saturating_sub(then)));
        let peer = |number| {
            let (peer, then) = state.peers.get(number).copied().unwrap_or_default();
            peer.map(|reading| now(reading, then))
        };
        let mut logs = Vec::from_iter(lineup.voters());
        logs.dedup();
        let logs = logs.into_iter().map(|voters| Voters {
            others: voters.iter().filter(|it| **it != own).map(peer).collect(),
            has_own: voters.contains(&own),
            majority: lineup.full_majority(voters),
        });
        (now(state.own.0, state.own.1), logs.collect())
    }

    fn own(&self) -> Reading {
        let (reading, then) = self.state.lock().own;
        reading.after(self.applied_bytes().saturating_sub(then))
    }

    fn room_in(&self, part: fn(Reading) -> Reading, floor: Floor) -> (i64, i64) {
        let (own, logs) = self.readings(part);
        let rooms = logs.iter().map(|voters| own.quorum_room(voters, floor));
        (rooms.min().expect("a server has a log"), own.reserve_bytes)
    }

    /// The server's room above `floor`, and this replica's reserve.
    fn room(&self, floor: Floor) -> (i64, i64) {
        self.room_in(identity, floor)
    }

    /// As [`Self::room`], on the volumes that history ends up on.
    fn room_for_history(&self, floor: Floor) -> (i64, i64) {
        self.room_in(Reading::for_history, floor)
    }

    /// As [`Self::room`], for a group that must leave `kept` bytes free for others' history.
    fn room_leaving(&self, floor: Floor, kept: Option<i64>) -> (i64, i64) {
        let (room, reserve) = self.room(floor);
        (kept.map_or(room, |kept| room.min(self.room_for_history(floor).0 - kept)), reserve)
    }

    /// Whether the server is full, or `group` is halfway through what it should leave free. Honest
    /// removals never take it so far, but a member can repeat one without end.
    fn is_full_for(&self, group: GroupId) -> bool {
        self.room_leaving(Floor::Additions, self.kept_by(group).map(|kept| kept / 2)).0 < 0
    }

    pub fn has_room(&self, floor: Floor) -> bool {
        self.room(floor).0 >= 0
    }

    pub fn refuse(&self) -> Problem {
        self.refusals.fetch_add(1, Ordering::Relaxed);
        Problem::Full
    }

    /// Whether a copy of this size would fit. The room is rounded down to quarters of the reserve,
    /// or a source could follow this server's growth by asking about one size after another.
    pub fn fits(&self, bytes: u64) -> bool {
        let (room, reserve) = self.room_for_history(Floor::Copies);
        let step = (reserve / 4).max(1);
        self.has_room(Floor::Copies)
            && u64::try_from(room - room.rem_euclid(step)).is_ok_and(|room| bytes <= room)
    }

    /// Lets in `bytes` that only add. A refusal does not depend on their number, which would
    /// measure the room, and with it the circles that the caller cannot see.
    pub async fn book(&self, floor: Floor, bytes: usize) -> Result<Booking<'_>, Problem> {
        self.book_leaving(floor, None, bytes).await
    }

    /// Books a command that ends a key. On a full disk, each `payer` has a little of the reserve for those.
    pub async fn book_remedy(
        &self,
        payer: (GroupId, PublicKey),
        bytes: usize,
    ) -> Result<Booking<'_>, Problem> {
        if let Ok(booking) = self.book(Floor::Additions, bytes).await {
            return Ok(booking);
        }
        self.admit(payer, bytes, self.own().reserve_bytes / 256)?;
        self.book(Floor::Members, bytes).await
    }

    async fn book_leaving(
        &self,
        floor: Floor,
        kept: Option<i64>,
        bytes: usize,
    ) -> Result<Booking<'_>, Problem> {
        let most = async || loop {
            let (room, reserve) = self.room_leaving(floor, kept);
            if room >= 0 {
                // Three replicas let commands in at once, and each is written twice.
                return Ok((room / 6 + reserve / 64) as u64 + bytes as u64);
            } else if !matches!(floor, Floor::Copies) || self.room_for_history(floor).0 < 0 {
                if kept.is_some() && self.has_room(floor) {
                    self.admission.note_refusal(Load::GroupDisk);
                }
                return Err(Problem::Full);
            }
            // A copy can fill the logs' volume faster than checkpoints move it to the sealed one.
            let _ = self.measured.subscribe().changed().await;
        };
        self.additions.book(bytes as u64, most).await.map_err(|problem| match problem {
            Problem::Unavailable if self.has_room(floor) => problem,
            _ => self.refuse(),
        })
    }

    /// Lets in a request's entries, whose signatures hold. The answer depends on their content and
    /// on the group-wide roster, and never on the circles that they name.
    pub async fn book_writes(
        &self,
        group: &Group,
        writes: &[Write],
    ) -> Result<Option<Booking<'_>>, Problem> {
        let size = |write: &Write| COMMAND_BYTES + content_bytes(&write.addressed.entry.content);
        let bytes = || writes.iter().map(size).sum();
        let only_removes = writes.iter().all(|write| removes(&write.addressed.entry.content));
        if writes.is_empty() {
            return Ok(None);
        } else if !only_removes {
            let kept = self.kept_by(group.id().group).max(shares::kept_for_state(group, writes));
            let booking = self.book_leaving(Floor::Additions, kept, bytes()).await?;
            self.add_to_share(group.id().group, bytes() as i64);
            return Ok(Some(booking));
        } else if !self.is_full_for(group.id().group) {
            return self.book(Floor::Additions, bytes()).await.map(Some);
        }
        for write in writes {
            if !self.admits_leave(group, write) {
                self.admit_member(group, write.addressed.entry.author, size(write))?;
            }
        }
        Ok(None)
    }

    /// Lets `user` put `bytes` in the reserve. They count whether or not they remove anything.
    pub fn admit_member(
        &self,
        group: &Group,
        user: PublicKey,
        bytes: usize,
    ) -> Result<(), Problem> {
        let reserve = self.own().reserve_bytes;
        let allowance = match group.member(&user).map(|member| member.role) {
            Some(Role::Owner) => return self.admit_owner((group.id().group, user), bytes),
            Some(Role::Moderator) if self.has_room(Floor::Moderators) => reserve / 128,
            Some(Role::Member) if self.has_room(Floor::Members) => reserve / 2048,
            _ => return Err(self.refuse()),
        };
        self.admit((group.id().group, user), bytes, allowance)
    }

    /// The same for a group's owner, whom a copy's roster may lack.
    pub fn admit_owner(&self, owner: (GroupId, PublicKey), bytes: usize) -> Result<(), Problem> {
        self.admit(owner, bytes, self.own().reserve_bytes / 64)
    }

    /// Counts `bytes` against an author's allowance, if the server is full for their group.
    pub fn admit(
        &self,
        author: (GroupId, PublicKey),
        bytes: usize,
        allowance: i64,
    ) -> Result<(), Problem> {
        if !self.is_full_for(author.0) {
            return Ok(());
        }
        let mut state = self.state.lock();
        let spent = state.spent.entry(author).or_default();
        if *spent >= allowance {
            return Err(self.refuse());
        }
        *spent += bytes as i64;
        Ok(())
    }

    /// Takes back what [`Self::admit`] has counted for a command that the log did not take.
    pub fn refund(&self, author: (GroupId, PublicKey), bytes: usize) {
        if let Some(spent) = self.state.lock().spent.get_mut(&author) {
            *spent = (*spent - bytes as i64).max(0);
        }
    }

    pub fn status(&self) -> DiskStatus {
        let own = self.own();
        DiskStatus {
            is_full: !self.has_room(Floor::Additions),
            room_bytes: own.room(Floor::Additions),
            reserve_bytes: own.reserve_bytes,
            refusals: self.refusals.load(Ordering::Relaxed),
        }
    }
}
