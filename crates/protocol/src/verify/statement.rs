//! Statements, and the receipts and refusals in them.

use super::{Lie, Verifier, ensure};
use crate::{
    Addressed, Ask, Chain, Claim, CommitId, Content, Hash, Head, Header, Overload, Refusal, Signed,
    Statement, Submit, Tagged, Time, Verdict, within_loss,
};

/// A statement that was kept, if the tenure that it names signed it. That may have been under an
/// earlier release.
pub fn check_statement<'a>(
    chain: &Chain,
    signed: &'a Signed<Statement>,
) -> Result<&'a Statement, Lie> {
    ensure(signed.is_by(statement_claim(chain, signed)?.key), Lie::Signature)?;
    Ok(&signed.value)
}

pub(super) fn statement_claim(chain: &Chain, signed: &Signed<Statement>) -> Result<Claim, Lie> {
    let tenure = chain.tenure(signed.value.tenure).ok_or(Lie::Tenure)?;
    ensure(signed.value.group == chain.group(), Lie::Signature)?;
    Ok(signed.claim(tenure.key))
}

/// Proof that an entry is saved. That of a decline is [blank](Header::blanked), and names no commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt(Header, u64);

impl Receipt {
    /// The commit's header.
    pub fn header(&self) -> &Header {
        &self.0
    }

    /// The commit's position.
    pub fn position(&self) -> u64 {
        self.1
    }

    /// The commit's id.
    pub fn id(&self) -> CommitId {
        self.0.id()
    }
}

/// The authority's answer to a [`Submit`].
#[derive(Clone, Debug)]
pub struct VerifiedVerdicts {
    time: Time,
    results: Vec<Result<Receipt, Refusal>>,
}

impl VerifiedVerdicts {
    /// Adds those of a `later` request.
    pub fn append(&mut self, mut later: Self) {
        later.results.splice(..0, std::mem::take(&mut self.results));
        *self = later;
    }

    /// The authority's time.
    pub fn time(&self) -> Time {
        self.time
    }

    /// What became of each entry, in order.
    pub fn results(&self) -> &[Result<Receipt, Refusal>] {
        &self.results
    }
}

/// What this release reads of a statement that answers a request.
pub(super) struct Answer<'a> {
    pub time: Time,
    pub heads: &'a [Head],
    pub verdicts: &'a [Verdict],
}

impl Verifier<'_> {
    /// What the statement says, if the current tenure made it for the request with this digest.
    pub(super) fn answer<'a>(
        &self,
        request: Hash,
        signed: &'a Signed<Statement>,
    ) -> Result<Answer<'a>, Lie> {
        ensure(signed.value.tenure == self.chain.current().number, Lie::Tenure)?;
        ensure(statement_claim(self.chain, signed)?.holds(), Lie::Signature)?;
        ensure(signed.value.request == Some(request), Lie::OtherRequest)?;
        ensure(!signed.value.is_critical(), Lie::Later)?;
        let Statement { time, ref heads, .. } = signed.value;
        Ok(Answer { time, heads, verdicts: signed.value.known_verdicts() })
    }

    /// Whether the current tenure has said, at about the time `now`, that it is overloaded.
    pub fn is_overloaded(&self, word: Overload, now: Time) -> bool {
        let claim = statement_claim(self.chain, &word.statement(self.chain.group()));
        word.tenure == self.chain.current().number
            && word.time.abs_diff(now) <= Overload::TERM_S
            && claim.is_ok_and(|claim| self.authors.check_frames(&[claim]))
    }

    /// Checks a statement that came without its snapshot. It must show that a join of `ask` took effect.
    pub fn joined(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<(), Lie> {
        self.answer(ask.digest(), signed)?;
        ensure(signed.value.has_joined(), Lie::Shape)
    }

    /// Checks the answer to `submit`.
    pub fn verdicts(
        &self,
        submit: &Submit,
        signed: &Signed<Statement>,
    ) -> Result<VerifiedVerdicts, Lie> {
        let statement = self.answer(submit.digest(), signed)?;
        let (verdicts, offsets) = Verdict::split_offsets(statement.verdicts);
        let counts = [verdicts.len(), offsets.map_or(verdicts.len(), <[_]>::len)];
        ensure(counts == [submit.entries.len(); 2], Lie::Shape)?;
        let result = |(at, Addressed { stream, entry }): (usize, &Addressed)| match &verdicts[at] {
            Verdict::Committed(header) => {
                // A withheld slot can name any entry hash. The class and the author then say what
                // the slot counts as, and who may retract it.
                let hashes = entry.hashes(submit.group, *stream);
                let sent = (*stream, hashes.entry, entry.content.class(), hashes.author);
                let named = (header.stream, header.entry, header.class, header.author);
                ensure(named == sent, Lie::Receipt)?;
                ensure(!header.is_blank() || entry.content == Content::Decline, Lie::Receipt)?;
                let first = self.chain.tenure(header.tenure).ok_or(Lie::Receipt)?.first_position();
                let within = header.position.saturating_add(offsets.map_or(0, |it| it[at]));
                ensure(within_loss(within) == within, Lie::Receipt)?;
                Ok(Ok(Receipt(*header, first + within)))
            }
            Verdict::Refused(refusal) => Ok(Err(*refusal)),
            _ => Err(Lie::Shape),
        };
        let results = submit.entries.iter().enumerate().map(result);
        Ok(VerifiedVerdicts { time: statement.time, results: results.collect::<Result<_, _>>()? })
    }

    /// What the answer to a spot check says, with the `held` heads that it named if they are current.
    pub fn check(
        &self,
        ask: &Ask,
        held: &[Head],
        signed: &Signed<Statement>,
    ) -> Result<Statement, Lie> {
        let statement = self.answer(ask.digest(), signed)?;
        let heads = match (statement.heads, statement.verdicts) {
            (heads, []) => heads,
            ([], [Verdict::Current]) if ask.operation.holds(held) => held,
            _ => return Err(Lie::Shape),
        };
        let (verdicts, extensions) = Default::default();
        Ok(Statement { heads: heads.to_vec(), verdicts, extensions, ..signed.value })
    }

    /// Checks the answer to an [`crate::Operation::Heads`], whose heads are then the authority's. Returns its time.
    pub fn heads(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<Time, Lie> {
        let statement = self.answer(ask.digest(), signed)?;
        ensure(statement.verdicts.is_empty(), Lie::Shape)?;
        Ok(statement.time)
    }

    /// Checks the one verdict on an ask that got nothing else. Also returns the authority's time.
    pub fn verdict(&self, ask: &Ask, signed: &Signed<Statement>) -> Result<(Verdict, Time), Lie> {
        let statement = self.answer(ask.digest(), signed)?;
        match (statement.heads, statement.verdicts) {
            ([], [verdict @ (Verdict::Refused(_) | Verdict::Handoff(_) | Verdict::Attempt(_))]) => {
                Ok((verdict.clone(), statement.time))
            }
            _ => Err(Lie::Shape),
        }
    }
}
