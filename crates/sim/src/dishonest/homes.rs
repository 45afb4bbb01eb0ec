//! All that the simulation knows of what a home says to an authority.

use bytes::Bytes;
use guildhall_host::Route;
use guildhall_protocol::{GroupId, PublicKey, Request, StreamId};
use guildhall_server::peers::{PeerRequest, TenureId};

use crate::dice::Dice;

/// The user's request that a home passes on in `body`.
pub fn passed_request(body: &Bytes) -> Option<Request> {
    match PeerRequest::from_bytes(body).ok()? {
        PeerRequest::Pass { body, .. } => Request::from_bytes(&body).ok(),
        _ => None,
    }
}

/// The group and the tenure that a home's own request is for.
pub fn named_tenure(route: Route, body: &Bytes) -> Option<(GroupId, u32)> {
    match PeerRequest::from_bytes(body).ok().filter(|_| route == Route::Server)? {
        PeerRequest::Follow { tenure, .. }
        | PeerRequest::Notices { tenure }
        | PeerRequest::Memberships { tenure, .. } => Some((tenure.group, tenure.number)),
        _ => None,
    }
}

/// A request that only the home of `user` may make, for a stream of theirs or for their circles.
pub fn request_as_home_of(
    dice: &Dice,
    (group, number): (GroupId, u32),
    user: PublicKey,
    (stream, from): (StreamId, u64),
) -> Bytes {
    let (tenure, from) = (TenureId { group, number }, dice.pick(&[0, from]));
    let request = match dice.index(4) {
        0 => PeerRequest::Notices { tenure },
        1 => PeerRequest::Memberships { tenure, users: vec![user] },
        _ => PeerRequest::Follow { tenure, stream, user, from, once: dice.one_in(2) },
    };
    request.to_bytes()
}
