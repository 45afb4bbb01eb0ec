//! Bounds the trunks that a replica keeps for one user alone, who can make up any number of authorities.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{Card, GroupId, Problem, PublicKey, Signed};
use parking_lot::Mutex;

use crate::base::Base;
use crate::upstream::Upstream;
use crate::upstreams::Upstreams;
use crate::way::TrunkName;

/// A user's may call this part of the addresses that a replica can at once.
const SHARE_DIVISOR: usize = 4;

struct Opened {
    by: PublicKey,
    addresses: usize,
}

/// The trunks that no request has crossed but those of the user who had them opened.
pub(crate) struct SoleTrunks {
    base: Arc<Base>,
    upstreams: Arc<Upstreams>,
    opened: Mutex<BTreeMap<TrunkName, Opened>>,
}

impl SoleTrunks {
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
        let (hint, mut sole) = (&card.value.hint, self.opened.lock());
        let name = (hint.server, self.base.place.owner_of(group));
        if self.upstreams.get(name).is_none() {
            sole.retain(|name, _| self.upstreams.get(*name).is_some());
            let own = sole.values().filter(|it| it.by == user).map(|it| it.addresses);
            if own.sum::<usize>() >= self.base.serving.host.net.links_max() / SHARE_DIVISOR {
                return Err(Problem::NotAllowed);
            }
            sole.insert(name, Opened { by: user, addresses: hint.addresses.len().max(1) });
        } else if sole.get(&name).is_some_and(|it| it.by != user) {
            sole.remove(&name);
        }
        Ok(self.upstreams.for_group(group, card))
    }
}
