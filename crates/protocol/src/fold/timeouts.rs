//! Timeouts, which the group-wide stream keeps apart from its roster, so that they outlast a rejoin.

use crate::limits::TIMEOUTS_MAX;
use crate::refusal::require;
use crate::{Content, PublicKey, Refusal, Role, State, Subject, Time};

/// What a timeout that lasts `until` says to `content` at `time`, from an author of `role` in the group.
/// Nobody could lift an owner's.
pub(crate) fn allow(
    until: Time,
    (content, time): (&Content, Time),
    role: impl FnOnce() -> Option<Role>,
) -> Result<(), Refusal> {
    let speaks = || content.adds() && !content.is_entrance();
    require(until <= time || !speaks() || role() == Some(Role::Owner), Refusal::TimedOut(until))
}

impl State {
    /// What this group-wide state's timeouts say to `content` from `author`, in any stream.
    pub fn check_timeout(
        &self,
        author: &PublicKey,
        content: &Content,
        time: Time,
    ) -> Result<(), Refusal> {
        allow(self.timeout(author), (content, time), || self.role(author))
    }

    /// Whether there is a timeout to lift, or room for one.
    pub(crate) fn allow_timeout(
        &self,
        user: &PublicKey,
        for_s: u32,
        time: Time,
    ) -> Result<(), Refusal> {
        if for_s == 0 {
            return require(time < self.timeout(user), Refusal::NoSuchTarget);
        }
        let has_room = self.timeouts.len() < TIMEOUTS_MAX
            || self.timeouts.get(user).is_some()
            || self.first_ended(time).is_some();
        require(has_room, Refusal::TooLarge)
    }

    fn first_ended(&self, time: Time) -> Option<PublicKey> {
        self.timeouts.highest().filter(|(_, until)| *until <= time).map(|(user, _)| user)
    }

    /// Takes a [`Content::Timeout`], which first drops every row that has ended. Its own stays even if
    /// it lifts one, so the map never becomes empty again.
    pub(crate) fn time_out(&mut self, user: PublicKey, for_s: u32, (position, time): (u64, Time)) {
        self.keep_standing(Subject::Timeout(user), position, time);
        while let Some(ended) = self.first_ended(time) {
            if ended != user {
                self.keep_standing(Subject::Timeout(ended), position, time);
            }
            self.timeouts.remove(&ended);
        }
        self.timeouts.insert(user, time.saturating_add(for_s));
    }
}
