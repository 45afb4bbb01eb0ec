//! A handoff's target takes over the lease of its source.

use guildhall_machine::{HolderRow, LeaseStep};
use guildhall_protocol::{Hint, PublicKey};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Answer, Load, bad_request};

use super::target::is_from;
use crate::LocalTenure;
use crate::leases::log;

/// Takes the `row` of the copy's source, so that a rescue stops this server as it would that one.
pub async fn inherit(
    local: &LocalTenure,
    (caller, attempt): (PublicKey, u64),
    row: Option<HolderRow>,
) -> Answer<PeerFrame> {
    let _ticket = local.replica().admission.admit(vec![Load::Errands])?;
    let view = local.shard().confirmed_view().await?;
    if !view.groups.get(&local.id).is_some_and(|it| is_from(it, caller, attempt)) {
        return Ok(PeerFrame::No);
    }
    let is_sound = |row: &HolderRow| {
        let others = row.holder.third().into_iter().chain([&row.standby]);
        row.holder.terms().witnesses().chain(others).all(Hint::within_limits)
    };
    if !row.as_ref().is_none_or(is_sound) {
        return Err(bad_request("a lease names a server with too many addresses"));
    }
    // This server's own log decides between its rescue and the handoff.
    let row = row.filter(|it| it.standby.server != local.replica().config.key.public());
    log::commit(
        local.shard(),
        log::effective(&view, vec![LeaseStep::Inherit(local.id, attempt, row)]),
    )
    .await?;
    Ok(PeerFrame::Yes)
}
