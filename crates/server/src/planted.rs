//! Faults planted on purpose, to show that a checker notices them.

use std::cell::Cell;
use std::sync::Arc;

use guildhall_protocol::PublicKey;

use crate::Server;
use crate::answer::Answer;
use crate::authority::{Grant, Seat};
use crate::machine::{Charge, Group, Phase, TenureId, View};

/// A way to sign heads that are not the group's, or to leak.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A snapshot takes each stream's head from a view of its own.
    HeadsStreamByStream,
    /// A server that has released a group keeps its copy, and goes on answering from it.
    ServeAfterRelease,
    /// An import that fails leaves its entries in the retry index of a copy that is ready.
    FailedImportLeavesRetries,
    /// A home takes a user's signed request from anyone, without its secret.
    HomeSkipsSecret,
    /// A home leaves the user's signature for the authority to check.
    HomeSkipsSignature,
}

thread_local!(static HERE: Cell<Option<Fault>> = const { Cell::new(None) });

/// Plants a fault, or none, in the servers that run on this thread.
pub fn set(fault: Option<Fault>) {
    HERE.set(fault);
}

pub(crate) fn has(fault: Fault) -> bool {
    HERE.get() == Some(fault)
}

pub(crate) fn serves_released(charge: &Charge) -> bool {
    has(Fault::ServeAfterRelease) && matches!(charge.phase, Phase::Released { .. })
}

pub(crate) fn keeps_copy(charge: &Charge) -> bool {
    serves_released(charge) && matches!(charge.phase, Phase::Released { activated: true, .. })
}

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

pub(crate) fn leak_retries(view: &mut View, failed: &Group) {
    if has(Fault::FailedImportLeavesRetries)
        && let Some(held) = view.groups.get_mut(&failed.id())
    {
        for (id, leaked) in &failed.streams {
            if let Some(stream) = Arc::make_mut(held).streams.get_mut(id) {
                Arc::make_mut(stream).take_retries(leaked);
            }
        }
    }
}
