//! Declares the loss by which a stopped group goes on.
//!
//! The server first asks the group's other servers what they have heard. It then stores its record, and
//! only then shows it, so its log decides between two attempts and no crash loses one. The tenure begins
//! once another server is known to have filed the record, in this call or [later](crate::comparing).

mod lease_end;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff};
use guildhall_host::Lane;
use guildhall_machine::{Command, Group, Halt, Known, NoCopy, Phase, TenureId};
use guildhall_protocol::{
    Amendment, Chain, ChainPart, CopyChoice, Cosignature, Frame, GroupId, Hint, LossOrder, Problem,
    Provision, Signed,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::comparing::Filed;
use crate::cosignatures::has_phrase;
use crate::outage::Outage;
use crate::peers::Peer;
use crate::stored_loss::lacks_settlement;
use crate::witnesses::{possible_rivals, witnesses_of};
use crate::{Authority, Reopening};

/// Groups that are reopened at once.
const GROUPS_AT_ONCE: usize = 128;
/// A branch with more losses of its own waits for the operator, or two live copies would take turns for ever.
const OUTRANKINGS_MAX: usize = 2;

/// A server that is asked, about any number of groups.
struct Witness {
    link: Peer,
    /// It has let a whole wait pass, so it costs the other groups none.
    is_silent: AtomicBool,
}

/// On whose word a group is reopened.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Caller {
    /// It rests on her order alone. A former owner's must not set off the standing order.
    Owner,
    Operator,
    /// It also goes on with no answer, or against another reopening of this server's.
    OperatorAnyway {
        is_named: bool,
    },
}

/// One operator's or owner's command.
struct Run<'a> {
    authority: &'a Arc<Authority>,
    caller: Caller,
    /// By their encoded hints.
    witnesses: Mutex<BTreeMap<Vec<u8>, Arc<Witness>>>,
}

impl Authority {
    /// Reopens every stopped group that it may, or only the `named` one, and says what became of each.
    /// Safe to repeat, and to cancel.
    pub async fn reopen_all(
        self: &Arc<Self>,
        named: Option<GroupId>,
        anyway: bool,
    ) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        let mut groups = Vec::new();
        for shard in &self.replica.shards {
            let view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            // A released tenure is only waiting for its target, until its owner says otherwise.
            let is_due = |group: &GroupId| {
                let (copy, known) = view.stopped(*group).zip(view.directory.get(group))?;
                // A standby may have been restored from before the group came to it.
                let has_come = known.chain.current().server == self.replica.config.key.public();
                (matches!(copy.tenure.phase, Phase::Halted(_))
                    || matches!(copy.tenure.phase, Phase::Standby) && has_come
                    || anyway && known.order.is_some())
                .then_some(*group)
            };
            groups.extend(view.groups.keys().filter_map(|id| is_due(&id.group)));
        }
        groups.dedup();
        groups.retain(|group| named.is_none_or(|it| it == *group));
        let caller = match anyway {
            true => Caller::OperatorAnyway { is_named: named.is_some() },
            false => Caller::Operator,
        };
        let run = &Run { authority: self, caller, witnesses: Mutex::default() };
        let reopen = |group| async move { Some((group, run.reopen(group).await?)) };
        let outcomes = stream::iter(groups).map(reopen).buffer_unordered(GROUPS_AT_ONCE);
        Ok(outcomes.filter_map(std::future::ready).collect().await)
    }

    /// Files the owner's order, and reopens the group if a witness answers. Otherwise the order
    /// waits for the operator. If what is held here is of a rival branch, the answer is that branch,
    /// so that the owner can order the group to go on along it.
    pub async fn reopen(
        self: &Arc<Self>,
        chain: ChainPart,
        order: Signed<LossOrder>,
        cosignature: Option<Cosignature>,
        choice: CopyChoice,
    ) -> Answer<Frame> {
        let (replica, group, own) = (&self.replica, order.value.group, order.value.server);
        if own != replica.config.key.public() {
            return Err(bad_request("the order names another server"));
        }
        let ticket = replica.admission.admit(vec![Load::Errands])?;
        let view = replica.shard(group).confirmed_view().await?;
        // The chain of a handoff's copy is not in the directory.
        let held = view.stopped(group).map(|it| Known::from(it.tenure.chain.clone()));
        let ours = match replica.known(group) {
            Some(ours) => held.and_then(|it| ours.improved_by(&it)).map_or(ours, Arc::new),
            None => Arc::new(held.ok_or(Problem::UnknownGroup)?),
        };
        let shown = Known::from_part(Some(&ours), group, &chain);
        let mut known = shown.and_then(|it| ours.improved_by(&it)).unwrap_or((*ours).clone());
        // A tenure that serves stops once a better branch is filed, or by a settlement.
        let settles = order.value.settles.clone();
        let served = view.groups.get(&ours.tenure()).filter(|it| it.tenure.governs());
        let governs = served.is_some();
        let served = served
            .filter(|it| settles.is_some() || it.tenure.chain.contest(&known.chain).is_better());
        if view.filed_loss(group) == Some(&known.chain) && settles.is_none() {
            self.run_for_owner(group, ticket).await?;
        } else {
            let plain = LossOrder { settles, ..known.chain.loss_order(own) };
            let (owner, owner_key) = plain.giver(&known.chain);
            let claim = order.claim(owner_key);
            let is_owners = replica.signatures.holds(group, claim).await
                && plain.settles.as_ref().is_none_or(|it| known.chain.admits_settlement(it));
            // A copy may be kept for a hidden circle alone, so others are answered as if there were none.
            let Some(copy) = view.stopped(group).or(served).filter(|_| is_owners) else {
                if order.value == plain && (!governs || served.is_some()) {
                    return Err(Problem::NotAllowed.into());
                }
                return Ok(Frame::Chain(replica.chain_part(&known, 0)));
            };
            let due = match plain.settles {
                None => known.chain.loss_order_for(own, &copy.tenure.chain),
                Some(_) => plain,
            };
            let branch =
                if due.overrules.is_some() { &copy.tenure.chain } else { &known.chain }.clone();
            if order.value != due {
                return Ok(Frame::Chain(replica.chain_part(&Known::new(branch, known.card), 0)));
            }
            let is_rescue = matches!(choice, CopyChoice::Rescue | CopyChoice::Kept { .. });
            let is_passed_over =
                copy.tenure.is_former_standbys() && known.chain.current().server != own;
            if !replica.config.can_govern()
                || !copy.may_declare_loss(&branch, own, true)
                || claim.key == owner && !has_phrase(copy, claim.key, claim.digest, cosignature)
                || due.overrules.is_some_and(|left| !branch.admits_overruling(&left))
                || copy.is_unfinished_copy()
                || is_passed_over && matches!(choice, CopyChoice::Newest(_))
                || is_rescue && !copy.is_for_rescue(&known.chain, own)
            {
                return Err(Problem::NotAllowed.into());
            }
            // It would stop a server that works, for one that will not serve the group.
            if is_rescue {
                view.check_member(group, known.chain.owner())?;
            }
            if let CopyChoice::Newest(standby) = &choice
                && !self.is_newest(copy, &known.chain, standby.as_ref()).await
            {
                return Err(Problem::OlderCopy.into());
            }
            if let CopyChoice::Kept { rival_loss } = choice {
                known.rival_loss = known.rival_loss.max(rival_loss);
            }
            known.order = Some(Arc::new(order));
            // Such a tenure has every commit of its branch, so no witness knows better.
            let is_whole = copy.tenure.chain == known.chain
                && (copy.tenure.governs()
                    || matches!(copy.tenure.phase, Phase::Halted(Halt::Disputed)));
            if is_whole {
                answer_owner(self.declare_loss(copy, known).await)?;
            } else {
                replica.file(&known).await?;
                self.run_for_owner(group, ticket).await?;
            }
        }
        Ok(Frame::Chain(replica.chain_part(&replica.known(group).unwrap_or(ours), 0)))
    }

    /// Carries out the order that is filed, even if the owner hangs up.
    async fn run_for_owner(
        self: &Arc<Self>,
        group: GroupId,
        ticket: impl Send + 'static,
    ) -> Answer<()> {
        let (authority, (send, outcome)) = (self.clone(), oneshot::channel());
        self.replica.spawn(async move {
            let (authority, witnesses, _ticket) = (&authority, Mutex::default(), ticket);
            let _ =
                send.send(Run { authority, caller: Caller::Owner, witnesses }.reopen(group).await);
        });
        outcome.await.or(Err(Problem::Unavailable))?.map_or(Ok(()), answer_owner)
    }

    /// Does again what has stored the loss of `group`.
    pub(crate) async fn resume_loss(self: &Arc<Self>, group: GroupId) {
        let is_ordered = self.replica.known(group).is_some_and(|it| it.order.is_some());
        let caller = if is_ordered { Caller::Owner } else { Caller::Operator };
        Run { authority: self, caller, witnesses: Mutex::default() }.reopen(group).await;
    }

    /// Goes on by the stored loss that ends `chain`, which is filed.
    pub(crate) async fn begin_filed_loss(self: &Arc<Self>, chain: &Arc<Chain>) {
        let run = Run { authority: self, caller: Caller::Operator, witnesses: Mutex::default() };
        run.begin(chain).await;
    }

    /// Whether an earlier reopening of this server's has stopped `group`, which goes on above it unasked.
    /// With no witness nothing could have shown that one sooner, and the operator has given it up already.
    pub(crate) fn will_outrank(&self, group: GroupId) -> bool {
        let (shard, own) = (self.replica.shard(group), self.replica.config.key.public());
        let stopped = shard.view().stopped(group).cloned();
        stopped.zip(self.replica.known(group)).is_some_and(|(copy, known)| {
            let chain = &copy.tenure.chain;
            let losses = |fork| chain.records().len() - fork;
            matches!(copy.tenure.phase, Phase::Halted(Halt::LongerChain))
                && known.chain.only_outranks(chain)
                && chain.fork(&known.chain).is_some_and(|fork| losses(fork) <= OUTRANKINGS_MAX)
                && witnesses_of(&copy, shard.log.now()).all(|it| it.server == own)
        })
    }

    pub(crate) async fn outrank_earlier_reopening(self: &Arc<Self>, group: GroupId) {
        if self.will_outrank(group) {
            let caller = Caller::OperatorAnyway { is_named: false };
            Run { authority: self, caller, witnesses: Mutex::default() }.reopen(group).await;
        }
    }

    /// Takes an amendment that names no standby, and answers with the chain.
    pub async fn amend(self: &Arc<Self>, amendment: Signed<Amendment>) -> Answer<Frame> {
        let (replica, group) = (&self.replica, amendment.value.group);
        if let Provision::Standby(_) = amendment.value.change {
            return self.appoint(amendment, None).await;
        }
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        if let Some(chain) = self.chain_before(&amendment).await? {
            let tenure = TenureId::current(&chain);
            let _booking = self.book_amendment(&chain, amendment.value.change).await?;
            replica.shard(group).propose(&Command::Amend { tenure, amendment }).await?;
        }
        let known = replica.known(group).ok_or(Problem::UnknownGroup)?;
        Ok(Frame::Chain(replica.chain_part(&known, 0)))
    }

    /// Like a removal, one that takes a right away goes on when the disk is full.
    pub(crate) async fn book_amendment(
        self: &Arc<Self>,
        chain: &Chain,
        change: Provision,
    ) -> Answer<Option<impl Sized + use<'_>>> {
        let space = &self.replica.space;
        if matches!(change, Provision::StandingOrder(true) | Provision::Standby(Some(_))) {
            return Ok(Some(space.book(Floor::Additions, COMMAND_BYTES).await?));
        }
        let cut = self.tenure(TenureId::current(chain)).recent().await?;
        space.admit_member(&cut.group, chain.owner(), COMMAND_BYTES)?;
        Ok(None)
    }

    /// The chain that is served here, if `amendment` follows it. Ends the request unless it is the owner's.
    pub(crate) async fn chain_before(
        self: &Arc<Self>,
        amendment: &Signed<Amendment>,
    ) -> Answer<Option<Arc<Chain>>> {
        let Amendment { group, previous, .. } = amendment.value;
        let tenure = self.replica.known(group).ok_or(Problem::UnknownGroup)?.tenure();
        let chain = self.tenure(tenure).current_without_lease().await?.group.tenure.chain.clone();
        if chain.last() != previous {
            return Ok(None);
        }
        let claim = amendment.claim(chain.provisions().owner_key);
        match self.replica.signatures.holds(group, claim).await {
            true => Ok(Some(chain)),
            false => Err(Problem::NotAllowed.into()),
        }
    }
}

fn answer_owner(outcome: Reopening) -> Answer<()> {
    match outcome {
        Reopening::NoAnswer | Reopening::Objections | Reopening::OldOrder => Err(Problem::Stopped)?,
        Reopening::OtherBranch | Reopening::Torn | Reopening::ChainFull | Reopening::OneReplica => {
            Err(Problem::NotAllowed)?
        }
        Reopening::Unsaved | Reopening::Unreadable => Err(Problem::Unavailable)?,
        Reopening::Disputed => {
            Err(bad_request("the group has a rival branch, which its owner must settle"))
        }
        // The chain says which.
        Reopening::Reopened { .. } | Reopening::Elsewhere { .. } | Reopening::NeedsOwner { .. } => {
            Ok(())
        }
    }
}

impl Run<'_> {
    /// `None` if the group is not stopped here.
    async fn reopen(&self, group: GroupId) -> Option<Reopening> {
        if !self.authority.replica.config.can_govern() {
            return Some(Reopening::OneReplica);
        }
        let Run { authority, caller, .. } = *self;
        let view = || authority.replica.shard(group).view();
        let stored = match self.filed_loss(group) {
            Some(chain) => Ok(chain),
            None => self.store(group).await?,
        };
        let chain = match stored {
            Ok(chain) => chain,
            // Another call may have reopened it.
            Err(refusal) => return view().stopped(group).map(|_| refusal),
        };
        let copy = view().stopped(group).cloned();
        if let Some(copy) = copy
            && !matches!(caller, Caller::OperatorAnyway { .. })
            && self.filed_loss(group).is_none()
            && !self.show(&copy, &chain).await
        {
            return Some(Reopening::NoAnswer);
        }
        Some(self.begin(&chain).await)
    }

    /// The chain of the stored loss, if another server is known to have filed it.
    fn filed_loss(&self, group: GroupId) -> Option<Arc<Chain>> {
        let (stored, known) =
            (self.authority.stored_loss(group)?, self.authority.replica.known(group)?);
        (known.chain == stored.chain && !known.is_disputed()).then(|| stored.chain.clone())
    }

    /// Asks the other servers, and stores a loss if their answers allow one.
    async fn store(&self, group: GroupId) -> Option<Result<Arc<Chain>, Reopening>> {
        let (replica, caller) = (&self.authority.replica, self.caller);
        let (own, anyway) =
            (replica.config.key.public(), matches!(caller, Caller::OperatorAnyway { .. }));
        let stopped = || replica.shard(group).view().stopped(group).cloned();
        self.authority.tenure(stopped()?.id()).hear_witnesses().await;
        let is_answered = self.ask(&*stopped()?, &*replica.known(group)?).await;
        if let Some(chain) = self.filed_loss(group) {
            return Some(Ok(chain));
        }
        let (copy, mut known) = (stopped()?, Known::clone(&*replica.known(group)?));
        // An order that takes the group from another server may be from an outage long over.
        if known.chain.current().server != own
            && !matches!(caller, Caller::Owner | Caller::OperatorAnyway { is_named: true })
        {
            known.order.take_if(|_| !anyway);
            if known.order.is_some() && self.may_be_old(group, is_answered).await {
                return Some(Err(Reopening::OldOrder));
            }
        }
        let is_overruled = known.order.as_ref().is_some_and(|it| it.value.overrules.is_some());
        let is_outranked = known.order.is_none() && known.chain.only_outranks(&copy.tenure.chain);
        if is_outranked && !anyway {
            return Some(Err(Reopening::Objections));
        }
        if is_overruled || is_outranked {
            let rival_loss = known.rival_loss.max(known.chain.current().loss);
            known = Known { rival_loss, order: known.order, ..copy.tenure.chain.clone().into() };
        }
        Some(match self.refusal(&known)? {
            _ if lacks_settlement(&known) => Err(Reopening::Disputed),
            Some(refusal) => Err(refusal),
            None if caller == Caller::Owner && known.order.is_none() => {
                Err(Reopening::NeedsOwner { owner: known.chain.owner() })
            }
            None if is_answered || anyway => self.authority.store_loss(&copy, &known, true).await,
            None if caller == Caller::Owner => {
                self.authority.store_loss(&copy, &known, false).await.and(Err(Reopening::NoAnswer))
            }
            None => Err(Reopening::NoAnswer),
        })
    }

    /// Whether the kept order of `group` is no longer the operator's to use unnamed. That stands in only for
    /// the witnesses: if one answers that did not then, the owner can give it again.
    async fn may_be_old(&self, group: GroupId, is_answered: bool) -> bool {
        match self.authority.stored_loss(group) {
            Some(stored) if is_answered && stored.may_be_filed => {
                self.authority.outage(&stored).await == Outage::IsOver
            }
            stored => is_answered || stored.is_some_and(|it| self.authority.is_fed_since(&it)),
        }
    }

    /// Why no loss can follow `known` here, if so.
    fn refusal(&self, Known { chain, order, .. }: &Known) -> Option<Option<Reopening>> {
        let replica = &self.authority.replica;
        let (own, server) = (replica.config.key.public(), chain.current().server);
        let view = replica.shard(chain.group()).view();
        let may_declare =
            view.stopped(chain.group())?.may_declare_loss(chain, own, order.is_some());
        Some(match view.copy_for(chain) {
            Err(NoCopy::NotHeld) => return None,
            _ if !may_declare && server != own => Some(Reopening::Elsewhere { server }),
            Err(NoCopy::OtherBranch) => Some(Reopening::OtherBranch),
            Err(NoCopy::Torn) => Some(Reopening::Torn),
            Ok(_) => (!may_declare).then(|| Reopening::NeedsOwner { owner: chain.owner() }),
        })
    }

    /// Compares `known` with every other server that may know the group. Returns whether any does.
    async fn ask(&self, copy: &Group, known: &Known) -> bool {
        let witnesses = self.witnesses_of(copy, known.hint());
        // The owner has given up a copy's source, and any authority since. They are waited for only if
        // nobody else answers.
        let given_up = [copy.tenure.counterpart(), known.hint()].map(|it| Some(it?.server));
        let is_awaited = |witness: &Witness| {
            !copy.tenure.is_copy() || !given_up.contains(&Some(witness.link.server()))
        };
        let mut awaited = witnesses.iter().filter(|it| is_awaited(it)).count();
        let mut answers = FuturesUnordered::new();
        for witness in &witnesses {
            answers.push(self.call(witness, known).map(|filed| (filed, is_awaited(witness))));
        }
        let mut is_answered = false;
        while (awaited > 0 || !is_answered)
            && let Some((filed, was_awaited)) = answers.next().await
        {
            awaited -= usize::from(was_awaited);
            is_answered |= filed.is_some();
        }
        is_answered
    }

    /// Whether any other server files the loss that ends `chain`.
    async fn show(&self, copy: &Group, chain: &Arc<Chain>) -> bool {
        let (known, witnesses) = (Known::from(chain.clone()), self.audience(copy));
        let mut answers = FuturesUnordered::new();
        for witness in &witnesses {
            answers.push(self.call(witness, &known));
        }
        while let Some(filed) = answers.next().await {
            if filed.is_some_and(|it| it.has(&known.chain)) {
                return true;
            }
        }
        false
    }

    /// The servers that are shown the loss by which `copy` goes on.
    fn audience(&self, copy: &Group) -> Vec<Arc<Witness>> {
        let before = self.authority.replica.known(copy.id().group);
        let given_up = before.as_ref().and_then(|it| it.hint());
        self.witnesses_of(copy, possible_rivals(copy, None).chain(given_up))
    }

    /// The servers that `copy` names, and `more`.
    fn witnesses_of<'a>(
        &self,
        copy: &'a Group,
        more: impl IntoIterator<Item = &'a Hint>,
    ) -> Vec<Arc<Witness>> {
        let replica = &self.authority.replica;
        let hints = witnesses_of(copy, replica.shard(copy.id().group).log.now());
        let hints = hints.chain(copy.tenure.counterpart()).chain(more);
        let hints = BTreeSet::from_iter(hints.chain(&copy.tenure.awaited.homes));
        let others = hints.into_iter().filter(|hint| hint.server != replica.config.key.public());
        others.map(|hint| self.witness(hint)).collect()
    }

    fn witness(&self, hint: &Hint) -> Arc<Witness> {
        let link = || Peer::new(&self.authority.replica, hint);
        let new = || Arc::new(Witness { link: link(), is_silent: false.into() });
        self.witnesses.lock().entry(guildhall_protocol::encode(hint)).or_insert_with(new).clone()
    }

    /// Shows `known` to the witness, and learns what it has filed.
    async fn call(&self, witness: &Witness, known: &Known) -> Option<Filed> {
        let (way, group) = ((&witness.link, Lane::Live), known.chain.group());
        let insist = async {
            for failures in 1.. {
                if witness.is_silent.load(Ordering::Relaxed) {
                    break;
                }
                if let Some(filed) = self.authority.compare(way, group, Some(known)).await {
                    return filed;
                }
                let random = self.authority.replica.host.random.below(u64::MAX);
                sleep(backoff(failures, RETRY_MAX, random)).await;
            }
            None
        };
        let answer = timeout(WAIT_LIMIT, insist).await;
        witness.is_silent.fetch_or(answer.is_err(), Ordering::Relaxed);
        answer.ok()?
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.link.close();
    }
}
