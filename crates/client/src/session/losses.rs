//! What a session tells of declared losses, and what it delivers again after them.

use std::collections::BTreeSet;

use guildhall_protocol::verify::VerifiedStream;
use guildhall_protocol::{Positions, StreamId, loss_of};

use crate::state::trail::copies;
use crate::{Cursor, Event, Session};

impl Session {
    /// For an [`Event::Lost`] that was just taken. If not, the user is out of `stream`, and cannot learn
    /// which of those positions are saved. What is comes again if they may read it once more.
    pub fn is_loss_certain(&self, stream: StreamId) -> bool {
        self.snapshot.stream(stream).is_some()
    }

    /// Goes before a new snapshot's events. Tells what is lost of all that may have been delivered,
    /// and, if the snapshot `is_first` since a loss, each stream that has lost a commit of the user's.
    pub(super) fn tell_lost(&mut self, is_first: bool) {
        let Some(chain) = self.group.chain() else { return };
        let snapshot = self.snapshot.clone();
        let own = if is_first { self.group.lost() } else { Vec::new() };
        let mut lost = Vec::new();
        // A snapshot from before the latest loss would move a cursor that it has set back.
        let is_current = !self.has_crossed_loss();
        let loss = chain.tenure(snapshot.statement().value.tenure).map_or(0, |it| it.loss);
        self.delivery.loss = loss;
        let ends = self.delivery.ends();
        let is_plain = ends.values().all(|end| loss_of(*end) == 0)
            && self.delivery.trails.values().all(|it| it.loss == 0);
        if chain.current().loss > 0 || self.breaks > 0 || !is_plain {
            if is_current {
                self.follow_rewinds();
            }
            for shown in snapshot.streams() {
                let stream = shown.id();
                if !(self.delivery.is_resumed() && self.delivery.reads(stream)) {
                    continue;
                }
                let (next, end) = (self.delivery.end(stream), *ends.get(&stream).unwrap_or(&0));
                let mut ranges = Vec::new();
                if is_first || next < end || !self.cursors.contains_key(&stream) {
                    ranges = shown.numbering().lost_since(next, end);
                }
                if is_current {
                    // What is told of a cursor that was set back has no end.
                    let beyond = self.settle_shown(shown).into_iter();
                    ranges.extend(beyond.filter(|it| next == end || it.start < next));
                }
                lost.extend(ranges.into_iter().map(|it| (stream, it)));
            }
            if is_current {
                lost.extend(self.settle_unseen(&copies(&chain)));
                self.delivery.is_settling = true;
            }
        }
        let mut untold = BTreeSet::from_iter(own.iter().map(|it| it.addressed.stream));
        untold.retain(|stream| lost.iter().all(|it| it.0 != *stream));
        lost.extend(untold.into_iter().map(|it| (it, 0..0)));
        for (stream, positions) in lost {
            self.delivery.tell(Event::Lost { stream, positions });
        }
    }

    /// Goes back for what a lost floor has passed over. Gives what is lost outside the stream's
    /// holes, and what will come twice.
    fn settle_shown(&mut self, shown: &VerifiedStream) -> Vec<Positions> {
        let (stream, numbering, loss) = (shown.id(), shown.numbering(), self.delivery.loss);
        let kept = numbering.kept_before(self.delivery.end(stream));
        let Some(trail) = self.delivery.trails.get_mut(&stream) else { return Vec::new() };
        let mut lost =
            if trail.loss == loss { Vec::new() } else { trail.settle_shown(loss, numbering) };
        if let Some((floor, before)) = trail.fall_to(shown.readable().start) {
            lost.extend(Some(floor..kept).filter(|twice| !twice.is_empty()));
            let first = Cursor::at(shown.first_joined());
            // A light reader may have had messages from above that floor, which it now drops.
            self.go_back(
                stream,
                if before == Cursor::at(0) { first } else { before.capped(floor) },
            );
        }
        lost
    }

    /// Gives what may be lost of the streams that the user is out of. Whatever of that has survived
    /// comes again if they return.
    fn settle_unseen(&mut self, copies: &[(u32, u32)]) -> Vec<(StreamId, Positions)> {
        let mut lost = Vec::new();
        for (&stream, trail) in &mut self.delivery.trails {
            if trail.loss != self.delivery.loss
                && self.delivery.selection.has(stream)
                && self.snapshot.stream(stream).is_none()
            {
                lost.extend(trail.settle_unseen(copies).map(|it| (stream, it)));
            }
        }
        lost.iter().for_each(|(stream, it)| self.go_back(*stream, Cursor::at(it.start)));
        lost
    }

    fn go_back(&mut self, stream: StreamId, cursor: Cursor) {
        self.group.reader().deliver_again(stream, cursor.messages);
        self.follow_rewinds();
        self.delivery.owe_commits(stream, cursor.commits);
        let start = cursor.start(self.delivery.modes.of(stream));
        self.cursors.entry(stream).and_modify(|next| *next = start.min(*next));
    }
}
