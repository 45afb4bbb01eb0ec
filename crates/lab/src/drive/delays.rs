//! Notices when a tail may have kept its reader waiting, whether or not the client did.
//!
//! Only the merged record knows when a commit was saved. So each entry of the run carries in its
//! salt the time at which it was due, and a reader records just those that come long after that.

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Salt};
use rustc_hash::FxHashMap;

use super::World;
use crate::record::{Delay, Micros, STALL, StreamNumber, UserNumber};

/// A salt for an entry that is due at `scheduled`.
pub fn stamped_salt(scheduled: Micros) -> Salt {
    (u128::from(rand::random::<u64>()) << 64 | u128::from(scheduled as u64)).to_le_bytes()
}

/// When a commit of the run was due, unless the product made its salt.
pub fn stamp(commit: &Commit) -> Option<Micros> {
    let entry = commit.entry()?;
    let is_stamped = matches!(entry.content, Content::Message { .. } | Content::Set(_));
    is_stamped.then_some(u128::from_le_bytes(entry.salt) as Micros)
}

/// The delays of one session, from when it first caught up.
pub struct Delays {
    reader: UserNumber,
    /// When a commit last came in good time.
    pub quiet_since: Micros,
    /// The delay that each stream is in.
    open: FxHashMap<StreamNumber, Delay>,
}

impl Delays {
    pub fn new(reader: UserNumber, now: Micros) -> Self {
        Self { reader, quiet_since: now, open: FxHashMap::default() }
    }

    /// Takes in a batch, by tail or by gap fill.
    pub fn take(&mut self, world: &World, stream: StreamNumber, commits: &[Commit], now: Micros) {
        let start = world.starting_stream(stream).length;
        let mut of_run = commits.iter().filter(|commit| commit.position() >= start);
        let Some((position, due)) =
            of_run.find_map(|one| Some((one.header().position, stamp(one)?)))
        else {
            return;
        };
        let (batch, is_late) = ((position, now), now - due >= STALL);
        let goes_on = |delay: &&mut Delay| delay.last.is_some_and(|last| now - last.1 < STALL);
        if is_late && let Some(delay) = self.open.get_mut(&stream).filter(goes_on) {
            return delay.last = Some(batch);
        }
        let ended = match is_late {
            true => self.open.insert(stream, self.delay(stream, batch, Some(batch))),
            false => {
                self.quiet_since = now;
                self.open.remove(&stream)
            }
        };
        ended.into_iter().for_each(|delay| world.recorder.part().delays.push(delay));
    }

    /// `awaited` has each stream's next position, which may have been saved long ago.
    pub fn close(self, world: &World, awaited: impl Iterator<Item = (StreamNumber, u64)>) {
        let (now, delays) = (world.clock.now(), &mut world.recorder.part().delays);
        delays.extend(awaited.map(|(stream, next)| self.delay(stream, (next, now), None)));
        delays.extend(self.open.into_values());
    }

    fn delay(
        &self,
        stream: StreamNumber,
        first: (u64, Micros),
        last: Option<(u64, Micros)>,
    ) -> Delay {
        Delay { reader: self.reader, stream, quiet_since: self.quiet_since, first, last }
    }
}
