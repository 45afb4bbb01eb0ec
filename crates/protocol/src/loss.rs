//! The record by which a group goes on from a copy that may lack commits.
//!
//! Whoever continues from a copy cannot know what was signed after it. So that always begins a new
//! tenure, whose loss number keeps its [positions](crate::Numbering) apart from all earlier ones.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::ending::extended;
use crate::{Ending, Entrustment, GroupId, Hash, PublicKey, Signed, Time};

/// An owner's order that `server` go on from its copy. It is good until the owner's next record,
/// unless it is [lasting](crate::Chain::lasting_order).
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LossOrder {
    pub version: u8,
    pub group: GroupId,
    /// The last record that an owner has signed, or else the appointment.
    pub after: Hash,
    pub server: PublicKey,
    /// If there is one, its `owner_key` signs.
    pub overrules: Option<Box<Overruling>>,
    /// Never beside an overruling. If it has `owner_keys`, the last signs.
    pub settles: Option<Box<Settlement>>,
}

type PackedOrder = (u8, GroupId, Hash, PublicKey, Ending<Box<Overruling>, Box<Settlement>>);

extended!(LossOrder);

impl LossOrder {
    pub(crate) fn keeps_standing_order(&self) -> bool {
        self.overrules.as_ref().is_none_or(|it| it.has_standing_order)
            && self.settles.as_ref().is_none_or(|it| it.keeps_standing_order)
    }

    fn packed(&self) -> PackedOrder {
        let Self { version, group, after, server, overrules, settles } = self.clone();
        (version, group, after, server, Ending::new(overrules, settles))
    }

    fn unpacked((version, group, after, server, ending): PackedOrder) -> Self {
        let (overrules, settles) = ending.split();
        Self { version, group, after, server, overrules, settles }
    }
}

/// A server's declaration that it begins `tenure` from its copy. It follows the record `previous`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub version: u8,
    pub group: GroupId,
    pub previous: Hash,
    pub tenure: u32,
    pub server: PublicKey,
    pub key: PublicKey,
    /// See [`crate::Chain::draw_loss_number`].
    pub number: u32,
    /// The copy has all that was saved before this time.
    pub copied: Time,
    /// Without one the record is *weak*, and rests on the standing order.
    pub order: Option<Signed<LossOrder>>,
    pub entrustment: Entrustment,
}

/// The chain's owner, where a copy is from before they became that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewOwner {
    /// Who it is.
    pub user: PublicKey,
    /// Whether they need a row, since the copy lacks their join too.
    pub is_admitted: bool,
}

tagged!(LossOrder => LossOrder, Loss => Loss);

/// An owner's word that she leaves her branch for a rival, whose copy has commits that hers lacks.
/// The last three fields follow from the branch, and spare a stored chain its check.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overruling {
    /// How many records the two branches share.
    pub shared: u32,
    /// The rest of hers, as an encoded list.
    pub records: Bytes,
    pub owner: PublicKey,
    pub owner_key: PublicKey,
    pub has_standing_order: bool,
}

/// Part of a [`LossOrder`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// The hashes of the orders that owners have signed on the rivals.
    pub left: Vec<Hash>,
    /// The signer's rivals, for readers who have only their start, or only a link that was made there.
    pub carried: Vec<CarriedBranch>,
    /// The owner from here on. If there are `owner_keys`, it is that of the first carried branch.
    pub owner: PublicKey,
    /// The owner keys that the first carried branch has had after all of this one's, or none.
    pub owner_keys: Vec<PublicKey>,
    /// If false, the standing order is withdrawn.
    pub keeps_standing_order: bool,
}

/// See [`Settlement::carried`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedBranch {
    /// How many records the two branches share.
    pub shared: u32,
    /// The next of the rival's, as an encoded list.
    pub records: Bytes,
}
