//! Making invites and their links.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use guildhall_protocol::limits::HINTS_MAX;
use guildhall_protocol::verify::Verifier;
use guildhall_protocol::{
    Ask, Content, Frame, Hint, InviteLink, InviteTerms, Operation, PublicKey, SecretKey, StreamId,
    Time, Verdict,
};

use crate::ask::Asker;
use crate::question::{Question, Routing, Setback};
use crate::write::refused;
use crate::{Error, Group};

struct Homes(Asker);

impl Question for Homes {
    type Sent = Ask;
    type Answer = Vec<Hint>;

    fn routing(&self) -> Routing {
        Routing::Live
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Bytes, Ask), Error> {
        Ok(self.0.sign(group, tenure, via, Operation::Homes))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<Vec<Hint>, Setback> {
        match frame {
            Frame::Verdicts(signed) if matches!(signed.value.verdicts[..], [Verdict::Homes(_)]) => {
                let homes = verifier.homes(&ask, &signed)?;
                group.knowledge().set_time(signed.value.time);
                Ok(homes)
            }
            frame => Err(self.0.other(group, verifier, &ask, frame)),
        }
    }
}

impl Group {
    /// Publishes an invite to each of `streams`, and returns one link that holds them all.
    ///
    /// Beside the hints of [`Group::link`], the link names a few members' homes. They are told of
    /// every handoff, so it outlives the present authority.
    pub async fn invite(
        &self,
        streams: &[StreamId],
        valid_for: Duration,
        uses: Option<u32>,
    ) -> Result<InviteLink, Error> {
        let homes = self.exchange(&mut Homes(Asker::default())).await?;
        let valid_s = valid_for.as_secs().try_into().unwrap_or(Time::MAX);
        let terms = InviteTerms { expires: self.time().await?.saturating_add(valid_s), uses };
        // A key for each stream, so that the group-wide stream shows no trace of a circle's.
        let secret = |&stream| (stream, SecretKey::from_seed(self.client().random().bytes()));
        let mut invites: Vec<_> = streams.iter().map(secret).collect();
        invites.sort_by_key(|(stream, _)| *stream != self.id().stream());
        let mut entries = Vec::new();
        for (stream, key) in &invites {
            entries.push(self.sign(*stream, Content::Invite { key: key.public(), terms }).await?);
        }
        let (verdicts, entries) = self.submit_keeping(entries).await?;
        for (entry, result) in entries.iter().zip(verdicts.results()) {
            result.map_err(|refusal| refused(entry, refusal))?;
        }
        Ok(self.link_with(invites, &homes))
    }

    /// A link with the present tenure, and as hints the authority and the user's home.
    pub fn link(&self, invites: Vec<(StreamId, SecretKey)>) -> InviteLink {
        self.link_with(invites, &[])
    }

    fn link_with(&self, invites: Vec<(StreamId, SecretKey)>, homes: &[Hint]) -> InviteLink {
        let directory = &self.knowledge().directory;
        let current = directory.chain.as_ref().map(|chain| *chain.current());
        let governs = |hint: &&Hint| current.is_none_or(|tenure| tenure.server == hint.server);
        let known = directory.sources().filter(governs).chain(&self.client().options().home);
        let mut servers = BTreeSet::new();
        let hints = known.chain(homes).filter(|hint| servers.insert(hint.server));
        let hints = hints.take(HINTS_MAX).cloned().collect();
        let tenure = current.map_or(directory.least_tenure, |tenure| tenure.number);
        InviteLink { group: self.id(), tenure, hints, invites }
    }
}
