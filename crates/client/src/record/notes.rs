//! What the record learns from requests, verdicts and the commits that the user is shown.

use std::sync::Arc;

use guildhall_protocol::verify::{Commit, VerifiedSnapshot};
use guildhall_protocol::{
    Addressed, Chain, Class, Content, Entry, Member, PublicKey, Refusal, StreamId, index_of,
};

use super::decisions::{Kind, author_hash, is_later, outlasts, overrules};
use super::fates::Sight;
use super::item::{Landing, Outgoing, Status};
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

    pub fn note_receipt(&mut self, own: &Addressed, landing: Landing, sight: Sight<'_>) {
        let item = self.find_or_push(own);
        self.note_landing(&item, landing);
        // A repeat overrules only what came before its first time.
        let first = item.landings.first().unwrap_or(&landing).position;
        self.note_decision(own.stream, &own.entry, sight, |it| it.position < first);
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
    pub fn note_joins(
        &mut self,
        chain: &Chain,
        joins: &[Addressed],
        snapshot: &VerifiedSnapshot,
        sight: Sight<'_>,
    ) {
        self.recall_returns(chain.group().stream(), snapshot);
        for (join, refusal) in joins.iter().zip(snapshot.refusals()) {
            let Some(shown) = snapshot.stream(join.stream) else { continue };
            let Member { joined, joined_at: time, .. } = *shown.stored_member();
            let (record, position) = (chain.current().record, shown.numbering().position(joined));
            match refusal {
                None => self.note_receipt(
                    join,
                    Landing { position, time, stream: join.stream, record },
                    sight,
                ),
                // A member's join commits nothing, but is their latest word.
                Some(_) => self.change_all(
                    |it| it.stream == join.stream && it.meant() == Some(&Content::Leave),
                    |it| it.is_moot = true,
                ),
            }
            self.trim();
        }
    }

    /// A lost return needed no repeat while the removal before it was lost too. It does once that is back.
    fn recall_returns(&mut self, wide: StreamId, snapshot: &VerifiedSnapshot) {
        let is_undone = |it: &&Arc<Outgoing>| {
            it.is_told
                && it.status == Status::Refused(Refusal::AlreadyMember)
                && snapshot.stream(it.stream).is_none()
                && matches!(it.meant(), Some(Content::Join { .. } | Content::Accept))
        };
        for item in Vec::from_iter(self.all().iter().filter(is_undone).cloned()) {
            let is_leave = |it: &Arc<Outgoing>| {
                [wide, item.stream].contains(&it.stream) && it.meant() == Some(&Content::Leave)
            };
            if !self.all().iter().any(is_leave) {
                self.change(&item, |it| it.is_told = false);
            }
        }
    }

    /// Takes verified commits. `sight` has no chain if a loss has come since they were read.
    pub fn note_commits(&mut self, user: PublicKey, commits: &[Commit], sight: Sight<'_>) {
        for commit in commits {
            let (header, position) = (commit.header(), commit.position());
            let (stream, time) = (header.stream, header.time);
            let may_be_own = commit.entry().is_none_or(|it| it.author == user);
            let own = may_be_own.then(|| self.find(header.author).cloned()).flatten();
            if let Some(item) = &own {
                if let Some(record) =
                    sight.chain.and_then(|it| Some(it.tenure(header.tenure)?.record))
                {
                    self.note_landing(item, Landing { position, time, stream, record });
                }
                if commit.entry().is_none_or(Entry::is_stripped) {
                    self.change_all(|it| it.author_hash == header.author, Outgoing::withdraw);
                }
            }
            let Some(entry) = commit.entry() else { continue };
            self.note_purge(stream, &entry.content);
            if let Some(first) = own.as_ref().and_then(|it| it.landings.first()) {
                self.note_decision(stream, entry, sight, |it| it.position < first.position);
            } else {
                let is_earlier =
                    |it: &Landing| is_later(position, &entry.salt, (it.position, it.time));
                self.note_decision(stream, entry, sight, is_earlier);
                if entry.author == user {
                    self.note_retraction(entry);
                    self.follow_retracted(stream, entry, position);
                }
            }
        }
    }

    fn note_decision(
        &mut self,
        stream: StreamId,
        later: &Entry,
        sight: Sight<'_>,
        is_earlier: impl Fn(&Landing) -> bool,
    ) {
        if later.content.class() == Class::State {
            let is_overruled = |it: &Outgoing| {
                it.stream == stream
                    && it.landings.first().is_some_and(&is_earlier)
                    && undoes(it, later)
            };
            let lasts = |it: &Outgoing| {
                it.meant().is_some_and(|own| outlasts(own, &later.content)) && sight.is_kept(it)
            };
            self.change_all(
                |it| it.kind == Kind::Removal && is_overruled(it) && lasts(it),
                |it| it.kind = Kind::Other,
            );
            self.change_all(|it| is_overruled(it) && !lasts(it), Outgoing::overrule);
        }
    }

    /// Whether the user has decided otherwise since, by a write whose outcome is not known.
    pub fn may_be_overruled(&self, item: &Outgoing) -> bool {
        let later =
            self.all().iter().filter(|it| it.number > item.number && it.stream == item.stream);
        !item.landings.is_empty()
            && later
                .filter(|it| it.status == Status::Unknown && it.meant() != item.meant())
                .any(|it| it.addressed.as_ref().is_some_and(|later| undoes(item, &later.entry)))
    }

    /// Another device has sent again what this one had retracted.
    fn follow_retracted(&mut self, stream: StreamId, entry: &Entry, position: u64) {
        let salt_hash = entry.salt_hash();
        let is_its = |it: &Outgoing| {
            matches!(it.meant(), Some(&Content::Retract { position: old, salt_hash: of })
                if it.stream == stream && of == salt_hash && old != position)
        };
        self.change_all(is_its, |it| {
            (it.intent, it.judged) = (Some(Content::Retract { position, salt_hash }), None);
        });
    }

    /// Purged text is neither kept nor sent again, at whichever of its places the purge named it.
    pub fn note_purge(&mut self, stream: StreamId, purge: &Content) {
        if purge.class() != Class::Purge {
            return;
        }
        let singles = purge.singles();
        self.withdraw_where(stream, |kind, position| {
            purge.purges(position)
                && (kind == Kind::Message || singles.contains(&index_of(position)))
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

fn undoes(item: &Outgoing, later: &Entry) -> bool {
    item.addressed.as_ref().is_some_and(|Addressed { entry, .. }| {
        overrules((later.author, &later.content), (entry.author, &entry.content))
    })
}
