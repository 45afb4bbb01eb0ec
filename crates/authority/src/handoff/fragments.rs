//! Puts the fragments of a source's request together.
//!
//! They come on several connections, which a balancer gives to any replicas. So behind one, all go
//! on to the leader of the copy's log.

use bytes::Bytes;
use futures::StreamExt;
use guildhall_host::Frames;
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{Problem, PublicKey};
use guildhall_replica::peer::{Fragment, PeerFrame, ReplicaRequest, begin_call};
use guildhall_replica::{Answer, HeldRequest, Load, Reply, bad_request, one, respond};

use super::target::{gone, is_from};
use crate::LocalTenure;

/// What an open call takes beside its bytes.
const CALL_BYTES: usize = 4 << 10;

/// The fellow replica that fragments go on to, if this one does not gather them itself.
pub fn gatherer(local: &LocalTenure) -> Answer<Option<usize>> {
    let config = &local.replica().config;
    // Any address but a replica's own may be a balancer's.
    if local.replica().policy().is_called_directly() {
        return Ok(None);
    }
    let leader = local.shard().log.status().leader.ok_or(Problem::Unavailable)?;
    Ok((leader != config.replica).then_some(leader))
}

/// Has `fellow` answer a fragment.
pub async fn pass_fragment(
    local: &LocalTenure,
    fellow: usize,
    (source, attempt): (PublicKey, u64),
    fragment: Fragment,
) -> Answer {
    let (replica, _held) = (local.replica(), admit(local, (source, attempt), &fragment).await?);
    let request = ReplicaRequest::Fragment { source, tenure: local.id, attempt, fragment };
    let call = begin_call(&replica.host, &replica.config, fellow, &request);
    let reply = call.ok_or(Problem::Unavailable)?.await.or(Err(Problem::Unavailable))?;
    // A call that only ended would leave the source waiting for the rest of its request.
    let next = async |frames: Option<Frames>| {
        let mut frames = frames?;
        match frames.next_prefixed().await {
            Ok(frame) => Some((frame?, Some(frames))),
            Err(_) => Some((Reply::from(Problem::Unavailable).0, None)),
        }
    };
    Ok(futures::stream::unfold(Some(Frames::new(reply, FRAME_BYTES_MAX)), next).boxed())
}

/// Counts a fragment's bytes, if it is of a copy that `caller` is sending here.
async fn admit(
    local: &LocalTenure,
    (caller, attempt): (PublicKey, u64),
    fragment: &Fragment,
) -> Answer<HeldRequest> {
    let (replica, shard) = (local.replica(), local.shard());
    let is_expected =
        || shard.view().groups.get(&local.id).is_some_and(|it| is_from(it, caller, attempt));
    if !is_expected() {
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        shard.log.confirm().await?;
    }
    if !is_expected() {
        return Err(gone(local)?.into());
    }
    let held = replica.memory.hold_request(local.id, fragment.bytes.len() + CALL_BYTES);
    held.ok_or_else(|| replica.admission.refuse(Load::CopyBytes))
}

/// Says at once that the fragment has come. The call that brings the last one then gets the `answer`
/// to the whole request, and the others end.
pub async fn fragment<F: Future<Output = Answer<PeerFrame>> + Send>(
    local: &LocalTenure,
    (caller, attempt): (PublicKey, u64),
    fragment: Fragment,
    answer: impl FnOnce(Bytes) -> F + Send + 'static,
) -> Answer {
    let held = admit(local, (caller, attempt), &fragment).await?;
    let (shared, mut whole) =
        (local.authority.assemblies.of((local.id, fragment.request)), Ok(None));
    shared.send_if_modified(|request| {
        if let Some((assembly, all_held)) = request {
            all_held.push(held);
            whole = assembly.add(fragment);
        }
        request.take_if(|_| !matches!(whole, Ok(None))).is_some()
    });
    let rest = match whole.map_err(|misfit| bad_request(&misfit.to_string()))? {
        Some(body) => respond(async move { Ok(one(answer(body).await?.to_bytes())) }),
        None => respond(async move {
            let _ = shared.subscribe().wait_for(Option::is_none).await;
            Ok(futures::stream::empty().boxed())
        }),
    };
    Ok(one(PeerFrame::Received.to_bytes()).chain(rest).boxed())
}
