//! Who may declare a loss after a chain, and under which number.

use crate::{
    Chain, Claim, Entrustment, Hash, Loss, LossOrder, Order, PublicKey, RECORD_VERSION, SecretKey,
    Signature, Signed, Tag, Tagged, Tenure, Time, hash,
};

/// How far a loss number may be above its record's index. With the limit on records, this keeps every
/// position below 2⁵³, and leaves each later record a number.
pub const LOSS_LEAD_MAX: u32 = 7168;

/// A loss number is drawn from the lowest part of those that are left, to leave later losses a choice.
const DRAWN_DIVISOR: usize = 8;

/// The version of a [`LossOrder`] that is good for as long as its standby is appointed.
const LASTING_ORDER_VERSION: u8 = 2;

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
}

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

    /// The last `tenure`'s word for `server`.
    pub fn entrust(&self, server: PublicKey, tenure: &SecretKey) -> Signature {
        tenure.sign_digest(&hash(Tag::Entrustment, &self.order(server)))
    }

    /// That `word` was given for `server`. `None` if there is none, or it cannot count for the next record.
    pub fn entrustment(&self, server: PublicKey, word: Entrustment) -> Option<Claim> {
        let (giver, previous, signature) = match word {
            Entrustment::None => return None,
            Entrustment::Last(signature) => (self.current(), self.last(), signature),
            Entrustment::Earlier { records, signature } => {
                let is_before_loss = |it: &&Tenure| it.loss < self.current().loss;
                let giver = self.tenures().iter().rfind(|it| it.records <= records);
                (
                    giver.filter(is_before_loss)?,
                    self.records()[records as usize - 1].digest(),
                    signature,
                )
            }
        };
        let (group, tenure) = (self.group(), giver.number + 1);
        let order = Order { version: RECORD_VERSION, group, previous, tenure, server };
        Some(Claim { key: giver.key, digest: hash(Tag::Entrustment, &order), signature })
    }
}
