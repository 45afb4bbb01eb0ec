//! Who a server's replicas are. The logs record that, and a config only says where to ask first.
//!
//! A replica goes by the [`Lineup`] of its own logs. A process with no log goes by [`Hearsay`].

use std::collections::{BTreeMap, BTreeSet};

use guildhall_log::{Duty, Member, Members, Membership, planned_voters};
use guildhall_protocol::limits::ADDRESSES_MAX;

/// Where a server's own processes call its replicas, by their numbers.
pub type Addresses = BTreeMap<usize, String>;

/// Those of a list by number, in which a number that no replica has is left empty.
pub fn by_number(listed: &[String]) -> Addresses {
    listed.iter().cloned().enumerate().filter(|(_, address)| !address.is_empty()).collect()
}

/// The present membership of all of a server's logs, which change one by one.
#[derive(Clone, Debug, PartialEq)]
pub struct Lineup {
    members: Members,
    /// By log.
    voters: Vec<BTreeSet<usize>>,
}

impl Lineup {
    /// That of logs which are not open yet.
    pub(crate) fn listed(members: Members, logs: u8) -> Self {
        Self { voters: vec![planned_voters(&members); logs.into()], members }
    }

    pub(crate) fn of(mut logs: Vec<Membership>) -> Self {
        let voters = logs.iter().map(|log| log.voters.clone()).collect();
        // The first log takes each plan first, so it goes last among equals.
        logs.reverse();
        logs.sort_by_key(|log| log.revision);
        let mut members = Members::new();
        for log in logs {
            members.values_mut().for_each(|member| member.duty = Duty::Leaving);
            let plain =
                |(number, it): (_, Member)| (number, Member::new(it.address, it.zone, it.duty));
            members.extend(log.members.into_iter().map(plain));
        }
        Self { members, voters }
    }

    /// Voters and learners. One that is leaving counts until the last log has let it go.
    pub fn members(&self) -> &Members {
        &self.members
    }

    /// For each log, those of whom a commit needs a majority now.
    pub fn voters(&self) -> &[BTreeSet<usize>] {
        &self.voters
    }

    /// Whether `replica` could take the lead of any log.
    pub fn votes_in_all(&self, replica: usize) -> bool {
        self.voters.iter().all(|voters| voters.contains(&replica))
    }

    /// Whether `replica` votes in no log, and is not meant to.
    pub fn is_learner(&self, replica: usize) -> bool {
        self.members.get(&replica).is_none_or(|it| it.duty != Duty::Voter)
            && self.voters.iter().all(|voters| !voters.contains(&replica))
    }

    /// How many voters a commit needs while none is voted out.
    pub(crate) fn full_majority(&self, voters: &BTreeSet<usize>) -> usize {
        let planned = self.members.values().filter(|it| it.duty == Duty::Voter).count();
        planned.max(voters.len()) / 2 + 1
    }

    pub fn addresses(&self) -> Addresses {
        let known = self.members.iter().filter(|(_, it)| !it.address.is_empty());
        known.map(|(number, it)| (*number, it.address.clone())).collect()
    }

    /// Where users can call a server that has no address but its replicas'. Those that are only
    /// `listed` are named ahead of their time, so that users know them before the others go.
    pub(crate) fn public_addresses(&self, listed: &[String]) -> Vec<String> {
        let of = |is_leaving| {
            let those =
                self.members.values().filter(move |it| (it.duty == Duty::Leaving) == is_leaving);
            those.map(|it| &it.address).filter(|it| !it.is_empty())
        };
        if BTreeSet::from_iter(of(false).chain(of(true))) == BTreeSet::from_iter(listed) {
            return listed.to_vec();
        }
        let mut seen = BTreeSet::new();
        let all = of(false).chain(of(true)).chain(listed).filter(|it| seen.insert(*it));
        all.take(ADDRESSES_MAX).cloned().collect()
    }
}

/// What a front or a backup knows of the replicas.
#[derive(Clone, Debug, PartialEq)]
pub struct Hearsay {
    /// By the config, as it was last read.
    listed: Addresses,
    /// By the last replica that has said.
    heard: Option<Addresses>,
    /// That, by this process's own addresses for replicas that have not moved since it started.
    present: Addresses,
}

impl Hearsay {
    pub fn new(listed: Addresses) -> Self {
        Self { present: listed.clone(), listed, heard: None }
    }

    /// Takes a changed config.
    pub fn list(&mut self, listed: Addresses) {
        if self.heard.is_none() {
            self.present = listed.clone();
        }
        self.listed = listed;
    }

    /// Takes a replica's word.
    pub fn hear(&mut self, heard: Addresses) {
        if heard.is_empty() {
            return;
        }
        let address = |(number, address): (&usize, &String)| {
            let has_moved = self.heard.as_ref().is_some_and(|it| it.get(number) != Some(address));
            (*number, self.present.get(number).filter(|_| !has_moved).unwrap_or(address).clone())
        };
        self.present = heard.iter().map(address).collect();
        self.heard = Some(heard);
    }

    /// The replicas. There is at least one, if any was listed.
    pub fn present(&self) -> &Addresses {
        &self.present
    }

    /// Where to look for a replica: at the present ones in turn from the number `first`, and then
    /// wherever else one is said to be.
    pub fn to_ask(&self, first: usize) -> Vec<(usize, String)> {
        let present = self.present.range(first..).chain(self.present.range(..first));
        let (others, mut seen) = (self.heard.iter().flatten().chain(&self.listed), BTreeSet::new());
        let all = present.chain(others).filter(|(_, address)| seen.insert(*address));
        all.map(|(number, address)| (*number, address.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use guildhall_log::voters_at;

    use super::*;

    /// One letter for each number, or a dot.
    fn at(letters: &str) -> Addresses {
        by_number(&Vec::from_iter(letters.chars().map(|it| it.to_string().replace('.', ""))))
    }

    fn log(revision: u64, letters: &str) -> Membership {
        let mut log = Membership::default();
        log.members = voters_at(letters.chars());
        log.members.retain(|_, it| it.address != ".");
        (log.revision, log.voters) = (revision, log.members.keys().copied().collect());
        log
    }

    #[test]
    fn a_replica_is_a_member_until_the_last_log_has_let_it_go() {
        let lineup = Lineup::of(vec![log(2, "ab.d"), log(1, "abc")]);
        assert_eq!(lineup.addresses(), at("abcd"));
        assert_eq!(planned_voters(lineup.members()), [0, 1, 3].into());
        assert_eq!([1, 2, 3].map(|it| lineup.votes_in_all(it)), [true, false, false]);
    }

    #[test]
    fn users_are_told_of_the_present_replicas_whatever_the_config_lists() {
        let public = |listed| {
            let listed = Vec::from_iter(at(listed).into_values());
            Lineup::of(vec![log(1, "abc")]).public_addresses(&listed).concat()
        };
        assert_eq!(["cab", "abd", "uvwxyz"].map(public), ["cab", "abcd", "abcuvwxy"]);
    }

    #[test]
    fn a_process_keeps_its_own_address_of_a_replica_until_that_moves() {
        let mut known = Hearsay::new(at("ABC"));
        known.hear(at("ab.d"));
        assert_eq!(known.present(), &at("AB.d"));
        known.hear(at("axc"));
        assert_eq!(known.present(), &at("Axc"));
        known.list(at("....e"));
        let asked = Vec::from_iter(known.to_ask(1).into_iter().map(|(_, address)| address));
        assert_eq!(asked.concat(), "xcAae");
    }
}
