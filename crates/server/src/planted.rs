//! Faults planted on purpose, to show that a checker notices them.

use std::sync::Arc;

pub use guildhall_machine::planted::{Fault, set};
pub(crate) use guildhall_machine::planted::{has, keeps_copy, serves_released};
use guildhall_protocol::PublicKey;

use crate::Server;
use crate::answer::Answer;
use crate::authority::{Grant, Seat};
use crate::machine::TenureId;

pub(crate) fn withholds_redirect(server: &Server, id: TenureId) -> bool {
    let held = server.shard(id.group).view().groups.get(&id).map(|group| Arc::clone(&group.charge));
    held.is_some_and(|charge| serves_released(&charge))
}

pub(crate) async fn tear(
    seat: &Seat,
    user: PublicKey,
    mut grants: Vec<Grant>,
) -> Answer<Vec<Grant>> {
    if has(Fault::HeadsStreamByStream) {
        for grant in grants.iter_mut().skip(1) {
            *grant = seat.current().await?.grant(user, grant.stream()).unwrap_or(grant.clone());
        }
    }
    Ok(grants)
}
