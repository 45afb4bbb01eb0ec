//! Compares a group's branches with another server's. That is how a server that was cut off or restored
//! hears that the group has gone on, and how two that govern rival branches meet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_host::Lane;
use guildhall_machine::{Command, Known};
use guildhall_protocol::limits::RIVALS_MAX;
use guildhall_protocol::{
    Chain, ChainPart, Contest, Frame, GroupId, Hash, Problem, PublicKey, Request, Tagged, VouchTree,
};
use guildhall_replica::{Answer, Load};
use tokio::time::Instant;

use crate::Authority;
use crate::peers::Peer;
use crate::showing::Shown;
use crate::witnesses::has_governed;

/// Between two comparisons of a chain on which two servers differ.
pub const COMPARE_PERIOD: Duration = Duration::from_secs(20);
/// Chains that a former server is shown together.
const SHOWN_AT_ONCE: usize = 64;

/// The last records of what another server says that it has filed.
pub struct Filed {
    last: Hash,
    rivals: Vec<Hash>,
}

impl Filed {
    /// Whether that server would show `chain` to the next who asks.
    pub fn has(&self, chain: &Chain) -> bool {
        self.follows(chain) || self.rivals.contains(&chain.last())
    }

    /// Whether `chain` is that server's own branch, so that no earlier tenure commits there.
    pub fn follows(&self, chain: &Chain) -> bool {
        self.last == chain.last()
    }
}

impl Authority {
    /// Files `chain`, and answers with every branch that is filed.
    pub async fn branches(
        self: &Arc<Self>,
        group: GroupId,
        chain: Option<ChainPart>,
    ) -> Answer<Frame> {
        let is_shown = chain.is_some();
        match chain {
            Some(chain) => drop(self.witness(group, chain, None).await?),
            None => {
                let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
                self.replica.shard(group).log.confirm().await?;
            }
        }
        let filed = self.replica.filed(group).ok_or(Problem::UnknownGroup)?;
        let whole = |branch: &Known| self.replica.chain_part(branch, 0);
        // A server that shows its chain may be about to number a loss, which must be above theirs too.
        let beaten = filed.beaten.iter().filter(|_| is_shown).map(|it| it.part(0, None));
        let rivals = filed.rivals.iter().map(whole).chain(beaten).take(RIVALS_MAX).collect();
        Ok(Frame::Branches { chain: whole(&filed), rivals })
    }

    /// Has the server at `link` file `shown`, and learns and returns what it has filed of `group`, if
    /// anything. `None` as for [`Self::call_home`].
    pub(crate) async fn compare(
        &self,
        (link, lane): (&Peer, Lane),
        group: GroupId,
        shown: Option<&Known>,
    ) -> Option<Option<Filed>> {
        let replica = &self.replica;
        let request = Request::Compare { group, chain: shown.map(|it| replica.chain_part(it, 0)) };
        let Frame::Branches { chain, rivals } = self.call_home(link, lane, &request).await? else {
            return Some(None);
        };
        let last = chain.records.last().map(Tagged::digest);
        let (ours, own) = (replica.known(group), chain.clone());
        let verify = move || {
            let verified = |part: &ChainPart| Known::from_part(ours.as_deref(), group, part);
            Some(Known { rivals: rivals.iter().filter_map(verified).collect(), ..verified(&own)? })
        };
        let Some(theirs) = replica.host.threads.read(verify).await else { return Some(None) };
        let rivals = theirs.rivals.iter().map(|it| &it.chain);
        let rivals = rivals.filter(|it| theirs.chain.contest(it) != Contest::Loses);
        let filed = last.map(|last| Filed { last, rivals: rivals.map(|it| it.last()).collect() });
        replica.learn_verified(theirs);
        if replica.known(group).is_some_and(|it| it.chain.current().server == link.server()) {
            replica.hear(link.server(), group, &chain).await.ok()?;
        }
        Some(filed)
    }
}

/// When each chain that one witness does not vouch for was last compared with it. `None` if it did not
/// know the group: it then hears of it only by being told, and answers that with any other branch.
#[derive(Default)]
pub struct Comparisons(BTreeMap<Hash, Option<Instant>>);

impl Comparisons {
    /// Compares those of `chains` that are due, the longest waiting first. Safe to cancel.
    pub async fn make(
        &mut self,
        authority: &Arc<Authority>,
        link: &Peer,
        (chains, vouched): (&[Arc<Chain>], &VouchTree),
    ) -> Option<()> {
        let (replica, own) = (&authority.replica, authority.replica.config.key.public());
        // The answer may have been lost by which the witness said that it has filed a stored loss.
        for chain in chains.iter().filter(|it| it.current().copied.is_some()) {
            let stored = authority.stored_loss(chain.group());
            if stored.is_some_and(|it| vouched.has(it.chain.last())) {
                authority.compare((link, Lane::Live), chain.group(), None).await?;
            }
        }
        let known = chains.iter().filter_map(|chain| replica.known(chain.group()));
        let (agreed, lacking): (Vec<_>, Vec<_>) = (known
            .filter(|it| it.chain.current().server == own))
        .partition(|it| vouched.has(it.chain.last()));
        for known in agreed {
            authority.drop_rivals_at(link.server(), &known).await.ok()?;
        }
        let lacking = BTreeMap::from_iter(lacking.into_iter().map(|it| (it.chain.last(), it)));
        self.0.retain(|last, _| lacking.contains_key(last));
        let mut due =
            Vec::from_iter(lacking.iter().map(|(last, it)| (self.0.get(last).copied(), it)));
        let is_old = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() >= COMPARE_PERIOD);
        due.retain(|(before, _)| before.is_none_or(is_old));
        due.sort_by_key(|(before, _)| *before);
        let is_former = due.iter().any(|(_, ours)| has_governed(&ours.chain, link.server()));
        for batch in due.chunks(if is_former { SHOWN_AT_ONCE } else { 1 }) {
            let mut answers = FuturesUnordered::new();
            for (before, ours) in batch {
                answers.push(async move {
                    (ours.chain.last(), authority.reconcile(link, ours, before.is_some()).await)
                });
            }
            while let Some((last, knows_group)) = answers.next().await {
                self.0.insert(last, knows_group?.then(Instant::now));
            }
        }
        Some(())
    }
}

impl Authority {
    /// Compares those of `chains` whose standby is at `link`, and speaks another version. Its own calls, which
    /// come before a rescue serves, may have met a cut.
    pub(crate) async fn look_for_rescues(&self, link: &Peer, chains: &[Arc<Chain>]) {
        let mut groups = chains.iter().filter(|it| it.provisions().standby == Some(link.server()));
        let mut ask = || Some(self.compare((link, Lane::Live), groups.next()?.group(), None));
        let mut answers =
            FuturesUnordered::from_iter(std::iter::from_fn(&mut ask).take(SHOWN_AT_ONCE));
        while let Some(Some(_)) = answers.next().await {
            answers.extend(ask());
        }
    }

    /// Hears the server at `link`, and shows it `ours` if need be. Returns whether it may know the group.
    async fn reconcile(
        self: &Arc<Self>,
        link: &Peer,
        ours: &Known,
        is_repeat: bool,
    ) -> Option<bool> {
        let (group, way) = (ours.chain.group(), (link, Lane::Live));
        if !is_repeat {
            let Some(theirs) = self.compare(way, group, None).await? else {
                // A home that has filed the chain, and now lacks it, was put back from a backup.
                let local = self.tenure(ours.tenure());
                let was_told =
                    local.glance().is_some_and(|it| it.group.homes.is_told(&link.server()));
                return Some(
                    was_told && local.show_chain(&ours.chain, link).await? == Shown::Filed,
                );
            };
            // A home that only lacks a new record is about to be told, on a lane that gives way to joins.
            // A former server may have gone back to when it governed, and listens only briefly.
            if ours.chain.has(theirs.last) && !has_governed(&ours.chain, link.server()) {
                return Some(true);
            }
        }
        self.compare(way, group, Some(ours)).await?;
        Some(true)
    }

    /// `server` has vouched for the chain, so it serves no rival. One that stops nothing needs no settling.
    async fn drop_rivals_at(&self, server: PublicKey, known: &Known) -> Answer<()> {
        for Known { chain, .. } in &known.rivals {
            if chain.current().server == server && !known.chain.yields_to(chain) {
                let (group, last) = (chain.group(), chain.last());
                self.replica.shard(group).propose(&Command::DropRival { group, last }).await?;
            }
        }
        Ok(())
    }
}
