//! A stopped server asks its standby for more, so that no reopening passes over a newer copy unasked.
//!
//! The owner hears the outcome, so only her own streams count. What it has in others [is fetched](super::shortfall).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use guildhall_flow::WAIT_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::Group;
use guildhall_machine::history::Reader;
use guildhall_protocol::{Chain, GroupId, Head, Hint, Positions, Problem, PublicKey, StreamId};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load};

use crate::Authority;
use crate::peers::Peer;

/// Streams, each with the slots whose texts a copy may lack.
type Lacking = Vec<(StreamId, Vec<Positions>)>;

pub(super) fn streams_of<'a>(
    copy: &'a Group,
    owner: &PublicKey,
) -> impl Iterator<Item = StreamId> + use<'a> {
    let public = copy.streams.iter().filter(|(_, it)| !it.tip().is_circle()).map(|(id, _)| id);
    copy.circles_of(owner).into_iter().chain(public.copied())
}

impl Authority {
    /// Ends the request if `chain` names another server as its standby, and that has more than `copy` in the
    /// owner's streams, or is silent. Else it takes whatever more that has. It may be at `hint`.
    pub(crate) async fn become_newest(
        self: &Arc<Self>,
        copy: &Group,
        chain: &Chain,
        hint: Option<&Hint>,
    ) -> Answer<()> {
        let own = self.replica.config.key.public();
        let Some(standby) = chain.provisions().standby.filter(|it| *it != own) else {
            return Ok(());
        };
        let (group, owner) = (chain.group(), chain.owner());
        let streams = self.lacking(copy, owner).await.ok_or(Problem::OlderCopy)?;
        let request = PeerRequest::HasMore { group, owner, streams };
        let ask = async |hint| {
            Some((
                hint,
                Peer::new(&self.replica, hint).ask(&request, Lane::Live, WAIT_LIMIT).await?,
            ))
        };
        let hints = hint.into_iter().chain(copy.tenure.standby()).filter(|it| it.server == standby);
        let answers = join_all(BTreeSet::from_iter(hints).into_iter().map(ask)).await;
        let (hints, answers): (Vec<&Hint>, Vec<_>) = answers.into_iter().flatten().unzip();
        let (hint, streams) = (*hints.first().ok_or(Problem::OlderCopy)?, copy.streams.clone());
        let read = move |archive: &_, reach| {
            for answer in &answers {
                let heads = match answer {
                    PeerFrame::No => continue,
                    PeerFrame::MoreUnless(heads) => heads,
                    _ => return Ok(false),
                };
                for head in heads {
                    let Some(stream) = streams.get(&head.stream) else { return Ok(false) };
                    if !Reader::new(stream, archive, reach).has(head)? {
                        return Ok(false);
                    }
                }
            }
            Ok(true)
        };
        match self.replica.shard(group).state.read_at_leisure(read).await {
            Ok(true) => self.tenure(copy.id()).catch_up_with(hint).await,
            _ => Err(Problem::OlderCopy.into()),
        }
    }

    /// What `copy` lacks in the streams of `owner`. It may have to read all of it.
    async fn lacking(&self, copy: &Group, owner: PublicKey) -> Option<Lacking> {
        let state = &self.replica.shard(copy.id().group).state;
        let (missing, held) = (state.missing_texts(copy).await.ok()?, copy.streams.clone());
        let own = Vec::from_iter(streams_of(copy, &owner));
        let read = move |archive: &_, reach| {
            let lacking = |id: &StreamId| {
                let texts = missing.get(id).into_iter().flatten();
                let stream = held.get(id)?;
                let texts = texts.map(|it| stream.jumps().indexes_of(it));
                let reader = Reader::new(stream, archive, reach);
                Some((*id, texts.chain(reader.damaged()).collect()))
            };
            Ok(own.iter().filter_map(lacking).collect())
        };
        state.read_at_leisure(read).await.ok()
    }

    /// The standby's end.
    pub(crate) async fn has_more(
        &self,
        caller: PublicKey,
        (group, owner): (GroupId, PublicKey),
        streams: Lacking,
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let shard = self.replica.shard(group);
        let view = shard.confirmed_view().await?;
        let copy = view.stopped(group).filter(|it| {
            it.tenure.last_cut().is_some()
                && it.tenure.chain.tenures().iter().any(|tenure| tenure.server == caller)
        });
        let copy = copy.cloned().ok_or(PeerFrame::No)?;
        // A former server lacks a whole tenure, and is shown none of that.
        if copy.tenure.chain.current().server != caller {
            return Ok(PeerFrame::Yes);
        }
        let mut asked = BTreeMap::from_iter(streams_of(&copy, &owner).map(|id| (id, Vec::new())));
        asked.extend(streams);
        let read = move |archive: &_, reach| {
            let mut heads = Vec::new();
            for (stream, lacking) in &asked {
                let Some(held) = copy.streams.get(stream) else { continue };
                let reader = Reader::new(held, archive, reach);
                if reader.has_message_in(lacking)? {
                    return Ok(PeerFrame::Yes);
                }
                let position = reader.last_members_commit()?;
                heads.push(Head { stream: *stream, position, id: reader.id(position)? });
            }
            Ok(PeerFrame::MoreUnless(heads))
        };
        Ok(shard.state.read_at_leisure(read).await?)
    }
}
