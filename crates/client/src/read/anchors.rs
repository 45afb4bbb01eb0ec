//! Holding each snapshot to the heads that were verified before it.

use std::cmp::Reverse;
use std::sync::Arc;

use guildhall_protocol::verify::{Lie, VerifiedSnapshot, VerifiedStream, Verifier};
use guildhall_protocol::{
    Addressed, Ask, Chain, Evidence, Head, Operation, Precedents, Secret, Signed, Statement,
    StreamId, StreamSnapshot,
};

use super::showing::{SHOWN_MAX, Statements, statements_of};
use crate::question::Setback;
use crate::state::heads::{Heads, SignedHead, fork};
use crate::state::receipts::LEFT;
use crate::{Error, Fault, Group};

/// What a snapshot must not fall behind: the heads verified before it was asked for.
#[derive(Default)]
pub(crate) struct Anchors {
    /// In the order of their streams' ids.
    pub proven: Vec<SignedHead>,
    receipts: Vec<SignedHead>,
    precedents: Precedents,
}

impl Anchors {
    /// Those of one stream, or of all that are not disputed.
    pub fn of(group: &Group, stream: Option<StreamId>) -> Self {
        let streams = stream.unwrap_or(StreamId::ZERO)..=stream.unwrap_or(StreamId([0xff; 32]));
        let heads = &group.reader().heads;
        let binds =
            |it: &&SignedHead| stream.is_some() || !heads.disputed.contains_key(&it.head.stream);
        let proven =
            heads.proven.range(streams).map(|(_, head)| head).filter(binds).cloned().collect();
        let receipts = match stream {
            Some(stream) => heads.receipts.of(stream).to_vec(),
            None => heads.receipts.all().filter(binds).cloned().collect(),
        };
        Self { proven, receipts, ..Self::default() }
    }

    /// `head` alone.
    pub fn at(head: SignedHead) -> Self {
        Self { proven: vec![head], ..Self::default() }
    }

    /// A secret for the ask, which proves it to be later than the furthest of each stream.
    pub fn secret(&mut self, group: &Group) -> Secret {
        let mut provable = Vec::from_iter(self.all().filter(|old| old.is_provable()));
        provable.sort_by_key(|old| (old.head.stream, Reverse(old.head.position)));
        provable.dedup_by_key(|old| old.head.stream);
        let mut signatures = Vec::from_iter(provable.iter().map(|old| old.statement.signature));
        signatures.dedup();
        self.precedents = Precedents { salt: group.client().random().bytes(), signatures };
        self.precedents.secret()
    }

    /// That the answer to `ask` takes back one of these.
    fn rollback(&self, chain: &Chain, ask: &Ask, signed: &Signed<Statement>) -> Option<Evidence> {
        let Precedents { signatures, .. } = &self.precedents;
        let named =
            self.beyond(&signed.value).filter(|old| signatures.contains(&old.statement.signature));
        let mut proofs = named.map(|old| Evidence::Rollback {
            chain: chain.clone(),
            statements: [(*old.statement).clone(), signed.clone()],
            ask: ask.clone().into(),
            precedents: self.precedents.clone(),
        });
        proofs.find(|proof| proof.check().is_ok())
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

    fn has_receipt_beyond_seal(
        &self,
        chain: &Chain,
        statement: &Statement,
        (ask, parts): (&Ask, &[StreamSnapshot]),
    ) -> bool {
        let is_open = matches!(ask.operation, Operation::Open(_));
        let mut ended =
            self.receipts.iter().filter(|old| old.statement.value.tenure < statement.tenure);
        ended.any(|old| {
            part_for(old, statement, parts).is_some_and(|(_, part)| match part.seal {
                Some(_) => beyond_seal(chain, old, part).is_some(),
                // One from below the floor must be asked for.
                None => {
                    is_open
                        && old.is_provable()
                        && part.settings.seal.is_some_and(|seal| seal < old.head.position)
                }
            })
        })
    }

    /// Verifies a snapshot, and holds it to the heads that have come since it was asked for.
    pub fn verify(
        &self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: &Ask,
        signed: Arc<Signed<Statement>>,
        parts: &[StreamSnapshot],
    ) -> Result<VerifiedSnapshot, Setback> {
        let known: Vec<Head> = self.proven.iter().map(|anchor| anchor.head).collect();
        let snapshot = match verifier.snapshot(ask, &known, (*signed).clone(), parts) {
            Ok(_) if !self.receipts.is_empty() && self.beyond(&signed.value).next().is_some() => {
                Err(Lie::Rollback)
            }
            Ok(_) if self.has_receipt_beyond_seal(verifier.chain, &signed.value, (ask, parts)) => {
                Err(Lie::Fork)
            }
            checked => checked,
        };
        // An honest server on old disks stops once it is shown the head, so the call goes on.
        if matches!(snapshot, Err(Lie::Rollback))
            && let Some(proof) = self.rollback(verifier.chain, ask, &signed)
        {
            group.note_incident(verifier.chain.current().server, &Fault::Forked(proof.into()));
        }
        let snapshot = snapshot.map_err(|lie| match lie {
            Lie::Rollback | Lie::Fork => self.accuse(verifier.chain, lie, &signed, parts),
            lie => lie.into(),
        });
        let heads = &mut group.reader().heads;
        let snapshot = snapshot.and_then(|mut snapshot| {
            if matches!(ask.operation, Operation::Open(_)) {
                heads.set_aside(&mut snapshot);
            }
            for stream in snapshot.streams() {
                let new = SignedHead { head: stream.signed_head(), statement: signed.clone() };
                heads.agree(verifier.chain, &new)?;
                hold_to_heads(heads, stream)?;
            }
            let mut streams = snapshot.streams().iter();
            streams.try_for_each(|stream| heads.hindsight.check_page(verifier.chain, stream))?;
            Ok(snapshot)
        });
        if let Err(Setback::Disowned(..)) = snapshot {
            heads.keep_proof(verifier.chain, &self.proven, &signed, parts);
        }
        snapshot
    }

    /// Verifies a snapshot, and keeps its heads.
    pub fn check(
        &self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: &Ask,
        kept: Arc<Signed<Statement>>,
        parts: &[StreamSnapshot],
    ) -> Result<VerifiedSnapshot, Setback> {
        let snapshot = self.verify(group, verifier, ask, kept.clone(), parts)?;
        let knowledge = &mut *group.knowledge();
        knowledge.finder.set_time(snapshot.time());
        let is_open = matches!(ask.operation, Operation::Open(_));
        if is_open {
            let heads = &mut knowledge.reader.heads;
            let vanished = self.vanished(heads, &snapshot, verifier.chain.group().stream());
            heads.unshown.extend(vanished);
        }
        let has_room = !is_open || knowledge.reader.heads.has_room_for(&kept.value.heads);
        for stream in snapshot.streams() {
            let (id, floor) = (stream.id(), stream.stored_member().floor);
            knowledge.reader.follow_numbering(verifier.chain, stream);
            if !has_room && stream.tip().is_circle() && !knowledge.reader.heads.has(id) {
                // Its head waits for `Group::admit_circles`.
                continue;
            }
            let new = SignedHead { head: stream.signed_head(), statement: kept.clone() };
            let from = self.proven.binary_search_by_key(&id, |old| old.head.stream);
            let from = from.ok().map(|at| self.proven[at].head).filter(|it| it.position >= floor);
            knowledge.reader.heads.hide(id, floor);
            knowledge.reader.heads.receipts.trees.insert(id, stream.tip().tree().clone());
            knowledge.reader.heads.prove(verifier.chain, new, from, stream.page())?;
        }
        // Only an open lists all of the user's streams, and so shows which they have left.
        if is_open {
            let heads = &mut knowledge.reader.heads;
            // A channel that is not followed is still theirs.
            let is_member = !snapshot.streams().is_empty();
            let mut left = Vec::from_iter(
                heads.proven.keys().copied().filter(|it| it.is_channel() && !is_member),
            );
            left.extend(
                self.all().map(|old| old.head.stream).filter(|it| !(it.is_channel() && is_member)),
            );
            left.retain(|stream| snapshot.stream(*stream).is_none());
            left.into_iter().for_each(|stream| heads.hide(stream, LEFT));
        }
        knowledge.reader.heads.receipts.trim(verifier.chain);
        Ok(snapshot)
    }

    /// Makes the most of a signed snapshot that does not continue what was verified.
    fn accuse(
        &self,
        chain: &Chain,
        lie: Lie,
        statement: &Signed<Statement>,
        parts: &[StreamSnapshot],
    ) -> Setback {
        for old in self.all() {
            let position = old.head.position;
            let Some((head, part)) = part_for(old, &statement.value, parts) else { continue };
            if let Some(evidence) = beyond_seal(chain, old, part) {
                return Error::Forked(Box::new(evidence)).into();
            }
            let rival = head.position == position && head.id != old.head.id;
            let evidence = rival.then(|| fork(chain, old, statement));
            if let Some(evidence) = evidence.filter(|evidence| evidence.check().is_ok()) {
                return Error::Forked(Box::new(evidence)).into();
            }
        }
        let mut lost = statements_of(self.beyond(&statement.value));
        lost.extend(statements_of(self.all().filter(|_| lie == Lie::Fork)));
        disowned(lie, lost)
    }

    /// Those that an open has newly put out of the user's reach. A removal does that, and so does a
    /// rollback to before a circle was made, or before they entered.
    fn vanished(&self, heads: &Heads, snapshot: &VerifiedSnapshot, group: StreamId) -> Statements {
        let is_hidden = |SignedHead { head, .. }: &&SignedHead| match snapshot.stream(head.stream) {
            _ if head.stream.is_channel() || heads.disputed.contains_key(&head.stream) => false,
            _ if head.position < heads.receipts.floor(head.stream) => false,
            Some(stream) => head.position < stream.stored_member().floor,
            None => true,
        };
        // Receipts of streams that were left are kept for good, and an earlier open has seen to those.
        let last_open = self.proven.iter().find(|it| it.head.stream == group);
        let since = last_open.map_or(0, |it| it.statement.value.time);
        let receipts = self.receipts.iter().filter(|it| it.statement.value.time >= since);
        statements_of(self.proven.iter().chain(receipts).filter(is_hidden))
    }
}

fn disowned(lie: Lie, mut lost: Statements) -> Setback {
    lost.dedup_by(|one, other| Arc::ptr_eq(one, other));
    lost.truncate(SHOWN_MAX);
    Setback::Disowned(lie, lost)
}

/// Fails if the page of `stream` has another commit in the place of one of `heads`.
fn hold_to_heads(heads: &Heads, stream: &VerifiedStream) -> Result<(), Setback> {
    match heads.contradicted(stream.id(), stream.page()) {
        Some(lost) => Err(disowned(Lie::Fork, statements_of([lost].into_iter()))),
        None => Ok(()),
    }
}

/// The head and the part that a snapshot has for the stream of `old`.
fn part_for<'a>(
    old: &SignedHead,
    statement: &'a Statement,
    parts: &'a [StreamSnapshot],
) -> Option<(&'a Head, &'a StreamSnapshot)> {
    statement.heads.iter().zip(parts).find(|(head, _)| head.stream == old.head.stream)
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

#[test]
fn an_abridged_statement_is_not_shown_as_a_witness() {
    use guildhall_protocol::{CommitId, GroupId, StreamId, decode};

    let head = Head { stream: StreamId::ZERO, position: 1, id: CommitId::ZERO };
    let (group, heads, verdicts) = (GroupId::ZERO, vec![head], Vec::new());
    let value = Statement {
        group,
        tenure: 0,
        time: 0,
        request: None,
        heads,
        verdicts,
        extensions: <_>::default(),
    };
    let whole = Arc::new(Signed { value, signature: decode(&[0; 64]).unwrap() });
    let lost = [crate::signed_head::abridged(&whole), whole.clone()];
    let lost = lost.map(|statement| SignedHead { head, statement });
    assert_eq!(statements_of(lost.iter()), [whole]);
}
