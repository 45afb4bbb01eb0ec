//! The leader's next change of membership, free of I/O. `changes` carries it out.
//!
//! Voters change one at a time, and these rules keep a restart on an old disk safe:
//!
//! - A silent voter is voted out, so that nobody who starts has to ask it. Two always stay, and both
//!   then hold every commit. So do two zones.
//! - A change cannot be withdrawn, so none is made that would have to wait for a voter to catch up.
//! - A commit names a learner as joining before it votes. Whoever starts asks it too, since it may
//!   know of its promotion when nobody else does.
//! - A leader never removes itself. It is last in line once it should not vote, and so hands over.

use std::collections::BTreeMap;

use crate::membership::{Duty, Member, Membership, Plan, planned_voters};

/// What a leader has seen of a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// It has given no answer for long, or its process is gone, while enough others have answered.
    pub is_silent: bool,
    /// It has passed its gate, and answers.
    pub is_heard: bool,
    /// It answers, is level with the leader, and has files of its own.
    pub is_ready: bool,
    /// It is not heard, but calls another replica. So it lives, and only a link is cut.
    pub is_stranded: bool,
    pub command_set: Option<u32>,
}

/// `None` if all is as it should be, or nothing can be done.
pub fn next(
    now: &Membership,
    leader: usize,
    plan: Option<&Plan>,
    seen: &BTreeMap<usize, Seen>,
) -> Option<Membership> {
    let mut next = now.clone();
    if let Some(plan) = plan {
        adopt(&mut next, plan);
    }
    let of = |number: usize| seen.get(&number).copied().unwrap_or_default();
    let planned = planned_voters(&next.members);
    // One more than an even number needs no larger majority, so it can only help, however far behind.
    let helps = |number: &usize| {
        let has_voted = now.members.get(number).is_some_and(|it| it.has_voted);
        let with = now.voters.iter().chain([number]).copied().collect();
        let with = Membership { voters: with, ..now.clone() };
        has_voted
            && of(*number).is_heard
            && with.is_quorum(|it| it != *number)
            && now.voters.len().is_multiple_of(2)
    };
    let can_apply = |it: &usize| of(*it).command_set.is_none_or(|set| set >= now.switched_on);
    let may_vote =
        |it: &usize| planned.contains(it) && can_apply(it) && (of(*it).is_ready || helps(it));
    let are_in_place = planned.iter().all(|it| now.voters.contains(it) && of(*it).is_ready);
    let may_go = |number: &usize| {
        let (mut rest, is_ready) = (now.clone(), |it| it != *number && of(it).is_ready);
        rest.voters.remove(number);
        *number != leader
            && rest.voters.len() >= 2
            && rest.is_quorum(is_ready)
            && now.spans(is_ready)
    };
    // The leader's zone may be the next to go, and the others must then be able to go on.
    let is_cut_off = |voter: &usize| {
        let mut zone = now.voters.iter().filter(|it| now.share_a_zone([*voter, **it]));
        now.is_zoned() && zone.any(|it| of(*it).is_stranded)
    };
    let is_gone = |it: &usize| of(*it).is_silent && !is_cut_off(it);
    let is_replaced = |number: &usize| !planned.contains(number) && are_in_place;
    let due = now.voters.iter().filter(|it| may_go(it));

    if let Some(joiner) = now.joining.iter().find(|it| may_vote(it)) {
        next.voters.insert(*joiner);
    } else if let Some(voter) = { due }.find(|it| is_gone(it) || is_replaced(it)) {
        next.voters.remove(voter);
    }
    let stays = |number: &usize| now.joining.contains(number) && !of(*number).is_silent;
    let learners = planned.difference(&next.voters).filter(|it| !now.voters.contains(it));
    next.joining = learners.filter(|it| may_vote(it) || stays(it)).copied().collect();
    next.members.retain(|number, it| it.duty != Duty::Leaving || now.voters.contains(number));
    for (number, member) in &mut next.members {
        member.has_voted |= next.voters.contains(number) || now.voters.contains(number);
        member.command_set = of(*number).command_set.unwrap_or(member.command_set);
    }
    Some(next.after(now)).filter(|next| next != now)
}

fn adopt(membership: &mut Membership, plan: &Plan) {
    membership.revision = plan.revision;
    membership.members.values_mut().for_each(|member| member.duty = Duty::Leaving);
    for (number, Member { address, zone, duty, .. }) in plan.members.clone() {
        let member = membership.members.entry(number).or_default();
        (member.address, member.zone, member.duty) = (address, zone, duty);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::voters_at;

    /// Each step's voters and joining learners, until nothing changes.
    fn steps(voters: &[usize], planned: &[usize], silent: &[usize]) -> Vec<String> {
        let mut members = voters_at(["a"; 8]);
        members.retain(|number, _| planned.contains(number));
        let plan = Plan { revision: 1, members };
        let seen = |number| {
            let is_silent = silent.contains(&number);
            (
                number,
                Seen {
                    is_silent,
                    is_heard: !is_silent,
                    is_ready: !is_silent,
                    is_stranded: false,
                    command_set: None,
                },
            )
        };
        let (seen, first) = ((0..8).map(seen).collect(), voters.iter().copied().collect());
        let step = |now: &Membership| next(now, 0, Some(&plan), &seen);
        let all = std::iter::successors(Some(Membership::founding(first)), step);
        let digits = |set| String::from_iter(Vec::from_iter(set).iter().map(usize::to_string));
        let mut steps = Vec::from_iter(all.map(|it| [it.voters, it.joining].map(digits).join("+")));
        steps.dedup();
        steps
    }

    #[test]
    fn voters_change_one_at_a_time_and_each_is_named_as_joining_first() {
        assert_eq!(steps(&[0], &[0, 1, 2], &[]), ["0+", "0+12", "01+2", "012+"]);
        assert_eq!(steps(&[0, 1, 2], &[0, 1, 3], &[]), ["012+", "012+3", "0123+", "013+"]);
    }

    #[test]
    fn silent_voters_go_until_two_are_left() {
        let five = [0, 1, 2, 3, 4];
        assert_eq!(steps(&five, &five, &[1, 3]), ["01234+", "0234+", "024+"]);
        assert_eq!(steps(&[0, 1, 2], &[0, 1, 2], &[1]), ["012+", "02+"]);
        assert_eq!(steps(&[0, 2], &[0, 1, 2], &[1, 2]), ["02+"]);
        // Either change would wait for the other to come back.
        assert_eq!(steps(&[0, 1, 2], &[0, 1, 2], &[1, 2]), ["012+"]);
    }

    #[test]
    fn a_voter_stays_until_its_replacement_votes_and_a_leader_never_removes_itself() {
        assert_eq!(steps(&[0, 1, 2], &[0, 1, 3], &[3]), ["012+"]);
        assert_eq!(steps(&[0, 1, 2], &[1, 2, 3], &[]), ["012+", "012+3", "0123+"]);
    }
}
