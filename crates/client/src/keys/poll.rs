//! What the user's groups know of their keys. A stolen device may have one that no home has heard of.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use guildhall_protocol::{Blocked, GroupId, Refusal};

use crate::{Client, Error, Group};

/// Groups that are asked at once.
const GROUPS_AT_ONCE: usize = 64;
/// How far an authority is believed that the user's key has moved on. A liar could use the numbers up.
const NUMBERS_BELIEVED: u32 = 1024;
/// The start of 2020.
const FIRST_SECOND: u64 = 1_577_836_800;

#[derive(Default)]
pub(super) struct Poll {
    /// The number of the latest key.
    pub highest: u32,
    pub answering: Vec<Group>,
    pub silent: Vec<(GroupId, Error)>,
}

impl Client {
    /// A key's number that no earlier replacement has had. A wrong clock leaves half of them.
    pub(super) fn number_by_clock(&self) -> u32 {
        self.clock().wall().as_secs().saturating_sub(FIRST_SECOND).min(1 << 31) as u32
    }

    /// Asks `groups`, when the key with the number `known` is the latest so far.
    pub(super) async fn poll(&self, groups: &[Group], known: u32) -> Poll {
        let believed = known.max(self.number_by_clock()).saturating_add(NUMBERS_BELIEVED);
        let mut poll = Poll { highest: known, ..Poll::default() };
        for (group, answer) in groups.iter().zip(each(groups, Group::present_key).await) {
            match answer {
                Err(Error::Refused(Refusal::WrongKey(number))) if number <= believed => {
                    poll.highest = poll.highest.max(number)
                }
                // Only a key that is news counts against a quota.
                Ok(_) | Err(Error::Refused(Refusal::WrongKey(_)) | Error::OverQuota { .. }) => {}
                Err(Error::Blocked { block, .. }) if block.what == Blocked::DeletedGroup => {
                    continue;
                }
                Err(error) => {
                    poll.silent.push((group.id(), error));
                    continue;
                }
            }
            poll.answering.push(group.clone());
        }
        poll
    }
}

pub(super) async fn each<'a, F: Future>(
    groups: &'a [Group],
    call: impl Fn(&'a Group) -> F,
) -> Vec<F::Output> {
    let numbered = |(place, call): (usize, F)| async move { (place, call.await) };
    let calls = Vec::from_iter(groups.iter().map(call).enumerate().map(numbered));
    let ended: BTreeMap<_, _> =
        stream::iter(calls).buffer_unordered(GROUPS_AT_ONCE).collect().await;
    ended.into_values().collect()
}
