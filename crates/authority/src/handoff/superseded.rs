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
use guildhall_machine::{Command, Known, Outcome, Phase, SourceStep, TargetStep, TenureId};
use guildhall_protocol::{Chain, Contest, GroupId, Hint};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_tenure::fate::{Course, Facts, Fate, Question, Stage};
use tokio::time::sleep;

use super::later_purges::Common;
use super::newer_copy::streams_of;
use crate::comparing::COMPARE_PERIOD;
use crate::debts::authority_of;
use crate::peers::Peer;
use crate::witnesses::witnesses_of;
use crate::{Authority, LocalTenure};

/// The longest wait between two looks.
const LOOK_PAUSE_MAX: Duration = Duration::from_secs(10);

/// Runs on the leader, and carries out the [fate](guildhall_tenure::fate) of a stopped tenure.
pub async fn await_successor(local: LocalTenure, attempt: u64) {
    let mut comparison = Comparison::default();
    for looks in 1.. {
        local.authority.outrank_earlier_reopening(local.id.group).await;
        sleep(backoff(looks, LOOK_PAUSE_MAX, local.replica().host.random.below(u64::MAX))).await;
        let Some(tenure) = local.glance().map(|cut| cut.group.tenure.clone()) else { continue };
        let (Some(stage), later) = (tenure.stage(), local.later_chain()) else { continue };
        let course = later.as_ref().map_or(Course::Stays, |it| tenure.course_past(&it.chain));
        let (mut facts, mut surplus) = (Facts::new(stage, course), None);
        while let Fate::Ask(question) = facts.fate() {
            let answer = match (question, &later) {
                (Question::IsAbandoned, _) => super::fate::is_abandoned(&local, &tenure).await,
                (Question::IsSafe, _) => !comparison.stays && local.is_safe_further_on().await,
                (Question::IsCovered, Some(known)) => {
                    surplus = comparison.surplus(&local, known).await;
                    surplus == Some(Surplus::None)
                }
                (Question::IsCovered, None) => false,
                (Question::IsHidden, _) => surplus == Some(Surplus::Hidden),
            };
            facts = facts.answered(question, answer);
        }
        let command = match (facts.fate(), later) {
            // The log knows whether to erase or to shelve it.
            (Fate::Erase | Fate::Shelve, _) if stage == Stage::Held => {
                let (attempt, step) = (tenure.arrival, TargetStep::Discard { even_ready: true });
                Command::Target { tenure: local.id, attempt, step }
            }
            (Fate::Erase, _) => {
                Command::Source { tenure: local.id, attempt, step: SourceStep::Erase }
            }
            (Fate::Veil, _) => Command::Veil { tenure: local.id },
            (_, Some(known)) => {
                comparison.follow_purges(&local, &known).await;
                continue;
            }
            (_, None) => continue,
        };
        let _ = local.shard().propose(&command).await;
    }
}

/// Where a stopped copy has commits or texts that the group lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Surplus {
    None,
    /// Only where the owner may not know of it, as far as that can be told.
    Hidden,
    Shown,
}

/// What is known of how a stopped copy differs from the group.
#[derive(Default)]
struct Comparison {
    common: Option<Common>,
    /// It has a commit of its own, so it stays as it is for good.
    stays: bool,
}

impl Comparison {
    /// `None` until the successor has said enough.
    async fn surplus(&mut self, local: &LocalTenure, known: &Known) -> Option<Surplus> {
        let copy = local.glance()?.group;
        let (tenure, is_standbys) = (&copy.tenure, copy.tenure.is_former_standbys());
        let common = self.common.as_ref().filter(|it| it.record == known.chain.current().record);
        let Some(common) = common else {
            // Across handoffs the successor names no circle, and no text can be missing.
            (tenure.course_past(&known.chain) == Course::Moved && !is_standbys).then_some(())?;
            return local.is_continued_by(known).await?.then_some(Surplus::None);
        };
        let mut commits = common.with_commits(local, copy.clone()).await?;
        if !commits.is_empty() && !is_standbys && local.is_continued_by(known).await? {
            commits.clear();
        }
        // A circle of hers that the successor lacks may have been erased there, which only the runs would tell.
        let owners = streams_of(&copy, &known.chain.owner());
        let is_compared =
            |id: &_| is_standbys || common.has(id) || !copy.streams[id].tip().is_circle();
        let shown = BTreeSet::from_iter(owners.filter(is_compared));
        let is_shown = |streams: &[_]| streams.iter().any(|id| shown.contains(id));
        self.stays = is_shown(&commits) || tenure.is_veiled() && !commits.is_empty();
        if self.stays {
            tracing::error!(group = %local.id.group, "keeping a stopped group: it may have commits that its present authority lacks");
            return Some(Surplus::Shown);
        }
        // Such texts may yet be purged, so they are looked for again.
        let texts = common.with_texts(local, known).await?;
        Some(match commits.is_empty() && texts.is_empty() {
            true => Surplus::None,
            false if is_shown(&texts) => Surplus::Shown,
            false => Surplus::Hidden,
        })
    }

    async fn follow_purges(&mut self, local: &LocalTenure, known: &Known) {
        if self.common.as_ref().is_none_or(|it| it.record != known.chain.current().record) {
            self.common = Common::find(local, known).await;
        }
        if let Some(common) = &mut self.common {
            common.follow_purges(local, known).await;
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

    /// That of this released tenure, once its target has the group safe.
    pub(super) fn fate_once_safe(&self) -> Fate {
        let (own, known) = (self.glance(), self.replica().known(self.id.group));
        let course =
            own.zip(known).map_or(Course::Moved, |(own, known)| match known.rivals.len() {
                0 => own.group.tenure.course_past(&known.chain),
                _ => Course::Lost,
            });
        Facts::new(Stage::Released, course).answered(Question::IsSafe, true).fate()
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
        let (peer, request) = (Peer::new(replica, hint), PeerRequest::Settled { tenure });
        matches!(peer.ask(&request, Lane::History, CALL_LIMIT).await, Some(PeerFrame::Yes))
            && self.ends_at(hint, tenure).await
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
                // Another server may have the number that a copy was to take.
                let last = known.chain.current();
                let is_taken = own.is_copy()
                    && last.number == self.id.number
                    && last.server != self.replica().config.key.public();
                (known.tenure() > self.id || own.is_former_standbys() || is_taken)
                    && known.chain.has(own.chain.last())
            }
            Contest::Wins => true,
            Contest::Undecided => !own.is_copy(),
            Contest::Loses => false,
        })
    }
}
