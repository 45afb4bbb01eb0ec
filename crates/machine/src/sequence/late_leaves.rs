//! A member's join commits nothing, and so ends no turn. It must still outdate each leave that they
//! signed before it. So it leaves a mark among the refusals, which a handoff carries along.

use std::sync::Arc;

use guildhall_protocol::limits::LIFETIME_S;
use guildhall_protocol::{Addressed, Content, Hash, PublicKey, Refusal, StreamId, Tag, hash};

use super::Sequencer;
use crate::finality::{Finality, Sender};
use crate::format::Rule;
use crate::refusals::Refused;

fn mark(stream: StreamId, user: PublicKey) -> Hash {
    hash(Tag::Server, &("stays", stream, user))
}

impl Sequencer<'_> {
    /// The mark has the deadline that a leave which is signed now would have.
    pub(super) fn note_staying(&mut self, sender: Sender, stream: StreamId) {
        if self.rules.has(Rule::JoinsOutdateLeaves)
            && let Finality::Kept(account, most) = sender.finality(self.group)
        {
            let (deadline, entry) = (self.time.saturating_add(LIFETIME_S), mark(stream, account));
            let row = Refused { deadline, entry, refusal: Refusal::AlreadyMember, account };
            let refusals = &mut Arc::make_mut(&mut self.group.tenure).refusals;
            if refusals.note(row, most, self.time) == Refusal::Unsettled
                && self.rules.has(Rule::MarksAlwaysFit)
            {
                // It outdates all that the earlier ones do, so each stream takes one row more at most.
                (self.time..deadline).for_each(|earlier| refusals.remove((earlier, entry)));
                refusals.insert(row);
            }
        }
    }

    /// A call that is still running signs again after this refusal.
    pub(super) fn check_leave(
        &self,
        Addressed { stream, entry }: &Addressed,
    ) -> Result<(), Refusal> {
        if entry.content != Content::Leave || !self.rules.has(Rule::JoinsOutdateLeaves) {
            return Ok(());
        }
        let state = self.group.streams.get(stream).map(|it| it.state());
        let Some(state) = state.filter(|it| it.roster.get(&entry.author).is_some()) else {
            return Ok(());
        };
        let (mark, refusals) = (mark(*stream, entry.author), &self.group.tenure.refusals);
        let mut later = entry.deadline..=self.time.saturating_add(LIFETIME_S);
        match later.any(|deadline| refusals.find(deadline, mark).is_some()) {
            true => Err(Refusal::WrongTurn(state.turn(&entry.author))),
            false => Ok(()),
        }
    }
}
