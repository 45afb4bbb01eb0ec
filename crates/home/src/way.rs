//! The ways to an authority, and a call by one of them.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_host::{Call, Frames, Lane, Net, NetError, Route, ServerKey};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{Card, Hint, Signed, encode_versioned};
use guildhall_replica::Config;
use guildhall_trunk::{Class, REPLICA_TAG, Up, ViaReplica};

/// One candidate for a trunk.
#[derive(Clone, Debug)]
pub(crate) struct Way {
    server: ServerKey,
    address: Arc<str>,
    /// Set if it is another replica of this home, which passes calls on to that authority.
    beyond: Option<Arc<Signed<Card>>>,
}

impl PartialEq for Way {
    fn eq(&self, other: &Self) -> bool {
        (&self.address, self.is_direct()) == (&other.address, other.is_direct())
    }
}

impl Way {
    /// The ways to `authority`, best first.
    ///
    /// A home's replicas are ranked for each authority. Each goes through those ranked before it
    /// if it can, so that one of them has the trunk and none goes in a circle.
    pub fn all(own: &Config, authority: &Signed<Card>) -> Vec<Self> {
        let (hint, beyond) = (&authority.value.hint, Some(Arc::new(authority.clone())));
        let (owner, first) = ends_of_trunk(own, hint);
        let ranked = rotated(&own.replicas, owner).take_while(|(index, _)| *index != own.replica);
        let through = ranked.map(|(_, address)| Self {
            server: own.key.public().0,
            address: address.as_str().into(),
            beyond: beyond.clone(),
        });
        let direct = rotated(&hint.addresses, first).map(|(_, address)| Self {
            server: hint.server.0,
            address: address.as_str().into(),
            beyond: None,
        });
        through.chain(direct).collect()
    }

    pub fn is_direct(&self) -> bool {
        self.beyond.is_none()
    }

    /// Sends `up`. Returns the first frame with its prefix, and the rest of the reply.
    pub fn call(
        &self,
        net: &dyn Net,
        class: Class,
        up: &Up,
    ) -> impl Future<Output = Result<(Bytes, Frames), NetError>> + use<> {
        let (route, body) = match &self.beyond {
            None => (Route::Trunk, encode_versioned(up)),
            Some(authority) => {
                let via = ViaReplica { authority: (**authority).clone(), class, up: up.clone() };
                (Route::Replica, [&[REPLICA_TAG], &encode_versioned(&via)[..]].concat().into())
            }
        };
        let lane = if matches!(class, Class::History(_)) { Lane::History } else { Lane::Live };
        let bytes_max = match up {
            Up::Pass { .. } => FRAME_BYTES_MAX,
            _ => guildhall_trunk::FRAME_BYTES_MAX,
        };
        let (server, address) = (self.server, self.address.clone());
        let reply = net.call(Call { server, address, lane, route, body });
        async move {
            let mut frames = Frames::new(reply.await?, bytes_max);
            let first = frames.next_prefixed().await?;
            Ok((first.ok_or_else(|| NetError::Broken("the reply is empty".into()))?, frames))
        }
    }
}

/// Which replica of this home has the trunk to `authority` while all is well, and to which of its
/// replicas. Both follow from the two keys, so trunks spread evenly and nobody need agree on them.
pub(crate) fn ends_of_trunk(own: &Config, authority: &Hint) -> (usize, usize) {
    let pick = |ours: usize, theirs: usize, count: usize| {
        usize::from(own.key.public().0[ours] ^ authority.server.0[theirs]) % count.max(1)
    };
    (pick(0, 1, own.replicas.len()), pick(2, 3, authority.addresses.len()))
}

/// Each item with its index, in turn from the one at `first`.
fn rotated<T>(items: &[T], first: usize) -> impl Iterator<Item = (usize, &T)> {
    let all = items.iter().enumerate().cycle();
    all.skip(first).take(items.len())
}
