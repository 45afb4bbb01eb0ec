//! Bounds the trunks that a replica opens for each user, who can make up any number of authorities.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{Card, GroupId, Problem, PublicKey, Signed};
use parking_lot::Mutex;

use crate::base::Base;
use crate::upstream::Upstream;
use crate::upstreams::Upstreams;
use crate::way::TrunkName;

/// This part of the addresses that a replica can call at once is left to lookups.
const KEPT_DIVISOR: usize = 6;
/// A user gets another trunk only while they leave so many times as many addresses free as theirs have.
const FREE_FACTOR: usize = 3;

struct Opened {
    by: PublicKey,
    addresses: usize,
}

/// Who had each trunk opened. Others' use of it frees them of nothing, since accounts may act together.
pub(crate) struct TrunkShares {
    base: Arc<Base>,
    upstreams: Arc<Upstreams>,
    opened: Mutex<BTreeMap<TrunkName, Opened>>,
}

impl TrunkShares {
    pub(crate) fn new(base: Arc<Base>, upstreams: Arc<Upstreams>) -> Self {
        Self { base, upstreams, opened: Mutex::default() }
    }

    /// The trunk that `group` crosses. `NotAllowed` if it would be a new one past the share of `user`.
    pub(crate) fn trunk_for(
        &self,
        user: PublicKey,
        group: GroupId,
        card: &Signed<Card>,
    ) -> Result<Arc<Upstream>, Problem> {
        let hint = &card.value.hint;
        let name = (hint.server, self.base.place().owner_of(group));
        if self.upstreams.get(name).is_some() {
            return Ok(self.upstreams.for_group(group, card));
        }
        let (mut opened, most) = (self.opened.lock(), self.base.serving.host.net.links_max());
        opened.retain(|name, _| self.upstreams.get(*name).is_some());
        let weight = |it: &Opened| it.addresses * if it.by == user { 1 + FREE_FACTOR } else { 1 };
        if opened.values().map(weight).sum::<usize>() >= most - most / KEPT_DIVISOR {
            return Err(Problem::NotAllowed);
        }
        opened.entry(name).or_insert(Opened { by: user, addresses: hint.addresses.len().max(1) });
        Ok(self.upstreams.for_group(group, card))
    }
}
