//! Tells when a connection is dead or idle.

use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use h2::{Ping, PingPong};
use tokio::time::{Instant, Sleep, sleep};

/// Silence is counted in checks, not by the clock, so a pause of this process blames no peer.
const SILENT_CHECKS_MAX: u32 = 6;

/// How long a connection may go without a sign of life from its peer.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// While calls are open, despite a ping.
    pub(crate) dead_after: Duration,
    /// While none is.
    pub(crate) idle_after: Duration,
}

pub(crate) struct Watch {
    patience: Patience,
    pings: Option<PingPong>,
    ping_is_out: bool,
    silent_checks: u32,
    /// Most connections are idle, so such a one is not checked until it is used or due to end.
    is_idle: bool,
    /// A call ended the idleness. It counts at the next check even if it is given up by then.
    was_called: bool,
    timer: Pin<Box<Sleep>>,
}

impl Patience {
    fn period(self) -> Duration {
        self.dead_after / SILENT_CHECKS_MAX
    }
}

impl Watch {
    pub(crate) fn new(pings: Option<PingPong>, patience: Patience) -> Self {
        let timer = Box::pin(sleep(patience.period()));
        Self {
            patience,
            pings,
            ping_is_out: false,
            silent_checks: 0,
            is_idle: false,
            was_called: false,
            timer,
        }
    }

    /// Ready when the connection should end. Must be polled whenever the connection has worked.
    /// `take_activity` says whether the peer gave a sign of life since it was last called.
    pub(crate) fn poll_end(
        &mut self,
        context: &mut Context,
        take_activity: impl Fn() -> bool,
        has_calls: impl Fn() -> bool,
    ) -> Poll<()> {
        if self.is_idle {
            let was_active = take_activity();
            if was_active {
                self.silent_checks = 0;
            }
            if was_active || has_calls() {
                (self.is_idle, self.was_called) = (false, !was_active);
                self.timer.as_mut().reset(Instant::now() + self.patience.period());
            }
        }
        loop {
            ready!(self.timer.as_mut().poll(context));
            if self.is_idle {
                return Poll::Ready(());
            }
            let mut wait = self.patience.period();
            // Any byte counts as life, so a pong that is queued behind data raises no alarm.
            match (take_activity(), mem::take(&mut self.was_called) || has_calls()) {
                (true, _) => self.silent_checks = 0,
                (false, true) => {
                    self.silent_checks += 1;
                    self.ping();
                }
                (false, false) => {
                    (self.is_idle, wait) = (true, self.patience.idle_after.saturating_sub(wait));
                }
            }
            if self.silent_checks >= SILENT_CHECKS_MAX {
                return Poll::Ready(());
            }
            self.timer.as_mut().reset(Instant::now() + wait);
        }
    }

    /// The pong needs no wake-up: the link sees its bytes.
    fn ping(&mut self) {
        let Some(pings) = &mut self.pings else { return };
        if !self.ping_is_out || pings.poll_pong(&mut Context::from_waker(Waker::noop())).is_ready()
        {
            self.ping_is_out = pings.send_ping(Ping::opaque()).is_ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::poll_fn;

    use tokio::time::timeout;

    use super::*;

    const PATIENCE: Patience =
        Patience { dead_after: Duration::from_secs(3), idle_after: Duration::from_secs(600) };

    /// Watches a silent peer. Returns how often the connection was woken.
    async fn until_end(watch: &mut Watch, has_calls: bool) -> u32 {
        let polls = Cell::new(0);
        let poll = |context: &mut Context| {
            polls.set(polls.get() + 1);
            watch.poll_end(context, || false, || has_calls)
        };
        poll_fn(poll).await;
        polls.get() - 1
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_woken_twice_in_its_life() {
        let began = Instant::now();
        assert_eq!(until_end(&mut Watch::new(None, PATIENCE), false).await, 2);
        assert_eq!(began.elapsed().as_secs(), 600);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_on_an_idle_connection_finds_a_dead_peer_as_soon() {
        let mut watch = Watch::new(None, PATIENCE);
        assert!(timeout(Duration::from_secs(100), until_end(&mut watch, false)).await.is_err());
        let began = Instant::now();
        until_end(&mut watch, true).await;
        assert_eq!(began.elapsed().as_secs(), 3);
    }

    /// Polls for `span`, while calls are open or not. Says whether the connection was ended.
    async fn ends(watch: &mut Watch, active: &Cell<bool>, has_calls: bool, span_ms: u64) -> bool {
        let poll = |context: &mut Context| watch.poll_end(context, || active.take(), || has_calls);
        timeout(Duration::from_millis(span_ms), poll_fn(poll)).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_pong_on_an_idle_connection_clears_the_peer() {
        let (watch, active) = (&mut Watch::new(None, PATIENCE), Cell::new(false));
        assert!(!ends(watch, &active, true, 2600).await);
        assert!(!ends(watch, &active, false, 1000).await);
        active.set(true);
        assert!(!ends(watch, &active, false, 60_000).await);
        assert!(!ends(watch, &active, true, 2600).await);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_are_soon_given_up_still_find_a_dead_peer() {
        let (watch, active) = (&mut Watch::new(None, PATIENCE), Cell::new(false));
        for _ in 0..20 {
            if ends(watch, &active, false, 1900).await || ends(watch, &active, true, 250).await {
                return;
            }
        }
        panic!("the connection is still in use");
    }
}
