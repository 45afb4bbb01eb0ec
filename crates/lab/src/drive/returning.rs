//! `[[reconnects]]`: members who come back, and what they had stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_client::{Client, GroupState};
use guildhall_host::Net;
use guildhall_protocol::{Chain, Content, Head, Hint, Statement, Window};
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use super::World;
use super::crowd::{Crowd, Wanted};
use super::member::{Member, Style};
use super::visit::Errand;
use super::watcher::{Cursors, Watcher};
use crate::plan::*;
use crate::record::Purpose;
use crate::scenario::Who;
use crate::setup::HISTORY_S;

const STREAMS_READ_AT_ONCE: usize = 64;
/// The slots between two heads are of no use, and a far phone's link carries about 100 kB a second.
const SLOTS_READ_AT_ONCE: u64 = 16;

/// Commits of the starting history, by stream and position, each with a tenure that could have
/// signed it as a head.
pub type OldHeads = FxHashMap<(StreamNumber, u64), (Head, u32)>;

/// A return goes to the machine of some member, since another may play nobody in a small group.
pub fn is_played_by(share: Share, plan: &Plan, planned: &PlannedReconnect) -> bool {
    let Arrival { block, group, .. } = planned.arrival;
    let candidates = match plan.scenario.reconnects[block as usize].who {
        Who::Any | Who::Offline => plan.members(group),
        Who::Online => &plan.group(group).online,
        _ => &[][..],
    };
    let member = candidates.choose(&mut planned.arrival.sequence(plan.seed, "machine"));
    member.map_or(share.has(planned.arrival.serial), |user| share.has_user(plan, *user))
}

/// Sends an online member away for a while, or brings an offline one back.
pub async fn reconnect(world: &Arc<World>, planned: &PlannedReconnect) {
    let Arrival { block, group, .. } = planned.arrival;
    let who = &world.plan.scenario.reconnects[block as usize].who;
    let random = &mut planned.arrival.sequence(world.plan.seed, "reconnect");
    let choose = |crowd: &mut Crowd, wanted: Wanted| {
        let is_free = |user| {
            let is_between_sessions =
                crowd.residents.contains(&user) && !crowd.online.contains_key(&user);
            !crowd.away.contains(&user) && !is_between_sessions && !crowd.mid_join.contains(&user)
                || *who == Who::MidJoin
        };
        let (user, ()) = crowd.pick(wanted, random, |user, _| is_free(user).then_some(()))?;
        crowd.away.insert(user);
        Some((user, crowd.online.get(&user).cloned(), crowd.circles_of(user).to_vec()))
    };
    let Some((user, session, circles)) = world.find(("reconnects", group, who), choose).await
    else {
        return;
    };
    if session.is_some_and(|session| session.try_send(planned.clone()).is_ok()) {
        return;
    }
    let scheduled = if *who == Who::Offline { planned.arrival.at } else { world.clock.now() };
    let streams = [world.plan.group(group).groupwide].into_iter().chain(circles);
    let (hints, cache) = last_synced(world, planned, streams);
    let cache = cache.filter(|_| planned.keeps_cache);
    let heads = cache.iter().flat_map(GroupState::heads);
    let cursors = Cursors::from_iter(heads.map(|head| (head.stream, head.position + 1)));
    let open = |client: &Client| {
        let blank = || client.group(world.group_id(group), &hints);
        let group = cache.map_or_else(blank, |cache| client.restore(cache));
        cursors.iter().for_each(|(stream, next)| group.set_cursor(*stream, Some(*next)));
        group
    };
    let member = Member::new(world, (user, group), Style::Shared, open);
    let purpose = if *who == Who::MidJoin { Purpose::Probe } else { Purpose::Reconnect };
    let online = member.visit(Errand { cursors, ..Errand::new(purpose, scheduled) }).await;
    online.into_iter().for_each(Watcher::stay);
    world.crowds.of(group).away.remove(&user);
}

/// Where a stream ended when a returning member last synced, rounded back by up to a quarter of
/// the distance so that many share one head. Anyone who synced during the run counts as having
/// synced at its start.
fn last_position(world: &World, stream: StreamNumber, planned: &PlannedReconnect) -> Option<u64> {
    let length = world.starting_stream(stream).length;
    let away = (planned.away - planned.arrival.at) as f64 / (f64::from(HISTORY_S) * SECOND as f64);
    let mut distances = std::iter::successors(Some(1), |back: &u64| Some(back + back.div_ceil(4)));
    let missed = (length as f64 * away.min(1.0)) as u64;
    length.checked_sub(distances.find(|back| *back > missed)?)
}

/// The servers that a returning member knew, and what they stored.
fn last_synced(
    world: &World,
    planned: &PlannedReconnect,
    streams: impl Iterator<Item = StreamNumber>,
) -> (Vec<Hint>, Option<GroupState>) {
    let group = planned.arrival.group;
    let heads = Vec::from_iter(streams.filter_map(|stream| {
        let head = world.old_heads.get()?.get(&(stream, last_position(world, stream, planned)?));
        if head.is_none() && stream == world.plan.group(group).groupwide {
            world.recorder.part().void = Some("a returning member had no stored head".into());
        }
        head.copied()
    }));
    let tenure = heads.iter().map(|(_, tenure)| *tenure).max().unwrap_or(0) as usize;
    let hints = world.link_hints(group, world.plan.group(group).tenures[tenure]);
    let whole = world.starting.chain(group);
    let stored = || {
        let chain = Chain::verify(whole.group(), &whole.records()[..=tenure]).ok()?;
        let mut state = GroupState::from_chain(chain, &hints);
        for (head, tenure) in heads {
            let (heads, time, request, verdicts) = (vec![head], 0, None, Vec::new());
            let statement = Statement {
                group: whole.group(),
                tenure,
                time,
                request,
                heads,
                verdicts,
                extensions: <_>::default(),
            };
            state.remember(world.keys.tenure(group, tenure).sign(statement)).ok()?;
        }
        Some(state)
    };
    let state = stored();
    (hints, state)
}

/// Reads each head that one of this machine's members may return with. A commit's id covers all
/// before it, so only a machine that has signed the whole stream could work it out.
pub async fn read_old_heads(world: &World) -> anyhow::Result<OldHeads> {
    let (plan, share) = (&world.plan, world.share);
    let mut returns = BTreeMap::<_, Vec<_>>::new();
    for planned in plan.reconnects.iter().filter(|one| is_played_by(share, plan, one)) {
        returns.entry(planned.arrival.group).or_default().push(planned);
    }
    let mut wanted = Vec::new();
    for (group, returns) in returns {
        let group = plan.group(group);
        for stream in (group.groupwide..group.circles.end).chain(group.hidden.clone()) {
            let mut members = plan.stream(stream).members.iter();
            if stream == group.groupwide || members.any(|user| share.has_user(plan, *user)) {
                let positions = returns.iter().filter_map(|one| last_position(world, stream, one));
                wanted.push((stream, BTreeSet::from_iter(positions)));
            }
        }
    }
    let net: Arc<dyn Net> = Arc::new(world.net(0));
    let reads = stream::iter(wanted).map(|(stream, at)| read_heads(world, net.clone(), stream, at));
    Ok(reads.buffer_unordered(STREAMS_READ_AT_ONCE).try_concat().await?.into_iter().collect())
}

async fn read_heads(
    world: &World,
    net: Arc<dyn Net>,
    stream: StreamNumber,
    mut positions: BTreeSet<u64>,
) -> anyhow::Result<Vec<((StreamNumber, u64), (Head, u32))>> {
    let planned = world.plan.stream(stream);
    let owner = world.client(planned.members[0], Style::Operator, net);
    let (group, mut heads) = (owner.restore(world.current_state(planned.group)), Vec::new());
    while let Some(&start) = positions.first() {
        let last = positions.range(..start + SLOTS_READ_AT_ONCE).last().unwrap_or(&start);
        let window = Window::From { start, count: (last - start + 1).try_into()? };
        let read = world.retrying(|| group.read(world.stream_id(stream), window));
        let reading = world.patiently(world.clock.now(), read).await;
        let page = reading.with_context(|| format!("stream {stream} was not read in time"))??.page;
        for commit in page.iter().filter(|commit| positions.remove(&commit.position())) {
            let is_seal =
                commit.entry().is_some_and(|it| matches!(it.content, Content::Seal { .. }));
            let (header, position) = (commit.header(), commit.position());
            heads.push(((stream, position), (header.head(), header.tenure + u32::from(is_seal))));
        }
        anyhow::ensure!(!positions.contains(&start), "stream {stream} lacks position {start}");
    }
    Ok(heads)
}
