//! Making invites and their links.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use guildhall_protocol::limits::HINTS_MAX;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{
    Content, Hash, Hint, InviteLink, InviteTerms, Operation, PublicKey, Refusal, Role, SecretKey,
    StreamId, Time, Window,
};

use crate::query::Query;
use crate::question::Routing;
use crate::{Error, Group};

impl Group {
    /// Publishes an invite to each of `streams`, and returns one link that holds them all.
    /// See [`Group::link`].
    pub async fn invite(
        &self,
        streams: &[StreamId],
        valid_for: Duration,
        uses: Option<u32>,
    ) -> Result<InviteLink, Error> {
        let group = self.clone();
        let preparing = async move {
            let homes = group.prepare_link().await?;
            let valid_s = valid_for.as_secs().try_into().unwrap_or(Time::MAX);
            let terms = InviteTerms { expires: group.time().await?.saturating_add(valid_s), uses };
            Ok::<_, Error>((homes, terms))
        };
        let preparing = preparing.shared();
        // A key for each stream, so that the group-wide stream shows no trace of a circle's.
        let secret = |&stream| (stream, SecretKey::from_seed(self.client().random().bytes()));
        let mut invites: Vec<_> = streams.iter().map(secret).collect();
        invites.sort_by_key(|(stream, _)| *stream != self.id().stream());
        let mut writes = Vec::new();
        for (stream, secret) in &invites {
            let key = secret.public();
            let content =
                preparing.clone().map_ok(move |(_, terms)| Content::Invite { key, terms });
            let first = invites[0].1.public();
            writes.push(match key != first {
                true => self.write_tied(*stream, first, content).left_future(),
                false => self.write_once_known(*stream, content).right_future(),
            });
        }
        Error::of_all(join_all(writes).await)?;
        let (homes, _) = preparing.await?;
        Ok(self.link_with(invites, &homes))
    }

    /// As the owner, publishes an invite to the group that is the group's own: it outlasts a change of
    /// the owner's key, and of the owner. Any moderator can still pause or revoke it.
    pub async fn lasting_invite(
        &self,
        valid_for: Duration,
        uses: Option<u32>,
    ) -> Result<InviteLink, Error> {
        // Or a moderator's call would fail with an invite published.
        let own = self.read(self.id().stream(), Window::NONE).await?.stream.member().role;
        if own != Role::Owner {
            return Err(Refusal::NotAllowed.into());
        }
        let link = self.invite(&[self.id().stream()], valid_for, uses).await?;
        self.keep_invite(link.invites[0].1.public(), true).await.map_err(Error::after_change)?;
        Ok(link)
    }

    /// As the owner, makes the group-wide invite whose public half is `key` such a one, or undoes
    /// that. One that has died with its maker's key or right admits again.
    pub async fn keep_invite(&self, key: PublicKey, is_lasting: bool) -> Result<Receipt, Error> {
        self.write(self.id().stream(), Content::KeepInvite { key, is_lasting }).await
    }

    /// A few members' homes and the chain's last record, by the authority's word. The homes are
    /// kept as hints while there is room.
    pub(crate) async fn homes(&self) -> Result<(Vec<Hint>, Hash), Error> {
        let mut query = Query::new(Operation::Homes, Routing::Live, |verifier, ask, signed| {
            verifier.homes(ask, signed)
        });
        let (homes, last) = self.exchange(&mut query).await?;
        // The authority may name fewer by the time that it hands the group on.
        self.finder().directory.add_spare_hints(&homes);
        Ok((homes, last))
    }

    /// A link to `invites` that are published already, with the present tenure and last record. Its
    /// hints are the authority, the user's home, and a few members' homes. Those are told of every
    /// handoff, so it outlives the present authority.
    pub async fn link(&self, invites: Vec<(StreamId, SecretKey)>) -> Result<InviteLink, Error> {
        let homes = self.prepare_link().await?;
        Ok(self.link_with(invites, &homes))
    }

    /// A link from what is known, which asks nobody. It may lack the chain's last records, and then
    /// brings nobody off a rival branch.
    pub fn last_known_link(&self, invites: Vec<(StreamId, SecretKey)>) -> InviteLink {
        self.link_with(invites, &[])
    }

    /// Fetches the chain's latest records. A home may answer before it has those that begin no tenure.
    pub async fn update_chain(&self) -> Result<(), Error> {
        self.prepare_link().await.map(drop)
    }

    /// Brings the chain up to date, and returns the homes to name.
    async fn prepare_link(&self) -> Result<Vec<Hint>, Error> {
        let (homes, last) = self.homes().await?;
        // The link must name every record, or it could not tell this branch from a rival.
        if !self.chain().is_some_and(|chain| chain.has(last)) {
            self.locate().await?;
        }
        Ok(homes)
    }

    fn link_with(&self, invites: Vec<(StreamId, SecretKey)>, homes: &[Hint]) -> InviteLink {
        let directory = &self.finder().directory;
        let current = directory.chain.as_ref().map(|chain| *chain.current());
        let governs = |hint: &&Hint| current.is_none_or(|tenure| tenure.server == hint.server);
        let known = directory.sources().filter(governs).chain(&self.client().options().home);
        let mut servers = BTreeSet::new();
        let hints = known.chain(homes).filter(|hint| servers.insert(hint.server));
        let hints = hints.take(HINTS_MAX).cloned().collect();
        let tenure = current.map_or(directory.least_tenure, |tenure| tenure.number);
        InviteLink {
            group: self.id(),
            tenure,
            hints,
            invites,
            last: directory.wanted.or(directory.last()),
            pass: None,
            web: directory.card.as_ref().and_then(|card| card.value.web.clone()),
        }
    }
}
