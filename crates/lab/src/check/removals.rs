//! Which visits a removal from the group excuses.

use rustc_hash::FxHashMap;

use crate::plan::Plan;
use crate::record::*;

#[derive(Default)]
struct Changes {
    /// When each leave or kick that may have taken effect was sent.
    removals: Vec<Micros>,
    bans: Vec<Micros>,
    /// When each rejoin that succeeded began and ended.
    returns: Vec<(Micros, Micros)>,
}

pub struct Removals {
    changes: FxHashMap<(GroupNumber, UserNumber), Changes>,
    skew: Micros,
}

impl Removals {
    pub fn new(plan: &Plan, record: &Record) -> Self {
        let mut changes = FxHashMap::<_, Changes>::default();
        for write in record.answers.writes.iter().filter(|one| !one.is_refused()) {
            let (Fact::Remove(user) | Fact::Ban(user)) = write.fact else { continue };
            let group = plan.stream(write.stream).group;
            if plan.group(group).groupwide == write.stream {
                let Changes { removals, bans, .. } = changes.entry((group, user)).or_default();
                if write.fact == Fact::Ban(user) { bans } else { removals }.push(write.sent);
            }
        }
        for visit in &record.visits {
            if (visit.purpose, visit.outcome) == (Purpose::Rejoin, Outcome::Finished) {
                let returns = &mut changes.entry((visit.group, visit.user)).or_default().returns;
                returns.push((visit.scheduled, visit.ended));
            }
        }
        Self { changes, skew: record.answers.skew }
    }

    /// Whether the user may have been out of the group before the visit had ended or was `due`. A
    /// removal that a rejoin has undone does not count, and nor does the one that the visit undoes.
    pub fn excuse(&self, visit: &Visit, due: Micros) -> bool {
        let Some(changes) = self.changes.get(&(visit.group, visit.user)) else { return false };
        let returns = changes.returns.iter().filter(|(_, ended)| *ended < visit.scheduled);
        let undone = match visit.purpose {
            Purpose::Rejoin => Some(visit.scheduled),
            _ => returns.map(|(began, _)| *began).max(),
        };
        let standing = changes.removals.iter().filter(|sent| Some(**sent) >= undone);
        standing.chain(&changes.bans).any(|sent| *sent <= visit.ended.min(due) + self.skew)
    }
}
