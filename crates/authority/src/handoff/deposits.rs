//! Brings a frozen group's [deposits](guildhall_machine::Deposits) to the target, which makes the seals from
//! them after the release. They are a fifth of the seals' size, and a [parcel](super::parcels) can bring the rest.

use std::sync::Arc;

use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_copy::{Part, Pass, Sizes};
use guildhall_machine::{
    Command, DEPOSIT_BYTES_MAX, DEPOSIT_STREAMS, Group, NextStep, Outcome, Release, TargetStep,
};
use guildhall_protocol::{Handoff, HandoffOutcome, Hash, Parcel, PublicKey, StreamId, encode};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, bad_request};
use tokio::time::Instant;

use super::courier::{Courier, Failure, Pace, again};
use super::import::{admit_owed, incoming};
use super::patience::FREEZE_WAIT;
use super::target::{admit_piece, copy};
use crate::LocalTenure;

/// Under way at once. It begins with one, which shows how many the link carries before writers are let go.
const REQUESTS_MAX: usize = 16;

/// The source's end. `taken` counts those that the target has, over all tries: each prolongs the freeze once,
/// as does the target's being ready, so that the first does not get only what the remainder has left.
pub async fn send_deposits(
    local: &LocalTenure,
    courier: &Courier,
    (group, heads): (&Arc<Group>, Hash),
    taken: &mut Option<usize>,
) -> Result<(), Failure> {
    if taken.is_none() {
        courier.patience.prolong_freeze();
    }
    let taken = taken.get_or_insert(0);
    let (host, tenure, attempt) = (&local.replica().host, local.id.next(), group.tenure.attempt);
    let send = |(number, streams): (u32, Vec<StreamId>)| async move {
        let (group, key, salt) = (group.clone(), group.deposits_key(heads), host.random.bytes());
        let deposit = host.threads.read(move || group.deposit(&key, &streams, salt)).await;
        let deposit = deposit.ok_or(Failure::Final(HandoffOutcome::CopyFailed))?;
        let request = PeerRequest::Deposit { tenure, attempt, number, deposit };
        // Only the copy's window keeps them from sharing a thin link until all are late.
        courier.send(&request, Pace::Bulk(courier.turn().await)).await
    };
    let mut left = (0..).zip(group.deposits_streams()).skip(*taken);
    let mut requests = FuturesOrdered::new();
    let (began, mut most) = (Instant::now(), None);
    loop {
        let room = (*taken + 1).min(most.unwrap_or(1)).saturating_sub(requests.len());
        requests.extend(left.by_ref().take(room).map(send));
        match requests.next().await.transpose()? {
            Some(PeerFrame::Yes) => *taken += 1,
            Some(_) => return Err(again("the target did not say that it has taken a deposit")),
            None => return Ok(()),
        }
        courier.patience.prolong_freeze();
        most.get_or_insert_with(|| {
            let each = began.elapsed().saturating_sub(courier.round_trip());
            ((FREEZE_WAIT / 2).div_duration_f64(each) as usize).clamp(1, REQUESTS_MAX)
        });
    }
}

/// Has the target make the seals of the released `group` from its deposits, and begin by `record`.
pub async fn send_release(
    local: &LocalTenure,
    courier: &Courier,
    group: &Group,
    record: Handoff,
) -> Result<(), Failure> {
    let (tenure, attempt) = (local.id.next(), group.tenure.attempt);
    let release = &group.release().ok_or_else(|| again("the group is not released"))?;
    let send = async |request: PeerRequest, pace| match courier.send(&request, pace).await? {
        PeerFrame::Yes => {
            courier.patience.note_progress();
            Ok(())
        }
        _ => Err(again("the target cannot make the seals from its deposits")),
    };
    let redeem = |(number, streams): (u32, Vec<StreamId>)| async move {
        let (first, release) = (streams[0], release.clone());
        let request = PeerRequest::Redeem { tenure, attempt, number, first, release };
        send(request, Pace::Bulk(courier.turn().await)).await
    };
    let all = stream::iter((0..).zip(group.deposits_streams())).map(Ok);
    all.try_for_each_concurrent(REQUESTS_MAX, redeem).await?;
    let (runs, refusals, then) = (Vec::new(), Vec::new(), NextStep::Activate(record));
    send(PeerRequest::Copy { tenure, attempt, runs, refusals, then }, Pace::Urgent).await
}

/// The target's end. Its promise covers them, as it does the seals.
pub async fn take_deposit(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    (number, deposit): (u32, Parcel),
) -> Answer<PeerFrame> {
    let bytes = encode(&deposit).len();
    if bytes > DEPOSIT_BYTES_MAX {
        return Err(bad_request("the deposit is too large"));
    }
    let _ticket = admit_piece(local, caller, attempt, bytes).await?;
    let view = local.shard().view();
    let (held, _) = incoming(&view, local.id, attempt, caller).ok_or(PeerFrame::No)?;
    admit_owed(local, held, caller, bytes)?;
    let step = TargetStep::Deposit(number, deposit);
    let outcome =
        local.shard().propose(&Command::Target { tenure: local.id, attempt, step }).await?;
    Ok(if matches!(outcome, Outcome::Done) { PeerFrame::Yes } else { PeerFrame::No })
}

/// Imports the seals of `release`, as if `source` had sent them, and then its `record`.
/// `No` if the deposits do not give them.
pub async fn redeem(
    local: &LocalTenure,
    (source, held): (PublicKey, &Arc<Group>),
    release: Release,
    record: Handoff,
) -> Answer<PeerFrame> {
    let (attempt, all) = (held.tenure.arrival, held.deposits_streams());
    for (number, streams) in (0..).zip(all) {
        let taken = redeem_one(local, (source, attempt), (number, streams[0]), release.clone());
        if !matches!(taken.await?, PeerFrame::Yes) {
            return Ok(PeerFrame::No);
        }
    }
    copy(local, source, attempt, Default::default(), NextStep::Activate(record)).await
}

/// The same for one deposit, which begins with the stream `first`.
pub async fn redeem_one(
    local: &LocalTenure,
    (source, attempt): (PublicKey, u64),
    (number, first): (u32, StreamId),
    release: Release,
) -> Answer<PeerFrame> {
    let ticket = admit_piece(local, source, attempt, DEPOSIT_BYTES_MAX).await?;
    // Another replica may have taken the deposit.
    let view = local.shard().confirmed_view().await?;
    let held = view.groups.get(&local.id).map(|it| it.streams.range(first..).take(DEPOSIT_STREAMS));
    let streams = Vec::from_iter(held.into_iter().flatten().map(|(id, _)| *id));
    drop(view);
    let runs = missing_seals(local, number, release, streams).await?;
    drop(ticket);
    match runs.is_empty() {
        true => Ok(PeerFrame::Yes),
        false => copy(local, source, attempt, (runs, Vec::new()), NextStep::Wait).await,
    }
}

/// Those that one deposit gives, and that the copy still lacks.
async fn missing_seals(
    local: &LocalTenure,
    number: u32,
    release: Release,
    streams: Vec<StreamId>,
) -> Answer<Vec<Part>> {
    let (view, id) = (local.shard().view(), local.id);
    let read = move |archive: &_, reach| {
        let pass = || {
            let held = view.groups.get(&id).filter(|it| it.tenure.incoming().is_some())?;
            let open = streams.iter().filter(|it| !held.has_received_seal(it));
            let sizes = Sizes::from_iter(open.map(|it| (*it, held.received(it))));
            let deposit = view.deposits.get(&(id, number)).filter(|_| !sizes.is_empty())?;
            Some(Pass::of_streams(Arc::new(held.sealed_by(deposit, &release, &streams)?), &sizes))
        };
        pass().map_or(Ok(Vec::new()), |pass| Ok(pass.next(archive, reach)?.0))
    };
    Ok(local.shard().state.read_for_copy(read).await?)
}
