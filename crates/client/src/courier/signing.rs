//! Signing a write for its stream as that is now.

use std::sync::Arc;

use guildhall_protocol::{Addressed, Content, Entry, Refusal, Time, Window};

use super::Courier;
use crate::Error;
use crate::ask::LIFETIME_S;
use crate::record::kinds::{author_hash, may_name_epoch};
use crate::record::rules::Fate;
use crate::record::{Outgoing, Status};

impl Courier<'_> {
    pub(super) async fn sign(
        &self,
        item: &Arc<Outgoing>,
        deadline: Time,
        breaks: u64,
    ) -> Result<(), Error> {
        let (Some(old), Some(content)) = (&item.addressed, item.meant()) else { return Ok(()) };
        let (group, mut stream) = (self.group, item.stream);
        // It ended with the key that made it.
        if self.ends_with_key(content)
            && !item.landings.is_empty()
            && old.entry.keys().number < group.client().keyring().keys().number
        {
            self.change(item, |it| (it.status, it.is_moot) = (Status::Lost, true));
            return Ok(());
        }
        let draft = Entry { deadline, content: content.clone(), ..old.entry.clone() };
        let (fitted, head) = (self.fit(item, draft).await?, group.head_position(stream));
        // A loss has just set the heads aside. With none, no search could show that it has not landed.
        if group.reader().breaks != breaks {
            return Ok(());
        }
        let entry = match fitted {
            Ok(entry) => group.client().keyring().sign_entry(entry, group.id(), stream),
            Err(status) => {
                let judged = group.with_record(|_, sight| sight.record());
                self.change(item, |it| {
                    (it.status, it.judged, it.is_told) = (status, judged, status == Status::Lost)
                });
                return Ok(());
            }
        };
        let head = if item.is_creation() { 0 } else { head };
        if item.is_creation() {
            stream = entry.circle(group.id());
        }
        self.change(item, |it| {
            it.since = if it.signings > 0 || it.is_plain { it.since.min(head) } else { head };
            (it.signings, it.last_deadline, it.unanswered) =
                (it.signings + 1, deadline, Some(head));
            it.intent = (entry.content != *content).then(|| content.clone());
            (it.stream, it.author_hash) = (stream, author_hash(&entry));
            it.addressed = Some(Addressed { stream, entry });
        });
        Ok(())
    }

    /// An offer does, and an invite that the user has not had outlast them.
    fn ends_with_key(&self, content: &Content) -> bool {
        let Content::Invite { key: own, .. } = content else {
            return matches!(content, Content::Offer { .. });
        };
        let is_lasting = |item: &Arc<Outgoing>| match item.meant()? {
            Content::KeepInvite { key, is_lasting } if key == own => Some(*is_lasting),
            _ => None,
        };
        self.group.writes().record.all().iter().rev().find_map(is_lasting) != Some(true)
    }

    /// The entry to sign, or what has become of a write that has none.
    async fn fit(&self, item: &Outgoing, mut entry: Entry) -> Result<Result<Entry, Status>, Error> {
        let (group, chain, stream) = (self.group, self.group.chain(), item.stream);
        // The user is out. If they came back just now, it would overtake what may be lost.
        if !group.reader().heads.has(stream)
            && self.has_any(|it, fate| {
                fate == Fate::Unseen && self.covers(it) && !it.is_plain && it.stream == stream
            })
        {
            let is_member = group.reader().heads.has(group.id().stream());
            return Ok(Err(Status::Refused(if is_member {
                Refusal::NoAccess
            } else {
                Refusal::NotMember
            })));
        }
        let numbering = group.reader().losses.numbering(stream);
        // An older numbering knows nothing of the latest positions.
        let is_shown = chain.as_ref().is_some_and(|it| numbering.is_under(it.current()));
        let retracted = group.writes().record.retracted_by(&entry).cloned();
        match &mut entry.content {
            Content::Purge { ranges } if is_shown && !numbering.is_plain() => {
                *ranges = group.survivors(stream, ranges).await?;
                if ranges.is_empty() {
                    return Ok(Err(Status::Lost));
                }
            }
            Content::Retract { position, .. } if is_shown && !numbering.has(*position) => {
                let moved = retracted.and_then(|it| {
                    it.landings.iter().map(|at| at.position).find(|at| numbering.has(*at))
                });
                let Some(moved) = moved else { return Ok(Err(Status::Lost)) };
                *position = moved;
            }
            content if content.takes_turn() => {
                let fate = group.with_record(|_, sight| sight.fate(item).map(|it| it.0));
                let may_be_there = item.unanswered.is_some() || fate != Some(Fate::Lost);
                // A join ends no later than its pass. One that is over is refused for that.
                let (pass, now) = (entry.annex.pass, entry.deadline.saturating_sub(LIFETIME_S));
                entry.deadline =
                    entry.deadline.min(pass.filter(|it| *it > now).unwrap_or(Time::MAX));
                return Ok(
                    match group.ask_turn(stream, content.clone(), entry.deadline, pass).await? {
                        // Whoever is out of a stream cannot read whether their join is there, but its turn is over.
                        Ok(turn)
                            if item.is_entrance()
                                && may_be_there
                                && Some(turn) > entry.annex.turn =>
                        {
                            Err(Status::Lost)
                        }
                        Ok(turn) => {
                            entry.annex.turn = Some(turn);
                            Ok(entry)
                        }
                        Err(refusal) => Err(Status::Refused(refusal)),
                    },
                );
            }
            Content::Create { .. } if stream != group.id().stream() => {
                entry.annex.turn = chain.map(|it| it.current().number);
                return Ok(Ok(entry));
            }
            content if content.tightens_history() => {
                let size = group.read(stream, Window::NONE).await?.stream.tip().size();
                entry = entry.not_before(size);
            }
            _ => {}
        }
        entry.annex.turn = may_name_epoch(&entry.content).then(|| chain.map_or(0, |it| it.epoch()));
        Ok(Ok(entry))
    }

    /// Whether what `refusal` is about has changed since the item was signed.
    pub(super) fn is_stale(&self, item: &Outgoing, refusal: Refusal) -> bool {
        let (group, Some(Addressed { stream, entry })) = (self.group, &item.addressed) else {
            return false;
        };
        let numbering = group.reader().losses.numbering(*stream);
        match (refusal, &entry.content) {
            (Refusal::NoSuchTarget, Content::Retract { position, .. }) => !numbering.has(*position),
            (Refusal::NoSuchTarget, Content::Purge { ranges }) if !numbering.is_plain() => {
                ranges.iter().any(|it| numbering.survivors(it.clone()).ne([it.clone()]))
            }
            (Refusal::WrongKey(_), _) if !item.landings.is_empty() => {
                group.client().keyring().sign_entry(entry.clone(), group.id(), *stream) != *entry
            }
            (Refusal::StaleChain, Content::Create { .. }) => {
                entry.first_tenure() != group.chain().map(|it| it.current().number)
            }
            (Refusal::StaleChain, _) => {
                item.epoch().zip(group.chain()).is_some_and(|(own, it)| own != it.epoch())
            }
            _ => false,
        }
    }
}
