//! Reading the commits that settle the user's [receipts](crate::receipts).

use guildhall_protocol::{Head, Refusal, StreamId, Window};

use crate::receipts::Receipts;
use crate::{Error, Group};

/// With this many unchecked in a stream, a write there first checks the oldest.
const RECEIPTS_MAX: usize = 32;

impl Group {
    /// Fails unless every receipt before `head` is part of the verified history.
    pub(crate) async fn check_receipts(&self, head: Head) -> Result<(), Error> {
        self.check_receipts_before(head.stream, head.position).await
    }

    pub(crate) async fn check_receipts_before(&self, id: StreamId, end: u64) -> Result<(), Error> {
        self.read_receipts(id, |receipts| receipts.oldest_window(id, end)).await
    }

    /// Checks receipts of `stream` until there is room for another.
    pub(crate) async fn make_room_for_receipt(&self, stream: StreamId) -> Result<(), Error> {
        let next = |receipts: &Receipts| {
            let is_full = receipts.of(stream).len() >= RECEIPTS_MAX;
            is_full.then(|| receipts.oldest_window(stream, u64::MAX))?
        };
        self.read_receipts(stream, next).await
    }

    /// Reads each `next` window. A page starts where it was asked to, or at the floor, so each
    /// read fails or settles the oldest receipt.
    async fn read_receipts(
        &self,
        stream: StreamId,
        next: impl Fn(&Receipts) -> Option<Window>,
    ) -> Result<(), Error> {
        let next = || next(&self.knowledge().heads.receipts);
        while next().is_some() {
            let turn = self.knowledge().heads.receipts.turn.clone();
            let _turn = turn.lock().await;
            let Some(window) = next() else { break };
            let read = || self.read_page(stream, window, &*self.client().options().authors);
            match read().await {
                // A refusal settles nothing. Only a snapshot shows that the user has left.
                Err(Error::Refused(Refusal::NoAccess)) => {
                    self.forget_streams_left().await?;
                    if next() == Some(window) {
                        read().await?;
                    }
                }
                read => drop(read?),
            }
        }
        Ok(())
    }
}
