//! Who may write what in the group-wide stream and in a circle.

use super::place::Place;
use crate::index::ascending;
use crate::refusal::require;
use crate::{
    Admission, Class, Content, Entry, Facts, NewOwner, Numbering, Positions, Profile, PublicKey,
    Refusal, Role, Rule, Setting, State, Tenure, Time, Tip,
};

impl State {
    /// Whether `admission`, whose signature holds, lets `user` in at `time`. `told` is what an outsider
    /// is to learn of a refusal that shows the stream.
    pub(crate) fn check_admission(
        &self,
        (user, admission): (PublicKey, Admission),
        time: Time,
        told: impl Fn(Refusal) -> Refusal,
    ) -> Result<(), Refusal> {
        let invite = self.live_invite(&admission.invite, time);
        let invite = invite.filter(|it| !it.is_offer()).ok_or(Refusal::InviteInvalid)?;
        require(self.bans.get(&user).is_none(), told(Refusal::Banned))?;
        self.settings.rules.allow(&admission.join(Profile::default()), Role::Member)?;
        require(!invite.gate.is_paused, told(Refusal::InvitePaused))?;
        let is_used = admission.meter(user).is_some_and(|it| self.meters.is_running(it, time));
        require(!is_used, told(Refusal::PassInvalid))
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

    pub(crate) fn authorize(&self, entry: &Entry, place: &Place<'_>) -> Result<(), Refusal> {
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
