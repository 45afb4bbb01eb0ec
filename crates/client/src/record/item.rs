//! One write of the user's, from its first signing to its last landing.

use guildhall_protocol::{
    Addressed, Class, Content, Hash, Quota, Refusal, Setting, StreamId, Time,
};
use serde::{Deserialize, Serialize};

use super::kinds::Kind;

/// The deadline of an entry of which no signed copy can land.
pub(crate) const UNSIGNED: Time = 0;

/// What has become of an [`Outgoing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The outbox is seeing to it.
    Waiting,
    /// It is committed.
    Sent {
        /// What began a tenure that is known to have the commit.
        record: Hash,
        /// The commit's.
        position: u64,
    },
    /// The authority signed a no.
    Refused(Refusal),
    /// It may be saved where the user can no longer read, or a declared loss may have taken it.
    Unknown,
    /// A declared loss took it. If it has [content](Outgoing::content), the user may send it again.
    /// If not, it was purged or forgotten, or has nothing left to do.
    Lost,
    /// The application has given it up.
    Discarded,
    /// By itself it is over a quota that no wait renews.
    OverQuota(Quota),
}

/// A place that a write has had. A position alone does not tell rival branches apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Landing {
    pub position: u64,
    pub time: Time,
    pub stream: StreamId,
    /// What began a tenure that had the commit.
    pub record: Hash,
}

/// One item of an [`Outbox`](crate::Outbox).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    /// The application's.
    pub id: String,
    /// A new circle's is final once it is sent, unless a declared loss takes it.
    pub stream: StreamId,
    /// See there.
    pub status: Status,
    /// What its commit's header has for the author. Every signing keeps the salt, so this finds any.
    pub author_hash: Hash,
    /// It came from a call that waits for its verdict, and has its first author hash for an id.
    pub(crate) is_plain: bool,
    pub(crate) kind: Kind,
    /// Its place in the order.
    pub(crate) number: u64,
    /// A failure counts as one.
    pub(crate) signings: u32,
    /// Since the last signing.
    pub(crate) changes: u32,
    /// No signing can have landed before this position.
    pub(crate) since: u64,
    /// While a signing has left and has no verdict: it cannot have landed before this position.
    pub(crate) unanswered: Option<u64>,
    /// That of the last signing. The next has a later one, since a refusal of the same bytes would stand.
    pub(crate) last_deadline: Time,
    pub(crate) addressed: Option<Addressed>,
    /// What a purge is to take, if a loss has made that other than what is signed.
    pub(crate) intent: Option<Content>,
    /// Ascending. It is lost only if all are.
    pub(crate) landings: Vec<Landing>,
    /// Its text was purged, or it ended with a replaced key. It is never sent again.
    pub(crate) is_moot: bool,
    /// What began the tenure in which it was last taken up as lost, or asked for again.
    pub(crate) judged: Option<Hash>,
    /// The user has been told that it needs no repeat after this loss.
    pub(crate) is_told: bool,
}

impl Outgoing {
    pub(crate) fn new(id: Option<&str>, addressed: Addressed) -> Self {
        let author_hash = super::kinds::author_hash(&addressed.entry);
        Self {
            id: id.map_or_else(|| author_hash.to_string(), Into::into),
            stream: addressed.stream,
            status: if id.is_some() { Status::Waiting } else { Status::Unknown },
            author_hash,
            is_plain: id.is_none(),
            kind: Kind::of(&addressed.entry.content),
            number: 0,
            signings: 0,
            changes: 0,
            since: 0,
            unanswered: None,
            last_deadline: addressed.entry.deadline,
            addressed: Some(addressed),
            intent: None,
            landings: Vec::new(),
            is_moot: false,
            judged: None,
            is_told: false,
        }
    }

    /// What it says, while it waits or can be retried.
    pub fn content(&self) -> Option<&Content> {
        let is_over = self.is_moot || self.is_told || matches!(self.status, Status::Sent { .. });
        self.meant().filter(|_| !is_over)
    }

    /// What the user meant, for as long as it is kept.
    pub(crate) fn meant(&self) -> Option<&Content> {
        self.addressed.as_ref().map(|it| self.intent.as_ref().unwrap_or(&it.entry.content))
    }

    pub(crate) fn key(&self) -> (bool, &str) {
        (self.is_plain, &self.id)
    }

    pub(crate) fn deadline(&self) -> Time {
        self.addressed.as_ref().map_or(UNSIGNED, |it| it.entry.deadline)
    }

    pub(crate) fn is_signed(&self) -> bool {
        self.deadline() != UNSIGNED
    }

    pub(crate) fn is_creation(&self) -> bool {
        matches!(self.meant(), Some(Content::Create { .. }))
    }

    /// Also once its content is forgotten.
    pub(crate) fn may_be_creation(&self) -> bool {
        self.is_creation() || self.meant().is_none() && self.kind == Kind::Other
    }

    /// Whether it is a purge or a retraction. Nothing reverses those, so they are repeated unasked.
    pub(crate) fn is_erasure(&self) -> bool {
        self.meant().is_some_and(|it| it.class() == Class::Purge)
    }

    /// Whether it waits for the application to retry or discard it.
    pub(crate) fn has_failed(&self) -> bool {
        let is_fine =
            matches!(self.status, Status::Waiting | Status::Sent { .. } | Status::Discarded);
        !(is_fine || self.is_moot || self.is_told)
    }

    pub(crate) fn epoch(&self) -> Option<u32> {
        self.addressed.as_ref()?.entry.epoch().filter(|_| self.is_signed())
    }

    /// Of the part of its content that can be large.
    pub(crate) fn size_bytes(&self) -> usize {
        match self.meant() {
            Some(Content::Message { body, .. }) => body.len(),
            Some(Content::Set(Setting::Key { value: Some(value), .. })) => value.len(),
            Some(Content::Purge { ranges }) => 16 * ranges.len(),
            _ => 0,
        }
    }

    pub(crate) fn is_entrance(&self) -> bool {
        matches!(self.meant(), Some(Content::Join { .. } | Content::Accept))
    }

    /// For when no copy of it can land.
    pub(crate) fn unsign(&mut self) {
        self.addressed.iter_mut().for_each(|it| it.entry.deadline = UNSIGNED);
        self.unanswered = None;
    }

    pub(crate) fn forget_content(&mut self) {
        (self.addressed, self.intent) = (None, None);
    }

    /// A join loses only its name.
    pub(crate) fn withdraw(&mut self) {
        if let Some(Addressed { entry, .. }) = &mut self.addressed
            && let Content::Join { profile, .. } = &mut entry.content
        {
            (profile.name, entry.annex.covers) = (String::new(), vec![None]);
            return self.unsign();
        }
        self.is_moot = true;
        self.forget_content();
    }

    /// Has it wait again by its user's wish, in the tenure that `record` began.
    pub(crate) fn ask_again(&mut self, record: Option<Hash>) {
        (self.status, self.judged, self.is_told) = (Status::Waiting, record, false);
    }

    pub(crate) fn discard(&mut self) {
        self.status = Status::Discarded;
        self.forget_content();
    }

    pub(crate) fn add_landing(&mut self, landing: Landing) {
        if let Err(at) = self.landings.binary_search(&landing) {
            self.landings.insert(at, landing);
        }
    }

    pub(crate) fn set_sent(&mut self, Landing { position, stream, record, .. }: Landing) {
        if self.status != Status::Discarded {
            (self.status, self.stream) = (Status::Sent { record, position }, stream);
            self.is_told = false;
        }
    }

    /// The higher version of an item stands, and a tie goes to the `stored` one, whose bytes may have
    /// left. What either has learnt of its commits stays known.
    pub(crate) fn merged(&self, stored: &Self) -> Self {
        let version = |it: &Self| (it.status == Status::Discarded, it.signings, it.changes);
        let (mut item, other) = match version(self) > version(stored) {
            true => (Self { number: stored.number, ..self.clone() }, stored),
            false => (stored.clone(), self),
        };
        if item.author_hash == other.author_hash {
            other.landings.iter().for_each(|it| item.add_landing(*it));
            item.is_moot |= other.is_moot;
            if other.is_moot && other.addressed.is_none() {
                item.forget_content();
            }
        }
        item
    }
}
