//! Who lied, when the authority's history lacks a head that an earlier tenure signed.
//!
//! A tenure's seal vouches for all that comes before it. If that is without a head which the same
//! tenure signed, the server that handed the group on left commits out, and the present one is not
//! to blame. A failed proof of descent cannot show this, since anyone can spoil one. The seal then
//! outranks that head, or a former authority could stop its readers for good.

use futures::FutureExt;
use futures::future::BoxFuture;
use guildhall_protocol::verify::{Commit, Lie};
use guildhall_protocol::{Addressed, Chain, Content, Evidence, Head, StreamId, Window};

use crate::heads::SignedHead;
use crate::{Error, Group, GroupState};

impl Group {
    /// `error`, or the earlier tenure's fault that explains it.
    pub(crate) fn blame(&self, error: Error) -> BoxFuture<'_, Error> {
        let search = async move {
            let is_about_heads = match &error {
                Error::Lied { lie, .. } => matches!(lie, Lie::Rollback | Lie::Fork),
                Error::Forked(evidence) => matches!(**evidence, Evidence::Fork { .. }),
                _ => false,
            };
            let Some(chain) = self.chain().filter(|_| is_about_heads) else { return error };
            let is_earlier =
                |old: &&SignedHead| old.statement.value.tenure < chain.current().number;
            let earlier = Vec::from_iter(self.knowledge().heads.all().filter(is_earlier).cloned());
            // It takes the authority's history as it is, and holds its answers to each other.
            let reader =
                self.client().restore(GroupState { heads: Default::default(), ..self.state() });
            let faults = async {
                for old in earlier {
                    if let Some(fault) = self.fault_of_signer(&reader, &chain, old).await {
                        return Some(fault);
                    }
                }
                None
            };
            let limit = self.client().options().time_limit;
            let fault = tokio::time::timeout(limit, faults).await.ok().flatten();
            fault.filter(|_| !matches!(error, Error::Forked(_))).unwrap_or(error)
        };
        search.boxed()
    }

    /// `None` unless the tenure that signed `old` is shown to have sealed a history without it.
    async fn fault_of_signer(
        &self,
        reader: &Group,
        chain: &Chain,
        old: SignedHead,
    ) -> Option<Error> {
        let (Head { stream, position, .. }, tenure) =
            (old.head, chain.tenure(old.statement.value.tenure)?);
        let reading = reader.read(stream, Window::From { start: position, count: 1 }).await.ok()?;
        let readable = reading.stream.readable();
        if position < readable.start || reading.page.iter().any(|it| it.id() == old.head.id) {
            return None;
        }
        let (mut low, mut high) = (readable.start, readable.end - 1);
        while low < high {
            let middle = low.midpoint(high);
            match commit_at(reader, stream, middle).await?.header().next_tenure() > tenure.number {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        let seal = commit_at(reader, stream, low).await?;
        let entry = seal.entry()?.clone();
        let is_true = matches!(entry.content, Content::Seal { position, previous, .. }
                if (position, previous) == (low, seal.header().previous))
            && entry.author == tenure.key
            && entry.author_claim(&entry.hashes(self.id(), stream)).holds();
        is_true.then(|| match low < position {
            true => self.yield_to_seal(Evidence::BeyondSeal {
                chain: chain.clone(),
                statement: (*old.statement).clone(),
                seal: Addressed { stream, entry },
            }),
            false => {
                self.rewind(stream, position);
                Error::Lied { server: tenure.server, lie: Lie::Fork }
            }
        })
    }
}

async fn commit_at(reader: &Group, stream: StreamId, start: u64) -> Option<Commit> {
    let mut page = reader.read(stream, Window::From { start, count: 1 }).await.ok()?.page;
    page.pop().filter(|commit| commit.position() == start)
}
