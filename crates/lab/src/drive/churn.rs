//! `[[churn]]` and `[[expiry]]`.

use std::sync::Arc;

use futures::StreamExt;
use guildhall_protocol::limits::PURGE_RANGES_MAX;
use guildhall_protocol::{Content, Profile};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use super::World;
use super::crowd::{Crowd, Wanted};
use super::member::{Member, Style};
use super::visit::Errand;
use crate::plan::*;
use crate::record::{Bits, Purpose};
use crate::scenario::{Churn, ChurnKind, Streams};
use crate::translate;

const STREAMS_PURGED_AT_ONCE: usize = 16;

/// Whom a churn event put out of which stream, and when.
#[derive(Clone, Copy)]
pub struct Removal {
    pub who: Author,
    pub at: Micros,
}

/// The user, and the stream that the event changes. Marks the change in the crowd at once, so
/// that no other event picks the same.
fn choose(
    (crowd, wanted): (&mut Crowd, Wanted),
    random: &mut Sequence,
    spec: &Churn,
    creates: Option<StreamNumber>,
) -> Option<Author> {
    let (plan, group) = (wanted.plan, wanted.plan.group(wanted.group));
    let circles =
        group.streams(if spec.streams == Streams::All { Streams::Circles } else { spec.streams });
    let (user, stream) = crowd.pick(wanted, random, |user, random| {
        if spec.streams == Streams::Hidden && !group.pool.contains(&user) {
            return None;
        }
        let fitting = |is_in: bool| {
            let circles =
                circles.iter().copied().filter(|one| plan.stream(*one).members[0] != user);
            Vec::from_iter(circles.filter(|one| crowd.circles_of(user).contains(one) == is_in))
        };
        let size = |circle: &StreamNumber| plan.stream(*circle).members.len();
        match spec.kind {
            ChurnKind::CircleAdd => fitting(false).choose_weighted(random, size).ok().copied(),
            ChurnKind::CircleRemove => fitting(true).choose(random).copied(),
            ChurnKind::CircleCreate => creates,
            _ => (!crowd.owners.contains(&user)).then_some(group.groupwide),
        }
    })?;
    match spec.kind {
        ChurnKind::CircleAdd => crowd.circles.entry(user).or_default().push(stream),
        ChurnKind::CircleRemove => {
            crowd.circles.entry(user).or_default().retain(|one| *one != stream)
        }
        // Only its owner can read the circle after the drain. In a twin run that must not
        // change whom visible churn picks, so there they are among the pool's owners.
        ChurnKind::CircleCreate if spec.streams == Streams::Hidden => {
            return Some(Author { stream, user: *group.hidden_owners().choose(random)? });
        }
        ChurnKind::CircleCreate => _ = crowd.owners.insert(user),
        _ => _ = crowd.gone.insert(user),
    }
    Some(Author { stream, user })
}

/// Returns once the change is saved or refused.
pub async fn churn(world: &World, planned: &PlannedChurn) -> Option<Removal> {
    let (plan, group) = (&world.plan, planned.arrival.group);
    let spec = &plan.scenario.churn[planned.arrival.block as usize];
    let random = &mut planned.arrival.sequence(plan.seed, "churned");
    let pick =
        |crowd: &mut Crowd, wanted: Wanted| choose((crowd, wanted), random, spec, planned.creates);
    let who = world.find(("churn", group, &spec.who), pick).await?;
    let (stream, user) = (plan.stream(who.stream), world.keys.public(who.user));
    let moderator = Author { user: stream.members.first().copied().unwrap_or(who.user), ..who };
    let (author, content) = match spec.kind {
        ChurnKind::Leave => (who, Content::Leave),
        ChurnKind::Kick | ChurnKind::CircleRemove => (moderator, Content::Kick { user }),
        ChurnKind::Ban => (moderator, Content::Ban { user }),
        ChurnKind::CircleAdd => (moderator, Content::Offer { user }),
        ChurnKind::CircleCreate => {
            let (name, history) =
                (plan.stream_name(who.stream), translate::policy(stream.full_history));
            (who, Content::Create { name, history, profile: Profile::default() })
        }
    };
    // Someone in the middle of a join may not be a member yet.
    let is_joining = || world.crowds.of(group).mid_join.contains(&who.user);
    let mut again = is_joining();
    while !world.control(author, content.clone()).await {
        if !std::mem::replace(&mut again, is_joining()) {
            return None;
        }
    }
    match spec.kind {
        ChurnKind::CircleAdd => _ = world.control(who, Content::Accept).await,
        ChurnKind::CircleCreate => _ = world.creators.lock().insert(who.stream, who.user),
        ChurnKind::Leave | ChurnKind::Kick | ChurnKind::Ban => {
            _ = world.crowds.of(group).circles.remove(&who.user)
        }
        _ => {}
    }
    let removes = !matches!(spec.kind, ChurnKind::CircleAdd | ChurnKind::CircleCreate);
    removes.then(|| Removal { who, at: world.clock.now() })
}

/// Someone whom [`churn`] removed tries to return.
pub async fn rejoin(world: &Arc<World>, planned: &PlannedChurn, Author { stream, user }: Author) {
    let group = planned.arrival.group;
    let purpose = match world.plan.scenario.churn[planned.arrival.block as usize].kind {
        ChurnKind::CircleRemove => {
            let (id, invite, key) =
                (world.stream_id(stream), world.keys.invite(stream), world.keys.public(user));
            let join = Content::join(world.group_id(group), id, &invite, key, Profile::default());
            if world.control(Author { stream, user }, join).await {
                world.crowds.of(group).circles.entry(user).or_default().push(stream);
            }
            return;
        }
        ChurnKind::Ban => Purpose::BannedRejoin,
        _ => Purpose::Rejoin,
    };
    let link = world.invite(group, &[], world.locator(group, 0));
    let member = Member::new(world, (user, group), Style::Shared, |client| client.invited(&link));
    let errand = Errand { link: Some(link), ..Errand::new(purpose, world.clock.now()) };
    if let Some(online) = member.visit(errand).await {
        online.stay();
        world.crowds.of(group).gone.remove(&user);
    }
}

/// What `[[expiry]]` blocks have purged so far.
#[derive(Default)]
pub struct Purged(Mutex<FxHashMap<StreamNumber, Bits>>);

pub async fn expire_block(world: &Arc<World>, block: usize, purged: &Purged) {
    let (plan, spec) = (&world.plan, &world.plan.scenario.expiries[block]);
    world.cues.give(spec.label.as_deref(), false, world.clock.now());
    let groups = plan.family_named(&spec.group).filter(|group| world.share.has_group(*group));
    let streams = Vec::from_iter(groups.flat_map(|group| plan.group(group).streams(spec.streams)));
    let purge = async |stream: StreamNumber| {
        let ranges = tokio::task::block_in_place(|| {
            let mut purged = purged.0.lock();
            let (purged, starting) =
                (purged.entry(stream).or_default(), world.starting_stream(stream));
            // Slots of the run count as messages here, and a purge passes over those that are not.
            let messages = starting
                .live_messages(0..starting.length)
                .chain(starting.length..world.saved_length(stream));
            let messages = Vec::from_iter(messages.filter(|position| !purged.contains(*position)));
            let random = &mut sequence(plan.seed, "expiry", pair(block as u32, stream));
            let ranges = expire(random, &messages, spec.expired_share, spec.expired_layout);
            ranges.iter().cloned().flatten().for_each(|position| purged.insert(position));
            ranges
        });
        let moderator = Author { stream, user: plan.stream(stream).members[0] };
        for ranges in world.positions(stream, ranges).await.chunks(PURGE_RANGES_MAX) {
            if !world.control(moderator, Content::Purge { ranges: ranges.into() }).await {
                world.recorder.note(format!("a purge of expiry {} was not saved", block + 1));
            }
        }
    };
    futures::stream::iter(streams).for_each_concurrent(STREAMS_PURGED_AT_ONCE, purge).await;
    world.cues.give(spec.label.as_deref(), true, world.clock.now());
}
