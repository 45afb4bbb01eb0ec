//! A *restart*: so many voters have started together, and not all from a clean stop, that their disks may
//! have gone back with commands that no other replica has.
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

/// Whether `all`, the standings at a gate, show a restart. Those that are `lost` have none.
pub fn is_restart(
    memberships: &[Placed],
    all: &BTreeMap<usize, Standing>,
    lost: &BTreeSet<usize>,
) -> bool {
    let origin = |number| all.get(&number).map(|it| it.origin);
    let is_starting = |it| origin(it).map_or(lost.contains(&it), |it| it != Origin::RanOn);
    let is_unclean = |it| is_starting(it) && origin(it) != Some(Origin::Clean);
    all.values().any(|it| it.last.is_some())
        && memberships.iter().any(|Placed { membership: it, .. }| {
            (!it.survives(is_starting) || it.is_quorum(is_starting))
                && it.electorate().any(is_unclean)
        })
}

pub fn origin(replica: &Replica, history: Option<History>) -> Origin {
    let is_clean = || Some(replica.on_restart.as_ref()?.has_stopped_cleanly(history?));
    match replica.state.lock().has_caught_up {
        true => Origin::RanOn,
        false if is_clean() == Some(true) => Origin::Clean,
        false => Origin::Unclean,
    }
}

/// Judges the answers at the gate. Returns whether this replica must name a restart.
pub fn judge(replica: &Replica, own: Standing) -> bool {
    let (state, number) = (&mut *replica.state.lock(), replica.config.replica);
    let memberships = state.gate.memberships();
    let mut all = BTreeMap::from_iter(state.gate.reports().iter().map(|it| (*it.0, it.1.standing)));
    // Such a peer has counted this very process, which has acknowledged nothing since.
    let is_named = all.iter().any(|(peer, it)| {
        it.has_found_restart && it.stage != Stage::Asking && state.starts[*peer] > 0
    });
    let is_named = is_named && own.origin != Origin::RanOn;
    all.insert(number, own);
    let is_found = replica.on_restart.is_some()
        && own.origin != Origin::RanOn
        && memberships.iter().any(|it| it.membership.electorate().any(|it| it == number))
        && is_restart(&memberships, &all, state.gate.lost());
    state.has_found_restart |= is_found || is_named;
    is_found && !is_named
}

/// The term of a restart that still needs its record, and that.
pub fn due(replica: &Replica) -> Option<(u64, Bytes)> {
    let (term, history) = (replica.restarts.unrecorded()?, replica.wal.progress().history?);
    Some((term, replica.on_restart.as_ref()?.command(history, term)))
}

/// Commits the record of a restart that still needs one. `None` unless this replica leads.
pub async fn record(replica: &Replica) -> Option<()> {
    let Some((term, command)) = due(replica) else { return Some(()) };
    // No process has this origin, so nobody awaits the outcome.
    let batch = CommandBatch { origin: u64::MAX, sequence: term, commands: vec![command] };
    replica.next_round.commit(Arc::new(batch), Leaves::AtOnce).await
}

#[test]
fn it_takes_enough_starters_to_have_lost_a_commit_and_one_that_did_not_stop_cleanly() {
    let last = Some(crate::entry::Position { term: 1, index: 1 });
    for (voters, origins, expected) in [
        (3, "URR", false),
        (3, "UUR", true),
        (3, "CUR", true),
        (3, "CCC", false),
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
                'C' => Origin::Clean,
                _ => Origin::Unclean,
            };
            Standing { origin, last, ..Standing::default() }
        };
        let all = origins.chars().map(standing).enumerate().collect();
        let found = is_restart(&[Placed { position: last, membership }], &all, &BTreeSet::new());
        assert_eq!(found, expected, "{voters} voters, {origins}");
    }
}
