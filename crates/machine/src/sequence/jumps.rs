//! Commits a stream's jump, if [one is due](crate::restart), just before its next commit.

use guildhall_protocol::{Addressed, Content, Position, StreamId, Time};

use super::Sequencer;
use crate::Write;
use crate::format::Rule;

impl Sequencer<'_> {
    fn renews_jumps(&self) -> bool {
        self.rules.has(Rule::LossesRenewJumps)
    }

    fn due_jump(&self, stream: StreamId) -> Option<Position> {
        let (held, chain) = (self.group.streams.get(&stream)?, &self.group.tenure.chain);
        self.restart.as_ref()?.due_jump(held, chain, self.renews_jumps())
    }

    pub fn jump(&mut self, stream: StreamId) {
        self.jump_to(stream, self.due_jump(stream));
    }

    /// Follows the first commit of `stream`. The entry with this `deadline` may have made it before, and
    /// have been forgotten with all that came after.
    pub(super) fn jump_if_remade(&mut self, stream: StreamId, deadline: Time) {
        let (tenure, held) = (&self.group.tenure, self.group.streams.get(&stream));
        let restart =
            self.restart.as_ref().filter(|it| it.may_have_forgotten(deadline, &tenure.dating));
        self.jump_to(
            stream,
            restart.and_then(|it| it.jump_of(held?, &tenure.chain, self.renews_jumps())),
        );
    }

    fn jump_to(&mut self, stream: StreamId, position: Option<Position>) {
        if let Some(position) = position {
            let content = Content::Jump { position };
            self.author_at_once(stream, content, None).expect("it is within a jump's bounds");
        }
    }

    /// Only if the fold will take the member's `write`, since a refusal must change nothing.
    pub(super) fn jump_for(&mut self, Write { addressed, cited, .. }: &Write) {
        let Addressed { stream, entry } = addressed;
        if !entry.content.is_by_authority() && self.due_jump(*stream).is_some() {
            let wide = self.group.basis_of(*stream);
            let basis = (&*self.group.tenure.chain, wide.as_deref());
            if self.group.streams[stream].allows(basis, entry, self.time, *cited) {
                self.jump(*stream);
            }
        }
    }
}
