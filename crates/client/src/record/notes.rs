//! What the record learns from requests, verdicts and the commits that the user is shown.

use std::sync::Arc;

use guildhall_protocol::verify::{Commit, VerifiedSnapshot};
use guildhall_protocol::{
    Addressed, Chain, Class, Content, Entry, Index, Member, PublicKey, Refusal, StreamId,
};

use super::item::{Landing, Outgoing, Status};
use super::kinds::{Kind, author_hash};
use super::list::Record;

impl Record {
    fn find_or_push(&mut self, own: &Addressed) -> Arc<Outgoing> {
        let found = self.find(author_hash(&own.entry)).cloned();
        found.unwrap_or_else(|| self.push(Outgoing::new(None, own.clone())))
    }

    /// A plain write is about to leave for a stream that has reached `head`. Says whether that is news.
    pub fn note_leaving(&mut self, own: &Addressed, head: u64) -> bool {
        let item = self.find_or_push(own);
        let is_known = item.unanswered.is_some() && item.addressed.as_ref() == Some(own);
        let is_news = item.is_plain && item.landings.is_empty() && !is_known;
        if is_news {
            self.change(&item, |it| {
                (it.status, it.unanswered) = (Status::Unknown, Some(head));
                (it.addressed, it.last_deadline) = (Some(own.clone()), own.entry.deadline);
                it.signings += 1;
            });
            self.note_retraction(&own.entry);
        }
        is_news
    }

    /// The user's wish is enough, whatever becomes of `entry`. It names its text by the salt too,
    /// which finds one that has landed with no receipt.
    pub fn note_retraction(&mut self, entry: &Entry) {
        if let Content::Retract { salt_hash, .. } = entry.content {
            let target = Entry::author_hash(entry.author, salt_hash);
            self.change_all(|it| it.author_hash == target, Outgoing::withdraw);
        }
    }

    /// A plain write's caller is told, so nothing of it need be kept.
    pub fn note_refusal(&mut self, own: &Addressed, refusal: Refusal) {
        let Some(item) = self.find(author_hash(&own.entry)).cloned() else { return };
        let is_first = item.landings.is_empty() && item.addressed.as_ref() == Some(own);
        if item.is_plain && is_first && refusal.is_final() {
            self.change(&item, |it| {
                (it.status, it.unanswered) = (Status::Refused(refusal), None);
                it.forget_content();
            });
        }
    }

    pub fn note_receipt(&mut self, own: &Addressed, landing: Landing) {
        let item = self.find_or_push(own);
        self.note_landing(&item, landing);
        self.note_purge(own.stream, &own.entry.content);
    }

    fn note_landing(&mut self, item: &Arc<Outgoing>, landing: Landing) {
        if item.landings.contains(&landing) {
            return;
        }
        self.change(item, |it| {
            let is_first = it.is_plain && it.landings.is_empty();
            it.since = if is_first { landing.position } else { it.since.min(landing.position) };
            it.unanswered = None;
            it.add_landing(landing);
            it.set_sent(landing);
        });
    }

    /// Takes the verdicts of `snapshot` on `joins`.
    pub fn note_joins(&mut self, chain: &Chain, joins: &[Addressed], snapshot: &VerifiedSnapshot) {
        for (join, _) in joins.iter().zip(snapshot.refusals()).filter(|it| it.1.is_none()) {
            let Some(shown) = snapshot.stream(join.stream) else { continue };
            let Member { joined, joined_at: time, .. } = *shown.stored_member();
            let (record, position) =
                (chain.current().record, shown.numbering().position(Index(joined)));
            self.note_receipt(join, Landing { position, time, stream: join.stream, record });
            self.trim();
        }
    }

    /// Takes a verified commit. There is no `chain` if a loss has come since it was read.
    pub fn note_commit(&mut self, user: PublicKey, commit: &Commit, chain: Option<&Chain>) {
        let (header, position) = (commit.header(), commit.position());
        let (stream, time) = (header.stream, header.time);
        let may_be_own = commit.entry().is_none_or(|it| it.author == user);
        if let Some(item) = may_be_own.then(|| self.find(header.author).cloned()).flatten() {
            if let Some(record) = chain.and_then(|it| Some(it.tenure(header.tenure)?.record)) {
                self.note_landing(&item, Landing { position, time, stream, record });
            }
            if commit.entry().is_none_or(Entry::is_stripped) {
                self.change_all(|it| it.author_hash == header.author, Outgoing::withdraw);
            }
        }
        let Some(entry) = commit.entry() else { return };
        self.note_purge(stream, &entry.content);
        if entry.author == user {
            self.note_retraction(entry);
        }
    }

    /// Has the erasure `draft` wait, unless the user has made one of that `position`. Says whether it does.
    pub fn erase_again(&mut self, draft: Addressed, position: u64) -> bool {
        let is_there = |it: &Arc<Outgoing>| {
            it.stream == draft.stream && it.meant().is_some_and(|it| it.purges(position))
        };
        let is_news = !self.all().iter().any(is_there);
        if is_news {
            self.push(Outgoing {
                status: Status::Waiting,
                since: position,
                ..Outgoing::new(None, draft)
            });
        }
        is_news
    }

    /// Purged text is neither kept nor sent again, at whichever of its places the purge named it.
    pub fn note_purge(&mut self, stream: StreamId, purge: &Content) {
        if purge.class() != Class::Purge {
            return;
        }
        let singles = purge.named_singly();
        self.withdraw_where(stream, |kind, position| {
            purge.purges(position) && (kind == Kind::Message || singles.contains(&position))
        });
    }

    /// Drops for good the user's messages and names in each stream that `is_named`.
    pub fn withdraw_texts(&mut self, is_named: impl Fn(StreamId) -> bool) {
        let is_text =
            |it: &Outgoing| it.addressed.as_ref().is_some_and(|it| it.entry.is_authors_text());
        self.change_all(
            |it| is_named(it.stream) && !it.landings.is_empty() && is_text(it),
            Outgoing::withdraw,
        );
    }

    /// Drops for good each text that has been at a position which `is_named`.
    pub fn withdraw_where(&mut self, stream: StreamId, is_named: impl Fn(Kind, u64) -> bool) {
        let is_taken = |it: &Outgoing| {
            let has_text = |own: &Addressed| {
                it.kind == Kind::Message || own.entry.annex.covers.iter().any(Option::is_some)
            };
            it.addressed.as_ref().is_some_and(has_text)
                && it
                    .landings
                    .iter()
                    .any(|at| at.stream == stream && is_named(it.kind, at.position))
        };
        self.change_all(is_taken, Outgoing::withdraw);
    }
}
