//! The servers behind lying locators. None holds an authority's key.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::{Handler, Incoming, InlineThreads, Response};
use guildhall_net::{Identity, ServeOptions};
use guildhall_protocol::{
    Card, Chain, ChainPart, Charter, Frame, Genesis, GroupId, Handoff, Hint, Open, Operation,
    Problem, RECORD_VERSION, Record, Request, SecretKey, Signed, Succession,
};

use super::World;
use super::raw::Line;
use crate::keys;
use crate::plan::{GroupNumber, Locator};
use crate::scenario::LieKind;

/// One mock for each kind of lie that the plan uses.
pub struct Mocks {
    hints: BTreeMap<LieKind, Hint>,
}

impl Mocks {
    /// They serve for as long as the current runtime lasts.
    pub async fn start(world: &Arc<World>) -> anyhow::Result<Self> {
        let mut lies = BTreeMap::<_, BTreeSet<_>>::new();
        for join in &world.plan.joins {
            if let Locator::Lying(kind) = join.locator {
                lies.entry(kind).or_default().insert(join.arrival.group);
            }
        }
        lies.remove(&LieKind::Bystander);
        let mut hints = BTreeMap::new();
        for (kind, groups) in lies {
            let key = keys::secret(world.plan.seed, "mock", kind as u64);
            let listener = guildhall_net::listen(world.network.addresses.mock())?;
            let hint =
                Hint { server: key.public(), addresses: vec![listener.local_addr()?.to_string()] };
            let card = key.sign(Card {
                hint: hint.clone(),
                serial: u64::MAX,
                name: "mock".into(),
                web: None,
                extensions: <_>::default(),
            });
            let mut known = HashMap::new();
            for group in groups {
                let recorded = match kind {
                    LieKind::OldSnapshot => record_snapshot(world, group).await?,
                    _ => Bytes::new(),
                };
                known.insert(world.group_id(group), (group, recorded));
            }
            let (identity, options) =
                (Identity::new(key.seed()), ServeOptions::new(Arc::new(InlineThreads)));
            let mock = Arc::new(Mock { world: world.clone(), kind, key, card, known });
            tokio::spawn(guildhall_net::serve(listener, identity, options, mock));
            hints.insert(kind, hint);
        }
        Ok(Self { hints })
    }

    pub fn has_key(&self, key: &[u8; 32]) -> bool {
        self.hints.values().any(|hint| hint.server.0 == *key)
    }

    pub fn hint(&self, kind: LieKind) -> Option<Hint> {
        self.hints.get(&kind).cloned()
    }
}

/// A true answer that the authority made for the group's owner.
async fn record_snapshot(world: &World, group: GroupNumber) -> anyhow::Result<Bytes> {
    let governance = world.governance(group);
    let (owner, tenure) = (world.plan.members(group)[0], governance.chain.current().number);
    let line = Line::new(world, owner, (group, tenure), &world.hint(governance.authority()));
    let answer = line.send(&line.request(Operation::Open(Open::default()))).await;
    Ok(answer.context("the authority gave no snapshot for a mock to replay")?.0)
}

struct Mock {
    world: Arc<World>,
    kind: LieKind,
    key: SecretKey,
    card: Signed<Card>,
    known: HashMap<GroupId, (GroupNumber, Bytes)>,
}

impl Mock {
    fn answer(&self, request: &Request) -> Option<Bytes> {
        let (group, known) = match request {
            Request::Chain { group, known, .. } => (group, *known),
            Request::Lookup(lookup) => (&lookup.value.group, lookup.value.known),
            Request::Ask(ask) => (&ask.value.group, 0),
            Request::ViaHome { lookup, .. } => (&lookup.value.group, 0),
            Request::Submit(submit) => (&submit.group, 0),
            _ => return None,
        };
        let (group, recorded) = self.known.get(group)?;
        let governance = self.world.governance(*group);
        let (chain, own_card) = (&*governance.chain, Some(self.card.clone()));
        let whole = |records, card| ChainPart { skipped: 0, records, card };
        let part = match self.kind {
            LieKind::OtherGenesis => whole(vec![self.own_genesis()], own_card),
            LieKind::BadSignature => {
                whole([chain.records(), &[self.forged_handoff(chain)]].concat(), own_card)
            }
            LieKind::ShortChain => {
                let tenure = &chain.tenures()[chain.tenures().len().saturating_sub(2)];
                let card = self.world.cards[governance.servers[tenure.number as usize]].clone();
                whole(chain.records()[..tenure.records as usize].to_vec(), Some(card))
            }
            // A client that has no chain yet is given the true one, so that it may ask for more.
            LieKind::OldSnapshot if known > 0 || !matches!(request, Request::Chain { .. }) => {
                return Some(recorded.clone());
            }
            LieKind::OldSnapshot => {
                return Some(
                    [Frame::Chain(chain.part(0, own_card)).to_bytes(), recorded.clone()]
                        .concat()
                        .into(),
                );
            }
            _ => ChainPart { skipped: known, records: Vec::new(), card: own_card },
        };
        Some(Frame::Chain(part).to_bytes())
    }

    fn own_genesis(&self) -> Record {
        let (key, public) = (&self.key, self.key.public());
        let charter =
            Charter { version: RECORD_VERSION, owner: public, server: public, salt: [0; 16] };
        Record::Genesis(Genesis::sign(key.sign(charter), public, key))
    }

    /// A handoff to this mock that links, and that the mock signed in all three places.
    fn forged_handoff(&self, chain: &Chain) -> Record {
        let (key, public) = (&self.key, self.key.public());
        let succession = Succession { order: key.sign(chain.order(public)), key: public };
        Record::Handoff(Handoff::release(key.sign(succession), key))
    }
}

impl Handler for Mock {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        if self.kind == LieKind::Silent {
            return stream::pending().boxed();
        }
        let answer =
            Request::from_bytes(&request.body).ok().and_then(|request| self.answer(&request));
        stream::iter([answer.unwrap_or_else(|| Frame::Problem(Problem::UnknownGroup).to_bytes())])
            .boxed()
    }
}
