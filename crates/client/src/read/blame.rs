//! Who lied, when the authority's history lacks a head that an earlier tenure signed.
//!
//! A tenure's seal names the commit before it, and that commit's tree vouches for all the rest. If
//! that history is without a head which the same tenure signed, the server that handed the group on
//! left commits out, and the present one is not to blame. A failed proof of descent cannot show
//! this, since anyone can spoil one. The seal then outranks that tenure's heads, or a former
//! authority could stop its readers for good.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use guildhall_protocol::limits::READS_MAX;
#[cfg(feature = "planted")]
use guildhall_protocol::verify::planted;
use guildhall_protocol::verify::{Commit, Lie};
use guildhall_protocol::{
    Addressed, Chain, Content, Entry, Evidence, Head, Index, Operation, Refusal, StreamId, Window,
};

use crate::query::Query;
use crate::question::Routing;
use crate::state::heads::{Heads, SignedHead};
use crate::{Error, Fault, Group, Incident};

/// A head that its own tenure's sealed history lacks.
struct Disowned {
    old: SignedHead,
    /// From here on, what was delivered may be false.
    position: u64,
    error: Error,
    /// What the authority showed of the sealed history, which it is held to from now on.
    shown: Heads,
}

impl Group {
    /// `error`, or the earlier tenure's fault that explains it. If that cannot be looked into, it
    /// is the reason why, and nobody is blamed.
    pub(crate) fn blame(&self, error: Error) -> BoxFuture<'_, Error> {
        let search = async move {
            let (evidence, is_about_heads) = match &error {
                Error::Lied { lie, .. } => (None, matches!(lie, Lie::Rollback | Lie::Fork)),
                Error::Forked(evidence) => (Some(&**evidence), true),
                _ => (None, false),
            };
            let Some(chain) = self.chain().filter(|_| is_about_heads) else { return error };
            if let Some(Evidence::Fork { statements: [old, _], .. }) = evidence {
                self.show(vec![old.clone().into()]).await;
            }
            let silent = Incident { server: chain.current().server, fault: Fault::Silent };
            let limit = self.client().options().time_limit;
            if matches!(error, Error::Lied { lie: Lie::Fork, .. }) {
                let _ = tokio::time::timeout(limit, self.seek_proof()).await;
            }
            let found = tokio::time::timeout(limit, self.find_disowned(&chain, evidence)).await;
            if let (Ok(Ok(None)), None, Some(forked)) =
                (&found, evidence, self.proof_against(&chain))
            {
                return forked;
            }
            self.report_proof(&chain);
            let explanation = match found.unwrap_or_else(|_| Err(silent.into())) {
                Ok(Some(disowned)) => self.give_up(disowned),
                Ok(None) => return error,
                // Evidence against a former tenure must not cover for the present one.
                Err(lie @ Error::Lied { .. }) if is_beyond_seal(evidence) => return lie,
                Err(unsettled) => unsettled,
            };
            if evidence.is_some() { error } else { explanation }
        };
        search.boxed()
    }

    /// Looks into the stream that `evidence` is about, or else into all.
    async fn find_disowned(
        &self,
        chain: &Chain,
        evidence: Option<&Evidence>,
    ) -> Result<Option<Disowned>, Error> {
        let named = evidence.and_then(|evidence| Some(evidence.check().ok()?.stream));
        let mut earlier = BTreeMap::<StreamId, Vec<SignedHead>>::new();
        for old in self.reader().heads.all() {
            if old.tenure() < chain.current().number && named.is_none_or(|it| it == old.head.stream)
            {
                earlier.entry(old.head.stream).or_default().push(old.clone());
            }
        }
        self.disputed().iter().for_each(|circle| drop(earlier.remove(circle)));
        let blank = self.state().without_heads();
        let mut inquiries = Vec::new();
        for (stream, heads) in earlier {
            let reader = self.client().restore(blank.clone());
            inquiries.push(Inquiry { reader, chain, stream }.run(heads));
        }
        let mut findings = stream::iter(inquiries).buffered(READS_MAX);
        let mut dispute = Ok(None);
        while let Some(finding) = findings.next().await {
            match finding {
                Err(Error::Disputed { stream, position }) if stream != self.id().stream() => {
                    self.dispute(stream, position);
                    dispute = Err(Error::Disputed { stream, position });
                }
                // A stream that the user has left has no head in the answer that failed.
                Ok(None) | Err(Error::Refused(Refusal::NoAccess)) => {}
                finding => return finding,
            }
        }
        dispute
    }

    /// Drops the guilty tenure's heads of one stream, and has it delivered again. What any other
    /// tenure signed still binds.
    fn give_up(&self, Disowned { old, position, error, shown }: Disowned) -> Error {
        let mut knowledge = self.knowledge();
        knowledge.reader.rewind(old.head.stream, old.tenure(), position);
        knowledge.reader.heads.merge(shown, &Heads::default());
        error
    }

    /// Each stream in which a former authority was found to have signed commits that its seal
    /// leaves out, with the position from which it is delivered again. An application that stores
    /// commits or cursors apart drops its own from there on. The list only grows, and is not stored.
    pub fn rewinds(&self) -> Vec<(StreamId, u64)> {
        self.reader().rewinds.clone()
    }
}

fn is_beyond_seal(evidence: Option<&Evidence>) -> bool {
    matches!(evidence, Some(Evidence::BeyondSeal { .. }))
}

/// The reading of one stream's history as the authority tells it now.
struct Inquiry<'a> {
    /// It begins with no heads, and holds each answer to those before it.
    reader: Group,
    chain: &'a Chain,
    stream: StreamId,
}

impl Inquiry<'_> {
    /// Finds the first of `heads` that its tenure's sealed history lacks.
    async fn run(self, mut heads: Vec<SignedHead>) -> Result<Option<Disowned>, Error> {
        heads.sort_by_key(|old| old.head.position);
        for old in heads {
            if let Some((position, error)) = self.fault_of_signer(&old).await? {
                let shown = std::mem::take(&mut self.reader.reader().heads);
                return Ok(Some(Disowned { old, position, error, shown }));
            }
        }
        Ok(None)
    }

    /// `None` if the authority's history has `old`. An error if it is not the sealed one.
    async fn fault_of_signer(&self, old: &SignedHead) -> Result<Option<(u64, Error)>, Error> {
        let Head { stream, position, id } = old.head;
        let tenure = self.chain.tenure(old.tenure()).ok_or_else(|| self.forked())?;
        let reading =
            self.reader.read_indexes(stream, Window::From { start: position, count: 1 }).await?;
        let readable = reading.stream.indexes();
        if position < readable.start.0 {
            return self.sealed_below(readable.start.0, old).await;
        }
        if reading.page.iter().any(|it| it.id() == id) {
            return Ok(None);
        }
        let (mut low, mut high) = (readable.start, Index(readable.end.0 - 1));
        while low < high {
            let middle = low.midpoint(high);
            match self.commit_at(middle.0).await?.header().next_tenure() > tenure.number {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        if low == readable.start {
            let disputed = Error::Disputed { stream, position };
            return self.sealed_below(low.0, old).await?.ok_or(disputed).map(Some);
        }
        // The verifier has held a seal's entry to its place, and to its header's tenure.
        let seal = self.commit_at(low.0).await?;
        let is_seal = |entry: &&Entry| {
            matches!(entry.content, Content::Seal { .. })
                && entry.author == tenure.key
                && entry.is_authentic(self.reader.id(), stream)
        };
        let entry = seal.entry().filter(is_seal).ok_or_else(|| self.forked())?.clone();
        // A true seal can be set on any tree. Only the commit that it names ties the two together,
        // so the disputed position is read again under a head that is proven to hold that commit.
        let is_sealed = self.commit_at(low.0 - 1).await?.id() == seal.header().previous;
        #[cfg(feature = "planted")]
        let is_sealed = is_sealed || planted::has(planted::Fault::SealOnAnyTree);
        if !is_sealed || position < low.0 && self.commit_at(position).await?.id() == id {
            return Err(self.forked());
        }
        let error = if position > low.0 {
            self.beyond_seal(old, entry)
        } else if position == low.0 && old.statement.value.request.is_none() {
            // A tail's head may be this very seal, in a slot that the authority has changed.
            Error::Disputed { stream, position }
        } else {
            Error::Lied { server: tenure.server, lie: Lie::Fork }
        };
        Ok(Some((position.min(low.0), error)))
    }

    /// Nothing below the user's `floor` can be read, so a tenure that ended there is at fault only
    /// if `old` lies past its seal, or in a circle that was created after its end.
    async fn sealed_below(
        &self,
        floor: u64,
        old: &SignedHead,
    ) -> Result<Option<(u64, Error)>, Error> {
        let tenure = self.chain.tenure(old.tenure()).ok_or_else(|| self.forked())?;
        let Some(entry) = self.seal_entry(old).await? else {
            return Ok(None);
        };
        if let Content::Seal { position, .. } = entry.content {
            let is_before = position < floor.min(old.head.position);
            return Ok(is_before.then(|| (floor, self.beyond_seal(old, entry))));
        }
        let error = Error::Lied { server: tenure.server, lie: Lie::Fork };
        Ok((entry.first_tenure() > Some(tenure.number)).then_some((floor, error)))
    }

    /// The seal by the tenure that signed `old`, or else the circle's creation.
    async fn seal_entry(&self, old: &SignedHead) -> Result<Option<Entry>, Error> {
        let shown = old.is_provable().then(|| Box::new((*old.statement).clone()));
        let mut query = Query::new(
            Operation::Seal { stream: self.stream, tenure: old.tenure(), shown },
            Routing::History,
            |verifier, ask, signed| verifier.seal_entry(ask, signed),
        );
        self.reader.exchange(&mut query).await
    }

    fn beyond_seal(&self, old: &SignedHead, entry: Entry) -> Error {
        if let Some(tenure) = self.chain.tenure(old.tenure()).filter(|_| !old.is_provable()) {
            return Error::Lied { server: tenure.server, lie: Lie::Fork };
        }
        let (chain, statement) = (self.chain.clone(), (*old.statement).clone());
        let seal = Addressed { stream: self.stream, entry };
        Error::Forked(Box::new(Evidence::BeyondSeal { chain, statement, seal }))
    }

    async fn commit_at(&self, start: u64) -> Result<Commit, Error> {
        let mut page =
            self.reader.read_indexes(self.stream, Window::From { start, count: 1 }).await?.page;
        // Only leaving and coming back meanwhile moves a floor past it.
        page.pop().filter(|commit| commit.index() == Index(start)).ok_or(Refusal::NoAccess.into())
    }

    fn forked(&self) -> Error {
        self.reader.authority_lied(Lie::Fork)
    }
}
