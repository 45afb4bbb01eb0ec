//! A standby that is not fed says so, and asks what became of the groups. A server that was restored
//! may not know that it has a standby to tell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join, join_all};
use guildhall_flow::SWEEP_PERIOD;
use guildhall_host::Duty;
use guildhall_machine::{Beats, Census, Group, TenureId, View};
use guildhall_protocol::{PublicKey, Time};
use guildhall_replica::Shard;
use tokio::time::{sleep, timeout};

use crate::witnesses::witnesses_of;
use crate::{Authority, LocalTenure};

/// Looks in a row at which a copy has not moved, after which it counts as unfed.
const STILL_LOOKS_MAX: u32 = 2;
/// Groups that are asked about at one look. The others have their turn later.
const ASKED_MAX: usize = 128;

type Progress = (Option<Time>, u64, Option<u64>);

fn progress(view: &View, copy: &Group) -> Progress {
    let first_copy = copy.is_unfinished_copy().then(|| copy.commits());
    (view.last_cut(copy).date(), copy.tenure.backlog.bytes(), first_copy)
}

/// Runs on the standby's leader.
pub async fn watch_feeds(authority: Arc<Authority>, shard: Shard) {
    let (mut seen, mut duties) = (BTreeMap::new(), BTreeMap::new());
    let (mut turn, mut beats) = (0, Beats::new());
    loop {
        let unfed = look(shard.state.census(), &mut seen, &mut beats);
        report(&shard, &unfed, &mut duties);
        let ids = unfed.values().flatten();
        let count = ids.clone().count();
        turn = (turn + ASKED_MAX) % count.max(1);
        let asked = ids.cycle().skip(turn).take(count.min(ASKED_MAX));
        let ask = join_all(asked.map(|id| ask_for_news(authority.tenure(*id))));
        let _ = join(timeout(SWEEP_PERIOD, ask), sleep(SWEEP_PERIOD)).await;
    }
}

/// The unfed copies of each source. `seen` has for how many looks each copy has stood still, but for those
/// whose lines have moved on from the last look's `beats`.
fn look(
    (view, census): (Arc<View>, Census),
    seen: &mut BTreeMap<TenureId, (Progress, u32)>,
    beats: &mut Beats,
) -> BTreeMap<PublicKey, Vec<TenureId>> {
    let (mut unfed, mut all) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let before = std::mem::replace(beats, view.beats.clone());
    let shown = |beats: &Beats, line: &u64| beats.get(line).map(|it| it.timing.shown);
    let still = beats.keys().filter(|line| shown(&before, line) == shown(beats, line));
    let lines = still.map(|line| Some(*line)).chain([None]);
    for (line, id) in lines.flat_map(|line| census.copies_on(line).map(move |id| (line, id))) {
        let copy = &view.groups[&id];
        let Some(source) = copy.tenure.source() else { continue };
        let now = progress(&view, copy);
        let looks = match seen.get(&id) {
            Some((then, looks)) => {
                if *then == now {
                    looks + 1
                } else {
                    0
                }
            }
            None => line.is_some().into(),
        };
        all.push((copy.id(), (now, looks)));
        if looks >= STILL_LOOKS_MAX {
            unfed.entry(source.server).or_default().push(copy.id());
        }
    }
    *seen = all.into_iter().collect();
    unfed
}

fn report(
    shard: &Shard,
    unfed: &BTreeMap<PublicKey, Vec<TenureId>>,
    duties: &mut BTreeMap<PublicKey, Duty>,
) {
    duties.retain(|source, _| unfed.contains_key(source));
    for (source, copies) in unfed {
        let name = || format!("follow server {source:.12} as its standby");
        let others = match copies.len() - 1 {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        duties.entry(*source).or_insert_with(|| shard.state.duties.take_on(name())).failed(format!(
            "nothing comes for group {}{others}; if that server is lost, a group's owner can run `guildhall rescue`",
            copies[0].group
        ));
    }
}

/// A chain that ends the appointment erases the copy as it is filed.
async fn ask_for_news(local: LocalTenure) {
    let hints = local.glance().map(|cut| {
        let witnesses = witnesses_of(&cut.group, cut.time);
        BTreeSet::from_iter(witnesses.chain(cut.group.tenure.source()).cloned())
    });
    join_all(hints.iter().flatten().map(|hint| local.ask_for_chain(hint))).await;
}
