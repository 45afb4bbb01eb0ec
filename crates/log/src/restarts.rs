//! A *restart*: so many voters have started together that their disks may have gone back, with commands
//! that no other replica has.
//!
//! A replica that finds this at its gate begins a new term, which names the restart. Every quorum has such
//! a replica in it, and its messages name the restart until that is recorded. So the leader knows of it in
//! time, and commits the machine's command for it before any other batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use crate::entry::CommandBatch;
use crate::gate::{Origin, Stage, Standing};
use crate::history::History;
use crate::membership::Placed;
use crate::next_round::Leaves;
use crate::replica::Replica;

/// How many terms a restart may land on.
const STEPS: u64 = 1 << 24;

/// The worst origin in the restart that `all`, the standings at a gate, show. Those that are `lost` have none.
fn restart_among(
    memberships: &[Placed],
    all: &BTreeMap<usize, Standing>,
    lost: &BTreeSet<usize>,
) -> Option<Origin> {
    let unheard = |it| if lost.contains(&it) { Origin::Unclean } else { Origin::RanOn };
    let origin = |number| all.get(&number).map_or(unheard(number), |it| it.origin);
    let is_starting = |it| origin(it) != Origin::RanOn;
    let memberships = memberships.iter().map(|it| &it.membership);
    let started = memberships.filter(|it| !it.survives(is_starting) || it.is_majority(is_starting));
    let worst = started.flat_map(|it| it.electorate()).map(origin).min()?;
    (worst < Origin::Seeded && all.values().any(|it| it.last.is_some())).then_some(worst)
}

pub fn origin(replica: &Replica, history: Option<History>) -> Origin {
    let found = || Some(replica.on_restart.as_ref()?.origin(history?));
    if replica.state.lock().has_caught_up { Origin::RanOn } else { found().unwrap_or_default() }
}

/// Judges the answers at the gate. Returns whether this replica must name a restart.
pub fn judge(replica: &Replica, own: Standing) -> bool {
    let (state, number) = (&mut *replica.state.lock(), replica.config.replica);
    let memberships = state.gate.memberships();
    let mut all = BTreeMap::from_iter(state.gate.reports().iter().map(|it| (*it.0, it.1.standing)));
    // Such a peer has counted this very process, which has acknowledged nothing since.
    let past =
        all.iter().filter(|(peer, it)| it.stage != Stage::Asking && state.starts[**peer] > 0);
    let named = past.filter_map(|(_, it)| it.restart).min().filter(|_| own.origin != Origin::RanOn);
    all.insert(number, own);
    let may_find = replica.on_restart.is_some()
        && own.origin != Origin::RanOn
        && memberships.iter().any(|it| it.membership.electorate().any(|it| it == number));
    let found = restart_among(&memberships, &all, state.gate.lost()).filter(|_| may_find);
    state.restart = [state.restart, found, named].into_iter().flatten().min();
    found.is_some_and(|found| named.is_none_or(|named| found < named))
}

/// By how much a restart raises the term. Raft takes entries of one term for one leader's, so two starts
/// from one snapshot must not reach the same. All who find it together draw alike, and elect only once.
pub fn step(replica: &Replica) -> u64 {
    #[cfg(feature = "planted")]
    if crate::planted::has(crate::planted::Fault::ReplaceApplied) {
        return 1;
    }
    let memberships = replica.state.lock().gate.memberships();
    let voters = BTreeSet::from_iter(memberships.iter().flat_map(|it| it.membership.electorate()));
    let (time, own) = (replica.time.lock(), replica.config.replica);
    let runs = voters.into_iter().filter_map(|it| time.run_of(Some(it).filter(|it| *it != own)));
    1 + runs.map(u64::from).sum::<u64>() % STEPS
}

/// The term of a restart that still needs its record, and that.
pub fn due(replica: &Replica) -> Option<(u64, Bytes)> {
    let (term, history) = (replica.restarts.unrecorded()?, replica.wal.progress().history?);
    Some((term, replica.on_restart.as_ref()?.command(history, term, replica.wal.switched_on())))
}

/// Commits the record of a restart that still needs one. `None` unless this replica leads.
pub async fn record(replica: &Replica) -> Option<()> {
    let Some((term, command)) = due(replica) else { return Some(()) };
    // No process has this origin, so nobody awaits the outcome.
    let batch = CommandBatch { origin: u64::MAX, sequence: term, commands: vec![command] };
    replica.next_round.commit(Arc::new(batch), Leaves::AtOnce).await
}

#[test]
fn it_takes_enough_starters_to_have_lost_a_commit() {
    let last = Some(crate::entry::Position { term: 1, index: 1 });
    for (voters, origins, expected) in [
        (3, "URR", false),
        (3, "UUR", true),
        (3, "CUR", true),
        (3, "SSS", false),
        (3, "SSC", true),
        (3, "CRR", false),
        (3, "CCC", true),
        (3, "CCU", true),
        (2, "URU", false),
        (2, "UUR", true),
        (5, "UURRR", false),
        (5, "UUURR", true),
        (1, "U", true),
    ] {
        let membership = crate::Membership::founding((0..voters).collect()).into();
        let standing = |letter| {
            let origin = match letter {
                'R' => Origin::RanOn,
                'S' => Origin::Seeded,
                'C' => Origin::Clean,
                _ => Origin::Unclean,
            };
            Standing { origin, last, ..Standing::default() }
        };
        let all = origins.chars().map(standing).enumerate().collect();
        let found = restart_among(&[Placed { position: last, membership }], &all, &BTreeSet::new());
        let worst = if origins.contains('U') { Origin::Unclean } else { Origin::Clean };
        assert_eq!(found, expected.then_some(worst), "{voters} voters, {origins}");
    }
}
