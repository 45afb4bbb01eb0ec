//! Counts what has a rate: posts in slow mode, joins by an invite or a pass, and moderators' purges of old history.
//!
//! No root covers the counts, and nobody can list them. A withheld slot does not show its author, so
//! two servers that copied one history at different times may count differently: see [`Counter`].
//! Replicas must decide alike, so one that is refilled is given its fellows' counts.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::limits::SLOW_S_MAX;
use crate::{PublicKey, Time};

/// Who counts, which decides what becomes of a commit that is over its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counter {
    /// Refuses it.
    Authority,
    /// Refuses it, unless an honest authority can have counted otherwise.
    Auditor,
    /// Takes it as the start of a period. To refuse it would leave the group with no copy, for good.
    Copy,
}

/// What is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Meter {
    /// A member's posts, under this [`slow_s`](crate::Rules::slow_s).
    Posts(PublicKey, u32),
    /// The joins by an invite.
    Joins(PublicKey),
    /// The positions in a moderator's purges that reach back past [`crate::limits::RECENT_S`].
    OldPurges(PublicKey),
    /// As [`Self::Posts`], for their changes of name or application keys.
    Changes(PublicKey, u32),
    /// Runs while an auditor cannot tell when the period of a moderator's [`Self::OldPurges`] began.
    UnknownDay(PublicKey),
    /// Runs from the use of a pass, which this stands for, through its last second.
    Pass(crate::Hash, Time),
}

impl Meter {
    /// The channels that a moderator has made in a day. No slow mode has that period.
    pub fn new_channels(user: PublicKey) -> Self {
        Self::Changes(user, SLOW_S_MAX + 1)
    }

    fn is_wait(self) -> bool {
        matches!(self, Self::Posts(_, ..=SLOW_S_MAX) | Self::Changes(_, ..=SLOW_S_MAX))
    }

    /// That of a period which begins at `start`.
    fn end(self, start: Time) -> Time {
        match self {
            Self::Posts(_, slow_s) | Self::Changes(_, slow_s) => start.saturating_add(slow_s),
            Self::Joins(_) => start.saturating_add(60),
            Self::OldPurges(_) | Self::UnknownDay(_) => start.saturating_add(24 * 3600),
            Self::Pass(_, until) => until.saturating_add(1),
        }
    }
}

/// When each meter's period ends, and its count. A period begins with the first use after the last.
pub type MeterRows = OrdMap<Meter, (Time, u32)>;

/// The meters whose periods are running. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "MeterRows", into = "MeterRows")]
pub struct Meters {
    rows: MeterRows,
    ends: OrdSet<(Time, Meter)>,
}

impl From<MeterRows> for Meters {
    fn from(rows: MeterRows) -> Self {
        Self { ends: rows.iter().map(|(meter, (end, _))| (*end, *meter)).collect(), rows }
    }
}

impl From<Meters> for MeterRows {
    fn from(meters: Meters) -> Self {
        meters.rows
    }
}

impl Meters {
    /// All that is stored of them.
    pub fn rows(&self) -> &MeterRows {
        &self.rows
    }

    /// Slow mode's waits that last beyond `now`, each with its end.
    pub fn waits(&self, now: Time) -> impl Iterator<Item = (Meter, Time)> {
        let ends = self.rows.iter().map(|(meter, (end, _))| (*meter, *end));
        ends.filter(move |(meter, end)| meter.is_wait() && now < *end)
    }

    /// Takes on one of another server's [`Self::waits`], which began by the time `latest`.
    pub fn inherit(&mut self, (meter, end): (Meter, Time), latest: Time) {
        let began = end.saturating_sub(meter.end(0)).min(latest);
        let last_second = meter.end(began).saturating_sub(1);
        if meter.is_wait() && !self.is_running(meter, last_second) {
            self.restart(meter, 1, began);
        }
    }

    /// Adds `count` if that makes at most `most`, or else says in how many seconds the period ends.
    pub fn spend(&mut self, meter: Meter, count: u32, most: u32, now: Time) -> Result<(), u32> {
        let running = self.rows.get(&meter).copied().filter(|(end, _)| now < *end);
        let (end, used) = running.unwrap_or((meter.end(now), 0));
        let used = used.checked_add(count).filter(|used| *used <= most).ok_or(end - now)?;
        self.forget(now);
        self.rows.insert(meter, (end, used));
        self.ends.insert((end, meter));
        Ok(())
    }

    /// What has been spent in the period that is running, if one is.
    pub fn used(&self, meter: Meter, now: Time) -> u32 {
        self.rows.get(&meter).filter(|(end, _)| now < *end).map_or(0, |(_, used)| *used)
    }

    pub(crate) fn is_running(&self, meter: Meter, now: Time) -> bool {
        self.rows.get(&meter).is_some_and(|(end, _)| now < *end)
    }

    /// Begins a period with `count`, in place of any that is running.
    pub(crate) fn restart(&mut self, meter: Meter, count: u32, now: Time) {
        let end = meter.end(now);
        if let Some((old, _)) = self.rows.insert(meter, (end, count)) {
            self.ends.remove(&(old, meter));
        }
        self.ends.insert((end, meter));
    }

    /// Drops the periods that have ended. No outcome depends on when that is done.
    pub(crate) fn forget(&mut self, now: Time) {
        while let Some(&(_, meter)) = self.ends.get_min().filter(|(end, _)| *end <= now) {
            self.ends.remove_min();
            self.rows.remove(&meter);
        }
    }
}

#[test]
fn a_period_begins_with_its_first_use_and_leaves_nothing() {
    let (mut meters, joins) = (Meters::default(), Meter::Joins(PublicKey::ZERO));
    let outcomes = [100, 130, 159, 160, 161, 162].map(|now| meters.spend(joins, 1, 2, now));
    assert_eq!(outcomes, [Ok(()), Ok(()), Err(1), Ok(()), Ok(()), Err(58)]);
    let mut stored = Meters::from(meters.rows().clone());
    stored.forget(220);
    assert!(stored.rows.is_empty() && stored.ends.is_empty());
}
