//! A sleeping device's request to be woken by its home.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::limits::{WAKE_ENDPOINT_BYTES_MAX, WAKE_GROUPS_MAX, WAKE_STREAMS_MAX};
use crate::{
    Ask, ByUser, Certificate, Chain, Claim, Extensions, Head, Operation, PublicKey, Signed,
    Statement, StreamId, Tagged,
};

/// Asks for one empty Web Push, at the first news in any of `watches`. It replaces the user's last
/// request with the same `endpoint`, so one with no watches cancels that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WakeUp {
    /// The signer.
    pub user: PublicKey,
    /// The home that is asked.
    pub home: PublicKey,
    /// The URL that the device's push service has given it.
    pub endpoint: String,
    /// One for each group.
    pub watches: Vec<Watch>,
    /// That of the key which signs, unless it is the user's first.
    pub certificate: Option<Box<Certificate>>,
}

/// What is news in one group. A home follows streams only from heads that the authority has shown the user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    /// A [check](Operation::Check) of the user's.
    pub ask: Ask,
    /// Its answer.
    pub heads: Signed<Statement>,
    /// Another's message is news in these, after its head.
    pub streams: Vec<StreamId>,
    /// If a change of the user's offers is news: the [digest](crate::Offer::digest) of those that the device knows.
    pub offers: Option<crate::Hash>,
}

tagged!(WakeUp => WakeUp);

impl ByUser for WakeUp {
    fn signer(&self) -> (PublicKey, Option<&Certificate>) {
        (self.user, self.certificate.as_deref())
    }
}

impl WakeUp {
    /// How it breaks the protocol, if it does.
    pub fn broken_rule(&self) -> Option<String> {
        let streams: usize = self.watches.iter().map(|it| it.streams.len()).sum();
        let fits = self.endpoint.len() <= WAKE_ENDPOINT_BYTES_MAX
            && self.watches.len() <= WAKE_GROUPS_MAX
            && streams <= WAKE_STREAMS_MAX;
        if !fits {
            return Some(format!(
                "a wake-up has at most {WAKE_GROUPS_MAX} groups, {WAKE_STREAMS_MAX} streams and an \
                 endpoint of {WAKE_ENDPOINT_BYTES_MAX} bytes"
            ));
        }
        let are_shown = self.watches.iter().all(|it| it.is_shown_to(self.user));
        (!are_shown).then(|| "a watched stream that no check of the user's shows".into())
    }
}

/// The tag of the field by which an [`Ask`] names the circles whose heads it wants.
const CIRCLES: u8 = 16;
/// The start of a circle's id. Those of [`WAKE_STREAMS_MAX`] fit in a field.
type Prefix = [u8; 3];

fn prefix(stream: &StreamId) -> Prefix {
    std::array::from_fn(|index| stream.0[index])
}

impl Ask {
    /// Whether the answer to this check should have the head of a circle of the user's.
    pub fn wants_circle(&self) -> impl Fn(&StreamId) -> bool + use<> {
        let named = self.extensions.get::<Vec<Prefix>>(CIRCLES).ok().flatten();
        move |circle| named.as_ref().is_none_or(|it| it.contains(&prefix(circle)))
    }
}

impl Watch {
    /// What the check for `streams` carries, so that its answer leaves the user's other circles out.
    pub fn extensions(streams: &[StreamId]) -> Extensions {
        match streams.len() > WAKE_STREAMS_MAX {
            true => Extensions::NONE,
            false => Extensions::NONE.with(CIRCLES, &Vec::from_iter(streams.iter().map(prefix))),
        }
    }

    fn is_shown_to(&self, user: PublicKey) -> bool {
        let (ask, Statement { group, request, heads, .. }) = (&self.ask, &self.heads.value);
        (ask.user, ask.group, Some(ask.digest())) == (user, *group, *request)
            && matches!(ask.operation, Operation::Check { .. })
            && heads.first().is_some_and(|it| it.stream == group.stream())
            && self.streams.iter().all(|stream| heads.iter().any(|it| it.stream == *stream))
    }

    /// What must hold for the heads to be the authority's. `None` if `chain` lacks their tenure.
    pub fn claim(&self, chain: &Chain) -> Option<Claim> {
        Some(self.heads.claim(chain.tenure(self.heads.value.tenure)?.key))
    }

    /// The group-wide head, on which offers and the right to read channels rest, and then those of `streams`.
    pub fn followed(&self) -> Vec<Head> {
        let heads = self.heads.value.heads.iter().enumerate();
        heads
            .filter(|(at, it)| *at == 0 || self.streams.contains(&it.stream))
            .map(|(_, it)| *it)
            .collect()
    }
}
