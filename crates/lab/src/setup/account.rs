//! The checker's account of the starting state. All but its ids follows from the plan, so it is
//! worked out where the run is judged, and no record carries it.

use anyhow::Context;
use guildhall_judge::translate::{Numbering, fact};
use guildhall_protocol::{Content, PublicKey};
use rayon::prelude::*;

use super::Origin;
use super::entries::{Entries, Use};
use crate::keys::Users;
use crate::plan::{GroupNumber, StreamNumber, UserNumber};
use crate::record::{Digest, Fact, Key, Names, Profile, StartingStream};

/// No starting entry names anyone but its author.
struct Author<'a>(Users<'a>, UserNumber);

impl Names for Author<'_> {
    fn key(&self, user: UserNumber) -> Key {
        self.0.key(user)
    }

    fn usual_profile(&self, user: UserNumber) -> Profile {
        self.0.usual_profile(user)
    }
}

impl Numbering for Author<'_> {
    fn number(&mut self, _: &PublicKey) -> UserNumber {
        self.1
    }
}

impl Origin<'_> {
    /// `ids` has, for each stream, those that its builder kept. One with none does not exist yet, or
    /// was built only by machines that were lost.
    pub fn accounts(self, ids: &[Vec<Digest>]) -> anyhow::Result<Vec<StartingStream>> {
        let of_group = |group| {
            let (plan, id) = (self.plan.group(group), self.keys.chain(self.plan, group)?.group());
            let streams = (plan.groupwide..plan.channels.end).chain(plan.hidden.clone());
            let streams = Vec::from_iter(streams.filter(|it| !ids[*it as usize].is_empty()));
            let account = |stream: StreamNumber| {
                let account = account(Entries::new(self, id, stream), &ids[stream as usize]);
                Ok((stream, account.with_context(|| format!("stream {stream}"))?))
            };
            streams.into_par_iter().with_max_len(1).map(account).collect()
        };
        let groups = (0..self.plan.groups.len() as GroupNumber).into_par_iter();
        let found = groups.map(of_group).collect::<anyhow::Result<Vec<Vec<_>>>>()?;
        let mut accounts = vec![StartingStream::default(); ids.len()];
        found.into_iter().flatten().for_each(|(stream, one)| accounts[stream as usize] = one);
        for group in &self.plan.groups {
            let cited = accounts[group.groupwide as usize].length.saturating_sub(1);
            group
                .channels
                .clone()
                .for_each(|it| accounts[it as usize].citations = vec![(0, cited)]);
        }
        Ok(accounts)
    }
}

fn account(entries: Entries, ids: &[Digest]) -> anyhow::Result<StartingStream> {
    let (Entries { origin, outline, .. }, mut ids) = (&entries, ids.iter().copied());
    let mut account = StartingStream::default();
    account.expired = outline.expired.clone();
    entries.each(Use::Account, |entry, time| {
        let position = account.length;
        let fact = entry.map_or(Fact::Seal, |(user, entry)| {
            if let Content::Message { body, .. } = &entry.content
                && !outline.expired.contains(position)
            {
                account.message_bytes += body.len() as u64;
            }
            fact(&mut Author(Users(origin.plan, origin.keys), user), entries.id, Some(&entry))
        });
        let id = if outline.id_will_be_known(position) { ids.next() } else { Some(0) };
        account.push(id.context("its record has too few ids")?, time, fact);
        Ok(())
    })?;
    Ok(account)
}
