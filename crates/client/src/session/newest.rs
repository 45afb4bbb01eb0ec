//! The newest screen of each long gap, ahead of all gaps.

use futures::{StreamExt, TryStreamExt, stream};
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::{StreamId, Window};

use crate::{Error, Event, Group};

/// An event for each of `screens` that has a message.
pub(crate) async fn read(
    group: Group,
    screens: Vec<(StreamId, Window)>,
) -> Result<Vec<Event>, Error> {
    let read = |(stream, window)| {
        let group = group.clone();
        async move {
            let mut commits = group.read(stream, window).await?.page;
            commits.retain(|it| !it.is_skippable());
            Ok::<_, Error>(Vec::from_iter(
                (!commits.is_empty()).then_some(Event::Newest { stream, commits }),
            ))
        }
    };
    stream::iter(screens).map(read).buffered(READS_MAX / 2).try_concat().await
}
