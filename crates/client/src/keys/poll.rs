//! What the user's groups know of their keys and homes. A stolen device may have a key, or a home, of
//! which neither this device nor any vault has heard.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use guildhall_protocol::{Blocked, GroupId, PublicKey, Refusal};

use crate::read::open::Opener;
use crate::{Client, Error, Group};

/// Groups that are asked at once.
const GROUPS_AT_ONCE: usize = 64;
/// How far an authority is believed that the user's key has moved on. A liar could use the numbers up.
const NUMBERS_BELIEVED: u32 = 1024;

#[derive(Default)]
pub(super) struct Poll {
    /// The number of the latest key.
    pub highest: u32,
    /// The groups that have answered, and the home that each is known to name.
    pub homes: BTreeMap<GroupId, Option<PublicKey>>,
    pub silent: Vec<(GroupId, Error)>,
}

impl Client {
    /// Asks `groups`, when the key with the number `known` is the latest so far. It takes the phrase.
    pub(super) async fn poll(&self, groups: &[Group], known: u32) -> Poll {
        let mut poll = Poll { highest: known, ..Poll::default() };
        for (group, answer) in groups.iter().zip(each(groups, |it| self.row_in(it, known)).await) {
            match answer {
                Ok((number, home)) => {
                    poll.highest = poll.highest.max(number);
                    poll.homes.insert(group.id(), home.clone().unwrap_or_default());
                    poll.silent.extend(home.err().map(|error| (group.id(), error)));
                }
                Err(Error::Blocked { block, .. }) if block.what == Blocked::DeletedGroup => {}
                Err(error) => poll.silent.push((group.id(), error)),
            }
        }
        poll
    }

    /// The number of the user's key in `group` if that is later than the client's, or else 0, and their home.
    async fn row_in(
        &self,
        group: &Group,
        known: u32,
    ) -> Result<(u32, Result<Option<PublicKey>, Error>), Error> {
        let believed = self.keyring().keys().number..known.saturating_add(NUMBERS_BELIEVED);
        match group.present_key().await {
            Ok(_) => Ok((0, self.home_in(group).await)),
            Err(Error::Refused(Refusal::WrongKey(number @ 1..)))
                if believed.contains(&(number - 1)) =>
            {
                let reader = self.with_keys(self.keyring().replacement(number - 1)?);
                Ok((number, reader.home_in(group).await))
            }
            // Only a key that is news counts against a quota.
            Err(Error::Refused(Refusal::WrongKey(_)) | Error::OverQuota { .. }) => {
                Ok((0, Ok(None)))
            }
            Err(error) => Err(error),
        }
    }

    /// A copy reads it, so that the application misses no news that comes with the answer.
    async fn home_in(&self, group: &Group) -> Result<Option<PublicKey>, Error> {
        // A group that shows no row is no sign of a move.
        let own = self.profile().home;
        match Opener::bare().snapshot(&self.restore(group.state())).await {
            Ok((shown, _)) => {
                Ok(shown.streams().first().map_or(own, |it| it.member().profile.home))
            }
            Err(Error::NotMember | Error::Blocked { .. }) => Ok(own),
            Err(error) => Err(error),
        }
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
