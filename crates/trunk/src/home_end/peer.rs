//! One replica that a home may call: whether it lives, and whether it works.
//!
//! Any byte shows that it lives. Only the answer to a probe shows that it works.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use guildhall_flow::{CALL_LIMIT, Rtt};

use super::RequestId;

/// A call that asks nothing of a replica but to show, with a quorum, that it is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Ping,
    /// Opens the trunk with this id, for want of one that works.
    Replace(u64),
    /// Opens it at a better place than that of the one that works.
    Improve(u64),
}

#[derive(Debug)]
pub(super) struct Probe {
    pub purpose: Purpose,
    pub began: Instant,
    /// The link's count when it last rose, and when that was seen.
    progress: u64,
    heard: Instant,
    /// The count has stood still for a whole timeout.
    is_silent: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Health {
    #[default]
    Unknown,
    /// It has answered lately, so its connection is warm too.
    Working,
    Failed,
}

#[derive(Debug, Default)]
pub(super) struct Peer {
    pub rtt: Rtt,
    pub health: Health,
    /// At most one at a time, however many users wait.
    pub probe: Option<Probe>,
    /// The requests that are under way there.
    pub requests: BTreeSet<RequestId>,
    /// When to ping it, unless it answers something first.
    pub ping_at: Option<Instant>,
    /// Pings that it has answered since it last brought anything else.
    pub pongs: u32,
}

impl Peer {
    pub fn begin_probe(&mut self, purpose: Purpose, progress: u64, now: Instant) {
        self.probe = Some(Probe { purpose, began: now, progress, heard: now, is_silent: false });
    }

    /// Takes the link's count of progress. Returns whether bytes have moved since the last look.
    pub fn note_progress(&mut self, progress: u64, now: Instant) -> bool {
        let moved = self.probe.as_mut().filter(|probe| probe.progress != progress);
        moved.map(|probe| (probe.progress, probe.heard) = (progress, now)).is_some()
    }

    /// Returns whether the probe is to be given up.
    pub fn note_time(&mut self, timeout: Duration, now: Instant) -> bool {
        let Some(probe) = &mut self.probe else { return false };
        probe.is_silent = now >= probe.heard + timeout;
        now >= probe.heard + timeout.max(CALL_LIMIT)
    }

    /// When its probe or its ping next needs attention.
    pub fn due(&self, timeout: Duration) -> Option<Instant> {
        match &self.probe {
            Some(probe) if probe.is_silent => Some(probe.heard + timeout.max(CALL_LIMIT)),
            Some(probe) => Some(probe.heard + timeout),
            None => self.ping_at,
        }
    }

    pub fn is_silent(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.is_silent)
    }

    /// Whether nothing more is to be expected of it.
    pub fn is_lost(&self) -> bool {
        self.health == Health::Failed || self.is_silent()
    }

    /// Whether it is being asked for a trunk, and may yet give one.
    pub fn is_opening(&self) -> bool {
        self.probe.as_ref().is_some_and(|it| it.purpose != Purpose::Ping && !it.is_silent)
    }

    /// Has it pinged by `time` at the latest.
    pub fn ping_by(&mut self, time: Instant) {
        self.ping_at = Some(self.ping_at.map_or(time, |at| at.min(time)));
    }
}
