//! Makes the refusal of a block or a quota final, when the entry's author asks for that.
//!
//! Those turn an entry away before the log, so a copy that a home has kept could land once they
//! have ended. A withdrawal is a kept refusal like any other, and takes none of the text into the log.

use std::sync::Arc;

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Addressed, GroupId, PublicKey, Refusal, Time};

use crate::finality::MEMBER_REFUSALS_MAX;
use crate::format::{Rule, Rules};
use crate::{Group, Outcome, Refused, TenureId, View, Withdrawal};

/// No quota counts a withdrawal, so each must take up its author's allowance for at least this long.
const LEFT_S_MIN: Time = 30;
/// The rest of the allowance stays for refusals by the rules.
const REFUSALS_MAX: usize = MEMBER_REFUSALS_MAX as usize / 2;

impl Withdrawal {
    /// Leaves out any of `entries` that are another's.
    pub fn new(group: GroupId, author: PublicKey, entries: &[Addressed]) -> Self {
        let name = |Addressed { stream, entry }: &Addressed| {
            (*stream, entry.deadline, entry.content.class(), entry.hashes(group, *stream))
        };
        let own = entries.iter().filter(|it| it.entry.author == author);
        Self { author, entries: own.map(name).collect() }
    }

    /// The refusals that `group` lacks for it, if it can be carried out at `time`.
    pub fn lacking(&self, group: &Group, time: Time) -> Option<Vec<Refused>> {
        self.lacking_by(Rules::PRESENT, group, time)
    }

    fn lacking_by(&self, rules: Rules, group: &Group, time: Time) -> Option<Vec<Refused>> {
        let (refusals, account, mut rows) = (&group.tenure.refusals, self.author, Vec::new());
        for &(stream, deadline, class, hashes) in &self.entries {
            if refusals.find(deadline, hashes.entry).is_some() && deadline >= time {
                continue;
            }
            let stream = group.streams.get(&stream);
            if !(LEFT_S_MIN..=DEADLINE_S_MAX).contains(&deadline.saturating_sub(time))
                || stream.is_some_and(|it| it.may_have((deadline, class), &hashes))
            {
                return None;
            }
            rows.push(Refused {
                deadline,
                entry: hashes.entry,
                refusal: Refusal::Withdrawn,
                account,
            });
        }
        let fits = refusals.count(&account) as usize + rows.len() <= REFUSALS_MAX;
        let is_founder = rules.has(Rule::FoundersWithdraw) && account == group.tenure.chain.owner();
        (rows.is_empty() || fits && (group.has_member(&account) || is_founder)).then_some(rows)
    }
}

impl View {
    /// `None` while the tenure takes no writes.
    pub(crate) fn withdraw(&mut self, id: TenureId, withdrawal: &Withdrawal) -> Option<Outcome> {
        let (now, rules) = (self.time, self.rules());
        let group = self.group_mut(id).filter(|it| it.tenure.takes_writes())?;
        let time = group.time(now);
        let Some(rows) = withdrawal.lacking_by(rules, group, time) else {
            return Some(Outcome::Rejected);
        };
        let refusals = &mut Arc::make_mut(&mut group.tenure).refusals;
        refusals.forget_before(time);
        rows.into_iter().for_each(|row| refusals.insert(row));
        Some(Outcome::Done)
    }
}
