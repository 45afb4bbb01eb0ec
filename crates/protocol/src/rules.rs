//! Who may do what in a stream, and how often: the rules that its moderators and its owner set.

use serde::{Deserialize, Serialize};

use crate::limits::PURGE_POSITIONS_MAX;
use crate::refusal::require;
use crate::{Content, Entry, PublicKey, Refusal, Role, Rule, Setting};

/// Part of a stream's [settings](crate::Settings), from format 3 on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// Only moderators post.
    pub read_only: bool,
    /// A plain member waits so long between two messages, and between two changes of their name
    /// or an application key. 0 is off.
    pub slow_s: u32,
    /// Only the group's moderators make circles. Group-wide stream only.
    pub no_circles: bool,
    /// Only the owner sets the retention, or purges much. A stream created in format 3 starts so.
    pub guarded: bool,
    /// Who gets the circle if its owner goes. It lapses when they go, or ownership passes.
    pub heir: Option<PublicKey>,
    /// Nothing is [added](Content::adds) to the group or its circles. Group-wide stream only.
    pub closed: bool,
    /// Only the group's moderators add anything to it or its circles. Group-wide stream only, from format 4 on.
    #[serde(default)]
    pub locked: bool,
    /// Whoever a link would admit is shown a [`crate::Preview`]. Group-wide stream only, from format 4 on.
    #[serde(default)]
    pub previewed: bool,
}

/// The rules of format 3, which are encoded together.
pub(crate) type RulesIn3 = (bool, u32, bool, bool, Option<PublicKey>, bool);

impl Content {
    /// Whether it adds a text, a member, a circle or a way in.
    pub fn adds(&self) -> bool {
        use Setting::{Key, Name, Topic};

        use crate::ChannelChange::{Create, Rename};
        self.names_author()
            || matches!(
                self,
                Self::Message { .. }
                    | Self::Invite { .. }
                    | Self::Offer { .. }
                    | Self::Accept
                    | Self::Channel(Create { .. } | Rename { .. })
                    | Self::Set(Name(_) | Topic(_) | Key { value: Some(_), .. })
            )
    }

    /// Whether a [guarded](Rules::guarded) stream keeps it to the owner.
    pub fn erases_much(&self) -> bool {
        match self {
            Self::Purge { .. } => self.purged_count() > PURGE_POSITIONS_MAX,
            _ => matches!(self, Self::Set(Setting::RetentionS(_))),
        }
    }

    /// How many positions it purges.
    pub fn purged_count(&self) -> u32 {
        let length = |it: &crate::Positions| u32::try_from(it.end.saturating_sub(it.start));
        self.named().iter().map(|it| length(it).unwrap_or(u32::MAX)).fold(0, u32::saturating_add)
    }

    /// The least role that its author needs, if it is of a kind that only members write.
    pub fn role_needed(&self, keys_open: bool) -> Role {
        match self {
            Self::Message { .. } | Self::Leave | Self::Retract { .. } => Role::Member,
            _ if self.changes_profile() => Role::Member,
            Self::Set(Setting::Key { .. }) if keys_open => Role::Member,
            Self::SetRole { .. } | Self::PassOwnership { .. } | Self::KeepInvite { .. } => {
                Role::Owner
            }
            Self::Set(Setting::Rule(
                Rule::Guarded(_) | Rule::Heir(_) | Rule::Closed(_) | Rule::Previewed(_),
            )) => Role::Owner,
            _ => Role::Moderator,
        }
    }
}

impl Rules {
    pub(crate) fn packed(self) -> RulesIn3 {
        (self.read_only, self.slow_s, self.no_circles, self.guarded, self.heir, self.closed)
    }

    pub(crate) fn unpacked(in_3: RulesIn3, locked: bool, previewed: bool) -> Self {
        let (read_only, slow_s, no_circles, guarded, heir, closed) = in_3;
        Self { read_only, slow_s, no_circles, guarded, heir, closed, locked, previewed }
    }

    /// The rules after `entry`, which is allowed.
    pub fn after(mut self, entry: &Entry) -> Self {
        match entry.content {
            Content::Create { .. } => self.guarded = entry.version >= crate::FORMAT_3,
            Content::Set(Setting::Rule(rule)) => match rule {
                Rule::ReadOnly(is_on) => self.read_only = is_on,
                Rule::SlowS(seconds) => self.slow_s = seconds,
                Rule::NoCircles(is_on) => self.no_circles = is_on,
                Rule::Guarded(is_on) => self.guarded = is_on,
                Rule::Heir(user) => self.heir = user,
                Rule::Closed(is_on) => self.closed = is_on,
                Rule::Locked(is_on) => self.locked = is_on,
                Rule::Previewed(is_on) => self.previewed = is_on,
            },
            Content::PassOwnership { .. } => self.heir = None,
            _ => self.heir = self.heir.filter(|heir| entry.removes() != Some(*heir)),
        }
        self
    }

    /// What they say to `content` from an author of `role`, leaving out how often it may come.
    pub fn allow(&self, content: &Content, role: Role) -> Result<(), Refusal> {
        let is_plain_post = role == Role::Member && matches!(content, Content::Message { .. });
        self.allow_adding(content, || Some(role))?;
        require(!(self.read_only && is_plain_post), Refusal::ReadOnly)?;
        require(!(self.guarded && role < Role::Owner && content.erases_much()), Refusal::Guarded)
    }

    /// What a group's own rules say to `content` for a circle, from an author of `role` in the
    /// group. No circle is looked at, so a hidden one and an absent one get the same answer.
    pub fn allow_in_circle(
        &self,
        content: &Content,
        role: impl Fn() -> Option<Role>,
    ) -> Result<(), Refusal> {
        let is_plain_creation =
            matches!(content, Content::Create { .. }) && role() < Some(Role::Moderator);
        self.allow_adding(content, role)?;
        require(!(self.no_circles && is_plain_creation), Refusal::NoCircles)
    }

    /// The rules that hold in all of a group's streams. `role` is in the group.
    fn allow_adding(
        &self,
        content: &Content,
        role: impl Fn() -> Option<Role>,
    ) -> Result<(), Refusal> {
        require(!(self.closed && content.adds()), Refusal::GroupClosed)?;
        require(!(self.locked && content.adds() && role() < Some(Role::Moderator)), Refusal::Locked)
    }

    /// Whether every member may post at any time.
    pub(crate) fn let_all_post(&self) -> bool {
        !self.read_only && !self.closed && !self.locked && self.slow_s == 0
    }
}
