//! Fills a group's hub from its trunk, once for all of this replica's readers.

use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_machine::TenureId;
use guildhall_protocol::{ChainPart, GroupId, PublicKey, StreamId, Tip};
use guildhall_tail::{Access, Batch, Hub, Source, Wakes};
use guildhall_trunk::{Change, Class, Down, End, Ending, Section, Seen, Up};
use parking_lot::Mutex;

use super::Upstreams;

pub(crate) struct Relay {
    pub upstreams: Arc<Upstreams>,
    pub group: GroupId,
}

impl Source for Relay {
    fn backfill(
        &self,
        stream: StreamId,
        user: PublicKey,
        from: u64,
    ) -> BoxFuture<'static, Option<Arc<Batch>>> {
        let (upstreams, group) = (self.upstreams.clone(), self.group);
        Box::pin(async move {
            let (tenure, upstream) = upstreams.of_group(group)?;
            let up = Up::Backfill { group, tenure, stream, user, from };
            let answer = upstream.call(Class::Live(user), &up).await.ok()?;
            let Down::Batch(sent) = Down::from_prefixed(&answer)? else { return None };
            let opening = sent.opening.as_ref().filter(|opening| opening.position == from)?;
            Batch::linked(&mut Tip::open(group, stream, opening).ok()?, tenure, sent)
        })
    }

    fn changed(&self, change: Change) {
        if let Some(route) = self.upstreams.route(self.group) {
            route.upstream.queue(self.group, route.tenure, change);
        }
    }

    fn chain_after(&self, tenure: u32) -> Option<ChainPart> {
        self.upstreams.replica.chain_after(TenureId { group: self.group, number: tenure })
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.upstreams.unroute(self.group);
    }
}

/// Passes on what the hub's own tenure has sent.
pub(crate) fn take_section(
    upstreams: &Arc<Upstreams>,
    (hub, seen): (&Hub, &Mutex<Seen>),
    Section { group, tenure, grants, offers, batches, skips, successor: _, end }: Section,
    wakes: &mut Wakes,
) {
    for (user, grants) in grants {
        let offers = offers.get(&user).copied();
        hub.grant(user, Some(Access { tenure, grants, offers }), wakes);
    }
    let is_linked = batches
        .into_iter()
        .all(|batch| take_batch((hub, seen), (group, tenure), batch, wakes).is_some());
    for (stream, position) in skips {
        hub.feed(stream).filter(|it| it.end() < position).inspect(|it| it.skip_to(position, wakes));
    }
    if let Some(End::Moved(part)) = &end {
        upstreams.replica.learn(group, part);
        upstreams.follow_chain(group);
    }
    let has_moved = upstreams.route(group).is_some_and(|route| route.tenure > tenure);
    // The readers hold signed heads, so they are the ones who can show what went wrong.
    if !is_linked || end.is_some() && !has_moved {
        hub.end(Ending::Group(End::Renew));
    }
}

/// `None` if the batch is not the continuation of what the feed has had.
fn take_batch(
    (hub, seen): (&Hub, &Mutex<Seen>),
    (group, tenure): (GroupId, u32),
    sent: guildhall_trunk::Batch,
    wakes: &mut Wakes,
) -> Option<()> {
    let Some(feed) = hub.feed(sent.stream) else { return Some(()) };
    let mut tip = feed.tip.lock();
    if let Some(opening) = &sent.opening {
        let opened = Tip::open(group, sent.stream, opening).ok()?;
        let is_rival =
            |old: &Tip| old.size() == opened.size() && old.previous() != opened.previous();
        if tip.as_ref().is_some_and(is_rival) {
            return None;
        }
        *tip = Some(opened);
    }
    // It may have been sent for an earlier feed of this stream. An opening will follow it.
    if let Some(tip) = tip.as_mut().filter(|tip| tip.size() == sent.start) {
        let batch = Batch::linked(tip, tenure, sent)?;
        seen.lock().note(batch.statement());
        feed.push(batch, wakes);
    }
    Some(())
}
