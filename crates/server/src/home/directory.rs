//! Which server governs a group, as far as this one knows.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::Shared;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_client::Link;
use guildhall_host::{Lane, Route};
use guildhall_protocol::{
    Card, ChainPart, Frame, GroupId, Hint, Lookup, Problem, PublicKey, Request, Signed, Tag, hash,
};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Server;
use crate::answer::Answer;
use crate::authority::Load;
use crate::machine::{Command, Group, Known, TenureId};
use crate::peer::Heard;
use crate::space::{COMMAND_BYTES, Floor};

/// How long a lookup waits for a hint, and how long that hint's answer then stands for others.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);
/// Groups that one user may bring to a replica's directory. Others can still bring theirs.
const INTRODUCED_MAX: u32 = 2048;
/// How long a full server keeps a chain in memory, so that its users can go on reading.
const UNFILED_FOR: Duration = Duration::from_secs(60);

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

    /// The rest of the chain, if the tenure is known to be over.
    pub(crate) fn chain_after(&self, id: TenureId) -> Option<ChainPart> {
        let known = self.known(id.group).filter(|known| known.tenure() > id)?;
        Some(self.chain_part(&known, known.chain.tenures()[id.number as usize].records))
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
        drop(learning);
        let server = self.clone();
        self.spawn(async move {
            server.home.upstreams.follow_chain(group);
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

    /// What is known of `group`, if it has reached the tenure `least` and its server can be called.
    pub(super) fn leading_somewhere(&self, group: GroupId, least: u32) -> Option<Arc<Known>> {
        self.known(group).filter(|known| {
            let authority = known.chain.current();
            authority.number >= least
                && (known.card.is_some() || authority.server == self.config.key.public())
        })
    }

    /// The same, for which the lookup's hints are asked if need be.
    pub(super) async fn find(
        self: &Arc<Self>,
        lookup: &Signed<Lookup>,
        least: u32,
    ) -> Answer<Option<Arc<Known>>> {
        let Lookup { group, ref hints, .. } = lookup.value;
        let found = || self.leading_somewhere(group, least);
        // Another replica may have filed it a moment ago.
        if found().is_some() || self.shard(group).log.confirm().await.is_ok() && found().is_some() {
            // The chain is public, so only a lookup that makes this server call out is checked.
            return Ok(found());
        }
        let _ticket = self.admission.admit(vec![Load::Errands])?;
        let user = self.caller_of_lookup(lookup).await?.user();
        let _share = self.admission.admit(vec![Load::Lookups(user)])?;
        // Counted first, because the chain is filed even if the user goes away.
        let is_new = self.known(group).is_none();
        if is_new {
            self.introduce(user, 1)?;
        }
        let stored = self.known(group).and_then(|known| known.hint().cloned());
        // An authority that is down is already being probed, by its trunk.
        let is_probed =
            |hint: &Hint| Some(hint) == stored.as_ref() && self.home.upstreams.is_down(hint.server);
        let hints = hints.iter().chain(&stored).filter(|hint| !is_probed(hint));
        let mut answers =
            FuturesUnordered::from_iter(hints.map(|hint| self.ask_chain(hint, group, least)));
        while found().is_none() && answers.next().await.is_some() {}
        if is_new && self.known(group).is_none() {
            self.introduce(user, -1)?;
        }
        Ok(found())
    }

    /// Changes the count of groups that `user` has had this replica file, unless that is too many.
    fn introduce(&self, user: PublicKey, change: i32) -> Result<(), Problem> {
        let mut introduced = self.home.introduced.lock();
        match introduced.get(&user).copied().unwrap_or(0).saturating_add_signed(change) {
            0 => introduced.remove(&user),
            count @ ..=INTRODUCED_MAX => introduced.insert(user, count),
            _ => return Err(Problem::NotAllowed),
        };
        Ok(())
    }

    pub(crate) async fn lookup(self: &Arc<Self>, lookup: Signed<Lookup>) -> Answer<Frame> {
        let Lookup { group, known: had, tenure, .. } = lookup.value;
        if let Some(found) = self.find(&lookup, tenure).await?
            && self.home.upstreams.is_down(found.chain.current().server)
        {
            self.find(&lookup, found.tenure().number + 1).await?;
        }
        Ok(Frame::Chain(self.chain_part(&*self.known(group).ok_or(Problem::UnknownGroup)?, had)))
    }

    /// Learns what `hint` has of the chain. A crowd that asks the same thing shares one call.
    fn ask_chain(self: &Arc<Self>, hint: &Hint, group: GroupId, least: u32) -> Asking {
        let question = hash(Tag::Server, &("lookup", hint, group, least));
        let mut asking = self.home.asking.lock();
        let ask = || {
            let link = Link::new(hint, self.host.net.clone(), self.host.random.clone());
            let ((done, answered), server) = (oneshot::channel(), self.clone());
            let known = self.known(group).map_or(0, |known| known.chain.records().len() as u32);
            self.spawn(async move {
                let until = Instant::now() + LOOKUP_WAIT;
                let call = link.call(
                    Route::Client,
                    Lane::Live,
                    Request::Chain { group, known }.to_bytes(),
                );
                if let Ok(Ok((frame, _))) = timeout_at(until, call).await
                    && let Some(Heard::Client(Frame::Chain(part))) = Heard::from_prefixed(&frame)
                {
                    server.learn(group, &part);
                }
                drop(done);
                sleep_until(until).await;
                server.home.asking.lock().remove(&question);
            });
            answered.shared()
        };
        asking.entry(question).or_insert_with(ask).clone()
    }
}

/// Ends when a hint has answered, or has had its time.
pub type Asking = Shared<oneshot::Receiver<()>>;

/// The directory, as the trunks see it.
pub struct Filed(pub Weak<Server>);

impl guildhall_home::Directory for Filed {
    fn authority(&self, group: GroupId) -> Option<(u32, Signed<Card>)> {
        let server = self.0.upgrade()?;
        let known = server.known(group)?;
        Some((known.tenure().number, server.chain_part(&known, u32::MAX).card?))
    }

    fn chain_after(&self, group: GroupId, tenure: Option<u32>) -> Option<ChainPart> {
        let server = self.0.upgrade()?;
        match tenure {
            Some(number) => server.chain_after(TenureId { group, number }),
            None => Some(server.chain_part(&*server.known(group)?, 0)),
        }
    }

    fn learn(&self, group: GroupId, part: &ChainPart) {
        self.0.upgrade().inspect(|server| server.learn(group, part));
    }

    fn is_incompatible(&self, other: PublicKey, answer: &[u8]) -> bool {
        self.0.upgrade().is_some_and(|server| server.versions.check_answer(other, answer).is_err())
    }
}
