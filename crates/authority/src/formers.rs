//! What a tenure and a server that had its group before ask each other. None of it depends on a
//! circle, or shows that server anything of the roster but what has become of homes and members that it knew.

use std::sync::Arc;

use guildhall_machine::history::Reader;
use guildhall_machine::{Command, HomeStep, Span, TenureId};
use guildhall_protocol::{ChainPart, Head, Hint, PublicKey};
use guildhall_replica::peer::{Dependents, PeerFrame};
use guildhall_replica::{Answer, Load};

use crate::{Authority, Cut, LocalTenure};

/// Homes that one answer names. It counts the rest.
const HOMES_NAMED_MAX: usize = 64;

impl Cut {
    /// The last earlier tenure that `server` had.
    fn former_tenure_of(&self, server: PublicKey) -> Option<u32> {
        let tenures = self.group.tenure.chain.tenures().iter().rev().skip(1);
        tenures.filter(|tenure| tenure.server == server).map(|tenure| tenure.number).next()
    }
}

impl Authority {
    /// Takes the news from the group's present authority. `Yes` once this server holds nothing of
    /// `tenure`, or of an earlier one.
    pub(crate) async fn take_news(
        self: &Arc<Self>,
        caller: PublicKey,
        tenure: TenureId,
        chain: ChainPart,
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let view = self.replica.shard(tenure.group).confirmed_view().await?;
        if view.directory.contains_key(&tenure.group) {
            self.witness(tenure.group, chain.clone(), None).await?;
            self.replica.hear(caller, tenure.group, &chain).await?;
        } else if let Some(copy) = view.held(tenure.group).next()
            && chain.records.len() > copy.tenure.chain.records().len()
        {
            // A copy that waits for its fate goes by what is filed.
            self.replica.learn(tenure.group, &chain);
        }
        let known = self.replica.known(tenure.group);
        let may_ask = known.is_none_or(|known| known.chain.current().server == caller);
        let is_erased =
            view.groups.range(TenureId { number: 0, ..tenure }..=tenure).next().is_none();
        Ok(if may_ask && is_erased { PeerFrame::Yes } else { PeerFrame::No })
    }
}

impl LocalTenure {
    /// Whether the history has `head`, of the group-wide stream, and all of `run`. They are the ends
    /// of the copy that `caller` has of the tenure `earlier`.
    pub(crate) async fn continues(
        &self,
        caller: PublicKey,
        earlier: u32,
        (head, run): (Head, Option<Span>),
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica().admission.admit(vec![Load::Errands])?;
        let group = self.current().await?.group.clone();
        let is_callers = group.tenure.chain.tenure(earlier).is_some_and(|it| it.server == caller);
        let stream = group.group_wide().filter(|_| is_callers && earlier < self.id.number);
        let stream = stream.cloned().ok_or(PeerFrame::No)?;
        let has_run = run.is_some_and(|run| group.tenure.ancestry.covers(run));
        let read = move |archive: &_, reach| {
            let reader = Reader::new(&stream, archive, reach);
            let Some(seal) = reader.seal_of(earlier)?.filter(|seal| head.position <= *seal) else {
                return Ok(PeerFrame::Continued { sealed: None, has_run });
            };
            let has_head = reader.id(head.position)? == head.id;
            let sealed = Some(reader.header(seal)?.time).filter(|_| has_head);
            Ok(PeerFrame::Continued { sealed, has_run })
        };
        Ok(self.shard().state.read_at_leisure(read).await?)
    }

    /// Who would lose the way to the group if `caller`, which holds no copy of it, were switched off.
    pub(crate) async fn dependents(&self, caller: PublicKey) -> Answer<PeerFrame> {
        let _ticket = self.replica().admission.admit(vec![Load::Errands])?;
        let cut = self.current().await?;
        let (homes, former) = (&cut.group.homes, cut.former_tenure_of(caller));
        let untold = homes.all().filter(|(home, row)| {
            let needs = |former| row.is_none_or(|row| row.since <= former && !row.is_told());
            *home != caller && former.is_some_and(needs)
        });
        let untold = Vec::from_iter(untold.map(|(home, _)| home));
        let hint = |&server: &PublicKey| {
            let addresses = homes.hints_of(server).last().map(|hint| hint.addresses.clone());
            Hint { server, addresses: addresses.unwrap_or_default() }
        };
        let dependents = Dependents {
            has_homeless: self.has_homeless_of(&cut, former).await?,
            members: homes.members_at(&caller),
            untold_homes: untold.len() as u64,
            named: untold.iter().take(HOMES_NAMED_MAX).map(hint).collect(),
        };
        // It will not be there to say so later.
        if cut.group.tenure.ancestry.keepers.iter().any(|keeper| keeper.hint.server == caller) {
            self.note_erasure(caller).await?;
        }
        Ok(PeerFrame::Dependents(dependents))
    }

    /// Nobody can tell such a member where the group is. To note who has been back would show the use of circles.
    async fn has_homeless_of(&self, cut: &Cut, former: Option<u32>) -> Answer<bool> {
        let group = cut.group.clone();
        let read = move |archive: &_, reach| {
            let Some((stream, former)) = group.group_wide().zip(former) else { return Ok(false) };
            let end = Reader::new(stream, archive, reach).seal_of(former)?;
            Ok(stream.state().roster.iter().any(|(user, it)| {
                it.profile.home.is_none()
                    && Some(it.joined) < end
                    && user != group.tenure.chain.owner()
            }))
        };
        Ok(self.shard().state.read_at_leisure(read).await?)
    }

    pub(crate) async fn note_erasure(&self, server: PublicKey) -> Answer<()> {
        let step = HomeStep::Erased { server };
        self.shard().propose(&Command::Homes { tenure: self.id, step }).await?;
        Ok(())
    }
}
