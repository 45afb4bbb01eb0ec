//! What has been verified, as plain data.

use guildhall_protocol::verify::{self, VerifiedStream};
use guildhall_protocol::{self as protocol, Positions};

use crate::error::{GuildhallError, Result, invalid, parse};

/// The positions from `start` up to, not including, `end`.
#[derive(Clone, uniffi::Record)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

impl From<Positions> for Span {
    fn from(Positions { start, end }: Positions) -> Self {
        Self { start, end }
    }
}

impl From<Span> for Positions {
    fn from(Span { start, end }: Span) -> Self {
        start..end
    }
}

/// What an entry says.
#[derive(Clone, uniffi::Enum)]
pub enum Content {
    /// A message of type `text/plain`, in UTF-8.
    Text {
        text: String,
    },
    /// Any other message.
    Message {
        content_type: String,
        body: Vec<u8>,
    },
    /// A place in a circle.
    Offer {
        user: String,
    },
    Kick {
        user: String,
    },
    Ban {
        user: String,
    },
    Unban {
        user: String,
    },
    /// Silences someone in all the group's streams. It goes in the group-wide one. 0 lifts it.
    Timeout {
        user: String,
        for_s: u32,
    },
    /// Any other content of the protocol, as the test vectors show it.
    Other {
        json: String,
    },
}

const TEXT: &str = "text/plain";

impl From<&protocol::Content> for Content {
    fn from(content: &protocol::Content) -> Self {
        use protocol::Content::*;
        match content {
            Message { content_type, body } => match str::from_utf8(body) {
                Ok(text) if content_type == TEXT => Self::Text { text: text.into() },
                _ => Self::Message { content_type: content_type.clone(), body: body.to_vec() },
            },
            Offer { user } => Self::Offer { user: user.to_string() },
            Kick { user } => Self::Kick { user: user.to_string() },
            Ban { user } => Self::Ban { user: user.to_string() },
            Unban { user } => Self::Unban { user: user.to_string() },
            &Timeout { user, for_s } => Self::Timeout { user: user.to_string(), for_s },
            other => Self::Other { json: serde_json::to_string(other).expect("it is plain data") },
        }
    }
}

impl TryFrom<Content> for protocol::Content {
    type Error = GuildhallError;

    fn try_from(content: Content) -> Result<Self> {
        let key = |user: String| parse("user", &user);
        Ok(match content {
            Content::Text { text } => {
                Self::Message { content_type: TEXT.into(), body: text.into() }
            }
            Content::Message { content_type, body } => {
                Self::Message { content_type, body: body.into() }
            }
            Content::Offer { user } => Self::Offer { user: key(user)? },
            Content::Kick { user } => Self::Kick { user: key(user)? },
            Content::Ban { user } => Self::Ban { user: key(user)? },
            Content::Unban { user } => Self::Unban { user: key(user)? },
            Content::Timeout { user, for_s } => Self::Timeout { user: key(user)?, for_s },
            Content::Other { json } => {
                serde_json::from_str(&json).map_err(|cause| invalid("content", cause))?
            }
        })
    }
}

/// One position of a stream.
#[derive(Clone, uniffi::Record)]
pub struct Commit {
    pub id: String,
    /// Names the entry. It stays the same if the entry is sent again after a loss.
    pub entry_id: String,
    pub position: u64,
    /// In seconds since 1970.
    pub time: u32,
    /// Absent if it is withheld, as is `content`.
    pub author: Option<String>,
    pub content: Option<Content>,
    /// The position of the purge that has withheld it.
    pub purged_by: Option<u64>,
    /// The positions that it purges. Drop the messages that you hold there.
    pub purges: Vec<Span>,
}

pub fn commits(all: &[verify::Commit]) -> Vec<Commit> {
    let plain = |commit: &verify::Commit| Commit {
        id: commit.id().to_string(),
        entry_id: commit.header().author.to_string(),
        position: commit.position(),
        time: commit.header().time,
        author: commit.entry().map(|entry| entry.author.to_string()),
        content: commit.entry().map(|entry| (&entry.content).into()),
        purged_by: commit.purged_by(),
        purges: commit.entry().map_or(Vec::new(), |entry| {
            entry.content.named().iter().cloned().map(Span::from).collect()
        }),
    };
    all.iter().map(plain).collect()
}

#[derive(Clone, uniffi::Enum)]
pub enum Role {
    Member,
    Moderator,
    Owner,
}

/// A row of a roster. Only the group-wide stream's have names.
#[derive(Clone, uniffi::Record)]
pub struct Member {
    pub name: String,
    pub role: Role,
}

impl From<&protocol::Member> for Member {
    fn from(member: &protocol::Member) -> Self {
        let role = match member.role {
            protocol::Role::Member => Role::Member,
            protocol::Role::Moderator => Role::Moderator,
            protocol::Role::Owner => Role::Owner,
        };
        Self { name: member.profile.name.clone(), role }
    }
}

/// A stream at one head.
#[derive(Clone, uniffi::Record)]
pub struct StreamState {
    pub id: String,
    pub name: String,
    pub topic: String,
    /// From the user's floor to the head.
    pub readable: Span,
    /// The user's own row.
    pub member: Member,
}

impl From<&VerifiedStream> for StreamState {
    fn from(stream: &VerifiedStream) -> Self {
        Self {
            id: stream.id().to_string(),
            name: stream.settings().name.clone(),
            topic: stream.settings().topic.clone(),
            readable: stream.readable().into(),
            member: (&**stream.member()).into(),
        }
    }
}
