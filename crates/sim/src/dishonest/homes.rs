//! All that the simulation knows of what a home says to an authority.

use bytes::Bytes;
use guildhall_host::Route;
use guildhall_protocol::{
    GroupId, PublicKey, Request, StreamId, decode_versioned, encode_versioned,
};
use guildhall_trunk::Up;

use crate::dice::Dice;

/// The user's request that a home passes on in `body`.
pub fn passed_request(body: &Bytes) -> Option<Request> {
    match decode_versioned(body).ok()? {
        Up::Pass { request, .. } => Request::from_bytes(&request).ok(),
        _ => None,
    }
}

/// The group and the tenure that a home's own request is for.
pub fn named_tenure(route: Route, body: &Bytes) -> Option<(GroupId, u32)> {
    match decode_versioned(body).ok().filter(|_| route == Route::Trunk)? {
        Up::Backfill { group, tenure, .. } => Some((group, tenure)),
        _ => None,
    }
}

/// A request that only the home of `user` may make, for a stream of theirs.
pub fn request_as_home_of(
    dice: &Dice,
    (group, tenure): (GroupId, u32),
    user: PublicKey,
    (stream, from): (StreamId, u64),
) -> Bytes {
    encode_versioned(&Up::Backfill { group, tenure, stream, user, from: dice.pick(&[0, from]) })
}
