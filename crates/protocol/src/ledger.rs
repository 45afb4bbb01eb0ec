//! A stream's tip together with its whole state: what an authority, an importer and an auditor hold.

mod unsettled;

use std::sync::Arc;

pub use self::unsettled::Move;
use self::unsettled::Unsettled;
use crate::admission::is_within_pass;
use crate::fold::{Citation, Place};
use crate::map::MapValue;
use crate::refusal::require;
use crate::{
    Admission, Authorship, Chain, Class, Content, Counter, Entry, EntryHashes, Facts, GroupId,
    Hash, Header, LinkFault, Makers, Preview, PublicKey, Refusal, Roots, Slot, Slots, State,
    StreamId, Tagged, Time, Tip,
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
    unsettled: Option<Box<Unsettled>>,
}

/// [`Ledger::replay`] without the hashing, for linked slots that hold no seal or loss. Unless it is
/// finished, the ledger is of no further use.
pub struct Refold<'a> {
    ledger: &'a mut Ledger,
    chain: &'a Chain,
    group: Option<&'a Ledger>,
    end: (u64, Roots),
}

impl Refold<'_> {
    /// Those so far.
    pub fn jumps(&self) -> &crate::Jumps {
        self.ledger.state.jumps()
    }

    /// Whether the next message can be judged by its `author` alone.
    pub fn lets_post(&self, author: &crate::PublicKey) -> bool {
        let Ledger { tip, state, .. } = &*self.ledger;
        state.settings.rules.let_all_post()
            && !tip.stream().is_channel()
            && state.timeout(author) == 0
    }

    /// Takes such a message, which need not be decoded. See [`Slot::bare_message_author`].
    pub fn message(&mut self, author: Authorship) -> Result<(), ReplayError> {
        self.chain.tenure(self.ledger.tip.tenure()).ok_or(Refusal::StaleChain)?;
        self.end.0 += 1;
        Ok(self.ledger.judge_message(author)?)
    }

    /// Looks up the joiners among `slots` together.
    pub fn expect(&mut self, slots: &Slots) {
        let users = Vec::from_iter(slots.encoded().filter_map(Slot::joiner));
        self.ledger.state.roster.expect_inserts(&users);
    }

    /// Takes any slot.
    pub fn slot(&mut self, slot: &Slot, cited: Option<Facts>) -> Result<(), ReplayError> {
        match slot {
            Slot::Full { entry, .. }
                if entry.content.class() == Class::Message && self.lets_post(&entry.author) =>
            {
                return self.message(Authorship {
                    version: entry.version,
                    author: entry.author,
                    keys: entry.keys(),
                });
            }
            _ => {
                self.ledger.fold_again((self.chain, self.group), self.end, slot, cited)?;
                self.end.1 = self.end.1.with(slot.changes());
            }
        }
        self.end.0 += 1;
        Ok(())
    }

    /// Moves the ledger to `tip`, where linking the same slots ended.
    pub fn finish(self, tip: Tip) -> Result<(), ReplayError> {
        if (self.end, self.ledger.tip.tenure()) != ((tip.size(), *tip.roots()), tip.tenure()) {
            return Err(LinkFault::Roots.into());
        }
        self.ledger.tip = tip;
        Ok(())
    }
}

impl Tip {
    /// The half of a replay that needs no state: the hashing, and the checks of an entry's form.
    /// [`Ledger::refold`] does the other half.
    /// `encoded` is what `slot` was decoded from.
    pub fn link(
        &mut self,
        slot: &Slot,
        encoded: &[u8],
    ) -> Result<(Header, Option<EntryHashes>), ReplayError> {
        slot.entry().map_or(Ok(()), |entry| entry.check_form(slot.time()))?;
        Ok(self.append_decoded(slot, Some(encoded))?)
    }
}

impl Ledger {
    /// An empty stream that begins in `tenure`.
    pub fn start(group: GroupId, stream: StreamId, tenure: u32) -> Self {
        Self { tip: Tip::start(group, stream, tenure), state: State::default(), unsettled: None }
    }

    /// Pairs a stored tip with a stored state, if they belong together.
    pub fn restore(tip: Tip, mut state: State) -> Result<Self, LinkFault> {
        // Format 4 kept these.
        state.names.forget_awaited_before(tip.size());
        (*tip.roots() == Roots { citation: tip.roots().citation, ..state.roots() })
            .then_some(Self { tip, state, unsettled: None })
            .ok_or(LinkFault::Roots)
    }

    /// Completes a restored state that [needs it](State::needs_makers).
    pub fn recall(&mut self, makers: Makers) {
        self.state.makers = makers;
    }

    /// Notes the stay that `entry` began at `position`, for a state that was stored with no turns.
    pub fn recall_stay(&mut self, entry: &Entry, position: u64) {
        self.state.recall_stay(entry, position);
    }

    /// Replaces what a replay has counted by a fellow replica's [`crate::Meters`] at the same head.
    pub fn set_meters(&mut self, meters: crate::Meters) {
        self.state.meters = meters;
    }

    /// Drops the [past](crate::Superseded). Whatever a channel's commit cites, it is then judged by
    /// the state as of now or later.
    pub fn forget_past(&mut self) {
        self.state.channels.past = imbl::OrdMap::new();
    }

    /// As [`Self::set_meters`], for [`crate::Names::awaited`].
    pub fn set_awaited_names(&mut self, awaited: imbl::OrdMap<(u64, u64), ()>) {
        self.state.names.awaited = awaited;
    }

    /// Leaves the state as if `slot` had been replayed without its text, which `purge` will take.
    pub fn strip_ahead(&mut self, slot: u64, purge: u64) {
        let state = &mut self.state;
        state.names.awaited.insert((purge, slot), ());
        if state.settings.is_named_at(slot) {
            std::sync::Arc::make_mut(&mut state.settings).strip_at(slot);
        }
        state.channels.strip_at(slot);
        if let Some((user, _)) = state.named_at(slot) {
            state.roster.update(&user, MapValue::strip);
        }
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
        self.commit_under((chain, None), entry, hashes, time, cited)
    }

    /// The same, given the `group`-wide stream, without which a channel takes nothing.
    pub fn commit_under(
        &mut self,
        (chain, group): (&Chain, Option<&Self>),
        entry: Entry,
        hashes: &EntryHashes,
        time: Time,
        cited: Option<Facts>,
    ) -> Result<(Slot, Header), Refusal> {
        require(!entry.is_stripped(), Refusal::Misplaced)?;
        let (time, basis) =
            (time.max(self.tip.time()), (chain, self.next_citation(group, &entry)?));
        let roots = self.fold(basis, self.end(), &entry, time, cited, Counter::Authority)?;
        let changes = roots.changes_from(self.tip.roots());
        let facts = Facts { class: entry.content.class(), time, author: hashes.author };
        let header = self.tip.push(facts, (Some(&entry), hashes.entry), &changes);
        self.state.names.forget_awaited_before(self.tip.size());
        Ok((Slot::Full { time, entry, changes }, header))
    }

    /// What `entry` would cite as a channel's next commit. A seal leaves out the group-wide stream's
    /// own, so both servers of a handoff make the same, in whatever order they seal.
    fn next_citation<'a>(
        &self,
        group: Option<&'a Self>,
        entry: &Entry,
    ) -> Result<Option<Citation<'a>>, Refusal> {
        if !self.tip.stream().is_channel() {
            return Ok(None);
        }
        let Self { tip, state, .. } = group.ok_or(Refusal::NoAccess)?;
        let is_sealed = entry.content.class() == Class::Seal && tip.tenure() > self.tip.tenure();
        let size = (tip.size() - u64::from(is_sealed)).max(self.tip.roots().citation);
        Ok(Some(Citation { size, group: Some(state) }))
    }

    /// The position of the next commit, unless that is a jump or a loss slot.
    pub fn next_position(&self, chain: &Chain) -> Option<u64> {
        Some(self.state.jumps().position(chain.tenure(self.tip.tenure())?, self.tip.size()))
    }

    /// The part of the later purge `entry` that names commits which are here. It is no longer signed.
    pub fn held_part(&self, chain: &Chain, entry: &Entry) -> Option<Entry> {
        let end = self.next_position(chain)?;
        let mut part = entry.clone();
        match &mut part.content {
            Content::Retract { position, .. } if *position < end => {}
            Content::Expire { before, .. } => *before = end.min(*before),
            Content::Purge { ranges } => ranges.retain_mut(|range| {
                range.end = range.end.min(end);
                !range.is_empty()
            }),
            _ => return None,
        }
        Some(part)
    }

    /// Whether `entry` could be the next commit. The arguments are as for [`Self::commit_under`].
    pub fn allows(
        &self,
        (chain, group): (&Chain, Option<&Self>),
        entry: &Entry,
        time: Time,
        cited: Option<Facts>,
    ) -> bool {
        let (time, counter) = (time.max(self.tip.time()), Counter::Authority);
        let fold = |it| self.clone().fold((chain, it), self.end(), entry, time, cited, counter);
        self.next_citation(group, entry).and_then(fold).is_ok()
    }

    /// Counts the name in a former member's join as a change of name, if the fold will take that. Only an
    /// authority does, just before the commit, since older history did not keep to it.
    pub fn meter_return(
        &mut self,
        chain: &Chain,
        entry: &Entry,
        time: Time,
    ) -> Result<(), Refusal> {
        let (slow_s, time) = (self.state.settings.rules.slow_s, time.max(self.tip.time()));
        let counts = slow_s > 0
            && matches!(&entry.content, Content::Join { profile, .. } if !profile.name.is_empty())
            && self.state.turn(&entry.author) > 0
            && self.allows((chain, None), entry, time, None);
        let meter = crate::Meter::Changes(entry.author, slow_s);
        if counts {
            self.state.meters.spend(meter, 1, 1, time).map_err(Refusal::SlowMode)
        } else {
            Ok(())
        }
    }

    /// Repeats a recorded commit, and checks that it has the recorded effect. Signatures are not
    /// checked. After an error the ledger is of no further use.
    pub fn replay(
        &mut self,
        chain: &Chain,
        slot: &Slot,
        cited: Option<Facts>,
    ) -> Result<(Header, Option<EntryHashes>), ReplayError> {
        self.replay_under((chain, None), slot, cited)
    }

    /// The same, given the `group`-wide stream as of the slot's citation or later. Without that,
    /// a channel's authors are taken to have had every right.
    pub fn replay_under(
        &mut self,
        basis: (&Chain, Option<&Self>),
        slot: &Slot,
        cited: Option<Facts>,
    ) -> Result<(Header, Option<EntryHashes>), ReplayError> {
        self.fold_again(basis, self.end(), slot, cited)?;
        Ok(self.tip.append(slot)?)
    }

    fn fold_again(
        &mut self,
        (chain, group): (&Chain, Option<&Self>),
        end: (u64, Roots),
        slot: &Slot,
        cited: Option<Facts>,
    ) -> Result<(), ReplayError> {
        let Roots { roster, citation: size, extensions, .. } = end.1.with(slot.changes());
        if group.is_some_and(|it| it.tip.size() < size) || extensions != Hash::ZERO {
            return Err(LinkFault::Roots.into());
        }
        let Some(entry) = slot.entry() else { return Ok(()) };
        if matches!(entry.content, Content::PassOwnership { .. } | Content::Loss { .. }) {
            self.settle_so_far()?;
        }
        let citation = Citation { size, group: group.map(Self::state) };
        let basis = (chain, self.tip.stream().is_channel().then_some(citation));
        let counter = self.unsettled.as_ref().map_or(Counter::Auditor, |it| it.counter);
        let roots = Roots { roster, ..self.fold(basis, end, entry, slot.time(), cited, counter)? };
        if roots.changes_from(&end.1) != slot.changes() || !self.claim_roster(roster) {
            return Err(LinkFault::Roots.into());
        }
        self.state.settle_names((entry, end.0), slot.purge())
    }

    /// The slots whose text has been purged since the last call, each with its purge.
    pub fn take_stripped(&mut self) -> imbl::OrdMap<u64, u64> {
        std::mem::take(&mut self.state.names.stripped)
    }

    /// Begins to replay slots that [`Tip::link`] has already taken on from this ledger's tip.
    pub fn refold<'a>(&'a mut self, chain: &'a Chain) -> Refold<'a> {
        self.refold_under((chain, None))
    }

    /// The same, as for [`Self::replay_under`].
    pub fn refold_under<'a>(
        &'a mut self,
        (chain, group): (&'a Chain, Option<&'a Self>),
    ) -> Refold<'a> {
        Refold { end: self.end(), ledger: self, chain, group }
    }

    /// The next position, and the roots before it.
    fn end(&self) -> (u64, Roots) {
        (self.tip.size(), *self.tip.roots())
    }

    fn fold(
        &mut self,
        (chain, citation): (&Chain, Option<Citation<'_>>),
        (position, old): (u64, Roots),
        entry: &Entry,
        time: Time,
        cited: Option<Facts>,
        counter: Counter,
    ) -> Result<Roots, Refusal> {
        let tenure =
            chain.tenure_of(&entry.content, self.tip.tenure(), (position, self.state.jumps()));
        let tenure = tenure.ok_or(Refusal::StaleChain)?;
        let settings = Arc::as_ptr(&self.state.settings);
        self.state.fold(
            entry,
            &Place { tip: &self.tip, position, time, tenure, cited, counter, citation },
        )?;
        // The fold makes the new settings before it drops the old, so the addresses differ.
        let unchanged = settings == Arc::as_ptr(&self.state.settings);
        let settings = match unchanged {
            true => (old.settings, old.preview),
            false => (self.state.settings.digest(), self.state.settings.preview_root()),
        };
        Ok(Roots { citation: citation.map_or(0, |it| it.size), ..self.state.roots_with(settings) })
    }

    /// The preview of this group-wide stream, which ends with `head`, for a user whom an admission would
    /// let in at `time`. Its signature holds.
    pub fn preview(
        &self,
        head: Header,
        visitor @ (_, admission): (PublicKey, Admission),
        time: Time,
    ) -> Result<Preview, Refusal> {
        let (state, roots) = (self.state(), self.tip().roots());
        require(admission.pass.is_none_or(|it| is_within_pass(time, it)), Refusal::PassInvalid)?;
        state.check_admission(visitor, time, |refusal| refusal)?;
        require(state.settings.rules.previewed, Refusal::NoPreview)?;
        Ok(Preview {
            header: head,
            texts: state.settings.previewed_texts(),
            members: roots.members,
            inner: roots.inner_digest(),
            extensions: roots.extensions,
        })
    }
}

impl State {
    /// Holds a recorded commit to what earlier slots said of it, once it is folded. `purge` is the
    /// one that it names, if it is stripped. Otherwise a copy could lack a name that must be served.
    pub(crate) fn settle_names(
        &mut self,
        (entry, position): (&Entry, u64),
        purge: Option<u64>,
    ) -> Result<(), ReplayError> {
        self.names.awaited.extend(purge.map(|purge| ((purge, position), ())));
        while let Some(&((due, slot), ())) =
            self.names.awaited.get_min().filter(|it| it.0.0 <= position)
        {
            self.names.awaited.remove(&(due, slot));
            if self.has_text_at(slot) || matches!(entry.content, Content::Expire { .. }) {
                return Err(ReplayError::Unjustified(slot));
            }
        }
        Ok(())
    }
}
