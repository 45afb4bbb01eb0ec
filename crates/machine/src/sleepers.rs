//! The devices that wait to be woken. They are [added rows](crate::AddedRows) of the first log.

use bytes::Bytes;
use guildhall_protocol::{PublicKey, Tag, decode, encode, hash};

use crate::added::Table;
use crate::{AddedRows, Outcome, SleepStep, Sleeper, View, diff};

const SLEEPERS: u8 = Table::Sleepers as u8;
const FOOTPRINT: u8 = Table::SleepersFootprint as u8;

/// One user's devices. The one that has slept longest makes way.
pub const SLEEPERS_MAX: usize = 8;
/// What the replica that watches takes for each group, and for each stream.
const WATCH_BYTES: u64 = 8 << 10;
const STREAM_BYTES: u64 = 1 << 10;

fn prefix(user: PublicKey) -> Bytes {
    encode(&(SLEEPERS, user)).into()
}

fn key(user: PublicKey, endpoint: &str) -> Bytes {
    encode(&(SLEEPERS, user, hash(Tag::Server, endpoint))).into()
}

fn read(row: &[u8]) -> Sleeper {
    decode(row).expect("a sleeper was stored there")
}

impl Sleeper {
    fn footprint(&self) -> u64 {
        self.watches.iter().map(|it| WATCH_BYTES + it.heads.len() as u64 * STREAM_BYTES).sum()
    }

    /// Each device whose sleep differs between `old` and `new`, by its key, and with its sleep in `new`.
    pub fn changes(old: &AddedRows, new: &AddedRows) -> Vec<(Bytes, Option<Self>)> {
        let own = diff(old, new).filter(|(key, ..)| key[0] == SLEEPERS);
        own.map(|(key, _, row)| (key.clone(), row.map(|it| read(it)))).collect()
    }
}

impl View {
    /// The memory that all sleepers take.
    pub fn sleepers_footprint(&self) -> u64 {
        let row = self.added.get(&[FOOTPRINT][..]);
        row.map_or(0, |it| decode(it).expect("a number was stored there"))
    }

    /// Whether a command of this later set is in the state's past. Only a set that every release of
    /// this format has may be listed here, since a restored server may run any of them.
    pub fn has_applied_set(&self, set: u32) -> bool {
        set == Sleeper::COMMAND_SET && self.added.contains_key(&[FOOTPRINT][..])
    }

    pub fn sleepers_of(&self, user: PublicKey) -> Vec<Sleeper> {
        let rows = self.added.range(prefix(user)..);
        rows.take_while(|(key, _)| key.starts_with(&prefix(user))).map(|(_, it)| read(it)).collect()
    }

    pub(crate) fn sleep_step(&mut self, step: SleepStep) -> Outcome {
        match step {
            SleepStep::Begin(Sleeper { user, .. }) if !self.accounts.has(&user) => {
                return Outcome::Rejected;
            }
            SleepStep::Begin(new) => {
                let row = Some(&new).filter(|it| !it.watches.is_empty());
                self.set_sleeper(key(new.user, &new.endpoint), row);
                let own = self.sleepers_of(new.user);
                let others = own.iter().filter(|it| it.endpoint != new.endpoint);
                if let Some(old) =
                    others.min_by_key(|it| it.since).filter(|_| own.len() > SLEEPERS_MAX)
                {
                    self.set_sleeper(key(old.user, &old.endpoint), None);
                }
            }
            SleepStep::End { user, endpoint, id } => {
                let key = key(user, &endpoint);
                if self.added.get(&key).is_some_and(|it| read(it).id == id) {
                    self.set_sleeper(key, None);
                }
            }
            SleepStep::Advance { user, endpoint, id, watch, heads } => {
                let key = key(user, &endpoint);
                if let Some(mut row) =
                    self.added.get(&key).map(|it| read(it)).filter(|it| it.id == id)
                    && let Some(watched) = row.watches.get_mut(watch as usize)
                {
                    watched.heads = heads;
                    self.set_sleeper(key, Some(&row));
                }
            }
        }
        Outcome::Done
    }

    pub(crate) fn forget_sleepers(&mut self, user: PublicKey) {
        for sleeper in self.sleepers_of(user) {
            self.set_sleeper(key(user, &sleeper.endpoint), None);
        }
    }

    fn set_sleeper(&mut self, key: Bytes, new: Option<&Sleeper>) {
        let old = match new {
            Some(new) => self.added.insert(key, encode(new).into()),
            None => self.added.remove(&key),
        };
        let bytes = self.sleepers_footprint() + new.map_or(0, Sleeper::footprint)
            - old.map_or(0, |it| read(&it).footprint());
        self.added.insert(Bytes::from_static(&[FOOTPRINT]), encode(&bytes).into());
    }
}
