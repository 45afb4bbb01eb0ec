//! Purges messages that have outlived their stream's retention setting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::{Class, Facts, Time};
use guildhall_store::Space;

use crate::history::{ReadError, Reader, Stream};
use crate::machine::{Command, TenureId};
use crate::shard::Shard;

const PAUSE: Duration = Duration::from_secs(5);
/// A message may stay a tenth longer than the setting, up to this, so that purges come in batches.
const GRACE_S_MAX: u32 = 60;

/// Where the oldest message that may still be there is, and its time, as last seen.
#[derive(Clone, Copy, Default)]
struct Oldest {
    position: u64,
    time: Time,
}

pub async fn enforce(shard: Shard) {
    let mut oldest: BTreeMap<Space, Oldest> = BTreeMap::new();
    let mut leads = shard.log.leads();
    while leads.wait_for(|leads| *leads).await.is_ok() {
        let view = shard.view();
        let groups = view.groups.values().filter(|group| group.charge.takes_writes());
        let streams =
            groups.flat_map(|group| group.streams.values().map(|stream| (group.id(), stream)));
        let streams = streams.filter_map(|(id, stream)| {
            Some((id, stream.clone(), stream.state().settings.retention_s?))
        });
        let streams: Vec<_> = streams.collect();
        drop(view);
        let before = std::mem::take(&mut oldest);
        for (id, stream, retention_s) in streams {
            let seen = before.get(&stream.space).copied().unwrap_or_default();
            oldest.insert(
                stream.space,
                expire(&shard, id, stream, retention_s, seen).await.unwrap_or(seen),
            );
        }
        tokio::time::sleep(PAUSE).await;
    }
}

async fn expire(
    shard: &Shard,
    tenure: TenureId,
    stream: Arc<Stream>,
    retention_s: u32,
    seen: Oldest,
) -> Option<Oldest> {
    let cutoff = shard.log.now().checked_sub(retention_s)?;
    let overdue = cutoff.checked_sub((retention_s / 10).min(GRACE_S_MAX))?;
    let (id, start) = (stream.tip().stream(), seen.position.max(stream.expired()));
    if seen.time > overdue || start >= stream.size() {
        return Some(seen);
    }
    let search = move |archive: &_, reach| {
        let reader = Reader::new(&stream, archive, reach);
        let oldest = first_message(&reader, start..stream.size())?;
        let is_due = oldest.position < stream.size() && oldest.time <= overdue;
        Ok((
            oldest,
            is_due
                .then(|| last_before(&reader, oldest.position..stream.size(), cutoff))
                .transpose()?,
        ))
    };
    let (oldest, due) = shard.holdings.read_at_leisure(search).await.ok()?;
    if let Some((last, cited)) = due {
        let salt = shard.holdings.host.random.bytes();
        shard
            .propose(&Command::Expire { tenure, stream: id, before: last + 1, cited, salt })
            .await
            .ok()?;
    }
    Some(oldest)
}

fn first_message(
    reader: &Reader<'_>,
    positions: std::ops::Range<u64>,
) -> Result<Oldest, ReadError> {
    let mut position = positions.start;
    for piece in reader.pieces(positions) {
        for slot in piece?.iter().map_while(Result::ok) {
            if slot.entry().is_some_and(|entry| entry.content.class() == Class::Message) {
                return Ok(Oldest { position, time: slot.time() });
            }
            position += 1;
        }
    }
    Ok(Oldest { position, time: 0 })
}

/// The last of `positions` whose time is at most `cutoff`, given that the first one's is.
fn last_before(
    reader: &Reader<'_>,
    positions: std::ops::Range<u64>,
    cutoff: Time,
) -> Result<(u64, Facts), ReadError> {
    let (mut low, mut high) = (positions.start, positions.end);
    while high - low > 1 {
        let middle = low.midpoint(high);
        if reader.slot(middle)?.time() <= cutoff { low = middle } else { high = middle }
    }
    Ok((low, reader.slot(low)?.facts()))
}
