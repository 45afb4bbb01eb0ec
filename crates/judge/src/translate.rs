//! Turns the product's types into the record's, without judging them.

use guildhall_protocol::verify::{Commit, Receipt, VerifiedStream};
use guildhall_protocol::{
    self as protocol, ChannelChange, Content, Cover, Entry, GroupId, Member, Policy, PublicKey,
    RootChange, Rule, StreamId, TailMode,
};

use crate::fold::{self, Row};
use crate::record::{self, *};

/// Gives users their numbers.
pub trait Numbering: Names {
    fn number(&mut self, key: &PublicKey) -> UserNumber;
}

fn text(text: impl AsRef<[u8]>) -> u64 {
    text_digest(text.as_ref())
}

fn role(role: protocol::Role) -> Role {
    match role {
        protocol::Role::Member => Role::Member,
        protocol::Role::Moderator => Role::Moderator,
        protocol::Role::Owner => Role::Owner,
    }
}

pub fn profile(protocol::Profile { name, home }: &protocol::Profile) -> Profile {
    Profile { name: name.clone(), home: home.map(|home| home.0) }
}

/// The hash of a text that has a cover, which is the same once it is stripped.
fn hashed(given: &str, cover: Option<Cover>) -> Option<[u8; 32]> {
    cover.map(|cover| match cover {
        Cover::Salt(salt) => fold::text_hash(&salt, given),
        Cover::Hash(hash) => hash.0,
    })
}

fn covered(given: &str, cover: Option<Cover>) -> u64 {
    hashed(given, cover).map_or_else(|| text(given), text)
}

fn stated(
    names: &impl Names,
    user: UserNumber,
    given: &protocol::Profile,
    cover: Option<Cover>,
) -> Stated {
    match (profile(given), hashed(&given.name, cover)) {
        (given, Some(hash)) => Stated::Hashed((hash, given.home).into()),
        (given, _) if given == Profile::default() => Stated::Blank,
        (given, _) if given == names.usual_profile(user) => Stated::Usual,
        (given, _) => Stated::Other(given.into()),
    }
}

fn set(users: &mut impl Numbering, setting: &protocol::Setting, cover: Option<Cover>) -> Fact {
    Fact::Set(match setting {
        protocol::Setting::Name(name) => Setting::Name(covered(name, cover)),
        protocol::Setting::Topic(topic) => Setting::Topic(covered(topic, cover)),
        protocol::Setting::History(policy) => Setting::FullHistory(*policy == Policy::Full),
        protocol::Setting::RetentionS(seconds) => Setting::RetentionS(*seconds),
        protocol::Setting::KeysOpen(open) => Setting::KeysOpen(*open),
        protocol::Setting::Key { name, value } => {
            Setting::Key { name: text(name), value: value.as_ref().map(text) }
        }
        protocol::Setting::Later(_) => return Fact::Notice,
        protocol::Setting::Rule(rule) => match *rule {
            Rule::ReadOnly(is_on) => Setting::ReadOnly(is_on),
            Rule::SlowS(seconds) => Setting::SlowS(seconds),
            Rule::NoCircles(is_on) => Setting::NoCircles(is_on),
            Rule::Guarded(is_on) => Setting::Guarded(is_on),
            Rule::Closed(is_on) => Setting::Closed(is_on),
            Rule::Locked(is_on) => Setting::Locked(is_on),
            Rule::Previewed(is_on) => Setting::Previewed(is_on),
            Rule::Heir(user) => return Fact::Heir(user.map(|user| users.number(&user))),
        },
    })
}

/// What an entry does. Only a message can be withheld, so a missing entry was one.
pub fn fact(users: &mut impl Numbering, stream: StreamId, entry: Option<&Entry>) -> Fact {
    let fact = content_fact(users, stream, entry);
    match entry.filter(|it| it.admits().is_some()).and_then(|it| keys(it.keys())) {
        Some(keys) => Fact::Keyed((keys, fact).into()),
        None => fact,
    }
}

fn keys(keys: protocol::Keys) -> Option<Keys> {
    Some((keys.recovery?.0, keys.number))
}

fn content_fact(users: &mut impl Numbering, stream: StreamId, entry: Option<&Entry>) -> Fact {
    let Some(entry @ Entry { author, content, version, annex, .. }) = entry else {
        return Fact::Message;
    };
    let [first, last] = [annex.covers.first(), annex.covers.last()].map(|it| it.copied().flatten());
    match content {
        Content::Message { .. } => Fact::Message,
        Content::Create { name, history, profile } => {
            let (owner, full_history) = (users.number(author), *history == Policy::Full);
            let profile = stated(users, owner, profile, last);
            Fact::Create {
                owner,
                name: covered(name, first),
                full_history,
                format: *version,
                profile,
            }
        }
        Content::Join { invite, profile, .. } => {
            let user = users.number(author);
            Fact::Join {
                user,
                invite: digest(&invite.0),
                pass: annex.pass,
                profile: stated(users, user, profile, last),
            }
        }
        Content::Add { user } => Fact::Add(users.number(user)),
        Content::Offer { user } => {
            Fact::Offer { maker: users.number(author), user: users.number(user) }
        }
        Content::Accept => Fact::Accept(users.number(author)),
        Content::Decline => Fact::Decline(users.number(author)),
        Content::Leave => Fact::Remove(users.number(author)),
        Content::Kick { user } => Fact::Remove(users.number(user)),
        Content::Removal { user } => Fact::Removal(users.number(user)),
        Content::Ban { user } => Fact::Ban(users.number(user)),
        Content::Unban { user } => Fact::Unban(users.number(user)),
        Content::SetRole { user, role: given } => Fact::SetRole(users.number(user), role(*given)),
        Content::SetProfile(profile) => {
            let user = users.number(author);
            Fact::SetProfile(user, stated(users, user, profile, last))
        }
        Content::SetName(name) => {
            let (user, profile) = (
                users.number(author),
                guildhall_protocol::Profile { name: name.clone(), home: None },
            );
            Fact::SetName(user, stated(users, user, &profile, last))
        }
        &Content::SetHome(home) => {
            let (user, profile) =
                (users.number(author), guildhall_protocol::Profile { name: String::new(), home });
            Fact::SetHome(user, stated(users, user, &profile, last))
        }
        Content::PassOwnership { user, .. } => {
            Fact::PassOwnership { from: users.number(author), to: users.number(user) }
        }
        Content::Set(given) => set(users, given, first),
        Content::PauseInvite { key, is_paused } => Fact::PauseInvite(digest(&key.0), *is_paused),
        Content::RateInvite { key, per_minute } => Fact::RateInvite(digest(&key.0), *per_minute),
        Content::KeepInvite { key, is_lasting } => Fact::KeepInvite(digest(&key.0), *is_lasting),
        Content::Timeout { user, for_s } => Fact::Timeout(users.number(user), *for_s),
        Content::Invite { key, terms } => {
            let tie = entry.tie().filter(|_| entry.version >= protocol::FORMAT_4);
            let tags = tie.map(|first| [protocol::invite_tag(key), first]);
            let (key, maker) = (key.0, users.number(author));
            Fact::Invite(
                Invite { key, maker, expires: terms.expires, uses: terms.uses, tags }.into(),
            )
        }
        Content::Revoke { key } => Fact::Revoke(digest(&key.0)),
        Content::Retract { .. } | Content::Purge { .. } | Content::Missing { .. } => {
            Fact::Purge(content.named().into())
        }
        Content::Expire { before, .. } => Fact::Expire { before: *before },
        content @ (Content::Certify { user, certificate }
        | Content::CertifyAtHome { user, certificate }) => {
            let recovery = protocol::recovery_id(*user, certificate.recovery);
            let keeps_home = matches!(content, Content::CertifyAtHome { .. });
            let fact = if keeps_home { Fact::CertifyAtHome } else { Fact::Certify };
            fact(users.number(user), (recovery.0, certificate.number).into())
        }
        Content::Channel(change) => {
            let (name, is_archived) = match change {
                ChannelChange::Create { name, .. } | ChannelChange::Rename { name, .. } => {
                    (hashed(name, first), None)
                }
                ChannelChange::Archive { is_archived, .. } => (None, Some(*is_archived)),
            };
            let channel = entry.channel(GroupId(stream.0)).unwrap_or(StreamId::ZERO).0;
            Fact::Channel(ChannelFact { channel, name, is_archived }.into())
        }
        Content::BeginChannel(history) => Fact::BeginChannel {
            channel: stream.0.into(),
            full_history: *history == Policy::Full,
            format: *version,
        },
        Content::Rehome { user, recovery, residence } => {
            let (recovery, home) = (protocol::recovery_id(*user, *recovery), residence.server());
            Fact::Rehome(users.number(user), (recovery.0, home.map(|it| it.0)).into())
        }
        Content::Upgrade => Fact::Upgrade,
        Content::Close(closing) => Fact::Close(users.number(&closing.user)),
        Content::Seal { .. } => Fact::Seal,
        Content::Jump { position } => Fact::Jump(*position),
        &Content::Loss { tenure, first_lost, .. } => Fact::Loss { tenure, first_lost },
        Content::HandoffAborted { .. }
        | Content::Home { .. }
        | Content::Standby(_)
        | Content::Later(_) => Fact::Notice,
    }
}

pub fn slot(users: &mut impl Numbering, commit: &Commit) -> Slot {
    let (header, fact) = (commit.header(), fact(users, commit.header().stream, commit.entry()));
    let is_ruled = matches!(
        fact,
        Fact::Message
            | Fact::Purge(_)
            | Fact::Set(_)
            | Fact::SetName(..)
            | Fact::SetHome(..)
            | Fact::SetProfile(..)
            | Fact::Remove(_)
            | Fact::Ban(_)
            | Fact::Timeout(..)
            | Fact::KeepInvite(..)
    );
    Slot {
        id: digest(&commit.id().0),
        entry: long_digest(&header.entry.0),
        time: header.time,
        author: commit
            .entry()
            .filter(|it| is_ruled && !it.content.is_by_authority())
            .map(|entry| users.number(&entry.author)),
        fact,
        cited: cited(commit.slot()),
    }
}

/// See [`Slot::cited`].
pub fn cited(slot: &protocol::Slot) -> Option<u64> {
    slot.changes().iter().find_map(|change| match change {
        RootChange::Citation(size) => size.checked_sub(1),
        _ => None,
    })
}

pub fn receipt(receipt: &Receipt) -> record::Receipt {
    let (position, tenure) = (receipt.header().position, receipt.header().tenure);
    record::Receipt { position, id: digest(&receipt.id().0), tenure }
}

pub fn mode(mode: TailMode) -> Mode {
    match mode {
        TailMode::Full => Mode::Full,
        TailMode::Messages => Mode::Messages,
        TailMode::Heads => Mode::Heads,
    }
}

fn row(member: &Member) -> Row {
    let Member {
        role: given, joined, joined_at, floor, profile: ref stated, demoted, naming, ..
    } = *member;
    let naming = naming.and_then(|it| Some((it.position, hashed(&stated.name, Some(it.cover))?)));
    let name = if naming.is_some() { String::new() } else { stated.name.clone() };
    Row {
        role: role(given),
        joined,
        joined_at,
        floor,
        profile: Profile { name, ..profile(stated) },
        demoted,
        naming,
        keys: keys(member.keys),
    }
}

/// The root of a roster with these rows.
pub fn roster<'a>(rows: impl IntoIterator<Item = (&'a PublicKey, &'a Member)>) -> Digest {
    fold::roster_root(rows.into_iter().map(|(key, member)| (key.0, row(member))))
}

fn settings(settings: &protocol::Settings) -> fold::Settings {
    let protocol::Settings {
        ref name,
        ref topic,
        full_since,
        retention_s,
        keys_open,
        ref keys,
        seal,
        format,
        closed,
        losses: _,
        ref jumps,
        extensions: _,
        namings,
        rules:
            protocol::Rules {
                read_only,
                slow_s,
                no_circles,
                guarded,
                heir,
                closed: is_closed,
                locked,
                previewed,
            },
    } = *settings;
    let keys = keys.iter().map(|(name, value)| (text(name), text(value))).collect();
    let [of_name, of_topic] = namings.map(|naming| naming.map(|it| it.cover));
    let (name, topic) = (covered(name, of_name), covered(topic, of_topic));
    let closed = closed.map(|closing| (closing.user.0, closing.time));
    let heir = heir.map(|user| user.0);
    let rules = fold::Rules {
        read_only,
        slow_s,
        no_circles,
        guarded,
        heir,
        closed: is_closed,
        locked,
        previewed,
    };
    fold::Settings {
        name,
        topic,
        full_since,
        retention_s,
        keys_open,
        keys,
        seal,
        format,
        closed,
        rules,
        jumps: fold::Jumps(jumps.iter().map(|it| (it.index, it.position)).collect()),
    }
}

/// What `reader` was shown of the stream with this number.
pub fn view(reader: &PublicKey, number: StreamNumber, stream: &VerifiedStream) -> View {
    let (head, roots) = (stream.signed_head(), stream.tip().roots());
    View {
        stream: number,
        head: head.position,
        head_id: digest(&head.id.0),
        floor: stream.stored_member().floor,
        row: row(stream.stored_member()).digest(&reader.0),
        values: Values {
            members: roots.members as u32,
            settings: settings(stream.settings()).digest(),
            roster: digest(&roots.roster.0),
            bans: digest(&roots.bans.0),
            invites: digest(&roots.invites.0),
            channels: digest(&roots.channels.0),
            timeouts: digest(&roots.timeouts.0),
            is_previewed: stream.settings().rules.previewed,
        },
    }
}

impl RunBuilder {
    pub fn push_commit(&mut self, starting: &StartingStream, commit: &Commit) {
        self.note_tenure(commit.header().tenure);
        self.push(
            starting,
            commit.header().position,
            digest(&commit.id().0),
            commit.entry().is_none(),
        );
    }
}

/// Each warrant in `frame`, as a [`Disclosure`] lists it, but for the grounds of successions.
pub fn warrants(frame: &protocol::Frame) -> Vec<(u64, bool)> {
    let lists = match frame {
        protocol::Frame::Snapshot { streams, .. } => {
            streams.iter().map(|it| &it.warrants).collect()
        }
        protocol::Frame::Tail(tail) => vec![&tail.warrants],
        _ => Vec::new(),
    };
    let Some(statement) = frame.statement().map(|it| &it.value) else { return Vec::new() };
    let note = |stream, entry: &Entry| {
        let has_text = matches!(&entry.content, Content::Create { name, profile, .. } if !(name.is_empty() && profile.name.is_empty()));
        (long_digest(&entry.hashes(statement.group, stream).entry.0), has_text)
    };
    let lists = statement.heads.iter().zip(lists);
    let noted = |(head, list): (&protocol::Head, &Vec<Entry>)| {
        let wide = statement.group.stream();
        let own = list.iter().position(|it| matches!(it.content, Content::Create { .. }));
        let shown = list.iter().enumerate();
        let shown = shown.filter(|(_, entry)| head.stream == wide || !is_ground(entry, list));
        Vec::from_iter(
            shown.map(|(at, it)| note(if Some(at) < own { wide } else { head.stream }, it)),
        )
    };
    lists.flat_map(noted).collect()
}

/// Whether `entry` has no text, and shows only how an owner whom a circle's `warrant` names came or went.
fn is_ground(entry: &Entry, warrant: &[Entry]) -> bool {
    let inherits = |who| {
        warrant
            .iter()
            .any(|it| matches!(it.content, Content::PassOwnership { user, .. } if user == who))
    };
    let has_owned = |who| {
        let founds = |it: &Entry| matches!(it.content, Content::Create { .. }) && it.author == who;
        let passes = |it: &Entry| matches!(it.content, Content::PassOwnership { .. });
        inherits(who) || warrant.iter().any(founds) && warrant.iter().any(passes)
    };
    match &entry.content {
        Content::Offer { user } => inherits(*user),
        Content::Join { profile, .. } => profile.name.is_empty() && inherits(entry.author),
        Content::Invite { key, .. } => warrant.iter().any(|it| {
            matches!(it.content, Content::Join { invite, .. } if invite == *key)
                && inherits(it.author)
        }),
        Content::Leave => has_owned(entry.author),
        Content::Kick { user } | Content::Ban { user } => has_owned(*user),
        _ => false,
    }
}
