//! The `[[replica]]` tables: their numbers, their zones, and which of them vote.

use guildhall_log::{Duty, Member, Members, REPLICAS_MAX, planned_voters};
use guildhall_protocol::limits::LABEL_BYTES_MAX;
use guildhall_server::Placement;

use super::{Config, Process};
use crate::failure::{Failure, Outcome};

impl Process {
    /// Whether a process that started on this table needs no restart for `other`.
    pub fn listens_as(&self, other: &Self) -> bool {
        let Self { number, zone, learner, .. } = self.clone();
        *self == Self { number, zone, learner, ..other.clone() }
    }
}

impl Config {
    /// Each table with its number: the one that it states, or else the one after the last table's.
    pub fn numbered(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.replicas.iter().scan(0_usize, |next, table| {
            let number = table.number.unwrap_or(*next);
            *next = number.saturating_add(1);
            Some((number, table))
        })
    }

    /// The table of the replica with this number.
    pub fn replica(&self, number: usize) -> Option<&Process> {
        self.numbered().find(|(own, _)| *own == number).map(|(_, table)| table)
    }

    /// The replica that `--replica` means.
    pub fn choose_replica(&self, chosen: Option<usize>) -> Outcome<usize> {
        let numbers = Vec::from_iter(self.members().into_keys());
        match (chosen, &numbers[..]) {
            (None, [only]) => Ok(*only),
            (Some(number), _) if numbers.contains(&number) => Ok(number),
            (_, [others @ .., last]) if !others.is_empty() => {
                let others = Vec::from_iter(others.iter().map(usize::to_string)).join(", ");
                Err(Failure::usage(format_args!("this server has replicas {others} and {last}"))
                    .next("say which one this is: --replica N; one that is leaving needs a config that still lists it"))
            }
            _ => Err(Failure::usage("this server has one replica").next("leave --replica out")),
        }
    }

    /// The replicas that it lists.
    pub fn members(&self) -> Members {
        let member = |(number, table): (usize, &Process)| {
            let duty = if table.learner == Some(true) { Duty::Learner } else { Duty::Voter };
            let zone = table.zone.as_ref().map(|zone| zone.0.clone());
            (number, Member::new(table.address.0.to_string(), zone, duty))
        };
        self.numbered().map(member).collect()
    }

    /// Where the server's own processes call its replicas.
    pub fn replica_addresses(&self) -> Vec<String> {
        self.members().into_values().map(|member| member.address).collect()
    }

    /// The same by number. One that no replica has is left empty.
    pub fn addresses_by_number(&self) -> Vec<String> {
        let mut members = self.members();
        let count = members.keys().last().map_or(0, |last| last + 1);
        (0..count).map(|number| members.remove(&number).unwrap_or_default().address).collect()
    }

    /// Their zones, and which are learners.
    pub fn placement(&self) -> Placement {
        let members = self.members();
        let zones = members.iter().filter_map(|(number, it)| Some((*number, it.zone.clone()?)));
        let learners = members.iter().filter(|(_, it)| it.duty == Duty::Learner);
        Placement::new(zones.collect(), learners.map(|(number, _)| *number).collect())
    }

    /// Returns how many voters there are.
    pub(super) fn check_placement(&self) -> Result<usize, String> {
        let members = self.members();
        if members.len() != self.replicas.len() {
            return Err("two replicas have one `number`".into());
        }
        if members.keys().any(|number| *number >= REPLICAS_MAX) {
            return Err(format!("a replica's `number` is below {REPLICAS_MAX}"));
        }
        let mut zones = members.values().filter_map(|it| it.zone.as_ref());
        if zones.any(|zone| !(1..=LABEL_BYTES_MAX).contains(&zone.len())) {
            return Err(format!("a `zone` has 1 to {LABEL_BYTES_MAX} bytes"));
        }
        if self
            .fronts
            .iter()
            .any(|it| it.number.is_some() || it.zone.is_some() || it.learner.is_some())
        {
            return Err("a [[front]] has no `number`, `zone` or `learner`".into());
        }
        match planned_voters(&members).len() {
            1 if members.len() > 1 => Err("a server with learners has three voters or five".into()),
            count @ (1 | 3 | 5) => Ok(count),
            count => Err(format!(
                "a server has one [[replica]] that votes, three or five, not {count}; \
                give any others `learner = true`"
            )),
        }
    }
}
