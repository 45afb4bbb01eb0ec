//! Evidence that a signed head has a past without a head which was signed before it.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::Verifier;
use guildhall_protocol::{
    Ask, Chain, Evidence, Frame, Head, Operation, Past, PublicKey, Request, Signed, Statement,
    StreamSnapshot, Want, Window,
};

use crate::ask::Asker;
use crate::question::{Question, Routing, Setback};
use crate::state::heads::{Heads, SignedHead};
use crate::{Error, Fault, Group};

impl Heads {
    /// Looks in a snapshot that may be unverified for proof against these heads or `others`. That
    /// against the latest tenure's is best, since it may have one signer.
    pub fn keep_proof(
        &mut self,
        chain: &Chain,
        others: &[SignedHead],
        signed: &Signed<Statement>,
        parts: &[StreamSnapshot],
    ) {
        let mut found = Vec::new();
        for (&Head { stream, .. }, part) in signed.value.heads.iter().zip(parts) {
            for past in Past::shown_in(chain.group(), stream, part) {
                let held = self.of(stream).chain(others).filter(|old| old.is_provable());
                let lost = held.filter(|old| past.contradicts(&old.head));
                found.extend(lost.max_by_key(|old| old.tenure()).map(|old| (old.clone(), past)));
            }
        }
        found.sort_by_key(|(old, _)| old.tenure());
        let mut proofs = found.into_iter().rev().map(|(old, past)| {
            let statements = [Arc::unwrap_or_clone(old.statement), signed.clone()];
            Evidence::OtherPast { chain: chain.clone(), statements, past }
        });
        self.proof = proofs.find(|proof| proof.check().is_ok()).or(self.proof.take());
    }
}

impl Group {
    /// An authority can leave the proof of descent out. A page at the held position shows as much.
    pub(crate) async fn seek_proof(&self) {
        let mut reads = Vec::new();
        for old in self.reader().heads.proven.values().filter(|old| old.is_provable()) {
            let mut read = PastAt { head: old.head, asker: Asker::default() };
            reads.push(async move { self.exchange(&mut read).await });
        }
        let mut reads = stream::iter(reads).buffer_unordered(READS_MAX);
        while self.reader().heads.proof.is_none()
            && reads.next().await.is_some_and(|read| !read.is_err_and(|it| it.is_passing()))
        {
        }
    }

    /// The proof that the last tenure has signed both histories.
    pub(crate) fn proof_against(&self, chain: &Chain) -> Option<Error> {
        let proof = self.reader().heads.proof.clone()?;
        let is_its_own = proof.check().is_ok_and(|it| it.tenures == [chain.current().number; 2]);
        is_its_own.then(|| Error::Forked(proof.into()))
    }

    /// Any other proof does not say which of its signers lied, so it is an incident beside the error that does.
    pub(crate) fn report_proof(&self, chain: &Chain) {
        let proof = self.reader().heads.proof.take();
        if let Some(proof) = proof {
            self.note_incident(chain.current().server, &Fault::Forked(proof.into()));
        }
    }
}

/// A read at a held head's position, whose answer serves only as proof.
struct PastAt {
    head: Head,
    asker: Asker,
}

impl Question for PastAt {
    type Sent = Ask;
    type Answer = ();

    fn routing(&self) -> Routing {
        Routing::History
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Ask), Error> {
        let window = Window::From { start: self.head.position, count: 1 };
        let want = Want { stream: self.head.stream, known: None, window };
        Ok(self.asker.sign(group, tenure, via, Operation::Read(want)))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<(), Setback> {
        let Frame::Snapshot { statement, streams } = frame else {
            return Err(self.asker.other(group, verifier, &ask, frame));
        };
        let snapshot = verifier.snapshot(&ask, &[], statement, &streams)?;
        group.reader().heads.keep_proof(verifier.chain, &[], snapshot.statement(), &streams);
        Ok(())
    }
}
