//! Asking every other source for the chain before an answer is believed. The server that answers
//! may be a former authority, which would never tell of its successor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use guildhall_flow::CALL_LIMIT;
use guildhall_link::{Hedge, Link};
use guildhall_protocol::{PublicKey, Time};
use tokio::time::{Instant, timeout};

use crate::asked::Asked;
use crate::question::Routing;
use crate::router::Way;
use crate::time::Moment;
use crate::{Fault, Group, Silence};

/// How long a source's word stands if nobody but the authority's own server carries the answer,
const FRESH_ALONE: Duration = Duration::from_secs(10);
/// and if a home elsewhere does, which is told of handoffs.
const FRESH_RELAYED: Duration = Duration::from_secs(600);
/// How long an answer waits for sources that have yet to speak.
const PATIENCE: Duration = Duration::from_secs(1);

impl Group {
    /// The hints that answers have waited for in vain. [`Group::state`] does not have them.
    pub fn silences(&self) -> BTreeMap<PublicKey, Silence> {
        self.knowledge().sources.silences.clone()
    }

    /// Puts back what [`Group::silences`] gave, which spares this run's first answer that wait.
    pub fn restore_silences(&self, silences: BTreeMap<PublicKey, Silence>) {
        self.knowledge().sources.silences = silences;
    }

    /// Asks each source whose word is too old for an answer that comes by `way`. Returns whether
    /// that answer needs their word at all.
    pub(crate) fn ask_sources(&self, way: Way, routing: Routing) -> bool {
        let (client, clock) = (self.client(), self.client().clock());
        let home = client.home().map(|home| home.server());
        let is_relayed = way == Way::Home && home.is_some_and(|home| self.is_relay(home));
        let knowledge = &mut *self.knowledge();
        let (directory, known) = (&knowledge.directory, &mut knowledge.sources);
        let is_needed = match routing {
            Routing::Live | Routing::Direct => true,
            // A whole crowd makes these at once, so only a client that has been away asks.
            Routing::Routine | Routing::Reopen | Routing::Gap | Routing::History => {
                known.answered.is_none_or(|at| at.elapsed(&*clock) >= FRESH_RELAYED)
            }
            Routing::Patient => false,
        };
        let Some(chain) = directory.usable().filter(|_| is_needed) else { return false };
        let mut sources = Vec::from_iter(directory.sources().map(|it| client.link(it)));
        // The home speaks with its answer, and is checked by the router once it has been left.
        sources.retain(|source| Some(source.server()) != home);
        sources.extend(
            client.home().filter(|_| (way, routing) == (Way::Direct, Routing::Direct)).cloned(),
        );
        known.asked.retain(|it| sources.iter().any(|source| Arc::ptr_eq(source, &it.source)));
        // After a handoff the users of all homes would call the former server at once.
        let tenures = chain.tenures().iter().rev().take(if is_relayed { usize::MAX } else { 1 });
        sources.retain(|source| tenures.clone().all(|tenure| tenure.server != source.server()));
        let fresh = if is_relayed { FRESH_RELAYED } else { FRESH_ALONE };
        for source in sources {
            let last = known.of(&source);
            if last.is_none_or(|last| last.at.elapsed(&*clock) >= fresh) {
                let question = tokio::spawn(self.clone().question(source.clone()));
                let silence = known.silences.get(&source.server());
                let is_awaited = last.is_none_or(|last| !last.is_silent)
                    && !silence.is_some_and(|it| it.is_expected(clock.wall().as_secs() as Time));
                let awaited = is_awaited.then(|| question.map(drop).boxed().shared());
                known.set(Asked { source, at: Moment::now(&*clock), is_silent: true, awaited });
            }
        }
        true
    }

    /// Returns once no source is likely to show that an answer is a former authority's. The wait
    /// leaves half of the time until `deadline`.
    pub(crate) async fn corroborate(&self, way: Way, routing: Routing, deadline: Option<Instant>) {
        if self.ask_sources(way, routing) {
            let awaited = |it: &Asked| it.awaited.clone();
            let ends = Vec::from_iter(self.knowledge().sources.asked.iter().filter_map(awaited));
            let left = deadline.map_or(PATIENCE, |at| at.duration_since(Instant::now()) / 2);
            if timeout(PATIENCE.min(left), join_all(ends.clone())).await.is_err() {
                let now = self.client().clock().wall().as_secs() as Time;
                let known = &mut self.knowledge().sources;
                for asked in &mut known.asked {
                    if asked.awaited.take_if(|own| ends.iter().any(|end| end.ptr_eq(own))).is_some()
                    {
                        let silence = known.silences.entry(asked.source.server());
                        silence.or_insert(Silence { first: now, last: now }).prolong(now);
                    }
                }
            }
        }
        self.knowledge().sources.answered = Some(Moment::now(&*self.client().clock()));
    }

    async fn question(self, source: Arc<Link>) {
        let outcome = self.consult(&source, Hedge::Late, Instant::now() + CALL_LIMIT).await;
        if let Err(lie @ Fault::Lied(_)) = &outcome {
            self.note_incident(source.server(), lie);
        }
    }
}
