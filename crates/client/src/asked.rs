//! When each source was last asked for the chain, and what came of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use guildhall_host::Clock;
use guildhall_link::Link;
use guildhall_protocol::{PublicKey, Time};

use crate::dispatcher::millis;
use crate::router::{Source, Standing};
use crate::state::time::Moment;
use crate::{Fault, Silence};

/// Resolves when a question has ended.
type End = Shared<BoxFuture<'static, ()>>;

#[derive(Default)]
pub(crate) struct AskedSources {
    asked: Vec<Asked>,
    /// When an answer was last let through.
    pub answered: Option<Moment>,
    /// Whether one has rested on a vouch, which is some seconds older than a question would be.
    pub has_taken_vouch: bool,
    pub silences: BTreeMap<PublicKey, Silence>,
}

/// The last question to one source, or its last vouch.
pub(crate) struct Asked {
    source: Arc<Link>,
    pub at: Moment,
    is_silent: bool,
    /// The first of the questions in a row that have brought no chain.
    failing_since: Option<Moment>,
    /// For as long as answers wait for it.
    awaited: Option<End>,
}

impl AskedSources {
    pub fn of(&self, source: &Arc<Link>) -> Option<&Asked> {
        self.asked.iter().find(|it| Arc::ptr_eq(&it.source, source))
    }

    /// `link`, as the rule sees it.
    pub fn source(&self, link: &Arc<Link>, standing: Standing, clock: &dyn Clock) -> Source {
        let (last, ago) = (self.of(link), |at: Moment| millis(at.elapsed(clock)));
        let failing_for =
            last.and_then(|it| Some(ago(it.failing_since?).saturating_sub(ago(it.at))));
        Source { standing, asked_ago: last.map(|it| ago(it.at)), failing_for }
    }

    pub fn keep_only(&mut self, sources: &[Arc<Link>]) {
        self.asked.retain(|it| sources.iter().any(|source| Arc::ptr_eq(source, &it.source)));
    }

    /// Notes a question that is under way. Answers wait for its `end`, unless it is likely to meet silence.
    pub fn begin(&mut self, source: Arc<Link>, end: End, clock: &dyn Clock) {
        let (last, silence) = (self.of(&source), self.silences.get(&source.server()));
        let is_awaited = last.is_none_or(|last| !last.is_silent)
            && !silence.is_some_and(|it| it.is_expected(clock.wall().as_secs() as Time));
        let (failing_since, awaited) =
            (last.and_then(|it| it.failing_since), is_awaited.then_some(end));
        self.set(Asked { source, at: Moment::now(clock), is_silent: true, failing_since, awaited });
    }

    /// Notes the outcome of a request for the chain, which was made `at` that moment.
    pub fn note(&mut self, source: &Arc<Link>, at: Moment, outcome: Result<(), &Fault>) {
        let is_silent = outcome == Err(&Fault::Silent);
        if !is_silent {
            self.silences.remove(&source.server());
        }
        let since = self.of(source).and_then(|last| last.failing_since).unwrap_or(at);
        let failing_since = outcome.is_err().then_some(since);
        self.set(Asked { source: source.clone(), at, is_silent, failing_since, awaited: None });
    }

    pub fn awaited(&self) -> Vec<End> {
        self.asked.iter().filter_map(|it| it.awaited.clone()).collect()
    }

    /// No answer waits any more for those of `ends` that are still to come.
    pub fn give_up(&mut self, ends: &[End], now: Time) {
        for asked in &mut self.asked {
            if asked.awaited.take_if(|own| ends.iter().any(|end| end.ptr_eq(own))).is_some() {
                let silence = self.silences.entry(asked.source.server());
                silence.or_insert(Silence { first: now, last: now }).prolong(now);
            }
        }
    }

    fn set(&mut self, asked: Asked) {
        self.asked.retain(|it| !Arc::ptr_eq(&it.source, &asked.source));
        self.asked.push(asked);
    }
}
