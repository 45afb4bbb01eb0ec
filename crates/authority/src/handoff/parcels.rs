//! Finishes a released handoff through whoever reaches both servers, when they cannot talk. The target
//! packs what it holds, and the source the request that it would have sent next. Neither keeps anything.
//!
//! The owner may begin at the target. Anyone else needs the source's *summons*, an empty parcel.

use std::sync::Arc;

use guildhall_copy::{CHUNK_BYTES, Part, Pass, Sizes};
use guildhall_machine::{Group, NextStep, Phase, TenureId};
use guildhall_protocol::{
    Delivery, Frame, Handoff, Parcel, Problem, PublicKey, Record, Signed, StreamId, decode_weighed,
    encode_versioned,
};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Answer, Load, bad_request};

use super::remainder::STREAMS_MAX;
use super::stand_in::reaches;
use super::target::copy;
use crate::{Authority, LocalTenure};

/// What every parcel of a target is filled up to, and of a source.
const HOLDINGS_BYTES: usize = 48 * STREAMS_MAX;
const RUNS_BYTES: usize = CHUNK_BYTES / 4 * 5;

/// Whether the target lacks only seals, and the sizes of the first streams that it has no seal of.
type Holdings = (bool, Vec<(StreamId, u64)>);

impl Authority {
    /// Answers with the next parcel, the chain once the tenure has begun here, or `Done` if there is
    /// nothing to carry. Before the release only the owner gets a parcel, so nobody can watch for a handoff.
    pub async fn deliver(self: &Arc<Self>, signed: Signed<Delivery>) -> Answer<Frame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let Delivery { server, group, tenure: number, ref parcel, member } = signed.value;
        if server != self.replica.config.key.public() {
            return Err(bad_request("the delivery names another server"));
        }
        let local = self.tenure(TenureId { group, number });
        let held = local.shard().confirmed_view().await?.groups.get(&local.id).cloned();
        // It is checked in any case, so that the time shows nothing either.
        let owner_key = held.as_ref().map_or(server, |it| it.tenure.chain.provisions().owner_key);
        let is_signed = signed.claim(member.unwrap_or(owner_key)).holds();
        let Some(held) = held else { return Ok(Frame::Done) };
        let is_owners = is_signed && member.is_none();
        let member = member.filter(|it| is_signed && held.member(it).is_some());
        match (&held.tenure.phase, parcel) {
            (Phase::Released { .. }, Some(parcel)) if is_owners => {
                let holdings = open_holdings(parcel, &held)?;
                // The link may only be slow.
                match reaches(local.clone(), held.tenure.attempt).await {
                    PeerFrame::Yes => Ok(Frame::Done),
                    _ => next_request(&local, held, holdings).await,
                }
            }
            (Phase::Released { activated: false, .. }, _)
                if member.is_some() && self.is_target_silent(local.id) =>
            {
                next_parcel(&local, held, parcel.as_ref()).await
            }
            (Phase::Incoming(incoming), Some(parcel)) => {
                let content = match open(parcel, held.tenure.chain.current().key, &held) {
                    Err(_) if !is_owners => return Ok(Frame::Done),
                    Ok(summons) if summons.is_empty() => return Ok(holdings(&local)),
                    content => content?,
                };
                let ((runs, then), _) = decode_weighed::<((Vec<Part>, _), NextStep)>(&content)?;
                match copy(&local, incoming.source.server, held.tenure.arrival, runs, then).await {
                    Ok(PeerFrame::Yes | PeerFrame::Ready { .. }) => Ok(holdings(&local)),
                    Ok(_) => Ok(Frame::Done),
                    Err(_) => Err(Problem::Unavailable.into()),
                }
            }
            _ if is_owners => Ok(holdings(&local)),
            _ => Ok(Frame::Done),
        }
    }
}

fn release(held: &Group) -> Answer<&Handoff> {
    match held.tenure.chain.records().last() {
        Some(Record::Handoff(record)) => Ok(record),
        _ => Err(Frame::Done.into()),
    }
}

fn open_holdings(parcel: &Parcel, held: &Group) -> Answer<Holdings> {
    Ok(decode_weighed(&open(parcel, release(held)?.succession.value.key, held)?)?.0)
}

/// The source's answer to the target's `parcel`, or else its summons.
pub(super) async fn next_parcel(
    local: &LocalTenure,
    held: Arc<Group>,
    parcel: Option<&Parcel>,
) -> Answer<Frame> {
    match parcel {
        Some(parcel) => next_request(local, held.clone(), open_holdings(parcel, &held)?).await,
        None => Ok(pack(local, &held, release(&held)?.succession.value.key, &[], 0)),
    }
}

fn open(parcel: &Parcel, from: PublicKey, held: &Group) -> Answer<Vec<u8>> {
    let content = parcel.open(from, &held.tenure.key);
    content.ok_or_else(|| bad_request("the parcel is not from the other server of the handoff"))
}

fn pack(local: &LocalTenure, held: &Group, to: PublicKey, content: &[u8], size: usize) -> Frame {
    let salt = local.replica().host.random.bytes();
    Parcel::pack(content, size, (&held.tenure.key, to), salt).map_or(Frame::Done, Frame::Parcel)
}

/// The target's answer.
fn holdings(local: &LocalTenure) -> Frame {
    let Some(held) = local.glance().map(|cut| cut.group) else { return Frame::Done };
    let (tenure, replica) = (&held.tenure, local.replica());
    match tenure.incoming() {
        Some(incoming) if incoming.ready.is_some() => {
            let open =
                held.received_sizes().into_iter().filter(|(id, _)| !held.has_received_seal(id));
            let sizes = open.take(STREAMS_MAX + 1);
            let holdings: Holdings = (!incoming.is_promised(), sizes.collect());
            let source = tenure.chain.current().key;
            pack(local, &held, source, &encode_versioned(&holdings), HOLDINGS_BYTES)
        }
        None if tenure.governs() => Frame::Chain(tenure.chain.part(0, Some(replica.card()))),
        _ => Frame::Done,
    }
}

async fn next_request(
    local: &LocalTenure,
    held: Arc<Group>,
    (lacks_only_seals, sizes): Holdings,
) -> Answer<Frame> {
    let record = release(&held)?;
    let target = record.succession.value.key;
    let sizes = Sizes::from_iter(sizes);
    let pass = match lacks_only_seals {
        true => Pass::of_streams(held.clone(), &sizes),
        false => Pass::before_seals(held.clone(), &sizes),
    };
    let next = move |archive: &_, reach| pass.next(archive, reach);
    let (runs, rest) = local.shard().state.read_for_copy(next).await?;
    let then = match (lacks_only_seals, rest.is_done() && sizes.len() <= STREAMS_MAX) {
        (true, true) => NextStep::Activate(record.clone()),
        (true, false) => NextStep::Wait,
        (false, true) => NextStep::Ready(held.unsealed_heads_digest()),
        // No release leaves so much, so the target's parcel is older than it.
        (false, false) => return Ok(Frame::Done),
    };
    Ok(pack(
        local,
        &held,
        target,
        &encode_versioned(&((runs, super::remainder::refusals(&held)), then)),
        RUNS_BYTES,
    ))
}
