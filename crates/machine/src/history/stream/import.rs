//! Appends slots that another replica or server recorded.

use std::collections::BTreeMap;

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{
    Chain, Counter, Due, Entry, Facts, Hash, JOB_ROWS, Jumps, Ledger, Move, Owed, Refusal,
    ReplayError, Slot, Slots, Time, Tip, Warrants, decode,
};

use super::{Stream, entry_hash, note_purge};
use crate::history::links::{BlockLink, Links, by_block};
use crate::history::{BLOCK_SLOTS, Block, Retries};
use crate::parallel;

/// Why recorded slots cannot be appended.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("a slot does not decode")]
    Malformed,
    #[error("an entry is committed twice")]
    Repeat,
    #[error(transparent)]
    Replay(#[from] ReplayError),
}

fn check_line(warrants: &Warrants, due: Due, slot: &Slot) -> Result<(), ReplayError> {
    let is_too_long = slot.entry().is_some_and(|entry| warrants.overflow(due, entry));
    if is_too_long { Err(Refusal::TooLarge.into()) } else { Ok(()) }
}

/// Whether the slot at `tip` is by the server that the copy comes from, which answers for no other's.
fn is_sources(chain: &Chain, tip: &Tip) -> bool {
    chain.tenure(tip.tenure()).is_some_and(|it| it.server == chain.current().server)
}

/// Fails if `slot` has a member's entry that is among the `earlier` ones. Returns that entry's hash.
fn check_first(earlier: &Retries, slot: &Slot, tip: &Tip) -> Result<Option<Hash>, ImportError> {
    let Some(entry) = slot.entry().filter(|it| !it.content.is_by_authority()) else {
        return Ok(None);
    };
    let hashes = entry.hashes(tip.group(), tip.stream());
    earlier.find(entry, &hashes).map_or(Ok(Some(hashes.entry)), |_| Err(ImportError::Repeat))
}

impl Stream {
    /// Appends recorded slots, refolding each, and hashing those that `links` does not cover.
    /// `cited` describes the positions that they cite, `now` is the importer's time, and `each`
    /// sees every entry but old messages. After an error the stream must be dropped.
    pub fn import(
        &mut self,
        chain: &Chain,
        slots: (&Slots, &Links),
        cited: &BTreeMap<u64, Facts>,
        now: Time,
        each: impl FnMut(&Entry),
    ) -> Result<(), ImportError> {
        self.begin_import((chain, None), slots, cited, (now, false), Counter::Copy, each)?;
        Ok(self.ledger.settle()?)
    }

    /// The rest of [`Self::import`]. `meanwhile` follows what that does to the roster.
    pub(crate) fn finish_import(
        &mut self,
        mut meanwhile: impl FnMut(&[Move]) + Send,
    ) -> Result<(), ImportError> {
        let (moves, mut settled) = (self.ledger.moves(), Ok(()));
        if moves.len() > JOB_ROWS {
            parallel::join(&mut || meanwhile(&moves), &mut || settled = self.ledger.settle());
        } else {
            meanwhile(&moves);
            settled = self.ledger.settle();
        }
        Ok(settled?)
    }

    /// The part of [`Self::import`] that takes one slot after another. If it `refuses_repeats`, it fails
    /// at an entry that is live at `now`, and that the chain's last server has committed again.
    /// A channel's authors are held to the `group`-wide stream, if that is given.
    pub(crate) fn begin_import(
        &mut self,
        (chain, group): (&Chain, Option<&Self>),
        (slots, links): (&Slots, &Links),
        cited: &BTreeMap<u64, Facts>,
        (now, refuses_repeats): (Time, bool),
        counter: Counter,
        mut each: impl FnMut(&Entry),
    ) -> Result<(), ImportError> {
        let basis = (chain, group.map(|it| &it.ledger));
        self.ledger.unsettle(parallel::join, counter);
        for piece in by_block(self.size(), slots) {
            let mut read = |owed: &mut Owed, jumps: &Jumps, position, encoded: &[u8]| {
                let slot: Slot = decode(encoded).or(Err(ImportError::Malformed))?;
                owed.read(position, &slot, jumps)?;
                slot.entry().map(&mut each);
                let facts = slot.entry().and_then(|entry| cited.get(&entry.content.cites(jumps)?));
                Ok((facts.copied(), slot))
            };
            let opening = self.tip().opening();
            if let Some(link) = links.after(&opening).filter(|_| piece.count() == BLOCK_SLOTS) {
                let block = Block::with_root(opening, piece, link.root);
                self.import_linked(basis, block, link, (now, refuses_repeats), read)?;
                continue;
            }
            let mut offset = 0;
            for encoded in piece.encoded() {
                let (facts, slot) = read(
                    &mut self.owed,
                    self.ledger.state().jumps(),
                    self.ledger.tip().size(),
                    encoded,
                )?;
                check_line(&self.warrants, self.shared_warrants(), &slot)?;
                if refuses_repeats && is_sources(chain, self.tip()) {
                    check_first(&self.retries, &slot, self.tip())?;
                }
                let (header, _) = self.ledger.replay_under(basis, &slot, facts)?;
                let end = offset + 2 + encoded.len();
                self.push(&slot, &piece.0[offset..end], header, now);
                offset = end;
            }
        }
        Ok(())
    }

    #[cfg(feature = "planted")]
    pub fn take_retries(&mut self, other: &Self) {
        self.retries = other.retries.clone();
    }

    fn import_linked(
        &mut self,
        basis @ (chain, _): (&Chain, Option<&Ledger>),
        block: Block,
        link: &BlockLink,
        (now, refuses_repeats): (Time, bool),
        mut read: impl FnMut(
            &mut Owed,
            &Jumps,
            u64,
            &[u8],
        ) -> Result<(Option<Facts>, Slot), ImportError>,
    ) -> Result<(), ImportError> {
        let end = Tip::open(self.tip().group(), self.tip().stream(), &link.to);
        let end = end.map_err(ReplayError::from)?;
        let is_old = end.time().saturating_add(DEADLINE_S_MAX) < now;
        let (due, refuses_repeats) =
            (self.shared_warrants(), refuses_repeats && is_sources(chain, &end));
        let mut refold = self.ledger.refold_under(basis);
        refold.expect(&block.slots);
        let mut awaits_purge = self.owed.awaits(block.start()..end.size());
        for (position, encoded) in (block.start()..).zip(block.slots.encoded()) {
            if let Some(author) = Slot::bare_message_author(encoded)
                .filter(|it| is_old && !awaits_purge && refold.lets_post(&it.author))
            {
                refold.message(author)?;
                continue;
            }
            let (facts, slot) = read(&mut self.owed, refold.jumps(), position, encoded)?;
            awaits_purge |= Slot::purge_of(encoded).is_some_and(|purge| purge < end.size());
            check_line(&self.warrants, due, &slot)?;
            refold.slot(&slot, facts)?;
            let hashed =
                if refuses_repeats { check_first(&self.retries, &slot, &end)? } else { None };
            self.retries
                .note(&slot, position, now, || hashed.unwrap_or_else(|| entry_hash(&slot, &end)));
            slot.entry().inspect(|entry| self.warrants.note(entry, position));
            note_purge(&slot, (position, refold.jumps()), &mut self.purges, &mut self.expired);
        }
        refold.finish(end)?;
        self.purges.strip(self.ledger.take_stripped());
        self.move_head(link.head);
        self.close_block(block);
        Ok(())
    }
}
