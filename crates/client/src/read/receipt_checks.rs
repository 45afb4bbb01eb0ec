//! Reading the commits that settle the user's [receipts](crate::state::receipts).

use guildhall_protocol::verify::VerifiedStream;
use guildhall_protocol::{Positions, Refusal, StreamId, Window};

use crate::state::receipts::{LEFT, Receipts};
use crate::{Error, Group};

/// With this many unchecked in a stream, a write there first checks the oldest.
const RECEIPTS_MAX: usize = 32;

impl Group {
    /// Fails unless every receipt from the floor of `shown` to its head is part of its history.
    pub(crate) async fn check_receipts(&self, shown: &VerifiedStream) -> Result<(), Error> {
        self.check_receipts_in(
            shown.id(),
            shown.stored_member().floor..shown.signed_head().position,
        )
        .await
    }

    /// The same for those at `positions`, and any before them that are not hidden. It fails with
    /// `NoAccess` if the authority now hides one at `positions`.
    pub(crate) async fn check_receipts_in(
        &self,
        stream: StreamId,
        Positions { start, end }: Positions,
    ) -> Result<(), Error> {
        let next = move |receipts: &Receipts| {
            receipts.oldest_window(stream, receipts.floor(stream).min(start)..end)
        };
        self.read_receipts(stream, start, next).await
    }

    /// Checks receipts of `stream` until there is room for another.
    pub(crate) async fn make_room_for_receipt(&self, stream: StreamId) -> Result<(), Error> {
        let next = move |receipts: &Receipts| {
            let readable = receipts.floor(stream)..LEFT;
            let is_full = receipts.within(stream, readable.clone()).len() >= RECEIPTS_MAX;
            is_full.then(|| receipts.oldest_window(stream, readable))?
        };
        match self.read_receipts(stream, LEFT, next).await {
            // Only a snapshot shows that the user has left. The write may be their way back, or
            // their way out of a dispute.
            Err(error)
                if error == Refusal::NoAccess.into() || self.disputed().contains(&stream) =>
            {
                self.hide_streams_left().await?;
                self.read_receipts(stream, LEFT, next).await
            }
            checked => checked,
        }
    }

    /// Reads each `next` window. A page starts where it was asked to, or at the floor, so each
    /// read fails, or settles or hides the oldest receipt. None may be hidden from `due` on.
    async fn read_receipts(
        &self,
        stream: StreamId,
        due: u64,
        next: impl Fn(&Receipts) -> Option<Window> + Copy + Send + Sync + 'static,
    ) -> Result<(), Error> {
        let next = move |group: &Self| next(&group.reader().heads.receipts);
        let options = self.client().options();
        while next(self).is_some() {
            let (group, authors) = (self.clone(), options.authors.clone());
            let check = async move {
                let Some(window) = next(&group) else { return Ok(due) };
                Ok(group.read_page(stream, window, &*authors).await?.stream.stored_member().floor)
            };
            let floor = self.receipt_checks().take(options.time_limit, check).await?;
            if floor > due && !self.reader().heads.receipts.within(stream, due..floor).is_empty() {
                return Err(Refusal::NoAccess.into());
            }
        }
        Ok(())
    }
}
