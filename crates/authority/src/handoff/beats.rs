//! A standby's end of a [line](super::line).

use futures::future::join_all;
use guildhall_machine::{BeatStep, Command, Outcome, Stamp, Taken, TenureId, Timing};
use guildhall_protocol::{ClockFault, Hash, PublicKey, Tag, hash};
use guildhall_replica::beat::{Beat, LISTED_MAX, Receipt};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, Replica, bad_request};

use crate::Authority;

/// `No` if the line has missed a beat, as it has once these disks have gone back.
pub async fn take_beat(authority: &Authority, caller: PublicKey, beat: Beat) -> Answer<PeerFrame> {
    if beat.stamps.len() > LISTED_MAX || beat.leaves.len() > LISTED_MAX {
        return Err(bad_request("a beat lists too many groups"));
    }
    let replica = &*authority.replica;
    let _ticket = replica.admission.admit(vec![Load::Errands])?;
    let take = |log| take_part(replica, log, caller, &beat);
    let (mut receipt, mut behind) = (Receipt::default(), Vec::new());
    for (shard, part) in
        replica.shards.iter().zip(join_all((0..replica.shards.len()).map(take)).await)
    {
        let (number, copies) = part?;
        receipt.times.push(shard.log.now());
        receipt.numbers.push(number);
        behind.extend(copies);
    }
    Ok(PeerFrame::Beaten { receipt, behind })
}

/// Returns the number of the last beat that `log` has taken, and its copies that do not bear their stamps.
async fn take_part(
    replica: &Replica,
    log: usize,
    caller: PublicKey,
    beat: &Beat,
) -> Answer<(Option<u64>, Vec<TenureId>)> {
    let (shard, after) = (&replica.shards[log], beat.receipt.numbers.get(log).copied().flatten());
    let is_here = |group| replica.config.log_of(group) == log;
    let stamps = Vec::from_iter(beat.stamps.iter().filter(|it| is_here(it.copy.group)));
    if stamps.is_empty() && after.is_none() {
        return Ok((None, Vec::new()));
    }
    let view = shard.confirmed_view().await?;
    let branch = shard.log.history_after(None).await.branch;
    // No server can name another's line.
    let Hash(name) = hash(Tag::Server, &("line", caller, beat.line));
    let line = u64::from_le_bytes(std::array::from_fn(|index| name[index]));
    let last = view.beats.get(&line).filter(|it| it.branch == branch).map(|it| it.number);
    if last < after {
        return Err(PeerFrame::No.into());
    }
    let is_level = |stamp: &&Stamp| {
        let source = view.groups.get(&stamp.copy).and_then(|it| it.tenure.source());
        source.is_some_and(|it| it.server == caller) && view.is_level(stamp, branch)
    };
    let (level, behind): (Vec<&Stamp>, Vec<&Stamp>) = stamps.into_iter().partition(is_level);
    let behind = Vec::from_iter(behind.iter().map(|it| it.copy));
    let moment = beat.moment.as_ref().and_then(|it| Some((it.time, *it.earliest.get(log)?)));
    let Some((shown, earliest)) = moment.filter(|_| last.is_some() || !level.is_empty()) else {
        return Ok((after, behind));
    };
    // It will set the groups' time at a rescue.
    if shown > shard.log.time_limit() {
        let behind_s = shown.saturating_sub(shard.log.now());
        return Err(PeerFrame::Clocks(ClockFault::TargetBehind(behind_s)).into());
    }
    let taken = Taken { earliest: earliest.min(shard.log.now()), latest: shard.log.latest_time() };
    // A group's next tenure may join as the last leaves.
    let is_new = |id: &TenureId| {
        view.last_cut(&view.groups[id]).line() != Some(line) || beat.leaves.contains(&id.group)
    };
    let leaves = beat.leaves.iter().copied().filter(|it| is_here(*it));
    let step = BeatStep {
        line,
        beat: guildhall_machine::Beat {
            number: beat.number,
            branch,
            timing: Timing { shown, taken },
        },
        after,
        joins: level.iter().map(|it| it.copy).filter(is_new).collect(),
        leaves: leaves.chain(behind.iter().map(|it| it.group)).collect(),
        unused: if last.is_none() { view.unused_lines() } else { Vec::new() },
    };
    drop(view);
    let bytes = COMMAND_BYTES + size_of_val(&step.joins[..]) + size_of_val(&step.leaves[..]);
    let _booking = replica.space.book(Floor::Copies, bytes).await?;
    match shard.propose(&Command::Beat(step)).await? {
        Outcome::Done => Ok((Some(beat.number), behind)),
        _ => Err(PeerFrame::No.into()),
    }
}
