//! Keeps one group from taking the disk of the others.
//!
//! Room is scarce in the last quarter of the disk. There a group adds only while as much is free as
//! it has taken of that. So one that floods is refused first, however many keys its members have, and
//! none is refused for what it held before, or at this start.

use std::collections::HashMap;
use std::sync::Arc;

use guildhall_machine::{Census, Group, TenureId, View, Write};
use guildhall_protocol::{Class, Content, GroupId};

use super::{COMMAND_BYTES, Space, removes};
use crate::disk::{Floor, SCARCE_DIVISOR};
use crate::shard::Shard;

/// What a join, an invite, a role or a setting must leave free for each lasting entry.
const STATE_BYTES: usize = COMMAND_BYTES / 2;

/// One group's history, in bytes.
#[derive(Clone, Copy)]
pub(super) struct Share {
    size: i64,
    /// Before room was scarce, or when the group was first weighed.
    former_size: i64,
}

impl Share {
    /// What the group must leave free for the others.
    pub fn kept(self) -> i64 {
        (self.size - self.former_size).max(0)
    }
}

/// The size of each group that is governed here. One that is alone has nobody to leave room to.
fn weigh(shards: &[Shard]) -> Vec<(GroupId, i64)> {
    let mut sizes = Vec::new();
    let views = Vec::from_iter(shards.iter().map(Shard::view));
    let governs = |group: &&Arc<Group>| group.tenure.governs();
    if views.iter().flat_map(|view| view.groups.values()).filter(governs).count() > 1 {
        for (shard, view) in shards.iter().zip(&views) {
            for group in view.groups.values().filter(governs) {
                sizes.push((group.id().group, group.size_bytes(&shard.state.archive) as i64));
            }
        }
    }
    sizes
}

/// What `group` must leave free if `writes` add to the entries that no purge or ban takes away: those
/// that change the state of its group-wide stream. Names stop first, so that people can still join.
pub(super) fn kept_for_state(group: &Group, writes: &[Write]) -> Option<i64> {
    let group_wide = group.id().group.stream();
    let in_stream = writes.iter().map(|it| &it.addressed).filter(|it| it.stream == group_wide);
    let bytes_each = |content: &Content| match content {
        _ if content.changes_profile() => Some(COMMAND_BYTES),
        _ if content.class() == Class::State && !removes(content) => Some(STATE_BYTES),
        _ => None,
    };
    let bytes_each = in_stream.filter_map(|it| bytes_each(&it.entry.content)).max()?;
    kept_at(group, bytes_each)
}

fn kept_at(group: &Group, bytes_each: usize) -> Option<i64> {
    let tip = group.group_wide()?.tip();
    Some(tip.size().saturating_sub(tip.messages()) as i64 * bytes_each as i64)
}

impl Space {
    /// Follows each reading. While this replica is not low, room is far from scarce.
    pub(crate) async fn keep_weighing(&self) {
        let mut measured = self.measured.subscribe();
        loop {
            let (shards, own) = (self.shards.clone(), self.own());
            let taken = own.held_bytes / SCARCE_DIVISOR - self.room_for_history(Floor::Additions).0;
            // A byte that is added counts on both sides of that.
            let taken = taken.max(0) * SCARCE_DIVISOR / (SCARCE_DIVISOR + 1);
            let sizes = match own.is_low() {
                true => self.host.threads.background(move || weigh(&shards)).await,
                false => Vec::new(),
            };
            self.note_sizes(sizes, taken);
            let _ = measured.changed().await;
        }
    }

    /// All groups together have `taken` so much of the scarce room.
    fn note_sizes(&self, sizes: Vec<(GroupId, i64)>, taken: i64) {
        let shares = &mut self.state.lock().shares;
        let share = |(group, size)| {
            let former_size =
                shares.get(&group).filter(|_| taken > 0).map_or(size, |it| it.former_size);
            (group, Share { size, former_size: former_size.max(size - taken) })
        };
        *shares = HashMap::from_iter(sizes.into_iter().map(share));
    }

    /// Counts what this replica lets in, until the group is next weighed.
    pub(super) fn add_to_share(&self, group: GroupId, bytes: i64) {
        self.state.lock().shares.entry(group).and_modify(|share| share.size += bytes);
    }

    /// What `group` must leave free.
    pub(super) fn kept_by(&self, group: GroupId) -> Option<i64> {
        self.state.lock().shares.get(&group).map(|share| share.kept())
    }

    /// The groups of `view` that are refused for what they have taken, on a server that has room for others.
    pub fn past_share(&self, view: &View, census: &Census) -> Vec<TenureId> {
        let kept = Census::LONG as i64 * STATE_BYTES as i64;
        let is_scarce = !self.state.lock().shares.is_empty()
            || self.room_leaving(Floor::Additions, Some(kept)).0 < 0;
        let is_past = |id: &&TenureId| self.is_past_share(&view.groups[*id]);
        match is_scarce {
            true => view.groups.keys().filter(is_past).copied().collect(),
            false => census.long.iter().filter(is_past).copied().collect(),
        }
    }

    fn is_past_share(&self, group: &Group) -> bool {
        let is_past = |kept| self.room_leaving(Floor::Additions, Some(kept)).0 < 0;
        let kept = self.kept_by(group.id().group).max(kept_at(group, STATE_BYTES));
        kept.is_some_and(is_past) && self.has_room(Floor::Additions)
    }
}
