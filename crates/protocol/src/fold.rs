//! The fold: who may write what, and what it does to a stream's state.

use serde::{Deserialize, Serialize};

use crate::channel::Citation;
use crate::{
    Admission, Authorship, Class, Content, Counter, Entry, Hash, NewOwner, Numbering, Positions,
    Profile, PublicKey, Refusal, Role, Rule, Setting, Settings, State, Tenure, Time, Tip,
};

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

impl Facts {
    /// For a recent purge that the authority counts as if it were old, since it hits a senior.
    pub fn weighed(self) -> Self {
        Self { time: 0, ..self }
    }

    /// See [`Self::weighed`].
    pub fn is_weighed(self) -> bool {
        self.time == 0
    }
}

/// Where an entry is about to go.
pub(crate) struct Place<'a> {
    /// At `position`, or before it if the slots between were hashed elsewhere.
    pub tip: &'a Tip,
    pub position: u64,
    pub time: Time,
    pub tenure: &'a Tenure,
    pub cited: Option<Facts>,
    pub counter: Counter,
    /// In a channel.
    pub citation: Option<Citation<'a>>,
}

impl Place<'_> {
    /// What the author of `entry` is told of `refusal`. A circle turns a joiner away as an absent one does.
    fn told(&self, entry: &Entry, refusal: Refusal) -> Refusal {
        let is_outside = matches!(entry.content, Content::Join { .. }) && !self.tip.is_group_wide();
        if is_outside { Refusal::InviteInvalid } else { refusal }
    }
}

pub(crate) fn require(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}

impl Content {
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

impl Settings {
    /// Whether `index` follows one of their loss slots, and ascending `ranges` lie before that. Other lists
    /// may come between, if the stream has room for them to be full before the first range.
    pub fn admit_missing(&self, ranges: &[Positions], index: u64) -> bool {
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return false };
        let lists = self.jumps.index_of(first.start) / crate::limits::MISSING_RANGES_MAX as u64;
        let follows = |slot: u64| slot < index && index - slot - 1 <= lists;
        self.losses.iter().any(|lost| last.end <= *lost && follows(self.jumps.index_of(*lost)))
    }
}

impl crate::Member {
    pub(crate) fn has_first_key(&self) -> bool {
        self.keys.number == 0
    }
}

/// The order of succession: by role, and in one role the earliest first.
impl crate::MapValue for crate::Member {
    fn rank(&self) -> u64 {
        // No stream gets that far.
        const POSITIONS: u64 = 1 << 62;
        self.role as u64 * POSITIONS + (POSITIONS - 1).saturating_sub(self.joined)
    }

    fn strip(&mut self) {
        self.naming.iter_mut().for_each(|it| it.cover.strip(&mut self.profile.name));
    }

    fn pack(&self, bytes: &mut Vec<u8>) {
        self.pack_into(bytes);
    }

    fn unpack(bytes: &[u8]) -> Self {
        Self::unpack_from(bytes)
    }
}

impl State {
    /// Applies `entry`, whose signatures hold. A refusal leaves the state as it was.
    pub(crate) fn fold(&mut self, entry: &Entry, place: &Place<'_>) -> Result<(), Refusal> {
        entry.check_form(place.time)?;
        let lent = match place.citation {
            Some(citation) => Some(self.authorize_in_channel(entry, place, citation)?),
            None => self.authorize(entry, place).map(|()| None)?,
        };
        // After the author's rights, or the refusal would tell a stranger that the circle exists.
        let fits = match entry.content {
            Content::Create { .. } | Content::BeginChannel(_) => true,
            Content::Loss { .. } => entry.version == self.settings.format.max(crate::FORMAT_3),
            Content::Missing { .. } | Content::Jump { .. } if entry.version == crate::FORMAT_4 => {
                true
            }
            Content::Upgrade => entry.version == self.settings.format + 1,
            _ if entry.content.is_by_authority() => entry.version == self.settings.format,
            _ => self.settings.takes(entry.version),
        };
        require(fits, Refusal::Misplaced)?;
        if !entry.content.is_by_authority() {
            self.check_key(&entry.author, entry.keys())?;
        }
        if let Some(named) = entry.annex.turn.filter(|_| entry.content.takes_turn()) {
            let turn = self.turn(&entry.author);
            require(named == turn, Refusal::WrongTurn(turn))?;
        }
        let settings = self.settings_after(entry, place.position);
        require(settings.as_ref().is_none_or(Settings::within_limits), Refusal::TooLarge)?;
        self.meter(entry, place.time, place.cited, (place.counter, lent))
            .map_err(|it| place.told(entry, it))?;
        self.note_channels(entry, place.tip.group(), (place.position, place.time));
        if let Some(settings) = settings {
            self.set_settings(settings);
        }
        if let Some((user, member)) = self.update_maps(entry, place.position, place.time) {
            self.roster.insert(user, member);
        }
        Ok(())
    }

    /// Guesses the state after some entries, each with its position, time and cited slot, by
    /// taking them all as allowed.
    /// Runs of new members enter the roster together, which is several times cheaper
    /// than the fold. It vouches for nothing until its roots are found to be the fold's.
    pub fn skim<'a>(
        &mut self,
        group: crate::GroupId,
        entries: impl Iterator<Item = (u64, Time, &'a Entry, Option<Facts>)>,
    ) {
        let mut admitted = Vec::new();
        for (position, time, entry, cited) in entries {
            let _ = self.meter(entry, time, cited, (Counter::Auditor, None));
            if entry.content.class() == Class::Message {
                continue;
            }
            let needs_no_row = matches!(
                entry.content,
                Content::Join { .. } | Content::Add { .. } | Content::Set(_)
            );
            if !needs_no_row {
                self.roster.merge(admitted.drain(..).collect());
            }
            self.note_channels(entry, group, (position, time));
            let settings = self.settings_after(entry, position);
            if let Some(settings) = settings.filter(Settings::within_limits) {
                self.set_settings(settings);
            }
            admitted.extend(self.update_maps(entry, position, time));
        }
        self.roster.merge(admitted.into_iter().collect());
    }

    /// [`Self::fold`] for a message whose form has been checked: while the rules let all
    /// post, any member with no timeout may write one, and it changes nothing.
    pub(crate) fn fold_message(
        &self,
        Authorship { version, author, keys }: Authorship,
    ) -> Result<(), Refusal> {
        let is_current = |row: &crate::Member| match keys.number {
            0 => row.has_first_key(),
            _ => self.keys(&author).admit(keys),
        };
        require(self.roster.get(&author).as_ref().is_some_and(is_current), Refusal::NoAccess)?;
        require(self.settings.takes(version), Refusal::Misplaced)
    }

    fn settings_after(&self, entry: &Entry, position: u64) -> Option<Settings> {
        let settings = self.settings.after(entry, position)?;
        let creates = matches!(entry.content, Content::Create { .. } | Content::BeginChannel(_));
        Some(if creates { Settings { format: entry.version, ..settings } } else { settings })
    }

    /// Who is to own a circle that has members and no owner: the one named, or else the earliest of
    /// the highest role.
    pub fn heir(&self) -> Option<PublicKey> {
        let first = self.roster.highest();
        let (first, _) = first.filter(|(_, member)| member.role != Role::Owner)?;
        Some(self.settings.rules.heir.unwrap_or(first))
    }

    /// The only member of a circle that has been closed in their name. They reach it only while
    /// they are in the group.
    pub fn kept_for(&self) -> Option<PublicKey> {
        let user = self.settings.closed?.user;
        (!self.roster.is_empty() && self.has_nobody_but(&user)).then_some(user)
    }

    fn has_nobody_but(&self, user: &PublicKey) -> bool {
        self.roster.len() == u64::from(self.role(user).is_some())
    }

    /// Whom the loss slot of `tenure` must make the owner of the stream at `tip`, if anyone.
    pub fn new_owner(&self, tip: &Tip, tenure: &Tenure) -> Option<NewOwner> {
        let (user, role) = (tenure.owner, self.role(&tenure.owner));
        (tip.is_group_wide() && role != Some(Role::Owner))
            .then_some(NewOwner { user, is_admitted: role.is_none() })
    }

    /// Whether every position of `range` is that of an earlier commit, with no hole between.
    fn holds(&self, range: Positions, place: &Place<'_>) -> bool {
        range.end <= self.settings.jumps.position(place.tenure, place.position)
            && Numbering::new(&self.settings, place.tenure).survivors(range.clone()).eq([range])
    }

    pub(crate) fn role(&self, user: &PublicKey) -> Option<Role> {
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
                // After a loss the same bytes make the same circle again.
                let Tenure { number, copied, .. } = *place.tenure;
                let is_own = entry
                    .first_tenure()
                    .is_none_or(|it| it == number || it < number && copied.is_some());
                require(is_own, Refusal::StaleChain)?;
                profile_fits(profile)
            }
            &Content::Join { invite, proof, ref profile } => {
                require(self.role(&entry.author).is_none(), Refusal::AlreadyMember)?;
                let joiner = (entry.author, Admission { invite, proof, pass: entry.annex.pass });
                self.check_admission(joiner, place.time, |it| place.told(entry, it))?;
                // Last, or the refusal would tell a stranger that the circle exists.
                profile_fits(profile)
            }
            Content::Accept | Content::Decline => {
                require(self.role(&entry.author).is_none(), Refusal::AlreadyMember)?;
                let offer = self.live_invite(&entry.author, place.time);
                require(offer.is_some_and(|it| it.is_offer()), Refusal::InviteInvalid)
            }
            Content::PassOwnership { user, record: None }
                if entry.author == place.tenure.key && self.role(&entry.author).is_none() =>
            {
                require(!tip.is_group_wide() && self.heir() == Some(*user), Refusal::NoAccess)
            }
            content if content.is_by_authority() => {
                require(entry.author == place.tenure.key && place.position > 0, Refusal::NoAccess)?;
                self.authorize_authority(content, place)
            }
            _ => {
                let role = self.role(&entry.author).ok_or(Refusal::NoAccess)?;
                require(
                    role >= entry.content.role_needed(self.settings.keys_open),
                    Refusal::NotAllowed,
                )?;
                self.authorize_member(entry, role, place)?;
                self.check_timeout(&entry.author, &entry.content, place.time)?;
                self.settings.rules.allow(&entry.content, role)
            }
        }
    }

    pub(crate) fn authorize_member(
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
        let is_link =
            |key| require(self.invites.get(key).is_some_and(|it| !it.is_offer()), NoSuchTarget);
        match &entry.content {
            Content::Add { user } | Content::Offer { user } => {
                require(!group_wide, Misplaced)?;
                require(self.role(user).is_none(), AlreadyMember)?;
                require(self.bans.get(user).is_none(), Banned)
            }
            Content::Channel(_) => {
                require(group_wide, Misplaced)?;
                self.channels.allow(entry, place.tip.group())
            }
            Content::Leave => require(!group_wide || role != Role::Owner, OwnerMustStay),
            Content::Kick { user } => outranks_member(user),
            Content::Ban { user } => outranks(user),
            Content::Unban { user } => require(self.bans.get(user).is_some(), NoSuchTarget),
            Content::SetRole { user, role } => {
                require(*role != Role::Owner, Misplaced)?;
                outranks_member(user)
            }
            content if content.changes_profile() => require(group_wide, Misplaced),
            Content::Set(Setting::RetentionS(seconds)) => require(*seconds != Some(0), Misplaced),
            Content::Invite { terms, .. } => require(terms.uses != Some(0), Misplaced),
            Content::Revoke { key } => require(self.invites.get(key).is_some(), NoSuchTarget),
            Content::PauseInvite { key, .. } => is_link(key),
            Content::KeepInvite { key, .. } => require(group_wide, Misplaced).and(is_link(key)),
            Content::Timeout { user, for_s } => {
                require(group_wide, Misplaced)?;
                outranks(user)?;
                self.allow_timeout(user, *for_s, place.time)
            }
            Content::RateInvite { key, per_minute } => {
                require(*per_minute != Some(0), Misplaced).and(is_link(key))
            }
            Content::Set(Setting::Rule(Rule::NoCircles(_) | Rule::Closed(_))) => {
                require(group_wide, Misplaced)
            }
            Content::Set(Setting::Rule(Rule::Locked(_) | Rule::Previewed(_))) => {
                require(group_wide && self.settings.format >= crate::FORMAT_4, Misplaced)
            }
            Content::Set(Setting::Rule(Rule::Heir(heir))) => {
                require(!group_wide, Misplaced)?;
                heir.as_ref().map_or(Ok(()), outranks_member)
            }
            Content::Set(_) => require(entry.earliest() <= place.position, Misplaced),
            Content::Retract { position, salt_hash } => {
                // One answer for every miss, so that nothing shows of a slot below the floor.
                let author = Entry::author_hash(entry.author, *salt_hash);
                let has_text = self.has_text_at(self.settings.jumps.index_of(*position));
                let own = |facts: Facts| {
                    (facts.class == Class::Message || has_text) && facts.author == author
                };
                let is_held = self.holds(*position..position.saturating_add(1), place);
                require(is_held && place.cited.is_some_and(own), NoSuchTarget)
            }
            Content::Purge { ranges } => {
                require(ascending(ranges), Misplaced)?;
                require(ranges.iter().all(|range| self.holds(range.clone(), place)), NoSuchTarget)
            }
            Content::PassOwnership { user, record } => {
                let named = record.as_ref().map(|record| (record.value.group, record.value.owner));
                require(named == group_wide.then_some((place.tip.group(), *user)), Misplaced)?;
                outranks_member(user)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn authorize_authority(
        &self,
        content: &Content,
        place: &Place<'_>,
    ) -> Result<(), Refusal> {
        let tip = place.tip;
        let fits = match *content {
            Content::Removal { user } => !tip.is_group_wide() && self.role(&user).is_some(),
            Content::Expire { before, retention_s } => {
                let old = |facts: Facts| facts.time.saturating_add(retention_s) <= place.time;
                let is_due =
                    self.settings.retention_s == Some(retention_s) && place.cited.is_some_and(old);
                (is_due || retention_s == 0 && self.roster.is_empty())
                    && before.checked_sub(1).is_some_and(|last| self.holds(last..before, place))
            }
            Content::Seal { position, previous, .. } => {
                [place.position, tip.size()] == [position; 2] && previous == tip.previous()
            }
            Content::Upgrade => true,
            Content::BeginChannel(_) => false,
            Content::Certify { user, ref certificate }
            | Content::CertifyAtHome { user, ref certificate } => {
                self.takes_certificate(user, certificate)
                    && (tip.is_group_wide() || certificate.number > 0)
            }
            Content::Rehome { user, recovery, ref residence } => {
                tip.is_group_wide() && self.takes_residence(user, recovery, residence)
            }
            Content::Home { home, ref contacts } => {
                tip.is_group_wide()
                    && !contacts.is_empty()
                    && contacts.iter().all(|it| it.hint().server == home && it.within_limits())
            }
            Content::Jump { position } => {
                self.settings.jumps.admit(place.tenure, place.position, position)
            }
            Content::Loss { owner, .. } => owner == self.new_owner(tip, place.tenure),
            Content::Missing { ref ranges } => {
                let is_abandoned = tip.is_circle() && self.roster.is_empty();
                (is_abandoned || self.settings.admit_missing(ranges, place.position))
                    && ascending(ranges)
                    && ranges.iter().all(|range| self.holds(range.clone(), place))
            }
            Content::Standby(Some(ref hint)) => tip.is_group_wide() && hint.within_limits(),
            Content::Close(closing) => {
                let is_due = match self.settings.format < crate::FORMAT_3 {
                    true => self.roster.is_empty() && self.settings.closed.is_none(),
                    false => !tip.is_group_wide() && self.has_nobody_but(&closing.user),
                };
                is_due && closing.time == place.time
            }
            _ => tip.is_group_wide(),
        };
        require(fits, Refusal::Misplaced)
    }
}

pub(crate) fn ascending(ranges: &[Positions]) -> bool {
    !ranges.is_empty()
        && ranges.iter().all(|range| range.start < range.end)
        && ranges.windows(2).all(|pair| pair[0].end <= pair[1].start)
}
