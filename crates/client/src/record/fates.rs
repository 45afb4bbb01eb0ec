//! Which of the record's writes the declared losses have left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_protocol::{Chain, Hash, Numbering, Refusal, StreamId, Time};

use super::item::{Landing, Outgoing, Status};
use super::kinds::Kind;
use super::list::Record;
use super::rules::Fate;

/// What a client has heard of a group's losses.
#[derive(Clone, Copy)]
pub(crate) struct Sight<'a> {
    pub chain: Option<&'a Chain>,
    /// As each stream's last snapshot had it, unless that is plain.
    pub numberings: &'a BTreeMap<StreamId, Numbering>,
}

impl Sight<'_> {
    fn fate_of(self, Landing { position, time, stream, record }: Landing) -> Fate {
        let Some(chain) = self.chain.filter(|it| !it.continues(record)) else { return Fate::Kept };
        let numbering = self.numberings.get(&stream).cloned().unwrap_or_default();
        let survives = numbering.is_under(chain.current()).then(|| numbering.has(position));
        let since = chain.tenures().iter().skip_while(|it| it.record != record).skip(1);
        Fate::of(chain.has(record), survives, since.filter_map(|it| it.copied).any(|it| it <= time))
    }

    /// What began the present tenure.
    pub fn record(self) -> Option<Hash> {
        self.chain.map(|it| it.current().record)
    }

    /// The best of its landings, if it has any.
    pub fn fate(self, item: &Outgoing) -> Option<(Fate, Landing)> {
        item.landings.iter().map(|it| (self.fate_of(*it), *it)).max()
    }

    /// Whether a loss may have taken its commits, or a message that had left for one and got no answer.
    pub fn may_be_lost(self, item: &Outgoing) -> bool {
        match self.fate(item) {
            Some((fate, _)) => fate.may_be_lost() && item.status != Status::Discarded,
            None => {
                item.kind == Kind::Message
                    && item.status == Status::Unknown
                    && item.judged.is_some()
            }
        }
    }

    /// Whether it has been taken up since the last loss.
    pub fn is_judged(self, item: &Outgoing) -> bool {
        item.judged.zip(self.chain).is_some_and(|(at, chain)| chain.continues(at))
    }

    /// Whether a loss may have taken it, and it has not been taken up since. Each loss may bring
    /// back what an erasure was about, even one that had found nothing to erase.
    pub fn is_due(self, item: &Outgoing) -> bool {
        match item.status {
            Status::Waiting => false,
            Status::Sent { .. } => self.may_be_lost(item),
            status => {
                let is_owed = status == Status::Lost || self.may_be_lost(item);
                is_owed && item.is_erasure() && !self.is_judged(item)
            }
        }
    }
}

impl Record {
    /// The write that has been at `position`.
    pub fn at(&self, stream: StreamId, position: u64) -> Option<&Arc<Outgoing>> {
        let is_there = |it: &Landing| (it.stream, it.position) == (stream, position);
        self.all().iter().rfind(|it| it.landings.iter().any(is_there))
    }

    /// Where the write that was at `position` is now, if that is lost.
    pub fn moved(&self, stream: StreamId, position: u64, numbering: &Numbering) -> Option<u64> {
        let item = self.at(stream, position).filter(|_| !numbering.has(position))?;
        item.landings.iter().map(|it| it.position).find(|it| numbering.has(*it))
    }

    /// Where and when the user's messages have landed, whether or not their text is kept.
    pub fn messages_in(&self, stream: StreamId) -> BTreeMap<u64, Time> {
        let all =
            self.all().iter().filter(|it| it.kind == Kind::Message).flat_map(|it| &it.landings);
        all.filter(|it| it.stream == stream).map(|it| (it.position, it.time)).collect()
    }

    /// The streams with a write whose fate only a read can tell, or with an erasure that is still owed.
    pub fn in_doubt(&self, sight: Sight<'_>) -> BTreeSet<StreamId> {
        let is_in_doubt = |it: &&Arc<Outgoing>| match sight.fate(it) {
            Some((Fate::Unseen | Fate::Doubtful, _)) => true,
            fate => {
                it.is_erasure()
                    && (sight.is_due(it)
                        || !it.is_told && fate.is_some_and(|it| it.0 == Fate::Lost))
            }
        };
        self.all().iter().filter(is_in_doubt).map(|it| it.stream).collect()
    }

    /// The erasures in `stream` whose repeat has failed for want of the user's place or role.
    pub fn thwarted(&self, stream: StreamId, sight: Sight<'_>) -> Vec<Arc<Outgoing>> {
        use Refusal::*;
        let is_thwarted = |it: &&Arc<Outgoing>| {
            matches!(
                it.status,
                Status::Refused(NotAllowed | Guarded | NoAccess | NotMember) | Status::Unknown
            ) && it.stream == stream
                && it.is_erasure()
                && sight.may_be_lost(it)
        };
        self.all().iter().filter(is_thwarted).cloned().collect()
    }

    /// The number of the first lost ban, kick or revocation that has been neither tried again nor
    /// dismissed. Whoever it shut out could read the writes behind it.
    pub fn first_undecided(&self, sight: Sight<'_>) -> Option<u64> {
        let is_undecided = |it: &&Arc<Outgoing>| {
            let is_open = match it.status {
                Status::Sent { .. } | Status::Lost | Status::Unknown | Status::Waiting => {
                    !it.is_moot
                }
                Status::Refused(_) | Status::OverQuota(_) => !sight.is_judged(it),
                Status::Discarded => false,
            };
            it.kind == Kind::Removal
                && is_open
                && it.meant().is_some()
                && !it.is_erasure()
                && sight.fate(it).is_some_and(|it| it.0 == Fate::Lost)
        };
        self.all().iter().find(is_undecided).map(|it| it.number)
    }

    pub fn had_wrong_turn(&self, stream: StreamId, deadline: Time) -> bool {
        let mut same =
            self.all().iter().filter(|it| (it.stream, it.last_deadline) == (stream, deadline));
        same.any(|it| matches!(it.status, Status::Refused(Refusal::WrongTurn(_))))
    }

    pub fn has_removals(&self) -> bool {
        self.all().iter().any(|it| it.kind == Kind::Removal && it.meant().is_some() && !it.is_moot)
    }

    /// Has each write with a surviving commit say so, and what waits for a lost circle go to the
    /// one that the outbox has made in its place.
    pub fn settle(&mut self, sight: Sight<'_>) {
        let kept =
            |item: &Outgoing| sight.fate(item).filter(|it| it.0 == Fate::Kept).map(|it| it.1);
        let is_unsaid = |item: &Outgoing, at: Landing| !matches!(item.status, Status::Sent { position, .. } if position == at.position);
        self.change_all(
            |it| kept(it).is_some_and(|at| is_unsaid(it, at)),
            |it| kept(it).into_iter().for_each(|at| it.set_sent(at)),
        );
        for (lost, made) in self.lost_circles() {
            let Some(stream) = made else { continue };
            let waits = |it: &Outgoing| !it.is_plain && it.status == Status::Waiting;
            self.change_all(
                |it| waits(it) && it.stream == lost,
                |it| {
                    (it.stream, it.since) = (stream, 0);
                    it.unsign();
                },
            );
        }
    }

    /// The circles that the outbox makes again, each with the new one once that is there.
    pub fn lost_circles(&self) -> BTreeMap<StreamId, Option<StreamId>> {
        let mut circles = BTreeMap::new();
        for item in self.all().iter().filter(|it| !it.is_plain && it.is_creation()) {
            let made = match item.status {
                Status::Waiting => None,
                Status::Sent { .. } => Some(item.stream),
                _ => continue,
            };
            let former = item.landings.iter().filter(|it| Some(it.stream) != made);
            circles.extend(former.map(|it| (it.stream, made)));
        }
        circles
    }
}
