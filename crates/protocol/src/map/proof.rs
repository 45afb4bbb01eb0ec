//! Proofs of the rows in a range of hashed keys: how they are made, and how they are checked.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::page::{CELLS, Cell, Page, hash_of_cells};
use super::row::{Leaf, hash_of, split};
use super::{Link, MapValue, MerkleMap, Node, branch_hash, leaf_hash, path_of};
use crate::limits::PROOF_TOKENS_MAX;
use crate::{Hash, PublicKey, bounded};

const LAST_PATH: Hash = Hash([0xff; 32]);

/// The paths under one node.
#[derive(Clone, Copy)]
struct Region {
    depth: usize,
    first: Hash,
    last: Hash,
}

impl Region {
    const ALL: Self = Self { depth: 0, first: Hash::ZERO, last: LAST_PATH };

    fn halves(self) -> [Self; 2] {
        let mut halves = [Self { depth: self.depth + 1, ..self }; 2];
        let mask = 0x80 >> (self.depth % 8);
        halves[0].last.0[self.depth / 8] &= !mask;
        halves[1].first.0[self.depth / 8] |= mask;
        halves
    }
}

impl<V: MapValue> MerkleMap<V> {
    /// Proves the value of `key`, or that it has none.
    pub fn prove(&self, key: &PublicKey) -> MapProof<V> {
        let path = path_of(key);
        self.prove_paths(path..=path, 1).0
    }

    /// The same for each of `keys`.
    pub fn prove_each<'a>(&self, keys: impl IntoIterator<Item = &'a PublicKey>) -> MapProof<V> {
        let mut prover = Prover { paths: paths_of(keys), tokens: Vec::new() };
        prover.link(&self.root, Region::ALL);
        MapProof(prover.tokens)
    }

    /// Proves up to `rows` rows whose hashed keys start at `from`. Also returns the last hashed
    /// key that the proof covers.
    pub fn prove_from(&self, from: Hash, rows: u32) -> (MapProof<V>, Hash) {
        self.prove_paths(from..=LAST_PATH, rows)
    }

    fn prove_paths(&self, paths: RangeInclusive<Hash>, rows: u32) -> (MapProof<V>, Hash) {
        let mut prover = Prover { paths: Run { paths, rows }, tokens: Vec::with_capacity(48) };
        prover.link(&self.root, Region::ALL);
        (MapProof(prover.tokens), *prover.paths.paths.end())
    }
}

/// The hashed keys that a proof reveals.
trait Paths {
    fn meet(&self, first: Hash, last: Hash) -> bool;
    /// Comes after each row that is revealed.
    fn found(&mut self, _: Hash) {}
}

/// A range, which ends early once `rows` run out.
struct Run {
    paths: RangeInclusive<Hash>,
    rows: u32,
}

impl Paths for Run {
    fn meet(&self, first: Hash, last: Hash) -> bool {
        first <= *self.paths.end() && *self.paths.start() <= last
    }

    fn found(&mut self, path: Hash) {
        self.rows = self.rows.saturating_sub(1);
        if self.rows == 0 {
            self.paths = *self.paths.start()..=path;
        }
    }
}

impl Paths for BTreeSet<Hash> {
    fn meet(&self, first: Hash, last: Hash) -> bool {
        self.range(first..=last).next().is_some()
    }
}

fn paths_of<'a>(keys: impl IntoIterator<Item = &'a PublicKey>) -> BTreeSet<Hash> {
    keys.into_iter().map(path_of).collect()
}

struct Prover<V, P> {
    paths: P,
    tokens: Vec<Token<V>>,
}

impl<V: MapValue, P: Paths> Prover<V, P> {
    fn link(&mut self, link: &Link<V>, region: Region) {
        const { assert!(V::IS_HASHED) };
        match &link.node {
            _ if link.hash == Hash::ZERO => self.tokens.push(Token::Empty),
            _ if !self.paths.meet(region.first, region.last) => {
                self.tokens.push(Token::Pruned(link.hash))
            }
            Node::Page(page) => self.cells((page, &page.cells()), 0..CELLS, region),
            Node::Branch(halves) => {
                self.tokens.push(Token::Branch);
                halves.iter().zip(region.halves()).for_each(|(it, half)| self.link(it, half));
            }
        }
    }

    fn cells(&mut self, page: (&Page<V>, &[Cell]), cells: Range<usize>, region: Region) {
        let own = &page.1[cells.clone()];
        let rows: usize = own.iter().map(|cell| cell.rows).sum();
        if rows > 0 && !self.paths.meet(region.first, region.last) {
            self.tokens.push(Token::Pruned(hash_of_cells(own)));
        } else if rows <= 1 || own.len() == 1 {
            self.list(&Vec::from_iter(page.0.rows(cells).map(|row| row.leaf())), region);
        } else {
            self.tokens.push(Token::Branch);
            let middle = cells.start.midpoint(cells.end);
            let halves = [cells.start..middle, middle..cells.end].into_iter().zip(region.halves());
            halves.for_each(|(cells, half)| self.cells(page, cells, half));
        }
    }

    fn list(&mut self, rows: &[Leaf<'_>], region: Region) {
        match rows {
            [] => self.tokens.push(Token::Empty),
            _ if !self.paths.meet(region.first, region.last) => {
                self.tokens.push(Token::Pruned(hash_of(rows, region.depth)));
            }
            [leaf] => {
                self.tokens.extend(leaf.row().map(|row| Token::Leaf(row.key(), row.value())));
                if self.paths.meet(leaf.path, leaf.path) {
                    self.paths.found(leaf.path);
                }
            }
            _ => {
                self.tokens.push(Token::Branch);
                let halves = split(rows, region.depth).into_iter().zip(region.halves());
                halves.for_each(|(rows, half)| self.list(rows, half));
            }
        }
    }
}

/// One node of a [`MapProof`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Token<V> {
    /// A subtree with no rows.
    Empty,
    /// A subtree with one row.
    Leaf(PublicKey, V),
    /// A subtree whose two halves follow.
    Branch,
    /// The hash of a subtree outside the range.
    Pruned(Hash),
}

/// A trie in pre-order, with what lies outside a range pruned away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(deserialize = "V: Deserialize<'de>"))]
pub struct MapProof<V>(
    #[serde(deserialize_with = "bounded::list::<PROOF_TOKENS_MAX, _, _>")] pub Vec<Token<V>>,
);

/// The proof is malformed, hides part of the range, or has another root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a map proof does not match its root")]
pub struct MapProofError;

impl<V: MapValue> MapProof<V> {
    /// The proven value of `key`, or its proven absence.
    pub fn value(&self, root: Hash, key: &PublicKey) -> Result<Option<V>, MapProofError> {
        let path = path_of(key);
        Ok(self.rows(root, path..=path)?.pop().map(|(_, value)| value))
    }

    /// All the rows whose hashed keys are in `paths`.
    pub fn rows(
        &self,
        root: Hash,
        paths: RangeInclusive<Hash>,
    ) -> Result<Vec<(PublicKey, V)>, MapProofError> {
        self.revealed(root, &Run { paths, rows: u32::MAX })
    }

    /// The rows of those `keys` that have one.
    pub fn rows_of<'a>(
        &self,
        root: Hash,
        keys: impl IntoIterator<Item = &'a PublicKey>,
    ) -> Result<Vec<(PublicKey, V)>, MapProofError> {
        self.revealed(root, &paths_of(keys))
    }

    fn revealed(
        &self,
        root: Hash,
        paths: &impl Paths,
    ) -> Result<Vec<(PublicKey, V)>, MapProofError> {
        let (mut tokens, mut rows) = (self.0.iter(), Vec::new());
        let found = Self::rebuild(&mut tokens, Region::ALL, paths, &mut rows);
        (found == Some(root) && tokens.next().is_none()).then_some(rows).ok_or(MapProofError)
    }

    fn rebuild(
        tokens: &mut std::slice::Iter<'_, Token<V>>,
        region: Region,
        paths: &impl Paths,
        rows: &mut Vec<(PublicKey, V)>,
    ) -> Option<Hash> {
        match tokens.next()? {
            Token::Empty => Some(Hash::ZERO),
            Token::Pruned(hash) => (!paths.meet(region.first, region.last)).then_some(*hash),
            Token::Leaf(key, value) => {
                let path = path_of(key);
                if paths.meet(path, path) {
                    rows.push((*key, value.clone()));
                }
                (region.first..=region.last).contains(&path).then(|| leaf_hash(key, value.clone()))
            }
            Token::Branch if region.depth == 256 => None,
            Token::Branch => {
                let [left, right] = region.halves();
                let left = Self::rebuild(tokens, left, paths, rows)?;
                Some(branch_hash(&left, &Self::rebuild(tokens, right, paths, rows)?))
            }
        }
    }
}
