//! Shows a home a group's chain. A home files no stranger's, so one that does not know the group,
//! or has lost it, is also shown that its own users have joined.

use guildhall_flow::CALL_LIMIT;
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::history::Reader;
use guildhall_protocol::limits::INTRODUCED_JOINS_MAX;
use guildhall_protocol::{Chain, Entry, Frame, Problem, PublicKey, Request, Slot};
use guildhall_replica::peer::Heard;
use tokio::time::timeout;

use crate::LocalTenure;

/// What a home has said to a chain.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Shown {
    Filed,
    /// It may take other groups' chains, and this one later.
    Refused,
}

impl LocalTenure {
    /// `None` if the home at `link` does not answer, or can take no call just now.
    pub(crate) async fn show_chain(&self, chain: &Chain, link: &Link) -> Option<Shown> {
        let (group, chain) = (self.id.group, chain.part(0, Some(self.replica().card())));
        let witness = Request::Witness { group, chain: chain.clone(), statement: None };
        let mut answer = self.call_home(link, witness).await?;
        if answer == Frame::Problem(Problem::UnknownGroup)
            && let Some(joins) = self.joins_from(link.server()).await
        {
            answer = self.call_home(link, Request::Introduce { group, chain, joins }).await?;
        }
        match answer {
            Frame::Done => Some(Shown::Filed),
            Frame::Problem(Problem::Busy { .. } | Problem::Unavailable) => None,
            _ => Some(Shown::Refused),
        }
    }

    /// By the clients' route, on which the network refuses private addresses as it does for any hint.
    /// The calls begin at a switch, when joins are waiting, so their handshakes go to the threads
    /// that give way.
    async fn call_home(&self, link: &Link, request: Request) -> Option<Frame> {
        let call = link.errand(Route::Client, Lane::History, request.to_bytes());
        let (frame, _) = timeout(CALL_LIMIT, call).await.ok()?.ok()?;
        self.replica().versions.check_answer(link.server(), &frame).ok()?;
        let Heard::Client(frame) = Heard::from_prefixed(&frame)? else { return None };
        Some(frame)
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
                if let Slot::Full { entry, .. } = reader.slot(positions.swap_remove(drawn))? {
                    joins.push(entry);
                }
            }
            Ok(joins)
        };
        self.shard().state.read_at_leisure(read).await.ok()
    }
}
