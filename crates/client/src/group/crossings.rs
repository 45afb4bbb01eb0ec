//! What becomes of heads and cursors when the chain or a stream crosses a declared loss.

use guildhall_protocol::verify::VerifiedStream;
use guildhall_protocol::{Chain, Head, Numbering, StreamId};

use crate::group::Reader;
use crate::state::heads::SignedHead;
use crate::state::losses::Place;

impl Reader {
    /// Follows the chain's change from `old`. Across a loss, what was asked or verified before says
    /// nothing of what is answered after.
    pub fn follow_chain(&mut self, old: &Chain, new: &Chain) {
        if !self.losses.set_aside(old, new, &mut self.heads) {
            return;
        }
        self.breaks += 1;
        // Two branches may draw one number. Their positions are then not to be told apart.
        let is_shared = |number| new.tenures().iter().any(|it| it.loss == number);
        let mut left = old.tenures().iter().filter(|it| it.copied.is_some() && !new.has(it.record));
        if let Some(tenure) = left.find(|it| is_shared(it.loss)) {
            let streams = Vec::from_iter(self.cursors.known());
            streams.into_iter().for_each(|it| self.deliver_again(it, tenure.first_position()));
        }
    }

    /// Takes the numbering of a verified snapshot's stream. The heads that have survived bind again.
    pub fn follow_numbering(&mut self, chain: &Chain, stream: &VerifiedStream) {
        let (id, new) = (stream.id(), stream.numbering());
        let survives =
            |(place, head, _): &mut (Place, Head, _)| head.stream == id && place.is_in(chain, new);
        for (_, head, statement) in self.losses.aside.extract_if(.., survives) {
            self.heads.receipts.insert(SignedHead { head, statement });
        }
        let old = self.losses.numbering(id);
        self.numbered.insert(id, stream.tip().roots().settings);
        // A snapshot may have been overtaken by one that shows a later jump.
        if old.parting(new).is_none_or(|it| old.continues(new) && it >= stream.indexes().end) {
            return;
        }
        self.losses.renumber(id, new.clone());
        // A jump that the stream has gone past without making it was of a false history.
        let undone = old.parting(new).filter(|_| old.continues(new)).map(|it| new.position(it));
        if let Some(position) = undone.or_else(|| new.brought_back(&old)) {
            self.deliver_again(id, position);
        }
    }

    /// Takes the numbering of a tail that has met a jump, unless it has been overtaken.
    pub fn follow_jump(&mut self, stream: StreamId, new: &Numbering) {
        if new.continues(&self.losses.numbering(stream)) {
            self.losses.numberings.insert(stream, new.clone());
        }
    }
}
