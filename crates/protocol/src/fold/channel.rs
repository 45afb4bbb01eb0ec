//! Who may write what in a channel.

use super::place::{Citation, Footing, Place};
use super::timeouts;
use crate::limits::DEADLINE_S_MAX;
use crate::refusal::require;
use crate::standing::Standing;
use crate::{
    Content, Counter, Entry, Refusal, Role, Rule, Rules, Setting, State, Subject, Superseded, Time,
};

impl Content {
    /// Whether `stream` can have it, as far as being a channel goes.
    pub(crate) fn may_be_in(&self, stream: crate::StreamId) -> bool {
        !stream.is_channel()
            || self.belongs_in_channel()
            || matches!(self, Self::BeginChannel(_))
            || self.later_kind().is_some()
    }

    fn belongs_in_channel(&self) -> bool {
        use Setting::{Key, KeysOpen, RetentionS, Topic};
        matches!(
            self,
            Self::Message { .. }
                | Self::Retract { .. }
                | Self::Purge { .. }
                | Self::Set(Topic(_) | RetentionS(_) | KeysOpen(_) | Key { .. })
                | Self::Set(Setting::Rule(Rule::ReadOnly(_) | Rule::SlowS(_)))
                | Self::Expire { retention_s: 1.., .. }
                | Self::Seal { .. }
                | Self::Loss { .. }
                | Self::Jump { .. }
                | Self::Missing { .. }
                | Self::Upgrade
        )
    }
}

impl Citation<'_> {
    /// What held of `subject` in `group`. An auditor also refuses a commit that is dated well after
    /// that had ended. A copy does not, since a rescue may have changed clocks.
    fn find(&self, group: &State, subject: Subject, place: &Place<'_>) -> Option<Standing> {
        let Superseded(standing, until) = group.standing_at(subject, self.size)?;
        let latest: Time = until.saturating_add(DEADLINE_S_MAX).max(place.tip.time());
        (place.counter != Counter::Auditor || place.time <= latest).then_some(standing)
    }

    /// Whether the channel was archived. It fails if that was not listed.
    fn is_archived(&self, group: &State, place: &Place<'_>) -> Result<bool, Refusal> {
        match self.find(group, Subject::Channel(place.tip.stream()), place) {
            Some(Standing::Channel { created, is_archived }) if created < self.size => {
                Ok(is_archived)
            }
            _ => Err(Refusal::NoAccess),
        }
    }

    /// The author's role and the group's rules, if the group lets them write `entry` in the channel.
    fn admit(&self, entry: &Entry, place: &Place<'_>) -> Result<(Role, Rules), Refusal> {
        let Some(group) = self.group else { return Ok((Role::Owner, Rules::default())) };
        let member = self.find(group, Subject::Member(entry.author), place);
        let (Some(Standing::Member { joined, role, keys }), Some(Standing::Rules(rules))) =
            (member, self.find(group, Subject::Rules, place))
        else {
            return Err(Refusal::NoAccess);
        };
        require(joined < self.size, Refusal::NoAccess)?;
        require(keys.admit(entry.keys()), Refusal::WrongKey(keys.number))?;
        let is_archived = self.is_archived(group, place)?;
        let Some(Standing::Timeout(until)) =
            self.find(group, Subject::Timeout(entry.author), place)
        else {
            return Err(Refusal::NoAccess);
        };
        timeouts::allow(until, (&entry.content, place.time), || Some(role))?;
        rules.allow_in_circle(&entry.content, || Some(role))?;
        require(!(is_archived && entry.content.adds()), Refusal::Archived)?;
        Ok((role, *rules))
    }
}

impl State {
    /// As [`Self::authorize`], for a channel.
    pub(crate) fn authorize_in_channel(
        &self,
        entry: &Entry,
        place: &Place<'_>,
        citation: Citation<'_>,
    ) -> Result<Footing, Refusal> {
        let content = &entry.content;
        if content.is_by_authority() {
            require(entry.author == place.tenure.key && citation.size > 0, Refusal::NoAccess)?;
            if let Content::BeginChannel(policy) = *content {
                let is_its_own = place.tip.stream().channel_policy() == Some(policy);
                require(is_its_own && place.position == 0, Refusal::Misplaced)?;
                citation.group.map(|group| citation.is_archived(group, place)).transpose()?;
            } else {
                require(place.position > 0 && content.belongs_in_channel(), Refusal::Misplaced)?;
                self.authorize_authority(content, place)?;
            }
            return Ok(Footing { role: None, is_guarded: false });
        }
        let (role, group_rules) = citation.admit(entry, place)?;
        require(place.position > 0, Refusal::NoAccess)?;
        require(content.belongs_in_channel(), Refusal::Misplaced)?;
        require(role >= content.role_needed(self.settings.keys_open), Refusal::NotAllowed)?;
        self.authorize_member(entry, role, place)?;
        Rules { guarded: group_rules.guarded, ..self.settings.rules }.allow(content, role)?;
        Ok(Footing { role: Some(role), is_guarded: group_rules.guarded })
    }
}
