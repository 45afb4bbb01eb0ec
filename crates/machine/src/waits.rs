//! Slow mode's waits go with a copy, since a withheld slot does not show whose post it was.

use std::sync::Arc;

use guildhall_protocol::{Meter, StreamId, Time};

use crate::{Group, diff};

/// One of a stream's [waits](guildhall_protocol::Meters::waits).
pub type Wait = (StreamId, (Meter, Time));

impl Group {
    /// Those that last beyond the group's time `now`, stream by stream.
    pub fn waits(&self, now: Time) -> impl Iterator<Item = Wait> {
        self.streams
            .iter()
            .flat_map(move |(id, stream)| stream.state().meters.waits(now).map(|wait| (*id, wait)))
    }

    /// Those of them that a copy of the view `before` may not learn from the commits since.
    pub fn unseen_waits<'a>(
        &'a self,
        before: &'a Self,
        now: Time,
    ) -> impl Iterator<Item = Wait> + 'a {
        let purged = diff(&before.streams, &self.streams).filter_map(|(id, old, new)| {
            let head = old.map_or(0, |old| old.size() - 1);
            Some((*id, old, new.filter(|new| new.purged_since(head))?))
        });
        purged.flat_map(move |(id, old, new)| {
            let known = move |meter: &Meter| Some(old?.state().meters.rows().get(meter)?.0);
            let waits = new.state().meters.waits(now);
            waits.filter(move |(meter, end)| known(meter) != Some(*end)).map(move |wait| (id, wait))
        })
    }

    pub(crate) fn inherit_waits(&mut self, waits: &[Wait]) {
        for waits in waits.chunk_by(|one, next| one.0 == next.0) {
            if let Some(stream) = self.streams.get_mut(&waits[0].0).map(Arc::make_mut) {
                let mut meters = stream.state().meters.clone();
                waits.iter().for_each(|(_, wait)| meters.inherit(*wait, stream.tip().time()));
                stream.set_meters(meters);
            }
        }
    }
}
