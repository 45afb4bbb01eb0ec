//! Refills a replica from another. Slots are linked and refolded as in a handoff's copy.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_protocol::{Head, Slots, decode};

use crate::history::{Reach, Reader, Stream};
use crate::machine::{Charge, Manifest, View};
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Holdings;

const STREAMS_AT_ONCE: usize = 8;
/// A stream's blocks are stored once it has this many in memory, or fewer at its end.
const FLUSH_BLOCKS: usize = 512;
const FLUSH_BLOCKS_LAST: usize = 16;

struct CatchUp {
    holdings: Arc<Holdings>,
    local: View,
    from: usize,
    /// The machine's count of changes when this began.
    applied: u64,
    hold: Arc<()>,
}

/// The view that `manifest` describes, built on `local`, which nothing else writes.
pub fn catch_up(
    holdings: Arc<Holdings>,
    local: View,
    manifest: Bytes,
    from: usize,
) -> impl Future<Output = io::Result<(View, Arc<()>)>> {
    let applied = holdings.applied.load(Ordering::SeqCst);
    let hold = holdings.catching_up.clone();
    let catch_up = Arc::new(CatchUp { holdings, local, from, applied, hold });
    async move {
        let threads = &catch_up.holdings.host.threads;
        let decoded = threads.background(move || decode(&manifest)).await;
        let Manifest { outline, accounts, owed } = decoded.map_err(io::Error::other)?;
        let wanted: Vec<_> =
            outline.streams().map(|(charge, head)| (charge.clone(), *head)).collect();
        let fetches = (0..).zip(wanted).map(|(index, (charge, head))| {
            let catch_up = catch_up.clone();
            async move { io::Result::Ok((index, catch_up.stream(charge, head).await?)) }
        });
        let fetches: Vec<_> = fetches.collect();
        let mut streams: Vec<(usize, Stream)> =
            stream::iter(fetches).buffer_unordered(STREAMS_AT_ONCE).try_collect().await?;
        streams.sort_by_key(|(index, _)| *index);
        catch_up.holdings.fetched.lock().1.clear();
        let (_, mut streams): (Vec<_>, Vec<_>) = streams.into_iter().unzip();
        streams.iter_mut().zip(owed).for_each(|(stream, owed)| stream.owed = owed);
        let view = threads.background(move || outline.filled(accounts, streams)).await;
        Ok((view, catch_up.hold.clone()))
    }
}

impl CatchUp {
    /// The longest start of the stream that this replica has: its own, or an earlier try's.
    fn base(&self, charge: &Charge, head: &Head) -> Option<Stream> {
        let space = charge.space(head.stream);
        let own =
            self.local.groups.get(&charge.id).and_then(|group| group.streams.get(&head.stream));
        let (applied, fetched) = &mut *self.holdings.fetched.lock();
        if std::mem::replace(applied, self.applied) != self.applied {
            fetched.clear();
        }
        let bases = own.map(|own| &**own).into_iter().chain(fetched.get(&space));
        let bases = bases.filter(|base| base.space == space && base.size() <= head.position + 1);
        bases.max_by_key(|base| base.size()).map(Stream::fork)
    }

    async fn stream(self: Arc<Self>, charge: Arc<Charge>, head: Head) -> io::Result<Stream> {
        let (Holdings { host, config, .. }, end) = (&*self.holdings, head.position + 1);
        let mut stream = self.base(&charge, &head);
        loop {
            let start = stream.as_ref().map_or(0, Stream::size);
            if let Some(whole) = stream.take_if(|_| start == end) {
                let matches = whole.tip().previous() == head.id;
                return matches
                    .then_some(whole)
                    .ok_or_else(|| io::Error::other("the copy ends at another head"));
            }
            let request =
                ReplicaRequest::Slots { tenure: charge.id, stream: head.stream, start, end };
            let Some(PeerFrame::Slots { born, slots }) =
                ask_replica(host, config, self.from, &request).await
            else {
                return Err(io::Error::other("the other replica did not send the history"));
            };
            let base = stream.unwrap_or_else(|| {
                Stream::new(charge.space(head.stream), charge.id.group, head.stream, born)
            });
            let (catch_up, charge) = (self.clone(), charge.clone());
            stream = Some(
                host.threads
                    .background(move || catch_up.import(&charge, base, &slots, end))
                    .await?,
            );
        }
    }

    fn import(
        &self,
        charge: &Charge,
        mut stream: Stream,
        slots: &Slots,
        end: u64,
    ) -> io::Result<Stream> {
        let archive = &self.holdings.archive;
        let cited = Reader::new(&stream, archive, Reach::Bulk)
            .cited_by(stream.size(), slots)
            .map_err(io::Error::other)?;
        // The stream's own time is never ahead of the log's, so no live retry is forgotten.
        let now = slots.iter().map_while(Result::ok).last().map_or(0, |slot| slot.time());
        stream.import(&charge.chain, slots, &cited, now, |_| {}).map_err(io::Error::other)?;
        if stream.unsaved_blocks()
            >= if stream.size() == end { FLUSH_BLOCKS_LAST } else { FLUSH_BLOCKS }
        {
            let writer = archive.writer();
            // A machine that has moved on may have purged a block that is about to be written.
            if self.holdings.applied.load(Ordering::SeqCst) != self.applied {
                return Err(io::Error::other(
                    "the replica has applied commands since the copy began",
                ));
            }
            self.holdings.strays.store(true, Ordering::SeqCst);
            archive.flush(&mut stream, writer).map_err(io::Error::other)?;
            let (applied, fetched) = &mut *self.holdings.fetched.lock();
            if *applied == self.applied {
                fetched.insert(stream.space, stream.fork());
            }
        }
        Ok(stream)
    }
}
