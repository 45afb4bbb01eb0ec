//! This server's own ticks, and those that it keeps as a witness of others.
//!
//! A tick is signed only once it is committed. So one that bears this server's signature and is not
//! in its log shows that the log has lost its end, whatever any clock says.

use std::cmp::Reverse;

use guildhall_protocol::limits::WITNESSED_RUNS_MAX;
use guildhall_protocol::{Hint, PublicKey, Signed, Tick, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Of this server's runs. Nothing is said of a tick from before the oldest.
const RUNS_MAX: usize = 256;
/// Servers whose ticks are kept. Further ones have no witness here.
const WITNESSED_SERVERS_MAX: usize = 4096;

/// The servers that must [record](guildhall_tenure::runs) this one's start. Only the first log has any.
pub type Witnesses = OrdMap<PublicKey, Hint>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    id: u64,
    count: u64,
    time: Time,
}

/// Only the first log has any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticks {
    /// Each with its last tick, the latest last.
    runs: Vec<Run>,
    /// Ticks up to this time show nothing new: they are too old, or their loss is known.
    settled: Time,
    /// See [`Tick::began`].
    began: Time,
    pub witnessed: Witnessed,
}

impl Ticks {
    pub(super) fn tick(&mut self, id: u64, time: Time, (needs_hold, rises): (bool, bool)) {
        // Whatever was signed before the first tick after a hold belongs to no group that is now served.
        if self.is_held() && rises {
            // The time may have gone back with the disks, and must not hide the ticks that follow.
            self.began = time.max(self.settled.max(self.began).saturating_add(1));
            self.settled = time.saturating_sub(1).max(1);
        } else if self.is_held() || self.runs.is_empty() && !needs_hold {
            self.settled = self.settled.max(time.saturating_sub(1));
            self.began = time;
        }
        let count = self.runs.extract_if(.., |run| run.id == id).last().map_or(0, |run| run.count);
        self.runs.push(Run { id, count: count + 1, time });
        self.trim();
    }

    fn trim(&mut self) {
        if self.runs.len() > RUNS_MAX {
            self.settled = self.settled.max(self.runs.remove(0).time);
        }
    }

    /// The groups are held. Those that are reopened must not be held again for the same loss, of
    /// which a tick from `shown` is known.
    pub(super) fn settle(&mut self, shown: Time) {
        self.settled = self.settled.max(shown);
        self.runs.clear();
    }

    /// A restore knows that it has gone back, so it needs none of its own runs.
    pub(super) fn for_backup(&self) -> Self {
        Self { began: self.began, witnessed: self.witnessed.clone(), ..Self::default() }
    }

    /// Of a log with no runs. Otherwise it has never ticked, or has gone back to before it did.
    pub fn was_held(&self) -> bool {
        self.settled > 0
    }

    /// Whether a loss of what was committed at `time` is known, or too old to matter.
    pub fn is_settled(&self, time: Time) -> bool {
        time <= self.settled
    }

    /// Whether there is neither a tick nor the mark of a hold.
    pub fn is_blank(&self) -> bool {
        self.runs.is_empty() && !self.was_held()
    }

    /// Whether the groups have been held, with no tick since.
    pub fn is_held(&self) -> bool {
        self.runs.is_empty() && self.was_held()
    }

    /// Whether the groups have been held, and none has gone on since. See [`Tick::run_name`].
    pub fn is_provisional(&self) -> bool {
        // A log that has only forgotten its oldest runs has others.
        self.was_held() && self.runs.iter().all(|it| Tick::is_provisional_run(it.id))
    }

    /// The name under which the next tick of a run that was `drawn` is committed.
    pub fn run_name(&self, drawn: u64) -> u64 {
        Tick::run_name(drawn, self.is_provisional())
    }

    /// Accounts for every tick of the provisional `run` of a copy of this server.
    pub(super) fn excuse(&mut self, id: u64) {
        let is_new = self.runs.iter().all(|it| it.id != id);
        if let Some(last) = self.runs.last().filter(|_| is_new) {
            self.runs.push(Run { id, count: u64::MAX, time: last.time });
            self.trim();
        }
    }

    /// Whether there is any since the groups were last held.
    pub fn has_begun(&self) -> bool {
        !self.runs.is_empty()
    }

    /// The last tick of `run`, for `server` to sign.
    pub fn last(&self, server: PublicKey, run: u64) -> Option<Tick> {
        let Run { count, time, .. } = *self.runs.iter().rfind(|it| it.id == run)?;
        Some(Tick { server, run, count, time, began: self.began })
    }

    /// Whether `tick` is accounted for. Once it is, it stays so in every later view.
    pub fn has(&self, tick: &Tick) -> bool {
        let last = self.last(tick.server, tick.run);
        // Machines that a restore has replaced go on ticking until they hear of it.
        let is_of_replaced = tick.began < self.began;
        last.is_some_and(|last| last.count >= tick.count)
            || tick.latest_time() <= self.settled
            || is_of_replaced
    }

    /// If this server's own `tick` shows a loss, the last time before it that the log has. The view
    /// must be current.
    pub fn lost_since(&self, tick: &Tick) -> Option<Time> {
        let before = self.runs.iter().map(|run| run.time).filter(|time| *time <= tick.time).max();
        (!self.is_held() && !self.has(tick)).then(|| before.unwrap_or(self.settled))
    }
}

/// Other servers' verified ticks: the last of each of their latest runs. A new run does not replace
/// the one before, or a lost answer would take the proof with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed(OrdMap<PublicKey, Vec<Signed<Tick>>>);

impl Witnessed {
    pub fn of(&self, server: &PublicKey) -> &[Signed<Tick>] {
        self.0.get(server).map_or(&[], Vec::as_slice)
    }

    pub fn has_room_for(&self, server: &PublicKey) -> bool {
        self.0.contains_key(server) || self.0.len() < WITNESSED_SERVERS_MAX
    }

    pub fn all(&self) -> impl Iterator<Item = &Signed<Tick>> {
        self.0.values().flatten()
    }

    /// Drops the servers of which `saved` has all that is kept here.
    pub fn forget(&mut self, saved: &Self) {
        for (server, ticks) in &saved.0 {
            if self.of(server) == ticks {
                self.0.remove(server);
            }
        }
    }

    pub fn keep(&mut self, signed: Signed<Tick>) {
        self.keep_by(signed, (true, true));
    }

    pub(super) fn keep_by(
        &mut self,
        signed: Signed<Tick>,
        (goes_by_rank, sets_apart): (bool, bool),
    ) {
        let Tick { server, run, count, .. } = signed.value;
        let mut kept = self.of(&server).to_vec();
        let is_old = kept.iter().any(|it| it.value.run == run && it.value.count >= count);
        if is_old || !self.has_room_for(&server) {
            return;
        }
        kept.retain(|it| it.value.run != run);
        if goes_by_rank {
            kept.insert(0, signed);
            kept.sort_by_key(|it| Reverse(it.value.rank()));
        } else {
            kept.push(signed);
            kept.sort_by_key(|it| Reverse(it.value.time));
        }
        if sets_apart {
            let mut has_one = false;
            kept.retain(|it| !it.value.is_provisional() || !std::mem::replace(&mut has_one, true));
        }
        kept.truncate(WITNESSED_RUNS_MAX);
        self.0.insert(server, kept);
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::SecretKey;

    use super::*;

    fn after(ticks: &[(u64, Time)]) -> Ticks {
        let mut all = Ticks::default();
        ticks.iter().for_each(|&(run, time)| all.tick(run, time, (true, true)));
        all
    }

    fn last(ticks: &[(u64, Time)]) -> Tick {
        after(ticks).last(PublicKey::ZERO, ticks[ticks.len() - 1].0).unwrap()
    }

    #[test]
    fn only_a_tick_that_the_log_has_lost_shows_a_loss() {
        let (kept, same_run) = ([(1, 100), (1, 110)], [(1, 100), (1, 110), (1, 120)]);
        let later_run = [(1, 100), (1, 110), (2, 130)];
        // The new run may begin in the very second of the lost tick, or before it by a slow clock.
        for start in [125, 130, 9000] {
            let restarted = after(&[kept[0], kept[1], (3, start)]);
            assert_eq!(restarted.lost_since(&last(&kept)), None);
            assert_eq!(restarted.lost_since(&last(&same_run)), Some(110));
            assert!(restarted.lost_since(&last(&later_run)).is_some());
        }
    }

    #[test]
    fn a_known_loss_an_earlier_server_and_a_forgotten_run_show_none() {
        let mut held = after(&[(1, 100)]);
        held.settle(120);
        assert_eq!(held.lost_since(&last(&[(2, 150)])), None);
        held.tick(3, 200, (true, true));
        assert_eq!(held.lost_since(&last(&[(2, 150)])), None);
        for began in [200, 210] {
            assert_eq!(held.lost_since(&Tick { began, ..last(&[(4, 210)]) }), Some(200));
        }
        assert_eq!(held.lost_since(&last(&[(1, 100), (5, 210)])), None);

        let long = after(&Vec::from_iter((1..=RUNS_MAX as u32 + 1).map(|it| (it.into(), it))));
        assert_eq!(long.lost_since(&last(&[(1, 1)])), None);
    }

    #[test]
    fn a_witness_keeps_the_last_tick_of_each_of_the_latest_runs() {
        let (key, mut witnessed) = (SecretKey::from_seed([1; 32]), Witnessed::default());
        for (run, count, time) in
            [(1, 1, 10), (2, 5, 60), (2, 4, 50), (3, 1, 70), (4, 1, 80), (1, 2, 15)]
        {
            witnessed.keep(key.sign(Tick { server: key.public(), run, count, time, began: 10 }));
        }
        let kept = witnessed.of(&key.public()).iter().map(|it| (it.value.run, it.value.count));
        assert_eq!(Vec::from_iter(kept), [(4, 1), (3, 1), (2, 5)]);
    }
}
