//! A manifest, sent as its difference from the one of a refill's last round.
//!
//! Both sides cut a manifest into pieces where its content says, so a change moves only the cuts
//! beside it. The follower names the pieces that it has, and the leader keeps nothing between rounds.

use std::collections::HashMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A piece ends after about 2 KiB.
const CUT_BITS: u32 = 11;
const PIECE_BYTES_MIN: usize = 256;
const PIECE_BYTES_MAX: usize = 16 << 10;
/// The most pieces that are named, in a request of 2 MiB. Later ones are sent again.
const NAMES_MAX: usize = 1 << 16;

pub type Name = [u8; 32];

#[derive(Serialize, Deserialize)]
enum Piece {
    /// By its place among the names.
    Named(u32),
    New(Bytes),
}

fn pieces(manifest: &Bytes) -> impl Iterator<Item = Bytes> {
    let mut rest = manifest.clone();
    std::iter::from_fn(move || {
        // Each byte is shifted out after 64 more.
        let mut rolling = 0_u64;
        let is_cut = |(index, byte): (usize, &u8)| {
            let mixed = (u64::from(*byte) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            rolling = (rolling << 1).wrapping_add(mixed);
            index >= PIECE_BYTES_MIN && rolling.leading_zeros() >= CUT_BITS
        };
        let most = rest.len().min(PIECE_BYTES_MAX);
        let end = rest[..most].iter().enumerate().position(is_cut).unwrap_or(most);
        (end > 0).then(|| rest.split_to(end))
    })
}

fn name(piece: &[u8]) -> Name {
    Sha256::digest(piece).into()
}

pub fn names(earlier: &Bytes) -> Vec<Name> {
    pieces(earlier).take(NAMES_MAX).map(|piece| name(&piece)).collect()
}

/// `manifest`, for a follower that has the pieces of these `names`.
pub fn encode(manifest: &Bytes, names: &[Name]) -> Bytes {
    let places = HashMap::<_, _>::from_iter(names.iter().zip(0..));
    let shorten =
        |piece: Bytes| places.get(&name(&piece)).map_or(Piece::New(piece), |at| Piece::Named(*at));
    let delta = Vec::from_iter(pieces(manifest).map(shorten));
    bcs::to_bytes(&delta).expect("a manifest is far below the encoding's limits").into()
}

pub fn decode(delta: &[u8], earlier: &Bytes) -> Option<Bytes> {
    let (known, mut manifest) = (Vec::from_iter(pieces(earlier)), Vec::new());
    for piece in bcs::from_bytes::<Vec<Piece>>(delta).ok()? {
        manifest.extend_from_slice(match &piece {
            Piece::Named(at) => known.get(*at as usize)?,
            Piece::New(bytes) => bytes,
        });
    }
    Some(manifest.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_changes_to_a_long_manifest_cost_a_few_pieces() {
        let earlier = Bytes::from_iter((0..10_000_u32).flat_map(|row| name(&row.to_le_bytes())));
        let later =
            [&b"head"[..], &earlier[..100_000], b"new", &earlier[100_077..]].concat().into();
        let delta = encode(&later, &names(&earlier));
        assert!(delta.len() < 16 << 10, "{}", delta.len());
        assert_eq!(decode(&delta, &earlier), Some(later));
        assert_eq!(decode(&delta, &Bytes::new()), None);
    }

    #[test]
    fn any_manifest_comes_through_whatever_the_follower_has() {
        let all =
            [vec![], vec![7], vec![0; 100_000], Vec::from_iter((0..=255).cycle().take(50_000))];
        let all = all.map(Bytes::from);
        for (earlier, later) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other)))
        {
            assert_eq!(decode(&encode(later, &names(earlier)), earlier).as_ref(), Some(later));
        }
    }
}
