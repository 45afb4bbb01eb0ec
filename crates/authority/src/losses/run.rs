//! Drives one [`Loss`] for each group of a command.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;

use futures::future::join;
use futures::{StreamExt, stream};
use guildhall_flow::{LEASE_END, WAIT_LIMIT};
use guildhall_machine::Known;
use guildhall_protocol::{GroupId, Hint, PublicKey, Time};
use guildhall_tenure::loss::{Loss, Refusal, Step};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::asking::Others;
use super::fence::{Fences, Progress, agrees};
use super::grounds::{Basis, Grounds};
use super::signing::Rescue;
use super::{GROUPS_AT_ONCE, Risk};
use crate::key_logs::Left;
use crate::{Authority, Reopening};

/// One operator's or owner's command.
pub struct Run<'a> {
    authority: &'a Arc<Authority>,
    basis: Basis,
    risk: Risk,
    /// Whether the clock of the owner who gave the order agrees with this server's.
    is_time_agreed: bool,
    /// Whether the command has named no group, so that its risk was weighed for none of them.
    is_sweep: bool,
    others: Others<'a>,
    has_twin: OnceCell<bool>,
}

impl<'a> Run<'a> {
    pub fn new(authority: &'a Arc<Authority>, basis: Basis, risk: Risk) -> Self {
        let (others, has_twin) = (Others::new(authority), OnceCell::new());
        Self { authority, basis, risk, is_time_agreed: false, is_sweep: false, others, has_twin }
    }

    pub fn sweeping(self, is_sweep: bool) -> Self {
        Self { is_sweep, ..self }
    }

    pub fn ordered_at(self, clock: Time) -> Self {
        Self { is_time_agreed: agrees(clock, self.authority.replica.shards[0].log.now()), ..self }
    }

    /// The owner says where the group's standby is.
    pub fn with_standby(mut self, hint: Option<Hint>) -> Self {
        self.others.standby = hint;
        self
    }

    /// Has `groups` go on, and leaves out any that is not stopped here. Rescues wait for their words together.
    pub async fn go_on(&self, groups: Vec<GroupId>) -> Vec<(GroupId, Reopening)> {
        let (mut outcomes, mut unfenced) = (Vec::new(), BTreeMap::new());
        let begin =
            |group| async move { (group, self.drive(group, Loss::new(self.risk), None).await) };
        let begun = stream::iter(groups).map(begin).buffer_unordered(GROUPS_AT_ONCE);
        for (group, flow) in begun.collect::<Vec<_>>().await {
            match flow {
                Break(outcome) => outcomes.extend(outcome.map(|it| (group, it))),
                Continue(loss) => drop(unfenced.insert(group, loss)),
            }
        }
        if !unfenced.is_empty() {
            outcomes.extend(self.rescue(unfenced).await);
        }
        outcomes
    }

    async fn rescue(&self, losses: BTreeMap<GroupId, Loss>) -> Vec<(GroupId, Reopening)> {
        let groups = Vec::from_iter(losses.keys().copied());
        let mut fences = Fences::new(self.authority, &groups);
        // A group may have been handed on, or have another owner, without this server's hearing of it.
        let news = stream::iter(groups.clone()).map(|group| self.compare(group));
        let news = news.buffer_unordered(GROUPS_AT_ONCE).take_until(sleep(LEASE_END));
        join(fences.wait(self.risk), news.count()).await;
        let left = &self.authority.fetch_left(&groups).await;
        let (fences, keys_by) = (&fences, Instant::now() + WAIT_LIMIT);
        let finish = |(group, mut loss): (GroupId, Loss)| async move {
            let progress = fences.of(group);
            loss.handle(Step::Fence, progress.is_fenced());
            Some((
                group,
                self.drive(group, loss, Some((progress, keys_by, left))).await.break_value()??,
            ))
        };
        let finished = stream::iter(losses).map(finish).buffer_unordered(4 * GROUPS_AT_ONCE);
        let mut outcomes = finished.filter_map(std::future::ready).collect::<Vec<_>>().await;
        if !fences.cancel().await {
            let failed =
                outcomes.iter_mut().filter(|it| matches!(it.1, Reopening::Unfenced { .. }));
            failed.for_each(|(_, outcome)| *outcome = Reopening::Unsaved);
        }
        outcomes
    }

    /// Takes the steps of `loss` until it ends, or wants a fence.
    async fn drive(
        &self,
        group: GroupId,
        mut loss: Loss,
        fence: Option<(Progress, Instant, &Left)>,
    ) -> ControlFlow<Option<Reopening>, Loss> {
        let (authority, replica) = (self.authority, &self.authority.replica);
        if !replica.config.can_govern() {
            return Break(Some(Reopening::OneReplica));
        }
        let mut stored = None;
        let outcome = loop {
            let Some(Grounds { copy, known, facts }) = self.grounds(group) else {
                // Whoever is shown a stored loss may have it begun.
                break stored.map(|chain: Arc<_>| authority.fate_of(&chain));
            };
            let step = loss.poll(&facts);
            let has_succeeded = match step {
                Step::Fence => return Continue(loss),
                // The named witness may yet show a rollback, which would hold the group again.
                Step::Ask
                    if self.risk == Risk::None && authority.check_recorded().await.is_err() =>
                {
                    break Some(Reopening::NoAnswer);
                }
                Step::Ask => {
                    authority.tenure(copy.id()).hear_witnesses().await;
                    self.compare(group).await
                }
                Step::Watch => {
                    match self.others.has_forgotten_lease(&known.chain).await {
                        None => break Some(Reopening::NoAnswer),
                        Some(true) => break Some(Reopening::ForgottenStandby),
                        Some(false) => {}
                    }
                    !self.has_twin.get_or_init(|| authority.has_twin()).await
                }
                Step::Store
                    if self.is_sweep
                        && self.risk == Risk::Fork
                        && self.others.has_forgotten_lease(&known.chain).await == Some(true) =>
                {
                    break Some(Reopening::ForgottenStandby);
                }
                Step::Store => match authority.store_loss(&copy, &known).await {
                    Ok(chain) => stored.replace(chain).is_none(),
                    Err(refusal) => break Some(refusal),
                },
                Step::Show => {
                    let chain = stored.as_ref().unwrap_or(&known.chain);
                    self.others.show(&copy, chain, self.own_standby(&known)).await
                }
                Step::Begin => {
                    let chain = stored.filter(|_| !facts.is_filed).unwrap_or(known.chain);
                    break Some(authority.begin_stored_loss(&chain).await);
                }
                // The operator has named the server that it has left.
                Step::Declare | Step::Refuse(Refusal::Unfenced)
                    if matches!(self.basis, Basis::Ahead(_))
                        && fence.is_some_and(|it| it.0.is_behind) =>
                {
                    break Some(Reopening::HandedOn);
                }
                // Its dismissal would have ended the order that was signed ahead.
                Step::Declare | Step::Refuse(Refusal::Unfenced)
                    if matches!(self.basis, Basis::Ahead(_))
                        && fence.is_some_and(|it| it.0.is_disowned && !it.0.is_fenced()) =>
                {
                    break Some(Reopening::Disowned);
                }
                Step::Declare => {
                    let Some((progress, keys_by, left)) = fence else {
                        break Some(authority.declare_loss(&copy, known, None).await);
                    };
                    let (left_keys, has_all) = authority.news_in(left, &copy).await;
                    // Only the witness may know of a replaced key.
                    if !has_all && !progress.has_yielded && self.risk == Risk::None {
                        break Some(Reopening::Unfenced { witness: progress.witness });
                    }
                    let rescue = Rescue {
                        attempt: progress.attempt.map(|it| it.1),
                        is_time_agreed: self.is_time_agreed || progress.is_time_agreed,
                        keys_by,
                        left_keys,
                    };
                    break Some(authority.declare_loss(&copy, known, Some(rescue)).await);
                }
                Step::Refuse(refusal) => {
                    break Some(explain(refusal, &known, fence.map(|it| it.0)));
                }
            };
            loss.handle(step, has_succeeded);
        };
        // Another call may have reopened it.
        let is_stopped = replica.shard(group).view().stopped(group).is_some();
        Break(outcome.filter(|it| is_stopped || matches!(it, Reopening::Reopened { .. })))
    }

    fn grounds(&self, group: GroupId) -> Option<Grounds> {
        let replica = &self.authority.replica;
        let (view, known) = (replica.shard(group).view(), Known::clone(&*replica.known(group)?));
        Grounds::of(&view, known, replica.config.key.public(), &self.basis)
    }

    /// Whether any other server knows `group`.
    async fn compare(&self, group: GroupId) -> bool {
        let replica = &self.authority.replica;
        let copy = replica.shard(group).view().stopped(group).cloned();
        let Some((copy, known)) = copy.zip(replica.known(group)) else { return false };
        let needed = self.own_standby(&known);
        join(self.others.ask(&copy, &known, needed), self.others.hear_named_witness(&known)).await.0
    }

    /// The standby of a group of this server's, which must itself store its dismissal. The disks may be from
    /// before its lease, or from before a change of witness.
    fn own_standby(&self, Known { chain, .. }: &Known) -> Option<PublicKey> {
        let own = self.authority.replica.config.key.public();
        chain.provisions().standby.filter(|_| chain.current().server == own)
    }
}

fn explain(refusal: Refusal, Known { chain, .. }: &Known, fence: Option<Progress>) -> Reopening {
    match refusal {
        Refusal::Outranked => Reopening::Objections,
        Refusal::Disputed => Reopening::Disputed,
        Refusal::Elsewhere => Reopening::Elsewhere { server: chain.current().server },
        Refusal::OtherBranch => Reopening::OtherBranch,
        Refusal::Torn => Reopening::Torn,
        Refusal::NeedsOwner => Reopening::NeedsOwner { owner: chain.owner() },
        Refusal::NoAnswer => Reopening::NoAnswer,
        Refusal::Twin => Reopening::Twin,
        Refusal::Unfenced => Reopening::Unfenced { witness: fence.and_then(|it| it.witness) },
    }
}
