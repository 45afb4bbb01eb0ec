//! The group-wide state as it was at any citation, as far as a channel's commits depend on it.
//!
//! An importer or an auditor reads one stream after another, and so has only the latest state.

use serde::{Deserialize, Serialize};

use crate::{Content, Entry, Keys, Member, PublicKey, Role, Rules, State, StreamId, Time};

/// What has a past.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Member(PublicKey),
    Channel(StreamId),
    Rules,
    Timeout(PublicKey),
}

/// What held of a [`Subject`] until one group-wide commit, and that commit's time. It is kept from
/// the group's first channel on. A first join adds none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded(pub(super) Standing, pub(super) Time);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Standing {
    Member { joined: u64, role: Role, keys: Keys },
    Channel { created: u64, is_archived: bool },
    Rules(Box<Rules>),
    Timeout(Time),
}

impl State {
    fn standing(&self, subject: Subject) -> Option<Standing> {
        Some(match subject {
            Subject::Member(user) => {
                let Member { joined, role, .. } = self.roster.get(&user)?;
                Standing::Member { joined, role, keys: self.keys(&user) }
            }
            Subject::Channel(id) => {
                let row = self.channels.get(id)?;
                Standing::Channel { created: row.created, is_archived: row.is_archived }
            }
            Subject::Rules => Standing::Rules(self.settings.rules.into()),
            Subject::Timeout(user) => Standing::Timeout(self.timeout(&user)),
        })
    }

    /// What held of `subject` after `size` commits, and until when. A member or a channel may have
    /// begun only later.
    pub(super) fn standing_at(&self, subject: Subject, size: u64) -> Option<Superseded> {
        let next = self.channels.past.range((subject, size)..=(subject, u64::MAX)).next();
        next.map(|it| it.1.clone()).or_else(|| Some(Superseded(self.standing(subject)?, Time::MAX)))
    }

    /// Keeps what `entry`, which is allowed, is about to change.
    pub(super) fn keep_past(&mut self, entry: &Entry, position: u64, time: Time) {
        let member = |user| Some(Subject::Member(user));
        let subjects = match entry.content {
            Content::SetRole { user, .. }
            | Content::Certify { user, .. }
            | Content::CertifyAtHome { user, .. } => [member(user), None],
            Content::PassOwnership { user, .. } => [member(user), member(entry.author)],
            Content::Loss { owner: Some(owner), .. } => {
                [member(owner.user), self.roster.highest().and_then(|(former, _)| member(former))]
            }
            Content::Channel(super::ChannelChange::Archive { channel, .. }) => {
                [Some(Subject::Channel(channel)), None]
            }
            Content::Set(crate::Setting::Rule(_)) => [Some(Subject::Rules), None],
            _ => [entry.removes().and_then(member), None],
        };
        subjects.into_iter().flatten().for_each(|it| self.keep_standing(it, position, time));
    }

    /// Keeps what holds of `subject`, which the commit at `position` is about to change.
    pub(crate) fn keep_standing(&mut self, subject: Subject, position: u64, time: Time) {
        if !self.channels.rows.is_empty()
            && let Some(standing) = self.standing(subject)
        {
            self.channels.past.insert((subject, position), Superseded(standing, time));
        }
    }
}
