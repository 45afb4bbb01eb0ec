//! Holding each snapshot to the heads that were verified before it.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::verify::{Lie, VerifiedSnapshot, Verifier};
use guildhall_protocol::{
    Addressed, Ask, Chain, Content, Evidence, Head, Operation, Signed, Statement, StreamId,
    StreamSnapshot,
};

use crate::heads::{SignedHead, fork};
use crate::question::Setback;
use crate::{Error, Group};

/// Statements shown at once to an authority that has lost them.
const WITNESSES_MAX: usize = 8;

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
            let mut parts = statement.value.heads.iter().zip(parts);
            let Some((head, part)) = parts.find(|(head, _)| head.stream == stream) else {
                continue;
            };
            if let Some(evidence) = beyond_seal(chain, old, part) {
                // The seal outranks the head, so the next snapshot is accepted from there.
                let mut knowledge = group.knowledge();
                knowledge.heads.forget(stream);
                rewind(&mut knowledge.cursors, &evidence);
                return Error::Forked(Box::new(evidence)).into();
            }
            let rival = head.position == position && head.id != old.head.id;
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

/// Moves a cursor back to the seal, if `evidence` shows that what it passed there was no part of
/// the stream.
pub(crate) fn rewind(cursors: &mut BTreeMap<StreamId, u64>, evidence: &Evidence) {
    if let Evidence::BeyondSeal { seal, .. } = evidence
        && let Content::Seal { position, .. } = seal.entry.content
        && let Some(cursor) = cursors.get_mut(&seal.stream)
    {
        *cursor = position.min(*cursor);
    }
}
