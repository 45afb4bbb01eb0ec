//! The root of a Merkle map, as `docs/spec/protocol.md` defines it.

use aws_lc_rs::digest::{SHA256, digest};
use serde::Serialize;

use crate::record::Key;

pub type Hash = [u8; 32];

const PATH: u8 = 8;
const LEAF: u8 = 9;
const BRANCH: u8 = 10;
const TEXT: u8 = 82;

fn hash(tag: u8, value: impl Serialize) -> Hash {
    let bytes = bcs::to_bytes(&(tag, value)).expect("rows hold nothing that BCS refuses");
    digest(&SHA256, &bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

pub fn text_hash(salt: &[u8; 16], text: &str) -> Hash {
    hash(TEXT, (salt, text))
}

pub fn leaf(key: &Key, value: &impl Serialize) -> Hash {
    hash(LEAF, (key, value))
}

/// The hashes of a map's rows. A branch is hashed again only when a root is asked for.
#[derive(Default)]
pub enum MapRoot {
    #[default]
    Empty,
    Leaf {
        path: Hash,
        hash: Hash,
    },
    Branch {
        hash: Option<Hash>,
        children: Box<[Self; 2]>,
    },
}

fn side(path: &Hash, depth: usize) -> usize {
    usize::from(path[depth / 8] & (0x80 >> (depth % 8)) != 0)
}

impl MapRoot {
    /// Gives `key` the row with this [`leaf`] hash, or none.
    pub fn set(&mut self, key: &Key, leaf: Option<Hash>) {
        self.set_below(hash(PATH, key), 0, leaf);
    }

    fn set_below(&mut self, path: Hash, depth: usize, leaf: Option<Hash>) {
        if let Self::Leaf { path: other, .. } = *self
            && other != path
        {
            let mut children = Box::<[Self; 2]>::default();
            children[side(&other, depth)] = std::mem::take(self);
            *self = Self::Branch { hash: None, children };
        }
        let Self::Branch { hash, children } = self else {
            return *self = leaf.map_or(Self::Empty, |hash| Self::Leaf { path, hash });
        };
        *hash = None;
        children[side(&path, depth)].set_below(path, depth + 1, leaf);
        if let [Self::Empty, only] | [only, Self::Empty] = &mut **children
            && !matches!(only, Self::Branch { .. })
        {
            *self = std::mem::take(only);
        }
    }

    pub fn root(&mut self) -> Hash {
        match self {
            Self::Empty => [0; 32],
            Self::Leaf { hash, .. } => *hash,
            Self::Branch { hash: known, children } => {
                *known.get_or_insert_with(|| hash(BRANCH, children.each_mut().map(Self::root)))
            }
        }
    }
}
