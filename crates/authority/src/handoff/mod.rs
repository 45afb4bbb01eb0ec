//! Carries out a handoff. The decisions are the machine's; this moves the bytes and keeps time.

mod appointment;
mod clocks;
mod courier;
mod deposits;
mod fate;
mod feed;
mod feeders;
mod foretelling;
mod fragments;
mod grounds;
mod import;
mod inheritance;
mod last_heads;
mod later_purges;
mod mandate;
#[cfg(test)]
mod model_tests;
mod newer_copy;
mod order;
mod parcels;
mod parted;
mod patience;
mod refetch;
mod relayed;
mod relief;
mod remainder;
mod renewal;
mod sender;
mod shares;
mod source;
mod stand_in;
mod superseded;
mod target;
mod unfed;
mod waits;
mod witnesses;

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_host::Task;
use guildhall_machine::Phase;
use guildhall_replica::Shard;

use crate::Authority;
use crate::losses::finish_loss;
pub use deposits::take_deposit;
pub use fate::heed_owner;
pub use feeders::feed_for_leader;
pub use foretelling::foretold;
pub use fragments::{fragment, gatherer, pass_fragment};
pub use inheritance::inherit;
pub use order::{fate, order};
pub use refetch::{refetch, send_block};
pub use relayed::{Relayed, show_relayed};
pub use relief::take_purges;
pub use shares::send as send_share;
pub use stand_in::{reaches, stand_in};
pub use target::{
    copy, erased, fits, is_from, misdated, offer, ping, settled, spent, take_checked, time,
};
pub use waits::take_waits;
pub use witnesses::inquire;

/// On the leader, keeps one task running for each handoff that the log is part of, each stopped tenure,
/// each standby, each standby's copy and each stored loss. Every replica watches the targets of its releases.
pub async fn supervise(authority: Arc<Authority>, shard: Shard) {
    let (mut leads, mut phases) = (shard.log.leads(), shard.state.phases.subscribe());
    let (mut tasks, mut feeds) = (BTreeMap::new(), BTreeMap::new());
    let (mut losses, mut watches) = (BTreeMap::new(), BTreeMap::new());
    loop {
        let (mut running, mut feeding) = (std::mem::take(&mut tasks), std::mem::take(&mut feeds));
        let leading = *leads.borrow_and_update();
        for tenure in shard.view().groups.values().map(|group| &group.tenure).filter(|_| leading) {
            let local = || authority.tenure(tenure.id);
            // A handoff to the standby takes its copy over.
            let target = tenure.outgoing().map(|attempt| attempt.target.server);
            if let Some(hint) =
                tenure.standby().filter(|it| tenure.governs() && target != Some(it.server))
            {
                let key = (tenure.chain.last(), hint.clone());
                let start =
                    || Task::spawn(feeders::lead(local(), tenure.chain.clone(), hint.clone()));
                feeds.insert(key.clone(), feeding.remove(&key).unwrap_or_else(start));
            }
            let is_stopped = matches!(tenure.phase, Phase::Halted(_));
            let is_followed = matches!(tenure.phase, Phase::Standby) && tenure.source().is_some();
            let key = (tenure.id, tenure.arrival, tenure.attempt, is_stopped);
            let task = match (running.remove(&key), tenure.outgoing(), tenure.incoming()) {
                (_, None, None) if !is_stopped && !is_followed => continue,
                (Some(task), ..) => task,
                _ if is_followed => Task::spawn(unfed::watch_feed(local())),
                (_, None, None) => {
                    let erase = superseded::await_successor(local(), tenure.attempt);
                    Task::spawn(superseded::with_news(local(), erase))
                }
                (_, Some(_), _) => Task::spawn(superseded::with_news(
                    local(),
                    stand_in::lead(local(), tenure.attempt),
                )),
                (.., Some(incoming)) => {
                    Task::spawn(fate::await_fate(local(), tenure.arrival, incoming.source.clone()))
                }
            };
            tasks.insert(key, task);
        }
        let (view, mut finishing) = (shard.view(), std::mem::take(&mut losses));
        for (&group, loss) in view.stored_losses.iter().filter(|(_, it)| leading && it.may_be_filed)
        {
            let key = (loss.chain.last(), view.filed_loss(group).is_some());
            let start = || Task::spawn(finish_loss(authority.clone(), group));
            losses.insert(key, finishing.remove(&key).unwrap_or_else(start));
        }
        let mut watching = std::mem::take(&mut watches);
        let tenures = view.groups.values().map(|group| &group.tenure);
        for tenure in tenures.filter(|it| matches!(it.phase, Phase::Released { .. })) {
            let start =
                || Task::spawn(parted::watch_target(authority.tenure(tenure.id), tenure.attempt));
            watches.insert(tenure.id, watching.remove(&tenure.id).unwrap_or_else(start));
        }
        drop((running, feeding, finishing, watching, view));
        tokio::select! {
            biased;
            Ok(()) = phases.changed() => {}
            Ok(()) = leads.changed() => {}
            else => return,
        }
    }
}
