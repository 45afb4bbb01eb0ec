//! The group's list of channels.

use std::collections::BTreeMap;

use super::map::{self, Hash, MapRoot};
use crate::record::{ChannelFact, Key};

/// The kind of cover that a leaf has.
const STRIPPED: u8 = 1;

#[derive(Clone, Copy)]
struct Row {
    /// Where its name was set, and the name's hash.
    naming: Option<(u64, Hash)>,
    created: u64,
    is_archived: bool,
}

#[derive(Default)]
pub(super) struct Channels {
    rows: BTreeMap<Key, Row>,
    pub root: MapRoot,
}

impl Channels {
    pub fn apply(
        &mut self,
        position: u64,
        &ChannelFact { channel, name, is_archived }: &ChannelFact,
    ) {
        let new = Row { naming: None, created: position, is_archived: false };
        let row = self.rows.get(&channel).copied().unwrap_or(new);
        let row = match is_archived {
            Some(is_archived) => Row { is_archived, ..row },
            None => Row { naming: name.map(|hash| (position, hash)), ..row },
        };
        self.set(channel, row);
    }

    /// Takes the name that was set at `position`, if it is still in use.
    pub fn unname(&mut self, position: u64) {
        let found = self.rows.iter().find(|(_, row)| row.naming.is_some_and(|it| it.0 == position));
        if let Some((&channel, &row)) = found {
            self.set(channel, Row { naming: None, ..row });
        }
    }

    fn set(&mut self, channel: Key, row: Row) {
        let naming = row.naming.map(|(position, hash)| (position, STRIPPED, hash));
        let (name, extensions) = ("", [0u8; 0].as_slice());
        let value = (name, naming, row.created, row.is_archived, extensions);
        self.root.set(&channel, Some(map::leaf(&channel, &value)));
        self.rows.insert(channel, row);
    }
}
