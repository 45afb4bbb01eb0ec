//! Numbers users, groups and streams for the record, as each turns up.

use guildhall_judge::record::{GroupNumber, Key, Names, StreamNumber, UserNumber};
use guildhall_judge::translate::Numbering;
use guildhall_protocol::{GroupId, PublicKey, StreamId};

/// A run has few enough of each to search them in order.
#[derive(Default)]
pub struct Numbers {
    pub users: Vec<PublicKey>,
    pub groups: Vec<GroupId>,
    pub streams: Vec<(GroupId, StreamId)>,
}

fn number<T: Copy + PartialEq>(known: &mut Vec<T>, item: T, name: impl Fn(usize)) -> u32 {
    known.iter().position(|other| *other == item).unwrap_or_else(|| {
        name(known.len());
        known.push(item);
        known.len() - 1
    }) as u32
}

impl Numbers {
    /// Numbers its group-wide stream too.
    pub fn group(&mut self, group: GroupId) -> GroupNumber {
        self.stream(group, group.stream());
        number(&mut self.groups, group, |_| {})
    }

    pub fn stream(&mut self, group: GroupId, stream: StreamId) -> StreamNumber {
        let name = |number| tracing::info!("stream {number} is {stream:.6}");
        number(&mut self.streams, (group, stream), name)
    }
}

impl Names for Numbers {
    fn key(&self, user: UserNumber) -> Key {
        self.users[user as usize].0
    }
}

impl Numbering for Numbers {
    fn number(&mut self, key: &PublicKey) -> UserNumber {
        number(&mut self.users, *key, |_| {})
    }
}
