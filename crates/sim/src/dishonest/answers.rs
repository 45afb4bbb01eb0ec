//! Stands before a dishonest server's replica, and tampers with what it answers.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::{Frames, Handler, Incoming, Response, Route};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{
    Ask, Frame, Operation, PublicKey, Request, Signed, Slot, Statement, decode_message,
};
use guildhall_server::peers::PeerRequest;

use super::leaks::Arrival;
use super::memory::users_request;
use super::{Liar, Move, Role, copies, forgery, trunks};

const BLIND: &[Move] = {
    use Move::*;
    &[
        AlterFrame,
        AlterFrame,
        AlterField,
        AlterField,
        DropFrame,
        DelayFrame,
        RepeatFrame,
        SwapFrames,
        ReplayFrame,
        EndAnswer,
    ]
};

pub struct Front {
    pub liar: Liar,
    pub real: Arc<dyn Handler>,
}

/// One answer on its way out.
struct Answer {
    liar: Liar,
    role: Role,
    /// The server that asked, if it was one.
    caller: Option<PublicKey>,
    ask: Option<Ask>,
    /// The tenure that was asked, until the answer's first frame has passed.
    tenure: Option<u32>,
    /// The same for good, or 0. The caller has verified the chain that far.
    asked: u32,
    /// The request, if it is part of a handoff.
    handoff: Option<PeerRequest>,
    real: Frames,
    ready: VecDeque<Bytes>,
    /// Goes out after the next frame.
    swapped: Option<Bytes>,
    /// Set once a frame on a trunk has been tampered with. An authority can deny service, so the
    /// trunk ends when the lies do. A user's answer goes on, and their client must notice what it lacks.
    is_spoiled: bool,
}

impl Handler for Front {
    fn handle(self: Arc<Self>, mut incoming: Incoming) -> Response {
        let (liar, Incoming { caller, route, body, .. }) = (self.liar.clone(), incoming.clone());
        if route.is_internal() {
            return self.real.clone().handle(incoming);
        }
        let caller = caller.map(PublicKey);
        let (request, named) = users_request(route, &body).unzip();
        let (named, handoff) = (named.flatten(), copies::request(route, &body));
        if caller.is_none_or(|caller| !liar.stage().is_dishonest(caller)) {
            let mut memory = liar.memory();
            let arrival = Arrival::request(liar.server, &body, caller.and(named), &handoff);
            memory.arrivals.push(arrival);
            memory.requests.push((route, body.clone()));
            request.iter().for_each(|request| memory.keep_request(request));
            memory.groups.extend(handoff.as_ref().and_then(copies::group));
        }
        // The real server would take its own false statement as a sign of lost commits, and stop.
        if let Some(Request::Witness { statement: Some(shown), .. }) = &request
            && liar.memory().perjuries.contains(shown)
        {
            return stream::iter([Frame::Done.to_bytes()]).boxed();
        }
        if let Some(lie) = request.as_ref().and_then(|request| liar.answer_with_rival(request)) {
            return stream::iter([lie.to_bytes()]).boxed();
        }
        let ask = request.as_ref().and_then(|request| Some(request.ask()?.value.clone()));
        if let Some(lie) = ask.as_ref().and_then(|ask| liar.rebuilt_answer(ask)) {
            return stream::iter([lie.to_bytes()]).boxed();
        }
        // Some answers stay thin, for the lies that need not understand them.
        let whole = trunks::with_nothing_held(route, &body);
        if let Some(body) = whole.filter(|_| !liar.stage().dice.one_in(3)) {
            incoming.body = body;
        }
        let role = match named {
            Some((group, tenure)) => liar.role(group, tenure),
            None if route == Route::Trunk => Role::Authority,
            None => Role::Home,
        };
        let answer = Answer {
            role: handoff.as_ref().map_or(role, copies::role_of_receiver),
            liar: liar.clone(),
            tenure: named.map(|(_, tenure)| tenure),
            asked: named.map_or(0, |(_, tenure)| tenure),
            caller,
            ask,
            handoff,
            real: Frames::new(self.real.clone().handle(incoming).map(Ok).boxed(), FRAME_BYTES_MAX),
            ready: VecDeque::new(),
            swapped: None,
            is_spoiled: false,
        };
        let frames =
            stream::unfold(answer, async |mut answer| Some((answer.next().await?, answer)));
        match request.filter(|_| caller.is_none()) {
            Some(request) => liar.stall(&request, role, frames.boxed()),
            None => frames.boxed(),
        }
    }
}

impl Answer {
    async fn next(&mut self) -> Option<Bytes> {
        while self.ready.is_empty() {
            let bytes = tokio::select! {
                biased;
                () = self.liar.stage().until_lies_end(), if self.is_spoiled => return None,
                next = self.real.next_prefixed() => next.ok()??,
            };
            let (frame, swapped) = (decode_message::<Frame>(&bytes[4..]).ok(), self.swapped.take());
            self.liar.memory().frames.push(bytes.clone());
            frame.iter().for_each(|frame| self.liar.memory().keep_frame(self.ask.as_ref(), frame));
            let informed = frame.and_then(|frame| self.inform(frame));
            let informed = informed.or_else(|| {
                let (made, lie) = self.liar.answer_as_target(self.handoff.as_ref()?, &bytes)?;
                Some((made, vec![lie]))
            });
            let informed = informed.or_else(|| {
                let (made, role, lie) = self.liar.false_flush(&bytes)?;
                self.role = role;
                Some((made, vec![lie]))
            });
            match (informed, self.liar.draws(BLIND)) {
                (Some((made, lies)), _) => self.send(made, lies),
                (None, Some(made)) => self.tamper(made, bytes).await?,
                (None, None) => self.ready.push_back(bytes),
            }
            self.ready.extend(swapped);
        }
        self.ready.pop_front()
    }

    fn send(&mut self, made: Move, lies: Vec<Bytes>) {
        self.liar.count(made, self.role);
        let mut suspects = self.liar.stage().suspects.lock();
        suspects.misled.extend(self.caller.filter(|_| self.handoff.is_none()));
        lies.iter().for_each(|lie| suspects.spill(lie));
        self.ready.extend(lies);
        self.is_spoiled |= self.caller.is_some() && made != Move::HideHandoff;
    }

    /// Makes a blind move. `None` ends the answer.
    async fn tamper(&mut self, made: Move, frame: Bytes) -> Option<()> {
        let liar = self.liar.clone();
        let dice = &liar.stage().dice;
        let mut lies = match made {
            Move::AlterFrame => vec![forgery::mutated_frame(dice, &frame)],
            Move::AlterField => match liar.frame_with_other_field(&frame) {
                Some(lie) => vec![lie],
                None => return Box::pin(self.tamper(Move::AlterFrame, frame)).await,
            },
            Move::ReplayFrame => vec![dice.pick(&liar.memory().frames)],
            _ => Vec::new(),
        };
        lies.retain(|lie| {
            self.handoff.iter().all(|request| !copies::answer_strands(request, &frame, lie))
        });
        match made {
            Move::RepeatFrame => lies = vec![frame; 2],
            Move::SwapFrames => self.swapped = Some(frame),
            Move::DelayFrame => {
                dice.pause(0..3000).await;
                lies.push(frame);
            }
            _ => {}
        }
        self.send(made, lies);
        (made != Move::EndAnswer).then_some(())
    }

    /// The move that `frame` is an opening for, and what goes out in its place.
    fn inform(&mut self, frame: Frame) -> Option<(Move, Vec<Bytes>)> {
        let (made, lies) = self
            .sign_falsely(&frame)
            .or_else(|| self.purge_by_puppet(&frame))
            .or_else(|| self.falsify(&frame).map(|(made, lie)| (made, vec![lie])))?;
        Some((made, lies.iter().map(Frame::to_bytes).collect()))
    }

    /// Every client must reject this too, although the tenure has signed it.
    fn purge_by_puppet(&self, frame: &Frame) -> Option<(Move, Vec<Frame>)> {
        let has_tail =
            |ask: &Ask| matches!(&ask.operation, Operation::Open(it) if it.tail.is_some());
        let Frame::Snapshot { statement, .. } = frame else { return None };
        let is_direct = self.caller.is_none() && self.ask.as_ref().is_some_and(has_tail);
        let key = self.liar.memory().tenure_key(statement.value.group, statement.value.tenure)?;
        (is_direct && self.liar.tries(Move::PuppetPurge)).then_some(())?;
        let tail = forgery::puppets_purge(&self.liar.stage().dice, frame, &key)?;
        Some((Move::PuppetPurge, vec![frame.clone(), Frame::Tail(tail)]))
    }

    /// Lies that every client must reject.
    fn falsify(&self, frame: &Frame) -> Option<(Move, Frame)> {
        let (liar, dice) = (&self.liar, &self.liar.stage().dice);
        if liar.tries(Move::RestorePurgedText)
            && let Some(lie) = forgery::with_slots(frame, |_, _, slot| {
                let &Slot::Withheld { time, entry, .. } = slot else { return None };
                let entry = liar.memory().texts.get(&entry)?.clone();
                Some(Slot::Full { time, entry, changes: Vec::new() })
            })
        {
            return Some((Move::RestorePurgedText, lie));
        }
        let is_read =
            self.ask.as_ref().is_some_and(|ask| matches!(ask.operation, Operation::Read(_)));
        if is_read && self.caller.is_some() && liar.tries(Move::PoisonPage) {
            return Some((Move::PoisonPage, forgery::with_slots(frame, forgery::other_text)?));
        }
        if let Some(lie) = forgery::without_warrants(frame)
            && liar.tries(Move::DropWarrant)
        {
            return Some((Move::DropWarrant, lie));
        }
        let key = |signed: &Signed<Statement>| {
            liar.memory().tenure_key(signed.value.group, signed.value.tenure)
        };
        if let Some(lie) = forgery::skipping_message(frame, frame.statement().and_then(key))
            && liar.tries(Move::SkipMessage)
        {
            return Some((Move::SkipMessage, lie));
        }
        let choices = [Move::CensorMessage, Move::ShortenChain, Move::SignForLaterTenure];
        let made = liar.draws(&choices)?;
        let lie = match (made, frame) {
            (Move::CensorMessage, _) => {
                let purge = dice.within(0..200);
                forgery::with_slots(frame, |group, stream, slot| {
                    slot.withheld(group, stream, purge).or_else(|| slot.stripped(purge))
                })
            }
            (Move::ShortenChain, Frame::Chain(part)) => {
                let mut part = part.clone();
                part.records.pop().map(|_| Frame::Chain(part))
            }
            (Move::ShortenChain, _) => None,
            _ => forgery::signed_by_earlier(dice, (frame, self.asked), |group, tenure| {
                liar.memory().key_before(group, tenure)
            }),
        };
        Some((made, lie?))
    }

    /// Lies under the key of the tenure that was asked. They go to the dupe, and to a home that
    /// passes on a forged open.
    fn sign_falsely(&mut self, frame: &Frame) -> Option<(Move, Vec<Frame>)> {
        let tenure = self.tenure.take_if(|_| !matches!(frame, Frame::Status(_)))?;
        let ask = self.ask.clone().filter(|ask| matches!(ask.operation, Operation::Open(_)))?;
        let liar = &self.liar;
        let made = match frame {
            _ if liar.memory().forged_nonces.contains(&ask.nonce) => Move::ForgeOpen,
            _ if !liar.adversary.is_gullible(&ask) => return None,
            Frame::Snapshot { .. } if liar.tries(Move::SignFork) => Move::SignFork,
            Frame::Chain(_) if liar.tries(Move::SignAfterRelease) => Move::SignAfterRelease,
            _ => return None,
        };
        let mut memory = liar.memory();
        let key = memory.tenure_key(ask.group, tenure)?;
        let earlier = memory.snapshots.get(&(ask.group, tenure, ask.user))?.clone();
        let mut lies = vec![forgery::answering(&ask, earlier, &key)?];
        if made != Move::ForgeOpen {
            let tail = forgery::continuation(&liar.stage().dice, &lies[0], &key)?;
            memory.perjuries.push(tail.statement.clone());
            lies.push(Frame::Tail(tail));
            self.real = Frames::new(stream::pending().boxed(), 0);
        }
        Some((made, lies))
    }
}
