//! What is kept of a group between runs.

pub mod cursor;
pub mod follows;
mod form;
pub mod heads;
pub mod losses;
pub mod progress;
pub mod receipts;
pub mod store;
pub mod time;
pub mod trail;

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::verify::check_statement;
use guildhall_protocol::{
    Card, Chain, Contest, GroupId, Head, Hint, Markers, PublicKey, Signed, Statement, StreamId,
};

use crate::record::{Erased, Record};
use crate::state::cursor::Cursors;
use crate::state::follows::Follows;
use crate::state::heads::{Heads, SignedHead, StoredHeads};
use crate::state::losses::Losses;
use crate::state::progress::{Cursor, Progress};
use crate::{Error, Silence};

/// What to store of a group between runs: its chain, addresses, signed heads, followed channels, read positions and outbox.
/// It holds no key, but does hold the user's own [last entries](crate::Group::lost). The chain is verified again when it is loaded.
#[derive(Clone, Debug)]
pub struct GroupState {
    pub(crate) id: GroupId,
    pub(crate) least_tenure: u32,
    pub(crate) chain: Option<Chain>,
    pub(crate) card: Option<Signed<Card>>,
    pub(crate) hints: Vec<Hint>,
    pub(crate) heads: StoredHeads,
    pub(crate) cursors: Cursors,
    pub(crate) follows: Follows,
    pub(crate) losses: Losses,
    pub(crate) record: Record,
    pub(crate) markers: Markers,
    pub(crate) silences: BTreeMap<PublicKey, Silence>,
    pub(crate) erased: Erased,
    /// Those of the [`crate::Group`] that this came from, which a merge must not undo.
    pub(crate) rewinds: Vec<(StreamId, u64)>,
}

impl GroupState {
    pub(crate) fn new(id: GroupId, least_tenure: u32, hints: &[Hint]) -> Self {
        let (hints, heads, cursors) = (hints.to_vec(), StoredHeads::default(), Cursors::default());
        Self {
            id,
            least_tenure,
            chain: None,
            card: None,
            hints,
            heads,
            cursors,
            follows: Follows::default(),
            losses: Losses::default(),
            record: Record::default(),
            markers: Markers::default(),
            silences: BTreeMap::new(),
            erased: Erased::default(),
            rewinds: Vec::new(),
        }
    }

    /// The state of a member who knows `chain`, and has verified no head yet.
    pub fn from_chain(chain: Chain, hints: &[Hint]) -> Self {
        let blank = Self::new(chain.group(), 0, hints);
        Self { chain: Some(chain), ..blank }
    }

    /// The same chain and addresses, for a reader that takes the history as it is now, and repeats no write.
    pub fn without_heads(self) -> Self {
        let (heads, losses, record, erased) = Default::default();
        Self { heads, losses, record, erased, ..self }
    }

    /// The same with the read positions that an application has stored apart, in place of its own:
    /// what [`crate::Group::restore_cursor`] and `restore_left` take.
    pub fn with_cursors(
        self,
        read: impl IntoIterator<Item = (StreamId, Cursor)>,
        left: impl IntoIterator<Item = (StreamId, u64)>,
    ) -> Self {
        let mut cursors = Cursors::default();
        left.into_iter()
            .for_each(|(stream, next)| cursors.set(stream, Progress::Left(Cursor::at(next))));
        read.into_iter().for_each(|(stream, it)| cursors.set(stream, Progress::At(it.sane())));
        Self { cursors, ..self }
    }

    /// Takes the heads of a statement that was kept elsewhere as verified, so that later heads
    /// must descend from them. Fails unless a tenure of the stored chain signed it.
    pub fn remember(&mut self, statement: Signed<Statement>) -> Result<(), Error> {
        let chain = self.chain.as_ref().ok_or(Error::NotMember)?;
        let lied = |lie| Error::Lied { server: chain.current().server, lie };
        check_statement(chain, &statement).map_err(lied)?;
        let (statement, mut heads) = (Arc::new(statement), Heads::from(self.heads.clone()));
        for &head in &statement.value.heads {
            heads.prove(chain, SignedHead { head, statement: statement.clone() }, None, &[])?;
        }
        self.heads = heads.store();
        Ok(())
    }

    /// Adds what another process has stored of the same group since this one loaded its state:
    /// the longer chain, and in each stream the later read position and the heads of both, which
    /// the next snapshot checks against each other.
    pub fn merge(&mut self, other: Self) {
        self.merge_since(&Self::new(self.id, 0, &[]), other);
    }

    /// The same for a process that began from a stored state. `base` is its own state when it last
    /// loaded or saved, before any merge. Only what differs from that is taken from `other`, so
    /// heads do not pile up, and a read position that was dropped or set back stays so.
    pub fn merge_since(&mut self, base: &Self, mut other: Self) {
        if other.id != self.id {
            return;
        }
        self.record.merge(&other.record, &base.record);
        self.erased.merge(&other.erased);
        self.markers.merge(&other.markers);
        self.follows.merge(&base.follows, &other.follows);
        if self.silences == base.silences {
            self.silences.clone_from(&other.silences);
        }
        let forks = |one: &Self, other: &Self| {
            one.chain.as_ref().zip(other.chain.as_ref()).is_some_and(|(a, b)| a.fork(b).is_some())
        };
        // Nothing of one branch holds on its rival. The process that has changed branch wins.
        if forks(self, &other) {
            let contest = self.chain.as_ref().zip(other.chain.as_ref()).map(|(a, b)| a.contest(b));
            let has_changed = forks(base, &other) && !forks(base, self);
            if contest == Some(Contest::Wins) || has_changed && contest != Some(Contest::Loses) {
                std::mem::swap(self, &mut other);
                (self.record, self.markers, self.erased, self.follows) =
                    (other.record, other.markers, other.erased, other.follows);
            }
            return;
        }
        let rank = |state: &Self| {
            let records = state.chain.as_ref().map(|chain| chain.records().len());
            (records, state.card.as_ref().map(|card| card.value.serial))
        };
        let is_ahead = rank(&other) > rank(self);
        match is_ahead {
            true => self.set_heads_aside(&other),
            false => other.set_heads_aside(self),
        }
        if is_ahead {
            (self.chain, self.card) = (other.chain, other.card);
        }
        let own = Losses { numberings: self.losses.numberings.clone(), ..Losses::default() };
        let settled = trail::settled_only_in(&other.losses.trails, &self.losses.trails);
        self.losses.merge(&other.losses, &base.losses, self.chain.as_ref());
        let mut base_cursors = base.cursors.clone();
        for (stream, position) in own.rewinds_for(&self.losses) {
            self.cursors.rewind(stream, position);
            base_cursors.rewind(stream, position);
        }
        other.hints.retain(|hint| !self.hints.contains(hint) && !base.hints.contains(hint));
        self.hints.append(&mut other.hints);
        let mut heads = Heads::from(std::mem::take(&mut self.heads));
        heads.merge(other.heads.into(), &base.heads.clone().into());
        self.heads = heads.store();
        let rewinds = self.rewinds.strip_prefix(&base.rewinds[..]).unwrap_or(&self.rewinds);
        // The other has gone back for the same numbering, and may have read on since.
        let mut shared = base.losses.rewinds_for(&self.losses);
        shared.retain(|it| other.losses.numbering(it.0) == self.losses.numbering(it.0));
        shared.iter().for_each(|&(stream, position)| base_cursors.rewind(stream, position));
        let rewinds = rewinds.iter().filter(|it| !shared.contains(it));
        // The other's position in those streams may lie in the history that was given up.
        for &(stream, position) in rewinds.chain(&other.losses.rewinds_for(&self.losses)) {
            other.cursors.rewind(stream, position);
        }
        self.cursors.merge(&base_cursors, &other.cursors);
        // The other may have gone back for that loss. What was read here since is then no longer delivered.
        settled.into_iter().for_each(|it| self.cursors.set(it, other.cursors.progress(it)));
        self.cursors.trim(&mut self.losses.trails);
    }

    /// Keeps the heads from binding, if a loss lies between this chain and that of `later`.
    fn set_heads_aside(&mut self, later: &Self) {
        let mut heads = Heads::from(self.heads.clone());
        if let Some((old, new)) = self.chain.as_ref().zip(later.chain.as_ref())
            && self.losses.set_aside(old, new, &mut heads)
        {
            self.heads = StoredHeads::default();
        }
    }

    /// Takes the addresses in `other` if the same server governs both groups, and they are newer.
    /// Returns whether they were.
    pub fn follow_move(&mut self, other: &Self) -> bool {
        let is_newer = |card: &&Signed<Card>| {
            self.chain.as_ref().is_some_and(|it| it.current().server == card.value.hint.server)
                && self.card.as_ref().is_none_or(|ours| {
                    ours.value.serial < card.value.serial && ours.value.hint != card.value.hint
                })
        };
        other.card.as_ref().filter(is_newer).map(|card| self.card = Some(card.clone())).is_some()
    }

    /// The group.
    pub fn id(&self) -> GroupId {
        self.id
    }

    /// The longest chain verified.
    pub fn chain(&self) -> Option<&Chain> {
        self.chain.as_ref()
    }

    /// How far `stream` has been delivered.
    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        self.cursors.get(stream)
    }

    /// The last verified head of each stream.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        self.heads.proven.iter().map(|(head, _)| *head)
    }
}
