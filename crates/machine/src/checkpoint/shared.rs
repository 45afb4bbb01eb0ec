//! A checkpoint stores each group by itself. Once loaded, they share what is equal.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{GroupId, PublicKey};
use imbl::OrdMap;

use crate::{Group, HomeRow, Known};

pub struct Shared<'a> {
    directory: &'a OrdMap<GroupId, Arc<Known>>,
    /// The last row of each home.
    homes: BTreeMap<PublicKey, Arc<HomeRow>>,
}

impl<'a> Shared<'a> {
    pub fn new(directory: &'a OrdMap<GroupId, Arc<Known>>) -> Self {
        Self { directory, homes: BTreeMap::new() }
    }

    /// `group`, with the directory's chain and earlier groups' rows in place of its own copies.
    pub fn by(&mut self, mut group: Group) -> Arc<Group> {
        let filed = self.directory.get(&group.id().group).map(|known| &known.chain);
        if let Some(filed) = filed.filter(|it| it.records() == group.tenure.chain.records()) {
            Arc::make_mut(&mut group.tenure).chain = filed.clone();
        }
        for (home, row) in group.homes.rows.iter_mut() {
            match self.homes.get(home).filter(|last| *last == row) {
                Some(last) => *row = last.clone(),
                None => drop(self.homes.insert(*home, row.clone())),
            }
        }
        Arc::new(group)
    }
}
