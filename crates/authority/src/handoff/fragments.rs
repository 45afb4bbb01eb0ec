//! Puts the fragments of a source's request together.

use bytes::Bytes;
use futures::StreamExt;
use guildhall_protocol::PublicKey;
use guildhall_replica::peer::{Fragment, PeerFrame};
use guildhall_replica::{Answer, Load, bad_request, one, respond};

use super::target::{gone, is_from};
use crate::LocalTenure;

/// What an open call takes beside its bytes.
const CALL_BYTES: usize = 4 << 10;

/// Says at once that the fragment has come. The call that brings the last one then gets the `answer`
/// to the whole request, and the others end.
pub async fn fragment<F: Future<Output = Answer<PeerFrame>> + Send>(
    local: &LocalTenure,
    (caller, attempt): (PublicKey, u64),
    fragment: Fragment,
    answer: impl FnOnce(Bytes) -> F + Send + 'static,
) -> Answer {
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
    let held = held.ok_or_else(|| replica.admission.refuse(Load::CopyBytes))?;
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
