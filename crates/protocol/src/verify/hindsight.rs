//! What commits that a reader has seen show about further ones, without the stream's whole state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::past_settings::PastSettings;
use super::recent::RecentEntries;
use super::{Commit, Lie, VerifiedStream, ensure};
use crate::limits::PAGE_SLOTS_MAX;
use crate::{
    Chain, Class, CommitId, Content, Entry, PublicKey, Role, Rules, Setting, StreamId, Tenure,
};

/// Moderators of one stream, and those who were.
const REMEMBERED_MAX: usize = PAGE_SLOTS_MAX as usize;

/// Of those who were, in a saved state.
const SAVED_MAX: usize = 64;

/// The verifier holds each page and tail frame to a new one. A reader who keeps one holds them to
/// each other too.
#[derive(Default)]
pub struct Hindsight {
    entries: RecentEntries,
    rights: BTreeMap<StreamId, Rights>,
    deposed: BTreeMap<StreamId, Deposed>,
    settings: PastSettings,
}

/// Who may do what in a stream that has been seen from its start, with no gap.
struct Rights {
    /// The last commit seen.
    last: CommitId,
    /// The owner and the moderators.
    roles: BTreeMap<PublicKey, Role>,
    retention_s: Option<u32>,
    rules: Rules,
}

/// Who has been seen to lose their role, in the newest run of commits with no gap. A warrant shows
/// only that a right was once given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposed {
    /// The position after the run, and its last commit.
    end: (u64, Option<CommitId>),
    /// Each with whether they are known to have had a role. Most who go had none.
    users: BTreeMap<PublicKey, bool>,
}

impl Deposed {
    fn check(&mut self, commit: &Commit, tenure: PublicKey) -> Result<(), Lie> {
        let header = commit.header();
        if header.position < self.end.0 {
            return Ok(());
        }
        let is_broken = self.end.1 != Some(header.previous) || header.class == Class::Seal;
        if is_broken || self.users.len() == REMEMBERED_MAX {
            self.users.clear();
        }
        self.end = (header.position + 1, Some(commit.id()));
        let Some(entry) = commit.entry() else { return Ok(()) };
        // A tenure's key may also be a member's, and then still expires messages and names heirs.
        let is_plain = self.users.contains_key(&entry.author) && entry.author != tenure;
        let governs = entry.needs().is_some() && entry.content.role_needed(true) > Role::Member;
        ensure(!(is_plain && governs), Lie::Entry)?;
        match entry.content {
            Content::SetRole { user, role: Role::Member } => self.users.extend([(user, true)]),
            Content::SetRole { user, .. } | Content::PassOwnership { user, .. } => {
                self.users.remove(&user);
            }
            Content::Loss { .. } => self.users.clear(),
            _ => entry.removes().into_iter().for_each(|it| _ = self.users.entry(it).or_default()),
        }
        Ok(())
    }
}

impl Hindsight {
    /// Checks ascending `commits` of one stream, and remembers them.
    pub fn check(&mut self, chain: &Chain, commits: &[Commit]) -> Result<(), Lie> {
        for commit in commits {
            self.check_once(chain, commit)?;
            self.check_right(chain, commit)?;
            let tenure = chain.tenure(commit.header().tenure).ok_or(Lie::Tenure)?.key;
            self.deposed.entry(commit.header().stream).or_default().check(commit, tenure)?;
        }
        Ok(())
    }

    /// The same for the page of `stream`, which is also held to its settings and the reader's floor.
    pub fn check_page(&mut self, chain: &Chain, stream: &VerifiedStream) -> Result<(), Lie> {
        self.check(chain, stream.page())?;
        self.settings.check(chain, stream)
    }

    /// What a later run needs, to go on where this one has read to. Those who were demoted come first.
    pub fn deposed(&self) -> BTreeMap<StreamId, Deposed> {
        let saved = |Deposed { end, users }: &Deposed| {
            let of = |kind| users.iter().filter(move |(_, had_role)| **had_role == kind);
            let users = of(true).chain(of(false)).take(SAVED_MAX).map(|(user, it)| (*user, *it));
            Deposed { end: *end, users: users.collect() }
        };
        let streams = self.deposed.iter().filter(|(_, it)| !it.users.is_empty());
        streams.map(|(stream, it)| (*stream, saved(it))).collect()
    }

    /// Takes on each run of [`Self::deposed`] that goes further than its own.
    pub fn recall(&mut self, saved: BTreeMap<StreamId, Deposed>) {
        for (stream, deposed) in saved {
            if self.deposed.get(&stream).is_none_or(|own| own.end.0 < deposed.end.0) {
                self.deposed.insert(stream, deposed);
            }
        }
    }

    /// For a stream that the reader has left.
    pub fn leave(&mut self, stream: StreamId) {
        self.rights.remove(&stream);
        self.deposed.remove(&stream);
    }

    /// A server may have taken a copy with repeats, so it answers only for its own. Nor are
    /// its own entries retried: two may be equal.
    fn check_once(&mut self, chain: &Chain, commit: &Commit) -> Result<(), Lie> {
        let header = commit.header();
        let is_by_authority = commit.entry().is_some_and(|it| it.content.is_by_authority());
        if header.tenure != chain.current().number || is_by_authority {
            return Ok(());
        }
        ensure(self.entries.first_position(header) == header.position, Lie::Entry)
    }

    fn check_right(&mut self, chain: &Chain, commit: &Commit) -> Result<(), Lie> {
        let header = commit.header();
        if header.position == 0 && !header.stream.is_channel() {
            let start = Rights {
                last: header.previous,
                roles: BTreeMap::new(),
                retention_s: None,
                rules: Rules::default(),
            };
            self.rights.entry(header.stream).or_insert(start);
        }
        let rights = self.rights.get_mut(&header.stream);
        let Some(rights) = rights.filter(|it| it.last == header.previous) else { return Ok(()) };
        if let Some(entry) = commit.entry() {
            let founder = chain.tenure(0).filter(|_| header.stream == chain.group().stream());
            let is_tenures = chain.tenure(header.tenure).is_some_and(|it| it.key == entry.author);
            ensure(
                rights.allow(entry, founder) || is_tenures && rights.is_heir(entry),
                Lie::Entry,
            )?;
            rights.apply(entry);
        }
        rights.last = commit.id();
        if rights.roles.len() > REMEMBERED_MAX {
            self.rights.remove(&header.stream);
        }
        Ok(())
    }
}

impl Rights {
    /// Only the owner of `founder` may create the stream, if there is one.
    fn allow(&self, entry: &Entry, founder: Option<&Tenure>) -> bool {
        match &entry.content {
            Content::Create { .. } => founder.is_none_or(|tenure| tenure.owner == entry.author),
            Content::Expire { retention_s, .. } => self.retention_s == Some(*retention_s),
            Content::Join { .. } | Content::Accept | Content::Decline => {
                !self.rules.closed && !self.rules.locked
            }
            Content::Later(_) => true,
            content if content.is_by_authority() => true,
            content => {
                let role = self.roles.get(&entry.author).copied().unwrap_or(Role::Member);
                role >= content.role_needed(true) && self.rules.allow(content, role).is_ok()
            }
        }
    }

    /// Whether it gives a stream with no owner to the one named, or else to a member of the highest role.
    fn is_heir(&self, entry: &Entry) -> bool {
        matches!(entry.content, Content::PassOwnership { user, .. }
        if self.roles.values().all(|role| *role != Role::Owner)
            && self.rules.heir.map_or(
                self.roles.is_empty() || self.roles.contains_key(&user),
                |heir| heir == user,
            ))
    }

    fn apply(&mut self, entry: &Entry) {
        self.rules = self.rules.after(entry);
        match entry.content {
            Content::Create { .. } => self.roles.extend([(entry.author, Role::Owner)]),
            Content::SetRole { user, role: Role::Member } => drop(self.roles.remove(&user)),
            Content::SetRole { user, role } => self.roles.extend([(user, role)]),
            Content::PassOwnership { user, .. } => {
                self.roles.entry(entry.author).and_modify(|role| *role = Role::Moderator);
                self.roles.insert(user, Role::Owner);
            }
            Content::Loss { owner: Some(owner), .. } => {
                self.roles.values_mut().for_each(|role| *role = Role::Moderator);
                self.roles.insert(owner.user, Role::Owner);
            }
            Content::Set(Setting::RetentionS(seconds)) => self.retention_s = seconds,
            _ => drop(entry.removes().and_then(|user| self.roles.remove(&user))),
        }
    }
}
