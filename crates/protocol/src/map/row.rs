//! A row as a page holds it, and as it is while a subtree is made.

use std::marker::PhantomData;
use std::ops::Range;

use super::{MapValue, bits, branch_hash, hash_path, leaf_hash};
use crate::varint::{pack_number, unpack_number};
use crate::{Hash, PublicKey};

/// The key, the length of the packed value, and that value.
pub struct Row<'a, V> {
    pub packed: &'a [u8],
    value_start: usize,
    value: PhantomData<fn() -> V>,
}

impl<'a, V> Row<'a, V> {
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let mut rest = bytes.get(size_of::<PublicKey>()..)?;
            let length = unpack_number(&mut rest) as usize;
            let value_start = bytes.len() - rest.len();
            let packed = bytes.split_off(..value_start + length)?;
            Some(Self { packed, value_start, value: PhantomData })
        })
    }

    pub fn key(&self) -> PublicKey {
        PublicKey(self.packed.as_chunks().0[0])
    }

    pub fn path(&self) -> Hash {
        hash_path(&self.key())
    }
}

impl<'a, V: MapValue> Row<'a, V> {
    pub fn value(&self) -> V {
        V::unpack(&self.packed[self.value_start..])
    }

    pub fn pair(self) -> (PublicKey, V) {
        (self.key(), self.value())
    }

    pub fn leaf(&self) -> Leaf<'a> {
        let value = V::IS_HASHED.then(|| self.value());
        Leaf { packed: self.packed, ..Leaf::of(&self.key(), self.path(), value) }
    }
}

/// A row with all that its place in a trie takes.
#[derive(Clone, Copy)]
pub struct Leaf<'a> {
    pub path: Hash,
    pub hash: Hash,
    pub rank: u64,
    /// Only the key, in an edit that removes it.
    pub packed: &'a [u8],
}

impl Leaf<'_> {
    fn of<V: MapValue>(key: &PublicKey, path: Hash, value: Option<V>) -> Self {
        let value = value.filter(|_| V::IS_HASHED);
        let (rank, hash) = value.map_or((0, Hash::ZERO), |it| (it.rank(), leaf_hash(key, it)));
        Self { path, hash, rank, packed: &[] }
    }

    pub fn row<V>(&self) -> Option<Row<'_, V>> {
        Row::all(self.packed).next()
    }

    fn is_removal(&self) -> bool {
        self.packed.len() == size_of::<PublicKey>()
    }
}

/// Holds the bytes of new rows, and of removals.
#[derive(Default)]
pub struct Edits {
    bytes: Vec<u8>,
    leaves: Vec<(Leaf<'static>, Range<usize>)>,
}

impl Edits {
    pub fn push<V: MapValue>(&mut self, key: &PublicKey, path: Hash, value: Option<V>) {
        let start = self.bytes.len();
        self.bytes.reserve(256);
        self.bytes.extend_from_slice(&key.0);
        if let Some(value) = &value {
            let value_start = self.bytes.len();
            value.pack(&mut self.bytes);
            let length = self.bytes.len() - value_start;
            pack_number(&mut self.bytes, length as u64);
            let moved = self.bytes.len() - value_start - length;
            self.bytes[value_start..].rotate_right(moved);
        }
        self.leaves.push((Leaf::of(key, path, value), start..self.bytes.len()));
    }

    pub fn leaves(&self) -> impl Iterator<Item = Leaf<'_>> {
        self.leaves.iter().map(|(leaf, at)| Leaf { packed: &self.bytes[at.clone()], ..*leaf })
    }
}

/// `rows` after `edits`, in order, and how many of them have gone or been replaced.
pub fn edited<'a, V: MapValue>(
    rows: impl Iterator<Item = Row<'a, V>>,
    edits: &[Leaf<'a>],
) -> (Vec<Leaf<'a>>, u64) {
    let (mut leaves, mut found) = (Vec::with_capacity(edits.len() + 8), 0);
    let mut edits = edits.iter().peekable();
    for row in rows {
        let (path, mut is_kept) = (row.path(), true);
        while let Some(edit) = edits.next_if(|edit| edit.path <= path) {
            is_kept &= edit.path != path;
            leaves.extend(Some(*edit).filter(|it| !it.is_removal()));
        }
        if is_kept {
            let value = V::IS_HASHED.then(|| row.value());
            leaves.push(Leaf { packed: row.packed, ..Leaf::of(&row.key(), path, value) });
        }
        found += u64::from(!is_kept);
    }
    leaves.extend(edits.filter(|it| !it.is_removal()));
    (leaves, found)
}

/// Those of a subtree's `leaves` that lie in each of its halves.
pub fn split<'a, 'b>(leaves: &'a [Leaf<'b>], depth: usize) -> [&'a [Leaf<'b>]; 2] {
    leaves.split_at(leaves.partition_point(|leaf| bits(&leaf.path, depth, 1) == 0)).into()
}

/// The hash of the subtree that holds `leaves`.
pub fn hash_of(leaves: &[Leaf<'_>], depth: usize) -> Hash {
    match leaves {
        [] => Hash::ZERO,
        [leaf] => leaf.hash,
        _ => {
            let [left, right] = split(leaves, depth).map(|half| hash_of(half, depth + 1));
            branch_hash(&left, &right)
        }
    }
}
