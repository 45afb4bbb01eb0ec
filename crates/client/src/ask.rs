//! Signed requests, and what their answers have in common.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::verify::{Lie, VerifiedSnapshot, Verifier};
use guildhall_protocol::{
    Addressed, Ask, Chain, Evidence, Frame, Head, Open, Operation, PublicKey, Refusal, Request,
    Signed, Statement, StreamId, StreamSnapshot, Time, Verdict,
};

use crate::exchange::{Manner, Question, Setback};
use crate::heads::{SignedHead, fork};
use crate::{Error, Fault, Group};

/// How long a request or an entry stays good. The authority allows 300 s, so a guess at its time
/// may be two minutes slow or three fast.
pub(crate) const LIFETIME_S: Time = 120;
/// Corrections of the time that one request takes.
const CORRECTIONS_MAX: u32 = 3;
/// Statements shown at once to an authority that has lost them.
const WITNESSES_MAX: usize = 8;

/// Signs one question's asks, and counts the authority's corrections of them.
#[derive(Default)]
pub(crate) struct Asker {
    corrections: u32,
}

impl Asker {
    pub fn sign(
        &self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
        operation: Operation,
    ) -> (Bytes, Ask) {
        sign(group, tenure, via, group.guess_time().saturating_add(LIFETIME_S), operation)
    }

    /// What to make of a frame that is not the kind that `ask` hoped for.
    pub fn other(&mut self, group: &Group, verifier: Verifier, ask: &Ask, frame: Frame) -> Setback {
        match verdict(group, verifier, ask, frame) {
            Ok(Verdict::Refused(refusal)) => self.refused(ask, refusal),
            Ok(Verdict::Handoff(outcome)) => Error::HandoffFailed(outcome).into(),
            Ok(_) => Lie::Shape.into(),
            Err(fault) => Setback::Fault(fault),
        }
    }

    pub fn refused(&mut self, ask: &Ask, refusal: Refusal) -> Setback {
        match refusal {
            Refusal::WrongHome if ask.via.is_some() => Setback::Fault(Fault::WrongHome),
            _ if is_about_time(refusal) && self.corrections < CORRECTIONS_MAX => {
                self.corrections += 1;
                Setback::Again
            }
            _ => Error::from(refusal).into(),
        }
    }
}

pub(crate) fn is_about_time(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::DeadlinePassed | Refusal::DeadlineTooFar)
}

fn sign(
    group: &Group,
    tenure: u32,
    via: Option<PublicKey>,
    expires: Time,
    operation: Operation,
) -> (Bytes, Ask) {
    let client = group.client();
    let (user, nonce) = (client.user(), client.random().bytes());
    let ask = Ask { group: group.id(), tenure, user, via, nonce, expires, operation };
    let request = Request::Ask(client.key().sign(ask));
    let body = request.to_bytes();
    let Request::Ask(signed) = request else { unreachable!("it was made as an ask") };
    (body, signed.value)
}

/// The fault in a frame of the wrong kind. A chain that got this far brought no later tenure.
pub(crate) fn unexpected(frame: &Frame) -> Fault {
    if matches!(frame, Frame::Chain(_)) { Fault::Behind } else { Lie::Shape.into() }
}

fn verdict(group: &Group, verifier: Verifier, ask: &Ask, frame: Frame) -> Result<Verdict, Fault> {
    let Frame::Verdicts(signed) = frame else { return Err(unexpected(&frame)) };
    let (verdict, time) = verifier.verdict(ask, &signed)?;
    group.knowledge().set_time(time);
    Ok(verdict)
}

/// A request that has already expired: its refusal is the cheapest signed time there is.
struct TimeProbe;

impl Question for TimeProbe {
    type Sent = Ask;
    type Answer = ();

    fn manner(&self) -> Manner {
        Manner::Live
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Bytes, Ask), Error> {
        Ok(sign(group, tenure, via, 0, Operation::Open(Open::default())))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<(), Setback> {
        verdict(group, verifier, &ask, frame).map(drop).map_err(Setback::Fault)
    }
}

impl Group {
    /// The authority's time. It is asked unless it signed one lately.
    pub async fn time(&self) -> Result<Time, Error> {
        let fresh = self.knowledge().fresh_time();
        match fresh {
            Some(time) => Ok(time),
            None => self.probe().await,
        }
    }

    /// Gets the authority's signed time, which shows that it is serving.
    pub(crate) async fn probe(&self) -> Result<Time, Error> {
        self.exchange(&mut TimeProbe).await?;
        Ok(self.guess_time())
    }
}

/// What a snapshot must not fall behind: the heads verified before it was asked for.
#[derive(Default)]
pub(crate) struct Anchors {
    /// In the order of their streams' ids.
    pub proven: Vec<SignedHead>,
    receipts: Vec<SignedHead>,
}

impl Anchors {
    /// Those of one stream, or of all.
    pub fn of(group: &Group, stream: Option<StreamId>) -> Self {
        let streams = stream.unwrap_or(StreamId::ZERO)..=stream.unwrap_or(StreamId([0xff; 32]));
        let heads = &group.knowledge().heads;
        let [proven, receipts] = [&heads.proven, &heads.receipts]
            .map(|heads| heads.range(streams.clone()).map(|(_, head)| head.clone()).collect());
        Self { proven, receipts }
    }

    fn all(&self) -> impl Iterator<Item = &SignedHead> {
        self.proven.iter().chain(&self.receipts)
    }

    /// Those that lie beyond the head which `statement` gives their stream.
    fn beyond<'a>(&'a self, statement: &'a Statement) -> impl Iterator<Item = &'a SignedHead> {
        self.all().filter(|SignedHead { head: old, .. }| {
            let earlier = |head: &Head| head.stream == old.stream && head.position < old.position;
            statement.heads.iter().any(earlier)
        })
    }

    /// Verifies a snapshot, and keeps its heads.
    pub fn check(
        &self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: &Ask,
        statement: Signed<Statement>,
        parts: &[StreamSnapshot],
    ) -> Result<VerifiedSnapshot, Setback> {
        let known: Vec<Head> = self.proven.iter().map(|anchor| anchor.head).collect();
        let kept = Arc::new(statement.clone());
        let snapshot = match verifier.snapshot(ask, &known, statement, parts) {
            Ok(_) if !self.receipts.is_empty() && self.beyond(&kept.value).next().is_some() => {
                Err(Lie::Rollback)
            }
            checked => checked,
        };
        let snapshot = snapshot.map_err(|lie| match lie {
            Lie::Rollback | Lie::Fork => self.accuse(group, verifier.chain, lie, &kept, parts),
            lie => lie.into(),
        })?;
        let knowledge = &mut *group.knowledge();
        knowledge.set_time(snapshot.time());
        for &head in &kept.value.heads {
            knowledge.heads.prove(verifier.chain, SignedHead { head, statement: kept.clone() })?;
        }
        // Only an open lists all of the user's streams, and so shows which they have left.
        if matches!(ask.operation, Operation::Open(_)) {
            let left = self.all().filter(|old| snapshot.stream(old.head.stream).is_none());
            left.for_each(|old| knowledge.heads.forget(old.head.stream));
        }
        Ok(snapshot)
    }

    /// Makes the most of a signed snapshot that does not continue what was verified.
    fn accuse(
        &self,
        group: &Group,
        chain: &Chain,
        lie: Lie,
        statement: &Signed<Statement>,
        parts: &[StreamSnapshot],
    ) -> Setback {
        for old in self.all() {
            let Head { stream, position, .. } = old.head;
            let Some(part) = parts.iter().find(|part| part.header.stream == stream) else {
                continue;
            };
            if let Some(evidence) = beyond_seal(chain, old, part) {
                // The seal outranks the head, so the next snapshot is accepted from there.
                let mut knowledge = group.knowledge();
                knowledge.heads.forget(stream);
                knowledge.cursors.remove(&stream);
                return Error::Forked(Box::new(evidence)).into();
            }
            let rival = part.header.position == position && part.header.id() != old.head.id;
            let evidence = rival.then(|| fork(chain, old, statement));
            if let Some(evidence) = evidence.filter(|evidence| evidence.check().is_ok()) {
                return Error::Forked(Box::new(evidence)).into();
            }
        }
        let lost = self.beyond(&statement.value).chain(self.all().filter(|_| lie == Lie::Fork));
        let mut statements: Vec<_> = lost.map(|old| old.statement.clone()).collect();
        statements.dedup_by(|one, other| Arc::ptr_eq(one, other));
        statements.truncate(WITNESSES_MAX);
        Setback::Disowned(lie, statements)
    }
}

fn beyond_seal(chain: &Chain, old: &SignedHead, part: &StreamSnapshot) -> Option<Evidence> {
    let span = part.seal.as_ref().filter(|span| span.opening.position < old.head.position)?;
    let entry = span.slots.iter().next()?.ok()?.entry()?.clone();
    (chain.tenure(old.statement.value.tenure)?.key == entry.author).then_some(())?;
    let (seal, statement) =
        (Addressed { stream: old.head.stream, entry }, (*old.statement).clone());
    let evidence = Evidence::BeyondSeal { chain: chain.clone(), statement, seal };
    evidence.check().is_ok().then_some(evidence)
}
