//! Passes an open up its trunk, and fills in what the authority leaves out of the answer.
//!
//! The replica that has the trunk does this, also for its siblings' users: it follows every stream
//! that any of them does, and it has each batch first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_protocol::{
    Frame, GroupId, Hash, Open, Operation, Problem, Request, Signed, Statement, StreamId,
    StreamSnapshot,
};
use guildhall_tail::{FeedGuard, Hub};
use guildhall_trunk::{Class, Down, Held, Kept, Thin, Up};
use metrics::counter;
use tokio::time::Instant;

use super::Upstreams;
use crate::upstream::Upstream;

/// How long the batches that follow an answer are taken in for a tail that has not begun.
const TAIL_EXPECTED_FOR: Duration = Duration::from_secs(1);

type Snapshot = (Signed<Statement>, Vec<StreamSnapshot>);

impl Upstreams {
    /// As [`Upstream::call`]. If `up` passes an open on, the authority is told what this home
    /// holds, and the answer is whole again when it is returned.
    pub async fn call(
        self: &Arc<Self>,
        upstream: &Upstream,
        class: Class,
        mut up: Up,
    ) -> Result<Bytes, Problem> {
        let Some((group, record, open)) = open_in(class, &up) else {
            return upstream.call(class, &up).await;
        };
        let is_current =
            self.replica.known(group).is_some_and(|it| it.chain.current().record == record);
        let hub = match open.tail {
            Some(_) if is_current => Some(self.hub(group)),
            _ => self.hubs.get(&group).filter(|_| is_current),
        };
        // Guarded first, so that no batch which the authority counts on can be dropped.
        let guard = |hub: &Arc<Hub>, stream| {
            (open.tail.is_some() || hub.feed(stream).is_some()).then(|| (stream, hub.guard(stream)))
        };
        let wanted = open.wants.iter().map(|want| want.stream).chain([group.stream()]);
        let mut guards = BTreeMap::from_iter(wanted.filter_map(|it| guard(hub.as_ref()?, it)));
        let kept = |stream: &StreamId| Some((*stream, self.screens.get(group, *stream)?));
        let mut kept = BTreeMap::from_iter(guards.keys().filter_map(kept));
        let (began, mut is_repeated) = (Instant::now(), false);
        let (statement, streams) = loop {
            let held = |(stream, kept): (&StreamId, &Kept)| {
                (*stream, kept.held(guards[stream].feed.is_flowing()))
            };
            if let Up::Pass { held: named, .. } = &mut up {
                let streams = kept.iter().map(held).collect();
                *named = Some(Held { trunk: upstream.trunk(), streams });
            }
            let answer = upstream.call(class, &up).await;
            let answer = match answer.as_ref().map(|frame| Frame::problem(frame)) {
                // `Busy` would say that nothing was done.
                Ok(Some(Problem::Busy { .. })) | Err(_) if is_repeated => Err(Problem::Unavailable),
                _ => answer,
            }?;
            let Some(Down::Thin(thin)) = Down::from_prefixed(&answer) else { return Ok(answer) };
            counter!("guildhall_trunk_open_answers_total").increment(u64::from(!is_repeated));
            counter!("guildhall_trunk_open_answer_bytes_total").increment(answer.len() as u64);
            match fill(*thin, std::mem::take(&mut kept), &guards).await {
                Some(snapshot) => break snapshot,
                None if is_repeated => return Err(Problem::Unavailable),
                None => is_repeated = true,
            }
            up = up.after(began.elapsed());
            counter!("guildhall_trunk_opens_repeated_total").increment(1);
            guards.keys().for_each(|stream| self.screens.forget(group, *stream));
        };
        let mut unfollowed = Vec::new();
        for (head, part) in statement.value.heads.iter().zip(&streams) {
            let late = || Some(guard(hub.as_ref()?, head.stream)?.1);
            if let Some(guard) = guards.remove(&head.stream).or_else(late) {
                self.screens.take_part(group, &guard.feed, head, part);
                unfollowed.extend((!guard.feed.is_followed()).then_some(guard));
            }
        }
        if open.tail.is_some() && !unfollowed.is_empty() {
            self.replica.spawn(async move {
                tokio::time::sleep(TAIL_EXPECTED_FOR).await;
                drop(unfollowed);
            });
        }
        Ok(Frame::Snapshot { statement, streams }.to_bytes())
    }
}

/// The group, the record of the tenure that is asked, and the open, if `up` passes one on.
fn open_in(class: Class, up: &Up) -> Option<(GroupId, Hash, Open)> {
    let (Class::Join(_), Up::Pass { record, request, .. }) = (class, up) else { return None };
    let Request::Ask(ask) = Request::from_bytes(request).ok()? else { return None };
    let Operation::Open(open) = ask.value.operation else { return None };
    Some((ask.value.group, (*record)?, open))
}

/// Waits for the batches that were sent before the answer. `None` if they will not come, or if
/// what was kept is not what the authority has.
async fn fill(
    thin: Thin,
    mut kept: BTreeMap<StreamId, Kept>,
    guards: &BTreeMap<StreamId, FeedGuard>,
) -> Option<Snapshot> {
    let ends = Vec::from_iter(thin.gaps().map(|(stream, gaps)| (stream, gaps[gaps.len() - 1].end)));
    for (stream, end) in ends {
        let (runs, feed) = (&mut kept.get_mut(&stream)?.runs, &guards.get(&stream)?.feed);
        let awaited = runs.last()?.0.end..end;
        if !awaited.is_empty() {
            feed.until_reached(end).await;
            runs.push((awaited.clone(), feed.slots(awaited)?));
        }
    }
    thin.fill(kept)
}
