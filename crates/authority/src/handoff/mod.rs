//! Carries out a handoff. The decisions are the machine's; this moves the bytes and keeps time.

mod appointment;
mod beats;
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
mod line;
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
mod shortfall;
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
pub use beats::take_beat;
pub use deposits::{redeem_one, take_deposit};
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
    copy, erased, fits, is_from, misdated, offer, ping, settled, spent, take_checked,
    take_waypoints, time,
};
pub use waits::take_waits;
pub use witnesses::inquire;

/// On the leader, keeps one task running for each handoff that the log is part of, each stopped tenure,
/// and each stored loss, one for all standbys, and one for all standby's copies. Every replica watches the targets
/// of its releases.
pub async fn supervise(authority: Arc<Authority>, shard: Shard) {
    let (mut leads, mut phases) = (shard.log.leads(), shard.state.phases.subscribe());
    let mut may_still_lead = shard.log.may_still_lead();
    let (mut tasks, mut feeds) = (BTreeMap::new(), None);
    let (mut losses, mut watches) = (BTreeMap::new(), BTreeMap::new());
    loop {
        let mut running = std::mem::take(&mut tasks);
        let leading = *leads.borrow_and_update();
        let may_go_on = *may_still_lead.borrow_and_update();
        let start = || {
            let feed = Task::spawn(feeders::feed_standbys(authority.clone(), shard.clone()));
            (feed, Task::spawn(unfed::watch_feeds(authority.clone(), shard.clone())))
        };
        feeds = leading.then(|| feeds.unwrap_or_else(start));
        let tenures = shard.state.unsettled();
        for tenure in &tenures {
            let local = || authority.tenure(tenure.id);
            let is_stopped = matches!(tenure.phase, Phase::Halted(_));
            let key = (tenure.id, tenure.arrival, tenure.attempt, is_stopped);
            let task = match (running.remove(&key), tenure.outgoing(), tenure.incoming()) {
                (_, None, None) if !is_stopped => continue,
                (Some(task), outgoing, _) if leading || may_go_on && outgoing.is_some() => task,
                _ if !leading => continue,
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
        for tenure in tenures.iter().filter(|it| matches!(it.phase, Phase::Released { .. })) {
            let start =
                || Task::spawn(parted::watch_target(authority.tenure(tenure.id), tenure.attempt));
            watches.insert(tenure.id, watching.remove(&tenure.id).unwrap_or_else(start));
        }
        drop((running, finishing, watching, view, tenures));
        tokio::select! {
            biased;
            Ok(()) = phases.changed() => {}
            Ok(()) = leads.changed() => {}
            Ok(()) = may_still_lead.changed(), if !leading && !tasks.is_empty() => {}
            else => return,
        }
    }
}
