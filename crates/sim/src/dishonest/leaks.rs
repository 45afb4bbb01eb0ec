//! Judges what dishonest servers learned, from the bytes that honest parties sent them.
//!
//! There are two kinds of secret: the text of a message, and the id of a circle. Only the arrival
//! that first brought one is judged, so what the adversary sends itself by way of others is not.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::{Chain, Content, GroupId, PublicKey, StreamId};
use guildhall_server::peers::PeerRequest;

use super::memory::Memory;
use crate::marker::Marker;
use crate::model::Histories;
use crate::{Cast, Rule};

pub struct Arrival {
    way: Way,
    bytes: Bytes,
}

#[derive(Debug)]
enum Way {
    /// A user may tell any server anything, and a home names the streams that it follows.
    Told,
    /// A home passed on a user's request, which must be for a tenure of the server that got it.
    Passed { to: PublicKey, group: GroupId, tenure: u32 },
    /// Part of a handoff, which the owner must have ordered.
    Copied { to: PublicKey, group: GroupId },
    /// An honest server's answer, which one of the adversary's own users must be allowed to see.
    Answered,
}

impl Arrival {
    pub(super) fn request(
        to: PublicKey,
        bytes: &Bytes,
        passed: Option<(GroupId, u32)>,
        handoff: &Option<PeerRequest>,
    ) -> Self {
        let way = match (handoff.as_ref().and_then(super::copies::group), passed) {
            (Some(group), _) => Way::Copied { to, group },
            (_, Some((group, tenure))) => Way::Passed { to, group, tenure },
            _ => Way::Told,
        };
        Self { way, bytes: bytes.clone() }
    }

    pub(super) fn reply(bytes: &Bytes) -> Self {
        Self { way: Way::Answered, bytes: bytes.clone() }
    }
}

/// Something that the adversary does not know yet.
struct Secret {
    name: String,
    /// Whether a user whose home is dishonest could see it at some time.
    is_open_to_homes: bool,
}

pub fn judge(cast: &Cast, histories: &Histories, chains: &[Arc<Chain>]) {
    let (stage, memory) = (&cast.stage, cast.adversary.memory.lock());
    let users = &memory.users;
    let (mut texts, mut circles) = (BTreeMap::new(), BTreeMap::new());
    for (stream, history) in histories {
        let mut is_circle_open = false;
        for commit in &history.commits {
            let position = commit.index().0;
            let is_open_to_homes = users.iter().any(|user| history.could_read(user, position));
            let name = format!("the text at position {position} of {stream:.6}");
            let marker = stage.record.notes().markers.get(&commit.header().entry).copied();
            texts.extend(marker.map(|marker| (marker, Secret { name, is_open_to_homes })));
            let is_offer = commit.entry().is_some_and(
                |entry| matches!(entry.content, Content::Offer { user } if users.contains(&user)),
            );
            is_circle_open |= is_open_to_homes || is_offer;
        }
        if *stream != history.group.stream() && !stream.is_channel() {
            let name = format!("the id of circle {stream:.6}");
            circles.insert(*stream, Secret { name, is_open_to_homes: is_circle_open });
        }
    }
    for Arrival { way, bytes } in &memory.arrivals {
        let mut learned: Vec<_> =
            Marker::all_in(bytes).filter_map(|it| texts.remove(&it)).collect();
        let is_named =
            |circle: &StreamId, _: &mut _| memchr::memmem::find(bytes, &circle.0).is_some();
        learned.extend(circles.extract_if(.., is_named).map(|(_, secret)| secret));
        stage.record.add("adversary: secrets learned", learned.len() as u64);
        if let Some(leak) = learned.iter().find(|secret| !way.allows(secret, &memory, chains)) {
            let detail = format!("a dishonest server learned {}: {way:?}", leak.name);
            return stage.record.violate(Rule::Private, detail);
        }
    }
    stage.record.add("adversary: secrets never learned", (texts.len() + circles.len()) as u64);
}

impl Way {
    fn allows(&self, secret: &Secret, memory: &Memory, chains: &[Arc<Chain>]) -> bool {
        match *self {
            Self::Told => true,
            Self::Passed { to, group, tenure } => chains.iter().any(|chain| {
                chain.group() == group && chain.tenure(tenure).is_some_and(|it| it.server == to)
            }),
            Self::Copied { to, group } => memory.orders.contains(&(group, to)),
            Self::Answered => secret.is_open_to_homes,
        }
    }
}
