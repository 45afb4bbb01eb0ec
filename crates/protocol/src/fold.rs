//! The fold: who may write what, and what it does to a stream's state.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::*;
use crate::{
    Class, Content, Entry, FORMAT_VERSION, Hash, InviteTerms, Member, Policy, Positions, Profile,
    PublicKey, Refusal, Role, Settings, State, Tenure, Time, Tip,
};

/// A change to one of a stream's [`Settings`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    Name(String),
    Topic(String),
    History(Policy),
    RetentionS(Option<u32>),
    KeysOpen(bool),
    /// Sets an application key, or removes it.
    Key {
        name: String,
        value: Option<Bytes>,
    },
}

/// What stays known of a slot after a purge. See [`Content::cites`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// The slot's class.
    pub class: Class,
    /// Its time.
    pub time: Time,
    /// Its author hash.
    pub author: Hash,
}

/// Where an entry is about to go.
pub(crate) struct Place<'a> {
    /// At `position`, or before it if the slots between were hashed elsewhere.
    pub tip: &'a Tip,
    pub position: u64,
    pub time: Time,
    pub tenure: &'a Tenure,
    pub cited: Option<Facts>,
}

fn require(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}

impl Settings {
    /// The settings after `content` at `position`, or `None` if it leaves them alone.
    pub fn after(&self, content: &Content, position: u64) -> Option<Self> {
        let full_since =
            |policy| (policy == Policy::Full).then(|| self.full_since.unwrap_or(position));
        let changed = |change: &dyn Fn(&mut Self)| {
            let mut settings = self.clone();
            change(&mut settings);
            Some(settings)
        };
        match content {
            Content::Create { name, history, .. } => changed(&|settings| {
                settings.name = name.clone();
                settings.full_since = full_since(*history);
            }),
            Content::Seal { .. } => changed(&|settings| settings.seal = Some(position)),
            Content::Set(setting) => changed(&|settings| match setting {
                Setting::Name(name) => settings.name = name.clone(),
                Setting::Topic(topic) => settings.topic = topic.clone(),
                Setting::History(policy) => settings.full_since = full_since(*policy),
                Setting::RetentionS(seconds) => settings.retention_s = *seconds,
                Setting::KeysOpen(open) => settings.keys_open = *open,
                Setting::Key { name, value: Some(value) } => {
                    settings.keys.insert(name.clone(), value.clone());
                }
                Setting::Key { name, value: None } => drop(settings.keys.remove(name)),
            }),
            _ => None,
        }
    }

    pub(crate) fn within_limits(&self) -> bool {
        let keys_bytes: usize =
            self.keys.iter().map(|(name, value)| name.len() + value.len()).sum();
        self.keys.len() <= KEYS_MAX && keys_bytes <= KEYS_BYTES_MAX
    }
}

impl Content {
    /// Checks the limits that do not depend on any state.
    pub fn check_size(&self) -> Result<(), Refusal> {
        let label = |text: &str| text.len() <= LABEL_BYTES_MAX;
        let fits = match self {
            Self::Message { content_type, body } => {
                label(content_type) && body.len() <= MESSAGE_BYTES_MAX
            }
            Self::Create { name, profile, .. } => {
                name.len() <= NAME_BYTES_MAX && label(&profile.name)
            }
            Self::Join { profile, .. } | Self::SetProfile(profile) => label(&profile.name),
            Self::Set(Setting::Name(name)) => name.len() <= NAME_BYTES_MAX,
            Self::Set(Setting::Topic(topic)) => topic.len() <= VALUE_BYTES_MAX,
            Self::Set(Setting::Key { name, value }) => {
                label(name) && value.as_ref().is_none_or(|value| value.len() <= VALUE_BYTES_MAX)
            }
            Self::Purge { ranges } => ranges.len() <= PURGE_RANGES_MAX,
            _ => true,
        };
        require(fits, Refusal::TooLarge)
    }
}

impl Entry {
    /// The checks that come before any look at a stream, so that they reveal nothing about it.
    pub fn check_form(&self, time: Time) -> Result<(), Refusal> {
        require(self.version == FORMAT_VERSION, Refusal::Misplaced)?;
        self.content.check_size()?;
        crate::request::check_deadline(self.deadline, time)
    }
}

impl State {
    /// Applies `entry`, whose signatures hold. A refusal leaves the state as it was.
    pub(crate) fn fold(&mut self, entry: &Entry, place: &Place<'_>) -> Result<(), Refusal> {
        entry.check_form(place.time)?;
        self.authorize(entry, place)?;
        if let Some(settings) = self.settings.after(&entry.content, place.position) {
            require(settings.within_limits(), Refusal::TooLarge)?;
            self.settings = Arc::new(settings);
        }
        if let Some((user, member)) = self.update_maps(entry, place.position, place.time) {
            self.roster.insert(user, member);
        }
        Ok(())
    }

    /// Guesses the state after some entries, each with its position and time, by taking them all
    /// as allowed. Runs of new members enter the roster together, which is several times cheaper
    /// than the fold. It vouches for nothing until its roots are found to be the fold's.
    pub fn skim<'a>(&mut self, entries: impl Iterator<Item = (u64, Time, &'a Entry)>) {
        let mut admitted = Vec::new();
        for (position, time, entry) in entries {
            let settings = self.settings.after(&entry.content, position);
            if let Some(settings) = settings.filter(Settings::within_limits) {
                self.settings = Arc::new(settings);
            }
            let needs_no_row = matches!(
                entry.content,
                Content::Join { .. } | Content::Add { .. } | Content::Set(_)
            );
            if entry.content.class() == Class::State && !needs_no_row {
                self.roster.merge(admitted.drain(..).collect());
            }
            admitted.extend(self.update_maps(entry, position, time));
        }
        self.roster.merge(admitted.into_iter().collect());
    }

    /// [`Self::fold`] for messages whose form has been checked: any member may write one, and it
    /// changes nothing.
    pub(crate) fn fold_messages(&self, authors: &[PublicKey]) -> Result<(), Refusal> {
        require(self.roster.contains_all(authors), Refusal::NoAccess)
    }

    fn role(&self, user: &PublicKey) -> Option<Role> {
        self.roster.get(user).map(|member| member.role)
    }

    fn authorize(&self, entry: &Entry, place: &Place<'_>) -> Result<(), Refusal> {
        let tip = place.tip;
        let profile_fits = |profile: &Profile| {
            require(tip.is_group_wide() || *profile == Profile::default(), Refusal::Misplaced)
        };
        match &entry.content {
            Content::Create { profile, .. } => {
                let entitled = match tip.is_group_wide() {
                    true => entry.author == place.tenure.owner,
                    false => entry.circle(tip.group()) == tip.stream(),
                };
                require(entitled && place.position == 0, Refusal::NoAccess)?;
                profile_fits(profile)
            }
            Content::Join { invite, profile, .. } => {
                require(self.role(&entry.author).is_none(), Refusal::AlreadyMember)?;
                let terms = self.invites.get(invite);
                require(
                    terms.is_some_and(|terms| place.time <= terms.expires),
                    Refusal::InviteInvalid,
                )?;
                let banned =
                    if tip.is_group_wide() { Refusal::Banned } else { Refusal::InviteInvalid };
                require(self.bans.get(&entry.author).is_none(), banned)?;
                // Last, or the refusal would tell a stranger that the circle exists.
                profile_fits(profile)
            }
            content if content.is_by_authority() => {
                require(entry.author == place.tenure.key && place.position > 0, Refusal::NoAccess)?;
                self.authorize_authority(content, place)
            }
            _ => {
                let role = self.role(&entry.author).ok_or(Refusal::NoAccess)?;
                require(role >= self.role_needed(&entry.content), Refusal::NotAllowed)?;
                self.authorize_member(entry, role, place)
            }
        }
    }

    fn role_needed(&self, content: &Content) -> Role {
        match content {
            Content::Message { .. }
            | Content::Leave
            | Content::SetProfile(_)
            | Content::Retract { .. } => Role::Member,
            Content::Set(Setting::Key { .. }) if self.settings.keys_open => Role::Member,
            Content::SetRole { .. } | Content::PassOwnership { .. } => Role::Owner,
            _ => Role::Moderator,
        }
    }

    fn authorize_member(
        &self,
        entry: &Entry,
        role: Role,
        place: &Place<'_>,
    ) -> Result<(), Refusal> {
        use Refusal::*;
        let group_wide = place.tip.is_group_wide();
        let outranks = |user| require(self.role(user) < Some(role), NotAllowed);
        let outranks_member = |user| {
            require(self.role(user).is_some(), NoSuchTarget)?;
            outranks(user)
        };
        match &entry.content {
            Content::Add { user } => {
                require(!group_wide, Misplaced)?;
                require(self.role(user).is_none(), AlreadyMember)?;
                require(self.bans.get(user).is_none(), Banned)
            }
            Content::Leave => require(!group_wide || role != Role::Owner, OwnerMustStay),
            Content::Kick { user } => outranks_member(user),
            Content::Ban { user } => outranks(user),
            Content::Unban { user } => require(self.bans.get(user).is_some(), NoSuchTarget),
            Content::SetRole { user, role } => {
                require(*role != Role::Owner, Misplaced)?;
                outranks_member(user)
            }
            Content::SetProfile(_) => require(group_wide, Misplaced),
            Content::Set(Setting::RetentionS(seconds)) => require(*seconds != Some(0), Misplaced),
            Content::Invite { terms, .. } => require(terms.uses != Some(0), Misplaced),
            Content::Revoke { key } => require(self.invites.get(key).is_some(), NoSuchTarget),
            Content::Retract { position, salt_hash } => {
                // One answer for every miss, so that nothing shows of a slot below the floor.
                let author = Entry::author_hash(entry.author, *salt_hash);
                let own = |facts: Facts| facts.class == Class::Message && facts.author == author;
                require(*position < place.position && place.cited.is_some_and(own), NoSuchTarget)
            }
            Content::Purge { ranges } => {
                require(ascending(ranges), Misplaced)?;
                require(ranges.iter().all(|range| range.end <= place.position), NoSuchTarget)
            }
            Content::PassOwnership { user, record } => {
                let named = record.as_ref().map(|record| (record.value.group, record.value.owner));
                require(named == group_wide.then_some((place.tip.group(), *user)), Misplaced)?;
                outranks_member(user)
            }
            _ => Ok(()),
        }
    }

    fn authorize_authority(&self, content: &Content, place: &Place<'_>) -> Result<(), Refusal> {
        let tip = place.tip;
        let fits = match *content {
            Content::Removal { user } => !tip.is_group_wide() && self.role(&user).is_some(),
            Content::Expire { before, retention_s } => {
                let old = |facts: Facts| facts.time.saturating_add(retention_s) <= place.time;
                self.settings.retention_s == Some(retention_s)
                    && (1..=place.position).contains(&before)
                    && place.cited.is_some_and(old)
            }
            Content::Seal { position, previous, .. } => {
                [place.position, tip.size()] == [position; 2] && previous == tip.previous()
            }
            _ => tip.is_group_wide(),
        };
        require(fits, Refusal::Misplaced)
    }

    /// Returns the row of whoever `entry` admits, for the caller to insert.
    fn update_maps(
        &mut self,
        entry: &Entry,
        position: u64,
        time: Time,
    ) -> Option<(PublicKey, Member)> {
        let floor = self.settings.full_since.unwrap_or(position);
        let member = |role, profile: &Profile| Member {
            role,
            joined: position,
            joined_at: time,
            floor,
            profile: profile.clone(),
        };
        if let Some(user) = entry.removes() {
            self.roster.remove(&user);
        }
        match &entry.content {
            Content::Create { profile, .. } => {
                return Some((entry.author, member(Role::Owner, profile)));
            }
            Content::Join { invite, profile, .. } => {
                match self.invites.get(invite).copied() {
                    Some(InviteTerms { uses: Some(..=1), .. }) => self.invites.remove(invite),
                    Some(InviteTerms { uses: Some(uses), expires }) => {
                        self.invites.insert(*invite, InviteTerms { uses: Some(uses - 1), expires });
                    }
                    _ => {}
                }
                return Some((entry.author, member(Role::Member, profile)));
            }
            Content::Add { user } => {
                return Some((*user, member(Role::Member, &Profile::default())));
            }
            Content::Ban { user } => self.bans.insert(*user, position),
            Content::Unban { user } => self.bans.remove(user),
            Content::SetRole { user, role } => {
                self.roster.update(user, |member| member.role = *role)
            }
            Content::SetProfile(profile) => {
                self.roster.update(&entry.author, |member| member.profile = profile.clone());
            }
            Content::Invite { key, terms } => self.invites.insert(*key, *terms),
            Content::Revoke { key } => self.invites.remove(key),
            Content::PassOwnership { user, .. } => {
                self.roster.update(&entry.author, |member| member.role = Role::Moderator);
                self.roster.update(user, |member| member.role = Role::Owner);
            }
            _ => {}
        }
        None
    }
}

pub(crate) fn ascending(ranges: &[Positions]) -> bool {
    !ranges.is_empty()
        && ranges.iter().all(|range| range.start < range.end)
        && ranges.windows(2).all(|pair| pair[0].end <= pair[1].start)
}
