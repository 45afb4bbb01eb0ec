//! Choosing what leaves next, and taking the verdicts.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Content, Refusal, Window, encode};

use super::review::Review;
use super::{Courier, Scope};
use crate::Error;
use crate::ask::LIFETIME_S;
use crate::group::queue::Order;
use crate::read::open::Opener;
use crate::record::rules::{Step, batch_length};
use crate::record::{Outgoing, Status};

/// A batch is full at this size, which a slow link carries within a request's time limit.
const BATCH_BYTES: usize = 48 << 10;
const BATCHES_AT_ONCE: usize = 4;

impl Courier<'_> {
    /// Returns the receipts. One stream's failure holds up no other, and is reported at the end.
    pub async fn round(&self) -> Result<Vec<Receipt>, Error> {
        let group = self.group;
        let mut review = self.review().await?;
        let is_placed =
            |it: &Arc<Outgoing>| it.is_creation() || group.reader().heads.has(it.stream);
        if !review.has_snapshot && !self.queues().values().flatten().all(is_placed) {
            Opener::bare().snapshot(group).await?;
        }
        // With no head from before it was signed, no search could show that an item has not landed.
        for (stream, queue) in self.queues() {
            if !queue.iter().all(is_placed) && group.reader().heads.has(group.id().stream()) {
                group.read_channel(stream).await?;
            }
        }
        let deadline = group.time().await?.saturating_add(LIFETIME_S);
        for batch in self.batches(&review) {
            for item in batch.iter().filter(|it| !it.is_signed()) {
                review.fresh.extend((item.signings == 0).then_some(item.author_hash));
                let deadline = deadline.max(item.last_deadline.saturating_add(1));
                if let Err(error) = self.sign(item, deadline, review.breaks).await {
                    review.failure = Some(error);
                    break;
                }
            }
        }
        // Bytes that a loss has taken leave again.
        for item in self.batches(&review).concat().iter().filter(|it| it.is_signed()) {
            let head = group.head_position(item.stream);
            self.change(item, |it| it.unanswered = it.unanswered.or(Some(head)));
        }
        let ready = self.batches(&review).concat();
        self.persist().await?;
        // What is signed for a new epoch stays here until the lost items are back ahead of it.
        let erasures = Self { scope: Scope::Erasures, ..*self };
        let is_behind = matches!(self.scope, Scope::Outbox | Scope::Passing) && erasures.work() > 0;
        if is_behind || !self.due().is_empty() || review.breaks != group.reader().breaks {
            group.hasten_outbox();
            return Ok(Vec::new());
        }
        // What the merge has brought is another process's to send, or is for the next round.
        // Nothing may overtake it.
        let is_ready =
            |it: &Arc<Outgoing>| it.is_signed() && ready.iter().any(|own| Arc::ptr_eq(own, it));
        let send =
            |batch: Vec<_>| self.send(batch.into_iter().take_while(is_ready).collect(), &review);
        let sending = Vec::from_iter(self.batches(&review).into_iter().map(send));
        let sent: Vec<_> = stream::iter(sending).buffered(BATCHES_AT_ONCE).collect().await;
        self.persist().await?;
        let receipts = sent.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
        review.failure.or(self.is_held().then_some(Error::LostRemovals)).map_or(Ok(receipts), Err)
    }

    /// Only the outbox saves read positions with its items.
    pub(super) async fn persist(&self) -> Result<(), Error> {
        match self.scope {
            Scope::Outbox => self.group.persist_aside().await,
            _ => self.group.persist_record().await,
        }
    }

    fn batches(&self, review: &Review) -> Vec<Vec<Arc<Outgoing>>> {
        self.group.with_record(|record, sight| record.settle(sight));
        let batch = |queue: Vec<Arc<Outgoing>>| {
            let terms = Vec::from_iter(queue.iter().map(|it| (it.deadline(), it.epoch())));
            let length = batch_length(&terms);
            let mut bytes = 0;
            let may_go = |it: &Arc<Outgoing>| {
                let before = bytes;
                bytes += encode(&it.addressed).len();
                before < BATCH_BYTES && review.allows(it)
            };
            queue.into_iter().take(length.min(ENTRIES_MAX)).take_while(may_go).collect()
        };
        self.queues().into_values().map(batch).collect()
    }

    /// In one request, so that no part can fail while a later one lands.
    async fn send(
        &self,
        mut batch: Vec<Arc<Outgoing>>,
        review: &Review,
    ) -> Result<Vec<Receipt>, Error> {
        let verdicts = loop {
            let Some(first) = batch.first() else { return Ok(Vec::new()) };
            let entries = batch.iter().filter_map(|it| it.addressed.clone()).collect();
            let error = match self.group.send_entries(entries, Order::Kept).await {
                Ok((verdicts, _)) => break verdicts,
                Err(error) => error,
            };
            let Error::OverQuota { quota, .. } = error.clone().cause() else { return Err(error) };
            match Step::after_quota(quota, batch.len()) {
                Step::Split => batch.truncate(batch.len() / 2),
                Step::Fail => {
                    // Nobody has signed that, so the bytes stay.
                    self.change(first, |it| it.status = Status::OverQuota(quota));
                    batch.clear();
                }
                _ => return Err(error),
            }
        };
        let mut receipts = Vec::new();
        for (item, result) in batch.iter().zip(verdicts.results()) {
            match *result {
                Ok(receipt) => receipts.push(receipt),
                Err(refusal) => self.note_refusal(item, refusal, review).await?,
            }
        }
        Ok(receipts)
    }

    async fn note_refusal(
        &self,
        item: &Arc<Outgoing>,
        refusal: Refusal,
        review: &Review,
    ) -> Result<(), Error> {
        if refusal == Refusal::NoSuchTarget && matches!(item.meant(), Some(Content::Purge { .. })) {
            // It may span a jump that is news.
            let _ = self.group.read(item.stream, Window::NONE).await;
        }
        match Step::after_refusal(refusal, self.is_stale(item, refusal)) {
            Step::Keep | Step::Split => {}
            // The very call with which it left has found the loss. As for a plain write, that puts it in no doubt.
            Step::Renew
                if review.breaks != self.group.reader().breaks
                    && review.fresh.contains(&item.author_hash) =>
            {
                let judged = self.group.with_record(|_, sight| sight.record());
                self.change(item, |it| it.judged = judged);
                self.group.hasten_outbox();
            }
            Step::Renew => {
                self.sign(item, item.deadline(), review.breaks).await?;
                self.group.hasten_outbox();
            }
            Step::Sign => self.change(item, |it| {
                it.unsign();
                if refusal == Refusal::DeadlineTooFar {
                    it.last_deadline = 0;
                }
            }),
            Step::Fail => self.change(item, |it| {
                it.status = Status::Refused(refusal);
                // Those bytes could land if the user joined.
                if refusal != Refusal::NotMember {
                    it.unsign();
                }
            }),
        }
        Ok(())
    }
}
