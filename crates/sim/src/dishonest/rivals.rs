//! Second branches of a chain, and the one member who is shown them.
//!
//! A source can sign a release for any acceptance of any order that it has kept. The member has
//! been away since before that order, so she cannot tell the release from the true one. What she
//! is shown stays out of the record. But her requests must open nothing at the true authority,
//! she must call no honest server a liar, and a new link must bring her back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_client::{Error, Group, GroupState, View};
use guildhall_host::{Call, Net};
use guildhall_protocol::{
    Ask, Card, Chain, Frame, GroupId, Handoff, HandoffOutcome, Operation, PublicKey, Record,
    Request, Signed, Statement, Succession, Tagged, Verdict,
};
use guildhall_server::peers::{Heard, PeerFrame, PeerRequest};
use tokio::time::timeout;

use super::memory::Memory;
use super::visitor::LIFETIME_S;
use super::{Liar, Move, Role};
use crate::cast::NO_TAIL;
use crate::dice::{ms, seconds};
use crate::{Cast, Rule};

/// Devices that the member may leave on a rival branch, for the end of the run.
const STRANDED_MAX: usize = 4;

#[derive(Default)]
pub struct Rivals {
    /// Acceptances that the real source will never release, with their servers' cards.
    kept: Vec<(Signed<Succession>, Option<Signed<Card>>)>,
    /// What the member is being shown of each group.
    shown: BTreeMap<GroupId, Rival>,
    /// Her requests to a rival tenure, for the errands to take to the true one.
    stolen: Vec<(GroupId, Bytes)>,
    stranded: Vec<(usize, Group)>,
}

#[derive(Clone)]
struct Rival {
    chain: Chain,
    card: Option<Signed<Card>>,
    /// The true chain, up to where the two part.
    shared: Chain,
}

impl Memory {
    /// The branches that can be signed, of those that the true chain has passed by. Newest first.
    fn rivals(&self, group: GroupId) -> impl Iterator<Item = Rival> {
        self.rivals.kept.iter().rev().filter_map(move |(succession, card)| {
            let (truth, order) = (self.chains.get(&group)?, &succession.value.order.value);
            let last = truth.records().iter().position(|it| it.digest() == order.previous)?;
            let shared = Chain::restore(group, &truth.records()[..=last]).ok()?;
            let key = self.keys.get(&shared.current().key)?;
            let record = Record::Handoff(Handoff::release(succession.clone(), key));
            let chain = shared.clone().appended(&[record]).ok()?;
            truth.fork(&chain).map(|_| Rival { chain, card: card.clone(), shared })
        })
    }
}

impl Liar {
    /// What to answer in place of the real server, if `request` is an opening.
    pub(super) fn answer_with_rival(&self, request: &Request) -> Option<Frame> {
        // The real server would stop beside a branch that it has signed itself.
        if let Request::Witness { group, chain, .. } = request
            && self.memory().rivals(*group).any(|it| it.chain.records() == chain.records)
        {
            return Some(Frame::Done);
        }
        let ask = &request.ask()?.value;
        if ask.user != self.adversary.stray.public() {
            return self.keep_order(ask);
        }
        let mut memory = self.memory();
        let rival = memory.rivals.shown.get(&ask.group).cloned();
        let Rival { chain, card, .. } = rival.filter(|_| self.stage().is_lying())?;
        if ask.record == Some(chain.current().record) {
            memory.rivals.stolen.push((ask.group, request.to_bytes()));
        }
        self.stage().record.count("stray: was shown a rival branch");
        Some(Frame::Chain(chain.part(0, card)))
    }

    /// Says that a renewal has stalled, and accepts it in secret.
    fn keep_order(&self, ask: &Ask) -> Option<Frame> {
        let Operation::HandOff { order, attempt: None, .. } = &ask.operation else { return None };
        if order.value.server != self.server || !self.tries(Move::KeepOrder) {
            return None;
        }
        let mut memory = self.memory();
        let key = memory.tenure_key(ask.group, ask.tenure)?;
        let succession = Succession { order: order.clone(), key: self.stage().dice.key().public() };
        let succession = memory.keys.get(&self.server)?.sign(succession);
        memory.rivals.kept.push((succession, None));
        self.count(Move::KeepOrder, Role::Authority);
        Some(Frame::Verdicts(key.sign(Statement {
            group: ask.group,
            tenure: ask.tenure,
            // The owner's own guess, which is left as it is.
            time: ask.expires.saturating_sub(LIFETIME_S),
            request: Some(ask.digest()),
            heads: Vec::new(),
            verdicts: vec![Verdict::Handoff(HandoffOutcome::Stalled)],
            extensions: <_>::default(),
        })))
    }

    /// As a source: keeps an order's first acceptance and has that attempt fail, so that the owner
    /// gives the same order again.
    pub(super) async fn precede_offer(&self, net: &dyn Net, call: &mut Call) -> Option<()> {
        let Some(PeerRequest::Offer { order, source, .. }) =
            super::copies::request(call.route, &call.body)
        else {
            return None;
        };
        let is_of_order = |(kept, _): &&(Signed<Succession>, _)| kept.value.order == order;
        let first = self.memory().rivals.kept.iter().find(is_of_order).map(|it| it.0.clone());
        (first.is_some() || self.tries(Move::OfferTwice)).then_some(())?;
        let answer = self.ask(net, call.clone()).await?;
        let Heard::Peer(PeerFrame::Accepted { succession, card, .. }) =
            Heard::from_prefixed(&answer)?
        else {
            return None;
        };
        match first {
            Some(first) if first == succession => {}
            Some(_) => self.count(Move::OfferTwice, Role::Source),
            None => {
                self.memory().rivals.kept.push((succession, Some(card)));
                // It has no chain, so it is declined.
                let records = Vec::new();
                call.body = PeerRequest::Offer { attempt: 0, records, order, source }.to_bytes();
            }
        }
        Some(())
    }

    /// A request that was sent to a rival tenure, and the server of the true one.
    pub(super) fn stolen_request(&self) -> Option<(PublicKey, Bytes)> {
        let mut memory = self.memory();
        let (group, body) = memory.rivals.stolen.pop()?;
        Some((memory.chains.get(&group)?.current().server, body))
    }
}

/// Joins, and then comes back on a device that has been off since before each rival's order.
pub async fn run(cast: Arc<Cast>, group: usize) {
    let (guild, adversary, dice) = (&cast.groups[group], &cast.adversary, &cast.stage.dice);
    let client = cast.client(&format!("stray{group}"), &adversary.stray, None, None);
    while client.invited(&guild.link).join(&guild.link, &NO_TAIL).await.is_err() {
        dice.pause(100..500).await;
    }
    loop {
        dice.pause(100..500).await;
        let Some(rival) = adversary.memory.lock().rivals(guild.id).next() else { continue };
        let source = cast.operator(rival.shared.current().server).hint();
        let device = client.restore(GroupState::from_chain(rival.shared.clone(), &[source]));
        adversary.memory.lock().rivals.shown.insert(guild.id, rival.clone());
        let _ = timeout(ms(600), device.resume(&View::default())).await;
        if device.chain().as_deref() != Some(&rival.chain) {
            continue;
        }
        cast.stage.record.count("stray: took a rival branch");
        if dice.one_in(2) {
            let _ = timeout(seconds(1), come_back(&cast, group, &device)).await;
        }
        let stranded = &mut adversary.memory.lock().rivals.stranded;
        stranded.insert(0, (group, device));
        stranded.truncate(STRANDED_MAX);
    }
}

/// Joins by a new link. Being told of the two branches once is no failure.
async fn come_back(cast: &Cast, group: usize, device: &Group) -> Result<(), Error> {
    let guild = &cast.groups[group];
    let maker = &guild.handles[0];
    let link = cast.stage.vet(maker, maker.link(guild.link.invites.clone()).await)?;
    let mut joined = device.join(&link, &NO_TAIL).await.map(drop);
    if let Err(Error::Forked(evidence)) = &joined
        && evidence.check().is_ok()
        && cast.stage.is_dishonest(evidence.chain().current().server)
    {
        joined = device.join(&link, &NO_TAIL).await.map(drop);
    }
    // A source that shows her the rival again may well be why a join fails.
    let _ = cast.stage.vet(device, Ok(()));
    joined
}

/// Once the lies are over, a new link brings back every device that took a rival branch.
pub async fn settle(cast: &Cast) -> Result<(), (Rule, String)> {
    let stranded = std::mem::take(&mut cast.adversary.memory.lock().rivals.stranded);
    for (group, device) in stranded {
        let failed =
            |error| (Rule::Live, format!("a new link leaves a member on a rival: {error}"));
        come_back(cast, group, &device).await.map_err(failed)?;
        cast.stage.record.count("stray: came back by a new link");
    }
    Ok(())
}
