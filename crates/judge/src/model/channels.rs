//! A channel has no members of its own. Who reads and writes it follows from the group-wide stream.

use super::{Membership, Stay, StreamModel, latest};
use rustc_hash::FxHashMap;

use crate::fold::{Breach, Rules, State};
use crate::record::{Fact, Key, Role, Setting, Slot, UserNumber};

/// What a channel's commits depend on, from each position of the group-wide stream on at which it changed.
#[derive(Default)]
pub(super) struct Rights {
    /// Of those who were ever more than members.
    pub roles: FxHashMap<UserNumber, Vec<(u64, Role)>>,
    archived: FxHashMap<Key, Vec<(u64, bool)>>,
    rules: Vec<(u64, Rules)>,
    /// When each user's timeout ends.
    pub timeouts: FxHashMap<UserNumber, Vec<(u64, u32)>>,
}

impl StreamModel<'_> {
    pub fn is_channel(&self) -> bool {
        self.channel.is_some()
    }

    /// Keeps what channels need of `fact`, which has led to `state`.
    pub(super) fn note_channels(&mut self, state: &State, position: u64, fact: &Fact) {
        match fact {
            Fact::BeginChannel { channel, full_history, .. } => {
                self.channel = Some((**channel, *full_history))
            }
            Fact::Channel(change) => {
                let past = self.rights.archived.entry(change.channel).or_default();
                let is_archived = change.is_archived.or(past.is_empty().then_some(false));
                past.extend(is_archived.map(|is_archived| (position, is_archived)));
            }
            Fact::Set(_) => self.rights.rules.push((position, state.settings.rules)),
            _ => {}
        }
    }

    /// The last group-wide position that the commit at `position` was judged by.
    pub fn cited(&self, position: u64) -> Option<u64> {
        latest(&self.citations, position)
    }

    /// The first commit that cites the group-wide `position` or later, or else the end.
    fn first_citing(&self, position: u64) -> u64 {
        let at = self.citations.partition_point(|citation| citation.1 < position);
        self.citations.get(at).map_or(self.length(), |citation| citation.0)
    }

    /// Gives a channel the stays of `users`, and judges its commits by `group`.
    pub fn rest_on(&mut self, group: &StreamModel, users: impl Iterator<Item = UserNumber>) {
        let Some((id, full_history)) = self.channel else { return };
        for user in users {
            let borrow = |stay: &Stay| {
                let first = self.first_citing(stay.joined);
                Stay {
                    joined: first.saturating_sub(1),
                    floor: if full_history { 0 } else { first },
                    removed: stay.removed.map(|removed| self.first_citing(removed)),
                    is_borrowed: true,
                }
            };
            let stays = group.stays(user).iter().map(borrow).collect();
            self.members.insert(user, Membership { stays, rows: Vec::new() });
        }
        let falls = self.citations.windows(2).filter(|pair| pair[1].1 <= pair[0].1);
        self.breaches.extend(falls.map(|pair| (pair[1].0, Breach::FalseCitation)));
        if group.slots.is_none() {
            return;
        }
        let mut is_read_only = false;
        for (position, slot) in (self.starting.length..).zip(self.slots.unwrap_or_default()) {
            let cited = self.cited(position).filter(|cited| *cited < group.length());
            let is_archived = cited.and_then(|at| latest(group.rights.archived.get(&id)?, at));
            let breach = match cited.zip(is_archived) {
                Some((cited, is_archived)) => {
                    group.forbids(slot, cited, (is_archived, is_read_only))
                }
                None => Some(Breach::FalseCitation),
            };
            self.breaches.extend(breach.map(|breach| (position, breach)));
            if let Fact::Set(Setting::ReadOnly(is_on)) = slot.fact {
                is_read_only = is_on;
            }
        }
    }

    /// What is wrong with a channel's `slot`, by this group-wide stream after the commit at `cited`.
    fn forbids(
        &self,
        slot: &Slot,
        cited: u64,
        (is_archived, is_read_only): (bool, bool),
    ) -> Option<Breach> {
        let author = slot.author?;
        if self.stay_at(author, cited).is_none() {
            return Some(Breach::Stranger);
        }
        let role = self.rights.roles.get(&author).and_then(|roles| latest(roles, cited));
        let is_staff = role > Some(Role::Member);
        let rules = latest(&self.rights.rules, cited).unwrap_or_default();
        let until = self.rights.timeouts.get(&author).and_then(|ends| latest(ends, cited));
        let is_allowed = match slot.fact {
            Fact::Message if Some(slot.time) < until && role != Some(Role::Owner) => false,
            Fact::Message => !is_archived && !rules.closed && (is_staff || !is_read_only),
            Fact::Purge(ref ranges) => {
                is_staff || matches!(&ranges[..], [one] if one.end - one.start == 1)
            }
            Fact::Set(Setting::Key { .. }) => true,
            Fact::Set(_) => is_staff,
            _ => false,
        };
        (!is_allowed).then_some(Breach::BrokenRule)
    }
}
