//! Tells another server a group's chain, and hears what it has filed. A home files no stranger's
//! chain, so one that does not know the group, or has lost it, is also shown that its own users have joined.

use guildhall_flow::CALL_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::history::Reader;
use guildhall_protocol::limits::INTRODUCED_JOINS_MAX;
use guildhall_protocol::{Chain, ChainPart, Entry, Frame, Problem, PublicKey, Request};

use crate::peers::Peer;
use crate::{Authority, LocalTenure};

/// What a server has said to a chain.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Shown {
    /// That very chain is in its log.
    Filed,
    /// It has filed records that the chain lacks: later ones, or a rival branch. They are unverified.
    Other(ChainPart),
    /// It has not filed it. It may take other groups' chains, and this one later.
    Refused,
}

impl Authority {
    /// Calls a server that a group's member has named. `None` if it does not answer, or can take no
    /// call just now.
    ///
    /// The clients' route refuses private addresses, as for any hint. On the history lane the
    /// handshake gives way to joins, and the connection closes after the answer.
    pub(crate) async fn call_home(
        &self,
        link: &Peer,
        lane: Lane,
        request: &Request,
    ) -> Option<Frame> {
        match link.request(request, lane, CALL_LIMIT).await? {
            Frame::Problem(Problem::Busy { .. } | Problem::Unavailable) => None,
            frame => Some(frame),
        }
    }
}

impl LocalTenure {
    /// Has the server at `link` file `chain` with this server's card, and learns any later records
    /// that it has. The tenure need not be held here. `None` as for [`Authority::call_home`].
    pub(crate) async fn show_chain(&self, chain: &Chain, link: &Peer) -> Option<Shown> {
        let (group, told) = (self.id.group, chain.part(0, Some(self.replica().card())));
        let tell = |joins| Request::Tell { group, chain: told.clone(), joins };
        let mut answer = self.authority.call_home(link, Lane::History, &tell(Vec::new())).await?;
        if answer == Frame::Problem(Problem::UnknownGroup)
            && let Some(joins) = self.joins_from(link.server()).await.filter(|it| !it.is_empty())
        {
            answer = self.authority.call_home(link, Lane::History, &tell(joins)).await?;
        }
        let Frame::Chain(filed) = answer else { return Some(Shown::Refused) };
        let Some(ours) = chain.records().get(filed.skipped as usize..) else {
            return Some(Shown::Refused);
        };
        Some(if ours == filed.records {
            Shown::Filed
        } else if ours.starts_with(&filed.records) {
            Shown::Refused
        } else {
            self.replica().learn(group, &filed);
            Shown::Other(filed)
        })
    }

    /// The entries that admitted some of the members who name `home`. They are drawn anew for each
    /// call, since anyone can name a home at which they have no account.
    async fn joins_from(&self, home: PublicKey) -> Option<Vec<Entry>> {
        let stream = self.glance()?.group.group_wide()?.clone();
        let random = self.replica().host.random.clone();
        let read = move |archive: &_, reach| {
            let members = stream.state().roster.iter().map(|(_, member)| member);
            let members = members.filter(|member| member.profile.home == Some(home));
            let mut positions = Vec::from_iter(members.map(|member| member.joined));
            let (reader, mut joins) = (Reader::new(&stream, archive, reach), Vec::new());
            for _ in 0..positions.len().min(INTRODUCED_JOINS_MAX) {
                let drawn = random.below(positions.len() as u64) as usize;
                joins.extend(reader.slot(positions.swap_remove(drawn))?.entry().cloned());
            }
            Ok(joins)
        };
        self.shard().state.read_at_leisure(read).await.ok()
    }
}
