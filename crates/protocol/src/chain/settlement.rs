//! An owner's word that the group goes on along one branch, and that readers leave its rivals.

use bytes::Bytes;

use crate::limits::{LEFT_ORDERS_MAX, OVERRULED_BYTES_MAX};
use crate::{
    CarriedBranch, Chain, ChainPart, Contest, Hash, LossOrder, PublicKey, Record, Settlement,
    Tagged, decode, encode,
};

/// A settlement takes this part of the room that its chain has left, unless it must carry more. So
/// no long, false branch leaves the next without any.
const ROOM_DIVISOR: usize = 4;

impl Settlement {
    /// Whether `order` is on a branch that leads to the signer's ownership.
    fn carries(&self, order: Hash) -> bool {
        let has = |it: &Record| {
            it.order() == Some(order) || it.settlement().is_some_and(|inner| inner.carries(order))
        };
        let mut branches = self.carried.iter().flat_map(|it| decode::<Vec<Record>>(&it.records));
        branches.any(|records| records.iter().any(has))
    }
}

impl Record {
    /// Whether `record` is on a branch that it carries.
    fn leaves(&self, record: Hash) -> bool {
        let carried =
            self.settlement().into_iter().flat_map(|it| &it.carried).map(|it| &it.records);
        let branches = carried.chain(self.overruling().map(|it| &it.records));
        let mut records = branches.flat_map(|it| decode::<Vec<Self>>(it)).flatten();
        records.any(|it| it.digest() == record || it.leaves(record))
    }
}

impl Chain {
    /// The order that would have `server` go on along this branch, and leave `rivals`. If the group has
    /// been passed on there, it is the newest owner's to sign, and makes her the owner here.
    pub fn settling_order(&self, server: PublicKey, rivals: &[Self]) -> LossOrder {
        let mut rivals = Vec::from_iter(rivals.iter().filter_map(|it| Some((it, self.fork(it)?))));
        let own_keys = self.owner_keys();
        let later_keys = |rival: &Self| match rival.owner_keys().strip_prefix(&own_keys[..]) {
            Some(later) if rival.speaks_for(self) && !self.speaks_for(rival) => later.to_vec(),
            _ => Vec::new(),
        };
        rivals.sort_by_cached_key(|(it, _)| std::cmp::Reverse(later_keys(it).len()));
        let owner_keys = rivals.first().map_or(Vec::new(), |(it, _)| later_keys(it));
        let newest = if owner_keys.is_empty() { self } else { rivals[0].0 };
        let mut hers = rivals.iter().filter(|(it, _)| newest.speaks_for(it));
        let settlement = Settlement {
            left: self.orders_to_leave(&rivals),
            carried: self.branches_to_carry(&rivals, newest),
            owner: newest.owner(),
            owner_keys,
            keeps_standing_order: hers.all(|(it, _)| it.provisions().has_standing_order),
        };
        LossOrder { settles: Some(settlement.into()), ..self.loss_order(server) }
    }

    /// Those of `rivals` since their forks, and what those had left. The rivals take turns, each from
    /// its end.
    fn orders_to_leave(&self, rivals: &[(&Self, usize)]) -> Vec<Hash> {
        let mut all = Vec::from_iter(rivals.iter().flat_map(|(rival, fork)| {
            let own = rival.records()[*fork..].iter().rev().filter_map(Record::order);
            own.chain(rival.settlements(*fork).flat_map(|it| it.left.clone())).enumerate()
        }));
        all.sort_by_key(|(turn, _)| *turn);
        let room = self.room_for_orders().div_ceil(ROOM_DIVISOR);
        let mut seen = std::collections::BTreeSet::new();
        all.into_iter().map(|(_, order)| order).filter(|it| seen.insert(*it)).take(room).collect()
    }

    /// Each of `rivals` that has the owner key of `newest`: whole, or else as far as it came to that key.
    fn branches_to_carry(&self, rivals: &[(&Self, usize)], newest: &Self) -> Vec<CarriedBranch> {
        let (mut carried, mut room) = (Vec::new(), self.room_for_branches() / ROOM_DIVISOR);
        for &(rival, fork) in rivals {
            let records = &rival.records()[fork..];
            let last = records.iter().rposition(|it| !it.owner_keys().is_empty());
            let is_hers = rival.provisions().owner_key == newest.provisions().owner_key;
            let whole = (encode(records).len() <= room / rivals.len()).then(|| records.len() - 1);
            let Some(last) = whole.or(last).filter(|_| is_hers) else { continue };
            let records = Bytes::from(encode(&records[..=last]));
            if records.len() <= room || rival.last() == newest.last() {
                room = room.saturating_sub(records.len());
                carried.push(CarriedBranch { shared: fork as u32, records });
            }
        }
        carried
    }

    /// Whether a link that names `record` may lead here: the chain has that, or its owner has left it for this one.
    pub fn goes_on_from(&self, record: Hash) -> bool {
        self.has(record) || self.records().iter().any(|it| it.leaves(record))
    }

    /// Whether it has come as far as a link that names `tenure` and `record`.
    pub fn reaches(&self, tenure: u32, record: Option<Hash>) -> bool {
        match record.filter(|it| !self.has(*it)) {
            Some(left) => self.goes_on_from(left),
            None => self.current().number >= tenure,
        }
    }

    /// Whether the next record may have `settlement`.
    pub fn admits_settlement(&self, settlement: &Settlement) -> bool {
        let Settlement { left, carried, owner, owner_keys, .. } = settlement;
        let bytes: usize = carried.iter().map(|it| it.records.len()).sum();
        if left.len() > self.room_for_orders() || bytes > self.room_for_branches() {
            return false;
        }
        let signer = *owner_keys.last().unwrap_or(&self.provisions().owner_key);
        let verify = |CarriedBranch { shared, records }: &CarriedBranch| {
            self.carried_rival(*shared, records).filter(|it| it.provisions().owner_key == signer)
        };
        let Some(rivals) = carried.iter().map(verify).collect::<Option<Vec<_>>>() else {
            return false;
        };
        if owner_keys.is_empty() {
            return *owner == self.owner();
        }
        rivals.first().is_some_and(|newest| {
            newest.speaks_for(self)
                && newest.owner() == *owner
                && newest.owner_keys() == [&self.owner_keys()[..], owner_keys].concat()
        })
    }

    /// The branch that has the encoded `records` after `shared` of this one's, if it parts there.
    pub(crate) fn carried_rival(&self, shared: u32, records: &[u8]) -> Option<Self> {
        let part = ChainPart { skipped: shared, records: decode(records).ok()?, card: None };
        self.rival(&part).filter(|rival| self.fork(rival) == Some(shared as usize))
    }

    /// Whether someone who may settle `rival` has left it for this branch, as far as it is signed for.
    pub(crate) fn has_settled(&self, rival: &Self, fork: usize) -> bool {
        let Some(last) = rival.orders().next_back() else { return false };
        let may_settle = |at: usize| self.up_to(at + 1).is_ok_and(|then| then.speaks_for(rival));
        (fork..self.records().len()).any(|at| {
            let settlement = self.records()[at].settlement();
            settlement
                .is_some_and(|it| it.left.contains(&last) && (it.carries(last) || may_settle(at)))
        })
    }

    /// Whether the present owner key has settled this branch since it parted from `rival`.
    pub fn is_settled_against(&self, rival: &Self) -> bool {
        self.fork(rival).is_some_and(|fork| self.is_settled_since(fork))
    }

    /// Whether a settlement here would let this branch be served again, or move the readers of `rival`.
    pub fn is_in_dispute_with(&self, rival: &Self) -> bool {
        self.contest(rival) == Contest::Undecided
            && (self.yields_to(rival) || self.speaks_for(rival))
    }

    /// Whether the present owner key has signed a settlement from the record `fork` on.
    pub(crate) fn is_settled_since(&self, fork: usize) -> bool {
        let (mut signer, present) = (None, Some(self.provisions().owner_key));
        self.records().iter().enumerate().any(|(at, record)| {
            signer = record.owner_keys().pop().or(signer);
            at >= fork && record.settlement().is_some() && signer == present
        })
    }

    fn settlements(&self, from: usize) -> impl Iterator<Item = &Settlement> {
        self.records()[from..].iter().filter_map(Record::settlement)
    }

    fn room_for_orders(&self) -> usize {
        LEFT_ORDERS_MAX.saturating_sub(self.settlements(0).map(|it| it.left.len()).sum())
    }

    /// The bytes of other branches that the next records may carry.
    pub(crate) fn room_for_branches(&self) -> usize {
        let overruled = self.records().iter().filter_map(Record::overruling).map(|it| &it.records);
        let carried = self.settlements(0).flat_map(|it| &it.carried).map(|it| &it.records);
        OVERRULED_BYTES_MAX.saturating_sub(overruled.chain(carried).map(Bytes::len).sum())
    }
}
