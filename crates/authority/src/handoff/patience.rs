//! When a source gives a request up, and when the whole attempt. Only a lack of progress counts,
//! except while writers wait.

use std::time::Duration;

use guildhall_flow::CALL_LIMIT;
use guildhall_machine::Phase;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A copy that has not moved for this long is abandoned.
const COPY_WAIT: Duration = Duration::from_secs(30);
/// Writers wait no longer than this, however well the rest of the copy moves, and as long again
/// after each [deposit](super::deposits). Otherwise members could make too many circles for any handoff.
pub const FREEZE_WAIT: Duration = Duration::from_secs(3);

pub struct Patience(watch::Sender<Times>);

#[derive(Clone, Copy)]
struct Times {
    moved_at: Option<Instant>,
    ends_at: Instant,
    is_frozen: bool,
}

impl Default for Patience {
    /// Until the target accepts, it gets the time of one call.
    fn default() -> Self {
        let ends_at = Instant::now() + CALL_LIMIT;
        Self(watch::Sender::new(Times { moved_at: None, ends_at, is_frozen: false }))
    }
}

impl Patience {
    /// The target has accepted the offer, or acknowledged a part of the copy.
    pub fn note_progress(&self) {
        // Waiters are not woken: they look again when their time is up.
        self.0.send_if_modified(|times| {
            times.moved_at = Some(Instant::now());
            if !times.is_frozen {
                times.ends_at = Instant::now() + COPY_WAIT;
            }
            false
        });
    }

    /// The target is ready for its first deposit, or has taken one more.
    pub fn prolong_freeze(&self) {
        let now = Instant::now();
        self.0.send_modify(|it| (it.moved_at, it.ends_at) = (Some(now), now + FREEZE_WAIT));
    }

    pub fn moved_at(&self) -> Option<Instant> {
        self.0.borrow().moved_at
    }

    /// Takes the phase at the start of each step.
    pub fn follow(&self, phase: &Phase) {
        let (is_frozen, was_frozen) =
            (matches!(phase, Phase::Frozen(_)), self.0.borrow().is_frozen);
        let wait = match phase {
            Phase::Frozen(_) if !was_frozen => FREEZE_WAIT,
            // There is no way back, so only single requests are given up.
            Phase::Released { .. } => CALL_LIMIT,
            _ => return,
        };
        let ends_at = Instant::now() + wait;
        self.0.send_modify(|times| *times = Times { ends_at, is_frozen, ..*times });
    }

    /// Whether the attempt should be aborted.
    pub fn has_ended(&self) -> bool {
        Instant::now() >= self.0.borrow().ends_at
    }

    /// Waits until a request that begins now should be given up.
    pub async fn until_lost(&self) {
        let (began, mut changes) = (Instant::now(), self.0.subscribe());
        loop {
            let Times { moved_at, ends_at, .. } = *changes.borrow_and_update();
            let due = ends_at.min(moved_at.map_or(began, |at| at.max(began)) + CALL_LIMIT);
            if Instant::now() >= due {
                return;
            }
            let _ = timeout_at(due, changes.changed()).await;
        }
    }
}
