//! The commands in a log of format 1.

use std::collections::BTreeMap;

use guildhall_protocol::{
    Addressed, Card, EntryHashes, Facts, Handoff, HandoffOutcome, Hash, Header, Hint, Opening,
    Order, PublicKey, Salt, SecretKey, Signed, Slots, StreamId, Succession,
};
use serde::Deserialize;

use super::checkpoint::{Incoming, Known};
use crate::history::Links;
use crate::{self as now, Halt, TenureId};

#[derive(Deserialize)]
pub struct Command(Kind);

#[derive(Deserialize)]
enum Kind {
    Write { tenure: TenureId, writes: Vec<Write>, salt: Salt },
    Expire { tenure: TenureId, stream: StreamId, before: u64, cited: Facts, salt: Salt },
    Found { known: Known, key: SecretKey },
    Learn(Known),
    Register { user: PublicKey, handle: String },
    Halt { tenure: TenureId, halt: Halt },
    Source { tenure: TenureId, attempt: u64, step: SourceStep },
    Target { tenure: TenureId, attempt: u64, step: TargetStep },
}

impl From<Command> for now::Command {
    fn from(Command(kind): Command) -> Self {
        match kind {
            Kind::Write { tenure, writes, salt } => {
                Self::Write { tenure, writes: writes.into_iter().map(Into::into).collect(), salt }
            }
            Kind::Expire { tenure, stream, before, cited, salt } => {
                Self::Expire { tenure, stream, before, cited, salt }
            }
            Kind::Found { known, key } => Self::Found { known: known.into(), key },
            Kind::Learn(known) => Self::Learn(known.into()),
            Kind::Register { user, handle } => Self::Register { user, handle },
            Kind::Halt { tenure, halt } => Self::Halt { tenure, halt },
            Kind::Source { tenure, attempt, step } => {
                Self::Source { tenure, attempt, step: step.into() }
            }
            Kind::Target { tenure, attempt, step } => {
                Self::Target { tenure, attempt, step: step.into() }
            }
        }
    }
}

#[derive(Deserialize)]
struct Write {
    addressed: Addressed,
    hashes: EntryHashes,
    cited: Option<Facts>,
}

impl From<Write> for now::Write {
    fn from(Write { addressed, hashes, cited }: Write) -> Self {
        Self { addressed, hashes, cited }
    }
}

#[derive(Deserialize)]
enum SourceStep {
    Begin { order: Signed<Order>, target: Hint, _request: Hash },
    Accepted { succession: Signed<Succession>, card: Signed<Card> },
    Freeze,
    Release { heads: Hash, salt: Salt },
    Abort { outcome: HandoffOutcome, salt: Salt },
    Activated,
    Erase,
}

impl From<SourceStep> for now::SourceStep {
    fn from(step: SourceStep) -> Self {
        match step {
            SourceStep::Begin { order, target, .. } => Self::Begin { order, target },
            SourceStep::Accepted { succession, card } => Self::Accepted { succession, card },
            SourceStep::Freeze => Self::Freeze,
            SourceStep::Release { heads, salt } => Self::Release { heads, salt },
            SourceStep::Abort { outcome, salt } => Self::Abort { outcome, salt },
            SourceStep::Activated => Self::Activated,
            SourceStep::Erase => Self::Erase,
        }
    }
}

#[derive(Deserialize)]
enum TargetStep {
    Accept { known: Known, key: SecretKey, incoming: Incoming },
    ImportUnlinked { runs: Vec<(Run, Cited)>, then: NextStep },
    Discard { even_ready: bool },
    Import { runs: Vec<(Run, BTreeMap<u64, BlockLink>, Cited)>, then: NextStep },
}

type Cited = BTreeMap<u64, Facts>;
/// Only a shortcut: an import without it hashes the block itself.
type BlockLink = (Hash, Hash, Header, Opening);

impl From<TargetStep> for now::TargetStep {
    fn from(step: TargetStep) -> Self {
        let (runs, then): (Vec<_>, _) = match step {
            TargetStep::Accept { known, key, incoming } => {
                return Self::Accept { known: known.into(), key, incoming: incoming.into() };
            }
            TargetStep::Discard { even_ready } => return Self::Discard { even_ready },
            TargetStep::ImportUnlinked { runs, then } => (runs, then),
            TargetStep::Import { runs, then } => {
                (runs.into_iter().map(|(run, _, cited)| (run, cited)).collect(), then)
            }
        };
        let checked = |(run, cited): (Run, Cited)| now::Checked {
            run: run.into(),
            links: Links::default(),
            cited,
        };
        Self::Import { runs: runs.into_iter().map(checked).collect(), then: then.into() }
    }
}

#[derive(Deserialize)]
struct Run {
    stream: StreamId,
    born: u32,
    start: u64,
    slots: Slots,
}

impl From<Run> for now::Run {
    fn from(Run { stream, born, start, slots }: Run) -> Self {
        Self { stream, born, start, slots }
    }
}

#[derive(Deserialize)]
enum NextStep {
    Wait,
    Ready(Hash),
    Activate(Handoff),
}

impl From<NextStep> for now::NextStep {
    fn from(then: NextStep) -> Self {
        match then {
            NextStep::Wait => Self::Wait,
            NextStep::Ready(heads) => Self::Ready(heads),
            NextStep::Activate(handoff) => Self::Activate(handoff),
        }
    }
}
