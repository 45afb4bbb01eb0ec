//! Reading the commit that admitted the user, where their row alone would be the authority's word.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::{Commit, Lie, VerifiedSnapshot, VerifiedStream};
use guildhall_protocol::{Index, Member, PublicKey, Refusal, StreamId, Window};

use crate::group::Reader;
use crate::state::heads::SignedHead;
use crate::{Error, Group};

/// Where `window` would have started with no floor, given its `page`. One that goes back for messages
/// has no start of its own, and if the floor stops it, its page has the commit there.
pub(crate) fn wanted_from(window: Window, shown: &VerifiedStream, page: &[Commit]) -> u64 {
    match (window, page.first()) {
        (Window::MessagesBefore { .. }, Some(first)) => first.index().0,
        _ => window.within(0..shown.indexes().end.0).start,
    }
}

impl Group {
    /// Keeps the heads of the circles that there was no [room](crate::state::heads::Heads::has_room_for)
    /// for, each once the user is proven to have entered it. A failure names its circle.
    pub(crate) async fn admit_circles(
        &self,
        snapshot: &VerifiedSnapshot,
    ) -> Result<(), (StreamId, Error)> {
        let new = {
            let heads = &self.reader().heads;
            Vec::from_iter(snapshot.streams().iter().filter(|it| !heads.has(it.id())))
        };
        let Some(chain) = self.chain().filter(|_| !new.is_empty()) else { return Ok(()) };
        let statement = Arc::new(snapshot.statement().clone());
        let admit = async |circle: &VerifiedStream| {
            let head = SignedHead { head: circle.signed_head(), statement: statement.clone() };
            let signer = self.admitter(circle, circle.page(), head.clone()).await?;
            let knowledge = &mut *self.knowledge();
            if knowledge.may_have_lost(&head) {
                return Err(Refusal::NoAccess.into());
            }
            let heads = &mut knowledge.reader.heads;
            heads.unasked.extend((signer != self.client().user()).then_some(circle.id()));
            heads.prove(&chain, head, None, circle.page())
        };
        let mut checks = Vec::new();
        for circle in new {
            checks.push(async { admit(circle).await.map_err(|error| (circle.id(), error)) });
        }
        let mut checks = stream::iter(checks).buffered(READS_MAX / 2);
        while checks.next().await.transpose()?.is_some() {}
        Ok(())
    }

    /// Fails if the floor of `shown` keeps the user from `start`, and the commit that it goes by is
    /// not their admission. `page` came with it.
    pub(crate) async fn check_floor(
        &self,
        shown: &VerifiedStream,
        page: &[Commit],
        start: u64,
    ) -> Result<(), Error> {
        let outcome = self.check_floor_now(shown, page, start).await;
        let is_outdated =
            || self.chain().is_some_and(|it| !shown.numbering().is_under(it.current()));
        if outcome == Err(Refusal::NoAccess.into()) && is_outdated() {
            // A loss has come between, so only the present floor can be checked.
            let window = Window::From { start, count: 1 };
            return Box::pin(self.read_indexes(shown.id(), window)).await.map(drop);
        }
        outcome
    }

    async fn check_floor_now(
        &self,
        shown: &VerifiedStream,
        page: &[Commit],
        start: u64,
    ) -> Result<(), Error> {
        let (stream, &Member { floor, joined, .. }) = (shown.id(), shown.stored_member());
        if stream.is_channel() {
            return if floor <= start {
                Ok(())
            } else {
                Box::pin(self.check_admission(shown)).await
            };
        }
        let head = {
            let Reader { heads, losses, .. } = &*self.reader();
            if floor <= start || heads.admitted.get(&stream) == Some(&joined) {
                return Ok(());
            }
            let mut kept = heads.of(stream).filter(|it| it.head.position >= joined);
            kept.next()
                .filter(|_| losses.numbering(stream).continues(shown.numbering()))
                .ok_or(Refusal::NoAccess)?
                .clone()
        };
        self.admitter(shown, page, head).await?;
        self.reader().heads.admitted.insert(stream, joined);
        Ok(())
    }

    /// Who signed the entry that admitted the user to `shown`. It is read under `head`,
    /// unless it is in `page`.
    async fn admitter(
        &self,
        shown: &VerifiedStream,
        page: &[Commit],
        head: SignedHead,
    ) -> Result<PublicKey, Error> {
        let joined = shown.stored_member().joined;
        let find = |page: &[Commit]| page.iter().find(|it| it.index() == Index(joined)).cloned();
        let commit = match find(page) {
            Some(commit) => commit,
            None => {
                let window = Window::From { start: joined, count: 1 };
                // Boxed, because few calls get this far.
                let page = Box::pin(self.read_under(head, window)).await?;
                // Only leaving and coming back meanwhile moves a floor past it.
                find(&page).ok_or(Refusal::NoAccess)?
            }
        };
        commit.admitter_of(self.client().user()).ok_or_else(|| self.authority_lied(Lie::Membership))
    }
}
