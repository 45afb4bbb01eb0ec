//! Which of the record's writes the declared losses have left.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{Chain, Content, Numbering, Refusal, StreamId, Time};

use super::decisions::Kind;
use super::item::{Landing, Outgoing, Status};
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

    /// The best of its landings, if it has any.
    pub fn fate(self, item: &Outgoing) -> Option<(Fate, Landing)> {
        item.landings.iter().map(|it| (self.fate_of(*it), *it)).max()
    }

    pub fn is_kept(self, item: &Outgoing) -> bool {
        self.fate(item).is_some_and(|it| it.0 == Fate::Kept)
    }

    pub fn may_be_lost(self, item: &Outgoing) -> bool {
        item.status != Status::Discarded && self.fate(item).is_some_and(|it| it.0.may_be_lost())
    }

    /// Whether it has been taken up since the last loss.
    pub fn is_judged(self, item: &Outgoing) -> bool {
        item.judged.zip(self.chain).is_some_and(|(at, chain)| chain.continues(at))
    }

    /// Whether a loss may have taken it, and it has not been taken up since. Each loss may bring
    /// back what a removal was about, whatever came of it after the last.
    pub fn is_due(self, item: &Outgoing) -> bool {
        self.may_be_lost(item)
            && match item.status {
                Status::Waiting => false,
                Status::Sent { .. } => true,
                _ => item.kind == Kind::Removal && !self.is_judged(item),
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

    /// Each stream's lost removals whose repeat has failed for want of another lost commit.
    pub fn thwarted(&self, sight: Sight<'_>) -> BTreeMap<StreamId, Vec<Arc<Outgoing>>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for item in self.all().iter().filter(|it| it.kind == Kind::Removal) {
            let may_pass = match item.status {
                Status::Refused(Refusal::NoSuchTarget) => {
                    matches!(item.meant(), Some(Content::Kick { .. }))
                }
                Status::Refused(
                    Refusal::NotAllowed | Refusal::Guarded | Refusal::NoAccess | Refusal::NotMember,
                )
                | Status::Unknown => item.meant().is_some(),
                _ => false,
            };
            if may_pass && !item.is_moot && sight.may_be_lost(item) {
                all.entry(item.stream).or_default().push(item.clone());
            }
        }
        all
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
