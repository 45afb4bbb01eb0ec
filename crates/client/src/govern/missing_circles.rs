//! A handoff's source can leave out a circle, and say that the owner is no longer in it. An erased
//! circle leaves nothing to show that by, so only she can tell whether it is true.

use std::collections::BTreeSet;

use guildhall_protocol::{Content, Signed, Statement, StreamId};

use crate::{Error, Group};

impl Group {
    /// Lets this handle's handoffs go on without `circles`, which the user has left or was put out of.
    /// See [`Error::CirclesMissing`].
    pub fn accept_missing(&self, circles: &[StreamId]) {
        self.writes().accepted_missing.extend(circles);
    }

    pub(crate) fn streams_seen(&self) -> BTreeSet<StreamId> {
        self.knowledge().reader.heads.all().map(|it| it.head.stream).collect()
    }

    /// Fails if `tenure` has shown the user a circle that its `present` heads lack, and that they have
    /// not left from this device. Only those count that were `seen` before the heads were asked for.
    pub(crate) async fn check_circles(
        &self,
        (tenure, seen): (u32, &BTreeSet<StreamId>),
        present: Option<&Signed<Statement>>,
    ) -> Result<(), Error> {
        let mut missing = &self.circles_held(tenure) & seen;
        if !missing.is_empty() {
            // A source must not get around this by giving no answer.
            let heads = match present {
                Some(signed) => signed.value.heads.clone(),
                None => self.present_heads().await?.value.heads,
            };
            heads.iter().for_each(|head| _ = missing.remove(&head.stream));
        }
        match missing.is_empty() {
            true => Ok(()),
            false => Err(Error::CirclesMissing { circles: missing.into_iter().collect() }),
        }
    }

    fn circles_held(&self, tenure: u32) -> BTreeSet<StreamId> {
        let knowledge = &*self.knowledge();
        let (heads, writes) = (&knowledge.reader.heads, &knowledge.writes);
        let held = heads.all().filter(|it| it.tenure() == tenure).map(|it| it.head.stream);
        let mut held =
            BTreeSet::from_iter(held.filter(|it| *it != self.id().stream() && !it.is_channel()));
        for leave in writes.record.all().iter().filter(|it| it.meant() == Some(&Content::Leave)) {
            let last = heads.latest(leave.stream).map(|head| head.position);
            let jumps = knowledge.reader.losses.jumps(leave.stream);
            if leave.landings.iter().any(|it| Some(jumps.index_of(it.position)) >= last) {
                held.remove(&leave.stream);
            }
        }
        &held - &writes.accepted_missing
    }
}
