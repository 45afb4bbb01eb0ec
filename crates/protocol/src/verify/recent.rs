//! The last entries that a reader has seen. Every open session keeps them, so each takes only 34 bytes.

use crate::Header;
use crate::limits::PAGE_SLOTS_MAX;
use crate::sha256::Sha256;

const REMEMBERED_MAX: usize = PAGE_SLOTS_MAX as usize;

/// Long enough that no author can make two entries that share one.
type Digest = [u8; 24];

#[derive(Default)]
pub(super) struct RecentEntries {
    /// Each with its position. Once it is full, a new one replaces the oldest.
    ring: Vec<(Digest, u64)>,
    oldest: usize,
    /// The ring's indices, in the order of their digests.
    sorted: Vec<u16>,
}

impl RecentEntries {
    /// Where the entry of `header` was first seen in its tenure. A withheld slot stands only for the
    /// entry that has both its hashes.
    pub fn first_position(&mut self, header: &Header) -> u64 {
        let mut hasher = Sha256::new();
        for part in [&header.tenure.to_le_bytes()[..], &header.entry.0, &header.author.0] {
            hasher.add(part);
        }
        self.remember(*hasher.finish().0.first_chunk().expect("a hash is longer"), header.position)
    }

    fn find(&self, digest: &Digest) -> Result<usize, usize> {
        self.sorted.binary_search_by(|index| self.ring[usize::from(*index)].0.cmp(digest))
    }

    fn remember(&mut self, digest: Digest, position: u64) -> u64 {
        let mut rank = match self.find(&digest) {
            Ok(rank) => return self.ring[usize::from(self.sorted[rank])].1,
            Err(rank) => rank,
        };
        let mut index = self.ring.len();
        if index < REMEMBERED_MAX {
            self.ring.push((digest, position));
        } else {
            (index, self.oldest) = (self.oldest, (self.oldest + 1) % REMEMBERED_MAX);
            let gone = self.find(&self.ring[index].0).expect("each is in the order");
            self.sorted.remove(gone);
            rank -= usize::from(gone < rank);
            self.ring[index] = (digest, position);
        }
        self.sorted.insert(rank, index as u16);
        position
    }
}

#[test]
fn exactly_the_newest_are_remembered() {
    let digest =
        |number: u64| std::array::from_fn(|at| (number * 2_654_435_761).to_le_bytes()[at % 8]);
    let (mut recent, kept) = (RecentEntries::default(), REMEMBERED_MAX as u64);
    (0..3 * kept).for_each(|it| assert_eq!(recent.remember(digest(it), it), it));
    (2 * kept..3 * kept).for_each(|it| assert_eq!(recent.remember(digest(it), 0), it));
    assert_eq!(recent.remember(digest(2 * kept - 1), 0), 0);
}
