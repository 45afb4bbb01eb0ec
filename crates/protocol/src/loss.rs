//! The record by which a group goes on from a copy that may lack commits.
//!
//! Whoever continues from a copy cannot know what was signed after it. So that always begins a new
//! tenure, whose loss number keeps its [positions](crate::Numbering) apart from all earlier ones.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::ending::extended;
use crate::{
    Chain, Content, Ending, Entrustment, GroupId, Hash, Overruling, PublicKey, RECORD_VERSION,
    Settlement, Signed, Tenure, Time,
};

/// How far a loss number may be above its record's index. With the limit on records, this keeps every
/// position below 2⁵³, and leaves each later record a number.
pub const LOSS_LEAD_MAX: u32 = 7168;
/// A loss number is drawn from the lowest part of those that are left, to leave later losses a choice.
const DRAWN_DIVISOR: usize = 8;

/// The version of a [`LossOrder`] that is good for as long as its standby is appointed.
const LASTING_ORDER_VERSION: u8 = 2;

/// An owner's order that `server` go on from its copy. It is good until the owner's next record,
/// unless it is [lasting](Chain::lasting_order).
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
    /// The owner who gives it after `chain`, and the key that signs for her.
    pub fn giver(&self, chain: &Chain) -> (PublicKey, PublicKey) {
        let key = chain.provisions().owner_key;
        match (&self.overrules, &self.settles) {
            (Some(left), _) => (left.owner, left.owner_key),
            (_, Some(it)) => (it.owner, *it.owner_keys.last().unwrap_or(&key)),
            _ => (chain.owner(), key),
        }
    }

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
    /// See [`Chain::draw_loss_number`].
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

impl Chain {
    /// The order that would let `server` declare a loss.
    pub fn loss_order(&self, server: PublicKey) -> LossOrder {
        let (version, group) = (RECORD_VERSION, self.group());
        LossOrder {
            version,
            group,
            after: self.last_strong(),
            server,
            overrules: None,
            settles: None,
        }
    }

    /// The order that would let the standby rescue the group after any records, until it is dismissed
    /// or another key signs for the owner.
    pub fn lasting_order(&self) -> Option<LossOrder> {
        let (server, after) = self.provisions().standby.zip(self.appointment())?;
        Some(LossOrder { version: LASTING_ORDER_VERSION, after, ..self.loss_order(server) })
    }

    /// The order that would let `server` go on from a copy whose chain is `copy`. One with commits of
    /// a rival branch can only go on along that branch, so its order overrules this one.
    pub fn loss_order_for(&self, server: PublicKey, copy: &Self) -> LossOrder {
        match self.overruling(copy) {
            None => self.loss_order(server),
            Some(left) => LossOrder { overrules: Some(left.into()), ..copy.loss_order(server) },
        }
    }

    /// Whether no record here has ended `order`. Its signature is not looked at.
    pub fn awaits(&self, order: &LossOrder) -> bool {
        if order.version == LASTING_ORDER_VERSION {
            return self.lasting_order().as_ref() == Some(order);
        }
        let last = self.last_strong();
        order.overrules.as_ref().map_or(order.after == last, |it| it.leaves(last))
    }

    /// The hash of the last record that an owner has signed.
    pub(crate) fn last_strong(&self) -> Hash {
        let strong = self.records().iter().rposition(|record| !record.is_weak());
        strong.and_then(|at| self.records().get(at + 1)?.previous()).unwrap_or(self.last())
    }

    /// A number for the next loss: none that is `taken`, and `above` that if there is room. It is
    /// `random`, since a copy that is restored twice remembers nothing of the first time.
    pub fn draw_loss_number(&self, above: u32, taken: &[u32], random: u64) -> u32 {
        let (last, most) = (self.current().loss, self.loss_number_max());
        let first = if above < most { above.max(last) } else { last } + 1;
        let free = Vec::from_iter((first..=most).filter(|it| !taken.contains(it)));
        let choices = free.len().div_ceil(DRAWN_DIVISOR) as u64;
        random.checked_rem(choices).map_or(most, |drawn| free[drawn as usize])
    }

    fn loss_number_max(&self) -> u32 {
        self.records().len() as u32 + LOSS_LEAD_MAX
    }

    /// The next loss, for `server` to sign.
    pub fn loss(
        &self,
        (server, key): (PublicKey, PublicKey),
        number: u32,
        copied: Time,
        order: Option<Signed<LossOrder>>,
    ) -> Loss {
        let (version, group, previous) = (RECORD_VERSION, self.group(), self.last());
        let tenure = self.tenures().len() as u32;
        Loss {
            version,
            group,
            previous,
            tenure,
            server,
            key,
            number,
            copied,
            order,
            entrustment: Entrustment::None,
        }
    }

    /// Whether `server` may declare a loss, with or without the owner's order.
    pub fn may_declare_loss(&self, server: PublicKey, is_ordered: bool) -> bool {
        let (standby, is_standing) =
            (self.provisions().standby, self.provisions().has_standing_order);
        match is_ordered {
            true => {
                self.has_undismissed_standby(server)
                    || self.tenures().iter().any(|it| it.server == server)
            }
            false => is_standing && standby.is_none() && self.current().server == server,
        }
    }

    /// Whether the chain has the tenure that `record` began, and no loss after it. If so, every commit
    /// of that tenure's is still the group's.
    pub fn continues(&self, record: Hash) -> bool {
        let mut since = self.tenures().iter().rev().take_while(|it| it.loss == self.current().loss);
        since.any(|tenure| tenure.record == record)
    }

    /// The tenure that commits `content` at `index` of a stream which has come to the tenure `reached`.
    /// `None` if the chain lacks it, or if this is a loss slot that cannot be there.
    pub(crate) fn tenure_of(
        &self,
        content: &Content,
        reached: u32,
        (index, jumps): (u64, &crate::Jumps),
    ) -> Option<&Tenure> {
        let reached = self.tenure(reached)?;
        let Content::Loss { tenure, first_lost, .. } = *content else { return Some(reached) };
        let follows = |next: &&Tenure| next.copied.is_some() && next.number > reached.number;
        self.tenure(tenure).filter(follows).filter(|_| first_lost == jumps.position(reached, index))
    }

    /// Whether `loss` may be the next record, if it follows the last and its signatures hold.
    pub(crate) fn admits(&self, loss: &Loss) -> bool {
        let last = self.current().loss;
        let is_due = |order: &LossOrder| {
            LossOrder { overrules: None, settles: None, ..*order } == self.loss_order(loss.server)
                && (order.overrules.is_none() || order.settles.is_none())
                || order.server == loss.server && self.lasting_order().as_ref() == Some(order)
        };
        (last + 1..=self.loss_number_max()).contains(&loss.number)
            && loss.order.as_ref().is_none_or(|it| is_due(&it.value))
            && match loss.entrustment {
                Entrustment::None => self.may_declare_loss(loss.server, loss.order.is_some()),
                word => {
                    self.entrustment(loss.server, word).is_some()
                        && (loss.order.is_some() || self.may_declare_loss(loss.server, false))
                }
            }
    }
}
