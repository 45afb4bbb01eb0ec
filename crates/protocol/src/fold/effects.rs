//! The second half of the fold: what an entry that is allowed does to a stream's maps.

use crate::limits::OFFER_S;
use crate::{
    Content, Entry, FORMAT_1, FORMAT_2, Invite, InviteTerms, Member, NewOwner, Origin, Profile,
    PublicKey, Role, State, Time,
};

impl Member {
    /// What `entry`, a [`Content::SetRole`] at `position`, does to the row. It does not depend on
    /// the role before, so it can be repeated on a row that shows it already.
    pub fn set_role(&mut self, role: Role, entry: &Entry, position: u64) {
        self.role = role;
        if role == Role::Member && entry.version > FORMAT_1 {
            self.demoted = Some(position);
        }
    }
}

impl Invite {
    /// Whether this offer is no older than `member`'s stay in the group, as far as seconds show.
    pub fn was_offered_since(&self, member: &Member) -> bool {
        self.expires >= member.joined_at.saturating_add(OFFER_S)
    }
}

impl State {
    /// Returns the row of whoever `entry` admits, for the caller to insert.
    pub(crate) fn update_maps(
        &mut self,
        entry: &Entry,
        position: u64,
        time: Time,
    ) -> Option<(PublicKey, Member)> {
        let floor = self.settings.full_since.unwrap_or(position);
        let keys = self.admitted_keys(entry);
        let member = |role, profile: &Profile| Member {
            role,
            joined: position,
            joined_at: time,
            floor,
            profile: profile.clone(),
            demoted: None,
            naming: entry.author_naming(position),
            keys,
            extensions: <_>::default(),
        };
        let origin = |is_offer| {
            (entry.version > FORMAT_1).then_some(Origin { maker: entry.author, position, is_offer })
        };
        let gate = crate::Gate::default();
        if entry.version == FORMAT_1 {
            self.makers.note(entry, position);
        }
        self.meters.forget(time);
        self.count_turns(entry);
        self.note_names(entry, position);
        // A place is offered once: whoever has been in, or is banned, needs a new offer.
        if let Some(user) = entry.ends_offer()
            && self.invites.get(&user).is_some_and(|it| it.is_offer())
        {
            self.invites.remove(&user);
        }
        if let Some(user) = entry.removes() {
            self.roster.remove(&user);
        }
        match &entry.content {
            Content::Create { profile, .. } => {
                return Some((entry.author, member(Role::Owner, profile)));
            }
            Content::Join { invite, profile, .. } => {
                match self.invites.get(invite) {
                    Some(Invite { uses: Some(..=1), .. }) => self.invites.remove(invite),
                    Some(row @ Invite { uses: Some(uses), .. }) => {
                        self.invites.insert(*invite, Invite { uses: Some(uses - 1), ..row });
                    }
                    _ => {}
                }
                return Some((entry.author, member(Role::Member, profile)));
            }
            Content::Add { .. } | Content::Accept => {
                return Some((entry.admits()?, member(Role::Member, &Profile::default())));
            }
            Content::Ban { user } => self.bans.insert(*user, position),
            Content::Unban { user } => self.bans.remove(user),
            Content::SetRole { user, role } => {
                self.roster.update(user, |member| member.set_role(*role, entry, position))
            }
            content if content.changes_profile() => {
                self.roster.update(&entry.author, |member| member.take_on(entry, position));
            }
            &Content::Invite { key, terms: InviteTerms { expires, uses } } => {
                self.invites.insert(
                    key,
                    Invite {
                        expires,
                        uses,
                        origin: origin(false),
                        gate,
                        extensions: <_>::default(),
                    },
                );
            }
            Content::Offer { user } => {
                let expires = time.saturating_add(OFFER_S);
                self.invites.insert(
                    *user,
                    Invite {
                        expires,
                        uses: Some(1),
                        origin: origin(true),
                        gate,
                        extensions: <_>::default(),
                    },
                );
            }
            Content::Upgrade if entry.version == FORMAT_2 => {
                self.invites = std::mem::take(&mut self.makers).upgraded(&self.invites, time);
            }
            Content::Loss { owner, .. } => {
                // Only the invites of format 1 have no origin.
                let makers = std::mem::take(&mut self.makers);
                if self.invites.iter().next().is_some_and(|(_, invite)| invite.origin.is_none()) {
                    self.invites = makers.upgraded(&self.invites, time);
                }
                let NewOwner { user, is_admitted } = (*owner)?;
                let former = self.roster.iter().find(|(_, member)| member.role == Role::Owner);
                let former = former.map_or(user, |(former, _)| former);
                self.roster.update(&former, |member| member.role = Role::Moderator);
                self.roster.update(&user, |member| member.role = Role::Owner);
                self.bans.remove(&user);
                return is_admitted.then(|| (user, member(Role::Owner, &Profile::default())));
            }
            Content::Certify { user, certificate }
            | Content::CertifyAtHome { user, certificate } => {
                self.certify(*user, certificate.keys(*user), &entry.content, position)
            }
            Content::Rehome { user, residence, .. } => {
                self.roster.update(user, |member| member.profile.home = residence.server())
            }
            Content::PauseInvite { key, is_paused } => {
                self.invites.update(key, |invite| invite.gate.is_paused = *is_paused)
            }
            Content::RateInvite { key, per_minute } => {
                self.invites.update(key, |invite| invite.gate.per_minute = *per_minute)
            }
            Content::KeepInvite { key, is_lasting } => {
                self.invites.update(key, |invite| invite.gate.is_lasting = *is_lasting)
            }
            &Content::Timeout { user, for_s } => self.time_out(user, for_s, (position, time)),
            // It ends their invites and offers, as a removal would.
            Content::Close(closing) => {
                self.roster.update(&closing.user, |member| member.demoted = Some(position))
            }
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
