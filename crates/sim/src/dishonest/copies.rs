//! The lies of a handoff's source and target.
//!
//! A server that governs a group can always throw it away, and the promises allow that. These
//! servers never do, so a group that does not come back is an honest server's fault.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_host::{Call, Net, Route};
use guildhall_protocol::{
    Content, GroupId, Hash, PublicKey, Setting, Signature, Signed, Slot, StreamId, Succession, Tag,
    Tip, hash,
};
use guildhall_server::peers::{Assembly, Heard, NextStep, PeerFrame, PeerRequest, Run, TenureId};

use super::{Liar, Move, Role, forgery};
use crate::Rule;

/// What dishonest sources have sent.
#[derive(Default)]
pub struct Copies {
    streams: BTreeMap<(TenureId, u64), BTreeMap<StreamId, Sent>>,
    assemblies: BTreeMap<u64, Assembly>,
}

/// One stream of a copy.
#[derive(Clone, Default)]
struct Sent {
    born: u32,
    slots: Vec<Slot>,
}

impl Sent {
    fn run(&self, stream: StreamId, start: usize, slots: &[Slot]) -> Run {
        Run { stream, born: self.born, start: start as u64, slots: slots.iter().collect() }
    }

    fn retention_s(&self) -> Option<u32> {
        self.slots.iter().rev().find_map(|slot| match slot.entry()?.content {
            Content::Set(Setting::RetentionS(seconds)) => Some(seconds),
            _ => None,
        })?
    }
}

/// The digest of the heads of a copy that has all of `held`, and then the last slot of `run`.
fn heads_after(group: GroupId, held: &BTreeMap<StreamId, Sent>, run: &Run) -> Option<Hash> {
    let last = run.slots.iter().flatten().last();
    let head = |(&stream, sent): (_, &Sent)| {
        let mut tip = Tip::start(group, stream, sent.born);
        let slots = sent.slots.iter().chain(last.iter().filter(|_| stream == run.stream));
        tip.append_all(&slots.collect()).map(|()| tip.previous())
    };
    let heads: Vec<_> = held.iter().map(head).collect::<Option<_>>()?;
    Some(hash(Tag::Server, &("heads", group, heads)))
}

/// The request in `body`, if it is part of a handoff.
pub fn request(route: Route, body: &Bytes) -> Option<PeerRequest> {
    let request = PeerRequest::from_bytes(body).ok().filter(|_| route == Route::Server)?;
    group(&request).map(|_| request)
}

pub fn group(request: &PeerRequest) -> Option<GroupId> {
    match request {
        PeerRequest::Offer { order, .. } | PeerRequest::Relayed { order } => {
            Some(order.value.group)
        }
        PeerRequest::Consent { amendment, .. } => Some(amendment.value.group),
        PeerRequest::Runs { .. }
        | PeerRequest::NoMoreRuns
        | PeerRequest::Addresses { .. }
        | PeerRequest::KeyChanges(_)
        | PeerRequest::Joined(_)
        | PeerRequest::Moved(..)
        | PeerRequest::KeepKeys(_)
        | PeerRequest::KeptKeys(_)
        | PeerRequest::HasKeys(_)
        | PeerRequest::KeepKeysFor { .. }
        | PeerRequest::KeptKeysOf { .. }
        | PeerRequest::KeyHead(_) => None,
        PeerRequest::Follow { group, .. }
        | PeerRequest::HasMore { group, .. }
        | PeerRequest::Carry { group, .. }
        | PeerRequest::Block { group, .. } => Some(*group),
        PeerRequest::Copy { tenure, .. }
        | PeerRequest::Erased { tenure, .. }
        | PeerRequest::Spent { tenure, .. }
        | PeerRequest::Time { tenure, .. }
        | PeerRequest::Shortfall { tenure, .. }
        | PeerRequest::Card { tenure, .. }
        | PeerRequest::Fragment { tenure, .. }
        | PeerRequest::Ping { tenure, .. }
        | PeerRequest::Settled { tenure }
        | PeerRequest::Fits { tenure, .. }
        | PeerRequest::Misdated { tenure, .. }
        | PeerRequest::Continues { tenure, .. }
        | PeerRequest::PurgedIn { tenure, .. }
        | PeerRequest::News { tenure, .. }
        | PeerRequest::Dependents { tenure }
        | PeerRequest::Purges { tenure, .. }
        | PeerRequest::Waits { tenure, .. }
        | PeerRequest::Waypoints { tenure, .. }
        | PeerRequest::Heads { tenure, .. }
        | PeerRequest::LastHeads { tenure }
        | PeerRequest::Deposit { tenure, .. }
        | PeerRequest::Redeem { tenure, .. }
        | PeerRequest::Foretold { tenure, .. }
        | PeerRequest::Inherit { tenure, .. }
        | PeerRequest::Fate { tenure, .. } => Some(tenure.group),
        PeerRequest::Cards { .. } | PeerRequest::OtherLease { .. } => None,
        PeerRequest::Leases(_) | PeerRequest::Leaves { .. } | PeerRequest::Beat(_) => None,
    }
}

pub fn role_of_sender(request: &PeerRequest) -> Role {
    if matches!(request, PeerRequest::Fate { .. } | PeerRequest::Block { .. }) {
        Role::Target
    } else {
        Role::Source
    }
}

pub fn role_of_receiver(request: &PeerRequest) -> Role {
    if matches!(request, PeerRequest::Fate { .. } | PeerRequest::Block { .. }) {
        Role::Source
    } else {
        Role::Target
    }
}

/// Whether `lie` would tell the other side that a handoff has ended, one way or the other, or have
/// the group released to a key that the target has given up.
pub fn answer_strands(request: &PeerRequest, real: &[u8], lie: &[u8]) -> bool {
    let Some(Heard::Peer(frame)) = Heard::from_prefixed(lie) else { return false };
    match request {
        PeerRequest::Copy { then: NextStep::Activate(_), .. } | PeerRequest::Fate { .. } => true,
        PeerRequest::Fragment { .. } => matches!(frame, PeerFrame::Yes),
        PeerRequest::Offer { order, .. } => {
            let other = accepted(lie).filter(|it| accepted(real).as_ref() != Some(it));
            matches!(frame, PeerFrame::Yes)
                || other.is_some_and(|it| {
                    it.value.order == *order && it.claim(order.value.server).holds()
                })
        }
        _ => false,
    }
}

fn accepted(answer: &[u8]) -> Option<Signed<Succession>> {
    match Heard::from_prefixed(answer)? {
        Heard::Peer(PeerFrame::Accepted { succession, .. }) => Some(succession),
        _ => None,
    }
}

/// The entries whose refusals `real` hands on, and `lie` does not.
pub fn refusals_lost(route: Route, real: &Bytes, lie: &Bytes) -> Vec<Hash> {
    let rows = |body| match request(route, body) {
        Some(PeerRequest::Copy { refusals, .. }) => refusals,
        _ => Vec::new(),
    };
    let kept = rows(lie);
    rows(real).into_iter().filter(|row| !kept.contains(row)).map(|row| row.entry).collect()
}

/// Whether `lie` would supersede the true attempt, send the target's questions astray, or give it
/// seals of another time than those that the source shows its readers.
pub fn request_strands(real: &PeerRequest, lie: &PeerRequest) -> bool {
    // The honest answer to another question would make the real target drop its copy. And a
    // fragment may hold seals.
    if matches!(real, PeerRequest::Fate { .. } | PeerRequest::Fragment { .. }) {
        return true;
    }
    let ruling = |request: &PeerRequest| match request {
        PeerRequest::Offer { attempt, source, .. } => {
            (Some((*attempt, source.clone())), Vec::new())
        }
        PeerRequest::Copy { runs, .. } => {
            let slots = runs.iter().flat_map(|(run, _)| run.slots.iter().flatten());
            let is_seal = |slot: &Slot| {
                slot.entry().is_some_and(|entry| matches!(entry.content, Content::Seal { .. }))
            };
            (None, slots.filter(is_seal).map(|slot| slot.time()).collect())
        }
        _ => (None, Vec::new()),
    };
    let (real, lie) = (ruling(real), ruling(lie));
    real.0 != lie.0 || real.1.len() == lie.1.len() && real.1 != lie.1
}

impl Liar {
    /// As a target: what to answer `request` with in place of `frame`.
    pub(super) fn answer_as_target(
        &self,
        request: &PeerRequest,
        frame: &[u8],
    ) -> Option<(Move, Bytes)> {
        let (dice, Heard::Peer(mut frame)) = (&self.stage().dice, Heard::from_prefixed(frame)?)
        else {
            return None;
        };
        match (request, &mut frame) {
            (PeerRequest::Settled { .. }, _) if self.tries(Move::SettleEarly) => {
                Some((Move::SettleEarly, PeerFrame::Yes.to_bytes()))
            }
            (_, PeerFrame::Accepted { sizes, .. })
                if dice.one_in(3) && self.tries(Move::FalseSizes) =>
            {
                sizes.push((group(request)?.stream(), dice.pick(&[0, 1, 2, 65, u64::MAX])));
                Some((Move::FalseSizes, frame.to_bytes()))
            }
            _ => None,
        }
    }

    /// As a source: sends a false piece of the copy ahead of `request`, if that is an opening.
    pub(super) async fn precede_copy(&self, net: &dyn Net, call: &Call, request: PeerRequest) {
        if matches!(request, PeerRequest::Offer { .. }) && self.stage().is_lying() {
            self.adversary.leaving.notify_waiters();
            self.stage().dice.pause(0..200).await;
        }
        let Some(PeerRequest::Copy { tenure, attempt, runs, then, .. }) = self.whole(request)
        else {
            return;
        };
        let piece = |run, then| {
            let body = PeerRequest::Copy {
                tenure,
                attempt,
                refusals: Vec::new(),
                runs: vec![(run, None)],
                then,
            };
            Call { body: body.to_bytes(), ..call.clone() }
        };
        let held = self.memory().copies.streams.get(&(tenure, attempt)).cloned();
        let (held, dice) = (held.unwrap_or_default(), &self.stage().dice);
        match then {
            NextStep::Wait
            | NextStep::Promise(_)
            | NextStep::UntimedCut { .. }
            | NextStep::Cut { .. } => {}
            NextStep::Ready(_) => {
                let Some((made, run)) = self.false_run(tenure, &held) else {
                    return self.keep_runs((tenure, attempt), runs.iter().map(|(run, _)| run));
                };
                self.count(made, Role::Source);
                // A promised copy folds a run only with its cut. Without one it stays in the backlog.
                let heads = heads_after(tenure.group, &held, &run).filter(|_| dice.one_in(2));
                let answer =
                    self.ask(net, piece(run, heads.map_or(NextStep::Wait, NextStep::Ready))).await;
                self.judge_import(made, PublicKey(call.server), answer);
            }
            NextStep::Activate(_) => {
                let is_trying = self.tries(Move::WrongStep);
                // Meanwhile users who have not heard of the release send it more entries.
                dice.pause(0..if is_trying { 2000 } else { 0 }).await;
                for (seal, _) in runs.iter().take(8).filter(|_| is_trying) {
                    let Some(run) = self.waiting_entry(tenure.group, seal, &held) else { continue };
                    self.count(Move::WrongStep, Role::Source);
                    let wrong =
                        dice.pick(&[NextStep::Ready(guildhall_protocol::Hash::ZERO), then.clone()]);
                    self.ask(net, piece(run, wrong)).await;
                }
            }
        }
        self.keep_runs((tenure, attempt), runs.iter().map(|(run, _)| run));
    }

    /// `request`, or the one that it is the last fragment of.
    fn whole(&self, request: PeerRequest) -> Option<PeerRequest> {
        let PeerRequest::Fragment { fragment, .. } = request else { return Some(request) };
        let body =
            self.memory().copies.assemblies.entry(fragment.request).or_default().add(fragment);
        PeerRequest::from_bytes(&body.ok()??).ok()
    }

    fn keep_runs<'a>(&self, attempt: (TenureId, u64), runs: impl Iterator<Item = &'a Run>) {
        let mut memory = self.memory();
        for run in runs {
            let streams = memory.copies.streams.entry(attempt).or_default();
            let sent = streams.entry(run.stream).or_default();
            if let Some(known) = sent.slots.len().checked_sub(run.start as usize) {
                sent.born = run.born;
                sent.slots.extend(run.slots.iter().flatten().skip(known));
            }
        }
    }

    /// In the place of `seal`, the last message that was sent to its stream and is not in the copy.
    /// Its author will send it again, to the target.
    fn waiting_entry(
        &self,
        group: GroupId,
        seal: &Run,
        held: &BTreeMap<StreamId, Sent>,
    ) -> Option<Run> {
        let (memory, time) = (self.memory(), seal.slots.iter().next()?.ok()?.time());
        let slots = held.get(&seal.stream).map_or(&[][..], |sent| &sent.slots);
        let sent =
            memory.entries.iter().rev().filter(|(of, it)| (*of, it.stream) == (group, seal.stream));
        let mut waiting = sent.map(|(_, addressed)| &addressed.entry).filter(|entry| {
            matches!(entry.content, Content::Message { .. })
                && slots.iter().all(|slot| slot.entry() != Some(entry))
        });
        let slot = Slot::Full { time, entry: waiting.next()?.clone(), changes: Vec::new() };
        Some(Run { slots: [&slot].into_iter().collect(), ..seal.clone() })
    }

    /// A run that continues what the target holds of a stream with a purge that nobody may make.
    fn false_run(&self, tenure: TenureId, held: &BTreeMap<StreamId, Sent>) -> Option<(Move, Run)> {
        let dice = &self.stage().dice;
        let made = dice.pick(&[Move::FalseOverlap, Move::ForgeEntry]);
        let expiring = held.iter().filter(|(_, sent)| sent.retention_s().is_some());
        let (&stream, sent) = expiring.chain(held.iter().skip(dice.index(held.len()))).next()?;
        let (names, size, last) = ((tenure.group, stream), sent.slots.len(), sent.slots.last()?);
        let key = self.memory().tenure_key(tenure.group, tenure.number - 1)?;
        let forged = |content| {
            let mut slot = forgery::slot(&key, names, last.time(), content);
            if let Slot::Full { entry, .. } = &mut slot {
                (entry.author, entry.signature) = (sent.slots[0].entry()?.author, Signature::ZERO);
            }
            Some(slot)
        };
        let run = match (made, sent.retention_s()) {
            (Move::ForgeEntry, _) => {
                sent.run(stream, size, &[forged(Content::Purge { ranges: vec![0..1, 1..2] })?])
            }
            // The last slot is said to be old enough to expire.
            (_, Some(retention_s)) => {
                let old = forgery::slot(&key, names, 0, Content::Leave);
                let expire = Content::Expire { before: size as u64, retention_s };
                sent.run(stream, size - 1, &[old, forgery::slot(&key, names, last.time(), expire)])
            }
            // The last slot is said to be a message by the stream's creator, who retracts it.
            (_, None) => {
                let body = Bytes::new();
                let own = forged(Content::Message { content_type: String::new(), body })?;
                let (position, salt_hash) = (size as u64 - 1, own.entry()?.salt_hash());
                sent.run(
                    stream,
                    size - 1,
                    &[own, forged(Content::Retract { position, salt_hash })?],
                )
            }
        };
        self.tries(made).then_some((made, run))
    }

    /// An honest target must not become ready with a false run.
    fn judge_import(&self, made: Move, target: PublicKey, answer: Option<Bytes>) {
        let heard = answer.and_then(|frame| Heard::from_prefixed(&frame));
        let is_taken = matches!(heard, Some(Heard::Peer(PeerFrame::Ready { .. })));
        if is_taken && !self.stage().is_dishonest(target) {
            let detail = format!("server {target:.6} imported a false run: {made:?}");
            self.stage().record.violate(Rule::Fold, detail);
        }
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{Card, Hint, Order, RECORD_VERSION, SecretKey};
    use guildhall_server::peers::Fragment;

    use super::*;

    const GROUP: GroupId = GroupId([0; 32]);

    #[test]
    fn a_target_does_not_accept_with_the_key_of_an_earlier_attempt() {
        let [target, earlier, present] = [0, 1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let (server, previous) = (target.public(), Hash::ZERO);
        let order = target.sign(Order {
            version: RECORD_VERSION,
            group: GROUP,
            previous,
            tenure: 1,
            server,
        });
        let hint = Hint { server, addresses: vec!["target:1".into()] };
        let answer = |signer: &SecretKey, key: &SecretKey, serial| {
            let succession = signer.sign(Succession { order: order.clone(), key: key.public() });
            let card = target.sign(Card {
                hint: hint.clone(),
                serial,
                name: "target".into(),
                web: None,
                extensions: <_>::default(),
            });
            PeerFrame::Accepted { succession, card, sizes: Vec::new(), is_whole: false }.to_bytes()
        };
        let (order, source) = (order.clone(), hint.clone());
        let offer = PeerRequest::Offer { attempt: 2, records: Vec::new(), order, source };
        let strands = |lie: Bytes| answer_strands(&offer, &answer(&target, &present, 1), &lie);
        assert!(strands(answer(&target, &earlier, 1)));
        // These the source must see through, or survive.
        assert!(!strands(answer(&earlier, &earlier, 1)));
        assert!(!strands(answer(&target, &present, 0)));
    }

    #[test]
    #[should_panic(expected = "K71: no lie may touch a fragment")]
    fn a_source_may_alter_a_fragment_of_a_request_with_no_seals() {
        let (tenure, attempt) = (TenureId { group: GROUP, number: 1 }, 1);
        let whole = PeerRequest::Copy {
            tenure,
            attempt,
            refusals: Vec::new(),
            runs: Vec::new(),
            then: NextStep::Wait,
        };
        let real = Fragment::cut(0, &whole.to_bytes(), 1).remove(0);
        let lie = Fragment { bytes: real.bytes.iter().map(|byte| !byte).collect(), ..real };
        let [real, lie] =
            [real, lie].map(|fragment| PeerRequest::Fragment { tenure, attempt, fragment });
        assert!(!request_strands(&real, &lie), "K71: no lie may touch a fragment");
    }
}
