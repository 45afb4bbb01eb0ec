//! How many processes play a machine's clients.

use itertools::Itertools;
use rustc_hash::FxHashSet;

use crate::plan::{GroupNumber, Micros, Plan, SECOND, micros};
use crate::scenario::{ChurnKind, Scenario};

pub const PROCESSES_MAX: usize = 256;
/// A client's tail, and what it opens beside that to pages, hints or other replicas.
const SOCKETS_FOR_A_CLIENT: usize = 3;
/// Each replica's to its fellows, on every lane.
const CONNECTIONS_FOR_A_REPLICA: usize = 8;
/// A join that is held up has its sockets for this much longer than it stays.
const HELD_UP: Micros = 5 * SECOND;

/// What in a scenario rests on state that only one process has.
pub fn indivisible(scenario: &Scenario) -> Option<&'static str> {
    let mut links = scenario.network.iter().flat_map(|network| &network.links);
    let uses = [
        (scenario.twin.is_some(), "[twin]"),
        (scenario.churn.iter().any(|one| one.kind == ChurnKind::CircleCreate), "circle_create"),
        (links.any(|link| link.mbit_s.is_some()), "a link's mbit_s"),
    ];
    uses.into_iter().find(|one| one.0).map(|one| one.1)
}

/// Enough for the busiest moment, if each has `sockets`.
pub fn needed(plan: &Plan, is_relayed: bool, sockets: usize) -> usize {
    if indivisible(&plan.scenario).is_some() {
        return 1;
    }
    let relayed = if is_relayed { 2 * connections_of_servers(plan) } else { 0 };
    (client_sockets(plan) + relayed).div_ceil(sockets).clamp(1, PROCESSES_MAX)
}

/// What all clients need at the busiest moment.
pub fn client_sockets(plan: &Plan) -> usize {
    SOCKETS_FOR_A_CLIENT * clients(plan)
}

/// The most that are online at once.
fn clients(plan: &Plan) -> usize {
    let joins = plan.joins.iter().map(|join| join.arrival.at);
    let arrivals = Vec::from_iter(joins.merge(plan.reconnects.iter().map(|one| one.arrival.at)));
    let stay = micros(plan.scenario.clients.tail_hold_s) + HELD_UP;
    let with =
        |(index, at): (usize, &Micros)| arrivals[index..].partition_point(|it| *it <= at + stay);
    let residents = plan.groups.iter().map(|group| group.online.len()).sum::<usize>();
    residents + plan.pagers.len() + arrivals.iter().enumerate().map(with).max().unwrap_or(0)
}

/// A home may call every replica of each authority that its users need.
fn connections_of_servers(plan: &Plan) -> usize {
    let groups = 0..plan.groups.len() as GroupNumber;
    let members =
        groups.flat_map(|group| plan.members(group).iter().map(move |user| (group, *user)));
    let users = members.chain(plan.joins.iter().map(|join| (join.arrival.group, join.user)));
    let targets = plan.handoffs.iter().map(|one| (one.group, one.targets[0])).into_group_map();
    let mut pairs = FxHashSet::default();
    for (group, home) in users.map(|(group, user)| (group, plan.federation.home(user))).unique() {
        let targets = targets.get(&group).into_iter().flatten();
        pairs.extend(
            plan.group(group).tenures.last().into_iter().chain(targets).map(|it| (home, it)),
        );
    }
    let replicas = plan
        .federation
        .servers
        .iter()
        .map(|server| server.replicas() + server.fronts)
        .sum::<usize>();
    3 * pairs.len() + CONNECTIONS_FOR_A_REPLICA * replicas
}

#[test]
fn a_small_run_has_one_process_and_a_large_one_several() {
    let count = |text: &str, is_relayed| {
        needed(&Plan::new(&Scenario::parse(text).unwrap(), 1, false), is_relayed, 18_000)
    };
    assert_eq!(count(include_str!("../../../../scenarios/smoke.toml"), false), 1);
    // 35,000 tails, and some 20,000 sockets for relays.
    assert!(count(include_str!("../../../../scenarios/full-house-small.toml"), true) >= 4);
    assert!(count(include_str!("../../../../scenarios/extra/long-tail-small.toml"), true) >= 2);
}
