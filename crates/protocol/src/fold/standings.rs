//! Keeps the group-wide state's [past](crate::Superseded), by which a channel's commits are judged.

use crate::standing::Standing;
use crate::{Content, Entry, GroupId, Member, State, Subject, Superseded, Time};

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
            Content::Channel(crate::ChannelChange::Archive { channel, .. }) => {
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

    /// Takes `entry`, which is allowed in the group-wide stream, before it changes anything else.
    pub(crate) fn note_channels(&mut self, entry: &Entry, group: GroupId, at: (u64, Time)) {
        self.keep_past(entry, at.0, at.1);
        if let Some(former) = self.channels.change(entry, group, at.0) {
            self.release(former);
        }
    }
}
