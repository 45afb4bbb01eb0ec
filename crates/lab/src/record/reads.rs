//! Snapshots and runs of slots, as clients saw them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Digest, StartingStream};
use crate::plan::{GroupNumber, Micros, StreamNumber, UserNumber};

/// A snapshot that a client accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub reader: UserNumber,
    pub group: GroupNumber,
    pub began: Micros,
    pub received: Micros,
    pub tenure: u32,
    /// The tenure key that signed it.
    pub signer: Digest,
    /// The latest tenure that this client had verified before.
    pub tenure_known: u32,
    /// It names this reader, and a nonce that this client sent.
    pub is_own: bool,
    pub views: Vec<View>,
}

/// One stream in a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    pub stream: StreamNumber,
    pub head: u64,
    pub head_id: Digest,
    pub floor: u64,
    pub is_owner: bool,
    pub members: u32,
    /// See [`super::setting_digest`].
    pub settings: u64,
}

/// Where a run had to meet what its reader already held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    StartsAt(u64),
    EndsBefore(u64),
}

/// How a run was asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadKind {
    Screen,
    Page,
    /// By the final check.
    Final,
    Tail,
    /// A tail that was held to the end, and then waited for all that was saved by this time.
    LastingTail(Micros),
}

/// Consecutive slots that one client accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub reader: UserNumber,
    pub stream: StreamNumber,
    pub kind: ReadKind,
    pub expect: Expect,
    pub began: Micros,
    pub ended: Micros,
    pub positions: Range<u64>,
    /// The last slot whose id the checker will know, or else the last slot.
    pub mark: Option<(u64, Digest)>,
    /// Slots that came withheld though they started readable, or the reverse.
    pub flipped: Vec<Range<u64>>,
}

/// Collects slots, oldest first, into runs. A break in the positions starts a new run, whose
/// [`Expect`] then fails.
pub struct RunBuilder {
    done: Vec<Run>,
    run: Run,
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
        let (positions, ended, flipped) = (at..at, began, Vec::new());
        let run =
            Run { reader, stream, kind, expect, began, ended, positions, mark: None, flipped };
        Self { done: Vec::new(), run }
    }

    /// The position after the last slot.
    pub fn end(&self) -> u64 {
        self.run.positions.end
    }

    pub fn push(&mut self, starting: &StartingStream, position: u64, id: Digest, withheld: bool) {
        let run = &mut self.run;
        if run.mark.is_some() && position != run.positions.end {
            self.done.push(run.clone());
            (run.expect, run.mark) = (Expect::StartsAt(run.positions.end), None);
            run.flipped.clear();
        }
        if run.mark.is_none() {
            run.positions.start = position;
        }
        run.positions.end = position + 1;
        let marked = run.mark.is_some_and(|mark| starting.id_will_be_known(mark.0));
        if !marked || starting.id_will_be_known(position) {
            run.mark = Some((position, id));
        }
        if withheld != starting.expired.contains(position) {
            match run.flipped.last_mut() {
                Some(last) if last.end == position => last.end += 1,
                _ => run.flipped.push(position..position + 1),
            }
        }
    }

    /// Marks a tail as one that had to catch up with all that was saved by `at`.
    pub fn lasted_until(&mut self, at: Micros) {
        self.run.kind = ReadKind::LastingTail(at);
    }

    pub fn finish(self, ended: Micros) -> impl Iterator<Item = Run> {
        self.done.into_iter().chain([self.run]).map(move |run| Run { ended, ..run })
    }
}
