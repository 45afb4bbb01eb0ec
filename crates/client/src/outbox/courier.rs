//! One round of the outbox: find out what became of the entries that have left, sign the next,
//! store them, send them.
//!
//! The store always has the only signing of an item that can still land. So a crash at any moment,
//! or a second process, doubles nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_protocol::limits::{ENTRIES_MAX, PAGE_SLOTS_MAX};
use guildhall_protocol::verify::{Commit, VerifiedSnapshot};
use guildhall_protocol::{Class, Content, Entry, Hash, Refusal, StreamId, Time, Window, encode};

use crate::ask::LIFETIME_S;
use crate::group::queue::Order;
use crate::outgoing::{Outgoing, Status, Step, UNSIGNED, batch_length};
use crate::read::open::Opener;
use crate::state::losses::{Own, Place, author_hash};
use crate::{Direction, Error, Group, Lost};

/// A batch is full at this size, which a slow link carries within a request's time limit.
const BATCH_BYTES: usize = 48 << 10;
const BATCHES_AT_ONCE: usize = 4;

type Queues = BTreeMap<StreamId, Vec<Arc<Outgoing>>>;

pub(crate) struct Courier<'a>(pub &'a Group);

fn is_creation(item: &Outgoing) -> bool {
    matches!(item.content(), Some(Content::Create { .. }))
}

fn is_signed(item: &Outgoing) -> bool {
    item.deadline() != UNSIGNED
}

impl Courier<'_> {
    /// How many items wait, or may have to.
    pub fn work(&self) -> usize {
        self.items()
            .iter()
            .filter(|it| it.status == Status::Waiting || self.may_be_lost(it))
            .count()
    }

    pub async fn round(&self) -> Result<(), Error> {
        let group = self.0;
        if !self.queues(is_signed).is_empty() || self.has_met_loss() {
            self.review().await?;
        }
        let breaks = group.reader().breaks;
        let mut streams = self.queues(|it| !is_creation(it)).into_keys();
        if !streams.all(|stream| group.reader().heads.has(stream)) {
            Opener::bare().snapshot(group).await?;
        }
        let deadline = group.time().await?.saturating_add(LIFETIME_S);
        self.batches()
            .iter()
            .flatten()
            .filter(|it| !is_signed(it))
            .for_each(|it| self.sign(it, deadline.max(it.last_deadline.saturating_add(1)), breaks));
        let ready = self.batches().concat();
        group.persist_aside().await?;
        // What is signed for a new epoch stays here until the lost items are back ahead of it.
        if self.has_met_loss() {
            group.hasten_outbox();
            return Ok(());
        }
        // What the merge has brought is another process's to send, or is for the next round.
        // Nothing may overtake it.
        let is_ready = |it: &Arc<_>| is_signed(it) && ready.iter().any(|own| Arc::ptr_eq(own, it));
        let send =
            |batch: Vec<_>| self.send(batch.into_iter().take_while(is_ready).collect(), breaks);
        let sending = Vec::from_iter(self.batches().into_iter().map(send));
        let sent: Vec<_> = stream::iter(sending).buffered(BATCHES_AT_ONCE).collect().await;
        group.persist_aside().await?;
        sent.into_iter().collect()
    }

    fn items(&self) -> Vec<Arc<Outgoing>> {
        self.0.writes().outbox.all().to_vec()
    }

    fn change(&self, from: &Arc<Outgoing>, change: impl FnOnce(&mut Outgoing)) {
        self.0.writes().outbox.change(from, change);
    }

    fn note_sent(&self, item: &Arc<Outgoing>, Place { record, position }: Place) {
        self.change(item, |it| {
            (it.status, it.addressed) = (Status::Sent { record, position }, None)
        });
    }

    fn has_met_loss(&self) -> bool {
        self.items().iter().any(|it| self.may_be_lost(it))
    }

    fn may_be_lost(&self, item: &Outgoing) -> bool {
        let Status::Sent { record, .. } = item.status else { return false };
        self.0.chain().is_some_and(|chain| !chain.continues(record))
    }

    /// The waiting items that are `wanted`.
    fn queues(&self, wanted: fn(&Outgoing) -> bool) -> Queues {
        let mut queues = Queues::new();
        for item in self.items().into_iter().filter(|it| it.status == Status::Waiting && wanted(it))
        {
            queues.entry(item.stream).or_default().push(item);
        }
        queues
    }

    fn batches(&self) -> Vec<Vec<Arc<Outgoing>>> {
        let batch = |queue: Vec<Arc<Outgoing>>| {
            let terms = Vec::from_iter(queue.iter().map(|it| (it.deadline(), it.epoch())));
            let length = batch_length(&terms);
            let mut bytes = 0;
            let has_room = |it: &Arc<Outgoing>| {
                let before = bytes;
                bytes += encode(&it.addressed).len();
                before < BATCH_BYTES
            };
            queue.into_iter().take(length.min(ENTRIES_MAX)).take_while(has_room).collect()
        };
        self.queues(|_| true).into_values().map(batch).collect()
    }

    fn sign(&self, item: &Arc<Outgoing>, deadline: Time, breaks: u64) {
        let (group, Some(mut addressed)) = (self.0, item.addressed.clone()) else { return };
        let (chain, mut entry) = (group.chain(), Entry { deadline, ..addressed.entry });
        // Nothing comes before a circle's creation, and the same bytes make the same circle again.
        entry.annex.turn = (!is_creation(item)).then(|| chain.as_ref().map_or(0, |it| it.epoch()));
        addressed.entry = group.client().keyring().sign_entry(entry, group.id(), item.stream);
        if is_creation(item) {
            addressed.stream = addressed.entry.circle(group.id());
        }
        let knowledge = &mut *group.knowledge();
        let places = knowledge.reader.heads.of(addressed.stream).filter_map(|it| {
            Place::of(chain.as_ref()?, it.statement.value.tenure, it.head.position)
        });
        // A loss has just set the heads aside. With none, no search could show that it has not landed.
        if knowledge.reader.breaks != breaks {
            return;
        }
        let known = places.map(|it| it.position).max().unwrap_or(0);
        knowledge.writes.outbox.change(item, |it| {
            it.since = if it.signings > 0 { it.since.min(known) } else { known };
            (it.signings, it.last_deadline) = (it.signings + 1, deadline);
            (it.stream, it.addressed) = (addressed.stream, Some(addressed));
        });
    }

    /// In one request, so that no part can fail while a later one lands.
    async fn send(&self, batch: Vec<Arc<Outgoing>>, breaks: u64) -> Result<(), Error> {
        if batch.is_empty() {
            return Ok(());
        }
        // If a loss comes meanwhile, the next round finds out on which side of it each commit lies.
        let record = self.0.chain().map_or(Hash::ZERO, |chain| chain.current().record);
        let entries = batch.iter().filter_map(|it| it.addressed.clone()).collect();
        let (verdicts, _) = self.0.submit_keeping(entries, Order::Kept).await?;
        for (item, result) in batch.iter().zip(verdicts.results()) {
            match *result {
                Ok(receipt) => self.note_sent(item, Place { record, position: receipt.position() }),
                Err(refusal) => self.note_refusal(item, refusal, breaks),
            }
        }
        Ok(())
    }

    fn note_refusal(&self, item: &Arc<Outgoing>, refusal: Refusal, breaks: u64) {
        let is_stale = item.epoch().zip(self.0.chain()).is_some_and(|(own, it)| own != it.epoch());
        match Step::after_refusal(refusal, is_stale) {
            Step::Keep => {}
            Step::Renew => {
                self.sign(item, item.deadline(), breaks);
                self.0.hasten_outbox();
            }
            Step::Sign => self.change(item, Outgoing::unsign),
            Step::Fail => self.change(item, |it| {
                it.status = Status::Refused(refusal);
                // Those bytes could land if the user joined.
                if refusal != Refusal::NotMember {
                    it.unsign();
                }
            }),
        }
    }

    async fn review(&self) -> Result<(), Error> {
        self.0.persist_aside().await?;
        // A snapshot from before a loss says nothing of what is there now.
        let snapshot = loop {
            let breaks = self.0.reader().breaks;
            let (snapshot, _) = Opener::bare().snapshot(self.0).await?;
            if breaks == self.0.reader().breaks {
                break snapshot;
            }
        };
        self.take_back_lost(&snapshot);
        for (stream, queue) in self.queues(is_signed) {
            self.search(stream, &queue, &snapshot).await?;
        }
        Ok(())
    }

    fn take_back_lost(&self, snapshot: &VerifiedSnapshot) {
        let (group, Some(chain)) = (self.0, self.0.chain()) else { return };
        let lost = BTreeSet::from_iter(group.all_lost().iter().map(Lost::author_hash));
        // They stay there until they have landed again, since another process may undo this change.
        let own = group.reader().losses.own.clone();
        let kept =
            BTreeMap::from_iter(own.iter().map(|it| (author_hash(&it.addressed), &*it.addressed)));
        for item in self.items().iter().filter(|it| self.may_be_lost(it)) {
            let Status::Sent { record, position } = item.status else { continue };
            let is_there = chain.has(record)
                && match snapshot.stream(item.stream) {
                    Some(shown) => shown.numbering().has(position),
                    None => !lost.contains(&item.author_hash),
                };
            match kept.get(&item.author_hash) {
                _ if is_there => {
                    self.note_sent(item, Place { record: chain.current().record, position })
                }
                Some(&sent) => self.change(item, |it| {
                    (it.status, it.addressed) = (Status::Waiting, Some(sent.clone()))
                }),
                None => self.change(item, |it| it.status = Status::Lost),
            }
        }
    }

    async fn search(
        &self,
        stream: StreamId,
        queue: &[Arc<Outgoing>],
        snapshot: &VerifiedSnapshot,
    ) -> Result<(), Error> {
        let (mut found, mut floor) = (BTreeMap::new(), None);
        if snapshot.stream(stream).is_some() {
            found = self.commits_of(stream, queue).await?;
            // Leaving and coming back meanwhile would have hidden pages without a word.
            floor = Some(self.0.read(stream, Window::NONE).await?.stream.readable().start);
        }
        for item in queue {
            if let Some((commit, chain)) = found.get(&item.author_hash).zip(self.0.chain())
                && let Some(place) = Place::of(&chain, commit.header().tenure, commit.index())
            {
                if let Some(addressed) = commit.entry().and(item.addressed.clone()) {
                    let own = Own::new(place, commit.header().time, addressed);
                    self.0.reader().losses.note_own(own);
                    self.0.reader().tell_inboxes();
                }
                self.note_sent(item, place);
                continue;
            }
            let is_whole = floor.map_or(is_creation(item), |floor| floor <= item.since);
            match Step::after_search(item.deadline(), snapshot.time(), is_whole) {
                Step::Keep | Step::Renew => {}
                Step::Sign => self.change(item, Outgoing::unsign),
                Step::Fail => self.change(item, |it| {
                    it.status = Status::Unknown;
                    it.unsign();
                }),
            }
        }
        Ok(())
    }

    /// By their author hashes.
    async fn commits_of(
        &self,
        stream: StreamId,
        queue: &[Arc<Outgoing>],
    ) -> Result<BTreeMap<Hash, Commit>, Error> {
        let wanted = BTreeSet::from_iter(queue.iter().map(|it| it.author_hash));
        let since = queue.iter().map(|it| it.since).min().unwrap_or(0);
        let latest = queue.iter().map(|it| it.deadline()).max().unwrap_or(0);
        let mut pages = self.0.pages(stream, since..u64::MAX, Direction::Forwards, PAGE_SLOTS_MAX);
        if queue.iter().filter_map(|it| it.content()).all(|it| it.class() == Class::Message) {
            pages = pages.of_messages();
        }
        let mut found = BTreeMap::new();
        while let Some(page) = pages.next().await? {
            let is_past = page.iter().any(|it| it.header().time > latest);
            let by_author = page.into_iter().map(|it| (it.header().author, it));
            found.extend(by_author.filter(|(author, _)| wanted.contains(author)));
            if is_past || found.len() == wanted.len() {
                break;
            }
        }
        Ok(found)
    }
}
