//! When a reader of a large group may call anyone but their home, for a tail that nobody waits for.
//!
//! A home that dies fails all its readers at once, and an authority is sized for homes. So each draws
//! a turn, within a time that grows with the group, and gets one try in it.

use super::events::{Kind, Ms};
use super::request::Request;
use super::step::{Step, TAIL_SPREAD};

/// If a tenth of the members read through one home, 5,000 leave it each second.
const MEMBERS_PER_MS: u64 = 50;
const SPREAD_MAX: Ms = 60_000;
const SPANS_AT_HOME: Ms = 4;

#[derive(Default)]
pub(super) struct Turn {
    spread: Ms,
    /// The earliest call to the authority, and the earliest search. `None` until a turn is drawn.
    due: Option<(Ms, Ms)>,
}

impl Turn {
    pub fn count(&mut self, members: u64) {
        self.spread = (members / MEMBERS_PER_MS).min(SPREAD_MAX);
    }

    /// How much longer than those of a small group its readers take to leave a home.
    pub fn extra_spread(&self) -> Ms {
        self.spread.saturating_sub(TAIL_SPREAD)
    }

    /// Keeps a turn that is drawn already.
    pub fn draw(&mut self, step: &Step) {
        self.due.get_or_insert((step.after((0, self.spread)), self.next_search(step)));
    }

    pub fn clear(&mut self) {
        self.due = None;
    }

    /// A try has failed.
    pub fn called(&mut self, step: &Step) {
        self.due.iter_mut().for_each(|due| due.0 = step.after((0, self.spread)));
    }

    pub fn searched(&mut self, step: &Step) {
        self.due = self.due.map(|(call, _)| (call, self.next_search(step)));
    }

    /// A search calls several servers, and those are the largest homes.
    fn next_search(&self, step: &Step) -> Ms {
        step.after((self.spread, 2 * self.spread))
    }

    /// Whether `request` has too long to go to wait at a silent home, where it would dial every replica.
    pub fn is_far(&self, step: &Step, request: &Request) -> bool {
        matches!(request.kind, Kind::Reopen | Kind::Upkeep)
            && self.due.is_some_and(|due| due.0 > step.now + TAIL_SPREAD)
    }

    pub fn to_call(&self, request: &Request) -> Ms {
        self.due.filter(|_| request.can_wait()).map_or(0, |due| due.0)
    }

    pub fn to_search(&self, request: &Request) -> Ms {
        match self.due {
            Some(due) if request.can_wait() => due.1,
            // Its tail is open, and a home that lives searches for all its readers.
            Some(due)
                if request.kind == Kind::Upkeep
                    && request.silent_at.is_none()
                    && self.extra_spread() > 0 =>
            {
                due.1 + SPANS_AT_HOME * self.spread
            }
            _ => 0,
        }
    }
}
