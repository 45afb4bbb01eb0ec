//! What goes when too many heads are hidden.
//!
//! No stream is ever forgotten, and no receipt: it takes the user's own signature to get one, and to
//! [bring in](crate::read::admissions) many circles. But an authority can sign any number of heads of one.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use guildhall_protocol::limits::SNAPSHOT_STREAMS_MAX;
use guildhall_protocol::verify::check_statement;
use guildhall_protocol::{Chain, CommitId, Head, StreamId};

use super::Receipts;
use crate::signed_head::{SignedHead, abridged};

/// The hidden heads that are no receipts, for each stream that has any. They share this room.
const SHOWN_HEADS_EACH: usize = 3;
/// Fewer streams have the room of so many.
const STREAMS_MIN: usize = 2 * SNAPSHOT_STREAMS_MAX;

impl Receipts {
    /// Keeps to the limits.
    pub fn trim(&mut self, chain: &Chain) {
        self.drop_excess();
        self.excerpt_statements(chain);
    }

    fn drop_excess(&mut self) {
        let hidden = || self.floors.iter().flat_map(|(&id, &floor)| self.within(id, 0..floor));
        if hidden().count() > SHOWN_HEADS_EACH * STREAMS_MIN {
            let mut shown = BTreeMap::<StreamId, Vec<_>>::new();
            for kept in hidden().filter(|kept| !kept.is_receipt()) {
                shown.entry(kept.head.stream).or_default().push(kept.clone());
            }
            self.bar_fullest(shown.into_values().collect());
        }
    }

    /// Replaces all but the last hidden head of the fullest `streams` with one that no commit
    /// matches, so that their positions are never shown again. No true floor comes down.
    fn bar_fullest(&mut self, mut streams: Vec<Vec<SignedHead>>) {
        let mut count: usize = streams.iter().map(Vec::len).sum();
        streams.sort_by_key(Vec::len);
        let room = SHOWN_HEADS_EACH * streams.len().max(STREAMS_MIN);
        while count > room
            && let Some(mut barred) = streams.pop()
        {
            barred.pop();
            let head = Head { id: CommitId::ZERO, ..barred[barred.len() - 1].head };
            let latest = barred.iter().max_by_key(|it| it.tenure()).expect("it has several");
            let statement = abridged(&latest.statement);
            self.drop_all(&barred);
            self.insert(SignedHead { head, statement });
            count -= barred.len() - 1;
        }
    }

    /// They are of one stream.
    fn drop_all(&mut self, lot: &[SignedHead]) {
        let heads = HashSet::<Head>::from_iter(lot.iter().map(|it| it.head));
        self.remove(lot[0].head.stream, |old| heads.contains(old));
    }

    /// Leaves each hidden head only its own part of a snapshot's statement. One that an earlier
    /// release signed cannot be cut, and no more of those come.
    fn excerpt_statements(&mut self, chain: &Chain) {
        let mut lots = HashMap::<_, Vec<&mut SignedHead>>::new();
        for (id, kept) in &mut self.streams {
            let floor = self.floors.get(id).copied().unwrap_or(0);
            let hidden = kept.iter_mut().filter(|it| it.head.position < floor);
            for kept in hidden.filter(|it| it.statement.value.heads.len() > 1) {
                lots.entry(Arc::as_ptr(&kept.statement)).or_default().push(kept);
            }
        }
        for lot in lots.into_values() {
            let whole = lot[0].statement.clone();
            let excerpt = whole.excerpts();
            if excerpt(&lot[0].head).is_some_and(|it| check_statement(chain, &it).is_ok()) {
                for kept in lot {
                    kept.statement = excerpt(&kept.head).map_or_else(|| whole.clone(), Arc::new);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{GroupId, Signature, Signed, Statement};

    use super::*;
    use crate::state::receipts::LEFT;

    fn shown(circle: u16, position: u64, time: u32) -> SignedHead {
        let mut stream = StreamId([1; 32]);
        stream.0[..2].copy_from_slice(&circle.to_le_bytes());
        let head = Head { stream, position, id: CommitId([1; 32]) };
        let value = Statement::of_tail(GroupId::ZERO, 0, time, head);
        SignedHead { head, statement: Arc::new(Signed { value, signature: Signature([0; 64]) }) }
    }

    fn trimmed(heads: impl Iterator<Item = SignedHead>) -> Receipts {
        let mut receipts = Receipts::default();
        for kept in heads {
            receipts.floors.insert(kept.head.stream, LEFT);
            receipts.insert(kept);
        }
        receipts.drop_excess();
        receipts
    }

    #[test]
    fn many_heads_of_one_stream_push_out_no_other_and_leave_their_positions_barred() {
        let (saved, last) = (shown(0, 5, 0), (SHOWN_HEADS_EACH * STREAMS_MIN) as u64);
        let flood = (0..=last).map(|position| shown(1, position, 1));
        let receipts = trimmed(flood.chain([saved.clone()]));
        let bar = Head { id: CommitId::ZERO, ..shown(1, last - 1, 1).head };
        let kept = Vec::from_iter(receipts.all().map(|it| it.head));
        assert_eq!(kept, [saved.head, bar, shown(1, last, 1).head]);
    }

    #[test]
    fn no_head_is_forgotten_or_barred_however_many_circles_are_left() {
        let heads = |circle: u16| [0, 1, 2].map(|position| shown(circle, position, circle.into()));
        let receipts = trimmed((0..13_000).flat_map(heads));
        assert_eq!(receipts.all().filter(|it| it.head.id != CommitId::ZERO).count(), 39_000);
    }
}
