//! The group-wide head that a home shows a handoff's target.

use std::collections::VecDeque;
use std::time::Duration;

use guildhall_protocol::{Signed, Statement};
use tokio::time::Instant;

/// Of the heads that come within this long, only the furthest is kept.
const STEP: Duration = Duration::from_secs(1);
/// A newer head would mostly be ahead of the source's request, and cost each busy handoff a pass.
const AGE_MIN: Duration = Duration::from_secs(3);

/// Each with when its step began, oldest first.
#[derive(Default)]
pub(crate) struct Relayed(VecDeque<(Instant, Signed<Statement>)>);

impl Relayed {
    /// Takes the statement of a batch.
    pub fn note(&mut self, signed: &Signed<Statement>) {
        let reach = |Signed { value, .. }: &Signed<Statement>| {
            value.heads.first().filter(|it| it.stream == value.group.stream()).map(|it| it.position)
        };
        if reach(signed) <= self.0.back().and_then(|(_, last)| reach(last)) {
            return;
        }
        match self.0.back_mut().filter(|(began, _)| began.elapsed() < STEP) {
            Some((_, last)) => last.clone_from(signed),
            None => self.0.push_back((Instant::now(), signed.clone())),
        }
        while self.0.get(1).is_some_and(|(began, _)| began.elapsed() >= AGE_MIN) {
            self.0.pop_front();
        }
    }

    pub fn shown(&self) -> Option<Signed<Statement>> {
        self.0.iter().rfind(|(began, _)| began.elapsed() >= AGE_MIN).map(|(_, it)| it.clone())
    }
}
