//! Carries slow mode's waits to a handoff's target, or a standby.

use guildhall_machine::{TargetStep, Wait, footprint};
use guildhall_protocol::PublicKey;
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Floor, bad_request};

use super::courier::{Courier, Failure, Pace};
use super::import::book_memory;
use super::target::{admit_piece, take_step};
use crate::LocalTenure;

/// In one request, of about 300 KiB.
const WAITS_MAX: usize = 4096;

/// The source's end, once the target has the commits that began them.
pub async fn send_waits(
    local: &LocalTenure,
    courier: &Courier,
    attempt: u64,
    all: &[Wait],
) -> Result<(), Failure> {
    for waits in all.chunks(WAITS_MAX) {
        let request =
            PeerRequest::Waits { tenure: local.id.next(), attempt, waits: waits.to_vec() };
        courier.send(&request, Pace::Urgent).await?;
        courier.patience.note_progress();
    }
    Ok(())
}

/// The target's end.
pub async fn take_waits(
    local: &LocalTenure,
    caller: PublicKey,
    attempt: u64,
    waits: Vec<Wait>,
) -> Answer<PeerFrame> {
    if waits.len() > WAITS_MAX {
        return Err(bad_request("too many waits"));
    }
    let bytes = size_of_val(&waits[..]);
    let _ticket = admit_piece(local, caller, attempt, bytes).await?;
    let _booking = local.replica().space.book(Floor::Copies, bytes).await?;
    let _memory = book_memory(local, footprint::of_refusals(waits.len())).await?;
    take_step(local, attempt, TargetStep::Waits(waits)).await
}
