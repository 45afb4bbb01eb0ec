//! Whether a commit kept its stream's rules. Rates are checked on the times of all earlier commits.

use rustc_hash::FxHashMap;
use serde::Serialize;

use super::{Breach, State};
use crate::record::{Digest, Fact, Key, Role, Setting, Slot, UserNumber};

/// Positions in a moderator's purge, in a guarded stream.
const PURGE_POSITIONS_MAX: u64 = 1024;

/// Part of the settings.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Rules {
    pub read_only: bool,
    pub slow_s: u32,
    pub no_circles: bool,
    pub guarded: bool,
    pub heir: Option<Key>,
    pub closed: bool,
    pub locked: bool,
    pub previewed: bool,
}

#[derive(Default)]
pub(super) struct Times {
    /// Each member's last message, and last other write, under each wait.
    posts: FxHashMap<(UserNumber, bool, u32), u32>,
    /// When each invite's last minute began, and how many it has admitted since.
    joins: FxHashMap<Digest, (u32, u32)>,
}

impl State<'_> {
    /// Judges the commit at `position`, before it is applied.
    pub fn moderate(&mut self, position: u64, slot: &Slot) {
        if !self.keeps_rules(slot) {
            self.breaches.push((position, Breach::BrokenRule));
        }
    }

    /// Whether the removal of `user` by `author` is a moderator's under the guard, which empties no circle.
    pub fn spares_circles(&self, author: Option<UserNumber>, user: UserNumber) -> bool {
        let row = author.filter(|author| *author != user).and_then(|author| self.row(author));
        self.settings.rules.guarded && row.is_some_and(|row| row.role == Role::Moderator)
    }

    pub fn has_only(&self, user: UserNumber) -> bool {
        self.roster.keys().eq([&user])
    }

    fn keeps_rules(&mut self, &Slot { time, author, ref fact, .. }: &Slot) -> bool {
        use Fact::*;
        let rules = self.settings.rules;
        let role = author.and_then(|author| Some(self.row(author)?.role));
        let is_guarded = rules.guarded && role == Some(Role::Moderator);
        let until = author.and_then(|author| self.timeouts.get(&author));
        let is_silenced = until.is_some_and(|until| time < *until) && role != Some(Role::Owner);
        match if let Keyed(keyed) = fact { &keyed.1 } else { fact } {
            Message | SetName(..) | SetProfile(..) if is_silenced => false,
            Timeout(user, _) => {
                role > Some(Role::Member) && role > self.row(*user).map(|it| it.role)
            }
            KeepInvite(..) | Set(Setting::Previewed(_)) => role == Some(Role::Owner),
            Message | SetName(..) | SetProfile(..) | Join { .. } | Invite(_) if rules.closed => {
                false
            }
            Join { .. } if rules.locked => false,
            Message | SetName(..) | SetProfile(..)
                if rules.locked && role == Some(Role::Member) =>
            {
                false
            }
            Message if rules.read_only && role == Some(Role::Member) => false,
            Message | SetName(..) | SetProfile(..) | Set(_)
                if rules.slow_s > 0 && role == Some(Role::Member) =>
            {
                let last = author.and_then(|it| {
                    self.times.posts.insert((it, *fact == Message, rules.slow_s), time)
                });
                last.is_none_or(|last| last + rules.slow_s <= time)
            }
            Join { invite, .. } => {
                let Some(admission) = self.invites.get(invite) else { return true };
                let is_within = |most| {
                    let minute = self.times.joins.entry(*invite).or_insert((time, 0));
                    *minute =
                        if minute.0 + 60 <= time { (time, 1) } else { (minute.0, minute.1 + 1) };
                    minute.1 <= most
                };
                !admission.is_paused && admission.per_minute.is_none_or(is_within)
            }
            Set(Setting::RetentionS(_)) => !is_guarded,
            Purge(ranges) if is_guarded => {
                ranges.iter().map(|it| it.end - it.start).sum::<u64>() <= PURGE_POSITIONS_MAX
            }
            PassOwnership { from, to } if self.row(*from).is_none() => {
                rules.heir.is_none_or(|heir| heir == self.names.key(*to))
            }
            _ => true,
        }
    }
}
