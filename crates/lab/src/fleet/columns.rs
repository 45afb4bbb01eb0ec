//! Compresses a list of like items by storing the same byte of each together.

use std::collections::BTreeMap;
use std::io::{self, Read};

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const LEVEL: i32 = 9;
const EXPANDED_BYTES_MAX: u64 = 1 << 30;
/// Longer items are rare, so columns of them would be too short to compress.
const COLUMNS_MAX: usize = 256;

pub fn compress(bytes: &[u8]) -> io::Result<Vec<u8>> {
    zstd::bulk::compress(bytes, LEVEL)
}

pub fn expand(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut expanded = Vec::new();
    zstd::Decoder::new(bytes)?.take(EXPANDED_BYTES_MAX).read_to_end(&mut expanded)?;
    Ok(expanded)
}

/// Each column is compressed alone, since each has statistics of its own.
#[derive(Serialize, Deserialize)]
pub struct Columns {
    lengths: Vec<u8>,
    /// By the length of the items, or under 0 for all the long ones in a single column.
    tables: BTreeMap<usize, Vec<Vec<u8>>>,
}

/// The table for items of this length, and how many columns it has.
fn table(length: usize) -> (usize, usize) {
    if length <= COLUMNS_MAX { (length, length.max(1)) } else { (0, 1) }
}

impl Columns {
    pub fn new(items: impl IntoIterator<Item = impl Serialize>) -> anyhow::Result<Self> {
        let (mut lengths, mut tables) = (Vec::new(), BTreeMap::new());
        for item in items {
            let bytes = bcs::to_bytes(&item)?;
            let (key, width) = table(bytes.len());
            let columns = tables.entry(key).or_insert_with(|| vec![Vec::new(); width]);
            bytes.iter().enumerate().for_each(|(at, byte)| columns[at % width].push(*byte));
            lengths.push(bytes.len() as u32);
        }
        for column in tables.values_mut().flatten() {
            *column = compress(column)?;
        }
        Ok(Self { lengths: compress(&bcs::to_bytes(&lengths)?)?, tables })
    }

    pub fn items<T: DeserializeOwned>(&self) -> anyhow::Result<Vec<T>> {
        let mut tables = BTreeMap::new();
        for (key, columns) in &self.tables {
            let columns = columns.iter().map(|column| expand(column).map(Vec::into_iter));
            tables.insert(*key, columns.collect::<io::Result<Vec<_>>>()?);
        }
        let item = |length: u32| {
            let (key, width) = table(length as usize);
            let columns = tables.get_mut(&key).context("a table is missing")?;
            let bytes = (0..length as usize).map(|at| columns.get_mut(at % width)?.next());
            Ok(bcs::from_bytes(&bytes.collect::<Option<Vec<_>>>().context("a column is short")?)?)
        };
        bcs::from_bytes::<Vec<u32>>(&expand(&self.lengths)?)?.into_iter().map(item).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_of_any_length_come_back_in_order() {
        let items = Vec::from_iter((0..2_000_u32).map(|item| vec![item; item as usize * 7 % 90]));
        assert_eq!(Columns::new(&items).unwrap().items::<Vec<u32>>().unwrap(), items);
    }
}
