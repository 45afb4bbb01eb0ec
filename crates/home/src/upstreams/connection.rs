//! Keeps one authority's trunk open. [`Failover`] decides, and this makes the calls.
//!
//! [`Failover`]: guildhall_trunk::Failover

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_flow::CALL_LIMIT;
use guildhall_host::Frames;
use guildhall_protocol::{Card, PublicKey, Signed};
use guildhall_trunk::{Action, CHANGES_MAX, Change, Class, Down, Failover, Up};
use tokio::time::{Instant, sleep_until, timeout};

use super::Upstreams;
use crate::upstream::{Outlook, State, Upstream};
use crate::way::Way;

/// Changes gather for this long after the last were sent.
const CHANGE_PERIOD: Duration = Duration::from_millis(25);

struct Trunk {
    id: u64,
    candidate: usize,
    frames: Frames,
    /// Its ping and its change, at most one of each. Each says whether it was answered.
    calls: FuturesUnordered<BoxFuture<'static, (Control, Option<Duration>)>>,
    is_changing: bool,
    /// Of the last change sent.
    serial: u64,
    /// It leads to another replica of this home, whose own trunk is down.
    is_down_beyond: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Control {
    Ping,
    Change,
}

/// A trunk that was accepted, or the frame that came in its place, if any did.
type Opening = Result<(u64, Signed<Card>, Frames, Duration), Option<Bytes>>;

enum Event {
    Opened(usize, Opening),
    Heard(Option<Down>),
    Called(Control, Option<Duration>),
    Due,
}

pub(crate) struct Connection {
    upstreams: Arc<Upstreams>,
    upstream: Arc<Upstream>,
    authority: PublicKey,
    ways: Arc<[Way]>,
    openings: FuturesUnordered<BoxFuture<'static, (usize, Opening)>>,
    trunk: Option<Trunk>,
    outlook: Outlook,
}

impl Connection {
    /// Runs until nobody has needed `upstream` for a while.
    pub async fn run(upstreams: Arc<Upstreams>, upstream: Arc<Upstream>) {
        let (authority, ways) = (upstream.card().value.hint.server, Arc::default());
        let (openings, trunk, outlook) = Default::default();
        let mut this = Self { upstreams, upstream, authority, ways, openings, trunk, outlook };
        while let Some(due) = this.act() {
            match this.next_event(due).await {
                Event::Opened(candidate, accepted) => this.opened(candidate, accepted),
                Event::Heard(down) => this.heard(down),
                Event::Called(control, took) => this.called(control, took),
                Event::Due => {}
            }
        }
    }

    async fn next_event(&mut self, due: Instant) -> Event {
        let trunk = async {
            let Some(trunk) = &mut self.trunk else { return std::future::pending().await };
            tokio::select! {
                biased;
                Some((control, took)) = trunk.calls.next() => Event::Called(control, took),
                frame = trunk.frames.next_prefixed() => {
                    Event::Heard(frame.ok().flatten().and_then(|frame| Down::from_prefixed(&frame)))
                }
            }
        };
        // What has arrived goes before the timer, so that a pause of this process blames nobody.
        tokio::select! {
            biased;
            event = trunk => event,
            Some((candidate, accepted)) = self.openings.next() => Event::Opened(candidate, accepted),
            () = self.upstream.stirred.notified() => Event::Due,
            () = sleep_until(due) => Event::Due,
        }
    }

    fn failover<T>(&self, event: impl FnOnce(&mut Failover, std::time::Instant) -> T) -> T {
        event(&mut self.upstream.state.lock().failover, Instant::now().into_std())
    }

    fn random(&self) -> u64 {
        u64::from_le_bytes(self.upstreams.replica.host.random.bytes())
    }

    /// Starts what is due, and tells requests where to go. Returns when to look again.
    fn act(&mut self) -> Option<Instant> {
        let upstream = self.upstream.clone();
        let mut state = upstream.state.lock();
        if !Arc::ptr_eq(&state.ways, &self.ways) {
            self.ways = state.ways.clone();
            state.failover.restart(self.ways.len(), Instant::now().into_std());
            Self::close(&mut self.trunk, &mut state);
            self.openings.clear();
        }
        let now = Instant::now();
        let was_due = state.failover.due() <= now.into_std();
        while state.failover.due() <= now.into_std() {
            match state.failover.poll(now.into_std(), self.random()) {
                Some(Action::Open(candidate)) => self.open(candidate),
                Some(Action::Ping) => self.control(Control::Ping, &Up::Ping),
                None => {}
            }
        }
        if let (Some(trunk), Some(outbox)) = (&mut self.trunk, &mut state.outbox)
            && !trunk.is_changing
            && !outbox.is_empty()
        {
            let is_direct = self.ways[trunk.candidate].is_direct();
            let mut changes = Vec::from_iter(outbox.drain(..outbox.len().min(CHANGES_MAX)));
            changes.retain(|(.., change)| !(is_direct && matches!(change, Change::Chain(_))));
            trunk.serial += 1;
            let up = Up::Change { trunk: trunk.id, serial: trunk.serial, changes };
            trunk.is_changing = true;
            state.failover.sent(now.into_std());
            self.control(Control::Change, &up);
        }
        self.outlook.way = state.failover.target().map(|target| self.ways[target].clone());
        self.outlook.is_down =
            state.failover.is_down() || self.trunk.as_ref().is_some_and(|it| it.is_down_beyond);
        let due = state.failover.due().into();
        drop(state);
        let was_down = upstream.is_down();
        upstream
            .outlook
            .send_if_modified(|old| std::mem::replace(old, self.outlook.clone()) != self.outlook);
        if was_down != self.outlook.is_down || was_due && was_down {
            self.upstreams.review(&upstream);
        }
        drop(upstream);
        (!(was_due && self.upstreams.retire(self.authority, &self.upstream))).then_some(due)
    }

    fn open(&self, candidate: usize) {
        let (trunk, began) = (self.random(), Instant::now());
        let (way, upstreams) = (&self.ways[candidate], &self.upstreams);
        let (card, seen) = match way.is_direct() {
            true => (Some(Box::new(upstreams.replica.card())), upstreams.seen(&self.upstream)),
            false => (None, Vec::new()),
        };
        let call = way.call(&*self.upstream.net, Class::Control, &Up::Open { trunk, card, seen });
        let accepted = async move {
            let (first, frames) =
                timeout(CALL_LIMIT, call).await.ok().and_then(Result::ok).ok_or(None)?;
            let Some(Down::Accepted(card)) = Down::from_prefixed(&first) else {
                return Err(Some(first));
            };
            Ok((trunk, card, frames, began.elapsed()))
        };
        metrics::counter!("guildhall_trunk_openings_total").increment(1);
        self.openings.push(accepted.map(move |accepted| (candidate, accepted)).boxed());
    }

    fn control(&self, control: Control, up: &Up) {
        let (Some(trunk), began) = (&self.trunk, Instant::now()) else { return };
        let call = self.ways[trunk.candidate].call(&*self.upstream.net, Class::Control, up);
        trunk.calls.push(Box::pin(async move {
            let answer = call.await.ok().and_then(|(frame, _)| Down::from_prefixed(&frame));
            let took = (answer == Some(Down::Done)).then(|| began.elapsed());
            if control == Control::Change && took.is_some() {
                sleep_until(began + CHANGE_PERIOD).await;
            }
            (control, took)
        }));
    }

    fn opened(&mut self, candidate: usize, opening: Opening) {
        let refusal = opening.as_ref().err().cloned().flatten();
        self.outlook.refusal = refusal.filter(|frame| {
            self.upstreams.replica.versions.check_answer(self.authority, frame).is_err()
        });
        let Ok((id, card, frames, took)) = opening else { return self.failed(candidate) };
        if !self.failover(|failover, now| failover.opened(candidate, took, now)) {
            return;
        }
        Self::close(&mut self.trunk, &mut self.upstream.state.lock());
        let (calls, is_changing, serial, is_down_beyond) = Default::default();
        self.trunk =
            Some(Trunk { id, candidate, frames, calls, is_changing, serial, is_down_beyond });
        self.outlook.opened += 1;
        self.outlook.proofs += 1;
        self.upstream.state.lock().outbox = Some(Default::default());
        self.upstreams.connected(&self.upstream, &card);
    }

    fn close(trunk: &mut Option<Trunk>, state: &mut State) {
        if trunk.take().is_some_and(|trunk| trunk.is_changing) {
            state.failover.finished();
        }
        state.outbox = None;
    }

    fn failed(&mut self, candidate: usize) {
        if self.trunk.as_ref().is_some_and(|trunk| trunk.candidate == candidate) {
            Self::close(&mut self.trunk, &mut self.upstream.state.lock());
        }
        let random = self.random();
        self.failover(|failover, now| failover.failed(candidate, now, random));
    }

    fn heard(&mut self, down: Option<Down>) {
        let Some(trunk) = &mut self.trunk else { return };
        match down {
            Some(Down::Reachable(is_reachable)) => trunk.is_down_beyond = !is_reachable,
            Some(Down::Flush(sections)) => {
                if sections.iter().any(|section| !section.batches.is_empty()) {
                    self.failover(Failover::flushed);
                }
                self.upstreams.take_flush(&self.upstream, sections);
            }
            _ => {
                let candidate = trunk.candidate;
                self.failed(candidate);
            }
        }
    }

    fn called(&mut self, control: Control, took: Option<Duration>) {
        let Some(trunk) = &mut self.trunk else { return };
        let candidate = trunk.candidate;
        let Some(took) = took else { return self.failed(candidate) };
        trunk.is_changing &= control != Control::Change;
        self.outlook.proofs += u64::from(control == Control::Ping);
        self.failover(|failover, now| {
            failover.sample(took);
            match control {
                Control::Ping => failover.pong(now),
                Control::Change => {
                    failover.finished();
                    failover.answered(now);
                }
            }
        });
    }
}
