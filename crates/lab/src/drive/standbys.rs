//! `standby`, and what a rescue needs recorded.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_client::Error;
use guildhall_protocol::{CommitId, Index, Window};
use tokio::time::timeout;

use super::World;
use super::clock::duration;
use super::member::{Member, Style};
use crate::plan::{GroupNumber, Micros, SECOND, StreamNumber};
use crate::record::digest;

const GROUPS_AT_ONCE: usize = 16;
/// A first copy that takes longer is taken to be stuck.
const COPY_LIMIT: Micros = 3600 * SECOND;

/// Has the owner of each `wanted` group name its standby, and sign a rescue ahead once that has
/// caught up. Repeating it copies nothing.
pub async fn name_standbys(
    world: &Arc<World>,
    wanted: impl Fn(GroupNumber) -> bool,
) -> anyhow::Result<()> {
    let groups = (0..world.plan.groups.len() as GroupNumber).filter(|it| wanted(*it));
    let all =
        stream::iter(groups).map(Ok).try_for_each_concurrent(GROUPS_AT_ONCE, |it| name(world, it));
    let named = timeout(duration(COPY_LIMIT), all).await.context("a standby did not catch up")?;
    named.context("a standby could not be named")
}

async fn name(world: &Arc<World>, group: GroupNumber) -> Result<(), Error> {
    let Some(server) = world.plan.spec(group).standby() else { return Ok(()) };
    let owner = Member::up_to_date(world, (world.plan.members(group)[0], group), Style::Operator);
    let hint = world.hint(server);
    world.retrying(|| owner.group.set_standby(Some(&hint))).await?;
    world.learn_chain(group, &owner.group);
    while world.retrying(|| owner.group.standby()).await?.is_none_or(|it| it.lag.is_none()) {
        world.pause().await;
    }
    world.retrying(|| owner.group.sign_rescue_ahead()).await
}

impl World {
    /// Whether the scenario rescues the group.
    pub fn may_lose(&self, group: GroupNumber) -> bool {
        let mut blocks = self.plan.scenario.handoffs.iter();
        blocks.any(|block| block.rescue && block.group == self.plan.spec(group).name)
    }

    /// Records positions and the ids that were shown there, if they may be declared lost.
    pub fn note_claims(
        &self,
        stream: StreamNumber,
        shown: impl IntoIterator<Item = (u64, CommitId)>,
    ) {
        if self.may_lose(self.plan.stream(stream).group) {
            let length = self.starting_stream(stream).length;
            let shown = shown.into_iter().filter(|(position, _)| position + 1 >= length);
            let claims = shown.map(|(position, id)| (stream, position, digest(&id.0)));
            self.recorder.part().answers.claims.extend(claims);
        }
    }

    /// The positions that a purge must name for these indexes.
    pub async fn positions(
        self: &Arc<Self>,
        stream: StreamNumber,
        indexes: Vec<Range<u64>>,
    ) -> Vec<Range<u64>> {
        let plan = self.plan.stream(stream);
        if self.governance(plan.group).chain.current().loss == 0 {
            return indexes;
        }
        let owner = Member::up_to_date(self, (plan.members[0], plan.group), Style::Operator);
        let Ok(reading) = owner.group.read(self.stream_id(stream), Window::NONE).await else {
            return indexes;
        };
        let numbering = reading.stream.numbering();
        let positions = |it: Range<u64>| {
            numbering.position(Index(it.start))..numbering.position(Index(it.end - 1)) + 1
        };
        indexes.into_iter().flat_map(|it| numbering.survivors(positions(it))).collect()
    }
}
