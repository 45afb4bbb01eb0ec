//! Builds a roster from its table, a share of the keys at a time, so that few rows are ever unpacked.

use guildhall_protocol::{
    MapValue, Member, MerkleMap, NameUser, PublicKey, Share, State, path_start,
};
use guildhall_store::StoreError;
use parking_lot::Mutex;

use super::names::Pages;
use super::table::Rows;
use crate::parallel;

/// So many rows are named at once. More would not stay in the cache.
const NAMED_ROWS: usize = 256;

/// What one value of a table has of each share.
pub struct Scattered(Vec<Mutex<Packed>>);

#[derive(Default)]
struct Packed {
    /// Each row's key and then its member, unless it was removed.
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl Scattered {
    pub fn new(shares: &[Share], rows: Rows<PublicKey, Member>) -> Self {
        let count = if rows.is_empty() { 0 } else { shares.len() };
        let mut all = Vec::from_iter((0..count).map(|_| Packed::default()));
        for (user, member) in rows {
            let Packed { bytes, lengths } = &mut all[Share::index(shares, path_start(&user))];
            let start = bytes.len();
            bytes.extend_from_slice(&user.0);
            member.inspect(|it| it.pack(bytes));
            lengths.push((bytes.len() - start) as u32);
        }
        all.iter_mut().for_each(|it| it.bytes.shrink_to_fit());
        Self(all.into_iter().map(Mutex::new).collect())
    }
}

/// Gives `state` the roster that a table's `values` add up to, and its index of names.
pub fn build(
    state: &mut State,
    (shares, values): (&[Share], Vec<Scattered>),
    names: &Pages<'_>,
) -> Result<(), StoreError> {
    let rows = values.iter().flat_map(|it| &it.0).map(|it| it.lock().lengths.len()).sum();
    let share = |index: &usize| -> Result<_, StoreError> {
        let own =
            values.iter().filter_map(|it| Some(std::mem::take(&mut *it.0.get(*index)?.lock())));
        let mut members = latest(own.collect());
        for some in members.chunks_mut(NAMED_ROWS) {
            names.name(some.iter_mut().map(|(_, member)| member))?;
        }
        let named = members.iter().filter_map(|(user, it)| NameUser::of(user, it));
        Ok((Vec::from_iter(named), MerkleMap::from_iter(members)))
    };
    let mut named = Vec::new();
    for built in parallel::map(rows, &Vec::from_iter(0..shares.len()), share) {
        let (own, roster) = built?;
        named.extend(own);
        state.roster.merge(roster);
    }
    parallel::sort(&mut named);
    state.names.index(&named);
    Ok(())
}

/// Each user's last row, unless that is a removal.
fn latest(values: Vec<Packed>) -> Vec<(PublicKey, Member)> {
    let count = values.iter().map(|it| it.lengths.len()).sum();
    let (mut seen, mut members) =
        (hashbrown::HashSet::with_capacity(count), Vec::with_capacity(count));
    for Packed { bytes, lengths } in values.iter().rev() {
        let mut rest = &bytes[..];
        let rows =
            lengths.iter().filter_map(|it| rest.split_off(..*it as usize)?.split_first_chunk());
        let rows = rows.filter(|(user, member)| seen.insert(*user) && !member.is_empty());
        members.extend(rows.map(|(user, member)| (PublicKey(*user), Member::unpack(member))));
    }
    members
}
