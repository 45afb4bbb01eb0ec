//! Which server governs a group, as far as this one knows.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_host::{Lane, Route};
use guildhall_protocol::{ChainPart, Frame, GroupId, Hint, Lookup, Problem, Request, Signed};

use crate::Server;
use crate::answer::Answer;
use crate::authority::Load;
use crate::machine::{Command, Group, Known, TenureId};
use crate::peer::Heard;
use crate::space::{COMMAND_BYTES, Floor};

/// How long a lookup waits for its hints.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);
/// How long a full server keeps a chain in memory, so that its users can go on reading.
const UNFILED_FOR: Duration = Duration::from_secs(60);
const CROWDED_WAIT_MS: u32 = 5000;

impl Server {
    pub(crate) fn known(&self, group: GroupId) -> Option<Arc<Known>> {
        let learning = self.home.learning.read().get(&group).cloned();
        let filed = self.shard(group).view().directory.get(&group).cloned();
        let length = |known: &Arc<Known>| known.chain.records().len();
        filed.into_iter().chain(learning).max_by_key(length)
    }

    /// The records after the first `had`, with the authority's card.
    pub(crate) fn chain_part(&self, known: &Known, had: u32) -> ChainPart {
        let is_own = known.chain.current().server == self.config.key.public();
        known.chain.part(had, if is_own { Some(self.card()) } else { known.card.clone() })
    }

    /// Verifies `part`, and files what is new in it. Everyone here sees it at once.
    pub(crate) fn learn(self: &Arc<Self>, group: GroupId, part: &ChainPart) {
        let ours = self.known(group);
        let Some(shown) = Known::from_part(ours.as_deref(), group, part) else { return };
        let mut learning = self.home.learning.write();
        let better = match learning.get(&group).or(ours.as_ref()) {
            Some(ours) => ours.improved_by(&shown),
            None => Some(shown),
        };
        let Some(better) = better.map(Arc::new) else { return };
        learning.insert(group, better.clone());
        let server = self.clone();
        self.spawn(async move {
            while let Err(problem) = server.file(&better).await {
                if problem == Problem::Full {
                    tokio::time::sleep(UNFILED_FOR).await;
                    break;
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            server.home.learning.write().retain(|_, latest| !Arc::ptr_eq(latest, &better));
        });
    }

    /// A chain that may end a tenure here is filed even on a full disk.
    pub(crate) async fn file(&self, known: &Known) -> Result<(), Problem> {
        let (group, records) = (known.chain.group(), known.chain.records().len());
        let (shard, tenure) = (self.shard(group), |number| TenureId { group, number });
        let is_behind = |held: &Arc<Group>| held.charge.chain.records().len() < records;
        let tenures = tenure(0)..=tenure(u32::MAX);
        let may_end = shard.view().groups.range(tenures).any(|(_, held)| is_behind(held));
        let _booking = match self.space.book(Floor::Additions, records * COMMAND_BYTES).await {
            Err(_) if may_end => None,
            booking => Some(booking?),
        };
        shard.propose(&Command::Learn(known.clone())).await.map(drop).or(Err(Problem::Unavailable))
    }

    pub(crate) async fn chain(&self, group: GroupId, had: u32) -> Answer<Frame> {
        // A replica that lags may not have the group yet, or the records that the caller has.
        let is_enough = |known: Arc<Known>| known.chain.records().len() >= had as usize;
        if had > 0 || self.known(group).is_none() {
            let confirmed = self.shard(group).log.confirm().await;
            if !self.known(group).is_some_and(is_enough) {
                confirmed?;
            }
        }
        Ok(Frame::Chain(self.chain_part(&*self.known(group).ok_or(Problem::UnknownGroup)?, had)))
    }

    /// `Busy` if the group's authority has lately answered this home, but slowly.
    pub(crate) fn crowded(&self, group: GroupId) -> Answer<Frame> {
        let authority = self.known(group).ok_or(Problem::UnknownGroup)?.chain.current().server;
        match self.home.links.is_crowded(authority) {
            true => Err(Problem::Busy { retry_after_ms: CROWDED_WAIT_MS }.into()),
            false => Ok(Frame::Done),
        }
    }

    /// Whether a user of this home can get anywhere with `known`.
    fn leads_somewhere(&self, known: &Known, tenure: u32) -> bool {
        let authority = known.chain.current();
        let is_reachable = known.card.is_some() && !self.home.links.is_failing(authority.server);
        authority.number >= tenure && (is_reachable || authority.server == self.config.key.public())
    }

    pub(crate) async fn lookup(self: &Arc<Self>, lookup: Signed<Lookup>) -> Answer<Frame> {
        let Lookup { group, known: had, tenure, ref hints, .. } = lookup.value;
        let usable = || self.known(group).filter(|known| self.leads_somewhere(known, tenure));
        if let Some(known) = usable() {
            // The chain is public, so only a lookup that makes this server call out is checked.
            return Ok(Frame::Chain(self.chain_part(&known, had)));
        }
        let _ticket = self.admission.admit(vec![Load::Errands])?;
        self.caller_of_lookup(&lookup).await?;
        let stored = self.known(group).and_then(|known| known.hint().cloned());
        let mut answers: FuturesUnordered<_> =
            hints.iter().chain(&stored).map(|hint| self.ask_chain(hint, group)).collect();
        let search = async { while usable().is_none() && answers.next().await.is_some() {} };
        let _ = tokio::time::timeout(LOOKUP_WAIT, Box::pin(search)).await;
        Ok(Frame::Chain(self.chain_part(&*self.known(group).ok_or(Problem::UnknownGroup)?, had)))
    }

    pub(super) async fn ask_chain(self: &Arc<Self>, hint: &Hint, group: GroupId) {
        let known = self.known(group).map_or(0, |known| known.chain.records().len() as u32);
        let body = Request::Chain { group, known }.to_bytes();
        if let Ok((frame, _)) = self.call(hint, Route::Client, Lane::Live, body, LOOKUP_WAIT).await
            && let Some(Heard::Client(Frame::Chain(part))) = Heard::from_prefixed(&frame)
        {
            self.learn(group, &part);
        }
    }
}
