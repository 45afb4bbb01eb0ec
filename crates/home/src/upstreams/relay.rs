//! Fills a group's hub from its trunk, once for all of this replica's readers.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_flow::{RETRY_MAX, backoff};
use guildhall_link::decode_frame;
use guildhall_machine::TenureId;
use guildhall_protocol::{ChainPart, Frame, GroupId, Problem, PublicKey, StreamId, Tip};
use guildhall_tail::{Access, Backfill, Batch, Hub, Relay, Wakes};
use guildhall_trunk::{
    Change, Class, Down, End, Ending, FRAME_BYTES_MAX, PackedBatch, Section, Up,
};
use tokio::time::sleep;

use super::{Route, Upstreams};
use crate::upstream::Upstream;

pub(crate) struct GroupRelay {
    pub upstreams: Arc<Upstreams>,
    pub group: GroupId,
}

impl Relay for GroupRelay {
    fn backfill(&self, stream: StreamId, user: PublicKey, from: u64, is_light: bool) -> Backfill {
        let (upstreams, group) = (self.upstreams.clone(), self.group);
        let fetch = async move {
            let mut least = 0;
            // Each round asks a later tenure than the last, so the chain's length bounds them.
            let (tenure, answer) = loop {
                let (tenure, upstream) = upstreams.of_group(group)?;
                let tenure = Some(tenure.number).filter(|tenure| *tenure >= least)?;
                let up = Up::Backfill { group, tenure, stream, user, from, is_light };
                let answer = upstreams.insist(&upstream, user, &up).await;
                let Ok(Frame::Chain(part)) = decode_frame(&answer) else { break (tenure, answer) };
                upstreams.base.directory.learn(group, &part);
                least = tenure + 1;
            };
            let Down::Batch(sent) = Down::from_prefixed(&answer)? else { return None };
            let opening = sent.opening.as_ref().filter(|opening| opening.position == from)?;
            Batch::linked(&mut Tip::open(group, stream, opening).ok()?, tenure, sent)
        };
        Box::pin(fetch)
    }

    fn changed(&self, change: Change) {
        if let Some(route) = self.upstreams.route(self.group).filter(|route| route.is_stated) {
            route.upstream.queue(self.group, route.tenure, change);
        }
    }

    fn chain_after(&self, tenure: u32) -> Option<ChainPart> {
        self.upstreams.base.chain_after(TenureId { group: self.group, number: tenure })
    }

    fn forget(&self, stream: StreamId) {
        self.upstreams.screens.forget(self.group, stream);
    }
}

impl Drop for GroupRelay {
    fn drop(&mut self) {
        self.upstreams.unroute(self.group);
    }
}

impl Upstreams {
    /// The first answer to `up` that is more than "not now". The tail that waits for it stays open.
    async fn insist(&self, upstream: &Upstream, user: PublicKey, up: &Up) -> Bytes {
        let mut failures = 0;
        loop {
            if let Ok(answer) = upstream.call(Class::Check(user), up).await
                && !matches!(Frame::problem(&answer), Some(Problem::Busy { .. }))
            {
                return answer;
            }
            failures += 1;
            sleep(backoff(failures, RETRY_MAX, self.base.serving.host.random.below(u64::MAX)))
                .await;
        }
    }

    /// Takes a flush of the trunk to `upstream`. Each must be given, in order.
    pub(crate) fn take_flush(
        self: &Arc<Self>,
        upstream: &Arc<Upstream>,
        sections: Vec<Section<PackedBatch>>,
    ) {
        let (mut wakes, mut room) = (Wakes::default(), FRAME_BYTES_MAX);
        for packed in sections {
            let (group, tenure) = (packed.group, packed.tenure);
            let section = upstream.dictionary.lock().unpack(packed, &mut room);
            // Only the server of the last tenure known is heard, and only for that tenure.
            let is_heard = |it: &Route| it.tenure == tenure && Arc::ptr_eq(&it.upstream, upstream);
            if let Some(route) = self.route(group).filter(is_heard)
                && let Some(hub) = route.hub.upgrade()
                && section
                    .and_then(|it| self.take_section((&hub, &route), it, &mut wakes))
                    .is_none()
            {
                // The readers hold signed heads, so they are the ones who can show what went wrong.
                hub.end(Ending::Group(End::Renew));
            }
        }
        self.base.serving.fanout.wake(wakes);
    }

    /// Passes on what the hub's own tenure has sent. `None` if its readers cannot go on.
    fn take_section(
        self: &Arc<Self>,
        (hub, route): (&Hub, &Route),
        Section { group, tenure, grants, offers, early, batches, skips, end, .. }: Section,
        wakes: &mut Wakes,
    ) -> Option<()> {
        for (user, grants) in grants {
            let offers = offers.get(&user).copied();
            hub.grant(user, Some(Access { tenure, grants, offers }), wakes);
        }
        for (stream, (user, end)) in early {
            hub.feed(stream).inspect(|feed| feed.clear_for(user, end));
        }
        let is_linked =
            batches.into_iter().all(|it| self.take_batch((hub, route), group, it, wakes).is_some());
        for (stream, position) in skips {
            if let Some(feed) = hub.feed(stream).filter(|feed| feed.end() < position) {
                feed.skip_to(position, wakes);
                self.screens.forget(group, stream);
            }
        }
        if let Some(End::Moved(part)) = &end {
            self.base.directory.learn(group, part);
            self.follow_chain(group);
        }
        if is_linked && end == Some(End::Renew) && hub.take_newcomers() {
            self.subscribe(group, route);
            return Some(());
        }
        let has_moved = self.route(group).is_some_and(|route| route.tenure > tenure);
        (is_linked && (end.is_none() || has_moved)).then_some(())
    }

    /// `None` if the batch is not the continuation of what the feed has had.
    fn take_batch(
        &self,
        (hub, route): (&Hub, &Route),
        group: GroupId,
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
            let batch = Batch::linked(tip, route.tenure, sent)?;
            route.seen.lock().note(batch.statement());
            route.relayed.lock().note(batch.statement());
            feed.push(batch.clone(), wakes);
            self.screens.take_batch(group, &feed, &batch, &self.cache);
        }
        Some(())
    }
}
