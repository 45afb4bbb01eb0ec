//! Finishes a released handoff through whoever reaches both servers, when they cannot talk. The target
//! packs what it holds, and the source the request that it would have sent next. Neither keeps anything.
//!
//! The owner may begin at the target. Anyone else needs the source's *summons*. The remainder and the seals
//! then take one round each, whatever the group holds, since a carrier can count and weigh the parcels.

use std::sync::Arc;

use guildhall_copy::{CHUNK_BYTES, Part, Pass, Sizes};
use guildhall_machine::{Group, NextStep, Phase, Refused, Release, TenureId};
use guildhall_protocol::{
    Delivery, Frame, Handoff, Parcel, Problem, PublicKey, Record, Signed, decode_weighed,
    encode_versioned,
};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Answer, Load, bad_request};
use serde::{Deserialize, Serialize};

use super::deposits::redeem;
use super::remainder::{self, STREAMS_MAX};
use super::stand_in::reaches;
use super::target::copy;
use crate::{Authority, LocalTenure};

/// What every parcel of a target is filled up to, and of a source but its summons.
const NEED_BYTES: usize = 48 * STREAMS_MAX;
const SUPPLY_BYTES: usize = CHUNK_BYTES / 4 * 5;

/// What a target packs. Sizes are those of the first streams that it has no seal of.
#[derive(Serialize, Deserialize)]
enum Need {
    /// Only this can be older than the release.
    Summons,
    /// `None` if it has that already.
    Remainder(Option<Sizes>),
    Seals(Sizes),
    /// What opens its [deposits](super::deposits).
    Release,
}

/// What a source packs.
#[derive(Serialize, Deserialize)]
enum Supply {
    Summons,
    Runs((Vec<Part>, Vec<Refused>), NextStep),
    Release(Release, Handoff),
}

/// How far a carrier has come at the target.
#[derive(Clone, Copy)]
enum Round {
    Unsummoned,
    Summoned,
    Supplied,
    /// Its deposits have been opened. If it still waits, they were of no use.
    Redeemed,
}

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
        let now = held.time(local.shard().log.now());
        let is_invite =
            |key| held.group_wide().is_some_and(|it| it.state().live_invite(key, now).is_some());
        let member =
            member.as_ref().filter(|it| is_signed && (held.member(it).is_some() || is_invite(it)));
        match (&held.tenure.phase, parcel) {
            (Phase::Released { .. }, Some(parcel)) if is_owners => {
                let need = open_need(parcel, &held)?;
                // The link may only be slow.
                if matches!(need, Need::Summons)
                    && matches!(reaches(local.clone(), held.tenure.attempt).await, PeerFrame::Yes)
                {
                    return Ok(Frame::Done);
                }
                supply(&local, held, need).await
            }
            (Phase::Released { activated: false, .. }, _)
                if member.is_some() && self.is_target_silent(local.id) =>
            {
                next_parcel(&local, held, parcel.as_ref()).await
            }
            (Phase::Incoming(incoming), Some(parcel)) => {
                let content = match open(parcel, held.tenure.chain.current().key, &held) {
                    Err(_) if !is_owners => return Ok(Frame::Done),
                    content => content?,
                };
                take(&local, (incoming.source.server, &held), decode_weighed(&content)?.0).await
            }
            _ if is_owners => Ok(next_need(&local, Round::Unsummoned)),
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

fn open_need(parcel: &Parcel, held: &Group) -> Answer<Need> {
    Ok(decode_weighed(&open(parcel, release(held)?.succession.value.key, held)?)?.0)
}

/// The source's answer to the target's `parcel`, or else its summons.
pub(super) async fn next_parcel(
    local: &LocalTenure,
    held: Arc<Group>,
    parcel: Option<&Parcel>,
) -> Answer<Frame> {
    let need = parcel.map_or(Ok(Need::Summons), |parcel| open_need(parcel, &held))?;
    supply(local, held, need).await
}

fn open(parcel: &Parcel, from: PublicKey, held: &Group) -> Answer<Vec<u8>> {
    let content = parcel.open(from, &held.tenure.key);
    content.ok_or_else(|| bad_request("the parcel is not from the other server of the handoff"))
}

fn pack(local: &LocalTenure, held: &Group, to: PublicKey, content: &[u8], size: usize) -> Frame {
    let salt = local.replica().host.random.bytes();
    Parcel::pack(content, size, (&held.tenure.key, to), salt).map_or(Frame::Done, Frame::Parcel)
}

/// The target's answer to what `source` has packed for the copy `held`.
async fn take(
    local: &LocalTenure,
    (source, held): (PublicKey, &Arc<Group>),
    supply: Supply,
) -> Answer<Frame> {
    let (taken, round) = match supply {
        Supply::Summons => return Ok(next_need(local, Round::Summoned)),
        Supply::Runs(runs, then) => {
            (copy(local, source, held.tenure.arrival, runs, then).await, Round::Supplied)
        }
        Supply::Release(release, record) => {
            (redeem(local, (source, held), release, record).await, Round::Redeemed)
        }
    };
    match (taken.or(Err(Problem::Unavailable))?, round) {
        (PeerFrame::Yes | PeerFrame::Ready { .. }, _) | (PeerFrame::No, Round::Redeemed) => {
            Ok(next_need(local, round))
        }
        _ => Ok(Frame::Done),
    }
}

fn next_need(local: &LocalTenure, round: Round) -> Frame {
    let Some(held) = local.glance().map(|cut| cut.group) else { return Frame::Done };
    let (tenure, replica) = (&held.tenure, local.replica());
    match tenure.incoming() {
        Some(incoming) if incoming.ready.is_some() => {
            let sizes = || {
                let all = held.received_sizes().into_iter();
                all.filter(|(id, _)| !held.has_received_seal(id)).take(STREAMS_MAX + 1).collect()
            };
            let need = match round {
                Round::Unsummoned => Need::Summons,
                _ if incoming.is_promised() => Need::Remainder(Some(sizes())),
                Round::Summoned => Need::Remainder(None),
                Round::Supplied if local.shard().view().has_deposits(&held) => Need::Release,
                Round::Supplied | Round::Redeemed => Need::Seals(sizes()),
            };
            let source = tenure.chain.current().key;
            pack(local, &held, source, &encode_versioned(&need), NEED_BYTES)
        }
        None if tenure.governs() => Frame::Chain(tenure.chain.part(0, Some(replica.card()))),
        _ => Frame::Done,
    }
}

async fn supply(local: &LocalTenure, held: Arc<Group>, need: Need) -> Answer<Frame> {
    let record = release(&held)?;
    let read = |pass: Pass| {
        local.shard().state.read_for_copy(move |archive: &_, reach| pass.next(archive, reach))
    };
    let request = |runs, then| Supply::Runs((runs, remainder::refusals(&held)), then);
    let ready = |runs| request(runs, NextStep::Ready(held.unsealed_heads_digest()));
    let supply = match need {
        Need::Summons => Supply::Summons,
        Need::Remainder(None) => ready(Vec::new()),
        Need::Remainder(Some(sizes)) => {
            let (runs, rest) = read(Pass::before_seals(held.clone(), &sizes)).await?;
            // No release leaves so much.
            if !rest.is_done() || sizes.len() > STREAMS_MAX {
                return Ok(Frame::Done);
            }
            ready(runs)
        }
        Need::Seals(sizes) => match read(Pass::of_streams(held.clone(), &sizes)).await? {
            (runs, rest) if rest.is_done() && sizes.len() <= STREAMS_MAX => {
                request(runs, NextStep::Activate(record.clone()))
            }
            // A release that an earlier format logged has no deposits.
            (runs, _) => request(runs, NextStep::Wait),
        },
        Need::Release => Supply::Release(held.release().ok_or(Frame::Done)?, record.clone()),
    };
    let size = if matches!(supply, Supply::Summons) { 0 } else { SUPPLY_BYTES };
    Ok(pack(local, &held, record.succession.value.key, &encode_versioned(&supply), size))
}
