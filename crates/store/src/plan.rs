//! Which values share a pack, and which packs are worth rewriting.

use std::collections::BTreeMap;

use crate::Life;
use crate::manifest::{Listing, Manifest};
use crate::pack::PackId;

/// Small packs are merged once this many are of a like size, and each size class is this many
/// times the next, so a value is copied only a few times on its way into a full pack.
const MERGE_WIDTH: usize = 8;
const SIZE_CLASSES: u32 = 3;
/// One rewrite removes at most this many full packs' worth of files, since commits wait for that.
const REMOVED_PACKS_MAX: u64 = 4;

/// Cuts `items` into runs of at most `limit` in weight. A heavier item is a run by itself.
pub fn runs<T>(mut items: &[T], limit: u32, weight: impl Fn(&T) -> u64) -> Vec<&[T]> {
    let mut runs = Vec::new();
    while !items.is_empty() {
        let mut total = 0;
        let fitting = items.iter().take_while(|item| {
            total += weight(item);
            total <= u64::from(limit)
        });
        let (run, rest) = items.split_at(fitting.count().max(1));
        runs.push(run);
        items = rest;
    }
    runs
}

/// The `wanted` packs that hold a dead value, in groups, each sorted and to be rewritten as one.
pub fn erase(
    manifest: &Manifest,
    pack_bytes: u32,
    wanted: impl Fn(PackId) -> bool,
) -> Vec<Vec<PackId>> {
    groups(manifest, pack_bytes, |id, listing| !listing.dead_offsets.is_empty() && wanted(id))
}

/// Groups like those of `erase`, made of packs that are mostly dead or small.
pub fn tidy(manifest: &Manifest, pack_bytes: u32) -> Vec<Vec<PackId>> {
    let class = |id: PackId, listing: &Listing| {
        let times_smaller = (pack_bytes / 2).checked_div(listing.live_bytes)?;
        let size = times_smaller.checked_ilog(MERGE_WIDTH as u32)?.min(SIZE_CLASSES - 1);
        Some((id.life(), size))
    };
    let mut counts = BTreeMap::new();
    for (&id, listing) in &manifest.packs {
        *counts.entry(class(id, listing)).or_insert(0) += 1;
    }
    let mostly_dead = |listing: &Listing| listing.live_bytes < listing.shape.values_bytes / 2;
    let crowded = |class: Option<_>| class.is_some() && counts[&class] >= MERGE_WIDTH;
    let mut groups = groups(manifest, pack_bytes, |id, listing| {
        mostly_dead(listing) || crowded(class(id, listing))
    });
    groups.retain(|group| group.len() > 1 || mostly_dead(&manifest.packs[&group[0]]));
    groups
}

fn groups(
    manifest: &Manifest,
    pack_bytes: u32,
    chosen: impl Fn(PackId, &Listing) -> bool,
) -> Vec<Vec<PackId>> {
    let weight = |id: &PackId| {
        let listing = &manifest.packs[id];
        u64::from(listing.live_bytes).max(u64::from(listing.shape.values_bytes) / REMOVED_PACKS_MAX)
    };
    let mut groups = Vec::new();
    for life in Life::ALL {
        let packs = manifest
            .packs
            .iter()
            .filter(|(id, listing)| id.life() == life && chosen(**id, listing));
        let packs: Vec<PackId> = packs.map(|(id, _)| *id).collect();
        groups.extend(runs(&packs, pack_bytes, weight).into_iter().map(<[PackId]>::to_vec));
    }
    groups
}
