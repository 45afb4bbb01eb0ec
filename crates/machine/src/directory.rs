//! What a server keeps as a home: accounts, and the chains of groups that it has met.

use std::ops::Deref;
use std::sync::Arc;

use guildhall_protocol::{
    Card, Chain, ChainPart, Charter, Contest, Ending, GroupId, Hash, Hint, LossOrder, PublicKey,
    Signed, Tagged,
};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::TenureId;

/// A verified chain, with the verified card of its last server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Known {
    pub chain: Arc<Chain>,
    pub card: Option<Signed<Card>>,
    /// The highest loss number on any other branch.
    pub rival_loss: u32,
    /// The owner's order that this server declare a loss, for as long as it is good.
    pub order: Option<FiledOrder>,
    /// Branches that neither win nor lose against `chain`. Each is only a chain and a card.
    pub rivals: Vec<Known>,
    /// The latest branches that were filed here and have lost. Links that were made there name their records.
    pub beaten: Vec<Arc<Chain>>,
}

impl Known {
    /// Keeps `card` if it is that of the chain's last server.
    pub fn new(chain: Arc<Chain>, card: Option<Signed<Card>>) -> Self {
        let server = chain.current().server;
        let card = card.filter(|it| it.value.hint.server == server && it.is_valid());
        Self { card, ..chain.into() }
    }

    /// Verifies what a source sent, as a continuation or a rival of `ours`, or from the genesis.
    pub fn from_part(ours: Option<&Self>, group: GroupId, part: &ChainPart) -> Option<Self> {
        let chain = match ours {
            Some(ours) => match ours.chain.merged(part.skipped, &part.records) {
                Ok(longer) => longer.map_or(ours.chain.clone(), Arc::new),
                Err(_) => Arc::new(ours.chain.rival(part)?),
            },
            None => Arc::new(Chain::verify(group, &part.records).ok()?),
        };
        let is_verified = ours.is_some_and(|ours| {
            ours.card == part.card && ours.chain.current().server == chain.current().server
        });
        let card = part.card.clone();
        Some(if is_verified { Self { card, ..chain.into() } } else { Self::new(chain, card) })
    }

    pub fn tenure(&self) -> TenureId {
        TenureId::current(&self.chain)
    }

    /// The records after the first `had`, with the authority's card. If the authority is the `own`
    /// server, that is its present one.
    pub fn part(
        &self,
        had: u32,
        own: PublicKey,
        own_card: impl FnOnce() -> Signed<Card>,
    ) -> ChainPart {
        let is_own = self.chain.current().server == own;
        self.chain.part(had, if is_own { Some(own_card()) } else { self.card.clone() })
    }

    /// How many records end with the one that began `id`, if that tenure is over.
    pub fn records_of_past(&self, id: TenureId) -> Option<u32> {
        (self.tenure() > id).then(|| self.chain.tenures()[id.number as usize].records)
    }

    pub fn hint(&self) -> Option<&Hint> {
        self.card.as_ref().map(|card| &card.value.hint)
    }

    /// Whether `card` is a later one than this has, and names other addresses.
    pub fn has_moved_to(&self, card: &Card) -> bool {
        self.card.as_ref().is_none_or(|Signed { value: old, .. }| {
            old.serial < card.serial && (&old.hint, &old.web) != (&card.hint, &card.web)
        })
    }

    /// As [`Self::improved_by`], but a chain that neither extends this one nor wins against it leaves
    /// only its loss number.
    pub(crate) fn moved_by(&self, other: &Self) -> Option<Self> {
        let contest = self.chain.contest(&other.chain);
        let [chain, left] =
            if contest.is_better() { [other, self] } else { [self, other] }.map(|it| &it.chain);
        let is_rival = !matches!(contest, Contest::Known | Contest::Longer);
        let rival_loss = self.rival_loss.max(other.rival_loss);
        let rival_loss = rival_loss.max(if is_rival { left.current().loss } else { 0 });
        let cards = other.card.iter().chain(&self.card);
        let cards = cards.filter(|card| card.value.hint.server == chain.current().server);
        let card = cards.max_by_key(|card| card.value.serial);
        let mut orders = other.order.iter().chain(&self.order);
        let order = orders.find(|order| chain.awaits(&order.value));
        let is_same =
            (card, order, rival_loss) == (self.card.as_ref(), self.order.as_ref(), self.rival_loss);
        let (card, order) = (card.cloned(), order.cloned());
        (contest.is_better() || !is_same).then(|| Self {
            chain: chain.clone(),
            card,
            rival_loss,
            order,
            rivals: self.rivals.clone(),
            beaten: self.beaten.clone(),
        })
    }

    /// Whether this ends with the loss that ends `chain`, and no other branch has come to its number.
    pub(crate) fn is_unrivalled(&self, chain: &Chain) -> bool {
        self.chain.last() == chain.last() && self.rival_loss < chain.current().loss
    }
}

type FiledOrder = Arc<Signed<LossOrder>>;
type StoredLosses = (u32, Ending<FiledOrder, Vec<Known>>);

/// Marks a beaten branch among the stored rivals, which have no loss number of their own.
const BEATEN: u32 = u32::MAX;

/// A [`Known`] as it is stored. One that has heard of no loss has the bytes of earlier formats.
#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(with = "crate::stored_chain")]
    chain: Arc<Chain>,
    rest: Ending<Signed<Card>, StoredLosses>,
}

impl From<Known> for Stored {
    fn from(Known { chain, card, rival_loss, order, mut rivals, beaten }: Known) -> Self {
        rivals.extend(beaten.into_iter().map(|it| Known { rival_loss: BEATEN, ..it.into() }));
        let rivals = Some(rivals).filter(|it| !it.is_empty());
        let has_more = rival_loss > 0 || order.is_some() || rivals.is_some();
        let added = has_more.then(|| (rival_loss, Ending::new(order, rivals)));
        Self { chain, rest: Ending::new(card, added) }
    }
}

impl From<Stored> for Known {
    fn from(Stored { chain, rest }: Stored) -> Self {
        let (card, added) = rest.split();
        let (rival_loss, rest) = added.unwrap_or((0, Ending::Absent));
        let (order, rivals) = rest.split();
        let mut rivals = rivals.unwrap_or_default();
        let beaten = rivals.extract_if(.., |it| it.rival_loss == BEATEN);
        let beaten = beaten.map(|it| it.chain).collect();
        Self { chain, card, rival_loss, order, rivals, beaten }
    }
}

impl From<Arc<Chain>> for Known {
    fn from(chain: Arc<Chain>) -> Self {
        Self {
            chain,
            card: None,
            rival_loss: 0,
            order: None,
            rivals: Vec::new(),
            beaten: Vec::new(),
        }
    }
}

type Chains = OrdMap<GroupId, Arc<Known>>;

/// The longest chain seen of each group. It reads as a map.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Chains", into = "Chains")]
pub struct Directory {
    chains: Chains,
    /// Each group by the digest of its charter. It follows from the chains, and is never stored.
    charters: OrdSet<(Hash, GroupId)>,
    /// The same, by its present server.
    servers: OrdSet<(PublicKey, GroupId)>,
}

impl Directory {
    pub fn insert(&mut self, group: GroupId, known: Arc<Known>) {
        self.charters.insert((known.chain.charter().digest(), group));
        let server = known.chain.current().server;
        if let Some(old) = self.chains.insert(group, known) {
            self.servers.remove(&(old.chain.current().server, group));
        }
        self.servers.insert((server, group));
    }

    pub(crate) fn remove(&mut self, group: GroupId) {
        if let Some(old) = self.chains.remove(&group) {
            self.charters.remove(&(old.chain.charter().digest(), group));
            self.servers.remove(&(old.chain.current().server, group));
        }
    }

    /// The groups that `server` governs.
    pub fn at(&self, server: PublicKey) -> impl Iterator<Item = &Arc<Known>> {
        let own = self.servers.range((server, GroupId::ZERO)..=(server, GroupId([0xff; 32])));
        own.filter_map(|(_, group)| self.chains.get(group))
    }

    /// The group that `charter` has founded.
    pub fn founded_by(&self, charter: &Charter) -> Option<&Arc<Known>> {
        let digest = charter.digest();
        let (found, group) = self.charters.get_next(&(digest, GroupId::ZERO))?;
        self.chains.get(group).filter(|_| *found == digest)
    }
}

impl Deref for Directory {
    type Target = Chains;

    fn deref(&self) -> &Chains {
        &self.chains
    }
}

impl From<Chains> for Directory {
    fn from(chains: Chains) -> Self {
        let charters = chains.iter().map(|(group, known)| (known.chain.charter().digest(), *group));
        let servers = chains.iter().map(|(group, known)| (known.chain.current().server, *group));
        Self { charters: charters.collect(), servers: servers.collect(), chains }
    }
}

impl From<Directory> for Chains {
    fn from(directory: Directory) -> Self {
        directory.chains
    }
}

/// Registered users. Each has one handle, and each handle one user.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "OrdMap<String, PublicKey>", into = "OrdMap<String, PublicKey>")]
pub struct Accounts {
    handles: OrdMap<String, PublicKey>,
    users: imbl::HashSet<PublicKey>,
}

impl Accounts {
    pub fn has(&self, user: &PublicKey) -> bool {
        self.users.contains(user)
    }

    pub(crate) fn insert(&mut self, user: PublicKey, handle: String) {
        self.handles.insert(handle, user);
        self.users.insert(user);
    }

    pub(crate) fn remove(&mut self, handle: &str) {
        self.handles.remove(handle).map(|user| self.users.remove(&user));
    }

    pub fn is_empty(&self) -> bool {
        self.handles.is_empty()
    }

    pub fn handles(&self) -> &OrdMap<String, PublicKey> {
        &self.handles
    }

    pub fn len(&self) -> usize {
        self.handles.len()
    }
}

impl From<OrdMap<String, PublicKey>> for Accounts {
    fn from(handles: OrdMap<String, PublicKey>) -> Self {
        Self { users: handles.values().copied().collect(), handles }
    }
}

impl From<Accounts> for OrdMap<String, PublicKey> {
    fn from(accounts: Accounts) -> Self {
        accounts.handles
    }
}
