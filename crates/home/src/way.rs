//! The ways to an authority, and a call by one of them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use guildhall_host::{Call, Frames, Lane, Net, NetError, Reply, Route, ServerKey};
use guildhall_link::order;
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{Card, Hint, PublicKey, Signed, encode_versioned};
use guildhall_trunk::{Class, Links, Up, ViaReplica};

use crate::base::Base;
use crate::{Place, SiblingRequest};

/// An authority, and the [owner](Place::owner_of) of the groups that cross this trunk to it.
pub(crate) type TrunkName = (PublicKey, u8);

/// The peers of one trunk, best first.
///
/// A home's replicas are ranked, from the trunk's owner on. Each goes through those ranked before it if it
/// can, so that one of them has the trunk and none goes in a circle. Those whose lists differ rank
/// each other differently, and so share no trunk. A front is ranked after them
/// all, and calls no other server. Its own server's replicas it calls as the authority that they are.
pub(crate) struct Ways {
    net: Arc<dyn Net>,
    home: PublicKey,
    card: Arc<Signed<Card>>,
    addresses: Vec<Arc<str>>,
    siblings: usize,
    owner: u8,
    ranked: Option<u32>,
}

/// How to make one call to a peer.
pub(crate) struct Way {
    server: ServerKey,
    pub address: Arc<str>,
    /// For a sibling: the trunk that it passes the call up, and the authority's card if need be.
    beyond: Option<(TrunkName, Option<Arc<Signed<Card>>>)>,
    ranked: Option<u32>,
    opening: Option<u64>,
    /// It leads to the authority's replica that has this home's card from the trunk's opening.
    has_card: bool,
}

impl Ways {
    pub fn new(base: &Base, card: Signed<Card>, owner: u8) -> Self {
        let (own, hint) = (&base.place(), &card.value.hint);
        let number = order_number(own, hint);
        let ranked =
            rotated(&own.replicas, owner.into()).take_while(|(index, _)| *index != own.replica);
        let (ways, number) = match (own.is_front(), hint.server == base.server()) {
            (false, _) => (hint.ways(), number),
            (true, false) => (Vec::new(), 0),
            (true, true) => (own.replicas.clone(), own.replica as u64),
        };
        let ranked = ranked.filter(|_| !own.is_front() || ways.is_empty());
        let all = ranked.chain(order(ways.len(), number).into_iter().map(|it| (it, &ways[it])));
        let addresses = Vec::from_iter(all.map(|(_, address)| address.as_str().into()));
        let (net, siblings) = (base.serving.host.net.clone(), addresses.len() - ways.len());
        Self {
            net,
            home: base.server(),
            card: Arc::new(card),
            addresses,
            siblings,
            owner,
            ranked: own.ranked,
        }
    }

    /// Whether each peer is the same in both.
    pub fn has_peers_of(&self, other: &Self) -> bool {
        (&self.addresses, self.siblings) == (&other.addresses, other.siblings)
    }

    pub fn authority(&self) -> PublicKey {
        self.card.value.hint.server
    }

    pub fn name(&self) -> TrunkName {
        (self.authority(), self.owner)
    }

    /// How many are siblings, and how many the authority's replicas.
    pub fn counts(&self) -> (usize, usize) {
        (self.siblings, self.addresses.len() - self.siblings)
    }

    /// A count that rises while bytes come from any of the authority's replicas.
    pub fn direct_progress(&self) -> u64 {
        self.addresses[self.siblings..].iter().map(|address| self.net.progress(address)).sum()
    }

    pub fn is_direct(&self, peer: usize) -> bool {
        peer >= self.siblings
    }

    pub fn address(&self, peer: usize) -> Arc<str> {
        self.addresses[peer].clone()
    }

    /// A sibling that `has_trunk` has had the authority's card with it.
    pub fn to(&self, peer: usize, has_trunk: bool) -> Way {
        let (server, beyond) = match self.is_direct(peer) {
            true => (self.authority(), None),
            false => (self.home, Some((self.name(), (!has_trunk).then(|| self.card.clone())))),
        };
        let has_card = has_trunk && self.is_direct(peer);
        Way {
            server: server.0,
            address: self.address(peer),
            beyond,
            ranked: self.ranked,
            opening: None,
            has_card,
        }
    }

    /// Makes one of the trunk's own calls.
    pub fn control(
        &self,
        peer: usize,
        has_trunk: bool,
        up: Up,
    ) -> BoxFuture<'static, Option<(Bytes, Frames)>> {
        let call = self.to(peer, has_trunk).call(&*self.net, Class::Control, up, |reply| reply);
        call.map(Result::ok).boxed()
    }
}

impl Links for Ways {
    fn progress(&self, peer: usize) -> u64 {
        self.net.progress(&self.addresses[peer])
    }

    fn round_trip(&self, peer: usize) -> Option<Duration> {
        self.net.round_trip(&self.addresses[peer])
    }
}

pub(crate) fn empty_reply() -> NetError {
    NetError::Broken("the reply is empty".into())
}

impl Way {
    /// Whether it leads to the authority itself.
    pub fn is_direct(&self) -> bool {
        self.beyond.is_none()
    }

    /// Has the authority hold a user's request until it has accepted that opening.
    pub fn behind(self, opening: Option<u64>) -> Self {
        Self { opening, ..self }
    }

    /// Sends `up`. Returns the first frame with its prefix, and the rest of the reply, which is
    /// read through `count`.
    pub fn call<F: FnOnce(Reply) -> Reply>(
        self,
        net: &dyn Net,
        class: Class,
        mut up: Up,
        count: F,
    ) -> impl Future<Output = Result<(Bytes, Frames), NetError>> + use<F> {
        if let Up::Pass { opening, card, .. } = &mut up {
            *opening = self.opening;
            card.take_if(|_| self.has_card);
        }
        let lane = if matches!(class, Class::History(_)) { Lane::History } else { Lane::Live };
        let bytes_max = match up {
            Up::Pass { .. } => FRAME_BYTES_MAX,
            _ => guildhall_trunk::FRAME_BYTES_MAX,
        };
        let (route, body) = match self.beyond {
            None => (Route::Trunk, encode_versioned(&up)),
            Some(((authority, owner), card)) => {
                let via = ViaReplica { authority, owner, ranked: self.ranked, card, class, up };
                (Route::Sibling, SiblingRequest::Trunk(via).to_bytes())
            }
        };
        let call = Call { server: self.server, address: self.address, lane, route, body };
        // One first screen that the home does not have about fills a quiet connection's window.
        let reply = if matches!(class, Class::Join(_) | Class::Resume(_)) {
            net.call_wide(call)
        } else {
            net.call(call)
        };
        async move {
            let mut frames = Frames::new(count(reply.await?), bytes_max)
                .skipping(guildhall_protocol::Frame::is_skipped);
            let first = frames.next_prefixed().await?;
            Ok((first.ok_or_else(empty_reply)?, frames))
        }
    }
}

/// Picks the [`order`] in which the replicas of `authority` are called, so that homes spread over them.
pub(crate) fn order_number(own: &Place, authority: &Hint) -> u64 {
    (own.server.0[2] ^ authority.server.0[3]).into()
}

/// Each item with its index, in turn from the one at `first`.
fn rotated<T>(items: &[T], first: usize) -> impl Iterator<Item = (usize, &T)> {
    let all = items.iter().enumerate().cycle();
    all.skip(first).take(items.len())
}
