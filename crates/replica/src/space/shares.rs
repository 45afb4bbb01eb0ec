//! Keeps one group from taking the disk of the others.
//!
//! A group adds only while what is still free is a fair part of what it holds. So the largest is
//! refused first, and leaves room to all smaller ones, however many keys its members have.

use std::collections::HashMap;
use std::sync::Arc;

use guildhall_machine::{Group, Write};
use guildhall_protocol::{Class, Content, GroupId};

use super::{COMMAND_BYTES, Space, removes};
use crate::disk::SHARE_DIVISOR;
use crate::shard::Shard;

/// What each group that is governed here must leave free. One that is alone has nobody to leave it to.
fn weigh(shards: &[Shard]) -> HashMap<GroupId, i64> {
    let mut kept = HashMap::new();
    let views = Vec::from_iter(shards.iter().map(Shard::view));
    let governs = |group: &&Arc<Group>| group.tenure.governs();
    if views.iter().flat_map(|view| view.groups.values()).filter(governs).count() > 1 {
        for (shard, view) in shards.iter().zip(&views) {
            for group in view.groups.values().filter(governs) {
                let bytes = group.size_bytes(&shard.state.archive) as i64;
                kept.insert(group.id().group, bytes / SHARE_DIVISOR);
            }
        }
    }
    kept
}

/// What `group` must leave free if `writes` add to the entries that no purge or ban takes away: those
/// that change the state of its group-wide stream. Names stop first, so that people can still join.
pub(super) fn kept_for_state(group: &Group, writes: &[Write]) -> Option<i64> {
    let tip = group.group_wide()?.tip();
    let in_stream = writes.iter().map(|it| &it.addressed).filter(|it| it.stream == tip.stream());
    let bytes_each = |content: &Content| match content {
        Content::SetProfile(_) => Some(COMMAND_BYTES),
        _ if content.class() == Class::State && !removes(content) => Some(COMMAND_BYTES / 2),
        _ => None,
    };
    let bytes_each = in_stream.filter_map(|it| bytes_each(&it.entry.content)).max()?;
    Some(tip.size().saturating_sub(tip.messages()) as i64 * bytes_each as i64)
}

impl Space {
    /// Follows each reading. While this replica is not low, no group can be near its share.
    pub(crate) async fn keep_weighing(&self) {
        let mut measured = self.measured.subscribe();
        loop {
            let shards = self.shards.clone();
            let kept = match self.own().is_low() {
                true => self.host.threads.background(move || weigh(&shards)).await,
                false => HashMap::new(),
            };
            self.state.lock().kept = kept;
            let _ = measured.changed().await;
        }
    }

    /// What `group` must leave free, as it was last weighed.
    pub(super) fn kept_by(&self, group: GroupId) -> Option<i64> {
        self.state.lock().kept.get(&group).copied()
    }
}
