//! A stream's tip together with its whole state: what an authority, an importer and an auditor hold.

use std::sync::Arc;

use crate::fold::Place;
use crate::{
    Chain, Entry, EntryHashes, Facts, GroupId, Header, LinkFault, Refusal, Slot, State, StreamId,
    Tagged, Time, Tip,
};

/// A recorded slot is not what the fold makes of its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// The slot does not link.
    #[error(transparent)]
    Link(#[from] LinkFault),
    /// The fold refuses the entry.
    #[error("the entry should have been refused: {0}")]
    Refused(#[from] Refusal),
    /// A withheld slot names a position that does not purge it.
    #[error("the slot at {0} is withheld without a purge that covers it")]
    Unjustified(u64),
}

/// See the module. Cloning is cheap, and the clone never changes.
#[derive(Clone, Debug)]
pub struct Ledger {
    tip: Tip,
    state: State,
}

impl Ledger {
    /// An empty stream that begins in `tenure`.
    pub fn start(group: GroupId, stream: StreamId, tenure: u32) -> Self {
        Self { tip: Tip::start(group, stream, tenure), state: State::default() }
    }

    /// Pairs a stored tip with a stored state, if they belong together.
    pub fn restore(tip: Tip, state: State) -> Result<Self, LinkFault> {
        (*tip.roots() == state.roots()).then_some(Self { tip, state }).ok_or(LinkFault::Roots)
    }

    /// The tip.
    pub fn tip(&self) -> &Tip {
        &self.tip
    }

    /// The state.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Commits `entry`, whose signatures hold, at `time` or the stream's own time if that is
    /// later. `cited` describes the slot that the entry [cites](crate::Content::cites).
    pub fn commit(
        &mut self,
        chain: &Chain,
        entry: Entry,
        hashes: &EntryHashes,
        time: Time,
        cited: Option<Facts>,
    ) -> Result<(Slot, Header), Refusal> {
        let time = time.max(self.tip.time());
        let changes = self.fold(chain, &entry, time, cited)?;
        let facts = Facts { class: entry.content.class(), time, author: hashes.author };
        let header = self.tip.push(facts, hashes.entry, &changes);
        Ok((Slot::Full { time, entry, changes }, header))
    }

    /// Repeats a recorded commit, and checks that it has the recorded effect. Signatures are not
    /// checked. After an error the ledger is of no further use.
    pub fn replay(
        &mut self,
        chain: &Chain,
        slot: &Slot,
        cited: Option<Facts>,
    ) -> Result<(Header, Option<EntryHashes>), ReplayError> {
        if let Slot::Full { time, entry, changes } = slot
            && self.fold(chain, entry, *time, cited)? != *changes
        {
            return Err(LinkFault::Roots.into());
        }
        Ok(self.tip.append(slot)?)
    }

    fn fold(
        &mut self,
        chain: &Chain,
        entry: &Entry,
        time: Time,
        cited: Option<Facts>,
    ) -> Result<Vec<crate::RootChange>, Refusal> {
        let tenure = chain.tenure(self.tip.tenure()).ok_or(Refusal::StaleChain)?;
        let (old, settings) = (self.tip.roots(), Arc::as_ptr(&self.state.settings));
        self.state.fold(entry, &Place { tip: &self.tip, time, tenure, cited })?;
        // The fold makes the new settings before it drops the old, so the addresses differ.
        let unchanged = settings == Arc::as_ptr(&self.state.settings);
        let settings = if unchanged { old.settings } else { self.state.settings.digest() };
        Ok(self.state.roots_with(settings).changes_from(old))
    }
}
