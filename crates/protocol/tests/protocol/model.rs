//! The fold's table from `docs/spec/protocol.md`, over plain collections and without hashes.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::Refusal::*;
use guildhall_protocol::*;

/// One stream that has been created.
#[derive(Clone, Debug, Default)]
pub struct Model {
    pub circle: bool,
    pub turns: BTreeMap<PublicKey, u32>,
    pub roster: BTreeMap<PublicKey, Member>,
    pub bans: BTreeMap<PublicKey, u64>,
    pub invites: BTreeMap<PublicKey, Invite>,
    pub settings: Settings,
    /// The commits that still hold a name or a topic which can be purged.
    pub texts: BTreeSet<u64>,
    /// Each write by a plain member, whether it is a message, and the wait of its time. Nothing is ever dropped.
    pub posts: Vec<((PublicKey, bool), u32, Time)>,
    /// Each join by an invite with a rate, and when its minute began.
    pub joins: Vec<(PublicKey, Time)>,
    pub timeouts: BTreeMap<PublicKey, Time>,
    /// Each commit's entry and time, and whether history was full after it.
    pub log: Vec<(Entry, Time, bool)>,
}

fn check(holds: bool, refusal: Refusal) -> Result<(), Refusal> {
    holds.then_some(()).ok_or(refusal)
}

fn is_about_own_place(content: &Content) -> bool {
    use Content::*;
    matches!(content, Join { .. } | Accept | Leave | SetProfile(_) | SetName(_) | SetHome(_))
}

impl Model {
    fn full(&self) -> bool {
        self.settings.full_since.is_some()
    }

    /// The floor is found by looking back, as the design words it.
    fn admit(&mut self, user: PublicKey, role: Role, profile: &Profile, joined_at: Time) {
        let joined = self.log.len() as u64;
        let floor = joined - self.log.iter().rev().take_while(|commit| commit.2).count() as u64;
        let member = Member {
            role,
            joined,
            joined_at,
            floor,
            profile: profile.clone(),
            demoted: None,
            naming: None,
            keys: Default::default(),
            extensions: <_>::default(),
        };
        self.end_offer(user);
        self.roster.insert(user, member);
    }

    fn end_offer(&mut self, user: PublicKey) {
        self.invites.retain(|key, invite| *key != user || !invite.is_offer());
    }

    /// Who last made the invite `key`, if nothing since has taken their right away. Found by
    /// looking back, as the rule is worded.
    fn backing(&self, key: PublicKey) -> Option<Origin> {
        let makes = |(entry, ..): &(Entry, Time, bool)| {
            matches!(entry.content,
                Content::Invite { key: made, .. } | Content::Offer { user: made } if made == key)
        };
        let at = self.log.iter().rposition(makes)?;
        let (maker, content) = (self.log[at].0.author, &self.log[at].0.content);
        let loses = |(entry, ..): &(Entry, Time, bool)| match entry.content {
            Content::Leave => entry.author == maker,
            Content::Close(closing) => closing.user == maker,
            Content::Kick { user }
            | Content::Ban { user }
            | Content::Removal { user }
            | Content::SetRole { user, role: Role::Member } => user == maker,
            _ => false,
        };
        let is_offer = matches!(content, Content::Offer { .. });
        let origin = Origin { maker, position: at as u64, is_offer };
        (!self.log[at..].iter().any(loses)).then_some(origin)
    }

    fn check_invite(&self, key: PublicKey, is_offer: bool, time: Time) -> Result<(), Refusal> {
        let invite = self.invites.get(&key).ok_or(InviteInvalid)?;
        let is_backed =
            self.settings.format == 1 || invite.gate.is_lasting || self.backing(key).is_some();
        check(time <= invite.expires && is_backed && invite.is_offer() == is_offer, InviteInvalid)
    }

    pub fn turn(&self, user: PublicKey) -> u32 {
        self.turns.get(&user).copied().unwrap_or(0)
    }

    /// The model after `entry`.
    pub fn after(&self, entry: &Entry, time: Time, tenure: PublicKey) -> Result<Self, Refusal> {
        let is_there = match entry.content {
            Content::Upgrade
            | Content::Offer { .. }
            | Content::Accept
            | Content::Decline
            | Content::Close(_) => entry.version >= 2,
            Content::SetName(_) | Content::SetHome(_) => entry.version >= 3,
            Content::Set(Setting::Rule(_))
            | Content::PauseInvite { .. }
            | Content::RateInvite { .. } => entry.version >= 3,
            Content::Timeout { .. } | Content::KeepInvite { .. } => entry.version >= 4,
            Content::Add { .. } => entry.version == 1,
            _ => true,
        };
        check(is_there && entry.version <= 4, Misplaced)?;
        let is_own = is_about_own_place(&entry.content);
        check(entry.annex.turn.is_some() || !is_own || entry.version < 3, Misplaced)?;
        check(time <= entry.deadline, DeadlinePassed)?;
        check(entry.deadline <= time + 300, DeadlineTooFar)?;
        if let Some(until) = entry.annex.pass {
            check(entry.version == 4 && matches!(entry.content, Content::Join { .. }), Misplaced)?;
            check((entry.deadline..=entry.deadline + 30 * 86_400).contains(&until), PassInvalid)?;
        }
        let (mut next, author) = (self.clone(), entry.author);
        let bare = |profile: &Profile| !self.circle || *profile == Profile::default();
        match &entry.content {
            Content::Create { name, history, profile } => {
                check(self.log.is_empty(), NoAccess)?;
                (next.settings.name, next.settings.format) = (name.clone(), entry.version);
                next.settings.full_since = (*history == Policy::Full).then_some(0);
                next.settings.rules.guarded = entry.version >= 3;
                next.admit(author, Role::Owner, profile, time);
            }
            Content::Join { invite, profile, .. } => {
                check(!self.roster.contains_key(&author), AlreadyMember)?;
                self.check_invite(*invite, false, time)?;
                let terms = next.invites.get_mut(invite).unwrap();
                check(
                    !self.bans.contains_key(&author),
                    if self.circle { InviteInvalid } else { Banned },
                )?;
                check(!self.settings.rules.closed, GroupClosed)?;
                check(!self.settings.rules.locked, Refusal::Locked)?;
                check(
                    !terms.gate.is_paused,
                    if self.circle { InviteInvalid } else { InvitePaused },
                )?;
                let is_same_pass = |(old, ..): &(Entry, Time, bool)| {
                    old.annex.pass.is_some()
                        && (old.author, old.admission()) == (author, entry.admission())
                };
                check(
                    !self.log.iter().any(is_same_pass),
                    if self.circle { InviteInvalid } else { PassInvalid },
                )?;
                check(bare(profile), Misplaced)?;
                terms.uses = terms.uses.map(|uses| uses - 1);
                next.invites.retain(|_, terms| terms.uses != Some(0));
                next.admit(author, Role::Member, profile, time);
            }
            Content::Accept | Content::Decline => {
                check(!self.roster.contains_key(&author), AlreadyMember)?;
                self.check_invite(author, true, time)?;
                next.end_offer(author);
                if entry.content == Content::Accept {
                    next.admit(author, Role::Member, &Profile::default(), time);
                }
            }
            Content::Upgrade => {
                check(author == tenure, NoAccess)?;
                next.settings.format += 1;
                if self.settings.format == 1 {
                    next.invites.retain(|key, invite| {
                        invite.origin = self.backing(*key);
                        invite.origin.is_some() && time <= invite.expires
                    });
                }
            }
            Content::Close(closing) => {
                check(author == tenure, NoAccess)?;
                let is_first = next.settings.closed.replace(*closing).is_none();
                let is_due = match entry.version {
                    ..3 => self.roster.is_empty() && is_first,
                    _ => self.circle && self.roster.keys().all(|user| *user == closing.user),
                };
                check(is_due && closing.time == time, Misplaced)?;
                next.roster
                    .entry(closing.user)
                    .and_modify(|row| row.demoted = Some(self.log.len() as u64));
            }
            Content::Removal { user } => {
                check(author == tenure, NoAccess)?;
                check(self.circle && next.roster.remove(user).is_some(), Misplaced)?;
            }
            Content::Expire { before, retention_s } => {
                check(author == tenure, NoAccess)?;
                let last = self.log.get(..*before as usize).and_then(<[_]>::last);
                let old = last.is_some_and(|commit| commit.1 + retention_s <= time);
                let is_due = old && self.settings.retention_s == Some(*retention_s);
                check(
                    is_due || last.is_some() && *retention_s == 0 && self.roster.is_empty(),
                    Misplaced,
                )?;
            }
            Content::HandoffAborted { .. } => {
                check(author == tenure, NoAccess)?;
                check(!self.circle, Misplaced)?;
            }
            _ => next.by_member(entry, time).and_then(|()| self.check_rules(entry, time))?,
        }
        if entry.version >= 3 && entry.content == Content::Set(Setting::History(Policy::SinceJoin))
        {
            let earliest = u128::from_le_bytes(entry.salt) >> 64;
            check(earliest <= self.log.len() as u128, Misplaced)?;
        }
        let has_waited =
            (entry.version, next.settings.format) == (3, 4) && !entry.content.is_by_authority();
        check(entry.version == next.settings.format || has_waited, Misplaced)?;
        let turn = self.turn(author);
        check(!is_own || entry.annex.turn.is_none_or(|named| named == turn), WrongTurn(turn))?;
        for user in BTreeSet::from_iter(self.roster.keys().chain(next.roster.keys())) {
            let moves = self.roster.contains_key(user) != next.roster.contains_key(user);
            let turn = match entry.version {
                ..3 => u32::from(next.roster.contains_key(user)),
                _ => self.turn(*user) + u32::from(moves || is_own && *user == author),
            };
            next.turns.insert(*user, turn);
        }
        next.count(self, entry, time)?;
        let passes = matches!(entry.content, Content::PassOwnership { .. });
        next.settings.rules.heir.take_if(|heir| passes || !next.roster.contains_key(heir));
        next.follow_texts(entry);
        next.log.push((entry.clone(), time, next.full()));
        Ok(next)
    }

    fn check_rules(&self, entry: &Entry, time: Time) -> Result<(), Refusal> {
        use {Content::*, Setting::*};
        let (rules, role) = (self.settings.rules, self.roster[&entry.author].role);
        let until = self.timeouts.get(&entry.author).copied().unwrap_or(0);
        let open = check(until <= time || role == Role::Owner, TimedOut(until))
            .and(check(!rules.closed, GroupClosed))
            .and(check(!rules.locked || role != Role::Member, Refusal::Locked));
        match entry.content {
            Message { .. } => open.and(check(!rules.read_only || role != Role::Member, ReadOnly)),
            SetName(_)
            | SetProfile(_)
            | Invite { .. }
            | Set(Name(_) | Topic(_) | Key { value: Some(_), .. }) => open,
            Set(RetentionS(_)) => check(!rules.guarded || role == Role::Owner, Guarded),
            _ => Ok(()),
        }
    }

    fn count(&mut self, old: &Self, entry: &Entry, time: Time) -> Result<(), Refusal> {
        let (author, slow_s) = (entry.author, old.settings.rules.slow_s);
        match entry.content {
            Content::Message { .. }
            | Content::SetName(_)
            | Content::SetProfile(_)
            | Content::Set(_)
                if old.roster[&author].role == Role::Member =>
            {
                let author = (author, entry.content.class() == Class::Message);
                self.posts.push((author, slow_s, time));
                let last = old.posts.iter().rfind(|it| (it.0, it.1) == (author, slow_s));
                let wait_s = last.map_or(0, |it| (it.2 + slow_s).saturating_sub(time));
                check(wait_s == 0, SlowMode(wait_s))
            }
            Content::Join { invite, .. } => {
                let Some(most) = old.invites[&invite].gate.per_minute else { return Ok(()) };
                let minute = Vec::from_iter(
                    old.joins.iter().filter(|it| it.0 == invite && time < it.1 + 60),
                );
                let began = minute.first().map_or(time, |it| it.1);
                self.joins.push((invite, began));
                check(
                    minute.len() < most as usize,
                    if self.circle { InviteInvalid } else { InviteBusy(began + 60 - time) },
                )
            }
            _ => Ok(()),
        }
    }

    fn follow_texts(&mut self, entry: &Entry) {
        let (position, covers) = (self.log.len() as u64, &entry.annex.covers);
        let naming = |index: usize| Some(Naming { position, cover: (*covers.get(index)?)? });
        let (namings, row) = (&mut self.settings.namings, self.roster.get_mut(&entry.author));
        match entry.content {
            Content::Create { .. } => (namings[0], row.unwrap().naming) = (naming(0), naming(1)),
            Content::Join { .. } | Content::SetProfile(_) | Content::SetName(_) => {
                row.unwrap().naming = naming(0)
            }
            Content::Set(Setting::Name(_)) => namings[0] = naming(0),
            Content::Set(Setting::Topic(_)) => namings[1] = naming(0),
            _ => {}
        }
        self.texts.extend(covers.iter().flatten().map(|_| position));
        let ranges = match &entry.content {
            Content::Retract { position, .. } => Vec::from_iter(Some(*position..position + 1)),
            Content::Purge { ranges } => ranges.clone(),
            _ => return,
        };
        let Settings { name, topic, namings: [of_name, of_topic], .. } = &mut self.settings;
        let rows = self.roster.values_mut().map(|row| (&mut row.profile.name, &mut row.naming));
        let mut in_use = BTreeSet::new();
        for (text, naming) in rows.chain([(name, of_name), (topic, of_topic)]) {
            if naming.take_if(|it| ranges.contains(&(it.position..it.position + 1))).is_some() {
                text.clear();
            }
            in_use.extend(naming.map(|it| it.position));
        }
        self.texts.retain(|at| in_use.contains(at) || !ranges.iter().any(|it| it.contains(at)));
    }

    fn by_member(&mut self, entry: &Entry, time: Time) -> Result<(), Refusal> {
        let (author, size) = (entry.author, self.log.len() as u64);
        let role = self.roster.get(&author).ok_or(NoAccess)?.role;
        let (moderator, owner) =
            (check(role != Role::Member, NotAllowed), check(role == Role::Owner, NotAllowed));
        let roster = self.roster.clone();
        let origin = |is_offer| {
            (entry.version >= 2).then_some(Origin { maker: author, position: size, is_offer })
        };
        let outranks = |user| check(roster.get(user).ok_or(NoSuchTarget)?.role < role, NotAllowed);
        let mut set_role = |user, role| self.roster.get_mut(user).unwrap().role = role;
        match &entry.content {
            Content::SetRole { user, role } => {
                owner.and(check(*role != Role::Owner, Misplaced)).and(outranks(user))?;
                set_role(user, *role);
                if *role == Role::Member && entry.version >= 2 {
                    self.roster.get_mut(user).unwrap().demoted = Some(size);
                }
            }
            Content::PassOwnership { user, record } => {
                owner.and(check(record.is_none() == self.circle, Misplaced)).and(outranks(user))?;
                set_role(user, Role::Owner);
                set_role(&author, Role::Moderator);
            }
            Content::Add { user } | Content::Offer { user } => {
                moderator.and(check(self.circle, Misplaced))?;
                check(!roster.contains_key(user), AlreadyMember)?;
                check(!self.bans.contains_key(user), Banned)?;
                if matches!(entry.content, Content::Add { .. }) {
                    self.admit(*user, Role::Member, &Profile::default(), time);
                } else {
                    let (expires, origin) = (time + 30 * 86_400, origin(true));
                    self.invites.insert(
                        *user,
                        Invite {
                            expires,
                            uses: Some(1),
                            origin,
                            gate: Gate::default(),
                            extensions: <_>::default(),
                        },
                    );
                }
            }
            Content::Leave => {
                check(self.circle || role != Role::Owner, OwnerMustStay)?;
                self.roster.remove(&author);
            }
            Content::Kick { user } => {
                moderator.and(outranks(user))?;
                self.roster.remove(user);
            }
            Content::Ban { user } => {
                moderator.and(self.roster.remove(user).map_or(Ok(()), |_| outranks(user)))?;
                self.bans.insert(*user, size);
                self.end_offer(*user);
            }
            Content::Unban { user } => {
                moderator.and(check(self.bans.remove(user).is_some(), NoSuchTarget))?
            }
            Content::SetProfile(profile) => {
                check(!self.circle, Misplaced)?;
                self.roster.get_mut(&author).unwrap().profile = profile.clone();
            }
            Content::SetName(name) => {
                check(!self.circle, Misplaced)?;
                self.roster.get_mut(&author).unwrap().profile.name = name.clone();
            }
            Content::SetHome(home) => {
                check(!self.circle, Misplaced)?;
                self.roster.get_mut(&author).unwrap().profile.home = *home;
            }
            Content::Set(setting @ Setting::Key { .. }) if self.settings.keys_open => {
                self.set(setting)?
            }
            Content::Set(Setting::Rule(rule)) => {
                let (rules, wide) = (&mut self.settings.rules, check(!self.circle, Misplaced));
                match *rule {
                    Rule::ReadOnly(is_on) => rules.read_only = moderator.and(Ok(is_on))?,
                    Rule::SlowS(seconds) => rules.slow_s = moderator.and(Ok(seconds))?,
                    Rule::NoCircles(is_on) => {
                        rules.no_circles = moderator.and(wide).and(Ok(is_on))?
                    }
                    Rule::Guarded(is_on) => rules.guarded = owner.and(Ok(is_on))?,
                    Rule::Locked(is_on) => {
                        let is_new = check(self.settings.format >= FORMAT_4, Misplaced);
                        rules.locked = moderator.and(wide).and(is_new).and(Ok(is_on))?
                    }
                    Rule::Previewed(is_on) => {
                        let is_new = check(self.settings.format >= FORMAT_4, Misplaced);
                        rules.previewed = owner.and(wide).and(is_new).and(Ok(is_on))?
                    }
                    Rule::Closed(is_on) => rules.closed = owner.and(wide).and(Ok(is_on))?,
                    Rule::Heir(ref heir) => {
                        owner
                            .and(check(self.circle, Misplaced))
                            .and(heir.as_ref().map_or(Ok(()), outranks))?;
                        rules.heir = *heir;
                    }
                }
            }
            Content::PauseInvite { key, is_paused } => {
                moderator.and(self.gate(key))?.is_paused = *is_paused
            }
            Content::RateInvite { key, per_minute } => {
                moderator.and(check(*per_minute != Some(0), Misplaced))?;
                self.gate(key)?.per_minute = *per_minute;
            }
            Content::KeepInvite { key, is_lasting } => {
                owner.and(check(!self.circle, Misplaced)).and(self.gate(key))?.is_lasting =
                    *is_lasting
            }
            Content::Timeout { user, for_s } => {
                moderator.and(check(!self.circle, Misplaced))?;
                roster.get(user).map_or(Ok(()), |_| outranks(user))?;
                self.timeouts.retain(|_, until| time < *until);
                check(
                    self.timeouts.insert(*user, time + for_s).is_some() || *for_s > 0,
                    NoSuchTarget,
                )?;
            }
            Content::Set(setting) => moderator.and(self.set(setting))?,
            Content::Invite { key, terms } => {
                moderator.and(check(terms.uses != Some(0), Misplaced))?;
                let InviteTerms { expires, uses } = *terms;
                self.invites.insert(
                    *key,
                    Invite {
                        expires,
                        uses,
                        origin: origin(false),
                        gate: Gate::default(),
                        extensions: <_>::default(),
                    },
                );
            }
            Content::Revoke { key } => {
                moderator.and(check(self.invites.remove(key).is_some(), NoSuchTarget))?
            }
            Content::Retract { position, salt_hash } => {
                let own = self.log.get(*position as usize).is_some_and(|(old, ..)| {
                    (matches!(old.content, Content::Message { .. })
                        || self.texts.contains(position))
                        && (old.author, old.salt_hash()) == (author, *salt_hash)
                });
                check(own, NoSuchTarget)?;
            }
            Content::Purge { ranges } => {
                let edges: Vec<_> =
                    ranges.iter().flat_map(|range| [range.start, range.end]).collect();
                let orderly = edges.is_sorted() && !ranges.iter().any(Positions::is_empty);
                moderator.and(check(orderly && !ranges.is_empty(), Misplaced))?;
                check(edges.last() <= Some(&size), NoSuchTarget)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn gate(&mut self, key: &PublicKey) -> Result<&mut Gate, Refusal> {
        Ok(&mut self.invites.get_mut(key).filter(|it| !it.is_offer()).ok_or(NoSuchTarget)?.gate)
    }

    fn set(&mut self, setting: &Setting) -> Result<(), Refusal> {
        let settings = &mut self.settings;
        match setting.clone() {
            Setting::Name(name) => settings.name = name,
            Setting::Topic(topic) => settings.topic = topic,
            Setting::History(Policy::SinceJoin) => settings.full_since = None,
            Setting::History(Policy::Full) => {
                _ = settings.full_since.get_or_insert(self.log.len() as u64)
            }
            Setting::RetentionS(Some(0)) => return Err(Misplaced),
            Setting::RetentionS(seconds) => settings.retention_s = seconds,
            Setting::Rule(_) => unreachable!("a rule has its own checks"),
            Setting::KeysOpen(open) => settings.keys_open = open,
            Setting::Key { name, value: Some(value) } => _ = settings.keys.insert(name, value),
            Setting::Key { name, value: None } => _ = settings.keys.remove(&name),
            Setting::Later(_) => unreachable!("no test draws one"),
        }
        let bytes: usize = settings.keys.iter().map(|(name, value)| name.len() + value.len()).sum();
        check(bytes <= 8192, TooLarge)
    }
}
