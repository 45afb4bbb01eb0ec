//! What a stream's commits add up to. It follows `docs/spec/protocol.md`, and shares no code with the
//! product's fold.

mod channels;
mod map;
mod moderation;
mod positions;
mod rows;

use std::collections::BTreeMap;

pub use self::positions::Jumps;
use map::MapRoot;
pub use map::text_hash;
pub use moderation::Rules;
use rows::Admission;
pub use rows::{Row, Settings, roster_root};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Rule;
use crate::record::{
    Digest, Fact, Invite, Keys, Names, Profile, Role, Setting, Stated, UserNumber, Values, digest,
    text_digest,
};

/// How long the offer of a place in a circle stands.
const OFFER_S: u32 = 30 * 86_400;

/// A commit that the fold's rules forbid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    SecondJoin,
    BannedJoin,
    DeadInvite,
    /// Someone was put into a circle who did not ask to be.
    NoConsent,
    RepeatedEntry,
    EarlyExpiry,
    /// A user came to have another recovery key, or a signing key that they had replaced.
    StolenKey,
    /// It broke one of the stream's [`Rules`], an invite's pause or rate, or its author's timeout.
    BrokenRule,
    /// A pass admitted someone late, or a second time.
    SpentPass,
    /// In a channel, its author was not in the group by its citation.
    Stranger,
    /// Its citation fell, lies beyond the group-wide stream, or is from before the channel was listed.
    FalseCitation,
}

impl Breach {
    pub fn rule(self) -> Rule {
        match self {
            Self::SecondJoin | Self::RepeatedEntry => Rule::Once,
            Self::BannedJoin
            | Self::DeadInvite
            | Self::SpentPass
            | Self::NoConsent
            | Self::StolenKey => Rule::Private,
            Self::EarlyExpiry => Rule::Timely,
            Self::Stranger => Rule::Private,
            Self::BrokenRule | Self::FalseCitation => Rule::Fold,
        }
    }
}

/// A stream's state.
pub struct State<'a> {
    names: &'a dyn Names,
    pub settings: Settings,
    roster: FxHashMap<UserNumber, Row>,
    /// Who was named at each position in format 3, and where the name and the topic were last set in it.
    named: FxHashMap<u64, UserNumber>,
    texts_at: [Option<u64>; 2],
    bans: FxHashSet<UserNumber>,
    /// Of present and former members, and those that the commit in hand shows.
    keys: FxHashMap<UserNumber, Keys>,
    shown: Option<Keys>,
    invites: BTreeMap<Digest, Admission>,
    times: moderation::Times,
    roster_root: MapRoot,
    bans_root: MapRoot,
    invites_root: MapRoot,
    channels: channels::Channels,
    /// When each ends.
    timeouts: FxHashMap<UserNumber, u32>,
    timeouts_root: MapRoot,
    passes: FxHashSet<(UserNumber, Digest, u32)>,
    /// The users whose rows have changed, for the caller to take.
    pub changed: Vec<UserNumber>,
    /// Each breach so far, with its position.
    pub breaches: Vec<(u64, Breach)>,
}

impl<'a> State<'a> {
    pub fn new(names: &'a dyn Names) -> Self {
        let (settings, roster, bans, invites, changed, breaches) = Default::default();
        let [roster_root, bans_root, invites_root] = Default::default();
        Self {
            names,
            settings,
            roster,
            named: FxHashMap::default(),
            texts_at: [None; 2],
            bans,
            keys: FxHashMap::default(),
            shown: None,
            invites,
            times: Default::default(),
            roster_root,
            bans_root,
            invites_root,
            channels: Default::default(),
            timeouts: Default::default(),
            timeouts_root: Default::default(),
            passes: Default::default(),
            changed,
            breaches,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.roster.is_empty()
    }

    pub fn row(&self, user: UserNumber) -> Option<&Row> {
        self.roster.get(&user)
    }

    pub fn values(&mut self) -> Values {
        Values {
            members: self.roster.len() as u32,
            settings: self.settings.digest(),
            roster: digest(&self.roster_root.root()),
            bans: digest(&self.bans_root.root()),
            invites: digest(&self.invites_root.root()),
            channels: digest(&self.channels.root.root()),
            timeouts: digest(&self.timeouts_root.root()),
            is_previewed: self.settings.rules.previewed,
        }
    }

    /// Applies the commit at `position`, even one that is a breach.
    pub fn apply(&mut self, position: u64, time: u32, fact: &Fact) {
        let place = (position, time);
        match *fact {
            Fact::Create { owner, name, full_history, format, ref profile } => {
                self.settings.format = format;
                self.settings.rules.guarded = format > 2;
                self.set(Setting::Name(name), position);
                self.settings.set(Setting::FullHistory(full_history), position);
                self.admit(owner, Role::Owner, profile, place);
            }
            Fact::BeginChannel { full_history, format, .. } => {
                self.settings.format = format;
                self.settings.set(Setting::FullHistory(full_history), position);
            }
            Fact::Channel(ref change) => self.channels.apply(position, change),
            Fact::Set(setting) => self.set(setting, position),
            Fact::Join { user, invite, ref profile, pass } => {
                if pass
                    .is_some_and(|until| until < time || !self.passes.insert((user, invite, until)))
                {
                    self.breaches.push((position, Breach::SpentPass));
                }
                self.use_invite(invite, false, place);
                self.admit(user, Role::Member, profile, place);
            }
            Fact::Add(user) => {
                let needs_consent = self.settings.format > 1;
                self.breaches.extend(needs_consent.then_some((position, Breach::NoConsent)));
                self.admit(user, Role::Member, &Stated::Blank, place);
            }
            Fact::Offer { maker, user } => {
                let (key, expires) = (self.names.key(user), time.saturating_add(OFFER_S));
                let invite = Invite { key, maker, expires, uses: Some(1), tags: None };
                self.set_invite(Admission::new(invite, position, true));
            }
            Fact::Accept(user) => {
                self.use_invite(digest(&self.names.key(user)), true, place);
                self.admit(user, Role::Member, &Stated::Blank, place);
            }
            Fact::Decline(user) => self.end_offer(user),
            Fact::Remove(user) | Fact::Removal(user) => self.set_row(user, None),
            Fact::Ban(user) => {
                self.set_row(user, None);
                self.set_ban(user, Some(position));
                self.end_offer(user);
            }
            Fact::Unban(user) => self.set_ban(user, None),
            Fact::SetRole(user, role) => {
                let demoted =
                    (role == Role::Member && self.settings.format > 1).then_some(position);
                self.change_row(user, |row| {
                    (row.role, row.demoted) = (role, demoted.or(row.demoted))
                });
            }
            Fact::SetProfile(user, ref stated) => {
                let (profile, naming) =
                    (self.profile(user, stated), self.name(user, stated, position));
                self.change_row(user, |row| (row.profile, row.naming) = (profile, naming));
            }
            Fact::SetName(user, ref stated) => {
                let (name, naming) =
                    (self.profile(user, stated).name, self.name(user, stated, position));
                self.change_row(user, |row| (row.profile.name, row.naming) = (name, naming));
            }
            Fact::SetHome(user, ref stated) => {
                let home = self.profile(user, stated).home;
                self.change_row(user, |row| row.profile.home = home);
            }
            Fact::PassOwnership { from, to } => {
                self.settings.rules.heir = None;
                self.change_row(from, |row| row.role = Role::Moderator);
                self.change_row(to, |row| row.role = Role::Owner);
            }
            Fact::Invite(ref invite) => self.set_invite(Admission::new(**invite, position, false)),
            Fact::PauseInvite(key, is_paused) => {
                self.change_invite(key, |it| Admission { is_paused, ..it })
            }
            Fact::RateInvite(key, per_minute) => {
                self.change_invite(key, |it| Admission { per_minute, ..it })
            }
            Fact::KeepInvite(key, is_lasting) => {
                self.change_invite(key, |it| Admission { is_lasting, ..it })
            }
            Fact::Timeout(user, for_s) => self.time_out(user, time, for_s),
            Fact::Heir(user) => self.settings.rules.heir = user.map(|user| self.names.key(user)),
            Fact::Revoke(invite) => self.remove_invite(invite),
            Fact::Keyed(ref keyed) => {
                self.shown = Some(keyed.0);
                self.apply(position, time, &keyed.1);
            }
            Fact::Certify(user, ref keys) => {
                self.certify(user, **keys, position);
                self.change_row(user, |row| _ = row.profile.home.take_if(|_| keys.1 > 0));
            }
            Fact::CertifyAtHome(user, ref keys) => self.certify(user, **keys, position),
            Fact::Rehome(user, ref named) => {
                let (recovery, home) = **named;
                // A breach, unless it is their own recovery key.
                let number = self.keys.get(&user).map_or(0, |it| it.1);
                self.set_keys(user, Some((recovery, number)), position);
                self.change_row(user, |row| row.profile.home = home);
            }
            Fact::Upgrade => self.upgrade(time),
            Fact::Loss { .. } => {
                (self.settings.format..3).for_each(|_| self.upgrade(time));
                self.settings.seal = None;
            }
            Fact::Close(user) => {
                self.settings.closed = Some((self.names.key(user), time));
                self.end_invites(user, position);
            }
            Fact::Jump(_) => self.settings.jumps.note(position, fact),
            Fact::Seal => self.settings.seal = Some(position),
            Fact::Purge(ref ranges) => {
                ranges
                    .iter()
                    .filter(|it| it.end - it.start == 1)
                    .for_each(|it| self.unname(self.settings.jumps.index(it.start)));
            }
            Fact::Message | Fact::Expire { .. } | Fact::Notice => {}
        }
    }

    fn set(&mut self, setting: Setting, position: u64) {
        self.settings.set(setting, position);
        if let Setting::Name(_) | Setting::Topic(_) = setting {
            let index = usize::from(matches!(setting, Setting::Topic(_)));
            self.texts_at[index] = (self.settings.format > 2).then_some(position);
        }
    }

    fn name(
        &mut self,
        user: UserNumber,
        stated: &Stated,
        position: u64,
    ) -> Option<(u64, [u8; 32])> {
        let Stated::Hashed(hashed) = stated else { return None };
        self.named.insert(position, user);
        Some((position, hashed.0))
    }

    /// A purge of one position takes whatever was set there and is still in use.
    fn unname(&mut self, position: u64) {
        if let Some(user) = self.named.remove(&position) {
            self.change_row(user, |row| _ = row.naming.take_if(|it| it.0 == position));
        }
        self.channels.unname(position);
        let none = text_digest(b"");
        for (at, blank) in
            self.texts_at.into_iter().zip([Setting::Name(none), Setting::Topic(none)])
        {
            if at == Some(position) {
                self.settings.set(blank, position);
            }
        }
    }

    fn profile(&self, user: UserNumber, stated: &Stated) -> Profile {
        match stated {
            Stated::Blank => Profile::default(),
            Stated::Usual => self.names.usual_profile(user),
            Stated::Other(profile) => (**profile).clone(),
            Stated::Hashed(hashed) => Profile { name: String::new(), home: hashed.1 },
        }
    }

    fn admit(&mut self, user: UserNumber, role: Role, stated: &Stated, place: (u64, u32)) {
        let ((joined, joined_at), keys) = (place, self.shown.take());
        self.set_keys(user, keys, joined);
        if self.roster.contains_key(&user) {
            return self.breaches.push((joined, Breach::SecondJoin));
        }
        if self.bans.contains(&user) {
            self.breaches.push((joined, Breach::BannedJoin));
        }
        let (floor, profile) =
            (self.settings.full_since.unwrap_or(joined), self.profile(user, stated));
        let (demoted, naming) = (None, self.name(user, stated, joined));
        self.set_row(
            user,
            Some(Row { role, joined, joined_at, floor, profile, demoted, naming, keys }),
        );
        self.end_offer(user);
    }

    fn set_keys(&mut self, user: UserNumber, keys: Option<Keys>, position: u64) {
        let goes_on = |old: &Keys| keys.map_or(old.1 == 0, |new| new.0 == old.0 && new.1 >= old.1);
        if !self.keys.get(&user).is_none_or(goes_on) {
            self.breaches.push((position, Breach::StolenKey));
        }
        self.keys.extend(keys.map(|keys| (user, keys)));
    }

    /// A later key ends the user's invites, and clears their home.
    fn certify(&mut self, user: UserNumber, keys: Keys, position: u64) {
        self.set_keys(user, Some(keys), position);
        self.change_row(user, |row| row.keys = Some(keys));
        if keys.1 > 0 {
            self.end_invites(user, position);
        }
    }

    fn end_invites(&mut self, user: UserNumber, position: u64) {
        self.change_row(user, |row| row.demoted = Some(position));
        let made = self.invites.values_mut().filter(|one| one.invite.maker == user);
        made.for_each(|one| one.is_orphaned = true);
    }

    fn change_row(&mut self, user: UserNumber, change: impl FnOnce(&mut Row)) {
        if let Some(mut row) = self.roster.get(&user).cloned() {
            change(&mut row);
            self.set_row(user, Some(row));
        }
    }

    fn set_row(&mut self, user: UserNumber, row: Option<Row>) {
        let key = self.names.key(user);
        self.roster_root.set(&key, row.as_ref().map(|row| row.leaf(&key)));
        self.settings.rules.heir.take_if(|heir| *heir == key && row.is_none());
        let may_invite = |row: Option<&Row>| row.is_some_and(|row| row.role >= Role::Moderator);
        if may_invite(self.roster.get(&user)) && !may_invite(row.as_ref()) {
            let made = self.invites.values_mut().filter(|one| one.invite.maker == user);
            made.for_each(|one| one.is_orphaned = true);
        }
        match row {
            Some(row) => self.roster.insert(user, row),
            None => self.roster.remove(&user),
        };
        self.changed.push(user);
    }

    fn set_ban(&mut self, user: UserNumber, position: Option<u64>) {
        let key = self.names.key(user);
        self.bans_root.set(&key, position.map(|position| map::leaf(&key, &position)));
        match position {
            Some(_) => self.bans.insert(user),
            None => self.bans.remove(&user),
        };
    }

    fn time_out(&mut self, user: UserNumber, time: u32, for_s: u32) {
        for (ended, _) in self.timeouts.extract_if(|_, until| *until <= time) {
            self.timeouts_root.set(&self.names.key(ended), None);
        }
        let (key, until) = (self.names.key(user), time + for_s);
        self.timeouts_root.set(&key, Some(map::leaf(&key, &until)));
        self.timeouts.insert(user, until);
    }

    /// From format 2 on, an invite dies with its maker's right to invite, unless it is the group's own.
    fn admits(&self, admission: &Admission, time: u32) -> bool {
        let is_dead = admission.is_orphaned && !admission.is_lasting && self.settings.format > 1;
        time <= admission.invite.expires && !is_dead
    }

    fn use_invite(&mut self, key: Digest, is_offer: bool, (position, time): (u64, u32)) {
        let found = self.invites.get(&key).copied();
        let Some(mut used) = found.filter(|one| one.is_offer == is_offer && self.admits(one, time))
        else {
            return self.breaches.push((position, Breach::DeadInvite));
        };
        match &mut used.invite.uses {
            None => {}
            Some(..=1) => self.remove_invite(key),
            Some(uses) => {
                *uses -= 1;
                self.set_invite(used);
            }
        }
    }

    fn end_offer(&mut self, user: UserNumber) {
        let key = digest(&self.names.key(user));
        if self.invites.get(&key).is_some_and(|one| one.is_offer) {
            self.remove_invite(key);
        }
    }

    /// Invites that admit anyone under the new rules gain their makers, and the others go.
    fn upgrade(&mut self, time: u32) {
        self.settings.format += 1;
        for (key, admission) in self.invites.clone() {
            match self.admits(&admission, time) {
                true => self.set_invite(admission),
                false => self.remove_invite(key),
            }
        }
    }

    fn set_invite(&mut self, admission: Admission) {
        let Invite { key, maker, .. } = admission.invite;
        let maker = (self.settings.format > 1).then(|| self.names.key(maker));
        self.invites_root.set(&key, Some(admission.leaf(maker)));
        self.invites.insert(digest(&key), admission);
    }

    fn change_invite(&mut self, key: Digest, change: impl FnOnce(Admission) -> Admission) {
        if let Some(admission) = self.invites.get(&key) {
            self.set_invite(change(*admission));
        }
    }

    fn remove_invite(&mut self, key: Digest) {
        if let Some(admission) = self.invites.remove(&key) {
            self.invites_root.set(&admission.invite.key, None);
        }
    }
}
