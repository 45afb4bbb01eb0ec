//! Passes an open or a read up its trunk, and fills in what the authority leaves out of the answer.
//!
//! The replica that has the trunk does this for its siblings' users too, since it follows every stream
//! that any of them does. A sibling keeps what those whole answers show. Once it holds all that an
//! ask needs, it fills the answer in itself, and the replica only passes bytes on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_link::decode_frame;
use guildhall_protocol::limits::SNAPSHOT_STREAMS_MAX;
use guildhall_protocol::{
    Ask, Frame, GroupId, Head, Open, Operation, Problem, Request, Signed, Staples, Statement,
    StreamId, StreamSnapshot, Want, Wanted, Window,
};
use guildhall_tail::{FeedGuard, Hub};
use guildhall_trunk::{Class, Down, Held, Kept, Thin, Up};
use metrics::counter;
use tokio::time::Instant;

use super::{Upstreams, pages};
use crate::credit::Place;
use crate::upstream::Upstream;

/// How long the batches that follow an answer are taken in for a tail that has not begun.
const TAIL_EXPECTED_FOR: Duration = Duration::from_secs(1);

pub(super) type Snapshot = (Signed<Statement>, Vec<StreamSnapshot>);
type Guards = BTreeMap<StreamId, FeedGuard>;

/// A whole answer.
pub(crate) struct Answered {
    pub frame: Bytes,
    /// Unverified, if it is the snapshot of an open with a tail.
    pub heads: Option<Vec<Head>>,
}

impl From<Bytes> for Answered {
    fn from(frame: Bytes) -> Self {
        Self { frame, heads: None }
    }
}

/// One ask on its way up.
pub(super) struct Passing<'a> {
    upstreams: &'a Arc<Upstreams>,
    pub upstream: &'a Upstream,
    pub class: Class,
    up: &'a Up,
    pub ask: &'a Ask,
    wanted: &'a Wanted,
    /// The one that is asked.
    pub tenure: u32,
    began: Instant,
    /// What the home held did not fit the first answer.
    pub is_repeated: bool,
}

impl Passing<'_> {
    pub async fn send(&self, turn: Place, held: Held) -> Result<Bytes, Problem> {
        let is_read = matches!(self.class, Class::Resume(_) | Class::History(_));
        let may_spread = is_read && suffices(&held, self.ask);
        let spare = may_spread.then(|| self.upstreams.spare_for(self.upstream)).flatten();
        let (mut up, sent) = (self.up.after(self.began.elapsed()), Instant::now());
        if let Up::Pass { held: named, .. } = &mut up {
            *named = Some(held);
        }
        let answer = match spare {
            None => self.upstream.call_in(turn, self.class, &up).await,
            // Only the group's own trunk waits an outage out, and tells the user of it.
            Some(spare) => match spare.call_while_well(turn, self.class, &up).await {
                Some(answer) => Ok(answer),
                None => Box::pin(self.upstream.call(self.class, &up.after(sent.elapsed()))).await,
            },
        };
        match answer.as_ref().map(|frame| Frame::problem(frame)) {
            Ok(Some(busy @ Problem::Busy { .. })) if self.is_repeated => Err(busy),
            _ => answer,
        }
    }
}

impl Upstreams {
    /// As [`Upstream::call`]. If `up` passes on an open or a read, the authority is told what this
    /// home holds, and the answer is whole again when it is returned.
    pub async fn call(
        self: &Arc<Self>,
        upstream: &Upstream,
        class: Class,
        up: &Up,
    ) -> Result<Answered, Problem> {
        let as_it_is = async || upstream.call(class, up).await.map(Answered::from);
        let Up::Pass { tenure, ref request, ref held, .. } = *up else { return as_it_is().await };
        let Request::Ask(Signed { value: ask, .. }) = &request.request else {
            return as_it_is().await;
        };
        if held.as_ref().is_some_and(|held| suffices(held, ask)) {
            return as_it_is().await;
        }
        let (began, wanted) = (Instant::now(), &request.wanted);
        let mut passing = Passing {
            upstreams: self,
            upstream,
            class,
            up,
            ask,
            wanted,
            tenure,
            began,
            is_repeated: false,
        };
        loop {
            let whole = match &ask.operation {
                Operation::Open(open) => self.open(&passing, open).await,
                Operation::Read(want) => {
                    self.read(&passing, *want).await.map(|it| it.map(Answered::from))
                }
                _ => return as_it_is().await,
            };
            match whole {
                Ok(Some(whole)) => return Ok(whole),
                // Not `Busy`, which would say that nothing was done.
                _ if passing.is_repeated => return Err(Problem::Unavailable),
                Ok(None) => passing.is_repeated = true,
                Err(problem) => return Err(problem),
            }
            counter!("guildhall_trunk_asks_repeated_total").increment(1);
        }
    }

    /// Keeps feeds, and their screens, for readers who will follow them within `spell`.
    pub(super) fn hold(&self, guards: Vec<FeedGuard>, spell: Duration) {
        if !guards.is_empty() {
            self.after(spell, move || drop(guards));
        }
    }

    /// Whether the tenure that is asked is over, or on a branch that this replica has left. What the
    /// home holds may then be another's, so it is neither shown to that server nor changed on its word.
    pub(super) fn is_past(&self, Passing { ask, tenure, up, .. }: &Passing) -> bool {
        let Some(known) = self.base.directory.known(ask.group) else { return false };
        let current = known.chain.current();
        let is_rival = matches!(up, Up::Pass { record: Some(it), .. } if *it != current.record);
        current.number > *tenure || current.number == *tenure && is_rival
    }

    /// What the home has for `want`. The last run is the stream's screen, if it has `settings`.
    pub(super) fn kept_for(&self, passing: &Passing, want: &Want) -> Kept {
        let group = passing.ask.group;
        if self.is_past(passing) {
            return Kept::default();
        }
        if passing.is_repeated {
            self.screens.forget(group, want.stream);
            self.cache.forget(group, want);
            return Kept::default();
        }
        let mut kept = self.screens.get(group, want).unwrap_or_default();
        let end = kept.runs.first().map_or(u64::MAX, |(screen, _)| screen.start);
        kept.runs.splice(..0, self.cache.runs_for(group, want, end));
        kept
    }

    /// `None` if the answer could not be made whole.
    async fn open(
        self: &Arc<Self>,
        passing: &Passing<'_>,
        open: &Open,
    ) -> Result<Option<Answered>, Problem> {
        let turn = passing.upstream.turn(passing.class, Some(passing.ask.group)).await?;
        let (group, tenure) = (passing.ask.group, passing.tenure);
        let is_current =
            self.base.directory.known(group).is_some_and(|it| it.tenure().number == tenure);
        let hub = match open.tail {
            Some(_) if is_current => Some(self.hub(group)),
            _ => self.hubs.get(&group).filter(|_| is_current),
        };
        let guard = |stream| {
            let is_fed = |hub: &&Arc<Hub>| open.tail.is_some() || hub.feed(stream).is_some();
            Some(hub.as_ref().filter(is_fed)?.guard(stream))
        };
        let wants = wants_of(group, open);
        // Guarded first, so that no batch which the authority counts on can be dropped.
        let mut guards = Guards::from_iter(wants.keys().filter_map(|it| Some((*it, guard(*it)?))));
        let kept = wants.iter().map(|(stream, want)| (*stream, self.kept_for(passing, want)));
        let kept = BTreeMap::from_iter(kept.filter(|(_, kept)| !kept.is_empty()));
        let held = |(stream, kept): (&StreamId, &Kept)| {
            let is_flowing = guards.get(stream).is_some_and(|guard| guard.feed.is_flowing(tenure));
            (*stream, kept.held(is_flowing && kept.settings.is_some()))
        };
        let vouched = (group, passing.wanted.witnesses.clone());
        let staples = self.staples.get(&vouched);
        // Streams that began at this snapshot's heads would leave the hub's other readers a gap.
        let is_stated = self.route(group).is_none_or(|route| route.is_stated);
        let held = Held {
            trunk: passing.upstream.trunk().filter(|_| is_stated),
            streams: kept.iter().map(held).collect(),
            staples: staples.as_deref().map(Staples::digest),
            wants_short: matches!(passing.up, Up::Pass { held: Some(it), .. } if it.wants_short),
        };
        let answer = passing.send(turn, held).await?;
        let ((statement, streams), staples) = match Down::with_additions(&answer) {
            Some((Down::Thin(thin), additions)) => {
                count_answer(open, u64::from(!passing.is_repeated), answer.len() as u64);
                let Some(whole) = fill(*thin, tenure, kept, &guards).await else { return Ok(None) };
                (whole, Some(self.staples.complete(vouched, Staples::among(additions), staples)))
            }
            _ => match decode_frame(&answer) {
                // A sibling has made it whole.
                Ok(Frame::Snapshot { statement, streams }) => ((statement, streams), None),
                _ => return Ok(Some(answer.into())),
            },
        };

        let (mut unfollowed, is_past) = (Vec::new(), self.is_past(passing));
        for (head, part) in statement.value.heads.iter().zip(&streams) {
            if let Some(guard) = guards.remove(&head.stream).or_else(|| guard(head.stream)) {
                if !is_past {
                    self.screens.take_part(group, &guard.feed, head, part);
                    let want = wants.get(&head.stream).filter(|it| it.window.skips());
                    if let Some(page) = want.zip(part.page.as_ref()) {
                        self.screens.take_messages(group, &guard.feed, head, page);
                    }
                }
                unfollowed.extend((!guard.feed.is_followed()).then_some(guard));
            }
        }
        if open.tail.is_some() {
            self.hold(unfollowed, TAIL_EXPECTED_FOR);
        }
        let heads = open.tail.map(|_| statement.value.heads.clone());
        let snapshot = Frame::Snapshot { statement, streams };
        let frame = staples.map_or(answer, |staples| staples.added_to(snapshot.to_bytes()));
        Ok(Some(Answered { frame, heads: heads.filter(|it| it.len() <= SNAPSHOT_STREAMS_MAX) }))
    }
}

/// A stream that is joined brings its settings, even if nothing is wanted of it.
fn wants_of(group: GroupId, open: &Open) -> BTreeMap<StreamId, Want> {
    let joined = open.joins.iter().map(|join| join.stream).chain([group.stream()]);
    let joined = joined.chain(open.channels.iter().map(|(channel, _)| *channel));
    let bare = joined.map(|stream| Want { stream, known: None, window: Window::NONE });
    bare.chain(open.wants.iter().copied()).map(|want| (want.stream, want)).collect()
}

/// Whether what a sibling has `held` spares the answer to `ask` as much as this replica could. That is
/// never so for a screen of every commit, since only the trunk's end knows which are on their way.
fn suffices(held: &Held, ask: &Ask) -> bool {
    let has_screen = |want: &Want| {
        held.streams.get(&want.stream).is_some_and(|held| held.settings.is_some())
            && (want.window.skips() || want.window.count() == 0)
    };
    match &ask.operation {
        Operation::Open(open) => wants_of(ask.group, open).values().all(has_screen),
        Operation::Read(want) if want.window.skips() => has_screen(want),
        Operation::Read(want) => {
            held.streams.get(&want.stream).is_some_and(|held| pages::has_all(want, held))
        }
        _ => false,
    }
}

fn count_answer(open: &Open, answers: u64, bytes: u64) {
    counter!("guildhall_trunk_open_answers_total").increment(answers);
    counter!("guildhall_trunk_open_answer_bytes_total").increment(bytes);
    if !open.joins.is_empty() {
        counter!("guildhall_trunk_join_answers_total").increment(answers);
        counter!("guildhall_trunk_join_answer_bytes_total").increment(bytes);
    }
}

/// Waits for the batches that `tenure` sent before the answer. `None` if they will not come, or if
/// what was kept is not what the authority has.
async fn fill(
    thin: Thin,
    tenure: u32,
    mut kept: BTreeMap<StreamId, Kept>,
    guards: &Guards,
) -> Option<Snapshot> {
    let ends = Vec::from_iter(thin.gaps().map(|(stream, gaps)| (stream, gaps[gaps.len() - 1].end)));
    for (stream, end) in ends {
        let runs = &mut kept.get_mut(&stream)?.runs;
        let awaited = runs.last()?.0.end..end;
        if !awaited.is_empty() {
            let feed = &guards.get(&stream)?.feed;
            feed.until_reached(end, tenure).await;
            runs.push((awaited.clone(), feed.slots(awaited)?));
        }
    }
    thin.fill(kept)
}
