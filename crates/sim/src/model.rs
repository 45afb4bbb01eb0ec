//! A stream's final history, with what the shared fold makes of it.

use std::collections::BTreeMap;

use guildhall_judge::model::{Knowledge, Stay, StreamModel};
use guildhall_judge::record::StartingStream;
use guildhall_judge::translate;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{GroupId, PublicKey, StreamId};

use crate::numbers::Numbers;

pub struct History {
    pub group: GroupId,
    pub commits: Vec<Commit>,
    purged_by: Vec<Option<u64>>,
    stays: BTreeMap<PublicKey, Vec<Stay>>,
}

pub type Histories = BTreeMap<StreamId, History>;

impl History {
    /// A channel's rests on the group-`wide` one.
    pub fn new(group: GroupId, commits: Vec<Commit>, wide: Option<&Self>) -> Self {
        let (mut numbers, nothing) = (Numbers::default(), StartingStream::default());
        let [slots, wide] = [&commits[..], wide.map_or(&[], |it| &it.commits)]
            .map(|all| Vec::from_iter(all.iter().map(|one| translate::slot(&mut numbers, one))));
        let [mut model, wide] = [&slots, &wide].map(|slots| {
            StreamModel::new(&numbers, &nothing, Some(slots), &[], Knowledge::default())
        });
        model.rest_on(&wide, wide.users());
        let purged_by = (0..model.length()).map(|position| model.purged_by(position)).collect();
        let stays = (0..).zip(&numbers.users).map(|(user, key)| (*key, model.stays(user).into()));
        Self { group, commits, purged_by, stays: stays.collect() }
    }

    pub fn size(&self) -> u64 {
        self.commits.len() as u64
    }

    /// The position of the first purge of the message at `position`.
    pub fn purged_by(&self, position: u64) -> Option<u64> {
        self.purged_by[position as usize]
    }

    pub fn could_read(&self, user: &PublicKey, position: u64) -> bool {
        let mut stays = self.stays.get(user).into_iter().flatten();
        stays.any(|stay| stay.covers(&(position..position + 1)))
    }
}
