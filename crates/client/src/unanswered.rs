//! Joins that got no verdict. A home may still deliver one, and at an authority of 0.3.0 it
//! would undo a later leave. So it is sent again once the user is in, which has it refused for good.

use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::{Addressed, Refusal, StreamId};

use crate::outbox::Order;
use crate::{Error, Group};

impl Group {
    fn update_joins(&self, mut change: impl FnMut(&mut Vec<Addressed>)) {
        self.client().options().joins.update(self.id(), &mut change);
    }

    /// Notes `joins` before they are sent. The oldest make way.
    pub(crate) fn note_joins(&self, joins: &[Addressed]) {
        if joins.is_empty() {
            return;
        }
        self.update_joins(|kept| {
            kept.retain(|old| !joins.contains(old));
            kept.extend_from_slice(joins);
            kept.drain(..kept.len().saturating_sub(ENTRIES_MAX));
        });
    }

    /// Forgets each join that is committed, or never will be.
    pub(crate) fn note_verdicts<'a>(
        &self,
        verdicts: impl Iterator<Item = (&'a Addressed, Option<Refusal>)>,
    ) {
        let is_final = |refusal| !matches!(refusal, Some(Refusal::NotMember | Refusal::Unsettled));
        let settled = Vec::from_iter(verdicts.filter(|it| is_final(it.1)).map(|it| it.0));
        if !settled.is_empty() {
            self.update_joins(|kept| kept.retain(|join| !settled.contains(&join)));
        }
    }

    /// Gets a verdict on each of the user's joins that has none, to the streams that they `are_in`.
    /// Any other would be committed.
    pub(crate) async fn settle_joins(
        &self,
        are_in: impl Fn(StreamId) -> bool,
    ) -> Result<(), Error> {
        let mut joins = Vec::new();
        self.update_joins(|kept| joins.clone_from(kept));
        joins.retain(|join| join.entry.author == self.client().user() && are_in(join.stream));
        if joins.is_empty() {
            return Ok(());
        }
        let (verdicts, joins) =
            self.submit_keeping(joins, Order::Any).await.map_err(|error| match error {
                // These entries are not the caller's.
                Error::OutcomeUnknown { cause, .. } => *cause,
                error => error,
            })?;
        self.note_verdicts(
            joins.iter().zip(verdicts.results().iter().map(|it| it.as_ref().err().copied())),
        );
        Ok(())
    }
}
