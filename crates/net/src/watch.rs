//! Tells when a connection is dead or idle.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use h2::{Ping, PingPong};
use tokio::time::{Instant, Sleep, sleep};

use crate::gauge::Gauge;
use crate::mux::Mux;
use crate::path::Path;

/// Silence is counted in checks, not by the clock, so a pause of this process blames no peer.
const SILENT_CHECKS_MAX: u32 = 6;
/// For a connection that is likely just starved: of the path by others, or of the peer's cores.
const STARVED_CHECKS_MAX: u32 = 60;

/// What a connection is being used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Usage {
    None,
    /// Calls are open that may be quiet for long, as tails and trunks are.
    Open,
    /// Something is expected of the peer.
    Awaiting,
}

/// How long a connection may go without a sign of life from its peer.
#[derive(Clone)]
pub(crate) struct Patience {
    /// While something is expected, despite a ping. The path stretches it.
    pub(crate) dead_after: Duration,
    /// Whether other work may keep a healthy peer's process from answering.
    pub(crate) is_low_priority: bool,
    /// While calls are merely open. Then a pong is expected.
    pub(crate) quiet_after: Duration,
    /// While none is.
    pub(crate) idle_after: Duration,
    pub(crate) path: Path,
}

/// Either framing's way to ask for a sign of life.
pub(crate) enum Pings {
    Http(PingPong),
    Thin(Mux),
}

impl Pings {
    fn send(&mut self, context: &mut Context) -> bool {
        match self {
            Self::Http(pings) => return pings.send_ping(Ping::opaque()).is_ok(),
            Self::Thin(mux) => mux.ping(),
        }
        context.waker().wake_by_ref();
        true
    }

    fn has_pong(&mut self, context: &mut Context) -> bool {
        match self {
            Self::Http(pings) => pings.poll_pong(context).is_ready(),
            Self::Thin(mux) => mux.take_pong(),
        }
    }
}

pub(crate) struct Watch {
    patience: Patience,
    pings: Option<Pings>,
    gauge: Arc<Gauge>,
    /// As of the last check.
    acknowledged: u64,
    /// Of all connections to the peer, halfway through this one's silence.
    path_progress: u64,
    pinged_at: Option<Instant>,
    silent_checks: u32,
    /// Most connections expect nothing, so such a one is not checked until its usage rises above
    /// this, its peer speaks, or its patience ends.
    resting: Option<Usage>,
    /// The rest ended unheard. The next check counts that, even if the call has been given up.
    is_owed: bool,
    timer: Pin<Box<Sleep>>,
}

impl Patience {
    fn period(&self) -> Duration {
        self.path.limit(self.dead_after) / SILENT_CHECKS_MAX
    }
}

impl Watch {
    pub(crate) fn new(pings: Option<Pings>, patience: Patience, gauge: Arc<Gauge>) -> Self {
        let timer = Box::pin(sleep(patience.period()));
        let (acknowledged, path_progress, pinged_at, silent_checks, resting, is_owed) =
            Default::default();
        Self {
            patience,
            pings,
            gauge,
            acknowledged,
            path_progress,
            pinged_at,
            silent_checks,
            resting,
            is_owed,
            timer,
        }
    }

    /// Ready when the connection should end. Must be polled whenever the connection has worked.
    /// `take_activity` says whether the peer gave a sign of life since it was last called.
    pub(crate) fn poll_end(
        &mut self,
        context: &mut Context,
        take_activity: impl Fn() -> bool,
        usage: impl Fn() -> Usage,
    ) -> Poll<()> {
        self.take_pong(context);
        if let Some(resting) = self.resting {
            let was_active = take_activity();
            if was_active {
                self.silent_checks = 0;
            }
            if was_active || usage() > resting {
                (self.resting, self.is_owed) = (None, !was_active);
                self.timer.as_mut().reset(Instant::now() + self.patience.period());
            }
        }
        loop {
            ready!(self.timer.as_mut().poll(context));
            match self.resting.take() {
                Some(Usage::None) => return Poll::Ready(()),
                rested => self.is_owed |= rested.is_some(),
            }
            let mut wait = self.patience.period();
            // Any byte counts as life, so a pong that is queued behind data raises no alarm.
            let usage = match usage() {
                _ if std::mem::take(&mut self.is_owed) => Usage::Awaiting,
                Usage::Open if self.silent_checks > 0 => Usage::Awaiting,
                usage => usage,
            };
            match (take_activity() || usage == Usage::Awaiting && self.take_upload(), usage) {
                (true, _) => self.silent_checks = 0,
                (false, Usage::Awaiting) => {
                    self.silent_checks += 1;
                    self.ping(context);
                }
                (false, usage) => {
                    let Patience { quiet_after, idle_after, .. } = self.patience;
                    let rest = if usage == Usage::Open { quiet_after } else { idle_after };
                    (self.resting, wait) = (Some(usage), rest.saturating_sub(wait));
                }
            }
            if self.is_dead() {
                return Poll::Ready(());
            }
            self.timer.as_mut().reset(Instant::now() + wait);
        }
    }

    fn is_dead(&mut self) -> bool {
        let progress = self.patience.path.counted_progress();
        if self.silent_checks <= SILENT_CHECKS_MAX / 2 {
            self.path_progress = progress;
        }
        // A firewall that has forgotten this connection lets nothing of it be acknowledged.
        let is_starved = || {
            progress > self.path_progress
                || self.patience.is_low_priority && self.gauge.is_delivered()
        };
        self.silent_checks >= STARVED_CHECKS_MAX
            || self.silent_checks >= SILENT_CHECKS_MAX && !is_starved()
    }

    /// Whether the peer has taken some of a backlog since the last check.
    fn take_upload(&mut self) -> bool {
        let now = self.gauge.count_acknowledged();
        now > std::mem::replace(&mut self.acknowledged, now)
    }

    fn ping(&mut self, context: &mut Context) {
        if let (Some(pings), None) = (&mut self.pings, self.pinged_at) {
            self.pinged_at = pings.send(context).then(Instant::now);
        }
    }

    fn take_pong(&mut self, context: &mut Context) {
        if let (Some(pings), Some(sent)) = (&mut self.pings, self.pinged_at)
            && pings.has_pong(context)
        {
            self.patience.path.sample(sent.elapsed());
            self.pinged_at = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::poll_fn;

    use tokio::time::timeout;

    use super::*;

    fn watch() -> Watch {
        let [dead_after, quiet_after, idle_after] = [3, 60, 600].map(Duration::from_secs);
        let (path, gauge) = Default::default();
        Watch::new(
            None,
            Patience { dead_after, is_low_priority: false, quiet_after, idle_after, path },
            gauge,
        )
    }

    /// Watches a silent peer. Returns how often the connection was woken.
    async fn until_end(watch: &mut Watch, usage: Usage) -> u32 {
        let polls = Cell::new(0);
        let poll = |context: &mut Context| {
            polls.set(polls.get() + 1);
            watch.poll_end(context, || false, || usage)
        };
        poll_fn(poll).await;
        polls.get() - 1
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_woken_twice_in_its_life() {
        let began = Instant::now();
        assert_eq!(until_end(&mut watch(), Usage::None).await, 2);
        assert_eq!(began.elapsed().as_secs(), 600);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_on_an_idle_connection_finds_a_dead_peer_as_soon() {
        let mut watch = watch();
        assert!(
            timeout(Duration::from_secs(100), until_end(&mut watch, Usage::None)).await.is_err()
        );
        let began = Instant::now();
        until_end(&mut watch, Usage::Awaiting).await;
        assert_eq!(began.elapsed().as_secs(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_quiet_call_costs_no_check_for_a_minute_and_then_finds_a_dead_peer() {
        let (watch, began) = (&mut watch(), Instant::now());
        assert!(timeout(Duration::from_secs(59), until_end(watch, Usage::Open)).await.is_err());
        assert_eq!(watch.silent_checks, 0);
        until_end(watch, Usage::Open).await;
        assert_eq!(began.elapsed().as_secs(), 62);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_path_is_given_longer() {
        let (watch, began) = (&mut watch(), Instant::now());
        (0..200).for_each(|_| watch.patience.path.sample(Duration::from_millis(2950)));
        until_end(watch, Usage::Awaiting).await;
        assert_eq!(began.elapsed().as_secs(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_given_longer_while_another_to_its_peer_is_moving() {
        let (watch, began) = (&mut watch(), Instant::now());
        let other = watch.patience.path.new_gauge();
        let moving = async {
            loop {
                other.read(1000);
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            _ = until_end(watch, Usage::Awaiting) => assert_eq!(began.elapsed().as_secs(), 30),
            () = moving => {}
        }
    }

    /// Polls for `span`, while calls are open or not. Says whether the connection was ended.
    async fn ends(watch: &mut Watch, active: &Cell<bool>, usage: Usage, span_ms: u64) -> bool {
        let poll = |context: &mut Context| watch.poll_end(context, || active.take(), || usage);
        timeout(Duration::from_millis(span_ms), poll_fn(poll)).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_pong_on_an_idle_connection_clears_the_peer() {
        let (watch, active) = (&mut watch(), Cell::new(false));
        assert!(!ends(watch, &active, Usage::Awaiting, 2600).await);
        assert!(!ends(watch, &active, Usage::None, 1000).await);
        active.set(true);
        assert!(!ends(watch, &active, Usage::None, 60_000).await);
        assert!(!ends(watch, &active, Usage::Awaiting, 2600).await);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_are_soon_given_up_still_find_a_dead_peer() {
        let (watch, active) = (&mut watch(), Cell::new(false));
        for _ in 0..20 {
            if ends(watch, &active, Usage::None, 1900).await
                || ends(watch, &active, Usage::Awaiting, 250).await
            {
                return;
            }
        }
        panic!("the connection is still in use");
    }
}
