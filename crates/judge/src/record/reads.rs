//! Snapshots, rosters and runs of slots, as clients saw them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Digest, GroupNumber, Micros, StartingStream, StreamNumber, UserNumber};

/// The heads that a client accepted as current. No views means that the reader was denied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub reader: UserNumber,
    pub group: GroupNumber,
    /// The one stream that was asked for, or `None` for all of the reader's.
    pub asked: Option<StreamNumber>,
    pub began: Micros,
    pub received: Micros,
    /// `None` if the recorder did not watch the request.
    pub attestation: Option<Attestation>,
    pub views: Vec<View>,
}

/// Who signed a snapshot, and for whom.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attestation {
    pub tenure: u32,
    /// The tenure key.
    pub signer: Digest,
    /// The latest tenure that this client had verified before.
    pub tenure_known: u32,
    /// It names this reader, and a nonce that this client sent.
    pub is_own: bool,
}

/// The part of a stream's state that every member is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Values {
    pub members: u32,
    /// See [`crate::fold::Settings::digest`].
    pub settings: Digest,
    /// The roots of the five maps.
    pub roster: Digest,
    pub bans: Digest,
    pub invites: Digest,
    pub channels: Digest,
    pub timeouts: Digest,
    pub is_previewed: bool,
}

/// One stream in a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    pub stream: StreamNumber,
    pub head: u64,
    pub head_id: Digest,
    pub floor: u64,
    /// See [`crate::fold::Row::digest`].
    pub row: Digest,
    pub values: Values,
}

/// A whole roster that a client accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub reader: UserNumber,
    pub stream: StreamNumber,
    pub began: Micros,
    pub received: Micros,
    pub head: u64,
    pub head_id: Digest,
    /// The root of the rows that were listed.
    pub roster: Digest,
}

/// What someone was shown of a group by an invite alone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preview {
    pub reader: UserNumber,
    pub stream: StreamNumber,
    pub began: Micros,
    pub received: Micros,
    pub head: u64,
    pub head_id: Digest,
    pub members: u32,
}

/// Where a run had to meet what its reader already held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    StartsAt(u64),
    EndsBefore(u64),
}

/// Which commits a tail owes its reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    Full,
    /// Messages, purges and the reader's own removal.
    Messages,
    /// Only that removal.
    Heads,
}

/// How a run was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadKind {
    /// A first screen of this many slots, or of this many messages before a light tail.
    Screen(Mode, u32),
    Page,
    /// A page that came with a signed head. Its [`Expect`] is the bound as it was asked for, which
    /// may lie below the floor or beyond the head.
    Window {
        head: u64,
        asked: u32,
    },
    /// The same, for a window of messages.
    Messages {
        head: u64,
        asked: u32,
    },
    /// The reading of the final history.
    Final,
    Tail(Mode),
    /// A tail that was held to the end, and then waited for all that was saved by this time.
    LastingTail(Mode, Micros),
}

impl ReadKind {
    /// What it may not pass over. Any first screen shows messages.
    pub fn owes(self) -> Mode {
        match self {
            Self::Tail(mode) | Self::LastingTail(mode, _) => mode,
            Self::Screen(Mode::Messages | Mode::Heads, _) | Self::Messages { .. } => Mode::Messages,
            Self::Screen(Mode::Full, _) | Self::Page | Self::Window { .. } | Self::Final => {
                Mode::Full
            }
        }
    }
}

/// Consecutive slots that one client accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub reader: UserNumber,
    pub stream: StreamNumber,
    pub kind: ReadKind,
    pub expect: Expect,
    /// No later than the request that it answers.
    pub began: Micros,
    pub ended: Micros,
    pub positions: Range<u64>,
    /// The last slot or head whose id the checker will know, or else the last slot.
    pub mark: Option<(u64, Digest)>,
    /// The wrapping sum of the ids of all its slots that the checker will know.
    pub id_sum: Digest,
    /// Slots that came withheld though they started readable, or the reverse.
    pub flipped: Vec<Range<u64>>,
    /// Slots that a tail passed over, in order. Frames with no delivery between them make one range,
    /// so a run grows with what was delivered, and not with what was skipped.
    pub skipped: Vec<Range<u64>>,
    /// No earlier than that of its last slot, and no later than the one that served it.
    #[serde(default)]
    pub tenure: u32,
}

impl Run {
    /// The positions that were not skipped.
    pub fn delivered(&self) -> impl Iterator<Item = u64> {
        let starts = self.skipped.iter().map(|skipped| skipped.end);
        let ends = self.skipped.iter().map(|skipped| skipped.start).chain([self.positions.end]);
        [self.positions.start].into_iter().chain(starts).zip(ends).flat_map(|(from, to)| from..to)
    }
}

/// Adds a range that lies after all of `ranges`.
fn extend(ranges: &mut Vec<Range<u64>>, more: Range<u64>) {
    match ranges.last_mut() {
        Some(last) if last.end == more.start => last.end = more.end,
        _ => ranges.push(more),
    }
}

/// Collects slots, oldest first, into runs. A break in the positions starts a new run, whose
/// [`Expect`] then fails.
pub struct RunBuilder {
    done: Vec<Run>,
    run: Run,
    is_placed: bool,
}

impl RunBuilder {
    pub fn new(
        reader: UserNumber,
        stream: StreamNumber,
        kind: ReadKind,
        expect: Expect,
        began: Micros,
    ) -> Self {
        let (Expect::StartsAt(at) | Expect::EndsBefore(at)) = expect;
        let (mark, id_sum, flipped, skipped) = Default::default();
        let (positions, ended) = (at..at, began);
        let run = Run {
            reader,
            stream,
            kind,
            expect,
            began,
            ended,
            positions,
            mark,
            id_sum,
            flipped,
            skipped,
            tenure: 0,
        };
        Self { done: Vec::new(), run, is_placed: false }
    }

    /// The position after the last slot.
    pub fn end(&self) -> u64 {
        self.run.positions.end
    }

    pub fn note_tenure(&mut self, tenure: u32) {
        self.run.tenure = tenure.max(self.run.tenure);
    }

    /// Makes `position` the next one.
    fn place(&mut self, position: u64) {
        let run = &mut self.run;
        let is_placed = std::mem::replace(&mut self.is_placed, true);
        if is_placed && position == run.positions.end {
            return;
        }
        if is_placed {
            self.done.push(run.clone());
            (run.expect, run.mark, run.id_sum) = (Expect::StartsAt(run.positions.end), None, 0);
            (run.flipped, run.skipped) = Default::default();
        }
        run.positions = position..position;
    }

    pub fn push(&mut self, starting: &StartingStream, position: u64, id: Digest, withheld: bool) {
        self.place(position);
        let run = &mut self.run;
        run.positions.end = position + 1;
        if starting.id_will_be_known(position) {
            (run.mark, run.id_sum) = (Some((position, id)), run.id_sum.wrapping_add(id));
        } else if !run.mark.is_some_and(|mark| starting.id_will_be_known(mark.0)) {
            run.mark = Some((position, id));
        }
        if withheld != starting.expired.contains(position) {
            extend(&mut run.flipped, position..position + 1);
        }
    }

    /// Notes that a tail passed over all before `position`.
    pub fn skip_to(&mut self, position: u64) {
        let end = self.end();
        if end < position {
            self.place(end);
            extend(&mut self.run.skipped, end..position);
            self.run.positions.end = position;
        }
    }

    /// Notes that a tail has come as far as this head. One behind what it has delivered is a break.
    pub fn reach(&mut self, head: u64, id: Digest) {
        self.skip_to(head + 1);
        self.place(head + 1);
        self.run.mark = Some((head, id));
    }

    /// Marks a tail as one that had to catch up with all that was saved by `at`.
    pub fn lasted_until(&mut self, at: Micros) {
        self.run.kind = ReadKind::LastingTail(self.run.kind.owes(), at);
    }

    pub fn finish(mut self, ended: Micros) -> impl Iterator<Item = Run> {
        self.run.skipped.shrink_to_fit();
        self.done.into_iter().chain([self.run]).map(move |run| Run { ended, ..run })
    }
}
