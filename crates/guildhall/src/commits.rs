//! How a verified commit is shown: as JSON for programs, and as a line for people.

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    ChannelChange, Class, Content, Policy, Profile, PublicKey, Role, Rule, Setting, Slot,
};
use serde_json::{Value, json};

use crate::names::short;
use crate::output::{quoted, span, timestamp};
use crate::people::Names;

/// A role as arguments and results spell it.
pub fn role_name(role: Role) -> &'static str {
    match role {
        Role::Member => "member",
        Role::Moderator => "moderator",
        Role::Owner => "owner",
    }
}

/// A history policy as results spell it.
pub fn policy_name(policy: Policy) -> &'static str {
    match policy {
        Policy::SinceJoin => "since_join",
        Policy::Full => "full",
    }
}

/// Who may do a thing, as arguments and results spell it.
pub fn who(only_moderators: bool) -> &'static str {
    if only_moderators { "moderators" } else { "members" }
}

/// Bytes as `{"text": ...}` if they are UTF-8, and otherwise as `{"base64": ...}`.
pub fn bytes_json(bytes: &[u8]) -> Value {
    match str::from_utf8(bytes) {
        Ok(text) => json!({ "text": text }),
        Err(_) => json!({ "base64": data_encoding::BASE64.encode(bytes) }),
    }
}

/// One flat object. docs/reference/scripting.md lists its fields.
pub fn to_json(commit: &Commit) -> impl serde::Serialize {
    #[derive(serde::Serialize)]
    struct Row {
        stream: guildhall_protocol::StreamId,
        position: u64,
        id: guildhall_protocol::CommitId,
        tenure: u32,
        time: u32,
        author: Option<PublicKey>,
        kind: &'static str,
        #[serde(flatten)]
        fields: Value,
    }
    let (kind, fields) = match commit.slot() {
        Slot::Full { entry, .. } => content_json(&entry.content),
        Slot::Stripped { entry, .. } => {
            let (kind, mut fields) = content_json(&entry.content);
            fields["purge"] = json!(commit.purged_by());
            (kind, fields)
        }
        Slot::Withheld { .. } => ("withheld", json!({ "purge": commit.purged_by() })),
    };
    let guildhall_protocol::Header { stream, tenure, time, .. } = *commit.header();
    let author = commit.entry().map(|entry| entry.author);
    Row { stream, position: commit.position(), id: commit.id(), tenure, time, author, kind, fields }
}

/// The kind of an entry, and its fields.
pub fn content_json(content: &Content) -> (&'static str, Value) {
    let about = |kind, user| (kind, json!({ "user": user }));
    match content {
        Content::Message { content_type, body } => {
            let mut fields = bytes_json(body);
            fields["content_type"] = json!(content_type);
            ("message", fields)
        }
        Content::Create { name, history, profile } => (
            "create",
            json!({ "name": name, "history": policy_name(*history), "profile": profile }),
        ),
        Content::Join { invite, profile, .. } => {
            ("join", json!({ "invite": invite, "profile": profile }))
        }
        Content::Add { user } => about("add", user),
        Content::Leave => ("leave", json!({})),
        Content::Kick { user } => about("kick", user),
        Content::Ban { user } => about("ban", user),
        Content::Unban { user } => about("unban", user),
        Content::SetRole { user, role } => {
            ("role", json!({ "user": user, "role": role_name(*role) }))
        }
        Content::SetProfile(profile) => ("profile", json!({ "profile": profile })),
        Content::SetName(name) => ("profile", json!({ "profile": { "name": name } })),
        Content::SetHome(home) => ("profile", json!({ "profile": { "home": home } })),
        Content::Set(setting) => ("set", setting_json(setting)),
        Content::Invite { key, terms } => {
            ("invite", json!({ "invite": key, "expires": terms.expires, "uses": terms.uses }))
        }
        Content::Revoke { key } => ("revoke", json!({ "invite": key })),
        Content::PauseInvite { key, is_paused } => {
            ("pause_invite", json!({ "invite": key, "paused": is_paused }))
        }
        Content::RateInvite { key, per_minute } => {
            ("rate_invite", json!({ "invite": key, "per_minute": per_minute }))
        }
        Content::KeepInvite { key, is_lasting } => {
            ("keep_invite", json!({ "invite": key, "lasting": is_lasting }))
        }
        Content::Timeout { user, for_s } => ("timeout", json!({ "user": user, "for_s": for_s })),
        Content::Retract { position, .. } => ("retract", json!({ "target": position })),
        Content::Purge { ranges } => ("purge", json!({ "ranges": ranges })),
        Content::Missing { ranges } => ("missing", json!({ "ranges": ranges })),
        Content::PassOwnership { user, .. } => about("ownership", user),
        Content::Removal { user } => about("removal", user),
        Content::Expire { before, retention_s } => {
            ("expire", json!({ "before": before, "retention_s": retention_s }))
        }
        Content::Seal { server, .. } => ("seal", json!({ "server": server })),
        Content::Standby(hint) => {
            ("standby", json!({ "server": hint.as_ref().map(|it| it.server) }))
        }
        Content::HandoffAborted { server } => ("handoff_aborted", json!({ "server": server })),
        Content::Home { home, contacts } => {
            let addresses = contacts.iter().flat_map(|contact| &contact.hint().addresses);
            ("home", json!({ "home": home, "addresses": Vec::from_iter(addresses) }))
        }
        Content::Certify { user, certificate } | Content::CertifyAtHome { user, certificate } => (
            "certify",
            json!({ "user": user, "number": certificate.number, "key": certificate.key }),
        ),
        Content::Channel(ChannelChange::Create { name, history }) => {
            ("create_channel", json!({ "name": name, "history": policy_name(*history) }))
        }
        Content::Channel(ChannelChange::Rename { channel, name }) => {
            ("rename_channel", json!({ "channel": channel, "name": name }))
        }
        Content::Channel(ChannelChange::Archive { channel, is_archived }) => {
            ("archive_channel", json!({ "channel": channel, "archived": is_archived }))
        }
        Content::BeginChannel(history) => {
            ("begin_channel", json!({ "history": policy_name(*history) }))
        }
        Content::Rehome { user, residence, .. } => {
            ("rehome", json!({ "user": user, "home": residence.server() }))
        }
        Content::Later(kind) => ("unknown", json!({ "tag": kind.tag })),
        Content::Upgrade => ("upgrade", json!({})),
        Content::Jump { .. } => ("jump", json!({})),
        Content::Offer { user } => about("offer", user),
        Content::Accept => ("accept", json!({})),
        Content::Decline => ("decline", json!({})),
        Content::Close(closing) => about("close", &closing.user),
        Content::Loss { first_lost, owner, .. } => {
            ("loss", json!({ "first_lost": first_lost, "owner": owner.map(|it| it.user) }))
        }
    }
}

fn list_ranges(ranges: &[guildhall_protocol::Positions]) -> String {
    let ranges = ranges.iter().map(|it| format!("{}-{}", it.start, it.end.saturating_sub(1)));
    Vec::from_iter(ranges).join(", ")
}

fn setting_json(setting: &Setting) -> Value {
    let (setting, value) = match setting {
        Setting::Name(name) => ("name", json!(name)),
        Setting::Topic(topic) => ("topic", json!(topic)),
        Setting::History(policy) => ("history", json!(policy_name(*policy))),
        Setting::RetentionS(seconds) => ("retention_s", json!(seconds)),
        Setting::Later(field) => ("unknown", json!(field.tag)),
        Setting::KeysOpen(open) => ("keys_open", json!(open)),
        Setting::Rule(Rule::ReadOnly(is_on)) => ("posting", json!(who(*is_on))),
        Setting::Rule(Rule::SlowS(seconds)) => ("slow_s", json!(seconds)),
        Setting::Rule(Rule::NoCircles(is_on)) => ("circles", json!(who(*is_on))),
        Setting::Rule(Rule::Guarded(is_on)) => ("guarded", json!(is_on)),
        Setting::Rule(Rule::Heir(user)) => ("heir", json!(user)),
        Setting::Rule(Rule::Locked(is_on)) => ("locked", json!(is_on)),
        Setting::Rule(Rule::Previewed(is_on)) => ("preview", json!(is_on)),
        Setting::Rule(Rule::Closed(is_on)) => ("closed", json!(is_on)),
        Setting::Key { name, value } => {
            return json!({ "setting": "key", "key": name, "value": value.as_deref().map(bytes_json) });
        }
    };
    json!({ "setting": setting, "value": value })
}

/// The people whose names the line for `commit` shows, and does not hold itself.
pub fn mentioned(commit: &Commit) -> impl Iterator<Item = PublicKey> {
    let people = commit.entry().map(|entry| match &entry.content {
        Content::Removal { user } => [None, Some(*user)],
        content if content.is_by_authority() => [None, None],
        Content::Add { user }
        | Content::Offer { user }
        | Content::Kick { user }
        | Content::Ban { user }
        | Content::Unban { user }
        | Content::Timeout { user, .. }
        | Content::SetRole { user, .. }
        | Content::PassOwnership { user, .. } => [Some(entry.author), Some(*user)],
        Content::Join { profile, .. } if !profile.name.is_empty() => [None, None],
        _ => [Some(entry.author), None],
    });
    people.into_iter().flatten().flatten()
}

impl Names {
    /// Takes the name that `commit` gives its author, if any. A purge that changes state may take one away.
    pub fn note(&mut self, commit: &Commit) {
        if commit.header().class == Class::Purge && !commit.slot().changes().is_empty() {
            self.doubt();
        }
        if let Some(entry) = commit.entry()
            && let Content::Create { profile: Profile { name, .. }, .. }
            | Content::Join { profile: Profile { name, .. }, .. }
            | Content::SetProfile(Profile { name, .. })
            | Content::SetName(name) = &entry.content
            && self.are_kept_in(commit.header().stream)
        {
            self.learn(entry.author, name);
        }
    }

    /// The commit for people. Only a message takes more than a line, and its later lines are
    /// marked, so that they cannot pass for other commits.
    pub fn describe(&mut self, commit: &Commit) -> Vec<String> {
        let lead = format!("{:>6} {}", commit.position(), timestamp(commit.header().time));
        let entry = match commit.slot() {
            Slot::Full { entry, .. } | Slot::Stripped { entry, .. } => entry,
            Slot::Withheld { .. } => {
                let purge = commit.purged_by().unwrap_or_default();
                return vec![format!("{lead} * a message, withheld by the purge at {purge}")];
            }
        };
        self.note(commit);
        let author = match entry.content.is_by_authority() || self.is_tenures(commit) {
            true => "the authority".into(),
            false => self.of(&entry.author),
        };
        if let Content::Message { content_type, body } = &entry.content
            && content_type.starts_with("text/")
        {
            let text = String::from_utf8_lossy(body);
            let mut lines = text.lines();
            let first = format!("{lead} {author}: {}", lines.next().unwrap_or_default());
            return [first].into_iter().chain(lines.map(|line| format!("     | {line}"))).collect();
        }
        let reason = commit.purged_by().map(|at| format!(" (text withheld by the purge at {at})"));
        vec![format!(
            "{lead} * {author} {}{}",
            self.action(&entry.content),
            reason.unwrap_or_default()
        )]
    }

    fn action(&self, content: &Content) -> String {
        match content {
            Content::Message { content_type, body } => {
                format!("sent {} bytes of {}", body.len(), quoted(content_type))
            }
            Content::Create { name, .. } => format!("created {}", quoted(name)),
            Content::Join { .. } => "joined".into(),
            Content::Add { user } => format!("added {}", self.of(user)),
            Content::Offer { user } => format!("offered a place to {}", self.of(user)),
            Content::Accept => "accepted a place".into(),
            Content::Decline => "declined a place".into(),
            Content::Certify { user, certificate }
            | Content::CertifyAtHome { user, certificate } => match certificate.number {
                0 => format!("noted the recovery key of {}", self.of(user)),
                _ => format!("noted that {} has replaced their key", self.of(user)),
            },
            Content::Channel(ChannelChange::Create { name, .. }) => {
                format!("created the channel {}", quoted(name))
            }
            Content::Channel(ChannelChange::Rename { channel, name }) => {
                format!("renamed the channel {} to {}", short(channel), quoted(name))
            }
            Content::Channel(ChannelChange::Archive { channel, is_archived }) => {
                let done = if *is_archived { "archived" } else { "reopened" };
                format!("{done} the channel {}", short(channel))
            }
            Content::BeginChannel(_) => "began the channel".into(),
            Content::Rehome { user, .. } => {
                format!("noted that {} has changed their home", self.of(user))
            }
            Content::Later(_) => "did something that only a later release can show".into(),
            Content::Upgrade => "moved the stream to a newer format".into(),
            Content::Home { home, .. } => {
                format!("noted the addresses of the home {}", short(home))
            }
            Content::Jump { .. } => "restarted, and went on at a later position".into(),
            Content::Close(_) => "closed the circle, whose last member had gone".into(),
            Content::Loss { first_lost, .. } => {
                format!("went on from a copy; any commits from {first_lost} until here are lost")
            }
            Content::Leave => "left".into(),
            Content::Kick { user } => format!("kicked {}", self.of(user)),
            Content::Ban { user } => format!("banned {}", self.of(user)),
            Content::Unban { user } => format!("unbanned {}", self.of(user)),
            Content::SetRole { user, role } => {
                format!("made {} a {}", self.of(user), role_name(*role))
            }
            Content::SetProfile(Profile { home, .. }) => {
                format!("set their name, with home {}", home.map_or("none".into(), short))
            }
            Content::SetName(_) => "set their name".into(),
            Content::SetHome(home) => {
                format!("set their home to {}", home.map_or("none".into(), short))
            }
            Content::Set(Setting::Key { name, value: None }) => {
                format!("removed the key {}", quoted(name))
            }
            Content::Set(Setting::Key { name, .. }) => format!("set the key {}", quoted(name)),
            Content::Set(setting) => {
                let fields = setting_json(setting);
                format!(
                    "set {} to {}",
                    fields["setting"].as_str().unwrap_or_default(),
                    fields["value"]
                )
            }
            Content::Invite { key, .. } => format!("made the invite {}", short(key)),
            Content::Revoke { key } => format!("revoked the invite {}", short(key)),
            Content::PauseInvite { key, is_paused } => {
                format!(
                    "{} the invite {}",
                    if *is_paused { "paused" } else { "resumed" },
                    short(key)
                )
            }
            Content::RateInvite { key, per_minute } => {
                let most = per_minute.map_or("any number".into(), |most| most.to_string());
                format!("let the invite {} admit {most} a minute", short(key))
            }
            Content::KeepInvite { key, is_lasting: true } => {
                format!("made the invite {} the group's own", short(key))
            }
            Content::KeepInvite { key, .. } => {
                format!("gave the invite {} back to its maker", short(key))
            }
            Content::Timeout { user, for_s: 0 } => {
                format!("lifted the timeout of {}", self.of(user))
            }
            Content::Timeout { user, for_s } => {
                format!("timed {} out for {}", self.of(user), span(*for_s))
            }
            Content::Retract { position, .. } => format!("retracted their text at {position}"),
            Content::Purge { ranges } => format!("purged the messages at {}", list_ranges(ranges)),
            Content::Missing { ranges } => {
                format!("went on from a copy that lacks the texts at {}", list_ranges(ranges))
            }
            Content::PassOwnership { user, .. } => format!("made {} the owner", self.of(user)),
            Content::Removal { user } => {
                format!("removed {}, who is out of the group", self.of(user))
            }
            Content::Expire { before, retention_s } => {
                format!("expired the messages before {before}, older than {}", span(*retention_s))
            }
            Content::Seal { server, .. } => {
                format!("sealed its tenure; {} governs next", short(server))
            }
            Content::Standby(Some(hint)) => {
                format!(
                    "took {} as the owner's standby, which reads every circle",
                    short(hint.server)
                )
            }
            Content::Standby(None) => "dismissed the standby, on the owner's word".into(),
            Content::HandoffAborted { server } => {
                format!("abandoned a handoff; {} may have received a copy", short(server))
            }
        }
    }
}
