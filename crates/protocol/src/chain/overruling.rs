//! An owner's word that she leaves her branch for a rival, whose copy has commits that hers lacks.
//!
//! It carries her branch, so that the rival can check that she is the owner there, and take over
//! what owners have provided there since the two parted.

use crate::{Chain, Hash, Overruling, Record, Tagged, decode, encode};

impl Overruling {
    /// Whether the record with this hash is among those that are left, or that those had left.
    pub(crate) fn leaves(&self, record: Hash) -> bool {
        let has = |it: &Record| {
            it.digest() == record || it.overruling().is_some_and(|inner| inner.leaves(record))
        };
        decode::<Vec<Record>>(&self.records).is_ok_and(|all| all.iter().any(has))
    }
}

impl Chain {
    /// What leaves this branch for `rival`, if they are two.
    pub(crate) fn overruling(&self, rival: &Self) -> Option<Overruling> {
        let fork = self.fork(rival)?;
        Some(Overruling {
            shared: fork as u32,
            records: encode(&self.records()[fork..]).into(),
            owner: self.owner(),
            owner_key: self.provisions().owner_key,
            has_standing_order: self.provisions().has_standing_order,
        })
    }

    /// Whether the next record may have `left`. Where an owner has signed here since the two parted, only
    /// her own key may, or a former owner could take the group back.
    pub fn admits_overruling(&self, left: &Overruling) -> bool {
        let rival = || self.carried_rival(left.shared, &left.records);
        left.records.len() <= self.room_for_branches()
            && rival().and_then(|rival| rival.overruling(self)).as_ref() == Some(left)
            && (self.records()[left.shared as usize..].iter().all(Record::is_weak)
                || self.provisions().owner_key == left.owner_key)
    }
}
