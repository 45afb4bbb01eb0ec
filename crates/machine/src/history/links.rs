//! The hashing half of an import, which needs no state, and so can run on any thread of any
//! replica, before the slots' turn comes.

use std::collections::BTreeMap;

use bytes::Buf;
use guildhall_protocol::{
    EntryHashes, GroupId, Hash, Header, Opening, Slot, Slots, StreamId, Tag, Tip, decode, hash,
    tree,
};
use serde::{Deserialize, Serialize};

use super::block::{BLOCK_LEVEL, BLOCK_SLOTS};

/// What this server computed of one whole block, starting from an opening that it was only told.
/// It counts for nothing unless the stream's own tip turns out to be that opening.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BlockLink {
    from: Hash,
    pub root: Hash,
    pub head: Header,
    pub to: Opening,
}

/// The links of some slots' whole blocks, by position. An import hashes the rest itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Links(BTreeMap<u64, BlockLink>);

fn digest(opening: &Opening) -> Hash {
    hash(Tag::Server, &("opening", opening))
}

/// The part of `slots`, which begin at `start`, that lies in each block.
pub(super) fn by_block(start: u64, slots: &Slots) -> impl Iterator<Item = Slots> + use<> {
    let (mut rest, mut room) = (slots.clone(), BLOCK_SLOTS - start % BLOCK_SLOTS);
    std::iter::from_fn(move || {
        let piece = rest.slice(0, std::mem::replace(&mut room, BLOCK_SLOTS));
        rest.0.advance(piece.0.len());
        (!piece.0.is_empty()).then_some(piece)
    })
}

impl Links {
    /// Hashes the whole blocks of `slots`, which begin at `start`. `opening` is the sender's word
    /// for the first of those blocks. Stops at a slot that is wrong, which the import will refuse.
    /// `hashed` sees those that it gets through, which are consecutive, with their entries' hashes.
    pub fn check(
        (group, stream): (GroupId, StreamId),
        start: u64,
        slots: &Slots,
        opening: Option<&Opening>,
        mut hashed: impl FnMut(u64, &Slot, Option<EntryHashes>),
    ) -> Self {
        let mut links = Self::default();
        let first = start.checked_next_multiple_of(BLOCK_SLOTS);
        let opening = opening.filter(|opening| Some(opening.position) == first);
        let Some(mut tip) = opening.and_then(|opening| Tip::open(group, stream, opening).ok())
        else {
            return links;
        };
        let mut encoded = slots.encoded().skip((tip.size() - start) as usize);
        let mut next = |tip: &mut Tip| {
            let encoded = encoded.next()?;
            let slot = decode(encoded).ok()?;
            let (header, hashes) = tip.link(&slot, encoded).ok()?;
            hashed(header.position, &slot, hashes);
            Some(header)
        };
        loop {
            let (position, tenure) = (tip.size(), tip.tenure());
            let Some(link) = BlockLink::over(&mut tip, &mut next) else { return links };
            // The fold judges a seal by the id before it, which a link does not keep.
            if tip.tenure() == tenure {
                links.0.insert(position, link);
            }
        }
    }

    /// Where `slots` take `tip`, if they link. It hashes only those that it does not cover.
    pub(crate) fn follow(&self, mut tip: Tip, slots: &Slots) -> Option<Tip> {
        for piece in by_block(tip.size(), slots) {
            match self.after(&tip.opening()).filter(|_| piece.count() == BLOCK_SLOTS) {
                Some(link) => tip = Tip::open(tip.group(), tip.stream(), &link.to).ok()?,
                None => tip.append_all(&piece)?,
            }
        }
        Some(tip)
    }

    /// The link of the block that begins with `opening`.
    pub(super) fn after(&self, opening: &Opening) -> Option<&BlockLink> {
        self.0.get(&opening.position).filter(|link| link.from == digest(opening))
    }
}

impl BlockLink {
    fn over(tip: &mut Tip, next: &mut impl FnMut(&mut Tip) -> Option<Header>) -> Option<Self> {
        let from = digest(&tip.opening());
        for _ in 1..BLOCK_SLOTS {
            next(tip)?;
        }
        // The lowest peaks are now the left siblings of the block's last id.
        let siblings = tip.tree().peaks().into_iter().rev().take(BLOCK_LEVEL as usize);
        let head = next(tip)?;
        let root = siblings.fold(tip.previous().into(), |right, left| tree::parent(&left, &right));
        Some(Self { from, root, head, to: tip.opening() })
    }
}
