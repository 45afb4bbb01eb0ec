//! A replica signs only heads that a fellow has computed too, so one that computes wrongly shows nobody its history.
//!
//! Each tells the others the [sum of its heads](View::heads_apart_from) after every command, unasked. So the word
//! on a commit is on its way while that is applied here, and nobody waits for a round trip.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use guildhall_machine::View;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::peer::PeerFrame;

/// Of its own, and of its fellows'. One that is further behind agrees once it has caught up.
pub const SUMS_KEPT: usize = 2048;
/// Views that wait for a fellow's word.
const VIEWS_MAX: usize = 16;

/// One log's sums. They are numbered in the order in which this replica came to them.
pub struct Agreement {
    state: Mutex<State>,
    progress: watch::Sender<Progress>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Progress {
    /// The number of the published view's sum.
    published: u64,
    /// That of the last which a fellow has had. An id covers all before it, so the earlier ones are agreed too.
    agreed: u64,
}

#[derive(Default)]
struct State {
    progress: Progress,
    /// The last is the published view's.
    own: VecDeque<u64>,
    heard: VecDeque<u64>,
    heard_set: BTreeSet<u64>,
    /// While the published view waits for a word: the last earlier one that has had it, and those since.
    earlier_views: VecDeque<(u64, Arc<View>)>,
}

impl State {
    /// Looks for the latest of its last `count` sums that a fellow has had.
    fn settle(&mut self, count: usize) {
        let Progress { published, agreed } = self.progress;
        let mut open = self.own.iter().rev().zip((agreed + 1..=published).rev()).take(count);
        // A log with no group has nothing to agree on.
        let found = open.find(|(sum, _)| **sum == 0 || self.heard_set.contains(sum));
        self.progress.agreed = found.map_or(agreed, |(_, number)| number);
        let agreed = self.progress.agreed;
        let older = self.earlier_views.partition_point(|it| it.0 <= agreed);
        self.earlier_views.drain(..older.saturating_sub(usize::from(agreed < published)));
    }
}

impl Agreement {
    pub(crate) fn new(view: &View) -> Self {
        let agreement = Self { state: Mutex::default(), progress: watch::Sender::default() };
        agreement.publish(&Arc::default(), view, &[]);
        agreement
    }

    /// `new` is about to follow `old`. The sum has differed from that of `old` by each of `steps` on the way.
    pub(crate) fn publish(&self, old: &Arc<View>, new: &View, steps: &[u64]) {
        let difference = new.heads_apart_from(old);
        let mut state = self.state.lock();
        let before = state.own.back().copied().unwrap_or(0);
        // With no fellow that speaks they would only hold memory.
        if !state.heard.is_empty() && state.earlier_views.len() < VIEWS_MAX {
            let number = state.progress.published;
            state.earlier_views.push_back((number, old.clone()));
        }
        for sum in steps.iter().chain([&difference]).map(|step| before ^ step) {
            if state.own.back() != Some(&sum) {
                state.own.push_back(sum);
                state.progress.published += 1;
            }
        }
        let excess = state.own.len().saturating_sub(SUMS_KEPT);
        state.own.drain(..excess);
        state.settle(steps.len() + 1);
        self.show(&state);
    }

    pub(crate) fn hear(&self, sums: Vec<u64>) {
        let state = &mut *self.state.lock();
        state.heard.extend(sums.into_iter().filter(|sum| state.heard_set.insert(*sum)));
        state.settle(SUMS_KEPT);
        let excess = state.heard.len().saturating_sub(SUMS_KEPT);
        state.heard.drain(..excess).for_each(|sum| _ = state.heard_set.remove(&sum));
        self.show(state);
    }

    fn show(&self, state: &State) {
        self.progress
            .send_if_modified(|it| std::mem::replace(it, state.progress) != state.progress);
    }

    /// The answer to a fellow's call: the last few sums, and then each as it comes.
    pub fn sums(self: &Arc<Self>) -> BoxStream<'static, PeerFrame> {
        let next = |(agreement, sent): (Arc<Self>, u64)| async move {
            agreement.progress.subscribe().wait_for(|it| it.published > sent).await.ok()?;
            let (sums, published) = {
                let State { own, progress, .. } = &*agreement.state.lock();
                let first = own.len().saturating_sub((progress.published - sent) as usize);
                (own.range(first..).copied().collect(), progress.published)
            };
            Some((PeerFrame::Sums(sums), (agreement, published)))
        };
        let sent = self.progress.borrow().published.saturating_sub(VIEWS_MAX as u64);
        stream::unfold((self.clone(), sent), next).boxed()
    }

    /// Returns once some published sum has had no word for `span`. The views that wait are then let go.
    pub(crate) async fn until_wanted_for(&self, span: Duration) {
        let mut progress = self.progress.subscribe();
        loop {
            let wanted = progress.wait_for(|it| it.agreed < it.published).await;
            let number = wanted.map_or(0, |it| it.published);
            sleep(span).await;
            if progress.borrow().agreed < number {
                self.state.lock().earlier_views.clear();
                return;
            }
        }
    }

    pub(crate) async fn until_wanted(&self) {
        _ = self.progress.subscribe().wait_for(|it| it.agreed < it.published).await;
    }

    /// Returns once the log has had a group.
    pub(crate) async fn until_any_head(&self) {
        _ = self.progress.subscribe().wait_for(|it| it.published > 1 || it.agreed == 0).await;
    }

    /// Whether a fellow has had every head that is published now.
    pub(crate) fn is_level(&self) -> bool {
        let Progress { published, agreed } = *self.progress.borrow();
        agreed == published
    }

    /// Returns once one has had those.
    pub(crate) async fn until_level(&self) {
        let mut progress = self.progress.subscribe();
        let published = progress.borrow().published;
        _ = progress.wait_for(|it| it.agreed >= published).await;
    }

    /// The latest view whose heads a fellow has had. `published` was read before the call.
    pub(crate) fn latest(&self, published: Arc<View>) -> Option<Arc<View>> {
        let State { progress, earlier_views, .. } = &*self.state.lock();
        let earlier = earlier_views.front().filter(|it| it.0 <= progress.agreed);
        (progress.agreed == progress.published)
            .then_some(published)
            .or(earlier.map(|it| it.1.clone()))
    }
}
