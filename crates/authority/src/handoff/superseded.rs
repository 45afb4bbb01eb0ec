//! A tenure that has stopped or is released is kept because it may be all that is left of its group. Once the
//! group is safe with a later authority, it only keeps text that has been purged there, and a key.
//!
//! One that may have commits or texts which the later authority lacks is erased only on the operator's word. Until
//! then it [follows that one's purges](super::later_purges).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::{CALL_LIMIT, backoff};
use guildhall_host::Lane;
use guildhall_machine::{Command, Known, Outcome, Phase, SourceStep, TenureId};
use guildhall_protocol::{Chain, Contest, GroupId, Hint};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use tokio::time::sleep;

use super::later_purges::Common;
use crate::comparing::COMPARE_PERIOD;
use crate::debts::authority_of;
use crate::peers::Peer;
use crate::witnesses::witnesses_of;
use crate::{Authority, LocalTenure};

/// The longest wait between two looks.
const LOOK_PAUSE_MAX: Duration = Duration::from_secs(10);

/// Runs on the leader, and erases a stopped tenure when it can.
pub async fn await_successor(local: LocalTenure, attempt: u64) {
    let (mut common, mut is_kept) = (None::<Common>, false);
    for looks in 1.. {
        local.authority.outrank_earlier_reopening(local.id.group).await;
        sleep(backoff(looks, LOOK_PAUSE_MAX, local.replica().host.random.below(u64::MAX))).await;
        super::fate::drop_if_abandoned(&local).await;
        let tenure = local.glance().map(|cut| cut.group.tenure.clone());
        let Some((tenure, known)) = tenure.zip(local.later_chain()) else { continue };
        common.take_if(|it| it.record != known.chain.current().record);
        if !is_kept && local.is_safe_further_on().await {
            let has_loss = known.chain.current().loss != tenure.chain.current().loss;
            let is_spare = match &common {
                // A copy that never began has signed nothing.
                _ if tenure.is_copy() => Some(true),
                None if tenure.is_former_standbys() || has_loss => None,
                None => local.is_continued_by(&known).await.filter(|is_continued| *is_continued),
                Some(common) if tenure.is_former_standbys() => {
                    common.has_members_commits(&local).await
                }
                Some(common) if common.is_all_of(&local) => Some(true),
                Some(_) => local.is_continued_by(&known).await,
            };
            // Such texts may yet be purged, so the copy is not kept for good.
            let is_spare = match &common {
                Some(common) if is_spare == Some(true) && !tenure.is_copy() => {
                    common.has_more_texts(&local, &known).await.filter(|has| !has).and(is_spare)
                }
                _ => is_spare,
            };
            if is_spare == Some(true) {
                let erase = Command::Source { tenure: local.id, attempt, step: SourceStep::Erase };
                let _ = local.shard().propose(&erase).await;
                continue;
            }
            is_kept = is_spare.is_some();
            if is_kept {
                tracing::error!(group = %local.id.group, "keeping a stopped group: it may have commits that its present authority lacks");
            }
        }
        if common.is_none() {
            common = Common::find(&local, &known).await;
        }
        if let Some(common) = &mut common {
            common.follow_purges(&local, &known).await;
        }
    }
}

/// Does `work`. While the group is known to have left, it also asks the homes where that is now: the
/// last server that is known here may have handed it on, and gone for good. A target is asked too,
/// which may have dropped its copy because the group went on along another branch.
pub async fn with_news(local: LocalTenure, work: impl Future<Output = ()>) {
    let ask = async {
        loop {
            sleep(COMPARE_PERIOD).await;
            let Some(cut) = local.glance().filter(|_| local.later_chain().is_some()) else {
                continue;
            };
            let hints = witnesses_of(&cut.group, cut.time).chain(cut.group.tenure.counterpart());
            let own = local.replica().config.key.public();
            let hints = BTreeSet::from_iter(hints.filter(|it| it.server != own).cloned());
            drop(cut);
            let compare = async |hint| {
                let link = Peer::new(local.replica(), hint);
                local.authority.compare((&link, Lane::History), local.id.group, None).await
            };
            join_all(hints.iter().map(compare)).await;
        }
    };
    tokio::select! {
        biased;
        () = work => {}
        () = ask => {}
    }
}

impl Authority {
    /// Erases the stopped tenures of `group` on the operator's word, once the group is safe with a
    /// later one. Fails with the reason.
    pub async fn drop_stopped(self: &Arc<Self>, group: GroupId) -> Result<(), &'static str> {
        let shard = self.replica.shard(group);
        let view = shard.confirmed_view().await.or(Err("it is not serving"))?;
        let held =
            view.groups.range(TenureId { group, number: 0 }.onwards()).map(|it| &it.1.tenure);
        let stopped = Vec::from_iter(held.filter(|it| matches!(it.phase, Phase::Halted(_))));
        if stopped.is_empty() {
            return Err("it has no stopped copy of that group");
        }
        for tenure in stopped {
            if !self.tenure(tenure.id).is_safe_further_on().await {
                return Err("no later authority is known to have the group on all its replicas");
            }
            let (attempt, step) = (tenure.attempt, SourceStep::Erase);
            match shard.propose(&Command::Source { tenure: tenure.id, attempt, step }).await {
                Ok(Outcome::Done) => {}
                _ => return Err("the erasure was not committed"),
            }
        }
        Ok(())
    }
}

impl LocalTenure {
    /// Whether the last tenure of `known` is sure to have every commit of this one's. A server that
    /// was rolled back may have given receipts before it stopped. `None` if it has not said.
    async fn is_continued_by(&self, known: &Known) -> Option<bool> {
        let (replica, group) = (self.replica(), self.glance()?.group);
        let Some(head) = group.group_wide().map(|stream| stream.head().head()) else {
            return Some(true);
        };
        let (earlier, run) = (self.id.number, group.final_ancestry().last_run());
        let link = Peer::new(replica, &authority_of(replica, known)?);
        let request = PeerRequest::Continues { tenure: known.tenure(), earlier, head, run };
        let Heard::Peer(PeerFrame::Continued { sealed, has_run }) =
            self.authority.call_peer(&link, request).await?
        else {
            return None;
        };
        // No copy takes one seal without the others.
        if group.group_wide().is_some_and(|stream| stream.tip().tenure() > earlier) {
            return Some(sealed.is_some());
        }
        // Memory that goes back with the disks begins no run, but its commits are then dated too late.
        let mut circles = group.streams.values().filter(|it| !it.tip().is_group_wide());
        Some(sealed.is_some_and(|sealed| {
            circles.all(|it| it.head().tenure < earlier || has_run && it.head().time <= sealed)
        }))
    }

    /// Whether the group may have gone on from this released tenure by anything but handoffs.
    pub(super) fn is_followed_by_loss(&self) -> bool {
        let released = self.glance().map(|cut| cut.group.tenure.chain.current().record);
        let known = self.replica().known(self.id.group);
        known.zip(released).is_some_and(|(known, record)| {
            !known.chain.continues(record) || !known.rivals.is_empty()
        })
    }

    /// Whether a later tenure, the chain's last, is in this log or on all three replicas of its server.
    pub(super) async fn is_safe_further_on(&self) -> bool {
        let Some(known) = self.later_chain() else { return false };
        let (replica, tenure) = (self.replica(), known.tenure());
        if known.chain.current().server == replica.config.key.public() {
            return self.shard().view().groups.get(&tenure).is_some_and(|it| {
                !it.tenure.is_copy() && it.tenure.chain.has(known.chain.current().record)
            });
        }
        let Some(hint) = known.hint() else { return false };
        self.is_settled_at(hint, tenure).await && self.ends_at(hint, tenure).await
    }

    /// Whether the server at `hint` has had `tenure` on all its replicas.
    pub(super) async fn is_settled_at(&self, hint: &Hint, tenure: TenureId) -> bool {
        let (peer, request) = (Peer::new(self.replica(), hint), PeerRequest::Settled { tenure });
        matches!(peer.ask(&request, Lane::History, CALL_LIMIT).await, Some(PeerFrame::Yes))
    }

    /// Whether the chain ends at `tenure` for its server, at `hint`, too. A server also calls a tenure
    /// settled that it has handed on and erased, so this is asked after that word.
    pub(super) async fn ends_at(&self, hint: &Hint, tenure: TenureId) -> bool {
        let Some(Some(part)) = self.ask_for_chain(hint).await else { return false };
        self.later_chain().is_some_and(|known| {
            // A target that never heard of the release may have begun that tenure by a loss.
            let is_reopened = |rival: Chain| {
                let same = rival.tenure(tenure.number);
                same.is_some_and(|it| it.server == hint.server && it.copied.is_some())
            };
            known.tenure() == tenure
                && (known.chain.records().get(part.skipped as usize..) == Some(&part.records[..])
                    || known.chain.rival(&part).is_some_and(is_reopened))
        })
    }

    /// The group's chain, if it continues this tenure's own as far as a later tenure, or has left it for
    /// another branch. A copy's chain was never filed, so only a branch that wins has left that.
    pub(super) fn later_chain(&self) -> Option<Arc<Known>> {
        let own = self.glance()?.group.tenure.clone();
        self.replica().known(self.id.group).filter(|known| match own.chain.contest(&known.chain) {
            Contest::Known | Contest::Longer => {
                (known.tenure() > self.id || own.is_former_standbys())
                    && known.chain.has(own.chain.last())
            }
            Contest::Wins => true,
            Contest::Undecided => !own.is_copy(),
            Contest::Loses => false,
        })
    }
}
