//! Taking back all that the user has written.

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_protocol::limits::{OWN_SLOTS, READS_MAX};
use guildhall_protocol::verify::{Receipt, VerifiedStream};
use guildhall_protocol::{Content, Index, Operation, Refusal, Role, StreamId, Window};

use crate::query::Query;
use crate::question::Routing;
use crate::write::moderation::STREAMS_AT_ONCE;
use crate::{Error, Group};

impl Group {
    /// Retracts all the user's messages and names in `stream`, also those of earlier stays, and
    /// says how many. For the group-wide stream it does so in every channel too. The authority finds
    /// them. After an error it can be repeated.
    pub async fn retract_all(&self, stream: StreamId) -> Result<usize, Error> {
        // Also those that a loss has taken.
        let is_group = stream == self.id().stream();
        self.writes().record.withdraw_texts(|it| it == stream || is_group && it.is_channel());
        self.retract_in_each(&self.with_channels(stream).await?).await
    }

    /// It ends with the first few streams among which one fails.
    async fn retract_in_each(&self, streams: &[StreamId]) -> Result<usize, Error> {
        let mut count = 0;
        for some in streams.chunks(STREAMS_AT_ONCE) {
            let counts = join_all(Vec::from_iter(some.iter().map(|it| self.retract_in(*it)))).await;
            count += counts.iter().flatten().sum::<usize>();
            Error::of_all(counts.into_iter().filter(Result::is_err))
                .map_err(|it| it.after_changes(count))?;
        }
        Ok(count)
    }

    async fn retract_in(&self, stream: StreamId) -> Result<usize, Error> {
        let shown = self.read(stream, Window::NONE).await?.stream;
        let starts = stream::iter((0..shown.indexes().end.0).step_by(OWN_SLOTS));
        let found = starts.map(|from| self.retractions(&shown, from)).buffered(READS_MAX / 2);
        let retractions = found.try_concat().await?;
        self.write_all(stream, &retractions).await.map(|()| retractions.len())
    }

    /// [Retracts all](Self::retract_all) in a circle, or in the group, its channels and each of the user's circles,
    /// and then leaves. A circle that they have left before is out of their reach.
    pub async fn retract_and_leave(&self, stream: StreamId) -> Result<(usize, Receipt), Error> {
        let (snapshot, is_group) = (self.snapshot().await?, stream == self.id().stream());
        if is_group && snapshot.streams()[0].member().role == Role::Owner {
            return Err(Refusal::OwnerMustStay.into());
        }
        self.writes().record.withdraw_texts(|it| is_group || it == stream);
        let streams = self.all_streams(&snapshot).await?.into_iter().map(|(id, _)| id);
        let left = Vec::from_iter(streams.filter(|it| is_group || *it == stream));
        let count = self.retract_in_each(&left).await?;
        Ok((count, self.leave(stream).await.map_err(|it| it.after_changes(count))?))
    }

    /// What would retract each of the user's texts in the [`OWN_SLOTS`] slots from the index `from`.
    pub async fn retractions(
        &self,
        shown: &VerifiedStream,
        from: u64,
    ) -> Result<Vec<Content>, Error> {
        let operation = Operation::Own { stream: shown.id(), from };
        let mut query = Query::new(operation, Routing::History, |verifier, ask, signed| {
            verifier.own(ask, signed)
        });
        let retraction = |(index, salt_hash)| Content::Retract {
            position: shown.numbering().position(Index(index)),
            salt_hash,
        };
        Ok(self.exchange(&mut query).await?.into_iter().map(retraction).collect())
    }
}
