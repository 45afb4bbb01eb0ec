//! What the incoming server answers.

use std::sync::Arc;

use guildhall_copy::{CHUNK_BYTES, Part, weight};
use guildhall_machine::{
    Ancestry, Command, Flaw, Group, Hashed, Incoming, Known, MISDATED_MAX, Misdated, NextStep,
    Outcome, Refused, Taken, TargetStep, TenureId, TenureState, View, footprint,
};
use guildhall_protocol::{
    Chain, ChainError, ClockFault, Hint, Order, Problem, PublicKey, Record, SecretKey, Signed,
    StreamId, Succession,
};
use guildhall_replica::peer::{
    Extent, FOREIGN_LEAD_S_MAX, Lent, PeerFrame, ReplicaRequest, all_voters_say,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, HeldRequest, Load, Ticket, bad_request};
use tokio::time::Instant;

use super::fate::heed_homes;
use super::import::{
    Import, admit_owed, book_memory, extent_of, incoming, lack_of_memory, receiving,
};
use super::mandate::{await_mandate, check_handoff, find_passed_heads};
use super::{relayed, remainder};
use crate::rollback::WITNESS_WAIT;
use crate::{Authority, LocalTenure};

/// A request this small is checked at once, and so waits for no other copy: about a millisecond.
const INLINE_BYTES: usize = 16 << 10;

/// Whether `attempt` of `source` brought the group, which may have been activated since.
pub fn is_from(group: &Group, source: PublicKey, attempt: u64) -> bool {
    let before =
        group.id().number.checked_sub(1).and_then(|before| group.tenure.chain.tenure(before));
    group.tenure.arrival == attempt && before.is_some_and(|before| before.server == source)
}

/// From memory, so that it times only the link. Anyone but the copy's source is told `No`.
pub fn ping(local: &LocalTenure, caller: PublicKey, attempt: u64) -> PeerFrame {
    let is_source = receiving(&local.shard().view(), local.id, attempt, caller).is_some();
    if is_source && *local.shard().log.leads().borrow() { PeerFrame::Yes } else { PeerFrame::No }
}

/// This log's time, for the copy's source.
pub async fn time(local: &LocalTenure, caller: PublicKey, attempt: u64) -> Answer<PeerFrame> {
    let _ticket = admit_piece(local, caller, attempt, 0).await?;
    Ok(PeerFrame::Time(local.shard().log.now()))
}

/// Notes when a cut has arrived. Its date will set the group's time at a rescue, so it ends the request
/// if that is further ahead than a commit's may be.
fn time_cut(local: &LocalTenure, then: &mut NextStep) -> Answer<()> {
    let NextStep::Cut { time, taken: Some(taken), .. } = then else { return Ok(()) };
    let log = &local.shard().log;
    if *time > log.time_limit() {
        return Err(
            PeerFrame::Clocks(ClockFault::TargetBehind(time.saturating_sub(log.now()))).into()
        );
    }
    *taken = Taken { earliest: taken.earliest.min(log.now()), latest: log.latest_time() };
    Ok(())
}

pub async fn offer(
    authority: &Arc<Authority>,
    caller: PublicKey,
    attempt: u64,
    (records, order, source): (Vec<Record>, Signed<Order>, Hint),
) -> Answer<PeerFrame> {
    let _ticket = authority.replica.admission.admit(vec![Load::Errands])?;
    let (config, id) = (
        &authority.replica.config,
        TenureId { group: order.value.group, number: order.value.tenure },
    );
    let shard = authority.replica.shard(id.group);
    let held = |view: &View| {
        let accepted =
            incoming(view, id, attempt, caller).map(|(group, incoming)| PeerFrame::Accepted {
                succession: incoming.succession.clone(),
                card: authority.replica.card(),
                sizes: group.received_sizes(),
                is_whole: group.is_kept_whole(),
            });
        accepted.or(view.has_activated(id).then_some(PeerFrame::Yes))
    };
    if let Some(answer) = held(&*shard.confirmed_view().await?) {
        authority.relayed_heads.note_offer((id, attempt));
        return Ok(answer);
    }
    // Any server can ask, so the signatures, of which there may be thousands, are checked last.
    guildhall_replica::check_supported(Chain::is_supported(&records))?;
    let unverified = |error: ChainError| bad_request(&error.to_string());
    let claimed = Chain::restore(id.group, &records).map_err(unverified)?;
    let is_ordered = order.value == claimed.order(config.key.public())
        && order.claim(claimed.provisions().owner_key).holds();
    if !is_ordered
        || [claimed.current().server, source.server] != [caller; 2]
        || !source.within_limits()
    {
        return Err(bad_request("the offer is not the authority's, on its owner's order"));
    }
    check_handoff(authority, &claimed).await?;
    check_time(&authority.tenure(id), caller)?;
    let _booking =
        authority.replica.space.book(Floor::Copies, records.len() * COMMAND_BYTES).await?;
    let _memory = authority.replica.memory.book(footprint::of_offer(records.len())).await?;
    let chain =
        authority.replica.host.threads.bulk(move || Chain::verify(id.group, &records)).await;
    let chain = chain.map_err(unverified)?;
    // A server has nothing to learn from the owner about itself.
    let is_renewal = caller == config.key.public();
    if !is_renewal {
        await_mandate(shard, &order.value, attempt).await?;
    }
    // The order is the owner's word on the branch. Any other chain stays unfiled until it is served.
    if authority.replica.known(id.group).is_some_and(|ours| ours.chain.fork(&chain).is_some()) {
        authority.replica.hear(chain.owner(), id.group, &chain.part(0, None)).await?;
    }
    let key = SecretKey::from_seed(authority.replica.host.random.bytes());
    let succession = config.key.sign(Succession { order, key: key.public() });
    let known = Known::from(Arc::new(chain));
    let incoming = Incoming { source, succession, ready: None };
    let step = match is_renewal {
        true => TargetStep::Accept { known, key, incoming },
        false => TargetStep::AcceptMandated { known, key, incoming },
    };
    shard.propose(&Command::Target { tenure: id, attempt, step }).await?;
    Ok(held(&shard.view()).unwrap_or(PeerFrame::No))
}

/// Ends the request while nobody can say what time it is here. A renewal stays with the same clocks.
fn check_time(local: &LocalTenure, caller: PublicKey) -> Answer<()> {
    match local.shard().log.unconfirmed_time() {
        Some(_) if caller != local.replica().config.key.public() => {
            Err(PeerFrame::Clocks(ClockFault::TargetUnconfirmed).into())
        }
        _ => Ok(()),
    }
}

/// Ends the request if the operator has blocked the group or its owner since the offer. A promise stands.
fn check_unblocked(local: &LocalTenure) -> Result<(), Problem> {
    let view = local.shard().view();
    let copy = view.groups.get(&local.id).map(|copy| &copy.tenure);
    let offered = copy.filter(|copy| copy.incoming().is_some_and(|it| it.ready.is_none()));
    let check = |copy: &Arc<TenureState>| view.check_member(local.id.group, copy.chain.owner());
    offered.map_or(Ok(()), check).or(Err(Problem::NotAllowed))
}

/// `Full` if the caller's copy would not fit the disks or the memory. It is counted again as it comes.
pub async fn fits(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    (bytes, footprint): (u64, u64),
) -> Answer<PeerFrame> {
    let _ticket = local.replica().admission.admit(vec![Load::Errands])?;
    if incoming(&*local.shard().confirmed_view().await?, local.id, attempt, caller).is_none() {
        return Ok(PeerFrame::No);
    }
    let replica = local.replica();
    if !replica.memory.fits(footprint) {
        return Err(lack_of_memory(local).into());
    }
    if replica.space.fits(bytes) { Ok(PeerFrame::Yes) } else { Err(replica.space.refuse().into()) }
}

/// Checks and hashes `parts`, while earlier requests are still on their way to the log.
pub(super) async fn verify(
    local: &LocalTenure,
    parts: Vec<Part>,
    then: &NextStep,
) -> Result<Vec<Hashed>, Flaw> {
    let (group, time_limit) = (local.id.group, local.shard().log.time_limit());
    let bytes = weight(&parts);
    let all = move || Hashed::verified(group, parts, time_limit);
    let threads = &local.replica().host.threads;
    match then {
        _ if bytes <= INLINE_BYTES => all(),
        NextStep::Wait | NextStep::Cut { .. } if bytes > CHUNK_BYTES / 2 => threads.bulk(all).await,
        // The group is frozen or about to be, so these do not queue behind a checkpoint.
        _ => threads.read(all).await,
    }
}

/// `No` if the attempt is over, or its copy does not verify.
pub async fn copy(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    (parts, refusals): (Vec<Part>, Vec<Refused>),
    mut then: NextStep,
) -> Answer<PeerFrame> {
    let (shard, id) = (local.shard(), local.id);
    let bytes = weight(&parts);
    let _ticket = admit_piece(local, caller, attempt, bytes + size_of_val(&refusals[..])).await?;
    check_unblocked(local)?;
    time_cut(local, &mut then)?;
    let propose = async |step| shard.propose(&Command::Target { tenure: id, attempt, step }).await;
    if matches!(then, NextStep::Promise(_)) {
        check_time(local, caller)?;
        local.authority.check_recorded().await?;
    }
    let is_unpromised =
        |view: &View| incoming(view, id, attempt, caller).is_some_and(|(_, it)| it.ready.is_none());
    let is_late =
        matches!(then, NextStep::Activate(_)) && local.authority.promises.is_old(shard, id);
    let is_step = !matches!(then, NextStep::Wait | NextStep::Cut { .. });
    // The source turns to another replica, or asks again once the damage is mended.
    let is_damaged = |it: &Arc<Group>| it.is_unpromised_copy() && !shard.state.is_sound(it);
    if is_step && shard.view().groups.get(&id).is_some_and(is_damaged) {
        return Err(Problem::Unavailable.into());
    }
    let came = Instant::now();
    let is_remainder =
        matches!(then, NextStep::Ready(_)) && remainder::is_covered(&parts, &refusals);
    // A copy is ready only once it has those.
    let refusals = take_refusals(local, (caller, attempt), refusals, is_remainder);
    let (refusals, runs) = tokio::join!(biased; refusals, verify(local, parts, &then));
    refusals?;
    let runs = match runs {
        Ok(runs) => runs,
        // The copy stays until the source gives it up, or its other requests would be told another cause.
        Err(Flaw::Ahead(excess_s)) => {
            let behind_s = excess_s.saturating_add(FOREIGN_LEAD_S_MAX);
            return Ok(PeerFrame::Clocks(ClockFault::TargetBehind(behind_s)));
        }
        Err(flaw) => {
            tracing::warn!(group = %id.group, %flaw, "a handoff's copy does not verify");
            propose(TargetStep::Discard { even_ready: false }).await?;
            return Ok(PeerFrame::No);
        }
    };
    let checked = came.elapsed();
    let extent = extent_of(local.id.group, &runs, bytes);
    let import = Import { local, source: caller, attempt, extent, then, is_remainder };
    if is_late || is_step && is_unpromised(&shard.view()) {
        let (heeded, shown) = tokio::join!(
            biased;
            heed_homes(local, attempt, WITNESS_WAIT),
            relayed::ask_homes(&import, &runs),
        );
        heeded?;
        find_passed_heads(local, attempt).await?;
        if let Some(shown) = shown? {
            relayed::hold_to(local, attempt, shown, &runs).await?;
        }
    }
    let outcome = import.land(runs.into()).await?;
    let then = import.then;
    if is_step {
        let (has_seals, landed) = (matches!(then, NextStep::Activate(_)), came.elapsed() - checked);
        tracing::debug!(group = %id.group, has_seals, bytes, ?checked, ?landed, "took a step of a handoff");
    }
    let view = shard.view();
    Ok(match (then, incoming(&view, id, attempt, caller)) {
        (_, None) if view.has_activated(id) => PeerFrame::Yes,
        (NextStep::Wait | NextStep::Cut { .. }, _) if matches!(outcome, Outcome::Done) => {
            PeerFrame::Yes
        }
        // The owner has named later commits. Any other answer would bring this request again, or end the attempt.
        (_, Some(_)) if matches!(outcome, Outcome::Done) && is_unpromised(&view) => {
            return Err(Problem::Busy { retry_after_ms: 0 }.into());
        }
        (NextStep::Promise(_), Some(_)) if matches!(outcome, Outcome::Done) => {
            PeerFrame::Promised { time_limit: shard.log.time_limit() }
        }
        (NextStep::Ready(heads), Some((group, incoming)))
            if incoming.final_heads() == Some(heads) =>
        {
            PeerFrame::Ready { heads, signature: group.tenure.key.sign_digest(&heads) }
        }
        // Another request for the same slots got in first. The source will ask what is held.
        (_, Some(_)) if matches!(outcome, Outcome::NotNow) => {
            return Err(Problem::Unavailable.into());
        }
        (_, None) => return gone(local),
        _ => PeerFrame::No,
    })
}

/// Commits an import that a fellow replica has checked.
pub async fn take_checked(
    local: &LocalTenure,
    attempt: u64,
    extent: Extent,
    lent: Lent,
) -> Answer<PeerFrame> {
    let source = local.glance().and_then(|cut| Some(cut.group.tenure.source()?.server));
    let (source, _held) = source
        .zip(local.replica().memory.hold_request(local.id, extent.bytes))
        .ok_or(PeerFrame::No)?;
    Import { local, source, attempt, extent, then: NextStep::Wait, is_remainder: false }
        .commit(lent)
        .await
}

/// The answer about a copy that is not here. It may have been dropped for lack of room.
pub(super) fn gone(local: &LocalTenure) -> Answer<PeerFrame> {
    match local.replica().space.has_room(Floor::Copies) {
        true => Ok(PeerFrame::No),
        false => Err(local.replica().space.refuse().into()),
    }
}

/// Whether the tenure has been activated on all three replicas, and is neither deleted nor damaged.
pub async fn settled(local: &LocalTenure) -> Answer<PeerFrame> {
    let (authority, request) = (&local.authority, ReplicaRequest::Holds { tenure: local.id });
    let _ticket = authority.replica.admission.admit(vec![Load::Errands])?;
    let settled = local.shard().view().has_kept(local.id)
        && all_voters_say(&authority.replica.host, &authority.replica.config, &request).await;
    Ok(if settled { PeerFrame::Yes } else { PeerFrame::No })
}

/// Takes entries that the source has refused, or ends the request.
async fn take_refusals(
    local: &LocalTenure,
    (caller, attempt): (PublicKey, u64),
    rows: Vec<Refused>,
    is_remainder: bool,
) -> Answer<()> {
    let copy = receiving(&local.shard().view(), local.id, attempt, caller).cloned();
    let lacks = |copy: &Arc<Group>| {
        rows.iter().any(|it| copy.tenure.refusals.find(it.deadline, it.entry).is_none())
    };
    let (Some(copy), bytes) = (copy.filter(lacks), size_of_val(&rows[..])) else { return Ok(()) };
    let bookings = if is_remainder && !copy.is_unpromised_copy() {
        admit_owed(local, &copy, caller, bytes)?;
        None
    } else {
        let disk = local.replica().space.book(Floor::Copies, bytes).await?;
        Some((disk, book_memory(local, footprint::of_refusals(rows.len())).await?))
    };
    let command = Command::Target { tenure: local.id, attempt, step: TargetStep::Refusals(rows) };
    // It fails only once the copy takes nothing more, which the import finds too.
    let outcome = local.shard().propose(&command).await;
    if outcome.is_err() && bookings.is_none() {
        local.replica().space.refund((local.id.group, caller), bytes + COMMAND_BYTES);
    }
    Ok(outcome.map(drop)?)
}

/// Takes the circles that the source has erased. That needs no room.
pub async fn erased(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    circles: Vec<StreamId>,
) -> Answer<PeerFrame> {
    let _ticket = admit_circles(local, caller, attempt, &circles).await?;
    if local.shard().view().keeps_dormant(local.id, &circles, &local.shard().time()) {
        return Ok(PeerFrame::No);
    }
    take_step(local, attempt, TargetStep::Erased(circles)).await
}

/// Whether the source may erase `circles`, since this standby will then do so too.
pub async fn spent(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    circles: Vec<StreamId>,
) -> Answer<PeerFrame> {
    let _ticket = admit_circles(local, caller, attempt, &circles).await?;
    let (view, key) = (local.shard().confirmed_view().await?, &local.replica().config.key);
    if view.keeps_dormant(local.id, &circles, &local.shard().time()) {
        return Ok(PeerFrame::No);
    }
    Ok(view.roll_without(local.id, &circles, key).map_or(PeerFrame::No, PeerFrame::Roll))
}

/// Commits `step`, and tells the source whether the attempt has taken it.
pub(super) async fn take_step(
    local: &LocalTenure,
    attempt: u64,
    step: TargetStep,
) -> Answer<PeerFrame> {
    let command = Command::Target { tenure: local.id, attempt, step };
    let is_taken = matches!(local.shard().propose(&command).await?, Outcome::Done);
    Ok(if is_taken { PeerFrame::Yes } else { PeerFrame::No })
}

async fn admit_circles(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    circles: &[StreamId],
) -> Answer<(Ticket, HeldRequest)> {
    if size_of_val(circles) > CHUNK_BYTES {
        return Err(bad_request("too many circles"));
    }
    admit_piece(local, caller, attempt, size_of_val(circles)).await
}

/// Takes what the source knows of its commits' ages, and of the group's earlier copies.
pub async fn misdated(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    (misdated, mut ancestry): (Vec<Misdated>, Ancestry),
) -> Answer<PeerFrame> {
    if misdated.len() > MISDATED_MAX || !ancestry.within_limits() {
        return Err(bad_request("too many spans of dates, or of earlier copies"));
    }
    let bytes = size_of_val(&misdated[..]) + ancestry.roll.as_ref().map_or(0, |it| it.bytes());
    let _ticket = admit_piece(local, caller, attempt, bytes).await?;
    // It may be a former standby's.
    ancestry
        .roll
        .take_if(|roll| local.glance().is_none_or(|it| !roll.is_of(&it.group.tenure.chain)));
    let _booking = local.replica().space.book(Floor::Copies, bytes).await?;
    take_step(local, attempt, TargetStep::Inherit { misdated, ancestry }).await
}

/// Takes the points at which the source could cut the group's busy seconds.
pub async fn take_waypoints(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    rows: Vec<guildhall_machine::Waypoint>,
) -> Answer<PeerFrame> {
    if !guildhall_machine::Waypoints::may_be_carried(&rows) {
        return Err(bad_request("too many waypoints"));
    }
    let bytes = guildhall_protocol::encode(&rows).len();
    let _ticket = admit_piece(local, caller, attempt, bytes).await?;
    let _booking = local.replica().space.book(Floor::Copies, bytes).await?;
    take_step(local, attempt, TargetStep::Waypoints(rows)).await
}

/// Ends the request unless `caller` is sending this attempt's copy: with `Yes` if that is over.
pub(super) async fn admit_piece(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    bytes: usize,
) -> Answer<(Ticket, HeldRequest)> {
    let (shard, id, admission) = (local.shard(), local.id, &local.replica().admission);
    let is_expected = || receiving(&shard.view(), id, attempt, caller).is_some();
    if !is_expected() {
        // Any server can get this far, and must not use up the source's share.
        let _ticket = admission.admit(vec![Load::Errands])?;
        shard.log.confirm().await?;
    }
    if !is_expected() {
        let has_activated = shard.view().has_activated(id);
        return Err(if has_activated { PeerFrame::Yes } else { gone(local)? }.into());
    }
    let ticket = admission.admit(vec![Load::Copy(id.group.stream()), Load::Copies(caller)])?;
    let held = local.replica().memory.hold_request(id, bytes);
    Ok((ticket, held.ok_or_else(|| admission.refuse(Load::CopyBytes))?))
}
