//! A time away from the home.

use super::events::{Kind, Ms, Way};
use super::step::*;

/// Why the home was left.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// It takes no calls, is silent or is cut off, and so has failed all its users at once.
    Gone,
    /// It has sent users on, since its link is full.
    Full,
    /// It was silent, or said that the authority is down, when that answered a probe.
    Outrun,
    /// It has held a request for too long.
    Held,
    Fault,
    Lie,
}

#[derive(Clone, Copy)]
pub(super) struct Detour {
    pub cause: Cause,
    /// From then on, a user with nothing under way goes back with no check.
    pub until: Ms,
    /// No check takes the user back sooner, unless the authority cannot be reached without the home.
    pub checked_from: Ms,
    /// Until the authority has answered: when a crowd left, and the number that draws this user's turn.
    crowd: Option<(Ms, u16)>,
}

impl Detour {
    pub fn new(step: &Step, cause: Cause) -> Self {
        let until = step.after(if cause == Cause::Lie { LONG_REST } else { REST });
        let crowd = matches!(cause, Cause::Gone | Cause::Full).then_some((step.now, step.random));
        let mut detour = Self { cause, until, checked_from: until, crowd };
        if detour.is_for_outage() {
            detour.checked_from = step.after(step.rest);
        }
        detour
    }

    /// A home that was only late makes up for it by answering first.
    pub fn after_answer(self, way: Way) -> Option<Self> {
        match (way, self.cause) {
            (Way::Home, Cause::Outrun | Cause::Held) => None,
            (Way::Home, _) => Some(self),
            // The connection is there, so the others need not wait their turn.
            (Way::Direct, _) => Some(Self { crowd: None, ..self }),
        }
    }

    /// Whether it is likely to end by itself, and soon.
    pub fn is_for_outage(self) -> bool {
        matches!(self.cause, Cause::Gone | Cause::Outrun)
    }

    /// Whether nothing shows yet that the authority would do better.
    pub fn is_untried(self) -> bool {
        self.crowd.is_some()
    }

    pub fn turn_of(self, kind: Kind) -> Ms {
        let spread = if kind == Kind::Reopen { TAIL_SPREAD } else { SPREAD };
        self.crowd.map_or(0, |(began, random)| began + share(spread, random))
    }
}

/// How long the home has been in trouble. That ends once the user has been back for a whole rest.
#[derive(Default)]
pub(super) struct Trouble {
    /// When it began, and when the user was last away.
    span: Option<(Ms, Ms)>,
}

impl Trouble {
    pub fn note_away(&mut self, now: Ms) {
        self.span = Some((self.began(now), now));
    }

    /// How long to leave a home alone that is gone: half to all of the trouble so far. So its users come back
    /// about as slowly as they left, and ever more rarely to one that comes and goes.
    pub fn rest(&self, now: Ms) -> Span {
        let least = ((now - self.began(now)) / 2).clamp(REST_MIN, REST.0);
        (least, 2 * least)
    }

    /// The user was away until `now`.
    pub fn go_on(&mut self, now: Ms) {
        self.span.iter_mut().for_each(|span| span.1 = now);
    }

    fn began(&self, now: Ms) -> Ms {
        self.span.filter(|span| now < span.1 + REST.1).map_or(now, |span| span.0)
    }
}
