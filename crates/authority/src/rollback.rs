//! Finds out from witnesses that all of this server's disks have gone back, which nothing on them shows.

use std::time::Duration;

use guildhall_flow::Unavailable;
use guildhall_machine::{Command, Phase, RULES_SET, View};
use guildhall_protocol::limits::WITNESSED_RUNS_MAX;
use guildhall_protocol::{Signed, Tick};
use guildhall_replica::{Replica, hold_all, note_stand_in};
use tokio::time::timeout;

/// How long a group's first answer after a start waits for a witness, or a target's promise.
pub const WITNESS_WAIT: Duration = Duration::from_secs(2);

/// The only format that had ticks, and in which a hold left no mark.
const UNMARKED_FORMAT: u8 = 4;

/// Keeps the ticks from before a restore under that format from passing for lost ones.
pub async fn mark_earlier_hold(replica: &Replica) -> Result<(), Unavailable> {
    let first = &replica.shards[0];
    if replica.opened_format == UNMARKED_FORMAT && first.view().ticks.is_blank() {
        first.propose(&Command::MarkHold).await?;
    }
    Ok(())
}

/// Commits a first tick, if the log has none. Disks that go back to before that cannot tell to when.
pub async fn begin_ticks(replica: &Replica, run: impl FnOnce() -> u64) -> Result<(), Unavailable> {
    if !replica.shards[0].view().ticks.has_begun() {
        mark_earlier_hold(replica).await?;
        tick(replica, run()).await?;
    }
    Ok(())
}

/// The same before a declared loss, from which on no tick is provisional.
pub async fn begin_firm_ticks(replica: &Replica, run: u64) -> Result<(), Unavailable> {
    let first = &replica.shards[0];
    let ticks = first.view().ticks.clone();
    if !ticks.has_begun() || ticks.is_provisional() {
        mark_earlier_hold(replica).await?;
        first.propose(&Command::Ticked { run: Tick::run_name(run, false) }).await?;
    }
    Ok(())
}

/// Commits the next tick of `run`.
pub async fn tick(replica: &Replica, run: u64) -> Result<(), Unavailable> {
    let first = &replica.shards[0];
    let run = first.view().ticks.run_name(run);
    first.propose(&Command::Ticked { run }).await.map(drop)
}

/// The last tick of `run` that is committed, unless the groups have been held since.
pub fn last_tick(replica: &Replica, run: u64) -> Option<Tick> {
    let ticks = &replica.shards[0].view().ticks;
    ticks.last(replica.config.key.public(), ticks.run_name(run))
}

pub fn signed_tick(replica: &Replica, run: u64) -> Option<Signed<Tick>> {
    last_tick(replica, run).map(|tick| replica.config.key.sign(tick))
}

/// Holds every group if one of the `ticks` that a witness has kept is this server's, and lost.
/// `None` if that could not be settled.
pub async fn hold_if_lost(replica: &Replica, mut ticks: Vec<Signed<Tick>>) -> Option<()> {
    let (own, first) = (replica.config.key.public(), &replica.shards[0]);
    // A witness of release 0.7.0 lets provisional ticks push out all others.
    let may_hide =
        ticks.iter().filter(|it| it.value.is_provisional()).count() >= WITNESSED_RUNS_MAX;
    ticks.retain(|it| !first.view().ticks.has(&it.value) && it.claim(own).holds());
    if ticks.is_empty() {
        return Some(());
    }
    timeout(WITNESS_WAIT, first.until_confirmed()).await.ok()?;
    mark_earlier_hold(replica).await.ok()?;
    let view = first.view();
    ticks.retain(|it| !view.ticks.has(&it.value));
    let is_original = view.ticks.has_begun() && !view.ticks.is_provisional();
    if is_original
        && !may_hide
        && ticks.iter().all(|it| it.value.is_provisional())
        && replica.shards.iter().all(|it| it.log.switched_on() >= RULES_SET)
    {
        for tick in &ticks {
            note_stand_in(replica, tick.value.run).await?;
        }
        return Some(());
    }
    let lost = ticks
        .iter()
        .filter_map(|it| Some((view.ticks.lost_since(&it.value)?, it.value.latest_time())));
    let Some((since, shown)) = lost.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    else {
        return Some(());
    };
    // Nothing here is older than the lost ticks, or no group was ever served.
    let has_own =
        |view: &View| view.groups.values().any(|it| !matches!(it.tenure.phase, Phase::Incoming(_)));
    let all = |is_so: &dyn Fn(&View) -> bool| replica.shards.iter().all(|it| is_so(&it.view()));
    if since == 0 && (all(&|view| view.began_after(shown)) || all(&|view| !has_own(view))) {
        first.propose(&Command::Emptied(true)).await.ok()?;
    }
    hold_all(replica, since, shown).await
}
