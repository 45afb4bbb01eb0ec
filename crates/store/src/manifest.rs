//! The list of packs, and of the dead values in each.
//!
//! Because every dead value is named here, a key has one live copy at most. So packs have no
//! order, removals need no tombstones, and any pack can be rewritten or dropped by itself.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};

use crate::pack::{PackId, Place, Shape};
use crate::{StoreError, envelope};

const MAGIC: &envelope::Magic = b"GHMANIFT";

/// Everything that the store holds, short of the packs' own tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// No pack that was ever listed has this number or a higher one, so a stale copy of a
    /// directory cannot pass for the present one.
    pub next_number: u64,
    /// Each of these has at least one live value.
    pub packs: BTreeMap<PackId, Listing>,
}

/// What the manifest knows of one pack.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub shape: Shape,
    /// The size of the live values, with their checksums.
    pub live_bytes: u32,
    /// Where the replaced and removed values start, in no order.
    pub dead_offsets: Vec<u32>,
}

impl Manifest {
    pub fn encode(&self) -> io::Result<Vec<u8>> {
        envelope::encode(MAGIC, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        envelope::decode(MAGIC, bytes, "the manifest")
    }

    /// Lists a new pack, with all its values live.
    pub fn add(&mut self, id: PackId, shape: Shape) {
        self.next_number = self.next_number.max(id.number() + 1);
        self.packs.insert(
            id,
            Listing { shape, live_bytes: shape.values_bytes, dead_offsets: Vec::new() },
        );
    }

    /// Marks a live value as dead, and drops its pack if it was the last.
    pub fn kill(&mut self, place: Place) {
        let listing = self.packs.get_mut(&place.pack).expect("a live value is in a listed pack");
        listing.live_bytes -= place.stored_bytes();
        listing.dead_offsets.push(place.offset);
        if listing.live_bytes == 0 {
            self.packs.remove(&place.pack);
        }
    }
}
